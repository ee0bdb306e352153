"""Programs that still give a wrong model without an error. docs/known-issues.md lists them."""

import contextlib

import pytest
import torch
from job_support import COUNTER_OPTIONS, build_counter, crash_if, increment_counter, open_attempt, read_counts
from test_job_streams import create_queue, read_shard, start_job, train_batch
from test_torch_distributed import run_ranks as run_ranks
from torch.nn.parallel import DistributedDataParallel

import chainps
from chainps.torch import Embedding, Optimizer, resume
from chainps.torch.server_tables import writes

pytestmark = pytest.mark.usefixtures("configure_torch")


def mark_wrong_result(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def allow_refusal():
    return contextlib.suppress(chainps.ConflictError, chainps.UnsupportedOperationError)


@mark_wrong_result("copy_ of a file and of unseeded random values are the same call")
def test_other_copied_initial_values_are_applied_or_refused(cluster, name):
    for value in (1.0, 2.0):
        with allow_refusal(), cluster.connect() as client:
            model = build_counter(client, name, False)[0]
            model.weight.data.copy_(torch.full((1, 1), value))
            assert model(torch.tensor(0)).item() == value


@mark_wrong_result("a job does not read a custom dataset to compare it")
def test_custom_dataset_in_another_order_is_trained_once_or_refused(cluster, name):
    class Samples(list):
        pass

    for order in ([0, 1, 2], [2, 1, 0]):
        with allow_refusal(), open_attempt(cluster, name) as client:
            table = client.create_table(name, 1, **COUNTER_OPTIONS)
            for index in resume(client, {}).iterate_batches(Samples(order)):
                table.push([index], [[-1]])
                crash_if(order[0] == 0)
            assert read_counts(cluster, name, 3) == [1] * 3


@mark_wrong_result("only the states of objects are saved")
def test_variable_that_run_once_sets_is_restored_or_refused(cluster, name):
    for _ in range(2):
        with allow_refusal(), cluster.connect(name) as client:
            settings = {}
            resume(client, {}).run_once("configure", lambda settings=settings: settings.update(scale=2))
            assert settings == {"scale": 2}


@mark_wrong_result("the edit assigns the values that it has computed")
def test_nonlinear_edit_keeps_a_simultaneous_push(cluster, client, name, monkeypatch):
    increment_counter(model := build_counter(client, name, False)[0])
    send_edit = writes._send_edit

    def push_and_send_edit(*arguments):
        with cluster.connect() as other_client:
            other_client.get_table(name).push([0], [[5]])
        send_edit(*arguments)

    monkeypatch.setattr(writes, "_send_edit", push_and_send_edit)
    with allow_refusal():
        model.weight.data.clamp_(max=0.5)
    assert read_counts(cluster, name, 1) in ([-4], [-4.5])


@mark_wrong_result("a pull replaces the data of the parameter")
def test_alias_of_a_dense_parameter_follows_other_workers(cluster, client, name):
    model, layer = build_counter(client, name, True)
    increment_counter(model)
    alias = layer.weight.data
    with cluster.connect() as other_client:
        other_client.get_table(f"{name}.weight").push(None, [[-5]])
    assert model(torch.tensor(0)).item() == alias.item()


@mark_wrong_result("`break` does not tell whether its batch was trained")
def test_local_layers_train_once_on_the_batch_of_a_break_in_a_queue(cluster, name):
    with cluster.connect(name) as client:
        model, optimizers, job = start_job(client, name)
        queue = create_queue(client, name)
        for epoch in range(2):
            for batch in job.iterate_batches(queue, read_shard, epoch=epoch):
                train_batch(model, optimizers, batch)
                if (epoch, batch) == (0, 1):
                    break
    assert model.tower.weight[:11].flatten().tolist() == [1] * 11


def write_different_values(client, rank, name):
    model, layer = build_counter(client, name, True)
    increment_counter(wrapper := DistributedDataParallel(model))
    with allow_refusal():
        layer.weight.data.add_(rank)
        increment_counter(wrapper)
        return layer.weight.item()


@mark_wrong_result("a write to a Dense is no collective call")
def test_different_writes_of_the_ranks_to_a_dense_are_refused(run_ranks, name):
    assert run_ranks(write_different_values, name) == [None, None]


def overflow_rows(client, rank, name):
    rows, tower = Embedding(1, 1, client=client, name=name, **COUNTER_OPTIONS), torch.nn.Linear(1, 1)
    torch.nn.init.zeros_(tower.bias)
    wrapper, scaler = DistributedDataParallel(tower), torch.amp.GradScaler("cpu")
    scaler.scale(wrapper(torch.ones(1)) + rows(torch.tensor(0)) * 1e38).sum().backward()
    optimizers = [Optimizer(rows), torch.optim.SGD(tower.parameters(), 1)]
    for action in (scaler.unscale_, scaler.step):
        for optimizer in optimizers:
            action(optimizer)
    return tower.bias.item()


@mark_wrong_result("a shared flag would make the replicas diverge if only one rank has set it")
def test_overflow_of_the_rows_skips_the_local_step_of_all_ranks(run_ranks, name):
    assert run_ranks(overflow_rows, name) == [0, 0]

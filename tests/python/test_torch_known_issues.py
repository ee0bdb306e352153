"""Programs that still give a wrong model without an error. docs/known-issues.md lists them."""

import contextlib

import pytest
import torch
from job_support import COUNTER_OPTIONS, build_counter, crash_if, increment_counter, open_attempt, read_counts
from test_torch_distributed import run_ranks as run_ranks
from torch.nn.parallel import DistributedDataParallel

import chainps
from chainps.torch import resume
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


@mark_wrong_result("a job compares only the attributes of a custom dataset")
def test_custom_dataset_in_another_order_is_trained_once_or_refused(cluster, name):
    class Samples:  # As if it read a file that has been shuffled.
        def __len__(self):
            return 3

        def __getitem__(self, index):
            return order[index]

    for order in ([0, 1, 2], [2, 1, 0]):
        with allow_refusal(), open_attempt(cluster, name) as client:
            table = client.create_table(name, 1, **COUNTER_OPTIONS)
            for index in resume(client, {}).iterate_batches(Samples()):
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

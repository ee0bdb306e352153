"""A restart applies each write that follows the position of its job, and none that precedes it."""

import contextlib
import copy

import pytest
import torch

pytest.importorskip("torch", minversion="2.3")

import chainps
from chainps.torch import Dense, Embedding, Optimizer, overwrite_server_rows, resume

IDS = torch.arange(3)

pytestmark = pytest.mark.usefixtures("configure_torch")


class SimulatedCrashError(Exception):
    pass


@pytest.fixture(params=["embedding", "dense"])
def run_program(request, cluster, name):
    """Each batch adds 1 to all values. The program calls `write` after each epoch, and crashes at its end."""

    def run_attempt(write, epoch_count=1):
        with contextlib.suppress(SimulatedCrashError), cluster.connect(name) as client:
            options = {"client": client, "name": name, "optimizer": chainps.SGD(1)}
            if request.param == "dense":
                model = Dense(torch.nn.Embedding.from_pretrained(torch.zeros(3, 1), freeze=False), **options)
            else:
                model = Embedding(3, 1, initializer=chainps.Zeros(), **options)
            job = resume(client, {"model": model})
            for epoch in range(epoch_count):
                for _ in job.iterate_batches(range(2), epoch=epoch):
                    model.zero_grad()
                    model(IDS).neg().sum().backward()
                    Optimizer(model).step()
                with torch.no_grad():
                    write(model, next(model.parameters()))
            values = model(IDS).flatten().tolist()
            raise SimulatedCrashError
        return values

    return run_attempt


@pytest.mark.parametrize("restoration", ["copy", "division", "load"])
def test_temporary_scaling_is_made_again(run_program, restoration):
    def evaluate_scaled_values(model, weight):
        state = copy.deepcopy(model.state_dict())
        weight.mul_(4)
        assert model(IDS).flatten().tolist() == [8] * 3
        if restoration == "load":
            model.load_state_dict(state)
        elif restoration == "copy":
            weight.copy_(*state.values())
        else:
            weight.div_(4)

    for _ in range(3):
        assert run_program(evaluate_scaled_values) == [2] * 3


def test_restoration_is_not_taken_for_an_assignment_that_the_restart_omits(run_program):
    values, mask = torch.full((3, 1), 2.0), torch.eye(3, 1)
    assert run_program(lambda _, weight: weight.copy_(values).mul_(mask).copy_(values)) == [2] * 3
    assert run_program(lambda _, weight: weight.mul_(mask).copy_(values)) == [2] * 3


def test_complete_swap_is_made_again(run_program):
    def evaluate_other_values(model, weight):
        backup, other_values = weight.clone(), torch.rand(3, 1)
        weight.copy_(other_values)
        assert torch.equal(model(IDS), other_values)
        weight.copy_(backup)

    for _ in range(3):
        assert run_program(evaluate_other_values) == [2] * 3


def test_swap_after_a_complete_epoch_does_not_make_the_rows_count_as_untrained(run_program):
    def swap_and_scale(model, weight):
        if next(epochs) == 0:
            backup = weight.clone()
            for values in (torch.ones(3, 1), backup):
                weight.copy_(values)
                model(IDS)
            weight.mul_(10)

    for _ in range(2):
        epochs = iter(range(2))
        assert run_program(swap_and_scale, epoch_count=2) == [22] * 3


def test_table_that_replaces_one_of_a_complete_job_gets_its_whole_initialization(cluster, name):
    for _ in range(2):
        with cluster.connect(name) as client:
            model = Embedding(3, 1, padding_idx=0, client=client, name=name)
            for _ in resume(client, {}).iterate_batches(range(1)):
                model.weight.table.push([1], [[1]])
            client.drop_table(name)
            model = Embedding(3, 1, padding_idx=0, client=client, name=name)
            model.weight.data.fill_(5)
            model.weight.data.div_(model.weight.data.max())
            assert model(IDS).flatten().tolist() == [1] * 3
            model.weight.table.push([1], [[1]])


def test_scaling_after_the_load_of_a_dense_keeps_a_simultaneous_push(cluster, client, name):
    layer = torch.nn.Embedding(3, 1)
    model = Dense(layer, client=client, name=name, optimizer=chainps.SGD(1))
    model(IDS).sum().backward()
    with overwrite_server_rows():
        model.load_state_dict({"module.weight": torch.ones(3, 1)})
    with cluster.connect() as other_client:
        other_client.get_table(f"{name}.weight").push(None, -torch.ones(3, 1))
    layer.weight.data.mul_(10)
    assert model(IDS).flatten().tolist() == [20] * 3

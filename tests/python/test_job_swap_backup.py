"""A restart returns to the trained values if a batch was interrupted while it had swapped others in."""

import contextlib
import copy
import functools
import itertools

import pytest
import torch
from job_support import (
    SimulatedCrashError,
    build_counter,
    crash_if,
    increment_counter,
    load_counter,
    open_attempt,
    read_counts,
)
from test_torch_distributed import RANK_COUNT
from test_torch_distributed import run_ranks as run_ranks

import chainps
from chainps.torch import Dense, Optimizer, overwrite_server_rows, resume
from chainps.torch.jobs import swap_backup

pytestmark = pytest.mark.usefixtures("configure_torch")

ID = torch.tensor(0)


@pytest.fixture(autouse=True)
def wait_for_managers(monkeypatch):
    """On a loaded machine, a slow manager would otherwise count as absent."""
    monkeypatch.setattr(swap_backup, "_MANAGER_TIMEOUT_S", 60)


@contextlib.contextmanager
def swap_by_loads(model):
    backup = copy.deepcopy(model.state_dict())
    with overwrite_server_rows():
        model.load_state_dict({key: torch.full_like(value, 100) for key, value in backup.items()})
    yield
    with overwrite_server_rows():
        model.load_state_dict(backup)


@contextlib.contextmanager
def swap_by_copies(model):
    backups = [parameter.detach().clone() for parameter in model.parameters()]
    with overwrite_server_rows():
        for parameter in model.parameters():
            parameter.data.fill_(50)
            parameter.data.mul_(2)
        yield
        for parameter, backup in zip(model.parameters(), backups, strict=True):
            parameter.data.copy_(backup)


@contextlib.contextmanager
def swap_by_assignments(model):
    (parameter,) = model.parameters()
    with overwrite_server_rows():
        backup, parameter.data = parameter.data, torch.full((1, 1), 100.0)
        yield
        parameter.data = backup


@contextlib.contextmanager
def swap_by_vectors(model):
    backup = torch.nn.utils.parameters_to_vector(model.parameters()).detach()
    with overwrite_server_rows():
        torch.nn.utils.vector_to_parameters(torch.tensor([100.0]), model.parameters())
        yield
        torch.nn.utils.vector_to_parameters(backup, model.parameters())


@contextlib.contextmanager
def swap_by_edit(model):
    (parameter,) = model.parameters()
    backup = parameter.data.clone()
    with overwrite_server_rows():
        parameter.data.add_(100 - backup)
        yield
        parameter.data = backup


@contextlib.contextmanager
def swap_by_unnoticed_copy(model):
    (parameter,) = model.parameters()
    backup = parameter.data * 1
    with overwrite_server_rows():
        parameter.data = torch.full((1, 1), 100.0)
        yield
        parameter.data = backup


def iterate_batches(client, name, job, is_queue):
    if not is_queue:
        return job.iterate_batches(range(3))
    (queue := client.create_queue(name)).add_shards(["only"])
    queue.seal()
    return job.iterate_batches(queue, lambda _, start_index: range(start_index, 3))


def evaluate_other_values(cluster, name, *, has_crash, swap=swap_by_loads, is_dense=False, is_queue=False):
    with open_attempt(cluster, name) as client:
        model = build_counter(client, name, is_dense)[0]
        job = resume(client, {})
        torch.nn.init.zeros_(next(model.parameters()))  # The setup may continue after resume().
        for index in iterate_batches(client, name, job, is_queue):
            increment_counter(model)
            if index == 1:
                with swap(model):
                    assert model(ID).item() == 100
                    crash_if(has_crash)


def list_backups(client):
    return [table.name for table in client.list_tables() if "/.swap/" in table.name]


@pytest.mark.parametrize("swap", [swap_by_loads, swap_by_copies, swap_by_assignments, swap_by_vectors])
@pytest.mark.parametrize(("is_dense", "is_queue"), [(False, False), (True, False), (False, True)])
def test_crash_during_a_swap_keeps_the_trained_values(cluster, client, name, swap, is_dense, is_queue):
    old_backups = list_backups(client)
    for has_crash in (True, True, False):
        evaluate_other_values(cluster, name, has_crash=has_crash, swap=swap, is_dense=is_dense, is_queue=is_queue)
    assert build_counter(client, name, is_dense)[0](ID).item() == 3
    assert list_backups(client) == old_backups


@pytest.mark.parametrize("is_dense", [False, True])
@pytest.mark.parametrize("error_class", [SystemExit, KeyboardInterrupt])
def test_orderly_exit_during_a_swap_keeps_the_trained_values(cluster, client, name, error_class, is_dense):
    old_backups = list_backups(client)
    with contextlib.suppress(SystemExit), cluster.connect(name) as worker, contextlib.suppress(KeyboardInterrupt):
        model = build_counter(worker, name, is_dense)[0]
        torch.nn.init.zeros_(next(model.parameters()))
        for index in resume(worker, {}).iterate_batches(range(3)):
            increment_counter(model)
            with swap_by_loads(model) if index == 1 else contextlib.nullcontext():
                if index == 1:
                    raise error_class
    evaluate_other_values(cluster, name, has_crash=False, is_dense=is_dense)
    assert build_counter(client, name, is_dense)[0](ID).item() == 3
    assert list_backups(client) == old_backups


@pytest.mark.parametrize(
    ("is_permanent", "error_class", "has_write"),
    [
        *itertools.product([False, True], [KeyboardInterrupt, SimulatedCrashError], [False]),
        (True, KeyboardInterrupt, True),
        pytest.param(
            True,
            SimulatedCrashError,
            True,
            marks=pytest.mark.xfail(raises=AssertionError, reason="it drops the offset"),
        ),
    ],
)
def test_new_run_once_precedes_the_repeat_of_an_overwrite(cluster, name, is_permanent, error_class, has_write):
    for is_restart in (False, True):
        with open_attempt(cluster, name) as client, contextlib.suppress(KeyboardInterrupt):
            model, job = build_counter(client, name, False)[0], resume(client, {})
            if is_restart:
                job.run_once("new", lambda model=model: has_write and (model.table, model.weight.data.add_(1)))
            for _ in job.iterate_batches(range(1)):
                increment_counter(model)
                old_value = model.weight.detach().clone().item()
                load_counter(model, 100.0)
                if not is_restart:
                    raise error_class
                if not is_permanent:
                    load_counter(model, old_value)
    assert read_counts(cluster, name, 1) == [(100 if is_permanent else 1) + has_write]


def test_exit_during_a_swap_of_equal_values_permits_a_restart(cluster, client, name):
    for is_restart in (False, True):
        with contextlib.suppress(SystemExit), cluster.connect(name) as worker:
            model = build_counter(worker, name, False)[0]
            for index in resume(worker, {}).iterate_batches(range(3)):
                increment_counter(model)
                state = copy.deepcopy(model.state_dict())
                with overwrite_server_rows():
                    model.load_state_dict(copy.deepcopy(state))
                    if index == 1 and not is_restart:
                        raise SystemExit
                    model.load_state_dict(state)
    assert build_counter(client, name, False)[0](ID).item() == 3


def test_break_after_a_complete_swap_leaves_no_backup(cluster, client, name):
    old_backups = list_backups(client)
    with cluster.connect(name) as worker:
        model = build_counter(worker, name, False)[0]
        for _ in resume(worker, {}).iterate_batches(range(3)):
            increment_counter(model)
            with swap_by_loads(model):
                assert list_backups(client) != old_backups
            break
    assert list_backups(client) == old_backups


@pytest.mark.parametrize("has_job", [False, True])
def test_stream_repeats_a_complete_swap_and_refuses_a_new_one(cluster, name, has_job):
    def train(swap_indices, crash_index=None):
        with open_attempt(cluster, name) as client:
            model = build_counter(client, name, False)[0]
            (queue := client.create_queue(name)).add_shards(["only"])
            queue.seal()
            iterate = functools.partial(resume(client, {}).iterate_batches, queue) if has_job else queue.iterate_batches
            for index in iterate(lambda _, start_index: range(start_index, 4)):
                if index in swap_indices:
                    with swap_by_loads(model):
                        pass
                increment_counter(model)
                crash_if(index == crash_index)

    train([1], crash_index=1)
    train([1], crash_index=2)
    with pytest.raises(chainps.ConflictError, match="did not overwrite"):
        train([1, 2])
    train([1])
    assert read_counts(cluster, name, 1) == [4]


@pytest.mark.parametrize("swap", [swap_by_edit, swap_by_unnoticed_copy])
@pytest.mark.parametrize("is_dense", [False, True])
def test_restart_refuses_to_train_on_from_a_swap_without_a_backup(cluster, name, swap, is_dense):
    evaluate_other_values(cluster, name, has_crash=True, swap=swap, is_dense=is_dense)
    with pytest.raises(chainps.ConflictError, match="between two overwrites"):
        evaluate_other_values(cluster, name, has_crash=False, swap=swap, is_dense=is_dense)


def test_crash_before_any_write_of_a_swap_keeps_the_trained_values(cluster, name):
    """Each run gets one write further, in a layer of two tensors."""

    def run_program(write_count):
        with open_attempt(cluster, name) as client:
            layer = torch.nn.Linear(1, 1)
            for parameter in layer.parameters():
                torch.nn.init.zeros_(parameter)
            model = Dense(layer, client=client, name=name, optimizer=chainps.SGD(1))
            send_write, counter = client._send_write, itertools.count()
            for _ in resume(client, {}).iterate_batches(range(1)):
                model(torch.ones(1)).neg().sum().backward()
                Optimizer(model).step()
                client._send_write = lambda *args, **kwargs: (
                    crash_if(next(counter) == write_count) or send_write(*args, **kwargs)
                )
                with swap_by_loads(model):
                    assert model(torch.ones(1)).item() == 200
            return model(torch.ones(1)).item()

    assert [run_program(write_count) for write_count in range(7)] == [None] * 6 + [2]


@pytest.mark.parametrize("sequel", ["crash", "push", "close", "epoch", "run_once"])
def test_permanent_overwrite_after_a_copy_is_applied_once(cluster, name, sequel):
    for is_restart in (False, True):
        with open_attempt(cluster, name) as client:
            model, job = build_counter(client, name, False)[0], resume(client, {})
            assert not is_restart or read_counts(cluster, name, 1) == [{"crash": 1, "push": 11}.get(sequel, 10)]
            for _ in job.iterate_batches(range(1)):
                increment_counter(model)
                load_counter(model, model.weight.detach().clone().item() * 10)
                if sequel == "push":
                    increment_counter(model)
                crash_if(sequel in ("crash", "push") and not is_restart)
                break
            if sequel == "epoch":
                next(job.iterate_batches(range(1), epoch=1))
            elif sequel == "run_once":
                job.run_once("end", lambda: None)
            crash_if(sequel != "close")
    assert read_counts(cluster, name, 1) == [11 if sequel == "push" else 10]


def test_restart_refuses_to_undo_a_swap_that_another_worker_has_trained_on(cluster, client, name):
    evaluate_other_values(cluster, name, has_crash=True)
    client.get_table(name).push([0], [[0]])
    for _ in range(2):
        with pytest.raises(chainps.ConflictError, match="between two overwrites"):
            evaluate_other_values(cluster, name, has_crash=False)


@pytest.mark.parametrize("error", [chainps.ResourceExhaustedError, chainps.TimeoutError])
def test_swap_continues_without_a_backup(cluster, name, monkeypatch, caplog, error):
    def refuse_backup(*_):
        raise error("no backup")

    monkeypatch.setattr(swap_backup.SwapBackup, "_add_table", refuse_backup)
    evaluate_other_values(cluster, name, has_crash=False)
    assert read_counts(cluster, name, 1) == [3]
    assert "without a backup" in caplog.text


@pytest.mark.xfail(raises=AssertionError, reason="it makes the calls of a program that saves and then loads for good")
def test_crash_during_a_swap_without_a_job_keeps_the_trained_values(cluster, name):
    with open_attempt(cluster, name) as client:
        increment_counter(model := build_counter(client, name, False)[0])
        with swap_by_loads(model):
            raise SimulatedCrashError
    with cluster.connect(name) as client:
        assert build_counter(client, name, False)[0](ID).item() == 1


def swap_on_ranks(anonymous_client, rank, name, has_crash):
    with (
        contextlib.suppress(chainps.ConflictError),
        chainps.connect(anonymous_client.cluster_file, f"{name} {rank}") as client,
    ):
        wrapper = torch.nn.parallel.DistributedDataParallel(build_counter(client, name, False)[0])
        for _ in resume(client, {}).iterate_batches(range(RANK_COUNT)):
            increment_counter(wrapper)
            with contextlib.suppress(SimulatedCrashError), swap_by_copies(wrapper):
                crash_if(has_crash)
            break


@pytest.mark.xfail(raises=AssertionError, reason="only a job with one rank has a backup")
def test_crash_during_a_swap_of_several_ranks_keeps_the_trained_values(run_ranks, cluster, name):
    for has_crash in (True, False):
        run_ranks(swap_on_ranks, name, has_crash)
    assert read_counts(cluster, name, 1) == [1]

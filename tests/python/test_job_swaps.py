"""The code that a restart repeats copies the same values as the first time, and the restart itself changes no row."""

import contextlib
import copy
import signal

import pytest
import torch

pytest.importorskip("torch", minversion="2.3")

import chainps
from chainps.torch import Dense, Embedding, Optimizer, overwrite_server_rows, resume

IDS = torch.arange(2)

pytestmark = pytest.mark.usefixtures("configure_torch")


class SimulatedCrashError(Exception):
    pass


@contextlib.contextmanager
def open_attempt(cluster, worker_id):
    with contextlib.suppress(SimulatedCrashError), cluster.connect(worker_id) as client:
        yield client


def crash_if(condition):
    if condition:
        raise SimulatedCrashError


def build_counter(client, name, is_dense=False):
    options = {"client": client, "name": name, "optimizer": chainps.SGD(1)}
    if is_dense:
        return Dense(torch.nn.Embedding.from_pretrained(torch.zeros(2, 1), freeze=False), **options)
    return Embedding(2, 1, initializer=chainps.Zeros(), **options)


def increment_counter(model):
    model.zero_grad()
    model(IDS).neg().sum().backward()
    Optimizer(model).step()


def read_counts(cluster, name, is_dense=False):
    with cluster.connect() as client:
        client.sync()
        return build_counter(client, name, is_dense)(IDS).flatten().tolist()


@contextlib.contextmanager
def swap_values(model, method="copy"):
    """An exception skips the restoration, as a kill does."""
    if method == "load":
        backup = copy.deepcopy(model.state_dict())
        with overwrite_server_rows():
            model.load_state_dict({key: torch.full_like(value, 100) for key, value in backup.items()})
            yield
            model.load_state_dict(backup)
        return
    backups = [parameter.detach().clone() for parameter in model.parameters()]
    for parameter in model.parameters():
        parameter.data.fill_(100) if method == "copy" else parameter.data.mul_(0.5).add_(50)
    yield
    for parameter, backup in zip(model.parameters(), backups, strict=True):
        parameter.data.copy_(backup)


@pytest.mark.parametrize("is_dense", [False, True])
@pytest.mark.parametrize("method", ["copy", "load", "arithmetic"])
@pytest.mark.parametrize("position", ["before step", "after step", "after epoch"])
def test_crash_while_other_values_are_swapped_in_keeps_the_trained_ones(cluster, name, is_dense, method, position):
    def evaluate(model, current_position, is_fatal_index, crash_point):
        if current_position == position:
            with swap_values(model, method):
                crash_if(is_fatal_index and crash_point == "swapped")
            crash_if(is_fatal_index and crash_point == "restored")

    for crash_point in ("swapped", "swapped", "restored", None):
        with open_attempt(cluster, name) as client:
            model, job = build_counter(client, name, is_dense), resume(client, {})
            for epoch in range(job.epoch, 2):
                for batch in job.iterate_batches(range(3), epoch=epoch):
                    evaluate(model, "before step", batch == 1, crash_point)
                    increment_counter(model)
                    evaluate(model, "after step", batch == 1, crash_point)
                evaluate(model, "after epoch", True, crash_point)
    assert read_counts(cluster, name, is_dense) == [6, 6]


KILLED_PROGRAM = """
import os, signal, sys
import torch
import chainps
from chainps.torch import Embedding, Optimizer, resume

cluster_file, name, action = sys.argv[1:]
client = chainps.connect(cluster_file, name)
model = Embedding(2, 1, client=client, name=name, optimizer=chainps.SGD(1), initializer=chainps.Zeros())
for _ in resume(client, {}).iterate_batches(range(3)):
    model.zero_grad()
    model(torch.arange(2)).neg().sum().backward()
    Optimizer(model).step()
backup = model.weight.detach().clone()
print(backup[0].item())
model.weight.data.fill_(100)
if action == "kill":
    os.kill(os.getpid(), signal.SIGKILL)
if action == "restore":
    model.weight.data.copy_(backup)
"""


def test_copy_has_the_replaced_values_after_a_kill_but_not_after_an_exit(cluster, name, run_script):
    arguments = (KILLED_PROGRAM, str(cluster.cluster_file), name)
    run_script(*arguments, "kill", expected_exit_code=-signal.SIGKILL)
    assert [float(run_script(*arguments, action)) for action in ("restore", "keep", "restore")] == [3, 3, 100]


@pytest.mark.parametrize("is_dense", [False, True])
@pytest.mark.parametrize("is_in_loop", [False, True])
def test_restart_keeps_a_write_that_it_does_not_repeat(cluster, name, is_dense, is_in_loop):
    def copy_and_write(model):
        model.state_dict()
        next(model.parameters()).data.fill_(10)
        raise SimulatedCrashError

    for is_restart in (False, True):
        with open_attempt(cluster, name) as client:
            model = build_counter(client, name, is_dense)
            job = resume(client, {"model": model})
            for epoch in range(2):
                for _ in job.iterate_batches(range(1), epoch=epoch):
                    increment_counter(model)
                    if is_in_loop and not is_restart:
                        copy_and_write(model)
                if not is_restart:
                    copy_and_write(model)
            assert next(model.parameters()).flatten().tolist() == [11, 11]
    assert read_counts(cluster, name, is_dense) == [11, 11]


@pytest.mark.xfail(strict=True, reason="nothing tells a swap that is not repeated from a permanent write")
def test_restart_that_skips_the_evaluation_trains_on_the_trained_values(cluster, name):
    for _ in range(2):
        with open_attempt(cluster, name) as client:
            model, job = build_counter(client, name), resume(client, {})
            for batch in job.iterate_batches(range(3)):
                increment_counter(model)
                if batch == 1 and not job.is_repeat:
                    with swap_values(model):
                        raise SimulatedCrashError
    assert read_counts(cluster, name) == [3, 3]


@pytest.mark.parametrize("ending", ["close", "resume"])
def test_copy_has_a_write_that_has_followed_a_finished_run(cluster, name, ending):
    def train_and_copy(client):
        model = build_counter(client, name)
        for _ in resume(client, {}).iterate_batches(range(2)):
            increment_counter(model)
        values = model.weight.detach().clone()
        model.weight.data.fill_(10)
        return values.flatten().tolist()

    with cluster.connect(name) as client:
        assert train_and_copy(client) == [2, 2]
        assert ending != "resume" or train_and_copy(client) == [10, 10]
    with cluster.connect(name) as client:
        assert train_and_copy(client) == [10, 10]


def test_restart_does_not_erase_a_push_that_follows_the_write(cluster, name):
    for is_restart in (False, True):
        with open_attempt(cluster, name) as client:
            model = build_counter(client, name)
            for _ in resume(client, {}).iterate_batches(range(1)):
                increment_counter(model)
                model.weight.data.copy_(model.weight.detach().clone() * 10)
                crash_if(not is_restart)
        with cluster.connect() as other_client:
            other_client.get_table(name).push([0], [[-1]])
    assert read_counts(cluster, name) == [12, 10]


def train_and_report_while_swapped(cluster, name, crash_point):
    for is_restart in (False, True):
        with open_attempt(cluster, name) as client:
            model = build_counter(client, name)
            for _ in resume(client, {}).iterate_batches(range(1)):
                increment_counter(model)
                with swap_values(model):
                    client.create_table(f"{name} metrics", 1).push([0], [[1]])
                    crash_if(not is_restart and crash_point == "swapped")
                crash_if(not is_restart)
    return read_counts(cluster, name)


@pytest.mark.parametrize("crash_point", ["swapped", "restored"])
def test_crash_after_a_push_while_other_values_are_swapped_in_keeps_the_trained_ones(cluster, name, crash_point):
    assert train_and_report_while_swapped(cluster, name, crash_point) == [1, 1]


def test_large_log_is_dropped_after_its_use(cluster, name):
    with cluster.connect(name) as client:
        model, job = Embedding(2048, 256, client=client, name=name), resume(client, {})
        table_names = {table.name for table in client.list_tables()}
        for epoch in range(2):
            for _ in job.iterate_batches(range(1), epoch=epoch):
                assert {table.name for table in client.list_tables()} == table_names
                increment_counter(model)
            with swap_values(model):
                assert len(client.list_tables()) == len(table_names) + 1
    with cluster.connect() as client:
        assert {table.name for table in client.list_tables()} == table_names


def test_buffers_that_were_swapped_after_an_epoch_are_restored(cluster, name):
    for is_restart in (False, True):
        with open_attempt(cluster, name) as client:
            model = Dense(torch.nn.BatchNorm1d(1), client=client, name=name)
            for _ in resume(client, {"model": model}).iterate_batches(range(3)):
                model(torch.tensor([[0.0], [1.0]])).sum().backward()
                Optimizer(model).step()
            with swap_values(model, "load"):
                crash_if(not is_restart)
            assert model.state_dict()["module.num_batches_tracked"] == 3


@pytest.mark.parametrize("is_in_loop", [False, True])
def test_write_succeeds_although_its_log_does_not_fit(name, is_in_loop, caplog):
    with chainps.LocalCluster(ranges=4, memory_limit="64MiB") as cluster, cluster.connect(name) as client:
        model = Embedding(4096, 256, client=client, name=name, initializer=chainps.Zeros())
        model.table.assign(range(4096), torch.ones(4096, 256))
        filler = client.create_table("filler", 256)
        job = resume(client, {})
        for _ in job.iterate_batches(range(1)):  # Its two saves create the rows that later ones reuse.
            client.push({})
        for _ in job.iterate_batches(range(1), epoch=1):
            client.push({})
            if is_in_loop:
                fill_cluster(cluster, filler.name)
                model.weight.data.copy_(model.weight.detach().clone() * 2)
        if not is_in_loop:
            fill_cluster(cluster, filler.name)
            model.weight.data.copy_(model.weight.detach().clone() * 2)
        assert model.weight.unique().tolist() == [2]
    assert "cannot read the replaced" in caplog.text


def fill_cluster(cluster, table_name):
    with cluster.connect() as client, pytest.raises(chainps.ResourceExhaustedError):
        for first_id in range(0, 1 << 20, 1024):
            client.get_table(table_name).assign(range(first_id, first_id + 1024), torch.ones(1024, 256))


def test_crash_while_other_values_are_swapped_in_after_break_keeps_the_trained_ones(cluster, name):
    for is_restart in (False, True):
        with open_attempt(cluster, name) as client:
            model = build_counter(client, name)
            for batch in resume(client, {}).iterate_batches(range(5)):
                increment_counter(model)
                if batch == 1:
                    break
            with swap_values(model):
                crash_if(not is_restart)
    assert read_counts(cluster, name) == [2, 2]


@pytest.mark.parametrize("is_dense", [False, True])
@pytest.mark.parametrize("has_next_epoch", [False, True])
def test_copy_of_replaced_values_whose_write_is_not_repeated_raises_once(cluster, name, is_dense, has_next_epoch):
    def train_and_export(has_write):
        with open_attempt(cluster, name) as client:
            model, job = build_counter(client, name, is_dense), resume(client, {})
            for _ in job.iterate_batches(range(3)):
                increment_counter(model)
            (values,) = model.state_dict().values()
            if has_write:
                next(model.parameters()).data.fill_(1)
                raise SimulatedCrashError
            for _ in job.iterate_batches(range(1), epoch=1) if has_next_epoch else ():
                client.push({})
            return values.flatten().tolist()
        return None

    train_and_export(has_write=True)
    with pytest.raises(chainps.ConflictError, match="take the copy again"):
        train_and_export(has_write=False)
    assert train_and_export(has_write=False) == [1, 1]

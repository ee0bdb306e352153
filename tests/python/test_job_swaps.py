"""A restart neither undoes a write nor hides it, also if the program swaps values or recreates a table."""

import copy
import functools

import pytest
import torch
from job_support import SimulatedCrashError, crash_if, open_attempt

import chainps
from chainps.torch import Dense, Embedding, Optimizer, keep_server_rows, overwrite_server_rows, resume

IDS = torch.arange(2)

pytestmark = pytest.mark.usefixtures("configure_torch")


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


@pytest.mark.parametrize("is_dense", [False, True])
def test_swap_in_a_batch_is_refused(cluster, name, is_dense):
    with cluster.connect(name) as client:
        model = build_counter(client, name, is_dense)
        for _ in resume(client, {}).iterate_batches(range(3)):
            increment_counter(model)
            with pytest.raises(chainps.UnsupportedOperationError, match="deepcopy"):
                next(model.parameters()).data.fill_(100)
    assert read_counts(cluster, name, is_dense) == [3, 3]


@pytest.mark.parametrize("is_dense", [False, True])
def test_restart_keeps_a_write_that_it_does_not_repeat(cluster, name, is_dense):
    for is_restart in (False, True):
        with open_attempt(cluster, name) as client:
            model = build_counter(client, name, is_dense)
            job = resume(client, {"model": model})
            for epoch in range(2):
                for _ in job.iterate_batches(range(1), epoch=epoch):
                    increment_counter(model)
                    if not is_restart:
                        with overwrite_server_rows():
                            next(model.parameters()).data.fill_(10)
                        raise SimulatedCrashError
            assert next(model.parameters()).flatten().tolist() == [11, 11]
    assert read_counts(cluster, name, is_dense) == [11, 11]


def test_restart_does_not_erase_a_push_that_follows_the_write(cluster, name):
    for is_restart in (False, True):
        with open_attempt(cluster, name) as client:
            model = build_counter(client, name)
            for _ in resume(client, {}).iterate_batches(range(1)):
                increment_counter(model)
                with overwrite_server_rows():
                    model.weight.data.copy_(model.weight.detach().clone() * 10)
                crash_if(not is_restart)
        with cluster.connect() as other_client:
            other_client.get_table(name).push([0], [[-1]])
    assert read_counts(cluster, name) == [12, 10]


@pytest.mark.parametrize("is_own_drop", [False, True])
def test_table_that_is_recreated_after_a_complete_job_gets_its_whole_initialization(cluster, name, is_own_drop):
    for _ in range(2):
        with cluster.connect(name) as client, cluster.connect() as other_client:
            model = Embedding(2, 4, padding_idx=0, client=client, name=name)
            with keep_server_rows():  # The restart finds the second table.
                job = resume(client, {"model": model})
            for _batch in job.iterate_batches(range(2)):
                increment_counter(model)
            (client if is_own_drop else other_client).drop_table(name)
            model = Embedding(2, 4, padding_idx=0, client=client, name=name)
            torch.nn.init.constant_(model.weight, 5)
            model.weight.data.div_(model.weight.data.norm(dim=1, keepdim=True))
            assert model(IDS)[1].tolist() == [0.5] * 4
            increment_counter(model)


def test_restart_keeps_a_zeroed_padding_row_that_is_the_only_stored_row(cluster, name):
    for is_restart in (False, True):
        with open_attempt(cluster, name) as client:
            model = Embedding(2, 1, padding_idx=0, client=client, name=name, optimizer=chainps.SGD(1))
            model.weight.data[0] = 3
            job = resume(client, {"model": model})
            for epoch in range(3):
                for _ in job.iterate_batches(range(2), epoch=epoch):
                    model.zero_grad()
                    model(IDS[:1]).sum().backward()
                    Optimizer(model).step()
                    if epoch == 0:
                        model.weight.data[0] = 0
                    crash_if(epoch == 2 and not is_restart)
    with cluster.connect() as client:
        client.sync()
        assert client.get_table(name).pull([0]).item() == 0


def test_frozen_table_that_is_recreated_before_resume_gets_its_whole_initialization(cluster, name):
    for is_restart in (False, True):
        with open_attempt(cluster, name) as client:
            if is_restart:
                client.drop_table(f"{name} frozen")
            frozen = Embedding.from_pretrained(torch.full((2, 1), 5.0), client=client, name=f"{name} frozen")
            frozen.weight.data.div_(10)
            model = build_counter(client, name)
            for _ in resume(client, {}).iterate_batches(range(2)):
                increment_counter(model)
                assert frozen(IDS).flatten().tolist() == [0.5, 0.5]
                crash_if(not is_restart)


def test_write_to_a_table_that_another_client_has_recreated_is_not_skipped(cluster, client, name):
    for _ in range(2):
        with cluster.connect(name) as job_client:
            model, job = build_counter(job_client, name), resume(job_client, {})
            for epoch in range(2):
                for _batch in job.iterate_batches(range(1), epoch=epoch):
                    increment_counter(model)
                if not job.is_new and epoch == 0:
                    client.drop_table(name)
                    model = build_counter(job_client, name)
                    model.load_state_dict({"weight": torch.ones(2, 1)})
                    model.weight.data.mul_(10)
    assert read_counts(cluster, name) == [10, 10]


def test_interrupted_write_to_a_dropped_table_does_not_block_its_successor(client, name, monkeypatch):
    def build_trained_counter():
        model = build_counter(client, name)
        increment_counter(model)
        return model

    def raise_interrupt(*_, **__):
        raise KeyboardInterrupt

    model = build_trained_counter()
    with monkeypatch.context() as patch:
        patch.setattr(client, "_send_write", raise_interrupt)
        with pytest.raises(KeyboardInterrupt):
            model.weight.data.mul_(10)
    client.drop_table(name)
    assert build_trained_counter().weight.data.mul_(10).flatten().tolist() == [10, 10]


@pytest.mark.parametrize("is_new_job", [False, True])
def test_scaling_of_trained_rows_before_new_batches_is_refused(cluster, name, is_new_job):
    with cluster.connect(name) as client:
        model = build_counter(client, name)
        for _ in resume(client, {}).iterate_batches(range(2)):
            increment_counter(model)
    for _ in range(2):
        with cluster.connect(name) as client:
            model, job = build_counter(client, name), resume(client, {}, name=f"{name} next" if is_new_job else None)
            with pytest.raises(chainps.ConflictError, match="is initialized"):
                model.weight.data.mul_(0.5)
                next(job.iterate_batches(range(2), epoch=1))
    assert read_counts(cluster, name) == [2, 2]


def test_scaling_of_rows_that_an_anonymous_worker_has_trained_is_refused_after_a_restore(tmp_path):
    with chainps.LocalCluster(ranges=4) as cluster, cluster.connect() as client:
        with cluster.connect() as trainer:
            increment_counter(build_counter(trainer, "counter"))
        client.save_checkpoint(tmp_path / "checkpoint")
    with chainps.LocalCluster(restore=tmp_path / "checkpoint") as cluster, cluster.connect() as client:
        model = build_counter(client, "counter")
        with pytest.raises(chainps.ConflictError, match="is initialized"):
            model.weight.data.mul_(2)


def load_layers_in_turn(model):
    for layer in reversed(model):
        layer.load_state_dict({key: torch.full((2, 1), 7.0) for key in layer.state_dict()})


def load_and_crash(model):
    load_layers_in_turn(model)
    raise SimulatedCrashError


def swap_by_loads(model):
    backup = copy.deepcopy(model.state_dict())
    load_layers_in_turn(model)
    model.load_state_dict(backup)


def swap_back_by_copies(model):
    backups = [parameter.detach().clone() for parameter in model.parameters()]
    load_layers_in_turn(model)
    for parameter, backup in zip(model.parameters(), backups, strict=True):
        parameter.data.copy_(backup)


@pytest.mark.parametrize("is_dense", [False, True])
@pytest.mark.parametrize("swap", [swap_by_loads, swap_back_by_copies, load_and_crash])
def test_swap_in_run_once_keeps_the_trained_values(cluster, name, is_dense, swap):
    for is_restart in (False, True):
        with open_attempt(cluster, name) as client:
            local_layer = torch.nn.Embedding.from_pretrained(torch.zeros(2, 1), freeze=False)
            model = torch.nn.ModuleList([build_counter(client, name, is_dense), local_layer])
            for _ in (job := resume(client, {"model": model})).iterate_batches(range(2)):
                increment_counter(model[0])
                local_layer.weight.data.add_(1)
            if not is_restart:
                with overwrite_server_rows():
                    job.run_once("swap", functools.partial(swap, model))
                raise SimulatedCrashError
            assert [layer(IDS).flatten().tolist() for layer in model] == [[2, 2]] * 2


def test_load_of_an_edited_state_in_run_once_changes_local_layers_once(cluster, name):
    def load_edited_state():
        state = model.state_dict()
        model.load_state_dict({"0.weight": state["0.weight"].clamp(max=1), "1.weight": state["1.weight"] / 2})

    for _ in range(2):
        with open_attempt(cluster, name) as client:
            local_layer = torch.nn.Embedding.from_pretrained(torch.full((2, 1), 8.0), freeze=False)
            model = torch.nn.ModuleList([build_counter(client, name), local_layer])
            for _ in (job := resume(client, {"model": model})).iterate_batches(range(2)):
                increment_counter(model[0])
            job.run_once("edit", load_edited_state)
            assert [layer(IDS).flatten().tolist() for layer in model] == [[1, 1], [4, 4]]
            raise SimulatedCrashError


def test_load_after_the_loop_accepts_any_buffer_and_a_deleted_job(cluster, name):
    with cluster.connect(name) as client:
        model = torch.nn.ModuleList([build_counter(client, name)])
        buffers = [torch.empty(0), torch.empty(2, 0), torch.tensor(True), torch.eye(2).to_sparse()]
        for index, buffer in enumerate([*buffers, torch.ones(2, 3).bfloat16().T, torch.tensor([1j]).conj()]):
            model.register_buffer(f"buffer_{index}", buffer)
        for _ in resume(client, {"model": model}).iterate_batches(range(1)):
            states = [copy.deepcopy(model.state_dict())]
            increment_counter(model[0])
            states.append(copy.deepcopy(model.state_dict()))
        model.load_state_dict(states[0])
        client.drop_table(f"chainps.job/{name}")
        model.load_state_dict(states[1])
    assert read_counts(cluster, name) == [1, 1]


def test_scaling_after_the_load_of_a_dense_keeps_a_simultaneous_push(cluster, client, name):
    layer = torch.nn.Embedding(2, 1)
    model = Dense(layer, client=client, name=name, optimizer=chainps.SGD(1))
    model(IDS).sum().backward()
    with overwrite_server_rows():
        model.load_state_dict({"module.weight": torch.ones(2, 1)})
    with cluster.connect() as other_client:
        other_client.get_table(f"{name}.weight").push(None, -torch.ones(2, 1))
    layer.weight.data.mul_(10)
    assert model(IDS).flatten().tolist() == [20] * 2

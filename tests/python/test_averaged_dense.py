import copy
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from job_support import crash_if, open_attempt

import chainps
from chainps.torch import AveragedDense, Dense, keep_server_rows, overwrite_server_rows, resume


def build_counter(client, name, initial_value=0.0, **options):
    layer = torch.nn.Linear(1, 1, bias=False)
    model = AveragedDense(layer, client=client, name=name, **options)
    torch.nn.init.constant_(layer.weight, initial_value)
    return model


def increment_counter(model, step_count):
    for _ in range(step_count):
        model.zero_grad()
        model(torch.ones(1)).neg().backward()
        torch.optim.SGD(model.parameters(), 1).step()


def read_counter(cluster, name):
    with cluster.connect() as client:
        client.sync()
        return client.get_table(f"{name}.weight").pull().item()


def test_a_crash_loses_only_the_steps_since_the_last_synchronization(cluster, name):
    with open_attempt(cluster, None) as client:
        increment_counter(build_counter(client, name, 100, sync_interval=4), 7)
        assert client.last_step == 0
        crash_if(True)
    assert read_counter(cluster, name) == 104
    with cluster.connect() as client:
        increment_counter(build_counter(client, name, -1, sync_interval=4), 2)
    assert read_counter(cluster, name) == 106


def test_scales_each_change_by_the_number_of_active_workers(cluster, name, monkeypatch):
    slots = iter(range(1, 10**6))  # Distinct slots, and distinct numbers in them.
    monkeypatch.setattr("random.SystemRandom.randrange", lambda *_: next(slots))
    clients = [cluster.connect() for _ in range(4)]
    models = [build_counter(client, name, sync_interval=2) for client in clients]
    for model in models:
        increment_counter(model, 2)
    for model in models:
        model(torch.ones(1))
    assert read_counter(cluster, name) == pytest.approx(4 * 2 / 4, rel=0.01)
    for client in clients:
        client.close()


def test_dense_opens_its_parameters_and_buffers(cluster, client, name):
    def build_tower():
        return torch.nn.Sequential(torch.nn.Linear(3, 300), torch.nn.BatchNorm1d(300))

    model, inputs = AveragedDense(build_tower(), client=client, name=name, delta_scale=1), torch.randn(8, 3)
    model(inputs).square().sum().backward()
    torch.optim.Adam(model.parameters()).step()
    expected = copy.deepcopy(model).state_dict()
    client.sync()
    with cluster.connect() as other:
        torch.testing.assert_close(Dense(build_tower(), client=other, name=name, create=False).state_dict(), expected)


def test_a_load_needs_a_policy_once_the_module_is_initialized(cluster, client, name):
    model, state = build_counter(client, name), {"module.weight": torch.full((1, 1), 5.0)}
    model.load_state_dict(state)
    increment_counter(model, 1)
    client.sync()
    with pytest.raises(chainps.ConflictError, match="overwrite_server_rows"):
        build_counter(client, name).load_state_dict(state)
    with keep_server_rows():
        model.load_state_dict(state)
    assert model.module.weight.item() == read_counter(cluster, name) == 6
    with overwrite_server_rows():
        model.load_state_dict(state)
    assert model.module.weight.item() == read_counter(cluster, name) == 5


def test_nan_never_reaches_the_servers(cluster, name):
    with open_attempt(cluster, None) as client:
        model = build_counter(client, name, 3)
        increment_counter(model, 1)
        model.module.weight.data.fill_(float("nan"))
        with pytest.raises(ValueError, match="NaN"):
            model.synchronize()
        crash_if(True)
    assert read_counter(cluster, name) == 3


def test_a_job_refuses_it(cluster, name):
    with cluster.connect(name) as client, pytest.raises(chainps.UnsupportedOperationError, match="AveragedDense"):
        resume(client, {"model": torch.nn.Sequential(build_counter(client, name))})


@pytest.mark.parametrize("usage", ["layer", "functional", "unfrozen"])
def test_synchronizes_however_its_layers_are_used(cluster, name, usage):
    for expected_count in (8, 16):
        with open_attempt(cluster, None) as client:
            model = build_counter(client, name, sync_interval=4)
            if usage == "unfrozen":
                model.requires_grad_(False)(torch.ones(1))
                model.requires_grad_(True)
            for _ in range(10):
                model.zero_grad()
                function = {"layer": model.module, "unfrozen": model}.get(usage, model.module.weight.mv)
                function(torch.ones(1)).neg().backward()
                torch.optim.SGD(model.parameters(), 1).step()
            crash_if(True)
        assert read_counter(cluster, name) == expected_count


def test_reading_the_state_does_not_end_the_setup(cluster, name):
    for expected_count in (0, 3):
        with cluster.connect() as client:
            model = build_counter(client, name)
            assert model.state_dict()["module.weight"].item() == expected_count
            torch.nn.init.zeros_(model.module.weight)
            increment_counter(model, 3)
    assert read_counter(cluster, name) == 6


def test_checkpoint_has_the_change_of_its_caller(client, name, tmp_path):
    increment_counter(build_counter(client, name), 3)
    client.save_checkpoint(tmp_path)
    with chainps.open_checkpoint(tmp_path) as snapshot:
        assert snapshot.get_table(f"{name}.weight").pull().item() == 3


def test_evaluator_does_not_count_as_a_worker(cluster, name):
    with cluster.connect() as client, cluster.connect() as evaluator:
        increment_counter(build_counter(client, name), 4)
        build_counter(evaluator, name).eval()(torch.ones(1))
    assert read_counter(cluster, name) == 4


def test_shared_session_is_refused(client, name, monkeypatch):
    monkeypatch.setattr(client, "ranks_per_session", 2)
    with pytest.raises(chainps.UnsupportedOperationError, match="shared session"):
        build_counter(client, name)


def test_worker_that_evaluates_first_does_not_count_itself(cluster, name):
    with cluster.connect() as client:
        model = build_counter(client, name, sync_interval=3)
        with torch.no_grad():
            model(torch.ones(1))
        increment_counter(model, 10)
    assert read_counter(cluster, name) == 10


def test_checkpoint_in_another_thread_leaves_the_module_alone(cluster, client, name, tmp_path):
    increment_counter(build_counter(client, name), 3)
    with ThreadPoolExecutor(1) as executor:
        executor.submit(client.save_checkpoint, tmp_path).result()
    assert read_counter(cluster, name) == 0
    client.sync()
    assert read_counter(cluster, name) == 3


def test_copy_from_the_setup_has_no_hooks(client, name):
    model = build_counter(client, name)
    assert not copy.deepcopy(model).module._forward_pre_hooks
    model.module(torch.ones(1))
    assert client.get_table(f"{name}.weight").count_rows() == 1

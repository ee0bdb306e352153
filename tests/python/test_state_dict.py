"""A saved state brings the same model back, and loading one erases no training unnoticed."""

import copy
import io
import time
from unittest import mock

import pytest
import torch
import torch.distributed.checkpoint as distributed_checkpoint
from torch import distributed, nn
from torch.distributed.checkpoint.state_dict import StateDictOptions, get_state_dict, set_state_dict

pytest.importorskip("torch", minversion="2.6")

import chainps
from chainps.torch import Dense, Embedding, Optimizer, keep_server_rows, overwrite_server_rows

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled", "ignore:TypedStorage")

ALL_IDS = torch.arange(10)
SIZES = [10, 10**12, None]


@pytest.fixture(autouse=True)
def drop_tables(cluster):
    yield
    with cluster.connect() as client:
        for table in client.list_tables():
            client.drop_table(table.name)


def build_model(client, size=10, rule=None, **options):
    rule = rule or chainps.Adagrad(0.1)
    embedding = Embedding(size, 4, padding_idx=1, client=client, name="item", optimizer=rule, **options)
    return nn.Sequential(embedding, Dense(nn.Linear(4, 3), client=client, name="head", optimizer=rule), nn.Linear(3, 1))


def train_model(model, optimizer, ids):
    for _ in range(3):
        optimizer.zero_grad()
        (model(ids) - 3).square().mean().backward()
        optimizer.step()
    return model(ALL_IDS).tolist()


def save_and_load(state):
    file = io.BytesIO()
    torch.save(state, file)
    return torch.load(io.BytesIO(file.getvalue()), weights_only=True)


def clone_entries(state):
    return {key: value.detach().cpu().clone() for key, value in state.items()}


def delete_model(client):
    for name in ("item", "head.weight", "head.bias"):
        client.drop_table(name)


@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize("assign", [False, True])
def test_saved_state_recreates_the_model(cluster, size, assign):
    with cluster.connect(bfloat16=True) as client:
        model = build_model(client, size)
        expected = train_model(model, Optimizer(model), ALL_IDS[:5])
        state = save_and_load(model.state_dict())
    with cluster.connect() as client:
        expected_rows = client.get_table("item").pull(ALL_IDS).tolist()
        delete_model(client)
        with cluster.connect(bfloat16=True) as loading_client:
            model = build_model(loading_client, size)
            model.load_state_dict(state, assign=assign)
            assert (model(ALL_IDS).tolist(), loading_client.last_step) == (expected, 0)
        assert client.get_table("item").pull(ALL_IDS).tolist() == expected_rows
        assert client.get_table("item").count_rows() == 5


@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize("copy_state", [copy.deepcopy, clone_entries])
def test_rollback_also_undoes_rows_that_were_created_later(client, size, copy_state):
    model = build_model(client, size)
    expected = train_model(model, optimizer := Optimizer(model), ALL_IDS[:5])
    state = copy_state(model.state_dict())
    train_model(model, optimizer, ALL_IDS)
    model[0].prefetch(ALL_IDS)
    model.load_state_dict(state)
    assert (model(ALL_IDS).tolist(), client.last_step) == (expected, 6)


@pytest.mark.parametrize("rule", [chainps.SGD(), chainps.RowWiseAdagrad(), chainps.Adam(), chainps.Ftrl()], ids=str)
def test_optimizer_state_repeats_the_same_training(client, rule):
    model = build_model(client, rule=rule)
    train_model(model, optimizer := Optimizer(model), ALL_IDS[:5])
    states = save_and_load([model.state_dict(), optimizer.state_dict()])
    expected = train_model(model, optimizer, ALL_IDS)
    model.load_state_dict(states[0])
    optimizer.load_state_dict(states[1])
    assert train_model(model, optimizer, ALL_IDS) == expected


def test_state_is_interchangeable_with_torch(client):
    remote, local = Embedding(10, 4, client=client, name="item"), nn.Embedding(10, 4)
    remote.load_state_dict(local.state_dict())
    assert torch.equal(remote(ALL_IDS), local.weight)
    train_model(remote, Optimizer(remote), ALL_IDS)
    local.load_state_dict(remote.state_dict())
    assert torch.equal(remote(ALL_IDS), local.weight)


@pytest.mark.parametrize("size", SIZES)
def test_distributed_checkpoint_restores_model_and_optimizer(cluster, size, tmp_path):
    with cluster.connect() as client:
        model = build_model(client, size)
        train_model(model, optimizer := Optimizer(model), ALL_IDS[:5])
        model_state, optimizer_state = get_state_dict(model, optimizer, options=StateDictOptions(cpu_offload=True))
        distributed_checkpoint.save({"model": model_state, "optimizer": optimizer_state}, checkpoint_id=tmp_path)
        expected = train_model(model, optimizer, ALL_IDS)
        delete_model(client)
    with cluster.connect() as client:
        model = build_model(client, size)
        state = dict(zip(["model", "optimizer"], get_state_dict(model, optimizer := Optimizer(model)), strict=True))
        distributed_checkpoint.load(state, checkpoint_id=tmp_path)
        set_state_dict(model, optimizer, model_state_dict=state["model"], optim_state_dict=state["optimizer"])
        assert client.last_step == 0
        assert train_model(model, optimizer, ALL_IDS) == expected


@pytest.mark.parametrize("order", [list, reversed])
def test_distributed_checkpoint_refuses_optimizers_with_common_parameters(client, order):
    model = build_model(client)
    optimizers = list(order([torch.optim.Adam(model.parameters()), Optimizer(model)]))
    model_state, optimizer_state = get_state_dict(model, optimizers)  # Steps Adam, with gradients that need no push.
    model(ALL_IDS).sum().backward()
    for optimizer in optimizers:
        optimizer.step()
    with pytest.raises(chainps.UnsupportedOperationError, match="only the local parameters"):
        set_state_dict(model, optimizers, model_state_dict=model_state, optim_state_dict=optimizer_state)


@pytest.mark.parametrize("size", SIZES)
def test_distributed_checkpoint_in_place_needs_load_state_dict(client, size, tmp_path):
    model = build_model(client, size)
    expected = train_model(model, optimizer := Optimizer(model), ALL_IDS[:5])
    distributed_checkpoint.async_save({"model": model.state_dict()}, checkpoint_id=tmp_path).result()
    train_model(model, optimizer, ALL_IDS)
    distributed_checkpoint.load({"model": model.state_dict()}, checkpoint_id=tmp_path)
    for module, inputs in [(model[0], ALL_IDS), (model[1], torch.ones(4))]:
        with pytest.raises(chainps.UnsupportedOperationError, match="is a copy"):
            module(inputs)
    state = {"model": model.state_dict()}
    distributed_checkpoint.load(state, checkpoint_id=tmp_path)
    client.flush()
    model.state_dict()
    model.load_state_dict(state["model"])
    assert model(ALL_IDS).tolist() == expected


def test_distributed_checkpoint_restores_stateful_objects(client, tmp_path):
    model = build_model(client)
    train_model(model, optimizer := Optimizer(model), ALL_IDS[:5])
    distributed_checkpoint.save({"model": model, "optimizer": optimizer}, checkpoint_id=tmp_path)
    expected = train_model(model, optimizer, ALL_IDS)
    distributed_checkpoint.load({"model": model, "optimizer": optimizer}, checkpoint_id=tmp_path)
    assert train_model(model, optimizer, ALL_IDS) == expected


def save_and_roll_back(rank, cluster_file, directory):
    distributed.init_process_group("gloo", f"file://{directory}/store", world_size=2, rank=rank)
    with chainps.connect(cluster_file, f"rank {rank}") as client:
        embedding = Embedding(10, 4, client=client, name="item", initializer=chainps.Zeros())
        model = nn.Sequential(embedding, nn.parallel.DistributedDataParallel(nn.Linear(4, 1)))
        model([rank]).sum().backward()
        time.sleep(0.3 * rank)
        Optimizer(model).step()
        if rank == 0:
            torch.save(model.state_dict(), directory / "state.pt")
        train_model(model, Optimizer(model), ALL_IDS)
        model.load_state_dict(torch.load(directory / "state.pt"))
        distributed.barrier()
        assert embedding(ALL_IDS).any(1).tolist() == [True] * 2 + [False] * 8
    distributed.destroy_process_group()


def test_state_of_rank_0_has_the_step_of_a_slower_rank(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    with chainps.LocalCluster(ranges=4) as cluster:
        torch.multiprocessing.spawn(save_and_roll_back, (cluster.cluster_file, tmp_path), nprocs=2)


def test_write_to_a_state_is_refused(client):
    embedding = Embedding(10, 4, client=client, name="item")
    state = embedding.state_dict()
    expected = train_model(embedding, Optimizer(embedding), ALL_IDS)
    state["weight"][3] = 8
    with pytest.raises(chainps.UnsupportedOperationError, match="'weight' was modified, but is a copy"):
        embedding([3])
    assert embedding(ALL_IDS).tolist() == expected


@pytest.mark.parametrize("module_index", [0, 1], ids=["embedding", "dense"])
def test_pushes_of_other_workers_are_overwritten_only_on_request(cluster, client, module_index):
    model = build_model(client)
    with cluster.connect() as other_client:
        other_model = build_model(other_client)
        other_optimizer = Optimizer(other_model[module_index])
        train_model(other_model, other_optimizer, ALL_IDS)
        other_client.flush()
        state, saved_predictions = copy.deepcopy(model.state_dict()), model(ALL_IDS).tolist()
        train_model(model, Optimizer(model), ALL_IDS)
        model.load_state_dict(state)  # The other worker has pushed only before this one began to train.

        train_model(other_model, other_optimizer, ALL_IDS)
        client.sync()
        live_predictions = model(ALL_IDS).tolist()
        with pytest.raises(chainps.ConflictError, match=r"other workers.*keep_server_rows"):
            model.load_state_dict(state)
        with keep_server_rows():
            model.load_state_dict(state)
        assert model(ALL_IDS).tolist() == live_predictions != saved_predictions
        with overwrite_server_rows():
            model.load_state_dict(state)
        assert model(ALL_IDS).tolist() == saved_predictions


def test_restarted_worker_cannot_resume_at_last_step_over_older_rows():
    with chainps.LocalCluster(ranges=4) as cluster:
        with cluster.connect("trainer") as client:
            model = build_model(client)
            expected = train_model(model, optimizer := Optimizer(model), ALL_IDS)
            state = save_and_load(model.state_dict())
            train_model(model, optimizer, ALL_IDS)
        with cluster.connect("trainer") as client:
            model = build_model(client)
            model.load_state_dict(state)
            assert model(ALL_IDS).tolist() == expected
            with pytest.raises(chainps.ConflictError, match="last_step is 6"):
                range(client.last_step, 10)
            Optimizer(model).step()
            assert client.last_step == 7


def test_state_without_rows_loads_only_on_request(client):
    model = build_model(client)
    with keep_server_rows():
        state = model.state_dict()
        model.load_state_dict(state)
    with pytest.raises(RuntimeError, match=r"Missing key.*0\.weight"):
        model.load_state_dict(state)
    assert model.load_state_dict(state, strict=False).missing_keys == ["0.weight"]


def test_invalid_state_changes_no_row(client):
    embedding = Embedding(10, 4, client=client, name="item")
    with pytest.raises(RuntimeError, match=r"size mismatch for weight.*\(11, 4\)"):
        embedding.load_state_dict({"weight": torch.ones(11, 4)})
    with pytest.raises(ValueError, match="weight must be finite, got inf"):
        embedding.load_state_dict({"weight": 1 / torch.arange(-39.0, 1).view(10, 4)})
    with pytest.raises(chainps.ConflictError, match="name and initializer"):
        embedding.load_state_dict(Embedding(None, 4, client=client, name="user").state_dict())
    with pytest.raises(RuntimeError, match=r"Unexpected key.*bias"):
        embedding.load_state_dict(embedding.state_dict() | {"bias": torch.ones(4)})
    assert embedding.table.count_rows() == 0


def test_table_that_exceeds_the_memory_is_refused_when_it_is_saved(client, monkeypatch):
    monkeypatch.setattr(chainps._native, "get_default_memory_limit", lambda: 0)
    with pytest.raises(chainps.ResourceExhaustedError, match=r"160 bytes for the table 'item'.*save_checkpoint"):
        build_model(client).state_dict()


@pytest.mark.parametrize("kind", ["embedding", "dense", "optimizer"])
@pytest.mark.parametrize("has_trained", [False, True])
def test_load_reports_and_keeps_a_simultaneous_push(cluster, client, name, kind, has_trained):
    options, layer = {"client": client, "name": name, "optimizer": chainps.Adagrad(1)}, nn.Embedding(1, 1)
    model = Dense(layer, **options) if kind == "dense" else Embedding.from_pretrained(layer.weight, False, **options)
    optimizer, (weight,) = Optimizer(model), model.parameters()
    client.flush()
    target = optimizer if kind == "optimizer" else model
    state = save_and_load(target.state_dict())
    (state["state"][0]["rows"]["values"] if kind == "optimizer" else next(iter(state.values()))).fill_(7)
    if has_trained:
        optimizer.step(lambda: model(torch.tensor(0)).backward())
    pushed_rows = []

    def read_row(table):
        return table.pull([0])[0, 0], table.pull_optimizer_state([0])[0, 0]

    def push_and_write(*arguments, send_write=client._send_write, **options):
        with cluster.connect(name) as trainer:
            (table := trainer.get_table(weight.table.name)).push([0], torch.ones(1, table.dim))
            pushed_rows.append(read_row(table))
        send_write(*arguments, **options)

    with (
        mock.patch.object(client, "_send_write", push_and_write),
        pytest.raises(chainps.ConflictError, match="began to train"),
    ):
        target.load_state_dict(state)
    assert [read_row(weight.table)] == pushed_rows


def test_load_does_not_erase_training_that_a_checkpoint_has_restored(tmp_path):
    with chainps.LocalCluster(ranges=4) as cluster, cluster.connect() as client:
        model = build_model(client)
        state = save_and_load(model.state_dict())
        train_model(model, Optimizer(model), ALL_IDS)
        client.save_checkpoint(tmp_path / "checkpoint")
    with chainps.LocalCluster(restore=tmp_path / "checkpoint") as cluster, cluster.connect() as client:
        for index, module in enumerate(build_model(client)[:2]):
            with pytest.raises(chainps.ConflictError, match="other workers"):
                module.load_state_dict({key[2:]: entry for key, entry in state.items() if key.startswith(str(index))})


@pytest.mark.parametrize("copy_entry", [copy.deepcopy, lambda entry: entry.clone()])
def test_edit_of_a_copy_of_stored_rows_keeps_the_original(client, name, copy_entry):
    model = Embedding(None, 1, client=client, name=name)
    model.table.assign([5], [[1]])
    entry = model.state_dict()["weight"]
    copy_entry(entry).values.zero_()
    assert entry.values.tolist() == [[1]]

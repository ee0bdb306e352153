"""Writes and loads keep the optimizer state, and erase no push."""

import contextlib
import copy
import subprocess

import pytest
import torch
import torch.distributed.checkpoint as distributed_checkpoint
from torch import nn
from torch.distributed.checkpoint.state_dict import (
    StateDictOptions,
    get_optimizer_state_dict,
    get_state_dict,
    set_optimizer_state_dict,
    set_state_dict,
)

pytest.importorskip("torch", minversion="2.6")

import chainps
from chainps.torch import Dense, Embedding, Optimizer, keep_server_rows, overwrite_server_rows, resume
from chainps.torch.embeddings.matrix import TableMatrix

IDS = torch.arange(2)

pytestmark = [
    pytest.mark.usefixtures("configure_torch"),
    pytest.mark.filterwarnings("ignore:torch.distributed is disabled", "ignore:TypedStorage"),
]


def build_model(client, name, is_dense=False, rule=None):
    """Returns a model with a weight of zeros, and the layer that has that weight."""
    options = {"client": client, "name": name, "optimizer": rule or chainps.SGD(1)}
    if is_dense:
        layer = nn.Embedding.from_pretrained(torch.zeros(2, 2), freeze=False)
        return Dense(layer, **options), layer
    return (layer := Embedding(2, 2, initializer=chainps.Zeros(), **options)), layer


def take_steps(model, step_count=1, optimizer=None):
    optimizer = optimizer or Optimizer(model)
    for _ in range(step_count):
        optimizer.zero_grad()
        model(IDS).neg().sum().backward()
        optimizer.step()


def list_values(tensor):
    return tensor.detach().flatten().tolist()


@pytest.mark.parametrize(
    ("edit", "expected"),
    [
        (lambda weight: weight[0, 1].add_(5), [11, 16]),
        (lambda weight: weight[0, 1].fill_(5), [11, 5]),
        (lambda weight: weight.sub_(5), [6, 6]),
        (lambda weight: weight.mul_(0.5), [5.5, 5.5]),
        (lambda weight: weight.index_add_(0, IDS, torch.ones(2, 2)), [12, 12]),
    ],
)
def test_edit_keeps_a_push_that_follows_its_read(cluster, client, name, edit, expected, monkeypatch):
    model, _ = build_model(client, name)
    take_steps(model)
    read_rows = TableMatrix.pull_exact_rows

    def read_rows_and_push(matrix, ids):
        rows = read_rows(matrix, ids)
        with cluster.connect() as other_client:
            other_client.get_table(name).push([0], [[-10, -10]])
        return rows

    monkeypatch.setattr(TableMatrix, "pull_exact_rows", read_rows_and_push)
    edit(model.weight.data)
    assert (list_values(model([0])), client.last_step) == (expected, 1)


@pytest.mark.parametrize("is_dense", [False, True])
def test_write_is_one_push_that_keeps_the_optimizer_state(client, name, is_dense, monkeypatch):
    model, layer = build_model(client, name, is_dense, chainps.Adam())
    take_steps(model, 3)
    expected_state, send_write, push_counts = layer.weight.table.pull_optimizer_state([0]), type(client)._send_write, []
    monkeypatch.setattr(
        type(client), "_send_write", lambda *args, **kwargs: push_counts.append(1) or send_write(*args, **kwargs)
    )
    values = torch.randn(2, 2)
    with overwrite_server_rows():
        layer.weight.data.copy_(values)
    assert (list_values(model(IDS)), len(push_counts)) == (list_values(values), 1)
    assert layer.weight.table.pull_optimizer_state([0]).tolist() == expected_state.tolist()


@pytest.mark.parametrize(("edit", "expected"), [("add_", 13), ("mul_", 21), ("fill_", 11)])
def test_dense_write_after_a_prefetched_pass_starts_from_the_own_push(client, name, edit, expected):
    model, layer = build_model(client, name, is_dense=True)
    optimizer = Optimizer(model)
    for step in range(3):
        optimizer.zero_grad()
        loss = model(IDS).neg().sum()
        model.prefetch()
        loss.backward()
        if step == 2:
            with overwrite_server_rows():
                getattr(layer.weight.data, edit)(10)
        optimizer.step()
    assert list_values(layer.weight) == [expected] * 4


def test_dense_write_keeps_a_push_that_follows_its_read(cluster, client, name):
    model, layer = build_model(client, name, is_dense=True)
    take_steps(model)
    layer.weight.data.add_(5)
    with cluster.connect() as other_client:
        take_steps(build_model(other_client, name, is_dense=True)[0], 10)
    assert list_values(model(IDS)) == [16] * 4


def test_dense_write_after_a_sync_starts_from_the_current_values(cluster, client, name):
    model, layer = build_model(client, name, is_dense=True)
    take_steps(model)
    model(IDS)
    with cluster.connect() as other_client:
        take_steps(build_model(other_client, name, is_dense=True)[0], 10)
    client.sync()
    layer.weight.data.mul_(2)
    assert list_values(model(IDS)) == [22] * 4


def test_dense_writes_and_states_are_exact_with_bfloat16(cluster, client, name):
    with cluster.connect(bfloat16=True) as rounding_client:
        model, layer = build_model(rounding_client, name, is_dense=True, rule=chainps.SGD(2**-12))
        nn.init.ones_(layer.weight)
        for _ in range(4):
            take_steps(model)
            layer.weight.data.mul_(2)
        model.load_state_dict(state := copy.deepcopy(model.state_dict()))
    expected = [16 + 30 * 2**-12] * 4
    assert list_values(state["module.weight"]) == client.get_table(f"{name}.weight").pull().ravel().tolist() == expected


def test_dense_converts_an_averaged_integer_buffer(client, name):
    model = Dense(nn.BatchNorm1d(2), client=client, name=name)
    for _ in range(4):
        model(torch.randn(3, 2))
    with overwrite_server_rows():
        model.load_state_dict({key: value / 2 for key, value in model.state_dict().items()})
    assert model.state_dict()["module.num_batches_tracked"] == 2


@pytest.mark.parametrize("is_dense", [False, True])
def test_ftrl_state_may_be_loaded_before_the_model(client, name, is_dense):
    model, layer = build_model(client, name, is_dense, chainps.Ftrl(lr=1, l1=2.5))
    take_steps(model, 2, optimizer := Optimizer(model))  # The values are still 0, so only the linear terms tell.
    model_state, optimizer_state = copy.deepcopy(get_state_dict(model, optimizer))
    results = []
    for _ in range(2):
        take_steps(model, 3, optimizer)
        results.append((list_values(model(IDS)), layer.weight.table.pull_optimizer_state([0]).tolist()))
        with overwrite_server_rows():
            set_state_dict(model, optimizer, model_state_dict=model_state, optim_state_dict=optimizer_state)
    assert results[0] == results[1]


@pytest.fixture
def empty_cluster():
    """Lets tests use the same table names."""
    with chainps.LocalCluster(ranges=4) as cluster:
        yield cluster


@pytest.mark.parametrize("is_dense", [False, True])
def test_load_does_not_erase_the_training_of_a_closed_anonymous_worker(empty_cluster, is_dense):
    def train_in_other_worker(name):
        with empty_cluster.connect() as other_client:
            take_steps(build_model(other_client, name, is_dense)[0], 10)
            worker_hash = other_client._native.get_worker_hash()
        while worker_hash in (worker.worker_hash for worker in client._native.list_workers(None)):
            pass

    with empty_cluster.connect() as client:
        train_in_other_worker("item")
        model, _ = build_model(client, "item", is_dense)
        state = copy.deepcopy(model.state_dict())
        train_in_other_worker("unrelated")
        take_steps(model)
        model.load_state_dict(state)
        take_steps(model)
        train_in_other_worker("item")
        with pytest.raises(chainps.ConflictError, match="other workers"):
            model.load_state_dict(state)
        assert list_values(model(IDS)) == [21] * 4


def test_load_does_not_erase_the_rows_of_another_job(empty_cluster):
    with empty_cluster.connect("trainer-0") as client:
        model, _ = build_model(client, "item")
        for _ in resume(client, {}, name="monday").iterate_batches(range(3)):
            take_steps(model)
    with empty_cluster.connect("trainer-0") as client:
        model, _ = build_model(client, "item")
        assert resume(client, {}, name="tuesday").is_new
        with pytest.raises(chainps.ConflictError, match="monday"):
            model.load_state_dict({"weight": torch.ones(2, 2)})
        assert list_values(model(IDS)) == [3] * 4


def test_tied_layer_does_not_bypass_the_check_of_a_load(empty_cluster):
    with empty_cluster.connect() as client, empty_cluster.connect("other") as other_client:
        model = nn.ModuleList([nn.Linear(2, 2, bias=False), build_model(client, "item")[0]])
        model[0].weight = model[1].weight
        state = copy.deepcopy(model.state_dict())
        take_steps(model[1])
        model.load_state_dict(state)
        take_steps(build_model(other_client, "item")[0])
        with pytest.raises(chainps.ConflictError, match="other workers"):
            model.load_state_dict(state)
        assert list_values(model[1].weight) == [1] * 4


def test_restart_keeps_a_loaded_padding_row(cluster, name):
    for is_new in (True, False):
        with cluster.connect() as client:
            model = Embedding(4, 2, padding_idx=0, client=client, name=name)
            nn.init.normal_(model.weight)
            if is_new:
                with overwrite_server_rows():
                    model.load_state_dict(nn.Embedding(4, 2, padding_idx=0).state_dict())
            assert list_values(model([0])) == [0, 0]


@pytest.mark.parametrize("is_pretrained", [False, True])
def test_restart_keeps_rows_that_were_trained_to_their_initial_value(cluster, name, is_pretrained):
    for is_new in (True, False):
        with cluster.connect() as client:
            options = {"_weight": torch.zeros(2, 2)} if is_pretrained else {"initializer": chainps.Zeros()}
            model = Embedding(2, 2, client=client, name=name, optimizer=chainps.Ftrl(lr=1, l1=1e6), **options)
            nn.init.uniform_(model.weight, -0.2, -0.1)
            if is_new:
                take_steps(model)
            assert list_values(model(IDS)) == [0] * 4


@pytest.mark.parametrize("is_dense", [False, True])
def test_initialization_of_a_dropped_table_does_not_reach_its_successor(client, name, is_dense):
    for value in (7, 1):
        model, layer = build_model(client, name, is_dense)
        nn.init.constant_(layer.weight, value)
        if value == 7:
            client.drop_table(f"{name}.weight" if is_dense else name)
    assert list_values(model(IDS)) == [1] * 4


def test_initialization_precedes_an_assignment_of_the_optimizer_state(client, name):
    model, _ = build_model(client, name, rule=chainps.Adagrad())
    nn.init.ones_(model.weight)
    model.table.assign_optimizer_state([0], [[4, 4]])
    assert (list_values(model([0])), model.table.pull_optimizer_state([0]).tolist()) == ([1, 1], [[4, 4]])


def test_write_inside_keep_server_rows_takes_effect(client, name):
    with keep_server_rows():
        model, _ = build_model(client, name)
        nn.init.ones_(model.weight)
    assert list_values(model(IDS)) == [1] * 4


@pytest.mark.parametrize(
    "read_rows",
    [lambda model: model.weight + 0, lambda model: model.weight[IDS], lambda model: copy.deepcopy(model).weight],
)
def test_read_after_an_in_place_load_is_refused(empty_cluster, read_rows, tmp_path):
    with empty_cluster.connect() as client:
        model, _ = build_model(client, "item")
        distributed_checkpoint.save(model.state_dict(), checkpoint_id=tmp_path)
        take_steps(model)
        distributed_checkpoint.load(model.state_dict(), checkpoint_id=tmp_path)
        with pytest.raises(chainps.UnsupportedOperationError, match=r"'weight' was modified.*load_state_dict"):
            read_rows(model)
        assert list_values(read_rows(model)) == [1] * 4


@pytest.mark.parametrize("is_dense", [False, True])
@pytest.mark.parametrize("rule", [chainps.Adagrad(1), chainps.Ftrl(1, l1=1.5)], ids=str)
@pytest.mark.parametrize("get_states", [lambda *objects: [o.state_dict() for o in objects], get_state_dict])
def test_in_place_load_of_the_optimizer_state_needs_load_state_dict(
    empty_cluster, is_dense, rule, get_states, tmp_path
):
    with empty_cluster.connect() as client:
        model, _ = build_model(client, "item", is_dense, rule)
        take_steps(model, 1, optimizer := Optimizer(model))
        distributed_checkpoint.save(dict(zip("mo", get_states(model, optimizer), strict=True)), checkpoint_id=tmp_path)
        results = []
        for _ in range(2):
            take_steps(model, 3, optimizer)
            results.append(list_values(model(IDS)))
            states = dict(zip("mo", get_states(model, optimizer), strict=True))
            distributed_checkpoint.load(states, checkpoint_id=tmp_path)
            model.load_state_dict(states["m"])
            with pytest.raises(chainps.UnsupportedOperationError, match=r"'state\.0' was modified"):
                optimizer.step()
            if get_states is get_state_dict:
                set_optimizer_state_dict(model, optimizer, states["o"])
            else:
                optimizer.load_state_dict(states["o"])
        assert results[0] == results[1]


def test_write_through_a_scalar_tensor_index_takes_effect_and_set_is_refused(client, name):
    model, _ = build_model(client, name)
    take_steps(model)
    with torch.no_grad():
        model.weight[torch.tensor(1)].fill_(5)
        with pytest.raises(chainps.UnsupportedOperationError, match="use copy_"):
            model.weight.set_(torch.ones(2, 2))
    assert list_values(model(IDS)) == [1, 1, 5, 5]


@pytest.mark.parametrize(("exit_code", "expected"), [(0, 7), (1, 0)])
def test_successful_exit_inside_the_client_block_sends_deferred_writes(cluster, client, name, exit_code, expected):
    with pytest.raises(SystemExit), cluster.connect() as exiting_client:
        nn.init.constant_(build_model(exiting_client, name)[0].weight, 7)
        raise SystemExit(exit_code)
    assert client.get_table(name).pull([0]).tolist() == [[expected] * 2]


@pytest.mark.parametrize("size", [2, None, "dense"])
@pytest.mark.parametrize("has_trained", [False, True])
def test_load_does_not_erase_the_direct_push_of_a_closed_anonymous_worker(empty_cluster, size, has_trained):
    with empty_cluster.connect() as client:
        model, layer = build_model(client, "item", is_dense=size == "dense")
        if size is None:
            model = layer = Embedding(None, 2, client=client, name="item")
        take_steps(model)
        state = copy.deepcopy(model.state_dict())
        with empty_cluster.connect() as other_client:
            table, worker_hash = other_client.get_table(layer.weight.table.name), other_client._native.get_worker_hash()
            table.push([0], torch.full((1, table.dim), 5))
        while worker_hash in (worker.worker_hash for worker in client._native.list_workers(None)):
            pass
        take_steps(model, int(has_trained))
        with pytest.raises(chainps.ConflictError, match="other workers"):
            model.load_state_dict(state)


def test_closed_anonymous_worker_refuses_only_the_loads_of_its_table_before_training(empty_cluster):
    def push_and_close(name):
        with empty_cluster.connect() as other_client:
            other_client.create_table(name, 2, chainps.SGD(1)).push([0], torch.ones(1, 2))
            worker_hash = other_client._native.get_worker_hash()
        while worker_hash in (worker.worker_hash for worker in client._native.list_workers(None)):
            pass

    with empty_cluster.connect() as client:
        push_and_close("item")
        model, _ = build_model(client, "item")
        with pytest.raises(chainps.ConflictError, match="other workers"):
            model.load_state_dict({"weight": torch.zeros(2, 2)})
        take_steps(model)
        state = copy.deepcopy(model.state_dict())
        push_and_close("unrelated")
        take_steps(model)
        model.load_state_dict(state)
        assert list_values(model(IDS)) == [0, 0, 1, 1]


def test_read_does_not_publish_half_an_initialization(cluster, client, name):
    model, _ = build_model(client, name)
    nn.init.constant_(model.weight, 4)
    halves = model.weight.data / 2
    with cluster.connect() as other_client:
        assert other_client.get_table(name).count_rows() == 0
    model.weight.data = halves
    assert list_values(model(IDS)) == [2] * 4


def test_initialization_reaches_a_layer_that_was_added_to_a_trained_dense(client, name):
    for layer_count in (1, 2):
        layers = nn.Sequential(nn.Embedding(2, 2), nn.Linear(2, 2, bias=False))[:layer_count]
        model = Dense(layers, client=client, name=name, optimizer=chainps.SGD(1))
        for parameter in model.parameters():
            nn.init.constant_(parameter, 10 * layer_count)
        if layer_count == 1:
            take_steps(model)
    assert [list_values(value) for value in model.state_dict().values()] == [[11] * 4, [20] * 4]


@pytest.mark.parametrize("is_dense", [False, True])
@pytest.mark.parametrize("has_forward_pass", [False, True])
def test_write_to_the_data_of_a_state_is_refused(empty_cluster, is_dense, has_forward_pass):
    with empty_cluster.connect() as client:
        model, _ = build_model(client, "item", is_dense)
        take_steps(model)
        (entry,) = model.state_dict().values()
        if has_forward_pass:
            model(IDS)
        entry.data[1].fill_(5)
        with pytest.raises(chainps.UnsupportedOperationError, match="is a copy"):
            model(IDS)
        assert list_values(model(IDS)) == [1] * 4


def test_tied_embeddings_share_their_entry(empty_cluster):
    with empty_cluster.connect() as client:
        model = nn.ModuleList([build_model(client, name)[0] for name in ("item", "unused")])
        model[1].weight = model[0].weight
        state = copy.deepcopy(model.state_dict())
        state["0.weight"].fill_(5)
        model.load_state_dict(state)
        assert list_values(model[1](IDS)) == [5] * 4


def test_alias_of_a_dense_parameter_follows_training(client, name):
    model, layer = build_model(client, name, is_dense=True)
    alias = layer.weight.data
    take_steps(model, 3)
    assert list_values(alias) == [3] * 4
    with overwrite_server_rows():
        alias.fill_(7)
    assert list_values(model(IDS)) == [7] * 4


def test_dense_state_does_not_follow_training(client, name):
    model, _ = build_model(client, name, is_dense=True)
    state = model.state_dict()
    take_steps(model, 3)
    assert (list_values(model(IDS)), list_values(state["module.weight"])) == ([3] * 4, [0] * 4)


@pytest.mark.filterwarnings("ignore:To copy construct")
def test_tensor_constructor_reads_a_dense_parameter_after_its_step(client, name):
    model, layer = build_model(client, name, is_dense=True)
    take_steps(model)
    assert list_values(torch.tensor(layer.weight)) == [1] * 4


def test_edit_of_trained_rows_before_the_first_forward_pass_is_refused(client, name):
    take_steps(build_model(client, name)[0])
    for _ in range(2):
        model, _ = build_model(client, name)
        with pytest.raises(chainps.ConflictError, match=r"had no mul_.*overwrite_server_rows"):
            model.weight.data.mul_(0.5)
        assert list_values(model(IDS)) == [1] * 4


@pytest.mark.parametrize("origin", ["zeros", "constant", "import"])
def test_initialization_that_scales_the_default_values_may_be_repeated(empty_cluster, origin):
    initializer = chainps.Zeros() if origin == "zeros" else chainps.Constant(4)
    with empty_cluster.connect() as client:
        table = client.create_table("item", 2, chainps.SGD(1), initializer)
        if origin == "import":
            table.assign(IDS, torch.full((2, 2), 7))
    for _ in range(2):
        with empty_cluster.connect("trainer") as client:
            model = Embedding(2, 2, client=client, name="item")
            model.weight.data.mul_(0.5)
            take_steps(model)
            values = list_values(model(IDS))
    assert values == [{"zeros": 2, "constant": 4, "import": 9}[origin]] * 4


def test_clearing_or_copying_the_optimizer_is_refused(client, name):
    model, _ = build_model(client, name, rule=chainps.Adagrad())
    take_steps(model, 1, optimizer := Optimizer(model))
    with pytest.raises(chainps.UnsupportedOperationError, match=r"state_dict\(\)"):
        copy.deepcopy(optimizer).step()
    optimizer.state.clear()
    with pytest.raises(chainps.UnsupportedOperationError, match="assign_optimizer_state"):
        take_steps(model, 1, optimizer)
    assert client.last_step == 1


def test_flattened_optimizer_state_is_refused(client, name):
    model, _ = build_model(client, name, rule=chainps.Adagrad())
    optimizer, options = Optimizer(model), StateDictOptions(flatten_optimizer_state_dict=True)
    with pytest.raises(chainps.UnsupportedOperationError, match="flatten_optimizer_state_dict=False"):
        get_state_dict(model, optimizer, options=options)
    with keep_server_rows():
        state = get_optimizer_state_dict(model, optimizer, options=options)
    with pytest.raises(chainps.UnsupportedOperationError, match="flatten_optimizer_state_dict=False"):
        set_optimizer_state_dict(model, optimizer, state, options=options)


@torch.no_grad()
def add_in_place(weight):
    weight += 5


def add_to_data(weight):
    weight.data += 5


def add_to_element(weight):
    weight.data[0, 1] += 5


@pytest.mark.parametrize(
    ("edit", "expected"),
    [
        (add_in_place, [16, 16]),
        (add_to_data, [16, 16]),
        (add_to_element, [11, 16]),
        (lambda weight: weight.data.mul_(0.5), [5.5, 5.5]),
        (lambda weight: torch._foreach_mul_([weight.data], 0.5), [5.5, 5.5]),
        (lambda weight: weight.data.clamp_(max=0.5), [0.5, 0.5]),
        (lambda weight: weight.data[:, 1].fill_(3), [11, 3]),
    ],
)
def test_dense_edit_of_outdated_values_follows_its_operator(cluster, client, name, edit, expected):
    model, layer = build_model(client, name, is_dense=True)
    take_steps(model)
    model(IDS)
    with cluster.connect() as other_client:
        take_steps(build_model(other_client, name, is_dense=True)[0], 10)
    edit(layer.weight)
    assert list_values(model(IDS[:1])) == expected


def test_dense_assignment_after_a_prefetched_forward_pass_is_exact(client, name):
    model, layer = build_model(client, name, is_dense=True)
    model(IDS).neg().sum().backward()
    model.prefetch()
    Optimizer(model).step()
    model(IDS)
    with overwrite_server_rows():
        layer.weight.data.fill_(3)
    assert list_values(model(IDS)) == [3] * 4


@pytest.mark.parametrize("reads_data", [False, True])
def test_first_assignment_in_a_prefetched_forward_pass_keeps_the_own_push(client, name, reads_data):
    class WritingLayer(nn.Module):
        def __init__(self):
            super().__init__()
            self.weight = nn.Parameter(torch.zeros(1, 1))

        def forward(self, increment):
            if increment:
                with overwrite_server_rows():
                    self.weight.data = (self.weight.data if reads_data else self.weight) + increment
            return self.weight.sum()

    layer = WritingLayer()
    model = Dense(layer, client=client, name=name, optimizer=chainps.SGD(1))
    optimizer = Optimizer(model)
    for increment in [0, 10]:
        optimizer.zero_grad()
        model(increment).neg().backward()
        model.prefetch()
        model._prefetches[-1].future.result()
        optimizer.step()
    assert list_values(layer.weight) == [12]


def test_dense_edit_that_timed_out_is_not_sent_again(cluster, client, name, monkeypatch):
    model, layer = build_model(client, name, is_dense=True)
    take_steps(model)
    send_write = type(client)._send_write

    def send_write_and_time_out(*arguments, **options):
        monkeypatch.undo()
        send_write(*arguments, **options)
        raise chainps.TimeoutError("timed out")

    monkeypatch.setattr(type(client), "_send_write", send_write_and_time_out)
    with pytest.raises(chainps.TimeoutError):
        layer.weight.data.add_(5)
        client.flush()
    with cluster.connect() as other_client:  # A repetition of the write, even as an assignment, would erase this push.
        other_client.get_table(f"{name}.weight").push(None, torch.full((2, 2), -100.0))
    client.sync()
    assert list_values(model(IDS)) == [106] * 4
    client.flush()
    assert model.tables["weight"].pull().ravel().tolist() == [106] * 4


def test_data_of_a_trained_dense_parameter_acts_as_a_tensor(client, name, tmp_path):
    model, layer = build_model(client, name, is_dense=True)
    take_steps(model)
    data = layer.weight.data
    torch.save(data, tmp_path / "data.pt")
    copies = [torch.load(tmp_path / "data.pt", weights_only=True), copy.deepcopy(data), data.clone(), data + 0]
    assert {type(tensor) for tensor in copies} == {torch.Tensor}
    nn.Parameter(data).sum().backward()
    assert (repr(data), data.numpy().tolist()) == (repr(copies[0]), copies[0].tolist())


def test_ftrl_state_does_not_undo_a_load_of_other_weights(empty_cluster):
    with empty_cluster.connect() as client:
        model, _ = build_model(client, "item", rule=chainps.Ftrl(lr=1))
        take_steps(model, 3, optimizer := Optimizer(model))
        optimizer.load_state_dict(copy.deepcopy(optimizer.state_dict()))
        model.load_state_dict({"weight": torch.full((2, 2), 50.0)})
        take_steps(model, 1, optimizer)
        assert model(IDS).min() > 50


def test_lerp_keeps_a_push_in_every_element(cluster, client, name):
    model = Dense(layer := nn.Linear(16, 16, bias=False), client=client, name=name, optimizer=chainps.SGD(1))
    model(torch.ones(16)).sum().backward()
    model(torch.ones(16))
    weight = layer.weight.data
    client.get_table(f"{name}.weight").push(None, torch.full((16, 16), -100))
    weight.lerp_(torch.randn(16, 16), 0.9)
    assert model.state_dict()["module.weight"].min() > 90


def test_flush_sends_the_writes_of_each_dense_of_a_name(client, name):
    model, layer = build_model(client, name, is_dense=True)
    take_steps(model)
    build_model(client, name, is_dense=True)
    layer.weight.detach().numpy().fill(7)
    client.flush()
    assert client.get_table(f"{name}.weight").pull().ravel().tolist() == [7] * 4


def test_modules_survive_the_deletion_of_the_table_records(client, name):
    model, _ = build_model(client, name)
    take_steps(model)
    client.drop_table("chainps.job/.tables")
    nn.init.zeros_((model := build_model(client, name)[0]).weight)
    take_steps(model, 2)
    assert list_values(model(IDS)) == [3] * 4


def test_state_is_saved_without_managers(empty_cluster, monkeypatch):
    with empty_cluster.connect("trainer") as client:
        model, _ = build_model(client, "item")
        model.state_dict()

        def time_out(*arguments, **options):
            raise chainps.TimeoutError("no manager has answered")

        monkeypatch.setattr(chainps.Client, "get_table", time_out)
        assert list_values(model.state_dict()["weight"]) == [0] * 4


def test_dense_write_before_the_first_backward_pass_is_exact_with_bfloat16(cluster, name):
    with cluster.connect(bfloat16=True) as client:
        model, layer = build_model(client, name, is_dense=True)
        nn.init.constant_(layer.weight, 1 + 2**-12)
        model(IDS)
        with overwrite_server_rows():
            layer.weight.data.mul_(2)
        assert list_values(model.state_dict()["module.weight"]) == [2 + 2**-11] * 4


def test_dense_with_row_wise_adagrad_loads_an_earlier_state(empty_cluster):
    with empty_cluster.connect() as client:
        model = Dense(nn.Embedding(30, 10), client=client, name="head", optimizer=chainps.RowWiseAdagrad())
        states = []
        for _ in range(2):
            Optimizer(model).step(lambda: model(torch.arange(30)).sum().backward())
            states.append(copy.deepcopy(model.state_dict()))
        model.load_state_dict(states[0])
        assert model(torch.arange(30)).equal(states[0]["module.weight"])


@pytest.mark.parametrize("is_dense", [False, True])
@pytest.mark.parametrize("method", ["update", "in place", "in place and load"])
def test_old_values_in_a_new_state_do_not_erase_the_pushes_of_another_worker(empty_cluster, is_dense, method, tmp_path):
    with empty_cluster.connect("first") as client, empty_cluster.connect("second") as other_client:
        model, _ = build_model(client, "item", is_dense)
        take_steps(model)
        old_state = copy.deepcopy(model.state_dict())
        distributed_checkpoint.save(old_state, checkpoint_id=tmp_path)
        take_steps(build_model(other_client, "item", is_dense)[0], 2)
        state = model.state_dict()
        with pytest.raises(chainps.UnsupportedOperationError if method == "in place" else chainps.ConflictError):
            if method == "update":
                state.update(old_state)
            else:
                distributed_checkpoint.load(state, checkpoint_id=tmp_path)
            model(IDS) if method == "in place" else model.load_state_dict(state)
        assert list_values(model(IDS)) == [3] * 4


@pytest.mark.parametrize("is_dense", [False, True])
def test_steps_of_another_cluster_do_not_authorize_a_load(cluster, empty_cluster, name, is_dense):
    with cluster.connect(name) as client:
        take_steps(model := build_model(client, name, is_dense)[0], 5)
        state = copy.deepcopy(model.state_dict())
    with empty_cluster.connect(name) as other_client, empty_cluster.connect("loader") as client:
        take_steps(build_model(other_client, name, is_dense)[0], 3)
        with pytest.raises(chainps.ConflictError, match="other workers"):
            build_model(client, name, is_dense)[0].load_state_dict(state)


@pytest.mark.parametrize("is_dense", [False, True])
def test_unchanged_state_that_follows_the_training_of_others_loads_into_any_table(empty_cluster, is_dense):
    with empty_cluster.connect("first") as client, empty_cluster.connect("second") as other_client:
        take_steps(build_model(other_client, "item", is_dense)[0], 3)
        models = [build_model(client, name, is_dense)[0] for name in ("item", "target")]
        state = copy.deepcopy(models[0].state_dict())
        for model in models:
            take_steps(model)
            model.load_state_dict(state)
            assert list_values(model(IDS)) == [3] * 4


def test_in_place_load_that_keeps_the_server_rows_does_not_change_a_dense(client, name, tmp_path):
    model, _ = build_model(client, name, is_dense=True)
    take_steps(model)
    with keep_server_rows():
        distributed_checkpoint.save(model.state_dict(), checkpoint_id=tmp_path)
        take_steps(model, 2)
        distributed_checkpoint.load(state := model.state_dict(), checkpoint_id=tmp_path)
        model.load_state_dict(state)
    assert list_values(model(IDS)) == [3] * 4


def test_write_to_a_dense_parameter_after_a_save_is_no_load(empty_cluster):
    with empty_cluster.connect("first") as client, empty_cluster.connect("second") as other_client:
        take_steps(build_model(other_client, "item")[0])
        average = build_model(client, "average", is_dense=True)[0].requires_grad_(False)
        take_steps(build_model(client, "item")[0])
        for _ in range(2):
            _state = average.state_dict()
            average.module.weight.detach().numpy()[:] += 1
        assert list_values(average(IDS)) == [2] * 4


def write_in_other_worker(cluster, worker_id, name, is_dense=False):
    with cluster.connect(worker_id) as client:
        model, layer = build_model(client, name, is_dense)
        if worker_id is None:
            layer.weight.table.assign(None if is_dense else IDS, torch.full((2, 2), 5))
        else:
            model(IDS).sum().backward()
            with overwrite_server_rows():
                layer.weight.data.fill_(5)


@pytest.mark.parametrize("is_dense", [False, True])
@pytest.mark.parametrize("worker_id", ["editor", None])
def test_load_does_not_erase_the_write_of_another_worker(empty_cluster, worker_id, is_dense):
    with empty_cluster.connect("loader") as client:
        model, _ = build_model(client, "item", is_dense)
        take_steps(model)
        state = copy.deepcopy(model.state_dict())
        write_in_other_worker(empty_cluster, worker_id, "unrelated")
        take_steps(model)
        model.load_state_dict(state)
        take_steps(model)
        write_in_other_worker(empty_cluster, worker_id, "item", is_dense)
        with pytest.raises(chainps.ConflictError, match="other workers"):
            model.load_state_dict(state)
        assert list_values(model(IDS)) == [5] * 4


def test_load_replaces_imported_rows(empty_cluster):
    write_in_other_worker(empty_cluster, None, "item")
    with empty_cluster.connect("loader") as client:
        model, _ = build_model(client, "item")
        model.load_state_dict({"weight": torch.ones(2, 2)})
        assert list_values(model(IDS)) == [1] * 4


@pytest.mark.parametrize("is_dense", [False, True])
@pytest.mark.parametrize("trainer_id", ["first", "second", None])
def test_state_of_another_table_does_not_silently_erase_the_training(empty_cluster, is_dense, trainer_id):
    with empty_cluster.connect(trainer_id) as client:
        student, _ = build_model(client, "student", is_dense)
        student.load_state_dict(build_model(client, "teacher", is_dense)[0].state_dict())
        if trainer_id is None:  # Bypasses the optimizer's own count of anonymous steps.
            (parameter,) = student.parameters()
            parameter.table.push(None if is_dense else IDS, torch.full((2, 2), -3))
        else:
            take_steps(student, 3)
    with empty_cluster.connect("first") as client:
        student, teacher = (build_model(client, name, is_dense)[0] for name in ("student", "teacher"))
        with pytest.raises(chainps.ConflictError, match="last_step" if trainer_id == "first" else "other workers"):
            student.load_state_dict(teacher.state_dict())
            _ = client.last_step
        assert list_values(student(IDS)) == [0 if trainer_id == "first" else 3] * 4


@pytest.mark.parametrize("is_dense", [False, True])
@pytest.mark.parametrize("is_optimizer", [False, True])
def test_refused_load_changes_no_table(empty_cluster, is_dense, is_optimizer):
    with empty_cluster.connect("loader") as client:
        rule = chainps.Adagrad(1)
        model = nn.ModuleList(build_model(client, name, is_dense, rule)[0] for name in ("first", "second"))
        target = Optimizer(model) if is_optimizer else model
        state = copy.deepcopy(target.state_dict())
        take_steps(model[0])
        with empty_cluster.connect() as other_client:
            take_steps(build_model(other_client, "second", is_dense, rule)[0])
            worker_hash = other_client._native.get_worker_hash()
        while worker_hash in (worker.worker_hash for worker in client._native.list_workers(None)):
            pass
        table = next(model.parameters()).table
        expected = (list_values(model[0](IDS)), table.pull_optimizer_state([0]).tolist())
        with pytest.raises(chainps.ConflictError, match="second"):
            target.load_state_dict(state)
        assert (list_values(model[0](IDS)), table.pull_optimizer_state([0]).tolist()) == expected


@pytest.mark.parametrize("is_reconnected", [False, True])
def test_relative_initialization_restarts_after_inactive_workers_were_forgotten(empty_cluster, is_reconnected):
    options = {"name": "item", "optimizer": chainps.SGD(1), "initializer": chainps.Constant(4)}
    command = ["chainps", "forget-workers", "--cluster", empty_cluster.cluster_file, "--inactive"]
    with empty_cluster.connect("running") as running_client:
        running_client.push({})  # Without any known trainer, the write would be admitted anyway.
        for _ in range(2):
            with (
                empty_cluster.connect("trainer") if is_reconnected else contextlib.nullcontext(running_client) as client
            ):
                model = Embedding(2, 2, client=client, **options)
                model.weight.data.mul_(0.5)
                take_steps(model)
                values = list_values(model(IDS))
            subprocess.run(command, check=True)
    assert values == [4] * 4


@pytest.mark.parametrize("sharing_layer", ["inner", "earlier local", "later local"])
def test_load_that_keeps_the_server_rows_does_not_change_a_tied_dense_weight(client, name, sharing_layer):
    layers = [nn.Embedding.from_pretrained(torch.zeros(2, 2), freeze=False) for _ in range(2)]
    layers[1].weight = layers[0].weight
    module = nn.ModuleList(layers if sharing_layer == "inner" else layers[:1])
    module.forward = layers[0].forward
    dense = Dense(module, client=client, name=name, optimizer=chainps.SGD(1))
    model = nn.ModuleList(
        {"inner": [dense], "earlier local": [layers[1], dense]}.get(sharing_layer, [dense, layers[1]])
    )
    take_steps(dense)
    with keep_server_rows():
        state = copy.deepcopy(model.state_dict())
        take_steps(dense, 2)
        model.load_state_dict(state)
    assert list_values(dense(IDS)) == [3] * 4


def test_refused_load_changes_no_local_layer(empty_cluster):
    with empty_cluster.connect("first") as client, empty_cluster.connect("second") as other_client:
        model = nn.ModuleList([nn.Linear(1, 1, bias=False), build_model(client, "item")[0]])
        state = copy.deepcopy(model.state_dict())
        nn.init.constant_(model[0].weight, 7)
        take_steps(build_model(other_client, "item")[0])
        with pytest.raises(chainps.ConflictError, match="other workers"):
            model.load_state_dict(state)
        assert model[0].weight.item() == 7


def test_interrupted_pull_of_a_dense_is_not_taken_for_a_write(client, name, monkeypatch):
    model, _ = build_model(client, name, is_dense=True)
    take_steps(model)
    model.tables["weight"].push(None, torch.full((2, 2), -10))

    def interrupt(*_):
        monkeypatch.undo()
        raise KeyboardInterrupt

    monkeypatch.setattr(type(model._store), "_has_stale_alias", interrupt)  # It runs in the middle of the update.
    with pytest.raises(KeyboardInterrupt):
        model(IDS)
    client.flush()
    assert list_values(model.module.weight) == model.tables["weight"].pull().ravel().tolist() == [11] * 4


@pytest.mark.parametrize("is_local", [False, True])
def test_load_of_a_tied_dense_weight_needs_only_one_of_its_keys(empty_cluster, is_local):
    for is_restart in (False, True):
        with empty_cluster.connect("trainer") as client:
            layers = [nn.Embedding.from_pretrained(torch.zeros(2, 2), freeze=False) for _ in range(2)]
            layers[1].weight = layers[0].weight
            module = nn.ModuleList(layers[: 1 if is_local else 2])
            module.forward = layers[0].forward
            dense = Dense(module, client=client, name="head", optimizer=chainps.SGD(1))
            if is_restart:
                layers[1].load_state_dict({"weight": torch.full((2, 2), 7.0)})
                assert list_values(dense(IDS)) == [7] * 4
            take_steps(dense)


def test_edit_of_indexed_rows_is_exact_with_bfloat16(cluster, name):
    with cluster.connect(bfloat16=True) as client:
        model, _ = build_model(client, name)
        take_steps(model)
        with torch.no_grad():
            for _ in range(2):
                model.weight[IDS] += 2**-12
        assert list_values(model.weight) == [1 + 2**-11] * 4


def test_save_of_a_dense_keeps_the_buffer_update_of_a_concurrent_forward_pass(client, name, monkeypatch):
    model = Dense(nn.BatchNorm1d(1), client=client, name=name)
    model(torch.zeros(2, 1)).sum().backward()
    set_parameters = model._store.set_parameters

    def count_batch_during_pull(values):
        monkeypatch.undo()
        model.module.num_batches_tracked.add_(1)
        set_parameters(values)

    monkeypatch.setattr(model._store, "set_parameters", count_batch_during_pull)
    model.state_dict()
    assert model.state_dict()["module.num_batches_tracked"] == 2

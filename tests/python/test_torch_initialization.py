"""Initial values are written once per cluster, and any module can open the resulting tables."""

import copy
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn
from torch.testing import assert_close

pytest.importorskip("torch", minversion="2.6")

import chainps
from chainps.torch import Dense, Embedding, EmbeddingBag, Optimizer, overwrite_server_rows

ALL_IDS = torch.arange(6)
# The initializer of the tables that `from_pretrained` and `Dense` created in version 0.1.0.
VERSION_0_1_INITIALIZER = chainps.Constant(float.fromhex("0x1.c4a1b6p-126"))

pytestmark = pytest.mark.usefixtures("configure_torch")


def build_model(client, name, initial_value, is_pretrained=False):
    """Initializes in two writes, so that a worker could observe or repeat half of the initialization."""
    options = {"client": client, "name": name, "optimizer": chainps.SGD(1)}
    embedding = Embedding(6, 2, _weight=torch.ones(6, 2) if is_pretrained else None, **options)
    model = nn.ModuleList([embedding, Dense(nn.Linear(1, 1, bias=False), **options)])
    for parameter in model.parameters():
        nn.init.constant_(parameter, initial_value / 2).data.mul_(2)
    return model


def read_values(model):
    return torch.cat([model[0](ALL_IDS).flatten(), model[1](torch.ones(1))])


def increment_values(model):
    Optimizer(model).step(lambda: read_values(model).neg().sum().backward())


@pytest.mark.parametrize("is_pretrained", [False, True])
@pytest.mark.parametrize("bfloat16", [False, True])
def test_restarted_worker_does_not_initialize_again(cluster, name, bfloat16, is_pretrained):
    for step in range(3):
        with cluster.connect(name, bfloat16=bfloat16) as client:
            model = build_model(client, name, 10 + 20 * step, is_pretrained)
            assert (client.last_step, read_values(model).unique().tolist()) == (step, [10 + step])
            increment_values(model)


def test_racing_initializations_lose_no_update(cluster, client, name):
    def run_worker(index):
        with cluster.connect() as worker_client:
            increment_values(build_model(worker_client, name, 100 * (2 * index + 1)))

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(run_worker, range(8)))
    assert (read_values(build_model(client, name, 0)) % 100).unique().tolist() == [8]


def test_closing_the_client_publishes_initial_values(cluster, client, name):
    with cluster.connect() as first_client:
        build_model(first_client, name, 7)
    dense = Dense(nn.Linear(1, 1, bias=False), client=client, name=name, create=False)
    assert read_values([Embedding.from_table(client.get_table(name)), dense]).eq(7).all()


def test_exit_publishes_initial_values_unless_an_exception_caused_it(cluster, client, name, run_script):
    source = """
        import gc, sys, torch, chainps.torch
        options = {"client": chainps.connect(sys.argv[1]), "name": sys.argv[2], "optimizer": chainps.SGD(1)}
        embedding = chainps.torch.Embedding(6, 2, **options)
        dense = chainps.torch.Dense(torch.nn.Linear(1, 1, bias=False), **options)
        for weight in (embedding.weight, dense.module.weight):
            torch.nn.init.constant_(weight, int(sys.argv[3]) / 2).data.mul_(2)
        assert sys.argv[3] == "7"
        del options, embedding, dense
        gc.collect()
    """
    run_script(source, cluster.cluster_file, name, "5", expected_exit_code=1)
    run_script(source, cluster.cluster_file, name, "7")
    assert read_values(build_model(client, name, 9)).eq(7).all()


def test_initialization_after_a_forward_pass_cannot_erase_training(client, name):
    increment_values(build_model(client, name, 7))
    model = build_model(client, name, 7)
    read_values(model)
    for parameter in model.parameters():
        with pytest.raises(chainps.UnsupportedOperationError, match="before the first forward pass"):
            nn.init.zeros_(parameter)
    assert read_values(model).eq(8).all()


def test_layer_that_is_called_directly_sees_the_trained_values(client, name):
    increment_values(build_model(client, name, 7))
    assert build_model(client, name, 7)[1].module(torch.ones(1)) == 8


def test_larger_pretrained_matrix_adds_rows(client, name):
    Embedding.from_pretrained(torch.ones(3, 1), client=client, name=name)
    embedding = Embedding.from_pretrained(torch.full((6, 1), 2, dtype=torch.bfloat16), client=client, name=name)
    assert_close(embedding(ALL_IDS).flatten(), torch.tensor([1, 1, 1, 2, 2, 2], dtype=torch.bfloat16))


def test_evaluator_opens_a_table_by_name(client, name):
    weight = torch.randn(6, 2)
    Embedding.from_pretrained(weight, padding_idx=0, client=client, name=name, optimizer=chainps.Adam(0.3))
    assert_close(Embedding(6, 2, padding_idx=0, client=client, name=name)(ALL_IDS), weight)
    assert_close(EmbeddingBag.from_table(client.get_table(name), mode="sum")(ALL_IDS[None])[0], weight.sum(0))
    for options in ({"embedding_dim": 3}, {"optimizer": chainps.SGD()}, {"initializer": chainps.Constant(1)}):
        with pytest.raises(chainps.ConflictError):
            Embedding(6, **{"embedding_dim": 2} | options, client=client, name=name)


def test_misspelt_name_creates_no_table(client, name):
    with pytest.raises(chainps.NotFoundError, match=name):
        Embedding(6, 2, client=client, name=name, create=False)
    with pytest.raises(chainps.NotFoundError, match=name):
        Dense(nn.Linear(1, 1), client=client, name=name, create=False)
    assert not [table for table in client.list_tables() if table.name.startswith(name)]


def test_tables_of_version_0_1_open_with_their_values(client, name):
    rule = chainps.Adagrad(0.5)
    client.create_table(name, 2, rule, VERSION_0_1_INITIALIZER).assign(ALL_IDS, torch.full((6, 2), 3))
    client.create_tensor(f"{name}.weight", (1, 1), rule, VERSION_0_1_INITIALIZER).assign(None, [[3]])
    options = {"client": client, "name": name, "optimizer": rule}
    model = [Embedding.from_pretrained(torch.ones(6, 2), **options), Dense(nn.Linear(1, 1, bias=False), **options)]
    for module in model:
        nn.init.normal_(*module.parameters())
    assert read_values(model).eq(3).all()


def test_dense_trains_a_matrix_that_was_imported_as_a_sparse_table(client, name):
    client.create_table(f"{name}.weight", 3, chainps.SGD(1)).assign([0, 1], torch.zeros(2, 3))
    with pytest.raises(chainps.ConflictError, match=r"\(4, 3\).*\(2, 3\)"):
        Dense(nn.Linear(3, 4, bias=False), client=client, name=name)
    dense = Dense(nn.Linear(3, 2, bias=False), client=client, name=name)
    Optimizer(dense).step(lambda: dense(torch.ones(3)).sum().backward())
    assert dense(torch.ones(3)).tolist() == [-3, -3]


def build_normalized_layers():
    layers = nn.Sequential(nn.BatchNorm1d(2, momentum=None), nn.Linear(2, 1))
    layers.register_buffer("mask", torch.tensor([0.1, -torch.inf], dtype=torch.float64))
    layers.register_buffer("hash_seeds", torch.randint(-(2**62), 2**62, (3,)))
    layers.register_buffer("flags", torch.rand(16) < 0.5)
    return layers


@pytest.mark.parametrize("create", [False, True])
def test_dense_shares_its_buffers(cluster, client, name, create):
    local, inputs = build_normalized_layers(), torch.randn(3, 8, 2) * 5 + 20
    remote = Dense(copy.deepcopy(local), client=client, name=name)
    client.flush()
    with cluster.connect() as evaluator_client:
        evaluator = Dense(build_normalized_layers(), client=evaluator_client, name=name, create=create).eval()
        for model, optimizer in [(remote, Optimizer(remote)), (local, torch.optim.SGD(local.parameters(), 0.01))]:
            for batch in inputs:
                optimizer.zero_grad()
                model(batch).square().mean().backward()
                optimizer.step()
        client.flush()
        assert_close(evaluator(inputs[0]), local.eval()(inputs[0]))
        assert_close(list(evaluator.buffers()), list(local.buffers()), atol=0, rtol=0)


def test_write_invalidates_a_prefetch(client, name):
    model = build_model(client, name, 7)
    increment_values(model)
    chainps.torch.prefetch({model[0]: ALL_IDS, model[1]: None})
    for parameter in model.parameters():
        with overwrite_server_rows():
            nn.init.ones_(parameter)
    assert read_values(model).eq(1).all()


@pytest.mark.parametrize("read_weight", [torch.Tensor.detach, torch.Tensor.clone])
def test_initialization_that_reads_the_weight_is_completed_in_new_rows(client, name, read_weight):
    for row_count, expected in [(2, [8, 7]), (4, [9, 7, 7, 7])]:
        embedding = Embedding(row_count, 1, client=client, name=name, optimizer=chainps.SGD(1))
        nn.init.constant_(embedding.weight, 3)
        embedding.weight.data = read_weight(embedding.weight.data) * 2
        embedding.weight.data = embedding.weight.data + 1
        assert embedding.weight.sum().item() == sum(expected) - 1
        embedding.table.push([0], [[-1]])
        assert embedding(torch.arange(row_count)).flatten().tolist() == expected


def test_rest_of_an_initialization_keeps_new_rows_that_were_trained_meanwhile(cluster, client, name):
    client.create_table(name, 1, chainps.SGD(1)).assign([0], [[7]])
    embedding = Embedding(3, 1, client=client, name=name)
    nn.init.constant_(embedding.weight, 3).clone()
    with cluster.connect() as trainer:
        trainer.get_table(name).push([1], [[-1]])
    embedding.weight.data.mul_(2)
    assert embedding(torch.arange(3)).flatten().tolist() == [7, 1, 6]


@pytest.mark.parametrize("has_earlier_write", [False, True])
def test_trained_rows_that_an_initialization_writes_back_stay_trained(client, name, has_earlier_write):
    for step in range(2):
        embedding = Embedding(1, 1, client=client, name=name, optimizer=chainps.SGD(1))
        if has_earlier_write:
            nn.init.ones_(embedding.weight).clone()
        embedding.weight.data = embedding.weight.data.clamp(-9, 9)
        nn.init.constant_(embedding.weight, 7)
        assert embedding([0]).item() == 7 + step
        embedding.table.push([0], [[-1]])


@pytest.mark.parametrize("is_dense", [False, True])
def test_partial_load_does_not_end_the_initialization(cluster, name, is_dense):
    for _ in range(2):
        with cluster.connect(name) as client:
            options = {"client": client, "name": name, "optimizer": chainps.SGD(1)}
            layer = Dense(nn.Embedding(1, 1), **options) if is_dense else Embedding(1, 1, **options)
            model = nn.Sequential(layer, nn.Linear(1, 1))
            job = chainps.torch.resume(client, {"model": model})
            model.load_state_dict(model.state_dict() | {"1.weight": torch.ones(1, 1)})
            nn.init.constant_(*layer.parameters(), 7)
            for _ in job.iterate_batches(range(1)):
                layer(torch.tensor(0)).neg().backward()
                Optimizer(layer).step()
            assert layer(torch.tensor(0)).item() == 8


def test_initialization_after_a_backward_pass_is_refused(client, name):
    embedding = Embedding(1, 1, client=client, name=name, initializer=chainps.Zeros())
    embedding([0]).sum().backward()
    embedding.zero_grad()
    with pytest.raises(chainps.UnsupportedOperationError, match="initialize before the first forward pass"):
        nn.init.constant_(embedding.weight, 7)
    assert embedding([0]).item() == 0


def test_scaling_reaches_the_new_rows_of_a_larger_pretrained_matrix(client, name):
    for row_count in (1, 2):
        embedding = Embedding.from_pretrained(torch.ones(row_count, 1), client=client, name=name)
        embedding.weight.data.mul_(3)
        assert embedding([row_count - 1]).item() == 3
        embedding.table.push([0], [[1]])


@pytest.mark.parametrize("use", ["forward pass", "step", "close"])
def test_initialization_through_a_state_is_refused(cluster, client, name, use):
    with pytest.raises(chainps.UnsupportedOperationError, match="is a copy"), cluster.connect(name) as worker_client:
        model = build_model(worker_client, name, 7)
        for entry in model.state_dict().values():
            nn.init.zeros_(entry)
        worker_client.flush()
        {"forward pass": lambda: read_values(model), "step": Optimizer(model).step, "close": lambda: None}[use]()
    assert read_values(build_model(client, name, 9)).eq(7).all()


def test_edit_of_trained_rows_after_a_partial_load_is_refused(client, name):
    Embedding(2, 1, client=client, name=name).table.push([0], [[1]])
    embedding = Embedding(2, 1, client=client, name=name)
    embedding.load_state_dict(embedding.state_dict())
    with pytest.raises(chainps.ConflictError, match="its setup had no fill_ of these elements"):
        embedding.weight.data[0] = 40


def test_restart_may_initialize_a_dense_after_reading_its_state(cluster, name):
    for step in range(2):
        with cluster.connect(name) as client:
            model = Dense(layer := nn.Embedding(1, 1), client=client, name=name, optimizer=chainps.SGD(1))
            model.state_dict()
            nn.init.constant_(layer.weight, 7)
            output = model(torch.tensor(0))
            assert output.item() == 7 + step
            output.neg().backward()
            Optimizer(model).step()


def test_restart_may_limit_the_initial_norm_of_a_dense(cluster, name):
    for _ in range(2):
        with cluster.connect(name) as client:
            layer = nn.Embedding.from_pretrained(torch.ones(1, 2), freeze=False)
            model = Dense(layer, client=client, name=name, optimizer=chainps.SGD(1))
            layer.weight.data.div_(layer.weight.data.norm().clamp(min=2) / 2)
            model(torch.tensor(0)).neg().sum().backward()
            Optimizer(model).step()
            weights = layer.weight.tolist()
    assert weights == [[3, 3]]


@pytest.mark.parametrize("is_signal", [False, True])
def test_exit_of_a_signal_handler_discards_an_unfinished_setup(cluster, client, name, run_script, is_signal):
    source = """
        import signal, sys, torch, chainps.torch
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
        with chainps.connect(sys.argv[1]) as client:
            model = chainps.torch.Embedding(1, 1, client=client, name=sys.argv[2])
            torch.nn.init.ones_(model.weight)
            signal.raise_signal(signal.SIGTERM) if sys.argv[3] == "True" else sys.exit(0)
    """
    run_script(source, cluster.cluster_file, name, str(is_signal))
    torch.nn.init.constant_((model := Embedding(1, 1, client=client, name=name)).weight, 5)
    assert model(torch.tensor(0)).item() == (5 if is_signal else 1)

"""Compares chainps.torch with torch.nn and torch.optim."""

import copy
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest
import torch
from job_support import get_torch_options
from torch import nn
from torch.nn.utils import parameters_to_vector
from torch.testing import assert_close

pytest.importorskip("torch", minversion="2.6")

import chainps
from chainps.torch import Dense, Embedding, EmbeddingBag, EmbeddingCollection, Optimizer, prefetch

ID_COUNT, DIM = 10, 4
ALL_IDS = torch.arange(ID_COUNT)
IDS = torch.tensor([7, 2, 2, 9, 4, 7, 2, 0])
OFFSETS = torch.tensor([0, 0, 1, 3, 3, 8])

pytestmark = pytest.mark.usefixtures("configure_torch")


@pytest.fixture
def embedding(client, name):
    return Embedding(ID_COUNT, DIM, client=client, name=name, optimizer=chainps.SGD(1), initializer=chainps.Zeros())


def pull_weight(module):
    return torch.from_numpy(module.table.pull(ALL_IDS))


def assert_same_training(remote, local, *arguments):
    local.weight.data = pull_weight(remote)
    is_trained = (local.padding_idx if local.padding_idx is not None else -1) != ALL_IDS
    local.weight.data[~is_trained] = 0
    optimizers = [Optimizer(remote, lr=0.1), torch.optim.SGD(local.parameters(), lr=0.1)]
    for _ in range(3):
        outputs = [remote(*arguments), local(*arguments)]
        assert_close(*outputs)
        for output, optimizer in zip(outputs, optimizers, strict=True):
            optimizer.zero_grad()
            output.sin().sum().backward()
            optimizer.step()
    assert_close(pull_weight(remote)[is_trained], local.weight[is_trained])


@pytest.mark.parametrize("ids", [IDS, IDS.reshape(2, 2, 2).transpose(0, 2), IDS.int(), IDS[1], IDS[:0]])
@pytest.mark.parametrize(
    "options",
    [{}, {"padding_idx": 2}, {"padding_idx": -1}, {"padding_idx": 3}, {"scale_grad_by_freq": True}, {"sparse": True}],
    ids=str,
)
def test_embedding_matches_torch(client, name, options, ids):
    remote = Embedding(ID_COUNT, DIM, **options, client=client, name=name)
    assert_same_training(remote, nn.Embedding(ID_COUNT, DIM, **options), ids)


@pytest.mark.parametrize(
    "arguments", [(IDS.reshape(2, 4).T,), (IDS, OFFSETS), (IDS.int(), OFFSETS.int()), (IDS[:0], OFFSETS[:2])]
)
@pytest.mark.parametrize("options", [{}, {"padding_idx": 2}, {"include_last_offset": True}], ids=str)
@pytest.mark.parametrize("mode", ["sum", "mean", "max"])
def test_embedding_bag_matches_torch(client, name, mode, options, arguments):
    remote = EmbeddingBag(ID_COUNT, DIM, mode=mode, **options, client=client, name=name)
    local = nn.EmbeddingBag(ID_COUNT, DIM, mode=mode, **options)
    local.include_last_offset &= len(arguments) > 1  # PyTorch 2.6 fails to ignore it for a 2-D input.
    assert_same_training(remote, local, *arguments)


@pytest.mark.parametrize("options", [{"padding_idx": 7}, {"scale_grad_by_freq": True}], ids=str)
def test_per_sample_weights_match_torch(client, name, options):
    remote = EmbeddingBag(ID_COUNT, DIM, mode="sum", **options, client=client, name=name)
    local, weights = nn.EmbeddingBag(ID_COUNT, DIM, mode="sum", **options), torch.rand(len(IDS), requires_grad=True)
    assert_same_training(remote, local, IDS, OFFSETS, weights)
    assert_close(*(torch.autograd.grad(bag(IDS, OFFSETS, weights).sum(), weights) for bag in (remote, local)))


def clip_norm(parameters):
    nn.utils.clip_grad_norm_(parameters, 0.1)


def clip_values(parameters):
    nn.utils.clip_grad_value_(parameters, 0.01)


def train_model(model, optimizers, clip_gradients, batches):
    """Accumulates two backward passes per step, each of which uses the model twice."""
    schedulers = [torch.optim.lr_scheduler.StepLR(optimizer, 5, 0.5) for optimizer in optimizers]
    for step, batch in enumerate(batches):
        model.zero_grad(set_to_none=step % 2 == 0)
        for ids in batch.chunk(2):
            (model(ids) * model(ids.flip(0)) - 1).square().mean().backward()
        clip_gradients(model.parameters())
        for optimizer_or_scheduler in optimizers + schedulers:
            optimizer_or_scheduler.step()


@pytest.mark.parametrize("clip_gradients", [list, clip_norm, clip_values], ids=["unclipped", "norm", "values"])
@pytest.mark.parametrize(
    ("rule", "local_class"),
    [
        (chainps.SGD(0.01), torch.optim.SGD),
        (chainps.Adagrad(0.1), torch.optim.Adagrad),
        # Adam and SparseAdam differ only in the bias correction of eps.
        (chainps.Adam(0.01, betas=(0.8, 0.9), eps=1e-15), torch.optim.Adam),
    ],
)
def test_model_matches_plain_pytorch(client, name, rule, local_class, clip_gradients):
    hidden, output = nn.Sequential(nn.Linear(DIM, 70), nn.Tanh()), nn.Linear(70, 1)
    embedding = Embedding(ID_COUNT, DIM, client=client, name=name, optimizer=rule)
    local = copy.deepcopy(nn.Sequential(nn.Embedding.from_pretrained(pull_weight(embedding), False), hidden, output))
    remote = nn.Sequential(embedding, Dense(hidden, client=client, name=name, optimizer=rule), output)
    batches = torch.randint(ID_COUNT, (20, 8))
    if local_class is torch.optim.Adam:
        batches = torch.cat([batches, ALL_IDS.expand(20, -1)], dim=1)

    exact = copy.deepcopy(local).double()
    for model in (local, exact):
        train_model(model, [local_class(model.parameters(), **get_torch_options(rule))], clip_gradients, batches)
    train_model(
        remote,
        [local_class(remote.parameters(), **get_torch_options(rule)), Optimizer(remote)],
        clip_gradients,
        batches,
    )

    assert client.last_step == len(batches)
    actual = remote.state_dict().values()
    expected = parameters_to_vector(local.parameters())
    rounding_error = (expected - parameters_to_vector(exact.parameters())).abs().max().item()
    assert rounding_error < 1e-4
    assert_close(parameters_to_vector(actual), expected, atol=4 * rounding_error, rtol=0)


def test_adam_matches_sparse_adam(client, name):
    remote = Embedding(ID_COUNT, DIM, client=client, name=name, optimizer=chainps.Adam(0.1, eps=0.01))
    local = nn.Embedding.from_pretrained(pull_weight(remote), freeze=False, sparse=True)
    train_model(remote, [Optimizer(remote)], list, [IDS] * 20)
    train_model(local, [torch.optim.SparseAdam(local.parameters(), 0.1, eps=0.01)], list, [IDS] * 20)
    assert_close(pull_weight(remote), local.weight, atol=2e-6, rtol=0)


def test_only_backward_passes_produce_gradients(client, embedding):
    with torch.no_grad():
        assert not embedding(IDS).requires_grad
    with torch.inference_mode():
        embedding(IDS)
    embedding(IDS).sum().backward()
    embedding.zero_grad()
    embedding(IDS)
    loss = embedding.eval()([1]).sum()
    loss.backward(retain_graph=True)
    loss.backward()
    Optimizer(embedding).step()
    assert_close(pull_weight(embedding)[:, 0], -2.0 * (ALL_IDS == 1))


def test_local_optimizer_with_a_closure_skips_server_parameters(embedding):
    local_optimizer = torch.optim.Adam(embedding.parameters())

    def compute_gradients():
        local_optimizer.zero_grad()
        embedding([1, 2]).sum().backward()

    local_optimizer.step(compute_gradients)
    Optimizer(embedding).step()
    local_optimizer.step(closure=compute_gradients)
    Optimizer(embedding).step()
    assert (local_optimizer.state, embedding(1).tolist()) == ({}, [-2] * DIM)


def test_gradient_scaler_unscales_and_skips_overflows(client, embedding):
    optimizer, scaler = Optimizer(embedding.parameters()), torch.amp.GradScaler("cpu")
    for factor in (torch.inf, 1):
        optimizer.zero_grad()
        scaler.scale(embedding([1]).sum() * factor).backward()
        scaler.step(optimizer)
        scaler.update()
    assert (client.last_step, embedding(1).tolist()) == (2, [-1] * DIM)


def test_module_follows_dtype_and_state_dict_conventions(embedding):
    model = nn.Sequential(embedding, nn.Linear(DIM, 1)).to(torch.bfloat16)
    Optimizer(model).step(lambda: model(IDS).sum().backward())
    assert_close(embedding([9]), -model[1].weight)
    assert list(model.state_dict()) == ["0.weight", "1.weight", "1.bias"]
    model.load_state_dict(model.state_dict())
    model.load_state_dict(model.state_dict() | {"0.weight": torch.ones(ID_COUNT, DIM)})
    assert embedding(ALL_IDS).eq(1).all()


def test_unbounded_embedding_accepts_hashes(client, name):
    module = Embedding(None, 1, 2**64 - 1, client=client, name=name, initializer=chainps.Constant(3))
    module(torch.tensor([-(2**63), -1, 2**63 - 1])).sum().backward()
    Optimizer([{"params": module.parameters(), "lr": 1}]).step()
    assert module([2**63, -1, 2**63 - 1, 0]).flatten().tolist() == [2, 0, 2, 3]


def test_invalid_arguments_are_refused(cluster, client, embedding):
    for ids in ([-1], [ID_COUNT]):
        with pytest.raises(IndexError, match="from 0 to 9"):
            embedding(ids)
    for parameter, value in {"max_norm": 1.0, "padding_idx": ID_COUNT, "mode": "min"}.items():
        with pytest.raises(ValueError, match=f"{parameter} .*{value}"):
            EmbeddingBag(ID_COUNT, DIM, **{parameter: value}, client=client, name="invalid")
    with pytest.raises(ValueError, match="no parameter"):
        Optimizer(nn.Linear(1, 1))
    with cluster.connect() as other_client, pytest.raises(ValueError, match="one client"):
        Optimizer(nn.ModuleList([embedding, Embedding(1, 1, client=other_client, name="other")]))


def test_collection_pulls_in_one_call(client, name, embedding, monkeypatch):
    bag = EmbeddingBag(ID_COUNT, DIM, client=client, name=f"{name} bag")
    collection = EmbeddingCollection({"item": embedding, "history": bag})
    expected = {"item": embedding(IDS), "history": bag(IDS, OFFSETS)}
    inputs = {"item": IDS, "history": (IDS, OFFSETS)}
    monkeypatch.setattr(client, "pull", None)
    monkeypatch.setattr(client, "pull_async", Mock(wraps=client.pull_async))
    assert_close(collection(inputs), expected)
    collection.prefetch(inputs)
    assert_close(collection(inputs), expected)
    assert client.pull_async.call_count == 2


def wait_for_pulls(client):
    client._native.sync(None)  # Client.sync() would also discard the prefetches.


def test_sync_discards_a_prefetch(cluster, client, embedding):
    embedding.prefetch([1])
    wait_for_pulls(client)
    with cluster.connect() as other_client:
        other_client.get_table(embedding.table.name).assign([1], torch.ones(1, DIM))
    client.sync()
    assert embedding([1]).all()


def test_prefetch_serves_one_forward_pass_with_equal_ids(client, embedding):
    ids = torch.tensor([1, 2])
    embedding.prefetch(ids)
    wait_for_pulls(client)
    embedding.table.assign(ALL_IDS, torch.ones(ID_COUNT, DIM))
    ids += 1
    assert embedding(ids).all()
    assert not embedding([1, 2]).any()
    assert embedding([1, 2]).all()


def test_collection_keeps_a_prefetch_through_a_pass_that_was_not_prefetched(client, embedding):
    collection = EmbeddingCollection({"item": embedding})
    collection.prefetch({"item": [2]})
    collection({"item": [1]})
    wait_for_pulls(client)
    embedding.table.assign(ALL_IDS, torch.ones(ID_COUNT, DIM))
    assert not collection({"item": [2]})["item"].any()


def test_unused_prefetch_expires(client, embedding):
    prefetch({embedding: [1]})
    wait_for_pulls(client)
    embedding.table.assign(ALL_IDS, torch.ones(ID_COUNT, DIM))
    for _ in range(8):
        embedding([2])
    assert embedding([1]).all()


def test_pretrained_rows_are_written_once(client, name):
    weight, options = torch.randn(ID_COUNT, DIM), {"padding_idx": 2, "client": client, "name": name}
    module = Embedding.from_pretrained(weight, freeze=False, **options)
    module(ALL_IDS).sum().backward()
    Optimizer(module, lr=1).step()
    rows = Embedding.from_pretrained(weight, **options)(ALL_IDS)
    assert_close(rows, weight - (ALL_IDS != 2).float()[:, None])
    assert (client.last_step, rows.requires_grad) == (1, False)


def test_racing_workers_initialize_a_dense_module_once(cluster, client, name):
    def make_dense(client, initial_value):
        parameters = nn.ParameterList([torch.full(shape, initial_value) for shape in [(), (3000,)]])
        return Dense(parameters, client=client, name=name, optimizer=chainps.SGD(1))

    def run_worker(index):
        with cluster.connect() as worker_client:
            dense = make_dense(worker_client, 100.0 * index)
            Optimizer(dense).step(lambda: sum(-parameter.sum() for parameter in dense.parameters()).backward())

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(run_worker, range(16)))
    (value,) = parameters_to_vector(make_dense(client, 0.5).parameters()).unique().tolist()
    assert value % 100 == 16


def test_dense_module_trains_after_inference_mode(client, name):
    dense = Dense(nn.Linear(1, 1, bias=False), client=client, name=name, optimizer=chainps.SGD(1))
    with torch.inference_mode():
        initial_output = dense(torch.ones(1))
    Optimizer(dense).step(lambda: dense(torch.ones(1, requires_grad=True)).backward())
    assert_close(dense(torch.ones(1)), initial_output - 1)

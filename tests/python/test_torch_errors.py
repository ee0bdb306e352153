"""A program that handles an error, or reuses a gradient, continues with the results of torch.nn."""

import contextlib

import pytest
import torch

pytest.importorskip("torch", minversion="2.6")

import chainps
from chainps.torch import Dense, Embedding, EmbeddingBag, EmbeddingCollection, Optimizer

IDS = torch.tensor([0])

pytestmark = pytest.mark.usefixtures("configure_torch")


@pytest.fixture
def options(client):
    return {"client": client, "optimizer": chainps.SGD(lr=1), "initializer": chainps.Zeros()}


def test_failed_pass_of_a_collection_leaves_no_rows_for_a_later_one(options, name):
    bag, country = EmbeddingBag(4, 1, name=f"{name}/bag", **options), Embedding(4, 1, name=name, **options)
    features = EmbeddingCollection({"bag": bag, "country": country})
    with pytest.raises(RuntimeError, match="offsets"):
        features({"bag": (IDS, torch.tensor([1, 5])), "country": IDS})
    country.table.pull(IDS)  # The collection's pull has been answered.
    country.table.push(IDS, [[-1]])
    assert features({"bag": (IDS, IDS), "country": IDS})["country"].item() == 1


@pytest.mark.parametrize("reuse", ["fill", "multiply", "copy"])
def test_scaler_unscales_a_reused_gradient(options, name, reuse):
    model = Embedding(1, 1, name=name, **options)
    optimizer, scaler = Optimizer(model), torch.amp.GradScaler("cpu")
    for step in range(3):
        if step > 0 and reuse == "copy":
            model.weight.grad.copy_(scaler.scale(-torch.ones(1, 1)))
        else:
            scaler.scale(-model(IDS).sum()).backward()
        scaler.step(optimizer)
        scaler.update()
        model.weight.grad.fill_(0) if reuse == "fill" else model.weight.grad.mul_(0)
    assert model.weight.item() == 3


@contextlib.contextmanager
def expect_push_timeout(client):
    """The push of the body is reported as timed out, and succeeds, as `error.future.result()` would confirm."""
    push = client.push

    def push_and_time_out(*arguments, **options):
        push(*arguments, **options)
        error = chainps.PushTimeoutError.__new__(chainps.PushTimeoutError)
        error.step = client.last_step
        raise error

    with pytest.MonkeyPatch.context() as patch, pytest.raises(chainps.PushTimeoutError):
        patch.setattr(client, "push", push_and_time_out)
        yield


def test_scaler_unscales_once_after_a_timeout(client, options, name):
    model = Embedding(1, 1, name=name, **options)
    optimizer, scaler = Optimizer(model), torch.amp.GradScaler("cpu")
    for step in range(3):
        optimizer.zero_grad()
        scaler.scale(-model(IDS).sum()).backward()
        with expect_push_timeout(client) if step == 1 else contextlib.nullcontext():
            scaler.step(optimizer)
        scaler.update()
    assert model.weight.item() == 3


def test_dense_parameter_reflects_a_push_that_timed_out(client, name):
    layer = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.ones_(layer.weight)
    model = Dense(layer, client=client, name=name, optimizer=chainps.SGD(lr=1))
    (-model(torch.ones(1)).sum()).backward()
    with expect_push_timeout(client):
        Optimizer(model).step()
    assert layer.weight.item() == 2


@pytest.mark.parametrize("has_next_gradient", [False, True])
def test_gradient_that_a_local_optimizer_skipped_is_pushed_once(client, options, name, has_next_gradient):
    model = Embedding(1, 1, name=name, **options)
    local_optimizer, optimizer = torch.optim.SGD(model.parameters(), lr=1), Optimizer(model)
    for step in range(2):
        if step == 0 or has_next_gradient:
            (-model(IDS).sum()).backward()
        local_optimizer.step()
        local_optimizer.zero_grad()
        with expect_push_timeout(client) if step == 0 else contextlib.nullcontext():
            optimizer.step()
    assert model.weight.item() == 1 + has_next_gradient

"""A program that handles an error, or reuses a gradient, continues with the results of torch.nn."""

import pytest
import torch

pytest.importorskip("torch", minversion="2.3")

import chainps
from chainps.torch import Embedding, EmbeddingBag, EmbeddingCollection, Optimizer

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

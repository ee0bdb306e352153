"""Tests `EmbeddingBagCollection` with stand-ins for the parts of TorchRec's classes that it uses."""

import dataclasses
import enum
import functools
import types

import pytest
import torch

import chainps
from chainps.table import pull_counts

pytest.importorskip("torch", minversion="2.6")

from torch.nn import functional

from chainps.torch import EmbeddingBagCollection, Optimizer

pytestmark = pytest.mark.usefixtures("configure_torch")

DEVICES = [
    "cpu",
    pytest.param("cuda", marks=pytest.mark.skipif(not torch.cuda.is_available(), reason="requires a GPU")),
]
PoolingType = enum.Enum("PoolingType", "SUM MEAN")
DataType = enum.Enum("DataType", "FP32 FP16")
KeyedTensor = types.SimpleNamespace


@dataclasses.dataclass
class Config:
    name: str
    embedding_dim: int
    feature_names: list
    pooling: PoolingType = PoolingType.SUM
    init_fn: object = functools.partial(torch.nn.init.uniform_, a=-0.25, b=0.5)
    num_embeddings: int = 20
    data_type: DataType = DataType.FP32

    def get_weight_init_min(self):
        return -0.25

    def get_weight_init_max(self):
        return 0.5


class JaggedTensor:
    def __init__(self, bag_count, device):
        lengths = torch.randint(4, (bag_count,), dtype=torch.int32).to(device)
        values = torch.randint(20, (int(lengths.sum()),), dtype=torch.int32).to(device)
        weights, offsets = torch.rand(len(values)).to(device), functional.pad(lengths.cumsum(0), (1, 0)).int()
        self.lengths, self.values = lambda: lengths, lambda: values
        self.weights, self.offsets = lambda: weights, lambda: offsets


class KeyedJaggedTensor:
    def __init__(self, bag_counts, device="cpu", inverse_indices=None):
        parts = {key: JaggedTensor(bag_count, device) for key, bag_count in bag_counts.items()}
        self.to_dict, self.inverse_indices_or_none = lambda: parts, lambda: inverse_indices


def make_configs(pooling=PoolingType.SUM):
    return [Config("user", 2, []), Config("item", 3, ["item", "history"], pooling), Config("wide", 1, ["item"])]


def pool_features(configs, weights, features, is_weighted):
    def pool_feature(config, part):
        options = {"mode": config.pooling.name.lower(), "per_sample_weights": part.weights() if is_weighted else None}
        return functional.embedding_bag(part.values(), weights[config.name], part.offsets()[:-1], **options)

    return [pool_feature(config, features.to_dict()[name]) for config in configs for name in config.feature_names]


def copy_weights(collection):
    return {key.split(".")[1]: rows.clone().requires_grad_() for key, rows in collection.state_dict().items()}


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize(("is_weighted", "pooling"), [(True, PoolingType.SUM), (False, PoolingType.MEAN)])
def test_training_matches_local_tables(client, name, device, is_weighted, pooling):
    configs = make_configs(pooling)
    collection = EmbeddingBagCollection(configs, is_weighted, device, client=client, prefix=name)
    assert list(collection.state_dict()) == [f"embedding_bags.{config.name}.weight" for config in configs]
    assert (collection.embedding_bag_configs(), collection.is_weighted()) == (configs, is_weighted)
    weights = copy_weights(collection)
    optimizers = Optimizer(collection, lr=0.1), torch.optim.SGD(weights.values(), lr=0.1)
    for _ in range(3):
        features = KeyedJaggedTensor(dict.fromkeys(["history", "unused", "user", "item"], 8), device)
        collection.prefetch(features)
        pull_count, output = pull_counts.total(), collection(features)
        assert pull_counts.total() == pull_count
        assert (output.keys, output.length_per_key) == (["user", "item@item", "history", "item@wide"], [2, 3, 3, 1])
        expected = torch.cat(pool_features(configs, weights, features, is_weighted), 1)
        torch.testing.assert_close(output.values, expected)
        for optimizer, values in zip(optimizers, (output.values, expected), strict=True):
            values.square().sum().backward()
            optimizer.step()
            optimizer.zero_grad()
    torch.testing.assert_close(copy_weights(collection), weights)


def test_inverse_indices_expand_shared_bags(client, name):
    collection = EmbeddingBagCollection(configs := make_configs(), device="meta", client=client, prefix=name)
    indices = torch.tensor([[0, 1, 2, 1], [0, 0, 0, 0], [1, 0, 0, 1]])
    features = KeyedJaggedTensor({"history": 3, "user": 1, "item": 2}, "cpu", (["history", "user", "item"], indices))
    columns = pool_features(configs, copy_weights(collection), features, is_weighted=False)
    expected = torch.cat([column[indices[row]] for column, row in zip(columns, [1, 2, 0, 2], strict=True)], 1)
    torch.testing.assert_close(collection(features).values, expected)


def test_table_may_list_a_feature_twice(client, name):
    configs = [Config("item", 1, ["item", "item"]), Config("user", 2, [])]
    collection = EmbeddingBagCollection(configs, client=client, prefix=name)
    features = KeyedJaggedTensor({"user": 4, "item": 4})
    expected = torch.cat(pool_features(configs, copy_weights(collection), features, is_weighted=False), 1)
    torch.testing.assert_close(collection(features).values, expected)


def test_only_a_custom_init_fn_stores_rows(client, name):
    configs = [Config("default", 50, []), Config("custom", 2, [], init_fn=torch.nn.init.ones_)]
    collection = EmbeddingBagCollection(configs, client=client, prefix=name)
    collection.reset_parameters()
    default_table, custom_table = (module.table for module in collection.embedding_bags.values())
    assert (default_table.count_rows(), custom_table.pull(range(20)).tolist()) == (0, [[1, 1]] * 20)
    rows = default_table.pull(range(20))
    assert (rows.min(), rows.max()) == pytest.approx((-0.25, 0.5), abs=0.02)


def test_invalid_arguments_are_named(client, name):
    with pytest.raises(chainps.InvalidArgumentError, match=r"distinct names, got \['a', 'a'\]"):
        EmbeddingBagCollection([Config("a", 2, [])] * 2, client=client, prefix=name)
    collection = EmbeddingBagCollection(make_configs(), client=client, prefix=name)
    with pytest.raises(TypeError, match="must be a KeyedJaggedTensor, got dict"):
        collection({"user": torch.arange(2)})
    with pytest.raises(chainps.InvalidArgumentError, match=r"lacks the keys \['history'\] of the table 'item'"):
        collection(KeyedJaggedTensor({"user": 2, "item": 2}))

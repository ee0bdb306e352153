"""Separate modules whose inputs are the model's arguments or views of one tensor share a pull, with equal results."""

import dataclasses
from unittest.mock import Mock

import pytest
import torch

pytest.importorskip("torch", minversion="2.6")

from chainps.torch import Embedding, Optimizer, overwrite_server_rows

ID_COUNT = 50

pytestmark = pytest.mark.usefixtures("configure_torch")


@pytest.fixture
def modules(client, name):
    return torch.nn.ModuleList(Embedding(ID_COUNT, 2, client=client, name=f"{name}/{index}") for index in range(3))


@pytest.fixture
def matrix(modules):
    """Ids whose layout the modules have already received."""
    matrix = torch.randint(ID_COUNT, (8, 3))
    assert_current_rows(modules, matrix.unbind(1))
    return matrix


def assert_current_rows(modules, inputs):
    for module, ids in zip(modules, inputs, strict=True):
        assert module(ids).tolist() == module.table.pull_async(ids).result().tolist()


@pytest.mark.parametrize("dim", [0, 1])
def test_later_steps_make_one_pull(client, modules, monkeypatch, dim):
    monkeypatch.setattr(client, "pull", Mock(wraps=client.pull))
    for batch in torch.randint(ID_COUNT, (4, 3, 3)):
        assert_current_rows(modules, batch.unbind(dim))
    assert [len(call.args[0]) for call in client.pull.call_args_list] == [1, 1, 1, 3, 3, 3]


@dataclasses.dataclass
class Batch:
    features: list


class Model(torch.nn.Module):
    def __init__(self, embeddings, get_inputs):
        super().__init__()
        self.embeddings, self.get_inputs = embeddings, get_inputs

    def forward(self, *args, **kwargs):
        assert_current_rows(self.embeddings, self.get_inputs(*args, **kwargs))


@pytest.mark.parametrize(
    ("call_model", "get_inputs", "expected_table_counts"),
    [
        (lambda model, ids: model(*ids), lambda *ids: ids, [3]),
        (lambda model, ids: model(batch=dict(enumerate(ids))), lambda batch: batch.values(), [3]),
        (lambda model, ids: model(torch.ones(1), ["text"], Batch(ids)), lambda *args: args[2].features, [3]),
        (lambda model, ids: model(ids[0][:2], ids[1]), lambda pair, ids: [pair[1:], ids, pair[:1]], [3]),
        (lambda model, ids: model(*ids), lambda *ids: (tensor % 7 for tensor in ids), [1, 1, 1]),
    ],
    ids=["positional", "dictionary", "dataclass", "views", "computed"],
)
def test_arguments_of_the_model_share_a_pull(
    client, modules, monkeypatch, call_model, get_inputs, expected_table_counts
):
    monkeypatch.setattr(client, "pull", Mock(wraps=client.pull))
    model = Model(modules, get_inputs)
    for length in (2, 3, 4):
        call_model(model, [torch.randint(ID_COUNT, (length + index,)) for index in range(3)])
    assert [len(call.args[0]) for call in client.pull.call_args_list] == [1, 1, 1, *(2 * expected_table_counts)]


def test_other_arguments_than_predicted(modules):
    model = Model(modules, lambda _, ids: (tensor.random_(ID_COUNT) for tensor in ids))
    cycle = []
    cycle += [cycle, cycle]
    invalid_ids = torch.tensor([-1])
    for other in (None, invalid_ids, invalid_ids.to("meta"), invalid_ids.to_sparse(), cycle, [invalid_ids] * 5, None):
        model(other, [torch.zeros(4, dtype=torch.int64) for _ in range(3)])


def test_other_ids_than_predicted(modules, matrix):
    assert_current_rows(modules, [matrix[:, 0], matrix[:, 2], matrix[:4, 1]])
    assert_current_rows(modules, (matrix.random_(ID_COUNT)[:, index] for index in range(3)))
    assert_current_rows(modules, matrix.unbind(1)[::-1])  # The predicted columns are outside the storage.
    modules[2].weight = modules[0].weight
    assert_current_rows(modules, matrix.unbind(1)[::-1])


def test_invalid_id_is_reported_by_its_own_module(modules, matrix):
    matrix[0, 2] = ID_COUNT
    assert_current_rows(modules[:2], matrix.unbind(1)[:2])
    with pytest.raises(IndexError, match=modules[2].table.name):
        modules[2](matrix[:, 2])


def test_dropped_table_does_not_fail_other_modules(client, modules, matrix):
    client.drop_table(modules[2].table.name)
    assert_current_rows(modules[:2], matrix.unbind(1)[:2])


@pytest.mark.parametrize("update", ["push", "write", "sync"])
def test_update_between_lookups_is_visible(cluster, client, modules, matrix, update):
    assert_current_rows(modules[:1], [matrix[:, 0]])
    if update == "push":
        Optimizer(modules).step(lambda: modules[1].weight.sum().backward())
    elif update == "write":
        with overwrite_server_rows():
            modules[1].weight.data.zero_()
    else:
        with cluster.connect() as other_client:
            other_client.get_table(modules[1].table.name).push(matrix[:, 1], torch.ones(8, 2))
        client.sync()
    assert_current_rows(modules[1:], matrix.unbind(1)[1:])


@pytest.mark.parametrize("reader", ["no_grad", "table", "weight"])
def test_lookup_is_no_older_than_an_earlier_read(cluster, modules, matrix, reader):
    module, ids = modules[1], matrix[:, 1]
    modules[0](matrix[:, 0])
    with cluster.connect() as other:
        other.get_table(module.table.name).push(ids, torch.ones(len(ids), 2))
    with torch.no_grad():
        read_rows = {"no_grad": module, "table": module.table.pull, "weight": lambda ids: module.weight.clone()[ids]}
        expected = read_rows[reader](ids).tolist()
    assert module(ids).tolist() == expected


def test_lookup_reflects_a_push_that_was_acknowledged_after_the_first(modules, matrix):
    module, ids = modules[1], matrix[:, 1]
    for _ in range(20):  # The first lookup overtakes about half of the pushes.
        future = module.table.push_async(ids, torch.ones(len(ids), 2))
        modules[0](matrix[:, 0])
        future.result()
        assert_current_rows([module], [ids])

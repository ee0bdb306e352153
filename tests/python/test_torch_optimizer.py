"""`Optimizer` works inside other optimizers, and its state follows the tables' names."""

import io

import pytest
import torch

pytest.importorskip("torch", minversion="2.6")

import chainps
from chainps.torch import Embedding, Optimizer, keep_server_rows

IDS = torch.tensor([0])

pytestmark = pytest.mark.usefixtures("configure_torch")


class CombinedOptimizer(torch.optim.Optimizer):
    def __init__(self, *optimizers):
        self.optimizers = optimizers
        parameters = {parameter: None for inner in optimizers for parameter in inner.param_groups[0]["params"]}
        super().__init__(list(parameters), {})

    def step(self, closure=None):
        for optimizer in self.optimizers:
            optimizer.step(closure)


def build_embedding(client, name, optimizer=None):
    optimizer = optimizer or chainps.SGD(lr=1)
    return Embedding(1, 1, client=client, name=name, optimizer=optimizer, initializer=chainps.Zeros())


@pytest.mark.parametrize("is_local_first", [False, True])
@pytest.mark.parametrize("uses_closure", [False, True])
@pytest.mark.parametrize("depth", [1, 2])
def test_wrapped_optimizer_pushes_each_gradient_in_its_own_step(client, name, is_local_first, uses_closure, depth):
    model = torch.nn.ModuleList([build_embedding(client, name), torch.nn.Embedding.from_pretrained(torch.zeros(1, 1))])
    model.requires_grad_()
    optimizers = [Optimizer(model), torch.optim.SGD(model.parameters(), lr=1)]
    optimizer = CombinedOptimizer(*(optimizers[::-1] if is_local_first else optimizers))
    optimizer = CombinedOptimizer(optimizer) if depth == 2 else optimizer

    def compute_gradients():
        optimizer.zero_grad()
        (model[0](IDS) + model[1](IDS)).backward()

    for step in range(1, 4):
        if not uses_closure:
            compute_gradients()
        optimizer.step(compute_gradients if uses_closure else None)
        assert model[0].table.pull([0]).item() == model[1].weight.item() == -step


def test_gradient_that_a_failed_local_step_has_hidden_is_not_pushed_later(client, name):
    class FailingOptimizer(torch.optim.SGD):
        def step(self):
            raise RuntimeError("failed step")

    embedding = build_embedding(client, name)
    local_optimizer = FailingOptimizer(embedding.parameters(), lr=1)
    (100 * embedding(IDS)).backward()
    with pytest.raises(RuntimeError, match="failed step"):
        local_optimizer.step()
    embedding.zero_grad()
    embedding(IDS).backward()
    Optimizer(embedding).step()
    assert embedding.table.pull([0]).item() == -1


def save_and_load(state):
    torch.save(state, file := io.BytesIO())
    return torch.load(io.BytesIO(file.getvalue()), weights_only=True)


@pytest.mark.parametrize("loaded_keys", ["ba", "cab", "b", "bc"])
def test_state_is_matched_by_table_name(client, name, loaded_keys):
    modules = {key: build_embedding(client, name + key, chainps.Adagrad(lr=1)) for key in "abc"}

    def build_optimizer(keys):
        return Optimizer([{"params": modules[key].parameters()} for key in keys])

    def train(optimizer):
        (2 * modules["a"](IDS) + 3 * modules["b"](IDS)).backward()
        optimizer.step()
        optimizer.zero_grad()

    optimizer = build_optimizer("ab")
    optimizer.param_groups[0]["lr"], optimizer.param_groups[1]["lr"] = 0.5, 0.25
    train(optimizer)
    state = save_and_load(optimizer.state_dict())
    train(optimizer)
    optimizer = build_optimizer(loaded_keys)
    optimizer.load_state_dict(state)
    for key, group in zip(loaded_keys, optimizer.param_groups, strict=True):
        loaded = (group["lr"], modules[key].table.pull_optimizer_state([0]).item())
        assert loaded == {"a": (0.5, 4), "b": (0.25, 9), "c": (1, 0)}[key]


def test_state_without_names_is_refused_for_more_tables(client, name):
    modules = torch.nn.ModuleList(build_embedding(client, name + key) for key in "ab")
    with keep_server_rows():
        state = Optimizer(modules[0]).state_dict() | {"state": {}}
        with pytest.raises(chainps.ConflictError, match="has 1 parameters and no table names"):
            Optimizer(modules).load_state_dict(state)

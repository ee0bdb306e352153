"""Gradients cross batches only with `accumulation_steps`."""

import pytest
import torch
from job_support import (
    BATCH_COUNT,
    BATCHES,
    COUNTER_OPTIONS,
    crash_if,
    list_optimizer_objects,
    open_attempt,
    read_counts,
)

import chainps
from chainps.torch import Embedding, Optimizer, resume

pytestmark = pytest.mark.usefixtures("configure_torch")


def build_model(client, name):
    local_layer = torch.nn.Embedding.from_pretrained(torch.zeros(BATCH_COUNT, 1), freeze=False)
    model = torch.nn.ModuleList([Embedding(BATCH_COUNT, 1, client=client, name=name, **COUNTER_OPTIONS), local_layer])
    return model, [Optimizer(model), torch.optim.SGD(local_layer.parameters(), 1)]


def add_gradients(model, batch):
    sum(layer(torch.tensor(batch)) for layer in model).neg().backward()


@pytest.mark.parametrize("save_interval", [1, 2])
def test_accumulation_survives_a_crash_in_each_batch(cluster, name, save_interval):
    step_indices = set()
    for crash_index in (*BATCHES, None):
        with open_attempt(cluster, name) as client:
            model, optimizers = build_model(client, name)
            job = resume(client, {"model": model}, save_interval=save_interval)
            for batch in job.iterate_batches(BATCHES, accumulation_steps=5):
                assert batch == job.batch_index
                add_gradients(model, batch)
                for optimizer in optimizers if job.is_step_due else ():
                    optimizer.step()
                    optimizer.zero_grad()
                    step_indices.add(batch)
                crash_if(batch == crash_index)
    assert step_indices == {4, 9, 11}
    assert read_counts(cluster, name) == model[1].weight.flatten().tolist() == [1] * BATCH_COUNT


@pytest.mark.parametrize("optimizer_index", [0, 1], ids=["server", "local"])
@pytest.mark.parametrize("step_point", ["after backward", "before backward", "after the loop"])
def test_step_with_the_gradient_of_an_earlier_batch_is_refused(cluster, name, optimizer_index, step_point):
    def take_step(index, is_due):
        if is_due:
            optimizers[index].step()
            optimizers[index].zero_grad()

    with cluster.connect(name) as client:
        model, optimizers = build_model(client, name)
        job = resume(client, {"model": model, "rows": optimizers[0], "tower": optimizers[1]})
        with pytest.raises(chainps.UnsupportedOperationError, match="includes batch 3; pass accumulation_steps"):
            for batch in job.iterate_batches(range(5)):
                take_step(optimizer_index, batch == 4 and step_point == "before backward")
                add_gradients(model, batch)
                take_step(1 - optimizer_index, True)
                take_step(optimizer_index, batch < 3 or (batch == 4 and step_point == "after backward"))
            take_step(optimizer_index, True)
        assert model[optimizer_index].weight.flatten().tolist()[:5] == [1, 1, 1, 0, 0]


@pytest.mark.parametrize("set_to_none", [False, True])
def test_batch_may_discard_its_gradient(cluster, name, set_to_none):
    with cluster.connect(name) as client:
        model, optimizers = build_model(client, name)
        for batch in resume(client, {"model": model, "rows": optimizers[0], "tower": optimizers[1]}).iterate_batches(
            BATCHES
        ):
            model.zero_grad(set_to_none)
            add_gradients(model, batch)
            for optimizer in optimizers if batch % 3 == 0 else ():
                optimizer.step()
        assert [layer.weight.flatten().tolist() for layer in model] == [[1, 0, 0] * 4] * 2


@pytest.mark.parametrize("is_step_first", [False, True])
def test_local_gradient_that_follows_or_outlives_its_step_is_refused(cluster, name, is_step_first):
    with cluster.connect(name) as client:
        optimizer = torch.optim.SGD((layer := torch.nn.Linear(1, 1)).parameters(), 1)
        with pytest.raises(chainps.UnsupportedOperationError, match="a local parameter includes batch 0"):
            for _ in resume(client, list_optimizer_objects(optimizer)).iterate_batches(BATCHES):
                client.push({})
                if is_step_first:
                    optimizer.step()
                    optimizer.zero_grad()
                layer(torch.ones(1)).backward()
                if not is_step_first:
                    optimizer.step()


def test_batch_may_copy_new_values_into_a_local_gradient(cluster, name):
    with cluster.connect(name) as client:
        optimizer = torch.optim.SGD([weight := torch.nn.Parameter(torch.zeros(1))], 1)
        weight.grad = torch.zeros(1)
        for _ in resume(client, list_optimizer_objects(optimizer)).iterate_batches(BATCHES):
            client.push({})
            weight.grad.copy_(-torch.ones(1))
            optimizer.step()
        assert weight.item() == BATCH_COUNT


def test_accumulation_steps_cannot_change_within_an_epoch(cluster, name):
    with cluster.connect(name) as client:
        with pytest.raises(chainps.InvalidArgumentError, match="accumulation_steps"):
            resume(client, {}).iterate_batches(BATCHES, accumulation_steps=0)
        next(resume(client, {}).iterate_batches(BATCHES, accumulation_steps=2))
        with pytest.raises(chainps.ConflictError, match="'accumulation_steps': 2"):
            resume(client, {}).iterate_batches(BATCHES, accumulation_steps=3)

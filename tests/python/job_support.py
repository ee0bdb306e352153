"""Counters and crashes for the tests of jobs."""

import contextlib

import pytest
import torch

pytest.importorskip("torch", minversion="2.6")

import chainps
from chainps.torch import Dense, Embedding, Optimizer, overwrite_server_rows

BATCH_COUNT = 12
BATCHES = range(BATCH_COUNT)
COUNTER_OPTIONS = {"optimizer": chainps.SGD(1), "initializer": chainps.Zeros()}


class SimulatedCrashError(Exception):
    pass


class Holder:
    def __init__(self, value):
        self.value = value

    def state_dict(self):
        return {"value": self.value}

    def load_state_dict(self, state):
        self.value = state["value"]


@contextlib.contextmanager
def open_attempt(cluster, worker_id):
    with contextlib.suppress(SimulatedCrashError), cluster.connect(worker_id) as client:
        yield client


def list_optimizer_objects(optimizer):
    """A job refuses an optimizer without its parameters."""
    return {"optimizer": optimizer, "layers": torch.nn.ParameterList(optimizer.param_groups[0]["params"])}


def crash_if(condition):
    if condition:
        raise SimulatedCrashError


def get_torch_options(rule):
    """Returns the arguments of the class in torch.optim that has the update rule of a chainps.Optimizer."""
    return {key: value for key, value in vars(rule).items() if key not in ("weight_decay_mode", "max_gradient_norm")}


def create_counters(client, name):
    return client.create_table(name, 1, chainps.SGD(1))


def read_counts(cluster, name, row_count=BATCH_COUNT):
    with cluster.connect() as client:
        client.sync()
        return client.get_table(name).pull(range(row_count)).ravel().tolist()


def build_counter(client, name, is_dense):
    """Returns a model with one weight of zero, and the layer that has that weight."""
    if is_dense:
        layer = torch.nn.Embedding.from_pretrained(torch.zeros(1, 1), freeze=False)
        return Dense(layer, client=client, name=name, optimizer=chainps.SGD(1)), layer
    return (layer := Embedding(1, 1, client=client, name=name, **COUNTER_OPTIONS)), layer


def increment_counter(model):
    model.zero_grad()
    model(torch.tensor([0])).neg().sum().backward()
    Optimizer(model).step()


def load_counter(model, value):
    with overwrite_server_rows():
        model.load_state_dict({key: torch.full((1, 1), value) for key, _ in model.named_parameters()})


class CounterPair(torch.nn.Module):
    """A weight on the servers and a local one."""

    def __init__(self, client, name, is_dense):
        super().__init__()
        self.remote = build_counter(client, name, is_dense)[0]
        self.local = torch.nn.Embedding.from_pretrained(torch.zeros(1, 1), freeze=False)

    def forward(self):
        return [layer(torch.tensor([0])).item() for layer in (self.remote, self.local)]

    def increment_weights(self):
        increment_counter(self.remote)
        self.local.weight.data.add_(1)

    def scale_weights(self, factor):
        for parameter in self.parameters():
            parameter.data.mul_(factor)

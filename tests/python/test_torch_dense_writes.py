"""Writes to a `Dense` inside its forward pass, aliases of its parameters, and its buffers."""

import copy
import os
import pickle
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.multiprocessing.reductions import StorageWeakRef

pytest.importorskip("torch", minversion="2.6")

import chainps
from chainps.torch import Dense, Embedding, Optimizer, overwrite_server_rows

requires_recent_torch = pytest.mark.skipif(torch.__version__ < "2.7", reason="its vmap raises")
compiles_parameter_subclass = pytest.mark.xfail(
    torch.__version__ < "2.7", raises=torch._dynamo.exc.Unsupported, reason="its Dynamo traces no subclass of Parameter"
)
pytestmark = pytest.mark.usefixtures("configure_torch")


class EditedLayer(nn.Module):
    """Calls `edit` with its weight in each forward pass, and returns the weight's sum."""

    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(torch.zeros(1))
        self.edit = lambda _: None

    def forward(self):
        with torch.no_grad():
            self.edit(self.weight)
        return self.weight.sum()


def build_trained_model(client, name):
    """Returns a model whose weight is 1."""
    model = Dense(EditedLayer(), client=client, name=name, optimizer=chainps.SGD(1))
    take_step(model)
    return model


def take_step(model, has_prefetch=False):
    model.zero_grad()
    model().neg().backward()
    if has_prefetch:
        model.prefetch()
        model._prefetches[-1].future.result()
    Optimizer(model).step()


def read_stored_weight(model):
    model.client.flush()
    return model.tables["weight"].pull().item()


def add_to_data(weight):
    weight.data += 10


def replace_data(weight):
    with overwrite_server_rows():
        weight.data = weight.data + 10


ADDITIONS = [lambda weight: weight.data.add_(10), lambda weight: weight.add_(10), add_to_data]


@pytest.mark.parametrize("edit", [*ADDITIONS, replace_data])
def test_write_in_a_forward_pass_keeps_the_steps_after_a_prefetch(client, name, edit):
    model = build_trained_model(client, name)
    model.module.edit = edit
    for _ in range(3):
        take_step(model, has_prefetch=True)
    assert read_stored_weight(model) == 34


@pytest.mark.parametrize("edit", ADDITIONS)
def test_addition_in_a_forward_pass_keeps_the_push_of_another_worker(cluster, client, name, edit):
    def push_and_edit(weight):
        with cluster.connect() as other_client:
            other_client.get_table(f"{name}.weight").push(None, [-100])
        edit(weight)

    model = build_trained_model(client, name)
    model.module.edit = push_and_edit
    take_step(model)
    assert read_stored_weight(model) == 112


def test_element_of_data_is_formatted_as_a_number(client, name):
    assert f"{build_trained_model(client, name).module.weight.data[0]:.2f}" == "1.00"


def test_copy_of_a_parameter_made_from_data_is_a_parameter(client, name):
    parameter = nn.Parameter(build_trained_model(client, name).module.weight.data)
    for duplicate in (copy.deepcopy(parameter), pickle.loads(pickle.dumps(parameter))):
        assert (type(duplicate), duplicate.requires_grad, duplicate.item()) == (nn.Parameter, True, 1)


@requires_recent_torch
def test_data_can_be_indexed_under_vmap(client, name):
    weight = build_trained_model(client, name).module.weight
    assert torch.vmap(lambda index: weight.data[index])(torch.tensor([0, 0])).tolist() == [1, 1]


def test_local_optimizer_that_has_taken_no_step_refuses_the_server_state(client, name):
    model = nn.Sequential(Embedding(2, 2, client=client, name=name, optimizer=chainps.Adagrad()), nn.Linear(2, 1))
    optimizers = [torch.optim.Adagrad(model.parameters()), Optimizer(model)]
    model_state, optimizer_state = get_state_dict(model, optimizers)
    with pytest.raises(chainps.UnsupportedOperationError, match="only the local parameters"):
        set_state_dict(model, optimizers, model_state_dict=model_state, optim_state_dict=optimizer_state)


def test_compiled_write_in_a_forward_pass_keeps_the_steps_after_a_prefetch(client, name):
    model = Dense(EditedLayer(), client=client, name=name, optimizer=chainps.SGD(1))
    model.module.edit = lambda weight: weight.data.add_(10)
    model.module.compile(backend="aot_eager")
    for _ in range(3):
        take_step(model, has_prefetch=True)
    assert read_stored_weight(model) == 33


@pytest.mark.parametrize("is_dense", [False, True])
def test_dtype_conversion_keeps_the_gradient_object_and_detaches_its_aliases(client, name, is_dense):
    options = {"client": client, "name": name, "optimizer": chainps.SGD(1)}
    if is_dense:
        model = Dense(layer := nn.Embedding.from_pretrained(torch.zeros(1, 1), freeze=False), **options)
    else:
        model = layer = Embedding(1, 1, initializer=chainps.Zeros(), **options)
    model(torch.tensor([0])).neg().sum().backward()
    gradient, alias = layer.weight.grad, layer.weight.grad.data
    assert next(model.double().parameters()).grad.dtype == torch.float64
    model.float()
    gradient.mul_(2)
    alias.mul_(5)
    Optimizer(model).step()
    assert layer.weight.item() == 2


@pytest.mark.parametrize("initial_buffer", [None, torch.empty(0)])
@pytest.mark.parametrize("is_set_in_forward", [False, True])
def test_persistent_buffer_that_gets_its_values_later_is_refused(client, name, initial_buffer, is_set_in_forward):
    layer = EditedLayer()
    layer.register_buffer("scale", initial_buffer)
    layer.register_buffer("cache", initial_buffer, persistent=False)
    model = Dense(layer, client=client, name=name)
    layer.cache = torch.ones(1)
    take_step(model)
    layer.edit = lambda _: setattr(layer, "scale", torch.ones(1))
    if not is_set_in_forward:
        layer.edit(None)
    with pytest.raises(chainps.UnsupportedOperationError, match=r"scale.*persistent=False"):
        take_step(model)
    assert client.last_step == 1


@pytest.mark.parametrize("is_trainer", [False, True])
def test_dtype_conversion_is_no_write(cluster, client, name, is_trainer):
    model = build_trained_model(client, name)
    if not is_trainer:
        model = Dense(EditedLayer(), client=client, name=name, create=False)
    with cluster.connect() as other_client:
        table = other_client.get_table(f"{name}.weight")
        table.push(None, [-(2**-14)])
        client.sync()
        model.half()()
        table.push(None, [-100])
    model.bfloat16().float()
    client.sync()
    assert model().item() == read_stored_weight(model) == 101 + 2**-14


def test_flush_applies_its_timeout_to_a_deferred_write():
    with chainps.LocalCluster(ranges=1) as cluster, cluster.connect() as client:
        model = build_trained_model(client, "head")
        model.module.weight.detach().numpy()[:] += 1
        pids = [server["pid"] for server in cluster.get_status()["servers"]]

        def signal_servers(signal_number):
            for pid in pids:
                os.kill(pid, signal_number)

        timer = threading.Timer(3, signal_servers, [signal.SIGCONT])
        signal_servers(signal.SIGSTOP)
        try:
            timer.start()
            with pytest.raises(chainps.TimeoutError):
                client.flush(timeout=0.1)
        finally:
            timer.cancel()
            signal_servers(signal.SIGCONT)


@compiles_parameter_subclass
def test_forward_pass_that_reads_data_compiles_to_one_graph(client, name):
    model = build_trained_model(client, name)
    model.module.edit = lambda weight: weight.data.sum()
    model.module.compile(backend="aot_eager", fullgraph=True)
    take_step(model)
    assert read_stored_weight(model) == 2


@compiles_parameter_subclass
def test_compiled_forward_pass_may_write_to_data_that_the_backward_pass_needs(client, name):
    class DecayingLayer(nn.Linear):
        def forward(self, inputs):
            outputs = super().forward(inputs)
            self.weight.data.mul_(0.5)
            return outputs

    nn.init.ones_((layer := DecayingLayer(1, 1, bias=False)).weight)
    model = Dense(layer, client=client, name=name, optimizer=chainps.SGD(1))
    layer.compile(backend="aot_eager", fullgraph=True)
    for _ in range(2):
        model.zero_grad()
        model(torch.ones(1, requires_grad=True)).neg().backward()
        Optimizer(model).step()
    assert read_stored_weight(model) == 1.75


def test_first_read_after_a_step_may_be_inside_a_gradient_transform(client, name):
    weight = build_trained_model(client, name).module.weight
    assert torch.func.grad(lambda inputs: (inputs * weight.data).sum())(torch.ones(1)).item() == 1


def test_sync_updates_the_buffers_of_the_inner_module(cluster, client, name):
    trainer = Dense(nn.BatchNorm1d(1, momentum=1), client=client, name=name)
    client.flush()
    with cluster.connect() as other_client:
        evaluator = Dense(nn.BatchNorm1d(1), client=other_client, name=name, create=False).eval()
        trainer(torch.tensor([[1.0], [3.0]]))
        other_client.sync()
        assert evaluator.module.running_mean.item() == 2


def test_pulls_of_another_thread_reuse_storages_instead_of_freeing_them(client, name):
    """This thread may be inside an operator of its forward or backward pass, which holds no reference to them."""
    model = build_trained_model(client, name)
    table, storages = model.tables["weight"], []
    with torch.no_grad():
        model()
    with ThreadPoolExecutor(1) as executor:
        for value in range(2, 12):
            with torch._C.DisableTorchFunctionSubclass():
                storages.append(StorageWeakRef(model.module.weight.untyped_storage()))
                if value == 5:
                    view = model.module.weight.detach()  # As autograd saves a transposed weight.
            table.assign(None, [value])
            executor.submit(model.pull_parameters).result()
            assert model.module.weight.item() == value
    assert view.item() == 4
    assert not any(storage.expired() for storage in storages)
    assert len(set(storages)) == 3


@pytest.mark.parametrize("make_alias", [lambda p: p.data, lambda p: p.detach(), lambda p: p.data[1:, 0]])
def test_alias_of_a_parameter_follows_other_workers(cluster, client, name, make_alias):
    layer = torch.nn.Embedding.from_pretrained(torch.zeros(2, 1), freeze=False)
    model = Dense(layer, client=client, name=name, optimizer=chainps.SGD(1))
    model(torch.arange(2)).neg().sum().backward()
    Optimizer(model).step()
    alias = make_alias(layer.weight)
    with cluster.connect() as other_client:
        other_client.get_table(f"{name}.weight").push(None, [[-1], [-5]])
    assert model(torch.tensor(1)).item() == alias.flatten()[-1].item() == 6
    alias.mul_(2)
    assert client.get_table(f"{name}.weight").pull()[1].item() == 12

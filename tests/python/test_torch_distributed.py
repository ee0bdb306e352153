"""Compares chainps.torch with torch.nn under DistributedDataParallel. Two processes run every test."""

import contextlib
import copy
import datetime
import functools
import importlib
import multiprocessing
import os
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from unittest import mock

import pytest
import torch
from torch import distributed, nn
from torch.distributed.device_mesh import init_device_mesh
from torch.nn.parallel import DistributedDataParallel
from torch.testing import assert_close
from torch.utils.checkpoint import checkpoint

pytest.importorskip("torch", minversion="2.6")

import chainps
from chainps.torch import Dense, Embedding, Optimizer, overwrite_server_rows, resume

RANK_COUNT, ID_COUNT, DIM = 2, 16, 4
ALL_IDS = torch.arange(ID_COUNT)


def join_process_group(store_file, rank):
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    torch.set_num_threads(1)
    distributed.init_process_group("gloo", f"file://{store_file}", datetime.timedelta(seconds=60), RANK_COUNT, rank)


def run_rank(function, cluster_file, *arguments):
    torch.manual_seed(0)
    with chainps.connect(cluster_file) as client:
        return function(client, distributed.get_rank(), *arguments)


@pytest.fixture(scope="module")
def run_ranks(cluster, tmp_path_factory):
    store_file, context = tmp_path_factory.mktemp("ranks") / "store", multiprocessing.get_context("spawn")
    executors = [ProcessPoolExecutor(1, context, join_process_group, (store_file, rank)) for rank in range(RANK_COUNT)]

    def run_function(function, *arguments):
        futures = [executor.submit(run_rank, function, cluster.cluster_file, *arguments) for executor in executors]
        return [future.result() for future in futures]

    yield run_function
    for executor in executors:
        executor.shutdown()


class Model(nn.Module):
    def __init__(self, items, rare_items, hidden, tower):
        super().__init__()
        self.items, self.rare_items, self.hidden, self.tower = items, rare_items, hidden, tower

    def forward(self, ids, has_rare_items=True):
        rows = self.items(ids) + (self.rare_items(ids) if has_rare_items else 0)
        return {"scores": self.tower(self.hidden(rows))}


def build_models(client, name, rule, hidden, tower):
    local = Model(nn.Embedding(ID_COUNT, DIM), nn.Embedding(ID_COUNT, DIM), hidden, tower)
    remote, options = copy.deepcopy(local), {"client": client, "optimizer": rule}
    remote.items = Embedding.from_pretrained(remote.items.weight, False, name=name, **options)
    remote.rare_items = Embedding.from_pretrained(remote.rare_items.weight, False, name=f"{name} rare", **options)
    if list(hidden.parameters()):
        remote.hidden = Dense(remote.hidden, name=name, **options)
    return remote, local


def train_step(model, wrapper, optimizers, scaler, ids, rank, step):
    """Accumulates three batches. Only rank 1 uses `rare_items`, and its gradient of that table alone overflows once."""
    model.zero_grad()
    if (rank, step) == (1, 1):
        scaler.scale(getattr(model, "module", model).rare_items(ids).sum() * 1e38).backward()
    with wrapper.no_sync():
        scaler.scale(model(ids[0], rank == 1)["scores"].square().mean()).backward()
    for batch in ids[1:]:
        scaler.scale(model(batch, rank == 1)["scores"].square().mean()).backward()
    for optimizer in optimizers:
        scaler.unscale_(optimizer)
    squared_norm = sum(parameter.grad.pow(2).sum() for parameter in model.parameters())
    norm = nn.utils.clip_grad_norm_(model.parameters(), 0.1)
    for optimizer in optimizers:
        scaler.step(optimizer)
    scale = scaler.get_scale()
    scaler.update()
    return scaler.get_scale(), torch.stack(
        [norm, squared_norm]
    ) if scaler.get_scale() == scale else None  # Unless skipped.


def compare_wrapped_models(client, rank, name, has_tower):
    rule = chainps.Adagrad(0.1, initial_accumulator_value=0.01)
    tower = nn.Linear(DIM, 1) if has_tower else nn.Identity()
    results = []
    for model in build_models(client, name, rule, nn.Linear(DIM, DIM), tower):
        wrapper, scaler = DistributedDataParallel(model, find_unused_parameters=True), torch.amp.GradScaler("cpu")
        optimizers = [torch.optim.Adagrad(model.parameters(), lr=0.1, initial_accumulator_value=0.01)]
        optimizers += [Optimizer(wrapper)] if isinstance(model.items, Embedding) else []
        torch.manual_seed(rank)
        history = []
        for step, ids in enumerate(torch.randint(ID_COUNT, (5, 3, 4))):
            history.append(train_step(wrapper, wrapper, optimizers, scaler, ids, rank, step))
            for parameter in model.parameters():
                parameter.data.mul_(0.9)
        results.append((history, model(ALL_IDS)))
    assert_close(*results)
    assert client.last_step == 5
    return results[0][1]["scores"].tolist()


@pytest.mark.parametrize("has_tower", [True, False])
def test_wrapped_model_matches_torch(run_ranks, name, has_tower):
    first_scores, second_scores = run_ranks(compare_wrapped_models, name, has_tower)
    assert first_scores == second_scores


def compare_wrapped_tower(client, rank, name):
    remote, local = build_models(client, name, chainps.SGD(0.5), nn.Identity(), nn.Linear(DIM, 1))
    remote.tower = DistributedDataParallel(remote.tower)
    local = DistributedDataParallel(local, find_unused_parameters=True)
    runs = [
        (remote, remote.tower, [torch.optim.SGD(remote.parameters(), 0.5), Optimizer(remote)]),
        (local, local, [torch.optim.SGD(local.parameters(), 0.5)]),
    ]
    runs = [(*run, torch.amp.GradScaler("cpu")) for run in runs]
    for step, ids in enumerate(torch.randint(ID_COUNT, (RANK_COUNT, 5, 3, 4))[rank]):
        assert_close(*(train_step(*run, ids, rank, step) for run in runs))
        for model in (remote, local.module):
            model.items.weight.data.mul_(0.9)
    distributed.barrier()
    client.sync()
    with torch.no_grad():
        assert_close(remote(ALL_IDS), local(ALL_IDS))
        return copy.deepcopy(remote.tower)(torch.eye(DIM)).tolist()


def test_wrapped_tower_matches_torch_and_keeps_its_replicas_identical(run_ranks, name):
    first_outputs, second_outputs = run_ranks(compare_wrapped_tower, name)
    assert first_outputs == second_outputs


def compare_wrapper_options(client, rank, name, options, is_compiled):
    results = []
    for model in build_models(client, name, chainps.SGD(0.1), nn.BatchNorm1d(DIM), nn.Linear(DIM, 1)):
        wrapper = DistributedDataParallel(model, **options)
        wrapper = torch.compile(wrapper, backend="aot_eager") if is_compiled else wrapper
        optimizers = [torch.optim.SGD(model.parameters(), 0.1)]
        optimizers += [Optimizer(model)] if isinstance(model.items, Embedding) else []
        torch.manual_seed(rank)
        for ids in torch.randint(ID_COUNT, (4, 8)):
            wrapper(ids)["scores"].square().mean().backward()
            for optimizer in optimizers:
                optimizer.step()
                optimizer.zero_grad(set_to_none=False)
        results.append(wrapper.eval()(ALL_IDS))
    assert_close(*results)


@pytest.mark.parametrize(
    ("options", "is_compiled"),
    [({"static_graph": True}, False), ({"gradient_as_bucket_view": True}, False), ({}, True)],
)
def test_wrapper_options_match_torch(run_ranks, name, options, is_compiled):
    run_ranks(compare_wrapper_options, name, options, is_compiled)


def compare_running_means(client, rank, name):
    model = Dense(nn.BatchNorm1d(DIM), client=client, name=name, optimizer=chainps.SGD(0.1))
    wrapper, optimizer = DistributedDataParallel(nn.Sequential(model, nn.Linear(DIM, 1))), Optimizer(model)
    # After the wrapper's broadcast of the buffers, rank 1 waits until rank 0 has finished its forward pass.
    register_hook = model.register_forward_hook if rank == 0 else model.register_forward_pre_hook
    register_hook(lambda *_: distributed.barrier())
    local = nn.BatchNorm1d(DIM)
    for inputs in torch.randn(3, RANK_COUNT, 8, DIM):
        local(inputs[0])
        wrapper(inputs[rank]).sum().backward()
        optimizer.step()
        optimizer.zero_grad()
    assert_close(model.state_dict()["module.running_mean"], local.running_mean)


def test_slower_rank_does_not_overwrite_the_buffers_with_their_broadcast(run_ranks, name):
    run_ranks(compare_running_means, name)


def train_uneven_inputs(client, rank, name):
    embedding = Embedding(None, 1, client=client, name=name, optimizer=chainps.SGD(1), initializer=chainps.Zeros())
    tower, optimizer = DistributedDataParallel(nn.Linear(1, 1)), Optimizer(embedding)
    nn.init.constant_(tower.module.weight, -RANK_COUNT)
    with tower.join():
        for _ in range(2 + 3 * rank):
            optimizer.zero_grad()
            tower(embedding([0])).sum().backward()
            optimizer.step()
    with pytest.raises(chainps.UnsupportedOperationError, match="wrap only the local layers"):
        DistributedDataParallel(nn.Sequential(embedding, nn.Linear(1, 1))).join()
    client.sync()
    return embedding([0]).item()


def test_wrapped_tower_joins_uneven_inputs(run_ranks, name):
    assert run_ranks(train_uneven_inputs, name) == [7, 7]


def initialize_differently(client, rank, name):
    embedding = Embedding(ID_COUNT, DIM, client=client, name=name)
    nn.init.constant_(embedding.weight, rank + 1)
    return DistributedDataParallel(embedding)(ALL_IDS).unique().tolist()


def test_wrapped_model_starts_from_the_values_of_rank_0(run_ranks, name):
    assert run_ranks(initialize_differently, name) == [[1], [1]]


def call_collectives(client, rank, name):
    embedding = Embedding(ID_COUNT, DIM, client=client, name=name)
    nn.init.constant_(embedding.weight, rank + 1)
    time.sleep(0.2 * rank)  # Without an order, the earlier rank's initialization would take precedence.
    distributed.broadcast(embedding.weight.data, 1)
    embedding(ALL_IDS).sum().backward()
    with pytest.raises(chainps.UnsupportedOperationError, match="DistributedDataParallel"):
        distributed.all_reduce(embedding.weight.grad)
    return embedding(ALL_IDS).unique().tolist()


def test_weight_is_broadcast_and_reducing_its_gradient_is_refused(run_ranks, name):
    assert run_ranks(call_collectives, name) == [[2], [2]]


def load_rows_repeatedly(client, rank, name):
    embedding = Embedding(ID_COUNT, DIM, client=client, name=name, optimizer=chainps.Adagrad())
    wrapper = DistributedDataParallel(embedding)
    Optimizer(wrapper).step(lambda: wrapper(ALL_IDS).sum().backward())
    for value in range(100):
        time.sleep(rank * value * 2e-5)  # Varies the interleaving of the ranks' requests.
        embedding.load_state_dict({"weight": torch.full((ID_COUNT, DIM), value)})
        distributed.barrier()
    return embedding.table.pull_optimizer_state(ALL_IDS).min()


def test_simultaneous_loads_keep_the_optimizer_state(run_ranks, name):
    assert run_ranks(load_rows_repeatedly, name) == [1, 1]


def build_counters(client, name, row_count=1, initial_value=0):
    options = {"optimizer": chainps.SGD(1), "initializer": chainps.Constant(initial_value)}
    return Embedding(row_count, 1, client=client, name=name, **options)


def read_rows_of_all_ranks(table, ids):
    table.client.flush()
    distributed.barrier()
    return table.pull(ids).ravel().tolist()


def take_unusual_step(client, rank, name, form):
    embedding, tower, ids = build_counters(client, name), nn.Linear(1, 1), torch.tensor([0])
    nn.init.constant_(tower.weight, -1)
    wrapper = DistributedDataParallel(nn.Sequential(embedding, tower) if form == "model forward" else tower)
    if form == "model forward":
        wrapper.forward(ids).sum().backward()
    elif form == "tower forward":
        wrapper.forward(embedding(ids)).sum().backward()
    elif form == "reentrant checkpoint":
        checkpoint(wrapper, embedding(ids), use_reentrant=True).sum().backward()
    else:
        inputs = (vectors := embedding(ids)).detach().requires_grad_()
        wrapper(inputs).sum().backward()
        vectors.backward(inputs.grad)
    Optimizer(embedding).step()
    return read_rows_of_all_ranks(embedding.table, ids)


@pytest.mark.parametrize("form", ["model forward", "tower forward", "reentrant checkpoint", "two parts"])
def test_every_form_of_a_backward_pass_averages_the_row_gradients(run_ranks, name, form):
    assert run_ranks(take_unusual_step, name, form) == [[1], [1]]


def halve_weight_in_turn(client, rank, name, is_dense, is_loaded):
    layer = build_counters(client, name, initial_value=7)
    if is_dense:
        layer = nn.Embedding.from_pretrained(torch.full((1, 1), 7.0), freeze=False)
    module = Dense(layer, client=client, name=name, optimizer=chainps.SGD(1)) if is_dense else layer
    if is_loaded:
        layer.load_state_dict({"weight": torch.full((1, 1), 8.0)})
    else:
        tower = DistributedDataParallel(nn.Linear(1, 1))
        nn.init.constant_(tower.module.weight, -1)
        tower(module(torch.tensor([0]))).sum().backward()
        Optimizer(module).step()
    for writing_rank in range(RANK_COUNT):
        distributed.barrier()
        if rank == writing_rank:
            layer.weight.data.mul_(0.5)
            client.flush()
    return read_rows_of_all_ranks(layer.weight.table, [0])


@pytest.mark.parametrize(("is_dense", "is_loaded"), [(False, True), (True, True), (True, False)])
def test_equal_writes_of_the_ranks_are_applied_once(run_ranks, name, is_dense, is_loaded):
    assert run_ranks(halve_weight_in_turn, name, is_dense, is_loaded) == [[4], [4]]


def reduce_weight(client, rank, name):
    with pytest.raises(chainps.UnsupportedOperationError, match="already share"):
        distributed.all_reduce(build_counters(client, name).weight.data)


def test_reducing_a_weight_is_refused(run_ranks, name):
    run_ranks(reduce_weight, name)


class TwoEmbeddings(nn.ModuleList):
    def forward(self, ids):
        return -RANK_COUNT * (self[0](ids) + self[1](ids)).sum()


def train_with_padding(anonymous_client, rank, name, wraps_whole_model):
    with chainps.connect(anonymous_client.cluster_file, f"{name} {rank}") as client:
        rows, tower = build_counters(client, name, 3), nn.Embedding.from_pretrained(torch.zeros(3, 1), freeze=False)
        model = TwoEmbeddings([rows, tower if wraps_whole_model else DistributedDataParallel(tower)])
        model = DistributedDataParallel(model) if wraps_whole_model else model
        optimizers = [Optimizer(rows), torch.optim.SGD(tower.parameters(), 1)]
        for batch in resume(client, {}).iterate_batches(range(3)):
            model.zero_grad()
            model(torch.tensor([batch])).backward()
            for optimizer in optimizers:
                optimizer.step()
        return read_rows_of_all_ranks(rows.table, range(3)) + tower.weight.flatten().tolist()


@pytest.mark.parametrize("wraps_whole_model", [False, True])
def test_padding_batch_adds_no_gradient(run_ranks, name, wraps_whole_model):
    assert run_ranks(train_with_padding, name, wraps_whole_model) == [[1] * 6] * RANK_COUNT


def resume_sharded_layer(anonymous_client, rank, name):
    tensors = importlib.import_module("torch.distributed.tensor")
    layer, mesh = nn.Linear(2, 2), init_device_mesh("cpu", (RANK_COUNT,))
    layer.weight = nn.Parameter(tensors.distribute_tensor(layer.weight.detach(), mesh, [tensors.Shard(0)]))
    with (
        chainps.connect(anonymous_client.cluster_file, f"{name} {rank}") as client,
        pytest.raises(chainps.UnsupportedOperationError, match="DistributedDataParallel instead"),
    ):
        resume(client, {"tower": layer})


def test_job_refuses_sharded_layers(run_ranks, name):
    run_ranks(resume_sharded_layer, name)


def train_during_a_swap(client, rank, name):
    """Rank 0 evaluates other weights, while rank 1 has begun its next forward pass."""
    layer = nn.Embedding.from_pretrained(torch.zeros(1, 1), freeze=False)
    model, ids = Dense(layer, client=client, name=name, optimizer=chainps.SGD(1)), torch.tensor([0])
    wrapper = DistributedDataParallel(model)
    wrapper(ids).neg().sum().backward()
    Optimizer(model).step()
    with overwrite_server_rows():
        layer.weight.data.fill_(7)
    values = [model(ids).item()]
    for restoring_rank in (1, 0):
        distributed.barrier()
        if rank == restoring_rank:
            with overwrite_server_rows():
                layer.weight.data.fill_(1)
            values.append(model(ids).item())
    return values


def test_rank_does_not_read_the_swapped_weights_of_another(run_ranks, name):
    assert run_ranks(train_during_a_swap, name) == [[7, 1]] * RANK_COUNT


def push_restored_gradient(client, rank, name, wraps_whole_model):
    embedding, other_embedding = build_counters(client, name), build_counters(client, f"{name} other")
    nn.init.constant_((tower := nn.Linear(1, 1)).weight, -1)
    model = nn.Sequential(embedding, tower if wraps_whole_model else DistributedDataParallel(tower))
    model = DistributedDataParallel(model) if wraps_whole_model else model
    model(torch.tensor([0])).sum().backward()
    gradient = torch.tensor(embedding.weight.grad.tolist())
    model.zero_grad()
    embedding.weight.grad = gradient.view(1, 1)
    Optimizer(embedding).step()
    Optimizer(other_embedding).step(lambda: other_embedding([0]).neg().sum().backward())
    return [read_rows_of_all_ranks(module.table, [0]) for module in (embedding, other_embedding)]


@pytest.mark.parametrize("wraps_whole_model", [False, True])
def test_restored_gradient_counts_once_and_an_unrelated_one_per_rank(run_ranks, name, wraps_whole_model):
    assert run_ranks(push_restored_gradient, name, wraps_whole_model) == [[[1], [RANK_COUNT]]] * RANK_COUNT


def read_before_step(client, rank, name):
    wrapper = DistributedDataParallel(embedding := build_counters(client, name))
    wrapper(torch.tensor([0])).neg().sum().backward()
    time.sleep(0.3 * rank)  # Lets rank 0 reach its step first.
    value = embedding.weight.item()
    Optimizer(embedding).step()
    return value, embedding.weight.item()


def test_slower_rank_reads_the_old_values_until_its_step(run_ranks, name):
    assert run_ranks(read_before_step, name) == [(0, 1)] * RANK_COUNT


def write_after_prefetch(client, rank, name):
    wrapper, ids = DistributedDataParallel(embedding := build_counters(client, name)), torch.tensor([0])
    Optimizer(embedding).step(lambda: wrapper(ids).sum().backward())
    embedding.prefetch(ids)
    with overwrite_server_rows():
        embedding.weight.data.fill_(7)
    return embedding(ids).item()


def test_write_invalidates_the_prefetch_of_every_rank(run_ranks, name):
    assert run_ranks(write_after_prefetch, name) == [7] * RANK_COUNT


def iterate_different_batches(anonymous_client, rank, name, option):
    options = {"dataset": range(8), "shuffle": True, option: range(8 + rank) if option == "dataset" else 1 + rank}
    with chainps.connect(anonymous_client.cluster_file, f"{name} {rank}") as client:
        with pytest.raises(chainps.InvalidArgumentError, match="equal on all ranks"):
            next(resume(client, {}).iterate_batches(**options))
        assert resume(client, {}).is_new


@pytest.mark.parametrize("option", ["seed", "batch_size", "epoch", "dataset"])
def test_job_refuses_ranks_with_different_batches(run_ranks, name, option):
    run_ranks(iterate_different_batches, name, option)


def read_training_of_other_rank(client, rank, name, is_dense):
    layer = module = build_counters(client, name)
    if is_dense:
        module = Dense(layer := nn.Embedding(1, 1), client=client, name=f"{name} dense", optimizer=chainps.SGD(1))
    layer.load_state_dict({"weight": torch.ones(1, 1)})
    distributed.barrier()
    if rank == 1:
        Optimizer(module).step(lambda: module(torch.tensor([0])).neg().sum().backward())
    distributed.barrier()
    client.sync()
    values = [layer.weight.item(), *(entry.item() for entry in module.state_dict().values())]
    distributed.barrier()
    return values


@pytest.mark.parametrize("is_dense", [False, True])
def test_rank_that_has_loaded_a_state_reads_the_training_of_others(run_ranks, name, is_dense):
    assert run_ranks(read_training_of_other_rank, name, is_dense) == [[2, 2]] * RANK_COUNT


def read_dense_after_sync(client, rank, name):
    layer, ids = nn.Embedding.from_pretrained(torch.zeros(1, 1), freeze=False), torch.tensor([0])
    wrapper = DistributedDataParallel(model := Dense(layer, client=client, name=name, optimizer=chainps.SGD(1)))
    Optimizer(model).step(lambda: wrapper(ids).neg().sum().backward())
    values = []
    for read_value in (lambda: model.state_dict()["module.weight"], lambda: client.sync() or model(ids)):
        if rank == 0:
            layer.weight.table.push(None, [[-1]])
            client.flush()
        distributed.barrier()
        values.append(read_value().item())
        model.zero_grad()
        Optimizer(model).step(lambda: wrapper(ids).mul(0).sum().backward())
    return values


def test_every_rank_pulls_a_dense_on_request(run_ranks, name):
    assert run_ranks(read_dense_after_sync, name) == [[2, 3]] * RANK_COUNT


def decay_before_each_batch(anonymous_client, rank, name):
    for batch_count in (2, 4):
        with chainps.connect(anonymous_client.cluster_file, f"{name} {rank}") as client:
            wrapper = DistributedDataParallel(embedding := build_counters(client, name, initial_value=8))
            for _ in resume(client, {}).iterate_batches(range(batch_count)):
                wrapper.zero_grad()
                embedding.weight.data.mul_(0.5)
                wrapper(torch.tensor([0])).neg().sum().backward()
                Optimizer(embedding).step()
            values = read_rows_of_all_ranks(embedding.table, [0])
    return values


def test_write_of_all_ranks_is_applied_once_in_the_first_batch_after_a_restart(run_ranks, name):
    assert run_ranks(decay_before_each_batch, name) == [[3.5]] * RANK_COUNT


def pull_before_common_write(client, rank, name, request, is_wrapped):
    """Rank 1 requests its pull when rank 0 has already sent the write that follows."""
    layer, ids = nn.Embedding.from_pretrained(torch.zeros(1, 1), freeze=False), torch.tensor([0])
    model = Dense(layer, client=client, name=name, optimizer=chainps.SGD(1))
    tower = nn.Linear(1, 1, bias=False)
    nn.init.ones_(tower.weight)
    wrapper = DistributedDataParallel(model) if is_wrapped else nn.Sequential(model, DistributedDataParallel(tower))
    values = []
    for has_write in (True, True, False):
        model.zero_grad()
        Optimizer(model).step(lambda: wrapper(ids).mul(-8).sum().backward())
        if rank == 0 and not has_write:
            layer.weight.table.push(None, [[-100]])
            client.flush()
        if rank == 1:
            distributed.barrier()
        getattr(client if request == "sync" else model, request)()
        values.append(layer.weight.item())
        if has_write:
            layer.weight.data.mul_(0.5)
        if rank == 0:
            distributed.barrier()
        values.append(model(ids).item())
    return values


@pytest.mark.parametrize("is_wrapped", [False, True])
@pytest.mark.parametrize("pull_request", ["sync", "state_dict"])
def test_requested_pull_omits_a_dense_write_that_the_rank_has_yet_to_make(run_ranks, name, pull_request, is_wrapped):
    values = run_ranks(pull_before_common_write, name, pull_request, is_wrapped)
    assert values == [[8, 4, 12, 6, 114, 114]] * RANK_COUNT


def compute_norms_of_shared_ids(client, rank, name, is_penalized):
    """Returns the norms of chainps.torch and of torch.nn. With `is_penalized`, rank 0's gradient has every row."""
    remote, local = build_models(client, name, chainps.SGD(1), nn.Linear(DIM, DIM), nn.Linear(DIM, 1))
    remote.tower = DistributedDataParallel(remote.tower)
    norms = []
    for model, wrapper in ((remote, remote), (local, DistributedDataParallel(local))):
        penalty = model.items.weight.square().sum() if is_penalized and rank == 0 else 0
        (wrapper(torch.tensor([5 + rank, 3, 1, 3][: 4 - rank]))["scores"].sum() + penalty).backward()
        norms.append([p.grad.norm(order).item() for p in model.parameters() for order in (1, 2, torch.inf)])
        norms[-1].append(nn.utils.clip_grad_norm_(model.parameters(), 1).item())
    return norms


@pytest.mark.parametrize("is_penalized", [False, True])
def test_clipping_norm_of_shared_ids_is_that_of_the_average_gradient(run_ranks, name, is_penalized):
    (norms, expected_norms), (other_norms, _) = run_ranks(compute_norms_of_shared_ids, name, is_penalized)
    assert other_norms == norms == pytest.approx(expected_norms, rel=1e-5)


def repeat_dense_write(anonymous_client, rank, name):
    """The first attempt ends after the write of its second batch. Returns the outputs of the last batch."""
    for stop_index in (1, None):
        with chainps.connect(anonymous_client.cluster_file, f"{name} {rank}") as client:
            layer = nn.Embedding.from_pretrained(torch.zeros(1, 1), freeze=False)
            wrapper = DistributedDataParallel(Dense(layer, client=client, name=name, optimizer=chainps.SGD(1)))
            for batch in resume(client, {}).iterate_batches(range(3 * RANK_COUNT)):
                wrapper.zero_grad()
                (output := wrapper(torch.tensor([0]))).mul(-8).sum().backward()
                Optimizer(wrapper).step()
                layer.weight.data.mul_(0.5)
                if batch // RANK_COUNT == stop_index:
                    break
        distributed.barrier()
    return output.item()


def test_skipped_dense_write_is_not_applied_to_the_replica_of_another_rank(run_ranks, name):
    assert run_ranks(repeat_dense_write, name) == [6] * RANK_COUNT


def repeat_writes_before_the_push(anonymous_client, rank, name, is_wrapped):
    """The first attempt ends between two writes to a Dense, which follow one to an embedding."""
    for stop_index in (1, None):
        with chainps.connect(anonymous_client.cluster_file, f"{name} {rank}") as client:
            layer = nn.Embedding.from_pretrained(torch.zeros(1, 1), freeze=False)
            model = Dense(layer, client=client, name=name, optimizer=chainps.SGD(1))
            embedding, tower = build_counters(client, name), nn.Linear(1, 1, bias=False)
            nn.init.ones_(tower.weight)
            wrapper = DistributedDataParallel(model if is_wrapped else tower)
            for batch in resume(client, {}).iterate_batches(range(2 * RANK_COUNT)):
                model.zero_grad()
                embedding.weight.data.add_(1)
                layer.weight.data.add_(8)
                if batch // RANK_COUNT == stop_index:
                    break
                layer.weight.data.mul_(0.5)
                output = wrapper(torch.tensor([0]) if is_wrapped else model(torch.tensor([0])))
                output.mul(-2).sum().backward()
                Optimizer(model).step()
        distributed.barrier()
    return output.item()


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_every_rank_skips_the_same_dense_writes_of_an_interrupted_batch(run_ranks, name, is_wrapped):
    assert run_ranks(repeat_writes_before_the_push, name, is_wrapped) == [7] * RANK_COUNT


def average_into_frozen_modules(anonymous_client, rank, name):
    """Returns the outputs of two frozen modules, and of an evaluator of a third that is trained and written to."""
    for stop_index in (1, None):
        with chainps.connect(anonymous_client.cluster_file, f"{name} {rank}") as client:
            layers = [nn.Embedding.from_pretrained(torch.zeros(1, 1), freeze=index == 0) for index in range(3)]
            frozen_dense, model, evaluator = (
                Dense(layer, client=client, name=f"{name} {index > 0}", optimizer=chainps.SGD(1))
                for index, layer in enumerate(layers)
            )
            frozen_embedding, wrapper = (
                build_counters(client, name).requires_grad_(False),
                DistributedDataParallel(model),
            )
            for batch in resume(client, {}).iterate_batches(range(3 * RANK_COUNT)):
                model.zero_grad()
                wrapper(torch.tensor([0])).neg().sum().backward()
                Optimizer(model).step()
                for layer in (*layers[:2], frozen_embedding):
                    layer.weight.data.add_(10)
                if batch // RANK_COUNT == stop_index:
                    break
            distributed.barrier()
            outputs = [module(torch.tensor([0])).item() for module in (frozen_dense, frozen_embedding, evaluator)]
            distributed.barrier()
    return outputs


def test_equal_writes_of_the_ranks_to_frozen_modules_are_applied_once(run_ranks, name):
    assert run_ranks(average_into_frozen_modules, name) == [[30, 30, 33]] * RANK_COUNT


def write_after_load_and_evaluation(client, rank, name, is_dense, is_wrapped):
    """Halves a loaded weight before the first backward pass, and adds 1 to a frozen one after each of two steps."""
    layers = [nn.Embedding(1, 1) if is_dense else build_counters(client, f"{name} {index}") for index in range(2)]
    model, average = (
        Dense(layer, client=client, name=f"{name} {index}", optimizer=chainps.SGD(1)) if is_dense else layer
        for index, layer in enumerate(layers)
    )
    average.requires_grad_(False)
    for layer in layers:
        layer.load_state_dict({"weight": torch.full((1, 1), 8.0)})
    nn.init.ones_((tower := nn.Linear(1, 1, bias=False)).weight)
    wrapper = DistributedDataParallel(model) if is_wrapped else nn.Sequential(model, DistributedDataParallel(tower))
    model(ids := torch.tensor([0]))
    distributed.barrier()
    time.sleep(0.2 * rank)  # Rank 1 reads the result of rank 0, unless the write orders them.
    with overwrite_server_rows():
        layers[0].weight.data.mul_(0.5)
    client.flush()
    distributed.barrier()
    for _ in range(2):
        model.zero_grad()
        wrapper(ids).neg().sum().backward()
        Optimizer(model).step()
        time.sleep(0.2 * rank)
        layers[1].weight.add_(1)
    return [read_rows_of_all_ranks(layer.weight.table, [0]) for layer in layers]


@pytest.mark.parametrize("is_dense", [False, True])
@pytest.mark.parametrize("is_wrapped", [False, True])
def test_equal_writes_to_loaded_and_frozen_modules_are_applied_once(run_ranks, name, is_dense, is_wrapped):
    assert run_ranks(write_after_load_and_evaluation, name, is_dense, is_wrapped) == [[[6], [10]]] * RANK_COUNT


def average_on_first_rank(anonymous_client, rank, name):
    with chainps.connect(anonymous_client.cluster_file, f"{name} {rank}") as client:
        wrapper = DistributedDataParallel(build_counters(client, name))
        average = build_counters(client, f"{name} average").requires_grad_(False) if rank == 0 else None
        for _ in resume(client, {}).iterate_batches(range(2 * RANK_COUNT)):
            Optimizer(wrapper).step(lambda: wrapper(torch.tensor([0])).sum().backward())
            if average is not None:
                average.weight.add_(1)
        return read_rows_of_all_ranks(client.get_table(f"{name} average"), [0])


def test_write_to_a_module_that_only_one_rank_has_waits_for_no_other(run_ranks, name):
    assert run_ranks(average_on_first_rank, name) == [[2]] * RANK_COUNT


class LossKeepingLayer(nn.Linear):
    def forward(self, inputs):
        self.loss = super().forward(inputs).neg().sum()


def step_without_output_tensor(client, rank, name, is_wrapped):
    embedding, tower, ids = build_counters(client, name), LossKeepingLayer(1, 1), torch.tensor([0])
    nn.init.ones_(tower.weight)
    wrapper = DistributedDataParallel(nn.Sequential(embedding, tower) if is_wrapped else tower)
    wrapper(ids if is_wrapped else embedding(ids))
    tower.loss.backward()
    Optimizer(embedding).step()
    return read_rows_of_all_ranks(embedding.table, [0])


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_backward_pass_that_bypasses_the_outputs_averages_the_row_gradients(run_ranks, name, is_wrapped):
    assert run_ranks(step_without_output_tensor, name, is_wrapped) == [[1]] * RANK_COUNT


class CheckpointedLayer(nn.Linear):
    def forward(self, inputs):
        function = super().forward
        for _ in range(self.checkpoint_depth):
            function = functools.partial(checkpoint, function, use_reentrant=True)
        self.loss = function(inputs).neg().sum()


def step_through_reentrant_checkpoints(client, rank, name, is_wrapped, checkpoint_depth):
    embedding, tower = build_counters(client, name, RANK_COUNT), CheckpointedLayer(1, 1)
    tower.checkpoint_depth = checkpoint_depth
    nn.init.ones_(tower.weight)
    model = nn.Sequential(embedding, tower if is_wrapped else DistributedDataParallel(tower))
    model = DistributedDataParallel(model) if is_wrapped else model
    for _ in range(2):
        model.zero_grad()
        model(torch.tensor([rank]))
        tower.loss.backward()
        norm = embedding.weight.grad.norm(torch.inf).item()
        Optimizer(embedding).step()
    return norm, read_rows_of_all_ranks(embedding.table, [0, 1])


@pytest.mark.parametrize("checkpoint_depth", [1, 2])
@pytest.mark.parametrize("is_wrapped", [False, True])
def test_gradients_are_averaged_after_the_outermost_backward_pass(run_ranks, name, is_wrapped, checkpoint_depth):
    assert run_ranks(step_through_reentrant_checkpoints, name, is_wrapped, checkpoint_depth) == [(0.5, [1, 1])] * 2


def compute_norm_beside_evaluator(client, rank, name, is_used_by_first_rank):
    embedding, tower = build_counters(client, name), nn.Linear(1, 1, bias=False)
    nn.init.ones_(tower.weight)
    wrapper, optimizer = DistributedDataParallel(tower), Optimizer(embedding)
    _evaluator = Embedding.from_table(embedding.table) if rank == 0 else None
    wrapper(embedding(torch.tensor([0])) if rank == 1 or is_used_by_first_rank else torch.ones(1, 1)).sum().backward()
    norm = nn.utils.clip_grad_norm_(embedding.parameters(), 10).item()
    optimizer.step()
    return norm


@pytest.mark.parametrize(("is_used_by_first_rank", "expected_norm"), [(True, 1), (False, 0.5)])
def test_evaluator_on_one_rank_does_not_change_the_norm(run_ranks, name, is_used_by_first_rank, expected_norm):
    assert run_ranks(compute_norm_beside_evaluator, name, is_used_by_first_rank) == [expected_norm] * RANK_COUNT


def write_row_of_rank(client, rank, name, make_index):
    wrapper = DistributedDataParallel(build_counters(client, name))
    frozen = Embedding(RANK_COUNT, 1, client=client, name=f"{name} frozen", initializer=chainps.Zeros())
    frozen.requires_grad_(False)
    Optimizer(wrapper).step(lambda: wrapper(torch.tensor([0])).sum().backward())
    with pytest.raises(chainps.UnsupportedOperationError, match=r"Table\.assign"):
        frozen.weight[make_index(rank)] = 1
    frozen.weight[make_index(1)] = 2
    return read_rows_of_all_ranks(frozen.table, [0, 1])


def make_index_tensor(index):
    return torch.tensor([index])


@pytest.mark.parametrize("make_index", [int, make_index_tensor])
def test_writes_of_the_ranks_to_different_rows_are_refused(run_ranks, name, make_index):
    assert run_ranks(write_row_of_rank, name, make_index) == [[0, 2]] * RANK_COUNT


RANK_WRITES = {
    "mask": lambda weight, rank: weight.__setitem__(torch.arange(2) == rank, 2),
    "masked_fill_": lambda weight, rank: weight.masked_fill_(torch.arange(2).view(2, 1) == rank, 2),
    "fill_": lambda weight, rank: weight[1].fill_(1 + rank),
    "index_add_": lambda weight, rank: weight.index_add_(0, torch.tensor([1]), torch.tensor([[1.0 + rank]])),
    "alpha": lambda weight, rank: weight.add_(torch.tensor([[0.0], [1.0]]), alpha=1 + rank),
    "operator": lambda weight, rank: weight[1].add_(2) if rank else weight[1].sub_(2),
}


def write_values_of_rank(client, rank, name, write_name):
    embedding = build_counters(client, name, 2)
    wrapper = DistributedDataParallel(embedding)
    wrapper(torch.tensor([0])).sum().backward()
    with pytest.raises(chainps.UnsupportedOperationError, match=r"Table\.assign"):
        RANK_WRITES[write_name](embedding.weight.data, rank)
    RANK_WRITES[write_name](embedding.weight.data, 1)
    return read_rows_of_all_ranks(embedding.table, [0, 1])


@pytest.mark.parametrize("write_name", RANK_WRITES)
def test_different_writes_of_the_ranks_to_the_same_rows_are_refused(run_ranks, name, write_name):
    assert run_ranks(write_values_of_rank, name, write_name) == [[0, 2]] * RANK_COUNT


def assign_function_of_weight(client, rank, name, has_worker_id):
    (unpushed_model := build_counters(client, f"{name} unpushed"))(torch.tensor([0])).sum().backward()
    with chainps.connect(client.cluster_file, f"{name} {rank}" if has_worker_id else None) as client:
        embedding, tower = build_counters(client, name, RANK_COUNT), nn.Linear(1, 1, bias=False)
        nn.init.ones_(tower.weight)
        wrapper, optimizer = DistributedDataParallel(tower), Optimizer(embedding)
        for _ in range(2):
            optimizer.zero_grad()
            wrapper(embedding(torch.tensor([rank]))).mul(-RANK_COUNT).sum().backward()
            time.sleep(0.3 * rank)
            optimizer.step()
            with overwrite_server_rows():
                embedding.weight.data.copy_(embedding.weight.data * 2)
        assert unpushed_model.weight.grad is not None
        return read_rows_of_all_ranks(embedding.table, [0, 1])


@pytest.mark.parametrize("has_worker_id", [False, True])
def test_read_of_a_weight_after_a_step_has_the_push_of_a_slower_rank(run_ranks, name, has_worker_id):
    assert run_ranks(assign_function_of_weight, name, has_worker_id) == [[6, 6]] * RANK_COUNT


def step_with_expired_timeout(client, rank, name):
    embedding = build_counters(client, name)
    wrapper, optimizer = DistributedDataParallel(embedding), Optimizer(embedding)
    for _ in range(3):
        optimizer.zero_grad()
        wrapper(torch.tensor([0])).neg().sum().backward()
        optimizer.step(timeout=0 if rank == 0 else None)
    return read_rows_of_all_ranks(embedding.table, [0])


def test_timeout_of_one_rank_does_not_leave_the_common_step(run_ranks, name):
    assert run_ranks(step_with_expired_timeout, name) == [[3]] * RANK_COUNT


def write_dense_values_of_rank(client, rank, name, write_kind, is_before_step):
    layer = nn.Embedding.from_pretrained(torch.zeros(1, 1), freeze=False)
    wrapper = DistributedDataParallel(Dense(layer, client=client, name=name, optimizer=chainps.SGD(1)))

    def write_weight():
        if write_kind != "only rank 0" or rank == 0:
            offsets = {"rounded": 10 + 1e-6 * rank, "only rank 1": rank}
            if write_kind != "only rank 1" or rank == 1:
                layer.weight.data.add_(offsets.get(write_kind, 10 + 90 * rank))
        if write_kind == "broadcast":
            distributed.broadcast(layer.weight.data, 0)

    for _ in range(2):
        wrapper.zero_grad()
        try:
            wrapper(torch.tensor([0])).neg().sum().backward()
        except chainps.UnsupportedOperationError as error:
            return str(error)
        if is_before_step:
            write_weight()
        Optimizer(wrapper).step()
        if not is_before_step:
            write_weight()
    client.flush()
    return read_rows_of_all_ranks(wrapper.module.tables["weight"], [0])


@pytest.mark.parametrize("is_before_step", [False, True])
@pytest.mark.parametrize("write_kind", ["different", "only rank 1"])
def test_different_writes_of_the_ranks_to_a_dense_are_refused(run_ranks, name, write_kind, is_before_step):
    for message in run_ranks(write_dense_values_of_rank, name, write_kind, is_before_step):
        assert "rank 1 has written other values" in message


@pytest.mark.parametrize("write_kind", ["rounded", "only rank 0", "broadcast"])
@pytest.mark.parametrize("is_before_step", [False, True])
def test_dense_has_the_writes_of_the_first_rank(run_ranks, name, write_kind, is_before_step):
    assert run_ranks(write_dense_values_of_rank, name, write_kind, is_before_step) == [[22]] * RANK_COUNT


FLAT_NORMS = {
    "cat": lambda gradients: torch.cat([gradient.flatten() for gradient in gradients]).norm(),
    "cat and max": lambda gradients: torch.cat([gradient.detach().reshape(-1) for gradient in gradients]).abs().max(),
    "view": lambda gradients: sum(gradient.view(-1).pow(2).sum() for gradient in gradients).sqrt(),
    "parameters_to_vector": lambda gradients: nn.utils.parameters_to_vector(gradients).norm(1),
}


def compute_flat_norm(client, rank, name, norm_name, wrapped_part):
    local = nn.Sequential(nn.Embedding(ID_COUNT, DIM), nn.Linear(DIM, DIM))
    embedding, tower = (
        Embedding.from_pretrained(local[0].weight, False, client=client, name=name),
        copy.deepcopy(local[1]),
    )
    remote = nn.Sequential(embedding, DistributedDataParallel(tower) if wrapped_part == "tower" else tower)
    models = [DistributedDataParallel(remote) if wrapped_part == "model" else remote, DistributedDataParallel(local)]
    for model in models:
        model(torch.tensor([[0, 0, 1], [5, 5, 1]])[rank]).square().mean().backward()
    gradients = [[parameter.grad for parameter in model.parameters()] for model in models]
    if wrapped_part == "model":
        assert_close(*map(FLAT_NORMS[norm_name], gradients))
        return
    with pytest.raises(chainps.UnsupportedOperationError, match=r"cannot be flattened.*clip_grad_norm_"):
        FLAT_NORMS[norm_name](gradients[0])
    if wrapped_part == "tower":
        assert_close(*(parts[0].pow(2).sum() for parts in gradients))
        assert_close(*(parts[0].abs().max() for parts in gradients))


@pytest.mark.parametrize("norm_name", FLAT_NORMS)
@pytest.mark.parametrize("wrapped_part", ["model", "tower", None])
def test_only_an_averaged_gradient_can_be_flattened(run_ranks, name, norm_name, wrapped_part):
    run_ranks(compute_flat_norm, name, norm_name, wrapped_part)


def sum_local_gradients_with_all_reduce(client, rank, name):
    with chainps.connect(client.cluster_file, f"{name} {rank}") as client:
        counts = nn.ParameterList([torch.zeros(3)])
        for batch in resume(client, {"counts": counts}).iterate_batches(range(3)):
            counts[0][batch].backward()
            client.push({})
        distributed.all_reduce(counts[0].grad)
        return counts[0].grad.tolist()


def test_padding_batch_has_no_gradient_in_the_objects_of_the_job(run_ranks, name):
    assert run_ranks(sum_local_gradients_with_all_reduce, name) == [[1, 1, 1]] * RANK_COUNT


def reshape_in_place(client, rank, name):
    embedding, wrapper = Embedding(ID_COUNT, DIM, client=client, name=name), DistributedDataParallel(nn.Linear(DIM, 1))
    wrapper(embedding(torch.tensor([rank]))).sum().backward()
    gradient = embedding.weight.grad
    for tensor in (gradient, embedding.weight.data):
        with pytest.raises(chainps.UnsupportedOperationError, match=r"use unsqueeze\(\)"):
            tensor.unsqueeze_(0)
        assert (tensor.squeeze_() + 1).shape == tensor.shape


def test_change_of_a_shape_in_place_is_refused(run_ranks, name):
    run_ranks(reshape_in_place, name)


def read_after_a_step_of_one_rank(anonymous_client, rank, name):
    with chainps.connect(anonymous_client.cluster_file, f"{name} {rank}") as client:
        embedding = Embedding(ID_COUNT, DIM, client=client, name=name)
        wrapper = DistributedDataParallel(nn.Linear(DIM, 1))
        wrapper(embedding(torch.tensor([rank]))).sum().backward()
        if rank == 0:
            embedding.weight.clone()  # Opens the auxiliary session with the default timeout.
            Optimizer(embedding).step()
            client._timeout = 0.1
            with pytest.raises(chainps.TimeoutError, match="another rank has not pushed"):
                embedding.weight.clone()
        distributed.barrier()


def test_read_reports_a_rank_that_has_omitted_its_step(run_ranks, name):
    run_ranks(read_after_a_step_of_one_rank, name)


def save_after_a_slower_rank(anonymous_client, rank, name, has_write, is_in_job):
    with chainps.connect(anonymous_client.cluster_file, f"{name} {rank}" if is_in_job else None) as client:
        model, tower = (
            nn.ModuleList(build_counters(client, f"{name} {index}", 2) for index in range(2)),
            nn.Linear(1, 1),
        )
        nn.init.ones_(tower.weight)
        wrapper, ids = DistributedDataParallel(tower), torch.tensor([rank])
        for _ in resume(client, {}).iterate_batches(range(RANK_COUNT)) if is_in_job else [0]:
            wrapper(model[0](ids) + model[1](ids)).mul(-2).sum().backward()
            if has_write:
                model[1].weight.data.add_(10)
            for module in [model] if has_write else model:
                time.sleep(0.3 * (rank != is_in_job))  # In a job, a write advances the step of rank 0.
                Optimizer(module).step()
            values = model[1].state_dict()["weight"][:RANK_COUNT].flatten().tolist()
        distributed.barrier()
    return values


@pytest.mark.parametrize("has_write", [False, True])
@pytest.mark.parametrize("is_in_job", [False, True])
def test_state_has_all_pushes_after_a_write_or_a_second_optimizer(run_ranks, name, has_write, is_in_job):
    assert run_ranks(save_after_a_slower_rank, name, has_write, is_in_job) == [[1 + 10 * has_write] * 2] * RANK_COUNT


def omit_step_without_gradient(client, rank, name):
    modules = [build_counters(client, f"{name} {index}") for index in range(2)]
    optimizers, wrapper = list(map(Optimizer, modules)), DistributedDataParallel(nn.Linear(1, 1))
    wrapper(sum(module(torch.tensor([0])) for module in modules[: 2 - rank])).sum().backward()
    for optimizer in optimizers[: 2 - rank]:
        optimizer.step()
    value = modules[0].state_dict()["weight"].item()
    distributed.barrier()
    return value


def test_read_does_not_wait_for_a_last_step_without_a_gradient(run_ranks, name):
    assert len(set(run_ranks(omit_step_without_gradient, name))) == 1


def omit_first_step_without_gradient(anonymous_client, rank, name):
    with chainps.connect(anonymous_client.cluster_file, f"{name} {rank}") as client:
        rare, common = (build_counters(client, f"{name} {index}") for index in range(2))
        optimizers, wrapper = [Optimizer(rare), Optimizer(common)], DistributedDataParallel(nn.Linear(1, 1))
        wrapper(sum(module(torch.tensor([0])) for module in [rare, common][rank:])).sum().backward()
        for optimizer in optimizers[rank:]:
            optimizer.step()
        distributed.barrier()
        client._timeout = 2
        try:
            return common.state_dict()["weight"].item()
        except chainps.TimeoutError:
            return None
        finally:
            distributed.barrier()


def test_read_does_not_wait_for_a_first_step_without_a_gradient(run_ranks, name):
    values = run_ranks(omit_first_step_without_gradient, name)
    assert None not in values
    assert len(set(values)) == 1


def save_after_an_unshared_push(anonymous_client, rank, name, is_own_push):
    with chainps.connect(anonymous_client.cluster_file, f"{name} {rank}") as client:
        rare, common = (build_counters(client, f"{name} {index}", 2) for index in range(2))
        tower, ids = nn.Linear(1, 1), torch.tensor([rank])
        nn.init.ones_(tower.weight)
        optimizers, wrapper = [Optimizer(rare), Optimizer(common)], DistributedDataParallel(tower)
        values = []
        for _ in range(2):
            nn.ModuleList([rare, common]).zero_grad()
            wrapper(common(ids) + (rare(ids) if rank and not is_own_push else 0)).mul(-2).sum().backward()
            if is_own_push:
                client.push({})
            elif rank == 1:
                optimizers[0].step()
            time.sleep(0.5 * rank)
            optimizers[1].step()
            values.append(common.state_dict()["weight"].flatten().tolist())
        distributed.barrier()
    return values


@pytest.mark.parametrize("is_own_push", [False, True])
def test_other_push_of_a_rank_does_not_count_as_its_step(run_ranks, name, is_own_push):
    assert run_ranks(save_after_an_unshared_push, name, is_own_push) == [[[1, 1], [2, 2]]] * RANK_COUNT


def load_tied_weights(client, rank, name, loading_ranks):
    model = nn.Sequential(build_counters(client, name, 2), nn.Linear(1, 2, bias=False))
    model[1].weight = model[0].weight
    wrapper = DistributedDataParallel(model)
    Optimizer(model).step(lambda: wrapper(torch.tensor([rank])).sum().backward())
    if rank in loading_ranks:
        model.load_state_dict({key: torch.full((2, 1), 7.0) for key in ("0.weight", "1.weight")})
    model[1].weight.data.mul_(2)
    return read_rows_of_all_ranks(model[0].table, [0, 1])


@pytest.mark.parametrize("loading_ranks", [[0, 1], [0], [1]])
def test_load_of_tied_weights_is_not_collective(run_ranks, name, loading_ranks):
    assert run_ranks(load_tied_weights, name, loading_ranks) == [[14, 14]] * RANK_COUNT


def load_before_the_step_of_a_rank(anonymous_client, rank, name, is_step_omitted):
    with chainps.connect(anonymous_client.cluster_file, f"{name} {rank}") as client:
        embedding, wrapper = build_counters(client, name), DistributedDataParallel(nn.Linear(1, 1))
        embedding.weight.clone()  # Opens the auxiliary session with the default timeout.
        wrapper(embedding(torch.tensor([0]))).sum().backward()
        time.sleep(0.5 * rank)
        if is_step_omitted:
            client._timeout = 0.1
        if rank == 0 or not is_step_omitted:
            Optimizer(embedding).step()
        if rank == 0 and is_step_omitted:
            with pytest.raises(TimeoutError, match="could change the loaded rows"):
                embedding.load_state_dict({"weight": torch.full((1, 1), 7.0)})
        if rank == 0:
            with chainps.torch.overwrite_server_rows() if is_step_omitted else contextlib.nullcontext():
                embedding.load_state_dict({"weight": torch.full((1, 1), 7.0)})
        return read_rows_of_all_ranks(embedding.table, [0])


@pytest.mark.parametrize("is_step_omitted", [False, True])
def test_load_follows_the_push_of_a_slower_rank(run_ranks, name, is_step_omitted):
    assert run_ranks(load_before_the_step_of_a_rank, name, is_step_omitted) == [[7]] * RANK_COUNT


def average_gradients_in_buffer(client, rank, name):
    embedding = build_counters(client, name)
    embedding(torch.tensor([0])).neg().sum().backward()
    try:
        distributed.all_reduce(buffer := torch.empty(1, 1).copy_(embedding.weight.grad))
        embedding.weight.grad.copy_(buffer / RANK_COUNT)
        Optimizer(embedding).step()
    except chainps.UnsupportedOperationError:
        return None
    return read_rows_of_all_ranks(embedding.table, [0])


def test_manual_average_in_a_buffer_is_applied_once_or_refused(run_ranks, name):
    assert run_ranks(average_gradients_in_buffer, name)[0] in (None, [1])


def overflow_unwrapped_layer(client, rank, name):
    embedding, tower, probe = build_counters(client, name, 2), nn.Linear(1, 1), nn.Linear(1, 1)
    nn.init.zeros_(tower.bias)
    wrapper, scaler = DistributedDataParallel(tower), torch.amp.GradScaler("cpu")
    optimizers = [Optimizer(embedding), *(torch.optim.SGD(layer.parameters(), 1) for layer in (tower, probe))]
    output = wrapper(embedding(torch.tensor([rank])))
    scaler.scale(output + probe(output.detach()) * (1e38 if rank else 1)).sum().backward()
    for optimizer in optimizers:
        scaler.unscale_(optimizer)
    for optimizer in optimizers:
        scaler.step(optimizer)
    return tower.bias.item()


def test_overflow_of_an_unwrapped_layer_keeps_the_replicas_equal(run_ranks, name):
    assert run_ranks(overflow_unwrapped_layer, name) == [-1, -1]


def step_during_a_background_push(client, rank, name):
    embedding, wrapper = build_counters(client, name, 2), DistributedDataParallel(nn.Linear(1, 1))
    wrapper(embedding(torch.tensor([rank]))).sum().backward()
    with ThreadPoolExecutor(1) as executor:
        push = executor.submit(client.push, {})
        Optimizer(embedding).step()
        push.result()
    return embedding.weight.tolist()


def test_push_of_another_thread_does_not_block_the_reads_of_ranks(run_ranks, name):
    first_rows, second_rows = run_ranks(step_during_a_background_push, name)
    assert first_rows == second_rows


def test_client_releases_the_store_of_a_destroyed_group(cluster, run_script, name):
    source = """
        import gc, os, sys, torch, torch._dynamo, chainps, chainps.torch

        def train_fold(client):
            embedding = chainps.torch.Embedding(1, 1, client=client, name=sys.argv[2])
            wrapper = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1))
            wrapper(embedding(torch.tensor(0))).backward()

        os.environ["GLOO_SOCKET_IFNAME"] = "lo"
        with chainps.connect(sys.argv[1]) as client:
            torch.distributed.init_process_group("gloo", f"file://{os.getcwd()}/store", world_size=1, rank=0)
            train_fold(client)
            torch.distributed.destroy_process_group()
            while gc.collect():
                pass
            assert not os.path.exists("store")
            client.push({})
    """
    run_script(source, cluster.cluster_file, name)


def clip_overflow(client, rank, name, has_wrapper=False):
    model = nn.ModuleList([build_counters(client, name, 2), nn.Embedding(2, 1)])
    optimizers, scaler = [Optimizer(model), torch.optim.SGD(model[1].parameters(), 1)], torch.amp.GradScaler("cpu")
    tower = DistributedDataParallel(model[1]) if has_wrapper else model[1]
    scaler.scale(model[0](torch.tensor(rank)) * float("nan") + tower(torch.tensor(rank))).backward()
    for optimizer in optimizers:
        scaler.unscale_(optimizer)
    nn.utils.clip_grad_norm_(model.parameters(), 1)
    for optimizer in optimizers:
        scaler.step(optimizer)
    return bool(model[1].weight.isfinite().all())


def test_overflow_before_common_clipping_without_a_wrapper_keeps_local_layers_finite(run_ranks, name):
    assert all(run_ranks(clip_overflow, name))


def read_after_a_push_that_spans_the_backward_pass(anonymous_client, rank, name, is_asynchronous):
    with chainps.connect(anonymous_client.cluster_file, f"{name} {rank}") as client:
        embedding, wrapper = build_counters(client, name, 2), DistributedDataParallel(nn.Linear(1, 1))
        optimizer = Optimizer(embedding)
        with mock.patch("chainps.client.run_push") as run_push, ThreadPoolExecutor(1) as executor:
            (client.push_async({}) if is_asynchronous else executor.submit(client.push, {})).result()
        wrapper(embedding(torch.tensor([rank]))).sum().backward()
        chainps.client.run_push(*run_push.call_args.args)  # The admitted push completes only after the backward pass.
        client.flush()
        if rank == 1:  # Steps only after the read of rank 0, unless that waits for this step.
            barrier, deadline = distributed.barrier(async_op=True), time.monotonic() + 2
            while not barrier.is_completed() and time.monotonic() < deadline:
                time.sleep(0.01)
        optimizer.step()
        rows = embedding.weight.tolist()
        if rank == 0:
            distributed.barrier()
        else:
            barrier.wait()
    return rows


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_push_in_flight_during_the_backward_pass_does_not_count_as_a_step(run_ranks, name, is_asynchronous):
    first_rows, second_rows = run_ranks(read_after_a_push_that_spans_the_backward_pass, name, is_asynchronous)
    assert first_rows == second_rows


def test_overflow_before_common_clipping_with_a_wrapper_keeps_local_layers_finite(run_ranks, name):
    assert all(run_ranks(clip_overflow, name, True))


def overflow_on_one_rank(client, rank, name, key, is_wrapped):
    model = nn.Sequential(build_counters(client, name, 2), nn.Linear(1, 1))
    nn.init.zeros_((tower := model[1]).bias)
    forward = DistributedDataParallel(model) if is_wrapped else nn.Sequential(model[0], DistributedDataParallel(tower))
    optimizers, scaler = [torch.optim.SGD(tower.parameters(), 1), Optimizer(model)], torch.amp.GradScaler("cpu")
    factor = float("inf") if rank else 1
    if key == "rows":
        model[0].register_forward_hook(lambda _, __, rows: rows.register_hook(lambda grad: grad * factor) and None)
    else:
        tower.weight.register_hook(lambda gradient: gradient * factor)
    scaler.scale(forward(torch.tensor([rank]))).sum().backward()
    for optimizer in optimizers:
        scaler.unscale_(optimizer)
    nn.utils.clip_grad_norm_(model.parameters(), 1)
    for optimizer in optimizers:
        scaler.step(optimizer)
    return [tower.bias.item(), *read_rows_of_all_ranks(model[0].table, [0, 1])]


@pytest.mark.parametrize("is_wrapped", [False, True])
@pytest.mark.parametrize("key", ["rows", "tower"])
def test_overflow_on_one_rank_skips_both_steps_of_all_ranks(run_ranks, name, key, is_wrapped):
    assert run_ranks(overflow_on_one_rank, name, key, is_wrapped) == [[0, 0, 0]] * 2


def overflow_after_the_common_pass(client, rank, name):
    model = nn.Sequential(build_counters(client, name, 2), nn.Linear(1, 1))
    nn.init.zeros_((tower := model[1]).bias)
    optimizers, scaler = [Optimizer(model), torch.optim.SGD(tower.parameters(), 1)], torch.amp.GradScaler("cpu")
    scaler.scale((_wrapper := DistributedDataParallel(model))(torch.tensor([rank]))).sum().backward()
    scaler.scale(model[0]([0]) * (float("inf") if rank else 1)).sum().backward()
    for action in (scaler.unscale_, scaler.step):
        for optimizer in optimizers:
            action(optimizer)
    return tower.bias.item()


def test_overflow_in_a_pass_of_one_rank_keeps_the_replicas_equal(run_ranks, name):
    assert run_ranks(overflow_after_the_common_pass, name) == [-1, -1]


def overflow_own_table(client, rank, name):
    embedding, own_embedding = build_counters(client, name, 2), build_counters(client, f"{name} {rank}", 2)
    nn.init.zeros_((tower := nn.Linear(1, 1)).bias)
    wrapper, scaler = DistributedDataParallel(tower), torch.amp.GradScaler("cpu")
    optimizers = [Optimizer(embedding), torch.optim.SGD(tower.parameters(), 1), Optimizer(own_embedding)]
    scaler.scale(wrapper(embedding([rank])) + own_embedding([0]) * (1e38 if rank else 1)).sum().backward()
    for optimizer in optimizers:
        scaler.unscale_(optimizer)
    for optimizer in optimizers:
        scaler.step(optimizer)
    return tower.bias.item()


def test_overflow_of_a_table_of_one_rank_keeps_the_replicas_equal(run_ranks, name):
    assert run_ranks(overflow_own_table, name) == [-1, -1]


def resume_rank_state(anonymous_client, rank, name, has_own_table):
    with chainps.connect(anonymous_client.cluster_file, f"{name} {rank}") as client:
        model = nn.Sequential(build_counters(client, f"{name} {rank}" if has_own_table else name, 2))
        model.register_buffer("rank", torch.zeros(1))
        job = resume(client, {"model": model})
        model.rank.fill_(rank)
        next(job.iterate_batches(range(4)))
        return model.rank.item()


@pytest.mark.parametrize("has_own_table", [False, True])
def test_restart_keeps_the_buffers_and_tables_of_each_rank(run_ranks, name, has_own_table):
    for _ in range(2):
        assert run_ranks(resume_rank_state, name, has_own_table) == [0, 1]


def scale_gradients_in_buffer(client, rank, name):
    embedding = build_counters(client, name)
    (loss := embedding(torch.tensor([0])).neg().sum()).backward()
    buffer = torch.empty(1, 1).copy_(embedding.weight.grad)
    distributed.all_reduce(loss.detach())
    with pytest.raises(chainps.UnsupportedOperationError, match="edit it in place"):
        embedding.weight.grad.copy_(buffer * 2)
    embedding.weight.grad.mul_(2)
    Optimizer(embedding).step()
    return read_rows_of_all_ranks(embedding.table, [0])


def test_ranks_edit_their_own_gradients_in_place(run_ranks, name):
    assert run_ranks(scale_gradients_in_buffer, name) == [[4]] * RANK_COUNT


def initialize_dense_after_partial_load(anonymous_client, rank, name):
    with chainps.connect(anonymous_client.cluster_file, f"{name} {rank}") as client:
        model = chainps.torch.Dense(layer := nn.Embedding(1, 1), client=client, name=name, optimizer=chainps.SGD(1))
        job = resume(client, {"model": model})
        model.load_state_dict(model.state_dict())
        distributed.barrier()
        nn.init.constant_(layer.weight, 7)
        wrapper, optimizer = DistributedDataParallel(nn.Sequential(model, nn.PReLU())), Optimizer(model)
        for _ in job.iterate_batches(range(RANK_COUNT)):
            wrapper(torch.tensor([0])).neg().sum().backward()
            optimizer.step()
        client.sync()
        return layer.weight.item()


def test_ranks_initialize_a_dense_once_after_a_partial_load(run_ranks, name):
    for _ in range(2):
        assert run_ranks(initialize_dense_after_partial_load, name) == [8] * RANK_COUNT

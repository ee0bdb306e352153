"""Compares chainps.torch with torch.nn under DistributedDataParallel. Two processes run every test."""

import copy
import datetime
import multiprocessing
import os
import time
from concurrent.futures import ProcessPoolExecutor

import pytest
import torch
from torch import distributed, nn
from torch.nn.parallel import DistributedDataParallel
from torch.testing import assert_close

pytest.importorskip("torch", minversion="2.3")

import chainps
from chainps.torch import Dense, Embedding, Optimizer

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
    scaler.update()
    return scaler.get_scale(), torch.stack([norm, squared_norm]).nan_to_num(-1, -1)


def compare_wrapped_models(client, rank, name, has_tower):
    rule = chainps.Adagrad(0.1, initial_accumulator_value=0.01)
    tower = nn.Linear(DIM, 1) if has_tower else nn.Identity()
    results = []
    for model in build_models(client, name, rule, nn.Linear(DIM, DIM), tower):
        wrapper, scaler = DistributedDataParallel(model, find_unused_parameters=True), torch.amp.GradScaler("cpu")
        optimizers = [torch.optim.Adagrad(model.parameters(), **vars(rule))]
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
    # With disjoint ids, the norm of the concatenated pushes is that of their sum.
    for step, ids in enumerate(torch.randint(ID_COUNT // RANK_COUNT, (5, 3, 4)) * RANK_COUNT + rank):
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

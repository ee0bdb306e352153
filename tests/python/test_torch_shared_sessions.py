"""chainps.torch and its jobs with `ranks_per_session`."""

import contextlib
import copy

import pytest
import torch
from job_support import read_counts
from test_job_ranks import BATCH_COUNT, AccumulatingModel, get_group
from test_torch_distributed import ALL_IDS, RANK_COUNT, build_models
from test_torch_distributed import run_ranks as run_ranks
from torch import nn
from torch.nn.parallel import DistributedDataParallel
from torch.testing import assert_close

import chainps
from chainps.torch import Embedding, Optimizer, resume


def connect_shared(anonymous_client, rank, name):
    return chainps.connect(anonymous_client.cluster_file, name, ranks_per_session=RANK_COUNT, local_rank=rank)


def compare_with_local_model(anonymous_client, rank, name, wraps_whole_model):
    with connect_shared(anonymous_client, rank, name) as client:
        remote, local = build_models(client, name, chainps.Adagrad(0.1), nn.Linear(4, 3), nn.Linear(3, 1))
        optimizers = [
            Optimizer(remote),
            torch.optim.Adagrad(remote.tower.parameters(), 0.1),
            torch.optim.Adagrad(local.parameters(), 0.1),
        ]
        if not wraps_whole_model:
            remote.tower = DistributedDataParallel(remote.tower)
        models = [DistributedDataParallel(remote) if wraps_whole_model else remote, DistributedDataParallel(local)]
        torch.manual_seed(rank)
        for ids in torch.randint(len(ALL_IDS), (5, 8)):
            for model in models:
                model.zero_grad()
                model(ids)["scores"].square().mean().backward()
            for optimizer in optimizers:
                optimizer.step()
        with torch.no_grad():
            assert_close(remote(ALL_IDS), local(ALL_IDS))
            assert_close(copy.deepcopy(remote.items).weight, local.items.weight)
        assert client.last_step == 5


@pytest.mark.parametrize("wraps_whole_model", [False, True])
def test_shared_step_equals_the_step_of_the_average_gradient(run_ranks, name, wraps_whole_model):
    run_ranks(compare_with_local_model, name, wraps_whole_model)


def propose_own_values(anonymous_client, rank, name):
    with connect_shared(anonymous_client, rank, name) as client:
        embedding = Embedding(len(ALL_IDS), 2, client=client, name=name)
        nn.init.constant_(embedding.weight, rank + 1)
        return embedding(ALL_IDS).unique().tolist()


def test_one_proposal_initializes_a_table(run_ranks, name):
    assert run_ranks(propose_own_values, name) in ([[1], [1]], [[2], [2]])


def train_job(anonymous_client, rank, name, wraps_whole_model, layout, stop_iteration):
    """Each batch adds 1 to its rows. A stop falls between the two pushes of a batch."""
    rank_count = 1 if layout == "single" else RANK_COUNT
    group = get_group(rank_count)
    if rank >= rank_count:
        return None
    own_id = f"{name} {rank}"
    connect = (
        connect_shared if layout == "shared" else lambda *_: chainps.connect(anonymous_client.cluster_file, own_id)
    )
    with connect(anonymous_client, rank, name) as client:
        model = wrapper = AccumulatingModel(client, name)
        log, weight = client.create_table(f"{name} log", 1, chainps.SGD(1)), model.tower.weight
        if wraps_whole_model:
            wrapper = DistributedDataParallel(model, process_group=group)
        else:
            model.tower = DistributedDataParallel(model.tower, process_group=group)
        optimizers = [Optimizer(model), torch.optim.SGD([weight], 1)]
        job = resume(client, {"model": model}, name=name, process_group=group)
        for iteration, batch in enumerate(job.iterate_batches(range(BATCH_COUNT))):
            wrapper(torch.tensor([batch])).mul(-rank_count).sum().backward()  # DDP divides by rank_count.
            log.push([batch], [[-1]])
            if iteration == stop_iteration:
                return None
            for optimizer in optimizers:
                optimizer.step()
                optimizer.zero_grad()
        job.run_once("double", lambda: model.rows.weight.data.mul_(2))
        return weight.flatten().tolist()


@pytest.mark.parametrize("wraps_whole_model", [False, True])
@pytest.mark.parametrize(
    "attempts",
    [[("shared", 2), ("shared", 4)], [("single", 2)], [("shared", 1), ("single", 4), ("separate", 3)]],
    ids=str,
)
def test_job_trains_each_batch_once_whatever_sessions_it_had(run_ranks, cluster, name, wraps_whole_model, attempts):
    for layout, stop_iteration in [*attempts, ("shared", None), ("shared", None)]:
        tower_weights = run_ranks(train_job, name, wraps_whole_model, layout, stop_iteration)[0]
    assert tower_weights == [1] * BATCH_COUNT
    assert read_counts(cluster, name, BATCH_COUNT) == [2] * BATCH_COUNT
    assert read_counts(cluster, f"{name} log", BATCH_COUNT) == [1] * BATCH_COUNT


def edit_in_batches(anonymous_client, rank, name, stop_iteration):
    with connect_shared(anonymous_client, rank, name) as client:
        model = AccumulatingModel(client, name)
        model.tower = DistributedDataParallel(model.tower)
        optimizer = Optimizer(model)
        for iteration, batch in enumerate(resume(client, {"model": model}).iterate_batches(range(8))):
            model(torch.tensor([batch])).mul(0).sum().backward()
            optimizer.step()
            model.zero_grad()
            model.rows.weight.data.add_(1)
            if iteration == stop_iteration:
                return


def test_write_of_rank_0_in_a_batch_is_applied_once(run_ranks, cluster, name):
    for stop_iteration in (1, 2, None):
        run_ranks(edit_in_batches, name, stop_iteration)
    assert read_counts(cluster, name, BATCH_COUNT) == [8 // RANK_COUNT] * BATCH_COUNT


def replace_invalid_gradient(anonymous_client, rank, name, stop_iteration):
    with connect_shared(anonymous_client, rank, name) as client:
        table = client.create_table(name, 1, chainps.SGD(1))
        for iteration, batch in enumerate(resume(client, {}, name=name).iterate_batches(range(BATCH_COUNT))):
            with pytest.raises(chainps.InvalidArgumentError, match=r"the local ranks 1 have|in an earlier run"):
                table.push([batch], [[torch.nan if rank == 1 else -1]])
            table.push([batch], [[-1]])
            if iteration == stop_iteration:
                return


def test_step_that_a_nan_has_failed_shifts_no_later_push_of_any_rank(run_ranks, cluster, name):
    for stop_iteration in (1, None):
        run_ranks(replace_invalid_gradient, name, stop_iteration)
    assert read_counts(cluster, name, BATCH_COUNT) == [1] * BATCH_COUNT


def skip_large_gradient(anonymous_client, rank, name, stop_iteration):
    with connect_shared(anonymous_client, rank, name) as client:
        table = client.create_table(name, 1, chainps.SGD(1, max_gradient_norm=10))
        log = client.create_table(f"{name} log", 1, chainps.SGD(1))
        for iteration, batch in enumerate(resume(client, {}, name=name).iterate_batches(range(BATCH_COUNT))):
            with contextlib.suppress(chainps.InvalidArgumentError):
                table.push([batch], [[100 if rank == 0 else -1]])
            log.push([batch], [[-1]])
            if iteration == stop_iteration:
                return


def test_push_after_a_step_above_max_gradient_norm_is_applied_once(run_ranks, cluster, name):
    for stop_iteration in (1, None):
        run_ranks(skip_large_gradient, name, stop_iteration)
    assert read_counts(cluster, name, BATCH_COUNT) == [0] * BATCH_COUNT
    assert read_counts(cluster, f"{name} log", BATCH_COUNT) == [1] * BATCH_COUNT


def enter_join(anonymous_client, rank, name):
    with connect_shared(anonymous_client, rank, name) as client:
        model = AccumulatingModel(client, name)
        Optimizer(model)
        wrapper = DistributedDataParallel(model.tower)
        with pytest.raises(chainps.UnsupportedOperationError, match="ranks_per_session"):
            wrapper.join()


def test_join_is_refused(run_ranks, name):
    run_ranks(enter_join, name)

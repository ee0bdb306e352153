"""The rules of a job with several ranks, whose number may change at a restart."""

import contextlib
import datetime
import functools

import pytest
import torch
from job_support import COUNTER_OPTIONS, CounterPair, Holder, load_counter, read_counts
from test_torch_distributed import RANK_COUNT
from test_torch_distributed import run_ranks as run_ranks
from torch import distributed, nn
from torch.nn.parallel import DistributedDataParallel

import chainps
from chainps.torch import Embedding, Optimizer, resume

BATCH_COUNT = 11


def connect_rank(anonymous_client, rank, name):
    return chainps.connect(anonymous_client.cluster_file, f"{name} {rank}")


@functools.cache
def get_group(rank_count):
    return distributed.new_group(list(range(rank_count)), datetime.timedelta(seconds=60))


class AccumulatingModel(nn.Module):
    def __init__(self, client, name):
        super().__init__()
        self.rows = Embedding(BATCH_COUNT, 1, client=client, name=name, **COUNTER_OPTIONS)
        self.tower = nn.Embedding.from_pretrained(torch.zeros(BATCH_COUNT, 1), freeze=False)

    def forward(self, ids):
        return self.rows(ids) + self.tower(ids)


def accumulate_batches(anonymous_client, rank, name, wraps_whole_model, rank_count, stop_iteration):
    group = get_group(rank_count)
    if rank >= rank_count:
        return None
    with connect_rank(anonymous_client, rank, name) as client:
        model = wrapper = AccumulatingModel(client, name)
        log, weight = client.create_table(f"{name} log", 1, chainps.SGD(1)), model.tower.weight
        if wraps_whole_model:
            wrapper = DistributedDataParallel(model, process_group=group)
        else:
            model.tower = DistributedDataParallel(model.tower, process_group=group)
        optimizers = [Optimizer(model), torch.optim.SGD([weight], 1)]
        job = resume(client, {"model": model}, process_group=group)
        for iteration, batch in enumerate(job.iterate_batches(range(BATCH_COUNT), accumulation_steps=3)):
            wrapper(torch.tensor([batch])).mul(-rank_count).sum().backward()  # DDP divides by rank_count.
            log.push([batch], [[-1]])
            for optimizer in optimizers if job.is_step_due else ():
                optimizer.step()
                optimizer.zero_grad()
            if iteration == stop_iteration:
                break
        return weight.flatten().tolist()


@pytest.mark.parametrize("wraps_whole_model", [False, True])
@pytest.mark.parametrize(
    "attempts",
    [[(1, 4), (2, None)], [(2, 3), (1, 7), (2, None)], [(2, 4), (1, None)], [(1, 8), (2, 5), (1, None)]],
    ids=str,
)
def test_accumulation_resumes_with_another_number_of_ranks(run_ranks, cluster, name, wraps_whole_model, attempts):
    for rank_count, stop_iteration in attempts:
        tower_weights = run_ranks(accumulate_batches, name, wraps_whole_model, rank_count, stop_iteration)[0]
    assert tower_weights == [1] * BATCH_COUNT
    assert [read_counts(cluster, table, BATCH_COUNT) for table in (name, f"{name} log")] == [[1] * BATCH_COUNT] * 2


def accumulate_without_the_argument(anonymous_client, rank, name):
    with connect_rank(anonymous_client, rank, name) as client:
        wrapper = DistributedDataParallel(AccumulatingModel(client, name))
        optimizer = Optimizer(wrapper)
        for iteration, batch in enumerate(resume(client, {}).iterate_batches(range(BATCH_COUNT))):
            wrapper(torch.tensor([batch])).sum().backward()
            if iteration == 0:
                optimizer.step()
                optimizer.zero_grad()
            elif iteration == 2:
                with pytest.raises(chainps.UnsupportedOperationError, match=f"includes batch {RANK_COUNT + rank}"):
                    optimizer.step()
                return


def test_accumulation_in_a_wrapper_needs_accumulation_steps(run_ranks, name):
    run_ranks(accumulate_without_the_argument, name)


def count_batches_of_rank(anonymous_client, rank, name, rank_count, stop_index):
    group = get_group(rank_count)
    if rank >= rank_count:
        return None
    with connect_rank(anonymous_client, rank, name) as client:
        model, holder = nn.BatchNorm1d(1), Holder(0)
        job = resume(client, {"model": model, "holder": holder}, process_group=group, save_interval=1)
        model.running_mean.add_(100)
        for _ in job.iterate_batches(range(6)):
            client.push({})
            model.running_mean.add_(rank + 1)
            holder.value += rank + 1
            if job.batch_index - rank == stop_index:
                break
        return model.running_mean.item(), holder.value


def test_each_rank_resumes_its_own_buffers_and_custom_objects(run_ranks, name):
    run_ranks(count_batches_of_rank, name, RANK_COUNT, 4)
    assert run_ranks(count_batches_of_rank, name, RANK_COUNT, None) == [(103, 3), (106, 6)]


def test_new_rank_receives_the_buffers_and_custom_objects_of_rank_0(run_ranks, name):
    run_ranks(count_batches_of_rank, name, 1, 2)
    assert run_ranks(count_batches_of_rank, name, RANK_COUNT, None) == [(104, 4), (106, 6)]


def change_object_of_rank_1(anonymous_client, rank, name, is_restart):
    with connect_rank(anonymous_client, rank, name) as client:
        job = resume(client, {"holder": (holder := Holder(0))})
        holder.value += rank * is_restart
        with pytest.raises(chainps.ConflictError, match="run_once") if is_restart else contextlib.nullcontext():
            next(job.iterate_batches(range(4)))


def test_new_change_of_one_rank_is_refused_on_all(run_ranks, name):
    for is_restart in (False, True):
        run_ranks(change_object_of_rank_1, name, is_restart)


class WrappedPair(CounterPair):
    def forward(self):
        return (self.remote(torch.tensor([0])) + self.local(torch.tensor([0]))).sum()

    def read_weights(self):
        return [parameter.item() for parameter in self.parameters()]


def train_and_finish(anonymous_client, rank, name, is_dense, wraps_whole_model, epilogue):
    with connect_rank(anonymous_client, rank, name) as client:
        model = wrapper = WrappedPair(client, name, is_dense)
        optimizers = [Optimizer(model), torch.optim.SGD(model.local.parameters(), 1)]
        if wraps_whole_model:
            wrapper = DistributedDataParallel(model)
        else:
            model.local = DistributedDataParallel(model.local)
        job = resume(client, {"model": model})
        for epoch in range(2):
            job.run_once(f"double {epoch}", lambda: model.scale_weights(2))
            for _ in job.iterate_batches(range(RANK_COUNT), epoch=epoch):
                model.zero_grad()
                wrapper().neg().backward()
                for optimizer in optimizers:
                    optimizer.step()
        return epilogue(job, model, rank)


def scale_twice(job, model, rank):
    def scale_and_read():
        for factor in (10, 2):
            model.scale_weights(factor)
        assert model.read_weights() == [60, 60]

    job.run_once("scale", scale_and_read)
    return model.read_weights()


@pytest.mark.parametrize("is_dense", [False, True])
@pytest.mark.parametrize("wraps_whole_model", [False, True])
def test_writes_of_all_ranks_in_run_once_are_applied_once(run_ranks, name, is_dense, wraps_whole_model):
    for _ in range(2):
        assert run_ranks(train_and_finish, name, is_dense, wraps_whole_model, scale_twice) == [[60, 60]] * RANK_COUNT


def misuse_run_once(job, model, rank):
    with pytest.raises(chainps.InvalidArgumentError, match="equal on all ranks"):
        job.run_once(f"key {rank}", print)
    with pytest.raises(chainps.UnsupportedOperationError, match="writes of rank 0"):
        job.run_once("key", lambda: rank == 1 and model.scale_weights(2))
    return model.read_weights()


def test_run_once_that_differs_between_ranks_is_refused(run_ranks, name):
    assert run_ranks(train_and_finish, name, False, True, misuse_run_once) == [[3, 3]] * RANK_COUNT


def load_in_turn(job, model, rank):
    for loading_rank in (1, 0):  # Rank 0 finds the rows loaded already.
        if rank == loading_rank:
            load_counter(model, 7.0)
        distributed.barrier()
    return model.read_weights()


def expect_refused_read(job, model, rank):
    with pytest.raises(chainps.ConflictError, match="an earlier run has loaded"):
        model()


@pytest.mark.parametrize("is_dense", [False, True])
def test_restart_of_ranks_must_repeat_their_load_after_the_loop(run_ranks, name, is_dense):
    for _ in range(2):
        assert run_ranks(train_and_finish, name, is_dense, True, load_in_turn) == [[7, 7]] * RANK_COUNT
        run_ranks(train_and_finish, name, is_dense, True, expect_refused_read)


def wrap_after_resume(anonymous_client, rank, name, stop_index):
    with connect_rank(anonymous_client, rank, name) as client:
        job = resume(client, {"model": (model := nn.BatchNorm1d(1))}, save_interval=1)
        DistributedDataParallel(model)
        for _ in job.iterate_batches(range(6)):
            client.push({})
            model.running_mean.add_(rank + 1)
            if job.batch_index - rank == stop_index:
                break
        return model.running_mean.item()


def test_broadcast_of_buffers_after_resume_is_undone(run_ranks, name):
    run_ranks(wrap_after_resume, name, 2)
    assert run_ranks(wrap_after_resume, name, None) == [3, 6]

"""Open bugs in the starts of jobs with several ranks. The README lists them."""

import datetime
import time

import pytest
import torch
from test_torch_distributed import RANK_COUNT, build_counters
from test_torch_distributed import run_ranks as run_ranks
from torch import distributed, nn
from torch.nn.parallel import DistributedDataParallel

import chainps
from chainps.torch import Dense, Optimizer, resume

# After an error of one rank, a collective of the other raises RuntimeError.
RANK_ERRORS = (AssertionError, chainps.ConflictError, RuntimeError)


def train_dense_after_partial_load(anonymous_client, rank, name, initialize, epoch_count, load_delay_s=0):
    with chainps.connect(anonymous_client.cluster_file, f"{name} {rank}") as client:
        layer = nn.Embedding.from_pretrained(torch.full((1, 1), 14.0), freeze=False)
        model = nn.Sequential(Dense(layer, client=client, name=name, optimizer=chainps.SGD(1)), nn.PReLU())
        job = resume(client, {"model": model})
        state = model.state_dict()
        time.sleep(rank * load_delay_s)
        model.load_state_dict(state | {"1.weight": torch.ones(1)})
        initialize(layer.weight)
        wrapper, optimizer = DistributedDataParallel(model), Optimizer(model)
        for epoch in range(job.epoch, epoch_count):
            for _ in job.iterate_batches(range(RANK_COUNT), epoch=epoch):
                wrapper(torch.tensor([0])).neg().sum().backward()
                optimizer.step()
        client.sync()
        distributed.barrier()
        return layer.weight.item()


def halve_weight(weight):
    weight.data.mul_(0.5)


def fill_weight(weight):
    nn.init.constant_(weight, 7)


@pytest.mark.xfail(strict=False, raises=RANK_ERRORS, reason="the load ends the initialization")
def test_failed_starts_of_ranks_scale_a_dense_once_after_a_partial_load(run_ranks, name):
    run_ranks(train_dense_after_partial_load, name, halve_weight, 0)
    assert run_ranks(train_dense_after_partial_load, name, halve_weight, 1) == [8, 8]


@pytest.mark.xfail(strict=False, raises=RANK_ERRORS, reason="the ranks load and initialize at different times")
def test_late_partial_load_of_a_rank_keeps_the_initialization_of_a_dense(run_ranks, name):
    assert run_ranks(train_dense_after_partial_load, name, fill_weight, 1, 0.3) == [8, 8]


def accumulate_in_a_wrapper(anonymous_client, rank, name, rank_count):
    group = distributed.new_group(list(range(rank_count)), datetime.timedelta(seconds=60))
    if rank >= rank_count:
        return
    with chainps.connect(anonymous_client.cluster_file, f"{name} {rank}") as client:
        model = nn.Sequential(build_counters(client, name, 6), nn.Linear(1, 1))
        nn.init.ones_(model[1].weight)
        wrapper, optimizer = DistributedDataParallel(model, process_group=group), Optimizer(model)
        for index in resume(client, {}, process_group=group).iterate_batches(range(6)):
            wrapper(torch.tensor([index])).mul(-rank_count).sum().backward()  # DDP divides by rank_count.
            if index // rank_count % 2 == 0:
                optimizer.step()
                optimizer.zero_grad()
            if index >= 4:
                return


@pytest.mark.xfail(strict=False, raises=RANK_ERRORS, reason="the steps have other batches")
def test_accumulation_in_a_wrapper_resumes_with_more_ranks(run_ranks, client, name):
    for rank_count in (1, RANK_COUNT):
        run_ranks(accumulate_in_a_wrapper, name, rank_count)
    client.sync()
    assert client.get_table(name).pull(range(6)).ravel().tolist() == [1] * 6

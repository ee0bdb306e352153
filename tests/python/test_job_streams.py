"""Jobs that read a shard queue or a stateful loader. Each batch adds 1 to its weight in the rows and in the tower."""

import pytest
import torch
from job_support import crash_if, open_attempt, read_counts
from test_job_ranks import BATCH_COUNT, AccumulatingModel, connect_rank, get_group
from test_torch_distributed import run_ranks as run_ranks
from torch.nn.parallel import DistributedDataParallel

import chainps
from chainps.torch import Optimizer, resume

SHARDS = {"a": [0, 1, 2, 3, 4], "b": [5], "empty": [], "c": [6, 7, 8], "d": [9, 10]}


def read_shard(name, start_index):
    return SHARDS[name][start_index:]


def create_queue(client, name):
    queue = client.create_queue(name, lease_timeout_s=3600)
    queue.add_shards(SHARDS)
    queue.seal()
    return queue


class StatefulLoader:
    """Continues from a loaded state or a `break`, and begins again after its end. test_job_loaders.py has others."""

    def __init__(self, batches):
        self.batches, self.index = list(batches), 0

    def __iter__(self):
        while self.index < len(self.batches):
            self.index += 1
            yield self.batches[self.index - 1]
        self.index = 0

    def state_dict(self):
        return {"index": self.index}

    def load_state_dict(self, state):
        self.index = state["index"]


def train_batch(model, optimizers, batch, rank_count=1):
    model(torch.tensor([batch])).mul(-rank_count).sum().backward()  # DDP divides by rank_count.
    for optimizer in optimizers:
        optimizer.step()
        optimizer.zero_grad()


def train_stream(anonymous_client, rank, name, kind, rank_count, stop_iteration):
    group = get_group(rank_count)
    if rank >= rank_count:
        return None
    with connect_rank(anonymous_client, rank, name) as client:
        model = AccumulatingModel(client, name)
        weight, model.tower = model.tower.weight, DistributedDataParallel(model.tower, process_group=group)
        optimizers = [Optimizer(model), torch.optim.SGD([weight], 1)]
        job = resume(client, {"model": model}, process_group=group, save_interval=3)
        if kind == "queue":
            batches = job.iterate_batches(create_queue(client, name), read_shard)
        else:
            batches = job.iterate_batches(StatefulLoader([range(3), range(3, BATCH_COUNT)][rank]))
        for iteration, batch in enumerate(batches):
            train_batch(model, optimizers, batch, rank_count)
            if iteration == stop_iteration:
                break
        return weight.flatten().tolist()


@pytest.mark.parametrize(
    ("kind", "attempts"),
    [
        ("queue", [(2, 1), (2, 4), (2, None)]),
        ("queue", [(2, 4), (1, 4), (2, None), (1, None)]),
        ("loader", [(2, 1), (2, 4), (2, 3), (2, None), (2, None)]),
    ],
    ids=str,
)
def test_ranks_train_rows_and_tower_on_each_batch_once(run_ranks, cluster, name, kind, attempts):
    for rank_count, stop_iteration in attempts:
        tower_weights = run_ranks(train_stream, name, kind, rank_count, stop_iteration)[0]
    assert tower_weights == [1] * BATCH_COUNT
    assert read_counts(cluster, name, BATCH_COUNT) == [1] * BATCH_COUNT


def start_job(client, name):
    model = AccumulatingModel(client, name)
    optimizers = [Optimizer(model), torch.optim.SGD(model.tower.parameters(), 1)]
    return model, optimizers, resume(client, {"model": model}, save_interval=4)


def test_a_restart_takes_the_shards_of_a_superseded_process_at_once(cluster, name):
    with open_attempt(cluster, name) as old_client:
        model, optimizers, job = start_job(old_client, name)
        old_batches = job.iterate_batches(create_queue(old_client, name), read_shard)
        for _ in range(7):
            train_batch(model, optimizers, next(old_batches))
        with cluster.connect(name) as client:
            model, optimizers, job = start_job(client, name)
            repeats = []
            for batch in job.iterate_batches(queue := client.get_queue(name), read_shard):
                repeats += [batch] * job.is_repeat
                train_batch(model, optimizers, batch)
            assert queue.get_progress().is_finished
        crash_if(True)
    assert sorted(repeats) == [4, 5, 6]
    assert model.tower.weight.flatten().tolist() == read_counts(cluster, name, BATCH_COUNT) == [1] * BATCH_COUNT


@pytest.mark.parametrize("has_crash", [False, True])
@pytest.mark.parametrize("step_count", [0, 1, 2])
def test_local_layers_train_once_on_the_batch_of_a_break_in_a_queue(cluster, name, step_count, has_crash):
    """Each batch has two steps. Two epochs leave the second batch, the first of them after `step_count` steps."""
    for is_restart in (False, True):
        with open_attempt(cluster, name) as client:
            model, optimizers, job = start_job(client, name)
            for epoch in range(job.epoch, 3):
                for batch in job.iterate_batches(create_queue(client, name), read_shard, epoch=epoch):
                    crash_if(has_crash and epoch == 2 and not is_restart)
                    is_last = batch == 1 and epoch < 2
                    for _ in range((step_count, 0)[epoch] if is_last else 2):
                        train_batch(model, optimizers, batch)
                    if is_last:
                        break
    assert model.tower.weight.flatten().tolist() == read_counts(cluster, name, BATCH_COUNT) == [2] * BATCH_COUNT


def train_epochs_of_two_iterations(anonymous_client, rank, name):
    with connect_rank(anonymous_client, rank, name) as client:
        model = AccumulatingModel(client, name)
        weight, model.tower = model.tower.weight, DistributedDataParallel(model.tower)
        optimizers, job = [Optimizer(model), torch.optim.SGD([weight], 1)], resume(client, {"model": model})
        for epoch in range(3):
            for iteration, batch in enumerate(job.iterate_batches(create_queue(client, name), read_shard, epoch=epoch)):
                train_batch(model, optimizers, batch, 2)
                if iteration == 1 and epoch < 2:
                    break
        return weight.flatten().tolist()


def test_ranks_train_once_on_the_batches_of_a_break_in_a_queue(run_ranks, cluster, name):
    assert run_ranks(train_epochs_of_two_iterations, name) == [[1] * BATCH_COUNT] * 2
    assert read_counts(cluster, name, BATCH_COUNT) == [1] * BATCH_COUNT


def test_a_loader_resumes_across_epochs_and_run_once(cluster, name):
    for crash_position in [(0, 9), (1, 0), (1, 6), None]:
        with open_attempt(cluster, name) as client:
            model, optimizers, job = start_job(client, name)
            loader = StatefulLoader(range(BATCH_COUNT))
            for epoch in range(job.epoch, 2):
                for batch in job.iterate_batches(loader, epoch=epoch):
                    train_batch(model, optimizers, batch)
                    crash_if((epoch, batch) == crash_position)
                job.run_once(f"double {epoch}", lambda model=model: [p.data.mul_(2) for p in model.parameters()])
    assert model.tower.weight.flatten().tolist() == read_counts(cluster, name, BATCH_COUNT) == [6] * BATCH_COUNT


def test_refuses_the_arguments_of_a_dataset_and_reading_ahead(cluster, name):
    with cluster.connect(name) as client:
        job, queue = start_job(client, name)[2], create_queue(client, name)
        with pytest.raises(ValueError, match="read_shard must be passed"):
            job.iterate_batches(queue)
        with pytest.raises(ValueError, match="accumulation_steps must be omitted"):
            job.iterate_batches(queue, read_shard, accumulation_steps=2)
        with pytest.raises(chainps.UnsupportedOperationError, match="before any push"):
            list(job.iterate_batches(queue, read_shard))


def test_a_gradient_must_not_cross_the_batches_of_a_queue(client, name):
    model = AccumulatingModel(client, name)
    optimizer, batches = Optimizer(model), create_queue(client, name).iterate_batches(read_shard)
    for _ in range(2):
        model(torch.tensor([next(batches)])).sum().backward()
    with pytest.raises(chainps.UnsupportedOperationError, match="includes batch 0"):
        optimizer.step()


def test_an_edit_in_a_repeated_batch_of_a_queue_is_applied_once(cluster, name):
    for crash_batch in [2, None]:
        with open_attempt(cluster, None) as client:
            model = AccumulatingModel(client, name)
            for batch in create_queue(client, name).iterate_batches(read_shard):
                train_batch(model, [Optimizer(model)], batch)
                model.rows.weight.data.add_(10)
                crash_if(batch == crash_batch)
    assert read_counts(cluster, name, BATCH_COUNT) == [1 + 10 * BATCH_COUNT] * BATCH_COUNT


def test_an_uncaught_exception_ends_the_process_normally_while_an_iterator_exists(cluster, name, run_script):
    source = """
        import sys, torch, chainps, chainps.torch

        def train():
            with chainps.connect(sys.argv[1], sys.argv[2]) as client:
                rows = chainps.torch.Embedding(9, 1, client=client, name=sys.argv[2])
                batches = chainps.torch.resume(client, {"rows": rows}).iterate_batches(range(9))
                for index in batches:
                    rows(torch.tensor([index])).sum().backward()
                    raise ValueError

        train()
    """
    run_script(source, cluster.cluster_file, name, expected_exit_code=1)


def train_on_modified_batches(anonymous_client, rank, name):
    with connect_rank(anonymous_client, rank, name) as client:
        model = AccumulatingModel(client, name)
        batches = [{"ids": torch.tensor([index])} for index in [range(3), range(3, BATCH_COUNT)][rank]]
        for batch in resume(client, {}).iterate_batches(StatefulLoader(batches)):
            ids = batch.pop("ids")
            train_batch(model, [Optimizer(model)], ids.item())
            ids += BATCH_COUNT


def test_padding_is_a_copy_of_an_unmodified_batch(run_ranks, cluster, name):
    run_ranks(train_on_modified_batches, name)
    assert read_counts(cluster, name, BATCH_COUNT) == [1] * BATCH_COUNT


def test_each_prefetched_batch_is_yielded_after_its_lease_has_ended(cluster, name):
    with cluster.connect(name) as client:
        model, optimizers, job = start_job(client, name)
        queue, prefetched_batches, batches = create_queue(client, name), [], []
        for batch in job.iterate_batches(queue, read_shard, prefetch=prefetched_batches.append):
            if batch == 1:
                queue.skip_shards(["a"])
            train_batch(model, optimizers, batch)
            batches.append((batch, job.is_padding))
    assert [batch for batch, _ in batches] == prefetched_batches
    (void_batch,) = [batch for batch, is_padding in batches if is_padding]
    assert model.tower.weight[void_batch].item() == read_counts(cluster, name)[void_batch] == 0


def read_unreadable_shard(anonymous_client, rank, name):
    def read_first_batch(shard_name, _):
        if shard_name == "unreadable":
            raise chainps.InvalidArgumentError("invalid file header")
        return [0]

    with connect_rank(anonymous_client, rank, name) as client, pytest.raises(ValueError, match="invalid file header"):
        next(resume(client, {}).iterate_batches(client.get_queue(name), read_first_batch))


def test_unreadable_shard_does_not_fail_the_shard_of_another_rank(run_ranks, client, name):
    (queue := client.create_queue(name, lease_timeout_s=3600, max_attempt_count=1)).add_shards(["unreadable", "good"])
    run_ranks(read_unreadable_shard, name)
    assert list(queue.get_progress().failed_shards) == ["unreadable"]


def test_epochs_that_end_with_break_complete_their_shards(cluster, name):
    with cluster.connect(name) as client:
        table, job = client.create_table(name, 1, chainps.SGD(1)), resume(client, {})
        (queue := client.create_queue(name, max_attempt_count=2)).add_shards(map(str, range(6)))
        queue.seal()
        for epoch in range(20):
            batches = job.iterate_batches(queue, lambda shard, start: [int(shard)] * (2 - start), epoch=epoch)
            for step, row_id in enumerate(batches, 1):
                table.push([row_id], [[-1]])
                if step == 3:
                    break
            batches.close()
            if epoch == 2:
                assert queue.get_progress().completed_count >= 2
        assert queue.get_progress().is_finished
        assert table.pull(range(6)).ravel().tolist() == [2] * 6

"""chainps.torch.resume gives each batch to the rows and to the local layers exactly once."""

import datetime
import itertools
import random

import pytest
import torch
from torch import distributed, nn
from torch.nn.parallel import DistributedDataParallel
from torch.utils.data import DataLoader

pytest.importorskip("torch", minversion="2.6")

import chainps
from chainps.torch import Embedding, Optimizer, resume
from chainps.torch.jobs.store import JobStore

BATCH_COUNT = 23
BATCHES = range(BATCH_COUNT)


class SimulatedCrashError(Exception):
    pass


class Counters(nn.Module):
    """A gradient step on batch i increments element i."""

    def __init__(self):
        super().__init__()
        self.counts = nn.Parameter(torch.zeros(BATCH_COUNT))
        self.register_buffer("step_counts", torch.zeros(BATCH_COUNT))  # Unlike `counts`, not divided among ranks.

    def forward(self, ids):
        return self.counts[ids]


class CountingModel(nn.Module):
    def __init__(self, client, name):
        super().__init__()
        self.rows = Embedding(BATCH_COUNT, 1, client=client, name=name, optimizer=chainps.Adam())
        self.tower = Counters()

    def forward(self, batch):
        ids = torch.as_tensor(batch).flatten()
        return -self.rows(ids).sum() - self.tower(ids).sum()


class Trainer:
    """One process of a job. It makes a direct push before each optimizer step."""

    def __init__(self, client, name, wrap_model=lambda model: model, **options):
        model = CountingModel(client, name)
        self.rows, self.tower = model.rows, model.tower
        self.log = client.create_table(f"{name} log", 1, chainps.SGD(1))
        self.model = wrap_model(model)
        self.optimizers = [Optimizer(model), torch.optim.SGD(self.tower.parameters(), lr=1)]
        self.scheduler = torch.optim.lr_scheduler.ExponentialLR(self.optimizers[0], 0.5)
        objects = {"model": self.model, "optimizer": self.optimizers[0], "scheduler": self.scheduler}
        self.job = resume(client, objects, save_interval=4, **options)

    def train_batch(self, batch):
        self.model.zero_grad()
        self.model(batch).backward()
        ids = torch.as_tensor(batch).flatten()
        self.log.push(ids, -torch.ones(len(ids), 1))
        for optimizer in self.optimizers:
            optimizer.step()
        self.tower.step_counts += self.tower.counts.grad != 0

    def assert_pushed(self, expected_count):
        self.log.client.sync()
        assert self.log.pull(BATCHES)[:, 0].tolist() == [expected_count] * BATCH_COUNT
        assert self.rows.table.pull_optimizer_state(BATCHES)[:, -1].tolist() == [expected_count] * BATCH_COUNT


@pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step")
@pytest.mark.parametrize("options", [{}, {"batch_size": 2, "shuffle": True}], ids=str)
def test_crashes_at_any_push_or_within_a_save_repeat_nothing(cluster, name, options, monkeypatch):
    generator, admit_push = random.Random(0), chainps.Client._admit_push

    def admit_push_or_crash(*arguments, **options):
        if generator.random() < 0.08:
            raise SimulatedCrashError
        return admit_push(*arguments, **options)

    monkeypatch.setattr(chainps.Client, "_admit_push", admit_push_or_crash)
    for crash_count in itertools.count():
        with cluster.connect(name) as client:
            try:
                trainer = Trainer(client, name)
                for epoch in range(3):
                    for batch in trainer.job.iterate_batches(BATCHES, epoch=epoch, **options):
                        trainer.train_batch(batch)
                    trainer.scheduler.step()
            except SimulatedCrashError:
                continue
            assert crash_count > 5
            trainer.assert_pushed(3)
            assert trainer.tower.counts.tolist() == [3] * BATCH_COUNT
            assert trainer.optimizers[0].param_groups[0]["lr"] == 0.001 / 8
            return


def drop_later_pushes(client, push_limit):
    """For the servers this is a crash after `push_limit` pushes, but the rank still takes part in collectives."""
    push, push_numbers = client.push, itertools.count()
    client.push = lambda *args, **kwargs: next(push_numbers) < push_limit and push(*args, **kwargs)


def run_attempt(client, name, group, wraps_whole_model, crash_iteration, push_limit):
    def wrap_model(model):
        if wraps_whole_model:
            return DistributedDataParallel(model, process_group=group)
        model.tower = DistributedDataParallel(model.tower, process_group=group)
        return model

    trainer = Trainer(client, name, wrap_model, process_group=group)
    for iteration, batch in enumerate(trainer.job.iterate_batches(BATCHES)):
        if iteration == crash_iteration:
            drop_later_pushes(client, push_limit)
        trainer.train_batch(batch)
        if iteration == crash_iteration:
            return
    trainer.assert_pushed(1)
    assert trainer.tower.step_counts.tolist() == [1] * BATCH_COUNT


def run_rank(rank, cluster_file, directory):
    torch.set_num_threads(1)
    distributed.init_process_group("gloo", f"file://{directory}/store", datetime.timedelta(seconds=60), 3, rank)
    groups = {rank_count: distributed.new_group(range(rank_count)) for rank_count in (1, 2, 3)}
    for seed in range(12):
        generator, name = random.Random(seed), f"job {seed}"
        for crash_iteration in [*generator.choices(range(6), k=4), None]:
            rank_count, push_limits = generator.randint(1, 3), generator.choices(range(3), k=3)
            if wraps_whole_model := seed % 2 == 1:  # The step of another rank then follows that of rank 0.
                push_limits = [limit if push_limits[0] == 2 else min(limit, 1) for limit in push_limits]
            if rank < rank_count:
                with chainps.connect(cluster_file, f"{name} rank {rank}") as client:
                    group = groups[rank_count]
                    run_attempt(client, name, group, wraps_whole_model, crash_iteration, push_limits[rank])
            distributed.barrier()
    distributed.destroy_process_group()


def test_ranks_stop_at_different_pushes_and_restart_in_other_numbers(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.multiprocessing.spawn(run_rank, (cluster.cluster_file, tmp_path), nprocs=3)


def test_each_kind_of_push_is_skipped_when_it_repeats(cluster, name):
    for is_restart in (False, True):
        with cluster.connect(name) as client:
            table = client.create_table(name, 1, chainps.SGD(1))
            job = resume(client, {})
            for _ in job.iterate_batches(BATCHES):
                table.push_async([0], [[-1]]).result()
                table.assign([1], [[5 + is_restart]])
                rows = client.push_pull({table: ([0], [[-1]])}, {table: [0, 1]})[table]
                break
            assert (rows.tolist(), job.is_repeat, job.is_new) == ([[2], [5]], is_restart, not is_restart)


def test_former_rank_is_fenced(cluster, name):
    with cluster.connect(f"{name} old") as old_client, cluster.connect(f"{name} new") as client:
        old_batches = resume(old_client, {}, name=name).iterate_batches(BATCHES)
        next(old_batches)
        resume(client, {}, name=name)
        for call in (lambda: old_client.push({}), old_client.close):
            with pytest.raises(chainps.SupersededError):
                call()


def test_finished_job_can_be_extended_and_prefetches_each_batch_early(cluster, name):
    events = []
    for batch_count in (2, 2, 4):
        with cluster.connect(name) as client:
            for batch in resume(client, {}).iterate_batches(range(batch_count), prefetch=events.append):
                events.append(f"train {batch}")
                client.push({})
    assert events == [0, 1, "train 0", "train 1", 2, 3, "train 2", "train 3"]


def test_initial_weights_cannot_be_loaded_over_a_job(cluster, name):
    state = {"weight": torch.ones(BATCH_COUNT, 1)}
    with cluster.connect(name) as client:
        trainer = Trainer(client, name)
        trainer.rows.load_state_dict(state)
        for batch in trainer.job.iterate_batches(range(2)):
            trainer.train_batch(batch)
    with cluster.connect(name) as client, pytest.raises(chainps.ConflictError, match=r"if job\.is_new"):
        CountingModel(client, name).rows.load_state_dict(state)


def test_state_of_many_rows_is_stored_exactly(client, name):
    content = random.Random(0).randbytes(13_000_001)  # More than one assignment.
    JobStore.open_for_writing(client, name).write_snapshot(chainps.torch.jobs.record.JobRecord(epoch=7), content)
    store = JobStore.open_for_writing(client, name)
    assert store.read_record().epoch == 7
    assert store.read_state() == content


def test_misuse_is_refused(cluster, client, name):
    with pytest.raises(ValueError, match="must have a worker_id"):
        resume(client, {})
    with cluster.connect(name) as client:
        with pytest.raises(TypeError, match=r"objects\['step'\] must have state_dict"):
            resume(client, {"step": 3})
        with pytest.raises(ValueError, match=r"name must not be '\.tables'"):
            resume(client, {}, name=".tables")
        job = resume(client, {"tower": Counters()})
        with pytest.raises(TypeError, match="instead of a DataLoader"):
            job.iterate_batches(DataLoader(BATCHES))
        with pytest.raises(chainps.Error, match="instead of reading ahead"):
            list(job.iterate_batches(BATCHES))
        with pytest.raises(ValueError, match="epoch must exceed 0"):
            job.iterate_batches(BATCHES)
        with pytest.raises(chainps.ConflictError, match=r"saved with the objects \['tower'\], got \[\]"):
            resume(client, {})
        with pytest.raises(chainps.ConflictError, match=r"'batch_size': None.*'batch_size': 2"):
            resume(client, {"tower": Counters()}).iterate_batches(BATCHES, batch_size=2)

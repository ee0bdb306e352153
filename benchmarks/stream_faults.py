"""Counts each sample of a stream while workers are killed, paused and added, and servers crash. See docs/streams.md.

Exits with 1 unless every count is 1, also after restoring a checkpoint from the middle of the run and finishing again.
"""

import argparse
import collections
import multiprocessing
import os
import random
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from multiprocessing.process import BaseProcess
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

import chainps

BATCH_SIZE = 64
BATCHES_PER_SHARD = 50
LEASE_TIMEOUT_S = 0.5
MIN_WORKER_COUNT, MAX_WORKER_COUNT = 2, 16


def read_shard(name: str, start_index: int) -> Iterator[NDArray[np.int64]]:
    for index in range(start_index, BATCHES_PER_SHARD):
        yield (int(name) * BATCHES_PER_SHARD + index) * BATCH_SIZE + np.arange(BATCH_SIZE)


def run_worker(cluster_file: Path, worker_id: str | None, batch_duration_s: float) -> None:
    """Each batch makes two pushes, so that faults also fall between them."""
    with chainps.connect(cluster_file, worker_id) as client:
        counts = client.get_table("counts")
        for ids in client.get_queue("samples").iterate_batches(read_shard):
            time.sleep(batch_duration_s)
            counts.push(ids, np.tile([-1, 0], (BATCH_SIZE, 1)))
            counts.push_async(ids, np.tile([0, -1], (BATCH_SIZE, 1)))


class WorkerPool:
    def __init__(self, cluster: chainps.LocalCluster, batch_duration_s: float) -> None:
        self.processes: list[BaseProcess] = []
        self._context = multiprocessing.get_context("forkserver")
        self._context.set_forkserver_preload(["chainps"])
        self._cluster_file, self._batch_duration_s = cluster.cluster_file, batch_duration_s
        self._resume_times: dict[BaseProcess, float] = {}
        self._start_count = 0

    def add_worker(self) -> None:
        self._start_count += 1
        worker_id = f"trainer-{self._start_count}" if self._start_count % 2 else None
        arguments = (self._cluster_file, worker_id, self._batch_duration_s)
        self.processes.append(self._context.Process(target=run_worker, args=arguments, daemon=True))
        self.processes[-1].start()

    def kill_worker(self, process: BaseProcess) -> None:
        process.kill()
        process.join()
        self.processes.remove(process)
        self._resume_times.pop(process, None)

    def pause_worker(self, process: BaseProcess, duration_s: float) -> None:
        self._send_signal(process, signal.SIGSTOP)
        self._resume_times[process] = time.monotonic() + duration_s

    def poll_workers(self) -> bool:
        """Resumes those that are due, and returns whether all have finished."""
        for process in [process for process, due_time in self._resume_times.items() if due_time <= time.monotonic()]:
            self._send_signal(process, signal.SIGCONT)
            del self._resume_times[process]
        if any(process.exitcode for process in self.processes):
            sys.exit("a worker has failed")
        return all(process.exitcode == 0 for process in self.processes)

    def _send_signal(self, process: BaseProcess, signal_number: int) -> None:
        if process.is_alive() and process.pid is not None:
            os.kill(process.pid, signal_number)


def inject_faults(cluster: chainps.LocalCluster, checkpoint: Path, arguments: argparse.Namespace) -> None:
    generator, events = random.Random(arguments.seed), collections.Counter[str]()
    pool, target_count = WorkerPool(cluster, arguments.batch_duration), MAX_WORKER_COUNT
    next_crash_time, worker_counts = time.monotonic() + arguments.crash_interval, []
    with cluster.connect() as client:
        queue = client.get_queue("samples")
        while not (progress := queue.get_progress()).is_finished:
            while len(pool.processes) < MIN_WORKER_COUNT:
                pool.add_worker()
            worker_counts.append(len(pool.processes))
            time.sleep(generator.uniform(0, 0.2))
            pool.poll_workers()
            if len(pool.processes) == target_count:
                target_count = MIN_WORKER_COUNT + MAX_WORKER_COUNT - target_count
            is_growing = target_count > len(pool.processes)
            (event,) = generator.choices(["added", "killed", "paused"], [4, 1, 2] if is_growing else [1, 4, 2])
            if event == "added" and len(pool.processes) < MAX_WORKER_COUNT:
                pool.add_worker()
            elif event == "paused":
                pool.pause_worker(generator.choice(pool.processes), generator.uniform(0, 4 * LEASE_TIMEOUT_S))
            else:
                event = "killed"
                pool.kill_worker(generator.choice(pool.processes))
            events[f"workers {event}"] += 1
            if not checkpoint.exists() and 2 * progress.completed_count > progress.shard_count:
                client.save_checkpoint(checkpoint)
            if time.monotonic() > next_crash_time and cluster.get_status()["healthy"]:
                cluster.kill_node(server := f"server-{generator.randrange(4)}")
                cluster.restart_node(server)
                events["servers crashed"] += 1
                next_crash_time = time.monotonic() + arguments.crash_interval
    while not pool.poll_workers():
        time.sleep(0.05)
    print(f"{min(worker_counts)} to {max(worker_counts)} workers;", ", ".join(f"{n} {e}" for e, n in events.items()))


def check_counts(cluster: chainps.LocalCluster, title: str, shard_count: int) -> bool:
    with cluster.connect() as client:
        client.sync()
        counts = client.get_table("counts").pull(np.arange(shard_count * BATCHES_PER_SHARD * BATCH_SIZE))
    print(f"{title}: {len(counts)} samples, {(counts < 1).any(1).sum()} lost, {(counts > 1).any(1).sum()} repeated")
    return bool((counts == 1).all())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=400)
    parser.add_argument("--batch-duration", type=float, default=0.005, help="in seconds")
    parser.add_argument("--crash-interval", type=float, default=4, help="between crashes of servers, in seconds")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        checkpoint = Path(directory) / "checkpoint"
        with chainps.LocalCluster(servers=4, threads=1, ranges=16) as cluster, cluster.connect() as client:
            client.create_table("counts", 2, chainps.SGD(1))
            queue = client.create_queue("samples", lease_timeout_s=LEASE_TIMEOUT_S, max_attempt_count=100)
            queue.add_shards(map(str, range(arguments.shards)))
            queue.seal()
            inject_faults(cluster, checkpoint, arguments)
            is_exact = check_counts(cluster, "With faults", arguments.shards)
        with chainps.LocalCluster(servers=3, threads=1, ranges=6, restore=checkpoint) as cluster:
            pool = WorkerPool(cluster, 0)
            for _ in range(4):
                pool.add_worker()
            while not pool.poll_workers():
                time.sleep(0.05)
            is_exact &= check_counts(cluster, "After the restore", arguments.shards)
    sys.exit(not is_exact)


if __name__ == "__main__":
    main()

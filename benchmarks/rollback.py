"""Poisons a stream, and times `chainps rollback --skip-data` while its worker runs. See journal/rollback.md."""

import argparse
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

import chainps

ID_COUNT, BATCH_SIZE, BATCHES_PER_SHARD, BALLAST_DIM = 2000, 256, 50, 1024
TRUE_WEIGHTS = np.random.default_rng(0).normal(size=ID_COUNT)

Batch = tuple[NDArray[np.int64], NDArray[np.bool_]]


def draw_batch(seed: list[int], size: int) -> Batch:
    generator = np.random.default_rng(seed)
    ids = generator.integers(ID_COUNT, size=(size, 2))
    return ids, TRUE_WEIGHTS[ids].sum(1) + generator.logistic(size=size) > 0


def read_shard(name: str, start_index: int) -> Iterator[Batch]:
    kind, _, number = name.partition("-")
    for index in range(start_index, BATCHES_PER_SHARD):
        ids, labels = draw_batch([int(number), index], BATCH_SIZE)
        yield ids, labels ^ (kind == "poisoned")


def run_worker(cluster: chainps.LocalCluster) -> None:
    with cluster.connect() as client:
        table = client.get_table("weights")
        for ids, labels in client.get_queue("clicks").iterate_batches(read_shard):
            errors = 1 / (1 + np.exp(-table.pull(ids).sum((1, 2)))) - labels
            table.push(ids, np.broadcast_to(errors[:, None, None], (*ids.shape, 1)))


def report_auc(title: str, queue: chainps.Queue, table: chainps.Table) -> None:
    while (progress := queue.get_progress()).completed_count < progress.shard_count:
        time.sleep(0.05)
    table.client.sync()
    ids, labels = draw_batch([2**31], 100_000)
    ranks = table.pull(ids).sum((1, 2)).argsort().argsort()
    auc = (ranks[labels].mean() - (labels.sum() - 1) / 2) / (~labels).sum()
    print(f"{title}: AUC {auc:.4f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, default=4, help="of other rows")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        chainps.LocalCluster(servers=3, threads=2, ranges=12, memory_limit="8GiB") as cluster,
        cluster.connect() as client,
    ):
        ballast, rows = client.create_table("ballast", BALLAST_DIM), np.ones((4096, BALLAST_DIM), np.float32)
        for index in range(int(arguments.gigabytes * 1e9 / rows.nbytes)):
            ballast.assign(index * len(rows) + np.arange(len(rows)), rows)
        table, queue = client.create_table("weights", 1, chainps.SGD(0.1)), client.create_queue("clicks")
        (worker := threading.Thread(target=run_worker, args=(cluster,), daemon=True)).start()
        queue.add_shards(f"clean-{index}" for index in range(8))
        report_auc("Clean", queue, table)
        client.save_checkpoint(checkpoint := Path(directory) / "clean")
        command = ["chainps", "rollback", f"--cluster={cluster.cluster_file}", f"--to={checkpoint}"]
        for repeat in range(1, arguments.repeats + 1):
            queue.add_shards(f"poisoned-{100 * repeat + index}" for index in range(8))
            report_auc("Poisoned", queue, table)
            start_time = time.monotonic()
            subprocess.run([*command, "--skip-data"], check=True, stdout=subprocess.DEVNULL)
            client.accept_rollback()
            report_auc(f"Rolled back with --skip-data in {time.monotonic() - start_time:.1f} s", queue, table)
        queue.add_shards(f"clean-{index}" for index in range(8, 16))
        queue.seal()
        report_auc("The same worker has trained on more shards", queue, table)
        worker.join()
        start_time = time.monotonic()
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        client.accept_rollback()
        print(f"Rolled back without --skip-data in {time.monotonic() - start_time:.1f} s")


if __name__ == "__main__":
    main()

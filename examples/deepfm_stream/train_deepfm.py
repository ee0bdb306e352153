"""Trains a DeepFM from Parquet files on a local cluster, with workers that may be killed at any time."""

import argparse
import multiprocessing
import multiprocessing.connection
import signal
import sys
import tempfile
from multiprocessing.process import BaseProcess
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.parquet
import torch
from deepfm import LABEL_COLUMN, QUEUE_NAME, DeepFM, compute_auc, list_feature_columns, run_worker
from tqdm import tqdm

import chainps

ID_COUNTS = {"user": 3000, "item": 1000, "category": 30, "position": 10}
ROWS_PER_FILE = 10_000
PLOT_POINT_COUNT = 50


def generate_files(directory: Path, file_count: int) -> None:
    """Draws clicks from a factorization machine, with skewed popularity."""
    generator = np.random.default_rng(0)
    weights = [generator.normal(0, 0.5, (count, 4)) for count in ID_COUNTS.values()]
    for file_index in range(file_count):
        ids = {name: (generator.random(ROWS_PER_FILE) ** 3 * count).astype(int) for name, count in ID_COUNTS.items()}
        rows = np.stack([table[column] for table, column in zip(weights, ids.values(), strict=True)])
        logits = rows[:, :, 0].sum(0) + (rows[:, :, 1:].sum(0) ** 2 - (rows[:, :, 1:] ** 2).sum(0)).sum(1) / 2
        labels = logits + generator.logistic(size=ROWS_PER_FILE) > 0
        table = pyarrow.table({**ids, LABEL_COLUMN: labels})
        pyarrow.parquet.write_table(table, directory / f"part-{file_index:05}.parquet")


def supervise_workers(queue: chainps.Queue, columns: list[str], worker_count: int, kill_count: int) -> list[float]:
    """Shows progress, kills workers at equal intervals, and replaces them. Returns the losses of the batches."""
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["torch._dynamo", "deepfm"])  # Optimizers import the first, which takes seconds.
    workers: dict[multiprocessing.connection.Connection, BaseProcess] = {}

    def start_worker() -> None:
        receiver, sender = context.Pipe(duplex=False)
        arguments = (queue.client.cluster_file, columns, sender)
        workers[receiver] = context.Process(target=run_worker, args=arguments, daemon=True)
        workers[receiver].start()
        sender.close()

    for _ in range(worker_count):
        start_worker()
    losses: list[float] = []
    killed_count = 0
    with tqdm(total=queue.get_progress().shard_count, unit="file", disable=None) as display:
        while workers:
            for receiver in multiprocessing.connection.wait(list(workers)):
                assert isinstance(receiver, multiprocessing.connection.Connection)
                try:
                    losses.append(receiver.recv())
                except EOFError:
                    (worker := workers.pop(receiver)).join()
                    if worker.exitcode == -signal.SIGKILL:
                        start_worker()
                    elif worker.exitcode != 0:
                        sys.exit(f"a worker exited with code {worker.exitcode}")
                    continue
                if len(losses) % 10 == 0:
                    display.set_postfix(loss=np.mean(losses[-100:]), refresh=False)
                    display.update(queue.get_progress().completed_count - display.n)
                    if killed_count < kill_count and display.n * (kill_count + 1) > display.total * (killed_count + 1):
                        tqdm.write(f"Killing a worker after {len(losses)} batches")
                        workers[receiver].kill()
                        killed_count += 1
        display.update(queue.get_progress().completed_count - display.n)
    return losses


def plot_losses(losses: list[float], path: Path) -> None:
    from matplotlib import pyplot  # Only --plot requires it.

    figure, axes = pyplot.subplots(figsize=(6, 3), layout="constrained")
    windows = np.array_split(losses, min(PLOT_POINT_COUNT, len(losses)))
    axes.plot(np.cumsum([len(window) for window in windows]), [window.mean() for window in windows])
    axes.set(xlabel="Batches", ylabel="Training log loss")
    figure.savefig(path)


def train_model(directory: Path, arguments: argparse.Namespace) -> None:
    paths = sorted(directory.absolute().rglob("*.parquet"))
    if len(paths) < 2:
        sys.exit(f"expected at least 2 files named *.parquet in {directory}, got {len(paths)}")
    columns = list_feature_columns(paths[0])
    with chainps.LocalCluster(servers=3, ranges=12) as cluster, cluster.connect() as client:
        queue = client.create_queue(QUEUE_NAME, lease_timeout_s=3)
        queue.add_shards(paths[:-1])
        queue.seal()
        losses = supervise_workers(queue, columns, arguments.workers, arguments.kill_workers)
        client.sync()
        auc = compute_auc(DeepFM(client, columns), paths[-1])
        print(f"Trained on {queue.get_progress().completed_count} files. AUC on {paths[-1].name}: {auc:.4f}")
    if arguments.plot:
        plot_losses(losses, arguments.plot)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--data", type=Path, help="a directory of Parquet files, of which the last is the test set")
    parser.add_argument("--files", type=int, default=100, help="files to generate without --data")
    parser.add_argument("--workers", type=int, default=4, help="worker processes")
    parser.add_argument("--kill-workers", type=int, default=0, help="workers to kill and replace during training")
    parser.add_argument("--plot", type=Path, help="write the loss curve to this image file")
    arguments = parser.parse_args()
    if arguments.workers < 1:
        parser.error(f"--workers must be at least 1, got {arguments.workers}")
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as directory:
        if arguments.data is None:
            generate_files(Path(directory), arguments.files)
        try:
            train_model(arguments.data or Path(directory), arguments)
        except (chainps.Error, OSError, ValueError) as error:
            sys.exit(str(error))


if __name__ == "__main__":
    main()

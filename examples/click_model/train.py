"""Trains a click model on a local cluster with several worker processes, optionally through crashes."""

import argparse
import csv
import dataclasses
import math
import multiprocessing
import signal
import sys
import time
from collections.abc import Callable
from multiprocessing.process import BaseProcess
from multiprocessing.synchronize import Barrier
from pathlib import Path

import numpy as np
import torch
from click_data import Dataset, generate_dataset, read_dataset, split_dataset
from click_model import (
    Evaluation,
    Job,
    build_chainps_model,
    build_plain_model,
    evaluate_model,
    run_worker,
    train_batches,
)
from tqdm import tqdm

import chainps

POLL_INTERVAL_S = 0.01
PLOT_POINT_COUNT = 30


@dataclasses.dataclass(frozen=True)
class Result:
    evaluation: Evaluation
    losses: list[float]  # Per batch.


class WorkerPool:
    def __init__(self, job: Job, cluster_file: Path) -> None:
        self._job = job
        self._cluster_file = cluster_file
        self._context = multiprocessing.get_context("forkserver")
        self._context.set_forkserver_preload(["torch._dynamo"])  # Optimizers import it, which takes seconds.
        self.losses = self._context.RawArray("d", [math.nan] * job.batch_count)  # A killed worker could hold a lock.
        self._start_barrier = self._context.Barrier(job.worker_count)
        self.processes = [self._start_worker(index, self._start_barrier) for index in range(job.worker_count)]

    def _start_worker(self, index: int, start_barrier: Barrier | None = None) -> BaseProcess:
        arguments = (self._job, self._cluster_file, index, self.losses, start_barrier)
        process = self._context.Process(target=run_worker, args=arguments, daemon=True)
        process.start()
        return process

    def restart_killed_workers(self) -> None:
        for index, process in enumerate(self.processes):
            if process.exitcode == -signal.SIGKILL:
                tqdm.write(f"Restarting trainer-{index}")
                self.processes[index] = self._start_worker(index)
            elif process.exitcode not in (None, 0, -signal.SIGKILL):
                sys.exit(f"trainer-{index} exited with code {process.exitcode}")

    def is_finished(self) -> bool:
        return all(process.exitcode == 0 for process in self.processes)


def supervise_workers(pool: WorkerPool, crashes: list[tuple[str, Callable[[], None]]]) -> None:
    """Shows progress until the workers finish, and injects the named `crashes` at equal intervals of worker 0."""
    crash_interval = next_crash = 1 / (len(crashes) + 1)
    with tqdm(total=len(pool.losses), unit="batch", disable=None) as progress:
        while not pool.is_finished():
            time.sleep(POLL_INTERVAL_S)
            is_trained = ~np.isnan(pool.losses)
            progress.update(is_trained.sum() - progress.n)
            if crashes and is_trained[:: len(pool.processes)].mean() >= next_crash:
                name, kill_process = crashes.pop(0)
                tqdm.write(f"Killing {name} after {is_trained.sum()} batches")
                kill_process()
                next_crash += crash_interval
            pool.restart_killed_workers()


def train_on_cluster(job: Job, test_set: Dataset, kill_server: bool, kill_worker: bool) -> Result:
    with chainps.LocalCluster(servers=3, spares=1, ranges=12) as cluster, cluster.connect() as client:
        model = build_chainps_model(job, client)
        pool = WorkerPool(job, cluster.cluster_file)
        crashes: list[tuple[str, Callable[[], None]]] = []
        if kill_server:
            crashes.append(("server-0", lambda: cluster.kill_node("server-0")))
        if kill_worker:
            crashes.append(("trainer-0", pool.processes[0].kill))
        supervise_workers(pool, crashes)
        cluster.wait_until_healthy()
        cluster.verify_replicas()
        client.sync()
        return Result(evaluate_model(model, test_set), list(pool.losses))


def train_plain_model(job: Job, test_set: Dataset) -> Result:
    model, losses = build_plain_model(job), [math.nan] * job.batch_count
    train_batches(job, model, torch.optim.Adagrad(model.parameters(), job.lr), range(job.batch_count), losses)
    return Result(evaluate_model(model, test_set), losses)


def plot_losses(results: dict[str, Result], path: Path) -> None:
    from matplotlib import pyplot  # Only --plot requires it.

    pyplot.rcParams["svg.fonttype"] = "none"
    figure, axes = pyplot.subplots(figsize=(6, 3), layout="constrained")
    for name, result in results.items():
        windows = np.array_split(result.losses, min(PLOT_POINT_COUNT, len(result.losses)))
        axes.plot(np.cumsum([len(window) for window in windows]), [window.mean() for window in windows], label=name)
    axes.set(xlabel="Batches", ylabel="Training log loss")
    axes.legend()
    figure.savefig(path)


def parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"expected a positive integer, got {text!r}")
    return int(text)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--rows", type=parse_count, default=100_000, help="examples to generate without --csv")
    parser.add_argument("--csv", type=Path, help="a UTF-8 file with a header, a label and categorical features")
    parser.add_argument("--delimiter", default=",", choices=list(",;|\t"), metavar="CHARACTER", help="of the CSV file")
    parser.add_argument("--label", default="label", help="the name of the label column")
    parser.add_argument("--threshold", type=float, default=1, help="the smallest label that counts as a click")
    parser.add_argument("--workers", type=parse_count, default=4, help="worker processes")
    parser.add_argument("--epochs", type=parse_count, default=3, help="passes over the training set")
    parser.add_argument("--batch-size", type=parse_count, default=128, help="examples per step of one worker")
    parser.add_argument("--lr", type=float, default=0.02, help="Adagrad's learning rate")
    parser.add_argument("--seed", type=int, default=0, help="selects the split, the batches and the initial values")
    parser.add_argument("--kill-server", action="store_true", help="kill a server during training")
    parser.add_argument("--kill-worker", action="store_true", help="kill and restart a worker during training")
    parser.add_argument("--compare", action="store_true", help="also train in plain single-process PyTorch")
    parser.add_argument("--plot", type=Path, help="write the loss curves to this image file")
    return parser.parse_args()


def load_datasets(arguments: argparse.Namespace) -> tuple[Dataset, Dataset]:
    try:
        if arguments.csv is None:
            dataset = generate_dataset(arguments.rows, arguments.seed)
        else:
            dataset = read_dataset(arguments.csv, arguments.label, arguments.threshold, arguments.delimiter)
        return split_dataset(dataset, arguments.seed)
    except (OSError, ValueError, csv.Error) as error:
        sys.exit(f"cannot load {arguments.csv or 'generated data'}: {error}")


def main() -> None:
    arguments = parse_arguments()
    torch.set_num_threads(1)
    training_set, test_set = load_datasets(arguments)
    job = Job(training_set, arguments.workers, arguments.epochs, arguments.batch_size, arguments.lr, arguments.seed)
    try:
        results = {"chainps": train_on_cluster(job, test_set, arguments.kill_server, arguments.kill_worker)}
    except chainps.Error as error:
        sys.exit(str(error))
    if arguments.compare:
        results["plain PyTorch"] = train_plain_model(job, test_set)
    for name, result in results.items():
        evaluation = result.evaluation
        print(f"{name}: test AUC {evaluation.auc:.4f}, log loss {evaluation.log_loss:.4f}, digest {evaluation.digest}")
    if arguments.plot:
        plot_losses(results, arguments.plot)


if __name__ == "__main__":
    main()

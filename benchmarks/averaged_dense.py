"""Compares AveragedDense with Dense: test AUC and server CPU time. See journal/averaged-dense.md.

A fixed random network of 32 numeric features draws the labels, together with two ids, so the embeddings alone
predict little. The variant "separate" gives each worker its own tower, and "frozen" does not train it.
"""

import argparse
import multiprocessing
import os
import time
from collections.abc import Iterator
from multiprocessing.synchronize import Barrier
from pathlib import Path

import torch

import chainps
from chainps.torch import AveragedDense, Dense, Embedding, Optimizer

FEATURE_COUNT = 32
ID_COUNT = 2000
DIM = 16
BATCHES_PER_SHARD = 20
TEST_SAMPLE_COUNT = 50_000

Batch = tuple[torch.Tensor, torch.Tensor, torch.Tensor]


class Teacher:
    def __init__(self) -> None:
        generator = torch.Generator().manual_seed(0)
        self._first = torch.randn(FEATURE_COUNT, 16, generator=generator) / FEATURE_COUNT**0.5
        self._second = torch.randn(16, generator=generator)
        self._biases = 0.5 * torch.randn(ID_COUNT, generator=generator)

    def draw_batch(self, size: int, seed: int) -> Batch:
        generator = torch.Generator().manual_seed(seed)
        features = torch.randn(size, FEATURE_COUNT, generator=generator)
        ids = (torch.rand(size, 2, generator=generator) ** 2 * ID_COUNT).long()
        logits = ((features @ self._first).abs() - 0.8) @ self._second + self._biases[ids].sum(1)
        return features, ids, torch.bernoulli(logits.sigmoid(), generator=generator)


class Model(torch.nn.Module):
    def __init__(self, client: chainps.Client, variant: str, arguments: argparse.Namespace) -> None:
        super().__init__()
        torch.manual_seed(arguments.seed)
        width, name = arguments.width, f"{variant}-{arguments.seed}"
        self.ids = Embedding(
            None, DIM, client=client, name=name, optimizer=chainps.Adagrad(0.1), initializer=chainps.Normal(0, 0.01)
        )
        layers = [torch.nn.Linear(FEATURE_COUNT + 2 * DIM, width), torch.nn.ReLU(), torch.nn.Linear(width, width)]
        self.tower: torch.nn.Module = torch.nn.Sequential(*layers, torch.nn.ReLU(), torch.nn.Linear(width, 1))
        kind, _, scale = variant.partition(":")
        if kind == "dense":
            self.tower = Dense(self.tower, client=client, name=name, optimizer=chainps.Adagrad(arguments.lr))
        elif kind == "averaged":
            options = {"sync_interval": arguments.sync_interval, "delta_scale": float(scale) if scale else None}
            self.tower = AveragedDense(self.tower, client=client, name=name, **options)
        self.tower.requires_grad_(kind != "frozen")

    def forward(self, features: torch.Tensor, ids: torch.Tensor) -> torch.Tensor:
        logits: torch.Tensor = self.tower(torch.cat([features, self.ids(ids).flatten(1)], 1))
        return logits.squeeze(1)


def compute_auc(model: Model) -> float:
    features, ids, labels = Teacher().draw_batch(TEST_SAMPLE_COUNT, 2**31)
    with torch.no_grad():
        ranks = model(features, ids).argsort().argsort().double()
    positive_count = int(labels.sum())
    rank_sum = float(ranks[labels > 0].sum()) - positive_count * (positive_count - 1) / 2
    return rank_sum / positive_count / (len(labels) - positive_count)


def run_worker(
    cluster_file: Path,
    variant: str,
    arguments: argparse.Namespace,
    barrier: Barrier,
    aucs: "multiprocessing.Queue[float]",
) -> None:
    torch.set_num_threads(1)
    teacher = Teacher()

    def read_shard(name: str, start_index: int) -> Iterator[Batch]:
        for index in range(start_index, BATCHES_PER_SHARD):
            yield teacher.draw_batch(
                arguments.batch_size, arguments.seed * 10**7 + int(name) * BATCHES_PER_SHARD + index
            )

    with chainps.connect(cluster_file) as client:
        model = Model(client, variant, arguments)
        optimizers: list[torch.optim.Optimizer] = [Optimizer(model)]
        if variant != "dense":
            optimizers.append(torch.optim.Adagrad(model.tower.parameters(), arguments.lr))
        model(*teacher.draw_batch(1, 0)[:2])
        queue = client.get_queue(f"{variant}-{arguments.seed}")
        barrier.wait()
        for features, ids, labels in queue.iterate_batches(read_shard):
            model.zero_grad()
            torch.nn.functional.binary_cross_entropy_with_logits(model(features, ids), labels).backward()
            for optimizer in optimizers:
                optimizer.step()
        client.sync()
        if barrier.wait() == 0:
            client.sync()
            aucs.put(compute_auc(model))


def read_cpu_seconds(pids: list[int]) -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(values[11]) + int(values[12]) for values in fields) / os.sysconf("SC_CLK_TCK")


def run_variant(cluster: chainps.LocalCluster, variant: str, arguments: argparse.Namespace) -> None:
    with cluster.connect() as client:
        queue = client.create_queue(f"{variant}-{arguments.seed}")
        queue.add_shards(map(str, range(arguments.steps // BATCHES_PER_SHARD)))
        queue.seal()
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["torch._dynamo", "chainps.torch"])
    barrier, aucs = context.Barrier(arguments.workers + 1), context.Queue()
    options = (cluster.cluster_file, variant, arguments, barrier, aucs)
    workers = [context.Process(target=run_worker, args=options, daemon=True) for _ in range(arguments.workers)]
    for worker in workers:
        worker.start()
    pids = [server["pid"] for server in cluster.get_status()["servers"]]
    barrier.wait(300)
    start_time, start_cpu_s = time.monotonic(), read_cpu_seconds(pids)
    while barrier.n_waiting < arguments.workers:
        if any(worker.exitcode for worker in workers):
            raise SystemExit("a worker has failed")
        time.sleep(0.02)
    duration_s, cpu_s = time.monotonic() - start_time, read_cpu_seconds(pids) - start_cpu_s
    barrier.wait()  # The last to arrive never has the index 0.
    cpu_ms = 1000 * cpu_s / arguments.steps
    print(f"{variant:16} AUC {aucs.get():.4f}, {cpu_ms:6.2f} ms of server CPU per step, {duration_s:.0f} s", flush=True)
    for worker in workers:
        worker.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", nargs="*", default=["dense", "averaged"], help="also averaged:SCALE")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--width", type=int, default=2016, help="the default gives 4.2 million parameters")
    parser.add_argument("--steps", type=int, default=4000, help="of all workers together")
    parser.add_argument("--batch-size", type=int, default=128)
    parser.add_argument("--sync-interval", type=int, default=50)
    parser.add_argument("--lr", type=float, default=0.01, help="of the tower's Adagrad")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    with chainps.LocalCluster(servers=3, threads=1, ranges=6) as cluster:
        for variant in arguments.variants:
            run_variant(cluster, variant, arguments)


if __name__ == "__main__":
    main()

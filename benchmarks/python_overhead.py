"""Times one worker's step through C++, the Python client and the PyTorch modules. See docs/python.md."""

import functools
import statistics
import subprocess
import time
from collections.abc import Callable

import numpy as np
import torch

import chainps
import chainps.torch

BATCH_COUNT = 50
DIM = 64
REPEAT_COUNT = 5

Step = Callable[[int], None]


def measure_step_us(run_step: Step, step_count: int) -> float:
    for batch_index in range(BATCH_COUNT):
        run_step(batch_index)
    start_time = time.perf_counter()
    for step in range(step_count):
        run_step(step % BATCH_COUNT)
    return (time.perf_counter() - start_time) / step_count * 1e6


def print_comparison(title: str, measurements: dict[str, Callable[[], float]]) -> None:
    """Runs the measurements alternately."""
    repeats = [[measure() for measure in measurements.values()] for _ in range(REPEAT_COUNT)]
    print(title)
    for name, times in zip(measurements, zip(*repeats, strict=True), strict=True):
        print(f"  {name:16}{statistics.median(times):7.0f} us ({min(times):.0f} to {max(times):.0f})")


def make_client_step(client: chainps.Client, row_counts: dict[chainps.Table, int]) -> Step:
    ids = {table: np.arange(BATCH_COUNT * count).reshape(BATCH_COUNT, -1) for table, count in row_counts.items()}
    gradients = {table: np.ones((count, DIM), np.float32) for table, count in row_counts.items()}

    def run_step(batch_index: int) -> None:
        client.pull({table: ids[table][batch_index] for table in ids})
        client.push({table: (ids[table][batch_index], gradients[table]) for table in ids})

    return run_step


def make_torch_step(modules: torch.nn.ModuleDict, optimizer: torch.optim.Optimizer, row_count: int) -> Step:
    batches = torch.arange(BATCH_COUNT * row_count).reshape(BATCH_COUNT, -1)[:, torch.randperm(row_count)]
    gradients = [torch.ones(row_count, DIM) for _ in modules]

    def run_step(batch_index: int) -> None:
        optimizer.zero_grad()
        ids = batches[batch_index]
        if isinstance(modules, chainps.torch.EmbeddingCollection):
            outputs = list(modules(dict.fromkeys(modules, ids)).values())
        else:
            outputs = [module(ids) for module in modules.values()]
        torch.autograd.backward(outputs, gradients)
        optimizer.step()

    return run_step


def compare_languages(client: chainps.Client, step_count: int) -> None:
    item, user = client.create_table("item", DIM, chainps.Adagrad()), client.create_table("user", DIM)
    run_step = make_client_step(client, {item: 1536, user: 512})
    command = ["step_benchmark", str(client.cluster_file), str(step_count)]
    print_comparison(
        "Standard step",
        {
            "C++": lambda: float(subprocess.check_output(command)),
            "Python": lambda: measure_step_us(run_step, step_count),
        },
    )


def compare_modules(client: chainps.Client, table_count: int, row_count: int, step_count: int) -> None:
    names, id_count = [f"table_{index}" for index in range(table_count)], BATCH_COUNT * row_count
    remote = chainps.torch.EmbeddingCollection(
        {name: chainps.torch.Embedding(id_count, DIM, client=client, name=name) for name in names}
    )
    local = torch.nn.ModuleDict({name: torch.nn.Embedding(id_count, DIM, sparse=True) for name in names})
    steps = {
        "Client": make_client_step(client, {client.get_table(name): row_count for name in names}),
        "chainps.torch": make_torch_step(remote, chainps.torch.Optimizer(remote), row_count),
        "torch.nn, local": make_torch_step(local, torch.optim.SGD(local.parameters(), 0.01), row_count),
    }
    print_comparison(
        f"{table_count} x {row_count} rows",
        {name: functools.partial(measure_step_us, run_step, step_count) for name, run_step in steps.items()},
    )


def main() -> None:
    torch.set_num_threads(1)
    with chainps.LocalCluster(servers=8, threads=1) as cluster, cluster.connect() as client:
        compare_languages(client, step_count=1000)
        compare_modules(client, table_count=1, row_count=2048, step_count=300)
        compare_modules(client, table_count=50, row_count=128, step_count=50)


if __name__ == "__main__":
    main()

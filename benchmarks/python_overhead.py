"""Times one worker's step through C++ and the Python client. See journal/python-client.md."""

import functools
import statistics
import subprocess
import time
from collections.abc import Callable

import numpy as np

import chainps

BATCH_COUNT = 50
DIM = 64
REPEAT_COUNT = 5

Step = Callable[[int], None]


def measure_step_us(run_step: Step, step_count: int) -> float:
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


def compare_steps(title: str, steps: dict[str, Step], step_count: int) -> None:
    for run_step in steps.values():
        measure_step_us(run_step, BATCH_COUNT)  # Creates the rows.
    print_comparison(
        title, {name: functools.partial(measure_step_us, step, step_count) for name, step in steps.items()}
    )


def make_client_step(client: chainps.Client, row_counts: dict[chainps.Table, int]) -> Step:
    ids = {table: np.arange(BATCH_COUNT * count).reshape(BATCH_COUNT, -1) for table, count in row_counts.items()}
    gradients = {table: np.ones((count, DIM), np.float32) for table, count in row_counts.items()}

    def run_step(batch_index: int) -> None:
        client.pull({table: ids[table][batch_index] for table in ids})
        client.push({table: (ids[table][batch_index], gradients[table]) for table in ids})

    return run_step


def compare_languages(client: chainps.Client, step_count: int) -> None:
    item, user = client.create_table("item", DIM, chainps.Adagrad()), client.create_table("user", DIM)
    run_step = make_client_step(client, {item: 1536, user: 512})
    measure_step_us(run_step, BATCH_COUNT)  # Creates the rows.
    command = ["step_benchmark", str(client.cluster_file), str(step_count)]
    print_comparison(
        "Standard step",
        {
            "C++": lambda: float(subprocess.check_output(command)),
            "Python": lambda: measure_step_us(run_step, step_count),
        },
    )


def main() -> None:
    with chainps.LocalCluster(servers=8, threads=1) as cluster, cluster.connect() as client:
        compare_languages(client, step_count=1000)


if __name__ == "__main__":
    main()

"""Measures how far a follower of `chainps publish` is behind, and what publishing costs the workers.

    ./dev run python benchmarks/publish.py workloads/standard.toml --interval 10

It runs the workload without its faults. An extra worker keeps assigning the time to a row, and the lag is the age of
that time in the follower. The publisher starts with the bench, so the prefill arrives as deltas too.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import threading
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import chainps

SAMPLE_INTERVAL_S = 0.05


def run_chainps(*arguments: object) -> None:
    subprocess.run(["chainps", *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--interval", type=int, default=10, help="0 runs no publisher")
    parser.add_argument("--dtype", default="float32")
    arguments = parser.parse_args()
    text = arguments.workload.read_text().partition("[[faults]]")[0]
    settings = tomllib.loads(text)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "workload.toml").write_text(text)
        counts = ["--servers", settings["servers"], "--spares", settings.get("spare_servers", 0)]
        # The default disk limit reserves space for periodic checkpoints, which this run does not take.
        options = ["--encryption", settings["encryption"], "--checkpoint-interval", 0, "--disk-limit", "20GB"]
        run_chainps("up", "--detach", "--data-dir", directory, *counts, *options)
        try:
            measure_run(directory, arguments.interval, arguments.dtype)
        finally:
            run_chainps("down", "--data-dir", directory, "--discard")


def measure_run(directory: Path, interval_s: int, dtype: str) -> None:
    cluster_file, output, report_file = directory / "cluster.toml", directory / "published", directory / "report.json"
    bench_command = ["bench", directory / "workload.toml", "--cluster", cluster_file, "--report", report_file]
    with chainps.connect(cluster_file) as client, ThreadPoolExecutor() as executor:
        client.create_table("clock", 1)
        bench = executor.submit(run_chainps, *bench_command, "--keep-tables")
        if interval_s > 0:
            options = ["--cluster", cluster_file, "--output", output, "--interval", interval_s, "--dtype", dtype]
            with subprocess.Popen(["chainps", "publish", *map(str, options)]) as publisher:
                try:
                    follow_versions(client, output, bench.done)
                finally:
                    publisher.terminate()
        bench.result()
    report = json.loads(report_file.read_text())
    print(f"push {report['push_ms']} ms, {report['steps_completed']} of {report['steps_due']} steps")
    print(f"{sum(report['violations'].values())} violations, {report['evictions']} evictions")
    print(f"push p99 {report['push_ms']['p99']:.1f} ms")


def follow_versions(client: chainps.Client, output: Path, is_finished: Callable[[], bool]) -> None:
    start_time = time.monotonic()
    lags_s, pauses_s, is_stopped = [0.0], [0.0], threading.Event()

    def assign_times() -> None:
        clock = client.get_table("clock")
        while not is_stopped.wait(SAMPLE_INTERVAL_S):
            clock.assign([0], [[time.monotonic() - start_time]])

    def sample_lags() -> None:
        clock = follower.get_table("clock")
        while not is_stopped.wait(SAMPLE_INTERVAL_S):
            pull_time = time.monotonic()
            lags_s.append(pull_time - start_time - clock.pull([0]).item())
            pauses_s.append(time.monotonic() - pull_time)

    while not list(output.glob("*.json")) and not is_finished():
        time.sleep(SAMPLE_INTERVAL_S)
    with chainps.open_export(output) as follower, ThreadPoolExecutor() as executor:
        tasks = [executor.submit(assign_times), executor.submit(sample_lags)]
        try:
            while not is_finished():
                old_version, apply_time = follower.version, time.monotonic()
                if follower.apply_deltas() != old_version:
                    duration_s, lag_s = time.monotonic() - apply_time, max(lags_s[-20:])
                    print(f"Applied version {follower.version} in {duration_s:.1f} s, at a lag of {lag_s:.1f} s")
                time.sleep(SAMPLE_INTERVAL_S)
        finally:
            is_stopped.set()
        for task in tasks:
            task.result()
    print(f"lag median {statistics.median(lags_s):.1f} s, max {max(lags_s):.1f} s; slowest pull {max(pauses_s):.2f} s")


if __name__ == "__main__":
    main()

"""Measures how far a follower of `chainps publish` is behind, and what publishing costs the workers.

    ./dev run python benchmarks/publish.py workloads/standard.toml --interval 10 --duration 180

It runs the workload without its faults. An extra worker keeps assigning the time to a row, and the lag is the age of
that time in the follower. The publisher starts with the training, so its first version has all rows. Other options are
passed to it. The follower has caught up once its lag is below the interval.
"""

import argparse
import json
import re
import statistics
import subprocess
import tempfile
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import chainps

SAMPLE_INTERVAL_S = 0.05
START_TIME = time.monotonic()


def get_elapsed_s() -> float:
    return time.monotonic() - START_TIME


def print_line(line: str) -> None:
    print(f"{get_elapsed_s():5.1f} {line.strip()}\n", end="", flush=True)


def run_chainps(*arguments: object) -> None:
    subprocess.run(["chainps", *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


class Command:
    """A chainps process whose lines are printed with their times."""

    def __init__(self, *arguments: object) -> None:
        command = ["chainps", *map(str, arguments)]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.lines: list[tuple[float, str]] = []
        threading.Thread(target=self.forward_lines, daemon=True).start()

    def forward_lines(self) -> None:
        for line in self.process.stdout or []:
            print_line(line)
            self.lines.append((get_elapsed_s(), line))

    def wait_for_line(self, prefix: str) -> float:
        """Returns the time of the first line with `prefix`."""
        while not (times_s := [time_s for time_s, line in self.lines if line.startswith(prefix)]):
            if self.process.poll() is not None:
                raise RuntimeError(f"{self.process.args!r} has exited before printing {prefix!r}")
            time.sleep(SAMPLE_INTERVAL_S)
        return times_s[0]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--interval", type=int, default=10, help="0 runs no publisher")
    parser.add_argument("--duration", type=int, default=120, help="of the training, in seconds")
    parser.add_argument("--before-prefill", action="store_true", help="start the publisher on the empty cluster")
    arguments, publish_options = parser.parse_known_args()
    text = arguments.workload.read_text().partition("[[faults]]")[0]
    text = re.sub(r"(?m)^duration_s = .*", f"duration_s = {arguments.duration}", text)
    settings = tomllib.loads(text)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "workload.toml").write_text(text)
        counts = ["--servers", settings["servers"], "--spares", settings.get("spare_servers", 0)]
        # The default disk limit reserves space for periodic checkpoints, which this run does not take.
        options = ["--encryption", settings["encryption"], "--checkpoint-interval", 0, "--disk-limit", "20GB"]
        run_chainps("up", "--detach", "--data-dir", directory, *counts, *options)
        try:
            measure_run(directory, arguments, publish_options)
        finally:
            run_chainps("down", "--data-dir", directory, "--discard")


def measure_run(directory: Path, arguments: argparse.Namespace, publish_options: list[str]) -> None:
    cluster_file, output, report_file = directory / "cluster.toml", directory / "published", directory / "report.json"
    samples: list[tuple[float, float]] = []
    with chainps.connect(cluster_file) as client, ThreadPoolExecutor() as executor:
        clock, is_finished = client.create_table("clock", 1), threading.Event()

        def assign_times() -> None:
            while not is_finished.wait(SAMPLE_INTERVAL_S):
                clock.assign([0], [[get_elapsed_s()]])

        bench = Command("bench", directory / "workload.toml", "--cluster", cluster_file, "--report", report_file)
        commands, assigning = [bench], executor.submit(assign_times)
        try:
            if not arguments.before_prefill:
                bench.wait_for_line("Training")
            if arguments.interval > 0:
                options = ["--cluster", cluster_file, "--output", output, "--interval", arguments.interval]
                commands.append(publisher := Command("publish", *options, *publish_options))
                publisher.wait_for_line("Published")
                following = executor.submit(follow_versions, output, is_finished)
                time.sleep(max(bench.wait_for_line("Training") + arguments.duration - get_elapsed_s(), 0))
                is_finished.set()
                publisher.process.terminate()
                samples = following.result()
            bench.process.wait()
        finally:
            is_finished.set()
            for command in commands:
                command.process.terminate()
                command.process.wait()
        assigning.result()
    report = json.loads(report_file.read_text())
    print(f"push {report['push_ms']} ms, {report['steps_completed']} of {report['steps_due']} steps")
    print(f"{sum(report['violations'].values())} violations, {report['evictions']} evictions")
    if samples:
        print_lags(samples, arguments.interval)
    print(f"push p99 {report['push_ms']['p99']:.1f} ms")


def follow_versions(output: Path, is_finished: threading.Event) -> list[tuple[float, float]]:
    """Returns the lag and the duration of each pull."""
    samples: list[tuple[float, float]] = []

    def sample_lags() -> None:
        clock = follower.get_table("clock")
        while True:
            pull_time_s = get_elapsed_s()
            assigned_time_s = clock.pull([0]).item()
            samples.append((get_elapsed_s() - assigned_time_s, get_elapsed_s() - pull_time_s))
            if is_finished.wait(SAMPLE_INTERVAL_S):
                return

    with chainps.open_export(output) as follower, ThreadPoolExecutor() as executor:
        print_line(f"Opened version {follower.version}")
        sampling = executor.submit(sample_lags)
        while not is_finished.wait(SAMPLE_INTERVAL_S):
            old_version, apply_time_s = follower.version, get_elapsed_s()
            if follower.apply_deltas() != old_version:
                duration_s, lag_s = get_elapsed_s() - apply_time_s, max(lag_s for lag_s, _ in samples[-20:])
                print_line(f"Applied version {follower.version} in {duration_s:.1f} s, at a lag of {lag_s:.1f} s")
        sampling.result()
    return samples


def print_lags(samples: list[tuple[float, float]], interval_s: int) -> None:
    lags_s, pull_times_s = zip(*samples, strict=True)
    first_index = next((index for index, lag_s in enumerate(lags_s) if lag_s < interval_s), 0)
    print(
        f"slowest pull {max(pull_times_s):.2f} s; lag median {statistics.median(lags_s):.1f} s, max {max(lags_s):.1f} s"
    )
    print(f"max lag after catching up {max(lags_s[first_index:]):.1f} s")


if __name__ == "__main__":
    main()

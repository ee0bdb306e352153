"""Prints where the time of a run on many machines went, as the tables of journal/time-at-full-size.md.

Each machine has a directory. It holds the output of sample_machine.py as `samples`, and either its servers' logs as
`server*.log` or its shard's `*.history`. The machines' clocks must agree. Needs the run's `chainps` on PATH.
"""

import argparse
import csv
import json
import re
import subprocess
from collections import defaultdict
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

FAILOVER_S = 2
MIN_CHECKPOINT_WRITE_BYTES = 40e6  # In one sample. The entries that follow a server's rows are less.
SHARE_NAMES = ["chainps", "its kernel", "other", "disk", "stolen", "idle"]


@dataclass
class Machine:
    name: str
    samples: list[dict[str, Any]]
    log: list[tuple[float, str]]
    spans: dict[str, npt.NDArray[np.float64]]  # By kind: rows of due, begin and end times.

    def select_samples(self, begin_s: float, end_s: float) -> list[dict[str, Any]]:
        return [sample for sample in self.samples if begin_s < sample["time_s"] <= max(end_s, begin_s + 1)]

    def find_log_times(self, text: str) -> list[float]:
        return [time_s for time_s, message in self.log if re.search(text, message)]


def read_machine(directory: Path, history_name: str) -> Machine:
    samples = [json.loads(line) for line in (directory / "samples").read_text().splitlines() if line.endswith("}")]
    log, spans = [], defaultdict(list)
    if (directory / history_name).exists():
        command = ["chainps", "bench-spans", str(directory / history_name)]
        for row in csv.DictReader(subprocess.check_output(command, text=True).splitlines()):
            spans[row["kind"]].append([float(row[key]) for key in ("due_s", "begin_s", "end_s")])
    for log_file in directory.glob("server*.log"):
        for timestamp, message in re.findall(r"^(\S+Z) (.*)", log_file.read_text(), re.MULTILINE):
            log.append((datetime.fromisoformat(timestamp).timestamp(), message))
    return Machine(directory.name, samples, sorted(log), {kind: np.array(rows) for kind, rows in spans.items()})


def compute_shares(samples: list[dict[str, Any]]) -> npt.NDArray[np.float64]:
    """Returns the percentages of the cores' time, in the order of SHARE_NAMES."""

    def sum_times(*keys: str) -> int:
        return sum(sample.get(key, 0) for sample in samples for key in keys)

    own_times = [sum_times("own_user"), sum_times("own_kernel")]
    other_time = max(sum_times("user", "nice", "system", "irq", "softirq") - sum(own_times), 0)
    times = np.array([*own_times, other_time, sum_times("iowait"), sum_times("steal"), sum_times("idle")])
    return np.asarray(100 * times / max(times.sum(), 1))


def describe_machines(machines: list[Machine], begin_s: float, end_s: float) -> str:
    samples = [sample for machine in machines for sample in machine.select_samples(begin_s, end_s)]
    return " / ".join(f"{share:.0f}" for share in compute_shares(samples))


def describe_slowest_servers(servers: list[Machine], begin_s: float, end_s: float) -> str:
    """Compares the typical server with the worst one of each moment."""
    stolen_shares, round_trips = defaultdict(list), defaultdict(list)
    for server in servers:
        for sample in server.select_samples(begin_s, end_s):
            stolen_shares[int(sample["time_s"])].append(compute_shares([sample])[SHARE_NAMES.index("stolen")])
            if sample.get("round_trip_ms"):
                round_trips[sample["time_s"] // 5].append(sample["round_trip_ms"])
    return " | ".join(
        " / ".join(
            f"{np.median([select(values) for values in moments.values()]):.0f}" for select in (np.median, np.max)
        )
        for moments in (stolen_shares, round_trips or {0: [np.nan]})
    )


def list_phases(
    servers: list[Machine], workers: list[Machine], arguments: argparse.Namespace
) -> dict[str, tuple[float, dict[str, float]]]:
    """Returns the time at which each phase began, and at which each machine finished it."""
    fault_s = arguments.fault_time
    launch_s = min(server.find_log_times("listens on")[0] for server in servers)
    phases = {"Start": (launch_s, {server.name: server.find_log_times("is admitted")[0] for server in servers})}
    for kind in ("fill", "connect"):
        intervals = {worker.name: worker.spans[kind][0] for worker in workers}
        begin_s = float(np.median([interval[1] for interval in intervals.values()]))
        phases[kind.title()] = (begin_s, {name: interval[2] for name, interval in intervals.items()})

    if arguments.checkpoint_times:
        checkpoint_times = {}
        for server in servers:
            for sample in server.select_samples(*arguments.checkpoint_times):
                if sample.get("disk_written_bytes", 0) > MIN_CHECKPOINT_WRITE_BYTES:
                    checkpoint_times[server.name] = sample["time_s"]
        phases["Checkpoint: rows"] = (arguments.checkpoint_times[0], checkpoint_times)

    epoch_s = min(time_s for server in servers for time_s in server.find_log_times("is a joiner") if time_s > fault_s)
    failover_times = {}
    for worker in workers:
        calls = np.concatenate([worker.spans[kind] for kind in ("push", "pull") if kind in worker.spans])
        failover_times[worker.name] = calls[calls[:, 1] < epoch_s, 2].max()
    phases["Failover"] = (fault_s, failover_times)

    copy_times = {}
    for server in servers:
        for time_s, message in server.log:
            copy = re.search(r"(range \d+): the copy from \S+ is complete after (\d+) ms", message)
            if copy and 0 < time_s - int(copy[2]) / 1000 - fault_s < FAILOVER_S:
                copy_times[f"{copy[1]} to {server.name}"] = time_s
    phases["Repair"] = (fault_s, copy_times)
    return phases


def print_phases(
    servers: list[Machine], workers: list[Machine], phases: dict[str, tuple[float, dict[str, float]]]
) -> None:
    print(f"Shares: {' / '.join(SHARE_NAMES)}. Stolen time and round trip: the typical server / the worst.")
    print("| Phase | Count | 50% | 90% | Last | Last three | Servers' shares | Workers' shares | Stolen | Round trip |")
    for name, (begin_s, end_times) in phases.items():
        half_s, most_s, last_s = np.percentile(list(end_times.values()), [50, 90, 100]) - begin_s
        last_names = ", ".join(sorted(end_times, key=end_times.__getitem__)[-3:])
        shares = " | ".join(describe_machines(machines, begin_s, begin_s + most_s) for machines in (servers, workers))
        slowest = describe_slowest_servers(servers, begin_s, begin_s + last_s)
        times = f"{half_s:.2f} | {most_s:.2f} | {last_s:.2f}"
        print(f"| {name} | {len(end_times)} | {times} | {last_names} | {shares} | {slowest} |")


def print_calls(servers: list[Machine], workers: list[Machine], periods: dict[str, tuple[float, float]]) -> None:
    print("| Calls | Per second | p50 | p99 | Longest | Over 2 s | Servers | Workers | Stolen | Round trip |")
    for kind in ("push", "pull"):
        if kind not in workers[0].spans:
            continue
        calls = np.concatenate([worker.spans[kind] for worker in workers])
        for name, (begin_s, end_s) in periods.items():
            selected = calls[(begin_s <= calls[:, 1]) & (calls[:, 1] < end_s)]
            if len(selected) == 0:
                continue
            durations_ms = 1000 * (selected[:, 2] - selected[:, 1])
            figures = [len(selected) / (end_s - begin_s), *np.percentile(durations_ms, [50, 99, 100])]
            cells = [f"{figure:.0f}" for figure in [*figures, (durations_ms > 2000).sum()]]
            cells += [describe_machines(machines, begin_s, end_s) for machines in (servers, workers)]
            print(f"| {kind}, {name} | {' | '.join(cells)} | {describe_slowest_servers(servers, begin_s, end_s)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", help="one per server or worker machine")
    parser.add_argument("--history-name", default="run.history")
    parser.add_argument("--fault-time", type=float, required=True, help="the Unix time of the fault")
    parser.add_argument("--checkpoint-times", type=float, nargs=2, help="its Unix begin and end times")
    arguments = parser.parse_args()
    machines = [read_machine(directory, arguments.history_name) for directory in arguments.directories]
    servers = [machine for machine in machines if machine.log]
    workers = [machine for machine in machines if machine.spans]
    phases = list_phases(servers, workers, arguments)
    print_phases(servers, workers, phases)

    _, load_begin_s, load_end_s = np.median([worker.spans["load"][0] for worker in workers], axis=0)
    fault_s, repair_end_s = arguments.fault_time, max(phases["Repair"][1].values())
    checkpoint_times = tuple(arguments.checkpoint_times or (load_end_s, load_end_s))
    periods = {
        "whole run": (load_begin_s, load_end_s),
        "before any event": (load_begin_s, min(fault_s, checkpoint_times[0])),
        "checkpoint": checkpoint_times,
        "failover": (fault_s - 0.2, fault_s + FAILOVER_S),
        "repair": (fault_s + FAILOVER_S, min(repair_end_s, load_end_s)),
        "after the repair": (repair_end_s, load_end_s),
    }
    print()
    print_calls(servers, workers, periods)


if __name__ == "__main__":
    main()

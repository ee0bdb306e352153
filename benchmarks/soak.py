"""Trains on workloads/soak.toml through random crashes, pauses and drains, and prints the drift of memory and push p99.

No fault hits server-0 or manager-0, because a restart would hide a leak. Uses the `chainps` on PATH.
"""

import argparse
import csv
import json
import random
import re
import statistics
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from scenarios import Report, run_bench, run_chainps, start_cluster

SERVER_COUNT = 5
WINDOW_COUNT = 6
WARM_UP_S = 20
SETTLE_TIMEOUT_S = 120
SERVERS = [f"server-{index}" for index in range(1, SERVER_COUNT + 1)]  # Includes the spare.
CONTROL_NODES = ["manager-1", "manager-2", "etcd-0", "etcd-1", "etcd-2"]


@dataclass
class Incident:
    name: str
    start_unix_s: float
    end_unix_s: float  # When the cluster had settled again.
    resident_mib: dict[str, float]  # Just before the incident.


class Cluster:
    def __init__(self, directory: Path, cluster_option: str, generator: random.Random) -> None:
        self.directory = directory
        self.cluster_option = cluster_option
        self.generator = generator

    def get_status(self) -> Report:
        return dict(json.loads(run_chainps("status", "--json", self.cluster_option)))

    def control_nodes(self, command: str, *names: str) -> None:
        run_chainps("local", command, *names, "--data-dir", self.directory)

    def interrupt_nodes(self, begin_command: str, end_command: str, names: list[str]) -> None:
        self.control_nodes(begin_command, *names)
        time.sleep(self.generator.uniform(0.05, 3))
        self.control_nodes(end_command, *names)

    def choose_nodes(self) -> list[str]:
        """Returns one or two servers, and in 30% of the calls also a manager or an etcd member."""
        servers = self.generator.sample(SERVERS, self.generator.choice([1, 1, 2]))
        return servers + self.generator.sample(CONTROL_NODES, int(self.generator.random() < 0.3))

    def crash_nodes(self) -> None:
        self.interrupt_nodes("kill", "restart", self.choose_nodes())

    def pause_nodes(self) -> None:
        self.interrupt_nodes("pause", "resume", self.choose_nodes())

    def drain_server(self) -> None:
        serving_names = {server["name"] for server in self.get_status()["servers"] if server["state"] == "serving"}
        name = self.generator.choice(sorted(serving_names.intersection(SERVERS)))
        run_chainps("drain", name, self.cluster_option)
        self.control_nodes("restart", name)

    def wait_until_settled(self) -> None:
        deadline = time.monotonic() + SETTLE_TIMEOUT_S
        while True:
            time.sleep(1)
            status = self.get_status()
            live_count = sum(server["state"] in ("serving", "spare") for server in status["servers"])
            if status["healthy"] and status["settled"] and live_count == SERVER_COUNT + 1:
                return
            if time.monotonic() > deadline:
                raise TimeoutError(f"the cluster has not settled after {SETTLE_TIMEOUT_S} s: {status}")

    def measure_resident_mib(self) -> dict[str, float]:
        status = self.get_status()
        servers = [server for server in status["servers"] if server["state"] in ("serving", "spare")]
        nodes = {node["name"]: read_resident_mib(node["pid"]) for node in servers + status["managers"]}
        return {
            "all servers": sum(nodes[server["name"]] for server in servers),
            "server-0": nodes["server-0"],
            "manager-0": nodes["manager-0"],
            "etcd": sum(read_resident_mib(member["pid"]) for member in status["etcd_members"]),
        }


INCIDENTS: list[Callable[[Cluster], None]] = [Cluster.crash_nodes, Cluster.pause_nodes, Cluster.drain_server]


def read_resident_mib(pid: int) -> float:
    return int(re.findall(r"VmRSS:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) / 1024


def run_incident(cluster: Cluster) -> Incident:
    inject_faults = cluster.generator.choice(INCIDENTS)
    resident_mib, start_unix_s = cluster.measure_resident_mib(), time.time()
    inject_faults(cluster)
    cluster.wait_until_settled()
    incident = Incident(inject_faults.__name__, start_unix_s, time.time(), resident_mib)
    print(json.dumps(vars(incident)), flush=True)
    return incident


def measure_window(incidents: list[Incident], pushes: list[tuple[float, float]]) -> dict[str, float]:
    """`pushes` holds the due time and the latency of each push."""

    def is_quiet(due_s: float) -> bool:
        return not any(incident.start_unix_s <= due_s <= incident.end_unix_s for incident in incidents)

    def compute_p99(latencies_ms: list[float]) -> float:
        return statistics.quantiles(latencies_ms, n=100)[-1]

    return {
        "push p99 ms": compute_p99([latency_ms for _, latency_ms in pushes]),
        "push p99 ms between incidents": compute_p99([latency_ms for due_s, latency_ms in pushes if is_quiet(due_s)]),
        **{
            f"{name} MiB": statistics.median(incident.resident_mib[name] for incident in incidents)
            for name in incidents[0].resident_mib
        },
    }


def print_drift(incidents: list[Incident], history: Path) -> None:
    pushes = [
        (float(row["due_s"]), 1000 * (float(row["end_s"]) - float(row["due_s"])))
        for row in csv.DictReader(run_chainps("bench-spans", history).splitlines())
        if row["kind"] == "push"
    ]
    windows = []
    for index in range(WINDOW_COUNT):
        window = incidents[index * len(incidents) // WINDOW_COUNT : (index + 1) * len(incidents) // WINDOW_COUNT]
        start_s, end_s = window[0].start_unix_s, window[-1].end_unix_s
        windows.append(measure_window(window, [push for push in pushes if start_s <= push[0] <= end_s]))
    print(dict(Counter(incident.name for incident in incidents)))
    for name in windows[0]:
        values = [window[name] for window in windows]
        print(f"{name}:", *(f"{value:.1f}" for value in values), f"(last over first {values[-1] / values[0]:.2f})")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output_directory", type=Path, help="receives the history and the report")
    parser.add_argument("--duration-s", type=float, default=3600, help="at least 300")
    parser.add_argument("--interval-s", type=float, default=15, help="the mean time between incidents")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    directory = arguments.output_directory
    directory.mkdir(parents=True)
    history, incidents = directory / "history", []
    options = [f"--servers={SERVER_COUNT}", "--spares=1", "--ranges=20", "--threads=1", "--memory-limit=2GiB"]
    options.append("--encryption=always")
    with ThreadPoolExecutor() as executor, start_cluster(directory / "cluster", *options) as cluster_option:
        cluster = Cluster(directory / "cluster", cluster_option, random.Random(arguments.seed))
        settings, deadline = [f"duration_s={arguments.duration_s}"], time.monotonic() + arguments.duration_s
        bench = executor.submit(run_bench, directory, "soak", settings, cluster_option, "--history", history)
        time.sleep(WARM_UP_S)
        while not bench.done() and time.monotonic() + 2 * arguments.interval_s < deadline:
            incidents.append(run_incident(cluster))
            time.sleep(arguments.interval_s * cluster.generator.uniform(0.5, 1.5))
        try:
            bench.result()
        finally:
            print_drift(incidents, history)


if __name__ == "__main__":
    main()

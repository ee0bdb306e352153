"""Measures the control plane of a large cluster, with one process and one range per server, and default timeouts.

A case is SCENARIO:SERVERS or SCENARIO:SERVERS:CORES. Uses the `chainps` on PATH, and prints one line per case.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import time
import urllib.request
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from large_cluster import ZONE_COUNT, LargeCluster, Status, get_cpu_s, send_signal
from namespace_training import create_output_directory

DEFAULT_CASES = ["idle:1000", "pause:256", "pause:144:7", "zone_loss:256", "growth:512", "doubling:500"]
# Longer than the managers wait for further servers before they add the registered ones to the ring.
QUIET_PERIOD_S = 3

Figures = dict[str, object]


def count_serving(status: Status) -> int:
    return sum(server["state"] == "serving" for server in status["servers"])


def wait_until_settled(cluster: LargeCluster, serving_count: int, timeout_s: float) -> Status:
    return cluster.wait_until(lambda status: status["settled"] and count_serving(status) == serving_count, timeout_s)


def count_other_evictions(cluster: LargeCluster, failed_indexes: Iterable[int]) -> int:
    failed = set(failed_indexes)
    return sum(index not in failed for index in cluster.list_evicted_servers())


def start_training(cluster: LargeCluster, arguments: argparse.Namespace) -> None:
    cluster.start_training(arguments.workers, arguments.step_interval_ms, arguments.duration_s)
    time.sleep(QUIET_PERIOD_S)


def finish_training(cluster: LargeCluster, arguments: argparse.Namespace) -> Figures:
    report = cluster.finish_training(arguments.duration_s + arguments.timeout_s)
    return {"longest_call_ms": round(max(report[key]["max"] for key in ("push_call_ms", "pull_call_ms")))}


def measure_idle(cluster: LargeCluster, _arguments: argparse.Namespace) -> Figures:
    """The CPU time of the busiest manager and of the mean server, in percent of a core."""
    duration_s = 5
    processes = [*cluster.managers, *cluster.servers]
    start_cpu_s = [get_cpu_s(process.pid) for process in processes]
    time.sleep(duration_s)
    percents = [100 * (get_cpu_s(p.pid) - start) / duration_s for p, start in zip(processes, start_cpu_s, strict=True)]
    manager_count = len(cluster.managers)
    return {
        "manager_cpu_percent": round(max(percents[:manager_count]), 1),
        "server_cpu_percent": round(sum(percents[manager_count:]) / len(cluster.servers), 2),
        "evictions": len(cluster.list_evicted_servers()),
    }


def measure_pause(cluster: LargeCluster, arguments: argparse.Namespace) -> Figures:
    """A zone's servers pause for 1 s during training. The time counts from their return until all serve."""
    start_training(cluster, arguments)
    paused_servers = cluster.servers[::ZONE_COUNT]
    send_signal(paused_servers, signal.SIGSTOP)
    time.sleep(1)
    send_signal(paused_servers, signal.SIGCONT)
    start_time = time.monotonic()
    cluster.wait_until(lambda status: count_serving(status) == len(cluster.servers), arguments.timeout_s)
    figures: Figures = {"serving_s": round(time.monotonic() - start_time, 1)}
    wait_until_settled(cluster, len(cluster.servers), arguments.timeout_s)
    figures["settled_s"] = round(time.monotonic() - start_time, 1)
    figures |= finish_training(cluster, arguments)
    return figures | {"other_evictions": count_other_evictions(cluster, range(0, len(cluster.servers), ZONE_COUNT))}


def measure_zone_loss(cluster: LargeCluster, arguments: argparse.Namespace) -> Figures:
    """A zone's servers, manager and etcd member are killed during training."""
    start_training(cluster, arguments)
    killed_indexes = range(0, len(cluster.servers), ZONE_COUNT)
    send_signal([cluster.managers[0], *cluster.servers[::ZONE_COUNT]], signal.SIGKILL)
    start_time = time.monotonic()
    survivor_count = len(cluster.servers) - len(killed_indexes)
    cluster.wait_until(
        lambda status: status["healthy"] and count_serving(status) == survivor_count, arguments.timeout_s
    )
    figures: Figures = {"healthy_s": round(time.monotonic() - start_time, 1)}
    figures |= finish_training(cluster, arguments)
    return figures | {"other_evictions": count_other_evictions(cluster, killed_indexes)}


def measure_growth(cluster: LargeCluster, arguments: argparse.Namespace) -> Figures:
    """A quarter more servers start during training, and an old one is killed as soon as they join the ring."""
    start_training(cluster, arguments)
    start_time = time.monotonic()
    cluster.start_servers(cluster.server_count // 4)
    cluster.wait_until(lambda status: count_serving(status) > cluster.server_count, arguments.timeout_s)
    cluster.servers[1].kill()
    figures: Figures = {"kill_s": round(time.monotonic() - start_time, 1)}
    cluster.wait_until(
        lambda status: status["healthy"] and count_serving(status) == len(cluster.servers) - 1, arguments.timeout_s
    )
    figures["healthy_s"] = round(time.monotonic() - start_time, 1)
    return figures | finish_training(cluster, arguments) | {"other_evictions": count_other_evictions(cluster, [1])}


def measure_doubling(cluster: LargeCluster, arguments: argparse.Namespace) -> Figures:
    """As many servers again start in an idle cluster. Meanwhile /live, which the event loop answers, is polled."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    start_time = time.monotonic()
    cluster.start_servers(cluster.server_count)
    longest_answer_s = 0.0
    with ThreadPoolExecutor() as executor:
        settled = executor.submit(wait_until_settled, cluster, len(cluster.servers), arguments.timeout_s)
        while not settled.done():
            request_time = time.monotonic()
            opener.open(f"http://{cluster.host}:{cluster.get_manager_port(0) + 1}/live").close()
            longest_answer_s = max(longest_answer_s, time.monotonic() - request_time)
            time.sleep(0.005)
    settled.result()
    return {
        "settled_s": round(time.monotonic() - start_time, 1),
        "longest_manager_answer_ms": round(1000 * longest_answer_s),
        "evictions": len(cluster.list_evicted_servers()),
    }


def summarize_costs(cluster: LargeCluster) -> Figures:
    """Since the start: the CPU time of the running processes, the maps, and why servers or connections failed."""
    logs = "".join(path.read_text() for path in cluster.directory.glob("*.log"))
    causes = re.findall(r"(?:server \S+ evicted|connection with \S+ failed): ([^\n(]*)", logs)
    return {
        "manager_cpu_s": round(max(get_cpu_s(p.pid) for p in cluster.managers if p.poll() is None), 1),
        "server_cpu_s": round(sum(get_cpu_s(p.pid) for p in cluster.servers if p.poll() is None)),
        "maps": len(set(re.findall(r" map (\d+): ", logs))),
        "causes": Counter(re.sub(r"\d+", "N", cause).strip() for cause in causes),
    }


SCENARIOS = {
    "idle": measure_idle,
    "pause": measure_pause,
    "zone_loss": measure_zone_loss,
    "growth": measure_growth,
    "doubling": measure_doubling,
}


def run_case(directory: Path, case: str, arguments: argparse.Namespace) -> Figures:
    scenario, server_count, *core_count = case.split(":")
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[: int(core_count[0])] if core_count else cores)
    directory.mkdir()
    figures: Figures = {}
    server_options = [f"--threads={arguments.threads}", f"--memory-limit={arguments.memory_limit}"]
    with closing(LargeCluster(directory, int(server_count), server_options)) as cluster:
        try:
            cluster.start_managers()
            start_time = time.monotonic()
            cluster.start_servers(cluster.server_count)
            cluster.wait_until(lambda status: status["healthy"], arguments.timeout_s)
            figures["startup_s"] = round(time.monotonic() - start_time, 1)
            time.sleep(QUIET_PERIOD_S)
            figures |= SCENARIOS[scenario](cluster, arguments)
        except (OSError, RuntimeError, subprocess.TimeoutExpired) as error:
            figures |= {"error": str(error), "evictions": len(cluster.list_evicted_servers())}
        figures |= summarize_costs(cluster)
    os.sched_setaffinity(0, cores)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"scenarios: {', '.join(SCENARIOS)}")
    parser.add_argument("cases", nargs="*", default=DEFAULT_CASES)
    parser.add_argument("--threads", type=int, default=1, help="of each server")
    parser.add_argument("--memory-limit", default="96MiB", help="of each server")
    parser.add_argument("--workers", type=int, default=24)
    parser.add_argument("--step-interval-ms", type=int, default=200)
    parser.add_argument("--duration-s", type=int, default=12, help="of the training")
    parser.add_argument("--timeout-s", type=float, default=40, help="of each wait for the cluster")
    parser.add_argument("--output-directory", type=Path, help="keeps the logs")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with create_output_directory(arguments.output_directory) as directory:
        for index, case in enumerate(arguments.cases):
            print(case, json.dumps(run_case(directory / f"case-{index}", case, arguments)), flush=True)


if __name__ == "__main__":
    main()

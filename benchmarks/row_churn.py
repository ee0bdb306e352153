"""Measures whether memory and latency stay level while rows come and go. Uses the `chainps` on PATH.

churn     Passes ids of many times the memory limit through a table with ttl_s, during a crash and its copies,
          the splits for an added server, and checkpoints.
latency   Compares push p99 with and without ttl_s, in alternating runs without faults.
refill    Fills and drops a table repeatedly.
"""

import argparse
import json
import re
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

import chainps

MIB = 1 << 20
DIM = 64
ROW_BYTES = 8 + 2 * 4 * DIM  # The id, the values and Adagrad's accumulators.
SERVER_COUNT = 4
WORKER_COUNT = 8
STEP_INTERVAL_S = 0.1
WORKLOAD = f"""
name = "churn"
seed = 1
servers = {SERVER_COUNT}
workers = {WORKER_COUNT}
step_interval_ms = {1000 * STEP_INTERVAL_S}
duration_s = {{duration_s}}

[[tables]]
name = "item"
rows = 100000
dim = {DIM}
optimizer = "adagrad"
rows_per_step = {{rows_per_step}}
key_layout = "hashed"
prefill = false
new_id_fraction = 0.5
"""


def start_bench(
    cluster: chainps.LocalCluster, arguments: argparse.Namespace, duration_s: float, *, has_ttl: bool
) -> Any:
    workload = WORKLOAD.format(duration_s=duration_s, rows_per_step=2 * arguments.new_ids_per_step)
    (path := cluster.data_dir / "workload.toml").write_text(workload + has_ttl * f"ttl_s = {arguments.ttl_s}\n")
    command = [
        "chainps",
        "bench",
        path,
        "--cluster",
        cluster.cluster_file,
        "--report",
        cluster.data_dir / "report.json",
    ]
    return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def read_report(cluster: chainps.LocalCluster, bench: Any) -> dict[str, Any]:
    """The bench fails on a refused push, diverged replicas, and rows that expire early or return."""
    output = bench.communicate()[0]
    if bench.returncode != 0:
        raise SystemExit(f"the bench has failed:\n{output}")
    return dict(json.loads((cluster.data_dir / "report.json").read_text()))


def measure_resident_mib(cluster: chainps.LocalCluster) -> list[int]:
    """Returns the resident memory of each serving server."""
    pids = [server["pid"] for server in cluster.get_status()["servers"] if server["state"] == "serving"]
    pages = [Path(f"/proc/{pid}/status").read_text() for pid in pids]
    return [int(re.findall(r"VmRSS:\s*(\d+)", page)[0]) // 1024 for page in pages]


def run_churn(arguments: argparse.Namespace) -> None:
    limit_bytes = arguments.memory_limit_mib * MIB
    # What each of the initial servers would receive without expiry.
    bytes_per_s = WORKER_COUNT / STEP_INTERVAL_S * arguments.new_ids_per_step * ROW_BYTES * 3 / SERVER_COUNT
    duration_s = arguments.limit_multiple * limit_bytes / bytes_per_s
    options: dict[str, Any] = {"servers": SERVER_COUNT, "spares": 1, "ranges": 4, "memory_limit": limit_bytes}
    with chainps.LocalCluster(**options) as cluster, cluster.connect() as client, tempfile.TemporaryDirectory() as root:
        events: dict[int, tuple[str, Callable[[], object]]] = {
            3: ("checkpoint", lambda: client.save_checkpoint(Path(root, "first"))),
            5: ("new server", cluster.add_server),
            9: ("crash", lambda: cluster.kill_node("server-1")),
            12: ("checkpoint", lambda: client.save_checkpoint(Path(root, "second"))),
            14: ("restart", lambda: cluster.restart_node("server-2")),
        }
        bench, start_time = start_bench(cluster, arguments, duration_s, has_ttl=True), time.monotonic()
        for index in range(1, 21):
            time.sleep(max(start_time + index * duration_s / 20 - time.monotonic(), 0))
            resident_mib, range_count = measure_resident_mib(cluster), len(cluster.get_status()["ranges"])
            name, run_event = events.get(index, ("", lambda: None))
            print(f"{time.monotonic() - start_time:5.0f} s: {range_count} ranges, resident MiB {resident_mib} {name}")
            run_event()
        report = read_report(cluster, bench)
    multiple = arguments.limit_multiple * report["steps_completed"] / report["steps_due"]
    print(f"{multiple:.1f} times the limit of {arguments.memory_limit_mib} MiB, no violation, push {report['push_ms']}")


def run_latency(arguments: argparse.Namespace) -> None:
    p99_ms: dict[bool, list[float]] = {False: [], True: []}
    for has_ttl in (False, True) * arguments.repeats:
        with chainps.LocalCluster(servers=SERVER_COUNT, ranges=8, threads=1) as cluster:
            report = read_report(cluster, start_bench(cluster, arguments, arguments.duration_s, has_ttl=has_ttl))
        p99_ms[has_ttl].append(report["push_ms"]["p99"])
        print(
            f"ttl_s {arguments.ttl_s if has_ttl else None}: push {report['push_ms']}, pull p99 "
            f"{report['pull_ms']['p99']}, server CPU {report['server_cpu_us_per_pair']} us per pair"
        )
    print(
        f"median push p99 with expiry: {statistics.median(p99_ms[True]) / statistics.median(p99_ms[False]):.2f} times"
    )


def run_refill(arguments: argparse.Namespace) -> None:
    batches, gradients = np.arange(400_000).reshape(10, -1), np.ones((40_000, DIM), np.float32)
    with chainps.LocalCluster() as cluster, cluster.connect() as client:
        for cycle in range(1, arguments.cycles + 1):
            table = client.create_table("item", DIM)
            for ids in batches:
                table.push(ids, gradients)
            client.flush()
            if cycle in (1, 2, 5) or cycle % 10 == 0:
                print(f"cycle {cycle}: the servers have {sum(measure_resident_mib(cluster))} MiB resident")
            client.drop_table("item")


def main() -> None:
    runs = {"churn": run_churn, "latency": run_latency, "refill": run_refill}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=runs)
    parser.add_argument("--ttl-s", type=float, default=2)
    parser.add_argument("--new-ids-per-step", type=int, default=750, help="of each worker")
    parser.add_argument("--memory-limit-mib", type=int, default=256, help="for churn")
    parser.add_argument("--limit-multiple", type=float, default=20, help="for churn")
    parser.add_argument("--duration-s", type=float, default=15, help="for latency")
    parser.add_argument("--repeats", type=int, default=3, help="for latency")
    parser.add_argument("--cycles", type=int, default=80, help="for refill")
    arguments = parser.parse_args()
    runs[arguments.case](arguments)


if __name__ == "__main__":
    main()

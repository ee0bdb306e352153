"""Measures copies of large ranges. Uses the `chainps` on PATH.

repair   Crashes a server, pauses one of its neighbours periodically, and counts the bytes that the repair copies.
growth   Adds an eighth more servers to a cluster that is nearly at its memory limit.
"""

import argparse
import re
import time
import urllib.request
from typing import Any

import numpy as np

import chainps

DIM = 256
ROW_BYTES = 4 * DIM + 26
BATCH_ROW_COUNT = 50_000
MIB = 1 << 20


def fill_table(client: chainps.Client, row_count: int) -> chainps.Table:
    table = client.create_table("item", DIM, chainps.SGD(lr=1.0), chainps.Zeros())
    gradients = np.full((BATCH_ROW_COUNT, DIM), -1, np.float32)
    for first_id in range(0, row_count, BATCH_ROW_COUNT):
        ids = np.arange(first_id, min(first_id + BATCH_ROW_COUNT, row_count))
        table.push(ids, gradients[: len(ids)])
    client.flush()
    return table


def read_server_metric(status: dict[str, Any], name: str) -> list[float]:
    """Returns the value of each serving server."""
    values = []
    for server in status["servers"]:
        if server["state"] == "serving":
            with urllib.request.urlopen(f"http://{server['metrics_address']}/metrics") as response:
                values.append(float(re.findall(rf"^{name} (\S+)", response.read().decode(), re.MULTILINE)[0]))
    return values


def run_repair(arguments: argparse.Namespace) -> None:
    with chainps.LocalCluster(servers=3, spares=1, ranges=3, threads=1) as cluster, cluster.connect() as client:
        row_count = arguments.mib * MIB // ROW_BYTES
        table = fill_table(client, row_count)
        initial_bytes = sum(read_server_metric(cluster.get_status(), "chainps_server_repair_received_bytes_total"))
        cluster.kill_node("server-0")
        start_time = pause_time = time.monotonic()
        ids, gradients = np.arange(0, row_count, row_count // 256), np.full((512, DIM), -1, np.float32)
        pause_count = push_count = 0
        while True:
            table.push(ids, gradients[: len(ids)])
            push_count += 1
            if (status := cluster.get_status())["healthy"] and time.monotonic() > start_time + 1:
                break
            if time.monotonic() > start_time + arguments.timeout_s:
                print(f"the repair has not ended after {arguments.timeout_s} s")
                break
            if time.monotonic() > pause_time + arguments.pause_interval_s:
                pause_time, pause_count = time.monotonic(), pause_count + 1
                cluster.pause_node("server-1")
                time.sleep(arguments.pause_s)
                cluster.resume_node("server-1")
        duration_s = time.monotonic() - start_time
        copied_bytes = sum(read_server_metric(status, "chainps_server_repair_received_bytes_total")) - initial_bytes
        print(
            f"{duration_s:.1f} s, {pause_count} pauses, epochs {[entry['epoch'] for entry in status['ranges']]}: "
            f"copied {copied_bytes / (row_count * (4 * DIM + 12)):.3f} times the replica of {arguments.mib} MiB"
        )
        if not (table.pull(ids) == push_count + 1).all():
            raise SystemExit("a row has a wrong value")
        cluster.verify_replicas()


def run_growth(arguments: argparse.Namespace) -> None:
    server_count, limit_bytes = arguments.servers, arguments.mib * MIB
    with (
        chainps.LocalCluster(servers=server_count, ranges=server_count, threads=1, memory_limit=limit_bytes) as cluster,
        cluster.connect() as client,
    ):

        def print_usage() -> None:
            status = cluster.get_status()
            usages = np.array(read_server_metric(status, "chainps_server_allocated_bytes")) / limit_bytes
            print(
                f"{len(usages)} servers, {len(status['ranges'])} ranges: {usages.min():.0%} to {usages.max():.0%} "
                f"of the limit, the fullest at {usages.max() / usages.mean():.2f} times the mean"
            )

        fill_table(client, int(0.9 * limit_bytes * server_count / 3 / ROW_BYTES))
        print_usage()
        for _ in range(server_count // 8):
            cluster.add_server()
        deadline = time.monotonic() + arguments.timeout_s
        while time.monotonic() < deadline:
            time.sleep(1)
            if (status := cluster.get_status())["settled"] and len(status["ring"]) > server_count:
                break
        print_usage()
        cluster.verify_replicas()


def main() -> None:
    runs = {"repair": run_repair, "growth": run_growth}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=runs)
    parser.add_argument("--mib", type=int, default=1024, help="the rows of each server, or its limit for growth")
    parser.add_argument("--servers", type=int, default=8, help="for growth")
    parser.add_argument("--pause-s", type=float, default=0.6, help="for repair")
    parser.add_argument("--pause-interval-s", type=float, default=3, help="for repair")
    parser.add_argument("--timeout-s", type=float, default=120)
    arguments = parser.parse_args()
    runs[arguments.case](arguments)


if __name__ == "__main__":
    main()

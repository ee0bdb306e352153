"""Times a repair at the standard load while each server's link is limited to twice its training traffic.

Each node has its own network namespace, which needs root, `ip`, `tc` and `nft`. Uses the `chainps` on PATH.
"""

import argparse
import importlib
import json
import math
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from scenarios import STANDARD_REPLICA_ROW_COUNT, WORKLOAD_DIRECTORY, Report, count_rows, get_push_timeline, run_bench

RANGE_COUNT = 64
RANGE_COPY_BYTES = (12_000_000 * (8 + 512) + 4_000_000 * (8 + 256)) // RANGE_COUNT  # Ids, values and optimizer state.
STANDARD_STEP_INTERVAL_MS = 200
MIN_TRAINING_BYTES_PER_S = 10e6

Cluster = Any  # The NamespaceCluster of the tests, which has no type annotations.
LinkBytes = Counter[tuple[str, str]]  # By host name and direction.


def create_cluster(directory: Path) -> Cluster:
    sys.path.append(str(Path(__file__).resolve().parents[1] / "tests" / "cluster"))
    return importlib.import_module("namespace_cluster").NamespaceCluster(directory)


def read_link_bytes(cluster: Cluster) -> LinkBytes:
    with cluster.network.router.enter_namespaces():
        lines = Path("/proc/thread-self/net/dev").read_text().splitlines()[2:]
    counters = {device.strip(): fields.split() for device, fields in (line.split(":") for line in lines)}
    link_bytes = LinkBytes()
    for name in cluster.servers + cluster.spares:
        fields = counters[cluster.hosts[name].router_device]
        link_bytes[name, "output"], link_bytes[name, "input"] = int(fields[0]), int(fields[8])
    return link_bytes


def measure_traffic(cluster: Cluster) -> float:
    """Returns the bytes/s of the next second: the mean over the servers and both directions."""
    start_time, start_bytes = time.time(), read_link_bytes(cluster)
    time.sleep(1)
    link_bytes = read_link_bytes(cluster) - start_bytes
    mean_bytes = statistics.mean(count for (name, _), count in link_bytes.items() if name in cluster.servers)
    return mean_bytes / (time.time() - start_time)


def wait_for_steady_traffic(cluster: Cluster, bench: Future[Report]) -> float:
    """Returns the bytes/s of training, once two successive measurements agree."""
    previous, current = 0.0, measure_traffic(cluster)
    while current < MIN_TRAINING_BYTES_PER_S or not math.isclose(previous, current, rel_tol=0.05):
        if bench.done():
            bench.result()
            raise SystemExit("the training traffic never became steady: use a larger --scale")
        previous, current = current, measure_traffic(cluster)
    return current


def limit_links(cluster: Cluster, bytes_per_s: float) -> None:
    mbit_per_s = round(bytes_per_s * 8e-6)
    print(f"link limit: {mbit_per_s} Mbit/s")
    for name in cluster.servers + cluster.spares:
        cluster.network.limit_rate(name, mbit_per_s)


def count_copy_bytes(status: dict[str, Any], scale: int) -> LinkBytes:
    """Returns the bytes that the copies in `status` send over each link."""
    names = {server["id"]: server["name"] for server in status["servers"]}
    copy_bytes = LinkBytes()
    for entry in status["ranges"]:
        for joiner in entry["joiners"]:
            copy_bytes[names[entry["members"][-1]], "output"] += RANGE_COPY_BYTES // scale
            copy_bytes[names[joiner], "input"] += RANGE_COPY_BYTES // scale
    return copy_bytes


def measure_repair(cluster: Cluster, failure_count: int, scale: int, limit_bytes_per_s: float) -> None:
    victims = cluster.get_chain()[:failure_count]

    def has_evicted_victims(status: dict[str, Any]) -> bool:
        return not any(server["state"] == "serving" for server in status["servers"] if server["name"] in victims)

    for name in victims:
        cluster.processes[name].kill()
    start_time, start_bytes = time.time(), read_link_bytes(cluster)
    copy_bytes = count_copy_bytes(cluster.wait_for_status(has_evicted_victims), scale)
    cluster.wait_for_status(lambda status: all(len(entry["members"]) >= 3 for entry in status["ranges"]))
    duration_s = time.time() - start_time
    training_bytes = read_link_bytes(cluster) - start_bytes - copy_bytes
    share, link = max(
        (count / (limit_bytes_per_s * duration_s - training_bytes[link]), link) for link, count in copy_bytes.items()
    )
    print(f"repair: {duration_s:.1f} s, with {share:.0%} of the bandwidth that training left on the", *link)


def build_scale_settings(scale: int) -> list[str]:
    workload = tomllib.loads((WORKLOAD_DIRECTORY / "standard.toml").read_text())
    tables = (table | {"rows": table["rows"] // scale} for table in workload["tables"])
    texts = (",".join(f"{key}={json.dumps(value)}" for key, value in table.items()) for table in tables)
    return [f"step_interval_ms={STANDARD_STEP_INTERVAL_MS * scale}", "tables=[{" + "},{".join(texts) + "}]"]


def run_scenario(directory: Path, arguments: argparse.Namespace) -> None:
    with ThreadPoolExecutor() as executor, create_cluster(directory) as cluster:
        cluster.start(servers=8, spares=arguments.failures, ranges=RANGE_COUNT, memory_limit="8GB")
        cluster_option = f"--cluster={cluster.file}"
        settings = ["faults=[]", "duration_s=30", *build_scale_settings(arguments.scale), *arguments.set]
        bench = executor.submit(run_bench, directory, "standard", settings, cluster_option)
        while not bench.done() and count_rows(cluster_option) < STANDARD_REPLICA_ROW_COUNT // arguments.scale:
            time.sleep(0.2)
        limit_bytes_per_s = arguments.limit_factor * wait_for_steady_traffic(cluster, bench)
        limit_links(cluster, limit_bytes_per_s)
        measure_repair(cluster, arguments.failures, arguments.scale, limit_bytes_per_s)
        end_time = time.time()
        report = bench.result()
    timeline = report["timeline"]
    end_s = end_time - timeline["start_unix_s"]
    if arguments.timeline:
        print("push p99:", *get_push_timeline(report, "p99", 0, end_s + 1))
    if end_s * 1000 > len(timeline["push_ms"]["p99"]) * timeline["period_ms"]:
        raise SystemExit(f"training ended before the repair: set duration_s above {end_s:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--failures", type=int, choices=[1, 2], default=1, help="crashed members of one chain")
    parser.add_argument("--limit-factor", type=float, default=2, help="the link limit over the training traffic")
    parser.add_argument("--scale", type=int, choices=[1, 2, 4, 8], default=1, help="divides the rows and the step rate")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="as for chainps bench")
    parser.add_argument("--timeline", action="store_true", help="print the push p99 of each period")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        try:
            run_scenario(Path(directory), arguments)
        except subprocess.CalledProcessError as error:
            raise SystemExit(error.stdout + error.stderr) from None


if __name__ == "__main__":
    main()

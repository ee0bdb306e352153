"""Trains standard.toml on a cluster with a network namespace per node, for scenarios that inject their own faults.

Needs root, `ip`, `tc` and `nft`. Uses the `chainps` on PATH.
"""

import argparse
import importlib
import json
import math
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from scenarios import STANDARD_REPLICA_ROW_COUNT, WORKLOAD_DIRECTORY, Report, count_rows, run_bench

RANGE_COUNT = 64
MIN_TRAINING_BYTES_PER_S = 10e6
LATENCY_BOUND_MS = 50

Cluster = Any  # The NamespaceCluster of the tests, which has no type annotations.
LinkBytes = Counter[tuple[str, str]]  # By host name and direction.


@dataclass
class Training:
    cluster: Cluster
    bench: Future[Report]
    bytes_per_s: float  # The mean over the servers and both directions.

    def wait_for_report(self) -> Report:
        return self.bench.result()


def add_training_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--scale", type=int, choices=[1, 2, 4, 8], default=1, help="divides the rows and the step rate")
    add_bench_arguments(parser)


def add_bench_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="as for chainps bench")
    parser.add_argument("--timeline", action="store_true", help="print the push p99 of each period")
    parser.add_argument(
        "--output-directory", type=Path, help="a new directory for the report and logs; by default kept only on failure"
    )


@contextmanager
def start_training(arguments: argparse.Namespace, spare_count: int, duration_s: float) -> Iterator[Training]:
    """Yields once the training traffic is steady. `arguments` are those of `add_training_arguments`."""
    with (
        create_output_directory(arguments.output_directory) as directory,
        ThreadPoolExecutor() as executor,
        create_cluster(directory) as cluster,
    ):
        cluster.start(servers=8, spares=spare_count, ranges=RANGE_COUNT, memory_limit="8GB")
        cluster_option = f"--cluster={cluster.file}"
        settings = ["faults=[]", f"duration_s={duration_s}", *build_scale_settings(arguments.scale), *arguments.set]
        bench = executor.submit(run_bench, directory, "standard", settings, cluster_option)
        while not bench.done() and count_rows(cluster_option) < STANDARD_REPLICA_ROW_COUNT // arguments.scale:
            time.sleep(0.2)
        yield Training(cluster, bench, wait_for_steady_traffic(cluster, bench))


@contextmanager
def create_output_directory(requested_directory: Path | None) -> Iterator[Path]:
    """Without `requested_directory`, yields a temporary directory that is deleted unless the run fails."""
    directory = requested_directory.resolve() if requested_directory else Path(tempfile.mkdtemp(prefix="chainps-"))
    directory.mkdir(parents=True, exist_ok=True)
    if any(directory.iterdir()):
        raise SystemExit(f"--output-directory {directory} is not empty")
    try:
        yield directory
    except BaseException as error:
        print(f"the report and logs are in {directory}", file=sys.stderr)
        if isinstance(error, subprocess.CalledProcessError):
            raise SystemExit(f"{error}\n{error.stdout or ''}{error.stderr or ''}") from None
        raise
    if not requested_directory:
        shutil.rmtree(directory)


def create_cluster(directory: Path) -> Cluster:
    sys.path.append(str(Path(__file__).resolve().parents[1] / "tests" / "cluster"))
    return importlib.import_module("namespace_cluster").NamespaceCluster(directory)


def build_scale_settings(scale: int) -> list[str]:
    workload = tomllib.loads((WORKLOAD_DIRECTORY / "standard.toml").read_text())
    tables = (table | {"rows": table["rows"] // scale} for table in workload["tables"])
    texts = (",".join(f"{key}={json.dumps(value)}" for key, value in table.items()) for table in tables)
    return [f"step_interval_ms={workload.get('step_interval_ms', 200) * scale}", "tables=[{" + "},{".join(texts) + "}]"]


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


def measure_recovery_s(report: Report, fault_unix_s: float) -> float:
    """Returns the time from a fault until push p99 stays within the bound, or infinity if it ends above it."""
    timeline = report["timeline"]
    periods = timeline["push_ms"]["p99"]
    end_index = max((index + 1 for index, latency in enumerate(periods) if latency > LATENCY_BOUND_MS), default=0)
    if end_index == len(periods):
        return math.inf
    return max(0.0, float(timeline["start_unix_s"] + end_index * timeline["period_ms"] / 1000 - fault_unix_s))

"""Runs the scenarios of docs/performance.md with the `chainps` on PATH, and prints the figures of each."""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

WORKLOAD_DIRECTORY = Path(__file__).resolve().parents[1] / "workloads"
STANDARD_REPLICA_ROW_COUNT = 3 * 16_000_000

Report = dict[str, Any]


def build_fault_settings(action: str, *targets: str, duration_s: int = 15) -> list[str]:
    """Returns the settings of a run in which `action` hits all `targets` after a third of `duration_s`."""
    faults = ",".join(f'{{at_s={duration_s / 3},action="{action}",target="{target}"}}' for target in targets)
    return [f"duration_s={duration_s}", f"faults=[{faults}]"]


CRASH = build_fault_settings("kill", "head", duration_s=24)

# A workload's name, followed by the settings that replace its keys.
SCENARIOS = {
    "standard": ["standard"],
    "range_copy": ["range_copy"],
    "uniform": ["uniform"],
    "one_silent": ["standard", *build_fault_settings("isolate", "head")],
    "two_silent": ["standard", *build_fault_settings("isolate", "head", "middle")],
    "short_pause": ["standard", "duration_s=15", 'faults=[{at_s=5,action="pause",target="head",duration_s=1}]'],
    "busy_cores": ["standard", "duration_s=600", "faults=[]"],
    "busy_cores_fixed_timeout": ["standard", "duration_s=600", "faults=[]", "min_failure_timeout_ms=500"],
    "soak": ["standard", "duration_s=1800", "faults=[]", "random_fault_interval_s=10"],
    "with_etcd_leader": ["standard", *build_fault_settings("kill", "etcd_leader", "head")],
    "with_manager": ["standard", *build_fault_settings("kill", "manager", "head")],
    "range_copy_isolated": ["range_copy", *build_fault_settings("isolate", "head", duration_s=30)],
    "16_servers": ["standard", "servers=16", "workers=500", "workers_per_process=1", *CRASH],
    "64_servers": ["small_messages", "servers=64", "workers=2000", "step_interval_ms=600", *CRASH],
    "256_servers": [
        "small_messages",
        *["servers=256", "ranges=256", "workers=8000", "workers_per_process=50", "step_interval_ms=24000", *CRASH],
    ],
}

# The faults that strike while a checkpoint is written at the standard load.
CHECKPOINT_START_S = 7
CHECKPOINT_SCENARIOS = {
    "checkpoint": "faults=[]",
    "checkpoint_server_crash": 'faults=[{at_s=8.5,action="kill",target="head"}]',
    "checkpoint_worker_crashes": 'faults=[{at_s=8.5,action="kill",target="workers",count=10},'
    '{at_s=9.5,action="restart",target="workers",count=10,duration_s=0.5}]',
}


def run_chainps(*arguments: object) -> str:
    return subprocess.run(["chainps", *map(str, arguments)], capture_output=True, text=True, check=True).stdout


def run_bench(directory: Path, workload: str, settings: list[str], *options: object) -> Report:
    """Prints the report's summary even if the run fails."""
    report_file = directory / "report.json"
    set_options = [f"--set={setting}" for setting in settings]
    try:
        run_chainps("bench", WORKLOAD_DIRECTORY / f"{workload}.toml", "--report", report_file, *set_options, *options)
    finally:
        if report_file.exists() and (text := report_file.read_text()):
            report: Report = json.loads(text)
            print_summary(report)
    return report


def print_summary(report: Report) -> None:
    violations = {kind: count for kind, count in report["violations"].items() if count}
    calls = ["quiet_push", "quiet_pull", "push", "pull", "copy_push"]
    print("p99 ms:", *(f"{call} {report[f'{call}_ms']['p99']}" for call in calls))
    print(
        f"push p50 {report['push_ms']['p50']}, longest {max(report['push_ms']['max'], report['pull_ms']['max'])},",
        f"repair s {[fault['repair_s'] for fault in report['faults']]},",
        f"steps {report['steps_completed'] / report['steps_due']:.2%},",
        f"messages/worker/s {report['update_messages_per_worker_s']:.0f}",
    )
    print(
        f"us/pair: server {report['server_cpu_us_per_pair']} worker {report['worker_cpu_us_per_pair']},",
        f"memory {(report['server_rss_bytes'] or 0) / report['state_bytes']:.3f}x,",
        f"violations {violations or 0}, false evictions {report['unexplained_evictions']},",
        f"healthy {report['healthy']}",
    )
    if "copied_row_bytes" not in report:  # Version 0.1.0, as the baseline of a comparison.
        return
    print(
        f"repair traffic MB {[round(fault['copied_bytes'] / 1e6) for fault in report['faults']]},",
        f"copied rows MB {report['copied_row_bytes'] / 1e6:.1f},",
        f"state of all servers MB {report['state_bytes'] / 1e6:.0f}",
    )


def get_push_timeline(report: Report, percentile: str, start_s: float, end_s: float) -> list[float]:
    timeline = report["timeline"]
    start_index, end_index = (max(0, round(time_s * 1000 / timeline["period_ms"])) for time_s in (start_s, end_s))
    return [round(latency_ms or 0, 1) for latency_ms in timeline["push_ms"][percentile][start_index:end_index]]


@contextmanager
def start_cluster(directory: Path, *options: object) -> Iterator[str]:
    """Yields the option that selects the cluster."""
    run_chainps("up", "--detach", "--temporary", "--data-dir", directory, *options)
    try:
        yield f"--cluster={directory / 'cluster.toml'}"
    finally:
        run_chainps("down", "--discard", "--data-dir", directory)


@contextmanager
def run_busy_loops(cpus: Iterable[int]) -> Iterator[None]:
    program = f"import os\nwhile os.getppid() == {os.getpid()}: pass"
    with ExitStack() as stack:
        for cpu in cpus:
            process = stack.enter_context(subprocess.Popen([sys.executable, "-c", program]))
            stack.callback(process.kill)
            os.sched_setaffinity(process.pid, {cpu})
        yield


def count_rows(cluster_option: str) -> int:
    return sum(server["rows"] for server in json.loads(run_chainps("status", "--json", cluster_option))["servers"])


def print_rate(operation: str, checkpoint: Path, duration_s: float) -> None:
    size_gb = sum(file.stat().st_size for file in checkpoint.iterdir()) / 1e9
    print(f"{operation}: {size_gb:.1f} GB in {duration_s:.1f} s, {size_gb / duration_s:.2f} GB/s")


def measure_checkpoint(directory: Path, checkpoint: Path, history: Path, settings: list[str]) -> None:
    with ThreadPoolExecutor() as executor, start_cluster(directory / "saved", "--servers=8", "--spares=1") as cluster:
        settings = ["duration_s=30", *settings]
        bench = executor.submit(run_bench, directory, "standard", settings, cluster, "--history", history)
        while not bench.done() and count_rows(cluster) < STANDARD_REPLICA_ROW_COUNT:
            time.sleep(0.2)
        time.sleep(CHECKPOINT_START_S)
        start_time = time.time()
        run_chainps("checkpoint", cluster, "--output", checkpoint)
        duration_s = time.time() - start_time
        report = bench.result()
    print_rate("checkpoint", checkpoint, duration_s)
    rss_bytes = [byte_count for _, byte_count in report["timeline"]["server_rss_bytes"]]
    print(f"peak growth of server memory: {(max(rss_bytes) - rss_bytes[0]) / 1e9:.2f} GB")
    start_s = start_time - report["timeline"]["start_unix_s"]
    for fault in report["faults"]:
        delay_s = fault["at_s"] - start_s
        print(f"{fault['action']} {fault['target']}: {delay_s:.1f} s after the checkpoint began")
        if not 0 < delay_s < duration_s:
            raise SystemExit("the fault missed the checkpoint")
    for name, interval in {"before": (0, start_s), "during": (start_s, start_s + duration_s)}.items():
        if periods := get_push_timeline(report, "p99", *interval):
            print(
                f"push p99 ms per period {name}: median {statistics.median(periods):.1f}, max {max(periods)},",
                f"{sum(latency_ms > 20 for latency_ms in periods)} of {len(periods)} over 20",
            )


def measure_restore(directory: Path, checkpoint: Path, history: Path) -> None:
    start_time = time.time()
    with start_cluster(directory / "restored", "--servers=5", "--restore", checkpoint) as cluster:
        print_rate("restore", checkpoint, time.time() - start_time)
        print(run_chainps("bench-check", history, cluster, "--restored").splitlines()[-1].strip())


def run_scenario(name: str, directory: Path, extra_settings: list[str], print_timeline: bool) -> None:
    if name in CHECKPOINT_SCENARIOS:
        checkpoint, history = directory / "checkpoint", directory / "history"
        measure_checkpoint(directory, checkpoint, history, [CHECKPOINT_SCENARIOS[name], *extra_settings])
        measure_restore(directory, checkpoint, history)
        return
    workload, *settings = SCENARIOS[name]
    with run_busy_loops(os.sched_getaffinity(0) if name.startswith("busy_cores") else set()):
        report = run_bench(directory, workload, settings + extra_settings)
    if print_timeline and report["faults"]:
        fault_s = report["faults"][0]["at_s"]
        for percentile in ("p50", "p99"):
            print(f"push {percentile}:", *get_push_timeline(report, percentile, fault_s - 2, fault_s + 4))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=[*SCENARIOS, *CHECKPOINT_SCENARIOS])
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="as for chainps bench")
    parser.add_argument("--timeline", action="store_true", help="print latency from 2 s before the fault to 4 s after")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        try:
            run_scenario(arguments.scenario, Path(directory), arguments.set, arguments.timeline)
        except subprocess.CalledProcessError as error:
            raise SystemExit(f"chainps {error.cmd[1]} failed:\n{error.stdout[-200:]}{error.stderr[-300:]}") from None


if __name__ == "__main__":
    main()

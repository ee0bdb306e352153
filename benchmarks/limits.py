"""Runs the cases at the cluster's limits, and those that a change for them may slow down. Prints one line for each.

    limits.py --capacity 18500 --capacity-interval-ms 170 [PATTERN]

Give all builds that you compare the same capacities, which `moving_slow_server.py` and `crash_near_capacity.py` print.
Uses the `chainps` on PATH, and needs what those scripts need. The bench checks every update.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from namespace_training import measure_recovery_s
from scenarios import WORKLOAD_DIRECTORY, Report

SLOW_SERVER_CORE_COUNT = 20
SMALL_TABLE = 'tables=[{name="item",rows=1000000,dim=64,rows_per_step=%d}]'


def build_slow_server_command(directory: Path, duration_s: int, *options: object) -> list[object]:
    cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[:SLOW_SERVER_CORE_COUNT]))
    script = Path(__file__).with_name("moving_slow_server.py")
    options = (f"--output={directory}/report.json", f"--set=duration_s={duration_s}", *options)
    return ["taskset", "-c", cpus, sys.executable, script, *options]


def build_bench_command(directory: Path, workload: str, *settings: str) -> list[object]:
    options = [f"--report={directory}/report.json", *(f"--set={setting}" for setting in settings)]
    return ["chainps", "bench", WORKLOAD_DIRECTORY / f"{workload}.toml", *options]


def build_commands(directory: Path, arguments: argparse.Namespace) -> dict[str, list[object]]:
    """Returns the command of each case, which writes report.json in `directory`."""
    closed_loop = (f"--capacity={arguments.capacity}", "--load=4")
    few_workers = (SMALL_TABLE % 128, "servers=4", "ranges=4", "server_threads=1", "coalesce=true", "duration_s=3")
    faults = 'faults=[{at_s=2,action="kill",target="head"},{at_s=6,action="isolate",target="head"}]'
    return {
        "slow_cpu": build_slow_server_command(directory, 20, f"--capacity={arguments.capacity}", "--load=0.75"),
        "slow_cpu_closed_loop": build_slow_server_command(directory, 12, *closed_loop),
        "packets_12000": build_slow_server_command(directory, 12, "--packet-limit=12000"),
        "packets_12000_seed_3": build_slow_server_command(directory, 12, "--packet-limit=12000", "--seed=3"),
        "packets_8000": build_slow_server_command(directory, 20, "--packet-limit=8000"),
        "two_crashes": [
            *(sys.executable, Path(__file__).with_name("crash_near_capacity.py"), f"--output-directory={directory}"),
            f"--capacity-interval-ms={arguments.capacity_interval_ms}",
        ],
        "closed_loop": build_slow_server_command(directory, 8, *closed_loop, "--slow-servers=0"),
        "failover": build_bench_command(
            directory, "standard", SMALL_TABLE % 2048, "spare_servers=2", "duration_s=9", faults
        ),
        "loss": build_slow_server_command(directory, 10, "--loss-percent=1", "--slow-servers=0"),
        **{
            f"workers_{count}": build_bench_command(
                directory, "capacity", *few_workers, f"workers={count}", "step_interval_ms=0.05"
            )
            for count in (1, 48)
        },
    }


def summarize_report(report: Report) -> str:
    violations = {kind: count for kind, count in report["violations"].items() if count}
    figures = [
        f"{report['steps_completed']} steps ({report['steps_completed'] / report['steps_due']:.1%})",
        f"push {report['push_ms']['p50']:.1f}/{report['push_ms']['p99']:.1f}",
        f"pull {report['pull_call_ms']['p50']:.3f}",
        f"evictions {report['evictions']}",
        f"violations {violations or 0}",
    ]
    if report["faults"]:
        recovery_s = measure_recovery_s(report, report["timeline"]["start_unix_s"] + report["faults"][-1]["at_s"])
        figures += [f"{key} {[fault[key] for fault in report['faults']]}" for key in ("stall_ms", "repair_s")]
        figures.append(f"recovery_s {recovery_s:.1f}")
    return ", ".join(figures)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("pattern", nargs="?", default=".*", help="a regular expression for the cases' names")
    parser.add_argument("--capacity", type=float, required=True, help="as for moving_slow_server.py")
    parser.add_argument("--capacity-interval-ms", type=float, required=True, help="as for crash_near_capacity.py")
    arguments = parser.parse_args()
    print("ms: push p50/p99 from the due time, pull p50")
    with tempfile.TemporaryDirectory() as directory:
        report_file = Path(directory) / "report.json"
        for name, command in build_commands(report_file.parent, arguments).items():
            if not re.fullmatch(arguments.pattern, name):
                continue
            report_file.unlink(missing_ok=True)
            process = subprocess.run(list(map(str, command)), capture_output=True, text=True)
            if not report_file.exists() or not (text := report_file.read_text()):
                print(f"{name}: failed: {(process.stdout + process.stderr)[-200:]}", flush=True)
                continue
            report = json.loads(text)
            print(f"{name}: {summarize_report(report.get('report', report))}", flush=True)


if __name__ == "__main__":
    main()

"""Measures how a cluster copes with many sessions. Uses the `chainps` on PATH, and prints one line per run.

saturation  16,000 sessions on four servers, and a crash. Successive runs approach the CPU load of --load.
servers     10,000 sessions on 256 servers, and a crash. Needs about 64 GiB of memory.
shared      The CPU time of a rank's step on 256 ranges, with one session per rank and with one per eight ranks.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from scenarios import WORKLOAD_DIRECTORY, Report

FAULT_TIME_S = 5
PROGRESS_PATTERN = re.compile(r" *[\d.]+ s +(\d+) steps/s")


def read_cpu_ticks() -> tuple[int, int]:
    """Returns the busy and the total time of the CPUs that this process may use."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = [list(map(int, row[1:9])) for row in rows if row[0] in names]
    total = sum(map(sum, ticks))
    return total - sum(row[3] + row[4] for row in ticks), total


def run_workload(name: str, settings: list[str], check_timeout_s: float) -> tuple[Report | None, float]:
    """Returns the report, unless the final check times out, and the CPU load of the two seconds before the fault."""
    with tempfile.TemporaryDirectory(prefix="chainps-") as directory:
        report_file, start_time = Path(directory, "report.json"), time.monotonic()
        command = ["chainps", "bench", str(WORKLOAD_DIRECTORY / f"{name}.toml"), f"--report={report_file}"]
        command += [f"--data-dir={directory}/cluster", *(f"--set={setting}" for setting in settings)]
        step_rates, cpu_ticks, start_s, last_line = [], [], 0.0, ""
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as bench:
            assert bench.stderr is not None
            for last_line in bench.stderr:
                if progress := PROGRESS_PATTERN.match(last_line):
                    start_s = start_s or time.monotonic() - start_time
                    step_rates.append(int(progress[1]))
                    cpu_ticks.append(read_cpu_ticks())
                elif last_line.startswith("Checking"):
                    break
            try:
                bench.communicate(timeout=check_timeout_s)
            except subprocess.TimeoutExpired:
                bench.send_signal(signal.SIGINT)
                bench.communicate()
        if len(cpu_ticks) < FAULT_TIME_S:
            raise SystemExit(f"the bench has failed: {last_line}")
        (first_busy, first_total), (busy, total) = cpu_ticks[FAULT_TIME_S - 3], cpu_ticks[FAULT_TIME_S - 1]
        cpu_load = (busy - first_busy) / (total - first_total)
        log = "".join(path.read_text() for path in Path(directory, "cluster", "logs").glob("manager-0*.log"))
        evictions = re.findall(r"server (\S+ is evicted.*)", log)
        print(f"{settings[0]} start={start_s:.0f}s cpu={cpu_load:.0%} steps/s={step_rates} {evictions[:2]}", flush=True)
        text = report_file.read_text() if report_file.exists() else ""
        return json.loads(text) if text else None, cpu_load


def run_crash(settings: list[str], arguments: argparse.Namespace) -> float:
    """Returns the CPU load before the crash."""
    fault = f'faults=[{{at_s={FAULT_TIME_S},action="kill",target="head"}}]'
    settings = [*settings, f"duration_s={arguments.duration_s}", fault, *arguments.set]
    report, cpu_load = run_workload("many_sessions", settings, arguments.check_timeout_s)
    if report is None:
        print("  the final check has timed out", flush=True)
        return cpu_load
    longest_call_ms = max(report[key]["max"] for key in ("push_call_ms", "pull_call_ms"))
    violations = {name: count for name, count in report["violations"].items() if count}
    print(
        f"  longest_call_ms={longest_call_ms:.0f} false_evictions={report['unexplained_evictions']} "
        f"steps={report['steps_completed']}/{report['steps_due']} retries={report['retries']} violations={violations}",
        flush=True,
    )
    return cpu_load


def measure_saturation(arguments: argparse.Namespace) -> None:
    interval_ms = arguments.step_interval_ms or 500
    for _ in range(arguments.runs):
        cpu_load = run_crash([f"step_interval_ms={interval_ms:.0f}"], arguments)
        interval_ms *= cpu_load / arguments.load


def measure_servers(arguments: argparse.Namespace) -> None:
    cluster = ["servers=256", "ranges=256", "workers=10000", "workers_per_process=40"]
    run_crash([f"step_interval_ms={arguments.step_interval_ms or 2000}", *cluster], arguments)


def measure_shared(arguments: argparse.Namespace) -> None:
    for _ in range(arguments.runs):
        for rank_count in arguments.ranks_per_session:
            settings = [f"ranks_per_session={rank_count}"] if rank_count > 1 else ["faults=[]"]
            report, _ = run_workload("shared_sessions", [*settings, *arguments.set], arguments.check_timeout_s)
            assert report is not None and not any(report["violations"].values()), report
            pairs_per_step = report["update_messages_per_worker_s"] * report["step_interval_ms"] / 1000
            cpu_ms = [report[f"{side}_cpu_us_per_pair"] * pairs_per_step / 1000 for side in ("server", "worker")]
            print(
                f"  server_cpu_ms_per_step={cpu_ms[0]:.2f} worker_cpu_ms_per_step={cpu_ms[1]:.2f} "
                f"push_ms={report['push_ms']['p50']:.1f},{report['push_ms']['p99']:.1f} "
                f"steps={report['steps_completed']}/{report['steps_due']}",
                flush=True,
            )


def main() -> None:
    cases = {"saturation": measure_saturation, "servers": measure_servers, "shared": measure_shared}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=cases)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--load", type=float, default=0.8, help="the share of the CPUs that are busy before the crash")
    parser.add_argument("--step-interval-ms", type=float, help="of the first run")
    parser.add_argument("--duration-s", type=int, default=11)
    parser.add_argument("--check-timeout-s", type=float, default=60, help="a collapsed run takes minutes to check")
    parser.add_argument("--ranks-per-session", type=int, nargs="+", default=[1, 8])
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="as for chainps bench")
    arguments = parser.parse_args()
    cases[arguments.case](arguments)


if __name__ == "__main__":
    main()

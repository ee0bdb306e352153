"""Crashes two members of a chain at 80% of the measured capacity, and times how long push p99 exceeds 50 ms.

Uses the `chainps` on PATH.
"""

import argparse
from pathlib import Path

from namespace_training import add_bench_arguments, create_output_directory, measure_recovery_s
from scenarios import build_fault_settings, get_push_timeline, run_bench

DURATION_S = 15


def run_scenario(directory: Path, arguments: argparse.Namespace) -> None:
    # --find-capacity defaults to one thread per server, but other runs do not.
    settings = ["spare_servers=2", "server_threads=1", *arguments.set]
    interval_ms = arguments.capacity_interval_ms
    if interval_ms is None:
        search_report = run_bench(directory, arguments.workload, [*settings, "faults=[]"], "--find-capacity")
        interval_ms = search_report["step_interval_ms"]
        print(f"capacity: {search_report['pairs_per_server_s']:.0f} pairs/s per server, a step every {interval_ms} ms")
    faults = build_fault_settings("kill", "head", "middle", duration_s=DURATION_S)
    settings = [*faults, *settings, f"step_interval_ms={interval_ms / arguments.load:.3f}"]
    report = run_bench(directory, arguments.workload, settings)
    fault_s = report["faults"][0]["at_s"]
    if arguments.timeline:
        print("push p99:", *get_push_timeline(report, "p99", fault_s - 1, DURATION_S))
    recovery_s = measure_recovery_s(report, report["timeline"]["start_unix_s"] + fault_s)
    print(f"push p99 is within 50 ms again after {recovery_s:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", choices=["capacity", "standard"], default="capacity")
    parser.add_argument("--load", type=float, default=0.8, help="the offered load over the capacity")
    parser.add_argument("--capacity-interval-ms", type=float, help="the step interval at capacity; skips the search")
    add_bench_arguments(parser)
    arguments = parser.parse_args()
    with create_output_directory(arguments.output_directory) as directory:
        run_scenario(directory, arguments)


if __name__ == "__main__":
    main()

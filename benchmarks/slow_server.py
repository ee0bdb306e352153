"""Slows one server down at the standard load, and times its replacement. The other cases must replace nobody.

Each node has its own network namespace, which needs root, `ip`, `tc` and `nft`. Uses the `chainps` on PATH.
"""

import argparse
import os
import re
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from namespace_training import (
    Training,
    add_training_arguments,
    build_scale_settings,
    measure_recovery_s,
    start_training,
)
from scenarios import get_push_timeline, run_busy_loops

LOSS_PERCENT = 1
BUSY_LOOPS_PER_SERVER = 2
SATURATED_LINK_SHARE = 0.8  # Of the training traffic.

# Slows down the named server until the stack is closed.
Fault = Callable[[Training, str, ExitStack], None]


def delay_packets(delay_ms: int, training: Training, name: str, _: ExitStack) -> None:
    training.cluster.network.delay_packets(name, delay_ms)


def lose_packets(training: Training, name: str, _: ExitStack) -> None:
    training.cluster.network.lose_packets(name, LOSS_PERCENT)


def limit_cpu(training: Training, name: str, stack: ExitStack) -> None:
    """Confines the server to one core, which it shares with busy loops."""
    cpus = sorted(os.sched_getaffinity(0))
    cpu = cpus[training.cluster.servers.index(name) % len(cpus)]
    stack.enter_context(run_busy_loops([cpu] * BUSY_LOOPS_PER_SERVER))
    for thread in Path(f"/proc/{training.cluster.processes[name].pid}/task").iterdir():
        os.sched_setaffinity(int(thread.name), {cpu})


def saturate_link(training: Training, name: str, _: ExitStack) -> None:
    training.cluster.network.limit_rate(name, round(SATURATED_LINK_SHARE * training.bytes_per_s * 8e-6))


def occupy_all_cores(_training: Training, _name: str, stack: ExitStack) -> None:
    stack.enter_context(run_busy_loops(os.sched_getaffinity(0)))


@dataclass
class Case:
    fault: Fault | None = None
    server_count: int = 1
    settings: tuple[str, ...] = ()
    extra_table: str = ""
    expects_replacement: bool = False


CASES = {
    "delay": Case(partial(delay_packets, 60), expects_replacement=True),
    "loss": Case(lose_packets, expects_replacement=True),
    "cpu": Case(limit_cpu, expects_replacement=True),
    "delay_everywhere": Case(partial(delay_packets, 10), server_count=8),
    "loss_everywhere": Case(lose_packets, server_count=8),
    "cpu_everywhere": Case(limit_cpu, server_count=8),
    "saturated_links": Case(saturate_link, server_count=8),
    "busy_cores": Case(occupy_all_cores),
    "overload": Case(settings=("step_interval_ms=50",)),
    "hot_range": Case(extra_table='{name="hot",rows=1,dim=65536,rows_per_step=1,optimizer="ftrl"}'),
}


def run_case(case: Case, arguments: argparse.Namespace) -> None:
    arguments.set = [*case.settings, *arguments.set]
    if case.extra_table:
        arguments.set.append(build_scale_settings(arguments.scale)[-1].removesuffix("]") + f",{case.extra_table}]")
    with start_training(arguments, spare_count=1, duration_s=25) as training, ExitStack() as stack:
        cluster = training.cluster
        fault_unix_s = time.time()
        if case.fault:
            for name in cluster.servers[: case.server_count]:
                case.fault(training, name, stack)
        report = training.wait_for_report()
        for manager in cluster.managers:
            for line in re.findall(r".* evicted: .*", cluster.read_log(manager)):
                print(line)
    fault_s, end_s = (unix_s - report["timeline"]["start_unix_s"] for unix_s in (fault_unix_s, time.time()))
    if arguments.timeline:
        print("push p99:", *map(round, get_push_timeline(report, "p99", fault_s, end_s)))
    print("evictions after s:", [round(time_s - fault_s, 2) for time_s, _ in report["timeline"]["evictions"]])
    if case.expects_replacement:
        print(f"push p99 is within 50 ms again after {measure_recovery_s(report, fault_unix_s):.1f} s")
    elif report["copied_row_bytes"] > 0:
        raise SystemExit("a server was replaced")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES)
    add_training_arguments(parser)
    arguments = parser.parse_args()
    run_case(CASES[arguments.case], arguments)


if __name__ == "__main__":
    main()

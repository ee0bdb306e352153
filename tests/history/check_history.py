#!/usr/bin/env python3
"""Checks the files of history_recorder against the guarantees. Needs only the standard library.

Each worker owns two columns of every row: the number of its pushes that the row includes, and the sum of their weights.
Each push also adds 1 to marker rows of its own, which show whether it was applied. See README.md.
"""

import argparse
import json
import sys
from bisect import bisect_right
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

MAX_CALL_S = 2.0
MAX_PRINTED_VIOLATION_COUNT = 5


def read_processes(directories):
    """Returns the events of each process, a worker's processes in order. A crash may have truncated a last line."""
    paths = sorted(path for directory in directories for path in directory.rglob("*.jsonl"))
    return {str(path): [json.loads(line) for line in path.read_text().split("\n")[:-1]] for path in paths}


def select_events(events, event_type):
    return [event for event in events if event["type"] == event_type]


@dataclass
class Push:
    worker: int
    event: dict
    is_acknowledged: bool
    marker_values: list

    def __str__(self):
        return f"step {self.event['step']} of worker {self.worker} (markers {self.marker_values})"


class History:
    def __init__(self, processes):
        self.processes = processes
        self.audits = [audit for events in processes.values() for audit in select_events(events, "audit")]
        # The worker and the events of each process that opened its session.
        self.sessions = [
            (event["worker"], events) for events in processes.values() for event in select_events(events, "open")
        ]
        self.workers = sorted({worker for worker, _ in self.sessions})
        self.pushes = list(self.iterate_pushes())
        if not any(push.is_acknowledged for push in self.pushes):
            raise ValueError("the history has no acknowledged push")

        # By (row, worker): the steps of the pushes that must be applied, and the weight sum of each prefix of them.
        self.steps = defaultdict(list)
        self.weight_sums = defaultdict(lambda: [0])
        self.applied_pushes = [push for push in self.pushes if push.is_acknowledged or any(push.marker_values)]
        for push in self.applied_pushes:
            for row in push.event["ids"]:
                self.steps[row, push.worker].append(push.event["step"])
                sums = self.weight_sums[row, push.worker]
                sums.append(sums[-1] + push.event["weight"])

    def iterate_pushes(self):
        markers = {}
        for audit in self.audits:
            markers.update(zip(audit["markers"]["ids"], audit["markers"]["values"], strict=True))
        for worker, events in self.sessions:
            acknowledged_steps = {event["step"] for event in select_events(events, "push_result")}
            for event in select_events(events, "push"):
                if event["marker_ids"][0] not in markers:
                    raise ValueError(f"no audit covers step {event['step']} of worker {worker}")
                marker_values = [markers[marker_id] for marker_id in event["marker_ids"]]
                yield Push(worker, event, event["step"] in acknowledged_steps, marker_values)

    def iterate_cells(self, rows):
        """Yields (row, worker, push count, weight sum) for the pulled `rows` and each worker with a history."""
        dim = len(rows["values"]) // len(rows["ids"])
        for index, row in enumerate(rows["ids"]):
            for worker in self.workers:
                offset = index * dim + 2 * worker
                yield row, worker, rows["values"][offset], rows["values"][offset + 1]

    def iterate_call_durations(self):
        """Yields (description, seconds). A call without a result lasted until the last event of its process."""
        for name, events in self.processes.items():
            start_times = {}
            for event in events:
                call = f"{name}: {event['type'].removesuffix('_result')} {event.get('step', '')}".rstrip()
                if event["type"] in ("push", "pull"):
                    start_times[call] = event["time_s"]
                elif call in start_times:
                    yield call, event["time_s"] - start_times.pop(call)
            for call, start_time in start_times.items():
                yield call, events[-1]["time_s"] - start_time


def check_exactly_once(history):
    for push in history.pushes:
        if push.is_acknowledged and set(push.marker_values) != {1}:
            yield f"acknowledged {push} is not applied exactly once"
    for (worker, step), count in Counter((push.worker, push.event["step"]) for push in history.applied_pushes).items():
        if count > 1:
            yield f"step {step} of worker {worker} is applied by {count} processes"
    for audit in history.audits:
        for row, worker, *actual in history.iterate_cells(audit["rows"]):
            expected = [len(history.steps[row, worker]), history.weight_sums[row, worker][-1]]
            if actual != expected:
                yield f"row {row} ends with count and sum {actual} for worker {worker}, expected {expected}"


def check_atomicity(history):
    for push in history.pushes:
        if not push.is_acknowledged and set(push.marker_values) not in ({0}, {1}):
            yield f"unacknowledged {push} is neither applied once nor absent"


def check_pulled_values(history):
    """A pull shows a prefix of each worker's applied pushes, and so never a push that was aborted later."""
    for reader, events in history.sessions:
        for event in select_events(events, "pull_result"):
            for row, worker, count, weight_sum in history.iterate_cells(event):
                sums = history.weight_sums[row, worker]
                if not (0 <= count < len(sums) and count == int(count) and sums[int(count)] == weight_sum):
                    yield f"worker {reader} pulled count {count} and sum {weight_sum} for worker {worker} in row {row}"


def check_read_your_writes(history):
    for reader, events in history.sessions:
        acknowledged_step = required_step = 0
        for event in events:
            match event["type"]:
                case "open":
                    acknowledged_step = event["last_step"]
                case "push_result":
                    acknowledged_step = event["step"]
                case "pull":
                    required_step = event.get("pushed_step", acknowledged_step)  # A push_pull reflects its own push.
                case "pull_result":
                    for row, worker, count, _ in history.iterate_cells(event):
                        if worker == reader and count < bisect_right(history.steps[row, worker], required_step):
                            yield f"worker {reader} pulled row {row} without all its pushes up to step {required_step}"


def check_monotonic_reads(history):
    """Holds across the restarts of a worker too."""
    counts = defaultdict(int)
    for reader, events in history.sessions:
        for event in select_events(events, "pull_result"):
            for row, worker, count, _ in history.iterate_cells(event):
                if count < (previous_count := counts[reader, row, worker]):
                    yield f"worker {reader} pulled {previous_count}, then {count}, for worker {worker} in row {row}"
                counts[reader, row, worker] = count


def check_bounded_delay(history):
    """Stricter than the guarantee, because the duration of a call includes the client's retries."""
    for call, duration_s in history.iterate_call_durations():
        if duration_s > MAX_CALL_S:
            yield f"{call} lasted {duration_s:.3f} s"
    for name, events in history.processes.items():
        for event in select_events(events, "error"):
            yield f"{name}: {event['message']}"


CHECKS = [
    check_exactly_once,
    check_atomicity,
    check_pulled_values,
    check_read_your_writes,
    check_monotonic_reads,
    check_bounded_delay,
]


def find_violations(history):
    """Returns the messages of each check that fails."""
    return {check.__name__.removeprefix("check_"): messages for check in CHECKS if (messages := list(check(history)))}


def summarize_history(history):
    acknowledged_count = sum(push.is_acknowledged for push in history.pushes)
    return {
        "workers": len(history.workers),
        "sessions": len(history.sessions),
        "pulls": sum(len(select_events(events, "pull_result")) for _, events in history.sessions),
        "acknowledged_pushes": acknowledged_count,
        "unacknowledged_applied_pushes": len(history.applied_pushes) - acknowledged_count,
        "aborted_pushes": len(history.pushes) - len(history.applied_pushes),
        "longest_call_s": round(max(duration_s for _, duration_s in history.iterate_call_durations()), 3),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", help="searched recursively for the files of one history")
    try:
        history = History(read_processes(parser.parse_args().directories))
    except ValueError as error:
        parser.error(str(error))
    violations = find_violations(history)
    for name, messages in violations.items():
        for message in messages[:MAX_PRINTED_VIOLATION_COUNT]:
            print(f"{name}: {message}", file=sys.stderr)
    violation_counts = {name: len(messages) for name, messages in violations.items()}
    print(json.dumps(summarize_history(history) | {"violations": violation_counts}))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())

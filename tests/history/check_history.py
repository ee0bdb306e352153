#!/usr/bin/env python3
"""Checks the files of history_recorder against the guarantees. Needs only the standard library.

Each worker owns two columns of every row: the number of its pushes that the row includes, and the sum of their weights.
Each push also adds 1 to marker rows of its own, which show whether it was applied. See README.md.
"""

import argparse
import json
import math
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
    acknowledgement_time_s: float  # Infinite without an acknowledgement.
    marker_values: list

    @property
    def is_acknowledged(self):
        return self.acknowledgement_time_s < math.inf

    def precedes(self, other):
        return self.acknowledgement_time_s < other.event["time_s"]

    @property
    def is_applied(self):
        return self.is_acknowledged or any(self.marker_values)

    def __str__(self):
        return f"step {self.event['step']} of worker {self.worker} (markers {self.marker_values})"


class Session:
    """A process that has connected as `worker`. Its times compare with those of the sessions of the same `clock`."""

    def __init__(self, name, events, markers):
        (opening,) = select_events(events, "open")
        self.worker = opening["worker"]
        self.last_step = opening["last_step"]
        self.clock = (Path(name).parent, opening["boot_id"])
        self.events = events
        times_s = {event["step"]: event["time_s"] for event in select_events(events, "push_result")}
        self.pushes = []
        for event in select_events(events, "push"):
            if event["marker_ids"][0] not in markers:
                raise ValueError(f"no audit covers step {event['step']} of worker {self.worker}")
            marker_values = [markers[marker_id] for marker_id in event["marker_ids"]]
            self.pushes.append(Push(self.worker, event, times_s.get(event["step"], math.inf), marker_values))


class StepTimeline:
    """Each worker's last acknowledged step at each of its events of one type."""

    def __init__(self, sessions, event_type):
        self._entries = defaultdict(lambda: defaultdict(lambda: [(-math.inf, 0)]))
        for session in sessions:
            step = 0
            for event in session.events:
                if event["type"] == "push_result":
                    step = event["step"]
                if event["type"] == event_type:
                    self._entries[session.clock][session.worker].append((event["time_s"], step))

    def get_steps(self, clock, time_s):
        """Returns, by worker, the step at its last event before `time_s` on `clock`."""
        workers = self._entries[clock].items()
        return Counter({worker: entries[bisect_right(entries, (time_s,)) - 1][1] for worker, entries in workers})


def index_markers(markers):
    return dict(zip(markers["ids"], markers["values"], strict=True))


class History:
    def __init__(self, processes):
        self.processes = processes
        self.audits = [audit for _, audit in self.list_events("audit")]
        markers = {key: value for audit in self.audits for key, value in index_markers(audit["markers"]).items()}
        self.sessions = [Session(name, processes[name], markers) for name, _ in self.list_events("open")]
        self.workers = sorted({session.worker for session in self.sessions})
        self.pushes = [push for session in self.sessions for push in session.pushes]
        if not any(push.is_acknowledged for push in self.pushes):
            raise ValueError("the history has no acknowledged push")

        # By (row, worker): the steps of the pushes that must be applied, and the weight sum of each prefix of them.
        self.steps = defaultdict(list)
        self.weight_sums = defaultdict(lambda: [0])
        self.applied_pushes = [push for push in self.pushes if push.is_applied]
        for push in self.applied_pushes:
            for row in push.event["ids"]:
                self.steps[row, push.worker].append(push.event["step"])
                sums = self.weight_sums[row, push.worker]
                sums.append(sums[-1] + push.event["weight"])

    def list_events(self, event_type):
        """Returns (file name, event) for all processes."""
        return [(name, event) for name, events in self.processes.items() for event in select_events(events, event_type)]

    def iterate_cells(self, rows):
        """Yields (row, worker, push count, weight sum) for the pulled `rows` and each worker with a history."""
        dim = len(rows["values"]) // len(rows["ids"])
        for index, row in enumerate(rows["ids"]):
            for worker in self.workers:
                offset = index * dim + 2 * worker
                yield row, worker, rows["values"][offset], rows["values"][offset + 1]

    def iterate_calls(self):
        """Yields (description, start time, end time). A call without a result ends with the last event of its file."""
        for name, events in self.processes.items():
            start_times = {}
            for event in events:
                call = f"{name}: {event['type'].removesuffix('_result')} {event.get('step', '')}".rstrip()
                if event["type"] in ("push", "pull", "flush", "sync"):
                    start_times[call] = event["time_s"]
                elif call in start_times:
                    yield call, start_times.pop(call), event["time_s"]
            for call, start_time in start_times.items():
                yield call, start_time, events[-1]["time_s"]

    def iterate_call_durations(self):
        """Yields (description, seconds), without the time of the outages that random_faults.py has recorded."""
        outages = [(outage["start_time_s"], outage["time_s"]) for _, outage in self.list_events("outage")]
        for call, start_s, end_s in self.iterate_calls():
            overlaps_s = (min(end_s, last_s) - max(start_s, first_s) for first_s, last_s in outages)
            outage_s = sum(max(0, overlap_s) for overlap_s in overlaps_s)
            yield f"{call} at time_s={start_s:.2f}", end_s - start_s - outage_s


def check_exactly_once(history):
    for push in history.pushes:
        if push.is_acknowledged and set(push.marker_values) != {1}:
            yield f"acknowledged {push} is not applied exactly once"
    for (worker, step), count in Counter((push.worker, push.event["step"]) for push in history.applied_pushes).items():
        if count > 1:
            yield f"step {step} of worker {worker} is applied by {count} processes"
    for audit in history.audits:
        if audit["rows"]["torn_ids"]:
            yield f"rows {audit['rows']['torn_ids']} end with a partial update"
        for row, worker, *actual in history.iterate_cells(audit["rows"]):
            expected = [len(history.steps[row, worker]), history.weight_sums[row, worker][-1]]
            if actual != expected:
                yield f"row {row} ends with count and sum {actual} for worker {worker}, expected {expected}"


def check_atomicity(history):
    for push in history.pushes:
        if not push.is_acknowledged and set(push.marker_values) not in ({0}, {1}):
            yield f"unacknowledged {push} is neither applied once nor absent"


def check_last_step(history):
    """The applied pushes of a process are its first ones, and the worker's next process resumes after them."""
    last_steps = {}
    for session in history.sessions:
        worker, last_step = session.worker, session.last_step
        if last_step != last_steps.get(worker, last_step):
            yield f"worker {worker} resumed after step {last_step}, expected {last_steps[worker]}"
        applied_count = sum(push.is_applied for push in session.pushes)
        for push in session.pushes[applied_count:]:
            if push.is_applied:
                yield f"{push} is applied, but an earlier step is not"
        last_steps[worker] = last_step + applied_count


def check_pulled_values(history):
    """A pull shows a prefix of each worker's applied pushes, and so never a push that was aborted later."""
    for session in history.sessions:
        reader = session.worker
        for event in select_events(session.events, "pull_result"):
            if event["torn_ids"]:
                yield f"worker {reader} pulled the torn rows {event['torn_ids']}"
            for row, worker, count, weight_sum in history.iterate_cells(event):
                sums = history.weight_sums[row, worker]
                if not (0 <= count < len(sums) and count == int(count) and sums[int(count)] == weight_sum):
                    yield f"worker {reader} pulled count {count} and sum {weight_sum} for worker {worker} in row {row}"


def check_read_your_writes(history):
    for session in history.sessions:
        reader = session.worker
        acknowledged_step = required_step = 0
        for event in session.events:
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
    for session in history.sessions:
        reader = session.worker
        for event in select_events(session.events, "pull_result"):
            for row, worker, count, _ in history.iterate_cells(event):
                if count < (previous_count := counts[reader, row, worker]):
                    yield f"worker {reader} pulled {previous_count}, then {count}, for worker {worker} in row {row}"
                counts[reader, row, worker] = count


def check_barriers(history):
    """A pull has the pushes that were flushed before it, and those acknowledged to anyone before its worker's sync."""
    flushes = StepTimeline(history.sessions, "flush_result")
    acknowledgements = StepTimeline(history.sessions, "push_result")
    for session in history.sessions:
        synced_steps = required_steps = Counter()
        for event in session.events:
            match event["type"]:
                case "sync":
                    synced_steps = acknowledgements.get_steps(session.clock, event["time_s"])
                case "pull":
                    required_steps = synced_steps | flushes.get_steps(session.clock, event["time_s"])
                case "pull_result":
                    for row, worker, count, _ in history.iterate_cells(event):
                        if count < bisect_right(history.steps[row, worker], step := required_steps[worker]):
                            yield f"worker {session.worker} pulled row {row} from before step {step} of worker {worker}"


def explains_row(pushes, overwrite, values):
    """Whether `pushes` can leave `values` if `overwrite`, which may be None, was their last assignment or deletion."""
    expected = [0] * len(values)
    for push in pushes:
        if push is overwrite:
            expected[push.worker] = int(push.event["write"] == "assign")
        elif push.event["write"] == "gradient" and values[push.worker]:
            expected[push.worker] = int(overwrite is None or not push.precedes(overwrite))
        elif overwrite is None or overwrite.precedes(push):
            return False
    return values == expected


def check_write_order(history):
    """An overwrite erases the writes that had returned before it began, and none that began after it had returned."""
    pushes_by_row = defaultdict(list)
    for push in history.applied_pushes:
        for row in push.event.get("overwritten_ids", []):
            pushes_by_row[row].append(push)
    for audit in history.audits:
        ids, all_values = audit["overwritten"]["ids"], audit["overwritten"]["values"]
        for row, index in {row: index for index, row in enumerate(ids)}.items():
            dim = len(all_values) // len(ids)
            pushes, values = pushes_by_row[row], all_values[index * dim : (index + 1) * dim]
            overwrites = [push for push in pushes if push.event["write"] != "gradient"]
            if not any(explains_row(pushes, overwrite, values) for overwrite in [None, *overwrites]):
                writes = ", ".join(f"{push.event['write']} in {push}" for push in pushes)
                yield f"row {row} ends as {values}, which no real-time order of these yields: {writes}"


def check_checkpoints(history):
    """A checkpoint holds exactly a prefix of each worker's pushes, with all that were acknowledged before it began."""
    acknowledgements = StepTimeline(history.sessions, "push_result")
    for name, checkpoint in history.list_events("checkpoint"):
        markers = Counter(index_markers(checkpoint["markers"]))
        cut = acknowledgements.get_steps((Path(name).parent, checkpoint["boot_id"]), checkpoint["start_time_s"])
        for push in history.applied_pushes:
            if markers[push.event["marker_ids"][0]]:
                cut[push.worker] = max(cut[push.worker], push.event["step"])
        for push in history.pushes:
            expected = int(push.is_applied and push.event["step"] <= cut[push.worker])
            if (values := {markers[marker_id] for marker_id in push.event["marker_ids"]}) != {expected}:
                yield f"{name} has markers {values} for {push}, expected {expected}"
        if checkpoint["rows"]["torn_ids"]:
            yield f"{name} has the torn rows {checkpoint['rows']['torn_ids']}"
        for row, worker, *actual in history.iterate_cells(checkpoint["rows"]):
            count = bisect_right(history.steps[row, worker], cut[worker])
            if actual != (expected := [count, history.weight_sums[row, worker][count]]):
                yield f"{name} has count and sum {actual} for worker {worker} in row {row}, expected {expected}"


def check_bounded_delay(history):
    """Stricter than the guarantee, because the duration of a call includes the client's retries."""
    for call, duration_s in history.iterate_call_durations():
        if duration_s > MAX_CALL_S:
            yield f"{call} lasted {duration_s:.3f} s"
    for name, event in history.list_events("error"):
        yield f"{name}: {event['message']}"


CHECKS = [
    check_exactly_once,
    check_atomicity,
    check_last_step,
    check_pulled_values,
    check_read_your_writes,
    check_monotonic_reads,
    check_barriers,
    check_write_order,
    check_checkpoints,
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
        "pulls": len(history.list_events("pull_result")),
        "barriers": len(history.list_events("flush_result") + history.list_events("sync_result")),
        "checkpoints": len(history.list_events("checkpoint")),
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

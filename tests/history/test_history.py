"""Histories recorded under faults pass the checker, and each of its checks detects a violation."""

import copy
import os
import signal
import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from check_history import History, find_violations, read_processes, select_events, summarize_history
from checkpoint_recorder import record_checkpoint
from harness import TIMEOUT_S, Cluster, has_planned_chains, wait_until

WORKER_COUNT = 6
MIN_PULL_COUNT = 10  # Of each worker, before and after each fault.


class Recording:
    def __init__(self, cluster, directory, work_arguments, worker_count):
        self.cluster = cluster
        self.directory = directory
        self.command = ["history_recorder", "--cluster", cluster.file, "--directory", directory]
        self.work_arguments = work_arguments
        self.worker_indexes = range(worker_count)
        self.workers = []

    def start_workers(self):
        arguments = ["work", f"--worker-count={len(self.worker_indexes)}", "--duration=300", *self.work_arguments]
        self.workers = [
            subprocess.Popen([*self.command, *arguments, f"--worker-index={index}"]) for index in self.worker_indexes
        ]
        self.wait_for_progress()

    def stop_workers(self, signal_number=signal.SIGKILL):
        for worker in self.workers:
            worker.send_signal(signal_number)
        return {worker.wait(TIMEOUT_S) for worker in self.workers}

    def read_files(self, worker_index):
        return [path.read_text() for path in sorted(self.directory.glob(f"worker-{worker_index}-*"))]

    def count_pulls(self):
        return ["".join(self.read_files(index)).count("pull_result") for index in self.worker_indexes]

    def wait_for_progress(self):
        initial_counts = self.count_pulls()
        wait_until(
            self.count_pulls,
            lambda counts: all(
                count >= initial + MIN_PULL_COUNT for count, initial in zip(counts, initial_counts, strict=True)
            ),
        )

    def wait_until_blocked(self):
        wait_until(lambda: all(self.read_files(index)[-1].endswith('"wait"}\n') for index in self.worker_indexes))

    def list_members(self):
        status = self.cluster.wait_for_status(has_planned_chains)
        names = {server["id"]: server["name"] for server in status["servers"]}
        return [names[member] for member in status["ranges"][0]["members"]]

    def audit_history(self):
        for path in self.directory.glob("audit-*"):
            path.unlink()
        subprocess.run([*self.command, "audit"], check=True)
        return History(read_processes([self.directory]))

    def finish_history(self):
        assert self.stop_workers(signal.SIGTERM) == {0}
        history = self.audit_history()
        print(summarize_history(history))
        return history


@contextmanager
def record_history(directory, work_arguments=(), worker_count=WORKER_COUNT, **cluster_options):
    recording = Recording(Cluster(directory / "data"), directory / "history", work_arguments, worker_count)
    with ExitStack() as stack:
        recording.cluster.start(**cluster_options)
        stack.callback(recording.cluster.stop)
        stack.callback(recording.stop_workers)
        recording.start_workers()
        yield recording


@pytest.mark.parametrize("positions", [[0], [2], [0, 1], [0, 2], [1, 2]], ids=str)
@pytest.mark.parametrize(("fault", "recovery"), [("kill", "restart"), ("pause", "resume")])
def test_members_fail_and_return(tmp_path, fault, recovery, positions):
    with record_history(tmp_path, servers=4, spares=2) as recording:
        members = recording.list_members()
        for action in (fault, recovery):
            recording.cluster.control_nodes(action, *(members[position] for position in positions))
            recording.wait_for_progress()
        recording.stop_workers()
        recording.start_workers()
        assert find_violations(recording.finish_history()) == {}


def test_gateways_fail_during_bursts(tmp_path):
    with record_history(tmp_path, ["--aligned", "--step-interval=0.05"], 16, servers=4, spares=1) as recording:
        _, middle, tail = recording.list_members()
        for action, member in (("pause", middle), ("resume", middle), ("kill", tail)):
            recording.cluster.control_nodes(action, member)
            recording.wait_for_progress()
        assert find_violations(recording.finish_history()) == {}


def test_workers_are_killed_during_their_pushes(tmp_path):
    with record_history(tmp_path) as recording:

        def interrupt_pushes():
            # Without a replacement for the paused server every call blocks, and its unread fragments die with it.
            head = recording.list_members()[0]
            recording.cluster.control_nodes("pause", head)
            recording.wait_until_blocked()
            recording.stop_workers()
            recording.cluster.control_nodes("restart", head)
            history = recording.audit_history()  # A manager recovers the sessions.
            assert find_violations(history) == {}
            recording.start_workers()
            return summarize_history(history)["aborted_pushes"]

        wait_until(interrupt_pushes)
        assert find_violations(recording.finish_history()) == {}


@pytest.mark.parametrize(
    ("bug", "expected_checks"),
    [
        ("lose_update", {"exactly_once", "read_your_writes"}),
        ("double_update", {"exactly_once", "pulled_values"}),
        ("backward_pull", {"read_your_writes", "monotonic_reads"}),
        ("no_preview", {"read_your_writes"}),
    ],
)
def test_seeded_server_bug_is_detected(tmp_path, monkeypatch, bug, expected_checks):
    monkeypatch.setenv("PATH", str(Path(os.environ["CHAINPS_HOOKS_BINARY"]).parent), prepend=os.pathsep)
    monkeypatch.setenv("CHAINPS_SEEDED_BUG", bug)
    with record_history(tmp_path) as recording:
        assert set(find_violations(recording.finish_history())) >= expected_checks


@pytest.fixture(scope="module")
def correct_processes(tmp_path_factory):
    with record_history(tmp_path_factory.mktemp("correct")) as recording:
        record_checkpoint(recording.cluster, recording.directory, WORKER_COUNT)
        recording.wait_for_progress()  # Each worker has then called its first barrier.
        recording.stop_workers(signal.SIGTERM)
        recording.start_workers()
        history = recording.finish_history()
    assert find_violations(history) == {}
    events = get_first_events(history.processes, "worker-0")
    while events[-1]["type"] == "wait":  # A slow close() records these. The corruptions expect the last push's result.
        events.pop()
    return history.processes


def get_first_events(processes, prefix):
    return processes[min(name for name in processes if Path(name).name.startswith(prefix))]


# Each corruption receives the events of worker 0's first process, whose columns come first in a row, and the audit.
def set_last_marker(events, audit, value):
    marker_id = select_events(events, "push")[-1]["marker_ids"][0]
    audit["markers"]["values"][audit["markers"]["ids"].index(marker_id)] = value


def lose_acknowledged_fragment(events, audit):
    set_last_marker(events, audit, 0)


def repeat_update(events, audit):
    audit["rows"]["values"][0] += 1


def apply_push_partly(events, audit):
    assert events.pop()["type"] == "push_result"
    set_last_marker(events, audit, 0)


def alter_pulled_sum(events, audit):
    select_events(events, "pull_result")[-1]["values"][1] += 1


def hide_own_push(events, audit):
    select_events(events, "pull_result")[1]["values"][:2] = [0, 0]


def revert_other_workers(events, audit):
    # The worker pulls the final state, and then only its own columns of it.
    own_values = [value * (index % (2 * WORKER_COUNT) < 2) for index, value in enumerate(audit["rows"]["values"])]
    for values in (audit["rows"]["values"], own_values):
        events.append({"type": "pull", "time_s": 0})
        events.append(audit["rows"] | {"type": "pull_result", "time_s": 0, "values": values})


def tear_row(events, audit):
    result = select_events(events, "pull_result")[-1]
    result["torn_ids"] = result["ids"][:1]


def resume_too_early(events, audit):
    select_events(events, "open")[0]["last_step"] -= 1


def delay_acknowledgement(events, audit):
    events[-1]["time_s"] += 2.001


def drop_acknowledgement(events, audit):
    events[-1] = {"type": "wait", "time_s": events[-1]["time_s"] + 2.001}


@pytest.mark.parametrize(
    ("corrupt", "expected_check"),
    [
        (lose_acknowledged_fragment, "exactly_once"),
        (repeat_update, "exactly_once"),
        (apply_push_partly, "atomicity"),
        (alter_pulled_sum, "pulled_values"),
        (tear_row, "pulled_values"),
        (resume_too_early, "last_step"),
        (hide_own_push, "read_your_writes"),
        (revert_other_workers, "monotonic_reads"),
        (delay_acknowledgement, "bounded_delay"),
        (drop_acknowledgement, "bounded_delay"),
    ],
)
def test_corrupted_history_is_detected(correct_processes, corrupt, expected_check):
    processes = copy.deepcopy(correct_processes)
    corrupt(get_first_events(processes, "worker-0"), *get_first_events(processes, "audit"))
    assert set(find_violations(History(processes))) == {expected_check}


@pytest.mark.parametrize(
    ("prefix", "event_type", "key", "expected_check"),
    [
        ("worker-0", "pull", "time_s", "barriers"),
        ("worker-1", "sync", "time_s", "barriers"),
        ("checkpoint", "checkpoint", "start_time_s", "checkpoints"),
    ],
)
def test_read_of_an_earlier_state_is_detected(correct_processes, prefix, event_type, key, expected_check):
    processes = copy.deepcopy(correct_processes)
    events = get_first_events(processes, prefix)
    select_events(events, event_type)[0][key] += 1000
    assert set(find_violations(History(processes))) == {expected_check}


@pytest.mark.parametrize(
    ("writes", "values", "is_valid"),
    [
        (["assign", "gradient"], [1, 1], True),
        (["assign", "gradient"], [1, 0], False),
        (["gradient", "delete"], [0, 0], True),
        (["gradient", "delete"], [1, 0], False),
        (["assign", "assign"], [0, 1], True),
        (["assign", "assign"], [1, 0], False),
    ],
)
def test_overwrite_out_of_real_time_order_is_detected(correct_processes, writes, values, is_valid):
    processes = copy.deepcopy(correct_processes)
    (audit,) = get_first_events(processes, "audit")
    # The last process of worker 1 began after the first of worker 0 had ended.
    later_events = processes[max(name for name in processes if Path(name).name.startswith("worker-1"))]
    pushes = [select_events(events, "push")[0] for events in (get_first_events(processes, "worker-0"), later_events)]
    for push, write in zip(pushes, writes, strict=True):
        push.update(overwritten_ids=[0], write=write)
    audit["overwritten"] = {"ids": [0], "values": values}
    assert set(find_violations(History(processes))) == (set() if is_valid else {"write_order"})


@pytest.mark.parametrize("table", ["rows", "markers"])
def test_checkpoint_with_a_partial_push_is_detected(correct_processes, table):
    processes = copy.deepcopy(correct_processes)
    get_first_events(processes, "checkpoint")[0][table]["values"][0] -= 1
    assert set(find_violations(History(processes))) == {"checkpoints"}

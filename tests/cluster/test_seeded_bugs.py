"""Each of the bench's violation counters is tripped by a bug seeded in the servers."""

import json
import os

import pytest
from harness import TABLES, run_chainps, write_workload

SGD_TABLE = TABLES[1]

# The paused head never stages its fragments, and the workers die before they can retry.
INTERRUPTED_PUSHES = {
    "spare_servers": 1,
    "faults": [
        {"at_s": 0.3, "action": "pause", "target": "head"},
        {"at_s": 0.35, "action": "kill", "target": "workers", "count": 3},
    ],
}


def list_tripped_counters(directory, bug, expect_success, **overrides):
    workload = write_workload(directory / "workload.toml", ranges=6, duration_s=1.5, **overrides)
    report_file = directory / "report.json"
    run_chainps(
        *("bench", workload, "--report", report_file),
        expect_success=expect_success,
        executable=os.environ["CHAINPS_HOOKS_BINARY"],
        env=os.environ | {"CHAINPS_SEEDED_BUG": bug},
    )
    return {name for name, count in json.loads(report_file.read_text())["violations"].items() if count > 0}


@pytest.mark.parametrize(
    ("bug", "expected_counters"),
    [
        ("lose_update", {"lost", "stale_reads"}),
        ("double_update", {"duplicated"}),
        ("double_adagrad_update", {"duplicated"}),
        ("stale_pull", {"stale_reads"}),
        ("diverge_replica", {"diverged_replicas"}),
        ("drop_reply", {"unanswered", "late_calls"}),
    ],
)
def test_bug_trips_its_counter(tmp_path, bug, expected_counters):
    assert list_tripped_counters(tmp_path, bug, expect_success=False) == expected_counters


def test_backward_pull(tmp_path):
    # A row that goes back to the value of its previous pull is stale instead.
    assert list_tripped_counters(tmp_path, "backward_pull", expect_success=False) - {"stale_reads"} == {
        "backward_reads"
    }


def test_partial_push(tmp_path):
    # A row that several partial pushes share counts as duplicated instead.
    counters = list_tripped_counters(tmp_path, "partial_resolve", expect_success=False, **INTERRUPTED_PUSHES)
    assert counters - {"duplicated"} == {"partial"}


def test_interrupted_pushes_trip_nothing_without_a_bug(tmp_path):
    assert list_tripped_counters(tmp_path, "", expect_success=True, **INTERRUPTED_PUSHES) == set()


def test_adagrad_bug_leaves_other_tables_alone(tmp_path):
    assert list_tripped_counters(tmp_path, "double_adagrad_update", expect_success=True, tables=[SGD_TABLE]) == set()

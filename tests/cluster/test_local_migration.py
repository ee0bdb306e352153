"""`up` and `down` continue from the states in which only earlier releases left a data directory."""

import json
import shutil
from pathlib import Path

import pytest
from harness import TIMEOUT_S, get_error, run_chainps, wait_until
from test_format_1 import copy_local_cluster, pull_rows
from test_format_2 import EXPECTED_ROWS
from test_lifecycle import push_row
from test_local_model import run_advised_restore, run_down
from test_local_recovery import start_external_server, wait_until_serving

import chainps

FIXTURE_DIRECTORY = Path(__file__).parent / "format_3"


@pytest.fixture
def copy_fixture(namespace_cluster):
    return lambda name: copy_local_cluster(name, namespace_cluster.directory / "data", FIXTURE_DIRECTORY)


def test_interrupted_recovery_continues_from_its_backup(copy_fixture, start_process):
    cluster = copy_fixture("interrupted_recovery")
    assert not list(cluster.data_directory.glob("servers/*/*.snapshot"))
    server = start_external_server(cluster, start_process)
    wait_until(lambda: "listens on" in server.log_file.read_text())
    assert "kill the server" in get_error("up", "--data-dir", cluster.data_directory)
    server.kill()
    server.wait(TIMEOUT_S)

    up = start_process("chainps", "up", "--data-dir", cluster.data_directory)
    wait_until(lambda: not (cluster.data_directory / "chainps-recovery").exists())
    start_external_server(cluster, start_process)
    wait_until_serving(up)
    assert push_row(cluster) == 3
    assert not list(cluster.data_directory.rglob("chainps-recovery*"))


def test_lost_model_is_not_replaced_by_an_empty_one(copy_fixture):
    cluster = copy_fixture("lost_cluster")
    assert "lost" in run_down(cluster, expect_success=False).stderr
    assert "temporary" in get_error("up", "--temporary", "--data-dir", cluster.data_directory)
    run_advised_restore(cluster)
    assert push_row(cluster) == 3  # From the periodic checkpoint, and not from the one that the cluster had loaded.


@pytest.mark.parametrize("name", ["stopped_cluster", "signalled_cluster", "lost_cluster", "interrupted_recovery"])
def test_discard_empties_the_next_cluster(copy_fixture, name):
    cluster = copy_fixture(name)
    cluster.stop("--discard")
    cluster.start()
    assert push_row(cluster) == 1


@pytest.mark.parametrize("name", ["stopped_cluster", "signalled_cluster", "crashed_cluster"])
def test_migrated_cluster_keeps_its_options_and_later_pushes(copy_fixture, name):
    cluster = copy_fixture(name)
    run_chainps("up", "--detach", "--data-dir", cluster.data_directory)
    assert len(cluster.get_status()["ranges"]) == 2
    with chainps.connect(cluster.file) as client:
        assert pull_rows(client) == EXPECTED_ROWS
    push_row(cluster)
    cluster.stop()
    run_chainps("up", "--detach", "--data-dir", cluster.data_directory)
    assert push_row(cluster) == 2


def test_missing_final_checkpoint_fails_up_until_it_returns(copy_fixture, tmp_path):
    cluster = copy_fixture("stopped_cluster")
    shutil.move(cluster.data_directory / "checkpoints", tmp_path / "moved")
    assert "auto-" in get_error("up", "--detach", "--data-dir", cluster.data_directory)
    shutil.rmtree(cluster.data_directory / "checkpoints", ignore_errors=True)
    shutil.move(tmp_path / "moved", cluster.data_directory / "checkpoints")
    cluster.start()
    with chainps.connect(cluster.file) as client:
        assert pull_rows(client) == EXPECTED_ROWS


def test_record_of_a_later_release_is_refused(cluster):
    cluster.data_directory.mkdir()
    path = cluster.data_directory / "processes.json"
    path.write_text(json.dumps({"format_version": 1000}))
    for command in (["up"], ["down", "--discard"]):
        assert "later release" in get_error(*command, "--data-dir", cluster.data_directory)
    path.unlink()

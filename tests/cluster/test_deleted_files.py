"""Another program deletes or replaces the files in the data directory of a running server."""

import shutil
import signal
import time

import numpy as np
import pytest
from harness import TIMEOUT_S, get_error, wait_until

import chainps

IDS = np.arange(200)


def increment_rows(cluster):
    """Adds 1 to every row, and returns the distinct values of the rows."""
    with chainps.connect(cluster.file, "trainer", timeout=30) as client:
        table = client.create_table("item", 1, chainps.SGD(lr=1))
        table.push(IDS, -np.ones((len(IDS), 1)))
        return set(table.pull(IDS)[:, 0])


def delete_files(cluster, name):
    for path in list(cluster.get_data_directory(name).iterdir()):
        path.unlink(missing_ok=True)


@pytest.mark.parametrize("thread_count", [2, 8])  # Of 8 threads, most have no replica.
def test_stop_fails_and_keeps_the_model_after_its_files_were_deleted(namespace_cluster, thread_count):
    cluster = namespace_cluster
    cluster.start("--durability", "disk", ranges=3, thread_count=thread_count)
    increment_rows(cluster)
    for name in cluster.servers:
        delete_files(cluster, name)
    assert "have been deleted" in get_error("stop", "--cluster", cluster.file)
    assert increment_rows(cluster) == {2}
    cluster.run_command("checkpoint", "--output", cluster.directory / "checkpoint")
    cluster.signal_nodes(signal.SIGINT, *cluster.servers)
    assert [cluster.processes[name].wait(TIMEOUT_S) for name in cluster.servers] == [1, 1, 1]


@pytest.mark.xfail(reason="a server does not write deleted files again, so the stop fails", raises=AssertionError)
def test_stop_saves_the_model_after_its_files_were_deleted(namespace_cluster):
    cluster = namespace_cluster
    cluster.start("--durability", "disk", ranges=3)
    increment_rows(cluster)
    for name in cluster.servers:
        delete_files(cluster, name)
    cluster.run_command("stop")
    assert [cluster.processes[name].wait(TIMEOUT_S) for name in cluster.servers] == [0, 0, 0]
    cluster.start_nodes(*cluster.servers)
    assert increment_rows(cluster) == {2}


@pytest.mark.xfail(reason="a server writes its start marker only once", raises=chainps.Error)
def test_synced_files_are_used_after_the_directories_were_deleted(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(ranges=3)
    increment_rows(cluster)
    paused, *crashed = cluster.servers
    for name in crashed:
        shutil.rmtree(cluster.get_data_directory(name), ignore_errors=True)
    cluster.pause_nodes(paused)
    increment_rows(cluster)
    cluster.restart_nodes(*crashed)
    cluster.resume_nodes(paused)
    assert increment_rows(cluster) == {3}


@pytest.mark.xfail(reason="a rebuild takes a read error for corruption", raises=chainps.DataLossError)
def test_saved_model_is_used_once_its_files_are_readable_again(namespace_cluster, tmp_path):
    cluster = namespace_cluster
    cluster.start(ranges=3)
    increment_rows(cluster)
    cluster.run_command("stop")
    assert [cluster.processes[name].wait(TIMEOUT_S) for name in cluster.servers] == [0, 0, 0]
    paths = [path for name in cluster.servers for path in cluster.get_data_directory(name).glob("*.snapshot")]
    for path in paths:
        shutil.move(path, tmp_path / path.name)
        path.symlink_to(path.name)  # Opening it fails with ELOOP.
    cluster.start_nodes(*cluster.servers)
    wait_until(lambda: any("cannot rebuild range" in cluster.read_log(name) for name in cluster.servers))
    time.sleep(5)  # The managers try each directory meanwhile.
    for path in paths:
        (tmp_path / path.name).replace(path)
    assert increment_rows(cluster) == {2}


def test_stop_saves_to_a_moved_directory(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(ranges=3)
    increment_rows(cluster)
    directory = cluster.get_data_directory(cluster.servers[0])
    moved_directory = directory.rename(directory.with_suffix(".moved"))
    cluster.run_command("stop")
    if not list(moved_directory.glob("*.snapshot")):
        raise FileNotFoundError(f"{moved_directory} has no snapshot")

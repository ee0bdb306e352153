"""Another program deletes or replaces the files in the data directory of a running server."""

import shutil
import signal
import time

import numpy as np
import pytest
from counting_workers import check_counts, run_workers, wait_for_steps
from harness import TIMEOUT_S, get_error, list_servers, wait_until

import chainps

IDS = np.arange(200)


def increment_rows(cluster):
    """Adds 1 to every row, and returns the distinct values of the rows."""
    with chainps.connect(cluster.file, "trainer", timeout=30) as client:
        table = client.create_table("item", 1, chainps.SGD(lr=1))
        table.push(IDS, -np.ones((len(IDS), 1)))
        return set(table.pull(IDS)[:, 0])


def delete_files(cluster, name, pattern="*"):
    for path in list(cluster.get_data_directory(name).glob(pattern)):
        path.unlink(missing_ok=True)


def wait_for_complete_directory(cluster, name):
    wait_until(lambda: "is complete again" in cluster.read_log(name))
    cluster.wait_for_status(lambda status: status["healthy"])


@pytest.mark.parametrize("pattern", ["*", "*.snapshot", "disk-id"])
def test_stop_saves_the_model_after_its_files_were_deleted(namespace_cluster, pattern):
    cluster = namespace_cluster
    cluster.start("--durability", "disk", ranges=3)
    increment_rows(cluster)
    for name in cluster.servers:
        delete_files(cluster, name, pattern)
    cluster.run_command("stop")
    assert [cluster.processes[name].wait(TIMEOUT_S) for name in cluster.servers] == [0, 0, 0]
    cluster.start_nodes(*cluster.servers)
    assert increment_rows(cluster) == {2}


@pytest.mark.sanitized
def test_directories_that_were_emptied_in_turn_under_load_survive_a_crash_of_all_servers(namespace_cluster):
    cluster = namespace_cluster
    cluster.start("--durability", "disk", ranges=3)
    with run_workers(cluster) as steps:
        for name in cluster.servers:
            wait_for_steps(steps)
            delete_files(cluster, name)
            wait_for_complete_directory(cluster, name)
    cluster.restart_nodes(*cluster.servers)
    assert (check_counts(cluster) >= steps).all()


def test_synced_files_are_used_after_the_directories_were_deleted(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(ranges=3)
    increment_rows(cluster)
    paused, *crashed = cluster.servers
    for name in crashed:
        shutil.rmtree(cluster.get_data_directory(name), ignore_errors=True)
    cluster.pause_nodes(paused)
    increment_rows(cluster)
    wait_until(lambda: all("is complete again" in cluster.read_log(name) for name in crashed))
    cluster.restart_nodes(*crashed)
    cluster.resume_nodes(paused)
    assert increment_rows(cluster) == {3}


def test_server_does_not_take_over_a_directory_that_has_replaced_its_own(namespace_cluster):
    cluster = namespace_cluster
    cluster.start("--durability", "disk", ranges=3)
    increment_rows(cluster)
    name = cluster.servers[0]
    disk_id_file = cluster.get_data_directory(name) / "disk-id"
    disk_id_file.write_text("1234\n")
    delete_files(cluster, name, "lock")
    cluster.wait_for_status(lambda status: name in list_servers(status, "evicted"))
    wait_until(lambda: "was replaced" in cluster.read_log(name))
    assert increment_rows(cluster) == {2}
    cluster.run_command("stop")  # The other two disks have every push.
    assert [cluster.processes[name].wait(TIMEOUT_S) for name in cluster.servers] == [0, 0, 0]
    assert disk_id_file.read_text() == "1234\n"
    delete_files(cluster, name)
    cluster.start_nodes(*cluster.servers)
    assert increment_rows(cluster) == {3}


def test_moved_directories_have_every_push_after_a_crash(namespace_cluster):
    cluster = namespace_cluster
    cluster.start("--durability", "disk", ranges=3)
    increment_rows(cluster)
    directories = [cluster.get_data_directory(name) for name in cluster.servers]
    for directory in directories:
        directory.rename(directory.with_suffix(".moved"))
    time.sleep(1)  # Four checks of the directories.
    with chainps.connect(cluster.file, "creator", timeout=30) as client:
        client.create_table("user", 1, chainps.SGD(lr=1))  # Each server writes a new configuration file.
    assert increment_rows(cluster) == {2}
    cluster.signal_nodes(signal.SIGKILL, *cluster.servers)
    for name, directory in zip(cluster.servers, directories, strict=True):
        cluster.processes[name].wait(TIMEOUT_S)
        assert not directory.exists()
        directory.with_suffix(".moved").rename(directory)
    cluster.start_nodes(*cluster.servers)
    assert increment_rows(cluster) == {3}


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_idle_server_writes_to_no_deleted_or_replaced_directory(namespace_cluster, durability):
    cluster = namespace_cluster
    cluster.start("--durability", durability, ranges=3)
    increment_rows(cluster)
    name = cluster.servers[0]
    directory = cluster.get_data_directory(name)
    shutil.rmtree(directory.rename(directory.with_suffix(".moved")))
    wait_until(lambda: "was moved, deleted or replaced" in cluster.read_log(name) or directory.exists())
    directory.mkdir()
    time.sleep(1)  # Four checks of the directory.
    assert not list(directory.iterdir())


def test_stop_without_directories_fails_and_the_servers_exit(namespace_cluster):
    cluster = namespace_cluster
    cluster.start("--durability", "disk", ranges=3)
    increment_rows(cluster)
    for directory in map(cluster.get_data_directory, cluster.servers):
        shutil.rmtree(directory.rename(directory.with_suffix(".moved")))
    assert "cannot save its replicas" in get_error("stop", "--cluster", cluster.file)
    assert 1 in [cluster.processes[name].wait(TIMEOUT_S) for name in cluster.servers]


def test_stop_that_waits_for_space_saves_its_deleted_snapshots_again(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(ranges=3)
    increment_rows(cluster)
    directories = [cluster.get_data_directory(name) for name in cluster.servers]
    for directory in directories:
        (directory / "configuration-0").unlink(missing_ok=True)
        (directory / "configuration-0").mkdir()  # The map cannot be stored, as on a full disk.
    cluster.signal_nodes(signal.SIGINT, *cluster.servers)
    for name, directory in zip(cluster.servers, directories, strict=True):
        wait_until(lambda directory=directory: len(list(directory.glob("*.snapshot"))) >= 3)
        wait_until(lambda name=name: "the server retries" in cluster.read_log(name))
        time.sleep(0.2)  # A snapshot that is still unfinished would fail at its next sync instead.
        delete_files(cluster, name, "*.snapshot")
        (directory / "configuration-0").rmdir()
    assert [cluster.processes[name].wait(TIMEOUT_S) for name in cluster.servers] == [0, 0, 0]
    cluster.start_nodes(*cluster.servers)
    assert increment_rows(cluster) == {2}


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


@pytest.mark.xfail(reason="with memory durability a stop saves to the original path", raises=FileNotFoundError)
def test_stop_saves_to_a_moved_directory(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(ranges=3)
    increment_rows(cluster)
    directory = cluster.get_data_directory(cluster.servers[0])
    moved_directory = directory.rename(directory.with_suffix(".moved"))
    cluster.run_command("stop")
    if not list(moved_directory.glob("*.snapshot")):
        raise FileNotFoundError(f"{moved_directory} has no snapshot")

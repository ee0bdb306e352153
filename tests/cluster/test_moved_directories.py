"""A data directory is moved while its servers run."""

import os
import shutil
import signal
import subprocess

import numpy as np
import pytest
from harness import TIMEOUT_S, Cluster, get_error, has_exited, kill_processes, run_chainps, wait_until
from test_deleted_files import increment_rows
from test_lifecycle import push_row
from test_local_model import read_node_pids, run_down

import chainps


def stop_servers(cluster):
    cluster.run_command("stop")
    assert [cluster.processes[name].wait(TIMEOUT_S) for name in cluster.servers] == [0, 0, 0]


def stop_local_servers(cluster):
    pids = [pid for name, pid in read_node_pids(cluster).items() if "server" in name]
    cluster.run_command("stop")
    wait_until(lambda: all(map(has_exited, pids)))


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_renamed_directories_get_all_later_pushes(namespace_cluster, durability):
    cluster = namespace_cluster
    cluster.start("--durability", durability, ranges=3, thread_count=1)
    increment_rows(cluster)
    directories = [cluster.get_data_directory(name) for name in cluster.servers]
    moved_directories = [directory.rename(directory.with_suffix(".moved")) for directory in directories]
    old_files = set(moved_directories[0].glob("*.snapshot"))
    with chainps.connect(cluster.file, timeout=TIMEOUT_S) as client:
        table = client.create_table("large", 256)

        def trigger_compaction():
            table.assign(range(4000), np.ones((4000, 256)))
            return {*directories[0].glob("*.snapshot"), *moved_directories[0].glob("*.snapshot")} - old_files

        if durability == "disk":
            wait_until(trigger_compaction)
    increment_rows(cluster)
    stop_servers(cluster)
    for directory, moved_directory in zip(directories, moved_directories, strict=True):
        shutil.rmtree(directory, ignore_errors=True)
        moved_directory.rename(directory)
    cluster.start_nodes(*cluster.servers)
    assert increment_rows(cluster) == {3}


@pytest.mark.parametrize("keeps_original", [True, False])
def test_stop_saves_to_a_copy_behind_a_link_at_the_original_path(namespace_cluster, keeps_original):
    cluster = namespace_cluster
    cluster.start(ranges=3, thread_count=1)
    increment_rows(cluster)
    directory = cluster.get_data_directory(cluster.servers[0])
    copy = directory.with_suffix(".new")
    copy.mkdir()
    for path in directory.glob("*.started"):  # A failover on a busy machine creates and removes other files.
        shutil.copy(path, copy)
    original = directory.rename(directory.with_suffix(".old"))
    directory.symlink_to(copy)
    if not keeps_original:
        shutil.rmtree(original, ignore_errors=True)
    stop_servers(cluster)
    assert list(copy.glob("*.stopped"))
    assert not list(original.glob("*.stopped"))


@pytest.mark.parametrize("replacement", ["directory", "parent_link"])
def test_stop_saves_to_an_empty_replacement_at_the_original_path(namespace_cluster, replacement):
    cluster = namespace_cluster
    cluster.start(ranges=3, thread_count=1)
    increment_rows(cluster)
    old_directories = []
    for directory in map(cluster.get_data_directory, cluster.servers):
        path = directory if replacement == "directory" else directory.parent
        old_directories.append(path.rename(path.with_suffix(".old")))
        if replacement == "parent_link":
            path.with_suffix(".new").mkdir()
            path.symlink_to(path.with_suffix(".new"))
        else:
            path.mkdir(exist_ok=True)
    stop_servers(cluster)
    for directory in old_directories:
        shutil.rmtree(directory)
    cluster.start_nodes(*cluster.servers)
    assert increment_rows(cluster) == {2}


def test_up_finds_the_save_of_a_renamed_local_cluster(cluster, tmp_path):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    moved = Cluster(cluster.data_directory.rename(tmp_path / "moved"))
    try:
        stop_local_servers(moved)
        assert "move the data directory back" in run_down(moved).stderr
        assert "only at its original path" in get_error("up", "--detach", "--data-dir", moved.data_directory)
    finally:
        shutil.rmtree(cluster.data_directory, ignore_errors=True)
        moved.data_directory.rename(cluster.data_directory)
    cluster.start()
    assert push_row(cluster) == 2


# The commands must report the loss: only a failure of the advised recovery is expected.
DELETED_LOG_MARK = pytest.mark.xfail(
    reason="synced pushes are appended to deleted files", raises=subprocess.CalledProcessError, strict=False
)


@pytest.mark.parametrize("has_earlier_stop", [False, pytest.param(True, marks=DELETED_LOG_MARK)])
def test_commands_find_the_save_after_a_move_to_another_file_system(cluster, tmp_path, has_earlier_stop):
    cluster.start("--threads", 1, ranges=3)
    names = [f"{role}-{index}" for role in ("manager", "etcd", "server") for index in range(3)]
    if has_earlier_stop:
        pid = read_node_pids(cluster)[names.pop()]
        os.kill(pid, signal.SIGINT)
        wait_until(lambda: has_exited(pid))
    push_row(cluster)
    cluster.control_nodes("pause", *names)  # No file disappears during the copy.
    original = Cluster(cluster.data_directory.rename(tmp_path / "original"))
    moved = Cluster(shutil.copytree(original.data_directory, tmp_path / "moved"))
    try:
        shutil.rmtree(original.data_directory / "servers")
        original.control_nodes("resume", *names)
        stop_local_servers(original)
    finally:
        original.stop("--discard")
    result = run_chainps("up", "--detach", "--data-dir", cluster.data_directory, expect_success=False)
    assert "servers have saved a model" in result.stderr
    error = get_error("down", "--data-dir", moved.data_directory)
    assert get_error("up", "--detach", "--data-dir", moved.data_directory) == error
    subprocess.run(error.split("recover it with: ")[1] + " --detach", shell=True, check=True, timeout=3 * TIMEOUT_S)
    assert push_row(cluster) == 2


def move_by_copy(cluster, destination):
    """Copies and deletes the data directory, as `mv` does between file systems. Returns the moved cluster."""
    pids = read_node_pids(cluster)
    cluster.control_nodes("pause", *pids)
    moved = Cluster(shutil.copytree(cluster.data_directory, destination))
    shutil.rmtree(cluster.data_directory)
    for pid in pids.values():
        os.kill(pid, signal.SIGCONT)
    return moved


@pytest.mark.xfail(reason="later pushes are appended to deleted files", raises=AssertionError, strict=False)
def test_move_to_another_file_system_with_disk_durability_keeps_or_reports_later_pushes(cluster, tmp_path):
    cluster.start("--threads", 1, "--durability", "disk", ranges=3)
    push_row(cluster)
    pids = list(read_node_pids(cluster).values())
    try:
        moved = move_by_copy(cluster, tmp_path / "moved")
        push_row(moved)
    finally:
        kill_processes(pids)
    shutil.rmtree(cluster.data_directory, ignore_errors=True)
    moved.data_directory.rename(cluster.data_directory)
    command = ["chainps", "up", "--detach", "--data-dir", cluster.data_directory]
    assert subprocess.run(command, check=False, timeout=3 * TIMEOUT_S).returncode != 0 or push_row(cluster) == 3


@pytest.mark.xfail(reason="down takes the moved directory for a copy", raises=AssertionError, strict=False)
def test_down_reports_no_loss_of_a_running_cluster_on_another_file_system(cluster, tmp_path):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    pids = list(read_node_pids(cluster).values())
    try:
        command = ["chainps", "down", "--data-dir", move_by_copy(cluster, tmp_path / "moved").data_directory]
        result = subprocess.run(command, capture_output=True, text=True, check=False, timeout=3 * TIMEOUT_S)
    finally:
        kill_processes(pids)
    assert "lost" not in result.stderr

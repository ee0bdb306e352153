"""The data directory of a local cluster is moved while the cluster runs."""

import contextlib
import json
import os
import shutil
import signal
import subprocess

import pytest
from harness import TIMEOUT_S, Cluster, get_error, kill_processes, list_pids, wait_until
from test_lifecycle import push_row
from test_local_model import read_node_pids

import chainps


def move_by_copy(cluster, destination):
    """Copies and deletes the data directory, as `mv` does between file systems. Returns the moved cluster."""
    pids = read_node_pids(cluster)
    cluster.control_nodes("pause", *pids)
    moved = Cluster(shutil.copytree(cluster.data_directory, destination))
    shutil.rmtree(cluster.data_directory)
    for pid in pids.values():
        os.kill(pid, signal.SIGCONT)
    return moved


@pytest.mark.parametrize("ending", ["stop", "down", "SIGTERM"])
def test_renamed_cluster_continues_at_its_new_path(cluster, tmp_path, ending):
    original = Cluster(tmp_path / "original")
    original.start("--threads", 1, ranges=3)
    pids = list_pids(original.data_directory)
    original.data_directory.rename(cluster.data_directory)
    push_row(cluster)
    if ending == "SIGTERM":
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not list_pids(original.data_directory))
    elif ending == "stop":
        cluster.run_command("stop")
    cluster.stop()
    assert not list_pids(original.data_directory) + list_pids(cluster.data_directory)
    cluster.start(ranges=3)
    assert push_row(cluster) == 2


@pytest.mark.parametrize("recovery", ["checkpoint", "files"])
def test_commands_refuse_a_cluster_that_was_moved_to_another_file_system(cluster, tmp_path, recovery):
    original = Cluster(tmp_path / "original")
    original.start("--threads", 1, ranges=3)
    try:
        move_by_copy(original, cluster.data_directory)
        push_row(cluster)
        for command in ("down", "up"):
            error = get_error(command, "--data-dir", cluster.data_directory)
            assert "lost" not in error
        if recovery == "checkpoint":
            cluster.run_command("checkpoint", "--output", tmp_path / "saved")
        launcher_pid = json.loads((cluster.data_directory / "processes.json").read_text())["owner"]["pid"]
        assert f"kill {launcher_pid}" in error
        os.kill(launcher_pid, signal.SIGTERM)
        wait_until(lambda: not list_pids(original.data_directory))
    finally:
        kill_processes(list_pids(original.data_directory))
    if recovery == "files":
        shutil.copytree(original.data_directory / "servers", cluster.data_directory / "servers", dirs_exist_ok=True)
    cluster.start(*(["--restore", tmp_path / "saved"] if recovery == "checkpoint" else []), ranges=3)
    assert push_row(cluster) == 2


def test_move_to_another_file_system_with_disk_durability_keeps_or_reports_later_pushes(cluster, tmp_path):
    cluster.start("--threads", 1, "--durability", "disk", ranges=3)
    push_row(cluster)
    pids = list_pids(cluster.data_directory)
    try:
        moved = move_by_copy(cluster, tmp_path / "moved")
        try:
            with chainps.connect(moved.file, timeout=5) as client:
                client.get_table("item").push([7], [[-1]])
            values = {3}
        except chainps.TimeoutError:  # The servers acknowledge nothing without their directories.
            values = {2, 3}
    finally:
        kill_processes(pids)
    shutil.rmtree(cluster.data_directory, ignore_errors=True)
    moved.data_directory.rename(cluster.data_directory)
    command = ["chainps", "up", "--detach", "--data-dir", cluster.data_directory]
    assert subprocess.run(command, timeout=3 * TIMEOUT_S).returncode != 0 or push_row(cluster) in values

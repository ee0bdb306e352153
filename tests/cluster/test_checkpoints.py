import os
import re
import resource
import shlex
import shutil
import signal
import subprocess
from pathlib import Path

import numpy as np
import pytest
from counting_workers import check_counts, run_workers, wait_for_steps
from harness import TIMEOUT_S, get_error, kill_processes, list_pids, run_chainps, wait_until

import chainps


def train_briefly(cluster):
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
    return check_counts(cluster)


def list_automatic_checkpoints(cluster):
    return sorted(path.parent for path in cluster.data_directory.glob("checkpoints/auto-*/manifest.chainps"))


@pytest.mark.parametrize("fault", [None, "kill", "pause"])
@pytest.mark.sanitized
def test_checkpoint_under_load_restores_on_another_server_count(cluster, tmp_path, fault):
    cluster.start("--threads", 2, servers=4)
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
        acknowledged_steps = list(steps)
        if fault:
            cluster.control_nodes("pause", "server-1")  # Holds the first attempt open.
        with subprocess.Popen(["chainps", "checkpoint", "--cluster", cluster.file, "--output", tmp_path / "a"]) as save:
            wait_until(lambda: list(tmp_path.glob("a/range-*")))
            if fault == "kill":
                cluster.control_nodes("kill", "server-1")
        assert save.returncode == 0
        wait_for_steps(steps)
    assert len(list(tmp_path.glob("a/range-*"))) == 12
    old_cluster_id = cluster.get_status()["cluster_id"]
    cluster.stop("--discard")

    cluster.start("--restore", tmp_path / "a", servers=3, ranges=7)
    restored_steps = check_counts(cluster)
    assert (acknowledged_steps <= restored_steps).all()
    assert (restored_steps < steps).all()
    assert cluster.get_status()["cluster_id"] != old_cluster_id
    assert (train_briefly(cluster) > restored_steps).all()
    cluster.run_command("verify")


def test_down_under_load_keeps_every_acknowledged_push(cluster):
    cluster.start()
    for _ in range(3):
        with run_workers(cluster) as steps:
            wait_for_steps(steps)
            cluster.stop()
        cluster.start()
        assert (check_counts(cluster) >= steps).all()
    cluster.wait_for_status(lambda status: not status["awaits_checkpoint"])  # A start takes a checkpoint too.
    wait_until(lambda: len(list_automatic_checkpoints(cluster)) == 2)


@pytest.mark.parametrize(("role", "durability"), [("manager", "memory"), ("etcd", "memory"), ("server", "disk")])
def test_down_restarts_the_nodes_that_the_checkpoint_needs(cluster, role, durability):
    cluster.start("--durability", durability, servers=4)
    steps = train_briefly(cluster)
    cluster.control_nodes("kill", *[f"{role}-{index}" for index in range(3)])
    cluster.stop()
    assert not list_pids(cluster.data_directory)
    assert list_automatic_checkpoints(cluster)
    cluster.start()
    assert (check_counts(cluster) == steps).all()


def test_down_after_a_lost_range_stops_the_cluster_and_reports_the_loss(cluster):
    cluster.start(spares=1)
    cluster.control_nodes("pause", "server-0", "server-1", "server-2")
    cluster.control_nodes("kill", "server-0", "server-1", "server-2")
    assert "may be lost" in run_chainps("down", "--data-dir", cluster.data_directory, expect_success=False).stderr
    assert not list_pids(cluster.data_directory)
    assert "model is lost" in run_chainps("up", "--data-dir", cluster.data_directory, expect_success=False).stderr


def test_interrupt_of_up_saves_the_model(cluster):
    command = ["chainps", "up", "--data-dir", cluster.data_directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as up:
        up.stdout.readline()
        try:
            steps = train_briefly(cluster)
        finally:
            up.send_signal(signal.SIGINT)
        assert up.wait(TIMEOUT_S) == 0
    cluster.start()
    assert (check_counts(cluster) == steps).all()


def test_full_disk_fails_down_and_keeps_the_cluster_and_the_previous_checkpoint(cluster, tmp_path):
    cluster.start()
    saved_steps = train_briefly(cluster)
    cluster.run_command("checkpoint", "--output", tmp_path / "a")
    for server in cluster.get_status()["servers"]:
        resource.prlimit(server["pid"], resource.RLIMIT_FSIZE, (0, 0))
    with run_workers(cluster) as steps:
        error = get_error("down", "--data-dir", cluster.data_directory)
        assert "File too large" in error
        assert "--discard" in error
        wait_for_steps(steps)
    check_counts(cluster)
    assert not list(cluster.data_directory.glob("checkpoints/*/*"))
    cluster.stop("--discard")
    cluster.start("--restore", tmp_path / "a")
    assert (check_counts(cluster) == saved_steps).all()


def test_periodic_checkpoints_expire_and_an_unclean_stop_needs_an_explicit_restore(cluster):
    cluster.start("--checkpoint-interval", 1)
    cluster.control_nodes("kill", "manager-0")
    steps = train_briefly(cluster)
    directory = ""
    for _ in range(4):
        directory = wait_until(
            lambda: cluster.get_status().get("checkpoint", {}).get("directory", ""), directory.__lt__
        )
    wait_until(lambda: len(list(cluster.data_directory.glob("checkpoints/*"))) == 2)

    cluster.control_nodes("pause", "manager-1", "manager-2")  # Otherwise servers could sync between the crashes.
    cluster.control_nodes("kill", "server-0", "server-1", "server-2")
    cluster.control_nodes("resume", "manager-1", "manager-2")
    wait_until(
        lambda: cluster.run_command("status").stdout,
        lambda text: "12 ranges are lost" in text and "chainps restore" in text,
    )
    kill_processes(list_pids(cluster.data_directory))

    error = run_chainps("up", "--data-dir", cluster.data_directory, expect_success=False).stderr
    assert "model is lost" in error
    run_chainps(*shlex.split(re.search("chainps (up .*)", error)[1]), "--detach")
    assert (check_counts(cluster) == steps).all()


def test_checkpoint_leaves_an_existing_directory_alone(cluster, tmp_path):
    cluster.start()
    cluster.run_command("checkpoint", "--output", tmp_path / "a")
    (tmp_path / "b").mkdir()
    (tmp_path / "b/notes.txt").write_text("text")
    for directory in [tmp_path / "a", tmp_path / "b"]:
        files = {path: path.read_bytes() for path in directory.iterdir()}
        assert "already contains" in get_error("checkpoint", "--cluster", cluster.file, "--output", directory)
        assert {path: path.read_bytes() for path in directory.iterdir()} == files


# Never regenerate it: every later version must open this checkpoint.
FORMAT_1_CHECKPOINT = Path(__file__).parent / "format_1" / "checkpoint"


def test_format_1_checkpoint_restores(cluster):
    cluster.start("--restore", FORMAT_1_CHECKPOINT)
    assert list(check_counts(cluster)) == [12, 12, 12]
    with chainps.connect(cluster.file) as client:
        table = client.create_table("initialized", 2, chainps.Adam(lr=0.5), chainps.Normal(0, 1))
        assert table.pull([1, 2]).tolist() == [
            [-0.5367000699043274, -1.2938753366470337],
            [-0.348503440618515, 0.3420652449131012],
        ]
        assert np.allclose(table.pull_optimizer_state([1]), [0.1, 0.1, 0.001, 0.001, 1])


def flip_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def truncate_file(path):
    os.truncate(path, path.stat().st_size - 8)


@pytest.mark.parametrize("pattern", ["manifest.chainps", "range-*"])
@pytest.mark.parametrize("damage_file", [Path.unlink, truncate_file, flip_bit])
def test_damaged_file_is_named_and_nothing_is_served(cluster, tmp_path, pattern, damage_file):
    checkpoint = shutil.copytree(FORMAT_1_CHECKPOINT, tmp_path / "checkpoint")
    path = max(checkpoint.glob(pattern))
    damage_file(path)
    assert str(path) in get_error("up", "--detach", "--data-dir", cluster.data_directory, "--restore", checkpoint)
    assert not list_pids(cluster.data_directory)
    assert str(path) in get_error("export", checkpoint, "--output", tmp_path / "export")
    assert not list(tmp_path.glob("export/*"))


@pytest.mark.parametrize("pattern", ["manifest.chainps", "range-*"])
def test_failed_restore_keeps_the_files_of_a_crashed_cluster(cluster, tmp_path, pattern):
    checkpoint = shutil.copytree(FORMAT_1_CHECKPOINT, tmp_path / "checkpoint")
    flip_bit(max(checkpoint.glob(pattern)))
    cluster.start("--durability", "disk")
    steps = train_briefly(cluster)
    cluster.control_nodes("kill", *[f"{role}-{index}" for role in ["manager", "etcd", "server"] for index in range(3)])
    error = get_error("up", "--detach", "--data-dir", cluster.data_directory, "--restore", checkpoint)
    assert str(checkpoint) in error
    cluster.start()
    assert (check_counts(cluster) == steps).all()

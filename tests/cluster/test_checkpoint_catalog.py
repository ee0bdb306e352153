"""The managers list every checkpoint, and report a periodic one that fails."""

import shutil
from pathlib import Path

import pytest
from harness import Cluster, read_metrics, wait_until
from test_command_outcomes import OWN_DISK
from test_etcd_members import run_trainer
from test_format_1 import copy_local_cluster
from test_safe_drain import list_checkpoints


def list_locations(cluster, origin):
    return [entry["location"] for entry in list_checkpoints(cluster) if entry["origin"] == origin]


def test_catalog_lists_periodic_and_manual_checkpoints(cluster, tmp_path):
    cluster.start("--checkpoint-interval", 1)
    run_trainer(cluster, 3)
    manual_directory = tmp_path / "manual\tcheckpoint"
    cluster.run_command("checkpoint", "--output", f"{manual_directory}/")
    (entry,) = (entry for entry in list_checkpoints(cluster) if entry["origin"] == "manual")
    assert entry["location"] == str(manual_directory) and entry["parent"] is None and entry["holders"] == []
    assert entry["bytes"] == sum(path.stat().st_size for path in manual_directory.glob("range-*"))
    assert all(entry["id"] in path.name for path in manual_directory.glob("range-*"))

    expired = Path(wait_until(lambda: list_locations(cluster, "periodic"))[-1])
    wait_until(lambda: not expired.exists())
    checkpoints = list_checkpoints(cluster)
    assert [entry["origin"] for entry in checkpoints] == ["manual", "periodic", "periodic"]
    assert [entry["latest"] for entry in checkpoints] == [False, False, True]
    assert (manual_directory / "manifest.chainps").exists()
    text = cluster.run_command("checkpoints", "list").stdout
    assert "manual" in text and "periodic" in text and "\t" not in text


def test_manual_checkpoint_becomes_the_latest(cluster, tmp_path):
    cluster.start()
    assert cluster.run_command("checkpoints", "list").stdout == "No checkpoint has been saved.\n"
    for _ in range(2):  # The second replaces the entry of the first.
        shutil.rmtree(tmp_path / "manual", ignore_errors=True)
        cluster.run_command("checkpoint", "--output", tmp_path / "manual")
    assert list_locations(cluster, "manual") == [str(tmp_path / "manual")]
    cluster.wait_for_status(lambda status: status.get("checkpoint", {}).get("directory") == str(tmp_path / "manual"))


def test_list_shows_which_files_the_servers_have(cluster, tmp_path):
    cluster.start()
    for name in ("present", "incomplete", "missing"):
        cluster.run_command("checkpoint", "--output", tmp_path / name)
    next((tmp_path / "incomplete").glob("range-*")).unlink()
    shutil.rmtree(tmp_path / "missing")
    assert [entry["files"] for entry in list_checkpoints(cluster)] == ["present", "incomplete", "missing"]


@pytest.mark.parametrize("is_copied", [False, True])
def test_catalog_follows_the_data_directory(cluster, tmp_path, is_copied):
    original = Cluster(tmp_path / "original")
    original.start()
    try:
        run_trainer(original, 3)
    finally:
        original.stop()
    original_files = sorted(original.data_directory.glob("checkpoints/*/*"))
    (shutil.copytree if is_copied else shutil.move)(original.data_directory, cluster.data_directory)
    cluster.start("--checkpoint-interval", 1)
    inherited = cluster.data_directory / "checkpoints" / original_files[0].parent.name
    wait_until(lambda: not inherited.exists())
    assert all(Path(entry["location"]).parent == inherited.parent for entry in list_checkpoints(cluster))
    assert sorted(original.data_directory.glob("checkpoints/*/*")) == (original_files if is_copied else [])


def test_catalog_of_the_first_release_is_listed(namespace_cluster):
    cluster = copy_local_cluster("crashed_cluster", namespace_cluster.directory / "data")
    cluster.start()
    entry = list_checkpoints(cluster)[0]  # That cluster was started from it.
    assert entry["location"].endswith("/checkpoints/auto-20270108T101848.564101Z")
    assert (entry["origin"], entry["unix_time_s"]) == ("restored", 1799403528)


def test_status_shows_a_failing_periodic_checkpoint(namespace_cluster):
    cluster = namespace_cluster
    cluster.start("--checkpoint-dir", f"{OWN_DISK}/volume/checkpoints", "--checkpoint-interval", 1, ranges=3)
    cluster.wait_for_status(lambda status: status.get("checkpoint") and status["checkpoint_error"] is None)
    host = cluster.hosts["server-1"]
    host.run_command("mount", "-t", "tmpfs", "-o", "ro", "tmpfs", host.directory / "volume")
    # A checkpoint that was running at the time of the mount may fail with another error.
    status = cluster.wait_for_status(lambda status: "Read-only" in (status["checkpoint_error"] or ""))
    assert "server-1" in status["checkpoint_error"]
    assert status["healthy"]
    wait_until(lambda: "the last periodic checkpoint failed" in cluster.run_command("status").stdout)
    wait_until(lambda: read_metrics("manager-0:7101")["chainps_checkpoint_failed"] == 1)
    host.run_command("umount", host.directory / "volume")
    cluster.wait_for_status(lambda status: status["checkpoint_error"] is None)

"""With checkpoint_storage = "shared", no checkpoint is saved unless its writers see the same directory."""

import contextlib
import re
import shutil
import time
from pathlib import Path

import numpy as np
import pytest
from harness import TIMEOUT_S, get_error, list_servers, wait_until
from test_command_outcomes import OWN_DISK
from test_lifecycle import push_row

import chainps


def set_key(path, key, value):
    path.write_text(re.sub(rf"(?m)^{key} = .*$", f"{key} = {value!r}", path.read_text()))


def set_disk_delays(monkeypatch, sync_delay_ms=0, open_delay_ms=0):
    """Applies to the processes that start afterwards."""
    monkeypatch.setenv("LD_PRELOAD", "sync_delayer.so")
    monkeypatch.setenv("LD_LIBRARY_PATH", str(Path(shutil.which("chainps")).parent))
    monkeypatch.setenv("CHAINPS_SYNC_DELAY_MS", str(sync_delay_ms))
    monkeypatch.setenv("CHAINPS_OPEN_DELAY_MS", str(open_delay_ms))


@pytest.mark.parametrize(("command", "open_delay_ms"), [("checkpoint", 0), ("down", 0), ("down", 1600)])
def test_checkpoint_fails_if_a_server_lacks_the_shared_mount(
    cluster, start_process, tmp_path, monkeypatch, command, open_delay_ms
):
    for name in ("shared", "unmounted"):
        (tmp_path / name).mkdir()
    monkeypatch.chdir(tmp_path / "shared")
    set_disk_delays(monkeypatch, open_delay_ms=open_delay_ms)
    cluster.start("--threads", 1)
    options = ["--threads", 1, "--listen", "127.0.0.1:0"]
    start_process("chainps", "server", "--cluster", cluster.file, *options, cwd=tmp_path / "unmounted")
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 4 and status["settled"])
    push_row(cluster)
    target = ["--cluster", cluster.file] if command == "checkpoint" else ["--data-dir", cluster.data_directory]
    assert "same file system" in get_error(command, *target, "--output", f"{OWN_DISK}/saved")
    wait_until(lambda: not list(tmp_path.glob("*/saved/*")))
    assert push_row(cluster) == 2
    cluster.run_command("checkpoint", "--output", tmp_path / "complete")


@pytest.mark.parametrize("is_ever_visible", [True, False])
def test_checkpoint_waits_for_the_files_on_a_write_back_mount(cluster, tmp_path, monkeypatch, is_ever_visible):
    set_disk_delays(monkeypatch)
    monkeypatch.setenv("CHAINPS_MISSING_OPEN_COUNT", "2" if is_ever_visible else "1000000")
    cluster.start("--threads", 1, ranges=6)
    monkeypatch.undo()
    push_row(cluster)
    result = cluster.run_command("checkpoint", "--output", tmp_path / "saved", expect_success=is_ever_visible)
    assert (tmp_path / "saved/manifest.chainps").exists() == is_ever_visible
    assert is_ever_visible or "same file system" in result.stderr


def test_down_saves_or_refuses_a_table_that_is_created_meanwhile(cluster, start_process, monkeypatch):
    set_disk_delays(monkeypatch, open_delay_ms=2000)  # Delays the step after the coordinator's read of the catalog.
    cluster.start("--threads", 1, ranges=3)
    created_names = []
    with contextlib.suppress(chainps.Error), chainps.connect(cluster.file, timeout=5) as client:
        down = start_process("chainps", "down", "--data-dir", cluster.data_directory)
        wait_until(lambda: list(cluster.data_directory.glob("checkpoints/*/range-*")))
        time.sleep(1)
        created_names.append(client.create_table("late", 1).name)
        down.wait(TIMEOUT_S)
    monkeypatch.undo()
    cluster.stop()
    cluster.start("--threads", 1, ranges=3)
    with chainps.connect(cluster.file) as client:
        for name in created_names:
            client.get_table(name)


def test_shared_checkpoint_sends_no_rows_to_the_command(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(ranges=3, thread_count=1)
    set_key(cluster.source_file, "checkpoint_storage", "shared")
    with chainps.connect(cluster.file) as client:
        client.create_table("item", 64).assign(range(30_000), np.ones((30_000, 64)))
    cluster.network.limit_rate("client", 1)
    arguments = ["--cluster", cluster.source_file, "--output", cluster.directory / "saved", "--timeout", "20"]
    cluster.hosts["client"].run_command("chainps", "checkpoint", *arguments)
    assert (cluster.directory / "saved" / "manifest.chainps").exists()

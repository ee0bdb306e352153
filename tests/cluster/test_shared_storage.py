"""With checkpoint_storage = "shared", no checkpoint is saved unless its writers see the same directory."""

import pytest
from harness import get_error, list_servers, wait_until
from test_command_outcomes import OWN_DISK
from test_lifecycle import push_row


@pytest.mark.parametrize("command", ["checkpoint", "down"])
def test_checkpoint_fails_if_a_server_lacks_the_shared_mount(cluster, start_process, tmp_path, monkeypatch, command):
    for name in ("shared", "unmounted"):
        (tmp_path / name).mkdir()
    monkeypatch.chdir(tmp_path / "shared")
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

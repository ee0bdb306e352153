"""Starting and stopping local clusters."""

import json
import os
import pty
import resource
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest
from harness import TIMEOUT_S, get_error, list_pids, list_servers, run_chainps, wait_until

import chainps


def push_row(cluster):
    """Adds 1 to a row, and returns its value."""
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 1, chainps.SGD(lr=1), chainps.Zeros())
        table.push([7], [[-1]])
        return table.pull([7])[0, 0]


def test_down_ends_paused_restarted_and_added_nodes(cluster):
    cluster.start(spares=1)
    cluster.control_nodes("restart", "manager-1")
    cluster.control_nodes("add-server")
    cluster.control_nodes("pause", "server-0", "manager-0", "etcd-0")
    assert len(list_pids(cluster.data_directory)) == 12  # The owner, 3 etcd members, 3 managers and 5 servers.
    cluster.stop()
    assert list_pids(cluster.data_directory) == []


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGKILL], ids=lambda value: value.name)
def test_foreground_cluster_ends_with_up(cluster, stop_signal):
    with subprocess.Popen(["chainps", "up", "--data-dir", cluster.data_directory], stdout=subprocess.PIPE) as process:
        try:
            assert b"serving" in process.stdout.readline()
            assert cluster.get_status()["healthy"]
        finally:
            process.send_signal(stop_signal)
        assert process.wait(TIMEOUT_S) == (0 if stop_signal == signal.SIGINT else -signal.SIGKILL)
    wait_until(lambda: list_pids(cluster.data_directory) == [])


def test_closing_the_terminal_of_up_saves_the_model(cluster):
    controller, terminal = pty.openpty()
    command = ["setsid", "--ctty", "chainps", "up", "--data-dir", cluster.data_directory]
    with subprocess.Popen(command, stdin=terminal, stdout=terminal, stderr=terminal), os.fdopen(controller) as output:
        os.close(terminal)
        assert "serving" in output.readline()
        assert push_row(cluster) == 1
    cluster.start()
    assert push_row(cluster) == 2


def test_discard_after_a_saving_down_empties_the_next_cluster(cluster):
    cluster.start()
    push_row(cluster)
    cluster.stop()
    cluster.stop("--discard")
    cluster.start()
    assert push_row(cluster) == 1


def test_down_that_cannot_write_its_record_saves_the_model(cluster):
    def forbid_file_writes():
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))

    cluster.start()
    push_row(cluster)
    run_chainps("down", "--data-dir", cluster.data_directory, preexec_fn=forbid_file_writes)
    cluster.start()
    assert push_row(cluster) == 2


def test_up_prints_its_events_as_json(cluster):
    command = ["chainps", "up", "--json", "--data-dir", cluster.data_directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as up:
        try:
            assert json.loads(up.stdout.readline()) == {"event": "serving", "cluster_file": str(cluster.file)}
        finally:
            up.terminate()
        event = json.loads(up.stdout.readline())
    assert event["event"] == "stopped"
    assert (Path(event["checkpoint"]) / "manifest.chainps").exists()


def test_directory_is_reusable_only_after_down(cluster):
    cluster.start()
    assert "already running" in get_error("up", "--detach", "--data-dir", cluster.data_directory)
    assert cluster.get_status()["healthy"]
    cluster.stop()
    cluster.start(servers=4)
    assert len(list_servers(cluster.get_status(), "serving")) == 4


def test_up_keeps_files_that_it_did_not_create(cluster):
    user_file = cluster.data_directory / "etcd" / "database"
    user_file.parent.mkdir(parents=True)
    user_file.write_text("content")
    assert "contains 'etcd'" in get_error("up", "--data-dir", cluster.data_directory)
    assert user_file.read_text() == "content"


def test_missing_etcd_says_how_to_install_it(cluster, tmp_path):
    options = {"executable": shutil.which("chainps"), "env": {"PATH": str(tmp_path)}}
    assert "apt install etcd-server" in get_error("up", "--detach", "--data-dir", cluster.data_directory, **options)


def test_failed_start_quotes_the_log_and_leaves_nothing_running(cluster, tmp_path):
    etcd = tmp_path / "etcd"
    etcd.write_text("#!/bin/sh\necho no space left\n")
    etcd.chmod(0o700)
    environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    assert "no space left" in get_error("up", "--detach", "--data-dir", cluster.data_directory, env=environment)
    wait_until(lambda: list_pids(cluster.data_directory) == [])


def test_separate_server_joins_at_its_advertised_address(cluster):
    cluster.start()
    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        port = reservation.getsockname()[1]
        addresses = ["--listen", f"127.0.0.1:{port}", "--advertise", f"localhost:{port}"]
        with subprocess.Popen(["chainps", "server", "--cluster", cluster.file, "--spare", *addresses]) as server:
            try:
                cluster.control_nodes("kill", "server-0")
                cluster.wait_for_status(lambda status: f"localhost:{port}" in list_servers(status, "serving"))
                cluster.wait_for_status(lambda status: status["healthy"])
            finally:
                server.terminate()
            assert server.wait(TIMEOUT_S) == 0

"""The recovery backup of a local cluster includes the servers that `chainps server` has added."""

import json
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import TIMEOUT_S, get_error, has_exited, kill_processes, list_servers, run_chainps, wait_until
from test_lifecycle import push_row
from test_local_model import crash_cluster, read_node_pids, run_down
from test_local_recovery import BACKUP_NAME, copy_cluster_file, pause_recovery, start_external_server, stop_servers
from test_shared_storage import set_disk_delays

import chainps


def replace_own_servers(cluster, start_process, directory, first_port):
    """Returns the three external servers that have the model, and a function that starts them again."""

    def start_servers():
        return [
            start_process(
                *("chainps", "server", "--cluster", cluster.file, "--threads", 1),
                *("--listen", f"127.0.0.1:{first_port + index}", "--data-dir", directory / f"external-{index}"),
            )
            for index in range(3)
        ]

    cluster.start("--threads", 1, ranges=6)
    servers = start_servers()
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 6 and status["settled"])
    cluster.run_command("drain", "server-0", "server-1", "server-2")
    cluster.control_nodes("kill", "server-0", "server-1", "server-2")
    cluster.wait_for_status(
        lambda status: {server["state"] for server in status["servers"]} <= {"serving", "crashed", "removed"}
    )
    return servers, start_servers


@pytest.mark.parametrize("fault", ["crash of all", "killed up", "failed checkpoint"])
def test_interrupted_recovery_keeps_a_model_that_only_external_servers_have(
    cluster, start_process, tmp_path, reserve_ports, fault
):
    servers, start_servers = replace_own_servers(cluster, start_process, tmp_path, reserve_ports(3))
    push_row(cluster)
    notes_file = tmp_path / "external-0" / "notes.txt"
    with ThreadPoolExecutor() as executor, chainps.connect(cluster.file, "trainer", timeout=3 * TIMEOUT_S) as client:
        table = client.get_table("item")
        stop_servers(cluster)
        assert [server.wait(TIMEOUT_S) for server in servers] == [0, 0, 0]
        push = executor.submit(table.push, [7], [[-1]])
        start_servers()
        for _ in range(2):
            if fault == "failed checkpoint":
                (cluster.data_directory / "checkpoints").touch()
                notes_file.touch()
                result = run_chainps("up", "--detach", "--data-dir", cluster.data_directory, expect_success=False)
                assert "files are kept" in result.stderr
                (cluster.data_directory / "checkpoints").unlink()
                continue
            up = pause_recovery(cluster, start_process)
            notes_file.touch()
            if fault == "crash of all":
                crash_cluster(cluster)
                start_servers()
            up.kill()
            up.wait()
        assert not push.done()
        cluster.start()
        push.result()
    assert push_row(cluster) == 3
    assert notes_file.exists()
    assert not list(tmp_path.rglob(BACKUP_NAME + "*"))


def has_unlinked_server(cluster):
    return json.loads((cluster.data_directory / "processes.json").read_text())["has_unlinked_server"]


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL], ids=lambda value: value.name)
def test_no_rollback_omits_an_ended_server_with_a_copied_cluster_file(cluster, start_process, stop_signal):
    cluster.start("--threads", 1, ranges=4)
    server = start_external_server(cluster, start_process, cluster_file=copy_cluster_file(cluster))
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 4 and status["settled"])
    wait_until(lambda: has_unlinked_server(cluster))
    push_row(cluster)
    server.send_signal(stop_signal)
    server.wait(TIMEOUT_S)
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 3 and status["settled"])
    stop_servers(cluster)
    up = pause_recovery(cluster, start_process)
    has_backup = (cluster.data_directory / BACKUP_NAME).exists()
    up.send_signal(signal.SIGCONT)
    assert not has_backup
    assert push_row(cluster) == 2


def test_recovery_has_a_backup_after_the_directory_of_a_drained_server_was_deleted(cluster, start_process, tmp_path):
    cluster.start("--threads", 1, ranges=4)
    server = start_external_server(cluster, start_process, "external", "--data-dir", tmp_path / "external")
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 4 and status["settled"])
    push_row(cluster)
    cluster.run_command("drain", "external")
    server.terminate()
    server.wait(TIMEOUT_S)
    cluster.wait_for_status(lambda status: list_servers(status, "stopped"))
    time.sleep(2)  # The launcher has no earlier status.
    shutil.rmtree(tmp_path / "external")
    stop_servers(cluster)
    pause_recovery(cluster, start_process)
    crash_cluster(cluster)
    cluster.start()
    assert push_row(cluster) == 2


def test_recovery_has_a_backup_if_a_drained_server_outlived_its_directory(cluster, start_process, tmp_path):
    cluster.start("--threads", 1, ranges=4)
    directory, moved_link = tmp_path / "external", tmp_path / "moved"
    server = start_external_server(cluster, start_process, "external", "--data-dir", directory)
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 4 and status["settled"])
    # Only a change of the record shows that the launcher has observed the link.
    (link,) = cluster.data_directory.glob("servers/external-*")
    link.rename(moved_link)
    wait_until(lambda: has_unlinked_server(cluster))
    moved_link.rename(link)
    wait_until(lambda: not has_unlinked_server(cluster))
    push_row(cluster)
    cluster.run_command("drain", "external")
    while directory.exists():  # The server may create a file meanwhile.
        shutil.rmtree(directory, ignore_errors=True)
    wait_until(lambda: has_unlinked_server(cluster))
    server.kill()
    wait_until(lambda: not has_unlinked_server(cluster))
    stop_servers(cluster)
    pause_recovery(cluster, start_process)
    crash_cluster(cluster)
    cluster.start()
    assert push_row(cluster) == 2


def test_up_refuses_a_data_directory_that_is_not_utf8(tmp_path):
    directory = tmp_path / os.fsdecode(b"data\xff")
    assert "--data-dir must be UTF-8" in get_error("up", "--data-dir", directory, "--threads", 1, errors="replace")
    assert not list(directory.glob("servers/*"))


def test_server_refuses_a_new_directory_in_the_cluster_whose_name_is_not_utf8(cluster, start_process):
    cluster.start("--threads", 1, ranges=3)
    name = os.fsdecode(b"external\xff")
    server = start_external_server(cluster, start_process, name)
    assert server.wait(TIMEOUT_S) > 0
    assert "must be UTF-8" in server.log_file.read_text(errors="replace")
    assert not (cluster.data_directory / "servers" / name).exists()


def test_recovery_has_a_backup_if_a_server_of_an_earlier_build_left_no_lock_file(cluster, start_process):
    cluster.start("--threads", 1, ranges=4)
    server = start_external_server(cluster, start_process)
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 4 and status["settled"])
    push_row(cluster)
    stop_servers(cluster)
    server.wait(TIMEOUT_S)
    for path in [cluster.data_directory / "servers/external/lock", *cluster.data_directory.glob("servers/external-*")]:
        path.unlink()
    server = start_external_server(cluster, start_process)
    wait_until(lambda: "waiting for: chainps up" in server.log_file.read_text())
    pause_recovery(cluster, start_process)
    crash_cluster(cluster)
    start_external_server(cluster, start_process)
    cluster.start()
    assert push_row(cluster) == 2


def test_up_accepts_the_directory_of_a_server_that_was_restarted_after_a_discard(cluster, start_process):
    cluster.start("--threads", 1, ranges=3)
    stop_servers(cluster)
    server = start_external_server(cluster, start_process)
    wait_until(lambda: "waiting for: chainps up" in server.log_file.read_text())
    cluster.stop("--discard")
    server.wait(TIMEOUT_S)
    start_external_server(cluster, start_process)
    wait_until((cluster.data_directory / "servers/external/lock").exists)
    cluster.start("--threads", 1, ranges=3)
    assert push_row(cluster) == 1


def test_down_after_an_interrupted_up_reports_the_model_of_external_servers_as_saved(
    cluster, start_process, tmp_path, reserve_ports
):
    servers, _ = replace_own_servers(cluster, start_process, tmp_path, reserve_ports(3))
    push_row(cluster)
    stop_servers(cluster)
    for server in servers:
        server.wait(TIMEOUT_S)
    pids = read_node_pids(cluster)
    up = start_process(
        *("chainps", "up", "--data-dir", cluster.data_directory),
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),  # A shell's background job ignores it.
    )
    wait_until(lambda: read_node_pids(cluster).get("manager-2") not in (pids["manager-2"], None))
    up.send_signal(signal.SIGINT)
    up.wait(TIMEOUT_S)
    run_down(cluster)


def test_down_reports_a_crash_of_external_servers_after_their_recovery(cluster, start_process, tmp_path, reserve_ports):
    servers, start_servers = replace_own_servers(cluster, start_process, tmp_path, reserve_ports(3))
    stop_servers(cluster)
    for server in servers:
        server.wait(TIMEOUT_S)
    start_servers()
    cluster.start()
    assert json.loads((cluster.data_directory / "processes.json").read_text())["stopped_external_count"] == 0
    crash_cluster(cluster)
    assert "lost" in run_down(cluster, expect_success=False).stderr


def test_down_waits_for_the_saves_of_external_servers(cluster, start_process, monkeypatch):
    cluster.start("--threads", 1, ranges=12)
    with monkeypatch.context() as context:
        set_disk_delays(context, sync_delay_ms=500)
        servers = [start_external_server(cluster, start_process, f"external-{index}") for index in range(3)]
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 6 and status["settled"])
    push_row(cluster)
    own_pids = [pid for name, pid in read_node_pids(cluster).items() if "server" in name]
    for pid in own_pids + [server.pid for server in servers]:
        os.kill(pid, signal.SIGINT)
    wait_until(lambda: all("saving the remaining replicas" in server.log_file.read_text() for server in servers))
    result = subprocess.run(
        ["chainps", "down", "--data-dir", cluster.data_directory],
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
        check=False,
    )
    assert [server.wait(TIMEOUT_S) for server in servers] == [0, 0, 0]
    assert "may be lost" not in result.stderr


def start_recovery(cluster, start_process):
    """Returns whether `up` serves within 20 s."""
    up = start_process("chainps", "up", "--data-dir", cluster.data_directory)
    deadline = time.monotonic() + 20
    wait_until(lambda: "serving" in up.log_file.read_text() or time.monotonic() > deadline)
    return "serving" in up.log_file.read_text()


@pytest.mark.xfail(reason="the managers wait for a server that may know a later map", raises=TimeoutError)
def test_up_recovers_without_a_missing_external_server(cluster, start_process):
    cluster.start("--threads", 1, ranges=4)
    server = start_external_server(cluster, start_process)
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 4 and status["settled"])
    push_row(cluster)
    stop_servers(cluster)
    server.wait(TIMEOUT_S)
    if not start_recovery(cluster, start_process):
        raise TimeoutError(cluster.get_status()["etcd_error"])
    assert push_row(cluster) == 2


@pytest.mark.xfail(reason="the server keeps the map that a rollback has removed", raises=TimeoutError, strict=False)
def test_recovery_can_be_repeated_after_a_removed_server_with_a_copied_cluster_file_has_joined(cluster, start_process):
    cluster.start("--threads", 1, ranges=4)
    cluster_file = copy_cluster_file(cluster)
    server = start_external_server(cluster, start_process, cluster_file=cluster_file)
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 4 and status["settled"])
    push_row(cluster)
    server.terminate()
    server.wait(TIMEOUT_S)
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 3 and status["settled"])
    cluster.run_command("remove", "external")
    wait_until(lambda: not json.loads((cluster.data_directory / "processes.json").read_text())["has_unlinked_server"])
    stop_servers(cluster)
    start_external_server(cluster, start_process, cluster_file=cluster_file)
    up = pause_recovery(cluster, start_process)
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 4 and status["settled"])
    up.kill()
    up.wait()
    if not start_recovery(cluster, start_process):
        raise TimeoutError(cluster.get_status()["etcd_error"])
    assert push_row(cluster) == 2


@pytest.mark.parametrize("ending", ["signal", "discard"])
def test_server_that_waits_for_up_exits(cluster, start_process, ending):
    cluster.start("--threads", 1, ranges=3)
    stop_servers(cluster)
    server = start_external_server(cluster, start_process)
    wait_until(lambda: "waiting for: chainps up" in server.log_file.read_text())
    server.send_signal(signal.SIGTERM) if ending == "signal" else cluster.stop("--discard")
    assert server.wait(TIMEOUT_S) == (0 if ending == "signal" else 1)


@pytest.mark.parametrize("stops_before_up", [True, False])
def test_server_that_has_outlived_down_joins_the_next_cluster_after_a_restart(cluster, start_process, stops_before_up):
    def add_server():
        server = start_external_server(cluster, start_process)
        cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 4 and status["settled"])
        return server

    cluster.start("--threads", 1, ranges=4)
    server = add_server()
    push_row(cluster)
    cluster.stop()
    if not stops_before_up:
        cluster.start("--threads", 1, ranges=4)
    server.terminate()
    server.wait(TIMEOUT_S)
    if stops_before_up:
        notes_file = cluster.data_directory / "servers/external/notes.txt"
        notes_file.touch()
        assert "move it away" in get_error("up", "--detach", "--data-dir", cluster.data_directory)
        notes_file.unlink()
        cluster.start("--threads", 1, ranges=4)
    add_server()
    assert push_row(cluster) == 2


UNLINKED_SERVER_MARK = pytest.mark.xfail(reason="a copy has no path to the record", raises=subprocess.TimeoutExpired)


@pytest.mark.parametrize(
    ("ending", "has_copied_file"),
    [("discard", False), ("crash", False), pytest.param("discard", True, marks=UNLINKED_SERVER_MARK)],
)
def test_server_exits_once_a_restore_has_replaced_its_cluster(
    cluster, start_process, tmp_path, ending, has_copied_file
):
    cluster.start("--threads", 1, ranges=4)
    cluster_file = copy_cluster_file(cluster) if has_copied_file else None
    server = start_external_server(cluster, start_process, cluster_file=cluster_file)
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 4 and status["settled"])
    push_row(cluster)
    cluster.run_command("checkpoint", "--output", tmp_path / "saved")
    cluster.stop("--discard") if ending == "discard" else kill_processes(list(read_node_pids(cluster).values()))
    cluster.start("--threads", 1, "--restore", tmp_path / "saved", ranges=4)
    assert server.wait(5 if has_copied_file else TIMEOUT_S) == 1
    assert "has been replaced" in server.log_file.read_text()
    assert push_row(cluster) == 2


def test_server_keeps_running_if_another_directory_takes_the_path(cluster, start_process, tmp_path):
    cluster.start("--threads", 1, ranges=4)
    server = start_external_server(cluster, start_process, "external", "--data-dir", tmp_path / "external")
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 4 and status["settled"])
    kill_processes(list(read_node_pids(cluster).values()))
    run_down(cluster, expect_success=False)
    cluster.data_directory.rename(tmp_path / "moved")
    cluster.start("--threads", 1, ranges=4)
    time.sleep(2)  # The server reads the record twice a second.
    assert server.poll() is None


def test_down_fails_if_three_external_servers_crashed_beside_stopped_own_ones(cluster, start_process):
    cluster.start("--threads", 1, ranges=12)
    servers = [start_external_server(cluster, start_process, f"external-{index}") for index in range(3)]
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 6 and status["settled"])
    own_pids = [pid for name, pid in read_node_pids(cluster).items() if "server" in name]
    cluster.control_nodes("pause", "manager-0", "manager-1", "manager-2")  # Prevents a repair.
    kill_processes([server.pid for server in servers])
    for pid in own_pids:
        os.kill(pid, signal.SIGINT)
    wait_until(lambda: all(map(has_exited, own_pids)))
    assert "may be lost" in run_down(cluster, expect_success=False).stderr

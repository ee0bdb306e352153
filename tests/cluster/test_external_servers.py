"""The servers that `chainps server` adds to a local cluster stop, return and restore like any other."""

import contextlib
import os
import shutil
import signal

import pytest
from harness import TIMEOUT_S, has_exited, kill_processes, list_servers, read_cluster_file, wait_until
from test_lifecycle import push_row
from test_local_model import crash_cluster, read_node_pids, run_down
from test_local_recovery import NO_INTERVAL, block_checkpoints, run_up, start_external_server, wait_until_serving
from test_shared_storage import set_disk_delays

import chainps

OWN_SERVERS = ["server-0", "server-1", "server-2"]


@pytest.fixture
def start_servers(cluster, start_process, tmp_path):
    """Starts servers with a copy of the cluster file, so that nothing in the data directory leads to them."""
    directory = tmp_path / "copy"

    def start_external_servers(count=1):
        if not directory.exists():
            directory.mkdir()
            shutil.copy(cluster.data_directory / read_cluster_file(cluster.file)["secret_file"], directory)
            shutil.copy(cluster.file, directory)
        return [
            start_external_server(cluster, start_process, f"external-{index}", cluster_file=directory / "cluster.toml")
            for index in range(count)
        ]

    return start_external_servers


def wait_for_ring(cluster, server_count):
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == server_count and status["settled"])


def replace_own_servers(cluster, start_servers):
    cluster.start("--threads", 1, ranges=6)
    servers = start_servers(3)
    wait_for_ring(cluster, 6)
    cluster.run_command("drain", *OWN_SERVERS)
    cluster.control_nodes("kill", *OWN_SERVERS)
    return servers


@pytest.mark.parametrize("state", ["serving", "managers paused", "managers killed", "stopped"])
def test_down_saves_a_model_that_only_external_servers_have(cluster, start_servers, state):
    servers = replace_own_servers(cluster, start_servers)
    push_row(cluster)
    if state == "managers paused":
        cluster.control_nodes("pause", "manager-0", "manager-1", "manager-2")
    elif state == "managers killed":
        cluster.control_nodes("kill", "manager-0", "manager-1", "manager-2")
    elif state == "stopped":
        cluster.run_command("stop")
    for _ in range(2):
        cluster.stop()
    assert [server.wait(TIMEOUT_S) for server in servers] == [0, 0, 0]
    start_servers(3)
    run_up(cluster)
    assert push_row(cluster) == 2


def test_down_without_managers_and_etcd_reports_no_success_and_ends_no_external_server(cluster, start_servers):
    replace_own_servers(cluster, start_servers)
    push_row(cluster)
    cluster.control_nodes("kill", "manager-0", "manager-1", "manager-2", "etcd-0", "etcd-1", "etcd-2")
    assert "may be lost" in run_down(cluster, expect_success=False).stderr
    run_up(cluster)
    assert push_row(cluster) == 2


def test_crash_before_the_next_checkpoint_keeps_the_model_of_external_servers(cluster, start_servers):
    servers = replace_own_servers(cluster, start_servers)
    push_row(cluster)
    cluster.stop()
    block_checkpoints(cluster)
    for value in (2, 3, 4):
        for server in servers:
            server.wait(TIMEOUT_S)
        servers = start_servers(3)
        run_up(cluster, *NO_INTERVAL)
        assert push_row(cluster) == value
        for server in servers:
            server.send_signal(signal.SIGSTOP)
        crash_cluster(cluster)
        kill_processes([server.pid for server in servers])


def test_up_names_the_external_servers_that_it_waits_for(cluster, start_process, start_servers):
    # They have the only replicas. A server that stopped before the other members of its ranges is not waited for.
    servers = replace_own_servers(cluster, start_servers)
    push_row(cluster)
    cluster.stop()
    for server in servers:
        server.wait(TIMEOUT_S)
    up = start_process("chainps", "up", "--data-dir", cluster.data_directory)
    wait_until(lambda: "external-" in up.log_file.read_text())
    assert "is serving" not in up.log_file.read_text()
    start_servers(3)
    wait_until_serving(up)
    assert push_row(cluster) == 2


def test_up_serves_without_one_external_server_of_four_or_names_it(cluster, start_process, start_servers):
    cluster.start("--threads", 1, ranges=4)
    (server,) = start_servers()
    wait_for_ring(cluster, 4)
    push_row(cluster)
    cluster.stop()
    server.wait(TIMEOUT_S)
    up = start_process("chainps", "up", "--data-dir", cluster.data_directory)
    output = wait_until(up.log_file.read_text, lambda text: "is serving" in text or "external-0" in text)
    if "is serving" not in output:
        start_servers()
    wait_until_serving(up)
    assert push_row(cluster) == 2


def test_up_continues_with_an_external_server_beside_its_own(cluster, start_process, start_servers):
    cluster.start("--threads", 1, ranges=4)
    (server,) = start_servers()
    wait_for_ring(cluster, 4)
    push_row(cluster)
    cluster.stop()
    server.wait(TIMEOUT_S)
    up = start_process("chainps", "up", "--data-dir", cluster.data_directory)
    start_servers()
    wait_until_serving(up)
    assert push_row(cluster) == 2


def test_down_waits_for_the_saves_of_external_servers(cluster, start_servers, monkeypatch):
    cluster.start("--threads", 1, ranges=12)
    with monkeypatch.context() as context:
        set_disk_delays(context, sync_delay_ms=500)
        servers = start_servers(3)
    wait_for_ring(cluster, 6)
    push_row(cluster)
    own_pids = [pid for name, pid in read_node_pids(cluster).items() if "server" in name]
    for pid in own_pids + [server.pid for server in servers]:
        os.kill(pid, signal.SIGINT)
    wait_until(lambda: all("saving the remaining replicas" in server.log_file.read_text() for server in servers))
    cluster.stop()
    kill_processes([server.pid for server in servers])
    start_servers(3)
    run_up(cluster)
    assert push_row(cluster) == 2


def test_down_fails_if_three_external_servers_crashed_beside_stopped_own_ones(cluster, start_servers):
    servers = replace_own_servers(cluster, start_servers)
    cluster.control_nodes("pause", "manager-0", "manager-1", "manager-2")  # Prevents a repair.
    kill_processes([server.pid for server in servers])
    cluster.control_nodes("restart", *OWN_SERVERS)
    own_pids = [read_node_pids(cluster)[name] for name in OWN_SERVERS]
    for pid in own_pids:
        os.kill(pid, signal.SIGINT)
    wait_until(lambda: all(map(has_exited, own_pids)))
    assert "may be lost" in run_down(cluster, expect_success=False).stderr


def test_interrupted_start_can_be_repeated_after_a_removed_server_has_joined_it(cluster, start_servers):
    cluster.start("--threads", 1, ranges=4)
    (server,) = start_servers()
    wait_for_ring(cluster, 4)
    push_row(cluster)
    server.terminate()
    server.wait(TIMEOUT_S)
    wait_for_ring(cluster, 3)
    cluster.run_command("remove", "external-0")
    cluster.stop()
    start_servers()
    block_checkpoints(cluster)
    run_up(cluster, *NO_INTERVAL)
    wait_for_ring(cluster, 4)
    crash_cluster(cluster)
    run_up(cluster)
    assert push_row(cluster) == 2


@pytest.mark.parametrize(("ending", "restores"), [("discard", False), ("discard", True), ("crash", True)])
def test_servers_that_outlive_their_model_give_it_up(cluster, start_servers, tmp_path, ending, restores):
    replace_own_servers(cluster, start_servers)
    push_row(cluster)
    cluster.run_command("checkpoint", "--output", tmp_path / "saved")
    client = chainps.connect(cluster.file, timeout=TIMEOUT_S)
    table = client.get_table("item")
    cluster.stop("--discard") if ending == "discard" else crash_cluster(cluster)
    table.push([7], [[-1]])  # The external servers need no manager for it.
    run_up(cluster, *(["--restore", tmp_path / "saved"] if restores else []))
    wait_for_ring(cluster, 6)
    with pytest.raises(chainps.WrongClusterError):
        table.pull([7])
    with contextlib.suppress(chainps.WrongClusterError):
        client.close()
    assert push_row(cluster) == (2 if restores else 1)


def test_up_needs_no_drained_server_that_ran_until_the_stop(cluster, start_servers):
    cluster.start("--threads", 1, ranges=6)
    (server,) = start_servers()
    wait_for_ring(cluster, 4)
    push_row(cluster)
    cluster.run_command("drain", "external-0")
    cluster.stop()
    server.wait(TIMEOUT_S)
    run_up(cluster)
    assert push_row(cluster) == 2

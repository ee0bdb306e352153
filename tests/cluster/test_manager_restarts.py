"""Orderly restarts of managers: the probes, the delayed exit and the stop token."""

import contextlib
import select
import shutil
import signal
import socket
import time
import urllib.error

import pytest
from harness import TIMEOUT_S, call_etcd, fetch_page, wait_until
from test_etcd_members import run_trainer, wait_for_log

RESUMPTION = "the other managers confirm its orderly stop"


def read_probe(name, path="/ready"):
    """Returns the body of a successful response, or else the reason."""
    try:
        return fetch_page(f"{name}:{7101 if name.startswith('manager') else 7111}", path)
    except urllib.error.HTTPError as error:
        return f"{error.code} {error.read().decode()}"
    except OSError as error:
        return str(error)


def wait_for_readiness(*names):
    for name in names:
        wait_until(lambda name=name: read_probe(name), lambda text: text == "ready\n")


def configure_with_probes(cluster, servers=4, init_arguments=()):
    cluster.configure_nodes(*init_arguments, servers=servers, ranges=4, thread_count=1)
    for name in cluster.servers:
        cluster.node_commands[name].append("--metrics-port=7111")


def start_with_probes(cluster):
    configure_with_probes(cluster)
    cluster.start_nodes(*cluster.node_commands)
    wait_for_readiness(*cluster.node_commands)


def stop_in_order(cluster, name):
    cluster.processes[name].send_signal(signal.SIGTERM)
    assert cluster.processes[name].wait(TIMEOUT_S) == 0


def has_quorum(cluster, member_index):
    return bool(call_etcd(cluster.source_file, member_index, "/v3/kv/range", {"key": "AA=="}))


def list_member_ids(cluster):
    response = wait_until(lambda: call_etcd(cluster.source_file, 0, "/v3/cluster/member/list", {}))
    return sorted(member["ID"] for member in response["members"])


def test_nodes_are_live_at_once_and_notify_systemd_once_they_are_ready(namespace_cluster):
    cluster = namespace_cluster
    configure_with_probes(cluster, servers=3)
    names = ["manager-0", "server-0"]
    with contextlib.ExitStack() as stack:
        listeners = []
        for name in names:
            with cluster.hosts[name].enter_namespaces():  # An abstract address belongs to a network namespace.
                listeners.append(stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)))
            listeners[-1].bind("\0notify")
            cluster.node_commands[name][:0] = ["env", "NOTIFY_SOCKET=@notify"]
        cluster.start_nodes(*names)
        for name in names:
            wait_until(lambda name=name: read_probe(name, "/live") == "live\n")
        time.sleep(1)
        assert all(read_probe(name).startswith("503") for name in names)
        assert not select.select(listeners, [], [], 0)[0]
        cluster.start_nodes(*(set(cluster.node_commands) - set(names)))
        for name, listener in zip(names, listeners, strict=True):
            listener.settimeout(TIMEOUT_S)
            assert listener.recv(100) == b"READY=1"
            wait_for_readiness(name)


def test_manager_is_not_ready_while_another_cannot_reach_its_member(namespace_cluster):
    cluster = namespace_cluster
    start_with_probes(cluster)
    stop_in_order(cluster, "manager-1")
    host = cluster.hosts["manager-2"]
    host.run_command("nft", "add table inet probe; add chain inet probe output { type filter hook output priority 0; }")
    host.run_command("nft", 'add rule inet probe output oifname != "lo" tcp dport 7102 reject with tcp reset')
    cluster.start_nodes("manager-1")
    wait_until(lambda: "manager 2 does not reach this manager's etcd member" in read_probe("manager-1"))
    host.run_command("nft", "delete table inet probe")
    wait_for_readiness("manager-1")


def test_rolling_restart_of_managers_needs_no_confirmation_of_the_map(namespace_cluster):
    cluster = namespace_cluster
    start_with_probes(cluster)
    member_ids = list_member_ids(cluster)
    for name in cluster.managers * 2:
        stop_in_order(cluster, name)
        cluster.start_nodes(name)
        wait_for_readiness(name)
    assert list_member_ids(cluster) == member_ids
    cluster.kill_nodes("server-0")
    assert run_trainer(cluster, 3) == 3
    assert cluster.wait_for_status(lambda status: status["healthy"])["map_version"] < 10**9  # A recovery adds that.


def test_two_managers_form_a_quorum_after_an_orderly_restart(namespace_cluster):
    cluster = namespace_cluster
    start_with_probes(cluster)
    cluster.kill_nodes("manager-0")
    for name in ("manager-1", "manager-2"):
        wait_until(lambda: has_quorum(cluster, 1) and has_quorum(cluster, 2))
        stop_in_order(cluster, name)
        cluster.start_nodes(name)
        wait_for_readiness(name)
    cluster.wait_for_status(lambda status: status["healthy"])
    cluster.kill_nodes("server-0")
    assert run_trainer(cluster, 3) == 3


@pytest.mark.parametrize("fault", ["crash", "image", "holder restart"])
def test_manager_without_a_valid_token_forms_no_quorum_with_one_other(namespace_cluster, tmp_path, fault):
    cluster = namespace_cluster
    start_with_probes(cluster)
    cluster.kill_nodes("manager-0")
    wait_until(lambda: has_quorum(cluster, 1))
    token_file = cluster.get_data_directory("manager-1") / "member/chainps-stop-token"
    if fault != "crash":
        stop_in_order(cluster, "manager-1")
        shutil.copy(token_file, tmp_path / "token")
    if fault == "image":  # An image of a block device has the token, and is not recognized as a copy.
        cluster.start_nodes("manager-1")
        wait_for_readiness("manager-1")
    cluster.kill_nodes("manager-1")
    if fault == "image":
        shutil.copy(tmp_path / "token", token_file)
    if fault == "holder restart":
        cluster.restart_nodes("manager-2")
    log_size = len(cluster.read_log("manager-1"))
    cluster.start_nodes("manager-1")
    wait_until(lambda: "waits for" in cluster.read_log("manager-1")[log_size:])
    time.sleep(2)
    assert RESUMPTION not in cluster.read_log("manager-1")[log_size:] and not has_quorum(cluster, 1)
    cluster.start_nodes("manager-0")
    wait_for_readiness(*cluster.managers)
    assert run_trainer(cluster, 3) == 3


def test_manager_delays_its_exit_while_another_member_joins(namespace_cluster):
    cluster = namespace_cluster
    start_with_probes(cluster)
    cluster.kill_nodes("manager-1")
    host = cluster.hosts["manager-1"]  # Its member then waits, because it cannot change the membership.
    host.run_command(
        "nft", "add table inet joining; add chain inet joining output { type filter hook output priority 0; }"
    )
    host.run_command("nft", "add rule inet joining output tcp dport 7102 reject with tcp reset")
    log_size = len(cluster.read_log("manager-1"))
    cluster.start_nodes("manager-1")
    wait_until(lambda: "cannot join yet" in cluster.read_log("manager-1")[log_size:])
    process = cluster.processes["manager-2"]
    process.send_signal(signal.SIGTERM)
    wait_for_log(cluster, "manager-2", "exiting once etcd member 1 votes")
    host.run_command("nft", "delete table inet joining")
    assert process.wait(TIMEOUT_S) == 0
    wait_until(lambda: has_quorum(cluster, 0) and has_quorum(cluster, 1))

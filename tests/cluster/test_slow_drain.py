"""Stops of servers whose replicas take longer to copy than a scheduler's grace period."""

import signal
import subprocess
import time

import numpy as np
import pytest
from harness import list_servers, wait_until
from test_stop import METRICS_PORT, is_ready

import chainps

GRACE_PERIOD_S = 30
IDS = np.arange(100_000)  # 26 MB, whose copy takes 52 s at 4 Mbit/s.


def limit_copy_rate(cluster, name):
    """Packets of under 512 bytes bypass the limit, so that heartbeats and probes arrive in time."""
    device = cluster.hosts[name].router_device
    script = f"""
        tc qdisc add dev {device} root handle 1: htb default 1
        tc class add dev {device} parent 1: classid 1:1 htb rate 4mbit
        tc filter add dev {device} parent 1: protocol ip u32 match u16 0 0xfe00 at 2 flowid 1:0
    """
    cluster.network.router.run_command("sh", "-ec", script)


def remove_copy_rate_limits(cluster):
    for name in cluster.spares:
        command = f"tc class change dev {cluster.hosts[name].router_device} classid 1:1 htb rate 1gbit quantum 60000"
        cluster.network.router.run_command(*command.split())


def start_with_slow_spares(cluster, *server_arguments, spare_count=1):
    cluster.configure_nodes(spares=spare_count)
    for name in cluster.servers:
        cluster.node_commands[name] += [f"--metrics-port={METRICS_PORT}", *server_arguments]
    cluster.start_nodes(*cluster.managers, *cluster.servers)
    cluster.wait_until_ready()
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 64, chainps.SGD(lr=1))
        for ids in np.array_split(IDS, 10):
            table.push(ids, -np.ones((len(ids), 64), np.float32))
    # The spares start last, so that none can replace a server that a busy machine has delayed.
    for name in cluster.spares:
        # A small receive window keeps the queue of the rate limit short.
        cluster.hosts[name].run_command("sh", "-c", "echo 4096 16384 16384 >/proc/sys/net/ipv4/tcp_rmem")
        limit_copy_rate(cluster, name)
    cluster.start_nodes(*cluster.spares)
    cluster.wait_for_status(lambda status: status["healthy"] and list_servers(status, "spare") == cluster.spares)


def stop_server(cluster, name, timeout_s=GRACE_PERIOD_S, stop_signal=signal.SIGTERM):
    cluster.signal_nodes(stop_signal, name)
    assert cluster.processes[name].wait(timeout_s) == 0


def check_drain_completes(cluster, name):
    with pytest.raises(subprocess.TimeoutExpired):
        stop_server(cluster, name, timeout_s=13)
    remove_copy_rate_limits(cluster)
    assert cluster.processes[name].wait(60) == 0
    assert "--drain-timeout" not in cluster.read_log(name)


def test_slow_drain_ends_with_a_save_within_the_grace_period(namespace_cluster):
    cluster = namespace_cluster
    start_with_slow_spares(cluster)
    stop_server(cluster, "server-0")
    assert list(cluster.get_data_directory("server-0").glob("*.snapshot"))


def test_restarted_server_is_not_ready_until_its_former_ranges_are_repaired(namespace_cluster):
    cluster = namespace_cluster
    start_with_slow_spares(cluster)
    cluster.signal_nodes(signal.SIGTERM, "server-0")
    cluster.wait_for_status(lambda status: "spare-0" in list_servers(status, "serving"))
    cluster.kill_nodes("server-0")  # After a save, it could catch up and take its tokens back.
    cluster.start_nodes("server-0")
    cluster.wait_for_status(
        lambda status: "server-0" in list_servers(status, "spare") + list_servers(status, "serving")
    )
    for _ in range(20):
        assert not is_ready("server-0")
        time.sleep(0.1)
    remove_copy_rate_limits(cluster)
    wait_until(lambda: is_ready("server-0"))


@pytest.mark.xfail(reason="/ready ignores a range that no server copies", raises=AssertionError, strict=False)
def test_restarted_server_is_not_ready_while_no_server_can_copy_its_former_ranges(namespace_cluster):
    cluster = namespace_cluster
    cluster.configure_nodes(ranges=3)
    cluster.start_nodes(*cluster.managers, *cluster.servers)
    cluster.wait_until_ready()
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 512, chainps.SGD(lr=1))
        for ids in np.array_split(IDS, 50):
            table.push(ids, -np.ones((len(ids), 512), np.float32))
    cluster.start_nodes(cluster.add_server(is_spare=True, memory_limit="32MiB"))
    cluster.wait_for_status(lambda status: status["healthy"] and list_servers(status, "spare"))
    cluster.kill_nodes("server-0")
    cluster.wait_for_status(lambda status: "server-0" not in list_servers(status, "serving"))
    command = cluster.node_commands["server-0"]
    command[command.index("--memory-limit=1GB")] = "--memory-limit=32MiB"
    command.append(f"--metrics-port={METRICS_PORT}")
    cluster.start_nodes("server-0")
    cluster.wait_for_status(
        lambda status: "server-0" in list_servers(status, "spare") + list_servers(status, "serving")
    )
    for _ in range(100):
        assert not is_ready("server-0")
        time.sleep(0.1)


def test_drain_timeout_of_zero_lets_a_slow_drain_complete(namespace_cluster):
    start_with_slow_spares(namespace_cluster, "--drain-timeout=0")
    check_drain_completes(namespace_cluster, "server-0")


def test_default_timeout_does_not_stop_all_members_of_a_range(namespace_cluster):
    cluster = namespace_cluster
    start_with_slow_spares(cluster, spare_count=3)
    for name in cluster.servers:
        cluster.signal_nodes(signal.SIGTERM, name)
        time.sleep(1)
    log = wait_until(lambda: cluster.read_log("server-0"), lambda text: "without a complete drain" in text)
    assert "--drain-timeout" not in log


@pytest.mark.xfail(reason="each drain ends after 10 s", raises=pytest.fail.Exception, strict=False)
def test_two_simultaneous_drains_use_the_whole_grace_period(namespace_cluster):
    start_with_slow_spares(namespace_cluster, spare_count=2)
    namespace_cluster.signal_nodes(signal.SIGTERM, "server-1")
    check_drain_completes(namespace_cluster, "server-0")


def test_second_server_of_a_scale_down_completes_its_drain(namespace_cluster):
    start_with_slow_spares(namespace_cluster, spare_count=2)
    stop_server(namespace_cluster, "server-0")
    check_drain_completes(namespace_cluster, "server-1")


@pytest.mark.parametrize(
    "server_arguments",
    [
        pytest.param(["--drain-timeout=2"], id="explicit"),
        pytest.param(
            [],
            id="default",
            marks=pytest.mark.xfail(
                reason="the default timeout does not apply", raises=subprocess.TimeoutExpired, strict=False
            ),
        ),
    ],
)
def test_slow_drain_times_out_while_another_server_is_stopped(namespace_cluster, server_arguments):
    start_with_slow_spares(namespace_cluster, *server_arguments, spare_count=2)
    stop_server(namespace_cluster, "server-0", stop_signal=signal.SIGINT)
    stop_server(namespace_cluster, "server-1")

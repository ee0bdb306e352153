"""Stops of servers whose replicas take longer to copy than a scheduler's grace period."""

import re
import shutil
import signal
import subprocess
import time
from datetime import datetime

import numpy as np
import pytest
from counting_workers import check_counts, run_workers, wait_for_steps
from harness import list_servers, wait_until
from test_stop import METRICS_PORT, is_ready, wait_for_exits

import chainps

GRACE_PERIOD_S = 30
INCOMPLETE_DRAIN_MESSAGE = "without a complete drain"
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
    assert INCOMPLETE_DRAIN_MESSAGE not in cluster.read_log(name)


def check_rows_without_directories(cluster, names, ids=IDS):
    """As after the preemption of spot machines."""
    for name in names:
        assert INCOMPLETE_DRAIN_MESSAGE not in cluster.read_log(name)
        shutil.rmtree(cluster.get_data_directory(name))
    cluster.wait_for_status(lambda status: status["healthy"] and set(names).isdisjoint(list_servers(status, "serving")))
    with chainps.connect(cluster.file) as client:
        assert all((client.get_table("item").pull(part) == 1).all() for part in np.array_split(ids, 10))


def start_and_fill_servers(cluster, memory_fraction):
    """Starts ten servers with three replicas each, and returns the ids of their rows."""
    cluster.configure_nodes(servers=10, ranges=10, thread_count=1, memory_limit="64MiB")
    for name in cluster.servers:
        cluster.node_commands[name].append("--grace-period=0")
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    row_count = 0
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 64, chainps.SGD(lr=1))
        while (
            np.mean([server["allocated_bytes"] for server in cluster.get_status()["servers"]]) < memory_fraction * 2**26
        ):
            table.push(np.arange(row_count, row_count + 10_000), -np.ones((10_000, 64), np.float32))
            client.flush()
            row_count += 10_000
    return np.arange(row_count)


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


@pytest.mark.parametrize("option", ["--grace-period=0", "--drain-timeout=0"])
def test_unlimited_grace_period_lets_a_slow_drain_complete(namespace_cluster, option):
    start_with_slow_spares(namespace_cluster, "--grace-period=10", option)
    check_drain_completes(namespace_cluster, "server-0")


def test_all_members_of_a_range_complete_their_slow_drains(namespace_cluster):
    cluster = namespace_cluster
    start_with_slow_spares(cluster, "--grace-period=120", spare_count=3)
    cluster.signal_nodes(signal.SIGTERM, *cluster.servers[1:])
    check_drain_completes(cluster, "server-0")
    wait_for_exits(cluster, *cluster.servers)
    check_rows_without_directories(cluster, cluster.servers)


def test_neighbours_complete_their_drains_although_the_next_server_lacks_memory(namespace_cluster):
    cluster = namespace_cluster
    ids = start_and_fill_servers(cluster, memory_fraction=0.5)  # The next server would hold twice as much.
    neighbours = cluster.get_chain()
    cluster.signal_nodes(signal.SIGTERM, *neighbours)
    wait_for_exits(cluster, *neighbours)
    check_rows_without_directories(cluster, neighbours, ids)


def list_log_times(cluster, names, pattern):
    lines = (line for name in names for line in cluster.read_log(name).splitlines())
    return [datetime.fromisoformat(line.split()[0]).timestamp() for line in lines if re.search(pattern, line)]


def test_drains_time_out_ten_seconds_after_the_last_copy(namespace_cluster):
    cluster = namespace_cluster
    start_and_fill_servers(cluster, memory_fraction=0.6)
    stopping = cluster.servers[:6]
    cluster.signal_nodes(signal.SIGTERM, *stopping)
    assert [cluster.processes[name].wait(60) for name in stopping] == [0] * 6
    timeout_times = list_log_times(cluster, stopping, "no replica has moved for 10 s")
    assert len(timeout_times) >= 2
    # The first stop can start a repair, whose copy extends the other drains. See also the unit test of MoveProgress.
    progress_times = list_log_times(cluster, stopping, "draining before the exit")
    assert max(timeout_times) - min(progress_times) < 40  # Copies do not extend the drains without end.
    progress_times += list_log_times(cluster, cluster.managers, r"joiners \[server-|server-\d caught up")
    for timeout_time in timeout_times:
        assert any(5 < timeout_time - progress_time < 15 for progress_time in progress_times)


def test_save_that_is_written_during_the_drain_has_every_push(namespace_cluster):
    cluster = namespace_cluster
    start_with_slow_spares(cluster, "--grace-period=12", spare_count=3)
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
        cluster.signal_nodes(signal.SIGTERM, *cluster.servers)
        assert [cluster.processes[name].wait(12) for name in cluster.servers] == [0] * 3
        for name in cluster.servers:
            assert "starting the save while the drain continues" in cluster.read_log(name)
        remove_copy_rate_limits(cluster)
        cluster.start_nodes(*cluster.servers)
        wait_for_steps(steps)
    assert (check_counts(cluster) >= steps).all()


def test_two_simultaneous_drains_use_the_whole_grace_period(namespace_cluster):
    start_with_slow_spares(namespace_cluster, spare_count=2)
    namespace_cluster.signal_nodes(signal.SIGTERM, "server-1")
    check_drain_completes(namespace_cluster, "server-0")


@pytest.mark.large  # A busy machine causes evictions too.
def test_slow_copy_evicts_no_spare(namespace_cluster):
    start_with_slow_spares(namespace_cluster, spare_count=2)
    stop_server(namespace_cluster, "server-0")
    check_drain_completes(namespace_cluster, "server-1")
    assert [
        failure for failure in namespace_cluster.get_status()["recent_failures"] if failure["state"] == "evicted"
    ] == []


def test_second_server_of_a_scale_down_completes_its_drain(namespace_cluster):
    # The copying spare is evicted for a second at times, for its slow link. Three servers must remain even then.
    start_with_slow_spares(namespace_cluster, spare_count=3)
    stop_server(namespace_cluster, "server-0")
    check_drain_completes(namespace_cluster, "server-1")


@pytest.mark.parametrize("server_arguments", [["--drain-timeout=2"], []], ids=["explicit", "default"])
def test_slow_drain_times_out_while_another_server_is_stopped(namespace_cluster, server_arguments):
    start_with_slow_spares(namespace_cluster, *server_arguments, spare_count=2)
    stop_server(namespace_cluster, "server-0", stop_signal=signal.SIGINT)
    stop_server(namespace_cluster, "server-1")

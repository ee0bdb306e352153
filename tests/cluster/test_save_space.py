"""Repairs and drains on disks that can save little more than their servers' own replicas."""

import re
import signal
import subprocess
import time

import numpy as np
import pytest
from harness import TIMEOUT_S, get_error, is_in_ring_order, list_servers, wait_until

import chainps

DIM = 256
IDS = np.arange(40_000)  # 20 MiB for each of six servers.


def configure_nodes(cluster, **options):
    """A repair after an eviction ignores the disk space, so a busy machine must not cause one."""
    cluster.configure_nodes(**options)
    for name in cluster.managers:
        path = cluster.hosts[name].directory / "cluster.toml"
        other_lines = re.sub(r"(?m)^min_failure_timeout_ms.*", "", path.read_text())
        path.write_text("min_failure_timeout_ms = 500\n" + other_lines)


def configure_disks(cluster, disk_mib, server_count=6, thread_count=1):
    configure_nodes(cluster, servers=server_count, ranges=2 * server_count, thread_count=thread_count)
    for name in cluster.servers:  # The mounts end with the hosts.
        directory = cluster.get_data_directory(name)
        directory.mkdir(parents=True)
        cluster.hosts[name].run_command("mount", "-t", "tmpfs", "-o", f"size={disk_mib}M", "none", directory)


def start_on_disks(cluster, disk_mib=30, server_count=6):
    configure_disks(cluster, disk_mib, server_count)
    start_and_assign_rows(cluster)


def start_and_create_table(cluster):
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    with chainps.connect(cluster.file) as client:
        client.create_table("item", DIM, chainps.SGD(lr=1))
    # After an eviction during the start, some servers still have more than their own replicas.
    cluster.wait_for_status(
        lambda status: (
            len(list_servers(status, "serving")) == len(cluster.servers)
            and status["settled"]
            and is_in_ring_order(status)
        )
    )


def start_and_assign_rows(cluster):
    start_and_create_table(cluster)
    with chainps.connect(cluster.file) as client:
        client.get_table("item").assign(IDS, np.ones((len(IDS), DIM), np.float32))


def check_rows(cluster):
    with chainps.connect(cluster.file) as client:
        assert (client.get_table("item").pull(IDS) == 1).all()


def stop_servers(cluster, stop_signal, names, timeout_s=TIMEOUT_S):
    cluster.signal_nodes(stop_signal, *names)
    assert [cluster.processes[name].wait(timeout_s) for name in names] == [0] * len(names)


def wait_for_repair(cluster, absent_names):
    def is_repaired(status):
        live_ids = {server["id"] for server in status["servers"] if server["name"] not in absent_names}
        return all(len(live_ids.intersection(entry["members"])) == 3 for entry in status["ranges"])

    cluster.wait_for_status(is_repaired)


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGINT])
def test_servers_that_stop_in_turn_need_only_the_disk_space_of_their_own_replicas(namespace_cluster, stop_signal):
    cluster = namespace_cluster
    start_on_disks(cluster)
    for name in cluster.servers[:3]:
        stop_servers(cluster, stop_signal, [name], timeout_s=30)
        if stop_signal == signal.SIGINT:
            time.sleep(0.5)  # For the repair.
    stop_servers(cluster, stop_signal, cluster.servers[3:], timeout_s=10)
    cluster.start_nodes(*cluster.servers)
    check_rows(cluster)
    cluster.wait_until_ready()


@pytest.mark.parametrize("thread_count", [1, 4])
def test_repair_after_a_stop_counts_the_rows_that_no_heartbeat_has_reported(namespace_cluster, thread_count):
    cluster = namespace_cluster
    configure_disks(cluster, disk_mib=23, thread_count=thread_count)
    start_and_create_table(cluster)
    with chainps.connect(cluster.file) as client:
        table = client.get_table("item")
        # Managers that hear only a minority of the servers evict none for its silence.
        cluster.network.cut_links(cluster.servers[2:], cluster.managers)
        table.assign(IDS, np.ones((len(IDS), DIM), np.float32))
    stop_servers(cluster, signal.SIGINT, cluster.servers[:1])

    def list_joiners_at_stop():
        """A later status may show the eviction of a silent server, whose repair ignores the disk space."""
        log = "".join(map(cluster.read_log, cluster.managers))
        versions = re.findall(rf"map (\d+): server {cluster.servers[0]} (?:stopped|evicted: it is stopping)", log)
        return re.findall(rf"map (?:{'|'.join(versions)}): range .* joiners \[(.*?)\]", log)

    wait_until(lambda: len(list_joiners_at_stop()) >= 6)  # The server's ranges.
    assert set(list_joiners_at_stop()) == {""}


def test_pause_does_not_end_accepted_drains_for_lack_of_disk_space(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster, disk_mib=36, server_count=8)
    stopping, paused = cluster.servers[:3], cluster.servers[3]
    cluster.signal_nodes(signal.SIGTERM, *stopping)
    cluster.wait_for_status(lambda status: not set(stopping) & set(list_servers(status, "serving")))
    cluster.pause_nodes(paused)
    time.sleep(1)
    cluster.resume_nodes(paused)
    for name in stopping:
        cluster.processes[name].wait(30)
    check_rows(cluster)


def test_servers_on_one_file_system_share_its_space(namespace_cluster):
    cluster = namespace_cluster
    directory = cluster.directory / "disk"
    directory.mkdir()
    # The servers' hosts inherit this mount from the client's.
    cluster.hosts["client"].run_command("mount", "-t", "tmpfs", "-o", "size=160M", "none", directory)
    configure_nodes(cluster, servers=6, thread_count=1)
    for name in cluster.servers:
        cluster.node_commands[name].append(f"--data-dir={directory / name}")
        assert "tmpfs" in cluster.hosts[name].run_command("stat", "-f", directory)
    start_and_assign_rows(cluster)
    cluster.run_command("drain", cluster.servers[0])  # The file system keeps the same number of replicas.
    for name in cluster.servers:
        stop_servers(cluster, signal.SIGINT, [name])
        time.sleep(0.5)
    cluster.start_nodes(*cluster.servers)
    check_rows(cluster)


def test_repair_after_a_crash_ignores_disk_space(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster, disk_mib=22)
    for count in range(1, 4):
        cluster.kill_nodes(cluster.servers[count - 1])
        wait_for_repair(cluster, cluster.servers[:count])
    check_rows(cluster)


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGINT])
def test_server_that_cannot_save_hands_over_its_replicas(namespace_cluster, stop_signal):
    cluster = namespace_cluster
    start_on_disks(cluster, disk_mib=4)
    stop_servers(cluster, stop_signal, cluster.servers[:1])
    wait_for_repair(cluster, cluster.servers[:1])
    check_rows(cluster)


def test_drain_and_status_report_missing_disk_space(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster, disk_mib=23)
    cluster.wait_for_status(lambda status: sum(server["rows"] for server in status["servers"]) == 3 * len(IDS))
    assert "lacks the disk space" in get_error("drain", "--cluster", cluster.file, cluster.servers[0])
    stop_servers(cluster, signal.SIGINT, cluster.servers[:2])
    wait_until(lambda: "no other server has the disk space" in str(cluster.get_status()))
    for name in cluster.servers[2:]:
        cluster.hosts[name].run_command("mount", "-o", "remount,size=200M", cluster.get_data_directory(name))
    wait_for_repair(cluster, cluster.servers[:2])
    check_rows(cluster)


@pytest.mark.xfail(reason="synced entries may take the space of a save", raises=subprocess.TimeoutExpired, strict=False)
def test_stop_fits_after_training_without_a_stopped_server(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster, disk_mib=23)
    stop_servers(cluster, signal.SIGINT, cluster.servers[:1])
    with chainps.connect(cluster.file) as client:
        for part in 3 * np.array_split(IDS, 20):
            client.get_table("item").assign(part, np.ones((len(part), DIM), np.float32))
    stop_servers(cluster, signal.SIGINT, cluster.servers[1:], timeout_s=10)


@pytest.mark.xfail(
    reason="a repair after an eviction ignores the space", raises=subprocess.TimeoutExpired, strict=False
)
def test_stop_fits_after_the_repair_of_a_paused_server(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster, disk_mib=23)
    cluster.pause_nodes(cluster.servers[0])
    wait_for_repair(cluster, cluster.servers[:1])
    cluster.signal_nodes(signal.SIGINT, cluster.servers[0])
    cluster.resume_nodes(cluster.servers[0])
    stop_servers(cluster, signal.SIGINT, cluster.servers[1:], timeout_s=10)


def test_server_with_a_full_disk_exits_beside_a_stopped_one(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster, disk_mib=23)
    name = cluster.servers[1]
    cluster.hosts[name].run_command("mount", "-o", "remount,size=1M", cluster.get_data_directory(name))
    stop_servers(cluster, signal.SIGINT, cluster.servers[:2], timeout_s=30)
    check_rows(cluster)


def test_removal_needs_no_accepted_loss_for_a_rebuilt_range(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster, disk_mib=23)
    stop_servers(cluster, signal.SIGINT, cluster.servers)
    cluster.start_nodes(*cluster.servers[2:])

    def are_rebuilds_complete(status):
        reasons = [entry["stall_reason"] for entry in status["ranges"] if entry["stall_reason"]]
        awaits_space = ["rebuilt on" in reason and "disk space" in reason for reason in reasons]
        return len(list_servers(status, "serving")) == 4 and any(awaits_space) and all(awaits_space)

    cluster.wait_for_status(are_rebuilds_complete)
    cluster.run_command("remove", *cluster.servers[:2])
    check_rows(cluster)


def test_removal_is_refused_for_a_range_that_only_stopped_servers_have(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster, disk_mib=23)
    stop_servers(cluster, signal.SIGINT, cluster.servers)
    cluster.start_nodes(*cluster.servers[4:])
    wait_until(lambda: "no other server has the disk space" in str(cluster.get_status()))
    assert "--accept-data-loss" in get_error("remove", "--cluster", cluster.file, *cluster.servers[:4])


def test_scale_down_by_sigterm_uses_the_space_of_all_disks(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster, disk_mib=30, server_count=8)
    cluster.wait_for_status(lambda status: sum(server["rows"] for server in status["servers"]) == 3 * len(IDS))
    stop_servers(cluster, signal.SIGTERM, cluster.servers[:3])
    check_rows(cluster)
    stop_servers(cluster, signal.SIGINT, cluster.servers[3:])


@pytest.mark.xfail(
    reason="no disk can save another replica, so each drain is refused", raises=chainps.TimeoutError, strict=False
)
def test_scale_down_by_sigterm_stops_no_range_if_the_other_disks_are_full(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster, disk_mib=22)
    cluster.wait_for_status(lambda status: sum(server["rows"] for server in status["servers"]) == 3 * len(IDS))
    stop_servers(cluster, signal.SIGTERM, cluster.get_chain())
    with chainps.connect(cluster.file, timeout=10) as client:
        assert (client.get_table("item").pull(IDS) == 1).all()


@pytest.mark.xfail(
    reason="the exit of another server counts as progress of a drain", raises=subprocess.TimeoutExpired, strict=False
)
def test_drains_without_disk_space_time_out_together(namespace_cluster):
    cluster = namespace_cluster
    configure_disks(cluster, disk_mib=20, server_count=12)
    for name in cluster.servers:
        cluster.node_commands[name] = [*cluster.node_commands[name], "--drain-timeout=0"]
    start_and_assign_rows(cluster)
    cluster.wait_for_status(lambda status: sum(server["rows"] for server in status["servers"]) == 3 * len(IDS))
    cluster.signal_nodes(signal.SIGTERM, *cluster.servers[:6])
    deadline = time.monotonic() + 18  # Less than twice the 10 s that a drain waits for progress.
    for name in cluster.servers[:6]:
        assert cluster.processes[name].wait(deadline - time.monotonic()) == 0


def test_server_whose_disk_fills_exits_after_a_stopped_one(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster, disk_mib=23)
    cluster.wait_for_status(lambda status: sum(server["rows"] for server in status["servers"]) == 3 * len(IDS))
    stop_servers(cluster, signal.SIGINT, cluster.servers[:1])
    name = cluster.servers[1]
    cluster.hosts[name].run_command("sh", "-c", f"cat /dev/zero > {cluster.get_data_directory(name)}/filler || true")
    stop_servers(cluster, signal.SIGINT, [name], timeout_s=30)
    check_rows(cluster)

"""A stop during the repair that follows a restart, while the directories still have the files of the previous stop."""

import signal
import time

import numpy as np
import pytest
from harness import TIMEOUT_S, list_servers
from test_disk_limit import (
    DIM,
    assign_rows,
    check_rows,
    configure_nodes,
    set_cluster_key,
    start_and_create_table,
    stop_servers,
)

import chainps

ROW_COUNT = 200_000
DIMENSION = 64
MODEL_BYTES = ROW_COUNT * DIMENSION * 4


def start_on_disks_for_one_save(cluster, server_count, syncs_until_checkpoint=False, has_defaults=False, range_count=0):
    """The default --disk-limit would refuse this model, but an earlier release may have left it on such disks.

    With `has_defaults`, no node gets an option, and the disks are large enough for the default limit.
    """
    cluster.configure_nodes(servers=server_count, ranges=range_count or 4 * server_count, thread_count=4)
    if not syncs_until_checkpoint and not has_defaults:
        for name in cluster.managers:
            cluster.node_commands[name].append("--allow-unsaved-model")
    disk_bytes = int((2.5 if has_defaults else 1.33) * MODEL_BYTES * 3 / server_count)
    for name in cluster.servers:  # The mounts end with the hosts.
        if not has_defaults:
            cluster.node_commands[name].append(f"--disk-limit={2 * disk_bytes}")
        directory = cluster.get_data_directory(name)
        directory.mkdir(parents=True)
        cluster.hosts[name].run_command("mount", "-t", "tmpfs", "-o", f"size={disk_bytes}", "none", directory)
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    with chainps.connect(cluster.file, "worker") as client:
        table = client.create_table("item", DIMENSION)
        for part in np.array_split(np.arange(ROW_COUNT), 100):
            table.assign(part, np.ones((len(part), DIMENSION), np.float32))
    cluster.wait_until_ready()


def downgrade_stop_markers(cluster):
    """The stop markers of format version 2 are empty, and have the file number 0."""
    for name in cluster.servers:
        with cluster.hosts[name].enter_namespaces():
            (marker,) = cluster.get_data_directory(name).glob("*.stopped")
            fields = marker.name.split("-")
            marker.rename(marker.with_name("-".join([*fields[:2], "0", *fields[3:]]))).write_bytes(b"")


@pytest.mark.parametrize(("marker_version", "has_defaults"), [(3, False), (2, False), (3, True)])
def test_repeated_stops_during_the_repair_need_space_for_one_save(namespace_cluster, marker_version, has_defaults):
    cluster = namespace_cluster
    start_on_disks_for_one_save(cluster, server_count=3, has_defaults=has_defaults)
    ids = np.arange(ROW_COUNT)
    expected = np.ones((ROW_COUNT, DIMENSION), np.float32)
    for name in cluster.servers:  # The copies of a repair now take seconds.
        cluster.network.limit_rate(name, 100)

    for value in range(2, 5):
        cluster.signal_nodes(signal.SIGINT, *cluster.servers)
        assert [cluster.processes[name].wait(TIMEOUT_S) for name in cluster.servers] == [0, 0, 0]
        if marker_version == 2 and value == 2:
            downgrade_stop_markers(cluster)
        cluster.start_nodes(*cluster.servers)
        expected[:100] = value
        with chainps.connect(cluster.file, "worker") as client:
            client.get_table("item").assign(ids[:100], expected[:100])

    for name in cluster.servers:
        cluster.network.limit_rate(name, None)
    with chainps.connect(cluster.file, "worker") as client:
        assert (client.get_table("item").pull(ids) == expected).all()


@pytest.mark.parametrize("has_defaults", [False, True])
def test_stop_after_a_staggered_start_needs_space_for_one_save(namespace_cluster, has_defaults):
    cluster = namespace_cluster
    start_on_disks_for_one_save(cluster, server_count=6, has_defaults=has_defaults)
    cluster.run_command("stop")
    for name in cluster.servers:
        cluster.processes[name].wait()
        # The limit only had to admit the model. One above the size of the disk would admit copies that cannot be saved.
        cluster.node_commands[name] = [word for word in cluster.node_commands[name] if "--disk-limit" not in str(word)]
    cluster.start_nodes(*cluster.servers[:4])
    cluster.wait_for_status(lambda status: list_servers(status, "serving") == cluster.servers[:4])
    time.sleep(2)  # The repair gives these servers ranges of the other two.
    for name in cluster.servers[4:]:
        cluster.network.limit_rate(name, 10)
    cluster.start_nodes(*cluster.servers[4:])
    cluster.wait_for_status(lambda status: list_servers(status, "serving") == cluster.servers)
    cluster.signal_nodes(signal.SIGINT, *cluster.servers)
    assert [cluster.processes[name].wait(10) for name in cluster.servers] == [0] * 6


@pytest.mark.xfail(reason="the ranges sync until a checkpoint", raises=chainps.TimeoutError, strict=True)
def test_training_continues_after_a_restart_on_disks_for_one_save(namespace_cluster):
    cluster = namespace_cluster
    # No snapshot of so large a range fits beside the save. Smaller ones may replace each other in turn.
    start_on_disks_for_one_save(cluster, server_count=3, syncs_until_checkpoint=True, range_count=3)
    cluster.run_command("stop")
    for name in cluster.servers:
        cluster.processes[name].wait()
    cluster.start_nodes(*cluster.servers)
    with chainps.connect(cluster.file, "worker", timeout=10) as client:
        for part in np.array_split(np.arange(ROW_COUNT), 100):
            client.get_table("item").assign(part, np.full((len(part), DIMENSION), 2, np.float32))
    check_rows(cluster, np.arange(ROW_COUNT), 2)


@pytest.mark.xfail(strict=True, reason="the disk limit allows for no checkpoint", raises=chainps.TimeoutError)
def test_training_continues_after_two_restarts_without_periodic_checkpoints(namespace_cluster):
    cluster = namespace_cluster
    directory = cluster.directory / "disk"
    directory.mkdir()
    # Each range is larger than the space that the save and the checkpoint leave.
    configure_nodes(cluster, "--checkpoint-interval=0", "--checkpoint-dir", directory / "checkpoints", ranges=3)
    set_cluster_key(cluster, cluster.servers, "servers_directory", f'"{directory / "servers"}"')
    for name in cluster.servers:
        cluster.hosts[name].run_command("mount", "-t", "tmpfs", "-o", "size=100M", "none", directory)
    start_and_create_table(cluster)
    ids = np.arange(45_000)  # 95% of the memory limit.
    assign_rows(cluster, ids)

    def has_checkpoint(status):
        pids = {server["pid"] for server in status["servers"] if server["state"] == "serving"}
        is_current = pids == {cluster.processes[name].pid for name in cluster.servers}
        return is_current and status["healthy"] and not status["awaits_checkpoint"]

    for _ in range(2):
        cluster.wait_for_status(has_checkpoint)
        stop_servers(cluster, signal.SIGINT, cluster.servers)
        cluster.start_nodes(*cluster.servers)
    with chainps.connect(cluster.file, timeout=5) as client:
        for part in np.array_split(ids, 20):
            client.get_table("item").assign(part, np.full((len(part), DIM), 2, np.float32))
    check_rows(cluster, ids, 2)

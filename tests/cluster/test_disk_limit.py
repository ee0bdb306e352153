"""A server holds only what it can save, so every stop fits its disk."""

import contextlib
import functools
import os
import re
import signal
import time

import numpy as np
import pytest
from harness import (
    TIMEOUT_S,
    count_rows,
    get_error,
    has_planned_chains,
    list_servers,
    read_cluster_file,
    read_metrics,
    wait_until,
)

import chainps

DIM = 256
IDS = np.arange(40_000)  # 20 MiB for each of six servers.
TIGHT_DISK_MIB = 46  # A server of six can take no replica beyond its own.


def set_cluster_key(cluster, names, key, value):
    for name in names:
        path = cluster.hosts[name].directory / "cluster.toml"
        path.write_text(f"{key} = {value}\n" + re.sub(rf"(?m)^{key}.*", "", path.read_text()))


def configure_nodes(cluster, *init_arguments, **options):
    """The disks have no room for the replicas of a server that a busy machine has delayed."""
    cluster.configure_nodes(*init_arguments, **options)
    set_cluster_key(cluster, cluster.managers, "min_failure_timeout_ms", 500)


def configure_disks(cluster, disk_mib, *init_arguments, server_count=6, thread_count=1):
    configure_nodes(cluster, *init_arguments, servers=server_count, ranges=2 * server_count, thread_count=thread_count)
    for name in cluster.servers:  # The mounts end with the hosts.
        directory = cluster.get_data_directory(name)
        directory.mkdir(parents=True)
        cluster.hosts[name].run_command("mount", "-t", "tmpfs", "-o", f"size={disk_mib}M", "none", directory)


def configure_shared_disk(cluster, disk_mib, has_periodic_checkpoints=False):
    directory = cluster.directory / "disk"
    directory.mkdir()
    # The servers' hosts inherit this mount from the client's.
    cluster.hosts["client"].run_command("mount", "-t", "tmpfs", "-o", f"size={disk_mib}M", "none", directory)
    storage = ["--checkpoint-dir", directory / "checkpoints", "--checkpoint-storage=shared", "--checkpoint-interval=1"]
    configure_nodes(cluster, *(storage if has_periodic_checkpoints else []), servers=6, thread_count=1)
    set_cluster_key(cluster, cluster.servers, "servers_directory", f'"{directory / "servers"}"')
    return directory


def resize_disks(cluster, names, disk_mib):
    for name in names:
        cluster.hosts[name].run_command("mount", "-o", f"remount,size={disk_mib}M", cluster.get_data_directory(name))


def take_reserved_space(cluster, name):
    """Afterwards the server holds no space for its save, as on a file system that only pretends to preallocate."""
    with cluster.hosts[name].enter_namespaces():
        path = cluster.get_data_directory(name) / "save.reserve"
        wait_until(lambda: path.exists() and path.stat().st_size >= IDS.size * DIM * 4 // 2)
        os.truncate(path, 0)


def add_server_arguments(cluster, *arguments):
    for name in cluster.servers:
        cluster.node_commands[name] += arguments


def wait_until_settled(cluster):
    return cluster.wait_for_status(
        lambda status: (
            len(list_servers(status, "serving")) == len(cluster.servers)
            and status["healthy"]
            and status["settled"]
            and has_planned_chains(status)
        )
    )


def list_memory_limits(status):
    return [server["memory_limit_bytes"] for server in status["servers"] if server["state"] == "serving"]


def start_and_create_table(cluster):
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    with chainps.connect(cluster.file) as client:
        client.create_table("item", DIM, chainps.SGD(lr=1))
    wait_until_settled(cluster)


def assign_rows(cluster, ids=IDS, value=1):
    with chainps.connect(cluster.file) as client:
        for part in np.array_split(ids, 20):
            client.get_table("item").assign(part, np.full((len(part), DIM), value, np.float32))


def start_and_assign_rows(cluster):
    start_and_create_table(cluster)
    assign_rows(cluster)
    cluster.wait_for_status(lambda status: count_rows(status) == 3 * len(IDS))


def start_on_disks(cluster, disk_mib=TIGHT_DISK_MIB, server_count=6):
    configure_disks(cluster, disk_mib, server_count=server_count)
    start_and_assign_rows(cluster)


def fill_to_limit(cluster):
    """Creates rows until the disks refuse them, and returns their ids."""
    values = np.ones((500, DIM), np.float32)
    with chainps.connect(cluster.file) as client, pytest.raises(chainps.ResourceExhaustedError, match="--disk-limit"):
        table = client.get_table("item")
        for row_count in range(0, 10 * len(IDS), len(values)):
            table.assign(row_count + np.arange(len(values)), values)
    return np.arange(row_count)


def check_rows(cluster, ids=IDS, value=1):
    with chainps.connect(cluster.file) as client:
        assert (client.get_table("item").pull(ids) == value).all()


def stop_servers(cluster, stop_signal, names, timeout_s=TIMEOUT_S):
    cluster.signal_nodes(stop_signal, *names)
    assert [cluster.processes[name].wait(timeout_s) for name in names] == [0] * len(names)


def stop_servers_in_one_map(cluster):
    """A map with only the first stop would remove that server from its chains, so etcd is unreachable meanwhile."""
    port = read_cluster_file(cluster.source_file)["etcd_endpoints"][0].rpartition(":")[2]
    chain = f"type filter hook output priority 0; tcp dport {port} reject with tcp reset;"
    for name in cluster.managers:
        cluster.hosts[name].run_command("nft", f"add table ip etcd; add chain ip etcd output {{ {chain} }}")
    for name in cluster.managers:
        wait_until(lambda name=name: "cannot reconfigure" in cluster.read_log(name).rpartition("etcd is available")[2])
    stop_servers(cluster, signal.SIGINT, cluster.servers)
    for name in cluster.managers:
        cluster.hosts[name].run_command("nft", "delete table ip etcd")
    status = cluster.wait_for_status(lambda status: list_servers(status, "stopped") == cluster.servers)
    assert {len(entry["members"]) for entry in status["ranges"]} == {3}


def check_no_write_failed(cluster):
    assert [name for name in cluster.servers if "No space left" in cluster.read_log(name)] == []


def restart_and_check_rows(cluster, ids=IDS, value=1):
    check_no_write_failed(cluster)
    cluster.start_nodes(*cluster.servers)
    check_rows(cluster, ids, value)
    wait_until_settled(cluster)


def wait_for_repair(cluster, absent_names):
    def is_repaired(status):
        live_ids = {server["id"] for server in status["servers"] if server["name"] not in absent_names}
        return all(len(live_ids.intersection(entry["members"])) == 3 for entry in status["ranges"])

    cluster.wait_for_status(is_repaired)


def wait_until_copies_end(cluster, absent_names):
    cluster.wait_for_status(lambda status: not set(absent_names) & set(list_servers(status, "serving")))
    time.sleep(0.5)


@pytest.mark.parametrize(("durability", "disk_mib"), [("memory", 40), ("disk", 100)])
def test_model_that_fills_the_limit_is_saved_and_opened(namespace_cluster, durability, disk_mib):
    cluster = namespace_cluster
    configure_disks(cluster, disk_mib, "--durability", durability, server_count=4)
    start_and_create_table(cluster)
    assert list_memory_limits(cluster.get_status()) == pytest.approx([20 << 20] * 4, rel=0.01)
    assert "the memory limit is" in cluster.read_log(cluster.servers[0])
    ids = fill_to_limit(cluster)
    assign_rows(cluster, ids, 2)
    stop_servers(cluster, signal.SIGINT, cluster.servers, timeout_s=10)
    restart_and_check_rows(cluster, ids, 2)


@pytest.mark.parametrize("disk_mib", [TIGHT_DISK_MIB, 60])
@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGINT])
def test_servers_that_stop_in_turn_all_save(namespace_cluster, stop_signal, disk_mib):
    cluster = namespace_cluster
    start_on_disks(cluster, disk_mib)
    for name in cluster.servers[:3]:
        stop_servers(cluster, stop_signal, [name], timeout_s=30)
        wait_until_copies_end(cluster, [name])
    stop_servers(cluster, stop_signal, cluster.servers[3:], timeout_s=10)
    restart_and_check_rows(cluster)


def test_stop_fits_after_the_repairs_of_paused_servers(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster, disk_mib=30, server_count=12)
    for name in cluster.servers[:9]:
        cluster.pause_nodes(name)
        wait_until_copies_end(cluster, [name])
        cluster.signal_nodes(signal.SIGINT, name)
        cluster.resume_nodes(name)
        assert cluster.processes[name].wait(10) == 0
    stop_servers(cluster, signal.SIGINT, cluster.servers[9:], timeout_s=10)
    restart_and_check_rows(cluster)


@pytest.mark.parametrize("thread_count", [1, 4])
def test_stop_fits_after_a_repair_with_outdated_heartbeats(namespace_cluster, thread_count):
    cluster = namespace_cluster
    configure_disks(cluster, TIGHT_DISK_MIB, thread_count=thread_count)
    start_and_create_table(cluster)
    with chainps.connect(cluster.file) as client:
        table = client.get_table("item")
        # Managers that hear only a minority of the servers evict none for its silence.
        cluster.network.cut_links(cluster.servers[2:], cluster.managers)
        table.assign(IDS, np.ones((len(IDS), DIM), np.float32))
    stop_servers(cluster, signal.SIGINT, cluster.servers[:2])
    cluster.network.heal_links()
    wait_until_copies_end(cluster, cluster.servers[:2])
    stop_servers(cluster, signal.SIGINT, cluster.servers[2:], timeout_s=10)
    restart_and_check_rows(cluster)


def test_stop_fits_after_training_without_a_stopped_server(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster)
    stop_servers(cluster, signal.SIGINT, cluster.servers[:1])
    for value in range(2, 8):
        assign_rows(cluster, value=value)
    stop_servers(cluster, signal.SIGINT, cluster.servers[1:], timeout_s=10)
    restart_and_check_rows(cluster, value=7)


def test_log_of_a_joiner_without_memory_leaves_the_space_of_a_save(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster)
    stop_servers(cluster, signal.SIGINT, cluster.servers[:2])
    with contextlib.suppress(chainps.TimeoutError), chainps.connect(cluster.file, timeout=5) as client:
        for part in 20 * np.array_split(IDS, 20):
            client.get_table("item").assign(part, np.ones((len(part), DIM), np.float32))
    assert any("apart from what the next snapshots need" in cluster.read_log(name) for name in cluster.servers)
    stop_servers(cluster, signal.SIGINT, cluster.servers[2:], timeout_s=10)
    cluster.start_nodes(*cluster.servers)
    check_rows(cluster)


def test_repair_after_a_crash_waits_for_disk_space(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster)
    cluster.kill_nodes(cluster.servers[0])
    wait_until_copies_end(cluster, cluster.servers[:1])
    assign_rows(cluster, value=2)
    assert sorted(len(entry["members"] + entry["joiners"]) for entry in cluster.get_status()["ranges"]) == (
        [2] * 6 + [3] * 6
    )
    resize_disks(cluster, cluster.servers, 200)
    wait_for_repair(cluster, cluster.servers[:1])
    check_rows(cluster, value=2)


@pytest.mark.parametrize(("has_periodic_checkpoints", "disk_mib"), [(False, 240), (True, 360)])
def test_servers_on_one_file_system_share_its_space(namespace_cluster, has_periodic_checkpoints, disk_mib):
    cluster = namespace_cluster
    configure_shared_disk(cluster, disk_mib, has_periodic_checkpoints)
    start_and_create_table(cluster)
    expected_limits = pytest.approx([20 << 20] * 6, rel=0.01)
    cluster.wait_for_status(lambda status: list_memory_limits(status) == expected_limits)
    ids = fill_to_limit(cluster)
    time.sleep(4 if has_periodic_checkpoints else 0)
    for name in cluster.servers:
        stop_servers(cluster, signal.SIGINT, [name])
        time.sleep(0.5)
    restart_and_check_rows(cluster, ids)
    assert min(list_memory_limits(cluster.get_status())) > 19 << 20


def test_first_servers_to_restart_leave_the_shares_of_the_stopped_ones(namespace_cluster):
    cluster = namespace_cluster
    configure_shared_disk(cluster, 240)
    start_and_create_table(cluster)
    ids = fill_to_limit(cluster)
    stop_servers(cluster, signal.SIGINT, cluster.servers)
    cluster.start_nodes(*cluster.servers[:4])
    status = cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 4)
    assert max(list_memory_limits(status)) < 21 << 20
    cluster.start_nodes(*cluster.servers[4:])
    check_rows(cluster, ids)
    wait_until_settled(cluster)


def test_full_server_has_space_for_local_checkpoints_a_stop_and_a_restart(namespace_cluster):
    cluster = namespace_cluster
    directory = cluster.directory / "disk"
    directory.mkdir()
    options = ["--checkpoint-dir", directory / "checkpoints", "--checkpoint-interval=1"]
    configure_nodes(cluster, *options, ranges=6, thread_count=1)
    for name in cluster.servers:
        cluster.hosts[name].run_command("mount", "-t", "tmpfs", "-o", "size=400M", "none", directory)
        cluster.node_commands[name].append(f"--data-dir={directory / 'data'}")
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    row_count = 0
    with contextlib.suppress(chainps.ResourceExhaustedError), chainps.connect(cluster.file) as client:
        table = client.create_table("item", DIM)
        while True:
            table.assign(np.arange(row_count, row_count + 1000), np.ones((1000, DIM), np.float32))
            row_count += 1000
    assert row_count * DIM * 4 >= 82 * 2**20  # Over a fifth of the disk.

    def is_new(status, directories):  # The manager that answers may not have read the first checkpoint yet.
        return "checkpoint" in status and status["checkpoint"]["directory"] not in directories

    def wait_for_checkpoints(count):
        directories = set()
        while len(directories) < count:
            status = cluster.wait_for_status(lambda status: status["checkpoint_error"] or is_new(status, directories))
            assert status["checkpoint_error"] is None
            directories.add(status["checkpoint"]["directory"])

    cluster.wait_for_status(lambda status: status.get("checkpoint"))
    wait_for_checkpoints(5)  # The first two may have begun before the last rows.
    cluster.run_command("stop")
    assert [cluster.processes[name].wait(TIMEOUT_S) for name in cluster.servers] == [0] * 3
    cluster.start_nodes(*cluster.servers)
    cluster.wait_for_status(lambda status: status["healthy"] and not status["awaits_checkpoint"])
    with chainps.connect(cluster.file) as client:
        table = client.get_table("item")
        assert all((table.pull(ids) == 1).all() for ids in np.array_split(np.arange(row_count), 20))


def wait_for_reservations(cluster, byte_count):
    """A server measures what it would save twice a second."""
    for server in wait_until_settled(cluster)["servers"]:
        with cluster.hosts[server["name"]].enter_namespaces():
            read_server_metrics = functools.partial(read_metrics, server["metrics_address"])
            wait_until(read_server_metrics, lambda metrics: metrics["chainps_server_reserved_disk_bytes"] >= byte_count)


def test_checkpoints_leave_the_space_of_a_save(namespace_cluster):
    cluster = namespace_cluster
    directory = configure_shared_disk(cluster, 6 * TIGHT_DISK_MIB)
    start_and_assign_rows(cluster)
    wait_for_reservations(cluster, 100 << 20)
    cluster.run_command("checkpoint", "--output", directory / "first")  # 120 MiB, like the save.
    assert "No space left" in get_error("checkpoint", "--cluster", cluster.file, "--output", directory / "last")
    cluster.run_command("stop")
    assert [cluster.processes[name].wait(10) for name in cluster.servers] == [0] * 6
    cluster.hosts["client"].run_command("rm", "-r", directory / "first")
    cluster.start_nodes(*cluster.servers)
    check_rows(cluster)
    wait_until_settled(cluster)


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_directories_above_the_limit_open_whole(namespace_cluster, durability):
    cluster = namespace_cluster
    configure_nodes(cluster, "--durability", durability, servers=4, thread_count=1)
    start_and_assign_rows(cluster)
    stop_servers(cluster, signal.SIGINT, cluster.servers)
    add_server_arguments(cluster, "--disk-limit=10MiB")
    restart_and_check_rows(cluster)
    assign_rows(cluster, value=2)
    with pytest.raises(chainps.ResourceExhaustedError, match="--disk-limit"):
        assign_rows(cluster, IDS + len(IDS))


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGINT])
def test_no_save_lifts_the_bound_and_makes_a_stop_a_crash(namespace_cluster, stop_signal):
    cluster = namespace_cluster
    configure_disks(cluster, disk_mib=4)
    add_server_arguments(cluster, "--no-save")
    start_and_assign_rows(cluster)
    assert "--no-save" in get_error("stop", "--cluster", cluster.file)
    stop_servers(cluster, stop_signal, cluster.servers[:1])
    wait_for_repair(cluster, cluster.servers[:1])
    check_rows(cluster)
    assert list_servers(cluster.get_status(), "stopped") == []
    check_no_write_failed(cluster)


def test_no_save_is_refused_with_disk_durability(namespace_cluster):
    cluster = namespace_cluster
    cluster.configure_nodes("--durability", "disk")
    add_server_arguments(cluster, "--no-save")
    cluster.start_nodes("server-0")
    assert cluster.processes["server-0"].wait(TIMEOUT_S) != 0
    assert '--no-save needs durability "memory"' in cluster.read_log("server-0")


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGINT])
def test_server_whose_disk_has_filled_hands_over_its_replicas(namespace_cluster, stop_signal):
    cluster = namespace_cluster
    start_on_disks(cluster, disk_mib=100)
    take_reserved_space(cluster, cluster.servers[0])
    resize_disks(cluster, cluster.servers[:1], 4)
    stop_servers(cluster, stop_signal, cluster.servers[:1])
    wait_for_repair(cluster, cluster.servers[:1])
    check_rows(cluster)


@pytest.mark.parametrize("is_simultaneous", [True, False])
def test_server_whose_disk_has_filled_exits_beside_a_stopped_one(namespace_cluster, is_simultaneous):
    cluster = namespace_cluster
    start_on_disks(cluster, disk_mib=100)
    name = cluster.servers[1]
    if not is_simultaneous:
        stop_servers(cluster, signal.SIGINT, cluster.servers[:1])
    take_reserved_space(cluster, name)
    cluster.hosts[name].run_command("sh", "-c", f"cat /dev/zero > {cluster.get_data_directory(name)}/filler || true")
    stop_servers(cluster, signal.SIGINT, cluster.servers[:2] if is_simultaneous else [name], timeout_s=30)
    check_rows(cluster)


def test_drain_is_refused_until_the_disks_have_space(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster)
    assert "memory limit" in get_error("drain", "--cluster", cluster.file, cluster.servers[0])
    resize_disks(cluster, cluster.servers, 200)
    cluster.wait_for_status(lambda status: min(list_memory_limits(status)) > 90 << 20)
    cluster.run_command("drain", cluster.servers[0])
    check_rows(cluster)


def test_pause_does_not_end_accepted_drains(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster, disk_mib=72, server_count=8)
    stopping, paused = cluster.servers[:3], cluster.servers[3]
    cluster.signal_nodes(signal.SIGTERM, *stopping)
    cluster.wait_for_status(lambda status: not set(stopping) & set(list_servers(status, "serving")))
    cluster.pause_nodes(paused)
    time.sleep(1)
    cluster.resume_nodes(paused)
    for name in stopping:
        cluster.processes[name].wait(30)
    check_rows(cluster)


def test_scale_down_by_sigterm_uses_the_space_of_all_disks(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster, disk_mib=60, server_count=8)
    stop_servers(cluster, signal.SIGTERM, cluster.servers[:3])
    check_rows(cluster)
    stop_servers(cluster, signal.SIGINT, cluster.servers[3:])


def test_range_that_no_other_disk_can_take_is_saved_by_its_members(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster)
    chain = cluster.get_chain()
    stop_servers(cluster, signal.SIGTERM, chain)
    cluster.start_nodes(*chain)
    check_rows(cluster)
    check_no_write_failed(cluster)


def test_rows_and_their_save_on_a_tmpfs_fit_in_memory(namespace_cluster):
    cluster = namespace_cluster
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGESIZE")
    configure_disks(cluster, 10 * memory_bytes >> 20, "--checkpoint-interval=0", server_count=3)
    for name in cluster.servers:
        cluster.node_commands[name].remove("--memory-limit=1GB")
    cluster.start_nodes(*cluster.node_commands)
    limits = list_memory_limits(cluster.wait_for_status(lambda status: status["healthy"]))
    assert 0 < max(limits) < memory_bytes / 3


def test_removal_needs_no_accepted_loss_for_a_rebuilt_range(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster)
    stop_servers_in_one_map(cluster)
    cluster.start_nodes(*cluster.servers[2:])

    def are_rebuilds_complete(status):
        is_rebuilt = ["rebuilt on" in entry["stall_reason"] for entry in status["ranges"] if entry["stall_reason"]]
        return len(list_servers(status, "serving")) == 4 and any(is_rebuilt) and all(is_rebuilt)

    cluster.wait_for_status(are_rebuilds_complete)
    cluster.run_command("remove", *cluster.servers[:2])
    check_rows(cluster)


def test_removal_is_refused_for_a_range_that_only_stopped_servers_have(namespace_cluster):
    cluster = namespace_cluster
    start_on_disks(cluster)
    stop_servers_in_one_map(cluster)
    cluster.start_nodes(*cluster.servers[4:])
    wait_until(lambda: "start or remove the stopped ones" in str(cluster.get_status()))
    assert "--accept-data-loss" in get_error("remove", "--cluster", cluster.file, *cluster.servers[:4])

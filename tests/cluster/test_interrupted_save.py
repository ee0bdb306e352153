"""A stop keeps every push although its disks are too slow for three copies, or other files have filled them."""

import signal
import subprocess
import time

import numpy as np
import pytest
from harness import TIMEOUT_S, wait_until
from test_disk_limit import (
    DIM,
    IDS,
    add_server_arguments,
    assign_rows,
    check_rows,
    configure_disks,
    configure_nodes,
    fill_to_limit,
    start_and_assign_rows,
    start_and_create_table,
    stop_servers,
    wait_until_settled,
)
from test_shared_storage import set_disk_delays

import chainps

MODEL_BYTES = len(IDS) * DIM * 4


def count_listed_snapshots(directory):
    return sum(marker.read_bytes().count(b".snapshot") for marker in directory.glob("*.stopped"))


def fill_disk(cluster, name, *dd_arguments):
    with cluster.hosts[name].enter_namespaces():
        command = ["dd", "if=/dev/zero", f"of={cluster.get_data_directory(name) / 'filler'}", "bs=1M", *dd_arguments]
        subprocess.run(command, capture_output=True)


def wait_for_reserve_files(cluster, byte_count):
    for name in cluster.servers:
        with cluster.hosts[name].enter_namespaces():
            path = cluster.get_data_directory(name) / "save.reserve"
            wait_until(lambda path=path: path.exists() and path.stat().st_blocks * 512 >= byte_count)


def start_with_write_limit(cluster, monkeypatch, model_fraction, thread_count=1, range_count=6):
    """Each of three servers blocks once it has written `model_fraction` of the rows. The managers are left paused."""
    configure_nodes(cluster, "--checkpoint-interval=0", servers=3, ranges=range_count, thread_count=thread_count)
    cluster.start_nodes(*cluster.managers)
    with monkeypatch.context() as patch:
        set_disk_delays(patch)
        patch.setenv("CHAINPS_WRITE_LIMIT_BYTES", str(int(model_fraction * MODEL_BYTES)))
        cluster.start_nodes(*cluster.servers)
    cluster.wait_until_ready()
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", DIM)
        wait_until_settled(cluster)
        # Without managers no range begins to sync, which would use up the limit or take the place of a marker.
        cluster.pause_nodes(*cluster.managers)
        for ids in np.array_split(IDS, 20):
            table.assign(ids, np.ones((len(ids), DIM), np.float32))


def restart_and_check_rows(cluster, names=None):
    """Raises DataLossError if a range is reported lost."""
    cluster.resume_nodes(*cluster.managers)
    old_pids = {process.pid for process in cluster.processes.values()}
    cluster.start_nodes(*names or cluster.servers)

    def is_decided(status):
        new_servers = [server for server in status["servers"] if server["pid"] not in old_pids]
        is_reading = any("reading" in (entry["stall_reason"] or "") for entry in status["ranges"])
        is_lost = any(entry["lost"] for entry in status["ranges"]) and not is_reading
        return [server["state"] for server in new_servers] == ["serving"] * 3 and (status["healthy"] or is_lost)

    if not cluster.wait_for_status(is_decided)["healthy"]:
        raise chainps.DataLossError("a range is lost")
    check_rows(cluster)


def wait_for_snapshot_files(cluster, names, file_count):
    for name in names:
        wait_until(lambda name=name: len(list(cluster.get_data_directory(name).glob("*.snapshot"))) >= file_count)


@pytest.mark.parametrize("thread_count", [1, 6])
def test_sigkill_after_a_third_of_the_saves_loses_no_push(namespace_cluster, monkeypatch, thread_count):
    cluster = namespace_cluster
    start_with_write_limit(cluster, monkeypatch, 0.4, thread_count)
    cluster.signal_nodes(signal.SIGTERM, *cluster.servers)
    for name in cluster.servers:
        wait_until(lambda name=name: count_listed_snapshots(cluster.get_data_directory(name)) == 2)
    cluster.kill_nodes(*cluster.servers)
    cluster.resume_nodes(*cluster.managers)
    cluster.start_nodes(*cluster.servers)
    check_rows(cluster)


def test_sigkill_after_a_third_of_staggered_saves_loses_no_push(namespace_cluster, monkeypatch):
    cluster = namespace_cluster
    start_with_write_limit(cluster, monkeypatch, 0.37, range_count=24)
    cluster.resume_nodes(*cluster.managers)
    cluster.signal_nodes(signal.SIGTERM, cluster.servers[0])
    cluster.wait_for_status(lambda status: {len(entry["members"]) for entry in status["ranges"]} == {2})
    assign_rows(cluster, IDS[:40], 2)  # Only the logs of the pair have these values for most ranges.
    cluster.signal_nodes(signal.SIGTERM, *cluster.servers[1:])
    for name in cluster.servers:
        wait_until(lambda name=name: count_listed_snapshots(cluster.get_data_directory(name)) >= 8)
    cluster.kill_nodes(*cluster.servers)
    cluster.start_nodes(*cluster.servers)
    check_rows(cluster, IDS[:40], 2)
    check_rows(cluster, IDS[40:])


def test_drain_moves_no_replica_to_a_full_disk(namespace_cluster):
    cluster = namespace_cluster
    configure_disks(cluster, 160, server_count=4)
    start_and_assign_rows(cluster)
    wait_for_reserve_files(cluster, MODEL_BYTES * 3 // 4)
    leaving_name, *other_names = cluster.servers
    for name in other_names:
        fill_disk(cluster, name)
    with chainps.connect(cluster.file) as client, pytest.raises(chainps.ResourceExhaustedError):
        for first_id in range(len(IDS), 3 * len(IDS), 100):  # Once that fails, a server has measured its disk.
            client.get_table("item").assign(first_id + np.arange(100), np.ones((100, DIM), np.float32))
            time.sleep(0.02)
    cluster.signal_nodes(signal.SIGTERM, leaving_name)
    wait_until(lambda: any("abandoned the copy" in cluster.read_log(name) for name in other_names))
    stop_servers(cluster, signal.SIGINT, [leaving_name])
    with cluster.hosts[leaving_name].enter_namespaces():
        assert count_listed_snapshots(cluster.get_data_directory(leaving_name)) > 0


def crash_pair_during_its_snapshots(cluster, file_count):
    cluster.kill_nodes(cluster.servers[0])
    cluster.resume_nodes(*cluster.managers)
    wait_for_snapshot_files(cluster, cluster.servers[1:], file_count)
    cluster.kill_nodes(*cluster.servers[1:])


def test_members_of_a_pair_begin_with_the_snapshots_of_different_ranges(namespace_cluster, monkeypatch):
    cluster = namespace_cluster
    start_with_write_limit(cluster, monkeypatch, 0.75)
    crash_pair_during_its_snapshots(cluster, file_count=6)
    cluster.start_nodes(*cluster.servers)
    cluster.wait_for_status(lambda status: status["healthy"])
    check_rows(cluster)


@pytest.mark.xfail(reason="the earlier pushes were only in three memories", raises=chainps.DataLossError)
def test_pair_that_crashes_before_its_first_snapshots_loses_no_push(namespace_cluster, monkeypatch):
    cluster = namespace_cluster
    start_with_write_limit(cluster, monkeypatch, 0.05)
    crash_pair_during_its_snapshots(cluster, file_count=1)
    restart_and_check_rows(cluster)


def start_with_background_save(cluster, monkeypatch, grace_period_s=1, sync_delay_ms=30):
    """Each server heads 70 MB, of which under 20 MB fit in the grace period at 2 MiB per sync, shared among three.

    Returns the ids, and the path of a file after whose creation each server can write only 20 MB.
    """
    ids = np.arange(204_000)
    configure_nodes(cluster, "--checkpoint-interval=0", servers=3, ranges=12, thread_count=2, memory_limit="2GB")
    add_server_arguments(cluster, f"--grace-period={grace_period_s}")
    cluster.start_nodes(*cluster.managers)
    flag_path = cluster.directory / "write-limit"
    with monkeypatch.context() as patch:
        set_disk_delays(patch, sync_delay_ms)
        patch.setenv("CHAINPS_WRITE_LIMIT_BYTES", "20000000")
        patch.setenv("CHAINPS_WRITE_LIMIT_FLAG", str(flag_path))
        cluster.start_nodes(*cluster.servers)
    cluster.wait_until_ready()
    with chainps.connect(cluster.file) as client:
        client.create_table("item", DIM)
    assign_rows(cluster, ids)
    for name in cluster.servers:
        wait_until(lambda name=name: "has caught up" in cluster.read_log(name).rpartition("the background save")[2])
    return ids, flag_path


@pytest.mark.parametrize(
    ("is_staggered", "grace_period_s", "sync_delay_ms"), [(False, 1, 30), (True, 1, 30), (False, 3, 90)]
)
def test_sigkill_before_one_copy_is_written_loses_no_push(
    namespace_cluster, monkeypatch, is_staggered, grace_period_s, sync_delay_ms
):
    cluster = namespace_cluster
    ids, flag_path = start_with_background_save(cluster, monkeypatch, grace_period_s, sync_delay_ms)
    assign_rows(cluster, ids[:40], 2)
    flag_path.touch()
    if is_staggered:  # The synced epochs of the other two must continue their snapshots.
        cluster.signal_nodes(signal.SIGTERM, cluster.servers[0])
        cluster.wait_for_status(lambda status: {len(entry["members"]) for entry in status["ranges"]} == {2})
    cluster.signal_nodes(signal.SIGTERM, *cluster.servers[is_staggered:])
    for name in cluster.servers:
        wait_until(lambda name=name: count_listed_snapshots(cluster.get_data_directory(name)) >= 4)
    cluster.kill_nodes(*cluster.servers)
    cluster.start_nodes(*cluster.servers)
    check_rows(cluster, ids[:40], 2)
    check_rows(cluster, ids[40::20])


def add_server_with_blocked_disk(cluster, monkeypatch):
    """Returns the name of a new server that heads ranges, and whose background save of them never ends."""
    name = cluster.add_server("--grace-period=1", memory_limit="2GB")
    with monkeypatch.context() as patch:
        set_disk_delays(patch, sync_delay_ms=500)
        patch.setenv("CHAINPS_WRITE_LIMIT_BYTES", "8000000")
        cluster.start_nodes(name)
    return name


def test_status_reports_a_background_save_that_is_behind(namespace_cluster, monkeypatch):
    cluster = namespace_cluster
    start_with_background_save(cluster, monkeypatch)
    cluster.wait_for_status(lambda status: status["healthy"])
    name = add_server_with_blocked_disk(cluster, monkeypatch)
    status = cluster.wait_for_status(
        lambda status: any(server["late_save_bytes"] for server in status["servers"] if server["name"] == name)
    )
    assert not status["healthy"]
    wait_until(lambda: f"{name} could not save within its grace period" in cluster.run_command("status").stdout)


@pytest.mark.large
@pytest.mark.xfail(strict=True, reason="the previous first writer discards its snapshot", raises=chainps.DataLossError)
def test_sigkill_before_the_background_save_of_a_new_server_loses_no_push(namespace_cluster, monkeypatch):
    cluster = namespace_cluster
    ids, flag_path = start_with_background_save(cluster, monkeypatch)
    old_names = list(cluster.servers)
    add_server_with_blocked_disk(cluster, monkeypatch)

    def has_only_first_copies(name, status):
        (server_id,) = (server["id"] for server in status["servers"] if server["name"] == name)
        head_count = sum(entry["members"][0] == server_id for entry in status["ranges"])
        return 0 < len(list(cluster.get_data_directory(name).glob("*.snapshot"))) <= head_count

    def is_resized(status):
        has_new_head = len({entry["members"][0] for entry in status["ranges"]}) == 4
        return status["settled"] and has_new_head and all(has_only_first_copies(name, status) for name in old_names)

    cluster.wait_for_status(is_resized)
    cluster.pause_nodes(*cluster.managers)
    flag_path.touch()
    cluster.signal_nodes(signal.SIGTERM, *cluster.servers)
    for name in old_names:
        wait_until(lambda name=name: count_listed_snapshots(cluster.get_data_directory(name)) > 0)
    cluster.kill_nodes(*cluster.servers)
    cluster.resume_nodes(*cluster.managers)
    cluster.start_nodes(*cluster.servers)
    check_rows(cluster, ids[::20])


def test_full_disk_suspends_a_background_save_instead_of_the_pushes(namespace_cluster, monkeypatch):
    cluster = namespace_cluster
    configure_disks(cluster, 300, "--checkpoint-interval=0", server_count=3)
    add_server_arguments(cluster, "--grace-period=1")
    cluster.start_nodes(*cluster.managers)
    with monkeypatch.context() as patch:
        set_disk_delays(patch, sync_delay_ms=250)
        cluster.start_nodes(*cluster.servers)
    cluster.wait_until_ready()
    with chainps.connect(cluster.file) as client:
        client.create_table("item", DIM)
    assign_rows(cluster)
    name = cluster.servers[0]
    wait_until(lambda: "has caught up" in cluster.read_log(name).rpartition("the background save")[2])
    fill_disk(cluster, name)
    assign_rows(cluster, value=2)
    cluster.wait_for_status(
        lambda status: any(server["late_save_bytes"] for server in status["servers"] if server["name"] == name)
    )
    check_rows(cluster, value=2)


@pytest.mark.xfail(strict=True, reason="the range was only in three memories", raises=chainps.DataLossError)
def test_sigkill_during_a_drain_that_expects_more_time_loses_no_push(namespace_cluster):
    """A machine that shuts down may give its servers less than their --grace-period."""
    cluster = namespace_cluster
    configure_nodes(cluster, "--checkpoint-interval=0", servers=6, thread_count=1)
    add_server_arguments(cluster, "--grace-period=300")
    start_and_assign_rows(cluster)
    status = wait_until_settled(cluster)
    names = [server["name"] for server in status["servers"] if server["id"] in status["ranges"][0]["members"]]
    for name in names:
        cluster.network.limit_rate(name, 2)
    cluster.signal_nodes(signal.SIGTERM, *names)
    for name in names:
        wait_until(lambda name=name: "draining before the exit" in cluster.read_log(name))
    cluster.kill_nodes(*names)
    restart_and_check_rows(cluster, names)


def test_another_program_cannot_take_the_space_of_the_save(namespace_cluster):
    cluster = namespace_cluster
    configure_disks(cluster, 120, server_count=3)
    start_and_assign_rows(cluster)
    wait_for_reserve_files(cluster, MODEL_BYTES)
    for name in cluster.servers:
        fill_disk(cluster, name)
    assign_rows(cluster, value=2)
    cluster.pause_nodes(*cluster.managers)  # The last two servers would otherwise begin to sync.
    stop_servers(cluster, signal.SIGINT, cluster.servers)
    cluster.resume_nodes(*cluster.managers)
    for name in cluster.servers:
        cluster.hosts[name].run_command("rm", cluster.get_data_directory(name) / "filler")
    cluster.start_nodes(*cluster.servers)
    check_rows(cluster, value=2)


def test_another_program_cannot_take_the_space_of_a_running_save(namespace_cluster, monkeypatch):
    cluster = namespace_cluster
    configure_disks(cluster, 120, "--checkpoint-interval=0", server_count=3)
    cluster.start_nodes(*cluster.managers)
    with monkeypatch.context() as patch:
        set_disk_delays(patch, sync_delay_ms=100)
        cluster.start_nodes(*cluster.servers)
    cluster.wait_until_ready()
    with chainps.connect(cluster.file) as client:
        client.create_table("item", DIM)
    assign_rows(cluster)
    wait_for_reserve_files(cluster, MODEL_BYTES * 1.04)  # With the margin for the step that the other program may get.
    cluster.pause_nodes(*cluster.managers)  # The last two servers would otherwise begin to sync.
    for name in cluster.servers:
        cluster.signal_nodes(signal.SIGINT, name)
        with cluster.hosts[name].enter_namespaces():
            wait_for_snapshot_files(cluster, [name], 1)
        cluster.pause_nodes(name)
        fill_disk(cluster, name)
    cluster.resume_nodes(*cluster.servers)
    for name in cluster.servers:
        with cluster.hosts[name].enter_namespaces():
            wait_until(lambda name=name: count_listed_snapshots(cluster.get_data_directory(name)) >= 4)
    cluster.kill_nodes(*cluster.servers)
    cluster.resume_nodes(*cluster.managers)
    for name in cluster.servers:
        cluster.hosts[name].run_command("rm", cluster.get_data_directory(name) / "filler")
    cluster.start_nodes(*cluster.servers)
    check_rows(cluster)


def test_model_grows_only_into_the_space_that_other_files_leave(namespace_cluster):
    cluster = namespace_cluster
    configure_disks(cluster, 120, server_count=3)
    start_and_create_table(cluster)
    for name in cluster.servers:
        fill_disk(cluster, name, "count=90")
    # A server measures the free space whenever it enlarges its reserve.
    for row_count in (1000, 2000):
        assign_rows(cluster, IDS[:row_count])
        wait_for_reserve_files(cluster, row_count * DIM * 4)
    ids = fill_to_limit(cluster)
    assert 15 << 20 < len(ids) * DIM * 4 < 30 << 20
    stop_servers(cluster, signal.SIGINT, cluster.servers, timeout_s=TIMEOUT_S)
    for name in cluster.servers:
        cluster.hosts[name].run_command("rm", cluster.get_data_directory(name) / "filler")
    cluster.start_nodes(*cluster.servers)
    check_rows(cluster, ids)


def test_repair_uses_a_full_disk_and_status_reports_the_missing_space(namespace_cluster):
    cluster = namespace_cluster
    configure_disks(cluster, 120, server_count=4)
    start_and_assign_rows(cluster)
    crashed_name, full_name = cluster.servers[:2]
    fill_disk(cluster, full_name)
    cluster.kill_nodes(crashed_name)

    def list_short_servers(status):
        return [server["name"] for server in status["servers"] if server["missing_save_bytes"]]

    status = cluster.wait_for_status(
        lambda status: list_short_servers(status) and {len(entry["members"]) for entry in status["ranges"]} == {3}
    )
    assert (list_short_servers(status), status["healthy"]) == ([full_name], False)
    wait_until(lambda: f"{full_name} could not save its replicas" in cluster.run_command("status").stdout)
    cluster.hosts[full_name].run_command("rm", cluster.get_data_directory(full_name) / "filler")
    cluster.wait_for_status(lambda status: status["healthy"])
    check_rows(cluster)


def test_save_that_does_not_fit_lists_its_finished_snapshots(namespace_cluster):
    cluster = namespace_cluster
    configure_disks(cluster, 120, server_count=4)
    start_and_assign_rows(cluster)
    wait_for_reserve_files(cluster, MODEL_BYTES * 3 // 4)
    crashed_name, full_name = cluster.servers[:2]
    fill_disk(cluster, full_name)
    cluster.kill_nodes(crashed_name)
    cluster.wait_for_status(
        lambda status: (
            any(server["missing_save_bytes"] for server in status["servers"])
            and {len(entry["members"]) for entry in status["ranges"]} == {3}
        )
    )
    cluster.pause_nodes(*cluster.managers)  # It would exit without saving once the others hold every range.
    cluster.signal_nodes(signal.SIGINT, full_name)
    with cluster.hosts[full_name].enter_namespaces():
        wait_until(lambda: count_listed_snapshots(cluster.get_data_directory(full_name)) >= 2)

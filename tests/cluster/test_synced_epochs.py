"""With memory durability, a server that may be alive or that has stopped is not one of a range's two failures."""

import shutil
import signal

import numpy as np
import pytest
from counting_workers import check_counts, run_workers, wait_for_steps
from harness import get_error, list_servers, run_chainps, wait_until

import chainps


@pytest.mark.sanitized
def test_pause_and_two_crashes_lose_no_push(cluster):
    cluster.start(ranges=3)
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
        cluster.control_nodes("pause", "server-2")
        wait_for_steps(steps)
        cluster.control_nodes("kill", "server-0", "server-1")
    cluster.control_nodes("resume", "server-2")
    cluster.control_nodes("restart", "server-0", "server-1")
    assert (check_counts(cluster) >= steps).all()


def test_up_waits_for_the_synced_files_of_ranges_that_were_reported_lost(cluster):
    cluster.start(ranges=12)
    cluster.control_nodes("kill", "server-1")
    ids = np.arange(40_000)  # Their files take longer to read than 'up' takes to see the returned servers.
    with chainps.connect(cluster.file) as client:
        client.create_table("item", 256).assign(ids, np.ones((len(ids), 256), np.float32))
    cluster.wait_for_pair_snapshots()
    cluster.control_nodes("kill", "server-0", "server-2")
    cluster.wait_for_status(lambda status: all(entry["lost"] for entry in status["ranges"]))
    run_chainps("down", "--data-dir", cluster.data_directory, expect_success=False)
    cluster.start()
    with chainps.connect(cluster.file) as client:
        assert (client.get_table("item").pull(ids) == 1).all()


def stop_two_servers_and_kill_the_third(cluster):
    cluster.start()
    for name in cluster.servers[:2]:  # The second push is in a synced epoch, which the first server misses.
        with chainps.connect(cluster.file) as client:
            table = client.create_table("item", 4, chainps.SGD(lr=1), chainps.Zeros())
            table.push(np.arange(100), np.ones((100, 4), np.float32))
        cluster.signal_nodes(signal.SIGINT, name)
        cluster.processes[name].wait(30)
    cluster.kill_nodes(cluster.servers[2])


@pytest.mark.parametrize("empty_index", [0, 1])
def test_two_directories_suffice_after_two_stops_and_a_crash(namespace_cluster, empty_index):
    cluster = namespace_cluster
    stop_two_servers_and_kill_the_third(cluster)
    shutil.rmtree(cluster.get_data_directory(cluster.servers[empty_index]))
    cluster.start_nodes(*cluster.servers)
    with chainps.connect(cluster.file, timeout=15) as client:
        assert (client.get_table("item").pull(np.arange(100)) == -2).all()


def empty_stopped_server_after_manager_restarts(cluster, is_third_directory_old=False):
    stop_two_servers_and_kill_the_third(cluster)
    if is_third_directory_old:  # It is as before the synced epoch.
        for path in cluster.get_data_directory(cluster.servers[2]).iterdir():
            if path.suffix in (".snapshot", ".joiner-log"):
                path.unlink()
    cluster.wait_for_status(lambda status: list_servers(status, "crashed"))
    for name in cluster.managers:  # Only the map then tells whether the third directory is old.
        vote_count = cluster.read_log(name).count("has caught up and votes")
        cluster.restart_nodes(name)
        wait_until(lambda name=name, count=vote_count: cluster.read_log(name).count("has caught up and votes") > count)
    shutil.rmtree(cluster.get_data_directory(cluster.servers[1]))
    cluster.start_nodes(*cluster.servers)


def test_restarted_managers_refuse_an_old_directory_beside_a_stopped_server_that_returns_empty(namespace_cluster):
    empty_stopped_server_after_manager_restarts(namespace_cluster, is_third_directory_old=True)
    with pytest.raises((chainps.TimeoutError, chainps.DataLossError)):
        chainps.connect(namespace_cluster.file, timeout=8)


def test_two_directories_suffice_after_the_managers_have_restarted(namespace_cluster):
    empty_stopped_server_after_manager_restarts(namespace_cluster)
    with chainps.connect(namespace_cluster.file) as client:
        assert (client.get_table("item").pull(np.arange(100)) == -2).all()


def test_rebuild_waits_for_a_stopped_server_whose_address_another_has_taken(namespace_cluster):
    cluster = namespace_cluster
    stop_two_servers_and_kill_the_third(cluster)
    name = cluster.servers[1]
    command = cluster.node_commands[name]
    cluster.node_commands[name] = ["--name=other" if word == f"--name={name}" else word for word in command]
    cluster.start_nodes(*cluster.servers)
    with pytest.raises(chainps.TimeoutError):
        chainps.connect(cluster.file, timeout=6)
    cluster.node_commands[name] = command
    cluster.restart_nodes(name)
    with chainps.connect(cluster.file) as client:
        assert (client.get_table("item").pull(np.arange(100)) == -2).all()


def test_second_server_on_a_data_directory_is_refused(cluster):
    cluster.start(ranges=3)
    directory = cluster.data_directory / "servers" / "server-0"
    arguments = ["--cluster", cluster.file, "--listen", "127.0.0.1:0", "--data-dir", directory]
    assert "no other server may use" in get_error("server", *arguments)
    assert len(list_servers(cluster.get_status(), "serving")) == 3


def test_one_crash_stalls_nothing_with_as_many_ranges_as_descriptors(namespace_cluster):
    cluster = namespace_cluster
    cluster.configure_nodes(ranges=256, thread_count=1)
    for name in cluster.servers:
        cluster.node_commands[name] = ["prlimit", "--nofile=256", *cluster.node_commands[name]]
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    with chainps.connect(cluster.file, timeout=10) as client:
        table = client.create_table("item", 1)
        table.assign(np.arange(10_000), np.ones((10_000, 1), np.float32))
        cluster.kill_nodes(cluster.servers[0])
        table.assign(np.arange(10_000), np.ones((10_000, 1), np.float32))


def test_concurrent_syncs_of_many_ranges_do_not_exhaust_the_descriptors(namespace_cluster):
    cluster = namespace_cluster
    cluster.configure_nodes("--durability", "disk", ranges=200, thread_count=4)
    for name in cluster.servers:
        cluster.node_commands[name] = ["prlimit", "--nofile=200", *cluster.node_commands[name]]
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 1)
        for _ in range(10):
            table.assign(np.arange(10_000), np.ones((10_000, 1), np.float32))
    assert not any("Too many open files" in cluster.read_log(name) for name in cluster.servers)

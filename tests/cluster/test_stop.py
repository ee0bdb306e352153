"""Orderly stops: a server that is asked to stop hands its replicas over or saves them."""

import os
import resource
import shutil
import signal
import subprocess
import time
import urllib.error

import pytest
from counting_workers import check_counts, run_workers, wait_for_steps
from harness import TIMEOUT_S, fetch_page, get_error, list_pids, list_servers, wait_until

import chainps

METRICS_PORT = 7111


def wait_for_exits(cluster, *names):
    assert [cluster.processes[name].wait(TIMEOUT_S) for name in names] == [0] * len(names)


def limit_file_size(cluster, name, byte_count=20_000):
    """The default leaves room for the server's log."""
    resource.prlimit(cluster.processes[name].pid, resource.RLIMIT_FSIZE, (byte_count, resource.RLIM_INFINITY))


def block_drain_request(cluster, name):
    # The drain request needs a new connection, whereas the heartbeats and maps keep theirs.
    rules = (
        "table inet drain { chain output { type filter hook output priority 0; tcp dport 7100 tcp flags syn drop; }; }"
    )
    cluster.hosts[name].run_command("nft", rules)


def is_ready(name):
    try:
        return fetch_page(f"{name}:{METRICS_PORT}", "/ready") == "ready\n"
    except urllib.error.URLError:
        return False


@pytest.mark.parametrize(
    ("stop_signal", "stops_managers"), [(signal.SIGTERM, False), (signal.SIGHUP, True), (signal.SIGINT, False)]
)
def test_signal_to_every_server_under_load_loses_no_push(namespace_cluster, stop_signal, stops_managers):
    cluster = namespace_cluster
    cluster.start(servers=4)
    names = cluster.servers + (cluster.managers if stops_managers else [])
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
        cluster.signal_nodes(stop_signal, *names)
        wait_for_exits(cluster, *names)
        cluster.start_nodes(*names)
        wait_for_steps(steps)
    assert (check_counts(cluster) >= steps).all()


def test_server_gives_up_an_impossible_drain_before_a_manager_answers(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(servers=5)
    stopping, *crashed = cluster.servers[:3]
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
    block_drain_request(cluster, stopping)
    cluster.signal_nodes(signal.SIGTERM, stopping)
    wait_until(lambda: "draining before the exit" in cluster.read_log(stopping))
    cluster.kill_nodes(*crashed)
    wait_for_exits(cluster, stopping)
    log = cluster.read_log(stopping).partition("draining before the exit")[2].partition("saving the remaining")[0]
    assert "too few servers remain for a drain" in log or "this server is a joiner" not in log
    cluster.hosts[stopping].run_command("nft", "delete table inet drain")
    cluster.start_nodes(stopping, *crashed)
    assert (check_counts(cluster) >= steps).all()


def test_new_range_does_not_end_a_drain_that_has_enough_targets(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(servers=6)
    crashed, stopping = cluster.servers[:2]  # A repair goes to the next servers of the ring.
    block_drain_request(cluster, stopping)
    signal_time = time.monotonic()
    cluster.signal_nodes(signal.SIGTERM, stopping)
    wait_until(lambda: "draining before the exit" in cluster.read_log(stopping))
    cluster.kill_nodes(crashed)
    cluster.wait_for_status(lambda status: stopping not in list_servers(status, "serving"))
    assert time.monotonic() - signal_time >= 2  # Only the timeout of its request may end the drain.
    assert cluster.processes[stopping].wait(60) == 0


def test_scale_down_to_three_servers_survives_a_pause_of_one(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(servers=6)
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
    stopping = cluster.get_chain()
    paused = next(name for name in cluster.servers if name not in stopping)
    cluster.signal_nodes(signal.SIGTERM, *stopping)
    time.sleep(0.3)
    cluster.pause_nodes(paused)
    time.sleep(1)
    cluster.resume_nodes(paused)
    assert [cluster.processes[name].wait(30) for name in stopping] == [0] * 3
    chainps.connect(cluster.file, timeout=5).close()
    assert (check_counts(cluster) >= steps).all()


def test_stop_command_saves_the_model_and_ends_every_server(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(spares=1)
    names = cluster.servers + cluster.spares
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
        cluster.run_command("stop")
    wait_for_exits(cluster, *names)
    status = cluster.wait_for_status(lambda status: list_servers(status, "stopped") == names)
    assert not any(entry["lost"] for entry in status["ranges"])
    cluster.start_nodes(*names)
    assert (check_counts(cluster) >= steps).all()
    wait_until(lambda: not any(list(cluster.get_data_directory(name).glob("*.snapshot")) for name in names))


def test_rolling_update_that_waits_for_readiness_finds_three_replicas(namespace_cluster):
    cluster = namespace_cluster
    cluster.configure_nodes()
    for name in cluster.servers:
        cluster.node_commands[name].append(f"--metrics-port={METRICS_PORT}")
    cluster.start_nodes(*cluster.servers)
    wait_until(lambda: "listens on" in cluster.read_log("server-0"))
    assert not is_ready("server-0")
    cluster.start_nodes(*cluster.managers)
    cluster.wait_until_ready()
    with run_workers(cluster) as steps:
        for name in cluster.servers:
            wait_for_steps(steps)
            cluster.signal_nodes(signal.SIGTERM, name)
            wait_for_exits(cluster, name)
            cluster.start_nodes(name)
            wait_until(lambda name=name: is_ready(name))
        cluster.kill_nodes(*cluster.servers[:-1])
    assert (check_counts(cluster) >= steps).all()


def test_only_a_server_with_the_last_copy_waits_for_a_full_disk(namespace_cluster):
    cluster = namespace_cluster
    cluster.start()
    first, second, last = cluster.servers
    limit_file_size(cluster, first)
    cluster.run_bench(duration_s=0.1)
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
    cluster.signal_nodes(signal.SIGTERM, first)
    wait_for_exits(cluster, first)
    limit_file_size(cluster, last)
    cluster.kill_nodes(second)
    shutil.rmtree(cluster.get_data_directory(second))  # Only the save of `last` may bring the pushes back.
    assert "File too large" in get_error("stop", "--cluster", cluster.file)
    cluster.signal_nodes(signal.SIGTERM, last)
    wait_until(lambda: "last copy" in cluster.read_log(last))
    limit_file_size(cluster, last, resource.RLIM_INFINITY)
    wait_for_exits(cluster, last)
    cluster.start_nodes(*cluster.servers)
    assert (check_counts(cluster) >= steps).all()


def test_stop_on_a_full_disk_and_two_crashes_lose_no_push(namespace_cluster):
    cluster = namespace_cluster
    cluster.start()
    stopped, *crashed = cluster.servers
    for name in cluster.servers:  # The other two cannot write the snapshots that would supersede the stopped replica.
        limit_file_size(cluster, name)
    cluster.run_bench(duration_s=0.1)
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
    cluster.signal_nodes(signal.SIGINT, stopped)
    cluster.wait_for_status(lambda status: all(len(entry["members"]) == 2 for entry in status["ranges"]))
    with pytest.raises(subprocess.TimeoutExpired):
        cluster.processes[stopped].wait(2)
    cluster.kill_nodes(*crashed)
    limit_file_size(cluster, stopped, resource.RLIM_INFINITY)
    wait_for_exits(cluster, stopped)
    cluster.start_nodes(*cluster.servers)
    assert (check_counts(cluster) >= steps).all()


def test_server_refuses_a_data_directory_that_it_cannot_create(cluster):
    cluster.start()
    arguments = ["--cluster", cluster.file, "--listen", "127.0.0.1:0", "--data-dir", cluster.file / "data"]
    assert "--data-dir" in get_error("server", *arguments)


def test_sigterm_to_every_process_of_a_local_cluster_loses_no_push(cluster):
    cluster.start()
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
        for pid in list_pids(cluster.data_directory):
            os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not list_pids(cluster.data_directory))
    cluster.start()
    assert (check_counts(cluster) >= steps).all()


def test_server_that_inherits_an_ignored_sigint_exits_if_it_gets_one_during_its_start(start_process, tmp_path):
    """A shell starts its background jobs so."""
    os.mkfifo(cluster_file := tmp_path / "cluster.toml")
    server = start_process("sh", "-c", 'trap "" INT; exec "$@"', "sh", "chainps", "server", "--cluster", cluster_file)
    with cluster_file.open("w"):  # This returns once the server reads the file.
        server.send_signal(signal.SIGINT)
        assert server.wait(TIMEOUT_S) == -signal.SIGINT

"""Servers crash or stop one after another, so the managers react between the faults."""

import signal
import subprocess
import time

import numpy as np
import pytest
from counting_workers import check_counts, run_workers, wait_for_steps
from harness import TIMEOUT_S, list_servers, wait_until

import chainps

GAPS_S = [0, 0.005, 0.05]


def kill_in_turn(cluster, names, gap_s):
    for name in names:
        cluster.processes[name].kill()
        time.sleep(gap_s)
    for name in names:
        cluster.processes[name].wait(TIMEOUT_S)


@pytest.mark.parametrize("gap_s", GAPS_S)
def test_two_crashes_in_turn_lose_no_push(namespace_cluster, gap_s):
    cluster = namespace_cluster
    cluster.start(servers=5, ranges=5, thread_count=1)
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
        cluster.wait_for_status(lambda status: status["healthy"])
        kill_in_turn(cluster, cluster.get_chain()[:2], gap_s)
        wait_for_steps(steps)
    assert (check_counts(cluster) >= steps).all()


@pytest.mark.parametrize("gap_s", GAPS_S)
def test_three_crashes_in_turn_keep_every_push_or_report_the_loss(namespace_cluster, gap_s):
    """The last two crashes may come before the snapshots of their pair."""
    cluster = namespace_cluster
    cluster.start(ranges=1, thread_count=1)
    ids = np.arange(20_000)
    with chainps.connect(cluster.file) as client:
        client.create_table("item", 64, chainps.SGD(lr=1), chainps.Zeros()).push(ids, np.ones((len(ids), 64)))
        kill_in_turn(cluster, cluster.servers[:1], gap_s)
        client.get_table("item").push(ids[:1], np.ones((1, 64)))
    kill_in_turn(cluster, cluster.servers[1:], gap_s)
    old_pids = {cluster.processes[name].pid for name in cluster.servers}
    cluster.start_nodes(*cluster.servers)

    def has_outcome(status):
        has_restarted = all(
            server["pid"] not in old_pids or server["state"] != "serving" for server in status["servers"]
        )
        return has_restarted and (status["healthy"] or status["ranges"][0]["lost"])

    cluster.wait_for_status(has_outcome)
    try:
        with chainps.connect(cluster.file, timeout=TIMEOUT_S) as client:
            rows = client.get_table("item").pull(ids)
    except chainps.DataLossError:
        return
    assert (rows[0] == -2).all() and (rows[1:] == -1).all()


@pytest.mark.parametrize("absent_indexes", [(0, 1), (2, 3)], ids=["first", "last"])
def test_removal_after_staggered_stops_keeps_every_push_or_is_refused(namespace_cluster, absent_indexes):
    """The servers that stop last have pushes that the others lack."""
    cluster = namespace_cluster
    cluster.start(servers=4, ranges=4, thread_count=1)
    with run_workers(cluster) as steps:
        for names in (cluster.servers[:1], cluster.servers[1:2], cluster.servers[2:]):
            wait_for_steps(steps)
            cluster.signal_nodes(signal.SIGINT, *names)
            assert [cluster.processes[name].wait(TIMEOUT_S) for name in names] == [0] * len(names)
    absent_names = [cluster.servers[index] for index in absent_indexes]
    present_names = sorted(set(cluster.servers) - set(absent_names))
    cluster.wait_for_status(lambda status: list_servers(status, "stopped") == cluster.servers)
    cluster.start_nodes(*present_names)
    cluster.wait_for_status(lambda status: list_servers(status, "serving") + list_servers(status, "spare"))

    def remove_absent_servers():
        command = ["chainps", "remove", "--cluster", cluster.file, *absent_names]
        return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)

    if absent_indexes == (0, 1):
        wait_until(remove_absent_servers, lambda result: result.returncode == 0)
    else:
        result = remove_absent_servers()
        assert result.returncode == 1 and "--accept-data-loss" in result.stderr
        cluster.start_nodes(*absent_names)
    assert (check_counts(cluster) >= steps).all()

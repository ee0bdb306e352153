"""Regressions and open bugs that belong to no other file. docs/known-issues.md lists the open ones."""

import os
import signal
import sys
import time

import numpy as np
import pytest
from harness import TIMEOUT_S, list_servers

import chainps

DIM = 256


def assign_rows(table, row_count):
    table.assign(np.arange(row_count), np.ones((row_count, table.dim), np.float32))


def check_memory_after_partial_start(cluster, started_servers):
    cluster.start(servers=6, ranges=6, thread_count=1, memory_limit="64MiB")
    with chainps.connect(cluster.file) as client:
        assign_rows(client.create_table("item", DIM), 105_000)  # 83% of the limits.
    cluster.run_command("stop")
    for name in cluster.servers:
        cluster.processes[name].wait()
    cluster.start_nodes(*cluster.servers[started_servers])
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        assert all((server["allocated_bytes"] or 0) <= 64 << 20 for server in cluster.get_status()["servers"])


def test_servers_that_start_far_apart_stay_within_their_memory(namespace_cluster):
    check_memory_after_partial_start(namespace_cluster, slice(3))


def test_servers_that_have_every_range_stay_within_their_memory_until_the_others_start(namespace_cluster):
    cluster = namespace_cluster
    check_memory_after_partial_start(cluster, slice(0, None, 3))
    assert "start or remove the stopped ones" in str(cluster.get_status())
    cluster.start_nodes(*(name for name in cluster.servers if name not in cluster.servers[::3]))
    cluster.wait_for_status(lambda status: status["healthy"])


def test_table_creation_is_prompt_while_a_server_is_cut_from_the_managers(namespace_cluster):
    """Catalog.ACreationIsPromptWhileServersAreCutFromManagers bounds the time."""
    cluster = namespace_cluster
    cluster.start()
    with chainps.connect(cluster.file) as client:
        cluster.network.cut_links(cluster.get_chain()[:1], cluster.managers)
        assign_rows(table := client.create_table("item", DIM), 100)
        assert (table.pull(np.arange(100)) == 1).all()


PAUSING_WORKER = """
import os, signal, sys, threading
import chainps

client = chainps.connect(sys.argv[1], "writer")
table = client.create_table("item", 1)
table.push(range(1000), [[1]] * 1000)
threading.Timer(1, os.kill, (os.getpid(), signal.SIGSTOP)).start()
while True:
    table.push_async(range(1000), [[1]] * 1000)
"""


def test_paused_worker_behind_a_gateway_does_not_delay_sync(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(ranges=1)  # The head of any other range would probe the worker.
    host = cluster.network.add_host("worker")
    cluster.network.cut_links(["worker"], cluster.get_chain()[:1])
    with chainps.connect(cluster.file, "reader") as client:
        worker = host.start_process(sys.executable, "-c", PAUSING_WORKER, cluster.file, log_name="worker")
        assert os.WSTOPSIG(os.waitpid(worker.pid, os.WUNTRACED)[1]) == signal.SIGSTOP
        client.sync(timeout=2)


def test_connect_is_prompt_while_a_disk_server_is_cut_from_the_managers(namespace_cluster):
    """Catalog.AConnectDoesNotWaitForADiskServerThatIsCutFromTheManagersOnly bounds the time."""
    cluster = namespace_cluster
    cluster.start("--durability", "disk")
    with chainps.connect(cluster.file, "writer") as client:
        assign_rows(client.create_table("item", DIM), 100)
    cluster.network.cut_links(cluster.get_chain()[:1], cluster.managers)
    with chainps.connect(cluster.file, "writer") as client:
        assert client.last_step == 1


def test_paused_server_with_two_large_ranges_rejoins_them(namespace_cluster):
    cluster = namespace_cluster
    cluster.start("--durability", "disk", ranges=2, memory_limit="110MB")
    gradients = np.ones((10_000, 64), np.float32)
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 64, chainps.SGD(lr=1))
        for first_id in range(0, 320_000, len(gradients)):
            table.push(first_id + np.arange(len(gradients)), gradients)
        cluster.pause_nodes("server-2")
        for _ in range(60):  # More than the members retain for a catch-up.
            table.push(np.arange(len(gradients)), gradients)
    cluster.resume_nodes("server-2")
    cluster.wait_for_status(lambda status: status["healthy"])


def test_status_names_the_stopped_members_of_a_range(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(servers=6, ranges=6, thread_count=1)
    with chainps.connect(cluster.file) as client:
        assign_rows(client.create_table("item", DIM), 100)
    names = cluster.get_chain()
    others = set(cluster.servers) - set(names)
    cluster.pause_nodes(*others)  # They could otherwise copy the range between two of the signals.
    cluster.signal_nodes(signal.SIGINT, *names)
    for name in names:
        cluster.processes[name].wait(TIMEOUT_S)
    cluster.resume_nodes(*others)
    status = cluster.wait_for_status(lambda status: list_servers(status, "stopped") == sorted(names))
    assert "start servers on the data directories of" in status["ranges"][0]["stall_reason"]
    assert all(name in status["ranges"][0]["stall_reason"] for name in names)


# Of six servers, four voters remain if a busy machine causes evictions.
@pytest.mark.parametrize(("server_count", "timeout_s"), [(6, TIMEOUT_S), pytest.param(4, 20, marks=pytest.mark.large)])
def test_server_that_crashes_together_with_all_managers_is_replaced(namespace_cluster, server_count, timeout_s):
    cluster = namespace_cluster
    cluster.start(servers=server_count, ranges=4, thread_count=1)
    with chainps.connect(cluster.file) as client:
        assign_rows(client.create_table("item", DIM), 100)
    member = cluster.get_chain()[0]
    cluster.kill_nodes(*cluster.managers)
    cluster.kill_nodes(member)
    cluster.start_nodes(*cluster.managers)
    with chainps.connect(cluster.file, timeout=timeout_s) as client:
        assert (client.get_table("item").pull(np.arange(100)) == 1).all()

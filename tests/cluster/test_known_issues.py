"""Open bugs that belong to no other file. The README lists them."""

import shutil
import signal
import time

import numpy as np
import pytest

import chainps

DIM = 256


def assign_rows(table, row_count):
    table.assign(np.arange(row_count), np.ones((row_count, table.dim), np.float32))


@pytest.mark.xfail(reason="a range takes a second participant whatever its memory", strict=False)
def test_servers_that_start_far_apart_stay_within_their_memory(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(servers=6, ranges=6, thread_count=1, memory_limit="64MiB")
    with chainps.connect(cluster.file) as client:
        assign_rows(client.create_table("item", DIM), 105_000)  # 83% of the limits.
    cluster.run_command("stop")
    for name in cluster.servers:
        cluster.processes[name].wait()
    cluster.start_nodes(*cluster.servers[:3])
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        assert all((server["allocated_bytes"] or 0) <= 64 << 20 for server in cluster.get_status()["servers"])


@pytest.mark.xfail(reason="the owner number waits for a server that the managers evict only after 5 s", strict=False)
def test_connect_is_prompt_while_a_disk_server_is_cut_from_the_managers(namespace_cluster):
    cluster = namespace_cluster
    cluster.start("--durability", "disk")
    chainps.connect(cluster.file).close()
    cluster.network.cut_links(cluster.get_chain()[:1], cluster.managers)
    chainps.connect(cluster.file, timeout=2).close()


@pytest.mark.xfail(reason="a rebuild waits for a stopped server even after it has returned empty", strict=False)
def test_two_directories_suffice_after_two_stops_and_a_crash(namespace_cluster):
    cluster = namespace_cluster
    cluster.start()
    with chainps.connect(cluster.file) as client:
        assign_rows(client.create_table("item", DIM), 100)
    cluster.signal_nodes(signal.SIGINT, *cluster.servers[:2])
    for name in cluster.servers[:2]:
        cluster.processes[name].wait(30)
    time.sleep(0.5)
    cluster.kill_nodes(cluster.servers[2])
    shutil.rmtree(cluster.get_data_directory(cluster.servers[0]))
    cluster.start_nodes(*cluster.servers)
    with chainps.connect(cluster.file, timeout=15) as client:
        assert (client.get_table("item").pull(np.arange(100)) == 1).all()

"""Training through the faults of separate machines."""

import fcntl
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from counting_workers import check_counts, run_workers, wait_for_steps
from harness import has_exited, list_servers, wait_until

import chainps

SERVER_FAULTS = {
    "restart": lambda cluster, name: cluster.restart_nodes(name),
    "pause": lambda cluster, name: cluster.pause_nodes(name),
    "power loss": lambda cluster, name: cluster.network.power_off_hosts(name),
    "dropping partition": lambda cluster, name: cluster.network.partition_hosts(name),
    "refusing partition": lambda cluster, name: cluster.network.partition_hosts(name, verdict="reset"),
}


@pytest.mark.parametrize("fault", SERVER_FAULTS)
def test_failed_head_is_replaced_without_a_lost_push(namespace_cluster, fault):
    cluster = namespace_cluster
    cluster.start(spares=1)
    head_id = cluster.wait_for_map()["ranges"][0]["members"][0]
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
        SERVER_FAULTS[fault](cluster, cluster.get_chain()[0])
        cluster.wait_for_status(lambda status: status["healthy"] and head_id not in status["ranges"][0]["members"])
        wait_for_steps(steps)
    assert (check_counts(cluster) >= steps).all()


@pytest.mark.parametrize("is_total", [False, True])
def test_partition_leaves_no_connection_waiting_for_tcp_backoff(namespace_cluster, is_total):
    cluster = namespace_cluster
    cluster.start()
    names = list(cluster.hosts) if is_total else ["client"]

    def list_backed_off_timeouts_ms():
        command = ["ss", "-Htni", "state", "established", "( dport = 7100 or dport = 7110 or sport = 7110 )"]
        text = "".join(cluster.hosts[name].run_command(*command) for name in names)
        return [float(timeout) for timeout in re.findall(r"rto:([\d.]+) backoff:", text)]

    with run_workers(cluster) as steps:
        wait_for_steps(steps)
        cluster.network.cut_links(names, cluster.hosts)
        wait_until(list_backed_off_timeouts_ms)
        while timeouts_ms := list_backed_off_timeouts_ms():
            assert max(timeouts_ms) < 2000
        cluster.network.heal_links()
        wait_for_steps(steps)
    assert (check_counts(cluster) >= steps).all()


# Forwards LISTEN_PORT to TARGET_PORT. After SIGUSR1, the existing connections stay open but forward nothing.
PROXY_SCRIPT = """
import asyncio, functools, signal, sys
forwarding_writers = set()
async def copy_stream(reader, writer):
    forwarding_writers.add(writer)
    try:
        while data := await reader.read(65536):
            if writer in forwarding_writers:
                writer.write(data)
    finally:
        writer.transport.abort()
async def forward_connection(port, reader, writer):
    target_reader, target_writer = await asyncio.open_connection("127.0.0.1", port)
    await asyncio.gather(copy_stream(reader, target_writer), copy_stream(target_reader, writer), return_exceptions=True)
async def run_proxy(listen_port, target_port):
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, forwarding_writers.clear)
    server = await asyncio.start_server(functools.partial(forward_connection, target_port), "0.0.0.0", listen_port)
    await server.serve_forever()
asyncio.run(run_proxy(*sys.argv[1:]))
"""


def test_connections_that_a_proxy_stops_forwarding_are_replaced(namespace_cluster):
    cluster = namespace_cluster
    cluster.configure_nodes()
    proxies = []
    for name, command in cluster.node_commands.items():
        is_server = name in cluster.servers
        command += ["--listen=127.0.0.1:7200", *([f"--advertise={name}:7110"] if is_server else [])]
        proxy_command = [sys.executable, "-c", PROXY_SCRIPT, 7110 if is_server else 7100, 7200]
        proxies.append(cluster.hosts[name].start_process(*proxy_command, log_name=f"proxy-{name}"))
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    with chainps.connect(cluster.file) as client, run_workers(cluster) as steps:
        wait_for_steps(steps)
        for proxy in proxies:
            proxy.send_signal(signal.SIGUSR1)
        wait_until(lambda: "the peer does not respond" in cluster.read_log("server-0"))
        wait_for_steps(steps)
        client.create_table("other", 1)
        cluster.wait_for_status(lambda status: status["healthy"])
    assert (check_counts(cluster) >= steps).all()


def test_failovers_continue_while_nobody_reads_the_logs(namespace_cluster):
    cluster = namespace_cluster
    cluster.configure_nodes(servers=5)
    read_descriptor, write_descriptor = os.pipe()
    with os.fdopen(read_descriptor), os.fdopen(write_descriptor, "wb", buffering=0) as pipe:
        pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        cluster.start_nodes(*cluster.node_commands, stdout=pipe, stderr=pipe)
        cluster.wait_until_ready()
        with run_workers(cluster) as steps:
            wait_for_steps(steps)
            for names in (["server-0", "manager-0"], ["server-1"]):
                cluster.kill_nodes(*names)
                wait_for_steps(steps)
                cluster.wait_for_status(lambda status: status["healthy"])
        assert (check_counts(cluster) >= steps).all()


PAUSED_CLUSTER_SCRIPT = """
import pathlib, sys, time
from namespace_cluster import NamespaceCluster
with NamespaceCluster(pathlib.Path(sys.argv[1])) as cluster:
    cluster.start()
    cluster.pause_nodes("manager-0", "server-0")
    print(*(pid for host in cluster.hosts.values() for pid in host.list_pids()), flush=True)
    time.sleep(300)
"""


@pytest.mark.usefixtures("namespace_cluster")
def test_killed_test_process_leaves_no_node_running(tmp_path):
    command = [sys.executable, "-c", PAUSED_CLUSTER_SCRIPT, tmp_path / "killed"]
    with subprocess.Popen(command, cwd=Path(__file__).parent, stdout=subprocess.PIPE, text=True) as process:
        pids = process.stdout.readline().split()
        process.kill()
    assert len(pids) >= 9
    wait_until(lambda: all(map(has_exited, pids)))


def test_training_continues_after_a_crash_on_the_evicted_side_of_a_cut(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(servers=8, ranges=8, thread_count=1)
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 1, chainps.SGD(lr=1))
        cluster.network.cut_links(cluster.servers[:4], cluster.servers[4:])
        status = cluster.wait_for_status(lambda status: len(list_servers(status, "evicted")) >= 4)
        cluster.kill_nodes(min(server["name"] for server in status["servers"] if server["state"] == "evicted"))
        deadline = time.monotonic() + 12
        try:
            while time.monotonic() < deadline:
                table.push(np.arange(100), np.ones((100, 1), np.float32), timeout=5)
        finally:
            cluster.network.heal_links()

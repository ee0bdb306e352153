"""Load alone evicts nobody, however slow the links are."""

import contextlib
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import chainps

WORKER_COUNT = 120
LOAD_DURATION_S = 15


def test_saturated_links_evict_no_server(namespace_cluster):
    cluster = namespace_cluster
    cluster.configure_nodes(servers=6, spares=2, thread_count=1)
    # The workers' threads must not take the nodes' CPU time, because a paused server is rightly evicted.
    for name, command in cluster.node_commands.items():
        cluster.node_commands[name] = ["nice", "--adjustment=-15", *command]
    cluster.start_nodes(*cluster.node_commands, start_new_session=True)
    cluster.wait_until_ready()
    clients = [chainps.connect(cluster.file) for _ in range(WORKER_COUNT)]
    tables = [client.create_table(f"item-{index}", 64) for index, client in enumerate(clients)]
    status = cluster.wait_for_status(lambda status: status["healthy"])
    for server in status["servers"]:
        cluster.network.limit_rate(server["name"], 50)
    deadline = time.monotonic() + LOAD_DURATION_S

    def run_steps(table):
        ids, gradients = np.arange(512), np.ones((512, 64), np.float32)
        with contextlib.suppress(chainps.TimeoutError):
            while (timeout_s := deadline - time.monotonic()) > 0:
                table.push(ids, gradients, timeout=timeout_s)
                table.pull(ids, timeout=timeout_s)
        with contextlib.suppress(chainps.TimeoutError):
            table.client.close(timeout=0.1)

    with ThreadPoolExecutor(WORKER_COUNT) as executor:
        list(executor.map(run_steps, tables))
    # The start of all processes at once may have caused an eviction before the load.
    logs = "".join(cluster.read_log(manager) for manager in cluster.managers)
    evictions = re.findall(r"map (\d+): (.* evicted: .*)", logs)
    assert [reason for version, reason in evictions if int(version) > status["map_version"]] == []


SLOW_WORKER = """
import sys, chainps, numpy as np
with chainps.connect(sys.argv[1], "slow", timeout=120) as client:
    client.get_table("item").push(np.arange(60_000), -np.ones((60_000, 256), np.float32))
"""


@pytest.mark.large
def test_push_on_a_slow_link_completes_while_another_worker_syncs(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(servers=16, ranges=64, thread_count=1)
    host = cluster.network.add_host("worker")
    cluster.network.limit_rate("worker", 25)
    with chainps.connect(cluster.file, timeout=180) as client:
        table = client.create_table("item", 256, chainps.SGD(lr=1))
        worker = host.start_process(sys.executable, "-c", SLOW_WORKER, cluster.file, log_name="worker")
        while worker.poll() is None:
            client.sync()
            time.sleep(0.5)
        assert worker.returncode == 0
        assert (table.pull(np.arange(60_000)) == 1).all()

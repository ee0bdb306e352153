"""Load alone evicts nobody, however slow the links are."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import chainps

WORKER_COUNT = 120
LOAD_DURATION_S = 15


def test_saturated_links_evict_no_server(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(servers=6, spares=2, thread_count=1)
    clients = [chainps.connect(cluster.file) for _ in range(WORKER_COUNT)]
    tables = [client.create_table(f"item-{index}", 64) for index, client in enumerate(clients)]
    for server in cluster.wait_for_map()["servers"]:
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
    lines = [line for manager in cluster.managers for line in cluster.read_log(manager).splitlines()]
    assert [line for line in lines if " evicted: " in line] == []

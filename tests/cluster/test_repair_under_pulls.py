"""A repair keeps a share of an interface that the replies to pulls fill."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import chainps

WORKER_COUNT = 40
ROW_COUNT = 200_000
PULL_ROW_COUNT = 2000
MAX_PULLED_ROW_COUNT = 20 * ROW_COUNT


@pytest.mark.large
def test_pulls_do_not_starve_a_repair(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(servers=4, spares=1, ranges=4, thread_count=1)
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 256, chainps.SGD(lr=1))
        for first_id in range(0, ROW_COUNT, 5000):
            table.push(np.arange(first_id, first_id + 5000), np.ones((5000, 256), np.float32))
    cluster.wait_for_status(lambda status: status["healthy"])
    for name in cluster.servers + cluster.spares:
        cluster.network.limit_rate(name, 400)
    pulled_row_counts = [0] * WORKER_COUNT
    stop_event = threading.Event()

    def pull_rows(index):
        with chainps.connect(cluster.file, timeout=300, threads=1) as client:
            table = client.get_table("item")
            while not stop_event.is_set():
                assert (table.pull(np.arange(PULL_ROW_COUNT)) == -1).all()
                pulled_row_counts[index] += PULL_ROW_COUNT

    victim = cluster.servers[0]

    def is_repaired(status):
        names = {server["id"]: server["name"] for server in status["servers"]}
        return all(len({names[member] for member in entry["members"]} - {victim}) == 3 for entry in status["ranges"])

    with ThreadPoolExecutor(WORKER_COUNT) as executor:
        results = executor.map(pull_rows, range(WORKER_COUNT))
        try:
            cluster.wait_for_status(lambda _: all(pulled_row_counts))
            cluster.kill_nodes(victim)
            row_limit = sum(pulled_row_counts) + MAX_PULLED_ROW_COUNT
            status = cluster.get_status()
            while not is_repaired(status) and sum(pulled_row_counts) < row_limit:
                count = sum(pulled_row_counts)
                status = cluster.wait_for_status(lambda _, count=count: sum(pulled_row_counts) > count)
        finally:
            stop_event.set()
        list(results)
    assert is_repaired(status)

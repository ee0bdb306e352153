"""A model that has grown to --memory-limit stays within it, and can be saved and opened again."""

import numpy as np
import pytest
from harness import count_rows
from test_durability import kill_all_processes

import chainps

LIMIT_BYTES = 32 << 20
DIM = 64


def fill_to_limit(cluster):
    """Pushes new rows, many pushes at a time, until all are refused. Returns the number of rows."""
    gradients = np.ones((1024, DIM), np.float32)
    row_count = 0
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", DIM, chainps.Adagrad(lr=1))
        for batch in np.arange(1 << 20).reshape(-1, 16, len(gradients)):
            previous_row_count = row_count
            for future in [table.push_async(ids, gradients) for ids in batch]:
                try:
                    future.result()
                except chainps.ResourceExhaustedError:
                    continue
                row_count += len(gradients)
            if row_count == previous_row_count:
                return row_count
    pytest.fail("no push was refused")


def test_one_push_cannot_exceed_the_limit(cluster):
    cluster.start("--memory-limit", LIMIT_BYTES, ranges=64)
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", DIM, chainps.Adam())
        with pytest.raises(chainps.ResourceExhaustedError, match="memory limit of server 'server-"):
            table.push(np.arange(100_000), np.ones((100_000, DIM), np.float32))
        table.push(np.arange(35_000), np.ones((35_000, DIM), np.float32))  # 87% of the limit.
    status = cluster.wait_for_status(lambda status: count_rows(status) == 3 * 35_000)
    assert max(server["allocated_bytes"] for server in status["servers"]) <= LIMIT_BYTES


def test_full_cluster_restarts_with_the_same_options(cluster):
    cluster.start("--memory-limit", LIMIT_BYTES)
    row_count = fill_to_limit(cluster)
    assert max(server["allocated_bytes"] for server in cluster.get_status()["servers"]) > 0.9 * LIMIT_BYTES
    cluster.stop()
    cluster.start("--memory-limit", LIMIT_BYTES)
    cluster.wait_for_status(lambda status: count_rows(status) == 3 * row_count)


@pytest.mark.parametrize("new_limit_bytes", [LIMIT_BYTES, 2 * LIMIT_BYTES])
def test_full_cluster_recovers_from_a_power_loss(cluster, new_limit_bytes):
    cluster.start("--memory-limit", LIMIT_BYTES, "--durability", "disk", servers=4)
    row_count = fill_to_limit(cluster)
    kill_all_processes(cluster)
    cluster.start("--memory-limit", new_limit_bytes, servers=4)
    status = cluster.wait_for_status(lambda status: status["healthy"] and count_rows(status) == 3 * row_count)
    serving = [server for server in status["servers"] if server["state"] == "serving"]
    assert {server["memory_limit_bytes"] for server in serving} == {new_limit_bytes}


def test_optimizer_state_cannot_create_rows_beyond_the_limit(cluster):
    cluster.start("--memory-limit", LIMIT_BYTES, ranges=64)
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 4096, chainps.RowWiseAdagrad())
        table.assign_optimizer_state(np.arange(100), np.ones((100, 1), np.float32))
        with pytest.raises(chainps.ResourceExhaustedError, match="memory limit of server 'server-"):
            table.assign_optimizer_state(np.arange(10_000), np.ones((10_000, 1), np.float32))
        assert table.count_rows() == 100

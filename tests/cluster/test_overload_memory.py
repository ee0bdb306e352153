"""No load takes a server beyond its ceiling, which is 256 MiB above a small --memory-limit."""

import contextlib
import itertools
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import chainps

LIMIT_BYTES = 256 << 20
CEILING_BYTES = LIMIT_BYTES + (256 << 20)
DIM = 64


def read_peak_bytes(cluster):
    """Returns the highest resident size that any server has had."""
    statuses = [Path(f"/proc/{server['pid']}/status").read_text() for server in cluster.get_status()["servers"]]
    return max(int(re.search(r"VmHWM:\s+(\d+)", status)[1]) << 10 for status in statuses)


def test_pipelined_small_pushes_stay_below_the_ceiling(cluster):
    cluster.start("--memory-limit", LIMIT_BYTES, ranges=64)
    worker_count, push_count = 24, 24
    ids, gradients = np.arange(13_000), np.full((13_000, DIM), -1, np.float32)  # 53 KB per range.

    def run_worker(_):
        with chainps.connect(cluster.file, threads=1, timeout=300) as client:
            table = client.create_table("item", DIM, chainps.SGD(lr=1))
            for future in [table.push_async(ids, gradients) for _ in range(push_count)]:
                future.result()

    with ThreadPoolExecutor(worker_count) as executor:
        list(executor.map(run_worker, range(worker_count)))
    assert read_peak_bytes(cluster) < CEILING_BYTES
    with chainps.connect(cluster.file) as client:
        assert (client.get_table("item").pull(ids) == worker_count * push_count).all()


def test_a_push_that_cannot_fit_is_refused_and_changes_nothing(cluster):
    cluster.start("--memory-limit", LIMIT_BYTES)
    ids, gradients = np.arange(15_000), np.full((15_000, 4096), -1, np.float32)  # 92% of the limit.
    with chainps.connect(cluster.file, timeout=300) as client:
        table = client.create_table("item", 4096, chainps.SGD(lr=1))
        for part in np.split(ids, 15):
            table.push(part, gradients[: len(part)])
        with pytest.raises(chainps.ResourceExhaustedError, match="send smaller pushes"):
            table.push(ids, gradients)
        table.push(ids[:5000], gradients[:5000])
        np.testing.assert_array_equal(table.pull(ids)[:, 0], 1 + (ids < 5000))
    assert read_peak_bytes(cluster) < CEILING_BYTES


def test_a_push_of_few_wide_rows_may_take_most_of_the_spare_memory(cluster):
    cluster.start("--memory-limit", LIMIT_BYTES, ranges=64)
    ids, gradients = np.arange(900), np.full((550, 65_536), -1, np.float32)  # 88% of the limit, and 55% of the rest.
    with chainps.connect(cluster.file, timeout=300) as client:
        table = client.create_table("item", 65_536, chainps.SGD(lr=1))
        for part in np.split(ids, 15):
            table.push(part, gradients[: len(part)])
        table.push(ids[:550], gradients)
        np.testing.assert_array_equal(table.pull(ids[500:600])[:, 0], 1 + (ids[500:600] < 550))
    assert read_peak_bytes(cluster) < CEILING_BYTES


def fill_tables(client, tables, batch_size):
    gradients = np.ones((batch_size, tables[0].dim), np.float32)
    with contextlib.suppress(chainps.ResourceExhaustedError):
        for first_id in itertools.count(0, batch_size):
            client.push({table: (np.arange(first_id, first_id + batch_size), gradients) for table in tables})


def test_a_wider_table_takes_the_memory_of_dropped_tables(cluster):
    cluster.start("--memory-limit", LIMIT_BYTES)
    with chainps.connect(cluster.file, timeout=300) as client:
        tables = [client.create_table(f"feature_{index}", 16, chainps.Adagrad()) for index in range(100)]
        fill_tables(client, tables, 100)  # Their chunks alternate, and each is smaller than a page.
        full_bytes = read_peak_bytes(cluster)
        for table in tables[::2]:
            client.drop_table(table.name)
        fill_tables(client, [client.create_table("item", 64, chainps.Adagrad())], 1000)
    assert min(server["allocated_bytes"] for server in cluster.get_status()["servers"]) > 0.9 * LIMIT_BYTES
    assert read_peak_bytes(cluster) < full_bytes + 0.2 * LIMIT_BYTES

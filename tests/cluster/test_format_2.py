"""Opens what the second release stored. The stored ports are free in the tests' own network namespaces."""

import shutil
from pathlib import Path

import pytest
from test_format_1 import CRASHED_CLUSTER_ROWS, copy_local_cluster, pull_rows

import chainps

FIXTURE_DIRECTORY = Path(__file__).parent / "format_2"

# Rows 3 and 8, as the second release returned them after its last push.
EXPECTED_ROWS = CRASHED_CLUSTER_ROWS | {"adam": [[-1.9999992847442627, -1.9999992847442627], [0, 0]]}


@pytest.mark.parametrize(
    ("name", "is_etcd_wiped"),
    [
        ("stopped_cluster", False),
        ("crashed_cluster", False),
        ("crashed_cluster", True),
        ("signalled_cluster", False),
        ("signalled_cluster", True),
    ],
)
def test_cluster_continues_with_every_push(namespace_cluster, name, is_etcd_wiped):
    cluster = copy_local_cluster(name, namespace_cluster.directory / "data", FIXTURE_DIRECTORY)
    if is_etcd_wiped:
        for index in range(3):
            shutil.rmtree(cluster.data_directory / f"etcd/etcd-{index}")
    cluster.start()
    with chainps.connect(cluster.file, "trainer") as client:
        assert client.last_step == 3
        assert pull_rows(client) == EXPECTED_ROWS
        assert client.get_table("adagrad").pull_optimizer_state([3]).tolist() == [[2, 2]]

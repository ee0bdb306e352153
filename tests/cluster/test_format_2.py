"""Opens what releases 0.2 to 0.4 stored. The stored ports are free in the tests' own network namespaces."""

import shutil
from pathlib import Path

import pytest
from test_format_1 import CRASHED_CLUSTER_ROWS, copy_local_cluster, pull_rows

import chainps

# Rows 3 and 8, as those releases returned them after their last push.
EXPECTED_ROWS = CRASHED_CLUSTER_ROWS | {"adam": [[-1.9999992847442627, -1.9999992847442627], [0, 0]]}


@pytest.mark.parametrize("fixture_name", ["format_2", "format_3", "format_4"])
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
def test_cluster_continues_with_every_push(namespace_cluster, fixture_name, name, is_etcd_wiped):
    cluster = copy_local_cluster(name, namespace_cluster.directory / "data", Path(__file__).parent / fixture_name)
    if is_etcd_wiped:
        for index in range(3):
            shutil.rmtree(cluster.data_directory / f"etcd/etcd-{index}")
    cluster.start()
    with chainps.connect(cluster.file, "trainer") as client:
        assert client.last_step == 3
        assert pull_rows(client) == EXPECTED_ROWS
        assert client.get_table("adagrad").pull_optimizer_state([3]).tolist() == [[2, 2]]

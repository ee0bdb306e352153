"""Opens what the first release stored. The stored ports are free in the tests' own network namespaces."""

import json
import shutil
import string
from pathlib import Path

import numpy as np
import pytest
from harness import Cluster, run_chainps

import chainps

FIXTURE_DIRECTORY = Path(__file__).parent / "format_1"

# Rows 3 and 8, as the first release returned them just before it was killed.
CRASHED_CLUSTER_ROWS = {
    "sgd": [[-2, -2], [5, 6]],
    "adagrad": [[-1.7071068286895752, -1.7071068286895752], [0, 0]],
    "rowwise": [[-1.7071068286895752, -1.7071068286895752], [0, 0]],
    "adam": [[-1.946103811264038, -1.1830294132232666], [0.38085848093032837, 0.21124988794326782]],
    "ftrl": [[-1.6435282230377197, -1.6435282230377197], [0, 0]],
}


def copy_local_cluster(name, directory, fixture_directory=FIXTURE_DIRECTORY):
    """Copies a stored data directory, and supplies the paths and credentials that it lacks."""
    run_chainps("init", "--output", directory, "--managers", "127.0.0.1,b,c", "--servers", 3)
    shutil.copytree(fixture_directory / name, directory, symlinks=True, dirs_exist_ok=True)
    (directory / "logs").mkdir()
    for path in directory.glob("*.json"):
        template = string.Template(path.read_text())
        text = template.substitute(executable=shutil.which("chainps"), data_directory=directory)
        # No process of this machine may be taken for a recorded one.
        record = json.loads(text, object_hook=lambda fields: fields | {"pid": 2**30} if "pid" in fields else fields)
        path.write_text(json.dumps(record))
    return Cluster(directory)


def pull_rows(client):
    return {table.name: table.pull([3, 8]).tolist() for table in client.list_tables()}


@pytest.mark.parametrize("is_etcd_wiped", [False, True])
def test_crashed_cluster_continues_with_every_push(namespace_cluster, is_etcd_wiped):
    cluster = copy_local_cluster("crashed_cluster", namespace_cluster.directory / "data")
    if is_etcd_wiped:
        for index in range(3):
            shutil.rmtree(cluster.data_directory / f"etcd/etcd-{index}")
    cluster.start(ranges=2)
    assert cluster.get_status()["cluster_id"] == "cb3e37df225ca8a3"
    with chainps.connect(cluster.file, "trainer") as client:
        assert client.last_step == 3
        assert pull_rows(client) == CRASHED_CLUSTER_ROWS


def test_stopped_cluster_continues_with_its_optimizer_state(namespace_cluster):
    cluster = copy_local_cluster("stopped_cluster", namespace_cluster.directory / "data")
    cluster.start()
    with chainps.connect(cluster.file, "trainer") as client:
        assert client.last_step == 1
        client.get_table("sgd").assign([8], [[5, 6]])
        client.push({table: (np.arange(8), np.ones((8, 2), np.float32)) for table in client.list_tables()})
        assert pull_rows(client) == CRASHED_CLUSTER_ROWS


def test_cluster_file_starts_a_deployment(namespace_cluster):
    namespace_cluster.managers = ["a", "b", "c"]
    namespace_cluster.configure_nodes()
    for host in namespace_cluster.hosts.values():
        shutil.copy(FIXTURE_DIRECTORY / "cluster.toml", host.directory)
    namespace_cluster.start_nodes(*namespace_cluster.node_commands)
    assert len(namespace_cluster.wait_for_status(lambda status: status["healthy"])["ranges"]) == 64

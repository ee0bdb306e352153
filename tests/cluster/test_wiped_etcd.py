"""A wipe of etcd after which no server has a map."""

import pytest
from harness import wait_until
from test_etcd_members import run_trainer, wipe_directories
from test_replaced_clusters import restore_checkpoint, start_and_save

import chainps


def test_crashed_servers_start_no_empty_cluster_in_a_wiped_etcd_but_take_a_restore(namespace_cluster):
    cluster = namespace_cluster
    checkpoint = start_and_save(cluster)
    wait_until(lambda: all((cluster.get_data_directory(name) / "cluster.started").exists() for name in cluster.servers))
    cluster.pause_nodes(*cluster.processes)
    cluster.kill_nodes(*cluster.processes)
    wipe_directories(cluster, *cluster.managers)
    for name in cluster.servers:  # A failover on a busy machine may have left a map there.
        for path in cluster.get_data_directory(name).iterdir():
            if path.suffix != ".started":
                path.unlink()
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_for_status(lambda status: "has been part of one" in (status["etcd_error"] or ""))
    with pytest.raises(chainps.Error, match="has been part of one"):
        chainps.connect(cluster.file, timeout=3)

    cluster.kill_nodes(*cluster.servers)
    restore_checkpoint(cluster, checkpoint, cluster.servers)
    assert run_trainer(cluster, 5) == 10

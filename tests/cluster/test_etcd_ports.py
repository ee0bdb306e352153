"""Peers without credentials at the ports of the managers' etcd."""

import contextlib
import resource
import socket

import pytest
from harness import TIMEOUT_S, call_etcd, wait_until
from test_etcd_members import MARKER, RECOVERY_VERSION_GAP, run_trainer

DESCRIPTOR_LIMIT = 1500


@pytest.mark.parametrize("port", [7102, 7103], ids=["client", "peer"])
def test_idle_connections_do_not_use_up_the_descriptors_of_etcd(namespace_cluster, port):
    cluster = namespace_cluster
    cluster.configure_nodes(spares=1)
    for name in cluster.managers:
        cluster.node_commands[name] = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", *cluster.node_commands[name]]
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    version = cluster.get_status()["map_version"]
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as stack:
        for name in cluster.managers:
            address = cluster.hosts[name].address
            for _ in range(DESCRIPTOR_LIMIT + 500):
                stack.enter_context(socket.create_connection((address, port), TIMEOUT_S))
        for index in range(len(cluster.managers)):
            wait_until(lambda index=index: call_etcd(cluster.source_file, index, "/v3/kv/range", MARKER))
        assert cluster.get_status()["map_version"] < version + RECOVERY_VERSION_GAP
        cluster.kill_nodes(cluster.get_chain()[0])
        assert run_trainer(cluster, 5, timeout=TIMEOUT_S) == 5

"""Disk durability on file systems of the documented size."""

import contextlib

import numpy as np
import pytest

import chainps

WORKER_COUNT = 12
TENSOR_MIB = 16
DISK_MIB = 5 * TENSOR_MIB + 32


@pytest.mark.xfail(reason="staged pushes are admitted whatever the free disk space")
def test_simultaneous_large_pushes_do_not_stop_the_cluster(namespace_cluster):
    cluster = namespace_cluster
    cluster.configure_nodes("--durability", "disk", ranges=1)
    for name in cluster.servers:  # The mounts end with the hosts.
        directory = cluster.get_data_directory(name)
        directory.mkdir(parents=True)
        cluster.hosts[name].run_command("mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}M", "none", directory)
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    gradients = np.ones(TENSOR_MIB * 2**18, np.float32)
    clients = [chainps.connect(cluster.file, f"trainer-{index}") for index in range(WORKER_COUNT)]
    try:
        tensors = [client.create_tensor("tower", gradients.shape) for client in clients]
        futures = [
            client.push_async({tensor: (None, gradients)}) for client, tensor in zip(clients, tensors, strict=True)
        ]
        for future in futures:
            with contextlib.suppress(chainps.ResourceExhaustedError):
                future.result(10)
    finally:
        for client in clients:
            with contextlib.suppress(chainps.Error):
                client.close(timeout=0.1)
    cluster.wait_for_status(lambda status: status["healthy"])

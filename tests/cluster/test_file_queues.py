"""Servers that have many more ranges than file threads."""

import shutil
from pathlib import Path

import numpy as np

import chainps


def test_queue_of_file_operations_evicts_no_server(namespace_cluster):
    cluster = namespace_cluster
    cluster.configure_nodes("--durability", "disk", ranges=128, thread_count=1)
    library = Path(shutil.which("chainps")).with_name("sync_delayer.so")
    variables = [f"LD_PRELOAD={library.name}", f"LD_LIBRARY_PATH={library.parent}"]
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 1)
        cluster.kill_nodes("server-0")
        table.assign(np.arange(10_000), np.ones((10_000, 1), np.float32))
    cluster.node_commands["server-0"][:0] = ["prlimit", "--nofile=200", "env", *variables]
    cluster.start_nodes("server-0")

    def is_evicted():
        return "an operation on its data directory takes" in cluster.read_log("server-0")

    cluster.wait_for_status(lambda status: status["healthy"] or is_evicted())
    assert not is_evicted()

"""A stop during the repair that follows a restart, while the directories still have the files of the previous stop."""

import signal

import numpy as np
from harness import TIMEOUT_S

import chainps

ROW_COUNT = 200_000
DIMENSION = 64
DISK_BYTES = int(1.33 * ROW_COUNT * DIMENSION * 4)


def test_repeated_stops_during_the_repair_need_space_for_one_save(namespace_cluster):
    cluster = namespace_cluster
    cluster.configure_nodes(thread_count=4)
    for name in cluster.servers:  # The mounts end with the hosts.
        directory = cluster.get_data_directory(name)
        directory.mkdir(parents=True)
        cluster.hosts[name].run_command("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "none", directory)
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    ids = np.arange(ROW_COUNT)
    expected = np.ones((ROW_COUNT, DIMENSION), np.float32)
    with chainps.connect(cluster.file, "worker") as client:
        table = client.create_table("item", DIMENSION)
        for part in np.array_split(ids, 100):
            table.assign(part, expected[part])
    cluster.wait_until_ready()
    for name in cluster.servers:  # The copies of a repair now take seconds.
        cluster.network.limit_rate(name, 100)

    for value in range(2, 5):
        cluster.signal_nodes(signal.SIGINT, *cluster.servers)
        assert [cluster.processes[name].wait(TIMEOUT_S) for name in cluster.servers] == [0, 0, 0]
        cluster.start_nodes(*cluster.servers)
        expected[:100] = value
        with chainps.connect(cluster.file, "worker") as client:
            client.get_table("item").assign(ids[:100], expected[:100])

    for name in cluster.servers:
        cluster.network.limit_rate(name, None)
    with chainps.connect(cluster.file, "worker") as client:
        assert (client.get_table("item").pull(ids) == expected).all()

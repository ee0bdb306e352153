"""Servers without --name, whose addresses a scheduler gives to other servers."""

import shutil
import signal

import numpy as np
import pytest

import chainps

IDS = np.arange(100)


def increment_rows(cluster, timeout=30):
    with chainps.connect(cluster.file, "trainer", timeout=timeout) as client:
        table = client.create_table("counts", 1, chainps.SGD(lr=1), chainps.Zeros())
        table.push(IDS, -np.ones((len(IDS), 1)))
        return set(table.pull(IDS)[:, 0])


def stop_servers(cluster, *names):
    cluster.signal_nodes(signal.SIGINT, *names)
    for name in names:
        cluster.processes[name].wait()


def test_old_etcd_image_waits_for_servers_whose_addresses_others_have_taken(namespace_cluster):
    cluster = namespace_cluster
    cluster.configure_nodes(ranges=3)
    for name in cluster.servers:
        cluster.node_commands[name].remove(f"--name={name}")
        cluster.node_commands[name].append("--data-dir=original")
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    first, *others = cluster.servers
    increment_rows(cluster)
    cluster.pause_nodes(*cluster.managers)
    ignore = shutil.ignore_patterns("chainps-inode")  # It tells a copy of the files from an image of the disk.
    for name in cluster.managers:
        shutil.copytree(cluster.get_data_directory(name).parent, cluster.directory / "images" / name, ignore=ignore)
    cluster.resume_nodes(*cluster.managers)
    stop_servers(cluster, first)
    assert increment_rows(cluster) == {2}
    stop_servers(cluster, *others)

    cluster.kill_nodes(*cluster.managers)
    for name in cluster.managers:
        shutil.rmtree(cluster.get_data_directory(name).parent)
        shutil.move(cluster.directory / "images" / name, cluster.get_data_directory(name).parent)
    for name in others:
        cluster.node_commands[name][-1] = "--data-dir=other"
    cluster.start_nodes(*cluster.node_commands)
    with pytest.raises(chainps.Error, match="confirm"):
        assert increment_rows(cluster, timeout=10) == {3}

    for name in others:
        cluster.node_commands[name][-1] = "--data-dir=original"
    cluster.restart_nodes(*others)
    cluster.wait_until_ready()
    assert increment_rows(cluster) == {3}


def test_unnamed_servers_exchange_their_addresses_in_a_power_loss_of_the_managers(namespace_cluster):
    cluster = namespace_cluster
    cluster.configure_nodes(servers=4, ranges=4, thread_count=1)
    commands = cluster.node_commands
    for name in cluster.servers:
        commands[name].remove(f"--name={name}")
        commands[name].append(f"--data-dir={cluster.get_data_directory(name)}")
    cluster.start_nodes(*commands)
    cluster.wait_until_ready()
    increment_rows(cluster)
    first, second = cluster.servers[:2]
    cluster.kill_nodes(*cluster.managers)
    cluster.kill_nodes(first, second)
    commands[first][-1], commands[second][-1] = commands[second][-1], commands[first][-1]
    cluster.start_nodes(first, second, *cluster.managers)
    assert increment_rows(cluster) == {2}

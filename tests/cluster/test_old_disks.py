"""durability = "disk", with data directories that return old, empty or not at all."""

import os
import shutil
import time

import numpy as np
import pytest
from harness import list_servers, wait_until

import chainps

IDS = np.arange(200)
SERVERS = ["server-0", "server-1", "server-2"]
MANAGERS = ["manager-0", "manager-1", "manager-2"]


def increment_rows(cluster, timeout=30):
    """Adds 1 to every row, and returns the distinct values of the rows."""
    with chainps.connect(cluster.file, "trainer", timeout=timeout) as client:
        table = client.create_table("counts", 1, chainps.SGD(lr=1))
        table.push(IDS, -np.ones((len(IDS), 1)))
        return set(table.pull(IDS)[:, 0])


def kill_servers_with_one_old_directory(cluster, backup_directory, pauses_managers=False):
    """Afterwards every row is 2, except in the directory of server-2, where it is 1."""
    cluster.start("--durability", "disk", ranges=3)
    increment_rows(cluster)
    data_directory = cluster.data_directory / "servers/server-2"
    shutil.copytree(data_directory, backup_directory, ignore=shutil.ignore_patterns("configuration-*.*"))
    assert increment_rows(cluster) == {2}
    if pauses_managers:  # They then know of the last push, and find all crashes at once.
        time.sleep(0.5)
        cluster.control_nodes("pause", *MANAGERS)
    cluster.control_nodes("kill", *SERVERS)
    shutil.rmtree(data_directory)
    shutil.move(backup_directory, data_directory)


def wait_for_suggested_removal(cluster):
    """Returns the ids of the servers whose files the ranges wait for."""
    command = "chainps remove --accept-data-loss"
    status = cluster.wait_for_status(
        lambda status: all(command in (entry["stall_reason"] or "") for entry in status["ranges"])
    )
    return {server for entry in status["ranges"] for server in entry["stall_reason"].split(command)[1].split()}


def test_old_directory_serves_nothing_until_a_second_one_returns(cluster, tmp_path):
    kill_servers_with_one_old_directory(cluster, tmp_path / "backup")
    shutil.rmtree(cluster.data_directory / "servers/server-0")
    cluster.control_nodes("restart", "server-0", "server-2")
    wait_for_suggested_removal(cluster)
    with pytest.raises(chainps.TimeoutError):
        increment_rows(cluster, timeout=0.5)
    cluster.control_nodes("restart", "server-1")
    assert increment_rows(cluster) == {3}


def test_files_that_shrink_after_their_survey_serve_no_old_rows(namespace_cluster):
    cluster = namespace_cluster
    cluster.start("--durability", "disk", ranges=3, thread_count=1)
    increment_rows(cluster)
    sizes = {path: path.stat().st_size for path in cluster.get_data_directory("server-0").glob("*.snapshot")}
    for _ in range(9):
        increment_rows(cluster)
    cluster.pause_nodes(*MANAGERS)  # The ranges keep their three members.
    cluster.kill_nodes(*SERVERS)
    cluster.resume_nodes(*MANAGERS)
    cluster.start_nodes("server-0")
    wait_until(lambda: cluster.read_log("server-0").count("end at index") >= 3)
    for path, size in sizes.items():
        os.truncate(path, size)
    cluster.start_nodes("server-1", "server-2")
    assert increment_rows(cluster) == {11}


@pytest.mark.parametrize("pauses_managers", [False, True])
def test_operator_can_accept_the_rows_of_an_old_directory(cluster, tmp_path, pauses_managers):
    kill_servers_with_one_old_directory(cluster, tmp_path / "backup", pauses_managers)
    shutil.rmtree(cluster.data_directory / "servers/server-0")
    cluster.control_nodes("restart", "server-0", "server-2")
    if pauses_managers:
        time.sleep(0.5)
        cluster.control_nodes("resume", *MANAGERS)
    cluster.run_command("remove", "--accept-data-loss", *wait_for_suggested_removal(cluster))
    assert increment_rows(cluster) == {2}


def test_range_is_lost_after_the_removal_of_all_its_servers_until_their_files_return(cluster):
    cluster.start("--durability", "disk", ranges=3)
    increment_rows(cluster)
    server_ids = [server["id"] for server in cluster.get_status()["servers"]]
    cluster.control_nodes("pause", *SERVERS, *MANAGERS)
    cluster.control_nodes("kill", *SERVERS)
    cluster.control_nodes("resume", *MANAGERS)
    cluster.wait_for_status(lambda status: list_servers(status, "crashed") == SERVERS)
    cluster.run_command("remove", "--accept-data-loss", *server_ids[:2])
    assert not any(entry["lost"] for entry in cluster.get_status()["ranges"])
    cluster.run_command("remove", "--accept-data-loss", server_ids[2])
    cluster.wait_for_status(lambda status: all(entry["lost"] for entry in status["ranges"]))
    with pytest.raises(chainps.DataLossError):
        increment_rows(cluster)
    cluster.control_nodes("restart", *SERVERS)
    wait_until(lambda: all(cluster.get_status()["healthy"] for _ in range(30)))  # Each call asks a random manager.
    assert increment_rows(cluster) == {2}

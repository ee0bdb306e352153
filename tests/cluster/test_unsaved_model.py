"""After a restart from the files of a stop, the ranges sync to disk until a checkpoint has their pushes."""

import re
import shutil
import time

import pytest
from counting_workers import check_counts, run_workers, wait_for_steps
from harness import list_servers, run_chainps, wait_until
from test_stop import wait_for_exits


def restart_trained_cluster(cluster, checkpoint_directory, *manager_arguments, server_count=4):
    """Returns each worker's last acknowledged step. The cluster takes no periodic checkpoints."""
    options = ["--checkpoint-dir", checkpoint_directory, "--checkpoint-storage", "shared", "--checkpoint-interval", 0]
    cluster.configure_nodes(*options, servers=server_count)
    for name in cluster.managers:
        cluster.node_commands[name] += manager_arguments
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
    cluster.run_command("stop")
    wait_for_exits(cluster, *cluster.servers)
    cluster.start_nodes(*cluster.servers)
    return steps


def wait_until_syncing_has_ended(cluster):
    cluster.wait_for_status(lambda status: status["healthy"] and not status["awaits_checkpoint"])
    wait_until(lambda: not any(list(cluster.get_data_directory(name).glob("*.snapshot")) for name in cluster.servers))


@pytest.mark.parametrize("kills_managers", [False, True])
def test_repeated_crashes_of_all_servers_after_a_restart_lose_no_push(namespace_cluster, tmp_path, kills_managers):
    cluster = namespace_cluster
    (blocking_file := tmp_path / "volume").touch()
    steps = restart_trained_cluster(cluster, blocking_file / "checkpoints")
    names = cluster.servers + (cluster.managers if kills_managers else [])
    for delay_s in (0.05, 0.2, 0.5, 1.5):
        time.sleep(delay_s)
        cluster.restart_nodes(*names)
    cluster.wait_for_status(lambda status: status["healthy"])
    assert (check_counts(cluster) >= steps).all()
    with run_workers(cluster) as steps:
        wait_until(lambda: min(steps) > 0)
        for _ in range(2):
            wait_for_steps(steps)
            cluster.restart_nodes(*names)
        wait_for_steps(steps)
    assert (check_counts(cluster) >= steps).all()
    cluster.wait_for_status(lambda status: status["awaits_checkpoint"] and status["checkpoint_error"])
    blocking_file.unlink()
    wait_until_syncing_has_ended(cluster)


@pytest.mark.parametrize("is_first_crash_detected_alone", [False, True])
def test_removal_that_status_advises_keeps_the_one_intact_directory(
    namespace_cluster, tmp_path, is_first_crash_detected_alone
):
    cluster = namespace_cluster
    (blocking_file := tmp_path / "volume").touch()
    restart_trained_cluster(cluster, blocking_file / "checkpoints", server_count=3)
    cluster.wait_for_status(lambda status: status["healthy"])
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
    cluster.wait_for_pair_snapshots()
    old_servers = [server for server in cluster.get_status()["servers"] if server["state"] == "serving"]
    erased_ids = {server["id"] for server in old_servers if server["name"] in cluster.servers[1:]}
    if is_first_crash_detected_alone:
        cluster.kill_nodes(cluster.servers[0])
        cluster.wait_for_status(lambda status: all(len(entry["members"]) == 2 for entry in status["ranges"]))
    cluster.kill_nodes(*cluster.servers[is_first_crash_detected_alone:])
    for name in cluster.servers[1:]:
        shutil.rmtree(cluster.get_data_directory(name))
    cluster.start_nodes(*cluster.servers)
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving") + list_servers(status, "spare")) == 3)
    pattern = re.compile(r"stalled: .*chainps (remove --accept-data-loss(?: [0-9a-f]{16})+)")

    def read_advice():
        match = pattern.search(cluster.run_command("status").stdout)
        return match[1].split() if match else []

    # The advice changes while the managers learn of each restart, and of what its directory holds.
    advice = wait_until(read_advice, lambda advice: set(advice[2:]) == erased_ids)
    cluster.run_command(*advice)
    assert (check_counts(cluster) >= steps).all()


def test_checkpoint_has_the_model_of_the_stop_before_its_files_are_removed(namespace_cluster, tmp_path):
    cluster = namespace_cluster
    steps = restart_trained_cluster(cluster, tmp_path / "checkpoints")
    wait_until_syncing_has_ended(cluster)
    cluster.restart_nodes(*cluster.servers)
    # The managers that have not taken the checkpoint report it only after their next poll of the catalog.
    status = cluster.wait_for_status(
        lambda status: "checkpoint" in status and all(entry["lost"] for entry in status["ranges"])
    )
    run_chainps("restore", status["checkpoint"]["directory"], "--cluster", cluster.source_file)
    assert (check_counts(cluster) >= steps).all()


def test_allow_unsaved_model_needs_no_checkpoint(namespace_cluster, tmp_path):
    cluster = namespace_cluster
    steps = restart_trained_cluster(cluster, tmp_path / "checkpoints", "--allow-unsaved-model")
    wait_until_syncing_has_ended(cluster)
    assert (check_counts(cluster) >= steps).all()
    assert not (tmp_path / "checkpoints").exists()

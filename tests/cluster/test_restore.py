"""`chainps restore` on a running cluster, whose managers carry it out and whose servers load the files."""

import itertools
import os
import re
import shutil
import signal
from pathlib import Path

import numpy as np
import pytest
from counting_workers import check_counts, run_workers, wait_for_steps
from harness import TIMEOUT_S, count_rows, get_error, list_servers, run_chainps, wait_until
from test_etcd_members import run_trainer
from test_format_1 import CRASHED_CLUSTER_ROWS, pull_rows
from test_format_2 import EXPECTED_ROWS
from test_periodic_checkpoints import set_checkpoint_keys

import chainps

# Each host has its own working directory, so this path names another directory on each.
OWN_DISK = "/proc/self/cwd/saved"
ROW_IDS = np.arange(40_000)
DIM = 32


def start_cluster(cluster, storage="shared", *init_arguments, ranges=6, **options):
    """Returns the location for a checkpoint."""
    cluster.configure_nodes(*init_arguments, ranges=ranges, **options)
    set_checkpoint_keys(cluster, checkpoint_storage=storage)
    path = cluster.file
    path.write_text(re.sub(r"(?m)^checkpoint_storage = .*$", f'checkpoint_storage = "{storage}"', path.read_text()))
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    return OWN_DISK if storage == "local" else cluster.directory / "saved"


def save_step_5_and_train_to_10(cluster, location):
    run_trainer(cluster, 5)
    cluster.run_command("checkpoint", "--output", location)
    assert run_trainer(cluster, 5) == 10


def start_restore(cluster, location, *options):
    command = ["chainps", "restore", location, "--cluster", cluster.source_file, *options]
    (cluster.hosts["client"].directory / "restore.log").unlink(missing_ok=True)
    return cluster.hosts["client"].start_process(*command, log_name="restore")


def run_restore(cluster, location, *options):
    restore = start_restore(cluster, location, *options)
    assert restore.wait(2 * TIMEOUT_S) == 0, restore.log_file.read_text()


def list_loaders(cluster):
    return [name for name in cluster.processes if "loaded range" in cluster.read_log(name)]


@pytest.mark.parametrize(("storage", "durability"), [("shared", "memory"), ("local", "memory"), ("local", "disk")])
def test_servers_load_their_shares_without_a_restart_of_their_processes(namespace_cluster, storage, durability):
    cluster = namespace_cluster
    location = start_cluster(cluster, storage, "--durability", durability, servers=4, spares=1, ranges=8)
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
        acknowledged_steps = list(steps)
        cluster.run_command("checkpoint", "--output", location)
        wait_for_steps(steps)
    addresses = {(server["pid"], server["metrics_address"]) for server in cluster.get_status()["servers"]}

    for _ in range(2):
        with pytest.raises(chainps.WrongClusterError), chainps.connect(cluster.file) as old_client:
            old_table = old_client.get_table("counts")
            old_table.pull([0])
            run_restore(cluster, location)
            old_table.pull([0])
            pytest.fail("a client of the replaced cluster has read a row")
        restored_steps = check_counts(cluster)
        assert (acknowledged_steps <= restored_steps).all() and (restored_steps < steps).all()
        status = cluster.wait_for_status(lambda status: status["healthy"] and len(status["servers"]) == 5)
        assert {(server["pid"], server["metrics_address"]) for server in status["servers"]} == addresses
        assert list_servers(status, "spare") == cluster.spares
    assert set(cluster.servers) <= set(list_loaders(cluster))
    cluster.run_command("verify")


@pytest.mark.parametrize("storage", ["shared", "local"])
def test_restored_cluster_has_the_running_servers_and_the_requested_ranges(namespace_cluster, storage):
    cluster = namespace_cluster
    location = start_cluster(cluster, storage, servers=5, thread_count=1)
    save_step_5_and_train_to_10(cluster, location)
    cluster.kill_nodes("server-0", "server-1")
    cluster.start_nodes(cluster.add_server())
    cluster.wait_for_status(lambda status: status["healthy"] and "server-5" in list_servers(status, "serving"))
    run_restore(cluster, location, "--ranges", "20")
    assert run_trainer(cluster, 1) == 6
    status = cluster.get_status()
    assert (len(status["ranges"]), sorted(list_servers(status, "serving"))) == (20, cluster.servers[2:])


def test_spare_that_has_replaced_a_server_serves_in_the_restored_cluster(namespace_cluster):
    cluster = namespace_cluster
    location = start_cluster(cluster, spares=1, thread_count=1)
    save_step_5_and_train_to_10(cluster, location)
    cluster.kill_nodes("server-0")
    cluster.wait_for_status(lambda status: status["healthy"] and "spare-0" in list_servers(status, "serving"))
    run_restore(cluster, location)
    assert run_trainer(cluster) == 5


def test_lost_ranges_are_restored_from_the_disks_of_the_restarted_servers(namespace_cluster):
    cluster = namespace_cluster
    location = start_cluster(cluster, "local", thread_count=1)
    save_step_5_and_train_to_10(cluster, location)
    cluster.pause_nodes(*cluster.managers)  # Otherwise the last servers could sync their ranges between the crashes.
    cluster.restart_nodes(*cluster.servers)
    cluster.resume_nodes(*cluster.managers)
    shutil.rmtree(cluster.hosts["server-0"].directory / "saved")
    for path in cluster.hosts["server-1"].directory.glob("saved/range-*"):
        os.truncate(path, 100)
    wait_until(lambda: "6 ranges are lost" in cluster.run_command("status").stdout)
    cluster.wait_for_status(lambda status: len(list_servers(status, "crashed")) + 3 == len(status["servers"]))
    run_restore(cluster, location)
    assert run_trainer(cluster) == 5
    has_new_copies = any(cluster.hosts["server-0"].directory.glob("saved/range-*"))  # The managers replace lost ones.
    assert list_loaders(cluster) in [["server-2"], *[["server-0", "server-2"]] * has_new_copies]


def test_command_loads_the_files_that_only_its_machine_has(namespace_cluster):
    cluster = namespace_cluster
    location = start_cluster(cluster, "local", thread_count=1)
    save_step_5_and_train_to_10(cluster, location)
    cluster.run_command("gather", location, "--output", cluster.hosts["client"].directory / "gathered")
    run_restore(cluster, "/proc/self/cwd/gathered")
    assert run_trainer(cluster) == 5
    assert list_loaders(cluster) == []


@pytest.mark.parametrize("storage", ["shared", "local"])
@pytest.mark.parametrize("damage", [lambda path: path.unlink(), lambda path: os.truncate(path, 100)])
def test_checkpoint_without_an_intact_copy_of_a_range_changes_nothing(namespace_cluster, storage, damage):
    cluster = namespace_cluster
    location = start_cluster(cluster, storage, thread_count=1)
    save_step_5_and_train_to_10(cluster, location)
    for path in cluster.directory.glob("**/saved/range-*-2-*"):
        damage(path)
    with chainps.connect(cluster.file) as client:
        table = client.get_table("table")
        for options in [["--verify-only"], []]:
            error = get_error("restore", location, "--cluster", cluster.source_file, *options)
            assert "intact copy of range" in error
        assert table.pull([0])[0, 0] == 10


def save_large_model(cluster, location):
    run_trainer(cluster, 5)
    with chainps.connect(cluster.file) as client:
        table = client.create_table("large", DIM, chainps.SGD(lr=1))
        table.push(ROW_IDS, np.full((len(ROW_IDS), DIM), -1, np.float32))
        cluster.run_command("checkpoint", "--output", location)
        table.push(ROW_IDS, np.full((len(ROW_IDS), DIM), -1, np.float32))
    run_trainer(cluster, 5)


def test_checkpoint_that_exceeds_the_memory_of_the_servers_changes_nothing(namespace_cluster):
    cluster = namespace_cluster
    location = start_cluster(cluster, thread_count=1)
    save_large_model(cluster, location)
    cluster.start_nodes(cluster.add_server(memory_limit="1MB", thread_count=1))
    cluster.wait_for_status(lambda status: len(status["servers"]) == 4)
    error = get_error("restore", location, "--cluster", cluster.source_file)
    assert 'memory limit of server "server-3"' in error
    assert run_trainer(cluster) == 10


def test_memory_check_counts_the_index_and_admits_a_full_model(namespace_cluster):
    cluster = namespace_cluster
    location = start_cluster(cluster, servers=4, ranges=8, thread_count=1, memory_limit="16MiB")
    with chainps.connect(cluster.file) as client, pytest.raises(chainps.ResourceExhaustedError):
        table = client.create_table("narrow", 1, chainps.SGD(lr=1))
        for start in itertools.count(step=5000):
            table.push(np.arange(start, start + 5000), np.ones((5000, 1), np.float32))
    cluster.run_command("checkpoint", "--output", location)
    run_restore(cluster, location)
    cluster.wait_for_status(lambda status: status["healthy"] and count_rows(status) == 3 * start)

    cluster.kill_nodes("server-3")  # The ids and values alone would fit on three.
    cluster_id = cluster.get_status()["cluster_id"]
    for options in [["--verify-only"], []]:
        assert "on the fullest of 3 servers" in get_error(
            "restore", location, "--cluster", cluster.source_file, *options
        )
    assert cluster.get_status()["cluster_id"] == cluster_id


def test_restore_onto_more_servers_than_run_changes_nothing_until_they_start(namespace_cluster):
    cluster = namespace_cluster
    location = start_cluster(cluster, thread_count=1)
    save_step_5_and_train_to_10(cluster, location)
    error = get_error("restore", location, "--cluster", cluster.source_file, "--servers", 4, "--timeout", 2)
    assert "--servers is 4, but 3 run" in error
    restore = start_restore(cluster, location, "--servers", "4")
    wait_until(lambda: "Start the servers" in restore.log_file.read_text())
    assert run_trainer(cluster) == 10
    cluster.start_nodes(cluster.add_server(thread_count=1))
    assert restore.wait(TIMEOUT_S) == 0
    assert run_trainer(cluster) == 5
    assert list_servers(cluster.get_status(), "serving") == cluster.servers


FAULTS = {
    "command": lambda cluster: None,
    "manager": lambda cluster: cluster.kill_nodes("manager-0"),
    "all_managers": lambda cluster: cluster.restart_nodes(*cluster.managers),
    "server": lambda cluster: cluster.restart_nodes("server-1"),
    "all_servers": lambda cluster: cluster.restart_nodes(*cluster.servers),
    "all_nodes": lambda cluster: cluster.restart_nodes(*cluster.managers, *cluster.servers),
}


def block_new_manager_connections(cluster, *names):
    """The managers start again in the new generation, and then cannot tell these servers of the restore."""
    addresses = ", ".join(cluster.hosts[name].address for name in names)
    rule = f"add rule ip faults forward ip saddr {{ {addresses} }} tcp dport 7100 tcp flags syn drop"
    cluster.network.router.run_command("nft", rule)


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("phase", ["before_first_map", "during_load"])
def test_managers_finish_a_restore_after_a_crash_of_the_command_and_of_nodes(namespace_cluster, phase, fault):
    cluster = namespace_cluster
    location = start_cluster(cluster, "local", servers=4, thread_count=1, ranges=12)
    save_large_model(cluster, location)
    old_cluster_id = cluster.get_status()["cluster_id"]
    block_new_manager_connections(cluster, "server-3")  # The new cluster waits for it.
    restore = start_restore(cluster, location)
    wait_until(lambda: "The checkpoint is intact" in restore.log_file.read_text())
    restore.kill()
    cluster.wait_for_status(lambda status: status["cluster_id"] != old_cluster_id and len(status["servers"]) == 3)
    if phase == "during_load":
        for name in cluster.servers:
            cluster.network.limit_rate(name, 10)
        cluster.network.heal_links()
        wait_until(lambda: list_loaders(cluster))
    # Each command asks any manager, and one of them may not have noticed the restore yet.
    wait_until(lambda: "restore of a checkpoint has not finished" in cluster.run_command("status").stdout)
    FAULTS[fault](cluster)
    if phase == "before_first_map":
        cluster.network.heal_links()
    else:
        for name in cluster.servers:
            cluster.network.limit_rate(name, None)

    with chainps.connect(cluster.file, timeout=TIMEOUT_S) as client:
        assert (client.get_table("large").pull(ROW_IDS) == 1).all()
    assert run_trainer(cluster) == 5
    cluster.wait_for_status(lambda status: status["healthy"] and count_rows(status) == 3 * (len(ROW_IDS) + 1))


def test_restored_cluster_stays_closed_until_a_member_of_each_replaced_range_has_ended(namespace_cluster):
    cluster = namespace_cluster
    location = start_cluster(cluster, thread_count=1)
    save_step_5_and_train_to_10(cluster, location)
    block_new_manager_connections(cluster, *cluster.servers)
    new_servers = [cluster.add_server(thread_count=1) for _ in range(3)]
    restore = start_restore(cluster, location)
    wait_until(lambda: "The checkpoint is intact" in restore.log_file.read_text())
    cluster.start_nodes(*new_servers)
    wait_until(lambda: "of the replaced cluster may still serve workers" in cluster.run_command("status").stdout)
    with pytest.raises(chainps.TimeoutError, match="restore"):
        chainps.connect(cluster.file, timeout=2)
    cluster.network.heal_links()
    assert restore.wait(TIMEOUT_S) == 0
    assert run_trainer(cluster) == 5


def test_stalled_command_does_not_replace_the_cluster_of_a_later_restore(namespace_cluster):
    cluster = namespace_cluster
    location = start_cluster(cluster, thread_count=1)
    save_step_5_and_train_to_10(cluster, location)
    cluster.kill_nodes(*cluster.servers)
    stalled_restore = start_restore(cluster, location)
    wait_until(lambda: "Start the servers" in stalled_restore.log_file.read_text())
    stalled_restore.send_signal(signal.SIGSTOP)
    cluster.start_nodes(*cluster.servers)
    run_chainps("restore", location, "--cluster", cluster.source_file)
    assert run_trainer(cluster, 2) == 7
    stalled_restore.send_signal(signal.SIGCONT)
    assert stalled_restore.wait(TIMEOUT_S) == 1
    assert "another restore has replaced" in stalled_restore.log_file.read_text()
    assert run_trainer(cluster) == 7


def test_one_of_several_simultaneous_restores_succeeds(namespace_cluster):
    cluster = namespace_cluster
    location = start_cluster(cluster, thread_count=1)
    save_step_5_and_train_to_10(cluster, location)
    for _ in range(5):
        restores = [start_restore(cluster, location) for _ in range(4)]
        assert 0 in [restore.wait(2 * TIMEOUT_S) for restore in restores]
        assert run_trainer(cluster, 1) == 6


def delete_all_copies(cluster):
    cluster.pause_nodes(*cluster.managers)  # They would replace the first copy from the last.
    for name in cluster.servers:
        shutil.rmtree(cluster.hosts[name].directory / "saved")
    cluster.resume_nodes(*cluster.managers)


def test_old_files_at_a_reused_path_are_not_restored(namespace_cluster):
    cluster = namespace_cluster
    location = start_cluster(cluster, "local", thread_count=1)
    save_step_5_and_train_to_10(cluster, location)
    old_files = cluster.hosts["client"].directory / "saved"  # The command's own disk.
    shutil.copytree(cluster.hosts["server-0"].directory / "saved", old_files)
    delete_all_copies(cluster)
    cluster.run_command("checkpoint", "--output", location)
    arguments = ["restore", location, "--cluster", cluster.source_file]
    assert "but another of" in get_error(*arguments, cwd=old_files.parent)
    delete_all_copies(cluster)
    assert "the catalog lists another" in get_error(*arguments, cwd=old_files.parent)
    assert run_trainer(cluster) == 10


def test_verification_of_local_files_needs_no_running_node(namespace_cluster):
    namespace_cluster.configure_nodes()
    location = Path(__file__).parent / "format_1" / "checkpoint"
    assert "Verified" in namespace_cluster.run_command("restore", location, "--verify-only", "--timeout", 1).stdout


@pytest.mark.parametrize("fixture_name", ["format_1", "format_2", "format_3", "format_4"])
def test_checkpoint_of_each_release_is_restored_in_place(namespace_cluster, fixture_name):
    cluster = namespace_cluster
    start_cluster(cluster, thread_count=1)
    run_trainer(cluster, 5)
    fixture_directory = Path(__file__).parent / fixture_name
    (location,) = fixture_directory.glob("stopped_cluster/checkpoints/auto-*")
    run_restore(cluster, location)
    with chainps.connect(cluster.file, "trainer") as client:
        if fixture_name == "format_1":  # It was saved one step earlier.
            client.get_table("sgd").assign([8], [[5, 6]])
            client.push({table: (np.arange(8), np.ones((8, 2), np.float32)) for table in client.list_tables()})
        assert client.last_step == 3
        assert pull_rows(client) == (CRASHED_CLUSTER_ROWS if fixture_name == "format_1" else EXPECTED_ROWS)

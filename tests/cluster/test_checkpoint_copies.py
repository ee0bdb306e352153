"""A checkpoint on the servers' own disks outlasts the machines that wrote it."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

from harness import TIMEOUT_S, list_servers, run_chainps, wait_until
from test_command_outcomes import OWN_DISK
from test_etcd_members import run_trainer, wipe_directories
from test_periodic_checkpoints import set_checkpoint_keys
from test_safe_drain import MANUAL_DIRECTORY, add_empty_servers, add_servers, list_checkpoints
from test_shared_storage import set_disk_delays


def start_with_checkpoint(cluster, server_count):
    options = ["--checkpoint-dir", f"{OWN_DISK}/checkpoints", "--checkpoint-interval", 0]
    cluster.configure_nodes(*options, servers=server_count, ranges=server_count, thread_count=1)
    set_checkpoint_keys(cluster, min_failure_timeout_ms=500)  # An eviction makes copies.
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    run_trainer(cluster, 5)
    cluster.run_command("checkpoint", "--output", MANUAL_DIRECTORY)
    return list(cluster.servers)


def restart_server(cluster, name):
    """Returns once the new process holds its ranges."""

    def is_repaired(status):
        server_ids = {
            server["id"] for server in status["servers"] if server["name"] == name and server["state"] == "serving"
        }
        return server_ids - old_ids and status["healthy"] and status["settled"]

    old_ids = {server["id"] for server in cluster.get_status()["servers"]}
    cluster.restart_nodes(name)
    cluster.wait_for_status(is_repaired)


def check_checkpoint(cluster):
    run_chainps("restore", MANUAL_DIRECTORY, "--verify-only", "--cluster", cluster.source_file)


def count_copies(cluster):
    """Returns the least number of copies of a range."""
    ranges = [path.name.split("-")[2] for path in cluster.directory.glob("*/checkpoints/manual/range-*")]
    return min(map(ranges.count, ranges))


def test_checkpoint_survives_the_loss_of_all_disks_of_a_range(namespace_cluster):
    cluster = namespace_cluster
    start_with_checkpoint(cluster, 5)
    wait_until(lambda: count_copies(cluster) >= 4)
    cluster.wait_for_status(lambda status: status["settled"])
    cluster.kill_nodes(*cluster.get_chain())
    check_checkpoint(cluster)


def test_checkpoint_survives_the_replacement_of_three_servers_without_drains(namespace_cluster):
    cluster = namespace_cluster
    for name in start_with_checkpoint(cluster, 3):
        cluster.kill_nodes(name)
        shutil.rmtree(cluster.hosts[name].directory / "checkpoints")
        (new_name,) = add_servers(cluster, 1)
        cluster.wait_for_status(lambda status: status["healthy"] and status["settled"])
        wait_until(lambda: count_copies(cluster) >= 3)
        wait_until(lambda new_name=new_name: new_name in list_checkpoints(cluster)[0]["holders"])
    check_checkpoint(cluster)


def test_further_copy_leaves_space_for_later_checkpoints(namespace_cluster):
    cluster = namespace_cluster
    names = start_with_checkpoint(cluster, 3)
    byte_count = list_checkpoints(cluster)[0]["bytes"]
    host = cluster.hosts[name := cluster.add_server(thread_count=1)]
    (host.directory / "checkpoints").mkdir()
    host.run_command("mount", "-t", "tmpfs", "-o", f"size={byte_count}", "tmpfs", host.directory / "checkpoints")
    cluster.kill_nodes(names[0])
    cluster.start_nodes(name)
    wait_until(lambda: any("free bytes, but the disk has" in cluster.read_log(node) for node in cluster.managers))
    cluster.wait_for_status(lambda status: status["healthy"] and status["settled"])


def test_drain_after_a_wipe_of_etcd_hands_over_the_checkpoints(namespace_cluster):
    cluster = namespace_cluster
    names = start_with_checkpoint(cluster, 3)
    cluster.kill_nodes(*cluster.managers)
    wipe_directories(cluster, *cluster.managers)
    cluster.start_nodes(*cluster.managers)
    cluster.wait_until_ready()
    add_empty_servers(cluster, 3)
    cluster.run_command("drain", *names)
    cluster.kill_nodes(*names)
    check_checkpoint(cluster)


def test_server_does_not_exit_with_success_while_it_has_the_last_copy(namespace_cluster):
    cluster = namespace_cluster
    names = start_with_checkpoint(cluster, 3)
    new_names = [cluster.add_server(thread_count=1) for _ in range(3)]
    for name in new_names:  # A blocked directory stands for a disk that is too slow.
        (cluster.hosts[name].directory / "checkpoints").mkdir()
        (cluster.hosts[name].directory / "checkpoints/manual").touch()
    cluster.start_nodes(*new_names)
    cluster.wait_for_status(lambda status: set(new_names) <= set(list_servers(status, "serving")) and status["settled"])
    cluster.signal_nodes(signal.SIGTERM, *names)
    cluster.wait_for_status(lambda status: not set(names) & set(list_servers(status, "serving")))
    exit_codes = [cluster.processes[name].wait(TIMEOUT_S) for name in names]
    assert 1 in exit_codes  # A server that gets no answer in time cannot tell.
    assert f'this disk has in ["{MANUAL_DIRECTORY}"]' in cluster.read_log(names[exit_codes.index(1)])
    cluster.start_nodes(names[0])
    cluster.wait_for_status(lambda status: names[0] in list_servers(status, "serving") + list_servers(status, "spare"))
    check_checkpoint(cluster)


def test_new_servers_get_a_copy_before_the_cluster_is_settled(namespace_cluster):
    cluster = namespace_cluster
    names = start_with_checkpoint(cluster, 3)
    add_servers(cluster, 2)
    wait_until(lambda: count_copies(cluster) >= 4)
    cluster.kill_nodes(*names)
    check_checkpoint(cluster)


def test_drain_after_a_restart_and_a_wipe_of_etcd_finds_a_checkpoint_at_any_path(namespace_cluster):
    cluster = namespace_cluster
    names = start_with_checkpoint(cluster, 3)
    cluster.run_command("checkpoint", "--output", location := f"{OWN_DISK}/elsewhere")
    for name in names:
        restart_server(cluster, name)
    cluster.kill_nodes(*cluster.managers)
    wipe_directories(cluster, *cluster.managers)
    cluster.start_nodes(*cluster.managers)
    cluster.wait_until_ready()
    add_empty_servers(cluster, 3)
    cluster.run_command("drain", *names)
    cluster.kill_nodes(*names)
    run_chainps("restore", location, "--verify-only", "--cluster", cluster.source_file)


def test_checkpoint_is_saved_although_two_servers_crash_during_its_manifest(namespace_cluster, monkeypatch):
    cluster = namespace_cluster
    names = start_with_checkpoint(cluster, 3)[:2]
    with monkeypatch.context() as patch:
        set_disk_delays(patch)
        patch.setenv("CHAINPS_CRASHES_AT_MANIFEST", "1")
        for name in names:
            restart_server(cluster, name)
    with ThreadPoolExecutor() as executor:
        save = executor.submit(cluster.run_command, "checkpoint", "--output", location := f"{OWN_DISK}/second")
        assert [cluster.processes[name].wait(TIMEOUT_S) for name in names] == [-signal.SIGKILL] * 2
        cluster.start_nodes(*names)
        save.result()
    assert len(list(cluster.directory.glob("*/second/manifest.chainps"))) >= 2
    run_chainps("restore", location, "--verify-only", "--cluster", cluster.source_file)

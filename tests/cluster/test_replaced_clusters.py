"""Managers, servers and etcd backups that outlive the cluster to which they belong."""

import re
import shutil
import time

import pytest
from harness import list_servers, run_chainps, wait_until
from test_etcd_members import back_up_directories, restore_directories, run_trainer, wait_for_log, wipe_directories

import chainps


def start_and_save(cluster, *init_arguments):
    """Returns a checkpoint of step 5."""
    cluster.configure_nodes(*init_arguments, ranges=3, thread_count=1)
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    assert run_trainer(cluster, 5) == 5
    cluster.run_command("checkpoint", "--output", cluster.directory / "checkpoint")
    return cluster.directory / "checkpoint"


def start_restore(cluster, checkpoint, *options):
    """Returns the process of `chainps restore`, once it waits for the servers."""
    command = ["chainps", "restore", checkpoint, "--cluster", cluster.source_file, *options]
    restore = cluster.hosts["client"].start_process(*command, log_name="restore")
    wait_until(lambda: "Start the servers" in restore.log_file.read_text() or restore.poll() is not None)
    return restore


def restore_checkpoint(cluster, checkpoint, servers, *options):
    restore = start_restore(cluster, checkpoint, *options)
    cluster.start_nodes(*servers)
    assert restore.wait(120) == 0


def leave_restore_unfinished(cluster, checkpoint):
    """Kills a restore whose files no server can read, and returns its location. The servers must not be running."""
    shutil.copytree(checkpoint, cluster.hosts["client"].directory / "private")
    location = "/proc/self/cwd/private"  # Each host has its own working directory.
    restore = start_restore(cluster, location, "--assume-stopped")
    restore.kill()
    cluster.start_nodes(*cluster.servers)
    wait_until(lambda: "no reachable server has an intact copy" in cluster.run_command("status").stdout)
    return location


def get_refusal(cluster, checkpoint):
    """Returns the error, which may follow a warning that etcd was rolled back."""
    arguments = ["restore", checkpoint, "--cluster", cluster.source_file, "--timeout", 10]
    return run_chainps(*arguments, expect_success=False).stderr.splitlines()[-1]


def list_last_members(cluster):
    """Of the first three servers. One that is evicted before the others has left its chains, and can serve nobody."""
    logs = "".join(map(cluster.read_log, cluster.managers))
    chains = re.findall(r"map (\d+): range 0 epoch \d+ has members \[([^]]+)\]", logs)
    return sorted(max(chains, key=lambda chain: int(chain[0]))[1].split(", ")) if chains else cluster.servers[:3]


def add_servers(cluster):
    return [cluster.add_server(thread_count=1) for _ in range(3)]


def read_row_through_manager(cluster, name):
    path = cluster.write_file_for_manager(f"{name}:7100")
    with chainps.connect(path, timeout=60) as client:
        return client.get_table("table").pull([0])[0, 0]


def test_manager_that_was_paused_during_a_restore_writes_nothing_back(namespace_cluster):
    cluster = namespace_cluster
    checkpoint = start_and_save(cluster)
    cluster.run_command("drop-table", "table")
    with pytest.raises(chainps.NotFoundError):
        read_row_through_manager(cluster, "manager-2")
    cluster.pause_nodes("manager-2")
    cluster.kill_nodes(*cluster.servers)
    restore_checkpoint(cluster, checkpoint, cluster.servers)
    assert run_trainer(cluster, 5) == 10

    cluster.resume_nodes("manager-2")
    assert [read_row_through_manager(cluster, name) for name in reversed(cluster.managers)] == [10, 10, 10]


def test_manager_that_was_paused_during_a_restore_gives_new_servers_no_map(namespace_cluster):
    cluster = namespace_cluster
    checkpoint = start_and_save(cluster)
    cluster.pause_nodes("manager-2")
    cluster.kill_nodes(*cluster.servers)
    restore = start_restore(cluster, checkpoint, "--assume-stopped")
    cluster.pause_nodes("manager-0", "manager-1")
    cluster.start_nodes(*cluster.servers)
    cluster.resume_nodes("manager-2")
    time.sleep(2)  # The servers reach only the outdated manager.
    cluster.resume_nodes("manager-0", "manager-1")
    assert restore.wait(120) == 0
    assert run_trainer(cluster, 5) == 10


def test_worker_that_outlives_a_restore_changes_no_table(namespace_cluster):
    cluster = namespace_cluster
    checkpoint = start_and_save(cluster)
    with pytest.raises(chainps.WrongClusterError), chainps.connect(cluster.file) as survivor:
        cluster.kill_nodes(*cluster.servers)
        restore_checkpoint(cluster, checkpoint, cluster.servers)
        survivor.drop_table("table")
    assert run_trainer(cluster, 5) == 10


def test_servers_that_outlive_a_restore_serve_no_worker_and_convert_no_manager(namespace_cluster):
    cluster = namespace_cluster
    checkpoint = start_and_save(cluster)
    old_servers = list(cluster.servers)
    with pytest.raises(chainps.WrongClusterError), chainps.connect(cluster.file) as survivor:
        old_table = survivor.get_table("table")
        cluster.pause_nodes(*old_servers)
        new_servers = add_servers(cluster)
        restore_checkpoint(cluster, checkpoint, new_servers, "--assume-stopped")
        assert run_trainer(cluster, 5) == 10
        cluster_id = cluster.wait_for_map()["cluster_id"]

        # The restarted managers hear only the old servers, and hear them before etcd has a quorum.
        cluster.kill_nodes(*cluster.managers)
        cluster.pause_nodes(*new_servers)
        cluster.resume_nodes(*old_servers)
        cluster.start_nodes(*cluster.managers)
        assert cluster.wait_for_status(lambda status: status["ranges"])["cluster_id"] == cluster_id
        for name in old_servers:
            wait_for_log(cluster, name, "refuses clients: a restore has replaced")
        old_table.pull([0])
        pytest.fail("the replaced cluster has answered")
    cluster.resume_nodes(*new_servers)
    assert run_trainer(cluster) == 10


def test_restore_refuses_while_silent_servers_may_serve_a_worker(namespace_cluster):
    cluster = namespace_cluster
    checkpoint = start_and_save(cluster)
    with cluster.network.add_host("worker").enter_namespaces():
        survivor = chainps.connect(cluster.file, "trainer")
    with survivor:
        table = survivor.get_table("table")
        table.push([0], [[-1.0]])
        cluster.network.partition_hosts("worker", *cluster.servers)
        error = get_refusal(cluster, checkpoint)
        assert all(text in error for text in [*list_last_members(cluster), "--assume-stopped"])
        cluster.network.heal_links()
        table.push([0], [[-1.0]])
    assert run_trainer(cluster) == 7


def wipe_etcd(cluster):
    cluster.kill_nodes(*cluster.managers)
    wipe_directories(cluster, *cluster.managers)
    cluster.start_nodes(*cluster.managers)


def test_restore_refuses_while_servers_are_silent_after_etcd_was_wiped(namespace_cluster):
    cluster = namespace_cluster
    checkpoint = start_and_save(cluster)
    cluster.network.partition_hosts(*cluster.servers)
    cluster.kill_nodes(*cluster.managers)
    wipe_directories(cluster, *cluster.managers)
    cluster.start_nodes(*cluster.managers)
    assert "--assume-stopped" in get_refusal(cluster, checkpoint)


def test_restore_into_a_wiped_etcd_needs_the_exit_of_every_server_of_the_checkpoint(namespace_cluster):
    cluster = namespace_cluster
    checkpoint = start_and_save(cluster)
    cluster.kill_nodes("server-0")
    assert run_trainer(cluster, 5) == 10  # The other two serve without it.
    cluster.network.partition_hosts("server-1", "server-2")
    wipe_etcd(cluster)
    assert "server-1, server-2] do not answer" in get_refusal(cluster, checkpoint)
    restore_checkpoint(cluster, checkpoint, add_servers(cluster), "--assume-stopped")
    assert run_trainer(cluster) == 5


def replace_all_servers(cluster):
    """Returns the new servers. The addresses of the old ones refuse connections."""
    old_servers = list(cluster.servers)
    new_servers = add_servers(cluster)
    cluster.start_nodes(*new_servers)
    cluster.wait_for_status(lambda status: status["healthy"] and len(list_servers(status, "serving")) == 6)
    cluster.run_command("drain", *old_servers)
    cluster.kill_nodes(*old_servers)
    return new_servers


def test_restore_refuses_while_servers_are_silent_that_a_rolled_back_etcd_does_not_list(namespace_cluster):
    cluster = namespace_cluster
    start_and_save(cluster)
    back_up_directories(cluster, *cluster.managers)
    new_servers = replace_all_servers(cluster)
    checkpoint = cluster.directory / "later"
    cluster.run_command("checkpoint", "--output", checkpoint)
    cluster.network.partition_hosts(*new_servers)
    cluster.kill_nodes(*cluster.managers)
    restore_directories(cluster, *cluster.managers)
    cluster.start_nodes(*cluster.managers)
    assert "--assume-stopped" in get_refusal(cluster, checkpoint)


def test_restore_into_a_wiped_etcd_refuses_while_servers_newer_than_the_checkpoint_are_silent(namespace_cluster):
    cluster = namespace_cluster
    checkpoint = start_and_save(cluster)
    cluster.network.partition_hosts(*replace_all_servers(cluster))
    wipe_etcd(cluster)
    assert "--assume-stopped" in get_refusal(cluster, checkpoint)


def test_restore_proceeds_once_one_member_of_each_range_has_a_successor(namespace_cluster):
    cluster = namespace_cluster
    checkpoint = start_and_save(cluster)
    cluster.network.cut_links(cluster.managers, cluster.servers)  # All three remain members.
    cluster.network.power_off_hosts("server-0", "server-1")
    cluster.kill_nodes("server-2")
    cluster.network.heal_links()
    assert "--assume-stopped" in get_refusal(cluster, checkpoint)  # Its port refuses connections.
    restore_checkpoint(cluster, checkpoint, ["server-2", *add_servers(cluster)])
    assert run_trainer(cluster) == 5


@pytest.mark.parametrize("backup_kind", ["files", "image"])
def test_restore_into_a_rolled_back_etcd_needs_the_exit_of_every_server(namespace_cluster, backup_kind):
    cluster = namespace_cluster
    checkpoint = start_and_save(cluster)
    back_up_directories(cluster, *cluster.managers)  # They have the map of the checkpoint.
    if backup_kind == "image":
        for path in list(cluster.directory.glob("*.backup/**/chainps-inode")):
            path.unlink()  # It tells a copy of the files from an image of the disk.
    cluster.kill_nodes("server-0")
    assert run_trainer(cluster, 5) == 10  # The other two serve without it.
    cluster.network.partition_hosts("server-1", "server-2")
    cluster.kill_nodes(*cluster.managers)
    restore_directories(cluster, *cluster.managers)
    cluster.start_nodes(*cluster.managers)
    assert "--assume-stopped" in get_refusal(cluster, checkpoint)
    restore_checkpoint(cluster, checkpoint, add_servers(cluster), "--assume-stopped")
    assert run_trainer(cluster) == 5


def test_restore_into_a_rolled_back_etcd_trusts_no_recorded_stop(namespace_cluster):
    cluster = namespace_cluster
    checkpoint = start_and_save(cluster)
    cluster.run_command("stop")
    for name in cluster.servers:
        cluster.processes[name].wait()
    cluster.wait_for_status(lambda status: len(list_servers(status, "stopped")) == 3)
    back_up_directories(cluster, *cluster.managers)
    cluster.start_nodes(*cluster.servers)
    assert run_trainer(cluster, 5, timeout=60) == 10
    cluster.network.partition_hosts(*cluster.servers)
    cluster.kill_nodes(*cluster.managers)
    restore_directories(cluster, *cluster.managers)
    cluster.start_nodes(*cluster.managers)
    assert "--assume-stopped" in get_refusal(cluster, checkpoint)


def test_restore_refuses_while_a_firewall_resets_the_connections_to_the_servers(namespace_cluster):
    cluster = namespace_cluster
    checkpoint = start_and_save(cluster)
    with cluster.network.add_host("worker").enter_namespaces():
        survivor = chainps.connect(cluster.file, "trainer")
    with survivor:
        table = survivor.get_table("table")
        table.pull([0])
        cluster.network.partition_hosts("worker", *cluster.servers, verdict="reset")
        cluster.start_nodes(*add_servers(cluster))
        cluster.wait_for_status(lambda status: list_servers(status, "serving") == cluster.servers[3:])
        error = get_refusal(cluster, checkpoint)
        assert f"[{', '.join(list_last_members(cluster))}] do not answer" in error
        table.push([0], [[-1.0]])
        cluster.network.heal_links()
    assert run_trainer(cluster) == 6


def test_etcd_backup_from_before_a_restore_yields_to_the_restored_cluster(namespace_cluster):
    cluster = namespace_cluster
    checkpoint = start_and_save(cluster, "--durability", "disk")
    cluster.run_command("drop-table", "table")
    back_up_directories(cluster, *cluster.managers)
    cluster.kill_nodes(*cluster.servers)
    wipe_directories(cluster, *cluster.servers)
    restore_checkpoint(cluster, checkpoint, cluster.servers, "--assume-stopped")
    assert run_trainer(cluster, 5) == 10

    cluster.kill_nodes(*cluster.processes)
    restore_directories(cluster, *cluster.managers)
    cluster.start_nodes(*cluster.node_commands)
    assert run_trainer(cluster, timeout=60) == 10


def test_finished_restore_survives_an_immediate_power_loss_with_etcd(namespace_cluster):
    cluster = namespace_cluster
    checkpoint = start_and_save(cluster, "--durability", "disk")
    cluster.kill_nodes(*cluster.servers)
    restore_checkpoint(cluster, checkpoint, cluster.servers)
    cluster.pause_nodes(*cluster.processes)
    cluster.kill_nodes(*cluster.processes)
    wipe_directories(cluster, *cluster.managers)
    cluster.start_nodes(*cluster.node_commands)
    assert run_trainer(cluster, timeout=60) == 5


def test_saved_servers_keep_their_model_if_new_servers_start_a_cluster_in_a_wiped_etcd(namespace_cluster):
    cluster = namespace_cluster
    start_and_save(cluster, "--durability", "disk")
    old_servers = list(cluster.servers)
    cluster.kill_nodes(*cluster.processes)
    wipe_directories(cluster, *cluster.managers)
    cluster.start_nodes(*cluster.managers, *add_servers(cluster))
    cluster.wait_until_ready()

    cluster.start_nodes(*old_servers)
    status = cluster.wait_for_status(lambda status: status["etcd_error"] or len(status["servers"]) == 6)
    assert "has the data of cluster" in status["etcd_error"]
    assert not status["healthy"]

    cluster.kill_nodes(*cluster.processes)
    wipe_directories(cluster, *cluster.managers)
    cluster.start_nodes(*cluster.managers, *old_servers)
    assert run_trainer(cluster, timeout=60) == 5


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="this looks like a new deployment")
def test_new_servers_serve_no_empty_model_in_a_wiped_etcd(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(ranges=3, thread_count=1)
    assert run_trainer(cluster, 5) == 5
    cluster.kill_nodes(*cluster.processes)
    wipe_directories(cluster, *cluster.managers)
    cluster.start_nodes(*cluster.managers, *add_servers(cluster))
    with pytest.raises(chainps.TimeoutError):
        run_trainer(cluster, timeout=60)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="servers hold no lease")
def test_servers_that_a_restore_has_given_up_acknowledge_no_push_behind_a_partition(namespace_cluster):
    cluster = namespace_cluster
    checkpoint = start_and_save(cluster)
    old_servers, new_servers = list(cluster.servers), add_servers(cluster)
    with cluster.network.add_host("worker").enter_namespaces():
        survivor = chainps.connect(cluster.file, "trainer")
    with survivor:
        table = survivor.get_table("table")
        cluster.network.partition_hosts("worker", *old_servers)
        restore_checkpoint(cluster, checkpoint, new_servers, "--assume-stopped")
        with pytest.raises(chainps.Error):
            table.push([0], [[-1.0]])


def test_servers_keep_the_files_of_a_replaced_cluster_while_the_restore_is_unfinished(namespace_cluster):
    cluster = namespace_cluster
    checkpoint = start_and_save(cluster, "--durability", "disk")
    assert run_trainer(cluster, 5) == 10
    cluster_id = cluster.wait_for_map()["cluster_id"].lstrip("0")
    cluster.kill_nodes(*cluster.servers)
    leave_restore_unfinished(cluster, checkpoint)
    for name in cluster.servers:
        wait_until((cluster.get_data_directory(name) / f"configuration-0.{cluster_id}").exists)

    cluster.kill_nodes(*cluster.processes)
    wipe_directories(cluster, *cluster.managers)
    for name in cluster.servers:
        directory = cluster.get_data_directory(name)
        (directory / f"configuration-0.{cluster_id}").rename(directory / "configuration-0")
    cluster.start_nodes(*cluster.node_commands)
    assert run_trainer(cluster, timeout=60) == 10


def test_servers_remove_the_files_of_a_replaced_cluster_once_the_restore_has_finished(namespace_cluster):
    cluster = namespace_cluster
    checkpoint = start_and_save(cluster, "--durability", "disk")
    pattern = f"server-*/servers/*/*{cluster.wait_for_map()['cluster_id'].lstrip('0')}-*"
    assert list(cluster.directory.glob(pattern))
    restore_checkpoint(cluster, checkpoint, [])
    wait_until(lambda: not list(cluster.directory.glob(pattern)))
    cluster.restart_nodes(*cluster.processes)
    assert run_trainer(cluster, timeout=60) == 5


def roll_back_etcd_and_last_old_server(cluster):
    """Restarts the first servers at step 5. Returns them, and the stopped servers that have step 10."""
    start_and_save(cluster, "--durability", "disk")
    old_servers = list(cluster.servers)
    directory, backup = cluster.get_data_directory("server-2"), cluster.directory / "backup"
    cluster.pause_nodes("server-2")
    shutil.copytree(directory, backup, ignore=shutil.ignore_patterns("*.tmp"))
    cluster.resume_nodes("server-2")
    time.sleep(1)  # A slow copy gets the server evicted, and it must be a member again before the others crash.
    cluster.wait_until_ready()
    cluster.kill_nodes("server-0", "server-1")
    new_servers = add_servers(cluster)[:2]
    cluster.start_nodes(*new_servers)
    cluster.wait_for_status(
        lambda status: status["healthy"] and set(new_servers) < set(list_servers(status, "serving"))
    )
    assert run_trainer(cluster, 5) == 10

    # No node that starts now knows of the new servers.
    cluster.kill_nodes(*cluster.processes)
    wipe_directories(cluster, *cluster.managers, "server-2")
    backup.rename(directory)
    cluster.start_nodes(*cluster.managers, *old_servers)
    return old_servers, new_servers


@pytest.mark.xfail(
    strict=True,
    reason="no running node can tell this from a power loss at the time of the old directory",
    raises=pytest.fail.Exception,
)
def test_old_directory_and_wiped_etcd_serve_no_old_rows_before_a_newer_directory_returns(namespace_cluster):
    roll_back_etcd_and_last_old_server(namespace_cluster)
    with pytest.raises(chainps.TimeoutError):
        run_trainer(namespace_cluster)


def test_newer_directories_stop_a_cluster_that_continued_from_an_old_one_and_bring_their_rows_back(namespace_cluster):
    cluster = namespace_cluster
    old_servers, new_servers = roll_back_etcd_and_last_old_server(cluster)
    cluster.wait_until_ready()
    cluster.start_nodes(*new_servers)
    status = cluster.wait_for_status(lambda status: status["etcd_error"] or len(list_servers(status, "serving")) == 5)
    assert "its rows may be old" in status["etcd_error"]
    for name in old_servers:
        wait_for_log(cluster, name, "refuses clients")

    cluster.kill_nodes(*cluster.processes)
    wipe_directories(cluster, *cluster.managers)
    cluster.start_nodes(*cluster.managers, *new_servers)
    error = wait_until(
        lambda: cluster.get_status()["etcd_error"] or "",
        lambda error: "--accept-data-loss" in error and not any(name in error for name in new_servers),
    )
    cluster.run_command(*error.split("chainps ")[1].split())
    assert run_trainer(cluster, timeout=60) == 10

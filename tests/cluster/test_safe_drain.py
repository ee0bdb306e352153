"""A server that has drained has no replica, and no last copy of a checkpoint's file."""

import json
import shutil
import signal
import tomllib

import pytest
from harness import TIMEOUT_S, call_etcd, get_error, list_servers, run_chainps, wait_until
from test_command_outcomes import OWN_DISK
from test_etcd_members import run_trainer
from test_periodic_checkpoints import set_checkpoint_keys

MANUAL_DIRECTORY = f"{OWN_DISK}/checkpoints/manual"


def list_checkpoints(cluster):
    return json.loads(cluster.run_command("checkpoints", "list", "--json").stdout)


def start_with_checkpoints(cluster):
    """Starts three servers with a periodic and a manual checkpoint, after which the managers take no other."""
    cluster.configure_nodes("--checkpoint-dir", f"{OWN_DISK}/checkpoints", ranges=3, thread_count=1)
    set_checkpoint_keys(cluster, checkpoint_interval_s=1, min_failure_timeout_ms=500)  # An eviction makes copies.
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    run_trainer(cluster, 5)
    cluster.wait_for_status(lambda status: status.get("checkpoint"))
    set_checkpoint_keys(cluster, checkpoint_interval_s=0)
    cluster.restart_nodes(*cluster.managers)
    cluster.wait_until_ready()
    cluster.run_command("checkpoint", "--output", MANUAL_DIRECTORY)
    assert {entry["origin"] for entry in list_checkpoints(cluster)} == {"periodic", "manual"}
    return list(cluster.servers)


def add_servers(cluster, count):
    names = [cluster.add_server(thread_count=1) for _ in range(count)]
    cluster.start_nodes(*names)
    cluster.wait_for_status(lambda status: set(names) <= set(list_servers(status, "serving")) and status["settled"])
    return names


def add_empty_servers(cluster, count):
    """Deletes the further copies that they have received, so that only a handover can give them any."""
    names = add_servers(cluster, count)
    for address in tomllib.loads(cluster.file.read_text())["managers"]:
        command = ["status", "--json", "--cluster", cluster.write_file_for_manager(address)]
        wait_until(
            lambda command=command: json.loads(run_chainps(*command).stdout),
            lambda status: set(names) <= set(list_servers(status, "serving")) and status["settled"],
        )
    for name in names:
        shutil.rmtree(cluster.hosts[name].directory / "checkpoints", ignore_errors=True)
    return names


def gather_all_checkpoints(cluster, output_directory):
    """Gathering verifies a copy of each range."""
    checkpoints = list_checkpoints(cluster)
    assert len(checkpoints) >= 2
    for index, entry in enumerate(checkpoints):
        cluster.run_command("gather", entry["location"], "--output", output_directory / f"gathered-{index}")
    return checkpoints


def test_drain_hands_over_every_checkpoint(namespace_cluster, tmp_path):
    cluster = namespace_cluster
    names = start_with_checkpoints(cluster)
    locations = [entry["location"] for entry in list_checkpoints(cluster)]
    new_names = add_empty_servers(cluster, 3)
    # The command's cluster file has no etcd credentials, and a directory that the managers do not use.
    cluster.file.write_text(cluster.file.read_text().replace(f"{OWN_DISK}/checkpoints", f"{OWN_DISK}/outdated"))
    cluster.run_command("drain", *names)
    cluster.kill_nodes(*names)
    checkpoints = gather_all_checkpoints(cluster, tmp_path)
    assert [entry["location"] for entry in checkpoints] == locations
    assert all(entry["holders"] == new_names for entry in checkpoints)
    assert not list(cluster.directory.glob("*/outdated"))
    assert run_trainer(cluster, 2) == 7
    run_chainps("restore", MANUAL_DIRECTORY, "--cluster", cluster.source_file)
    assert run_trainer(cluster) == 5


@pytest.mark.parametrize("is_simultaneous", [False, True])
def test_scale_down_by_sigterm_hands_over_every_checkpoint(namespace_cluster, tmp_path, is_simultaneous):
    cluster = namespace_cluster
    names = start_with_checkpoints(cluster)
    add_empty_servers(cluster, 3)
    for group in [names] if is_simultaneous else [[name] for name in names]:
        cluster.signal_nodes(signal.SIGTERM, *group)
        assert [cluster.processes[name].wait(TIMEOUT_S) for name in group] == [0] * len(group)
    gather_all_checkpoints(cluster, tmp_path)


def test_interrupted_drain_hands_over_every_checkpoint(namespace_cluster, tmp_path):
    cluster = namespace_cluster
    names = start_with_checkpoints(cluster)
    new_names = add_empty_servers(cluster, 3)
    blockers = [cluster.hosts[name].directory / "checkpoints" for name in new_names]
    for path in blockers:  # No server can receive a file, so the command cannot finish before the signal.
        path.touch()
    drain = cluster.hosts["client"].start_process(
        "chainps", "drain", *names, "--cluster", cluster.file, log_name="drain"
    )
    cluster.wait_for_status(lambda status: list_servers(status, "draining") == names)
    drain.send_signal(signal.SIGTERM)  # A shell's background job ignores SIGINT.
    assert drain.wait(TIMEOUT_S) == -signal.SIGTERM
    cluster.kill_nodes("manager-0")
    for path in blockers:
        path.unlink()
    cluster.wait_for_status(lambda status: status["settled"])
    cluster.kill_nodes(*names)
    gather_all_checkpoints(cluster, tmp_path)


def test_drain_fails_while_no_server_can_take_the_last_copy(namespace_cluster, tmp_path):
    cluster = namespace_cluster
    names = start_with_checkpoints(cluster)
    new_names = add_empty_servers(cluster, 3)
    hosts = [cluster.hosts[name] for name in new_names]
    for host in hosts:
        (host.directory / "checkpoints").mkdir()
        host.run_command("mount", "-t", "tmpfs", "-o", "size=4k", "tmpfs", host.directory / "checkpoints")
        host.run_command("sh", "-c", "echo > checkpoints/filler", cwd=host.directory)
    error = get_error("drain", *names, "--cluster", cluster.file, "--timeout", 5)
    assert "last copy of a checkpoint" in error and "No space" in error
    status = cluster.get_status()
    assert status["healthy"] and not status["settled"]
    wait_until(lambda: "last copy of a checkpoint" in cluster.run_command("status").stdout)
    for host in hosts:
        host.run_command("mount", "-o", "remount,size=16m", host.directory / "checkpoints")
    cluster.run_command("drain", *names)
    cluster.kill_nodes(*names)
    gather_all_checkpoints(cluster, tmp_path)


@pytest.mark.parametrize("damage", ["truncated", "corrupt", "missing", "no manifest"])
def test_drain_trusts_no_damaged_copy(namespace_cluster, tmp_path, damage):
    cluster = namespace_cluster
    drained_name, *other_names = start_with_checkpoints(cluster)
    add_empty_servers(cluster, 1)
    for name in other_names:
        for path in cluster.hosts[name].directory.glob("checkpoints/*/range-*"):
            if damage == "no manifest":
                path.with_name("manifest.chainps").unlink(missing_ok=True)
            elif damage == "missing":
                path.unlink()
            else:
                path.write_bytes(path.read_bytes()[:-8] + (bytes(8) if damage == "corrupt" else b""))
    cluster.run_command("drain", drained_name)
    cluster.kill_nodes(drained_name)
    gather_all_checkpoints(cluster, tmp_path)


def test_drain_replaces_partial_copies(namespace_cluster, tmp_path):
    cluster = namespace_cluster
    names = start_with_checkpoints(cluster)
    for new_name in add_empty_servers(cluster, 3):
        directory = cluster.hosts[new_name].directory / "checkpoints"
        for name in names:
            shutil.copytree(cluster.hosts[name].directory / "checkpoints", directory, dirs_exist_ok=True)
        for path in directory.glob("*/manifest.chainps"):
            path.unlink()
        for path in directory.glob("*/range-*"):
            path.write_bytes(path.read_bytes()[:-1])
    cluster.run_command("drain", *names)
    cluster.kill_nodes(*names)
    gather_all_checkpoints(cluster, tmp_path)


def test_drain_does_not_wait_for_a_deleted_checkpoint(namespace_cluster):
    cluster = namespace_cluster
    names = start_with_checkpoints(cluster)
    add_empty_servers(cluster, 3)
    for name in names:
        shutil.rmtree(cluster.hosts[name].directory / "checkpoints/manual")
    cluster.run_command("drain", *names)


def test_drain_waits_for_a_paused_server_only_if_it_has_a_last_copy(namespace_cluster, tmp_path):
    cluster = namespace_cluster
    *names, last_name = start_with_checkpoints(cluster)
    new_names = add_empty_servers(cluster, 3)
    cluster.pause_nodes(names[0])
    cluster.wait_for_status(lambda status: list_servers(status, "evicted") == names[:1] and status["healthy"])
    cluster.run_command("drain", *names, "--timeout", 30)
    cluster.kill_nodes(*names)
    cluster.wait_for_status(lambda status: status["settled"])
    cluster.pause_nodes(last_name)
    for name in new_names:  # They have replaced the copies of the drained servers.
        shutil.rmtree(cluster.hosts[name].directory / "checkpoints", ignore_errors=True)
    assert "last copy of a checkpoint" in get_error("drain", last_name, "--cluster", cluster.file, "--timeout", 15)
    cluster.resume_nodes(last_name)
    cluster.run_command("drain", last_name, "--timeout", 30)
    cluster.kill_nodes(last_name)
    gather_all_checkpoints(cluster, tmp_path)


@pytest.mark.parametrize("reuses_names", [False, True])
def test_checkpoints_survive_the_replacement_of_every_server(namespace_cluster, tmp_path, reuses_names):
    cluster = namespace_cluster
    names = start_with_checkpoints(cluster)
    cluster.restart_nodes(names[-1])  # Its new process has the files, but another id.
    for index, name in enumerate(names):
        host = cluster.add_server(thread_count=1)
        if reuses_names and index > 0:
            command = cluster.node_commands[host]
            command[command.index(f"--name={host}")] = f"--name=server-{index - 1}"
        cluster.start_nodes(host)
        cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 4 and status["healthy"])
        cluster.run_command("drain", name)
        cluster.kill_nodes(name)
    gather_all_checkpoints(cluster, tmp_path)


def test_drain_ignores_the_old_map_of_a_manager_that_is_cut_off(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(ranges=3, thread_count=1)
    cluster.network.cut_links(["manager-2"], ["manager-0", "manager-1", *cluster.servers])
    wait_until(lambda: not call_etcd(cluster.source_file, 2, "/v3/kv/range", {"key": "AA=="}))
    command = ["status", "--json", "--cluster", cluster.write_file_for_manager("manager-2:7100")]
    wait_until(lambda: json.loads(run_chainps(*command).stdout)["etcd_error"])
    cluster.restart_nodes("server-0")
    wait_until(lambda: cluster.get_status("server-1"), lambda status: status["healthy"] and status["map_version"] > 2)
    for _ in range(12):  # The command asks a random manager first.
        assert "2 serving servers would remain" in get_error("drain", "server-0", "--cluster", cluster.file)

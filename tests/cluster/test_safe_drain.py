"""A server that `drain` calls safe to stop has no replica, and no last copy of a checkpoint."""

import json
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import TIMEOUT_S, call_etcd, get_error, list_servers, run_chainps, wait_until
from test_command_outcomes import OWN_DISK
from test_etcd_members import run_trainer


def set_key(path, key, value):
    path.write_text(re.sub(rf"(?m)^{key} = .*$", f"{key} = {value!r}", path.read_text()))


def wait_for_reported_checkpoint(cluster):
    for name in cluster.managers:
        command = ["status", "--json", "--cluster", cluster.write_file_for_manager(f"{name}:7100")]
        wait_until(lambda command=command: json.loads(run_chainps(*command).stdout).get("checkpoint"))


def start_with_periodic_checkpoint(cluster, checkpoint_directory):
    cluster.configure_nodes(ranges=3, thread_count=1)
    manager_files = [cluster.hosts[name].directory / "cluster.toml" for name in cluster.managers]
    for path in [cluster.source_file, *manager_files]:
        set_key(path, "checkpoint_directory", checkpoint_directory)
        set_key(path, "checkpoint_interval_s", 1)
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    run_trainer(cluster, 5)
    cluster.wait_for_status(lambda status: status.get("checkpoint"))
    for path in manager_files:
        set_key(path, "checkpoint_interval_s", 3600)
    cluster.restart_nodes(*cluster.managers)
    cluster.wait_until_ready()


def copy_checkpoint_to_a_new_server(cluster):
    """Returns the names of the old servers, and the directory of the new one, which has no etcd credentials."""
    start_with_periodic_checkpoint(cluster, f"{OWN_DISK}/checkpoints")
    names = list(cluster.servers)
    new_names = [cluster.add_server(thread_count=1) for _ in names]
    cluster.start_nodes(*new_names)
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 6 and status["settled"])
    directory = cluster.hosts[new_names[0]].directory
    for name in names:
        shutil.copytree(cluster.hosts[name].directory / "checkpoints", directory / "checkpoints", dirs_exist_ok=True)
    return names, directory


def test_drain_needs_no_etcd_credentials_if_other_servers_can_read_the_checkpoint(namespace_cluster):
    names, directory = copy_checkpoint_to_a_new_server(namespace_cluster)
    run_chainps("drain", *names, "--cluster", directory / "cluster.toml")


def test_drain_counts_no_partial_file_as_a_copy_of_the_checkpoint(namespace_cluster):
    names, directory = copy_checkpoint_to_a_new_server(namespace_cluster)
    for path in filter(Path.is_file, (directory / "checkpoints").rglob("*")):
        if "manifest" in path.name:
            path.unlink()
        else:
            path.write_bytes(path.read_bytes()[:-1])
    assert "last copy" in get_error("drain", *names, "--cluster", directory / "cluster.toml")


@pytest.mark.parametrize("damage", ["truncated", "corrupt", "no manifest"])
def test_drain_replaces_a_checkpoint_whose_other_copies_are_damaged(namespace_cluster, tmp_path, damage):
    cluster = namespace_cluster
    start_with_periodic_checkpoint(cluster, f"{OWN_DISK}/checkpoints")
    drained_name, *other_names = cluster.servers
    cluster.start_nodes(cluster.add_server(thread_count=1))
    status = cluster.wait_for_status(
        lambda status: len(list_servers(status, "serving")) == 4 and status.get("checkpoint")
    )
    old_directory = status["checkpoint"]["directory"]
    for name in other_names:
        for path in cluster.hosts[name].directory.glob("checkpoints/*/range-*"):
            content = path.read_bytes()
            if damage == "no manifest":
                path.with_name("manifest.chainps").unlink(missing_ok=True)
            else:
                path.write_bytes(content[:-8] + (bytes(8) if damage == "corrupt" else b""))
    run_chainps("drain", drained_name, "--cluster", cluster.source_file)
    cluster.kill_nodes(drained_name)
    status = cluster.wait_for_status(lambda status: status["checkpoint"]["directory"] != old_directory)
    run_chainps(
        "gather", status["checkpoint"]["directory"], "--cluster", cluster.file, "--output", tmp_path / "gathered"
    )


def test_drain_writes_its_checkpoint_to_the_directory_of_the_managers(namespace_cluster):
    cluster = namespace_cluster
    names, directory = copy_checkpoint_to_a_new_server(cluster)
    shutil.rmtree(directory / "checkpoints")
    set_key(cluster.source_file, "checkpoint_directory", "checkpoints")  # The default, which is relative to each file.
    run_chainps("drain", *names, "--cluster", cluster.source_file)
    assert list(directory.glob("checkpoints/*/manifest.chainps"))


def test_drain_writes_its_checkpoint_to_a_changed_absolute_directory(namespace_cluster):
    cluster = namespace_cluster
    names, directory = copy_checkpoint_to_a_new_server(cluster)
    shutil.rmtree(directory / "checkpoints")
    set_key(cluster.source_file, "checkpoint_directory", f"{OWN_DISK}/changed")
    run_chainps("drain", *names, "--cluster", cluster.source_file)
    assert list(directory.glob("changed/*/manifest.chainps"))


@pytest.mark.xfail(reason="the managers do not report their checkpoint_directory", raises=FileExistsError)
def test_drain_ignores_an_outdated_absolute_directory(namespace_cluster):
    cluster = namespace_cluster
    names, directory = copy_checkpoint_to_a_new_server(cluster)
    shutil.rmtree(directory / "checkpoints")
    for name in cluster.managers:
        set_key(cluster.hosts[name].directory / "cluster.toml", "checkpoint_directory", f"{OWN_DISK}/changed")
    cluster.restart_nodes(*cluster.managers)
    cluster.wait_until_ready()
    wait_for_reported_checkpoint(cluster)
    run_chainps("drain", *names, "--cluster", cluster.source_file)
    if (directory / "checkpoints").exists():
        raise FileExistsError(directory / "checkpoints")
    assert list(directory.glob("changed/*/manifest.chainps"))


@pytest.mark.xfail(reason="only the command replaces a retired checkpoint", raises=FileNotFoundError)
def test_interrupted_drain_replaces_the_checkpoint(namespace_cluster):
    cluster = namespace_cluster
    names, directory = copy_checkpoint_to_a_new_server(cluster)
    shutil.rmtree(directory / "checkpoints")
    cluster.network.cut_links(["client"], cluster.servers)  # The command cannot finish before the signal.
    drain = cluster.hosts["client"].start_process(
        "chainps", "drain", *names, "--cluster", cluster.source_file, log_name="drain"
    )
    cluster.wait_for_status(lambda status: list_servers(status, "draining") == names)
    drain.send_signal(signal.SIGTERM)  # A shell's background job ignores SIGINT.
    drain.wait(TIMEOUT_S)
    cluster.wait_for_status(lambda status: status["settled"])
    time.sleep(5)
    if not list(directory.glob("checkpoints/*/manifest.chainps")):
        raise FileNotFoundError("only the drained servers have a checkpoint")


@pytest.mark.parametrize("reuses_names", [False, True])
def test_drain_replaces_a_checkpoint_whose_last_copy_it_retires(namespace_cluster, tmp_path, reuses_names):
    cluster = namespace_cluster
    start_with_periodic_checkpoint(cluster, f"{OWN_DISK}/checkpoints")
    for index, name in enumerate(list(cluster.servers)):
        host = cluster.add_server(thread_count=1)
        if reuses_names and index > 0:
            command = cluster.node_commands[host]
            command[command.index(f"--name={host}")] = f"--name=server-{index - 1}"
        cluster.start_nodes(host)
        cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 4)
        run_chainps("drain", name, "--cluster", cluster.source_file)
        cluster.kill_nodes(name)

    def gather_latest_checkpoint():  # A manager's status follows etcd with a delay.
        directory = cluster.get_status()["checkpoint"]["directory"]
        command = ["chainps", "gather", directory, "--cluster", cluster.file, "--output", tmp_path / "gathered"]
        return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)

    wait_until(gather_latest_checkpoint, lambda result: result.returncode == 0)


def test_drain_ignores_the_old_map_of_a_manager_that_is_cut_off(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(ranges=3, thread_count=1)
    cluster.network.cut_links(["manager-2"], ["manager-0", "manager-1", *cluster.servers])
    wait_until(lambda: not call_etcd(cluster.source_file, 2, "/v3/kv/range", {"key": "AA=="}))
    wait_until(lambda: cluster.get_status()["etcd_error"])
    cluster.restart_nodes("server-0")
    wait_until(lambda: cluster.get_status("server-1"), lambda status: status["healthy"] and status["map_version"] > 2)
    for _ in range(12):  # The command asks a random manager first.
        assert "2 serving servers would remain" in get_error("drain", "server-0", "--cluster", cluster.file)

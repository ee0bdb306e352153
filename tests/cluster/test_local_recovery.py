"""A recovery from the servers' files loses no saved model, whichever processes are killed."""

import contextlib
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import (
    TIMEOUT_S,
    Cluster,
    get_error,
    has_exited,
    kill_processes,
    list_pids,
    list_servers,
    read_cluster_file,
    run_chainps,
    wait_until,
)
from test_lifecycle import push_row
from test_local_model import crash_cluster, read_node_pids

import chainps

BACKUP_NAME = "chainps-recovery"


def stop_servers(cluster):
    cluster.run_command("stop")
    cluster.stop()


def pause_recovery(cluster, start_process, *options):
    """Returns a paused `up` whose cluster has recovered every range."""
    pids = read_node_pids(cluster)
    last_server = max(pids)
    up = start_process("chainps", "up", "--data-dir", cluster.data_directory, *options, start_new_session=True)
    while read_node_pids(cluster).get(last_server) in (pids[last_server], None):
        assert up.poll() is None
    up.send_signal(signal.SIGSTOP)
    if "serving" in up.log_file.read_text():
        pytest.skip("the recovery was faster than this test")
    cluster.wait_for_status(lambda status: status["healthy"])
    return up


@pytest.mark.parametrize("origin", ["stop without a server", "stop and lost directory", "synced epoch"])
def test_crash_of_all_processes_during_a_recovery_loses_nothing(cluster, start_process, origin):
    cluster.start("--threads", 1, servers=4 if origin == "stop without a server" else 3, ranges=4)
    if origin != "stop and lost directory":
        cluster.control_nodes("kill", "server-1")
    with chainps.connect(cluster.file) as client:
        client.create_table("item", 1, chainps.SGD(lr=1), chainps.Zeros()).push(range(1000), [[-1]] * 1000)
    crash_cluster(cluster) if origin == "synced epoch" else stop_servers(cluster)
    if origin == "stop and lost directory":
        shutil.rmtree(cluster.data_directory / "servers/server-1")
    for _ in range(2):
        pause_recovery(cluster, start_process)
        crash_cluster(cluster)
    if origin != "synced epoch":
        cluster.stop()  # It reports no loss.
    cluster.start()
    with chainps.connect(cluster.file) as client:
        assert (client.get_table("item").pull(range(1000)) == 1).all()
    assert not list(cluster.data_directory.rglob(BACKUP_NAME + "*"))


@pytest.mark.parametrize("victims", ["up", "servers"])
def test_worker_waits_for_a_recovery_that_is_killed_and_repeated(cluster, start_process, victims):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    with chainps.connect(cluster.file, "trainer", timeout=3 * TIMEOUT_S) as client, ThreadPoolExecutor() as executor:
        table = client.get_table("item")
        stop_servers(cluster)
        push = executor.submit(table.push, [7], [[-1]])
        up = pause_recovery(cluster, start_process)
        with pytest.raises(chainps.TimeoutError):
            chainps.connect(cluster.file, timeout=2)
        assert not push.done()
        if victims == "up":
            up.kill()
        else:
            kill_processes([pid for name, pid in read_node_pids(cluster).items() if name.startswith("server")])
            up.send_signal(signal.SIGCONT)
        assert up.wait(TIMEOUT_S) != 0
        cluster.start()
        push.result()
    assert push_row(cluster) == 3


def test_recovered_model_is_in_a_checkpoint_before_its_files_are_deleted(cluster):
    cluster.start("--threads", 1, ranges=3)
    for value in range(1, 4):
        assert push_row(cluster) == value
        stop_servers(cluster)
        cluster.start()
    assert len(list(cluster.data_directory.glob("checkpoints/*"))) == 2
    crash_cluster(cluster)
    error = run_chainps("up", "--data-dir", cluster.data_directory, expect_success=False).stderr
    run_chainps(*shlex.split(re.search("chainps (up .*)", error)[1]), "--detach")
    assert push_row(cluster) == 4


def test_recovery_without_a_checkpoint_serves_with_the_printed_command(cluster, tmp_path):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    stop_servers(cluster)
    (cluster.data_directory / "checkpoints").touch()
    error = run_chainps("up", "--detach", "--data-dir", cluster.data_directory, expect_success=False).stderr
    assert "in no checkpoint" in run_chainps(*shlex.split(re.search("chainps (up .*)", error)[1]), "--detach").stderr
    assert push_row(cluster) == 2
    run_chainps("down", "--data-dir", cluster.data_directory, "--output", tmp_path / "output")
    cluster.start()
    assert push_row(cluster) == 3


def test_recovery_that_cannot_take_a_checkpoint_fails_and_keeps_the_model(cluster):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    stop_servers(cluster)
    (cluster.data_directory / "checkpoints").touch()
    run_chainps("up", "--detach", "--data-dir", cluster.data_directory, expect_success=False)
    with pytest.raises(chainps.Error, match="files are kept"):
        chainps.LocalCluster(cluster.data_directory)
    assert not list_pids(cluster.data_directory)  # Both failures have killed all servers.
    cluster.stop()  # It reports no loss.
    (cluster.data_directory / "checkpoints").unlink()
    cluster.start()
    assert push_row(cluster) == 2


def test_checkpoints_of_killed_recoveries_are_removed(cluster, start_process):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    with chainps.connect(cluster.file) as client:
        client.create_table("large", 64).assign(range(100_000), np.ones((100_000, 64), np.float32))
    stop_servers(cluster)
    for _ in range(2):
        directories = set(cluster.data_directory.glob("checkpoints/*"))
        up = start_process("chainps", "up", "--data-dir", cluster.data_directory)
        while set(cluster.data_directory.glob("checkpoints/*")) <= directories:
            assert up.poll() is None
        up.kill()
        crash_cluster(cluster)
        if list(cluster.data_directory.glob("checkpoints/*/manifest.chainps")):
            pytest.skip("the checkpoint was faster than this test")
    cluster.start()
    assert len(list(cluster.data_directory.glob("checkpoints/*"))) == 1
    assert push_row(cluster) == 2


def test_recovery_succeeds_if_a_later_checkpoint_has_expired_its_own(cluster, start_process):
    cluster.start("--threads", 1, "--checkpoint-interval", 1, ranges=3)
    push_row(cluster)
    with chainps.connect(cluster.file) as client:
        client.create_table("large", 64).assign(range(100_000), np.ones((100_000, 64), np.float32))
    stop_servers(cluster)

    def read_checkpoint_names():
        return set(json.loads((cluster.data_directory / "model.json").read_text())["automatic_checkpoints"])

    old_names = read_checkpoint_names()
    up = start_process("chainps", "up", "--data-dir", cluster.data_directory)
    while not (names := read_checkpoint_names() - old_names):
        assert up.poll() is None
        if "serving" in up.log_file.read_text():
            pytest.skip("the recovery was faster than this test")
    directory = cluster.data_directory / "checkpoints" / names.pop()
    while not directory.exists() and "serving" not in up.log_file.read_text():
        assert up.poll() is None
    up.send_signal(signal.SIGSTOP)
    try:
        if not directory.exists() or (directory / "manifest.chainps").exists():
            pytest.skip("the checkpoint was faster than this test")
        wait_until(lambda: not directory.exists())
        directory.touch()  # Makes a repeated attempt fail, as a removal during its writes does.
    finally:
        up.send_signal(signal.SIGCONT)
    wait_until(lambda: up.poll() is not None or "is serving" in up.log_file.read_text())
    assert up.poll() is None
    assert push_row(cluster) == 2


@pytest.mark.parametrize("node_directory", ["servers/server-0", "etcd/etcd-0"])
def test_up_and_down_ignore_an_unreadable_lost_and_found(cluster, node_directory):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    stop_servers(cluster)
    directory = cluster.data_directory / node_directory / "lost+found"
    directory.mkdir(mode=0)
    # Without these capabilities, file modes apply to root too.
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
    for command in (["up", "--detach"], ["down"], ["up", "--detach"]):
        arguments = [*prefix, "chainps", *command, "--data-dir", cluster.data_directory]
        subprocess.run(arguments, check=True, timeout=2 * TIMEOUT_S)
    assert push_row(cluster) == 2
    directory.rmdir()


def test_backup_of_an_earlier_recovery_is_not_used(cluster, start_process, tmp_path):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    stop_servers(cluster)
    pause_recovery(cluster, start_process)
    backups = [path.relative_to(cluster.data_directory) for path in cluster.data_directory.rglob(BACKUP_NAME)]
    for path in backups:
        shutil.copytree(cluster.data_directory / path, tmp_path / "copy" / path)
    crash_cluster(cluster)
    cluster.start()
    push_row(cluster)
    stop_servers(cluster)
    shutil.copytree(tmp_path / "copy", cluster.data_directory, dirs_exist_ok=True)
    cluster.start()
    assert push_row(cluster) == 3


def test_up_leaves_a_recovered_disk_cluster_running_after_its_launcher_was_killed(cluster, start_process):
    cluster.start("--durability", "disk", "--threads", 1, ranges=3)
    push_row(cluster)
    crash_cluster(cluster)
    previous_pid = read_node_pids(cluster)["server-2"]
    up = start_process("chainps", "up", "--detach", "--data-dir", cluster.data_directory)
    while read_node_pids(cluster).get("server-2") in (previous_pid, None):
        assert up.poll() in (None, 0)
    kill_processes(list_pids(b"up\0--detach\0--data-dir\0" + bytes(cluster.data_directory)))
    assert push_row(cluster) == 2
    assert "already running" in get_error("up", "--detach", "--data-dir", cluster.data_directory)


def test_recovered_cluster_ends_with_its_launcher(cluster, start_process):
    cluster.start("--threads", 1, ranges=3)
    stop_servers(cluster)
    up = start_process("chainps", "up", "--data-dir", cluster.data_directory)
    wait_until(lambda: "serving" in up.log_file.read_text())
    up.kill()
    wait_until(lambda: not list_pids(cluster.data_directory))


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_recovery_without_enough_memory_ends_on_a_signal(cluster, start_process, durability):
    cluster.start("--durability", durability, "--threads", 1, "--memory-limit", "128MiB", servers=4, ranges=8)
    ids = np.arange(300_000)
    with chainps.connect(cluster.file) as client:
        client.create_table("item", 32).assign(ids, np.ones((len(ids), 32), np.float32))
    stop_servers(cluster) if durability == "memory" else crash_cluster(cluster)
    previous_pid = read_node_pids(cluster)["server-3"]
    up = start_process("chainps", "up", "--detach", "--data-dir", cluster.data_directory, "--memory-limit", "20MiB")
    wait_until(lambda: read_node_pids(cluster).get("server-3") not in (previous_pid, None))
    up.terminate()
    assert up.wait(TIMEOUT_S) == 1
    assert not list_pids(cluster.data_directory)
    cluster.start("--memory-limit", "128MiB")
    with chainps.connect(cluster.file) as client:
        assert (client.get_table("item").pull(ids) == 1).all()


def start_external_server(cluster, start_process, name="external", *arguments, cluster_file=None):
    options = [*arguments, "--name", name, "--threads", 1, "--listen", "127.0.0.1:0"]
    return start_process("chainps", "server", "--cluster", cluster_file or cluster.file, *options)


def copy_cluster_file(cluster):
    directory = cluster.data_directory.with_name("copy")
    directory.mkdir()
    shutil.copy(cluster.data_directory / read_cluster_file(cluster.file)["secret_file"], directory)
    return shutil.copy(cluster.file, directory)


def pause_recovery_with_external_server(cluster, start_process, copies_cluster_file=False):
    cluster.start("--threads", 1, ranges=4)
    cluster_file = copy_cluster_file(cluster) if copies_cluster_file else None
    server = start_external_server(cluster, start_process, cluster_file=cluster_file)
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 4 and status["settled"])
    push_row(cluster)
    stop_servers(cluster)
    server.wait(TIMEOUT_S)
    start_external_server(cluster, start_process, cluster_file=cluster_file)
    return pause_recovery(cluster, start_process)


def test_killed_recovery_of_a_cluster_with_an_external_server_loses_nothing(cluster, start_process):
    up = pause_recovery_with_external_server(cluster, start_process, copies_cluster_file=True)
    up.kill()
    up.wait()
    assert "already running" in get_error("up", "--detach", "--data-dir", cluster.data_directory, timeout=TIMEOUT_S)
    cluster.stop()
    cluster.start()
    assert push_row(cluster) == 2


def test_crash_during_a_recovery_with_an_external_server_keeps_the_model_of_the_stop(cluster, start_process):
    pause_recovery_with_external_server(cluster, start_process)
    crash_cluster(cluster)
    start_external_server(cluster, start_process)
    cluster.start()
    assert push_row(cluster) == 2


@pytest.mark.xfail(reason="no recovery backup includes a server with a copy of the cluster file", raises=AssertionError)
def test_crash_during_a_recovery_with_a_copied_cluster_file_keeps_the_model_of_the_stop(cluster, start_process):
    pause_recovery_with_external_server(cluster, start_process, copies_cluster_file=True)
    crash_cluster(Cluster(cluster.data_directory.parent))  # Includes the external server.
    start_external_server(
        cluster, start_process, cluster_file=cluster.data_directory.with_name("copy") / "cluster.toml"
    )
    run_chainps("up", "--detach", "--data-dir", cluster.data_directory, timeout=TIMEOUT_S)
    assert push_row(cluster) == 2


@pytest.mark.parametrize("state", ["serving", "managers paused", "managers killed", "stopped"])
@pytest.mark.parametrize("location", ["default", "option", "copied cluster file"])
def test_down_keeps_a_model_that_only_external_servers_have(cluster, start_process, tmp_path, state, location):
    def start_server(name):
        options = ["--data-dir", tmp_path / name] if location == "option" else []
        return start_external_server(cluster, start_process, name, *options, cluster_file=cluster_file)

    def start_servers():
        return [start_server(f"external-{index}") for index in range(3)]

    cluster.start("--threads", 1, ranges=6)
    cluster_file = copy_cluster_file(cluster) if location == "copied cluster file" else None
    servers = start_servers()
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 6 and status["settled"])
    cluster.run_command("drain", "server-0", "server-1", "server-2")
    cluster.control_nodes("kill", "server-0", "server-1", "server-2")
    cluster.wait_for_status(
        lambda status: {server["state"] for server in status["servers"]} <= {"serving", "crashed", "removed"}
    )
    push_row(cluster)
    if state == "managers killed":
        if cluster_file:  # The launcher polls the managers.
            wait_until(
                lambda: '"has_unlinked_server": false' not in (cluster.data_directory / "processes.json").read_text()
            )
        cluster.control_nodes("kill", "manager-0", "manager-1", "manager-2")
    elif state == "managers paused":
        cluster.control_nodes("pause", "manager-0", "manager-1", "manager-2")
    elif state == "stopped":
        cluster.run_command("stop")
    run_chainps("down", "--data-dir", cluster.data_directory, expect_success=state != "managers killed")
    if state != "managers killed":
        for server in servers:
            server.kill()
            server.wait()
    if state == "stopped":
        cluster.stop()  # A repetition succeeds too.
        start_servers()
    cluster.start("--threads", 1)
    assert push_row(cluster) == 2


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_up_after_an_interrupted_restore_prints_the_command_that_repeats_it(
    cluster, start_process, tmp_path, durability
):
    cluster.start("--durability", durability, "--threads", 1, ranges=3)
    push_row(cluster)
    cluster.run_command("checkpoint", "--output", tmp_path / "saved")
    push_row(cluster)
    cluster.run_command("stop")
    wait_until(lambda: all(has_exited(pid) for name, pid in read_node_pids(cluster).items() if "server" in name))
    restore = start_process("chainps", "restore", tmp_path / "saved", "--cluster", cluster.file)
    wait_until(lambda: "Start the servers" in restore.log_file.read_text())
    restore.kill()
    cluster.stop()
    error = run_chainps("up", "--detach", "--data-dir", cluster.data_directory, expect_success=False).stderr
    run_chainps(*shlex.split(re.search("chainps (up .*--restore.*)", error)[1]), "--detach")
    assert push_row(cluster) == 2


def test_up_can_be_repeated_at_once_after_its_launcher_was_killed(cluster, start_process):
    for value in range(1, 5):
        options = ["--durability", "disk", "--threads", 1, "--ranges", 3]
        up = start_process("chainps", "up", "--data-dir", cluster.data_directory, *options)
        wait_until(lambda up=up: up.poll() is not None or "is serving" in up.log_file.read_text())
        assert up.poll() is None, up.log_file.read_text()
        assert push_row(cluster) == value
        up.kill()
        up.wait()


def test_recovery_refuses_to_start_beside_a_new_external_server(cluster, start_process):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    stop_servers(cluster)
    options = ["--data-dir", cluster.data_directory / "servers/external"]
    # With the cluster's own file, it would wait for the recovery's backup.
    server = start_external_server(
        cluster, start_process, "external", *options, cluster_file=copy_cluster_file(cluster)
    )
    wait_until(lambda: len(list(cluster.data_directory.glob("servers/external/*"))) > 1)
    assert "cannot join during a recovery" in get_error("up", "--detach", "--data-dir", cluster.data_directory)
    server.terminate()
    server.wait(TIMEOUT_S)
    cluster.start()
    assert push_row(cluster) == 2


def test_recovery_asks_for_a_restart_of_a_server_that_has_joined_after_the_stop(cluster, start_process):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    cluster.run_command("stop")
    wait_until(lambda: all(has_exited(pid) for name, pid in read_node_pids(cluster).items() if "server" in name))
    server = start_external_server(cluster, start_process)
    wait_until(lambda: "admitted" in server.log_file.read_text())
    cluster.stop()
    assert "restart it" in get_error("up", "--detach", "--data-dir", cluster.data_directory)
    server.terminate()
    server.wait(TIMEOUT_S)
    start_external_server(cluster, start_process)
    cluster.start()
    assert push_row(cluster) == 2


def test_later_clusters_keep_the_recovery_checkpoint_of_one_that_crashed(cluster, tmp_path):
    cluster.start("--threads", 1, ranges=3)
    cluster.run_command("checkpoint", "--output", tmp_path / "other")
    stop_servers(cluster)
    cluster.start()
    (manifest,) = cluster.data_directory.glob("checkpoints/*/manifest.chainps")
    crash_cluster(cluster)
    for _ in range(2):
        cluster.start("--restore", tmp_path / "other", "--threads", 1, ranges=3)
        cluster.stop()
    assert manifest.exists()


def test_up_starts_after_an_external_server_was_stopped_after_down(cluster, start_process):
    cluster.start("--threads", 1, ranges=4)
    server = start_external_server(cluster, start_process)
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 4 and status["settled"])
    cluster.stop()
    server.terminate()
    server.wait(TIMEOUT_S)
    cluster.start()


def test_restore_that_completes_during_a_failed_recovery_needs_no_repetition(cluster, start_process, tmp_path):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    cluster.run_command("checkpoint", "--output", tmp_path / "saved")
    push_row(cluster)
    cluster.run_command("stop")
    wait_until(lambda: all(has_exited(pid) for name, pid in read_node_pids(cluster).items() if "server" in name))
    restore = start_process("chainps", "restore", tmp_path / "saved", "--cluster", cluster.file)
    wait_until(lambda: "Start the servers" in restore.log_file.read_text())
    cluster.stop()
    (cluster.data_directory / "checkpoints").touch()
    cluster.start()  # The restored checkpoint has the model, so it needs no other.
    assert restore.wait(TIMEOUT_S) == 0
    assert push_row(cluster) == 2


def test_failed_recovery_keeps_the_files_that_were_moved_back_during_it(cluster, start_process, tmp_path):
    cluster.start("--threads", 1, servers=4, ranges=4)
    push_row(cluster)
    stop_servers(cluster)
    paths = list(cluster.data_directory.glob("servers/server-[0-2]/*"))
    for index, path in enumerate(paths):
        path.rename(tmp_path / f"file-{index}")
    previous_pid = read_node_pids(cluster)["server-3"]
    start_process("chainps", "up", "--data-dir", cluster.data_directory)
    wait_until(lambda: read_node_pids(cluster).get("server-3") not in (previous_pid, None))
    crash_cluster(cluster)
    for index, path in enumerate(paths):
        (tmp_path / f"file-{index}").rename(path)
    cluster.start()
    assert push_row(cluster) == 2


def test_recovered_cluster_admits_workers_after_its_directory_was_moved(cluster, tmp_path):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    stop_servers(cluster)
    cluster.start()
    moved = Cluster(cluster.data_directory.rename(tmp_path / "moved"))
    try:
        assert push_row(moved) == 2
    finally:
        moved.data_directory.rename(cluster.data_directory)


def test_no_server_is_added_to_a_recovery_that_may_be_rolled_back(cluster, start_process):
    cluster.start("--threads", 1, ranges=3)
    stop_servers(cluster)
    pause_recovery(cluster, start_process).kill()
    assert "is recovering" in get_error("local", "add-server", "--data-dir", cluster.data_directory)


def test_old_and_empty_directory_of_a_synced_range_serve_no_old_rows(cluster, start_process, tmp_path):
    servers = cluster.data_directory / "servers"
    cluster.start("--threads", 1, ranges=3)
    cluster.control_nodes("kill", "server-1")
    push_row(cluster)
    shutil.copytree(servers / "server-0", tmp_path / "old", ignore=shutil.ignore_patterns("*-tmp"))
    push_row(cluster)
    crash_cluster(cluster)
    for name in ("server-0", "server-2"):
        shutil.rmtree(servers / name)
    (tmp_path / "old").rename(servers / "server-0")
    up = start_process("chainps", "up", "--data-dir", cluster.data_directory)
    with contextlib.suppress(AssertionError):  # It may wait for an operator.
        wait_until(lambda: up.poll() is not None or "is serving" in up.log_file.read_text())
    assert "is serving" not in up.log_file.read_text() or push_row(cluster) == 3


def test_up_reports_a_lost_model_promptly_beside_an_external_server(cluster, start_process):
    cluster.start("--threads", 1, ranges=4)
    push_row(cluster)
    crash_cluster(cluster)
    for member_directory in (cluster.data_directory / "etcd").glob("etcd-*/member"):
        shutil.rmtree(member_directory.parent)
    start_external_server(cluster, start_process)
    wait_until((cluster.data_directory / "servers" / "external").exists)
    result = run_chainps("up", "--detach", "--data-dir", cluster.data_directory, timeout=10, expect_success=False)
    assert "lost" in result.stderr


def test_stop_during_a_recovery_loses_nothing_on_disks_that_hold_one_save(namespace_cluster, start_process, tmp_path):
    """The hard links of the recovery backup keep the replaced snapshots allocated, so this stop cannot save."""
    cluster = Cluster(tmp_path / "small")
    directories = [cluster.data_directory / f"servers/server-{index}" for index in range(3)]
    ids = np.arange(40_000)
    with contextlib.ExitStack() as stack:
        stack.callback(crash_cluster, cluster)
        cluster.start("--threads", 1, ranges=3)
        with chainps.connect(cluster.file) as client:
            client.create_table("item", 64).assign(ids, np.ones((len(ids), 64), np.float32))
        stop_servers(cluster)
        for directory in directories:
            original = directory.rename(tmp_path / directory.name)
            directory.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", directory], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
            shutil.copytree(original, directory, dirs_exist_ok=True)
        pause_recovery(cluster, start_process)
        assert "cannot save" in get_error("stop", "--cluster", cluster.file)
        crash_cluster(cluster)
        cluster.start()
        with chainps.connect(cluster.file) as client:
            assert (client.get_table("item").pull(ids) == 1).all()

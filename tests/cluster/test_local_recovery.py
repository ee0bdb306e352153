"""`up` continues with every acknowledged push of a stopped cluster, whichever processes are killed meanwhile."""

import contextlib
import os
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from counting_workers import check_counts, run_workers, wait_for_steps
from harness import (
    TIMEOUT_S,
    Cluster,
    get_error,
    kill_processes,
    list_pids,
    list_servers,
    read_cluster_file,
    run_chainps,
    wait_until,
)
from test_lifecycle import push_row
from test_local_model import crash_cluster, read_node_pids, run_advised_restore, run_down

import chainps

NO_INTERVAL = ["--checkpoint-interval", 0]


def run_up(cluster, *arguments, **options):
    return run_chainps("up", "--detach", "--data-dir", cluster.data_directory, *arguments, **options)


def wait_until_serving(up):
    wait_until(lambda: up.poll() is not None or "is serving" in up.log_file.read_text())
    assert up.poll() is None, up.log_file.read_text()


def start_nodes(cluster, start_process, *arguments):
    """Returns an `up` that has started all nodes of a cluster that has run before."""
    pids = read_node_pids(cluster)
    last_server = max(pids)
    up = start_process("chainps", "up", "--data-dir", cluster.data_directory, *arguments, start_new_session=True)
    while read_node_pids(cluster).get(last_server) in (pids[last_server], None):
        assert up.poll() in (None, 0)
    return up


def block_checkpoints(cluster):
    """Makes every checkpoint fail, so that only the servers' files can have the model. They need NO_INTERVAL."""
    shutil.rmtree(cluster.data_directory / "checkpoints", ignore_errors=True)
    (cluster.data_directory / "checkpoints").touch()


def start_external_server(cluster, start_process, name="external", *arguments, cluster_file=None):
    options = [*arguments, "--name", name, "--threads", 1, "--listen", "127.0.0.1:0"]
    return start_process("chainps", "server", "--cluster", cluster_file or cluster.file, *options)


@pytest.mark.parametrize("origin", ["stop without a server", "stop and lost directory", "synced epoch"])
def test_crash_of_all_processes_before_the_next_checkpoint_loses_nothing(cluster, origin):
    cluster.start("--threads", 1, servers=4 if origin == "stop without a server" else 3, ranges=4)
    if origin != "stop and lost directory":
        cluster.control_nodes("kill", "server-1")
    if origin == "synced epoch":
        cluster.wait_for_pair_snapshots()
    push_row(cluster)
    crash_cluster(cluster) if origin == "synced epoch" else cluster.stop()
    if origin == "stop and lost directory":
        shutil.rmtree(cluster.data_directory / "servers/server-1")
    block_checkpoints(cluster)
    for value in (2, 3, 4):
        run_up(cluster, *NO_INTERVAL)
        assert push_row(cluster) == value
        crash_cluster(cluster)


def test_crash_after_the_next_checkpoint_keeps_the_model_of_the_stop(cluster):
    cluster.start("--threads", 1, *NO_INTERVAL, ranges=3)
    push_row(cluster)
    cluster.run_command("stop")  # Only the servers' files have the push.
    cluster.stop()
    run_up(cluster)
    cluster.wait_for_status(lambda status: not status["awaits_checkpoint"])
    wait_until(lambda: not list(cluster.data_directory.glob("servers/*/*.snapshot")))
    crash_cluster(cluster)
    assert "may be lost" in run_down(cluster, expect_success=False).stderr
    run_advised_restore(cluster)
    assert push_row(cluster) == 2


def test_allow_unsaved_model_deletes_the_files_without_a_checkpoint(cluster):
    cluster.start("--threads", 1, *NO_INTERVAL, ranges=3)
    push_row(cluster)
    cluster.stop()
    checkpoints = list(cluster.data_directory.glob("checkpoints/*"))
    run_up(cluster, "--allow-unsaved-model")
    wait_until(lambda: not list(cluster.data_directory.glob("servers/*/*.snapshot")))
    assert list(cluster.data_directory.glob("checkpoints/*")) == checkpoints
    assert push_row(cluster) == 2


@pytest.mark.parametrize("victims", ["none", "up", "servers"])
def test_worker_continues_across_down_and_up(cluster, start_process, victims):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    cluster_file = cluster.file.read_text()
    with chainps.connect(cluster.file, "trainer", timeout=3 * TIMEOUT_S) as client, ThreadPoolExecutor() as executor:
        table = client.get_table("item")
        cluster.stop()
        push = executor.submit(table.push, [7], [[-1]])
        if victims != "none":
            up = start_nodes(cluster, start_process)
            server_pids = [pid for name, pid in read_node_pids(cluster).items() if "server" in name]
            kill_processes([up.pid] if victims == "up" else server_pids)
            assert up.wait(TIMEOUT_S) != 0
        run_up(cluster)
        push.result()
    assert push_row(cluster) == 3
    assert cluster.file.read_text() == cluster_file


@pytest.mark.parametrize(
    "arguments",
    [["--servers", 5], ["--servers", 3], ["--ranges", 7], ["--spares", 1], ["--replicas", 2], ["--durability", "disk"]],
    ids=lambda arguments: "=".join(map(str, arguments)),
)
def test_another_layout_keeps_every_push_of_workers_that_never_stopped(cluster, arguments):
    cluster.start("--threads", 1, servers=4, ranges=4)
    with chainps.connect(cluster.file, "late", timeout=TIMEOUT_S) as client, ThreadPoolExecutor() as executor:
        table = client.create_table("item", 1, chainps.SGD(lr=1), chainps.Zeros())
        with run_workers(cluster) as steps:
            wait_for_steps(steps)
            cluster.stop()
        push = executor.submit(table.push, [7], [[-1]])
        run_up(cluster, *arguments)
        assert isinstance(push.exception(), chainps.Error)  # An acknowledgement by the old cluster would be a loss.
        with contextlib.suppress(chainps.Error):
            client.close(timeout=0.1)
    assert (check_counts(cluster) >= steps).all()
    options = {"--servers": 4, "--ranges": 4, "--spares": 0, "--replicas": 3, "--durability": "memory"}
    options[arguments[0]] = arguments[1]
    status = cluster.get_status()
    assert options == {
        "--servers": len(list_servers(status, "serving")),
        "--ranges": len(status["ranges"]),
        "--spares": len(list_servers(status, "spare")),
        "--replicas": len(status["ranges"][0]["members"]),
        "--durability": read_cluster_file(cluster.file)["durability"],
    }
    assert len(list(cluster.data_directory.glob("servers/*"))) == len(status["servers"])


def test_omitted_options_and_edited_keys_keep_their_values(cluster, tmp_path):
    cluster.start("--encryption", "always", "--checkpoint-interval", 1234, "--memory-limit", "64MiB", ranges=5)
    cluster.control_nodes("add-server")
    cluster_id = cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 4)["cluster_id"]
    cluster.stop()
    cluster.file.write_text(cluster.file.read_text().replace("'checkpoints'", f"'{tmp_path}/disk'"))
    run_up(cluster)
    status = cluster.get_status()
    assert (status["cluster_id"], len(status["ranges"]), len(list_servers(status, "serving"))) == (cluster_id, 5, 4)
    assert {server["memory_limit_bytes"] for server in status["servers"] if server["state"] == "serving"} == {64 << 20}
    keys = read_cluster_file(cluster.file)
    assert (keys["encryption"], keys["checkpoint_interval_s"]) == ("always", 1234)
    assert f"Saved {tmp_path}/disk/" in run_down(cluster).stdout


@pytest.mark.parametrize("key", ["managers", "etcd_peers"])
def test_cluster_moves_to_new_addresses_if_a_port_is_taken(cluster, key):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    cluster_id = cluster.get_status()["cluster_id"]
    with chainps.connect(cluster.file, "waiting worker") as client:
        table = client.create_table("other", 1, chainps.SGD(lr=1))
        cluster.stop()
        address = read_cluster_file(cluster.file)[key][1]
        with socket.create_server(("127.0.0.1", int(address.split(":")[1]))):
            assert "new addresses" in run_up(cluster).stderr
            assert push_row(cluster) == 2
            table.push([0], [[-1.0]])
            assert table.pull([0])[0, 0] == 1
    assert cluster.get_status()["cluster_id"] == cluster_id


def test_copy_of_a_stopped_cluster_runs_beside_the_original(cluster, tmp_path):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    cluster.stop()
    copy = Cluster(shutil.copytree(cluster.data_directory, tmp_path / "copy"))
    run_up(cluster)
    cluster.wait_for_status(lambda status: not status["awaits_checkpoint"])
    manifests = list(cluster.data_directory.glob("checkpoints/*/manifest.chainps"))
    try:
        for value in (2, 3):
            run_up(copy)
            assert push_row(copy) == value
            copy.stop()
    finally:
        copy.stop("--discard")
    assert push_row(cluster) == 2
    assert manifests and all(path.exists() for path in manifests)


@pytest.mark.parametrize("node_directory", ["servers/server-0", "etcd/etcd-0"])
def test_up_and_down_ignore_an_unreadable_lost_and_found(cluster, node_directory):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    cluster.stop()
    directory = cluster.data_directory / node_directory / "lost+found"
    directory.mkdir(mode=0)
    # Without these capabilities, file modes apply to root too.
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []

    def run_commands(*commands):
        for command in commands:
            arguments = [*prefix, "chainps", *command, "--data-dir", cluster.data_directory]
            subprocess.run(arguments, check=True, timeout=2 * TIMEOUT_S)

    run_commands(["up", "--detach"], ["down"], ["up", "--detach"])
    assert push_row(cluster) == 2
    run_commands(["down", "--discard"])
    directory.rmdir()


def test_etcd_regains_its_quorum_after_the_launcher_was_killed(cluster):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    (launcher_pid,) = list_pids(b"up\0--detach\0--data-dir\0" + bytes(cluster.data_directory))
    kill_processes([launcher_pid])
    cluster.control_nodes("kill", "manager-0", "etcd-0", "etcd-1")
    for name in ("etcd-0", "etcd-1"):
        wait_until(lambda name=name: not list_pids(cluster.data_directory / "etcd" / name))
        shutil.rmtree(cluster.data_directory / "etcd" / name)
    cluster.control_nodes("restart", "etcd-0", "etcd-1")
    assert push_row(cluster) == 2


def test_detached_cluster_outlives_its_launcher(cluster):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    kill_processes(list_pids(b"up\0--detach\0--data-dir\0" + bytes(cluster.data_directory)))
    assert push_row(cluster) == 2
    assert "already running" in get_error("up", "--detach", "--data-dir", cluster.data_directory)
    cluster.stop()
    run_up(cluster)
    assert push_row(cluster) == 3


@pytest.mark.parametrize("ending", ["signal", "down"])
@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_start_without_enough_memory_can_be_ended_and_repeated(cluster, start_process, durability, ending):
    cluster.start("--durability", durability, "--threads", 1, "--memory-limit", "128MiB", servers=4, ranges=8)
    ids = np.arange(300_000)
    with chainps.connect(cluster.file) as client:
        client.create_table("item", 32).assign(ids, np.ones((len(ids), 32), np.float32))
    cluster.stop() if durability == "memory" else crash_cluster(cluster)
    up = start_nodes(cluster, start_process, "--detach", "--memory-limit", "20MiB")
    up.terminate() if ending == "signal" else cluster.stop()
    assert up.wait(TIMEOUT_S) == 1
    assert not list_pids(cluster.data_directory)
    run_up(cluster)  # It does not inherit the limit of the failed start.
    with chainps.connect(cluster.file) as client:
        assert (client.get_table("item").pull(ids) == 1).all()


@pytest.mark.parametrize("ending", ["crash", "down", "other layout"])
def test_up_finishes_an_interrupted_restore(cluster, start_process, tmp_path, ending):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    cluster.run_command("checkpoint", "--output", tmp_path / "saved")
    push_row(cluster)
    cluster.run_command("stop")
    options = ["--servers", 5] if ending == "other layout" else []  # The previous nodes could not finish it.
    restore = start_process("chainps", "restore", tmp_path / "saved", "--cluster", cluster.file, *options)
    wait_until(lambda: "Start the servers" in restore.log_file.read_text())
    restore.kill()
    crash_cluster(cluster) if ending == "crash" else cluster.stop()
    run_up(cluster, *(["--servers", 4] if options else []))
    assert push_row(cluster) == 2


def test_up_can_be_repeated_at_once_after_its_launcher_was_killed(cluster, start_process):
    for value in range(1, 5):
        options = ["--durability", "disk", "--threads", 1, "--ranges", 3]
        up = start_process("chainps", "up", "--data-dir", cluster.data_directory, *options)
        wait_until_serving(up)
        assert push_row(cluster) == value
        up.kill()
        up.wait()


def test_failed_start_keeps_the_files_that_are_moved_back_afterwards(cluster, start_process, tmp_path):
    cluster.start("--threads", 1, servers=4, ranges=4)
    push_row(cluster)
    cluster.stop()
    paths = list(cluster.data_directory.glob("servers/server-[0-2]/*"))
    for index, path in enumerate(paths):
        path.rename(tmp_path / f"file-{index}")
    start_nodes(cluster, start_process)
    crash_cluster(cluster)
    for index, path in enumerate(paths):
        (tmp_path / f"file-{index}").rename(path)
    run_up(cluster)
    assert push_row(cluster) == 2


def test_old_and_empty_directory_of_a_synced_range_serve_no_old_rows(cluster, start_process, tmp_path):
    servers = cluster.data_directory / "servers"
    cluster.start("--threads", 1, ranges=3)
    cluster.control_nodes("kill", "server-1")
    cluster.wait_for_pair_snapshots()
    push_row(cluster)
    shutil.copytree(servers / "server-0", tmp_path / "old", ignore=shutil.ignore_patterns("*-tmp"))
    push_row(cluster)
    crash_cluster(cluster)
    for name in ("server-0", "server-2"):
        shutil.rmtree(servers / name)
    (tmp_path / "old").rename(servers / "server-0")
    up = start_process("chainps", "up", "--data-dir", cluster.data_directory)
    wait_until(lambda: up.poll() is not None or up.log_file.read_text())  # It may wait for an operator.
    assert "is serving" not in up.log_file.read_text() or push_row(cluster) == 3


def test_stop_before_the_next_checkpoint_loses_nothing_on_small_disks(namespace_cluster, tmp_path):
    cluster = Cluster(tmp_path / "small")
    directories = [cluster.data_directory / f"servers/server-{index}" for index in range(3)]
    ids = np.arange(40_000)
    with contextlib.ExitStack() as stack:
        stack.callback(crash_cluster, cluster)
        cluster.start("--threads", 1, ranges=3)
        with chainps.connect(cluster.file) as client:
            client.create_table("item", 64).assign(ids, np.ones((len(ids), 64), np.float32))
        cluster.stop()
        for directory in directories:
            original = directory.rename(tmp_path / directory.name)
            directory.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=25m", "tmpfs", directory], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
            shutil.copytree(original, directory, dirs_exist_ok=True)
        block_checkpoints(cluster)
        for _ in range(2):
            run_up(cluster, *NO_INTERVAL)
            cluster.run_command("stop")
            crash_cluster(cluster)
        run_up(cluster)
        with chainps.connect(cluster.file) as client:
            assert (client.get_table("item").pull(ids) == 1).all()


@pytest.mark.parametrize("restores", [False, True])
def test_layout_that_cannot_hold_the_model_is_refused_and_changes_nothing(cluster, tmp_path, restores):
    cluster.start("--threads", 1, "--memory-limit", "48MiB", servers=6, ranges=6)
    ids = np.arange(300_000)
    with chainps.connect(cluster.file) as client:
        client.create_table("item", 32).assign(ids, np.ones((len(ids), 32), np.float32))
    cluster.stop("--output", tmp_path / "saved")
    options = ["--servers", 3, "--memory-limit", "20MiB", *(["--restore", tmp_path / "saved"] if restores else [])]
    assert "memory" in run_up(cluster, *options, expect_success=False).stderr
    run_up(cluster)
    assert len(list_servers(cluster.get_status(), "serving")) == 6
    with chainps.connect(cluster.file) as client:
        assert (client.get_table("item").pull(ids) == 1).all()


def test_up_without_the_files_fails_before_its_stall_timeout(cluster):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    cluster.stop()
    shutil.rmtree(cluster.data_directory / "servers")
    assert "--restore" in run_up(cluster, expect_success=False, timeout=TIMEOUT_S).stderr


def test_edit_of_the_durability_in_the_cluster_file_applies(cluster):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    cluster.stop()
    cluster.file.write_text(cluster.file.read_text().replace("'memory'", "'disk'"))
    for value in (2, 3):
        run_up(cluster)
        assert push_row(cluster) == value
        crash_cluster(cluster)


def test_up_reports_a_lost_model_promptly_after_etcd_was_wiped(cluster):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    crash_cluster(cluster)
    for path in cluster.data_directory.glob("etcd/etcd-?"):
        shutil.rmtree(path)
    result = run_chainps("up", "--data-dir", cluster.data_directory, expect_success=False, timeout=TIMEOUT_S)
    assert "--restore" in result.stderr

"""A command reports success only for what it has confirmed, and can be repeated after an interruption."""

import os
import resource
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from harness import TIMEOUT_S, get_error, run_chainps, wait_until
from test_lifecycle import push_row
from test_replaced_clusters import leave_restore_unfinished
from test_worker_ids import push_step, read_last_step

import chainps

# The same path, but another directory for each server.
OWN_DISK = "/proc/self/cwd"


def test_stop_fails_while_the_managers_know_no_server(namespace_cluster):
    cluster = namespace_cluster
    cluster.start()
    cluster.kill_nodes(*cluster.managers)
    cluster.pause_nodes(*cluster.servers)
    cluster.start_nodes(cluster.managers[0])  # Its etcd member has no quorum.
    cluster.get_status()
    assert "may not have stopped" in get_error("stop", "--timeout", 3, "--cluster", cluster.file)
    cluster.resume_nodes(*cluster.servers)
    cluster.start_nodes(*cluster.managers[1:])
    cluster.run_command("stop", "--timeout", TIMEOUT_S)
    assert [cluster.processes[name].wait(TIMEOUT_S) for name in cluster.servers] == [0, 0, 0]


def test_stop_does_not_trust_the_first_answer_of_a_resumed_manager(namespace_cluster, start_process):
    cluster = namespace_cluster
    cluster.start()
    cluster.run_command("stop")
    cluster.wait_for_status(lambda status: {server["state"] for server in status["servers"]} == {"stopped"})
    for name in cluster.servers:
        cluster.processes[name].wait(TIMEOUT_S)
    cluster.pause_nodes("manager-0")
    cluster.start_nodes(*cluster.servers)
    push_row(cluster)
    own_file = cluster.write_file_for_manager("manager-0:7100")
    cluster.network.cut_links("manager-0", cluster.managers[1:] + cluster.servers)
    stop = start_process("chainps", "stop", "--cluster", own_file, "--timeout", 5)
    wait_until(lambda: stop.poll() or f":{7100:04X} 01 " in Path("/proc/thread-self/net/tcp").read_text())  # Connected.
    cluster.resume_nodes("manager-0")
    assert stop.wait(TIMEOUT_S) == 1


def test_status_is_not_healthy_during_an_unfinished_restore(namespace_cluster, tmp_path):
    cluster = namespace_cluster
    cluster.start()
    cluster.run_command("checkpoint", "--output", tmp_path / "saved")
    cluster.kill_nodes(*cluster.servers)
    location = leave_restore_unfinished(cluster, tmp_path / "saved")
    status = cluster.wait_for_status(
        lambda status: status["ranges"] and not any(entry["stall_reason"] for entry in status["ranges"])
    )
    assert not status["healthy"]
    wait_until(lambda: "restore of a checkpoint has not finished" in cluster.run_command("status").stdout)
    with pytest.raises(chainps.TimeoutError, match="restore"):
        chainps.connect(cluster.file, timeout=2)
    run_chainps("restore", location, "--cluster", cluster.source_file, cwd=cluster.hosts["client"].directory)
    cluster.wait_for_status(lambda status: status["healthy"])


def test_gather_ignores_the_manifest_of_an_earlier_attempt(namespace_cluster, tmp_path):
    cluster = namespace_cluster
    cluster.start()
    directories = [cluster.hosts[name].directory for name in cluster.servers]
    for name in ("earlier", "saved"):
        cluster.run_command("checkpoint", "--output", f"{OWN_DISK}/{name}")
    manifest = (directories[0] / "saved/manifest.chainps").read_bytes()
    for index, directory in enumerate(directories):
        shutil.copy(directory / "earlier/manifest.chainps", directory / "saved")
        cluster.run_command("gather", f"{OWN_DISK}/saved", "--output", tmp_path / f"gathered-{index}")
        assert (tmp_path / f"gathered-{index}/manifest.chainps").read_bytes() == manifest
        (directory / "saved/manifest.chainps").write_bytes(manifest)


def test_gather_names_a_full_disk_and_can_be_repeated(cluster, tmp_path):
    cluster.start()
    push_row(cluster)
    cluster.run_command("checkpoint", "--output", tmp_path / "saved")
    arguments = ["gather", tmp_path / "saved", "--cluster", cluster.file, "--output", tmp_path / "gathered"]
    error = get_error(*arguments, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0)))
    assert "File too large" in error
    assert "intact" not in error
    complete_file, partial_file, *_ = (tmp_path / "saved").glob("range-*")
    shutil.copy(complete_file, tmp_path / "gathered")
    (tmp_path / "gathered" / partial_file.name).write_bytes(partial_file.read_bytes()[:20])
    run_chainps(*arguments)
    (tmp_path / "exported").mkdir()
    (tmp_path / "exported/model.safetensors.partial").touch()
    run_chainps("export", tmp_path / "gathered", "--output", tmp_path / "exported")
    assert [path.name for path in (tmp_path / "exported").iterdir()] == ["model.safetensors"]


def test_checkpoint_replaces_the_leftovers_of_a_crashed_manifest_writer(cluster, tmp_path):
    cluster.start()
    push_row(cluster)
    (tmp_path / "saved").mkdir()
    (tmp_path / "saved/manifest.chainps.a1B2c3.chainps-tmp").touch()
    cluster.run_command("checkpoint", "--output", tmp_path / "saved")
    run_chainps("export", tmp_path / "saved", "--output", tmp_path / "exported")
    assert push_row(cluster) == 2
    cluster.run_command("restore", tmp_path / "saved")
    assert push_row(cluster) == 2


def test_killed_worker_does_not_count_as_inactive_after_a_restart(cluster):
    cluster.start()
    with chainps.connect(cluster.file, "closed") as client:
        push_step(client, 1)
    program = (
        "import chainps, os, sys; client = chainps.connect(sys.argv[1], 'killed');"
        "client.get_table('item').push([1], [[1]]); os.kill(os.getpid(), 9)"
    )
    assert subprocess.run([sys.executable, "-c", program, cluster.file]).returncode == -signal.SIGKILL
    for _ in range(2):
        cluster.stop()
        cluster.start()
    assert "Forgot 1 " in cluster.run_command("forget-workers", "--inactive").stdout
    assert [read_last_step(cluster, name) for name in ("closed", "killed")] == [0, 1]


def test_checkpoint_leaves_free_space_for_other_files(namespace_cluster, cluster, tmp_path):
    """`namespace_cluster` provides the mount namespace."""
    disk = tmp_path / "small"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "tmpfs", disk], check=True)
    cluster.start()
    with chainps.connect(cluster.file) as client:
        client.create_table("item", 256).push(np.arange(500), np.ones((500, 256), np.float32))
    (disk / "filler").write_bytes(bytes(38 << 20))
    assert "No space left" in get_error("checkpoint", "--cluster", cluster.file, "--output", disk / "live")
    subprocess.run(["umount", "--lazy", disk], check=True)


def test_printed_restore_steps_discard_nothing_before_the_verification(cluster):
    cluster.start()
    push_row(cluster)
    cluster.stop()
    cluster.start()
    # Until the managers have saved a checkpoint, the restarted ranges are on disk, and no crash loses them.
    cluster.wait_for_status(lambda status: not status["awaits_checkpoint"] and status["healthy"])
    managers = ["manager-0", "manager-1", "manager-2"]
    cluster.control_nodes("pause", *managers)  # Otherwise the last servers could sync their ranges between the crashes.
    cluster.control_nodes("kill", "server-0", "server-1", "server-2")
    cluster.control_nodes("resume", *managers)
    text = wait_until(lambda: cluster.run_command("status").stdout, lambda text: "chainps restore" in text)
    script = "\n".join(line for line in text.splitlines() if line.startswith("  chainps "))
    cluster.control_nodes("restart", "server-0", "server-1", "server-2")
    cluster_id = cluster.get_status()["cluster_id"]
    path = next(Path(cluster.get_status()["checkpoint"]["directory"]).glob("range-*"))
    content = path.read_bytes()
    os.truncate(path, 8)
    assert subprocess.run(["sh", "-c", script], timeout=TIMEOUT_S).returncode != 0
    assert cluster.get_status()["cluster_id"] == cluster_id
    path.write_bytes(content)
    subprocess.run(["sh", "-c", script], timeout=2 * TIMEOUT_S, check=True)
    assert push_row(cluster) == 2


def test_restore_needs_no_deletion_of_the_saved_replicas(namespace_cluster, start_process, tmp_path):
    cluster = namespace_cluster
    cluster.start()
    push_row(cluster)
    cluster.run_command("checkpoint", "--output", tmp_path / "saved")
    push_row(cluster)
    cluster.run_command("restore", tmp_path / "saved", "--verify-only")
    cluster.run_command("stop")
    for name in cluster.servers:
        cluster.processes[name].wait(TIMEOUT_S)
    restore = start_process("chainps", "restore", tmp_path / "saved", "--cluster", cluster.source_file)
    wait_until(lambda: "Start the servers" in restore.log_file.read_text())
    cluster.start_nodes(*cluster.servers)
    assert restore.wait(TIMEOUT_S) == 0
    assert push_row(cluster) == 2


def test_init_can_be_repeated_after_a_full_disk_but_not_after_a_success(tmp_path):
    arguments = ["init", "--output", tmp_path, "--managers", "a,b,c", "--servers", 3]
    get_error(*arguments, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0)))
    run_chainps(*arguments)
    assert "already exists" in get_error(*arguments)


def test_status_is_not_healthy_right_after_all_servers_have_crashed(cluster):
    cluster.start()
    cluster.control_nodes("kill", "server-0", "server-1", "server-2")
    assert not cluster.get_status()["healthy"]

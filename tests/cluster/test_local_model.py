"""No command on a local cluster's data directory loses its model, or touches what is not its own."""

import base64
import contextlib
import json
import os
import re
import resource
import shlex
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from harness import (
    TIMEOUT_S,
    Cluster,
    call_etcd,
    get_error,
    has_exited,
    kill_processes,
    list_pids,
    read_cluster_file,
    run_chainps,
    wait_until,
)
from test_lifecycle import push_row

import chainps

OTHER_CONTAINER = ["unshare", "--map-root-user", "--pid", "--fork", "--kill-child", "--mount-proc"]


def read_node_pids(cluster):
    with contextlib.suppress(FileNotFoundError):
        nodes = json.loads((cluster.data_directory / "processes.json").read_text())["nodes"]
        return {node["name"]: node["process"]["pid"] for node in nodes if node["process"]["pid"]}
    return {}


def crash_cluster(cluster):
    pids = list_pids(cluster.data_directory)
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGSTOP)
    kill_processes(pids)


def run_down(cluster, *arguments, **options):
    return run_chainps("down", "--data-dir", cluster.data_directory, *arguments, **options)


def run_advised_restore(cluster):
    """Runs an `up` that must report a loss, and then the command that it prints."""
    error = run_chainps("up", "--detach", "--data-dir", cluster.data_directory, expect_success=False).stderr
    assert "model is lost" in error
    assert not list_pids(cluster.data_directory)
    run_chainps(*shlex.split(re.search("chainps (up .*)", error)[1]), "--detach")


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGKILL], ids=lambda value: value.name)
@pytest.mark.parametrize("node", ["etcd-0", "server-2"])
def test_interrupted_up_can_be_repeated_and_down_then_saves(cluster, start_process, node, stop_signal):
    up = start_process(
        *("chainps", "up", "--detach", "--data-dir", cluster.data_directory),
        start_new_session=True,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    while node not in read_node_pids(cluster):
        assert up.poll() in (None, 0)
    launcher_pid = json.loads((cluster.data_directory / "processes.json").read_text())["owner"]["pid"]
    with contextlib.suppress(ProcessLookupError):
        os.killpg(up.pid, stop_signal)
        wait_until(lambda: has_exited(launcher_pid) or os.getpgid(launcher_pid) != up.pid)  # Or it had detached.
    up.wait(TIMEOUT_S)
    repeat = subprocess.run(up.args, capture_output=True, text=True, timeout=2 * TIMEOUT_S)
    assert repeat.returncode == 0 or "already running" in repeat.stderr
    assert push_row(cluster) == 1
    cluster.stop()
    assert not list_pids(cluster.data_directory)
    cluster.start()
    assert push_row(cluster) == 2


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_commands_from_another_container_change_nothing(cluster, durability):
    if subprocess.run([*OTHER_CONTAINER, "true"]).returncode != 0:
        pytest.skip("cannot create a PID namespace")
    cluster.start("--durability", durability)
    push_row(cluster)
    for command in (["up", "--detach"], ["down", "--discard"]):
        arguments = [*OTHER_CONTAINER[1:], "chainps", *command, "--data-dir", cluster.data_directory]
        assert "already running" in get_error(*arguments, executable=OTHER_CONTAINER[0])
    assert push_row(cluster) == 2
    cluster.stop()
    cluster.start()
    assert push_row(cluster) == 3


def test_commands_from_the_host_leave_the_cluster_of_a_container_running(cluster, start_process):
    if subprocess.run([*OTHER_CONTAINER, "true"]).returncode != 0:
        pytest.skip("cannot create a PID namespace")
    up = start_process(*OTHER_CONTAINER, "chainps", "up", "--data-dir", cluster.data_directory)
    try:
        wait_until(lambda: "serving" in up.log_file.read_text())
        for command in (["up", "--detach"], ["down"]):
            assert "already running" in get_error(*command, "--data-dir", cluster.data_directory)
        assert push_row(cluster) == 1
    finally:
        kill_processes(list_pids(cluster.data_directory))


def test_commands_on_a_hard_linked_copy_leave_the_original_running(cluster, tmp_path):
    cluster.start()
    copy = tmp_path / "copy"
    copy.mkdir()
    for path in filter(Path.is_file, cluster.data_directory.iterdir()):
        os.link(path, copy / path.name)
    assert "already running" in get_error("down", "--discard", "--data-dir", copy)
    assert push_row(cluster) == 1


def test_down_writes_to_no_file_that_a_copy_shares(cluster, tmp_path):
    cluster.start()
    contents = {}
    for path in cluster.data_directory.glob("*.json*"):
        os.link(path, tmp_path / path.name)
        contents[tmp_path / path.name] = path.read_bytes()
    cluster.stop()
    assert [path.name for path, content in contents.items() if path.read_bytes() != content] == []


def test_commands_on_a_copy_leave_the_original_running(cluster, tmp_path):
    cluster.start()
    push_row(cluster)
    pids = read_node_pids(cluster)
    copy = Cluster(tmp_path / "copy")
    copy.data_directory.mkdir()
    for name in ("processes.json", "cluster.toml"):
        shutil.copy(cluster.data_directory / name, copy.data_directory)
    copy.control_nodes("kill", "server-0")
    for command in ("up", "down"):
        assert "is a copy" in get_error(command, "--data-dir", copy.data_directory)
    copy.stop("--discard")
    assert not any(map(has_exited, pids.values()))
    assert push_row(cluster) == 2


@pytest.mark.parametrize("kind", ["output", "link", "manual"])
def test_down_keeps_a_checkpoint_below_the_directory_of_the_servers(cluster, kind):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    directory = cluster.data_directory / "servers/saved"
    directory.mkdir()
    if kind == "link":
        (cluster.data_directory / "checkpoints").symlink_to(directory)
    if kind == "manual":
        cluster.run_command("checkpoint", "--output", directory)
    cluster.stop(*(["--output", directory] if kind == "output" else []))
    cluster.start("--threads", 1, *(["--restore", directory] if kind == "manual" else []), ranges=3)
    assert push_row(cluster) == 2


def test_down_reports_a_loss_if_only_a_restarted_empty_server_has_stopped(cluster):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    cluster.control_nodes("kill", "server-0", "server-1", "server-2")
    cluster.control_nodes("restart", "server-0")
    pid = read_node_pids(cluster)["server-0"]
    wait_until(lambda: (cluster.data_directory / "logs/server-0.log").read_text().count("is admitted") >= 2)
    os.kill(pid, signal.SIGINT)
    wait_until(lambda: has_exited(pid))
    assert "lost" in run_down(cluster, expect_success=False).stderr


def test_down_saves_a_cluster_whose_directory_was_moved(cluster, start_process, tmp_path):
    up = start_process("chainps", "up", "--data-dir", cluster.data_directory)
    wait_until(lambda: "serving" in up.log_file.read_text())
    push_row(cluster)
    moved = Cluster(cluster.data_directory.rename(tmp_path / "moved"))
    try:
        moved.stop()
    finally:
        moved.data_directory.rename(cluster.data_directory)
    cluster.start()
    assert push_row(cluster) == 2


@pytest.mark.parametrize("is_link", [True, False])
def test_up_saves_into_its_own_directory_after_another_has_taken_the_path(cluster, start_process, tmp_path, is_link):
    latest = Cluster(tmp_path / "latest")
    if is_link:
        cluster.data_directory.mkdir()
        latest.data_directory.symlink_to(cluster.data_directory)
    up = start_process("chainps", "up", "--data-dir", latest.data_directory)
    wait_until(lambda: "serving" in up.log_file.read_text())
    push_row(latest)
    latest.data_directory.rename(tmp_path / "old link" if is_link else cluster.data_directory)
    latest.start()
    try:
        up.terminate()
        assert up.wait(TIMEOUT_S) == 0
        assert push_row(latest) == 1
    finally:
        latest.stop("--discard")
    cluster.start()
    assert push_row(cluster) == 2


def test_down_writes_the_output_of_a_temporary_cluster(cluster, tmp_path):
    cluster.start("--temporary")
    push_row(cluster)
    cluster.stop("--output", tmp_path / "final")
    cluster.start("--restore", tmp_path / "final")
    assert push_row(cluster) == 2


def test_up_restarts_no_server_that_has_saved_its_replicas(cluster, start_process):
    up = start_process("chainps", "up", "--data-dir", cluster.data_directory)
    wait_until(lambda: "serving" in up.log_file.read_text())
    push_row(cluster)
    pids = read_node_pids(cluster)
    for name in ("server-0", "server-1"):
        os.kill(pids[name], signal.SIGINT)
    wait_until(lambda: has_exited(pids["server-0"]) and has_exited(pids["server-1"]))
    up.terminate()
    assert up.wait(TIMEOUT_S) == 0
    assert read_node_pids(cluster) in ({}, pids)
    assert (cluster.data_directory / "logs/server-0.log").read_text().count("listens on") == 1
    cluster.start()
    assert push_row(cluster) == 2


def test_signalled_up_saves_after_crashes_of_etcd_and_of_a_server(cluster, start_process):
    up = start_process("chainps", "up", "--data-dir", cluster.data_directory)
    wait_until(lambda: "serving" in up.log_file.read_text())
    push_row(cluster)
    cluster.control_nodes("kill", "etcd-0", "etcd-1")
    cluster.control_nodes("kill", "server-0")
    up.terminate()
    assert up.wait(TIMEOUT_S) == 0
    cluster.start()
    assert push_row(cluster) == 2


def test_down_keeps_the_files_that_crashed_servers_had_synced(cluster):
    cluster.start()
    cluster.control_nodes("kill", "server-1")
    with chainps.connect(cluster.file) as client:  # Two servers acknowledge only what they have synced.
        client.create_table("item", 1, chainps.SGD(lr=1), chainps.Zeros()).push(range(1000), [[-1]] * 1000)
    cluster.wait_for_pair_snapshots()
    cluster.control_nodes("kill", "server-0", "server-2")
    run_down(cluster, expect_success=False)
    cluster.start()
    assert push_row(cluster) == 2


def test_down_right_after_stop_keeps_the_model(cluster):
    cluster.start()
    push_row(cluster)
    cluster.run_command("stop")
    cluster.stop()
    cluster.start()
    assert push_row(cluster) == 2


@pytest.mark.parametrize("has_crashed", [False, True])
def test_temporary_clusters_refuse_a_directory_that_has_a_model(cluster, tmp_path, has_crashed):
    cluster.start("--durability", "disk")
    cluster.run_command("checkpoint", "--output", tmp_path / "empty")
    push_row(cluster)
    crash_cluster(cluster) if has_crashed else cluster.stop()
    for command in (
        ["up", "--detach", "--temporary"],
        ["up", "--detach", "--temporary", "--restore", tmp_path / "empty"],
        ["bench", cluster.write_workload()],
    ):
        result = run_chainps(*command, "--data-dir", cluster.data_directory, expect_success=False)
        assert "a temporary cluster would overwrite the model" in result.stderr
    cluster.start()
    assert push_row(cluster) == 2


def test_down_removes_only_the_checkpoints_that_the_cluster_wrote(cluster):
    directory = cluster.data_directory / "checkpoints"
    cluster.start()
    cluster.stop()
    (first,) = directory.iterdir()
    own_files = [directory / "auto-encoder.pt", first / "notes.txt"]
    for name in (f"{first.name}.best", "auto-20200101T000000.000000Z"):
        own_files += shutil.copytree(first, directory / name).iterdir()
    for path in own_files[:2]:
        path.write_text("text")
    for _ in range(2):
        cluster.start()
        cluster.stop()
    assert [path for path in own_files if not path.exists()] == []
    assert list(first.iterdir()) == [first / "notes.txt"]


def test_periodic_checkpoints_replace_those_of_earlier_starts(cluster):
    cluster.start()
    cluster.stop()
    (first,) = cluster.data_directory.glob("checkpoints/*")
    cluster.start("--checkpoint-interval", 1)
    wait_until(lambda: not first.exists())


def test_up_recovers_with_its_own_executable(cluster, tmp_path):
    executable = shutil.copy(shutil.which("chainps"), tmp_path)
    run_chainps("up", "--detach", "--data-dir", cluster.data_directory, "--durability=disk", executable=executable)
    push_row(cluster)
    crash_cluster(cluster)
    (tmp_path / "chainps").unlink()
    (tmp_path / "chainps").symlink_to(shutil.which("false"))
    cluster.start()
    assert push_row(cluster) == 2


def test_recovery_that_cannot_write_leaves_nothing_running(cluster):
    cluster.start("--durability", "disk")
    push_row(cluster)
    crash_cluster(cluster)
    error = get_error(
        *("up", "--detach", "--data-dir", cluster.data_directory),
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0)),
    )
    assert "processes.json" in error
    assert not list_pids(cluster.data_directory)
    cluster.start()
    assert push_row(cluster) == 2


def test_second_stop_of_a_local_cluster_saves_after_a_failure(cluster):
    local_cluster = chainps.LocalCluster(cluster.data_directory, ranges=4)
    push_row(cluster)
    pids = [pid for name, pid in read_node_pids(cluster).items() if "server" in name]
    for pid in pids:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    with pytest.raises(chainps.Error, match="keeps running"):
        local_cluster.stop()
    for pid in pids:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
    wait_until(lambda: all(map(has_exited, pids)))
    local_cluster.stop()
    assert not list_pids(cluster.data_directory)
    local_cluster.stop()
    cluster.start()
    assert push_row(cluster) == 2


def test_signalled_up_saves_the_model_although_its_checkpoint_fails(cluster, start_process):
    up = start_process("chainps", "up", "--data-dir", cluster.data_directory, "--ranges", 3)
    wait_until(lambda: "is serving" in up.log_file.read_text())
    push_row(cluster)
    (cluster.data_directory / "checkpoints").touch()
    assert "keeps running" in get_error("down", "--data-dir", cluster.data_directory)
    up.terminate()
    assert up.wait(TIMEOUT_S) == 0
    assert "no new checkpoint" in up.log_file.read_text()
    (cluster.data_directory / "checkpoints").unlink()
    cluster.start(ranges=3)
    assert push_row(cluster) == 2


def test_local_cluster_restarts_an_etcd_member_that_has_ended(cluster):
    cluster.start()
    pids = read_node_pids(cluster)
    cluster.control_nodes("kill", "etcd-1")
    kill_processes([pids["etcd-0"]])
    wait_until(lambda: read_node_pids(cluster)["etcd-0"] != pids["etcd-0"])
    assert [member["running"] for member in cluster.get_status()["etcd_members"]] == [True, False, True]
    cluster.control_nodes("restart", "etcd-1")
    assert push_row(cluster) == 1
    cluster.stop()
    assert not list_pids(cluster.data_directory)


def test_down_saves_after_a_restart_of_etcd_while_two_servers_are_down(cluster):
    cluster.start(servers=4)
    push_row(cluster)
    cluster.control_nodes("kill", "etcd-0", "etcd-1", "etcd-2")
    cluster.control_nodes("kill", "server-0", "server-1")  # The recovery of the map may omit one server.
    cluster.control_nodes("restart", "etcd-0", "etcd-1", "etcd-2")
    cluster.wait_for_status(lambda status: "server-0" in (status["etcd_error"] or ""))
    cluster.stop()
    cluster.start()
    assert push_row(cluster) == 2


def test_down_lets_the_live_servers_save_although_a_range_is_lost(cluster):
    cluster.start(servers=4)
    push_row(cluster)
    cluster.control_nodes("pause", *(f"{role}-{index}" for role in ("manager", "server") for index in range(3)))
    cluster.control_nodes("kill", "server-0", "server-1", "server-2")
    cluster.control_nodes("resume", "manager-0", "manager-1", "manager-2")
    cluster.wait_for_status(lambda status: any(entry["lost"] for entry in status["ranges"]))
    assert "may be lost" in run_down(cluster, expect_success=False).stderr
    assert list(cluster.data_directory.glob("servers/server-3/*.stopped"))
    assert "model is lost" in run_chainps("up", "--data-dir", cluster.data_directory, expect_success=False).stderr
    assert "may be lost" in run_down(cluster, expect_success=False).stderr


def test_down_fails_if_three_servers_crashed_after_another_had_stopped(cluster):
    cluster.start(servers=4)
    push_row(cluster)
    pid = read_node_pids(cluster)["server-0"]
    os.kill(pid, signal.SIGINT)
    wait_until(lambda: has_exited(pid))
    cluster.wait_for_status(lambda status: status["healthy"])
    crash_cluster(cluster)
    assert "may be lost" in run_down(cluster, expect_success=False).stderr


@pytest.mark.parametrize("options", [[], ["--temporary"]], ids=["persistent", "temporary"])
def test_down_keeps_the_cluster_running_if_an_etcd_record_is_unreadable(cluster, tmp_path, options):
    def call_member(path, **request):
        return wait_until(lambda: call_etcd(cluster.file, 0, path, request))

    cluster.start(*options)
    push_row(cluster)
    entries = call_member("/v3/kv/range", key="AA==", range_end="AA==")["kvs"]
    (entry,) = (entry for entry in entries if base64.b64decode(entry["key"]).endswith(b"owners"))
    call_member("/v3/kv/put", key=entry["key"], value=base64.b64encode(b"corrupt").decode())
    assert "keeps running" in run_down(cluster, "--output", tmp_path / "checkpoint", expect_success=False).stderr
    call_member("/v3/kv/put", key=entry["key"], value=entry["value"])
    assert push_row(cluster) == 2
    cluster.stop("--output", tmp_path / "checkpoint")


def test_down_counts_no_removed_server_as_crashed(cluster):
    cluster.start("--threads", 1, servers=6, ranges=6)
    push_row(cluster)
    removed_servers = ["server-3", "server-4", "server-5"]
    cluster.run_command("drain", *removed_servers)
    cluster.control_nodes("kill", *removed_servers)
    cluster.run_command("remove", *removed_servers)
    cluster.run_command("stop")
    cluster.stop()
    cluster.stop()
    cluster.start()
    assert push_row(cluster) == 2


def test_local_cluster_regains_a_quorum_after_two_etcd_members_return_empty(cluster):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    cluster.control_nodes("kill", "etcd-0", "etcd-1")
    wait_until(lambda: all(has_exited(read_node_pids(cluster)[name]) for name in ("etcd-0", "etcd-1")))
    for name in ("etcd-0", "etcd-1"):
        shutil.rmtree(cluster.data_directory / "etcd" / name)
    cluster.control_nodes("restart", "etcd-0", "etcd-1")
    chainps.connect(cluster.file, timeout=TIMEOUT_S).close()
    assert push_row(cluster) == 2


@pytest.mark.parametrize("checkpoint_interval_s", [0, 1])
def test_up_advises_no_checkpoint_of_another_cluster_in_a_linked_directory(cluster, tmp_path, checkpoint_interval_s):
    other = Cluster(tmp_path / "other")
    disk = tmp_path / "disk"
    disk.mkdir()
    for directory in (cluster.data_directory, other.data_directory):
        directory.mkdir()
        (directory / "checkpoints").symlink_to(disk)
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    cluster.stop()
    cluster.start("--threads", 1, "--checkpoint-interval", checkpoint_interval_s, ranges=3)
    wait_until(lambda: not list(cluster.data_directory.glob("servers/*/*.snapshot")))
    push_row(cluster)
    for _ in range(3 if checkpoint_interval_s else 0):  # The last of these checkpoints has begun after the push.
        manifests = set(disk.glob("*/manifest.chainps"))
        wait_until(lambda manifests=manifests: set(disk.glob("*/manifest.chainps")) - manifests)
    crash_cluster(cluster)
    other.start("--threads", 1, ranges=3)
    other.stop()
    run_advised_restore(cluster)
    assert push_row(cluster) == (3 if checkpoint_interval_s else 2)


def test_down_fails_if_it_writes_no_output(cluster, tmp_path):
    cluster.start()
    cluster.stop("--output", tmp_path / "final")
    cluster.stop()
    assert "wrote nothing" in run_down(cluster, "--output", tmp_path / "other", expect_success=False).stderr


@contextlib.contextmanager
def start_on_small_disk(tmp_path):
    cluster = Cluster(tmp_path / "small")
    cluster.data_directory.mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=600m,nr_inodes=1000", "tmpfs", cluster.data_directory], check=True
    )
    try:
        cluster.start()
        push_row(cluster)
        wait_until(lambda: len(list(cluster.data_directory.glob("servers/*/save.reserve"))) == 3)
        yield cluster
    finally:
        kill_processes(list_pids(cluster.data_directory))
        subprocess.run(["umount", "--lazy", cluster.data_directory], check=True)


def check_save_and_output(cluster, output_directory):
    for path in cluster.data_directory.glob("filler*"):
        path.unlink()
    for arguments in ([], ["--restore", output_directory]):
        cluster.stop()
        cluster.start(*arguments)
        assert push_row(cluster) == 2


@pytest.mark.parametrize("has_etcd_exited", [False, True])
def test_down_with_output_works_on_a_full_data_directory(namespace_cluster, tmp_path, has_etcd_exited):
    with start_on_small_disk(tmp_path) as cluster:
        if has_etcd_exited:
            cluster.control_nodes("kill", "etcd-0", "etcd-1")
        subprocess.run(["dd", "if=/dev/zero", f"of={cluster.data_directory}/filler", "bs=1M"], capture_output=True)
        cluster.stop("--output", tmp_path / "final")
        check_save_and_output(cluster, tmp_path / "final")


def test_down_without_free_inodes_writes_its_output_and_reports_no_success(namespace_cluster, tmp_path):
    with start_on_small_disk(tmp_path) as cluster:
        with pytest.raises(OSError, match="No space left"):
            for index in range(1001):
                (cluster.data_directory / f"filler-{index}").touch()
        error = run_down(cluster, "--output", tmp_path / "final", expect_success=False).stderr.splitlines()[-1]
        assert "No space left" in error and str(tmp_path / "final") in error
        check_save_and_output(cluster, tmp_path / "final")


def test_printed_restore_command_works_in_a_moved_directory_with_the_same_options(cluster, tmp_path):
    original = Cluster(tmp_path / "original")
    try:
        original.start("--encryption", "always", ranges=5)
        push_row(original)
        original.stop()
        original.start("--checkpoint-interval", 1234, ranges=5)
        original.control_nodes("add-server")
        original.wait_for_status(lambda status: status["settled"] and len(status["ring"]) == 4)
        wait_until(lambda: not list(original.data_directory.glob("servers/*/*.snapshot")))
    finally:
        crash_cluster(original)
    original.data_directory.rename(cluster.data_directory)
    run_advised_restore(cluster)
    assert push_row(cluster) == 2
    keys = read_cluster_file(cluster.file)
    assert (keys["encryption"], keys["checkpoint_interval_s"]) == ("always", 1234)
    assert len(cluster.get_status()["servers"]) == 4


def test_crash_after_a_restore_is_reported_with_the_restored_checkpoint(cluster, tmp_path):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    cluster.run_command("checkpoint", "--output", tmp_path / "saved")
    push_row(cluster)
    cluster.run_command("checkpoint", "--output", cluster.data_directory / "checkpoints/auto-undone")
    cluster.run_command("restore", tmp_path / "saved")
    crash_cluster(cluster)
    run_advised_restore(cluster)
    assert push_row(cluster) == 2


def test_down_saves_right_after_a_crash_of_a_server(cluster):
    cluster.start("--threads", 1, servers=4, ranges=4)
    push_row(cluster)
    cluster.control_nodes("kill", "server-1")
    cluster.stop()
    cluster.start(servers=4, ranges=4)
    assert push_row(cluster) == 2


def test_sigterm_to_all_processes_saves_the_model(cluster, start_process):
    for value in (1, 2):
        up = start_process("chainps", "up", "--data-dir", cluster.data_directory, "--ranges", 3)
        wait_until(lambda up=up: "is serving" in up.log_file.read_text())
        assert push_row(cluster) == value
        for pid in list_pids(cluster.data_directory):
            os.kill(pid, signal.SIGTERM)
        assert up.wait(TIMEOUT_S) == 0
        cluster.stop()  # It reports no loss.


def test_signalled_up_without_managers_reports_crashed_servers(cluster, start_process):
    up = start_process("chainps", "up", "--data-dir", cluster.data_directory, "--ranges", 3)
    wait_until(lambda: "is serving" in up.log_file.read_text())
    cluster.control_nodes("kill", *(f"{role}-{index}" for role in ("manager", "server") for index in range(3)))
    cluster.control_nodes("restart", "server-0")
    up.terminate()
    assert up.wait(TIMEOUT_S) == 1
    assert "may be lost" in up.log_file.read_text()


def test_data_directory_need_not_be_utf8(tmp_path):
    cluster = Cluster(tmp_path / os.fsdecode(b"data\xff"))
    try:
        for value, range_count in enumerate((3, 3, 4), 1):
            run_chainps(
                "up", "--detach", "--data-dir", cluster.data_directory, "--ranges", range_count, errors="replace"
            )
            assert push_row(cluster) == value
            run_down(cluster, errors="replace")
    finally:
        run_down(cluster, "--discard")


def test_up_opens_an_output_behind_a_link_in_the_servers_directory(cluster, tmp_path):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    (target := tmp_path / "target").mkdir()
    (link := cluster.data_directory / "servers" / "link").symlink_to(target)
    cluster.stop("--output", link / "saved")
    for arguments in ([], ["--restore", link / "saved"]):
        cluster.start(*arguments, ranges=3)
        assert push_row(cluster) == 2
        cluster.stop()


@pytest.mark.parametrize("is_catalog_large", [False, True])
def test_copy_removes_no_checkpoint_that_it_shares_with_the_original(cluster, tmp_path, is_catalog_large):
    original = Cluster(tmp_path / "original")
    for directory in (original.data_directory, tmp_path / "volume"):
        directory.mkdir()
    (original.data_directory / "checkpoints").symlink_to(tmp_path / "volume")
    original.start()
    original.stop()
    if is_catalog_large:  # Its entry moves to the catalog's base in etcd.
        original.start()
        for index in range(7):
            original.run_command("checkpoint", "--output", tmp_path.joinpath(*["d" * 250] * 12, str(index)))
        original.stop()
    manifests = list((tmp_path / "volume").glob("*/manifest.chainps"))
    shutil.copytree(original.data_directory, cluster.data_directory, symlinks=True)
    for _ in range(2):
        cluster.start()
        cluster.stop()
    assert manifests and all(path.exists() for path in manifests)

"""A command reports success only for what it has confirmed, and can be repeated after an interruption."""

import resource
import shutil
import signal
import subprocess
import sys

from harness import TIMEOUT_S, get_error, run_chainps
from test_lifecycle import push_row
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
    (tmp_path / "saved").mkdir()
    (tmp_path / "saved/manifest.chainps.a1B2c3.chainps-tmp").touch()
    cluster.run_command("checkpoint", "--output", tmp_path / "saved")
    run_chainps("export", tmp_path / "saved", "--output", tmp_path / "exported")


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

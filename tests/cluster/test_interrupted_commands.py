"""Each command can be killed at each of its steps, and then be repeated. step_killer.cc defines the steps."""

import itertools
import os
import re
import shlex
import shutil
import signal
import subprocess
from pathlib import Path

import numpy as np
import pytest
from harness import TIMEOUT_S, list_pids, run_chainps, wait_until
from test_lifecycle import push_row
from test_local_model import crash_cluster

import chainps

SERVERS = ["server-0", "server-1", "server-2"]
SMALL_CLUSTER = ["--ranges", 3, "--threads", 1]


def make_environment(step, counts_sends):
    library = Path(shutil.which("chainps")).with_name("step_killer.so")
    assert library.exists()
    variables = {"LD_PRELOAD": library.name, "LD_LIBRARY_PATH": str(library.parent), "CHAINPS_KILL_STEP": str(step)}
    return os.environ | variables | ({"CHAINPS_KILL_ON_SEND": "1"} if counts_sends else {})


def run_command(*arguments, **options):
    command = ["chainps", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=2 * TIMEOUT_S, **options)


def parse_restore_advice(error):
    return shlex.split(re.search("chainps (up .*--restore.*)", error)[1])


def iterate_interruptions(get_arguments, steps=None, counts_sends=False):
    """Yields after each killed run of the command, and ends after the first run that completes.

    The number of sends varies with timing, so their steps grow by half instead of by one.
    """
    growing_steps = itertools.accumulate(itertools.repeat(1), lambda step, _: step + (step + 1) // 2)
    for index, step in enumerate(steps or (growing_steps if counts_sends else itertools.count(1))):
        print("step", step)
        result = run_command(*get_arguments(), env=make_environment(step, counts_sends), start_new_session=True)
        if result.returncode != -signal.SIGKILL:
            assert result.returncode == 0 and index > 0, result.stderr
            return
        yield step


@pytest.mark.parametrize("first_step", [1, 2, 3, 4])  # Only divides the work.
@pytest.mark.parametrize("origin", ["down", "disk", "other ranges"])
def test_killed_up(cluster, origin, first_step):
    arguments = ["up", "--detach", "--data-dir", cluster.data_directory, *SMALL_CLUSTER]
    run_chainps(*arguments, "--durability", "disk" if origin == "disk" else "memory")
    value = push_row(cluster)

    def end_cluster():
        crash_cluster(cluster) if origin == "disk" else cluster.stop()
        if origin == "other ranges":
            arguments[arguments.index("--ranges") + 1] = 3 + int(value) % 2
        return arguments

    for _ in iterate_interruptions(end_cluster, itertools.count(first_step, 4)):
        repeat = run_command(*arguments)
        if origin == "other ranges" and "model is lost" in repeat.stderr:  # Only the new checkpoint has it.
            repeat = run_command(*parse_restore_advice(repeat.stderr), *arguments[1:2], *arguments[4:])
        assert repeat.returncode == 0 or "already running" in repeat.stderr, repeat.stderr
        value += 1
        assert push_row(cluster) == value
    assert push_row(cluster) == value + 1


@pytest.mark.parametrize("first_step", range(1, 9))  # Only divides the work.
def test_cluster_that_is_killed_with_up_keeps_the_model_of_its_stop(cluster, first_step):
    arguments = ["up", "--detach", "--data-dir", cluster.data_directory, *SMALL_CLUSTER]
    run_chainps(*arguments)
    value = push_row(cluster)

    def stop_servers():
        cluster.run_command("stop")
        cluster.stop()
        return arguments

    for _ in iterate_interruptions(stop_servers, itertools.count(first_step, 8)):
        crash_cluster(cluster)
        repeat = run_command(*arguments)
        if repeat.returncode != 0:  # A checkpoint had replaced the servers' files.
            run_chainps(*parse_restore_advice(repeat.stderr), "--detach")
        value += 1
        assert push_row(cluster) == value
    assert push_row(cluster) == value + 1


@pytest.mark.parametrize("counts_sends", [False, True])
@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_killed_down(cluster, durability, counts_sends):
    values = itertools.count(1)

    def start_cluster():
        cluster.start("--durability", durability, "--threads", 1, ranges=3)
        assert push_row(cluster) == next(values)
        return ["down", "--data-dir", cluster.data_directory]

    steps = (3**exponent for exponent in itertools.count()) if counts_sends else None
    for _ in iterate_interruptions(start_cluster, steps, counts_sends):
        cluster.stop()
        wait_until(lambda: not list_pids(cluster.data_directory))
    start_cluster()


def test_killed_stop(cluster):
    values = itertools.count(1)

    def start_cluster():
        cluster.start("--threads", 1, ranges=3)
        assert push_row(cluster) == next(values)
        return ["stop", "--cluster", cluster.file]

    steps = (2**exponent for exponent in itertools.count(1))
    for _ in iterate_interruptions(start_cluster, steps, counts_sends=True):
        cluster.run_command("stop")
        cluster.stop()
    cluster.stop()
    start_cluster()


def test_killed_checkpoint(cluster, tmp_path):
    cluster.start(ranges=3)
    push_row(cluster)
    directory = tmp_path / "checkpoint"
    arguments = ["checkpoint", "--cluster", cluster.file, "--output", directory]
    for step in iterate_interruptions(lambda: arguments, counts_sends=True):
        repeat = run_command(*arguments)
        assert repeat.returncode == 0 or "manifest.chainps" in repeat.stderr, repeat.stderr
        cluster.run_command("restore", directory, "--verify-only")
        directory = arguments[-1] = tmp_path / f"checkpoint-{step}"


@pytest.mark.parametrize(("command", "last_name"), [("gather", "manifest.chainps"), ("export", "model.safetensors")])
def test_killed_copy_of_a_checkpoint(cluster, tmp_path, command, last_name):
    cluster.start(ranges=3)
    push_row(cluster)
    cluster.run_command("checkpoint", "--output", tmp_path / "checkpoint")
    output = tmp_path / "output"
    options = ["--cluster", cluster.file] if command == "gather" else []
    arguments = [command, tmp_path / "checkpoint", "--output", output, *options]

    def take_files():
        files = {path.name: path.read_bytes() for path in output.iterdir()}
        shutil.rmtree(output)
        return files

    run_chainps(*arguments)
    expected_files = take_files()
    for _ in iterate_interruptions(lambda: arguments):
        if not (output / last_name).exists():
            run_chainps(*arguments)
        assert expected_files.items() <= take_files().items()


def test_killed_init(tmp_path):
    output = tmp_path / "cluster"
    arguments = ["init", "--output", output, "--managers", "127.0.0.1", "--servers", 3]
    run_chainps(*arguments)
    expected_paths = set(output.rglob("*"))
    shutil.rmtree(output)
    for _ in iterate_interruptions(lambda: arguments):
        if not (output / "cluster.toml").exists():
            run_chainps(*arguments)
        assert expected_paths <= set(output.rglob("*"))
        shutil.rmtree(output)


def test_killed_import(cluster, tmp_path):
    save_file = pytest.importorskip("safetensors.numpy").save_file
    cluster.start(ranges=3)
    path = tmp_path / "model.safetensors"
    options = ["--cluster", cluster.file, "--optimizer", "sgd", "--learning-rate", 1]
    with chainps.connect(cluster.file) as client:
        table = client.create_table("existing", 2)
        save_file({name: np.ones((100, 2), np.float32) for name in ("existing", "new")}, path)
        for _ in iterate_interruptions(lambda: ["import", path, *options], counts_sends=True):
            run_chainps("import", path, *options)
            client.sync()
            assert (table.pull(range(100)) == 1).all() and (client.get_table("new").pull(range(100)) == 1).all()
            table.assign(range(100), np.zeros((100, 2), np.float32))
            client.flush()
            client.drop_table("new")


def test_killed_restore(cluster, start_process, tmp_path):
    cluster.start("--threads", 1, ranges=3)
    push_row(cluster)
    cluster.run_command("checkpoint", "--output", tmp_path / "checkpoint")

    def run_restore(**options):
        """Follows the documented steps, and returns the exit code."""
        cluster.control_nodes("kill", *SERVERS)
        process = start_process("chainps", "restore", tmp_path / "checkpoint", "--cluster", cluster.file, **options)
        wait_until(lambda: process.poll() is not None or "Start the servers" in process.log_file.read_text())
        if "Start the servers" in process.log_file.read_text():
            cluster.control_nodes("restart", *SERVERS)
        return process.wait(2 * TIMEOUT_S)

    for step in (2**exponent for exponent in itertools.count(2)):
        exit_code = run_restore(env=make_environment(step, counts_sends=True), start_new_session=True)
        assert exit_code == 0 or (exit_code == -signal.SIGKILL and run_restore() == 0)
        assert push_row(cluster) == 2
        if exit_code == 0:
            break
    assert step > 4

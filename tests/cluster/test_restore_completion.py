"""Once a restore has discarded the model, it finishes."""

import shutil
import threading

import numpy as np
from harness import get_error, wait_until
from object_store import BUCKET_URL, format_error
from test_checkpoint_retention import IDS, assign_value, read_values, start_one_server
from test_etcd_members import run_trainer

import chainps

SHARED_STORAGE = ["--checkpoint-storage", "shared", "--checkpoint-interval", 0]


def test_load_repeats_the_reads_that_have_failed(fault_proxy, cluster):
    start_one_server(cluster)
    assign_value(cluster, 3)
    cluster.run_command("checkpoint", "--output", f"{BUCKET_URL}/saved")
    old_cluster_id = cluster.get_status()["cluster_id"]
    refused_paths, lock = set(), threading.Lock()

    def refuse_first_read_of_load(request):
        with lock:
            if request.path in refused_paths or cluster.get_status()["cluster_id"] == old_cluster_id:
                return None
            refused_paths.add(request.path)
        return 403, {}, format_error("AccessDenied")

    fault_proxy.intercept = refuse_first_read_of_load
    cluster.run_command("restore", f"{BUCKET_URL}/saved")
    assert read_values(cluster) == {3}
    assert any("/range-" in path for path in refused_paths)


def test_memory_check_uses_the_placement_of_the_new_cluster(cluster, tmp_path):
    cluster.start("--replicas", 1, "--memory-limit", "32MiB", servers=4, ranges=4)
    ids = np.arange(48_000)
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 256)
        for part in np.array_split(ids, 12):
            table.assign(part, np.ones((len(part), 256), np.float32))
    cluster.run_command("checkpoint", "--output", tmp_path / "saved")
    command = ["restore", tmp_path / "saved", "--verify-only"]
    assert "Nothing has been changed" in get_error(*command, "--ranges", 1, "--cluster", cluster.file)
    cluster.run_command(*command, "--ranges", 4)


def test_rollback_during_a_restart_does_not_wait_for_a_drained_server(namespace_cluster, start_process, tmp_path):
    cluster = namespace_cluster
    cluster.start(*SHARED_STORAGE, servers=4, ranges=4, thread_count=1)
    run_trainer(cluster, 3)
    cluster.run_command("checkpoint", "--output", tmp_path / "saved")
    cluster.run_command("drain", "server-3")
    cluster.kill_nodes("server-2", "server-3")
    rollback = start_process("chainps", "rollback", "--to", tmp_path / "saved", "--cluster", cluster.source_file)
    wait_until(lambda: "is intact" in rollback.log_file.read_text())
    cluster.start_nodes("server-2")
    wait_until(lambda: rollback.poll() == 0)
    assert run_trainer(cluster) == 3


def test_unfinished_rollback_with_skip_data_can_be_repeated(fault_proxy, cluster, start_process):
    is_loading, is_released = threading.Event(), threading.Event()

    def hold_first_read_of_load(request):
        if "/range-" in request.path and not is_loading.is_set() and cluster.get_status()["cluster_id"] != old_id:
            is_loading.set()
            is_released.wait()

    cluster.start("--replicas", 1, "--threads", 2, servers=1, ranges=1)
    assign_value(cluster, 3)
    cluster.run_command("checkpoint", "--output", f"{BUCKET_URL}/saved")
    assign_value(cluster, 7)
    with chainps.connect(cluster.file) as client:
        client.create_queue("days").add_shards(["monday", "tuesday"])
        progress = client.get_queue("days").get_progress()
    old_id = cluster.get_status()["cluster_id"]
    fault_proxy.intercept = hold_first_read_of_load
    command = ["rollback", "--to", f"{BUCKET_URL}/saved", "--skip-data"]
    try:
        first = start_process("chainps", *command, "--cluster", cluster.file)
        wait_until(is_loading.is_set)
        first.kill()
        cluster.run_command(*command)
    finally:
        is_released.set()
    assert read_values(cluster) == {3}
    with chainps.connect(cluster.file) as client:
        assert client.get_queue("days").get_progress() == progress


def test_increment_that_is_copied_with_its_parent_needs_no_original(cluster, tmp_path):
    start_one_server(cluster)
    assign_value(cluster, 1)
    cluster.run_command("checkpoint", "--output", tmp_path / "old/full/monday")
    assign_value(cluster, 2, IDS[100:])
    cluster.run_command(
        "checkpoint", "--output", tmp_path / "old/increments/tuesday", "--parent", tmp_path / "old/full/monday"
    )
    for name in ("complete", "incomplete"):
        shutil.copytree(tmp_path / "old", tmp_path / name)
    next(tmp_path.glob("incomplete/full/monday/range-*")).unlink()
    get_error("restore", tmp_path / "incomplete/increments/tuesday", "--verify-only", "--cluster", cluster.file)
    shutil.rmtree(tmp_path / "old")
    cluster.run_command("restore", tmp_path / "complete/increments/tuesday")
    assert read_values(cluster) == {1, 2}

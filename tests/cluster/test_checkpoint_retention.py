"""A checkpoint stays, with its ancestors, while a pin, a restore or a descendant needs it."""

import contextlib
import os
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from harness import get_error, wait_until
from object_store import BUCKET_URL
from test_deployment import Deployment
from test_safe_drain import list_checkpoints

import chainps

IDS = np.arange(1000)


def start_one_server(cluster, *arguments):
    """No eviction can make a range forget its changes since a parent."""
    cluster.start("--replicas", 1, *arguments, servers=1, ranges=2)


@pytest.fixture
def start_deployment(tmp_path, start_process, reserve_ports):
    def start_with_periodic_checkpoints(*arguments):
        cluster = Deployment(tmp_path, start_process, reserve_ports)
        cluster.start_nodes("--checkpoint-storage", "shared", "--checkpoint-interval", 1, *arguments)
        cluster.file = cluster.source_file  # It has the credentials of etcd.
        return cluster

    return start_with_periodic_checkpoints


def assign_value(cluster, value, ids=IDS):
    with chainps.connect(cluster.file) as client:
        client.create_table("rows", 1, chainps.SGD(1)).assign(ids, np.full((len(ids), 1), value, np.float32))


def read_values(cluster):
    with chainps.connect(cluster.file) as client:
        return set(client.get_table("rows").pull(IDS).flat)


def wait_for_periodic_checkpoints(cluster, count):
    def list_ids():
        return {entry["id"] for entry in list_checkpoints(cluster) if entry["origin"] == "periodic"}

    ids = list_ids()
    expected_count = len(ids) + count
    wait_until(lambda: ids.update(list_ids()) or len(ids) >= expected_count)


def pin_next_checkpoint(cluster, is_increment=False):
    """Returns the location of a periodic checkpoint that has begun after the call."""

    def try_pin_latest():
        entry = list_checkpoints(cluster)[-1]
        command = ["chainps", "checkpoints", "pin", entry["location"], "--cluster", cluster.file]
        return bool(entry["parent"]) == is_increment and subprocess.run(command).returncode == 0 and entry["location"]

    wait_for_periodic_checkpoints(cluster, 2)
    return wait_until(try_pin_latest)


def test_rollback_refuses_a_checkpoint_whose_removal_has_begun(fault_proxy, start_deployment):
    deleted_paths, is_released = [], threading.Event()

    def hold_deletion(request):
        if request.command == "DELETE" and request.path.endswith("/manifest.chainps"):
            deleted_paths.append(request.path)
            is_released.wait()

    fault_proxy.intercept = hold_deletion
    try:
        cluster = start_deployment("--checkpoint-dir", f"{BUCKET_URL}/run")
        location = "s3:/" + wait_until(lambda: deleted_paths)[0].removesuffix("/manifest.chainps")
        assign_value(cluster, 7)
        assert "has expired" in get_error("rollback", "--to", location, "--cluster", cluster.file)
    finally:
        is_released.set()
    assert read_values(cluster) == {7}


def test_checkpoint_does_not_expire_during_its_verification(fault_proxy, start_deployment):
    is_verifying, is_released = threading.Event(), threading.Event()

    def hold_read(request):
        if request.command == "GET" and request.path.startswith(location.removeprefix("s3:/") + "/range-"):
            is_verifying.set()
            is_released.wait()

    cluster = start_deployment("--checkpoint-dir", f"{BUCKET_URL}/run")
    assign_value(cluster, 3)
    location = pin_next_checkpoint(cluster)
    assign_value(cluster, 7)
    fault_proxy.intercept = hold_read
    with ThreadPoolExecutor() as executor:
        try:
            rollback = executor.submit(cluster.run_command, "rollback", "--to", location)
            wait_until(is_verifying.is_set)
            cluster.run_command("checkpoints", "unpin", location)
            wait_for_periodic_checkpoints(cluster, 3)
        finally:
            is_released.set()
        rollback.result()
    assert read_values(cluster) == {3}
    wait_until(lambda: location not in [entry["location"] for entry in list_checkpoints(cluster)])


@pytest.mark.parametrize("is_link", [False, True])
def test_pin_under_another_spelling_of_the_path_keeps_the_checkpoint(cluster, tmp_path, is_link):
    start_one_server(cluster, "--checkpoint-interval", 0)
    assign_value(cluster, 3)
    cluster.stop()  # It takes a periodic checkpoint.
    start_one_server(cluster, "--checkpoint-interval", 0)
    original = Path(list_checkpoints(cluster)[-1]["location"])
    (tmp_path / "link").symlink_to(original)
    path = tmp_path / "link" if is_link else original / ".." / original.name
    cluster.run_command("rollback", "--to", path)
    cluster.run_command("checkpoints", "pin", path)
    assign_value(cluster, 7)
    cluster.stop()
    start_one_server(cluster, "--checkpoint-interval", 1)
    wait_for_periodic_checkpoints(cluster, 3)
    cluster.run_command("restore", path)
    assert read_values(cluster) == {3}


def test_restored_copy_of_an_increment_keeps_its_ancestors(start_deployment, tmp_path):
    cluster = start_deployment("--checkpoint-dir", tmp_path / "checkpoints", "--checkpoint-increments", 1)
    assign_value(cluster, 3)
    original = Path(pin_next_checkpoint(cluster, is_increment=True))
    copy = shutil.copytree(original, original.with_name("good"))
    cluster.run_command("rollback", "--to", copy)
    cluster.run_command("checkpoints", "unpin", original)
    assign_value(cluster, 7)
    wait_for_periodic_checkpoints(cluster, 5)
    cluster.run_command("restore", copy)
    assert read_values(cluster) == {3}


def test_periodic_checkpoint_on_a_damaged_parent_is_whole(start_deployment, tmp_path):
    cluster = start_deployment("--checkpoint-dir", tmp_path / "checkpoints", "--checkpoint-increments", 100)
    assign_value(cluster, 3)
    wait_until(lambda: any(entry["parent"] for entry in list_checkpoints(cluster)))

    def damage_latest_increment():
        """Returns True instead if the latest checkpoint is whole. The next may have verified its parent already."""
        entry = list_checkpoints(cluster)[-1]
        for path in Path(entry["location"]).glob("range-*") if entry["parent"] else []:
            with contextlib.suppress(FileNotFoundError):
                os.truncate(path, 8)
        return not entry["parent"]

    wait_until(damage_latest_increment)


def test_periodic_checkpoint_on_a_damaged_earlier_ancestor_is_whole(start_deployment, tmp_path):
    cluster = start_deployment("--checkpoint-dir", tmp_path / "checkpoints", "--checkpoint-increments", 100)
    assign_value(cluster, 3)
    wait_until(lambda: sum(entry["parent"] is not None for entry in list_checkpoints(cluster)) >= 2)
    root = next(entry for entry in reversed(list_checkpoints(cluster)) if entry["parent"] is None)
    path = min(Path(root["location"]).glob("range-*"))
    path.write_bytes(path.read_bytes()[:-8] + bytes(8))
    wait_until(lambda: not path.exists())  # It expires once a whole checkpoint has followed.
    cluster.run_command("restore", pin_next_checkpoint(cluster, is_increment=True), "--verify-only")


def test_pin_file_keeps_a_checkpoint_whose_pin_the_catalog_has_lost(cluster):
    start_one_server(cluster, "--checkpoint-interval", 0)
    assign_value(cluster, 3)
    cluster.stop()
    start_one_server(cluster, "--checkpoint-interval", 0)
    location = Path(list_checkpoints(cluster)[-1]["location"])
    cluster.run_command("checkpoints", "pin", location)
    (pin_file,) = location.glob("pin-*")
    cluster.run_command("checkpoints", "unpin", location)
    assert not pin_file.exists()
    pin_file.touch()
    cluster.stop()
    start_one_server(cluster, "--checkpoint-interval", 1)
    wait_until(lambda: any(entry["pinned"] and entry["files"] == "present" for entry in list_checkpoints(cluster)))
    cluster.run_command("restore", location, "--verify-only")
    cluster.run_command("checkpoints", "unpin", location)
    wait_until(lambda: not location.exists())


def test_backup_stays_at_the_path_of_its_expired_original(cluster, tmp_path):
    start_one_server(cluster, "--checkpoint-interval", 1)
    assign_value(cluster, 3)
    location = Path(pin_next_checkpoint(cluster))
    cluster.run_command("gather", location, "--output", tmp_path / "backup")
    cluster.run_command("checkpoints", "unpin", location)
    wait_until(lambda: not location.exists())
    wait_for_periodic_checkpoints(cluster, 2)
    (tmp_path / "backup").rename(location)
    assign_value(cluster, 7)
    wait_for_periodic_checkpoints(cluster, 2)
    cluster.run_command("restore", location)
    assert read_values(cluster) == {3}


def test_gathered_increment_restores_without_the_originals(cluster, tmp_path):
    start_one_server(cluster)
    locations = [tmp_path / "old" / name for name in ("full/a", "increments/b", "increments/c")]
    for index, location in enumerate(locations):
        assign_value(cluster, index, IDS[100 * index :])
        cluster.run_command("checkpoint", "--output", location, *["--parent", locations[index - 1]] * (index > 0))
    assert list_checkpoints(cluster)[-1]["parent"]
    for _ in range(2):  # The second continues the first.
        cluster.run_command("gather", locations[-1], "--output", tmp_path / "backup")
    shutil.rmtree(tmp_path / "old")
    cluster.run_command("gather", tmp_path / "backup", "--output", tmp_path / "second")
    shutil.rmtree(tmp_path / "backup")
    assign_value(cluster, 7)
    cluster.run_command("restore", tmp_path / "second")
    assert read_values(cluster) == {0, 1, 2}
    assert list_checkpoints(cluster)[-1]["files"] == "present"


def test_increment_is_refused_once_an_ancestor_is_replaced(cluster, tmp_path):
    start_one_server(cluster)
    assign_value(cluster, 1)
    cluster.run_command("checkpoint", "--output", tmp_path / "full")
    cluster.run_command("checkpoint", "--output", tmp_path / "monday", "--parent", tmp_path / "full")
    shutil.rmtree(tmp_path / "full")
    cluster.run_command("checkpoint", "--output", tmp_path / "full")
    command = ["checkpoint", "--output", tmp_path / "tuesday", "--parent", tmp_path / "monday"]
    assert "another checkpoint than its parent" in get_error(*command, "--cluster", cluster.file)
    assert [entry["files"] for entry in list_checkpoints(cluster)] == ["incomplete", "present"]


def test_rollback_by_age_refuses_another_checkpoint_at_the_listed_path(cluster, tmp_path):
    start_one_server(cluster)
    assign_value(cluster, 1)
    cluster.run_command("checkpoint", "--output", tmp_path / "staged")
    assign_value(cluster, 2)
    cluster.run_command("checkpoint", "--output", tmp_path / "latest")
    shutil.rmtree(tmp_path / "latest")
    (tmp_path / "staged").rename(tmp_path / "latest")
    unix_time_s = list_checkpoints(cluster)[-1]["unix_time_s"]
    wait_until(lambda: time.time() > unix_time_s + 2)
    assert "not the one that the catalog lists" in get_error("rollback", "--to", "1s", "--cluster", cluster.file)
    assert read_values(cluster) == {2}


def test_slow_checkpoint_is_dated_at_its_cut(fault_proxy, cluster):
    start_one_server(cluster)
    assign_value(cluster, 1)
    request_times = []

    def delay_first_request(request):
        if not request_times:
            time.sleep(2)
            request_times.append(int(time.time()))

    fault_proxy.intercept = delay_first_request
    cluster.run_command("checkpoint", "--output", f"{BUCKET_URL}/slow")
    assert list_checkpoints(cluster)[0]["unix_time_s"] >= request_times[0]


def test_checkpoint_fails_if_a_rollback_overtakes_it(fault_proxy, cluster, tmp_path):
    is_held, is_released = threading.Event(), threading.Event()

    def hold_request(request):
        is_held.set()
        is_released.wait()

    start_one_server(cluster)
    assign_value(cluster, 1)
    cluster.run_command("checkpoint", "--output", tmp_path / "old")
    assign_value(cluster, 2)
    fault_proxy.intercept = hold_request
    with ThreadPoolExecutor() as executor:
        try:
            error = executor.submit(get_error, "checkpoint", "--output", f"{BUCKET_URL}/new", "--cluster", cluster.file)
            wait_until(is_held.is_set)
            cluster.run_command("rollback", "--to", tmp_path / "old")
        finally:
            is_released.set()
        error.result()
    assert [entry["location"] for entry in list_checkpoints(cluster)] == [str(tmp_path / "old")]

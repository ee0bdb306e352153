"""The catalog and the status follow the files that the servers have."""

import base64
import shutil
import signal
from pathlib import Path

import pytest
from harness import call_etcd, run_chainps, wait_until
from test_checkpoint_retention import (
    assign_value,
    pin_next_checkpoint,
    read_values,
    start_one_server,
    wait_for_periodic_checkpoints,
)
from test_command_outcomes import OWN_DISK
from test_deployment import Deployment
from test_safe_drain import list_checkpoints

import chainps


@pytest.fixture
def deployment(tmp_path, start_process, reserve_ports):
    cluster = Deployment(tmp_path, start_process, reserve_ports)
    yield cluster
    cluster.kill_servers()


def get_latest_directory(status):
    return status.get("checkpoint", {}).get("directory")


def test_status_names_no_checkpoint_whose_files_are_lost(cluster, tmp_path):
    start_one_server(cluster, "--checkpoint-interval", 0)
    assign_value(cluster, 1)
    for name, options in [("first", []), ("parent", []), ("increment", ["--parent", tmp_path / "parent"])]:
        cluster.run_command("checkpoint", "--output", tmp_path / name, *options)
    next((tmp_path / "parent").glob("range-*")).unlink()
    warning = f'"{tmp_path}/increment" cannot be restored'
    status = cluster.wait_for_status(lambda status: warning in (status["checkpoint_warning"] or ""))
    assert get_latest_directory(status) == str(tmp_path / "first")
    cluster.run_command("checkpoint", "--output", tmp_path / "last")
    status = cluster.wait_for_status(lambda status: get_latest_directory(status) == str(tmp_path / "last"))
    assert status["checkpoint_warning"] is None


def test_status_keeps_a_checkpoint_whose_holders_may_return(deployment):
    deployment.start_nodes("--checkpoint-interval", 0)
    deployment.run_command("checkpoint", "--output", location := f"{OWN_DISK}/manual")
    wait_until(lambda: len(list(deployment.directory.glob("server-*/manual/range-*"))) == 4 * 8)
    deployment.wait_for_status(lambda status: status["settled"])
    deployment.servers[0].send_signal(signal.SIGSTOP)
    for index in (1, 2, 3):
        shutil.rmtree(deployment.directory / f"server-{index}" / "manual")
    status = deployment.wait_for_status(lambda status: "may have them" in (status["checkpoint_warning"] or ""))
    assert get_latest_directory(status) == location


def test_catalog_is_refilled_from_shared_storage_after_a_wipe_of_etcd(deployment, tmp_path):
    deployment.start_nodes(
        "--checkpoint-storage", "shared", "--checkpoint-dir", tmp_path / "checkpoints", "--checkpoint-interval", 0
    )
    assign_value(deployment, 1)
    deployment.run_command("checkpoint", "--output", undone := tmp_path / "checkpoints/undone")
    run_chainps("restore", undone, "--cluster", deployment.source_file)
    deployment.run_command("checkpoint", "--output", parent := tmp_path / "checkpoints/parent")
    deployment.run_command("checkpoint", "--output", increment := tmp_path / "elsewhere", "--parent", parent)
    deployment.kill_managers(0, 1, 2)
    for index in range(3):
        shutil.rmtree(deployment.get_etcd_directory(index))
        deployment.start_manager(index)
    deployment.wait_for_status(lambda status: status["healthy"] and get_latest_directory(status))
    entries = wait_until(lambda: list_checkpoints(deployment), lambda entries: len(entries) == 3)
    assert {(entry["location"], entry["files"], entry["undone"]) for entry in entries} == {
        (str(path), "present", path == undone) for path in (undone, parent, increment)
    }


def test_pin_does_not_return_with_a_holder_that_has_missed_the_unpin(deployment):
    deployment.start_nodes("--checkpoint-dir", f"{OWN_DISK}/periodic", "--checkpoint-interval", 1)
    location = pin_next_checkpoint(deployment)
    pin_file = next(deployment.directory.glob(f"server-*/periodic/{Path(location).name}/pin-*"))
    process = deployment.servers[int(pin_file.parents[2].name.removeprefix("server-"))]
    process.kill()
    process.wait()
    assert "may keep its pin file" not in deployment.run_command("checkpoints", "unpin", location).stderr
    assert pin_file.exists()
    deployment.servers.append(deployment.start_process(*process.args, cwd=pin_file.parents[2]))
    wait_until(lambda: not pin_file.parent.exists())
    assert not any(entry["pinned"] for entry in list_checkpoints(deployment))


def test_retention_keeps_a_checkpoint_while_another_cluster_restores_it(cluster, deployment, start_process, tmp_path):
    def list_holds():
        return list(cluster.data_directory.glob("checkpoints/*/pin-*-until-*"))

    def try_start_restore():
        """The checkpoint may expire first."""
        process = start_process(
            "chainps",
            "restore",
            list_checkpoints(cluster)[-1]["location"],
            "--assume-stopped",
            "--cluster",
            deployment.source_file,
        )
        wait_until(lambda: process.poll() is not None or "Start the servers now" in process.log_file.read_text())
        return process.poll() is None and process

    start_one_server(cluster, "--checkpoint-interval", 1)
    assign_value(cluster, 3)
    deployment.start_nodes("--checkpoint-interval", 0)
    deployment.kill_servers()
    wait_for_periodic_checkpoints(cluster, 2)
    wait_until(try_start_restore).kill()  # The managers finish the restore, and release the hold.
    wait_for_periodic_checkpoints(cluster, 3)
    (hold,) = list_holds()
    deployment.start_servers()
    deployment.wait_for_status(lambda status: status["healthy"])
    assert read_values(deployment) == {3}
    wait_until(lambda: not hold.parent.exists())


def test_retention_ignores_a_hold_that_has_expired(cluster):
    start_one_server(cluster, "--checkpoint-interval", 1)
    location = Path(pin_next_checkpoint(cluster))
    (location / "pin-0000000000000001-until-1000000000.chainps").touch()
    cluster.run_command("checkpoints", "unpin", location)
    wait_until(lambda: not location.exists())


def test_change_of_a_large_catalog_writes_little_to_etcd(cluster, tmp_path):
    def read_sizes():
        """Returns those of the catalog's records, by key and revision."""
        request = {"key": "AA==", "range_end": "AA=="}
        items = wait_until(lambda: call_etcd(cluster.file, 0, "/v3/kv/range", request))["kvs"]
        return {
            (item["key"], item["mod_revision"]): len(base64.b64decode(item["value"]))
            for item in items
            if b"checkpoints" in base64.b64decode(item["key"])
        }

    start_one_server(cluster, "--checkpoint-interval", 0)
    assign_value(cluster, 1)
    locations = [tmp_path.joinpath(*["d" * 250] * 12, str(index)) for index in range(20)]
    with chainps.connect(cluster.file) as client:
        for location in locations:
            client.save_checkpoint(location)
    written_bytes = 0
    for action in ("pin", "unpin") * 5:
        sizes = read_sizes()
        cluster.run_command("checkpoints", action, locations[3])
        written_bytes += sum(size for key, size in read_sizes().items() if key not in sizes)
    assert 0 < written_bytes < 10 * 16384 + sum(sizes.values()) < 10 * 20 * 3000 / 2
    assign_value(cluster, 2)
    cluster.run_command("restore", locations[0])
    cluster.stop()
    start_one_server(cluster, "--checkpoint-interval", 0)
    assert read_values(cluster) == {1}
    assert [entry["location"] for entry in list_checkpoints(cluster)][:20] == list(map(str, locations))


@pytest.mark.parametrize("is_repeated", [False, True])
def test_queue_keeps_its_later_shards_if_the_rollback_is_killed(deployment, start_process, tmp_path, is_repeated):
    def start_restore(*options):
        command = ["restore", tmp_path / "saved", "--cluster", deployment.source_file, *options]
        process = start_process("chainps", *command)
        wait_until(lambda: process.poll() is not None or "The checkpoint is intact" in process.log_file.read_text())
        return process

    deployment.start_nodes("--checkpoint-storage", "shared", "--checkpoint-interval", 0)
    with chainps.connect(deployment.file) as client:
        queue = client.create_queue("clicks")
        queue.add_shards(["first"])
        client.save_checkpoint(tmp_path / "saved")
        queue.add_shards(["second", "third"])
        queue.seal()
    cluster_id = deployment.get_status()["cluster_id"]
    start_restore().kill()
    if is_repeated:  # The managers need a second to begin the load, so this finds the first restore unfinished.
        assert start_restore().wait() == 0
    deployment.wait_for_status(lambda status: status["healthy"] and status["cluster_id"] != cluster_id)
    with chainps.connect(deployment.file) as client:
        progress = wait_until(client.get_queue("clicks").get_progress, lambda progress: progress.is_sealed)
        assert progress.shard_count == 3


def test_rollback_keeps_a_long_list_of_shards_out_of_etcd(cluster, tmp_path):
    start_one_server(cluster, "--checkpoint-interval", 0)
    with chainps.connect(cluster.file) as client:
        queue = client.create_queue("clicks")
        client.save_checkpoint(tmp_path / "saved")
        queue.add_shards([str(index).zfill(4096) for index in range(1100)])
    assert "If this command is interrupted" in cluster.run_command("rollback", "--to", tmp_path / "saved").stdout
    with chainps.connect(cluster.file) as client:
        assert client.get_queue("clicks").get_progress().shard_count == 1100
    request = {"key": "AA==", "range_end": "AA==", "keys_only": True}
    items = wait_until(lambda: call_etcd(cluster.file, 0, "/v3/kv/range", request))["kvs"]
    assert not any(b"restore-follow-up" in base64.b64decode(item["key"]) for item in items)

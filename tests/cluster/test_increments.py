"""Incremental checkpoints, on real processes. The simulator covers faults."""

import shutil

import numpy as np
import pytest
from harness import get_error
from test_safe_drain import list_checkpoints

import chainps

IDS = np.arange(100_000)


def read_table(cluster):
    with chainps.connect(cluster.file) as client:
        table = client.get_table("item")
        return np.hstack([table.pull(IDS), table.pull_optimizer_state(IDS)])


def test_a_chain_is_small_restores_exactly_and_needs_its_parents(cluster, tmp_path):
    cluster.start("--replicas", 1, servers=1, ranges=4)  # After an eviction and a copy, a range would be written whole.
    random = np.random.default_rng(0)
    chain = tmp_path / "chain"
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 16, chainps.Adagrad())
        table.push(IDS, random.random((len(IDS), 16), np.float32))
        client.save_checkpoint(chain / "0")
        for index in (1, 2):
            ids = random.choice(IDS, len(IDS) // 100, replace=False)
            table.push(ids[100:], random.random((len(ids) - 100, 16), np.float32))
            client.delete_rows({table: ids[:100]})
            client.save_checkpoint(chain / str(index), parent=chain / str(index - 1))
    expected = read_table(cluster)
    entries = list_checkpoints(cluster)
    assert [entry["parent"] for entry in entries] == [None, entries[0]["id"], entries[1]["id"]]
    assert all(entry["bytes"] <= entries[0]["bytes"] / 50 for entry in entries[1:])

    shutil.copytree(chain, tmp_path / "copy")
    (tmp_path / "latest").symlink_to("copy/2")
    cluster.run_command("restore", tmp_path / "latest", "--ranges", 3)
    assert (read_table(cluster) == expected).all()
    cluster.run_command("checkpoint", "--output", chain / "3", "--parent", chain / "2")
    assert list_checkpoints(cluster)[-1]["parent"] is None

    shutil.rmtree(chain / "0")
    assert [entry["files"] for entry in list_checkpoints(cluster)[:3]] == ["missing", "incomplete", "incomplete"]
    assert "needs its parent" in get_error("restore", chain / "2", "--cluster", cluster.file)
    command = ["checkpoint", "--output", chain / "4", "--cluster", cluster.file, "--parent"]
    assert "lacks files" in get_error(*command, chain / "2")
    assert "the catalog has no checkpoint" in get_error(*command, chain / "other")


def test_increments_restore_exactly_across_failovers(cluster, tmp_path):
    cluster.start(servers=4, ranges=4)
    random = np.random.default_rng(0)
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 16, chainps.Adagrad())
        table.push(IDS, random.random((len(IDS), 16), np.float32))
        client.save_checkpoint(tmp_path / "0")
        for index, action in enumerate(["kill", "restart"], start=1):
            for is_after_action in (False, True):
                if is_after_action:
                    cluster.control_nodes(action, "server-0")
                ids = random.choice(IDS, len(IDS) // 100, replace=False)
                table.push(ids[100:], random.random((len(ids) - 100, 16), np.float32))
                client.delete_rows({table: ids[:100]})
            cluster.wait_for_status(lambda status: status["healthy"] and status["settled"])
            client.save_checkpoint(tmp_path / str(index), parent=tmp_path / str(index - 1))
    expected = read_table(cluster)
    cluster.run_command("restore", tmp_path / "2")
    assert (read_table(cluster) == expected).all()


@pytest.mark.parametrize("damaged_name", ["parent", "grandparent"])
def test_increment_on_a_damaged_ancestor_is_refused(cluster, tmp_path, damaged_name):
    cluster.start("--replicas", 1, servers=1, ranges=2)
    with chainps.connect(cluster.file) as client:
        client.create_table("item", 1).assign(IDS, np.ones((len(IDS), 1), np.float32))
    cluster.run_command("checkpoint", "--output", tmp_path / "grandparent")
    cluster.run_command("checkpoint", "--output", tmp_path / "parent", "--parent", tmp_path / "grandparent")
    if damaged_name == "grandparent":  # A server answers from its last verification for 2 s.
        cluster.stop()
        cluster.start("--replicas", 1, servers=1, ranges=2)
    path = min((tmp_path / damaged_name).glob("range-*"))
    path.write_bytes(path.read_bytes()[:-8] + bytes(8))
    command = ["checkpoint", "--output", tmp_path / "child", "--parent", tmp_path / "parent"]
    assert f"{path} is damaged" in get_error(*command, "--cluster", cluster.file)
    assert not (tmp_path / "child").exists()

"""The records of past worker ids."""

import numpy as np
import pytest
from harness import get_error

import chainps


def push_step(client, step):
    client.push({client.create_table("item", 1): (np.arange(64), np.ones((64, 1), np.float32))}, step=step)


def read_last_step(cluster, worker_id):
    with chainps.connect(cluster.file, worker_id) as client:
        return client.last_step


def test_last_steps_survive_a_restart_until_they_are_forgotten(cluster):
    cluster.start()
    for index in range(100):
        with chainps.connect(cluster.file, f"trainer-{index}") as client:
            push_step(client, index + 1)
    cluster.stop()
    cluster.start()
    assert [read_last_step(cluster, f"trainer-{index}") for index in range(50)] == list(range(1, 51))

    with chainps.connect(cluster.file, "trainer-70") as active_client:
        assert '"missing"' in get_error("forget-workers", "trainer-1", "missing", "--cluster", cluster.file)
        assert "Forgot 99 " in cluster.run_command("forget-workers", "--inactive").stdout
        push_step(active_client, 72)
    assert [read_last_step(cluster, name) for name in ("trainer-1", "trainer-70")] == [0, 72]

    forgotten_client = chainps.connect(cluster.file, "trainer-70")
    cluster.run_command("forget-workers", "trainer-70")
    with pytest.raises(chainps.SupersededError, match="forget-workers"):
        push_step(forgotten_client, 73)
    cluster.run_command("verify")


def test_closed_workers_are_forgotten_after_a_split(cluster):
    cluster.start(ranges=3)
    worker_ids = [f"trainer-{index}" for index in range(16)]
    for worker_id in worker_ids:
        with chainps.connect(cluster.file, worker_id) as client:
            push_step(client, 500)
    for _ in range(2):
        cluster.control_nodes("add-server")
    assert len(cluster.wait_for_status(lambda status: status["settled"] and len(status["ring"]) == 5)["ranges"]) > 3
    assert "Forgot 16 " in cluster.run_command("forget-workers", "--inactive").stdout
    assert [read_last_step(cluster, worker_id) for worker_id in worker_ids] == [0] * 16

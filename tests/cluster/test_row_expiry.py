"""Time counts towards ttl_s only while workers can train."""

import time

import numpy as np
from harness import wait_until

import chainps

TTL_S = 8
IDS = np.arange(1000)


def test_rows_outlast_a_restore_that_takes_longer_than_their_ttl(cluster, tmp_path):
    cluster.start()
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 1, row_policy=chainps.RowPolicy(ttl_s=TTL_S))
        table.assign(IDS, np.ones((len(IDS), 1)))
        client.save_checkpoint(tmp_path / "checkpoint")
    cluster.run_command("restore", tmp_path / "checkpoint")
    time.sleep(TTL_S + 3)  # To the servers, a restore lasts until the first worker connects.
    with chainps.connect(cluster.file) as client:
        table = client.get_table("item")
        assert table.pull(IDS).all()
        wait_until(lambda: not table.pull(IDS).any())

"""Time counts towards ttl_s only while workers can train."""

import itertools
import time

import numpy as np
from harness import count_rows, wait_until

import chainps

TTL_S = 4
IDS = np.arange(1000)


def test_rows_outlast_a_restore_that_takes_longer_than_their_ttl(cluster, tmp_path):
    cluster.start()
    directories = (tmp_path / f"checkpoint-{index}" for index in itertools.count())

    def try_save_rows():
        """Returns None if a row has expired before the checkpoint."""
        table.assign(IDS, np.ones((len(IDS), 1)))
        client.save_checkpoint(directory := next(directories))
        with chainps.open_checkpoint(directory) as snapshot:
            return directory if snapshot.get_table("item").count_rows() == len(IDS) else None

    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 1, row_policy=chainps.RowPolicy(ttl_s=TTL_S))
        directory = wait_until(try_save_rows)
    cluster.run_command("restore", directory)
    time.sleep(TTL_S + 3)  # To the servers, a restore lasts until the first worker connects.
    cluster.wait_for_status(lambda status: count_rows(status) == 3 * len(IDS))  # Of all replicas.
    with chainps.connect(cluster.file) as client:
        table = client.get_table("item")
        wait_until(lambda: not table.pull(IDS).any())

"""Row policies against an exact model at 40 million rows per thread, whose sweeps and imports take many seconds."""

import time

import numpy as np
import pytest
from harness import run_chainps, wait_until

import chainps

pytestmark = [pytest.mark.large, pytest.mark.timeout(1800)]

MILLION = 1_000_000
GENERATION_GAP_S = 3  # Rows are ordered only by the second of their write.


class TableModel:
    """Knows each row's value, and the generation of its last write. Only the policy may make a row disappear."""

    def __init__(self, table, id_count):
        self.table = table
        self.values = np.zeros(id_count, np.float32)
        self.generations = np.zeros(id_count, np.int16)

    def push_generation(self, ids):
        time.sleep(GENERATION_GAP_S)
        for batch in np.array_split(ids, len(ids) // (MILLION // 4)):
            self.table.push(batch, np.full((len(batch), 1), -1, np.float32))
        self.values[ids] += 1
        self.generations[ids] = self.generations.max() + 1

    def wait_for_sweeps(self):
        counts = [self.table.count_rows()]
        while len(counts) < 5 or len(set(counts[-5:])) > 1:
            time.sleep(1)
            counts.append(self.table.count_rows())

    def take_removed_rows(self):
        """Returns the generations of the rows that have disappeared since the last call."""
        self.wait_for_sweeps()
        batches = np.array_split(np.arange(len(self.values)), len(self.values) // MILLION)
        values = np.concatenate([self.table.pull(batch)[:, 0] for batch in batches])
        assert ((values == self.values) | (values == 0)).all()
        assert np.count_nonzero(values) == self.table.count_rows()
        generations = self.generations[values != self.values]
        self.values = values
        return generations

    def check_limit(self, max_row_count):
        removed = self.take_removed_rows()
        kept = self.generations[self.values != 0]
        assert 0.93 * max_row_count <= len(kept) <= max_row_count
        assert removed.max() <= kept.min()

    def check_unchanged(self):
        assert len(self.take_removed_rows()) == 0


def connect_to_table(cluster):
    return chainps.connect(cluster.file, timeout=300).get_table("item")


def start_cluster(cluster, *arguments):
    limits = ["--threads=1", "--memory-limit=2GiB", "--disk-limit=12GiB", "--checkpoint-interval=0"]
    cluster.start(*limits, *arguments, ranges=2)
    with chainps.connect(cluster.file) as client:
        client.create_table("item", 1, chainps.SGD(lr=1), chainps.Zeros())
    return TableModel(connect_to_table(cluster), 50 * MILLION)


def set_policy(model, **settings):
    model.table.client.alter_table("item", row_policy=chainps.RowPolicy(**settings))


def test_limits_hold_through_alterations_a_restart_and_a_restore(cluster, tmp_path):
    model = start_cluster(cluster, "--durability=disk")
    for ids in np.split(np.arange(40 * MILLION), 5):
        model.push_generation(ids)
    model.push_generation(np.arange(2 * MILLION))  # The oldest rows become the newest.
    set_policy(model, max_row_count=41 * MILLION)
    model.check_unchanged()
    set_policy(model, max_row_count=22 * MILLION)
    model.check_limit(22 * MILLION)

    cluster.control_nodes("restart", "server-0", "server-1", "server-2")
    model.check_unchanged()
    model.table.client.save_checkpoint(tmp_path / "checkpoint")
    model.table.client.close()
    cluster.run_command("restore", tmp_path / "checkpoint", timeout=600)
    model.table = connect_to_table(cluster)
    model.check_unchanged()

    model.push_generation(np.arange(40 * MILLION, 50 * MILLION))
    model.check_limit(22 * MILLION)
    set_policy(model, max_row_count=20_000)
    model.check_limit(20_000)
    cluster.run_command("verify")
    model.table.client.close()


def test_imported_rows_are_evicted_gradually_and_expire_before_later_ones(cluster, tmp_path):
    model = start_cluster(cluster)
    model.push_generation(np.arange(40 * MILLION))
    client = model.table.client
    client.save_checkpoint(tmp_path / "checkpoint")
    run_chainps("export", tmp_path / "checkpoint", "--output", tmp_path / "export", timeout=600)
    # An export is in ring order, which its import makes the order of the write times.
    cluster.run_command("import", tmp_path / "export", timeout=600)
    import_time = time.monotonic()
    set_policy(model, max_row_count=40_500_000)
    model.check_unchanged()
    for ids in np.split(np.arange(40 * MILLION, 48 * MILLION), 4):
        model.push_generation(ids)
        model.check_limit(40_500_000)

    # The clock of a range may lag, but never leads, so the newest rows have this long to live.
    ttl_s = (time.monotonic() - import_time) * 0.7
    model.push_generation(np.arange(48 * MILLION, 50 * MILLION))
    set_policy(model, ttl_s=ttl_s)
    wait_until(lambda: model.table.count_rows() <= 10 * MILLION)
    set_policy(model)
    assert model.take_removed_rows().max() < model.generations.max()
    assert not model.values[: 40 * MILLION].any()
    client.close()

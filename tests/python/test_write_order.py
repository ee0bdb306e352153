"""Writes that are no gradients take effect in real-time order with the pushes of other workers."""

import numpy as np
import pytest

import chainps

TRIAL_IDS = range(100)
WRITES = {  # Each with the row and the accumulator that it leaves of a row that has had one gradient of 1.
    "assign": (lambda table, row_id: table.assign([row_id], [[8]]), 8, 0),
    "delete_rows": (lambda table, row_id: table.delete_rows([row_id]), 0, 0),
    "assign_optimizer_state": (lambda table, row_id: table.assign_optimizer_state([row_id], [[15]]), -1, 15),
}


@pytest.fixture
def tables(cluster, client, name):
    """The same table, for a trainer and for another worker."""
    table = client.create_table(name, 1, chainps.Adagrad(lr=1, eps=1e-20), chainps.Zeros())
    with cluster.connect() as writer:
        yield table, writer.get_table(name)


@pytest.mark.parametrize("kind", WRITES)
def test_a_write_follows_earlier_pushes_and_precedes_later_ones(client, tables, kind):
    trained_table, written_table = tables
    write, value, accumulator = WRITES[kind]
    for row_id in TRIAL_IDS:
        trained_table.push([row_id], [[1]])
        write(written_table, row_id)
        trained_table.push([row_id], [[1]])
        client.flush()
    client.sync()
    assert (trained_table.pull_optimizer_state(TRIAL_IDS) == accumulator + 1).all()
    assert (trained_table.pull(TRIAL_IDS) == value - 1 / np.sqrt(accumulator + 1)).all()


def test_an_earlier_push_does_not_recreate_a_deleted_row(tables):
    trained_table, written_table = tables
    for row_id in TRIAL_IDS:
        trained_table.push([row_id], [[1]])
        written_table.delete_rows([row_id])
        written_table.client.flush()
    assert written_table.count_rows() == 0


def test_the_later_of_two_assignments_remains(tables):
    for row_id in TRIAL_IDS:
        tables[0].assign([row_id], [[1]])
        tables[1].assign([row_id], [[2]])
        assert tables[0].pull([row_id]) == 2

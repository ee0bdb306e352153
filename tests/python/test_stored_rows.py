"""The client calls that enumerate, overwrite and save what the servers store."""

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import chainps


def test_ids_of_all_workers_are_listed(cluster, table):
    assert (table.count_rows(), table.list_ids().tolist()) == (0, [])
    ids = np.unique(
        np.random.default_rng(0).integers(2**64, size=200_000, dtype=np.uint64)
    )  # Several requests a range.
    with cluster.connect() as other_client:
        other_client.get_table(table.name).push(ids, np.ones((len(ids), 2)))
        table.pull([5])
        assert_array_equal(table.list_ids(), ids)
    assert table.count_rows() == len(ids)
    table.client.drop_table(table.name)
    with pytest.raises(chainps.NotFoundError, match="was dropped"):
        table.list_ids()


@pytest.mark.parametrize("rule", [chainps.Adagrad(), chainps.RowWiseAdagrad(), chainps.Adam(), chainps.Ftrl()], ids=str)
def test_assigned_optimizer_state_continues_training(client, name, rule):
    original, copy = (client.create_table(name + suffix, 2, rule, chainps.Constant(3)) for suffix in "ab")
    gradients = [[1, -2]]
    original.push([7], gradients)
    copy.assign([7], original.pull([7]))
    copy.assign_optimizer_state([7, 8], original.pull_optimizer_state([7, 7]))
    client.push({original: ([7], gradients), copy: ([7], gradients)})
    assert_array_equal(copy.pull([7, 8]), original.pull([7, 8]))

    state = copy.pull_optimizer_state([7])
    with pytest.raises(chainps.InvalidArgumentError, match=r"optimizer state must be from 0 .*got -1"):
        copy.assign_optimizer_state([7], np.full_like(state, -1))
    assert_array_equal(copy.pull_optimizer_state([7]), state)


def test_sgd_has_no_optimizer_state_to_assign(table):
    with pytest.raises(chainps.InvalidArgumentError, match="sgd, which has no optimizer state"):
        table.assign_optimizer_state([1], np.empty((1, 0)))


def test_saved_checkpoint_holds_submitted_pushes_and_steps(tmp_path):
    directory = tmp_path / "--a checkpoint"
    with chainps.LocalCluster(ranges=4) as cluster, cluster.connect("trainer") as client:
        client.create_table("item", 1, chainps.SGD(1)).push_async([3], [[-2]], step=9)
        client.save_checkpoint(directory)
        with pytest.raises(chainps.Error, match="a checkpoint"):
            client.save_checkpoint(directory)
    with chainps.LocalCluster(ranges=4, restore=directory) as cluster, cluster.connect("trainer") as client:
        assert (client.last_step, client.get_table("item").pull([3]).tolist()) == (9, [[2]])

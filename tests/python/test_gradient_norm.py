"""An optimizer's max_gradient_norm refuses a whole push."""

import numpy as np
import pytest

import chainps

IDS = np.arange(100)
LIMITED_SGD = chainps.SGD(lr=1, max_gradient_norm=5)


def make_gradients(last_row):
    return np.array([*[[1, 0]] * (len(IDS) - 1), last_row], np.float32)


@pytest.mark.parametrize("options", [{}, {"bfloat16": True}])
def test_push_with_one_large_gradient_changes_no_table(cluster, name, options):
    with cluster.connect(**options) as client:
        limited, unlimited = client.create_table(name, 2, LIMITED_SGD), client.create_table(name + "_other", 2)
        assert limited.optimizer == LIMITED_SGD
        with pytest.raises(chainps.InvalidArgumentError, match="id 99 has norm 10, but max_gradient_norm is 5"):
            client.push({unlimited: (IDS, make_gradients([0, 0])), limited: (IDS, make_gradients([6, 8]))})
        with pytest.raises(chainps.InvalidArgumentError, match="id 7 has norm 6"):
            limited.push([7, 7], [[3, 0], [3, 0]])
        assert client.last_step == 0
        assert not limited.pull(IDS).any() and not unlimited.pull(IDS).any()

        limited.push(IDS, make_gradients([3, 4]))
        limited.assign([100], [[600, 800]])
        assert limited.pull([99, 100]).tolist() == [[-3, -4], [600, 800]]


def test_altered_limit_applies_to_a_worker_with_an_earlier_handle(cluster, client, table):
    table.push(IDS, make_gradients([6, 8]))
    with cluster.connect() as operator:
        operator.alter_table(table.name, optimizer=LIMITED_SGD)
        with pytest.raises(chainps.InvalidArgumentError, match="max_gradient_norm is 5"):
            table.push(IDS, make_gradients([6, 8]))
        assert np.array_equal(table.pull(IDS), -make_gradients([6, 8]))
        operator.alter_table(table.name, optimizer=chainps.SGD(lr=1))
    table.push(IDS, make_gradients([6, 8]))
    assert np.array_equal(table.pull(IDS), -2 * make_gradients([6, 8]))


def test_no_pending_step_follows_a_refused_one(cluster, client, name):
    table = client.create_table(name, 2, LIMITED_SGD)
    with pytest.raises(chainps.InvalidArgumentError), cluster.connect(worker_id=name, max_pending_steps=4) as worker:
        worker_table = worker.get_table(name)
        for gradient in ([1, 0], [6, 8], [0, 1]):
            worker_table.push([1], [gradient])
    client.sync()
    assert table.pull([1]).tolist() == [[-1, 0]]


@pytest.mark.parametrize("limit", [0, -1, np.nan, np.inf])
def test_invalid_limit_is_refused(client, name, limit):
    with pytest.raises(chainps.InvalidArgumentError, match="max_gradient_norm must be"):
        client.create_table(name, 2, chainps.Adam(max_gradient_norm=limit))

import pickle
from fractions import Fraction

import numpy as np
import pytest
import torch
from numpy.testing import assert_allclose, assert_array_equal

import chainps
from chainps._arguments import convert_ids, convert_values

INTEGER_DTYPES = ["i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", ">i8", "q", "Q"]
GRADIENTS = [[1.0, 2.0], [3.0, 4.0], [5.0, 6.0]]


@pytest.mark.parametrize(
    "ids",
    [
        [5, 7, 9],
        (5, 7, 9),
        range(5, 10, 2),
        np.arange(10)[5::2],
        np.array([9, 7, 5])[::-1],
        np.array([5, 7, 9], dtype=object),
        [np.uint64(5), np.int8(7), 9],
        torch.arange(10)[5::2],
        torch.tensor([5, 7, 9], dtype=torch.int16),
        *(np.array([5, 7, 9], dtype) for dtype in INTEGER_DTYPES),
    ],
)
def test_ids_of_any_integer_type_select_the_same_rows(table, ids):
    table.push(ids, GRADIENTS)
    assert_array_equal(-table.pull([5, 7, 9]), GRADIENTS)
    assert_array_equal(-table.pull(ids), GRADIENTS)


@pytest.mark.parametrize(
    "gradients",
    [
        *(np.array(GRADIENTS, dtype) for dtype in ["f2", "f4", "f8", ">f4", "i4"]),
        np.asfortranarray(GRADIENTS, np.float32),
        np.frombuffer(b"\0" + np.float32(GRADIENTS).tobytes(), np.float32, offset=1).reshape(3, 2),
        torch.tensor(GRADIENTS, dtype=torch.bfloat16),
        torch.tensor(GRADIENTS, requires_grad=True),
        torch.tensor(GRADIENTS).T.contiguous().T,
    ],
)
def test_gradients_of_any_type_and_layout_are_converted(table, gradients):
    table.push([1, 2, 3], gradients)
    assert_array_equal(-table.pull([1, 2, 3]), GRADIENTS)


@pytest.mark.parametrize("shape", [(), (0,), (3, 0), (1,), (2, 3, 4)])
def test_rows_have_the_shape_of_ids_and_duplicates_are_summed(table, shape):
    ids = np.zeros(shape, np.int64)
    table.push(ids, np.ones((*shape, 2)))
    for rows in (table.pull(ids), table.pull_async(ids).result()):
        assert_array_equal(rows, np.full((*shape, 2), -ids.size, np.float32), strict=True)


def test_empty_pushes_take_a_step(client, table):
    table.push([], [])
    client.push({})
    assert (client.last_step, table.pull([]).shape, client.pull({})) == (2, (0, 2), {})


def test_ids_are_exact_modulo_two_to_the_64(table):
    table.push([-1, 2**63 + 1, 1], GRADIENTS)
    assert_array_equal(-table.pull(np.array([2**64 - 1, 2**63 + 1, 1], np.uint64)), GRADIENTS)
    assert_array_equal(-table.pull(np.int8(-1)), GRADIENTS[0])
    assert not table.pull(2**63).any()


def test_matching_arrays_are_not_copied():
    ids, values = torch.arange(3), torch.ones(3, 2, requires_grad=True)
    assert convert_ids(ids).ctypes.data == ids.data_ptr()
    assert convert_values("values", values, (3, 2)).ctypes.data == values.data_ptr()


@pytest.mark.parametrize(
    ("arguments", "error_class", "message"),
    [
        ({"ids": [1.0]}, TypeError, "ids must be an integer, got 1.0"),
        ({"ids": np.ones(1)}, TypeError, "ids .* float64"),
        ({"ids": [True]}, TypeError, "ids .* bool"),
        ({"ids": ["1"]}, TypeError, "ids"),
        ({"ids": None}, TypeError, "ids .* None"),
        ({"ids": [2**64]}, ValueError, f"got {2**64}"),
        ({"ids": [[1], [2, 3]]}, ValueError, "ids .* rectangular"),
        ({"gradients": [[1], [1]]}, ValueError, r"shape \(1, 2\), got \(2, 1\)"),
        ({"gradients": [[1j, 1]]}, TypeError, "complex"),
        ({"gradients": [[np.nan, 1]]}, ValueError, "(?i)nan"),
        ({"gradients": torch.ones(1, 2).to_sparse()}, ValueError, "dense"),
        ({"step": 0}, ValueError, "step .* got 0"),
        ({"step": 1.5}, TypeError, "step .* got 1.5"),
        ({"step": True}, TypeError, "step must be an integer, got True"),
        ({"lr": torch.tensor(True)}, TypeError, "lr must be a number, got True"),
        ({"timeout": False}, TypeError, "timeout must be a number, got False"),
        ({"lr": -1}, ValueError, "-1"),
        ({"lr": "1"}, TypeError, "lr"),
        ({"timeout": np.nan}, ValueError, "timeout .* nan"),
    ],
)
def test_invalid_push_changes_nothing(client, table, arguments, error_class, message):
    with pytest.raises(error_class, match=message) as raised:
        table.push(**{"ids": [1], "gradients": [[1, 1]]} | arguments)
    copy = pickle.loads(pickle.dumps(raised.value))
    assert isinstance(copy, chainps.Error)
    assert (type(copy), copy.args) == (raised.type, raised.value.args)
    assert client.last_step == 0
    assert not table.pull(1).any()


@pytest.mark.parametrize(
    ("arguments", "error_class"),
    [
        ({"name": ""}, ValueError),
        ({"name": 1}, TypeError),
        ({"name": "\ud800"}, ValueError),
        ({"dim": -1}, ValueError),
        ({"dim": 2.0}, TypeError),
        ({"dim": True}, TypeError),
        ({"optimizer": chainps.SGD(True)}, TypeError),
        ({"optimizer": "sgd"}, TypeError),
        ({"optimizer": chainps.SGD(np.inf)}, ValueError),
        ({"optimizer": chainps.Adam(betas=(0.9, 1))}, ValueError),
        ({"initializer": chainps.Zeros}, TypeError),
        ({"initializer": chainps.Normal(std=-1)}, ValueError),
    ],
)
def test_invalid_definition_is_refused(client, name, arguments, error_class):
    with pytest.raises(chainps.Error) as raised:
        client.create_table(**{"name": name, "dim": 2} | arguments)
    assert isinstance(raised.value, error_class)


def test_table_lifecycle(client, table, name):
    table.push(1, [1, 2])
    assert_array_equal(client.create_table(name, np.int64(2), chainps.SGD(1)).pull(1), [-1, -2])
    assert name in [listed.name for listed in client.list_tables()]
    with pytest.raises(chainps.ConflictError):
        client.create_table(name, 3, chainps.SGD(1))
    with pytest.raises(ValueError, match="more than once"):
        client.push({table: (1, [1, 1]), client.get_table(name): (2, [1, 1])})
    client.drop_table(name)
    with pytest.raises(chainps.NotFoundError, match=name):
        client.get_table(name)


def test_one_push_updates_tables_and_tensors_with_their_own_rates(client, table, name):
    tensor = client.create_tensor(f"{name} dense", (30, 20), chainps.SGD(1), chainps.Constant(5))
    table.assign([1], [[10, 20]])
    client.push({table: ([1], [[2, 2]]), tensor: (None, np.ones((30, 20)))}, lr={table: Fraction(1, 2)}, timeout=np.inf)
    rows = client.pull_async({table: 1, tensor: None}).result()
    assert_array_equal(rows[table], [9, 19])
    assert_array_equal(rows[tensor], np.full((30, 20), 4))


def test_repeated_step_applies_nothing(table):
    for step in (1, 2, 2):
        table.push(1, [1, 1], step=step)
    for step, gradient in [(1, [1, 1]), (2, [3, 3])]:
        with pytest.raises(chainps.ConflictError):
            table.push(1, gradient, step=step)
    assert_array_equal(table.pull(1), [-2, -2])


def test_missing_cluster_file_is_named(tmp_path):
    with pytest.raises(chainps.Error, match=r"missing\.toml"):
        chainps.connect(tmp_path / "missing.toml")


def test_rowwise_adagrad_matches_its_formula(client, name):
    table = client.create_table(
        name, 5, chainps.RowWiseAdagrad(0.1, eps=0.01, initial_accumulator_value=0.5), chainps.Uniform(-1, 1)
    )
    weights, accumulators = table.pull(range(4)).astype(float), 0.5
    for gradients in np.random.default_rng(0).normal(size=(20, 4, 5)):
        table.push(range(4), gradients)
        accumulators += np.mean(gradients**2, axis=1, keepdims=True)
        weights -= 0.1 * gradients / (np.sqrt(accumulators) + 0.01)
    assert_allclose(table.pull(range(4)), weights, atol=1e-6)
    assert_allclose(table.pull_optimizer_state(range(4)), accumulators, rtol=1e-6)


def test_ftrl_matches_its_formula(client, name):
    lr, l1, l2, beta = 0.1, 2.0, 0.3, 0.7
    table = client.create_table(name, 5, chainps.Ftrl(lr, l1=l1, l2=l2, beta=beta))
    weights, accumulators, linear = 0.0, 0.1, 0.0
    for gradients in np.random.default_rng(0).normal(size=(20, 4, 5)):
        table.push(range(4), gradients)
        linear += gradients - (np.sqrt(accumulators + gradients**2) - np.sqrt(accumulators)) / lr * weights
        accumulators += gradients**2
        weights = (np.clip(linear, -l1, l1) - linear) / ((beta + np.sqrt(accumulators)) / lr + 2 * l2)
    assert 0 < np.count_nonzero(weights) < weights.size
    assert_allclose(table.pull(range(4)), weights, atol=1e-6)


def test_push_pull_returns_rows_that_reflect_the_push(client, table):
    for _ in range(2):
        rows = client.push_pull({table: ([5, 7, 9], GRADIENTS)}, {table: [9, 4]}, step=1, lr=2.0)
        assert_array_equal(rows[table], [[-10, -12], [0, 0]])
    assert client.last_step == 1


def test_bfloat16_rounds_gradients_as_pytorch_does(cluster, table):
    gradients = torch.randn(101, 2, generator=torch.Generator().manual_seed(0))
    with cluster.connect(bfloat16=True) as rounding_client:
        rounding_client.get_table(table.name).push(range(101), gradients)
    assert_array_equal(-table.pull(range(101)), gradients.bfloat16().float().numpy())


def test_empty_worker_id_is_not_anonymous(cluster):
    with pytest.raises(chainps.InvalidArgumentError, match="worker_id"):
        cluster.connect("")


def test_empty_ids_select_no_block_of_a_tensor(client, name):
    tensor = client.create_tensor(name, 300, chainps.SGD(lr=1.0))
    assert tensor.pull([]).shape == (0, tensor.dim)
    tensor.push([], np.empty((0, tensor.dim)))
    assert client.last_step == 1
    assert not tensor.pull().any()


def test_cluster_file_defaults_to_the_environment_variable(cluster, monkeypatch):
    monkeypatch.delenv("CHAINPS_CLUSTER", raising=False)
    with pytest.raises(chainps.InvalidArgumentError, match=r"cluster_file.*CHAINPS_CLUSTER"):
        chainps.connect()
    monkeypatch.setenv("CHAINPS_CLUSTER", str(cluster.cluster_file))
    with chainps.connect() as client:
        assert client.cluster_file == cluster.cluster_file

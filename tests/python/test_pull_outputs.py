"""Pulls into the caller's arrays, and bfloat16 arrays in both directions."""

import numpy as np
import pytest
import torch
from numpy.testing import assert_array_equal

import chainps

IDS = [7, 3, 7, 5]


@pytest.mark.parametrize("dtype", [np.float32, torch.float32, torch.bfloat16])
@pytest.mark.parametrize("method", ["pull", "pull_async", "push_pull"])
def test_pull_fills_and_returns_out(client, name, dtype, method):
    table = client.create_table(name, dim=3, optimizer=chainps.SGD(lr=1.0))
    values = torch.randn(8, 3)
    table.assign(range(8), values)
    out = np.zeros((4, 3), dtype) if dtype is np.float32 else torch.zeros(4, 3, dtype=dtype)
    if method == "push_pull":
        result = client.push_pull({table: (range(8), torch.ones(8, 3))}, {table: IDS}, out={table: out})[table]
        values -= 1
    else:
        result = table.pull(IDS, out=out) if method == "pull" else table.pull_async(IDS, out=out).result()
    assert result is out
    assert torch.equal(torch.as_tensor(out), values[IDS].to(torch.as_tensor(out).dtype))


def test_a_bfloat16_output_rounds_no_other_table(client, table, name):
    tensor = client.create_tensor(f"{name}_tensor", (259,))
    values = torch.randn(259)
    client.assign({table: ([1], values[None, :2]), tensor: (None, values)})
    rows = client.pull({table: [1], tensor: None}, out={tensor: torch.zeros(259, dtype=torch.bfloat16)})
    assert_array_equal(rows[table][0], values[:2])
    assert torch.equal(rows[tensor], values.bfloat16())


@pytest.mark.parametrize("ids", [IDS, [7, 3, 1, 5]])
def test_bfloat16_gradients_are_applied_exactly(table, ids):
    gradients = torch.tensor([[256.0, 3, 1, 0.1], [1, 2, 2**-12, 4]], dtype=torch.bfloat16, requires_grad=True).T
    table.push(ids, gradients)
    expected = torch.zeros(8, 2).index_add_(0, torch.tensor(ids), gradients.detach().float(), alpha=-1)
    assert_array_equal(table.pull(range(8)), expected)


def test_invalid_bfloat16_gradients_are_refused(table):
    with pytest.raises(chainps.InvalidArgumentError, match=r"id 4, column 1 .* is inf"):
        table.push([4], torch.tensor([[0, np.inf]], dtype=torch.bfloat16))


def test_uint16_gradients_are_integers(table):
    table.push([4], np.array([[1, 2]], np.uint16))
    assert_array_equal(table.pull([4]), [[-1, -2]])


@pytest.mark.parametrize(
    ("out", "message"),
    [
        (np.zeros((4, 2)), "dtype float32 or bfloat16, got float64"),
        (np.zeros((4, 2), np.uint16), "got uint16"),
        (torch.zeros(4, 2, dtype=torch.float16), "got torch.float16"),
        (np.zeros((2, 4), np.float32), r"shape \(4, 2\), got \(2, 4\)"),
        (np.zeros((2, 4), np.float32).T, "c_contiguous=True"),
        (torch.zeros(2, 4, dtype=torch.bfloat16).T, "c_contiguous=True"),
        (np.frombuffer(bytes(32), np.float32).reshape(4, 2), "writeable=True"),
        (torch.zeros(4, 2, requires_grad=True), "requires_grad=True"),
        (torch.zeros(4, 2, device="meta"), "device=meta"),
        ([[0.0, 0.0]] * 4, "a NumPy array or a PyTorch tensor"),
    ],
)
def test_an_output_that_would_need_a_copy_is_refused(table, out, message):
    with pytest.raises(chainps.Error, match=message):
        table.pull(IDS, out=out)


def test_an_output_without_ids_is_refused(client, table):
    with pytest.raises(chainps.InvalidArgumentError, match="not a key of ids"):
        client.pull({}, out={table: np.zeros((4, 2), np.float32)})


def test_two_handles_of_one_table_have_their_own_outputs(client, table, name):
    other = client.get_table(name)
    table.assign([1, 2], [[1, 1], [2, 2]])
    outputs = {handle: np.zeros((1, 2), np.float32) for handle in (table, other)}
    for out in (outputs, {other: outputs[other]}):
        rows = client.pull({table: [1], other: [2]}, out=out)
        assert (rows[table].tolist(), rows[other].tolist()) == ([[1, 1]], [[2, 2]])
        assert rows[other] is outputs[other]
    with pytest.raises(chainps.InvalidArgumentError, match="not a key of ids"):
        client.pull({table: [1], other: [2]}, out={client.get_table(name): outputs[table]})

"""An edit keeps the push that another worker makes between its read and its write, or raises."""

import contextlib

import pytest
import torch
from job_support import build_counter, increment_counter, read_counts

import chainps
from chainps.torch import overwrite_server_rows, resume
from chainps.torch.dense_layers.store import DenseStore
from chainps.torch.server_tables import writes

pytestmark = pytest.mark.usefixtures("configure_torch")


@pytest.fixture(params=[False, True], ids=["embedding", "dense"])
def edit_beside_push(request, cluster, client, name, monkeypatch):
    """Returns the value after an edit of a weight of 1, during which another worker has added `change`."""
    model, layer = build_counter(client, name, request.param)
    increment_counter(model)
    table, send_edit = layer.weight.table, writes._send_edit

    def run_edit(edit, change):
        def push_and_send_edit(*arguments):
            with cluster.connect() as other_client:
                other_client.get_table(table.name).push([0], [[-change]])
            send_edit(*arguments)

        if change:
            monkeypatch.setattr(writes, "_send_edit", push_and_send_edit)
        edit(layer.weight.data)
        client.sync()
        return table.pull([0]).item()

    return run_edit


@pytest.mark.parametrize(
    ("edit", "change", "expected"),
    [
        (lambda weight: weight.clamp_(max=0.5), -5, -4),
        (lambda weight: weight.clamp_(-0.5, 0.5), 5, 0.5),
        (lambda weight: weight.clamp_min_(2), 5, 6),
        (lambda weight: weight.clip_(min=2), -5, 2),
        (lambda weight: weight.relu_(), 5, 6),
        (lambda weight: torch._foreach_clamp_max_([weight], 0), -5, -4),
        (lambda weight: weight.masked_fill_(torch.tensor(True), 3), 5, 3),
    ],
)
def test_clamp_keeps_a_simultaneous_push_within_its_bound(edit_beside_push, edit, change, expected):
    assert edit_beside_push(edit, change) == expected


def test_other_function_is_refused_only_beside_another_worker(edit_beside_push):
    assert edit_beside_push(torch.Tensor.exp2_, 0) == 2
    with pytest.raises(chainps.ConflictError, match="overwrite_server_rows"):
        edit_beside_push(torch.Tensor.square_, 1)
    assert edit_beside_push(lambda _: None, 0) == 3
    with overwrite_server_rows():
        assert edit_beside_push(torch.Tensor.square_, 1) == 9


def test_clamp_in_run_once_keeps_a_push_before_its_commit(cluster, name):
    with cluster.connect(name) as client, cluster.connect() as other_client:
        model, job = build_counter(client, name, False)[0], resume(client, {})
        for _ in job.iterate_batches(range(1)):
            increment_counter(model)

        def clamp_weight():
            assert model.weight.data.clamp_(max=0.5).item() == 0.5
            other_client.get_table(name).push([0], [[5]])

        job.run_once("clamp", clamp_weight)
        assert model.weight.item() == -4


def test_numpy_view_of_a_dense_parameter_follows_other_workers(cluster, client, name):
    layer = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(layer.weight)
    model = chainps.torch.Dense(layer, client=client, name=name, optimizer=chainps.SGD(1))
    inputs = torch.ones(1, 1, requires_grad=True)
    earlier_output = model(inputs)
    view = layer.weight.detach().numpy()[0]
    with cluster.connect() as other_client:
        other_client.get_table(f"{name}.weight").push([0], [[-5]])
    client.sync()
    assert (model(inputs).item(), view.item()) == (5, 5)
    earlier_output.backward()
    view += 1
    client.sync()
    assert model.tables["weight"].pull([0]).item() == 6


def test_interrupted_edit_of_a_dense_in_a_queue_is_applied_once(cluster, name, monkeypatch):
    def interrupt_edit(*_):
        monkeypatch.undo()
        raise KeyboardInterrupt

    monkeypatch.setattr(DenseStore, "_edit_tensors", interrupt_edit)
    for _ in range(2):
        with cluster.connect() as client, contextlib.suppress(KeyboardInterrupt):
            model, layer = build_counter(client, name, True)
            (queue := client.create_queue(name)).add_shards(["only"])
            queue.seal()
            for _ in queue.iterate_batches(lambda _, start_index: range(start_index, 1)):
                increment_counter(model)
                layer.weight.data.mul_(3)
    assert read_counts(cluster, f"{name}.weight", 1) == [3]

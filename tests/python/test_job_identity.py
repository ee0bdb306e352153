"""Tests which tables, pushes and writes a restart attributes to a saved job."""

import contextlib
import gc
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torch

pytest.importorskip("torch", minversion="2.3")

import chainps
from chainps.torch import Dense, Embedding, Optimizer, resume

pytestmark = pytest.mark.usefixtures("configure_torch")


def build_objects(client, name):
    model = Embedding(4, 1, client=client, name=name, optimizer=chainps.SGD(1), initializer=chainps.Zeros())
    return {"model": model, "rows": Optimizer(model)}


def train_epoch(job, model, rows):
    for index in job.iterate_batches(range(4)):
        rows.zero_grad()
        model(torch.tensor(index)).neg().backward()
        rows.step()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its name identifies a job")
@pytest.mark.parametrize("has_shared_table", [False, True])
def test_second_fold_with_the_default_job_name_is_trained_or_refused(cluster, name, has_shared_table):
    for fold in range(2):
        with contextlib.suppress(chainps.ConflictError), cluster.connect(name) as client:
            objects = build_objects(client, f"{name} {fold}")
            shared_objects = {"shared": Embedding(4, 1, client=client, name=name)} if has_shared_table else {}
            train_epoch(resume(client, objects | shared_objects), **objects)
            assert objects["model"].weight.flatten().tolist() == [1] * 4


def test_job_resumes_after_it_has_replaced_its_only_table(cluster, name):
    for _ in range(2):
        with cluster.connect(name) as client:
            model = torch.nn.Sequential(Embedding(4, 1, client=client, name=name))
            job = resume(client, {"model": model})
            objects = build_objects(client, f"{name} second")
            model[0] = objects["model"]
            gc.collect()
            train_epoch(job, **objects)
            assert model[0].weight.flatten().tolist() == [1] * 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a job numbers the pushes of all threads together")
def test_push_of_a_background_thread_does_not_replace_that_of_a_batch(cluster, name):
    for is_restart in (False, True):
        with cluster.connect(name) as client, ThreadPoolExecutor(1) as executor:
            table, events = (client.create_table(name + suffix, 1, chainps.SGD(1)) for suffix in ("", " events"))
            for index in resume(client, {}).iterate_batches(range(2)):
                if index == 1 and not is_restart:
                    executor.submit(events.push, [0], [[-1]]).result()
                    break
                table.push([index], [[-1]])
            counts = table.pull([0, 1]).ravel().tolist()
    assert counts == [1, 1]


def test_new_job_applies_or_refuses_a_copy_after_a_failed_start(cluster, name):
    for is_restart in (False, True):
        with contextlib.suppress(chainps.ConflictError), cluster.connect(name) as client:
            model = Embedding(4, 1, client=client, name=name)
            torch.nn.init.normal_(model.weight)
            client.flush()
            if resume(client, {"model": model}).is_new and is_restart:
                model.weight.data.copy_(torch.full((4, 1), 7.0))
                assert model(torch.arange(4)).flatten().tolist() == [7] * 4


def test_first_scaling_of_a_trained_dense_is_applied_or_refused(cluster, name):
    for is_restart in (False, True):
        with contextlib.suppress(chainps.ConflictError), cluster.connect(name) as client:
            layer = torch.nn.Embedding.from_pretrained(torch.zeros(4, 1), freeze=False)
            model = Dense(layer, client=client, name=name, optimizer=chainps.SGD(1))
            if is_restart:
                layer.weight.data.mul_(0.5)
                assert model(torch.tensor(0)).item() == 0.5
            else:
                train_epoch(resume(client, {}), model, Optimizer(model))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="version 0.2.0 has not recorded its writes")
def test_job_that_version_0_2_saved_applies_or_refuses_a_write_after_its_last_push():
    checkpoint = Path(__file__).with_name("job_of_version_0_2") / "checkpoint"
    with (
        chainps.LocalCluster(ranges=4, restore=checkpoint) as cluster,
        cluster.connect("trainer-0") as client,
        contextlib.suppress(chainps.ConflictError),
    ):
        model = Embedding(25, 1, client=client, name="counts")
        for index in resume(client, {}, name="counts").iterate_batches(range(12)):
            model.table.push([index], [[-1]])
            if index == 6:  # The saved job has stopped here.
                model.weight.data[24] = 1
            model.table.push([12 + index], [[-1]])
        assert model.weight[24].item() == 1


@pytest.mark.parametrize("is_cleared_first", [False, True])
def test_restart_may_discard_an_applied_gradient_with_fill(cluster, name, is_cleared_first):
    for is_restart in (False, True):
        with cluster.connect(name) as client:
            model, rows = build_objects(client, name).values()
            for index in resume(client, {}).iterate_batches(range(4)):
                if is_cleared_first and index > 0:
                    model.weight.grad.fill_(0)
                model(torch.tensor(index)).backward()
                if index != 1 or not is_restart:
                    rows.step()
                if not is_cleared_first:
                    model.weight.grad.fill_(0)
                if index == 1 and not is_restart:
                    break


@pytest.mark.parametrize("history", ["failed start", "other worker", "push", "assignment", "saved job"])
def test_copy_in_a_new_job_replaces_only_an_unused_initialization_of_its_worker(cluster, name, history):
    with cluster.connect(f"{name} other" if history == "other worker" else name) as client:
        model = Embedding(4, 1, client=client, name=name)
        torch.nn.init.normal_(model.weight)
        if history in ("push", "assignment"):
            (model.table.push if history == "push" else model.table.assign)([0], [[1]])
        if history == "saved job":
            next(resume(client, {}, name=f"{name} other").iterate_batches(range(1)))
        old_rows = model.weight.tolist()
    with cluster.connect(name) as client:
        model = Embedding(4, 1, client=client, name=name)
        torch.nn.init.normal_(model.weight)
        assert resume(client, {"model": model}).is_new
        model.weight.data.copy_(torch.full((4, 1), 7.0))
        assert model.weight.tolist() == ([[7]] * 4 if history == "failed start" else old_rows)


@pytest.mark.parametrize(
    "read_rows",
    [
        pytest.param(lambda model: model.weight.data, id="data"),
        pytest.param(lambda model: model.weight.data[torch.arange(4)], id="index"),
        pytest.param(lambda model: model.state_dict()["weight"], id="state"),
        pytest.param(
            lambda model: torch.from_numpy(model.table.pull(range(4))),
            id="pull",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="the module does not record a pull"),
        ),
    ],
)
def test_failed_starts_scale_the_initial_rows_once(cluster, name, read_rows):
    for _ in range(3):
        with cluster.connect(name) as client:
            model = Embedding(4, 1, client=client, name=name)
            torch.nn.init.constant_(model.weight, 8)
            assert resume(client, {"model": model}).is_new
            model.weight.data.copy_(read_rows(model) * 0.5)
            assert model.weight.tolist() == [[4]] * 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a Dense cannot tell copy_ from nn.init")
def test_new_job_applies_or_refuses_a_copy_to_a_dense_after_a_failed_start(cluster, name):
    for is_restart in (False, True):
        with contextlib.suppress(chainps.ConflictError), cluster.connect(name) as client:
            model = Dense(layer := torch.nn.Embedding(4, 1), client=client, name=name)
            torch.nn.init.normal_(layer.weight)
            if resume(client, {"model": model}).is_new and is_restart:
                layer.weight.data.copy_(torch.full((4, 1), 7.0))
                assert model(torch.arange(4)).flatten().tolist() == [7] * 4


def train_dense(cluster, name, initialize):
    """Returns the weight before and after one step."""
    with cluster.connect(name) as client:
        model = Dense(layer := torch.nn.LayerNorm(2), client=client, name=name, optimizer=chainps.SGD(1))
        initialize(layer)
        model(torch.ones(2))
        old_weight = layer.weight.tolist()
        Optimizer(model).step(lambda: (layer.weight + layer.bias).neg().sum().backward())
        return old_weight, layer.weight.tolist()


@pytest.mark.parametrize(
    "initialize",
    [
        pytest.param(lambda layer: layer.weight.data.mul_(0.5), id="scaling"),
        pytest.param(lambda layer: layer.bias.data.mul_(0.5), id="scaling of zeros"),
        pytest.param(torch.nn.LayerNorm.reset_parameters, id="values of the constructor"),
    ],
)
def test_restart_may_repeat_the_initialization_of_a_dense(cluster, name, initialize):
    _, trained_weight = train_dense(cluster, name, initialize)
    assert train_dense(cluster, name, initialize)[0] == trained_weight


def test_refused_scaling_of_a_trained_dense_changes_nothing(cluster, name):
    train_dense(cluster, name, lambda _: None)
    for _ in range(2):
        with pytest.raises(chainps.ConflictError, match="is trained"):
            train_dense(cluster, name, lambda layer: layer.weight.data.mul_(0.3))
    assert train_dense(cluster, name, lambda _: None)[0] == [2, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a Dense sees only the result of an initial write")
def test_first_addition_to_a_trained_dense_is_applied_or_refused(cluster, name):
    train_dense(cluster, name, lambda _: None)
    with contextlib.suppress(chainps.ConflictError):
        assert train_dense(cluster, name, lambda layer: layer.weight.data.add_(torch.arange(2)))[0] == [2, 3]


@pytest.mark.parametrize("is_order_reversed", [False, True])
def test_pushes_of_a_batch_and_of_its_executor_are_applied_once(cluster, name, is_order_reversed):
    for is_restart in (False, True):
        with cluster.connect(name) as client, ThreadPoolExecutor(1) as executor:
            table = client.create_table(name, 1, chainps.SGD(1))
            for _ in resume(client, {}).iterate_batches(range(1)):
                for row_id in (1, 0) if is_restart and is_order_reversed else (0, 1):
                    if row_id == 0:
                        executor.submit(table.push, [0], [[-1]]).result()
                    else:
                        table.push([1], [[-1]])
                if not is_restart:
                    break
            assert table.pull([0, 1]).ravel().tolist() == [1, 1]

"""Tests which tables, pushes and writes a restart attributes to a saved job."""

import gc
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch

pytest.importorskip("torch", minversion="2.6")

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


@pytest.mark.parametrize("has_shared_table", [False, True])
@pytest.mark.parametrize("is_built_first", [False, True])
def test_second_fold_needs_its_own_job_name(cluster, name, has_shared_table, is_built_first):
    def train_fold(fold, **options):
        with cluster.connect(name) as client:
            folds = [build_objects(client, f"{name} {i}") if is_built_first or i == fold else None for i in range(2)]
            shared_objects = {"shared": Embedding(4, 1, client=client, name=name)} if has_shared_table else {}
            train_epoch(resume(client, folds[fold] | shared_objects, **options), **folds[fold])
            return folds[fold]["model"].weight.flatten().tolist()

    assert train_fold(0) == [1] * 4
    with pytest.raises(chainps.ConflictError, match=f"job '{name}' has not trained '{name} 1'; pass a new name"):
        train_fold(1)
    assert train_fold(1, name=f"{name} second") == train_fold(0) == [1] * 4


def test_fold_whose_modules_follow_resume_needs_its_own_job_name(cluster, name):
    def train_fold(fold):
        with cluster.connect(name) as client:
            train_epoch(resume(client, {}), **build_objects(client, f"{name} {fold}"))

    train_fold(0)
    with pytest.raises(chainps.ConflictError, match="has not trained"):
        train_fold(1)


def test_named_job_continues_after_its_model_has_gained_a_table(cluster, name):
    def train(table_names, epoch, **options):
        with cluster.connect(name) as client:
            model = torch.nn.ModuleDict({key: build_objects(client, name + key)["model"] for key in table_names})
            scheduler = torch.optim.lr_scheduler.ExponentialLR(rows := Optimizer(model), 0.5)
            job = resume(client, {"model": model, "rows": rows, "scheduler": scheduler}, **options)
            for _ in job.iterate_batches(range(1), epoch=epoch):
                sum(module(torch.tensor(0)) for module in model.values()).neg().backward()
                rows.step()
                scheduler.step()
            return {key: module.weight[0].item() for key, module in model.items()}

    assert train(["user"], 0) == {"user": 1}
    with pytest.raises(chainps.ConflictError, match=f"name='{name}' to continue it"):
        train(["item", "user"], 1)
    assert train(["item", "user"], 1, name=name) == {"item": 0.5, "user": 1.5}
    assert train(["item", "user"], 2) == {"item": 0.75, "user": 1.75}


def test_resume_of_a_complete_job_leaves_its_former_worker_running(cluster, name):
    with cluster.connect(f"{name} a") as first_client, cluster.connect(f"{name} b") as second_client:
        for _ in resume(first_client, {}, name=f"{name} 1").iterate_batches(range(2)):
            first_client.push({})
        for _ in resume(first_client, {}, name=f"{name} 2").iterate_batches(range(2)):
            assert not list(resume(second_client, {}, name=f"{name} 1").iterate_batches(range(2)))
            first_client.push({})
        assert first_client.last_step == 4


def test_former_worker_of_a_complete_job_cannot_begin_its_next_epoch(cluster, name):
    with cluster.connect(f"{name} a") as first_client, cluster.connect(f"{name} b") as second_client:
        for _ in (job := resume(first_client, {}, name=name)).iterate_batches(range(1)):
            first_client.push({})
        resume(second_client, {}, name=name)
        with pytest.raises(chainps.SupersededError):
            next(job.iterate_batches(range(1), epoch=1))


def test_push_of_another_thread_in_a_batch_is_refused(cluster, name):
    for is_restart in (False, True):
        with cluster.connect(name) as client, ThreadPoolExecutor(1) as executor:
            table = client.create_table(name, 1, chainps.SGD(1))
            for index in resume(client, {}).iterate_batches(range(2)):
                if index == 1 and not is_restart:
                    with pytest.raises(chainps.UnsupportedOperationError, match="iterates in another thread"):
                        executor.submit(table.push, [2], [[-1]]).result()
                    break
                table.push([index], [[-1]])
            counts = table.pull(range(3)).ravel().tolist()
    assert counts == [1, 1, 0]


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
            weights = model.weight.flatten().tolist()
    assert weights == [-1] * 4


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
        with pytest.raises(chainps.ConflictError, match="is initialized"):
            train_dense(cluster, name, lambda layer: layer.weight.data.mul_(0.3))
    assert train_dense(cluster, name, lambda _: None)[0] == [2, 2]

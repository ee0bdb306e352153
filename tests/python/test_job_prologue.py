"""A restart runs the code between `resume` and the saved epoch's first batch again."""

import contextlib

import pytest
import torch

pytest.importorskip("torch", minversion="2.3")

import chainps
from chainps.torch import Embedding, Optimizer, resume

pytestmark = pytest.mark.usefixtures("configure_torch")


class SimulatedCrashError(Exception):
    pass


@pytest.fixture
def run_program(cluster, name):
    """Each of six batches adds the learning rate to a row and to a local weight. Returns both."""

    def run_attempt(prologue, has_crash, epilogue=None):
        with contextlib.suppress(SimulatedCrashError), cluster.connect(name) as client:
            embedding = Embedding(1, 1, client=client, name=name, initializer=chainps.Zeros())
            model = torch.nn.ModuleList([embedding, torch.nn.Embedding.from_pretrained(torch.zeros(1, 1), False)])
            rows, tower = Optimizer(model, lr=1), torch.optim.SGD(model[1].parameters(), lr=1)
            scheduler = torch.optim.lr_scheduler.LambdaLR(tower, lambda index: index + 1)
            objects = {"model": model, "rows": rows, "tower": tower, "scheduler": scheduler}
            job = resume(client, objects)
            for index, epoch in enumerate(range(job.epoch, 3)):
                prologue(objects, is_first_epoch=index == 0)
                for _ in job.iterate_batches(range(2), epoch=epoch):
                    model.zero_grad()
                    sum(layer(torch.tensor(0)) for layer in model).neg().backward()
                    rows.step()
                    tower.step()
                    if has_crash and epoch == 1:
                        raise SimulatedCrashError
                if epilogue is not None:
                    epilogue(objects, is_first_epoch=index == 0)
            return [layer.weight.item() for layer in model]

    return run_attempt


def list_groups(objects):
    return objects["rows"].param_groups + objects["tower"].param_groups


def halve_rates(objects, is_first_epoch):
    for group in list_groups(objects):
        group["lr"] *= 0.5


def halve_parameters(objects, is_first_epoch):
    for parameter in objects["model"].parameters():
        parameter.data.mul_(0.5)


def initialize_parameters(objects, is_first_epoch):
    for parameter in objects["model"].parameters() if is_first_epoch else ():
        torch.nn.init.ones_(parameter)


def step_scheduler(objects, is_first_epoch):
    objects["scheduler"].step()


@pytest.mark.filterwarnings("ignore:.*lr_scheduler.step")
@pytest.mark.parametrize(
    ("prologue", "expected"),
    [
        (halve_rates, [1.75] * 2),
        (halve_parameters, [3.5] * 2),
        (initialize_parameters, [7] * 2),
        (step_scheduler, [6, 18]),
    ],
)
def test_code_before_the_saved_epoch_changes_the_local_state_once(run_program, prologue, expected):
    run_program(prologue, has_crash=True)
    assert run_program(prologue, has_crash=False) == expected


def test_new_learning_rate_after_resume_is_kept(run_program):
    def set_rates(objects, is_first_epoch):
        for group in list_groups(objects) if is_first_epoch else ():
            group["lr"] = 10

    run_program(halve_rates, has_crash=True)
    assert run_program(set_rates, has_crash=False) == [31.25, 41]  # The row keeps the repeated batch's push.


def test_load_after_resume_reaches_the_rows_and_the_local_layers(run_program):
    def load_model(objects, is_first_epoch):
        with chainps.torch.overwrite_server_rows():
            if is_first_epoch:
                objects["model"].load_state_dict(dict.fromkeys(["0.weight", "1.weight"], torch.full((1, 1), 10.0)))

    run_program(initialize_parameters, has_crash=True)
    assert run_program(load_model, has_crash=False) == [13, 14]  # The push of the repeated batch is skipped.


def test_rates_that_are_scaled_before_and_after_an_epoch_are_scaled_once(run_program):
    run_program(halve_rates, has_crash=True, epilogue=halve_rates)
    assert run_program(halve_rates, has_crash=False, epilogue=halve_rates) == [1.3125] * 2


class History:
    def __init__(self):
        self.entries = []

    def state_dict(self):
        return {"entries": self.entries}

    def load_state_dict(self, state):
        self.entries = state["entries"]


def test_reference_into_an_object_stays_valid_after_resume(cluster, name):
    for crash_index in (1, None):
        with contextlib.suppress(SimulatedCrashError), cluster.connect(name) as client:
            job = resume(client, {"history": (history := History())})
            entries = history.entries
            for index in job.iterate_batches(range(3)):
                client.push({})
                entries.append(index)
                if index == crash_index:
                    raise SimulatedCrashError
    assert history.entries == [0, 1, 2]


def test_job_resumes_with_a_buffer_that_was_computed_in_inference_mode(cluster, name):
    for _ in range(2):
        with cluster.connect(name) as client:
            job = resume(client, {"model": (model := torch.nn.BatchNorm1d(1))})
            with torch.inference_mode():
                model.running_mean = model.running_mean + 1
            next(job.iterate_batches(range(2)))
            assert model.running_mean.item() == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the change may be new, or specific to the rank")
def test_code_before_the_saved_epoch_changes_a_custom_object_once(cluster, name):
    for _ in range(2):
        with cluster.connect(name) as client:
            job = resume(client, {"history": (history := History())})
            history.entries.append(job.epoch)
            next(job.iterate_batches(range(2)))
    assert history.entries == [0]


class CountingNorm(torch.nn.BatchNorm1d):
    def __init__(self):
        super().__init__(1)
        self.call_count = torch.zeros(1)

    def get_extra_state(self):
        return self.call_count

    def set_extra_state(self, state):
        self.call_count = state.clone()


def test_extra_state_stays_writable_beside_a_buffer_from_inference_mode(cluster, name):
    for _ in range(2):
        with cluster.connect(name) as client:
            job = resume(client, {"model": (model := CountingNorm())})
            with torch.inference_mode():
                model.running_mean = model.running_mean + 1
            next(job.iterate_batches(range(2)))
            assert model.call_count.add_(1).item() == 1


@pytest.mark.filterwarnings("ignore:.*lr_scheduler.step")
@pytest.mark.parametrize("step_size", [1, 3])
def test_chained_scheduler_steps_once_before_the_saved_epoch(cluster, name, step_size):
    for _ in range(2):
        with cluster.connect(name) as client:
            optimizer = torch.optim.SGD(torch.nn.Linear(1, 1).parameters(), 1)
            inner_scheduler = torch.optim.lr_scheduler.StepLR(optimizer, step_size)
            scheduler = torch.optim.lr_scheduler.ChainedScheduler([inner_scheduler])
            job = resume(client, {"optimizer": optimizer, "scheduler": scheduler})
            scheduler.step()
            next(job.iterate_batches(range(2)))
    assert inner_scheduler.last_epoch == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a load of any module disables undo_prologue")
def test_rates_are_scaled_once_if_a_module_is_loaded_before_the_saved_epoch(run_program):
    def halve_rates_and_load(objects, is_first_epoch):
        halve_rates(objects, is_first_epoch)
        objects["model"][1].load_state_dict(objects["model"][1].state_dict())

    run_program(halve_rates_and_load, has_crash=True)
    assert run_program(halve_rates_and_load, has_crash=False) == [1.75] * 2


@pytest.mark.parametrize(
    "epoch",
    [
        1,
        pytest.param(
            0, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new optimizer is empty too")
        ),
    ],
)
def test_reset_of_a_local_optimizer_before_the_saved_epoch_is_undone(cluster, name, epoch):
    for is_restart in (False, True):
        with cluster.connect(name) as client:
            model = torch.nn.Embedding.from_pretrained(torch.zeros(1, 1), freeze=False)
            optimizer = torch.optim.SGD(model.parameters(), 1, momentum=0.5)
            job = resume(client, {"model": model, "optimizer": optimizer}, save_interval=1)
            for earlier_epoch in range(job.epoch, epoch):
                for _ in job.iterate_batches(range(1), epoch=earlier_epoch):
                    client.push({})
            optimizer.state.clear()
            for index in job.iterate_batches(range(2), epoch=epoch):
                if index == 1 and not is_restart:
                    break
                client.push({})
                model.weight.grad = -torch.ones(1, 1)
                optimizer.step()
    assert model.weight.item() == 2.5


@pytest.mark.parametrize("epoch_count", [1, 2])
def test_new_reset_of_a_local_optimizer_after_resume_is_kept(cluster, name, epoch_count):
    for is_restart in (False, True):
        with cluster.connect(name) as client:
            optimizer = torch.optim.Adam((model := torch.nn.Linear(1, 1)).parameters())
            job = resume(client, {"model": model, "optimizer": optimizer})
            if is_restart:
                optimizer.state.clear()
            for epoch in range(job.epoch, epoch_count):
                for _ in job.iterate_batches(range(1), epoch=epoch):
                    client.push({})
                    model(torch.ones(1)).backward()
                    optimizer.step()
    assert not optimizer.state


@pytest.mark.filterwarnings("ignore:.*lr_scheduler.step")
@pytest.mark.parametrize(
    "has_scheduler",
    [
        True,
        pytest.param(
            False, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the product is known")
        ),
    ],
)
def test_rate_that_is_scaled_before_one_epoch_and_after_each_is_scaled_once(cluster, name, has_scheduler):
    for _ in range(2):
        with cluster.connect(name) as client:
            optimizer = torch.optim.SGD(torch.nn.Linear(1, 1).parameters(), 1)
            schedulers = {"scheduler": torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)} if has_scheduler else {}
            job = resume(client, {"optimizer": optimizer} | schedulers)
            for epoch in range(job.epoch, 2):
                optimizer.param_groups[0]["lr"] *= 3 if epoch == 1 else 1
                for _ in job.iterate_batches(range(1), epoch=epoch):
                    client.push({})
                if has_scheduler:
                    schedulers["scheduler"].step()
                else:
                    optimizer.param_groups[0]["lr"] *= 0.5
            assert optimizer.param_groups[0]["lr"] == 0.75


@pytest.mark.skipif(torch.__version__ < "2.5", reason="torch.load refuses uninitialized tensors")
@pytest.mark.parametrize("has_evaluation", [False, True])
def test_job_resumes_with_lazy_layers(cluster, name, has_evaluation):
    for crash_index in (0, 2, None):
        with contextlib.suppress(SimulatedCrashError), cluster.connect(name) as client:
            model = torch.nn.Sequential(torch.nn.LazyLinear(1), torch.nn.LazyBatchNorm1d())
            job = resume(client, {"model": model, "unused": torch.nn.LazyBatchNorm1d()}, save_interval=2)
            if has_evaluation and not job.is_new:
                model(torch.ones(2, 3))
            for index in job.iterate_batches(range(4)):
                model(torch.ones(2, 3))
                client.push({})
                if index == crash_index:
                    raise SimulatedCrashError
    assert model[1].num_batches_tracked == 4


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="a scaler's state omits its progress within a step")
def test_job_resumes_in_its_process_after_an_error_that_follows_unscale(cluster, name):
    with cluster.connect(name) as client:
        model = Embedding(1, 1, client=client, name=name, optimizer=chainps.SGD(1), initializer=chainps.Zeros())
        optimizer, scaler = Optimizer(model), torch.amp.GradScaler("cpu")
        for is_restart in (False, True):
            with contextlib.suppress(SimulatedCrashError):
                for _ in resume(client, {"model": model, "scaler": scaler}).iterate_batches(range(1)):
                    scaler.scale(model([0]).neg().sum()).backward()
                    scaler.unscale_(optimizer)
                    if not is_restart:
                        raise SimulatedCrashError
                    scaler.step(optimizer)
                    scaler.update()
        assert model([0]).item() == 1

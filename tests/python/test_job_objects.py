"""At the saved position, a job undoes the changes to `objects` that a restart has repeated, and refuses new ones."""

import contextlib

import pytest
import torch
from job_support import Holder, SimulatedCrashError, crash_if, list_optimizer_objects, open_attempt
from torch.optim import lr_scheduler

import chainps
from chainps.torch import Dense, Embedding, Optimizer, resume
from chainps.torch.jobs.store import JobStore

pytestmark = pytest.mark.usefixtures("configure_torch")


@pytest.fixture
def run_program(cluster, name):
    """Each of six batches adds the learning rate to a row and to a local weight. Returns both."""

    def run_attempt(
        prologue=None, epilogue=None, *, has_crash=False, starts_at_zero=False, lr=1, setup=None, **options
    ):
        with contextlib.suppress(SimulatedCrashError), cluster.connect(name) as client:
            embedding = Embedding(1, 1, client=client, name=name, initializer=chainps.Zeros())
            model = torch.nn.ModuleList([embedding, torch.nn.Embedding.from_pretrained(torch.zeros(1, 1), False)])
            rows, tower = Optimizer(model, lr=lr), torch.optim.SGD(model[1].parameters(), lr=lr)
            scheduler = torch.optim.lr_scheduler.LambdaLR(tower, lambda index: index + 1)
            objects = {"model": model, "rows": rows, "tower": tower, "scheduler": scheduler}
            job = resume(client, objects, **options)
            if setup is not None:
                setup(job, objects)
            for epoch in range(0 if starts_at_zero else job.epoch, 3):
                if prologue is not None:
                    prologue(objects, epoch)
                for _ in job.iterate_batches(range(2), epoch=epoch):
                    model.zero_grad()
                    sum(layer(torch.tensor(0)) for layer in model).neg().backward()
                    rows.step()
                    tower.step()
                    if has_crash and epoch == 1:
                        raise SimulatedCrashError
                if epilogue is not None:
                    epilogue(objects, epoch)
            return [layer.weight.item() for layer in model]

    return run_attempt


def list_groups(objects):
    return objects["rows"].param_groups + objects["tower"].param_groups


def halve_rates(objects, epoch):
    for group in list_groups(objects):
        group["lr"] *= 0.5


def step_scheduler(objects, epoch):
    objects["scheduler"].step()


def halve_local_weight(objects, epoch):
    objects["model"][1].weight.data.mul_(0.5)


def set_scheduled_rates(objects, epoch):
    set_rates(objects, epoch + 1)


def set_rates(objects, lr):
    for group in list_groups(objects):
        group["lr"] = lr


def halve_rates_and_load(objects, epoch):
    halve_rates(objects, epoch)
    objects["model"][1].load_state_dict(objects["model"][1].state_dict())


@pytest.mark.filterwarnings("ignore:.*lr_scheduler.step")
@pytest.mark.parametrize("starts_at_zero", [False, True])
@pytest.mark.parametrize(
    ("prologue", "epilogue", "expected"),
    [
        (halve_local_weight, None, [6, 3.5]),
        (None, halve_local_weight, [6, 1.75]),
        (step_scheduler, None, [6, 18]),
        (None, step_scheduler, [6, 12]),
        (set_scheduled_rates, None, [12, 12]),
        (None, halve_rates, [3.5, 3.5]),
    ],
)
def test_code_around_the_epochs_changes_the_objects_once(run_program, prologue, epilogue, expected, starts_at_zero):
    run_program(prologue, epilogue, has_crash=True, starts_at_zero=starts_at_zero)
    assert run_program(prologue, epilogue, starts_at_zero=starts_at_zero) == expected


@pytest.mark.parametrize(
    ("prologue", "epilogue", "expected"),
    [(halve_rates, None, 1.75), (halve_rates, halve_rates, 1.3125), (halve_rates_and_load, None, 1.75)],
)
def test_scaling_of_rates_before_an_epoch_needs_restore_hyperparameters(run_program, prologue, epilogue, expected):
    run_program(prologue, epilogue, has_crash=True)
    with pytest.raises(chainps.ConflictError, match="restore_hyperparameters=True"):
        run_program(prologue, epilogue)
    assert run_program(prologue, epilogue, restore_hyperparameters=True) == [expected] * 2


@pytest.mark.filterwarnings("ignore:.*lr_scheduler.step")
@pytest.mark.parametrize("starts_at_zero", [False, True])
@pytest.mark.parametrize("epilogue", [None, step_scheduler, halve_rates])
@pytest.mark.parametrize("source", ["assignment", "constructor"])
def test_new_learning_rate_is_refused(run_program, source, epilogue, starts_at_zero):
    run_program(None, epilogue, has_crash=True)
    options = {"lr": 10} if source == "constructor" else {"setup": lambda _, objects: set_rates(objects, 10)}
    with pytest.raises(chainps.ConflictError, match=r"objects\['\w+'\] has lr=10.0, but [\d.]+ was saved.*run_once"):
        run_program(None, epilogue, starts_at_zero=starts_at_zero, **options)


@pytest.mark.parametrize("lr", [1, 10])
def test_new_learning_rate_in_run_once_is_kept(run_program, lr):
    def set_new_rates(job, objects):
        def set_all_rates():
            set_rates(objects, 10)
            objects["tower"].param_groups[0]["initial_lr"], objects["scheduler"].base_lrs = 10, [10]

        job.run_once("new rates", set_all_rates)

    run_program(has_crash=True)
    run_program(setup=set_new_rates, lr=lr, has_crash=True)
    assert run_program(setup=set_new_rates, lr=lr) == [33, 42]  # The row keeps the repeated batch's push.


@pytest.mark.parametrize("keys", [["tower"], ["rows", "tower"]], ids=str)
def test_new_argument_that_run_once_has_not_set_is_refused(run_program, keys):
    def set_some_rates(job, objects):
        job.run_once("some rates", lambda: [objects[key].param_groups[0].update(lr=10) for key in keys])

    run_program(has_crash=True)
    with pytest.raises(chainps.ConflictError, match="has initial_lr" if "rows" in keys else r"\['rows'\] has lr"):
        run_program(setup=set_some_rates, lr=10)


SCHEDULERS = {
    "warm-up": lambda optimizer, lr: lr_scheduler.LambdaLR(optimizer, lambda index: min(1, index / 2)),
    "cyclic": lambda optimizer, lr: lr_scheduler.CyclicLR(optimizer, 0.001, lr, 2, cycle_momentum=False),
    "chained": lambda optimizer, lr: lr_scheduler.ChainedScheduler([SCHEDULERS["cyclic"](optimizer, lr)]),
}


@pytest.mark.parametrize("scheduler_name", SCHEDULERS)
def test_new_rate_that_only_a_scheduler_has_at_the_start_is_refused(cluster, name, scheduler_name):
    def train(lr, epoch):
        with cluster.connect(name) as client:
            optimizer = torch.optim.SGD(torch.nn.Linear(1, 1).parameters(), lr)
            scheduler = SCHEDULERS[scheduler_name](optimizer, lr)
            job = resume(client, list_optimizer_objects(optimizer) | {"scheduler": scheduler})
            for _ in job.iterate_batches(range(3), epoch=epoch):
                client.push({})
                optimizer.step()
                scheduler.step()

    train(1, 0)
    with pytest.raises(chainps.ConflictError, match=r"has (initial_lr|max_lrs)=\[?0\.01"):
        train(0.01, 1)
    train(1, 1)


@pytest.mark.filterwarnings("ignore:.*lr_scheduler.step")
def test_new_rate_that_precedes_a_scheduler_step_is_kept_or_refused(run_program):
    run_program(step_scheduler, has_crash=True)
    with contextlib.suppress(chainps.ConflictError):
        assert run_program(step_scheduler, setup=lambda _, objects: set_rates(objects, 10))[0] == 33


FORECAST_SCHEDULERS = SCHEDULERS | {
    "exponential": lambda optimizer, _: lr_scheduler.ExponentialLR(optimizer, 0.5),
    "cosine": lambda optimizer, _: lr_scheduler.CosineAnnealingLR(optimizer, 10),
    "restarts": lambda optimizer, _: lr_scheduler.CosineAnnealingWarmRestarts(optimizer, 2),
    "one cycle": lambda optimizer, lr: lr_scheduler.OneCycleLR(optimizer, lr, 10, cycle_momentum=False),
    "sequential": lambda optimizer, _: lr_scheduler.SequentialLR(
        optimizer, [lr_scheduler.LinearLR(optimizer), lr_scheduler.ExponentialLR(optimizer, 0.5)], [2]
    ),
}


@pytest.mark.filterwarnings("ignore:.*scheduler.step")
@pytest.mark.parametrize("scheduler_name", FORECAST_SCHEDULERS)
def test_restart_tells_a_repeated_scheduler_step_from_a_new_rate(cluster, name, scheduler_name):
    def train(job_name, crash_epoch=None, new_rate=None):
        with open_attempt(cluster, name) as client:
            optimizer = torch.optim.SGD(torch.nn.Linear(1, 1).parameters(), 1)
            scheduler = FORECAST_SCHEDULERS[scheduler_name](optimizer, 1)
            job = resume(client, list_optimizer_objects(optimizer) | {"scheduler": scheduler}, name=job_name)
            if new_rate is not None:
                optimizer.param_groups[0]["lr"] = new_rate
            for epoch in range(job.epoch, 4):
                scheduler.step()
                for _ in job.iterate_batches(range(1), epoch=epoch):
                    client.push({})
                    crash_if(epoch == crash_epoch)
            return optimizer.param_groups[0]["lr"]

    for first_rate in (None, 7):  # A program may set a rate in every run.
        job_name = f"{name} {first_rate}"
        for crash_epoch in (0, 2):
            train(job_name, crash_epoch, first_rate)
        if first_rate is None and scheduler_name in ("exponential", "cosine", "sequential"):  # Others overwrite it.
            with pytest.raises(chainps.ConflictError, match="run_once"):
                train(job_name, new_rate=10)
        assert train(job_name, None, first_rate) == train(f"{job_name} uninterrupted", None, first_rate)


def test_restore_hyperparameters_ignores_a_new_argument(run_program):
    run_program(has_crash=True)
    assert run_program(lr=10, restore_hyperparameters=True) == [6, 6]


@pytest.mark.parametrize("follows_break", [False, True])
@pytest.mark.parametrize("key", ["model", "optimizer", "holder"])
def test_new_change_after_resume_is_refused(cluster, name, key, follows_break):
    changes = {
        "model": lambda: model.weight.data.mul_(2),
        "optimizer": lambda: optimizer.state.clear(),
        "holder": lambda: holder.load_state_dict({"value": 7}),
    }
    for attempt in ("first", "changed", "in run_once", "repeated"):
        with cluster.connect(name) as client:
            optimizer, holder = torch.optim.Adam((model := torch.nn.Linear(1, 1)).parameters()), Holder(0)
            job = resume(client, {"model": model, "optimizer": optimizer, "holder": holder})
            if attempt == "changed":
                changes[key]()
                with pytest.raises(chainps.ConflictError, match=rf"objects\['{key}'\] was changed.*run_once"):
                    next(job.iterate_batches(range(2), epoch=1))
                continue
            assert attempt == "first" or job.run_once("change", changes[key]) == (attempt == "in run_once")
            for epoch in range(job.epoch, 2):
                for _ in job.iterate_batches(range(2), epoch=epoch):
                    client.push({})
                    optimizer.zero_grad()
                    model(torch.ones(1)).backward()
                    optimizer.step()
                    if follows_break and epoch == 0:
                        break
    assert (bool(optimizer.state), holder.value) == (key != "optimizer", 7 if key == "holder" else 0)


@pytest.mark.parametrize("keeps_iterator", [False, True])
def test_change_after_break_is_a_repeat_unless_the_program_keeps_the_iterator(cluster, name, keeps_iterator):
    def train():
        with cluster.connect(name) as client:
            job = resume(client, {"model": (model := torch.nn.ParameterList([torch.zeros(1)]))})
            iterators = [job.iterate_batches(range(3))]
            for _ in iterators[0] if keeps_iterator else iterators.pop():
                client.push({})
                model[0].data += 1
                break
            model[0].data *= 10
            job.run_once("save", lambda: None)
            return model[0].item()

    assert train() == 10
    with pytest.raises(chainps.ConflictError, match="run_once") if keeps_iterator else contextlib.nullcontext():
        assert train() == 10


def test_restart_that_stops_among_the_complete_epochs_is_reported(cluster, name):
    def train(epoch_count):
        with cluster.connect(name) as client:
            job = resume(client, {})
            for epoch in range(epoch_count):
                for _ in job.iterate_batches(range(1), epoch=epoch):
                    client.push({})

    train(3)
    with pytest.raises(chainps.ConflictError, match=r"ended before its saved position.*job\.epoch"):
        train(2)
    train(3)


def test_reset_of_metrics_before_the_first_epoch_is_undone(cluster, name):
    for crash_index in (6, None):
        with open_attempt(cluster, name) as client:
            job = resume(client, {"metrics": (metrics := Holder(0))}, save_interval=2)
            metrics.value = 0
            for index in job.iterate_batches(range(10)):
                client.push({})
                metrics.value += 1
                crash_if(index == crash_index)
    assert metrics.value == 10


def test_state_omits_the_values_of_a_dense(cluster, name):
    for _ in range(2):
        with cluster.connect(name) as client:
            model = Dense(torch.nn.Linear(360, 360), client=client, name=name)
            next(resume(client, {"model": model}).iterate_batches(range(2)))
            assert len(JobStore(client.get_table(f"chainps.job/{name}")).read_state()) < 10_000


def test_object_that_does_not_fit_the_saved_state_is_named(cluster, name):
    with cluster.connect(name) as client:
        next(resume(client, {"tower": torch.nn.Linear(1, 1)}).iterate_batches(range(2)))
        with pytest.raises(chainps.ConflictError, match=r"objects\['tower'\] does not fit"):
            resume(client, {"tower": torch.nn.Linear(1, 2)})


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
            job = resume(client, list_optimizer_objects(optimizer) | {"scheduler": scheduler})
            scheduler.step()
            next(job.iterate_batches(range(2)))
    assert inner_scheduler.last_epoch == 1


@pytest.mark.parametrize("epoch", [0, 1])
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


@pytest.mark.filterwarnings("ignore:.*lr_scheduler.step")
@pytest.mark.parametrize("has_scheduler", [False, True])
def test_rate_that_is_scaled_before_one_epoch_and_after_each_is_scaled_once(cluster, name, has_scheduler):
    for _ in range(2):
        with cluster.connect(name) as client:
            optimizer = torch.optim.SGD(torch.nn.Linear(1, 1).parameters(), 1)
            schedulers = {"scheduler": torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)} if has_scheduler else {}
            job = resume(client, list_optimizer_objects(optimizer) | schedulers, restore_hyperparameters=True)
            for epoch in range(job.epoch, 2):
                optimizer.param_groups[0]["lr"] *= 3 if epoch == 1 else 1
                for _ in job.iterate_batches(range(1), epoch=epoch):
                    client.push({})
                if has_scheduler:
                    schedulers["scheduler"].step()
                else:
                    optimizer.param_groups[0]["lr"] *= 0.5
            assert optimizer.param_groups[0]["lr"] == 0.75


@pytest.mark.parametrize("has_evaluation", [False, True])
def test_job_resumes_with_lazy_layers(cluster, name, has_evaluation):
    for crash_index in (0, 2, None):
        with contextlib.suppress(SimulatedCrashError), cluster.connect(name) as client:
            model = torch.nn.Sequential(torch.nn.LazyLinear(1), torch.nn.LazyBatchNorm1d())
            job = resume(client, {"model": model, "unused": torch.nn.LazyBatchNorm1d()}, save_interval=2)
            if has_evaluation:
                model(torch.ones(2, 3))
            for index in job.iterate_batches(range(4)):
                model(torch.ones(2, 3))
                client.push({})
                if index == crash_index:
                    raise SimulatedCrashError
    assert model[1].num_batches_tracked == 4 + has_evaluation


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

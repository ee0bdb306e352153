"""Outside its batches, a job writes to the servers only in `run_once`, which is atomic."""

import copy
import functools
import itertools

import numpy as np
import pytest
import torch
from job_support import (
    CounterPair,
    Holder,
    SimulatedCrashError,
    build_counter,
    crash_if,
    create_counters,
    increment_counter,
    load_counter,
    open_attempt,
    read_counts,
)
from torch.nn.utils import prune

import chainps
from chainps.torch import Dense, Embedding, Optimizer, overwrite_server_rows, resume
from chainps.torch.jobs.store import JobStore

pytestmark = pytest.mark.usefixtures("configure_torch")


@pytest.fixture(params=[False, True], ids=["embedding", "dense"])
def is_dense(request):
    return request.param


def train_epoch(job, model, epoch=0, batch_count=2):
    for _ in job.iterate_batches(range(batch_count), epoch=epoch):
        model.increment_weights()


@pytest.mark.parametrize("is_restart", [False, True])
@pytest.mark.parametrize("follows_epoch", [False, True])
def test_write_outside_the_batches_is_refused(cluster, name, is_dense, is_restart, follows_epoch):
    for is_last_run in (False, True) if is_restart else (True,):
        with cluster.connect(name) as client:
            job = resume(client, {"model": (model := CounterPair(client, name, is_dense))})
            if follows_epoch or not is_last_run:
                train_epoch(job, model)
            if is_last_run:
                expected = model()[0]
                with (
                    pytest.raises(chainps.UnsupportedOperationError, match=r"add_ of .* outside the batches.*run_once"),
                    overwrite_server_rows(),
                ):
                    next(model.parameters()).data.add_(10)
                    model()
                assert model()[0] == expected


def test_resume_after_a_write_without_a_job_is_refused(cluster, name, is_dense):
    with cluster.connect(name) as client:
        model, layer = build_counter(client, name, is_dense)
        increment_counter(model)
        layer.weight.data.mul_(2)
        with pytest.raises(chainps.UnsupportedOperationError, match=r"mul_ of .* has preceded resume"):
            resume(client, {})


@pytest.mark.parametrize(("is_dense", "starts_at_zero"), [(False, False), (True, True)])
def test_crash_at_any_request_of_a_job_with_writes_between_epochs_repeats_nothing(
    cluster, name, is_dense, starts_at_zero, monkeypatch
):
    def run_program(job_name):
        with open_attempt(cluster, job_name) as client:
            job = resume(client, {"model": (model := CounterPair(client, job_name, is_dense))})
            for epoch in range(0 if starts_at_zero else job.epoch, 2):
                job.run_once(f"before {epoch}", lambda: model.scale_weights(2))
                train_epoch(job, model, epoch, 1)
                job.run_once(f"after {epoch}", lambda: [model.scale_weights(factor) for factor in (3, 5)])
            assert not [table for table in client.list_tables() if ".staging" in table.name]
            return model()

    def count_calls(function):
        def call_or_crash(*arguments):
            crash_if(next(call_numbers) == crash_number)
            return function(*arguments)

        return call_or_crash

    monkeypatch.setattr(JobStore, "_write_region", count_calls(JobStore._write_region))
    monkeypatch.setattr(np, "load", count_calls(np.load))  # Precedes each staged write.
    monkeypatch.setattr(chainps.Client, "drop_table", count_calls(chainps.Client.drop_table))
    for crash_number in itertools.count():
        call_numbers = itertools.count()
        if run_program(f"{name} {crash_number}") is not None:
            break
        assert run_program(f"{name} {crash_number}") == [465, 465]
    assert crash_number > 30


def test_function_reads_its_writes_and_other_workers_do_not(cluster, name, is_dense):
    def evaluate_other_values():
        backup = copy.deepcopy(model.state_dict())
        model.scale_weights(4)
        next(model.parameters()).data.clamp_(max=7)
        assert model() == [7, 8]
        assert [entry.item() for entry in model.state_dict().values()] == [7, 8]
        assert read_counts(cluster, next(model.parameters()).table.name, 1) == [2]
        with overwrite_server_rows():
            model.load_state_dict(backup)
        model.scale_weights(0.5)

    with cluster.connect(name) as client:
        job = resume(client, {"model": (model := CounterPair(client, name, is_dense))})
        train_epoch(job, model)
        assert job.run_once("evaluate", evaluate_other_values)
        assert not job.run_once("evaluate", evaluate_other_values)
        assert model() == [1, 1]


def test_error_in_the_function_changes_nothing(cluster, name, is_dense):
    with cluster.connect(name) as client:
        job = resume(client, {"model": (model := CounterPair(client, name, is_dense))})
        train_epoch(job, model)
        with pytest.raises(SimulatedCrashError):
            job.run_once("scale", lambda: (model.scale_weights(10), crash_if(True)))
        assert model() == [2, 2]
        assert job.run_once("scale", lambda: model.scale_weights(3))
        assert model() == [6, 6]


def test_prefetch_does_not_serve_a_discarded_write(cluster, name, is_dense):
    def scale_and_prefetch():
        model.scale_weights(10)
        model.remote.prefetch(None if is_dense else torch.tensor([0]))
        raise SimulatedCrashError

    with cluster.connect(name) as client:
        job = resume(client, {"model": (model := CounterPair(client, name, is_dense))})
        train_epoch(job, model)
        with pytest.raises(SimulatedCrashError):
            job.run_once("scale", scale_and_prefetch)
        assert model() == [2, 2]


def test_scaling_keeps_a_simultaneous_push_of_another_worker(cluster, client, name):
    with cluster.connect(name) as job_client:
        job = resume(job_client, {"model": (model := CounterPair(job_client, name, is_dense=False))})
        train_epoch(job, model)
        job.run_once("scale", lambda: (model.scale_weights(10), client.get_table(name).push([0], [[-1]])))
        assert model() == [30, 20]


def test_assignments_are_buffered_and_pushes_are_refused(cluster, name):
    def assign_values():
        table.assign([3, 1, 3], [[9], [1], [3]])
        table.assign_optimizer_state([1], [[5]])
        tensor.assign(None, np.arange(5000))
        assert (table.list_ids().tolist(), table.count_rows()) == ([1, 3], 2)
        check_values()
        with pytest.raises(chainps.InvalidArgumentError, match="finite"):
            table.assign([0], [[np.nan]])
        with pytest.raises(chainps.UnsupportedOperationError, match="cannot push gradients"):
            table.push([0], [[1]])

    def check_values():
        assert table.pull_async([[3, 0], [1, 3]]).result().ravel().tolist() == [3, 0, 1, 3]
        assert table.pull_optimizer_state([1, 3]).ravel().tolist() == [5, 0]
        assert tensor.pull().tolist() == list(range(5000))

    with cluster.connect(name) as client:
        table, tensor = client.create_table(name, 1, chainps.Adagrad()), client.create_tensor(f"{name} tensor", 5000)
        assert resume(client, {}).run_once("assign", assign_values)
        check_values()


def test_write_of_several_requests_is_completed_by_resume(cluster, name, monkeypatch):
    def load_or_crash(file):
        crash_if(next(call_numbers) == 2)
        return load_arrays(file)

    load_arrays, call_numbers = np.load, itertools.count()
    monkeypatch.setattr(np, "load", load_or_crash)
    for is_restart in (False, True):
        with open_attempt(cluster, name) as client:
            model = Embedding(5000, 1024, client=client, name=name, initializer=chainps.Zeros())
            assert resume(client, {}).run_once("add", lambda: model.weight.data.add_(1)) != is_restart  # noqa: B023
            assert is_restart
    assert read_counts(cluster, name, 5000) == [1] * (5000 * 1024)


def test_buffers_and_optimizer_state_are_loaded_once(cluster, name):
    with cluster.connect(name) as client:
        model = Dense(torch.nn.BatchNorm1d(1), client=client, name=name, optimizer=chainps.Adam())
        optimizer, states = Optimizer(model), []
        for _ in (job := resume(client, {"model": model, "optimizer": optimizer})).iterate_batches(range(2)):
            optimizer.step(lambda: model(torch.tensor([[1.0], [3.0]])).sum().backward())
            states.append(copy.deepcopy([model.state_dict(), optimizer.state_dict()]))
        job.run_once("best", lambda: (model.load_state_dict(states[0][0]), optimizer.load_state_dict(states[0][1])))
        torch.testing.assert_close(model.state_dict(), states[0][0], rtol=0, atol=0)
        assert torch.equal(optimizer.state_dict()["state"][1]["rows"].values, states[0][1]["state"][1]["rows"].values)


@pytest.mark.parametrize("is_middle_stage_complete", [False, True])
@pytest.mark.parametrize("has_new_worker_ids", [False, True])
def test_write_between_stages_is_applied_once(cluster, name, is_dense, is_middle_stage_complete, has_new_worker_ids):
    for attempt, crash_point in enumerate(["between stages", 1, 2, None]):
        with open_attempt(cluster, f"{name} {attempt * has_new_worker_ids}") as client:
            model, layer = build_counter(client, name, is_dense)
            for stage in range(2):
                for batch in (job := resume(client, {}, name=f"{name} {stage}")).iterate_batches(range(3)):
                    increment_counter(model)
                    if batch == 1 and not (stage == 1 and is_middle_stage_complete):
                        break
                crash_if(crash_point == "between stages")
                job.run_once("scale", lambda: layer.weight.data.mul_(10))  # noqa: B023
            for batch in (job := resume(client, {}, name=name)).iterate_batches(range(3)):
                increment_counter(model)
                crash_if(batch == crash_point)
            job.run_once("negate", lambda: layer.weight.data.neg_())  # noqa: B023
    assert read_counts(cluster, layer.weight.table.name, 1) == [-233 if is_middle_stage_complete else -223]


def test_retry_with_the_same_modules_does_not_repeat_the_writes_after_complete_epochs(cluster, name):
    with cluster.connect(name) as client:
        model = CounterPair(client, name, is_dense=False)
        for epoch_count in (2, 3):
            job = resume(client, {"model": model})
            for epoch in range(epoch_count):
                train_epoch(job, model, epoch)
                if epoch < epoch_count - 1:
                    job.run_once(f"double {epoch}", lambda: model.scale_weights(2))
        assert model() == [14, 14]


def test_call_after_break_saves_the_objects_and_ends_the_epoch(cluster, name):
    for is_restart in (False, True):
        with cluster.connect(name) as client:
            job = resume(client, {"model": (model := CounterPair(client, name, is_dense=False))})
            for _ in (batches := job.iterate_batches(range(5))):
                assert not is_restart
                model.increment_weights()
                break
            job.run_once("scale", lambda: model.scale_weights(10))
            if not is_restart:
                with pytest.raises(chainps.UnsupportedOperationError, match="run_once"):
                    next(batches)
            assert model() == [10, 10]


def test_call_in_a_batch_or_in_another_call_is_refused(cluster, name):
    with cluster.connect(name) as client:
        job = resume(client, {})
        with pytest.raises(chainps.UnsupportedOperationError, match="has not returned"):
            job.run_once("outer", lambda: job.run_once("inner", print))
        with pytest.raises(chainps.ArgumentTypeError, match="function"):
            job.run_once("result", None)
        for _ in job.iterate_batches(range(1)):
            client.push({})
            with pytest.raises(chainps.UnsupportedOperationError, match="inside a batch"):
                job.run_once("in batch", print)


@pytest.mark.parametrize("change", ["table", "local layer", "table of no object", "parameter group", "pruning"])
def test_change_that_no_state_holds_is_refused(cluster, name, change):
    changes = {
        "table": lambda: model.remote.requires_grad_(False),
        "local layer": lambda: model.local.requires_grad_(False),
        "table of no object": lambda: other_model.requires_grad_(False),
        "parameter group": lambda: optimizer.add_param_group({"params": other_model.parameters()}),
        "pruning": lambda: prune.identity(model.local, "weight"),
    }
    with cluster.connect(name) as client:
        model, (other_model, _) = CounterPair(client, name, False), build_counter(client, f"{name} other", False)
        job = resume(client, {"model": model, "optimizer": (optimizer := Optimizer(model))})
        with pytest.raises(chainps.UnsupportedOperationError, match=r"which no state holds.*in every run"):
            job.run_once("change", changes[change])
        assert resume(client, {}).is_new


def test_restart_that_omits_the_saved_call_is_refused(cluster, name):
    with cluster.connect(name) as client:
        resume(client, {}).run_once("prune", lambda: None)
        with pytest.raises(chainps.ConflictError, match=r"saved in run_once\('prune'\).*unconditionally"):
            next(resume(client, {}).iterate_batches(range(1)))


def test_finished_job_is_extended_by_calling_its_last_key_before_the_loop(cluster, name):
    with cluster.connect(name) as client:
        job = resume(client, {"model": (model := CounterPair(client, name, is_dense=False))})
        train_epoch(job, model)
        job.run_once("last", lambda: model.scale_weights(10))
        with pytest.raises(chainps.ConflictError, match="call that key before the loop"):
            train_epoch(resume(client, {"model": model}), model, 1)
        job = resume(client, {"model": model})
        assert not job.run_once("last", print)
        for epoch in range(job.epoch, 2):
            train_epoch(job, model, epoch)
        assert model() == [22, 22]


def test_new_call_after_a_restart_has_stopped_early_is_refused(cluster, name):
    with cluster.connect(name) as client:
        job = resume(client, {"model": (model := CounterPair(client, name, is_dense=False))})
        for epoch in range(2):
            train_epoch(job, model, epoch)
        train_epoch(job := resume(client, {"model": model}), model, 0)
        with pytest.raises(chainps.ConflictError, match="follows a repeated epoch"):
            job.run_once("best", lambda: load_counter(model, 7.0))
        train_epoch(job, model, 1)
        assert model() == [4, 4]


def load_during_a_push(cluster, name, monkeypatch, *, has_edit=False, has_crash=False):
    """Another worker adds 1 to row 0 after the last check of a load of sevens."""

    def load_state():
        if has_edit:
            model.weight.data.add_(2)
        model.load_state_dict({"weight": torch.full((2, 1), 7.0)})

    def push_and_commit(*arguments):
        with cluster.connect() as other_client:
            other_client.get_table(name).push([0], [[-1]])
        commit_snapshot(*arguments)

    commit_snapshot = JobStore.commit_snapshot
    with monkeypatch.context() as patch, open_attempt(cluster, name) as client:
        patch.setattr(JobStore, "commit_snapshot", push_and_commit)
        if has_crash:
            patch.setattr(np, "load", crash_if)  # Precedes each staged write.
        model = Embedding(2, 1, client=client, name=name, optimizer=chainps.SGD(1), initializer=chainps.Zeros())
        resume(client, {}).run_once("load", load_state)


def test_load_keeps_a_push_that_precedes_its_commit(cluster, name, monkeypatch):
    with pytest.raises(chainps.ConflictError, match="another worker"):
        load_during_a_push(cluster, name, monkeypatch)
    assert read_counts(cluster, name, 2) == [1, 7]


def test_load_after_an_edit_in_one_call_is_refused(cluster, name, monkeypatch):
    with pytest.raises(chainps.UnsupportedOperationError, match="two calls of run_once"):
        load_during_a_push(cluster, name, monkeypatch, has_edit=True)
    assert read_counts(cluster, name, 2) == [0, 0]


@pytest.mark.parametrize("is_state_first", [False, True])
@pytest.mark.parametrize("remedy", ["two calls", "overwrite"])
def test_load_of_rows_and_their_ftrl_state_in_one_call_is_refused(cluster, name, is_state_first, remedy):
    def load_both():
        for load in reversed(loads) if is_state_first else loads:
            load()

    def read_table():
        return model.table.pull([0]).tolist(), model.table.pull_optimizer_state([0]).tolist()

    with cluster.connect(name) as client:
        model, snapshots = Embedding(1, 1, client=client, name=name, optimizer=chainps.Ftrl()), []
        for _ in (job := resume(client, {})).iterate_batches(range(2)):
            increment_counter(model)
            if not snapshots:
                loads = [functools.partial(v.load_state_dict, v.state_dict()) for v in (model, Optimizer(model))]
            snapshots.append(read_table())
        with pytest.raises(chainps.UnsupportedOperationError, match="FTRL state"):
            job.run_once("both", load_both)
        assert read_table() == snapshots[1]
        if remedy == "overwrite":
            with overwrite_server_rows():
                job.run_once("both", load_both)
        for index, load in enumerate(loads) if remedy == "two calls" else ():
            job.run_once(f"load {index}", load)
        assert read_table() == snapshots[0]


def test_load_that_resume_completes_reports_a_push_once(cluster, name, monkeypatch):
    load_during_a_push(cluster, name, monkeypatch, has_crash=True)
    with cluster.connect(name) as client:
        with pytest.raises(chainps.ConflictError, match="another worker has trained"):
            resume(client, {})
        assert not resume(client, {}).is_new
    assert read_counts(cluster, name, 2) == [1, 7]


def test_load_that_resume_completes_needs_no_error_without_other_workers(cluster, name, monkeypatch):
    for has_crash in (True, False):
        with monkeypatch.context() as patch, open_attempt(cluster, name) as client:
            job = resume(client, {"model": (model := CounterPair(client, name, is_dense=False))})
            train_epoch(job, model)
            if has_crash:
                patch.setattr(np, "load", crash_if)
            state = dict.fromkeys(["remote.weight", "local.weight"], torch.full((1, 1), 7.0))
            job.run_once("load", functools.partial(model.load_state_dict, state))
            assert (has_crash, model()) == (False, [7, 7])


def test_new_call_before_the_position_keeps_that_position(cluster, name):
    for attempt in range(3):
        with open_attempt(cluster, name) as client:
            table, holder = create_counters(client, name), Holder(0)
            job = resume(client, {"holder": holder}, save_interval=2)
            if attempt > 0:
                job.run_once("new", lambda: holder.load_state_dict({"value": holder.value + 100}))  # noqa: B023
            for batch in job.iterate_batches(range(6)):
                table.push([batch], [[-1]])
                holder.value += 1
                crash_if((attempt, batch) in [(0, 2), (1, 3)])
    assert (holder.value, read_counts(cluster, name, 6)) == (106, [1] * 6)


def test_batches_that_are_repeated_after_a_new_load_push_to_the_loaded_table_again(cluster, name, is_dense):
    for attempt in range(3):
        with open_attempt(cluster, name) as client:
            table, model = create_counters(client, f"{name} other"), CounterPair(client, name, is_dense)
            job = resume(client, {"model": model})
            if attempt > 0:
                job.run_once("roll back", lambda: load_counter(model, 10.0))  # noqa: B023
            for batch in job.iterate_batches(range(5)):
                table.push([batch], [[-1]])
                model.increment_weights()
                crash_if((attempt, batch) in [(0, 3), (1, 1)])
            assert model() == [15, 15]
    assert read_counts(cluster, f"{name} other", 5) == [1] * 5

"""A job's progress is its own, and is stored with each of its pushes."""

import contextlib
import itertools

import numpy as np
import pytest
import torch
from job_support import (
    BATCH_COUNT,
    BATCHES,
    COUNTER_OPTIONS,
    Holder,
    SimulatedCrashError,
    build_counter,
    create_counters,
    increment_counter,
    load_counter,
    open_attempt,
    read_counts,
)
from server_pause import pause_servers

pytest.importorskip("torch", minversion="2.6")

import chainps
from chainps.torch import Dense, Embedding, Optimizer, resume
from chainps.torch.jobs.store import JobStore

pytestmark = pytest.mark.usefixtures("configure_torch")


def count_batches(client, name, batch_count=BATCH_COUNT, stop_index=None):
    """Batch i adds 1 to the rows i and `batch_count` + i, in two pushes. It stops between those of `stop_index`."""
    table = create_counters(client, name)
    for batch in resume(client, {}, name=name, save_interval=4).iterate_batches(range(batch_count)):
        table.push([batch], [[-1]])
        if batch == stop_index:
            break
        table.push([batch_count + batch], [[-1]])


@pytest.mark.parametrize("other_batch_count", [3, 40])
def test_another_job_of_the_worker_does_not_move_the_position(cluster, name, other_batch_count):
    for job_name, batch_count, stop_index in [(name, 12, 6), (f"{name} b", other_batch_count, None), (name, 12, None)]:
        with cluster.connect(name) as client:
            count_batches(client, job_name, batch_count, stop_index)
    assert read_counts(cluster, name, 24) == [1] * 24


def test_restart_in_the_second_stage_repeats_nothing_of_the_first(cluster, name):
    for stop_index in (30, None):
        with cluster.connect(name) as client:
            count_batches(client, name, 12, 6)
            count_batches(client, f"{name} b", 40, stop_index)
    assert read_counts(cluster, name, 24) == [1] * 7 + [0] * 5 + [1] * 6 + [0] * 6
    assert read_counts(cluster, f"{name} b", 80) == [1] * 80


def test_push_before_resume_is_not_taken_for_one_of_the_batch(cluster, name):
    for stop_index in (6, None):
        with cluster.connect(name) as client:
            create_counters(client, name).assign([100], [[1]])
            count_batches(client, name, stop_index=stop_index)
    assert read_counts(cluster, name, 24) == [1] * 24


@pytest.mark.parametrize("retry", ["resume", "step"])
def test_push_that_timed_out_is_applied_once(name, retry):
    with chainps.LocalCluster(ranges=8) as cluster, cluster.connect(name) as client:
        table, has_timed_out = create_counters(client, name), False
        for _ in range(2):
            for batch in resume(client, {}).iterate_batches(BATCHES):
                try:
                    is_paused = batch >= 5 and not has_timed_out
                    with pause_servers(cluster) if is_paused else contextlib.nullcontext():
                        table.push([batch], [[-1]], timeout=0 if is_paused else None)
                except chainps.PushTimeoutError as error:
                    has_timed_out = True
                    if retry == "resume":
                        break
                    table.push([batch], [[-1]], step=error.future.step)
        assert has_timed_out
        assert read_counts(cluster, name) == [1] * BATCH_COUNT


def test_resume_waits_for_an_asynchronous_push(cluster, name):
    with cluster.connect(name) as client:
        table = create_counters(client, name)
        for stop_index in BATCHES:
            for batch in resume(client, {}).iterate_batches(BATCHES):
                table.push_async([batch], [[-1]])
                if batch == stop_index:
                    break
    assert read_counts(cluster, name) == [1] * BATCH_COUNT


def test_failed_asynchronous_push_is_made_again(cluster, name):
    for has_failure in (True, False):
        with cluster.connect(name) as client:
            table, dropped_table = create_counters(client, name), create_counters(client, f"{name} dropped")
            if has_failure:
                with cluster.connect() as other_client:
                    other_client.drop_table(dropped_table.name)
            with pytest.raises(chainps.NotFoundError) if has_failure else contextlib.nullcontext():
                for batch in resume(client, {}).iterate_batches(BATCHES):
                    client.push_async({t: ([batch], [[-1]]) for t in [table, dropped_table][: 1 + (batch == 2)]})
    assert read_counts(cluster, name) == [1] * BATCH_COUNT


@pytest.mark.parametrize("make_value", [np.float64, np.int32, np.bool_, np.arange], ids=lambda make: make.__name__)
def test_state_may_acquire_numpy_values(cluster, name, make_value):
    with cluster.connect(name) as client:
        for batch in resume(client, {"holder": (holder := Holder(0))}).iterate_batches(range(3)):
            client.push({})
            holder.value = make_value(batch)
        resume(client, {"holder": (holder := Holder(0))})
    assert repr(holder.value) == repr(make_value(2))


def test_state_that_cannot_be_loaded_does_not_replace_the_last_save(cluster, name):
    with cluster.connect(name) as client:
        job = resume(client, {"holder": (holder := Holder(0))}, save_interval=2)
        with pytest.raises(chainps.InvalidArgumentError, match="plain data"):
            for batch in job.iterate_batches(BATCHES):
                client.push({})
                holder.value = batch if batch < 3 else Holder(batch)
        assert (resume(client, {"holder": holder}).batch_index, holder.value) == (2, 1)


def show_progress(batches):
    yield from batches


@pytest.mark.parametrize("wrap", [iter, enumerate, show_progress, lambda batches: show_progress(enumerate(batches))])
@pytest.mark.parametrize("has_pushed", [False, True])
def test_push_after_break_from_a_repeated_batch_is_sent(cluster, name, wrap, has_pushed):
    with cluster.connect(name) as client:
        count_batches(client, name, stop_index=3)
        table, job = client.get_table(name), resume(client, {}, name=name)
        batches = wrap(job.iterate_batches(BATCHES))
        for _ in batches:
            if has_pushed or job.batch_index == 0:
                table.push([job.batch_index], [[-1]])
            if job.batch_index == 1:
                break
        (results := create_counters(client, f"{name} results")).assign([0], [[9]])
        assert (table.pull([0, 1]).ravel().tolist(), results.pull([0]).item()) == ([1, 1], 9)


def test_push_in_an_exception_handler_belongs_to_the_batch(cluster, name):
    for _ in range(2):
        with cluster.connect(name) as client:
            table = create_counters(client, name)
            for batch in resume(client, {}).iterate_batches(BATCHES):
                try:
                    raise KeyError
                except KeyError:
                    table.push([batch], [[-1]])
                if batch == 2:
                    break
    assert read_counts(cluster, name, 4) == [1, 1, 1, 0]


def test_iterators_of_several_epochs_may_exist_at_once(cluster, name):
    for stop_count in (BATCH_COUNT + 5, None):
        with cluster.connect(name) as client:
            table, job = create_counters(client, name), resume(client, {})
            epochs = [job.iterate_batches(BATCHES, epoch=epoch) for epoch in range(3)]
            for batch in itertools.islice(itertools.chain(*epochs), stop_count):
                table.push([batch], [[-1]])
    assert read_counts(cluster, name) == [3] * BATCH_COUNT


@pytest.mark.parametrize("is_dense", [False, True])
@pytest.mark.parametrize("crash_point", ["before step", "before write", "after batch"])
def test_write_in_a_repeated_batch_is_applied_once(cluster, name, is_dense, crash_point):
    def crash_at(point, batch):
        if (point, batch, attempt) == (crash_point, 5, 0):
            raise SimulatedCrashError

    for attempt in range(2):  # noqa: B007 (crash_at reads it)
        with open_attempt(cluster, name) as client:
            if is_dense:
                torch.nn.init.zeros_((layer := torch.nn.Embedding(1, 1)).weight)
                model = Dense(layer, client=client, name=name, optimizer=chainps.SGD(1))
            else:
                model = layer = Embedding(1, 1, client=client, name=name, **COUNTER_OPTIONS)
            optimizer = Optimizer(model)
            for batch in resume(client, {}, save_interval=4).iterate_batches(range(8)):
                crash_at("after batch", batch - 1)
                optimizer.zero_grad()
                model(torch.tensor([0])).neg().sum().backward()
                layer.weight.data.add_(10)
                crash_at("before step", batch)
                optimizer.step()
                crash_at("before write", batch)
                layer.weight.data.mul_(2)
            value = layer.weight.item()
    assert value == 11 * (2**9 - 2)


def test_reading_ahead_is_refused_whatever_the_first_epoch(cluster, name):
    with cluster.connect(name) as client, pytest.raises(chainps.UnsupportedOperationError, match="reading ahead"):
        list(resume(client, {}).iterate_batches(BATCHES, epoch=1))


def test_retry_of_a_refused_push_does_not_count_as_the_next_push(cluster, name):
    for is_restart in (False, True):
        with cluster.connect(name) as client:
            table = create_counters(client, name)
            for _ in resume(client, {}).iterate_batches(BATCHES):
                try:
                    table.push([0], [[-1 if is_restart else np.nan]])
                except chainps.InvalidArgumentError:
                    table.push([0], [[-1]])
                if is_restart:
                    table.push([1], [[-1]])
                break
    assert read_counts(cluster, name, 2) == [1, 1]


def test_dense_write_before_break_is_applied_once(cluster, name):
    for _ in range(2):
        with cluster.connect(name) as client:
            layer = torch.nn.Embedding.from_pretrained(torch.zeros(1, 1), freeze=False)
            model = Dense(layer, client=client, name=name, optimizer=chainps.SGD(1))
            for _ in resume(client, {}).iterate_batches(BATCHES):
                model(torch.tensor([0])).neg().sum().backward()
                Optimizer(model).step()
                layer.weight.data.mul_(3)
                break
    assert read_counts(cluster, f"{name}.weight", 1) == [3]


def test_skipping_an_invalid_push_does_not_repeat_the_next(cluster, name):
    for _ in range(2):
        with cluster.connect(name) as client:
            table = create_counters(client, name)
            for _ in resume(client, {}).iterate_batches(BATCHES):
                for gradient in (np.nan, -1):
                    with contextlib.suppress(chainps.InvalidArgumentError):
                        table.push([0], [[gradient]])
                break
    assert read_counts(cluster, name, 1) == [1]


@pytest.mark.parametrize("repeated_gradient", [np.nan, -1])
def test_push_to_another_table_after_an_invalid_one_is_applied_once(cluster, name, repeated_gradient):
    for gradient in (np.nan, repeated_gradient):
        with cluster.connect(name) as client:
            table, log = create_counters(client, name), create_counters(client, f"{name} log")
            for _ in resume(client, {}).iterate_batches(BATCHES):
                with contextlib.suppress(chainps.InvalidArgumentError):
                    table.push([0], [[gradient]])
                log.push([0], [[-1]])
                break
    assert read_counts(cluster, f"{name} log", 1) == [1]


def test_retry_that_the_client_refuses_takes_no_job_step(cluster, name):
    for is_restart in (False, True):
        with cluster.connect(name) as client:
            tables = [create_counters(client, f"{name} {index}") for index in range(3)]
            client.push({})
            for _ in resume(client, {}).iterate_batches(BATCHES):
                if is_restart:
                    for table in tables:
                        table.push([0], [[-1]])
                    break
                for table in tables[:2]:
                    table.push([0], [[-1]])
                    with pytest.raises(chainps.ConflictError, match="older"):
                        table.push([0], [[-1]], step=1)
                break
    assert [read_counts(cluster, f"{name} {index}", 1) for index in range(3)] == [[1]] * 3


def test_job_inside_a_batch_of_another_leaves_that_batch_open(cluster, name):
    for _ in range(2):
        with cluster.connect(name) as client:
            table = create_counters(client, name)
            for _ in resume(client, {}).iterate_batches(BATCHES):
                count_batches(client, f"{name} inner", 2)
                table.push([0], [[-1]])
                break
    assert read_counts(cluster, name, 1) + read_counts(cluster, f"{name} inner", 4) == [1] * 5


def test_push_in_a_handler_around_the_loop_is_sent(cluster, name):
    with cluster.connect(name) as client:
        count_batches(client, name, stop_index=3)
        table = create_counters(client, f"{name} results")
        batches = resume(client, {}, name=name).iterate_batches(BATCHES)
        try:
            for _ in batches:
                with torch.no_grad():
                    raise SimulatedCrashError
        except SimulatedCrashError:
            table.assign([100], [[9]])
        assert table.pull([100]).item() == 9


def test_batch_that_a_helper_returns_from_its_loop_stays_open(cluster, name):
    def take_first(batches):
        for batch in batches:
            return batch
        return None

    for _ in range(2):
        with cluster.connect(name) as client:
            batches = resume(client, {}).iterate_batches(BATCHES)
            create_counters(client, name).push([take_first(batches)], [[-1]])
    assert read_counts(cluster, name, 1) == [1]


@pytest.mark.parametrize("is_dense", [False, True])
def test_write_before_the_backward_pass_is_applied_in_the_first_batch_after_a_restart(cluster, name, is_dense):
    for batch_count in (2, 3):
        with cluster.connect(name) as client:
            if is_dense:
                layer = torch.nn.Embedding.from_pretrained(torch.zeros(1, 1), freeze=False)
                model = Dense(layer, client=client, name=name, optimizer=chainps.SGD(1))
            else:
                model = layer = Embedding(1, 1, client=client, name=name, **COUNTER_OPTIONS)
            for _ in resume(client, {}).iterate_batches(range(batch_count)):
                model.zero_grad()
                layer.weight.data.mul_(2)
                loss = model(torch.tensor([0])).neg().sum()
                layer.weight.data.add_(10)
                loss.backward()
                Optimizer(model).step()
            value = layer.weight.item()
    assert value == 77


@pytest.mark.parametrize("uses_alias", [False, True])
def test_skipped_dense_write_does_not_change_the_input_of_the_next_write(cluster, name, uses_alias):
    for crash_index in (2, None):
        with open_attempt(cluster, name) as client:
            layer = torch.nn.Embedding.from_pretrained(torch.ones(1, 1), freeze=False)
            model = Dense(layer, client=client, name=name, optimizer=chainps.SGD(1))
            for batch in resume(client, {}).iterate_batches(range(3)):
                model.zero_grad()
                model(torch.tensor([0])).mul(-2).sum().backward()
                Optimizer(model).step()
                alias = layer.weight.data.mul_(0.5)
                if batch == crash_index:
                    raise SimulatedCrashError
                (alias if uses_alias else layer.weight.data).clamp_(max=1)
            value = model.tables["weight"].pull().item()
    assert value == 1


@pytest.mark.parametrize("is_dense", [False, True])
@pytest.mark.parametrize("is_read", [False, True])
def test_write_to_a_frozen_module_is_applied_once_across_a_restart(cluster, name, is_dense, is_read):
    for crash_index in (2, None):
        with open_attempt(cluster, name) as client:
            model, layer = build_counter(client, name, is_dense)
            model.requires_grad_(False)
            for batch in resume(client, {}).iterate_batches(range(5)):
                if is_read:
                    model(torch.tensor([0]))
                client.push({})
                layer.weight.add_(1)
                if batch == crash_index:
                    raise SimulatedCrashError
            value = layer.weight.table.pull([0]).item()
    assert value == 5


@pytest.mark.parametrize("is_dense", [False, True])
def test_restart_before_the_first_periodic_save_repeats_a_write_before_the_backward_pass(cluster, name, is_dense):
    for crash_index in (1, None):
        with open_attempt(cluster, name) as client:
            model, layer = build_counter(client, name, is_dense)
            for batch in resume(client, {}).iterate_batches(range(3)):
                model(torch.tensor([0]))
                layer.weight.data.add_(10)
                increment_counter(model)
                if batch == crash_index:
                    raise SimulatedCrashError
            value = layer.weight.item()
    assert value == 33


@pytest.mark.parametrize("is_dense", [False, True])
def test_restart_completes_a_load_of_several_tables_and_repeats_none(cluster, name, is_dense):
    for crash_index in (1, 2, None):
        with open_attempt(cluster, name) as client:
            models = [build_counter(client, f"{name} {index}", is_dense)[0] for index in range(2)]
            for batch in resume(client, {}).iterate_batches(range(4)):
                increment_counter(models[0])
                if batch == 1:
                    load_counter(models[0], 10.0)
                if batch == crash_index:
                    raise SimulatedCrashError
                if batch == 1:
                    load_counter(models[1], 20.0)
            values = [model(torch.tensor([0])).item() for model in models]
    assert values == [12, 20]


@pytest.mark.parametrize("is_dense", [False, True])
def test_load_that_only_the_repetition_of_a_batch_makes_is_refused(cluster, name, is_dense):
    for is_restart in (False, True):
        with cluster.connect(name) as client:
            model, _ = build_counter(client, name, is_dense)
            for batch in resume(client, {}).iterate_batches(range(3)):
                increment_counter(model)
                if is_restart and batch == 1:
                    with pytest.raises(chainps.ConflictError, match=r"job\.is_repeat"):
                        load_counter(model, 10.0)
                if not is_restart and batch == 2:
                    break
                if batch == 0:
                    load_counter(model, 20.0)
            assert model(torch.tensor([0])).item() == 22


@pytest.mark.parametrize("is_dense", [False, True])
@pytest.mark.parametrize("is_load", [False, True])
def test_superseded_worker_cannot_write_or_load(cluster, name, is_dense, is_load):
    with cluster.connect(name) as client:
        model, layer = build_counter(client, name, is_dense)
        increment_counter(model)
        with cluster.connect(name) as successor:
            increment_counter(build_counter(successor, name, is_dense)[0])
            with pytest.raises(chainps.SupersededError):
                load_counter(model, 10.0) if is_load else layer.weight.data.mul_(0.5)
            assert successor.get_table(layer.weight.table.name).pull([0]).item() == 2
        with contextlib.suppress(chainps.SupersededError):
            client.close()


def test_write_outside_a_job_keeps_the_last_step_of_a_pending_push(cluster, name):
    with cluster.connect(name) as client:
        model = Dense(torch.nn.BatchNorm1d(1), client=client, name=name)
        create_counters(client, name).push_async([0], [[-1]], step=7)
        model(torch.tensor([[1.0], [3.0]]))
        assert (client.last_step, model.tables["running_mean"].pull().item()) == (7, pytest.approx(0.2))
    with cluster.connect(name) as client:
        assert client.last_step == 7


@pytest.mark.parametrize("is_superseded_in_resume", [False, True])
def test_resume_of_a_superseded_worker_saves_nothing(cluster, name, is_superseded_in_resume, monkeypatch):
    def start_successor():
        successor = stack.enter_context(cluster.connect(name))
        table, batches = create_counters(successor, name), resume(successor, {}).iterate_batches(BATCHES)
        table.push([next(batches)], [[-1]])
        return table, batches

    def open_after_successor(client, job_name):
        monkeypatch.undo()
        successors.append(start_successor())
        return JobStore.open_for_writing(client, job_name)

    with contextlib.suppress(chainps.SupersededError), contextlib.ExitStack() as stack:
        predecessor = stack.enter_context(cluster.connect(name))
        successors = [] if is_superseded_in_resume else [start_successor()]
        if is_superseded_in_resume:
            monkeypatch.setattr(JobStore, "open_for_writing", open_after_successor)
        with contextlib.suppress(chainps.SupersededError):
            next(resume(predecessor, {}).iterate_batches(BATCHES))
        ((table, batches),) = successors
        table.push([next(batches)], [[-1]])
    with cluster.connect(name) as client:
        for batch in resume(client, {}).iterate_batches(BATCHES):
            create_counters(client, name).push([batch], [[-1]])
    assert read_counts(cluster, name) == [1] * BATCH_COUNT


def test_repeated_batches_do_not_update_the_buffers_of_a_dense_again(cluster, name):
    for crash_index in (3, None):
        with open_attempt(cluster, name) as client:
            model = Dense(torch.nn.BatchNorm1d(1, momentum=None), client=client, name=name)
            for batch in resume(client, {}).iterate_batches(range(5)):
                if batch == crash_index:
                    raise SimulatedCrashError
                Optimizer(model).step(lambda: model(torch.tensor([[-1.0], [1.0]]) + batch).sum().backward())  # noqa: B023
    assert (model.module.num_batches_tracked, model.module.running_mean.item()) == (5, pytest.approx(2))


@pytest.mark.parametrize("is_direct_write", [False, True])
def test_repeated_batches_do_not_repeat_buffer_updates_outside_the_forward_pass(cluster, name, is_direct_write):
    for crash_index in (3, None):
        with open_attempt(cluster, name) as client:
            counter, _ = build_counter(client, f"{name} counter", is_dense=False)
            model = Dense(torch.nn.BatchNorm1d(1), client=client, name=name)
            for batch in resume(client, {}).iterate_batches(range(5)):
                if batch == crash_index:
                    raise SimulatedCrashError
                if is_direct_write:
                    increment_counter(counter)
                    model.module.num_batches_tracked.add_(1)
                else:
                    model.module(torch.tensor([[-1.0], [1.0]])).sum().backward()
                    Optimizer(model).step()
            client.sync()
    assert model.module.num_batches_tracked == 5


@pytest.mark.parametrize("is_dense", [False, True])
def test_write_to_a_frozen_module_after_a_step_is_no_initialization_outside_a_job(cluster, name, is_dense):
    for _ in range(2):
        with cluster.connect(name) as client:
            model, _ = build_counter(client, f"{name} trained", is_dense)
            average, layer = build_counter(client, name, is_dense)
            average.requires_grad_(False)
            increment_counter(model)
            layer.weight.add_(1)
            value = average(torch.tensor([0])).item()
    assert value == 2


def test_training_continues_after_the_complete_job_is_deleted(cluster, name):
    with cluster.connect(name) as client:
        model, _ = build_counter(client, name, is_dense=False)
        for _ in resume(client, {}).iterate_batches(range(2)):
            increment_counter(model)
        client.drop_table(f"chainps.job/{name}")
        increment_counter(model)
    assert read_counts(cluster, name, 1) == [3]


def test_new_push_that_reuses_the_last_step_of_an_earlier_process_is_refused(cluster, name):
    with cluster.connect(name) as client:
        for batch in resume(client, {}).iterate_batches(range(2)):
            create_counters(client, name).push([batch], [[-1]], step=1)
            break
    with cluster.connect(name) as client:
        table = client.get_table(name)
        for batch in resume(client, {}).iterate_batches(range(2)):
            if batch == 1:
                with pytest.raises(chainps.ConflictError, match="step"):
                    table.push([batch], [[-1]], step=1)
            table.push([batch], [[-1]], step=batch + 1)
    assert read_counts(cluster, name, 2) == [1, 1]


@pytest.mark.parametrize("is_dense", [False, True])
def test_second_resume_discards_the_gradients_of_the_interrupted_batch(cluster, name, is_dense):
    with cluster.connect(name) as client:
        model, layer = build_counter(client, name, is_dense)
        bias = torch.nn.ParameterList([torch.zeros(1)])
        optimizers = [Optimizer(model), torch.optim.SGD(bias.parameters(), lr=1)]
        for stop_index in (2, None):
            for batch in resume(client, {"bias": bias}, save_interval=1).iterate_batches(range(4)):
                (model(torch.tensor([0])) + bias[0]).neg().sum().backward()
                if batch == stop_index:
                    break
                for optimizer in optimizers:
                    optimizer.step()
                    optimizer.zero_grad()
        assert (layer.weight.item(), bias[0].item()) == (4, 4)


@pytest.mark.parametrize("is_dense", [False, True])
def test_second_resume_keeps_the_gradients_of_another_model(cluster, name, is_dense):
    with cluster.connect(name) as client:
        model, _ = build_counter(client, name, is_dense)
        other_model, other_layer = build_counter(client, f"{name} other", is_dense)
        for stop_index in (1, None):
            other_model(torch.tensor([0])).neg().sum().backward()
            for batch in resume(client, {"model": model}).iterate_batches(range(3)):
                increment_counter(model)
                if batch == stop_index:
                    break
        Optimizer(other_model).step()
        assert other_layer.weight.item() == 2


@pytest.mark.parametrize("is_alternating", [False, True])
@pytest.mark.parametrize("crash_stage", [0, 1])
def test_jobs_that_are_resumed_together_keep_the_newer_local_state(cluster, name, is_alternating, crash_stage):
    for is_restart in (False, True):
        with open_attempt(cluster, name) as client:
            table, holder = create_counters(client, name), Holder(0)
            jobs = [resume(client, {"holder": holder}, name=f"{name} {stage}", save_interval=2) for stage in range(2)]
            if is_alternating:
                stages = [(stage, epoch) for epoch in range(jobs[0].epoch, 2) for stage in range(2)]
            else:
                stages = list(itertools.product(range(2), range(2)))
            for stage, epoch in stages:
                for batch in jobs[stage].iterate_batches(range(4), epoch=epoch):
                    if not is_restart and (stage, epoch, batch) == (crash_stage, int(is_alternating), 3):
                        raise SimulatedCrashError
                    table.push([0], [[-1]])
                    holder.value += 1
    assert [holder.value, *read_counts(cluster, name, 1)] == [16, 16]


def test_reading_ahead_is_refused_at_every_start(cluster, name):
    for _ in range(2):
        with cluster.connect(name) as client, pytest.raises(chainps.UnsupportedOperationError, match="reading ahead"):
            list(resume(client, {}).iterate_batches(BATCHES, epoch=1))


@pytest.mark.parametrize("is_same_client", [False, True])
@pytest.mark.parametrize("keeps_iterator", [False, True])
def test_unsent_dense_write_of_an_interrupted_batch_is_applied_once(cluster, name, is_same_client, keeps_iterator):
    def train(client, model, layer, crash_index):
        job = resume(client, {})
        iterators.append(job.iterate_batches(range(3)))
        with contextlib.suppress(SimulatedCrashError):
            for batch in iterators[-1] if keeps_iterator else iterators.pop():
                increment_counter(model)
                layer.weight.detach().numpy()[:] += 10
                if batch == crash_index:
                    raise SimulatedCrashError

    iterators = []
    for crash_indices in [(1, None)] if is_same_client else [(1,), (None,)]:
        with cluster.connect(name) as client:
            model, layer = build_counter(client, name, is_dense=True)
            for crash_index in crash_indices:
                train(client, model, layer, crash_index)
    assert read_counts(cluster, f"{name}.weight", 1) == [33]


def test_resume_sends_the_unsent_write_of_a_batch_whose_push_has_timed_out(cluster, name):
    with cluster.connect(name) as client:
        model, layer = build_counter(client, name, is_dense=True)
        for is_retry in (False, True):
            for _ in resume(client, {"model": model}).iterate_batches(range(1)):
                increment_counter(model)
                alias = layer.weight.detach().numpy()  # No parameter reports a write to it.
                with contextlib.suppress(chainps.PushTimeoutError):
                    client.push({}, timeout=None if is_retry else 0)
                alias += 10
                if not is_retry:
                    break
    assert read_counts(cluster, f"{name}.weight", 1) == [11]


@pytest.mark.parametrize("is_dense", [False, True])
@pytest.mark.parametrize("is_built_first", [False, True])
def test_job_whose_table_was_dropped_does_not_skip_its_batches(cluster, name, is_dense, is_built_first):
    def train():
        with cluster.connect(name) as client:
            with contextlib.suppress(chainps.NotFoundError):
                client.drop_table(f"{name} scratch")
            _untrained_module = Embedding(1, 1, client=client, name=f"{name} scratch")
            job = None if is_built_first else resume(client, {})
            model, layer = build_counter(client, name, is_dense)
            for _ in (job or resume(client, {})).iterate_batches(range(2)):
                increment_counter(model)
            return layer.weight.item()

    assert train() == train() == 2
    with cluster.connect() as client:
        client.drop_table(f"{name}.weight" if is_dense else name)
        with pytest.raises(chainps.ConflictError, match="was dropped"):
            train()
        with chainps.torch.keep_server_rows():
            assert train() == 0
        client.drop_table(f"chainps.job/{name}")
    assert train() == 2


def test_push_of_another_client_is_refused_in_a_repeated_batch(cluster, client, name):
    table = create_counters(client, name)
    for stop_index in (1, None):
        with cluster.connect(name) as job_client:
            job = resume(job_client, {})
            for batch in job.iterate_batches(range(3)):
                job_client.push({})
                table.assign([4], [[batch]])
                with (
                    pytest.raises(chainps.ConflictError, match="another client")
                    if job.is_repeat
                    else contextlib.nullcontext()
                ):
                    table.push([batch], [[-1]])
                if batch == stop_index:
                    break
            table.push([3], [[-1]])
    client.flush()
    assert read_counts(cluster, name, 4) == [1, 1, 1, 2]


def test_later_epoch_does_not_discard_unsaved_training_of_local_layers(cluster, name):
    def train(epochs):
        with cluster.connect(name) as client:
            tower = torch.nn.ParameterList([torch.zeros(1)])
            job = resume(client, {"tower": tower})
            for epoch in epochs:
                for _ in itertools.islice(job.iterate_batches(range(2), epoch=epoch), 2):
                    client.push({})
                    tower[0].data += 1
            return tower[0].item()

    assert train([0]) == 2
    with pytest.raises(chainps.ConflictError, match="local layers"):
        train([1])
    assert train([0, 1]) == 4
    with chainps.torch.keep_server_rows():
        assert train([2]) == 4


def test_job_resumes_after_a_table_that_it_never_pushed_to_was_recreated(cluster, name):
    for is_restart in (False, True):
        with open_attempt(cluster, name) as client:
            table = create_counters(client, name)
            if is_restart:
                client.drop_table(f"{name} scratch")
            _scratch_optimizer = Optimizer(Embedding(1, 1, client=client, name=f"{name} scratch"))
            for batch in resume(client, {}).iterate_batches(BATCHES):
                table.push([batch], [[-1]])
                if batch == 5 and not is_restart:
                    raise SimulatedCrashError
    assert read_counts(cluster, name) == [1] * BATCH_COUNT


@pytest.mark.parametrize("write_kind", ["step", "raw push", "run_once"])
@pytest.mark.parametrize("has_idle_restart", [False, True])
def test_job_refuses_a_recreated_table_after_its_first_write(cluster, client, name, write_kind, has_idle_restart):
    def train(*, has_write):
        with open_attempt(cluster, name) as worker:
            _optimizer = Optimizer(model := build_counter(worker, name, is_dense=False)[0])
            job = resume(worker, {})
            if has_write and write_kind == "run_once":
                job.run_once("set", lambda: (model.table, model.weight.data.add_(1)))
            for _ in job.iterate_batches(BATCHES):
                if has_write and write_kind != "run_once":
                    increment_counter(model) if write_kind == "step" else model.table.push([0], [[1]])
                else:
                    worker.push({})
                worker.push({})
                raise SimulatedCrashError

    train(has_write=True)
    if has_idle_restart:
        train(has_write=False)
    client.drop_table(name)
    with pytest.raises(chainps.ConflictError, match="was dropped"):
        train(has_write=False)


def test_job_whose_table_was_dropped_before_a_restore_does_not_skip_its_batches(tmp_path):
    def train(client):
        model, _ = build_counter(client, "counter", is_dense=False)
        for _ in resume(client, {}).iterate_batches(range(2)):
            increment_counter(model)

    with chainps.LocalCluster(ranges=4) as cluster, cluster.connect("worker") as client:
        train(client)
        client.drop_table("counter")
        client.save_checkpoint(tmp_path / "0")
    for index in range(2):  # The second checkpoint follows the drop of a table that a restored cluster has created.
        with chainps.LocalCluster(restore=tmp_path / str(index)) as cluster, cluster.connect("worker") as client:
            with pytest.raises(chainps.ConflictError, match="was dropped"):
                train(client)
            client.drop_table("chainps.job/worker")
            train(client)
            client.drop_table("counter")
            client.save_checkpoint(tmp_path / str(index + 1))

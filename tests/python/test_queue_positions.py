"""Which batch a push belongs to, and whether it repeats an earlier one."""

import collections
import contextlib
import itertools
import random
import sys

import numpy as np
import pytest
from server_pause import pause_servers
from test_queue import BATCH_COUNT, count_batch, create_queue, read_counts, read_shard

import chainps
from chainps._push_window import PushWindow


def test_push_that_reuses_the_step_of_a_refused_one_is_applied(client, name):
    table = client.create_table(name, 2, chainps.SGD(1, max_gradient_norm=10))
    for batch in create_queue(client, name, 1).iterate_batches(read_shard):
        with contextlib.suppress(chainps.InvalidArgumentError):
            table.push([batch], [[-100 if batch == 1 else -1, 0]], step=client.last_step + 1)
    assert read_counts(table, 1)[0] == [1, 0, 1, 1]


def test_push_with_a_step_is_applied_while_one_without_is_pending(client, name, table):
    step = 1
    for batch in create_queue(client, name, 12).iterate_batches(read_shard):
        table.push([batch], [[-1, 0]], step=step)
        step = table.push_async([batch], [[0, -1]]).step + 1
    assert read_counts(table, 12) == [[1] * 12 * BATCH_COUNT] * 2


def test_repeated_step_is_the_same_push_or_raises(cluster, client, name, table):
    for batch in create_queue(client, name, 1).iterate_batches(read_shard):
        with pause_servers(cluster):
            future = table.push_async([batch], [[-1, 0]])
            with pytest.raises(chainps.ConflictError, match="different data"):
                table.push([batch], [[0, -1]], step=future.step)
        for _ in range(2):
            table.push([batch], [[-1, 0]], step=future.step)
    assert read_counts(table, 1) == [[1] * BATCH_COUNT, [0] * BATCH_COUNT]


@contextlib.contextmanager
def interrupt_admission(call_count):
    """Raises KeyboardInterrupt at the nth call inside `admit_push`, which is where Python handles signals."""
    calls = itertools.count()

    def profile(frame, event, _):
        while frame is not None and frame.f_code is not PushWindow.admit_push.__code__:
            frame = frame.f_back
        if frame is not None and event in ("call", "c_return") and next(calls) == call_count:
            raise KeyboardInterrupt

    sys.setprofile(profile)
    try:
        yield
    finally:
        sys.setprofile(None)


def test_retry_after_an_interrupt_at_any_call_keeps_the_next_push(client, name, table):
    queue, interrupt_count = create_queue(client, name, 20), 0
    while not queue.get_progress().is_finished:
        for batch in (batches := queue.iterate_batches(read_shard)):
            step = client.last_step + 1
            try:
                with interrupt_admission(None if batches.is_repeat else batch):
                    table.push([batch], [[-1, 0]], step=step)
            except KeyboardInterrupt:
                interrupt_count += 1
                table.push([batch], [[-1, 0]], step=step)
                break
            count_batch(table, batch, 1)
        batches.close()
    assert 10 < interrupt_count < 20 * BATCH_COUNT
    assert read_counts(table, 20) == [[1] * 20 * BATCH_COUNT] * 2


@pytest.mark.parametrize("seed", range(4))
def test_generated_loops_apply_each_acknowledged_push_once(client, name, seed):
    """A batch makes the same calls each time. Each push has its own table, so that it is counted separately."""
    push_count, shard_count, faults = 3, 10, random.Random(seed)
    tables = [client.create_table(f"{name}-{index}", 1, chainps.SGD(1, max_gradient_norm=9)) for index in range(3)]
    queue, expected = create_queue(client, name, shard_count, max_attempt_count=1000), collections.Counter()

    def push(table, batch, kind):
        update = {table: ([batch], [[{"large": -100, "nan": np.nan}.get(kind, -1)]])}
        step = None
        if faults.random() < 0.5:
            client.flush()
            step = client.last_step + faults.randint(1, 3)
        if kind == "async":
            return client.push_async(update, step)
        while kind == "timeout":
            try:
                return client.push(update, step, timeout=faults.choice([0, 1e-4, 1]))
            except chainps.PushTimeoutError as error:
                step = error.step
            except chainps.TimeoutError:
                pass
        with contextlib.suppress(chainps.InvalidArgumentError):
            client.push(update, step)
        return None

    while not queue.get_progress().is_finished:
        for batch in queue.iterate_batches(read_shard, prefetch=faults.choice([None, id])):
            kinds = random.Random(seed * 1000 + batch).choices(["plain", "async", "timeout", "large", "nan"], k=3)
            break_index = faults.randrange(4 * push_count)
            for table, kind in list(zip(tables, kinds, strict=True))[:break_index]:
                push(table, batch, kind)
                expected[table.name, batch] = int(kind not in ("large", "nan"))
            if break_index <= push_count:
                break
    ids = range(shard_count * BATCH_COUNT)
    assert len(expected) == push_count * len(ids)
    for table in tables:
        assert table.pull(ids).ravel().tolist() == [expected[table.name, batch] for batch in ids]


def read_ahead_in_generator(batches):
    previous = next(batches)
    for batch in batches:
        yield previous
        previous = batch
    yield previous


def read_ahead_in_pairs(batches):
    return (batch for batch, _ in itertools.pairwise(batches))


def read_ahead_across_shards(batches):
    yield from list(itertools.islice(batches, 2 * BATCH_COUNT + 1))


@pytest.mark.parametrize("read_ahead", [read_ahead_in_generator, read_ahead_in_pairs, read_ahead_across_shards])
def test_reading_ahead_is_refused_each_time_and_loses_no_batch(client, name, table, read_ahead):
    queue = create_queue(client, name, 4)
    for is_converted in (False, True):
        with pytest.raises(chainps.UnsupportedOperationError, match="pass prefetch="):
            batches = queue.iterate_batches(read_shard)
            for batch in read_ahead((int(batch) for batch in batches) if is_converted else batches):
                count_batch(table, batch)
    for batch in queue.iterate_batches(read_shard):
        count_batch(table, batch)
    assert read_counts(table, 4)[0] == [1] * 4 * BATCH_COUNT


def train_one_iteration_late(queue, table, first_kept_batch):
    """Leaves the loop, as a crash would, while it keeps a batch."""
    kept_batches = []
    for batch in queue.iterate_batches(read_shard):
        kept_batches.append(batch)
        if batch != first_kept_batch:
            count_batch(table, kept_batches.pop(0))
        if batch > first_kept_batch:
            break


@pytest.mark.parametrize(
    "first_kept_batch",
    [0, pytest.param(1, marks=pytest.mark.xfail(raises=AssertionError, reason="a loop may skip any later batch"))],
)
def test_batches_that_a_program_keeps_for_later_survive_its_failure(client, name, table, first_kept_batch):
    queue = create_queue(client, name, 1)
    with contextlib.suppress(chainps.UnsupportedOperationError):
        train_one_iteration_late(queue, table, first_kept_batch)
    for batch in queue.iterate_batches(read_shard):
        count_batch(table, batch)
    assert read_counts(table, 1)[0] == [1] * BATCH_COUNT


def test_training_on_a_list_of_all_batches_is_refused(client, name, table):
    for batch in list(create_queue(client, name, 1).iterate_batches(read_shard)):
        with pytest.raises(chainps.UnsupportedOperationError, match=r"as by list\(\)"):
            count_batch(table, batch)
    client.push({})
    count_batch(table, 0)
    for batch in create_queue(client, f"{name}-evaluation", 1).iterate_batches(read_shard):
        table.pull([batch])
    count_batch(table, 1)
    assert read_counts(table, 1)[0] == [1, 1, 0, 0]


REFUSED, ACCEPTED = [[0, -60], [0, -60]], [[0, 0], [0, 0]]  # Only the sum exceeds max_gradient_norm.


@pytest.mark.parametrize("row_id", [0, 1])
@pytest.mark.parametrize(
    ("first_gradients", "repeated_gradients"),
    [(REFUSED, REFUSED), (REFUSED, ACCEPTED), (ACCEPTED, REFUSED), (np.full((2, 2), np.nan), ACCEPTED)],
)
def test_push_after_a_refused_one_to_the_same_table_is_applied_once(
    client, name, row_id, first_gradients, repeated_gradients
):
    table = client.create_table(name, 2, chainps.SGD(1, max_gradient_norm=100))
    queue = create_queue(client, name, 1)
    for gradients in (first_gradients, repeated_gradients):
        for batch in queue.iterate_batches(read_shard):
            with contextlib.suppress(chainps.InvalidArgumentError):
                table.push([row_id] * 2, gradients)
            count_batch(table, batch)
            break
    assert read_counts(table, 1) == [[1, 0, 0, 0], [0] * 4]


@pytest.mark.parametrize("repeated_gradient", [-100, -1])
def test_replacement_that_omits_the_refused_row_is_applied_once(client, name, repeated_gradient):
    table, queue = client.create_table(name, 2, chainps.SGD(1, max_gradient_norm=10)), create_queue(client, name, 1)
    for is_repeat, gradient in enumerate([-100, repeated_gradient]):
        for _ in queue.iterate_batches(read_shard):
            try:
                table.push([0, 1], [[-1, 0], [gradient, 0]])
            except chainps.InvalidArgumentError:
                count_batch(table, 0)
            if is_repeat:
                count_batch(table, 2)
            break
    assert read_counts(table, 1)[0] == [1, 0, 1, 0]


@pytest.fixture(params=["queue", "job", "stream"])
def run_first_batch(request, cluster, name):
    """Calls a function with a table in the first batch of a new client, which then leaves its loop."""

    def run_batch(function):
        with cluster.connect(name) as client:
            table = client.create_table(name, 2, chainps.SGD(1, max_gradient_norm=10))
            if request.param == "queue":
                batches = create_queue(client, name, 1).iterate_batches(read_shard)
            else:
                source = (range(2),) if request.param == "job" else (create_queue(client, name, 1), read_shard)
                batches = pytest.importorskip("chainps.torch").resume(client, {}).iterate_batches(*source)
            for _ in batches:
                function(table)
                break
            return read_counts(table, 1)[0]

    return run_batch


@pytest.mark.parametrize("receiver", ["push", "future", "flush", "next push"])
@pytest.mark.parametrize("invalid_gradient", [-100, np.nan])
def test_repeated_batch_receives_a_failure_from_the_same_call(run_first_batch, receiver, invalid_gradient):
    failures = []

    def push_rows(table, gradient, last_id):
        call_name = "push"
        try:
            future = (table.push if receiver == "push" else table.push_async)([0], [[gradient, 0]])
            call_name = receiver
            {"future": lambda: future.result(), "flush": table.client.flush}.get(receiver, lambda: None)()
            count_batch(table, 3)
        except chainps.InvalidArgumentError:
            failures.append(call_name)
            count_batch(table, 1)
        for row_id in range(0, last_id + 1, 2):
            count_batch(table, row_id)

    assert run_first_batch(lambda table: push_rows(table, invalid_gradient, 0)) == [1, 1, 0, 0]
    assert run_first_batch(lambda table: None) == [1, 1, 0, 0]
    for _ in range(2):
        assert run_first_batch(lambda table: push_rows(table, -1, 2)) == [1, 1, 1, 0]
    assert failures == [receiver if invalid_gradient == -100 else "push"] * 3


def test_push_after_new_nan_in_an_applied_push_is_refused(run_first_batch):
    def push_nan_and_replacement(table):
        with pytest.raises(chainps.InvalidArgumentError, match="nan"):
            table.push([0], [[np.nan, 0]])
        with pytest.raises(chainps.ConflictError, match="continue with the next batch"):
            count_batch(table, 0)

    for function in (lambda table: count_batch(table, 0), push_nan_and_replacement):
        assert run_first_batch(function) == [1, 0, 0, 0]


def test_flush_after_break_raises_the_failure_of_an_unawaited_push(client, name):
    table = client.create_table(name, 2, chainps.SGD(1, max_gradient_norm=10))
    for batch in create_queue(client, name, 1).iterate_batches(read_shard):
        table.push_async([batch], [[-100, 0]])
        break
    with pytest.raises(chainps.InvalidArgumentError, match="max_gradient_norm"):
        client.flush()
    client.flush()


def test_loops_may_skip_batches_or_push_nothing(client, name, table):
    for batch in create_queue(client, name, 1).iterate_batches(read_shard):
        if batch == 0:
            client.push({})
        elif batch >= 2:
            count_batch(table, batch)
    for index, batch in enumerate(create_queue(client, f"{name}-wrapped", 1).iterate_batches(read_shard)):
        if index == 0:
            client.push({})
        elif index == 3:
            count_batch(table, batch, 1)
    evaluation = create_queue(client, f"{name}-evaluation", 2)
    assert list(enumerate(evaluation.iterate_batches(read_shard))) == [(index, index) for index in range(8)]
    assert evaluation.get_progress().is_finished
    assert read_counts(table, 1) == [[0, 0, 1, 1], [0, 0, 0, 1]]


def test_wrapped_loop_may_skip_its_repeat_and_push_after_a_break(client, name, table):
    queue = create_queue(client, name, 1)
    for batch in queue.iterate_batches(read_shard):
        count_batch(table, batch)
        break
    for index, batch in enumerate(batches := queue.iterate_batches(read_shard)):
        if index == 3:
            break
        if not batches.is_repeat:
            count_batch(table, batch)
    count_batch(table, 0, 1)
    assert read_counts(table, 1) == [[1, 1, 1, 0], [1, 0, 0, 0]]


def test_push_for_a_batch_that_a_for_loop_has_returned_is_refused(client, name, table):
    def take_batch(batches):
        for batch in batches:
            if abs(batch) >= 0:
                return batch
        return None

    batches = create_queue(client, name, 1).iterate_batches(read_shard)
    batch = take_batch(batches)
    with pytest.raises(chainps.UnsupportedOperationError, match=r"with next\(\)"):
        count_batch(table, batch)
    batches.close()
    count_batch(table, batch)
    assert read_counts(table, 1)[0] == [1, 0, 0, 0]


def test_each_prefetched_batch_is_yielded_after_a_takeover(cluster, client, name, table):
    queue, prefetched_batches, repeats = create_queue(client, name, 2), collections.deque(), []
    for batch in (batches := queue.iterate_batches(read_shard, prefetch=prefetched_batches.append)):
        assert prefetched_batches.popleft() == batch
        if batch == 1:
            with cluster.connect() as other:
                other.get_queue(name).skip_shards(["0"])
        count_batch(table, batch)
        repeats += [batch] * batches.is_repeat
    assert (repeats, read_counts(table, 2)[0]) == ([2], [1, 0, 0, 0, 1, 1, 1, 1])

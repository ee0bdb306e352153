"""Checks the rules for restarts of a PyTorch job on an abstract model of one rank, with a crash at every point.

A value is the sequence of the operations that have changed it, so equal results mean equal histories.
"""

import collections
import dataclasses
import itertools

import pytest

EPOCH_COUNT, BATCH_COUNT, SAVE_INTERVAL = 2, 3, 2
LOCAL_SLOTS = [(), ("change",), ("reset",), ("once",), ("change", "once", "change")]
LOAD_SLOTS = [(), ("read",), ("load", "read"), ("once",), ("load once", "read")]


class SimulatedCrashError(Exception):
    pass


class RefusalError(Exception):
    pass


@dataclasses.dataclass
class Servers:
    rows: tuple = ()
    last_batch: tuple = (-1, 0)
    local: tuple = ()  # The saved object.
    position: tuple | None = None
    epoch: int = 0
    batch_index: int | None = None
    keys: tuple = ()
    is_changed_outside_batches: bool = False
    epoch_start_value: tuple = ()
    has_load: bool = False


class Job:
    def __init__(self, servers, crash_index, omitted_rule):
        self.servers, self.crash_index, self.omitted_rule, self.point_count = servers, crash_index, omitted_rule, 0
        self.local = self.saved_local = servers.local
        self.position, self.epoch = servers.position, servers.epoch
        self.has_earlier_load, self.has_loaded = servers.has_load, False
        self.has_mismatched_read = self.has_unsaved_batch = False

    def pass_crash_point(self):
        self.point_count += 1
        if self.point_count == self.crash_index:
            raise SimulatedCrashError

    def store_fields(self, **fields):
        self.pass_crash_point()
        vars(self.servers).update(fields)
        self.pass_crash_point()

    def save_state(self, **fields):
        self.store_fields(local=self.local, has_load=False, **fields)
        self.saved_local, self.has_unsaved_batch = self.local, False

    def restore_state(self, position):
        if position == self.position:
            is_repeat = self.servers.is_changed_outside_batches or self.local == self.servers.epoch_start_value
            if self.has_loaded or (self.local != self.saved_local and not is_repeat):
                raise RefusalError
            self.local, self.position = self.saved_local, None

    def begin_work(self):
        """Returns whether the object has ever changed outside the batches."""
        if self.has_earlier_load or (self.has_loaded and self.omitted_rule != "nothing follows a load"):
            raise RefusalError
        self.has_loaded = False
        is_changed = self.local != self.saved_local and not self.has_unsaved_batch  # `break` saves nothing.
        return self.servers.is_changed_outside_batches or is_changed

    def iterate_batches(self, epoch):
        self.restore_state(position := ("epoch", epoch))
        if self.position is not None or (epoch, self.servers.batch_index) == (self.servers.epoch, BATCH_COUNT):
            return
        is_changed = self.begin_work()
        if epoch > self.servers.epoch or self.servers.batch_index is None:
            history = {"is_changed_outside_batches": is_changed, "epoch_start_value": self.local}
            self.save_state(position=position, epoch=epoch, batch_index=0, **history)
        for index in range(self.servers.batch_index, BATCH_COUNT):
            yield index
            if (index + 1) % SAVE_INTERVAL == 0 or index + 1 == BATCH_COUNT:
                self.save_state(position=position, batch_index=index + 1)

    def train_batch(self, batch):
        if batch > self.servers.last_batch:
            self.servers.last_batch, self.servers.rows = batch, (*self.servers.rows, batch)
        self.pass_crash_point()
        self.local, self.has_unsaved_batch = (*self.local, batch), True

    def run_once(self, key, is_load):
        if key in self.servers.keys:
            return self.restore_state(("once", key))
        is_changed = self.begin_work()
        self.local, rows = ((key,), (key,)) if is_load else ((*self.local, key), (*self.servers.rows, key))
        position = self.servers.position if self.omitted_rule == "run_once is a position" else ("once", key)
        keys = (*self.servers.keys, key)
        return self.save_state(position=position, keys=keys, rows=rows, is_changed_outside_batches=is_changed)

    def load_state(self):
        if self.position is not None and not self.has_earlier_load:
            raise RefusalError
        if self.servers.position is not None:
            self.store_fields(has_load=self.omitted_rule != "a load is recorded")
            self.has_earlier_load, self.has_loaded = False, True
        self.local = ("best",)
        self.store_fields(rows=("best",))

    def read_model(self):
        if self.has_earlier_load:
            raise RefusalError
        self.has_mismatched_read |= self.servers.rows == ("best",) != self.local

    def run_operation(self, operation, key):
        if operation in ("change", "reset"):
            self.local = (*self.local, key) if operation == "change" else ()
        elif operation in ("once", "load once"):
            self.run_once(key, is_load=operation == "load once")
        else:
            self.load_state() if operation == "load" else self.read_model()


def run_program(job, slots, starts_at_zero, has_break):
    """The slots are the operations before the loop, before each epoch, after each epoch, and after the loop."""

    def run_slot(slot_index, epoch):
        for index, operation in enumerate(slots[slot_index]):
            if operation != "load" or slot_index > 0 or job.position is None:  # As with `if job.is_new`.
                job.run_operation(operation, (slot_index, epoch, index))

    run_slot(0, None)
    for epoch in range(0 if starts_at_zero else job.epoch, EPOCH_COUNT):
        run_slot(1, epoch)
        for index in job.iterate_batches(epoch):
            job.train_batch((epoch, index))
            if has_break and (epoch, index) == (EPOCH_COUNT - 1, 1):
                break
        run_slot(2, epoch)
    run_slot(3, None)


def run_with_crashes(program, crash_indices, omitted_rule=None, changed_program=None):
    """Returns the last job, or None if it was refused."""
    servers = Servers()
    for crash_index in (*crash_indices, None):
        job = Job(servers, crash_index, omitted_rule)
        try:
            run_program(job, *(changed_program if crash_index is None and changed_program else program))
        except SimulatedCrashError:
            continue
        except RefusalError:
            return None
    return job


def list_programs(slot_choices):
    return list(itertools.product(itertools.product(slot_choices, repeat=4), (False, True), (False, True)))


def count_outcomes(slot_choices, crash_count=1, omitted_rule=None):
    counts = collections.Counter()
    for program in list_programs(slot_choices):
        if (expected := run_with_crashes(program, (), omitted_rule)) is None:
            continue
        for crash_indices in itertools.product(range(1, expected.point_count + 2), repeat=crash_count):
            if (job := run_with_crashes(program, crash_indices, omitted_rule)) is None:
                counts["refused"] += 1
            else:
                is_equal = (job.local, job.servers.rows) == (expected.local, expected.servers.rows)
                has_new_mismatch = job.has_mismatched_read and not expected.has_mismatched_read
                counts["equal" if is_equal and not has_new_mismatch else "wrong"] += 1
    return counts


@pytest.mark.parametrize("slot_choices", [LOCAL_SLOTS, LOAD_SLOTS], ids=["local changes", "loads"])
def test_restart_gives_the_uninterrupted_result_or_raises(slot_choices):
    counts = count_outcomes(slot_choices)
    assert counts["wrong"] == 0
    assert counts["equal"] > 3 * counts["refused"]


def test_program_that_changes_its_object_between_all_batches_survives_two_crashes():
    assert count_outcomes([("change",), ("change", "once", "change")], crash_count=2).keys() == {"equal"}


@pytest.mark.parametrize("omitted_rule", ["run_once is a position", "a load is recorded", "nothing follows a load"])
def test_each_rule_is_needed(omitted_rule):
    slot_choices = [(), ("change", "once", "change"), ("load",), ("read",)]
    assert count_outcomes(slot_choices, omitted_rule=omitted_rule)["wrong"] > 0


def count_outcomes_of_a_new_change():
    """The restart has one more operation after `resume` than the earlier run."""
    counts = collections.Counter()
    for program in list_programs([(), ("change",), ("once",)]):
        slots, *options = program
        changed_program = (((*slots[0], "change"), *slots[1:]), *options)
        has_own_changes = any("change" in slot for slot in slots)
        for crash_index in range(1, run_with_crashes(program, ()).point_count + 1):
            job = run_with_crashes(program, [crash_index], changed_program=changed_program)
            outcome = "refused" if job is None else "kept" if (0, None, len(slots[0])) in job.local else "undone"
            counts[outcome, has_own_changes] += 1
    return counts


def test_new_change_is_undone_only_in_an_object_that_the_program_also_changes_between_batches():
    counts = count_outcomes_of_a_new_change()
    assert counts["undone", False] == 0 < counts["refused", False]
    assert counts["undone", True] > 0  # This is why a change of hyperparameters has its own refusal.

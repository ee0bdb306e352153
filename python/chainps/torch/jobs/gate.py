"""Lets a client's job refuse the writes, loads and reads that a restart could not reproduce.

A batch skips the writes that are applied already (`PushWindow`), and `Job.run_once` buffers them (`WriteBuffer`).
"""

import dataclasses
import weakref
from collections.abc import Callable
from typing import Protocol

from chainps import _native
from chainps._push_window import STEPS_PER_PUSH, PushWindow
from chainps.client import Client
from chainps.errors import ConflictError, UnsupportedOperationError
from chainps.snapshot import JOB_PREFIX
from chainps.table import Table


@dataclasses.dataclass
class JobStatus:
    """What the gate needs of a job. It outlives the `Job`, and must not keep its objects or its client alive."""

    name: str
    has_save: bool
    is_before_position: bool  # Whether the program is repeating code that has preceded the last save.
    epoch: int
    accepts_differences: bool  # Whether it was resumed inside `keep_server_rows`.


class _Backup(Protocol):
    """What the gate needs of `SwapBackup`."""

    def record_copy(self, table: Table) -> None: ...
    def prepare_write(self, table: Table, *, is_replacement: bool) -> None: ...
    def drop_backup(self) -> None: ...


@dataclasses.dataclass
class Gate:
    job: JobStatus | None = None  # The one that the client has last resumed or advanced.
    buffered_loads: set[str] | None = None  # During `run_once`: the tables that it has loaded.
    commit_checks: list[Callable[[], None]] = dataclasses.field(default_factory=list)  # Each may refuse those loads.
    rollback_count: int = 0  # Of the calls of `run_once` that have discarded their writes, and of rollbacks.
    write_without_job: str | None = None  # Describes the first.
    loads_without_job: set[str] = dataclasses.field(default_factory=set)
    # By table id, the names of the table and of the job after whose loop it was loaded: by this process, and by an
    # earlier one only. The job's saved objects do not fit those rows.
    final_loads: dict[int, tuple[str, str]] = dataclasses.field(default_factory=dict)
    earlier_loads: dict[int, tuple[str, str]] = dataclasses.field(default_factory=dict)

    # By job name. Each stores that a table is loaded after the job's last save.
    load_recorders: dict[str, Callable[[Table], None]] = dataclasses.field(default_factory=dict)
    # By job name, the modules with local parameters that it has saved, and those that a rollback has followed.
    saved_modules: dict[str, weakref.WeakSet[object]] = dataclasses.field(default_factory=dict)
    undone_modules: dict[str, weakref.WeakSet[object]] = dataclasses.field(default_factory=dict)
    # In the current batch: its job, its step plus the number of earlier pushes, and the table.
    skipped_replacements: set[tuple[str, int, str]] = dataclasses.field(default_factory=set)
    copies: set[tuple[str, int, str]] = dataclasses.field(default_factory=set)  # Likewise, of a table's values.
    trained_table_ids: set[int] = dataclasses.field(default_factory=set)  # Of those that a job's batches push to.
    get_backup: Callable[[], _Backup | None] = lambda: None  # Of the job that has last begun a batch.

    def follow_rollback(self) -> None:
        self.rollback_count += 1
        self.undone_modules |= self.saved_modules
        self.get_backup = lambda: None

    def add_final_load(self, table: Table, job_name: str) -> None:
        self.load_recorders[job_name](table)
        self.earlier_loads.pop(table._native.get_id(), None)
        self.final_loads[table._native.get_id()] = (table.name, job_name)

    def replace_loads(self, job_name: str, earlier_tables: dict[int, str]) -> None:
        """Call it when the job has loaded its objects, with the tables that were loaded after their save."""
        for loads in (self.final_loads, self.earlier_loads):
            for table_id in [table_id for table_id, names in loads.items() if names[1] == job_name]:
                del loads[table_id]
        self.earlier_loads |= {table_id: (name, job_name) for table_id, name in earlier_tables.items()}

    def check_loads(self, job_name: str, *, include_earlier: bool) -> None:
        for table_id, names in (self.final_loads | (self.earlier_loads if include_earlier else {})).items():
            if names[1] == job_name:
                self.check_training(table_id)

    def check_commit(self) -> None:
        for check in self.commit_checks:
            check()

    def check_training(self, table_id: int) -> None:
        """Invariant: nothing follows a load outside `run_once`, so a restart may repeat that load."""
        self.check_read(table_id)
        if names := self.final_loads.get(table_id):
            raise UnsupportedOperationError(
                f"load_state_dict() of {names[0]!r} was outside the batches of job {names[1]!r}, so a restart would "
                "repeat it and erase what follows; call it in job.run_once(key, function)"
            )

    def check_read(self, table_id: int) -> None:
        if names := self.earlier_loads.get(table_id):
            raise ConflictError(
                f"an earlier run has loaded {names[0]!r} after the loop of job {names[1]!r}, whose saved objects do "
                "not fit those rows; load that state again before this use, save the load with job.run_once(key, "
                "function), or call resume() inside `with chainps.torch.keep_server_rows()` to accept the difference"
            )


_gates: weakref.WeakKeyDictionary[Client, Gate] = weakref.WeakKeyDictionary()


def get_gate(client: Client) -> Gate:
    if (gate := _gates.get(client)) is None:
        gate = _gates.setdefault(client, Gate())
        client._rollback_handlers.append(gate.follow_rollback)
    return gate


def is_buffering(client: Client) -> bool:
    """Returns whether `run_once` is running. Each rank then makes every write itself, and those of rank 0 are sent."""
    return get_gate(client).buffered_loads is not None


def admit_push_outside_batch(client: Client, pushes: "list[_native.Push]") -> None:
    """Before the job's first save, no training precedes the push that a restart repeats."""
    gate = get_gate(client)
    if gate.job is None or not gate.job.has_save or is_buffering(client):
        return
    names = [push[0].get_spec().name for push in pushes if push[0].get_id() in gate.trained_table_ids]
    names = [name for name in names if not name.startswith(JOB_PREFIX)]
    if names and any(table.name == JOB_PREFIX + gate.job.name for table in client.list_tables()):
        raise UnsupportedOperationError(
            f"this push to {names[0]!r} is outside the batches of job {gate.job.name!r}, so a restart would repeat it; "
            "push in a batch, assign in job.run_once(key, function), or use another client"
        )


def admit_write(table: Table, operator_name: str) -> None:
    """Call it before each edit or replacement after setup, on every rank."""
    gate, description = get_gate(table.client), f"{operator_name} of {table.name!r}"
    if is_buffering(table.client) or table.client._get_push_window() is not None:
        gate.check_training(table._native.get_id())
    elif gate.job is None:
        gate.write_without_job = gate.write_without_job or description
    else:
        raise UnsupportedOperationError(
            f"{description} is outside the batches of job {gate.job.name!r}, so a restart would repeat it; call it in "
            "job.run_once(key, function)"
        )


def admit_load(table: Table, *, is_change: bool = True) -> None:
    """Call it before a load's first write to rows or optimizer state. A load in setup may pass `is_change=False`."""
    gate, table_id = get_gate(table.client), table._native.get_id()
    if gate.buffered_loads is not None:
        gate.earlier_loads.pop(table_id, None)
        gate.check_training(table_id)
        gate.buffered_loads.add(table.name)
    elif table.client._get_push_window() is not None:
        gate.check_training(table_id)
    elif table_id in gate.earlier_loads:
        gate.add_final_load(table, gate.earlier_loads[table_id][1])
    elif not is_change:
        return
    elif table_id in gate.final_loads:
        gate.add_final_load(table, gate.final_loads[table_id][1])
    elif gate.job is None:
        gate.loads_without_job.add(table.name)
    elif gate.job.is_before_position:
        raise ConflictError(
            f"load_state_dict() would overwrite rows of {table.name!r} before job {gate.job.name!r} has reached its "
            "saved position; load initial weights only if job.is_new, and others in job.run_once(key, function)"
        )
    elif gate.job.has_save:
        gate.add_final_load(table, gate.job.name)


def admit_replacement(table: Table) -> None:
    """Call it before a load or a replacement. Refuses to undo a swap with values that were read during it."""
    if (window := table.client._get_push_window()) is None or window.is_padding or is_buffering(table.client):
        return
    gate, key = get_gate(table.client), _make_swap_key(table, window)
    if window.is_next_write_skipped(table.name):
        gate.skipped_replacements.add(key)
    elif key in gate.skipped_replacements and gate.job is not None and not gate.job.accepts_differences:
        raise ConflictError(
            f"job {window.job_name!r} was interrupted between two overwrites of {table.name!r}, so if the second "
            "restores trained values, those are lost; roll back to a checkpoint, and evaluate other values in "
            "copy.deepcopy(model). To apply it anyway, call resume() inside `with chainps.torch.keep_server_rows()`"
        )


def admit_edit(table: Table) -> None:
    """An edit that follows a copy may begin a swap too, as in sharpness-aware minimization."""
    window, gate = table.client._get_push_window(), get_gate(table.client)
    if (
        window is not None
        and window.is_next_write_skipped(table.name)
        and (key := _make_swap_key(table, window)) in gate.copies
    ):
        gate.skipped_replacements.add(key)


def _make_swap_key(table: Table, window: PushWindow) -> tuple[str, int, str]:
    return window.job_name, window.base_step + window.offset // STEPS_PER_PUSH, table.name


def record_copy(table: Table) -> None:
    """Call it when the program copies the values of `table`, as it does before a swap."""
    gate, window = get_gate(table.client), table.client._get_push_window()
    if gate.job is not None and window is not None and window.applied_offset > 0:
        gate.copies.add(_make_swap_key(table, window))
    if (backup := gate.get_backup()) is not None:
        backup.record_copy(table)


def back_up_values(table: Table, *, is_replacement: bool, is_state: bool = False) -> None:
    """Call it last before each load, replacement or edit."""
    if (backup := get_gate(table.client).get_backup()) is None:
        return
    if is_state or table.client._get_push_window() is None:  # A restart could not make this write again after the undo.
        backup.drop_backup()
    else:
        backup.prepare_write(table, is_replacement=is_replacement)


def admit_read(table: Table) -> None:
    """Call it before a forward pass, a read of a parameter or `state_dict()`, but not for the reads of a load."""
    get_gate(table.client).check_read(table._native.get_id())

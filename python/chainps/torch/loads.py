"""Loads the values or the optimizer state of rows, without erasing the training of other workers."""

import functools
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainps._arguments import convert_timeout
from chainps.errors import ConflictError, UnsupportedOperationError
from chainps.table import Rows, Table
from chainps.torch import job_gate
from chainps.torch.load_policy import is_overwriting_rows
from chainps.torch.module_setup import ModuleSetup
from chainps.torch.ranks import has_other_ranks
from chainps.torch.sessions import compute_checksum, get_auxiliary_client, pull_rows, rebind_table
from chainps.torch.trainers import count_other_trainers, find_other_job, list_trainers
from chainps.torch.writes import load_once, overwrite_rows


class Changes(NamedTuple):
    """The rows in which a load differs from `table`. The others need no write, and no memory if they are unwritten."""

    table: Table
    ids: NDArray[np.int64]
    rows: Rows
    old_rows: Rows
    is_state: bool

    @classmethod
    def compare_rows(cls, table: Table, ids: NDArray[np.int64], rows: Rows, *, is_state: bool = False) -> "Changes":
        table.client._native.sync(convert_timeout(None))
        old_rows = pull_rows(rebind_table(table, get_auxiliary_client(table.client)), ids, is_state=is_state)
        is_changed = (old_rows != rows) | (is_state & (np.signbit(old_rows) != np.signbit(rows)))  # As FTRL has -0.0.
        (indices,) = is_changed.any(1).nonzero()
        return cls(table, ids[indices], rows[indices], old_rows[indices], is_state)


def check_load(table: Table, list_changes: Callable[[], list[Changes]]) -> None:
    """Raises if a load must not make its changes to `table`. It compares the rows only in case of a conflict."""
    if is_overwriting_rows():
        return
    if (window := table.client._get_push_window()) is not None:
        raise UnsupportedOperationError(
            f"load_state_dict() would overwrite {table.name!r} inside a batch of job {window.job_name!r}; call it in "
            "job.run_once(key, function) between epochs, or inside overwrite_server_rows()"
        )
    if job_table := find_other_job(table):
        reason = f"the job in {job_table!r} has trained; load initial weights after resume(), if job.is_new. Otherwise"
    elif count := count_other_trainers(table):
        reason = f"may hold later pushes or writes of other workers ({count});"
    else:
        return
    if any(len(changes.ids) > 0 for changes in list_changes()):
        raise ConflictError(
            f"load_state_dict() would overwrite rows of {table.name!r} that {reason} load inside `with "
            "chainps.torch.keep_server_rows()` to keep them, or `with chainps.torch.overwrite_server_rows()`"
        )


def can_propose_load(setup: ModuleSetup, table: Table) -> bool:
    if not setup.is_proposing or is_overwriting_rows():
        return False
    setup.finish_rivals()
    return not setup.get_statuses()[table].is_initialized


def propose_load(setup: ModuleSetup, table: Table, rows: Rows) -> None:
    """Call it if a load changes the proposal. Unlike other writes, it is skipped only for an equal load."""
    setup.add_write(table, "load_state_dict() of these values", compute_checksum(rows))
    setup.begin_proposal()
    if has_other_ranks():  # The others may load nothing, and must not start before these values are stored.
        setup.claim_tables()


def apply_load(setup: ModuleSetup, tables: list[Table], list_changes: Callable[[], list[Changes]]) -> None:
    """A load in setup that changes nothing leaves the module in setup."""
    client = setup.client
    if client._get_push_window() is not None or job_gate.is_buffering(client):
        setup.finish()
    is_change = setup.is_finished or any(len(changes.ids) > 0 for changes in list_changes())
    if is_change:
        setup.store_proposal()
    for table in tables:
        job_gate.admit_load(table, is_change=is_change)
    if is_change:
        load_once(tables[0], lambda: _write_changes([changes for changes in list_changes() if len(changes.ids) > 0]))


def _write_changes(all_changes: list[Changes]) -> None:
    """Invariant: a checked load erases no push. It reads, checks, and then replaces only rows that are unchanged."""
    for changes in all_changes:
        check_load(changes.table, lambda: all_changes)
    for changes in all_changes:
        table, client = changes.table, changes.table.client
        if client._native.get_last_step() == client._initial_step > 0 and (
            client._native.get_worker_hash() in list_trainers(table)
        ):
            client._last_step_error = (
                f"last_step is {client._initial_step}, but load_state_dict() has replaced the rows of {table.name!r} "
                "that those steps trained; resume with chainps.torch.resume() or at the position that was saved with "
                "the state, or load inside `with chainps.torch.keep_server_rows()`"
            )
        old_rows = None if is_overwriting_rows() else changes.old_rows
        overwrite_rows(table, changes.ids, changes.rows, old_rows=old_rows, is_state=changes.is_state)
        if old_rows is not None:
            _check_simultaneous_pushes(table)
        if old_rows is not None and job_gate.is_buffering(client):
            job_gate.get_gate(client).commit_checks.append(functools.partial(_check_simultaneous_pushes, table))


def _check_simultaneous_pushes(table: Table) -> None:
    if count_other_trainers(table):
        raise ConflictError(
            f"another worker began to train {table.name!r} during load_state_dict(), which may therefore be partial; "
            "give independent workers pretrained rows with from_pretrained(), or load those before they start"
        )

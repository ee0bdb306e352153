"""Loads the values or the optimizer state of rows, without erasing the training of other workers."""

import contextlib
import functools
import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainps._arguments import convert_timeout
from chainps.errors import ConflictError, TimeoutError, UnsupportedOperationError
from chainps.table import Rows, Table
from chainps.torch.jobs import gate as job_gate
from chainps.torch.load_policy import is_overwriting_rows
from chainps.torch.ranks import has_other_ranks
from chainps.torch.server_tables.module_setup import ModuleSetup
from chainps.torch.server_tables.reads import compute_checksum, compute_initial_rows, get_exact_table, pull_rows
from chainps.torch.server_tables.trainers import count_other_trainers, find_other_job, list_trainers
from chainps.torch.server_tables.writes import load_once, overwrite_rows

_POLICY_TIMEOUT_S = 0.2


class Load(NamedTuple):
    table: Table
    ids: NDArray[np.int64]
    rows: Rows
    is_state: bool = False  # Whether `rows` hold optimizer state.
    old_rows: Rows | None = None

    def select_changes(self) -> "Load":
        """Adds `old_rows`, and omits the rows that equal them, so that an unwritten row still takes no memory."""
        self.table.client._native.sync(convert_timeout(None))
        rows, old_rows = self.rows, pull_rows(get_exact_table(self.table), self.ids, is_state=self.is_state)
        is_changed = (old_rows != rows) | (self.is_state & (np.signbit(old_rows) != np.signbit(rows)))  # FTRL has -0.0.
        if self.table.shape and not self.is_state:  # An optimizer may change the padding of a tensor's last block.
            is_changed.ravel()[math.prod(self.table.shape) :] = False
        (indices,) = is_changed.any(1).nonzero()
        return self._replace(ids=self.ids[indices], rows=rows[indices], old_rows=old_rows[indices])


def check_load(load: Load) -> None:
    """Raises if `load` must not change its table. It compares the rows only in case of a conflict."""
    table = load.table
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
    if load.old_rows is not None or _list_changes([load]):
        raise ConflictError(
            f"load_state_dict() would overwrite rows of {table.name!r} that {reason} load inside `with "
            "chainps.torch.keep_server_rows()` to keep them, or `with chainps.torch.overwrite_server_rows()`"
        )


def apply_loads(setup: ModuleSetup, loads: list[Load]) -> None:
    """Applies those of one layer. In setup, they end the proposing only if they change initialized values."""
    if not (loads := [load for load in loads if not _propose_load(setup, load)]):
        return
    if setup.client._get_push_window() is not None or job_gate.is_buffering(setup.client):
        setup.finish()
    if is_change := setup.is_finished or bool(_list_changes(loads)):
        setup.store_proposal()
    for load in loads:
        job_gate.admit_load(load.table, is_change=is_change)
    if is_change:
        if not loads[0].is_state:
            job_gate.admit_replacement(loads[0].table)
        for load in loads:
            job_gate.back_up_values(load.table, is_replacement=True, is_state=load.is_state)
        load_once(loads[0].table, lambda: _write_changes(_list_changes(loads)))


def _propose_load(setup: ModuleSetup, load: Load) -> bool:
    """Returns whether the proposal takes `load`. Unlike other writes, it is skipped only for an equal load."""
    table, ids, rows = load[:3]
    if not setup.is_proposing or load.is_state:
        return False
    setup.finish_rivals()
    if is_overwriting_rows() or len(ids) < setup.row_counts[table] or setup.get_statuses()[table].is_initialized:
        if table in setup.proposal and not setup.get_statuses()[table].test_initialized(ids).all():
            setup.store_proposal()  # The load must also replace the proposal's values.
        return False
    if not np.array_equal(rows, (setup.proposal[table] if setup.proposal else setup.make_default_rows(table))[ids]):
        setup.add_write(table, "load_state_dict() of these values", compute_checksum(rows))
        setup.propose_rows(table)[ids] = rows
        if has_other_ranks():  # The others may load nothing, and must not start before these values are stored.
            setup.claim_tables()
    return True


def _list_changes(loads: list[Load]) -> list[Load]:
    return [changes for load in loads if len((changes := load.select_changes()).ids) > 0]


def _write_changes(all_changes: list[Load]) -> None:
    """Invariant: a checked load erases no push. It reads, checks, and then replaces only rows that are unchanged."""
    for changes in all_changes:
        check_load(changes)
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
            _overwrite_removed_rows(changes)
            _check_simultaneous_pushes(table)
        if old_rows is not None and job_gate.is_buffering(client):
            job_gate.get_gate(client).commit_checks.append(functools.partial(_check_simultaneous_pushes, table))


def _overwrite_removed_rows(changes: Load) -> None:
    """A row that the policy has removed since it was read fails the comparison, but equals its initial values."""
    table = changes.table
    with contextlib.suppress(TimeoutError):  # A handle lacks later alterations. Without a manager, assume one.
        if not table.client.get_table(table.name, timeout=_POLICY_TIMEOUT_S).row_policy._can_remove_rows():
            return
    if changes.is_state:
        initial_rows = np.tile(table._native.get_spec().compute_initial_state(), (len(changes.ids), 1))
    else:
        initial_rows = compute_initial_rows(table, changes.ids)
    (indices,) = ((initial_rows != changes.old_rows).any(1) & (initial_rows != changes.rows).any(1)).nonzero()
    ids, rows = changes.ids[indices], changes.rows[indices]
    overwrite_rows(table, ids, rows, old_rows=initial_rows[indices], is_state=changes.is_state)


def _check_simultaneous_pushes(table: Table) -> None:
    if count_other_trainers(table):
        raise ConflictError(
            f"another worker began to train {table.name!r} during load_state_dict(), which may therefore be partial; "
            "give independent workers pretrained rows with from_pretrained(), or load those before they start"
        )

"""Overwrites and edits of parameters. Each request is one atomic push, which keeps the rows' optimizer state."""

import enum
import functools
import logging
import weakref
from collections.abc import Callable

import numpy as np
import torch
from numpy.typing import NDArray

from chainps import _native
from chainps._arguments import convert_timeout
from chainps.client import Client
from chainps.errors import ConflictError
from chainps.table import Rows, Table
from chainps.torch.load_policy import is_overwriting_rows
from chainps.torch.ranks import await_rank_pushes, forget_rank_pushes
from chainps.torch.server_tables.reads import split_requests
from chainps.torch.server_tables.trainers import has_concurrent_trainers


class EditKind(enum.Enum):
    """How an edit treats the pushes that reach an element between its read and its write."""

    ASSIGNMENT = enum.auto()  # The edit overwrites them.
    ADDITION = enum.auto()  # They are kept.
    SCALING = enum.auto()  # They are scaled like the old value.
    CLAMPING = enum.auto()  # They are kept within the bound.
    FUNCTION = enum.auto()  # The edit would overwrite them with a function of the old value, so it is refused.


_EDIT_KINDS = {
    **dict.fromkeys(
        ["add_", "sub_", "addcmul_", "addcdiv_", "addmm_", "addmv_", "addr_", "index_add_", "scatter_add_", "lerp_"],
        EditKind.ADDITION,
    ),
    **dict.fromkeys(["mul_", "div_", "neg_", "renorm_"], EditKind.SCALING),
    **dict.fromkeys(
        ["clamp_", "clip_", "clamp_min_", "clamp_max_", "maximum_", "minimum_", "relu_", "hardtanh_"], EditKind.CLAMPING
    ),
    **dict.fromkeys(["copy_", "fill_", "masked_fill_", "zero_"], EditKind.ASSIGNMENT),
}

# By table id. Each assigns the FTRL state that was loaded since the table's last step, if the rows now fit it.
_state_restorers: weakref.WeakKeyDictionary[Client, dict[int, Callable[[Table], None]]] = weakref.WeakKeyDictionary()


@functools.cache
def get_edit_kind(operator_name: str) -> EditKind:
    if (name := operator_name.removeprefix("_foreach_")) in _EDIT_KINDS:
        return _EDIT_KINDS[name]
    operator = getattr(torch.ops.aten, name, None) if name.endswith("_") else None
    overloads = [] if operator is None else [getattr(operator, overload) for overload in operator.overloads()]
    is_function = any(torch.Tag.pointwise in overload.tags for overload in overloads)
    return EditKind.FUNCTION if is_function else EditKind.ASSIGNMENT


def is_interruption(error: BaseException) -> bool:
    """Returns whether a deferred write stays pending after `error`. A write that is refused raises only once."""
    return isinstance(error, TimeoutError) or not isinstance(error, Exception)


def load_once(table: Table, load: Callable[[], None]) -> None:
    """Calls `load`, which overwrites rows or their optimizer state, unless a job's batch has already done that.

    Invariant: a load takes one job step, after its writes. Their number depends on the rows, so with a step for each
    a repeated batch would number its later writes differently. An interrupted load is safe to repeat.
    """
    try:
        await_rank_pushes(table.client)
    except TimeoutError as error:  # The load may be the rollback of a step that another rank has failed or omitted.
        if not is_overwriting_rows():
            error.args = (f"{error}, and that push could change the loaded rows; load inside overwrite_server_rows()",)
            raise
        logging.getLogger("chainps").warning("loading %r although %s", table.name, error)
        forget_rank_pushes(table.client)
    if (window := table.client._get_push_window()) is None:
        load()
        return
    if not window.is_next_write_skipped(table.name):
        load()
        # A checkpoint that has the job step then also has the writes.
        table.client._native.sync(convert_timeout(None))
        window.mark_next_write_as_load()
    elif not window.has_applied_load and not window.is_padding:
        raise ConflictError(
            f"job {window.job_name!r} repeats a batch that did not overwrite {table.name!r} the first time, and the "
            "servers have later pushes; load or reset it outside the loop, or only if job.is_repeat is False"
        )
    no_rows = np.empty((0, table.dim), np.float32)
    send_transform(table, np.empty(0, np.int64), no_rows, no_rows)


def overwrite_rows(
    table: Table, ids: NDArray[np.int64], rows: Rows, *, old_rows: Rows | None = None, is_state: bool = False
) -> None:
    """Call it inside `load_once`. With `old_rows`, the servers leave each row that differs from those unchanged."""
    kinds = _native.WriteKind
    for part in split_requests(len(ids), rows.shape[1]):
        if old_rows is not None:
            kind, columns = kinds.REPLACE_STATE if is_state else kinds.REPLACE, [old_rows[part], rows[part]]
        elif is_state:
            kind, columns = kinds.ASSIGN_STATE, [rows[part]]
        else:
            kind, columns = kinds.TRANSFORM, [np.zeros_like(rows[part]), rows[part]]
        push = (table._native, ids[part].view(np.uint64), np.concatenate(columns, axis=1), kind)
        table.client._send_write(push, has_job_step=False)
    if not is_state and (restore_state := _state_restorers.get(table.client, {}).get(table._native.get_id())):
        restore_state(table)


def edit_rows(
    table: Table, ids: NDArray[np.int64], old_rows: Rows, rows: Rows, kind: EditKind, operator_name: str
) -> None:
    """Changes `old_rows` to `rows`. An element that is equal in both keeps the value that the servers have by now."""
    if (edit := (table._native.get_id(), operator_name)) in table.client._interrupted_edits:
        raise ConflictError(
            f"an earlier {operator_name} of {table.name!r} timed out or was interrupted, so this one could apply it "
            "twice; call client.forget_timed_out_pushes() first if it is a new write"
        )
    try:
        _send_edit(table, ids, old_rows, rows, kind, operator_name)
    except BaseException as error:
        if is_interruption(error) and kind not in (EditKind.ASSIGNMENT, EditKind.CLAMPING):
            table.client._interrupted_edits.add(edit)
        if isinstance(error, TimeoutError):
            error.args = (
                f"the write to {table.name!r} timed out and may still be applied, so do not repeat it unless it "
                "assigns constant values; call client.forget_timed_out_pushes() and client.flush(), then read the rows",
            )
        raise


def _send_edit(table: Table, ids: NDArray[np.int64], old_rows: Rows, rows: Rows, kind: EditKind, name: str) -> None:
    is_checked = kind is EditKind.FUNCTION and not is_overwriting_rows() and not is_next_write_skipped(table)
    if is_checked and not np.array_equal(rows, old_rows) and has_concurrent_trainers(table):
        raise ConflictError(
            f"{name} could erase a push of another worker that trains {table.name!r}; use add_, mul_ or clamp_, or "
            "write inside overwrite_server_rows()"
        )
    write_kind = _native.WriteKind.CLAMP if kind is EditKind.CLAMPING else _native.WriteKind.TRANSFORM
    # The requests do not depend on the values, so that a job that repeats the edit gives them the same steps.
    for part in split_requests(len(ids), table.dim):
        (indices,) = (rows[part] != old_rows[part]).any(1).nonzero()
        scales, offsets = _fit_transform(old_rows[part][indices], rows[part][indices], kind)
        send_transform(table, ids[part][indices], scales, offsets, write_kind)


def follow_edit(table: Table, row_count: int) -> bool:
    """Call it instead of `edit_rows` if rank 0 sends the edit. Returns whether a job has already applied it."""
    window, write_count = table.client._get_push_window(), len(list(split_requests(row_count, table.dim)))
    return window is not None and window.follow_writes(table.name, write_count)


def is_next_write_skipped(table: Table) -> bool:
    """Returns whether a job repeats a batch, and an earlier process has made its next write."""
    return (window := table.client._get_push_window()) is not None and window.is_next_write_skipped(table.name)


def keep_state_after_overwrite(table: Table, restore_state: Callable[[Table], None]) -> None:
    """An overwrite replaces FTRL's linear terms, so a load of the optimizer that precedes the model's is repeated."""
    _state_restorers.setdefault(table.client, {})[table._native.get_id()] = restore_state


def forget_loaded_state(table: Table) -> None:
    if restorers := _state_restorers.get(table.client):
        restorers.pop(table._native.get_id(), None)


def _fit_transform(old_rows: Rows, rows: Rows, kind: EditKind) -> tuple[Rows, Rows]:
    """Returns scales and offsets with which the servers turn `old_rows` into `rows`, rounding aside."""
    is_unchanged = rows == old_rows
    with np.errstate(all="ignore"):
        if kind is EditKind.SCALING:
            scales = np.where(is_unchanged, np.float32(1), rows / old_rows)
        elif kind is EditKind.CLAMPING:  # The sign of a zero tells the upper bound from the lower.
            scales = np.where(is_unchanged, np.float32(1), np.copysign(np.float32(0), old_rows - rows))
        else:
            scales = (is_unchanged | (kind is EditKind.ADDITION)).astype(np.float32)
        offsets = rows - scales * old_rows
        is_finite = np.isfinite(offsets)
    return np.where(is_finite, scales, np.float32(0)), np.where(is_finite, offsets, rows)


def send_transform(
    table: Table,
    ids: NDArray[np.int64],
    scales: Rows,
    offsets: Rows,
    kind: _native.WriteKind = _native.WriteKind.TRANSFORM,
) -> None:
    """A job numbers the edits of a batch with its pushes. Other writes must not advance `last_step`."""
    if (has_job_step := table.client._get_push_window() is not None) or len(ids) > 0:
        coefficients = np.concatenate([scales, offsets], axis=1)
        push = (table._native, ids.view(np.uint64), coefficients, kind)
        table.client._send_write(push, has_job_step=has_job_step)

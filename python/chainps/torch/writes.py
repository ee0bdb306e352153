"""Overwrites and edits of parameters. Each request is one atomic push, which keeps the rows' optimizer state."""

import enum
import weakref
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from chainps import _native
from chainps.client import Client
from chainps.table import Rows, Table
from chainps.torch.saved_checksums import forget_saved_rows
from chainps.torch.sessions import get_auxiliary_client, split_requests


class EditKind(enum.Enum):
    """How an edit treats the pushes that reach an element between its read and its write."""

    ASSIGNMENT = enum.auto()  # The edit overwrites them.
    ADDITION = enum.auto()  # They are kept.
    SCALING = enum.auto()  # They are scaled like the old value.


# In-place operators that are linear in their first argument.
_EDIT_KINDS = {
    **dict.fromkeys(
        ["add_", "sub_", "addcmul_", "addcdiv_", "addmm_", "addmv_", "addr_", "index_add_", "scatter_add_", "lerp_"],
        EditKind.ADDITION,
    ),
    **dict.fromkeys(["mul_", "div_", "neg_", "renorm_"], EditKind.SCALING),
}

# By table id. Each assigns the FTRL state that was loaded since the table's last step, if the rows now fit it.
_state_restorers: weakref.WeakKeyDictionary[Client, dict[int, Callable[[Table], None]]] = weakref.WeakKeyDictionary()


def get_edit_kind(operator_name: str) -> EditKind:
    return _EDIT_KINDS.get(operator_name.removeprefix("_foreach_"), EditKind.ASSIGNMENT)


def overwrite_rows(table: Table, ids: NDArray[np.int64], rows: Rows) -> None:
    for part in split_requests(len(ids), table.dim):
        _send_transform(table, ids[part], np.zeros_like(rows[part]), rows[part])
    if restore_state := _state_restorers.get(table.client, {}).get(table._native.get_id()):
        restore_state(table)


def edit_rows(table: Table, ids: NDArray[np.int64], old_rows: Rows, rows: Rows, kind: EditKind) -> None:
    """Changes `old_rows` to `rows`. An element that is equal in both keeps the value that the servers have by now."""
    # The requests do not depend on the values, so that a job that repeats the edit gives them the same steps.
    for part in split_requests(len(ids), table.dim):
        (indices,) = (rows[part] != old_rows[part]).any(1).nonzero()
        _send_transform(table, ids[part][indices], *_fit_transform(old_rows[part][indices], rows[part][indices], kind))


def assign_states(table: Table, ids: NDArray[np.int64], states: Rows) -> None:
    client = _select_client(table)
    client._send_write(
        client._native.assign_optimizer_state, (table._native, ids.view(np.uint64), np.ascontiguousarray(states), None)
    )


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
        else:
            scales = (is_unchanged | (kind is EditKind.ADDITION)).astype(np.float32)
        offsets = rows - scales * old_rows
        is_finite = np.isfinite(offsets)
    return np.where(is_finite, scales, np.float32(0)), np.where(is_finite, offsets, rows)


def _send_transform(table: Table, ids: NDArray[np.int64], scales: Rows, offsets: Rows) -> None:
    client, coefficients = _select_client(table), np.concatenate([scales, offsets], axis=1)
    if len(ids) > 0 or client is table.client:
        forget_saved_rows(table)
        push = (table._native, ids.view(np.uint64), coefficients, _native.WriteKind.TRANSFORM)
        client._send_write(client._native.assign, push)


def _select_client(table: Table) -> Client:
    """A job numbers the writes of a batch with its pushes. Other writes must not advance `last_step`."""
    return table.client if table.client._get_push_window() else get_auxiliary_client(table.client)

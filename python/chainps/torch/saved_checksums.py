"""Detects that others have changed a table since this client saved its state, even if their sessions have ended."""

import weakref
import zlib
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainps.client import Client
from chainps.table import Rows, Table
from chainps.torch.sessions import get_auxiliary_client, rebind_table, split_requests


class _SavedRows(NamedTuple):
    ids: range | NDArray[np.int64] | None  # All rows of a matrix, those that were stored, or None for a tensor.
    checksum: int
    last_step: int


_saved_rows: weakref.WeakKeyDictionary[Client, dict[int, _SavedRows]] = weakref.WeakKeyDictionary()  # By table id.


def record_saved_rows(table: Table, ids: range | NDArray[np.int64] | None, rows: Rows) -> None:
    saved = _SavedRows(ids, zlib.crc32(rows.data), table.client._native.get_last_step())
    _saved_rows.setdefault(table.client, {})[table._native.get_id()] = saved


def forget_saved_rows(table: Table) -> None:
    """Call it when the client changes the rows without advancing its `last_step`."""
    _saved_rows.get(table.client, {}).pop(table._native.get_id(), None)


def has_foreign_changes(table: Table) -> bool:
    """Returns False if the client has changed rows itself, because the changes of others are then indistinguishable."""
    saved = _saved_rows.get(table.client, {}).get(table._native.get_id())
    if saved is None or saved.last_step != table.client._native.get_last_step():
        return False
    exact_table, checksum = rebind_table(table, get_auxiliary_client(table.client)), 0
    if saved.ids is None:  # Its blocks would include padding, which an optimizer may change.
        return zlib.crc32(exact_table.pull().data) != saved.checksum
    if not isinstance(saved.ids, range) and exact_table.count_rows() != len(saved.ids):
        return True
    for part in split_requests(len(saved.ids), table.dim):
        checksum = zlib.crc32(exact_table.pull(saved.ids[part]).data, checksum)
    return checksum != saved.checksum

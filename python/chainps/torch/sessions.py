"""Exact reads of any number of rows."""

import zlib
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from chainps.client import Client
from chainps.table import Rows, Table

REQUEST_ELEMENT_COUNT = 1 << 22


def get_auxiliary_client(client: Client) -> Client:
    """Returns an anonymous float32 session that is closed with `client`. Its reads end no module's setup."""
    return client._get_auxiliary_client()


def split_requests(row_count: int, dim: int) -> Iterator[slice]:
    """Divides `row_count` rows into slices that each fit a request."""
    step = REQUEST_ELEMENT_COUNT // dim
    return (slice(start, start + step) for start in range(0, row_count, step))


def pull_rows(table: Table, ids: NDArray[np.int64], *, is_state: bool = False) -> Rows:
    """Like `Table.pull` or `Table.pull_optimizer_state`, for any number of `ids`."""
    dim = table._native.get_spec().get_state_dim() if is_state else table.dim
    rows = np.empty((len(ids), dim), np.float32)
    for part in split_requests(len(ids), dim):
        rows[part] = table.pull_optimizer_state(ids[part]) if is_state else table.pull(ids[part])
    return rows


def compute_initial_rows(table: Table, ids: NDArray[np.int64]) -> Rows:
    return table._native.get_spec().compute_initial_rows(ids.view(np.uint64))


def compute_checksum(rows: Rows) -> int:
    return zlib.crc32(np.ascontiguousarray(rows + 0).data)  # The sum turns -0.0 into 0.0.


def rebind_table(table: Table, client: Client) -> Table:
    """Returns the same table for `client`. Opening it by name could return a successor of a dropped table."""
    return Table(client, table._native)

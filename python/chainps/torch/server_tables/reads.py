"""Exact reads of any number of rows."""

import zlib
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from chainps.table import Rows, Table

REQUEST_ELEMENT_COUNT = 1 << 22


def get_exact_table(table: Table) -> Table:
    """Returns a handle of an auxiliary session, which does not round values, and whose reads end no module's setup."""
    return table if table.client._is_auxiliary else Table(table.client._get_auxiliary_client(), table._native)


def split_requests(row_count: int, dim: int) -> Iterator[slice]:
    """Divides `row_count` rows into slices that each fit a request."""
    step = REQUEST_ELEMENT_COUNT // max(dim, 1)  # A deletion has no values.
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


def compute_checksum(rows: Rows, previous_checksum: int = 0) -> int:
    return zlib.crc32(np.ascontiguousarray(rows + 0).data, previous_checksum)  # The sum turns -0.0 into 0.0.

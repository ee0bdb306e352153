"""Stores the values that a job overwrites after it has copied them, so that a restart can take the same copy again.

That copy may be the only one, as while a program evaluates a moving average. After a crash it would copy the values
that it has swapped in, and then restore those.
"""

import collections
import contextlib
import logging
import struct
import zlib
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainps import _native
from chainps.client import Client
from chainps.errors import ConflictError, NotFoundError, ResourceExhaustedError, SupersededError, TimeoutError
from chainps.table import Rows, Table
from chainps.torch.job_store import DIM, JOB_PREFIX, ROW_BYTES, JobStore, make_region_assignment
from chainps.torch.load_policy import is_keeping_rows
from chainps.torch.sessions import get_auxiliary_client, pull_rows

# The regions of the log's table. Region 0 stays empty, so that the table is not taken for a job's.
_HEADER_REGION = 1
_ENTRY_REGION = 2
# The position of the entries, and the number of the table's rows that they fill.
_HEADER = struct.Struct("<QQ?Q")
# The fields of `_Entry` from `table_id` to `checksum`, the dim and the number of rows. The ids and the old rows follow,
# and the next entry starts in a new row.
_ENTRY_HEADER = struct.Struct("<5Q")
_MAX_RETAINED_ROW_COUNT = 256  # A larger table is dropped after its use, which returns its memory.
_CATALOG_TIMEOUT_S = 10.0  # Creating or dropping the table needs a manager, on which training must not depend.


class Position(NamedTuple):
    """Names the code that a restart repeats as a whole."""

    epoch: int
    batch_index: int  # The first of the iteration, or the number of batches.
    is_batch: bool  # A batch includes the code after a `break`. Otherwise the code follows a complete epoch.


class _Entry(NamedTuple):
    table_id: int
    write_index: int  # Among the writes to that table at the position.
    checksum: int  # Of the new values of the changed elements.
    ids: NDArray[np.int64]
    old_rows: Rows  # NaN marks an element that the write has not changed.


class SwapLog:
    """Rank 0 records, and all ranks read.

    Invariant: the log changes no parameter on the servers. Nothing tells a swap from a permanent write, so only the
    program's own restoration may replace the written values. Each entry is stored in one push with its write.
    """

    def __init__(self, job_table: Table, is_writer: bool) -> None:
        self._client, self._is_writer = job_table.client, is_writer
        self._table_name = f"{JOB_PREFIX}.swaps-{job_table._native.get_id()}"
        self._table: Table | None = None
        self._stored_position: Position | None = None  # Unless the servers are known to have no entries.
        self._row_count = self._max_row_count = 0
        self._inherited_entries: list[_Entry] = []  # Of earlier processes, if the servers still have their values.
        self._is_outside_loop = self._was_previous_position_logged = False
        # Of the running code:
        self._position: Position | None = None
        self._write_counts = collections.Counter[int]()  # By table id.
        self._copy_indices: dict[int, int] = {}  # By table id, the write count at the last copy.
        self._logged_table_ids: set[int] = set()
        self._substituted_names: set[str] = set()  # Of the tables whose copy has replaced values, until the next write.

    def load_entries(self) -> None:
        """Call it before any rank of a restarted job writes."""
        session = get_auxiliary_client(self._client)
        try:
            self._table = session.get_table(self._table_name)
            session.sync()
            store = JobStore(self._table)
            epoch, batch_index, is_batch, row_count = _HEADER.unpack(store.read_region(_HEADER_REGION, _HEADER.size))
            entries = _decode_entries(store.read_region(_ENTRY_REGION, row_count * ROW_BYTES))
        except NotFoundError:
            self._table = None
            return
        self._row_count = self._max_row_count = row_count
        if entries:
            self._inherited_entries = _select_current_entries(entries, session)
            self._set_stored_position(Position(epoch, batch_index, is_batch))

    def begin_position(self, position: Position) -> None:
        self.end_position()
        self._position, self._is_outside_loop = position, False
        self._write_counts, self._copy_indices, self._logged_table_ids = collections.Counter(), {}, set()
        if position == self._stored_position and self._inherited_entries:
            self._logged_table_ids = {entry.table_id for entry in self._inherited_entries}
            self._client.sync()  # Each Dense then pulls again.

    def end_position(self) -> None:
        """Discards the entries of the running code and of earlier positions."""
        position, self._position = self._position, None
        if position is not None:
            is_logged = position == self._stored_position
            if self._stored_position is None or self._stored_position <= position:
                # A job that swaps in every batch keeps the table.
                is_needed = is_logged and position.is_batch and self._was_previous_position_logged
                self.discard_entries(keeps_table=is_needed or self._max_row_count <= _MAX_RETAINED_ROW_COUNT)
            self._was_previous_position_logged = is_logged

    def discard_entries(self, *, keeps_table: bool = False) -> None:
        had_entries, self._inherited_entries, self._position = bool(self._inherited_entries), [], None
        if self._is_writer and self._table is not None and (self._stored_position is not None or not keeps_table):
            # A successor may own the table by now. A header that needs memory has never been stored.
            with contextlib.suppress(SupersededError):
                with contextlib.suppress(NotFoundError, ResourceExhaustedError):
                    self._client._assign_without_step([self._make_header_assignment(Position(0, 0, False), 0)])
                if not keeps_table:
                    self._table, self._max_row_count = None, 0
                    with contextlib.suppress(NotFoundError, TimeoutError):
                        self._client.drop_table(self._table_name, timeout=_CATALOG_TIMEOUT_S)
        self._set_stored_position(None)
        substituted_names, self._substituted_names = self._substituted_names, set()
        if had_entries:
            self._client.sync()
        if substituted_names and self._is_writer:
            raise ConflictError(
                f"a copy of {min(substituted_names)!r}, such as a state_dict(), has the values from before a write of "
                "the interrupted process, which this one has not repeated; the servers keep that write, so take the "
                "copy again, or run the program again"
            )

    def hand_over(self) -> None:
        """Call it when the same client resumes the job again. That repeats a batch, but maybe not what follows it."""
        self._substituted_names.clear()
        if self._is_outside_loop:
            self.discard_entries()
        self._position = None
        self._set_stored_position(None)

    def count_copy(self, table: Table) -> None:
        self._copy_indices[table._native.get_id()] = self._write_counts[table._native.get_id()]
        if self.list_later_entries(table) and not is_keeping_rows():  # The job's own save omits the values.
            self._substituted_names.add(table.name)

    def count_write(self, table: Table) -> None:
        """Call it before each edit or load, whether or not this rank sends anything."""
        self._write_counts[table._native.get_id()] += 1
        self._substituted_names.discard(table.name)

    def has_inherited_entries(self) -> bool:
        return bool(self._inherited_entries)

    def list_later_entries(self, table: Table) -> list[_Entry]:
        """Returns those of the writes that an earlier process has made after this point of the program."""
        if not self._inherited_entries or self._position != self._stored_position:
            return []
        table_id = table._native.get_id()
        write_count = self._write_counts[table_id]
        return [e for e in self._inherited_entries if e.table_id == table_id and e.write_index >= write_count]

    def is_write_logged(self, table: Table, is_assignment: bool) -> bool:
        """A swap starts with the write that follows a copy, and may continue with arithmetic."""
        table_id = table._native.get_id()
        follows_copy = self._copy_indices.get(table_id) == self._write_counts[table_id] - 1
        is_continued = table_id in self._logged_table_ids and not is_assignment
        return self._is_writer and self._position is not None and (follows_copy or is_continued)

    def send_write(
        self, table: Table, ids: NDArray[np.int64], old_rows: Rows, rows: Rows, send: Callable[..., None]
    ) -> None:
        """Calls `send`, if possible with the part of the push that logs the change of `old_rows` to `rows`."""
        assert self._position is not None
        if not (is_changed := rows != old_rows).any():
            return send()
        try:
            if self._table is None:
                self._table = self._client.create_table(self._table_name, DIM, timeout=_CATALOG_TIMEOUT_S)
        except TimeoutError as error:
            return _send_unlogged_write(table, send, error)
        table_id, checksum = table._native.get_id(), _compute_checksum(rows[is_changed])
        content = _ENTRY_HEADER.pack(table_id, self._write_counts[table_id] - 1, checksum, table.dim, len(ids))
        content += ids.tobytes() + np.where(is_changed, old_rows, np.float32("nan")).tobytes()
        if self._position != self._stored_position:
            self._row_count, self._inherited_entries = 0, []
        native_table, entry_ids, entry_rows, kind = make_region_assignment(
            self._table, _ENTRY_REGION, content, self._row_count
        )
        row_count = self._row_count + len(entry_ids)
        _, header_ids, header_rows, _ = self._make_header_assignment(self._position, row_count)
        self._max_row_count = max(self._max_row_count, row_count)
        self._is_outside_loop |= self._client._get_push_window() is None
        self._logged_table_ids.add(table_id)
        self._set_stored_position(self._position)
        try:
            send(
                (native_table, np.concatenate([header_ids, entry_ids]), np.concatenate([header_rows, entry_rows]), kind)
            )
        except (ResourceExhaustedError, NotFoundError) as error:
            if isinstance(error, NotFoundError):
                self._table, self._row_count = None, 0
            return _send_unlogged_write(table, send, error)
        self._row_count = row_count  # After any other error, the next entry replaces this one.
        return None

    def _set_stored_position(self, position: Position | None) -> None:
        self._stored_position = position
        if position is None:
            self._client._remove_deferred_write(self)
        else:
            self._client._defer_write(self, lambda: None)  # A successful exit without close() then discards them too.

    def _make_header_assignment(self, position: Position, row_count: int) -> "_native.Push":
        assert self._table is not None
        return make_region_assignment(self._table, _HEADER_REGION, _HEADER.pack(*position, row_count))


def find_swap_log(client: Client) -> SwapLog | None:
    """Returns the log of the job whose restart would repeat the running code."""
    if not client._swap_logs:
        return None
    if (window := client._get_push_window()) is not None:
        return client._swap_logs.get(window.job_name)
    return next(reversed(client._swap_logs.values()))


def count_copy(table: Table) -> None:
    if (log := find_swap_log(table.client)) is not None:
        log.count_copy(table)


def count_write(table: Table) -> None:
    if (log := find_swap_log(table.client)) is not None:
        log.count_write(table)


def has_replaced_rows(table: Table) -> bool:
    return (log := find_swap_log(table.client)) is not None and bool(log.list_later_entries(table))


def insert_replaced_rows(table: Table, ids: NDArray[np.int64], rows: Rows) -> None:
    """Gives `rows`, which have distinct `ids`, the values that an earlier process had at this point of the program."""
    log = find_swap_log(table.client)
    for entry in reversed([] if log is None else log.list_later_entries(table)):
        _, indices, entry_indices = np.intersect1d(ids, entry.ids, assume_unique=True, return_indices=True)
        old_rows = entry.old_rows[entry_indices]
        rows[indices] = np.where(np.isnan(old_rows), rows[indices], old_rows)


def _send_unlogged_write(table: Table, send: Callable[[], None], error: Exception) -> None:
    send()
    logging.getLogger("chainps").warning("a restart cannot read the replaced values of %r: %s", table.name, error)


def _decode_entries(content: bytes) -> list[_Entry]:
    entries, offset = [], 0
    while offset < len(content):
        table_id, write_index, checksum, dim, row_count = _ENTRY_HEADER.unpack_from(content, offset)
        ids = np.frombuffer(content, np.int64, row_count, offset + _ENTRY_HEADER.size)
        values = np.frombuffer(content, np.float32, row_count * dim, offset + _ENTRY_HEADER.size + ids.nbytes)
        entries.append(_Entry(table_id, write_index, checksum, ids, values.reshape(row_count, dim)))
        offset += -(-(_ENTRY_HEADER.size + ids.nbytes + values.nbytes) // ROW_BYTES) * ROW_BYTES
    return entries


def _select_current_entries(entries: list[_Entry], session: Client) -> list[_Entry]:
    """Omits those whose elements have changed since, as by their restoration or by another worker's training."""
    is_current = [False] * len(entries)
    for table in session.list_tables():
        if not (entry_indices := [i for i, entry in enumerate(entries) if entry.table_id == table._native.get_id()]):
            continue
        ids = np.unique(np.concatenate([entries[index].ids for index in entry_indices]))
        rows = pull_rows(table, ids)
        for index in reversed(entry_indices):
            entry = entries[index]
            indices, is_changed = np.searchsorted(ids, entry.ids), ~np.isnan(entry.old_rows)
            if _compute_checksum(rows[indices][is_changed]) == entry.checksum:
                is_current[index] = True
                rows[indices] = np.where(is_changed, entry.old_rows, rows[indices])
    return [entry for entry, is_selected in zip(entries, is_current, strict=True) if is_selected]


def _compute_checksum(values: Rows) -> int:
    return zlib.crc32((values + 0).data)  # The sum turns -0.0 into 0.0.

"""Stores the values that a job's latest writes have replaced, so that a restart can undo the writes and repeat them.

A program may hold the only copy of those values, as while it evaluates a moving average. After a crash it would take
that copy again from the rows that it has overwritten, and then restore the wrong values.
"""

import collections
import contextlib
import logging
import struct
import zlib
from collections.abc import Callable, Collection
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainps import _native
from chainps._arguments import convert_timeout
from chainps._push_window import STEPS_PER_PUSH, PushWindow
from chainps.client import Client, join_assignments
from chainps.errors import NotFoundError, ResourceExhaustedError, SupersededError
from chainps.table import Rows, Table
from chainps.torch.job_store import (
    ROW_BYTES,
    STEP_BYTES,
    UNDO_ENTRY_REGION,
    UNDO_HEADER_REGION,
    JobStore,
    make_progress_assignment,
    make_region_assignment,
)
from chainps.torch.saved_checksums import forget_saved_rows
from chainps.torch.sessions import pull_rows

# The job step of the first entry, or 0 without entries, and the number of the table's rows that the entries fill.
_HEADER = struct.Struct(f"<{STEP_BYTES}sQ")
# The entry's job step minus that of the first, the table's id and dim, the number of rows, and the checksum. The ids
# and the old rows follow, and the next entry starts in a new row of the job's table.
_ENTRY_HEADER = struct.Struct("<5Q")


class _Entry(NamedTuple):
    first_row: int  # Its position in the log.
    job_step: int
    table_id: int
    ids: NDArray[np.int64]
    old_rows: Rows  # NaN marks an element that the write has not changed.
    checksum: int  # Of the new values of the other elements.


class UndoLog:
    """The log of rank 0, for one batch or for the code that follows the loop.

    Invariant: the stored log is empty, or has every write of that code, and no push lies between them. Undoing only
    the last writes could bring back values that were swapped in. Each entry is stored in one push with its write.
    """

    def __init__(self, table: Table, has_other_ranks: bool) -> None:
        self._table = table  # The job's, for the client that trains.
        self._has_other_ranks = has_other_ranks
        self._is_recording = False
        self._is_stored = False  # Whether the servers may have entries.
        self._is_outside_loop = False  # Whether an entry comes from code outside the loop.
        self._first_job_step = self._row_count = 0
        self._position: PushWindow | int = 0
        self._table_names: Collection[str] = ()

    def start_recording(self, position: PushWindow | int, table_names: Collection[str]) -> None:
        """Makes the earlier writes final.

        Args:
            position: The window of a batch, which also covers the code after a `break`, or the end step of the
                schedule of a complete epoch.
            table_names: The job's.
        """
        self.stop_recording()
        self._is_recording, self._is_outside_loop, self._row_count = True, False, 0
        self._position, self._table_names = position, table_names

    def stop_recording(self) -> None:
        """Makes the recorded writes final."""
        self._is_recording = False
        if self._is_stored:
            client = self._table.client
            # The log may be deleted, or belong to a successor. A header that needs memory has never been stored.
            with contextlib.suppress(NotFoundError, SupersededError, ResourceExhaustedError):
                client._assign_without_step([self._make_header_assignment(0, 0)])
            self._is_stored = False
            client._remove_deferred_write(self)

    def admit_write(self, table: Table) -> bool:
        """Returns whether to pass the next write to `send_write`. Ends a log that would lack the write."""
        if table.client._get_push_window() is None and table.name not in self._table_names:
            return False  # A restart takes that write for an initialization, and so would not repeat it.
        if self._row_count == 0:
            self._first_job_step = self._get_next_job_step()
        if (
            not self._is_recording
            or self._get_next_job_step() // STEPS_PER_PUSH != self._first_job_step // STEPS_PER_PUSH
        ):
            self.stop_recording()
        return self._is_recording

    def hand_over(self) -> None:
        """Call it when the same client resumes the job again. That repeats a batch, but maybe not what follows it."""
        if self._is_outside_loop:
            self.stop_recording()
        self._is_recording = self._is_stored = False
        self._table.client._remove_deferred_write(self)

    def begin_load(self) -> None:
        """Each rank writes the differences that it finds, so with several ranks the log would lack some."""
        if self._has_other_ranks:
            self.stop_recording()

    def send_write(
        self,
        table: Table,
        ids: NDArray[np.int64],
        old_rows: Rows,
        rows: Rows,
        send: Callable[["_native.Push | None"], None],
    ) -> None:
        """Calls `send` with the part of the push that logs the change of `old_rows` to `rows`, if there is one."""
        if not (is_changed := rows != old_rows).any():
            return send(None)
        fields = (self._get_next_job_step() - self._first_job_step, table._native.get_id(), table.dim, len(ids))
        entry_header = _ENTRY_HEADER.pack(*fields, _compute_checksum(rows[is_changed]))
        content = entry_header + ids.tobytes() + np.where(is_changed, old_rows, np.float32("nan")).tobytes()
        assignment = make_region_assignment(self._table, UNDO_ENTRY_REGION, content, self._row_count)
        self._row_count += len(assignment[1])
        self._is_outside_loop |= table.client._get_push_window() is None
        if not self._is_stored:
            self._is_stored = True
            table.client._defer_write(self, lambda: None)  # A successful exit without close() then ends the log too.
        self._is_recording = False  # After an error it is unknown whether the servers have this entry.
        try:
            send(join_assignments(assignment, self._make_header_assignment(self._first_job_step, self._row_count)))
            self._is_recording = True
        except (ResourceExhaustedError, NotFoundError) as error:  # The program may have deleted the job.
            self.stop_recording()
            send(None)
            if isinstance(error, ResourceExhaustedError):
                logging.getLogger("chainps").warning("a restart cannot undo the write to %r: %s", table.name, error)
        return None

    def undo_writes(self, store: JobStore, base_step: int, rank_count: int) -> int | None:
        """Undoes the stored writes, unless a rank has pushed since, or any worker has changed the same elements.

        Returns the job step of rank 0 after that, or None if no row has changed.

        Args:
            base_step: That of the job's last schedule. A save has made the writes of earlier schedules final.
        """
        job_steps, load_steps = store.read_last_steps(rank_count)
        step_bytes, row_count = _HEADER.unpack(store.read_region(UNDO_HEADER_REGION, _HEADER.size))
        first_job_step, client = int.from_bytes(step_bytes, "little"), self._table.client
        if first_job_step <= max(base_step, max(job_steps) // STEPS_PER_PUSH * STEPS_PER_PUSH):
            return None
        entries = _decode_entries(store.read_region(UNDO_ENTRY_REGION, row_count * ROW_BYTES), first_job_step)
        tables = {table._native.get_id(): table for table in store.table.client.list_tables()}
        if not _has_written_values(entries, tables):
            client._assign_without_step([self._make_header_assignment(0, 0)])
            return None
        job_step = job_steps[0]
        # Each push also removes its entry and returns its job step, so the next restart completes an interrupted undo.
        for entry in reversed(entries):
            table, job_step = tables[entry.table_id], min(job_step, entry.job_step - 1)
            header = self._make_header_assignment(first_job_step if entry.first_row else 0, entry.first_row)
            progress = make_progress_assignment(self._table, 0, job_step, load_steps[0])
            client._assign_without_step([_make_inverse_write(entry, table), join_assignments(header, progress)])
            client._native.flush(convert_timeout(None))
            forget_saved_rows(Table(client, table._native))
        return job_step

    def _get_next_job_step(self) -> int:
        position = self._position
        return position if isinstance(position, int) else position.base_step + position.offset + 1

    def _make_header_assignment(self, first_job_step: int, row_count: int) -> "_native.Push":
        content = _HEADER.pack(first_job_step.to_bytes(STEP_BYTES, "little"), row_count)
        return make_region_assignment(self._table, UNDO_HEADER_REGION, content)


def find_undo_log(client: Client) -> UndoLog | None:
    """Returns the log of the job whose restart would repeat the running code, if this is its rank 0."""
    window = client._get_push_window()
    job_name = next(reversed(client._complete_jobs), None) if window is None else window.job_name
    return None if job_name is None else client._undo_logs.get(job_name)


def _decode_entries(content: bytes, first_job_step: int) -> list[_Entry]:
    entries, first_row = [], 0
    while (offset := first_row * ROW_BYTES) < len(content):
        step_offset, table_id, dim, row_count, checksum = _ENTRY_HEADER.unpack_from(content, offset)
        ids = np.frombuffer(content, np.int64, row_count, offset + _ENTRY_HEADER.size)
        values = np.frombuffer(content, np.float32, row_count * dim, offset + _ENTRY_HEADER.size + ids.nbytes)
        old_rows = values.reshape(row_count, dim)
        entries.append(_Entry(first_row, first_job_step + step_offset, table_id, ids, old_rows, checksum))
        first_row += -(-(_ENTRY_HEADER.size + ids.nbytes + old_rows.nbytes) // ROW_BYTES)
    return entries


def _has_written_values(entries: list[_Entry], tables: dict[int, Table]) -> bool:
    """Undoes the entries in a local copy, and tests whether each finds the values that its write has left."""
    entries_by_table_id = collections.defaultdict(list)
    for entry in entries:
        entries_by_table_id[entry.table_id].append(entry)
    for table_id, table_entries in entries_by_table_id.items():
        if table_id not in tables:
            return False
        ids = np.unique(np.concatenate([entry.ids for entry in table_entries]))
        rows = pull_rows(tables[table_id], ids)
        for entry in reversed(table_entries):
            indices, is_changed = np.searchsorted(ids, entry.ids), ~np.isnan(entry.old_rows)
            if _compute_checksum(rows[indices][is_changed]) != entry.checksum:
                return False
            rows[indices] = np.where(is_changed, entry.old_rows, rows[indices])
    return True


def _make_inverse_write(entry: _Entry, table: Table) -> "_native.Push":
    """Adds the difference wherever that is exact, which keeps a simultaneous push."""
    rows = table.pull(entry.ids)
    old_rows = np.where(np.isnan(entry.old_rows), rows, entry.old_rows)
    with np.errstate(all="ignore"):
        differences = old_rows - rows
        is_exact = rows + differences == old_rows
    coefficients = np.concatenate([is_exact.astype(np.float32), np.where(is_exact, differences, old_rows)], axis=1)
    return table._native, entry.ids.view(np.uint64).copy(), coefficients, _native.WriteKind.TRANSFORM


def _compute_checksum(values: Rows) -> int:
    return zlib.crc32((values + 0).data)  # The sum turns -0.0 into 0.0.

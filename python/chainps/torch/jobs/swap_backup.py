"""Keeps the trained values on the servers while a batch swaps others into its model. See journal/swap-backup.md."""

import contextlib
import dataclasses
import io
import json
import logging
import struct
import sys
from collections.abc import Iterator

import numpy as np

from chainps._push_window import STEPS_PER_PUSH, AppliedOffsets, PushWindow
from chainps.client import Client, _is_success
from chainps.errors import ClosedError, ResourceExhaustedError, TimeoutError
from chainps.snapshot import JOB_PREFIX
from chainps.table import Table
from chainps.torch.jobs.record import JobRecord
from chainps.torch.jobs.store import JobStore
from chainps.torch.server_tables.reads import compute_initial_rows, get_exact_table, pull_rows, split_requests
from chainps.torch.server_tables.trainers import list_pushes
from chainps.torch.server_tables.writes import overwrite_rows
from chainps.torch.state_dicts.loads import Load

# The backup is a table like a job's. Region 1 has the size of the header, which follows it in the same push. Each later
# region has the ids and values of some rows.
_HEADER_REGION = 1
_HEADER_SIZE = struct.Struct("<Q")
_MANAGER_TIMEOUT_S = 2.0  # Training must continue without a manager.

_logger = logging.getLogger("chainps")


@dataclasses.dataclass
class _Header:
    batch: list[object]  # The epoch, shard and index.
    offset: int  # Of the batch's last push or write before the swap.
    # By table name: its id, the result of `_list_last_steps`, and the region and size of each part of its rows.
    tables: dict[str, tuple[int, dict[str, int], list[tuple[int, int]]]] = dataclasses.field(default_factory=dict)
    is_closed: bool = False  # Whether the program has left the batch, and closed its client without an exception.


class SwapBackup:
    """The values that a batch of a job with one rank has copied and then overwritten, and may be going to restore.

    Invariant: a table is backed up before each write from `offset` on, so a restart can undo all of those. It does so
    only if no push has followed, and then makes them again, which is also right if the overwrite was permanent.
    """

    def __init__(self, client: Client, store: JobStore) -> None:
        self._client, self._session, self._dim = client, store.table.client, store.table.dim
        self._name = f"{JOB_PREFIX}.swap/{store.table._native.get_id()}"
        self._header: _Header | None = None
        self._store: JobStore | None = None
        self._is_sync_due = False
        self._closed_header: _Header | None = None  # Its values are restored only if the program continues its epoch.
        self._batch: list[object] = []
        self._window: PushWindow | None = None
        self._copy_indices: dict[str, int] = {}  # By table name: the number of the batch's pushes before the copy.

    def restore_rows(self, record: JobRecord) -> None:
        """Call it in `resume`, once the earlier process can no longer write."""
        tables = {table.name: table for table in self._client.list_tables()}
        if self._name not in tables:
            return
        store = self._store = JobStore(Table(self._session, tables[self._name]._native))
        (size,) = _HEADER_SIZE.unpack(store._read_region(_HEADER_REGION, _HEADER_SIZE.size))
        content = store._read_region(_HEADER_REGION, _HEADER_SIZE.size + size)[_HEADER_SIZE.size :]
        header = _Header(**json.loads(content)) if content else None
        if header is None or header.batch[0] != record.epoch or not record.has_remaining_batches():
            self.drop_backup()
        elif header.is_closed:
            self._closed_header = header
        else:
            self._restore_values(header)

    def _restore_values(self, header: _Header | None) -> None:
        tables, self._closed_header = {table.name: table for table in self._client.list_tables()}, None
        if header is None or not all(self._can_restore(header, tables, name) for name in header.tables):
            self.drop_backup()
            return
        _logger.warning("restoring the values of %s from before an interrupted overwrite", sorted(header.tables))
        for changes in self._iterate_changes(header, tables):
            overwrite_rows(changes.table, changes.ids, changes.rows)
        self._header, self._is_sync_due = header, True
        self._client._native.sync(None)

    def _iterate_changes(self, header: _Header, tables: dict[str, Table]) -> Iterator[Load]:
        """Yields the rows of the backup that differ from the current ones."""
        assert self._store is not None
        for name, (_, _, parts) in header.tables.items():
            table = tables[name]
            new_ids = get_exact_table(table).list_ids().view(np.int64)
            for region, size in parts:
                arrays = np.load(io.BytesIO(self._store._read_region(region, size)))
                yield Load(table, arrays["ids"], arrays["rows"]).select_changes()
                new_ids = np.setdiff1d(new_ids, arrays["ids"])
            yield Load(table, new_ids, compute_initial_rows(table, new_ids)).select_changes()

    def _can_restore(self, header: _Header, tables: dict[str, Table], name: str) -> bool:
        table_id, old_steps, _ = header.tables[name]
        if name not in tables or tables[name]._native.get_id() != table_id:
            return False
        return all(step <= old_steps.get(key, 0) for key, step in self._list_last_steps(tables[name]).items())

    def begin_batch(self, batch: list[object], window: PushWindow) -> None:
        """Makes `window` send the writes that `restore_rows` has undone."""
        self._batch, self._window, self._copy_indices = batch, window, {}
        if (header := self._closed_header) is not None:
            self._restore_values(header if header.batch[0] == batch[0] else None)
        if self._is_sync_due:  # Each Dense pulls its values again. In `resume`, this would end the modules' setups.
            self._client.sync()
            self._is_sync_due = False
        if self._header is not None and self._header.batch == batch:
            offset, (default, by_table, failures) = self._header.offset, window.applied_offsets
            by_table = {name: min(table_offset, offset) for name, table_offset in by_table.items()}
            offsets = AppliedOffsets(min(default, offset), by_table, failures)
            window.applied_offsets = window.first_rank_offsets = offsets

    def end_batch(self) -> None:
        if self._header is not None and self._header.batch == self._batch:
            self.drop_backup()

    def record_copy(self, table: Table) -> None:
        if self._window is not None:
            self._copy_indices[table.name] = self._window.offset // STEPS_PER_PUSH

    def prepare_write(self, table: Table, *, is_replacement: bool) -> None:
        """Begins a backup if this replaces values that were copied since the last push, and adds `table` to it."""
        window, header = self._window, self._header
        if window is None or window is not self._client._get_push_window() or window.is_next_write_skipped(table.name):
            return
        push_count = window.offset // STEPS_PER_PUSH
        if header is None or (header.batch, header.offset // STEPS_PER_PUSH) != (self._batch, push_count):
            if not is_replacement or self._copy_indices.get(table.name) != push_count:
                return
            self.drop_backup()
            header = _Header(self._batch, window.offset)
        if self._close_backup not in self._client._close_handlers:
            self._client._close_handlers.append(self._close_backup)
        if table.name not in header.tables:
            try:
                self._add_table(header, table)
            except (ResourceExhaustedError, TimeoutError) as error:
                _logger.warning("overwriting %r without a backup of its trained values: %s", table.name, error)
                self.drop_backup()

    def drop_backup(self) -> None:
        """The overwrites since its beginning then survive a crash."""
        if self._store is not None:
            self._write_header(self._store, None)
            with contextlib.suppress(TimeoutError):  # The next backup or `resume` finds the table.
                self._session.drop_table(self._name, timeout=_MANAGER_TIMEOUT_S)
        self._store = self._header = self._closed_header = None
        self._copy_indices.clear()

    def _close_backup(self) -> None:
        """The backup stays, because a caught error during a swap looks like `break` after a permanent overwrite."""
        if (header := self._header) is None or self._store is None or not _is_success(sys.exception()):
            return
        with contextlib.suppress(ClosedError, TimeoutError):  # A later `resume` has taken over, or no manager answers.
            tables = {table.name: table for table in self._client.list_tables(timeout=_MANAGER_TIMEOUT_S)}
            can_restore = all(self._can_restore(header, tables, name) for name in header.tables)
            # An exit can interrupt the swap while the values equal the backup, but before its last position is stored.
            is_exit = sys.exception() is not None
            if can_restore and (is_exit or any(len(changes.ids) for changes in self._iterate_changes(header, tables))):
                self._write_header(self._store, dataclasses.replace(header, is_closed=True))
            else:
                self.drop_backup()

    def _add_table(self, header: _Header, table: Table) -> None:
        if self._store is None:
            self._store = JobStore(self._session.create_table(self._name, self._dim, timeout=_MANAGER_TIMEOUT_S))
        self._client._native.sync(None)
        steps, exact_table, parts = self._list_last_steps(table), get_exact_table(table), []
        ids = exact_table.list_ids().view(np.int64)
        first_region = _HEADER_REGION + 1 + sum(len(entry[2]) for entry in header.tables.values())
        for region, part in enumerate(split_requests(len(ids), table.dim), first_region):
            np.savez(file := io.BytesIO(), ids=ids[part], rows=pull_rows(exact_table, ids[part]))
            self._store._write_region(region, file.getvalue())
            parts.append((region, file.tell()))
        entry = table._native.get_id(), steps, parts
        header = dataclasses.replace(header, tables=header.tables | {table.name: entry})
        self._write_header(self._store, header)
        self._header = header

    def _write_header(self, store: JobStore, header: _Header | None) -> None:
        content = b"" if header is None else json.dumps(vars(header)).encode()
        store._write_region(_HEADER_REGION, _HEADER_SIZE.pack(len(content)) + content)
        self._session.sync()  # A checkpoint that has a later write then also has this one.

    def _list_last_steps(self, table: Table) -> dict[str, int]:
        """Covers the pushes that rule out a restore: the job's gradients for any table, and all others to `table`."""
        client, own_workers = self._client, self._client._own_workers
        steps = {key: step for key, step in list_pushes(client, table._native).items() if key[0] not in own_workers}
        steps |= {key: step for key, step in list_pushes(client, None).items() if key[0] in own_workers and key[1]}
        return {f"{worker} {is_gradient}": step for (worker, is_gradient), step in steps.items()}

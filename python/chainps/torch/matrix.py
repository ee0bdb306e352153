"""Reads and writes the rows of an embedding's table as one matrix."""

import contextlib
import functools
import weakref
import zlib
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import distributed

from chainps._arguments import convert_timeout
from chainps.client import FIRST_AUXILIARY_STEP, Client
from chainps.errors import ConflictError, NotFoundError, UnsupportedOperationError
from chainps.table import Rows, Table
from chainps.torch.job_store import list_training_jobs
from chainps.torch.load_policy import (
    WorkerSteps,
    authorize_overwrite,
    await_rank_pushes,
    check_load_ahead,
    check_no_other_trainers,
    check_whole_load,
    find_loading_steps,
    has_other_ranks,
    has_trainers,
    is_checked_load_of_untrained_table,
    is_keeping_rows,
    read_cluster_steps,
    select_steps_of_values,
)
from chainps.torch.parameter import Phase, excuse_ambiguous_write, make_ambiguous_write_error
from chainps.torch.saved_checksums import forget_saved_rows
from chainps.torch.sessions import (
    get_auxiliary_client,
    initialize_once,
    pull_rows,
    rebind_table,
    split_requests,
)
from chainps.torch.virtual_tensor import MAX_MATERIALIZED_ELEMENT_COUNT
from chainps.torch.writes import EditKind, edit_rows, is_next_write_skipped, load_once, overwrite_rows

_CHECKSUM_MODULUS = 1 << 32
_MAX_TENSOR_ELEMENT_COUNT = 1 << 59  # PyTorch counts a tensor's bytes in 63 bits.


class TableMatrix:
    """Gives writes the meaning that `Phase` describes.

    Initial writes go to a local draft, which is published before this client next uses the table, flushes or ends.
    Another worker therefore never starts from the result of half an initialization. A row is untrained if the servers
    do not store it, or if they store nothing but this module's initialization.
    """

    def __init__(self, table: Table, row_count: int | None) -> None:
        self.table = table
        self.row_count = row_count
        self.is_bounded = row_count is not None and row_count * table.dim <= _MAX_TENSOR_ELEMENT_COUNT
        self.shape = (row_count if row_count and self.is_bounded else 1, table.dim)
        self.phase = Phase.INITIALIZING
        self.write_count = 0
        self.writer_group: distributed.ProcessGroup | None = None  # The ranks that all make the same writes.
        self.views: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()  # Tensors, by id().
        self.saved_entry: tuple[str, weakref.ref[torch.Tensor]] | None = None  # The last of a state, and its key.
        self._padding_id: int | None = None
        self._published_rows: Rows | None = None  # None stands for the table's initializer, with a zero padding row.
        self._published_ids = np.empty(0, np.int64)  # The rows that this module's initialization stores.
        self._added_ids = np.empty(0, np.int64)  # Those of them that this module has assigned.
        self._has_read_servers = False  # If so, a draft may hold trained rows that the program has written back.
        self._draft: Rows | None = None
        self._has_job_copy = False  # Whether `copy_` has written to all rows of the draft after `resume`.
        self.loaded_copy: tuple[WorkerSteps, Rows] | None = None  # Valid until a save or any worker's step.

    def initialize_rows(self, weight: torch.Tensor) -> None:
        """Gives the values of `weight` to the rows that the servers do not store."""
        rows = self._published_rows = weight.to(torch.float32, copy=True).numpy(force=True)
        ids = self._published_ids = np.arange(len(rows))
        self._assign_once(lambda table: ids[~_test_stored(table, ids)], rows.__getitem__)

    def initialize_padding(self, padding_id: int) -> None:
        """Stores zeros in the row, unless something else has replaced its initial value."""
        self._padding_id = padding_id
        ids = np.array([padding_id])
        initial_row = compute_initial_rows(self.table, ids)
        if initial_row.any():
            self._published_ids = ids
            self._assign_once(
                lambda table: ids[(table.pull(ids) == initial_row).all(1)], lambda _: np.zeros_like(initial_row)
            )

    def reset_rows(self) -> None:
        """Returns to the table's initializer."""
        if self.phase != Phase.TRAINING and (self._published_rows is not None or self._draft is not None):
            with self.edit_rows(range(self.shape[0]), EditKind.ASSIGNMENT, "copy_") as rows:
                rows[:] = self._compute_default_rows(np.arange(len(rows)))
        elif self.table.client._get_push_window() is None and is_next_write_skipped(self.table):
            return
        elif self.phase != Phase.INITIALIZING:
            load_once(self.table, self._reset_stored_rows)

    def _reset_stored_rows(self) -> None:
        table = self.get_exact_table()
        ids = table.list_ids().view(np.int64)
        if self.phase == Phase.READING and (ids != self._padding_id).any():
            if excuse_ambiguous_write(self.table):
                return
            raise make_ambiguous_write_error(table.name)
        for part in split_requests(len(ids), table.dim):
            self.overwrite_rows(ids[part], self._compute_default_rows(ids[part]))

    def can_materialize(self, row_count: int) -> bool:
        """Returns whether `row_count` rows can be addressed by index and copied into this process."""
        return self.is_bounded and row_count * self.table.dim <= MAX_MATERIALIZED_ELEMENT_COUNT

    def check_size(self, row_count: int) -> None:
        if not self.can_materialize(row_count):
            raise UnsupportedOperationError(
                f"the weight of {self.table.name!r}, with num_embeddings={self.row_count}, is too large for this "
                "operation; pass initializer=chainps.Normal(...) or chainps.Uniform(...) instead of calling nn.init, "
                "penalize the module's output instead of its weight, and use table.pull(ids) and table.assign(ids, ...)"
            )

    def read_rows(self, ids: range) -> Rows:
        self.check_size(len(ids))
        if self._draft is not None:
            with self.table.client._deferred_write_lock:  # Another thread may be publishing it.
                if self._draft is not None:
                    return self._read_draft(self._draft, ids)
        await_rank_pushes(self.table.client)
        table = self.get_exact_table()
        self._has_read_servers = True
        if (loaded_rows := self._get_loaded_rows()) is not None:
            return loaded_rows[ids.start : ids.stop].copy()
        return pull_rows(table, np.arange(ids.start, ids.stop))

    def _read_draft(self, draft: Rows, ids: range) -> Rows:
        """Returns the rows that publishing `draft` would give. Doing that would expose half an initialization."""
        rows, table = draft[ids.start : ids.stop].copy(), self._auxiliary_table
        await_rank_pushes(self.table.client)
        self.table.client._native.flush(convert_timeout(None))
        if not self._is_untrained(table, stored_ids := self._list_stored_ids(table)):
            kept_ids = self._omit_added_rows(table, stored_ids)
            kept_ids = kept_ids[(kept_ids >= ids.start) & (kept_ids < ids.stop)]
            rows[kept_ids - ids.start] = pull_rows(table, kept_ids)
            self._has_read_servers = True
        return rows

    @contextlib.contextmanager
    def edit_rows(self, ids: range, kind: EditKind, operator_name: str) -> Iterator[Rows]:
        """Yields rows to modify in place."""
        if (saved_steps := find_loading_steps()) is not None:  # A layer that shares the weight loads its entry.
            check_whole_load()
            self.table.client._run_deferred_write(self.table.name)
            yield (rows := self.read_rows(ids))
            if not is_keeping_rows():
                self.load_rows(np.arange(ids.start, ids.stop), rows, select_steps_of_values(saved_steps, rows))
            return
        if self._draft is None:
            self.table.client._run_deferred_write(self.table.name)  # Of another module, or of a state dictionary.
        self.write_count += 1
        if self.phase == Phase.TRAINING:
            old_rows = self.read_rows(ids)
            yield (rows := old_rows.copy())
            loaded_rows = self._get_loaded_rows()
            kind = kind if loaded_rows is None else EditKind.ASSIGNMENT
            edit_rows(self.table, np.arange(ids.start, ids.stop), old_rows, rows, kind, operator_name)
            if loaded_rows is not None:
                loaded_rows[ids.start : ids.stop] = rows
            return
        self.check_size(self.shape[0])
        if self._published_rows is None:
            if self.phase == Phase.INITIALIZING and kind is not EditKind.ASSIGNMENT:
                initialize_once(self.table.client, self.table.name, lambda: True, self._admit_relative_initialization)
            self._published_rows = self._compute_default_rows(np.arange(self.shape[0]))
        if self._draft is None:
            all_ids = np.arange(self.shape[0])
            is_ambiguous = (
                self.phase == Phase.READING and not self._test_untrained(self.get_exact_table(), all_ids).all()
            )
            if is_ambiguous and not excuse_ambiguous_write(self.table):
                raise make_ambiguous_write_error(self.table.name)
            get_auxiliary_client(self.table.client)  # Opening it in a flush would ignore that call's timeout.
            self._draft = self._published_rows.copy()
            self.table.client._defer_write(self.table.name, self._publish_draft, self)
        yield self._draft[ids.start : ids.stop]
        if operator_name == "copy_" and len(ids) == self.shape[0] and self.table.client._resumed_jobs:
            self._has_job_copy = not self._has_read_servers  # The source may derive from an earlier start's result.

    def _admit_relative_initialization(self, session: Client) -> None:
        """Refuses a first write such as `mul_` to a table that was trained without any module's initialization.

        The program cannot be repeating its initialization then, so it means to edit the trained values. A resumed job
        is exempt until its position, because it runs the writes between its epochs again.
        """
        if session.last_step > 0:
            return
        if self._auxiliary_table.count_rows() > 0 and has_trainers(self.table):
            if excuse_ambiguous_write(self.table):
                return
            raise ConflictError(
                f"{self.table.name!r} is trained, and before the first forward pass an in-place operation is an "
                "initialization, which would have no effect; edit the rows with Table.assign(), or with "
                "load_state_dict() in overwrite_server_rows(), or initialize them with nn.init or initializer="
            )
        session.push({})  # Its step admits the restarts, even if the initialization changes no row.

    def enter_phase(self, phase: Phase) -> None:
        if phase > self.phase:
            self.table.client._run_deferred_write(self.table.name)
            self.phase = phase
            if phase == Phase.TRAINING:
                self._published_rows = None

    def load_rows(self, ids: NDArray[np.int64], rows: Rows, saved_steps: WorkerSteps) -> None:
        load_once(self.table, lambda: self._write_differences(ids, rows, saved_steps))

    def is_unchanged_entry(self, entry: object) -> bool:
        """Returns whether `entry` is the current matrix from this module's `state_dict()`, as in a partial load."""
        if not isinstance(entry, torch.Tensor) or self.saved_entry is None or self.saved_entry[1]() is not entry:
            return False
        rows = entry.float().numpy(force=True)
        return entry._version == 0 and not self._compare_rows(np.arange(len(rows)), rows)[0].any()

    def check_load(self, ids: NDArray[np.int64], rows: Rows, saved_steps: WorkerSteps) -> None:
        check_load_ahead(self.table, saved_steps, lambda: self._compare_rows(ids, rows)[1])

    def _compare_rows(self, ids: NDArray[np.int64], rows: Rows) -> tuple[NDArray[np.bool_], bool]:
        """Returns which of `rows` differ from the table's, and whether the servers store any of those."""
        table, is_changed = self.get_exact_table(), np.empty(len(ids), bool)
        is_stored = _test_stored(table, ids)
        for part in split_requests(len(ids), table.dim):
            is_changed[part] = (table.pull(ids[part]) != rows[part]).any(1)
        return is_changed, bool(is_stored[is_changed].any())

    def _write_differences(self, ids: NDArray[np.int64], rows: Rows, saved_steps: WorkerSteps) -> None:
        """Writes only the differences, so that an untrained row still takes no memory on the servers."""
        is_first_load = is_checked_load_of_untrained_table(self.table)
        is_changed, changes_stored_rows = self._compare_rows(ids, rows)
        if changes_stored_rows:
            authorize_overwrite(self.table, saved_steps)
        self.enter_phase(Phase.TRAINING)
        self.overwrite_rows(ids[is_changed], rows[is_changed])
        if is_first_load and is_changed.any():
            check_no_other_trainers(self.table)
        # Ranks may edit the loaded rows before DistributedDataParallel tells which of them writes. Until training, each
        # therefore edits its own copy, as with torch.nn. Equal edits then assign equal values, and so count once.
        if has_other_ranks() and self.is_bounded and np.array_equal(ids, np.arange(min(len(ids) + 1, self.shape[0]))):
            self.loaded_copy = (read_cluster_steps(self.table.client), rows.copy())

    def check_loaded_copy(self, ids: NDArray[np.int64], rows: Rows) -> None:
        """Discards the copy if a lookup has returned other `rows`, so that later reads are no older."""
        if self.loaded_copy is not None and not np.array_equal(self.loaded_copy[1][ids], rows):
            self.loaded_copy = None

    def _get_loaded_rows(self) -> Rows | None:
        if self.loaded_copy is not None:
            steps, rows = self.loaded_copy
            if self.writer_group is None and steps == read_cluster_steps(self.table.client):
                return rows
        self.loaded_copy = None
        return None

    def _publish_draft(self) -> None:
        assert self._draft is not None
        if self._has_job_copy:
            with contextlib.suppress(NotFoundError):
                initialize_once(self.table.client, self.table.name, self._has_unknown_rows, self._adopt_initialization)
            self._has_job_copy = False
        ids = np.flatnonzero((self._draft != self._published_rows).any(1))
        assigned_ids = ids[:0]
        with contextlib.suppress(NotFoundError):  # The initialization of a dropped table is void.
            assigned_ids = self._assign_once(
                lambda table: ids[self._test_untrained(table, ids)], self._draft.__getitem__
            )
        own_ids = assigned_ids if self._has_read_servers else ids
        self._published_ids = np.union1d(np.setdiff1d(self._published_ids, ids), own_ids)
        self._published_rows, self._draft = self._draft, None
        self.table.client._remove_deferred_write(self.table.name, self)

    def _has_unknown_rows(self) -> bool:
        """Returns whether neither this module's initialization nor a saved job explains the stored rows."""
        table = self._auxiliary_table
        if list_training_jobs(table.client, table.name):
            return False
        return not self._is_untrained(table, self._list_stored_ids(table))

    def _adopt_initialization(self, session: Client) -> None:
        """Treats the unchanged initialization of an earlier process with this worker id as this module's own."""
        ids = np.arange(self.shape[0])
        rows = pull_rows(rebind_table(self.table, session), ids)
        if session.last_step % _CHECKSUM_MODULUS == self._compute_checksum(rows):
            self._published_rows, self._published_ids = rows, ids

    def _compute_checksum(self, rows: Rows) -> int:
        return zlib.crc32(np.ascontiguousarray(rows).data, self.table.client._native.get_worker_hash() % (1 << 32))

    def _test_untrained(self, table: Table, ids: NDArray[np.int64]) -> NDArray[np.bool_]:
        if not self._is_untrained(table, stored_ids := self._list_stored_ids(table)):
            return ~np.isin(ids, self._omit_added_rows(table, stored_ids))
        return np.ones(len(ids), bool) if self._draft is None else ~self._test_drafted(table, ids, stored_ids)

    def _omit_added_rows(self, table: Table, stored_ids: NDArray[np.int64]) -> NDArray[np.int64]:
        """A copy of `weight` publishes the draft, and the rest of the initialization must still reach its new rows."""
        ids = self._added_ids if self.phase == Phase.INITIALIZING else stored_ids[:0]
        parts = split_requests(len(ids), table.dim)
        is_unchanged = len(ids) > 0 and all(self._has_initial_rows(table, ids[part]) for part in parts)
        return np.setdiff1d(stored_ids, ids) if is_unchanged else stored_ids

    def _list_stored_ids(self, table: Table) -> NDArray[np.int64]:
        ids = table.list_ids()
        return ids[ids < self.shape[0]].view(np.int64)

    def _is_untrained(self, table: Table, stored_ids: NDArray[np.int64]) -> bool:
        """Training or a load can give one row its initial value again, so only the whole table tells."""
        client = self.table.client
        job_table_ids = (client._resumed_tables | client._skipped_tables) & client._initialized_tables
        if len(stored_ids) > 0 and table._native.get_id() in job_table_ids:
            return False  # A job saves after the initialization. A draft that equals its rows is a restored backup.
        parts = split_requests(len(stored_ids), table.dim)
        return all(self._has_initial_rows(table, stored_ids[part]) for part in parts)

    def _has_initial_rows(self, table: Table, ids: NDArray[np.int64]) -> bool:
        """Rows that equal the draft are those of an equal initialization, which a crash may have interrupted."""
        assert self._published_rows is not None
        rows, spec = table.pull(ids), table._native.get_spec()
        is_initial = np.isin(ids, self._published_ids) & (rows == self._published_rows[ids]).all(1)
        if self._draft is not None:
            is_initial |= (rows == self._draft[ids]).all(1)
        if not is_initial.all() or spec.get_state_dim() == 0:
            return bool(is_initial.all())
        return bool((table.pull_optimizer_state(ids) == spec.compute_initial_state()).all())

    def _test_drafted(self, table: Table, ids: NDArray[np.int64], stored_ids: NDArray[np.int64]) -> NDArray[np.bool_]:
        """Tests whether the servers already store the draft's values, and may be training them."""
        assert self._draft is not None
        is_drafted = np.isin(ids, stored_ids)
        is_drafted[is_drafted] = (pull_rows(table, ids[is_drafted]) == self._draft[ids[is_drafted]]).all(1)
        return is_drafted

    def _assign_once(
        self, select_ids: Callable[[Table], NDArray[np.int64]], get_rows: Callable[[NDArray[np.int64]], Rows]
    ) -> NDArray[np.int64]:
        """Returns the ids that it has assigned."""
        forget_saved_rows(self.table)
        assigned_ids = [np.empty(0, np.int64)]

        def assign_rows(session: Client) -> None:
            table = rebind_table(self.table, session)
            assigned_ids.append(ids := select_ids(table))
            for part in split_requests(len(ids), table.dim):
                table.assign(ids[part], get_rows(ids[part]))
            if len(ids) > 0 and self._draft is not None:  # The step records the checksum for `_adopt_initialization`.
                base_step = (max(session.last_step, FIRST_AUXILIARY_STEP) // _CHECKSUM_MODULUS + 1) * _CHECKSUM_MODULUS
                session.push({}, base_step + self._compute_checksum(self._draft))
            if self._published_rows is not None:
                self._added_ids = np.union1d(self._added_ids, ids)

        initialize_once(
            self.table.client, self.table.name, lambda: len(select_ids(self._auxiliary_table)) > 0, assign_rows
        )
        return np.concatenate(assigned_ids)

    def overwrite_rows(self, ids: NDArray[np.int64], rows: Rows) -> None:
        self.write_count += 1
        self.loaded_copy = None
        overwrite_rows(self.table, ids, rows)

    def _compute_default_rows(self, ids: NDArray[np.int64]) -> Rows:
        rows = compute_initial_rows(self.table, ids)
        if self._padding_id is not None:
            rows[ids == self._padding_id] = 0
        return rows

    def get_exact_table(self) -> Table:
        """Returns a handle that reads unrounded values, with all pushes of the module's client."""
        self.table.client._run_deferred_write(self.table.name)
        self.table.client._native.flush(convert_timeout(None))
        return self._auxiliary_table

    @functools.cached_property
    def _auxiliary_table(self) -> Table:
        return rebind_table(self.table, get_auxiliary_client(self.table.client))


class ReplacedMatrix(TableMatrix):
    """A local copy of the rows, for tensors that referred to them before the weight was replaced."""

    def __init__(self, matrix: TableMatrix) -> None:
        super().__init__(matrix.table, matrix.row_count)
        self._rows = matrix.read_rows(range(matrix.shape[0]))

    def read_rows(self, ids: range) -> Rows:
        return self._rows[ids.start : ids.stop]

    @contextlib.contextmanager
    def edit_rows(self, ids: range, kind: EditKind, operator_name: str) -> Iterator[Rows]:
        yield self.read_rows(ids)


def _test_stored(table: Table, ids: NDArray[np.int64]) -> NDArray[np.bool_]:
    return np.isin(ids, table.list_ids().view(np.int64))


def compute_initial_rows(table: Table, ids: NDArray[np.int64]) -> Rows:
    return table._native.get_spec().compute_initial_rows(ids.view(np.uint64))

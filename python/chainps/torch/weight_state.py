"""Saves the rows of an embedding to a state dictionary, and loads them from one."""

import collections
import weakref
import zlib
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from chainps.errors import ConflictError, InvalidArgumentError
from chainps.table import Rows, Table
from chainps.torch.load_policy import (
    WorkerSteps,
    add_saved_values,
    read_worker_steps,
    record_worker_steps,
    select_steps_of_values,
)
from chainps.torch.matrix import TableMatrix, compute_initial_rows
from chainps.torch.parameter import Phase
from chainps.torch.saved_checksums import record_saved_rows
from chainps.torch.stored_rows import StoredRows, check_free_memory, convert_to_rows
from chainps.torch.writes import is_interruption

_MAX_MATRIX_BYTES = 1 << 30  # A larger table is saved as StoredRows.
_MAX_RECHECKED_BYTES = 1 << 16


class _SavedEntry:
    """Detects writes to an entry of a state dictionary, without keeping it alive."""

    def __init__(self, destination: dict[str, Any], key: str, worker_steps: WorkerSteps, push_position: int) -> None:
        self.key = key
        self.worker_steps = worker_steps
        self.push_position = push_position
        entry = destination[key]
        # torch.distributed.checkpoint.load writes to a tensor in place, and replaces any other entry in its dictionary.
        target = entry if isinstance(entry, torch.Tensor) else destination
        self._get_target = weakref.ref(target)
        self._version = _get_version(entry)
        # A write through `.data` or NumPy does not advance the version, so the first check also compares the values.
        self._checksum = _compute_checksum(entry)
        self._retained_target: object = target  # The program may write to it and drop it before the next check.

    def release_unused_target(self) -> bool:
        """Returns whether the program has dropped the entry. Call it after `take_written_entry`."""
        self._retained_target = None
        self._retained_target = self._get_target()
        return self._retained_target is None

    def take_written_entry(self) -> object:
        """Returns the entry if it was written to since the last call, and otherwise None."""
        target = self._get_target()
        entry = target.get(self.key) if isinstance(target, dict) else target
        if isinstance(target, dict) and type(entry) not in (collections.OrderedDict, tuple):
            return None  # It is not an unpickled StoredRows.
        previous_version, self._version = self._version, _get_version(entry)
        previous_checksum, self._checksum = self._checksum, self._checksum and _compute_checksum(entry)
        is_written = self._version != previous_version or self._checksum not in (None, previous_checksum)
        if isinstance(entry, torch.Tensor) and entry.nbytes > _MAX_RECHECKED_BYTES:
            self._checksum = None
        return entry if is_written else None


class WeightState:
    """PyTorch's state dictionary shares memory with the module, and `torch.distributed.checkpoint.load` relies on that.

    Here an entry is a copy, so this class watches the entries that it has saved, and loads those that were written to.
    """

    def __init__(self, matrix: TableMatrix) -> None:
        self.matrix = matrix
        self._client = matrix.table.client
        self._saved_entries: list[_SavedEntry] = []
        self._interrupted_entries: list[tuple[_SavedEntry, object]] = []

    def save_entry(self, destination: dict[str, Any], prefix: str) -> None:
        matrix, table, key = self.matrix, self.matrix.get_exact_table(), prefix + "weight"
        matrix.loaded_copy = None
        worker_steps = read_worker_steps(matrix.table)
        record_worker_steps(worker_steps, destination, prefix)
        if matrix.saved_entry is not None:  # Tied modules share one entry, so that an edit of either takes effect.
            tied_key, get_entry = matrix.saved_entry
            if tied_key != key and (entry := get_entry()) is not None and destination.get(tied_key) is entry:
                destination[key] = entry
                return
        if matrix.is_bounded and (byte_count := 4 * matrix.shape[0] * table.dim) <= _MAX_MATRIX_BYTES:
            check_free_memory(table, byte_count)
            with torch.inference_mode(False):  # An inference tensor has no version counter.
                destination[key] = torch.from_numpy(rows := matrix.read_rows(range(matrix.shape[0])))
            matrix.saved_entry = (key, weakref.ref(destination[key]))
            record_saved_rows(matrix.table, range(len(rows)), rows)
        else:
            saved = destination[key] = StoredRows.read_table(table, table.pull, _compute_initial_row(table))
            record_saved_rows(matrix.table, saved.ids.numpy(), rows := saved.values.numpy())
        add_saved_values(worker_steps, table, rows)
        if isinstance(destination, collections.OrderedDict):  # As by default. A plain one has no weak references.
            self._saved_entries.append(_SavedEntry(destination, key, worker_steps, self._client._get_push_position()))
            self._client._defer_write(table.name, self.publish_writes, self)

    def load_entry(self, key: str, entry: object, saved_steps: WorkerSteps) -> None:
        self.discard_writes()
        if self.matrix.phase != Phase.TRAINING and self.matrix.is_unchanged_entry(entry):
            return  # Ending the initialization would let a later `nn.init` erase the rows at each restart.
        self.matrix.load_rows(*self._convert_entry(key, entry, saved_steps))

    def check_entry(self, key: str, entry: object, saved_steps: WorkerSteps) -> None:
        """Raises what `load_entry` would, and changes no row."""
        self.discard_writes()
        self.matrix.check_load(*self._convert_entry(key, entry, saved_steps))

    def _convert_entry(
        self, key: str, entry: object, saved_steps: WorkerSteps
    ) -> tuple[NDArray[np.int64], Rows, WorkerSteps]:
        if isinstance(entry, torch.Tensor):
            ids, rows = np.arange(len(entry)), convert_to_rows(key, entry)
            saved_steps = select_steps_of_values(saved_steps, rows)
        else:
            table = self.matrix.get_exact_table()
            saved = StoredRows.convert_entry(key, entry, table.dim)
            ids, rows = self._expand_stored_rows(key, saved, table.list_ids().view(np.int64))
            saved_steps = select_steps_of_values(saved_steps, rows[: len(saved.ids)])
        return ids, rows, saved_steps

    def publish_writes(self) -> None:
        """Loads the saved entries that the program has overwritten in place."""
        entries = self._take_written_entries()
        for index, (saved, entry) in enumerate(entries):
            if saved.push_position != self._client._get_push_position():
                raise ConflictError(
                    f"{saved.key} was modified in a state_dict() that predates the last push; pass the state to "
                    "load_state_dict() to apply it, or modify a clone"
                )
            try:
                self.load_entry(saved.key, entry, saved.worker_steps)
            except BaseException as error:
                if is_interruption(error):
                    self._interrupted_entries = entries[index:]
                    self._client._defer_write(self.matrix.table.name, self.publish_writes, self)
                raise

    def discard_writes(self) -> None:
        self._take_written_entries()

    def _take_written_entries(self) -> list[tuple[_SavedEntry, object]]:
        entries = [(saved, saved.take_written_entry()) for saved in self._saved_entries]
        entries, self._interrupted_entries = self._interrupted_entries + entries, []
        self._saved_entries = [saved for saved in self._saved_entries if not saved.release_unused_target()]
        if not self._saved_entries:
            self._client._remove_deferred_write(self.matrix.table.name, self)
        return [(saved, entry) for saved, entry in entries if entry is not None]

    def _expand_stored_rows(
        self, key: str, saved: StoredRows, stored_ids: NDArray[np.int64]
    ) -> tuple[NDArray[np.int64], Rows]:
        """Adds the initial values of the rows that were first written after the save."""
        table, row_count, ids = self.matrix.table, self.matrix.row_count, saved.ids.numpy(force=True)
        if not np.array_equal(saved.initial_row.numpy(force=True), _compute_initial_row(table)):
            raise ConflictError(
                f"{key} omits the rows that were never written, and the table {table.name!r} gives those other values; "
                "construct the module with the name and initializer of the saved one"
            )
        if row_count is not None:
            if len(ids) > 0 and (ids.min() < 0 or int(ids.max()) >= row_count):
                raise InvalidArgumentError(f"ids of {key} must be below {row_count}, got {ids.min()} to {ids.max()}")
            stored_ids = stored_ids[stored_ids.view(np.uint64) < row_count]
        new_ids = np.setdiff1d(stored_ids, ids)
        rows = [convert_to_rows(key, saved.values), compute_initial_rows(table, new_ids)]
        return np.concatenate([ids, new_ids]), np.concatenate(rows)


def _get_version(entry: object) -> int:
    return entry._version if isinstance(entry, torch.Tensor) else id(entry)


def _compute_checksum(entry: object) -> int | None:
    """Returns None unless `entry` still has the memory of its NumPy array. `entry.data = ...` is not a write."""
    if not isinstance(entry, torch.Tensor) or entry.untyped_storage().resizable():
        return None
    return zlib.crc32(entry.detach().contiguous().numpy().data) + 1


def _compute_initial_row(table: Table) -> Rows:
    return compute_initial_rows(table, np.zeros(1, np.int64)).ravel()

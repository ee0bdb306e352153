"""Saves the rows of an embedding to a state dictionary, and loads them from one."""

import collections
import dataclasses
import weakref
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from chainps.errors import ConflictError, InvalidArgumentError
from chainps.table import Rows, Table
from chainps.torch.load_policy import WorkerSteps, authorize_overwrite, read_worker_steps, record_worker_steps
from chainps.torch.matrix import TableMatrix, compute_initial_rows
from chainps.torch.parameter import Phase
from chainps.torch.sessions import split_requests
from chainps.torch.stored_rows import StoredRows, check_free_memory, convert_to_rows

_MAX_MATRIX_BYTES = 1 << 30  # A larger table is saved as StoredRows.


@dataclasses.dataclass
class _SavedMatrix:
    get_tensor: Callable[[], torch.Tensor | None]
    version: int
    worker_steps: WorkerSteps
    last_step: int


class WeightState:
    """PyTorch's state dictionary shares memory with the module, and `torch.distributed.checkpoint.load` relies on that.

    Here an entry is a copy, so this class watches the entries that it has saved, and loads those that were written to.
    """

    def __init__(self, matrix: TableMatrix) -> None:
        self.matrix = matrix
        self._client = matrix.table.client
        self._saved_matrices: list[_SavedMatrix] = []
        # The latest entry, its dictionary and its key. Until the table is next used, they outlive the program's references.
        self._latest_entry: tuple[object, dict[str, Any], str] | None = None

    def save_entry(self, destination: dict[str, Any], prefix: str) -> None:
        self._client._run_deferred_write(self)
        matrix, table, key = self.matrix, self.matrix.get_exact_table(), prefix + "weight"
        worker_steps = read_worker_steps(table.client)
        record_worker_steps(worker_steps, destination, prefix)
        if matrix.is_bounded and (byte_count := 4 * matrix.shape[0] * table.dim) <= _MAX_MATRIX_BYTES:
            check_free_memory(table, byte_count)
            with torch.inference_mode(False):  # An inference tensor has no version counter.
                tensor = destination[key] = torch.from_numpy(matrix.read_rows(range(matrix.shape[0])))
            last_step = self._client._native.get_last_step()
            self._saved_matrices.append(_SavedMatrix(weakref.ref(tensor), tensor._version, worker_steps, last_step))
        else:
            destination[key] = StoredRows.read_table(table, table.pull, _compute_initial_row(table))
        self._latest_entry = (destination[key], destination, key)
        self._client._deferred_writes[self] = self.publish_writes

    def load_entry(self, key: str, entry: object, saved_steps: WorkerSteps) -> None:
        self.discard_writes()
        matrix, table = self.matrix, self.matrix.get_exact_table()
        stored_ids = table.list_ids().view(np.int64)
        if isinstance(entry, torch.Tensor):
            ids, rows = np.arange(len(entry)), convert_to_rows(key, entry)
        else:
            ids, rows = self._expand_stored_rows(key, StoredRows.convert_entry(key, entry, table.dim), stored_ids)
        # Only the differences are written, so that an untrained row still takes no memory on the servers.
        is_changed = np.empty(len(ids), bool)
        for part in split_requests(len(ids), table.dim):
            is_changed[part] = (table.pull(ids[part]) != rows[part]).any(1)
        if np.isin(ids[is_changed], stored_ids).any():
            authorize_overwrite(matrix.table, saved_steps)
        matrix.enter_phase(Phase.TRAINING)
        matrix.overwrite_rows(ids[is_changed], rows[is_changed])
        matrix.write_count += 1

    def publish_writes(self) -> None:
        """Loads the saved entries that the program has overwritten in place."""
        if self._latest_entry is not None:
            entry, destination, key = self._latest_entry
            # torch.distributed.checkpoint.load replaces an entry that is not a tensor with the unpickled one.
            if isinstance(entry, StoredRows) and type(destination.get(key)) is collections.OrderedDict:
                self.load_entry(key, destination[key], {})
        for saved in self._saved_matrices:
            if (tensor := saved.get_tensor()) is None or tensor._version == saved.version:
                continue
            if saved.last_step != self._client._native.get_last_step():
                self.discard_writes()
                raise ConflictError(
                    f"the weight of {self.matrix.table.name!r} was modified in a state_dict() that predates the last "
                    "push; pass the state to load_state_dict() to apply it, or modify a clone"
                )
            self.load_entry("weight", tensor, saved.worker_steps)
        self.discard_writes()

    def discard_writes(self) -> None:
        self._latest_entry = None
        for saved in self._saved_matrices:
            if (tensor := saved.get_tensor()) is not None:
                saved.version = tensor._version
        self._saved_matrices = [saved for saved in self._saved_matrices if saved.get_tensor() is not None]
        if not self._saved_matrices:
            self._client._deferred_writes.pop(self, None)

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


def _compute_initial_row(table: Table) -> Rows:
    return compute_initial_rows(table, np.zeros(1, np.int64)).ravel()

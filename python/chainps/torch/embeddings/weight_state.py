"""Saves the rows of an embedding to a state dictionary, and loads them from one."""

import collections
from typing import Any

import numpy as np
import torch

from chainps.errors import ConflictError, InvalidArgumentError
from chainps.table import Rows, Table
from chainps.torch.embeddings.matrix import TableMatrix
from chainps.torch.jobs import gate as job_gate
from chainps.torch.server_tables.reads import compute_initial_rows
from chainps.torch.state_dicts.loads import Load
from chainps.torch.state_dicts.stored_rows import StoredRows, check_free_memory, convert_to_rows

_MAX_MATRIX_BYTES = 1 << 30  # A larger table is saved as StoredRows.
_MAX_DEVICE_MATRIX_BYTES = 64 << 20  # A larger one stays on the host, because a model's tables may not fit a GPU.


def save_entry(matrix: TableMatrix, state: dict[str, Any], key: str, device: torch.device) -> None:
    job_gate.admit_read(matrix.table)
    job_gate.record_copy(matrix.table)
    matrix.setup.copies.prepare_save()
    if matrix.is_bounded and (byte_count := 4 * matrix.shape[0] * matrix.table.dim) <= _MAX_MATRIX_BYTES:
        check_free_memory(matrix.table, byte_count)
        with torch.inference_mode(False):  # An inference tensor has no version counter.
            rows = torch.from_numpy(matrix.read_rows(range(matrix.shape[0])))
            state[key] = rows.to(device) if byte_count <= _MAX_DEVICE_MATRIX_BYTES else rows
        matrix.setup.copies.watch_entry(matrix.table.name, key, state[key])
        return
    if matrix.setup.proposal:
        matrix.setup.store_proposal()
    table = matrix.get_exact_table()
    state[key] = StoredRows.read_table(table, table.pull, _compute_initial_row(table))
    if isinstance(state, collections.OrderedDict):  # As by default. A plain one has no weak references.
        matrix.setup.copies.watch_entry(table.name, key, state, lambda state: _identify_unpickled_rows(state.get(key)))


def convert_entry(matrix: TableMatrix, key: str, entry: object) -> Load:
    """The result includes the initial values of rows that were written after the save."""
    matrix.setup.copies.collect_modifications([matrix.table.name])
    if isinstance(entry, torch.Tensor):
        return Load(matrix.table, np.arange(len(entry)), convert_to_rows(key, entry))
    saved, row_count = StoredRows.convert_entry(key, entry, matrix.table.dim), matrix.row_count
    if not np.array_equal(saved.initial_row.numpy(force=True), _compute_initial_row(matrix.table)):
        raise ConflictError(
            f"{key} omits the rows that were never written, and the table {matrix.table.name!r} gives those other "
            "values; construct the module with the name and initializer of the saved one"
        )
    if matrix.setup.proposal:
        matrix.setup.store_proposal()
    ids, stored_ids = saved.ids.numpy(force=True), matrix.get_exact_table().list_ids().view(np.int64)
    if row_count is not None:
        if len(ids) > 0 and (ids.min() < 0 or int(ids.max()) >= row_count):
            raise InvalidArgumentError(f"ids of {key} must be below {row_count}, got {ids.min()} to {ids.max()}")
        stored_ids = stored_ids[stored_ids.view(np.uint64) < row_count]
    new_ids = np.setdiff1d(stored_ids, ids)
    rows = [convert_to_rows(key, saved.values), compute_initial_rows(matrix.table, new_ids)]
    return Load(matrix.table, np.concatenate([ids, new_ids]), np.concatenate(rows))


def _identify_unpickled_rows(entry: object) -> int | None:
    return id(entry) if type(entry) in (collections.OrderedDict, tuple) else None


def _compute_initial_row(table: Table) -> Rows:
    return compute_initial_rows(table, np.zeros(1, np.int64)).ravel()

"""Reads and writes the rows of an embedding's table as one matrix."""

import contextlib
import weakref
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from chainps._arguments import convert_timeout
from chainps.errors import UnsupportedOperationError
from chainps.table import Rows, Table
from chainps.torch.load_policy import check_whole_load, is_keeping_rows, is_loading, is_overwriting_rows
from chainps.torch.ranks import await_rank_pushes
from chainps.torch.server_tables.module_setup import ModuleSetup
from chainps.torch.server_tables.proposals import store_placeholders
from chainps.torch.server_tables.reads import compute_initial_rows, get_exact_table, pull_rows, split_requests
from chainps.torch.server_tables.writes import EditKind, edit_rows, load_once, overwrite_rows
from chainps.torch.state_dicts.loads import Load, apply_loads
from chainps.torch.tensors.virtual_tensor import MAX_MATERIALIZED_ELEMENT_COUNT

_MAX_TENSOR_ELEMENT_COUNT = 1 << 59  # PyTorch counts a tensor's bytes in 63 bits.


class TableMatrix:
    def __init__(self, table: Table, row_count: int | None) -> None:
        self.table = table
        self.row_count = row_count
        self.is_bounded = row_count is not None and row_count * table.dim <= _MAX_TENSOR_ELEMENT_COUNT
        self.shape = (row_count if row_count and self.is_bounded else 1, table.dim)
        self.setup = ModuleSetup(table.name, {table: row_count or 2**63}, self._make_default_matrix)
        self.write_count = 0
        self.has_declared_initializer = False  # Whether the program has named the values of a removed row.
        self.views: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()  # Tensors, by id().
        self._padding_id: int | None = None

    def initialize_padding(self, padding_id: int) -> None:
        """Stores zeros in the row, unless something else has replaced its initial value."""
        self._padding_id, ids = padding_id, np.array([padding_id])
        if (initial_row := compute_initial_rows(self.table, ids)).any():
            placeholders = {self.table: (ids, np.zeros_like(initial_row))}
            store_placeholders(
                self.table.name, placeholders, lambda table: np.array_equal(table.pull(ids), initial_row)
            )

    def reset_rows(self) -> None:
        """Returns to the table's initializer."""
        if self.setup.is_proposing and not self.setup.proposal and not is_overwriting_rows():
            return
        self.write_count += 1
        if self.admit_write("reset_parameters", None):
            self.setup.propose_rows(self.table, self._make_default_matrix(self.table))
        else:
            load_once(self.table, self._reset_stored_rows)

    def _reset_stored_rows(self) -> None:
        ids = self.get_exact_table().list_ids().view(np.int64)
        for part in split_requests(len(ids), self.table.dim):
            overwrite_rows(self.table, ids[part], self._compute_default_rows(ids[part]))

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

    def admit_read(self) -> None:
        self.setup.admit_read()

    def admit_write(self, operator_name: str, ids: range | None, extent: object = None) -> bool:
        """Returns whether the write stays in this process. See `ModuleSetup.admit_write`."""
        if self.setup.is_proposing and not is_overwriting_rows():
            self.check_size(self.shape[0])
            if ids is None and operator_name != "reset_parameters":
                self.admit_initial_values()
        return self.setup.admit_write(self.table, operator_name, ids, extent)

    def admit_initial_values(self) -> None:
        """Call it before a setup writes all rows. The servers know only the initializer, which a removal restores."""
        if self.has_declared_initializer:
            return
        self.table._removal_error = (
            f"a removed row of {self.table.name!r} would read as the table's initializer, not as its value from the "
            "module's setup; pass initializer to the module, such as chainps.Normal(std=0.01) instead of "
            "nn.init.normal_(weight, std=0.01). For an existing table, pass its own, which by default is Normal()"
        )
        if self.table.row_policy._can_remove_rows() and not self.setup.get_statuses()[self.table].is_initialized:
            raise UnsupportedOperationError(self.table._removal_error)

    def read_rows(self, ids: range) -> Rows:
        return self._restore_padding(ids, self._read_stored_rows(ids))

    def _read_stored_rows(self, ids: range) -> Rows:
        self.check_size(len(ids))
        return self.pull_exact_rows(np.arange(ids.start, ids.stop))

    def _restore_padding(self, ids: range, rows: Rows) -> Rows:
        """A padding row that a RowPolicy has removed reads as its initial value, but stands for zeros."""
        if self._padding_id is not None and self._padding_id in ids:
            row = rows[self._padding_id - ids.start]
            if np.array_equal(row, compute_initial_rows(self.table, np.array([self._padding_id]))[0]):
                row[:] = 0
        return rows

    def pull_exact_rows(self, ids: NDArray[np.int64]) -> Rows:
        """In setup, returns the proposal for those that are not initialized."""
        await_rank_pushes(self.table.client)
        table = self.get_exact_table()
        if (proposal := self.setup.proposal.get(self.table)) is None:
            return pull_rows(table, ids)
        rows, is_initialized = proposal[ids], self.setup.get_statuses(is_current=True)[self.table].test_initialized(ids)
        rows[is_initialized] = pull_rows(table, ids[is_initialized])
        return rows

    @contextlib.contextmanager
    def edit_rows(self, ids: range, kind: EditKind, operator_name: str) -> Iterator[Rows]:
        """Yields rows to modify in place. Outside a load, call `admit_write` first."""
        self.write_count += 1
        if is_loading():  # A layer that shares the weight loads its entry.
            check_whole_load()
            yield (rows := self.read_rows(ids))
            if not is_keeping_rows():
                self.load_rows(Load(self.table, np.arange(ids.start, ids.stop), rows))
        elif self.setup.is_proposing:
            yield self.setup.propose_rows(self.table)[ids.start : ids.stop]
        else:
            old_rows = self._read_stored_rows(ids)
            yield (rows := self._restore_padding(ids, old_rows.copy()))
            edit_rows(self.table, np.arange(ids.start, ids.stop), old_rows, rows, kind, operator_name)

    def load_rows(self, load: Load) -> None:
        self.write_count += 1
        apply_loads(self.setup, [load])

    def _make_default_matrix(self, _: Table) -> Rows:
        return self._compute_default_rows(np.arange(self.shape[0]))

    def _compute_default_rows(self, ids: NDArray[np.int64]) -> Rows:
        rows = compute_initial_rows(self.table, ids)
        if self._padding_id is not None:
            rows[ids == self._padding_id] = 0
        return rows

    def get_exact_table(self) -> Table:
        """Returns a handle that reads unrounded values, with all pushes of the module's client."""
        self.setup.finish_rivals()
        self.table.client._native.flush(convert_timeout(None))
        return get_exact_table(self.table)


class ReplacedMatrix(TableMatrix):
    """A local copy of the rows, for tensors that referred to them before the weight was replaced."""

    def __init__(self, matrix: TableMatrix) -> None:
        super().__init__(matrix.table, matrix.row_count)
        self._rows = matrix.read_rows(range(matrix.shape[0]))

    def admit_write(self, operator_name: str, ids: range | None, extent: object = None) -> bool:
        return True

    def pull_exact_rows(self, ids: NDArray[np.int64]) -> Rows:
        return self._rows[ids]

    @contextlib.contextmanager
    def edit_rows(self, ids: range, kind: EditKind, operator_name: str) -> Iterator[Rows]:
        yield self._rows[ids.start : ids.stop]

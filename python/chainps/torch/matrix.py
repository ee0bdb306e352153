"""Reads and writes the rows of an embedding's table as one matrix."""

import contextlib
import functools
import weakref
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from chainps._arguments import convert_timeout
from chainps.errors import UnsupportedOperationError
from chainps.table import Rows, Table
from chainps.torch import job_gate
from chainps.torch.load_policy import check_whole_load, is_keeping_rows, is_loading, is_overwriting_rows
from chainps.torch.loads import Changes, apply_load, can_propose_load, propose_load
from chainps.torch.module_setup import ModuleSetup
from chainps.torch.proposals import store_placeholders
from chainps.torch.ranks import await_rank_pushes
from chainps.torch.sessions import compute_initial_rows, get_auxiliary_client, pull_rows, rebind_table, split_requests
from chainps.torch.state_copies import StateCopies
from chainps.torch.virtual_tensor import MAX_MATERIALIZED_ELEMENT_COUNT
from chainps.torch.writes import EditKind, edit_rows, load_once, overwrite_rows

_MAX_TENSOR_ELEMENT_COUNT = 1 << 59  # PyTorch counts a tensor's bytes in 63 bits.


class TableMatrix:
    def __init__(self, table: Table, row_count: int | None) -> None:
        self.table = table
        self.row_count = row_count
        self.is_bounded = row_count is not None and row_count * table.dim <= _MAX_TENSOR_ELEMENT_COUNT
        self.shape = (row_count if row_count and self.is_bounded else 1, table.dim)
        self.setup = ModuleSetup(table.name, {table: row_count or 2**63}, self._get_proposal, self._drop_proposal)
        self.copies = StateCopies(table.client)
        self.write_count = 0
        self.views: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()  # Tensors, by id().
        self._padding_id: int | None = None
        self._proposal: Rows | None = None  # None stands for the table's initializer, with a zero padding row.

    def propose_rows(self, weight: torch.Tensor) -> None:
        self._proposal = weight.to(torch.float32, copy=True).numpy(force=True)
        self.setup.is_sparse = False
        self.setup.begin_proposal()

    def has_proposal(self) -> bool:
        return self._proposal is not None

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
        if self.setup.is_proposing and self._proposal is None and not is_overwriting_rows():
            return
        self.write_count += 1
        if self.admit_write("reset_parameters", None):
            self._proposal = self._compute_default_rows(np.arange(self.shape[0]))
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
        self.copies.check_entries()
        job_gate.admit_read(self.table)

    def admit_write(self, operator_name: str, ids: range | None, extent: object = None) -> bool:
        """Returns whether the write stays in this process. See `ModuleSetup.admit_write`."""
        if self.setup.is_proposing and not is_overwriting_rows():
            self.check_size(self.shape[0])
        return self.setup.admit_write(self.table, operator_name, ids, extent)

    def read_rows(self, ids: range) -> Rows:
        self.check_size(len(ids))
        return self.pull_exact_rows(np.arange(ids.start, ids.stop))

    def pull_exact_rows(self, ids: NDArray[np.int64]) -> Rows:
        """In setup, returns the proposal for those that are not initialized."""
        await_rank_pushes(self.table.client)
        table = self.get_exact_table()
        if (proposal := self._proposal) is None:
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
                self.load_rows(np.arange(ids.start, ids.stop), rows)
        elif self.setup.is_proposing:
            yield self._get_proposal()[self.table][ids.start : ids.stop]
        else:
            old_rows = self.read_rows(ids)
            yield (rows := old_rows.copy())
            edit_rows(self.table, np.arange(ids.start, ids.stop), old_rows, rows, kind, operator_name)

    def load_rows(self, ids: NDArray[np.int64], rows: Rows, *, is_matrix: bool = True) -> None:
        self.write_count += 1
        self.copies.collect_modifications([self.table.name])
        if is_matrix and self.can_materialize(self.shape[0]) and can_propose_load(self.setup, self.table):
            if not np.array_equal(
                self._compute_default_rows(ids) if self._proposal is None else self._proposal[ids], rows
            ):
                propose_load(self.setup, self.table, rows)
                self._get_proposal()[self.table][ids] = rows
            return
        if self._proposal is not None and not self.setup.get_statuses()[self.table].is_complete:
            self.setup.store_proposal()  # The load must also replace the proposal's values.
        apply_load(self.setup, [self.table], lambda: [Changes.compare_rows(self.table, ids, rows)])

    def _get_proposal(self) -> dict[Table, Rows]:
        if self._proposal is None:
            self._proposal = self._compute_default_rows(np.arange(self.shape[0]))
        return {self.table: self._proposal}

    def _drop_proposal(self) -> None:
        self._proposal = None

    def _compute_default_rows(self, ids: NDArray[np.int64]) -> Rows:
        rows = compute_initial_rows(self.table, ids)
        if self._padding_id is not None:
            rows[ids == self._padding_id] = 0
        return rows

    def get_exact_table(self) -> Table:
        """Returns a handle that reads unrounded values, with all pushes of the module's client."""
        self.setup.finish_rivals()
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

    def admit_write(self, operator_name: str, ids: range | None, extent: object = None) -> bool:
        return True

    def pull_exact_rows(self, ids: NDArray[np.int64]) -> Rows:
        return self._rows[ids]

    @contextlib.contextmanager
    def edit_rows(self, ids: range, kind: EditKind, operator_name: str) -> Iterator[Rows]:
        yield self._rows[ids.start : ids.stop]

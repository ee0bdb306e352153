"""Handles of sparse tables and dense tensors."""

import collections
from typing import TYPE_CHECKING, Any, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from chainps import _native
from chainps._arguments import (
    convert_float,
    convert_gradients,
    convert_ids,
    convert_output,
    convert_step,
    convert_timeout,
    convert_values,
)
from chainps._interrupts import run_push
from chainps.errors import ArgumentTypeError, InvalidArgumentError, UnsupportedOperationError
from chainps.future import Future
from chainps.optimizers import Optimizer, describe_optimizer, shorten_float
from chainps.row_policy import RowPolicy

if TYPE_CHECKING:
    from chainps.client import Client

Ids: TypeAlias = ArrayLike | None
Rows: TypeAlias = NDArray[np.float32]
# A C-contiguous NumPy array or PyTorch tensor in host memory, of dtype float32 or bfloat16.
Output: TypeAlias = Any

_WHOLE_TENSOR = np.empty(0, np.uint64)

# By table name, over all clients of this process. Rows that were pulled ahead are outdated by any later pull.
pull_counts = collections.Counter[str]()


class ScaledRate(float):
    """The learning rate of a push while its table has `declared_rate`, and otherwise the table's times `factor`."""

    declared_rate: float
    factor: float


class Table:
    """A sparse table with a row of `dim` float32 values for every 64-bit id, or a dense tensor.

    Ids are integers in an array, tensor or list of any shape. They are taken modulo 2**64, so a hash selects the same
    row as int64 and as uint64. The ids `None` select the whole of a dense tensor. The methods are shorthands for those
    of `Client`.
    """

    def __init__(self, client: "Client", native: _native.Table) -> None:
        spec = native.get_spec()
        self._native = native
        self.client = client
        client._tables.add(self)
        self.name = spec.name
        self.dim = spec.dim
        self.lr = shorten_float(spec.optimizer.learning_rate)
        self._declared_lr = self.lr  # For a module, the rate in its program, which alter_table() may have replaced.
        self.shape = tuple(spec.tensor_shape) or None  # None for a sparse table.
        self._removal_error: str | None = None  # Why the module that has this handle refuses deletions.

    def __repr__(self) -> str:
        size = f"shape={self.shape}" if self.shape else f"dim={self.dim}"
        return f"Table({self.name!r}, {size})"

    @property
    def optimizer(self) -> Optimizer:
        """As of when this handle was obtained, like `lr` and `row_policy`. Pushes always meet the latest definition."""
        return describe_optimizer(self._native.get_spec().optimizer)

    @property
    def row_policy(self) -> RowPolicy:
        return RowPolicy._from_native(self._native.get_spec().row_policy)

    def pull(self, ids: Ids = None, *, out: Output = None, timeout: float | None = None) -> Rows:
        """Returns `out`, or by default a new array, of shape `ids.shape + (dim,)`."""
        return self.client.pull({self: ids}, out=None if out is None else {self: out}, timeout=timeout)[self]

    def pull_async(self, ids: Ids = None, *, out: Output = None) -> Future[Rows]:
        pull = self._make_pull(ids, out)
        rows = pull[2] if out is None else out
        return Future(self.client._native.pull_async([pull]), rows, self.client)

    def pull_optimizer_state(self, ids: ArrayLike, *, timeout: float | None = None) -> Rows:
        """Returns each row's optimizer state, in the layout that include/chainps/table_spec.h specifies."""
        self.client._finish_setups(self.name)
        id_array = convert_ids(ids)
        state = np.empty((*id_array.shape, self._native.get_spec().get_state_dim()), np.float32)
        self.client._native.pull_optimizer_state([(self._native, id_array, state)], convert_timeout(timeout))
        return state

    def count_rows(self, *, timeout: float | None = None) -> int:
        """Returns the number of rows that any worker has written, and that were not removed since."""
        self.client._finish_setups(self.name)
        return self.client._native.count_rows(self._native, convert_timeout(timeout))

    def list_ids(self, *, timeout: float | None = None) -> NDArray[np.uint64]:
        """Returns the ids of those rows, in ascending order."""
        self.client._finish_setups(self.name)
        return self.client._native.list_ids(self._native, convert_timeout(timeout))

    def push(
        self,
        ids: Ids,
        gradients: ArrayLike,
        *,
        step: int | None = None,
        lr: float | None = None,
        timeout: float | None = None,
    ) -> None:
        self.client.push({self: (ids, gradients)}, step=step, lr=lr, timeout=timeout)

    def push_async(
        self, ids: Ids, gradients: ArrayLike, *, step: int | None = None, lr: float | None = None
    ) -> Future[None]:
        return self.client.push_async({self: (ids, gradients)}, step=step, lr=lr)

    def assign(self, ids: Ids, values: ArrayLike, *, step: int | None = None, timeout: float | None = None) -> None:
        self.client.assign({self: (ids, values)}, step=step, timeout=timeout)

    def delete_rows(self, ids: ArrayLike, *, step: int | None = None, timeout: float | None = None) -> None:
        self.client.delete_rows({self: ids}, step=step, timeout=timeout)

    def assign_optimizer_state(
        self, ids: ArrayLike, state: ArrayLike, *, step: int | None = None, timeout: float | None = None
    ) -> None:
        """A push that overwrites what `pull_optimizer_state` returns. The rows keep their values."""
        id_array = convert_ids(ids)
        shape = (*id_array.shape, self._native.get_spec().get_state_dim())
        push: _native.Push = (
            self._native,
            id_array,
            convert_values(f"state of table {self.name!r}", state, shape),
            None,
        )
        self.client._finish_setups(self.name)
        if receipt := self.client._admit_push(pushes := [push], step, timeout):
            assign_state = self.client._native.assign_optimizer_state
            run_push(receipt, lambda: assign_state(pushes, convert_step(step), convert_timeout(timeout), receipt))

    def _select_rows(self, ids: Ids) -> tuple[NDArray[np.uint64], tuple[int, ...]]:
        """Returns the converted ids and the shape of their values."""
        self.client._finish_setups(self.name)
        if ids is not None:
            id_array = convert_ids(ids)
            return id_array, (*id_array.shape, self.dim)
        if self.shape is None:
            raise ArgumentTypeError(f"ids of the sparse table {self.name!r} must be integers, got None")
        return _WHOLE_TENSOR, self.shape

    def _make_pull(self, ids: Ids, out: Output = None) -> "_native.Pull":
        id_array, shape = self._select_rows(ids)
        rows = np.empty(shape, np.float32) if out is None else convert_output(f"out of table {self.name!r}", out, shape)
        pull_counts[self.name] += 1
        return self._native, id_array, rows

    def _make_deletion(self, ids: ArrayLike) -> "_native.Push":
        if self.shape is not None:
            raise InvalidArgumentError(f"{self.name!r} is a dense tensor, which has no rows to delete")
        if self._removal_error is not None:
            raise UnsupportedOperationError(self._removal_error)
        id_array, _ = self._select_rows(ids)
        return self._native, id_array, np.empty((id_array.size, 0), np.float32), _native.WriteKind.DELETE

    def _make_push(self, update: tuple[Ids, ArrayLike], parameter: str, lr: float | None) -> "_native.Push":
        if not isinstance(update, tuple | list) or len(update) != 2:
            raise ArgumentTypeError(f"table {self.name!r} requires a pair (ids, {parameter}), got {update!r:.80}")
        id_array, shape = self._select_rows(update[0])
        convert = convert_gradients if parameter == "gradients" else convert_values
        values = convert(f"{parameter} of table {self.name!r}", update[1], shape)
        if isinstance(lr, ScaledRate):
            return self._native, id_array, values, (lr, lr.declared_rate, lr.factor)
        return self._native, id_array, values, None if lr is None else convert_float("lr", lr)

"""Holds back a client's writes, and shows them to its reads, for `chainps.torch.Job.run_once`."""

import contextlib
import math
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple, NoReturn, cast

import numpy as np
from numpy.typing import NDArray

from chainps import _native
from chainps._arguments import split_rows
from chainps._native import WriteKind
from chainps.client import Client
from chainps.errors import InvalidArgumentError, UnsupportedOperationError
from chainps.table import Rows

STATE_KINDS = (WriteKind.ASSIGN_STATE, WriteKind.REPLACE_STATE)
_TRANSFORM_KINDS = (WriteKind.TRANSFORM, WriteKind.CLAMP)


class BufferedWrite(NamedTuple):
    table: _native.Table
    ids: NDArray[np.uint64]  # Distinct and ascending.
    values: Rows  # A row for each id.
    kind: WriteKind


@contextlib.contextmanager
def buffer_writes(client: Client) -> Iterator[list[BufferedWrite]]:
    """Yields the list that receives the writes of this block, in their order. None is sent."""
    writes: list[BufferedWrite] = []
    reader = client._get_auxiliary_client()
    sessions = client._native, reader._native
    try:
        client._native = cast(_native.Client, _BufferingSession(client._native, writes))
        reader._native = cast(_native.Client, _OverlaySession(reader._native, writes))
        yield writes
    finally:
        client._native, reader._native = sessions


class _OverlaySession:
    """A native client whose reads return what the servers would hold after `writes`."""

    def __init__(self, native: _native.Client, writes: list[BufferedWrite]) -> None:
        self._native, self._writes = native, writes

    def __getattr__(self, name: str) -> Any:
        return getattr(self._native, name)

    def pull(self, pulls: Sequence["_native.Pull"], timeout: float | None) -> None:
        self._native.pull(pulls, timeout)
        for table, ids, output in pulls:
            if output.dtype != np.float32 and any(write.table.get_id() == table.get_id() for write in self._writes):
                raise UnsupportedOperationError(
                    f"out of table {table.get_spec().name!r} must have dtype float32 after a write to that table in "
                    "one run_once(), got bfloat16"
                )
            ids, rows = split_rows(table, ids, output)
            for indices, values, kind in self._find_writes(table, ids):
                if kind in _TRANSFORM_KINDS:
                    scales, offsets = np.split(values, 2, axis=1)
                    rows[indices] = scales.astype(np.float64) * rows[indices] + offsets
                elif kind == WriteKind.DELETE:
                    rows[indices] = table.get_spec().compute_initial_rows(ids[indices])
                elif kind not in STATE_KINDS:
                    rows[indices] = values[:, -rows.shape[1] :]  # The expected values of a comparison come first.
            output.flat[:] = rows.ravel()[: output.size]

    def pull_async(self, pulls: Sequence["_native.Pull"]) -> _native.Future:
        self.pull(pulls, None)
        return self._native.pull_async([])

    def pull_optimizer_state(self, pulls: Sequence["_native.Pull"], timeout: float | None) -> None:
        self._native.pull_optimizer_state(pulls, timeout)
        for table, ids, output in pulls:
            states = output.reshape(ids.size, output.shape[-1])
            for indices, values, kind in self._find_writes(table, ids.ravel()):
                if kind in (WriteKind.ASSIGN, WriteKind.DELETE):
                    states[indices] = table.get_spec().compute_initial_state()
                elif kind in STATE_KINDS:
                    states[indices] = values[:, -states.shape[1] :]
                elif table.get_spec().optimizer.get_name() == "ftrl":  # New values replace the linear terms.
                    states[indices, table.get_spec().dim :] = -0.0

    def list_ids(self, table: _native.Table, timeout: float | None) -> NDArray[np.uint64]:
        ids = self._native.list_ids(table, timeout)
        for write in self._writes:
            if write.table.get_id() == table.get_id():
                ids = np.setdiff1d(ids, write.ids) if write.kind == WriteKind.DELETE else np.union1d(ids, write.ids)
        return ids

    def count_rows(self, table: _native.Table, timeout: float | None) -> int:
        return len(self.list_ids(table, timeout))

    def _find_writes(
        self, table: _native.Table, ids: NDArray[np.uint64]
    ) -> Iterator[tuple[NDArray[np.intp], Rows, WriteKind]]:
        """Yields the indices in `ids` that each write covers, and its values for them."""
        for write in self._writes:
            if write.table.get_id() == table.get_id():
                positions = np.searchsorted(write.ids, ids).clip(max=len(write.ids) - 1)
                indices = np.flatnonzero(write.ids[positions] == ids)
                yield indices, write.values[positions[indices]], write.kind


class _BufferingSession(_OverlaySession):
    def assign(self, pushes: Sequence["_native.Push"], *_: object) -> None:
        for push in pushes:
            self._add_write(push, WriteKind.ASSIGN)

    assign_without_step = assign

    def assign_optimizer_state(self, pushes: Sequence["_native.Push"], *_: object) -> None:
        for push in pushes:
            self._add_write(push, WriteKind.ASSIGN_STATE)

    def push(self, *_: object) -> NoReturn:
        raise UnsupportedOperationError("run_once() cannot push gradients; step in a batch of iterate_batches()")

    push_async = push_pull = push

    def _add_write(self, push: "_native.Push", default_kind: WriteKind) -> None:
        """Invariant: the servers accept each buffered write, because the job commits it before they see it."""
        table, ids, values, setting = push
        spec, kind = table.get_spec(), setting if isinstance(setting, WriteKind) else default_kind
        if values.size == 0 and (kind != WriteKind.DELETE or ids.size == 0):
            return
        ids, values = split_rows(table, ids, values)
        if not np.isfinite(values).all():
            raise InvalidArgumentError(f"values of {spec.name!r} must be finite, got {values[~np.isfinite(values)][0]}")
        if spec.tensor_shape and int(ids.max()) * spec.dim >= math.prod(spec.tensor_shape):
            raise InvalidArgumentError(f"ids of the tensor {spec.name!r} must select its blocks, got {ids.max()}")
        # A comparison cannot expect what the overlay only approximates: a transformed value, or FTRL's derived state.
        earlier_kinds = {write.kind for write in self._writes if write.table.get_id() == table.get_id()}
        if kind == WriteKind.REPLACE and not earlier_kinds.isdisjoint(_TRANSFORM_KINDS):
            raise UnsupportedOperationError(
                f"load_state_dict() follows a write to {spec.name!r} in one run_once(), and could erase another "
                "worker's push; use two calls of run_once(), or load inside overwrite_server_rows()"
            )
        kinds = earlier_kinds | {kind}
        is_conditional = not kinds.isdisjoint([WriteKind.REPLACE, WriteKind.REPLACE_STATE])
        if spec.optimizer.get_name() == "ftrl" and is_conditional and len({k in STATE_KINDS for k in kinds}) > 1:
            raise UnsupportedOperationError(
                f"one run_once() writes both the rows of {spec.name!r} and their FTRL state, and could erase another "
                "worker's push; use two calls of run_once(), the rows first, or load inside overwrite_server_rows()"
            )
        ids, indices = np.unique(ids[::-1], return_index=True)  # Of duplicate ids, the last is used.
        self._writes.append(BufferedWrite(table, ids, values[::-1][indices], kind))

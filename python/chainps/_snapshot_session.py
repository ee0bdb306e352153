"""The reading methods of `_native.Client`, answered by a `_native.Snapshot`."""

import os
import threading
import weakref
from collections.abc import Callable, Sequence
from typing import Any, NoReturn

import numpy as np
from numpy.typing import NDArray

from chainps import _native
from chainps.errors import ClosedError, ConflictError, UnsupportedOperationError

_Pulls = Sequence[tuple[Any, NDArray[np.uint64], NDArray[Any]]]


def make_write_error() -> UnsupportedOperationError:
    return UnsupportedOperationError(
        "a Snapshot is read-only, and has no optimizer state or queue; evaluate after model.eval() and inside "
        "torch.no_grad(), or restore the checkpoint to a cluster"
    )


class _SnapshotTable:
    """Stands for a `_native.Table`."""

    def __init__(self, session: "SnapshotSession", name: str) -> None:
        self.session, self.name = session, name
        self._id = session.get_snapshot().get_table(name)[0]

    def get_spec(self) -> _native.TableSpec:
        return self.session.get_snapshot().get_table(self.name)[1]

    def get_id(self) -> int:
        return self._id

    def get_first_learning_rate(self) -> float:
        return self.get_spec().optimizer.learning_rate


class _CompletedFuture:
    """Stands for the `_native.Future` of a pull."""

    def is_ready(self) -> bool:
        return True

    def get_step(self) -> int:
        return 0

    def wait(self, timeout: float | None) -> None:
        pass

    def mark_interrupted(self) -> None:
        pass


class SnapshotSession:
    def __init__(self, snapshot: _native.Snapshot) -> None:
        self._snapshot: _native.Snapshot | None = snapshot
        self._close_reason = "the snapshot is closed"
        self._threads = weakref.WeakSet[threading.Thread]()  # Those that have used the snapshot.
        self.refusal: str | None = None  # Why no pull may be answered.
        _live_sessions.add(self)

    def __getattr__(self, name: str) -> Callable[..., NoReturn]:
        """Every other method of `_native.Client` writes, or reads what a snapshot omits."""
        if not hasattr(_native.Client, name):
            raise AttributeError(name)

        def refuse_call(*_: object) -> NoReturn:
            raise make_write_error()

        return refuse_call

    def get_snapshot(self) -> _native.Snapshot:
        if (snapshot := self._snapshot) is None:
            raise ClosedError(self._close_reason)
        self._threads.add(threading.current_thread())
        return snapshot

    def close_if_used_by(self, threads: list[threading.Thread]) -> None:
        """In a forked child, those threads never release their locks, or finish merging a delta."""
        if names := [thread.name for thread in threads if thread in self._threads]:
            self._snapshot = None
            self._close_reason = (
                f"this process was forked while the threads {names} were using the snapshot; open it in each process, "
                "or start those threads after the fork"
            )

    def create_table(self, spec: _native.TableSpec, timeout: float | None) -> _SnapshotTable:
        self.get_snapshot().check_definition(spec)
        return _SnapshotTable(self, spec.name)

    def create_tensor(
        self, name: str, shape: list[int], _: _native.Optimizer, initializer: _native.Initializer, timeout: float | None
    ) -> _SnapshotTable:
        spec = self.get_table(name, timeout).get_spec()
        if spec.tensor_shape != (shape or [1]):
            raise ConflictError(f"{name!r} has shape {tuple(spec.tensor_shape) or None}, got {tuple(shape)}")
        spec.initializer = initializer
        return self.create_table(spec, timeout)

    def get_table(self, name: str, timeout: float | None) -> _SnapshotTable:
        return _SnapshotTable(self, name)

    def list_tables(self, timeout: float | None) -> list[_SnapshotTable]:
        return [_SnapshotTable(self, name) for name in self.get_snapshot().list_table_names()]

    def check_refusal(self) -> None:
        if self.refusal is not None:
            raise ConflictError(self.refusal)

    def pull(self, pulls: _Pulls, timeout: float | None) -> None:
        self.check_refusal()
        self.get_snapshot().pull_rows([(self._get_name(table), ids, output) for table, ids, output in pulls])

    def pull_async(self, pulls: _Pulls) -> _CompletedFuture:
        self.pull(pulls, None)
        return _CompletedFuture()

    def count_rows(self, table: _SnapshotTable, timeout: float | None) -> int:
        return self.get_snapshot().count_rows(table.name)

    def list_ids(self, table: _SnapshotTable, timeout: float | None) -> NDArray[np.uint64]:
        return self.get_snapshot().list_ids(table.name)

    def flush(self, timeout: float | None) -> None:
        self.get_snapshot()

    sync = flush

    def has_unreported_pushes(self) -> bool:
        return False

    def close(self, timeout: float | None) -> None:
        self._snapshot = None  # That frees the rows.

    def get_last_step(self) -> int:
        return 0

    def get_worker_hash(self) -> int:
        return 0

    def _get_name(self, table: object) -> str:
        if not isinstance(table, _SnapshotTable) or table.session.get_snapshot() is not self._snapshot:
            raise ConflictError("each table of a pull must be a handle of this snapshot; call its get_table()")
        return table.name


_live_sessions = weakref.WeakSet[SnapshotSession]()
_threads_at_fork: list[threading.Thread] = []


def _record_threads() -> None:
    _threads_at_fork[:] = threading.enumerate()


def _close_sessions_of_lost_threads() -> None:
    lost_threads = [thread for thread in _threads_at_fork if thread is not threading.current_thread()]
    for session in _live_sessions:
        session.close_if_used_by(lost_threads)


os.register_at_fork(before=_record_threads, after_in_child=_close_sessions_of_lost_threads)

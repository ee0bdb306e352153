"""Saves and restores the position of a stateful loader. See journal/stateful-loaders.md."""

import base64
import dataclasses
import sys
from collections.abc import Iterable, Iterator
from typing import Any, Self

from torch.utils.data import IterableDataset

from chainps.errors import ConflictError
from chainps.torch.jobs.fingerprint import compute_data_checksum
from chainps.torch.jobs.state import compute_checksum, decode_state, encode_state

_UNREAD, _END = object(), object()
_MAX_WRAPPER_DEPTH = 3


@dataclasses.dataclass
class _Position:
    loader: Any  # A result of its `state_dict()`.
    is_exhausted: bool = False
    read_count: int = 0  # Of the batches that have followed that state.
    # If the state precedes the epoch's first batch: the checksums of that batch, and of the state after it.
    first_checksums: tuple[int, int] | None = None


class LoaderReader:
    """Iterates once over `loader`.

    Invariant: a saved state is followed by a batch, which is read before the save. Loaders disagree on a state at the
    end: some begin again, and some yield nothing. A restart therefore reaches the end by reading the last batches.

    The state before an epoch's first batch may still be that of the previous epoch, because a generator runs only at
    its first `next()`. So a restart verifies the first batch, and otherwise begins a new iteration.
    """

    def __init__(self, loader: Any, job_name: str) -> None:
        self._loader, self._job_name = loader, job_name
        self._iterator: Iterator[Any] | None = None
        self._next_batch: Any = _UNREAD
        self._position = _Position(None)
        self._has_loaded_state = False
        self._count_error = 0  # After a load, torchdata counts the skipped batches of a stateless dataset twice.

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Any:
        batch = self._read_batch() if self._next_batch is _UNREAD else self._next_batch
        self._next_batch = _END if batch is _END else _UNREAD
        if batch is _END:
            raise StopIteration
        self._position.read_count += batch is not None
        return batch

    @property
    def is_exhausted(self) -> bool:
        return self._next_batch is _END

    def advance_position(self) -> None:
        """Call it between batches, before `encode_position`."""
        if self._iterator is None:
            self._begin_epoch()
        elif self._next_batch is _UNREAD:
            state = self._copy_state()
            self._next_batch = self._read_batch()
            if not self.is_exhausted:
                self._position = _Position(state)

    def encode_position(self) -> str:
        self._position.is_exhausted = self.is_exhausted
        return base64.b64encode(encode_state(vars(self._position))).decode()

    def restore_position(self, content: str, *, has_remaining_batches: bool, is_at_start: bool) -> None:
        """Leaves the loader as it was at the save, also for the epochs that follow."""
        self._position = position = _Position(**decode_state(base64.b64decode(content)))
        if getattr(self._loader, "_iter_for_state_dict", False):
            iter(self._loader)  # After state_dict(), the next iteration of a nodes.Loader ignores a loaded state.
        self._loader.load_state_dict(decode_state(base64.b64decode(content))["loader"])  # It may keep and change that.
        self._has_loaded_state = True
        if position.read_count == 0 and (position.is_exhausted or not has_remaining_batches):
            self._next_batch = _END  # The epoch was empty, or release 0.4.0 has saved the state at its end.
            return
        self._start_iteration()
        _forget_loaded_state(self._loader, include_workers=False)
        if is_at_start or position.first_checksums:
            if not self._has_first_batch():
                self._start_iteration()
            is_restored = self._has_first_batch()
        else:
            is_restored = not self.is_exhausted
            if is_restored and (count := _shift_batch_count(position.loader, 0)):
                self._count_error = (_shift_batch_count(self._copy_state(), 0) or 0) - count - 1
        if not is_restored and has_remaining_batches and not position.is_exhausted:
            raise make_mismatch_error(self._job_name)
        read_count, position.read_count = position.read_count, 0
        while position.read_count < read_count and next(self, _END) is not _END:
            pass
        if position.is_exhausted:
            next(self, _END)  # It may reset itself at its end.
            self._next_batch = _END
        position.read_count = read_count

    def close(self) -> None:
        if self._has_loaded_state:
            _forget_loaded_state(self._loader, include_workers=True)
        self._loader = self._iterator = None  # Its workers stop slowly if it is freed as part of a reference cycle.

    def _begin_epoch(self) -> None:
        for _ in range(2):  # The first iteration is empty if the program or release 0.4.0 has loaded a final state.
            self._iterator = iter(self._loader)
            self._position = _Position(self._copy_state())
            self._next_batch = self._read_batch()
            if not self.is_exhausted:
                self._position.first_checksums = None if self._next_batch is None else self._compute_checksums()
                return
            _forget_loaded_state(self._loader, include_workers=True)

    def _start_iteration(self) -> None:
        try:
            self._iterator = iter(self._loader)
        except StopIteration:  # It has skipped to a position beyond its end.
            self._iterator = iter(())
        self._next_batch = self._read_batch()

    def _read_batch(self) -> Any:
        assert self._iterator is not None, "a save or a restore precedes the first batch"
        return next(self._iterator, _END)

    def _has_first_batch(self) -> bool:
        """Either checksum suffices, because a batch may have random augmentations, and a state random seeds."""
        if self.is_exhausted or self._next_batch is None or (expected := self._position.first_checksums) is None:
            return not self.is_exhausted
        return any(checksum == other for checksum, other in zip(self._compute_checksums(), expected, strict=True))

    def _compute_checksums(self) -> tuple[int, int]:
        return compute_data_checksum(self._next_batch, is_unused=True), compute_checksum(
            _omit_worker_seeds(self._copy_state())
        )

    def _copy_state(self) -> Any:
        state = decode_state(encode_state({"loader": self._loader.state_dict()}))["loader"]
        _shift_batch_count(state, -self._count_error)
        return state


def make_mismatch_error(job_name: str) -> ConflictError:
    return ConflictError(
        f"the loader of job {job_name!r} has resumed at another batch than the saved one, or ends before the batches "
        "that the servers have applied; give it the same data, batch size and seed, or pass a higher epoch"
    )


def _shift_batch_count(state: Any, shift: int) -> int | None:
    """Adds `shift` to the number of batches in a state of a StatefulDataLoader, and returns the sum."""
    if isinstance(state, dict) and "_num_yielded" in state and "_iterator_finished" in state:
        state["_num_yielded"] += shift
        return int(state["_num_yielded"])
    if isinstance(state, dict) and "_snapshot" in state and "_steps_since_snapshot" in state:
        state["_snapshot"]["_snapshot_step"] += shift
        return int(state["_snapshot"]["_snapshot_step"] + state["_steps_since_snapshot"])
    return None


def _omit_worker_seeds(state: Any) -> Any:
    """Each iteration of a DataLoader draws a new seed for its workers, which does not affect the order."""
    if not isinstance(state, dict):
        return state
    return {key: _omit_worker_seeds(value) for key, value in state.items() if key != "_base_seed"}


def _forget_loaded_state(source: object, *, include_workers: bool, depth: int = _MAX_WRAPPER_DEPTH) -> bool:
    """A Hugging Face dataset would begin every later epoch at a loaded state. Returns whether `source` has one."""
    if (dataset_class := getattr(sys.modules.get("datasets"), "IterableDataset", None)) is None:
        return False
    if isinstance(source, dataset_class):
        source.load_state_dict({})
        return True
    parts = list(getattr(source, "__dict__", {}).values()) if depth > 0 else []
    has_dataset = sum(_forget_loaded_state(part, include_workers=include_workers, depth=depth - 1) for part in parts)
    if has_dataset and include_workers and getattr(source, "persistent_workers", False) and _is_stateful(source):
        source.load_state_dict({})  # type: ignore[attr-defined]  # It replaces the workers, and their datasets.
    return has_dataset > 0


def _is_stateful(source: object) -> bool:
    return hasattr(source, "state_dict") and hasattr(source, "load_state_dict")


def is_stateful_loader(source: object) -> bool:
    is_map_style = hasattr(source, "__getitem__") and not isinstance(source, IterableDataset)
    return _is_stateful(source) and isinstance(source, Iterable) and not is_map_style

"""A readers-writer lock for the version of a snapshot."""

import contextlib
import threading
from collections.abc import Iterator

from chainps.errors import ConflictError


class VersionLock:
    """A waiting writer precedes new readers. A thread that holds the lock may take it again as a reader."""

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._readers: dict[object, int] = {}  # The thread of each block.
        self._writer_thread: int | None = None

    def check_unheld(self) -> None:
        with self._condition:
            if threading.get_ident() in self._readers.values():
                raise ConflictError("apply_deltas() inside hold_version() would wait forever; call it after the block")

    @contextlib.contextmanager
    def hold_as_reader(self) -> Iterator[None]:
        thread, key = threading.get_ident(), object()
        try:
            with self._condition:
                self._condition.wait_for(
                    lambda: self._writer_thread in (None, thread) or thread in self._readers.values()
                )
                self._readers[key] = thread
            yield
        finally:
            with self._condition:
                self._readers.pop(key, None)
                self._condition.notify_all()

    @contextlib.contextmanager
    def exclude_readers(self) -> Iterator[None]:
        """Only one thread at a time may call it."""
        try:
            with self._condition:
                self._writer_thread = threading.get_ident()
                self._condition.wait_for(lambda: not self._readers)
            yield
        finally:
            with self._condition:
                self._writer_thread = None
                self._condition.notify_all()

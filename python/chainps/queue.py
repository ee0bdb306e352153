"""Shard queues, which divide a stream among elastic workers so that each batch is applied exactly once."""

import contextlib
import dataclasses
import functools
import logging
import os
import threading
import time
import weakref
from collections.abc import Callable, Generator, Iterable, Iterator
from typing import TYPE_CHECKING, Any, Generic, Literal, NoReturn, TypeAlias

from chainps import _native
from chainps._arguments import Value, check_type, convert_float
from chainps._loop_tracker import track_calling_loop
from chainps._push_window import PushWindow
from chainps._rollback import RollbackFollower, call_through_rollbacks
from chainps._shard_cursor import ShardCursor, decode_shard_name
from chainps.errors import (
    ArgumentTypeError,
    ClosedError,
    Error,
    InvalidArgumentError,
    NotFoundError,
    RolledBackError,
    UnsupportedOperationError,
)
from chainps.table import pull_counts

if TYPE_CHECKING:
    from chainps.client import Client

ShardNames: TypeAlias = Iterable[str | os.PathLike[str]]
ShardState: TypeAlias = Literal["pending", "leased", "failed"]

_MAX_LEASE_TIMEOUT_S = 30_000_000
_MAX_UNCONFIRMED_SHARD_COUNT = 16  # Each is renewed at every batch of a loop that never pushes.
_SHARD_STATES: tuple[ShardState, ...] = ("pending", "leased", "failed")

# Each receives the client, the name of the queue and the index of a finished batch. chainps.torch adds one.
batch_end_handlers: list[Callable[["Client", str, int], None]] = []
# Each tells whether the current thread works for the iterating one. chainps.torch adds that of autograd.
helper_thread_tests: list[Callable[[], bool]] = []


@dataclasses.dataclass(frozen=True)
class ShardProgress:
    """A shard that a worker has begun, and that is neither completed nor skipped."""

    name: str
    state: ShardState
    batch_index: int  # At which its next holder begins.
    failure_count: int  # Of its attempts since its last progress.
    last_error: str


@dataclasses.dataclass(frozen=True)
class QueueProgress:
    """The five counts after `shard_count` add up to it."""

    shard_count: int
    pending_count: int
    leased_count: int
    completed_count: int
    skipped_count: int
    failed_count: int
    is_sealed: bool
    is_finished: bool  # It is sealed, and every shard is completed or skipped.
    shards: list[ShardProgress]

    @property
    def failed_shards(self) -> list[str]:
        return [shard.name for shard in self.shards if shard.state == "failed"]


class Queue:
    """The result of `Client.create_queue`. Its state is in tables, so checkpoints have the positions that fit the rows.

    The names of shards are strings or paths of up to 4096 bytes.
    """

    def __init__(self, client: "Client", name: str, native: _native.ShardQueue) -> None:
        self._native = native
        self.client = client
        self.name = name
        client._queues.add(self)

    def __repr__(self) -> str:
        return f"Queue({self.name!r})"

    def __reduce__(self) -> NoReturn:
        raise ArgumentTypeError("a Queue cannot be pickled or copied: call client.get_queue() in each process")

    def add_shards(self, names: ShardNames, *, endless: bool = False) -> int:
        """Appends those of `names` that the queue has never had, and returns their number.

        Args:
            endless: Workers take turns at these shards, such as the partitions of a log, so they may be fewer.
        """
        arguments = _encode_names(names), check_type("endless", endless, bool, "a bool")
        return self._call_native(_native.ShardQueue.add_shards, *arguments)

    def seal(self) -> None:
        """Ends the stream after its current shards. Adding a new one then raises ConflictError."""
        self._call_native(_native.ShardQueue.seal)

    def skip_shards(self, names: ShardNames) -> None:
        """Ends these shards where they are, even if they are leased or have failed."""
        self._call_native(_native.ShardQueue.skip_shards, _encode_names(names))

    def retry_shards(self, names: ShardNames) -> None:
        """Gives those of `names` that have failed their attempts again."""
        self._call_native(_native.ShardQueue.retry_shards, _encode_names(names))

    def get_progress(self) -> QueueProgress:
        native = self._call_native(_native.ShardQueue.get_progress)
        values = {field.name: getattr(native, field.name) for field in dataclasses.fields(QueueProgress)}
        values["shards"] = [
            ShardProgress(
                decode_shard_name(shard.name),
                _SHARD_STATES[shard.state],
                shard.batch_index,
                shard.failure_count,
                shard.last_error.decode(errors="replace"),
            )
            for shard in values["shards"]
        ]
        return QueueProgress(**values)

    def iterate_batches(
        self,
        read_shard: Callable[[str, int], Iterable[Value | None]],
        *,
        prefetch: Callable[[Value], object] | None = None,
    ) -> "QueueBatches[Value]":
        """Yields the batches of one shard after another, and waits for more until the queue is finished.

        Each push of the client stores the position of the current batch, so finish a batch before taking the next.
        After a takeover, the batch of the last push is yielded again, and the pushes that it has made are skipped.

        Args:
            read_shard: `read_shard(name, start_index)` yields the shard's batches from that index on, the same ones
                each time. While it waits for data, it yields None to keep its lease. Its exceptions count as failed
                attempts, and are raised.
            prefetch: Receives each batch one iteration early, for example to call `EmbeddingCollection.prefetch`. Each
                is yielded, with its pushes skipped if the lease has ended meanwhile.

        Raises:
            ConflictError: The queue is sealed, and only failed shards remain.
            UnsupportedOperationError: From the first push, unless it is in the first batch.
        """
        check_type("read_shard", read_shard, Callable, "a function of a shard's name and start_index")
        check_type("prefetch", prefetch, Callable | None, "a function of a batch")
        return QueueBatches(self, read_shard, prefetch)

    def _get_native(self) -> _native.ShardQueue:
        if self not in self.client._queues:
            raise NotFoundError(f"queue {self.name!r} did not exist at the restored checkpoint")
        return self._native

    def _call_native(self, method: Callable[..., Value], *arguments: object) -> Value:
        return call_through_rollbacks(self.client, lambda: method(self._get_native(), *arguments))


@dataclasses.dataclass
class _ReadAheadGuard:
    """Invariant: the first push of an iteration belongs to the current batch.

    A wrapper that reads ahead, or a loop that keeps each batch for a later iteration, takes several batches before
    the first push. A loop that skips its first batch makes the same calls, and must therefore push nothing explicitly.
    """

    has_pushed: bool = False
    passed_batch_count: int = 0  # Before the first push, without repeats, which a program may skip.

    def may_have_read_ahead(self) -> bool:
        return not self.has_pushed and self.passed_batch_count > 0


class QueueBatches(Generic[Value]):
    """The result of `Queue.iterate_batches`. Closing or dropping it returns its shard to the queue.

    Attributes:
        shard_name: Of the current batch.
        batch_index: Of the current batch, in its shard.
        is_repeat: Whether the servers already have pushes of the current batch, which are therefore skipped. They
            are skipped too if its lease has ended after `prefetch`.
    """

    def __init__(
        self,
        queue: Queue,
        read_shard: Callable[[str, int], Iterable[Value | None]],
        prefetch: Callable[[Value], object] | None,
    ) -> None:
        self.shard_name, self.batch_index, self.is_repeat = "", 0, False
        # The generator has no reference to this object, so that `break` finalizes both at once.
        self._batches = _generate_batches(queue, read_shard, prefetch)

    def __iter__(self) -> "QueueBatches[Value]":
        return self

    def __next__(self) -> Value:
        batch: Value
        batch, self.shard_name, self.batch_index, self.is_repeat = next(self._batches)
        return batch

    def close(self) -> None:
        self._batches.close()


class ShardHolder:
    """The cursors of a client's one iteration over a queue. A later iteration, or closing the client, releases them."""

    def __init__(self, client: "Client") -> None:
        window = client._get_push_window()
        if window is not None and window.is_in_loop is not None:
            raise UnsupportedOperationError(
                f"the client is in a batch of {window.job_name!r}, and a push can store only one position; give each "
                "loop or thread its own client"
            )
        client._release_shards()
        client._push_window = client._unfinished_window = client._unused_queue_name = None
        client._get_shard_holder = weakref.ref(self)
        self._client = client
        self._is_released = False
        self.cursors: list[ShardCursor] = []
        # Exhausted before the first push. They stay leased, so that a refusal of that push can return their batches.
        self.unconfirmed_cursors: list[ShardCursor] = []
        self.follower = RollbackFollower(client)

    def check_active(self) -> None:
        if self._is_released:
            raise UnsupportedOperationError(
                "the client was closed, or has begun another iteration over a queue, which has ended this one"
            )

    def release_shards(self) -> None:
        self._is_released = True
        self.follower.close()
        self.cursors += self.unconfirmed_cursors
        self.unconfirmed_cursors = []
        self.release_cursors()

    def complete_shards(self, remaining_count: int = 0) -> None:
        while len(self.unconfirmed_cursors) > remaining_count:
            self.unconfirmed_cursors[0].complete()
            del self.unconfirmed_cursors[0]

    def release_cursors(self) -> None:
        while self.cursors:
            try:
                self.cursors.pop().release()
            except (ClosedError, RolledBackError):
                pass  # In a forked child, the lease is the parent's. A rollback has ended all leases.
            except Error as error:  # It must not mask the exception that has ended the loop.
                logging.getLogger("chainps").warning("releasing a shard failed, so its lease will expire: %s", error)


def _generate_batches(
    queue: Queue,
    read_shard: Callable[[str, int], Iterable[Any]],
    prefetch: Callable[[Any], object] | None,
) -> Generator[tuple[Any, str, int, bool], None, None]:
    holder, guard = ShardHolder(queue.client), _ReadAheadGuard()
    try:
        queue.client._finish_setups()
        pull_count = pull_counts.total()
        while True:
            holder.follower.begin_batch()
            cursor = None
            try:
                if (lease := _acquire_shard(queue, holder)) is None:
                    # An evaluation pushes nothing either, but it pulls.
                    if guard.may_have_read_ahead() and pull_counts.total() == pull_count:
                        queue.client._unused_queue_name = queue.name
                    return
                cursor = ShardCursor(queue.client._native, lease, lease.get_start_index(), read_shard, prefetch)
                holder.cursors = [cursor]
                yield from _generate_shard_batches(queue, holder, cursor, guard)
            except RolledBackError:
                holder.unconfirmed_cursors.clear()
                queue.client.accept_rollback()
            holder.release_cursors()
            # The program may pair the results of `prefetch` with the batches in their order.
            while cursor is not None and cursor.has_prefetched_batch():
                cursor.skip_pushes(queue.client._native)
                yield from _yield_batch(queue, holder, cursor, guard, cursor.take_prefetched_batch())
    finally:
        with contextlib.suppress(Error):  # Their leases then expire.
            holder.complete_shards()
        holder.release_shards()


def _generate_shard_batches(
    queue: Queue, holder: ShardHolder, cursor: ShardCursor, guard: _ReadAheadGuard
) -> Generator[tuple[Any, str, int, bool], None, None]:
    follower = holder.follower
    while cursor.is_open and not follower.is_batch_void:
        follower.begin_batch()
        for unconfirmed_cursor in holder.unconfirmed_cursors:
            unconfirmed_cursor.return_batches()
        if (batch := cursor.read_batch()) is None:
            continue
        if follower.is_batch_void:
            cursor.skip_pushes(queue.client._native)
        yield from _yield_batch(queue, holder, cursor, guard, batch)
        for handle_batch_end in batch_end_handlers:
            handle_batch_end(queue.client, queue.name, cursor.batch_index - 1)
    if follower.is_batch_void:
        holder.unconfirmed_cursors.clear()
    elif cursor.is_exhausted and guard.may_have_read_ahead():
        holder.unconfirmed_cursors.append(holder.cursors.pop())
        holder.complete_shards(_MAX_UNCONFIRMED_SHARD_COUNT)
    else:
        cursor.complete()


def _yield_batch(
    queue: Queue, holder: ShardHolder, cursor: ShardCursor, guard: _ReadAheadGuard, batch: object
) -> Generator[tuple[Any, str, int, bool], None, None]:
    client, follower, thread_id = queue.client, holder.follower, threading.get_ident()

    def check_push(_: set[int]) -> None:
        if threading.get_ident() != thread_id and not any(test() for test in helper_thread_tests):
            raise UnsupportedOperationError(
                f"queue {queue.name!r} iterates in another thread; give this thread its own client, and pass "
                "prefetch= instead of reading ahead"
            )
        if guard.may_have_read_ahead():
            for passed_cursor in (cursor, *holder.unconfirmed_cursors):
                passed_cursor.return_batches()
            holder.release_shards()
            raise UnsupportedOperationError(
                f"{guard.passed_batch_count + 1} batches of queue {queue.name!r} were taken before the first push, "
                "which may therefore belong to any of them; pass prefetch= instead of reading ahead, and call "
                "client.push({}) for a batch that you skip"
            )
        guard.has_pushed = True

    with _open_window(queue, cursor, track_calling_loop(), check_push) as window:
        follower.is_active = functools.partial(_is_current_window, client, window)
        yield batch, cursor.name, cursor.batch_index, window.applied_offset > 0
        holder.check_active()
        window.is_in_loop, follower.is_active = None, lambda: True
        client._run_deferred_writes()  # Writes to a Dense belong to this batch.
    guard.passed_batch_count += not guard.has_pushed and window.applied_offset == 0
    cursor.batch_index += 1


def _is_current_window(client: "Client", window: PushWindow) -> bool:
    return client._get_push_window() is window


def _acquire_shard(queue: Queue, holder: ShardHolder) -> _native.ShardLease | None:
    while True:
        acquisition = queue._get_native().try_acquire_shard([])
        if acquisition.lease is not None or acquisition.is_finished:
            return acquisition.lease
        if holder.unconfirmed_cursors:
            holder.complete_shards()  # The queue may be waiting only for them.
        else:
            time.sleep(acquisition.retry_delay_s)


@contextlib.contextmanager
def _open_window(
    queue: Queue,
    cursor: ShardCursor,
    is_in_loop: Callable[[], bool] | None,
    check_push: Callable[[set[int]], None],
) -> Iterator[PushWindow]:
    client = queue.client
    offsets = cursor.get_applied_offsets()
    window = PushWindow(
        cursor.recorder,
        cursor.get_base_step(),
        queue.name,
        is_in_loop,
        None,
        False,
        offsets,
        offsets,
        check_push,
        cursor.has_applied_load(),
    )
    client._push_window = client._unfinished_window = window
    if window.applied_offset > 0:
        client._mark_repeating_thread()
    try:
        yield window
    finally:
        if client._push_window is window:
            client._push_window = None
        if client._unfinished_window is window:  # No write may join the batch once its lease is released.
            client._unfinished_window = None


def convert_lease_timeout(lease_timeout_s: float) -> int:
    """Returns milliseconds."""
    if not 0.001 <= (seconds := convert_float("lease_timeout_s", lease_timeout_s)) <= _MAX_LEASE_TIMEOUT_S:
        raise InvalidArgumentError(f"lease_timeout_s must be from 0.001 to {_MAX_LEASE_TIMEOUT_S}, got {seconds}")
    return round(1000 * seconds)


def _encode_names(names: ShardNames) -> list[bytes]:
    if isinstance(names, str | bytes | os.PathLike) or not isinstance(names, Iterable):
        raise ArgumentTypeError(f"names must be a list of strings or paths, got {names!r:.80}")
    paths = (os.fspath(check_type("each of names", name, str | os.PathLike, "a string or a path")) for name in names)
    return [path.encode(errors="surrogateescape") for path in paths]

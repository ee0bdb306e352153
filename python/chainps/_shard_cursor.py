"""Reads the batches of one leased shard."""

import collections
import functools
from collections.abc import Callable, Generator, Iterable, Iterator
from typing import Any

from chainps import _native
from chainps._push_window import STEPS_PER_BATCH, AppliedOffsets, Failures, ProgressRecorder


def decode_shard_name(name: bytes) -> str:
    return name.decode(errors="surrogateescape")


class ShardCursor:
    """The caller increments `batch_index` when it has trained on a batch.

    Attributes:
        is_open: False once the shard is exhausted or its lease has ended.
        has_failed_peer: If set, `release` counts a failed attempt only for an error of this shard.
        recorder: For the `PushWindow` of each batch.
    """

    def __init__(
        self,
        client: _native.Client,
        lease: _native.ShardLease,
        start_index: int,
        read_shard: Callable[[str, int], Iterable[Any]],
        prefetch: Callable[[Any], object] | None,
    ) -> None:
        self.name = decode_shard_name(lease.get_name())
        self.batch_index = start_index
        self.is_open, self.is_exhausted = True, False
        self.recorder = ProgressRecorder(client, functools.partial(_make_position_part, lease))
        self.has_failed_peer = False
        self._lease = lease
        self._error = ""
        self._start_index = start_index
        self._skips_pushes = False
        self._prefetched_batches = collections.deque[Any]()  # Those that `read_batch` has not returned.
        if prefetch is not None:
            prefetch = functools.partial(_prefetch_batch, prefetch, self._prefetched_batches)
        self._batches = _read_batches(functools.partial(read_shard, self.name, start_index), prefetch)

    def read_batch(self) -> Any:
        """Returns None if there is no batch at present, or if this call closes the cursor."""
        if self.renew_lease():
            try:
                batch = next(self._batches)
                return self.take_prefetched_batch() if batch is not None and self._prefetched_batches else batch
            except StopIteration:
                self.is_exhausted = True
            except Exception as error:
                self._error = f"{type(error).__name__}: {error}"
                raise
        self.is_open = False
        self._batches.close()
        return None

    def has_prefetched_batch(self) -> bool:
        return bool(self._prefetched_batches)

    def take_prefetched_batch(self) -> Any:
        return self._prefetched_batches.popleft()

    def skip_pushes(self, client: _native.Client) -> None:
        """Call it once the lease has ended. All batches then count as applied."""
        self._skips_pushes = True
        self.recorder = ProgressRecorder(client, functools.partial(_make_position_part, self._lease))

    def return_batches(self) -> None:
        """Makes `release` store that no batch since the start of the lease is trained."""
        self.batch_index = self._start_index
        self.renew_lease()

    def renew_lease(self) -> bool:
        return self._lease.begin_batch(self.batch_index)

    def get_base_step(self) -> int:
        return self.batch_index * STEPS_PER_BATCH

    def get_applied_offsets(self) -> AppliedOffsets:
        if self._skips_pushes:
            return AppliedOffsets(STEPS_PER_BATCH, {})
        offset = min(self._lease.get_applied_offset(self.batch_index), STEPS_PER_BATCH)
        return AppliedOffsets(offset, {}, self._lease.list_earlier_failures(self.batch_index))

    def has_applied_load(self) -> bool:
        """Once the lease has ended, the next holder makes the loads."""
        return self._skips_pushes or self._lease.has_applied_load(self.batch_index)

    def complete(self) -> bool:
        """Returns whether the shard is now completed. It is not if the lease has ended."""
        return self.is_exhausted and self._lease.complete()

    def release(self) -> None:
        self.is_open = False
        if self.is_exhausted or (self.has_failed_peer and not self._error):
            self._lease.abandon()
        else:
            self._lease.release(self._error.encode(errors="replace"))


def _make_position_part(
    lease: _native.ShardLease, job_step: int, load_job_step: int, failures: Failures
) -> "_native.Push":
    return lease.make_position_part(*divmod(job_step, STEPS_PER_BATCH), failures, job_step == load_job_step)


def _prefetch_batch(prefetch: Callable[[Any], object], batches: collections.deque[Any], batch: object) -> None:
    prefetch(batch)
    batches.append(batch)


def _read_batches(
    open_shard: Callable[[], Iterable[Any]], prefetch: Callable[[Any], object] | None
) -> Generator[Any, None, None]:
    yield from open_shard() if prefetch is None else prefetch_batches(open_shard(), prefetch)


def prefetch_batches(batches: Iterable[Any], prefetch: Callable[[Any], object], depth: int = 1) -> Iterator[Any]:
    """Yields each batch after `prefetch` has received it and `depth` more. None, for no data yet, is passed on."""
    queue = collections.deque[Any]()
    for batch in batches:
        if batch is not None:
            prefetch(batch)
        queue.append(batch)
        if len(queue) > depth:
            yield queue.popleft()
    yield from queue

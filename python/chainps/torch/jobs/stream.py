"""Feeds a job from a shard queue or a stateful loader.

The queue stores which pushes are applied, and the job's record how far the saved objects have trained on each shard.
Invariant: a shard is completed only once a save has all its batches, so a restart can read every batch that the
objects lack. A stateful loader is a shard of the job's own queue, which only its rank takes.
"""

import collections
import contextlib
import copy
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple, Protocol

import torch
from torch.utils._pytree import tree_map

from chainps import _native
from chainps import queue as queue_module
from chainps._arguments import check_type
from chainps._loop_tracker import track_calling_loop
from chainps._push_window import STEPS_PER_BATCH, STEPS_PER_PUSH, AppliedOffsets, ProgressRecorder, PushWindow
from chainps._shard_cursor import ShardCursor, decode_shard_name
from chainps.client import Client
from chainps.errors import InvalidArgumentError, SupersededError, UnsupportedOperationError
from chainps.queue import Queue, ShardHolder
from chainps.snapshot import JOB_PREFIX
from chainps.torch.jobs.gradients import watch_remaining_gradients
from chainps.torch.jobs.loader import LoaderReader, is_stateful_loader, make_mismatch_error
from chainps.torch.jobs.objects import JobObjects
from chainps.torch.jobs.ranks import Ranks
from chainps.torch.jobs.record import JobRecord
from chainps.torch.parameter import list_live_parameters

ReadShard = Callable[[str, int], Iterable[Any]]

_ALL_APPLIED = AppliedOffsets(STEPS_PER_BATCH, {})
_MIN_IDLE_DELAY_S = 0.005


class QueueBatch(NamedTuple):
    queue_key: str
    shard_name: str
    batch_index: int
    window: PushWindow


class _StreamJob(Protocol):
    """What a stream uses of its `Job`."""

    name: str
    batch_index: int
    shard_name: str | None
    is_padding: bool
    is_step_due: bool
    _client: Client
    _has_finished_unit: bool
    _is_before_position: bool
    _objects: JobObjects
    _queue_batch: QueueBatch | None
    _ranks: Ranks
    _record: JobRecord
    _save_interval: int
    _save_loader: Callable[[], None] | None
    _table: _native.Table
    _worker_ids: list[str]

    def _begin_epoch(self, epoch: int, batches: "Stream") -> bool: ...
    def _check_current_epoch(self, epoch: int) -> None: ...
    def _is_untrained(self) -> bool: ...
    def _list_gathered_tables(self) -> list[str]: ...
    def _save_position(self, boundaries: list[int], unit_size: int) -> object: ...
    def _share_writes(self) -> None: ...
    def _watch_gradients(self) -> None: ...
    def _enter_window(
        self,
        recorder: ProgressRecorder,
        base_step: int,
        is_in_loop: Callable[[], bool] | None,
        offsets: AppliedOffsets,
        first_rank_offsets: AppliedOffsets,
        *,
        has_applied_load: bool,
        trained_offset: int = 0,
    ) -> contextlib.AbstractContextManager[PushWindow]: ...


def open_stream(
    job: _StreamJob,
    source: Any,
    read_shard: ReadShard | None,
    prefetch: Callable[[Any], object] | None,
    epoch: int,
    dataset_options: dict[str, Any],
) -> "Stream | None":
    """Returns None for a map-style dataset. `dataset_options` has the arguments that only such a dataset takes."""
    is_queue = isinstance(source, Queue)
    if is_queue != (read_shard is not None):
        raise InvalidArgumentError(
            f"read_shard must be passed with a chainps.Queue, and only then, got {read_shard} and {source!r:.80}"
        )
    if not is_queue and not is_stateful_loader(source):
        return None
    if names := [*dataset_options, *(["prefetch"] if prefetch and not is_queue else [])]:
        raise InvalidArgumentError(
            f"{names[0]} must be omitted, because {'read_shard' if is_queue else 'the loader'} forms the batches; to "
            "accumulate gradients, let each batch be a list of micro-batches"
        )
    if read_shard is None:
        return LoaderStream(job, source, epoch)
    if source.client is not job._client:
        raise InvalidArgumentError(f"{source} must belong to the job's client; call its get_queue({source.name!r})")
    return Stream(job, source, check_type("read_shard", read_shard, Callable, "a function"), prefetch)


def record_abandoned_batches(job: _StreamJob) -> None:
    """Collective. A later epoch repeats the batch of a `break`, which may have more pushes to make.

    Invariant: the local layers then receive only the gradients that follow the batch's last push before `break`.
    """
    batch, job._queue_batch = job._queue_batch, None
    entry = None
    if batch is not None:
        offset = max(batch.window.offset // STEPS_PER_PUSH * STEPS_PER_PUSH, batch.window.trained_offset)
        entry = batch.queue_key, batch.shard_name, [batch.batch_index, offset]
    for queue_key, shard_name, position in filter(None, job._ranks.gather_values(entry)):
        job._record.abandoned_batches.setdefault(queue_key, {})[shard_name] = position


class _RankStatus(NamedTuple):
    """What a rank tells the others before each iteration."""

    applied_offset: int | None  # Of its batch, if it has one.
    needs_shard: bool  # It has none, and the queue may have one for it.
    has_open_shard: bool
    has_exhausted_shard: bool
    is_finished: bool
    has_padding: bool
    positions: dict[str, int | None]  # The changes of the record's. None stands for a completed shard.


class Stream:
    """One call of `Job.iterate_batches`. To the job it is an epoch of unknown length, whose units are iterations."""

    batch_count = unit_count = 2**63
    _early_save_index: int | None = None  # A save precedes this iteration, whatever the interval.

    def __init__(self, job: _StreamJob, queue: Queue, read_shard: ReadShard, prefetch: Callable[[Any], object] | None):
        self._job, self._queue, self._read_shard, self._prefetch = job, queue, read_shard, prefetch
        self._cursor: ShardCursor | None = None
        self._batch: Any = None
        self._padding: Any = None
        self._void_batches = collections.deque[Any]()  # `prefetch` has received them, and then their lease has ended.
        self._positions: dict[str, int] = {}
        self._saved_positions: dict[str, int] = {}
        self._position_changes: dict[str, int | None] = {}
        self._queue_key: str | None = None  # In the job's record. A loader's batches do not outlast their epoch.
        self._abandoned_batches: dict[str, list[int]] = {}
        self._next_poll_time = 0.0
        self._is_finished = False

    def describe_batching(self) -> dict[str, Any]:
        return {"queue": self._queue.name, "queue_id": self._queue._native.get_id()}

    def describe_data(self) -> dict[str, int]:
        return {}

    def has_data(self, identity: dict[str, int]) -> bool:
        return identity == self.describe_data()

    def run_epoch(self, epoch: int) -> Iterator[Any]:
        job = self._job
        self._holder = ShardHolder(job._client)
        try:
            is_restart = job._is_before_position and epoch == job._record.epoch
            has_batches = job._begin_epoch(epoch, self)
            if is_restart and job._record.batching == self.describe_batching():
                self._restore_source(has_batches)
            if has_batches:
                job._ranks.gather_results(self._check_wrapping)
                self._take_over_shards()
                job._share_writes()
                yield from self._run_iterations(epoch)
        finally:
            job._client._unfinished_window = None  # No write may join a batch once its lease is released.
            self._holder.release_shards()
            self._close_source()

    def _run_iterations(self, epoch: int) -> Iterator[Any]:
        job = self._job
        iteration_index = saved_index = job._record.next_batch_index
        self._save_position(iteration_index)
        while True:
            statuses = self._read_batches()
            if any(status.applied_offset is not None for status in statuses):
                with self._open_window(statuses, track_calling_loop()) as window:
                    if self._queue_key is not None and job.shard_name is not None:
                        job._queue_batch = QueueBatch(self._queue_key, job.shard_name, job.batch_index, window)
                    yield self._take_padding() if self._batch is None else self._batch
                    job._check_current_epoch(epoch)
                    self._holder.check_active()
                    window.is_in_loop = None
                    job._client._run_deferred_writes()  # Writes to a Dense belong to this batch.
                has_trained = job._has_finished_unit or job.is_padding or window.offset >= STEPS_PER_PUSH
                if iteration_index == 0 and not has_trained and job._is_untrained():
                    raise UnsupportedOperationError(  # A save would count a batch that has not been trained on.
                        "the second batch of iterate_batches() was taken before any push for the first; step in each "
                        "iteration, and pass prefetch= instead of reading ahead"
                    )
                self._finish_batch()
                iteration_index += 1
                if iteration_index - saved_index < job._save_interval and iteration_index != self._early_save_index:
                    continue
            elif all(status.is_finished and not status.has_open_shard for status in statuses):
                self._save_position(iteration_index, is_final=True)
                return
            elif iteration_index == saved_index and not any(status.has_exhausted_shard for status in statuses):
                time.sleep(_MIN_IDLE_DELAY_S)
                continue
            self._save_position(saved_index := iteration_index)

    def _take_padding(self) -> Any:
        """The program may pair the results of `prefetch` with the batches in their order."""
        return self._void_batches.popleft() if self._void_batches else _copy_batch(self._padding)

    def _check_wrapping(self) -> None:
        if len(self._job._worker_ids) > 1 and (names := self._job._list_gathered_tables()):
            raise UnsupportedOperationError(
                f"DistributedDataParallel wraps the tables {names!r:.200}, so rank 0 would push the batches of other "
                "ranks without their positions; in a stream, wrap only the local layers"
            )

    def _restore_source(self, has_batches: bool) -> None:
        """A queue needs nothing: `read_shard` receives the saved index."""

    def _take_over_shards(self) -> None:
        record, key = self._job._record, str(self._queue._native.get_id())

        def list_positions() -> dict[str, int]:
            self._queue._native.revoke_leases(record.worker_hashes)
            shards, saved_positions = self._queue.get_progress().shards, record.shard_positions.get(key)
            if saved_positions is None:  # Other workers have trained on those batches.
                return {shard.name: shard.batch_index for shard in shards}
            return {shard.name: saved_positions.get(shard.name, 0) for shard in shards}

        self._positions = record.shard_positions[key] = self._job._ranks.broadcast_result(list_positions)
        self._queue_key, abandoned_batches = key, record.abandoned_batches.get(key, {})
        self._abandoned_batches = record.abandoned_batches[key] = {
            name: entry for name, entry in abandoned_batches.items() if entry[0] == self._positions.get(name)
        }

    def _read_batches(self) -> list[_RankStatus]:
        """Gives each rank a batch if it can. A shard changes its rank only after all have learned its position."""
        for cursor in self._holder.cursors:
            if cursor.is_exhausted:
                cursor.renew_lease()
        statuses = self._gather_statuses(self._read_batch)
        while any(status.needs_shard for status in statuses):
            statuses = self._gather_statuses(self._open_shard)
        if not all(status.has_padding for status in statuses) and any(status.has_padding for status in statuses):
            batches = self._job._ranks.gather_values(self._padding)
            if self._padding is None:
                self._padding = next(batch for batch in batches if batch is not None)
        return statuses

    def _gather_statuses(self, action: Callable[[], None]) -> list[_RankStatus]:
        def run_action() -> _RankStatus:
            action()
            changes, self._position_changes = self._position_changes, {}
            applied_offset = STEPS_PER_BATCH if self._void_batches else None
            if self._cursor is not None and self._batch is not None:
                applied_offset = self._cursor.get_applied_offsets().default
            return _RankStatus(
                applied_offset,
                self._needs_shard(),
                self._cursor is not None,
                any(cursor.is_exhausted for cursor in self._holder.cursors),
                self._is_finished,
                self._padding is not None,
                changes,
            )

        try:
            statuses = self._job._ranks.gather_results(run_action)
        except Exception:  # One rank's unreadable shard ends the loop of all.
            for cursor in self._holder.cursors:
                cursor.has_failed_peer = True
            raise
        for status in statuses:
            for name, batch_index in status.positions.items():
                if batch_index is None:
                    self._positions.pop(name, None)
                else:
                    self._positions[name] = batch_index
        return statuses

    def _needs_shard(self) -> bool:
        is_idle = self._cursor is None and not self._void_batches
        return is_idle and not self._is_finished and time.monotonic() >= self._next_poll_time

    def _read_batch(self) -> None:
        if (cursor := self._cursor) is None:
            return
        self._batch = cursor.read_batch()
        if self._batch is not None and self._padding is None and len(self._job._worker_ids) > 1:
            self._padding = _copy_batch(self._batch)
        if not cursor.is_open:
            self._cursor = None
            if not cursor.is_exhausted:
                self._holder.cursors.remove(cursor)
            while cursor.has_prefetched_batch():
                self._void_batches.append(cursor.take_prefetched_batch())

    def _open_shard(self) -> None:
        if self._needs_shard() and (lease := self._acquire_lease()) is not None:
            start_index = self._positions.get(decode_shard_name(lease.get_name()), 0)
            self._cursor = ShardCursor(self._job._client._native, lease, start_index, self._read_shard, self._prefetch)
            self._holder.cursors.append(cursor := self._cursor)
            self._read_batch()
            # Epochs that end with `break` save only at their start, when they hold no shard.
            if (
                self._queue_key is not None
                and cursor.is_exhausted
                and start_index == self._saved_positions.get(cursor.name)
            ):
                self._complete_shard(cursor)

    def _acquire_lease(self) -> _native.ShardLease | None:
        acquisition = self._queue._native.try_acquire_shard(self._job._record.worker_hashes)
        self._is_finished, self._next_poll_time = acquisition.is_finished, time.monotonic() + acquisition.retry_delay_s
        return acquisition.lease

    def _open_window(
        self, statuses: list[_RankStatus], is_in_loop: Callable[[], bool] | None
    ) -> contextlib.AbstractContextManager[Any]:
        job, cursor = self._job, None if self._batch is None else self._cursor
        first_offset = statuses[0].applied_offset
        job.batch_index, job.shard_name = (0, None) if cursor is None else (cursor.batch_index, cursor.name)
        job.is_padding, job.is_step_due, job._objects.has_unsaved_batches = cursor is None, True, True
        batch_index, trained_offset = self._abandoned_batches.get(job.shard_name or "", (0, 0))
        return job._enter_window(
            ProgressRecorder(job._client._native, _refuse_position) if cursor is None else cursor.recorder,
            0 if cursor is None else cursor.get_base_step(),
            is_in_loop,
            AppliedOffsets(0, {}) if cursor is None else cursor.get_applied_offsets(),
            _ALL_APPLIED if first_offset is None else AppliedOffsets(first_offset, {}),
            has_applied_load=cursor is not None and cursor.has_applied_load(),
            trained_offset=trained_offset if batch_index == job.batch_index else 0,
        )

    def _finish_batch(self) -> None:
        self._job._has_finished_unit, self._job._queue_batch = True, None
        self._job._watch_gradients()
        if self._cursor is not None and self._batch is not None:
            self._cursor.batch_index += 1
            self._position_changes[self._cursor.name] = self._cursor.batch_index
        self._batch = None

    def _save_position(self, iteration_index: int, *, is_final: bool = False) -> None:
        job = self._job
        self._gather_statuses(lambda: None)
        self._save_source()
        job._record.is_epoch_closed = is_final
        job._save_position([iteration_index, iteration_index + 1], 1)
        self._saved_positions = dict(self._positions)
        for cursor in [cursor for cursor in self._holder.cursors if cursor.is_exhausted]:
            self._complete_shard(cursor)

    def _complete_shard(self, cursor: ShardCursor) -> None:
        if cursor.complete():
            self._position_changes[cursor.name] = None
        self._holder.cursors.remove(cursor)
        self._next_poll_time = 0.0

    def _save_source(self) -> None:
        """A queue needs nothing beside the positions."""

    def _close_source(self) -> None:
        """The cursors close the readers of a queue."""


class LoaderStream(Stream):
    """Each rank iterates over its own loader, whose state is saved with the job."""

    _early_save_index = 1  # Only the first batch then depends on a state from before it. See LoaderReader.

    def __init__(self, job: _StreamJob, loader: Any, epoch: int) -> None:
        queue = job._client.create_queue(f"{JOB_PREFIX}{job._table.get_id()}", max_attempt_count=2**32 - 1)
        super().__init__(job, queue, lambda *_: self._reader, None)
        job._objects.exclude_loader(loader)
        self._reader, self._batch_size = LoaderReader(loader, job.name), getattr(loader, "batch_size", None)
        self._shard_names = [f"{epoch}/{rank}" for rank in range(len(job._worker_ids))]

    def describe_batching(self) -> dict[str, Any]:
        return {"stateful_loader_count": len(self._shard_names)}

    def describe_data(self) -> dict[str, int]:
        return {"batch_size": self._batch_size} if isinstance(self._batch_size, int) else {}

    def _restore_source(self, has_batches: bool) -> None:
        record, ranks = self._job._record, self._job._ranks
        options = {"has_remaining_batches": has_batches, "is_at_start": record.next_batch_index == 0}
        ranks.gather_results(lambda: self._reader.restore_position(record.loader_states[ranks.rank], **options))

    def _take_over_shards(self) -> None:
        self._job._save_loader = self._record_positions
        self._job._ranks.broadcast_result(lambda: self._queue.add_shards(self._shard_names))
        saved_positions = self._job._record.shard_positions.get("loaders", {})
        self._positions = {name: saved_positions.get(name, 0) for name in self._shard_names}
        self._job._record.shard_positions["loaders"] = self._positions

    def _acquire_lease(self) -> _native.ShardLease | None:
        self._is_finished = True  # With this rank's only shard, whose batches come first.
        return self._queue._native.take_shard(self._shard_names[self._job._ranks.rank])

    def _read_batch(self) -> None:
        cursor = self._cursor
        super()._read_batch()
        if cursor is not None and not cursor.is_open and not cursor.is_exhausted:
            raise SupersededError(f"another process has taken over the loader of job {self._job.name!r}")
        if cursor is not None and cursor.is_exhausted and cursor.get_applied_offsets().default > 0:
            raise make_mismatch_error(self._job.name)

    def _save_source(self) -> None:
        self._job._ranks.gather_results(self._reader.advance_position)
        self._record_positions()

    def _record_positions(self) -> None:
        self._job._record.loader_states = self._job._ranks.gather_results(self._reader.encode_position)

    def _close_source(self) -> None:
        self._reader.close()


def _copy_batch(batch: Any) -> Any:
    """The loop may modify its batch. A deep copy of a tensor would include all of its storage."""
    return tree_map(lambda leaf: leaf.detach().clone() if torch.is_tensor(leaf) else copy.copy(leaf), batch)


def _refuse_position(*_: object) -> "_native.Push":
    raise AssertionError("the pushes of padding are skipped")


def _watch_queue_gradients(client: Client, queue_name: str, batch_index: int) -> None:
    parameters = [p for p in list_live_parameters() if p.has_new_gradient and p.gradient_job_name == queue_name]
    watch_remaining_gradients([p for p in parameters if p.table.client is client], [], batch_index)


queue_module.batch_end_handlers.append(_watch_queue_gradients)
queue_module.helper_thread_tests.append(lambda: torch._C._current_graph_task_id() != -1)

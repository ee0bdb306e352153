"""Resumes training so that the servers and the local layers each train on every batch once."""

import contextlib
import dataclasses
import functools
import sys
import threading
import weakref
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import torch
from torch import distributed

from chainps import _native
from chainps._arguments import check_type, convert_integer, convert_string
from chainps._loop_tracker import track_calling_loop
from chainps._push_window import STEPS_PER_BATCH, STEPS_PER_PUSH, AppliedOffsets, Failures, ProgressRecorder, PushWindow
from chainps._shard_cursor import prefetch_batches
from chainps._write_buffer import STATE_KINDS, BufferedWrite, buffer_writes
from chainps.client import Client, _is_success
from chainps.errors import ConflictError, Error, InvalidArgumentError, UnsupportedOperationError
from chainps.snapshot import JOB_PREFIX
from chainps.torch.averaged_dense import AveragedDense
from chainps.torch.jobs.background_save import BackgroundSaver
from chainps.torch.jobs.batches import EpochBatches
from chainps.torch.jobs.final_state import FinalStateSaver
from chainps.torch.jobs.gate import Gate, JobStatus, admit_push_outside_batch, get_gate, is_buffering
from chainps.torch.jobs.gradients import watch_remaining_gradients
from chainps.torch.jobs.objects import JobObjects
from chainps.torch.jobs.padding import mask_gradients
from chainps.torch.jobs.progress import RankProgress
from chainps.torch.jobs.ranks import Ranks
from chainps.torch.jobs.record import Schedule, Slot
from chainps.torch.jobs.state import compute_checksum
from chainps.torch.jobs.store import JobStore, list_training_jobs, make_progress_assignment
from chainps.torch.jobs.stream import QueueBatch, ReadShard, Stream, open_stream, record_abandoned_batches
from chainps.torch.jobs.swap_backup import SwapBackup
from chainps.torch.load_policy import is_keeping_rows
from chainps.torch.parameter import ServerParameter, list_live_parameters, select_server_parameters
from chainps.torch.ranks import find_wrapper_group
from chainps.torch.server_tables.record import SYSTEM_TABLE_NAME
from chainps.torch.server_tables.trainers import count_other_trainers
from chainps.torch.server_tables.writes import forget_loaded_state


def resume(
    client: Client,
    objects: Mapping[str, Any],
    *,
    save_interval: int = 100,
    name: str | None = None,
    process_group: "distributed.ProcessGroup | None" = None,
    restore_hyperparameters: bool = False,
) -> "Job":
    """Restores `objects` and the data position from the servers, or starts a new job. All ranks must call it.

    Args:
        client: Has a `worker_id` that no other rank has.
        objects: Names everything with `state_dict()` and `load_state_dict()` that training changes: the model,
            optimizers, schedulers and gradient scaler. All ranks receive the parameters and optimizers of rank 0.
        save_interval: The number of iterations between saves. A restart computes at most that many again.
        name: Identifies the job in the cluster. By default, it is the `worker_id` of rank 0.
        process_group: The ranks that share the batches. By default all, or without torch.distributed, this process.
        restore_hyperparameters: Returns the optimizers' `param_groups` to their saved values without an error. It is
            for loops that scale a rate before each epoch, and is off because it would discard a new rate too
            (journal/restart-rules.md).
    """
    return Job(client, objects, save_interval, name, process_group, restore_hyperparameters)


class Job:
    """The result of `resume`.

    The position of a job is the call of `iterate_batches` or `run_once` in which it was last saved. Invariant: until a
    restarted program reaches that call, only a new `run_once` changes the servers, and at that call `objects` return to
    their saved state.

    Attributes:
        is_new: Whether the servers had no saved state of this job.
        epoch: The epoch in progress.
        batch_index: The index of the current batch among those of all ranks in its epoch, or in its shard.
        shard_name: In a stream, the shard of the current batch, unless that is padding.
        is_repeat: Whether the servers already have pushes of the current batch, which are therefore skipped.
        is_padding: Whether this rank has no batch of its own in this iteration, and so computes another's.
        is_step_due: Whether the current batch is the last of its `accumulation_steps`.
    """

    def __init__(
        self,
        client: Client,
        objects: Mapping[str, Any],
        save_interval: int,
        name: str | None,
        process_group: "distributed.ProcessGroup | None",
        restore_hyperparameters: bool,
    ) -> None:
        self._client = check_type("client", client, Client, "the result of chainps.connect()")
        self._save_interval = convert_integer("save_interval", save_interval, minimum=1)
        self._ranks, self._gate = Ranks(process_group), get_gate(client)
        self._ranks.gather_results(self._check_client)
        client._native.flush(None)  # An earlier attempt with this client may have a push in flight.
        client.forget_timed_out_pushes()
        self._objects = JobObjects(objects, self._ranks, restore_hyperparameters)
        for key, value in self._objects.by_key.items():
            if isinstance(value, torch.nn.Module) and any(isinstance(m, AveragedDense) for m in value.modules()):
                raise UnsupportedOperationError(
                    f"objects[{key!r}] has an AveragedDense, which a restart would train on some batches twice; make "
                    "it a local module, or use queue.iterate_batches() without a job"
                )
        if client._get_abandoned_window() is not None:
            client._run_deferred_writes()  # That batch's last writes belong to the progress that is read below.
            client._unfinished_window = None
        client._assign_without_step([])  # Raises in a superseded worker, before that fences its successor's saves.
        workers = self._ranks.gather_values((client.worker_id, client._initial_step, client._native.get_worker_hash()))
        self._worker_ids = [str(worker_id) for worker_id, _, _ in workers]
        if len(set(self._ranks.gather_values((client.worker_id, getattr(client, "local_rank", 0))))) < len(workers):
            raise InvalidArgumentError(f"each rank must have its own worker_id, got {self._worker_ids!r:.200}")
        self.name = self._worker_ids[0] if name is None else convert_string("name", name)
        if JOB_PREFIX + self.name == SYSTEM_TABLE_NAME:
            raise InvalidArgumentError(f"name must not be {self.name!r}, which is reserved for the tables' records")
        self._has_default_name = name is None
        self._end_abandoned_batches()

        self._store = JobStore.open_for_writing(client, self.name) if self._ranks.rank == 0 else None
        self._saver = BackgroundSaver(client, self._ranks, self._store)
        self._confirm_worker_ids()
        client_steps = {str(worker_id): step for worker_id, step, _ in workers}
        record, state, loaded_tables = self._ranks.broadcast_result(lambda: self._get_store().take_over(client_steps))
        if is_keeping_rows():
            record.table_ids, loaded_tables = {}, {}
        record.worker_hashes = sorted({*record.worker_hashes, *(worker_hash for _, _, worker_hash in workers)})
        client._own_workers.update(record.worker_hashes)
        client._native.sync(None)  # Pulls then have the writes of an interrupted `run_once`.
        table = client.get_table(JOB_PREFIX + self.name)
        self._record, self._table = record, table._native
        self._final_saver = FinalStateSaver(table, self._store, self._objects.by_key, self.name)
        self._finish_commit(self._check_completed_loads)
        self._backup = SwapBackup(client, self._get_store()) if len(workers) == client.ranks_per_session == 1 else None
        self._gate.get_backup = lambda: None
        if self._backup is not None:
            self._backup.restore_rows(record)
        self._earlier_schedules = record.schedules
        self._next_base_step = record.schedules[-1].get_end_step() if record.schedules else 0
        self._pushed_table_ids: set[int] = set()  # In the batches of this process.
        make_assignment = functools.partial(_make_progress_part, self._table, self._ranks.rank, self._pushed_table_ids)
        self._recorder = ProgressRecorder(client._native, make_assignment)
        self._previous_epoch: int | None = None  # Of the last call of iterate_batches.
        self._is_first_call = self._is_before_position = bool(state)
        self._has_finished_unit = self._is_committing = False
        self.is_new = not state
        self.epoch = self._first_epoch = record.epoch
        self.batch_index = record.next_batch_index * record.batching.get("accumulation_steps", 1)
        self.is_repeat, self.is_padding, self.is_step_due = False, False, True
        self.shard_name: str | None = None
        self._save_loader: Callable[[], None] | None = None  # Set during the epoch of a stateful loader.
        self._queue_batch: QueueBatch | None = None  # Set from its start until the program takes the next.
        self._accepts_differences = is_keeping_rows()
        self._ranks.gather_results(self._check_tables)
        self._ranks.gather_results(self._check_objects)
        self._objects.resume_states(record, state, self.name)
        record.object_tables = sorted({*record.object_tables, *self._list_object_tables()})
        if state and JOB_PREFIX + self.name in client._resumed_jobs and client._get_push_window() is None:
            self._discard_gradients()
        client._resumed_jobs.add(JOB_PREFIX + self.name)
        if not state and (previous_job := self._gate.job) is not None and previous_job.name != self.name:
            record.predecessors = {previous_job.name: previous_job.epoch}
        self._gate.trained_table_ids |= {*record.pushed_table_ids, *record.table_ids.values()}
        self._gate.load_recorders[self.name] = self._final_saver.record_load
        client._check_push_outside_batch = admit_push_outside_batch
        self._gate.replace_loads(self.name, loaded_tables)
        self._update_gate()

    def iterate_batches(
        self,
        dataset: Any,
        read_shard: ReadShard | None = None,
        *,
        epoch: int = 0,
        batch_size: int | None = None,
        shuffle: bool = False,
        seed: int = 0,
        prefetch: Callable[[Any], object] | None = None,
        accumulation_steps: int = 1,
        **loader_options: Any,
    ) -> Iterator[Any]:
        """Yields this rank's share of the batches that remain, and saves the job's state between them.

        The loop body must finish training on a batch before it takes the next. Its pushes are applied exactly once.
        All ranks run equally many iterations: a rank that has no batch left repeats another's, without its pushes.

        Args:
            dataset: A sequence or map-style `Dataset` that is equal on all ranks. Its items are samples, or without
                `batch_size` whole batches. Or a stream: a `chainps.Queue`, or this rank's own loader of batches, with
                `state_dict()` and `load_state_dict()`.
            read_shard: For a queue, as in `Queue.iterate_batches`.
            epoch: Increases from call to call. An epoch before `self.epoch` is complete, and yields nothing.
            shuffle: Permutes the items by a function of `seed` and `epoch`.
            prefetch: Receives each batch early, for example to call `EmbeddingCollection.prefetch`: by the client's
                `max_pending_steps` iterations, and at least by one.
            accumulation_steps: The number of consecutive batches that one rank takes for a step. See `is_step_due`.
            loader_options: Arguments of `DataLoader`, such as `num_workers`, `collate_fn` and `drop_last`.
        """
        epoch = convert_integer("epoch", epoch)
        if self._previous_epoch is not None and epoch <= self._previous_epoch:
            raise InvalidArgumentError(f"epoch must exceed {self._previous_epoch}, that of the last call, got {epoch}")
        options = {"batch_size": batch_size, "shuffle": shuffle, "accumulation_steps": accumulation_steps != 1}
        options = {name: value for name, value in options.items() if value} | loader_options
        batches = open_stream(self, dataset, read_shard, prefetch, epoch, options) or EpochBatches(
            dataset, epoch, batch_size, shuffle, seed, accumulation_steps, loader_options
        )
        is_begun = epoch == self.epoch and bool(self._record.schedules)
        is_ended = self._record.is_epoch_closed and "stateful_loader_count" in self._record.batching
        if is_begun and not is_ended and batches.describe_batching() != self._record.batching:
            raise ConflictError(
                f"job {self.name!r} began epoch {epoch} with {self._record.batching}, got "
                f"{batches.describe_batching()}; finish the epoch with the same batches, or pass a higher epoch"
            )
        self._previous_epoch = epoch
        return batches.run_epoch(epoch) if isinstance(batches, Stream) else self._run_epoch(epoch, batches, prefetch)

    def run_once(self, key: str, function: Callable[[], object]) -> bool:
        """Calls `function` unless the job has saved a call with `key`, and returns whether it did. All ranks call it.

        Its writes and loads reach the servers together with the state of `objects`, or not at all. Its own reads see
        them at once. Call it unconditionally, outside the batches. After `break`, it ends that epoch.
        """
        key, record = convert_string("key", key), self._record
        check_type("function", function, Callable, "a function without arguments")
        if self._client._get_push_window() is not None:
            raise UnsupportedOperationError(
                f"run_once({key!r}) is inside a batch, whose writes are applied once anyway"
            )
        self._enter_call("the key of run_once()", key)
        if key in record.once_keys:
            if self._is_before_position and key == record.position_key:
                self._restore_objects(reaches_position=True)
            return False
        if self._is_before_position and self.name in self._client._close_errors:
            raise ConflictError(
                f"run_once({key!r}) is new, but follows a repeated epoch before the saved position of job "
                f"{self.name!r}, as after early stopping; begin the loop with job.epoch, or call it before the loop"
            )
        if self._check_at_close in self._client._close_handlers:
            self._ranks.gather_results(self._check_repeated_code)
        if self._is_before_position:
            self._restore_objects(reaches_position=False)
        else:
            self._check_loads(include_earlier=False)
            self._objects.record_changes(record, is_epoch_start=False)
        writes, loaded_tables = self._collect_writes(function)
        if self._backup is not None and (writes or not self._is_before_position):  # Otherwise its batch is repeated.
            self._backup.drop_backup()
        self._is_committing = True
        self._objects.accept_arguments(record)
        record.once_keys.append(key)
        if not self._is_before_position:
            record.position_key, record.is_epoch_closed = key, record.is_epoch_closed or record.has_remaining_batches()
        for schedule in record.schedules:
            schedule.loaded_tables = sorted({*schedule.loaded_tables, *loaded_tables})
        if self._save_loader is not None:
            self._save_loader()
        self._save_objects(writes)
        self._client.sync()
        self._is_committing = False
        if self._is_before_position:
            self._objects.take_snapshot()
        self._finish_commit(self._gate.check_commit)
        self._gate.commit_checks = []
        return True

    def _finish_commit(self, check_loads: Callable[[], None]) -> None:
        """Another worker's push may have preceded a commit. Until that is checked, its staging table remains."""
        try:
            self._ranks.gather_results(check_loads)
        except ConflictError:
            self._drop_staged_writes()  # The conflict is reported once.
            raise
        self._drop_staged_writes()

    def _drop_staged_writes(self) -> None:
        self._record.staged_writes = []
        if self._store is not None:
            self._store.drop_staging_tables()

    def _check_completed_loads(self) -> None:
        names = {name for name, _, kind, _ in self._record.staged_writes if kind.startswith("REPLACE")}
        for table in self._client.list_tables() if names else ():
            if table.name in names and count_other_trainers(table):
                raise ConflictError(
                    f"another worker has trained {table.name!r} before job {self.name!r} completed its last load, "
                    "which may therefore be partial; load again in a new run_once(), inside overwrite_server_rows()"
                )

    def _collect_writes(self, function: Callable[[], object]) -> tuple[list[BufferedWrite], set[str]]:
        """Returns the writes of `function`, and the tables whose rows it has loaded. An error undoes its changes."""
        client, earlier_loads = self._client, dict(self._gate.earlier_loads)
        client.flush()
        self._share_writes()  # Waits for the other ranks.
        client.sync()
        self._objects.take_snapshot()
        structure, attributes = self._describe_structure(), self._objects.list_attributes()
        loaded_tables = self._gate.buffered_loads = set()
        self._gate.commit_checks = []
        try:
            with buffer_writes(client) as writes:
                try:
                    function()
                finally:
                    client._run_deferred_writes()
            self._ranks.gather_results(lambda: self._check_structure(structure, attributes))
            self._check_loads(include_earlier=True)
            self._ranks.gather_results(self._gate.check_commit)
            names = {write.table.get_spec().name for write in writes}
            names_by_rank = self._ranks.gather_values(names)
            if rank_names := set.union(*names_by_rank) - names_by_rank[0]:
                raise UnsupportedOperationError(
                    f"run_once() stores the writes of rank 0, which has not written to {sorted(rank_names)}; "
                    "make the same writes on all ranks, or write a rank's own table in a batch"
                )
        except BaseException:
            self._gate.buffered_loads, self._gate.earlier_loads = None, earlier_loads
            self._gate.rollback_count += 1
            for parameter in self._list_parameters():
                forget_loaded_state(parameter.table)
            with contextlib.suppress(Error):  # An object with a new structure cannot be restored.
                self._objects.restore_snapshot()
                client.sync()  # Each Dense pulls its values again.
            raise
        self._gate.buffered_loads = None
        value_names = {write.table.get_spec().name for write in writes if write.kind not in STATE_KINDS}
        return writes, self._ranks.gather_values(loaded_tables & value_names)[0]

    def _describe_structure(self) -> dict[str, object]:
        return self._objects.describe_structure() | {
            repr(p.table.name): p.requires_grad for p in self._list_parameters()
        }

    def _check_structure(self, old_structure: dict[str, object], old_attributes: dict[str, str]) -> None:
        for name, value in self._objects.list_attributes().items():
            if old_attributes.get(name, value) != value:
                raise UnsupportedOperationError(
                    f"run_once() has set {name} to {value}, which no state holds, so a restart would lack that; set it "
                    "in every run, from the epoch, or keep it in a buffer"
                )
        for name, description in self._describe_structure().items():
            if old_structure.get(name, description) != description:
                raise UnsupportedOperationError(
                    f"run_once() has frozen, unfrozen, added or removed parameters of {name}, which no state holds, so "
                    "a restart would lack that; do it in every run, as with requires_grad_(epoch >= 2)"
                )

    def _enter_call(self, description: str, arguments: object) -> None:
        if is_buffering(self._client) or self._is_committing:
            raise UnsupportedOperationError(
                f"a run_once() of job {self.name!r} has not returned; call the job after its function, or call "
                "resume() again after its error"
            )
        self._end_abandoned_batches()
        self._ranks.check_equal_values(description, arguments)
        record_abandoned_batches(self)
        self._client._finish_setups()  # No rank stores its proposal while another is still loading.
        self._update_gate()

    def _restore_objects(self, *, reaches_position: bool) -> None:
        record, objects = self._record, self._objects
        self._check_loads(include_earlier=False)
        if self._is_first_call:
            self._ranks.gather_results(lambda: objects.check_first_call(record, is_at_position=True))
        if record.changed_entries is None:  # Earlier releases have not recorded them.
            objects.record_changes(record, is_epoch_start=True)
        self._ranks.gather_results(lambda: objects.undo_repeats(record, self.name))
        self._is_before_position = not reaches_position
        self._update_gate()

    def _begin_epoch(self, epoch: int, batches: EpochBatches | Stream) -> bool:
        """Returns whether batches remain. It runs at the first request, as all epochs' iterators may exist at once."""
        record = self._record
        description = {"epoch": epoch, "batch_count": batches.batch_count} | batches.describe_batching()
        identity = batches.describe_data()
        self._enter_call("the dataset, epoch, batch_size, shuffle, seed and accumulation_steps", description)
        if isinstance(batches, EpochBatches) and not self._has_finished_unit:  # Each rank may modify its own items.
            self._ranks.check_equal_values("the checksum of the dataset's items", compute_checksum(identity))
        is_begun = epoch <= record.epoch and bool(record.schedules)
        is_finished = is_begun and (record.is_epoch_closed or record.next_batch_index >= batches.unit_count)
        is_position = self._is_before_position and is_begun and epoch == record.epoch and record.position_key is None
        self._ranks.gather_results(lambda: self._check_start(epoch, is_begun, is_position))
        if is_begun and epoch == record.epoch and (record.has_remaining_batches() or not is_finished):
            self._ranks.gather_results(lambda: self._check_data(epoch, batches))
        if is_position:
            self._restore_objects(reaches_position=True)
        self._is_first_call, handlers = False, self._client._close_handlers
        if self._is_before_position and epoch < self._first_epoch:
            self._client._close_errors[self.name] = ConflictError(
                f"the program has repeated epoch {epoch} of job {self.name!r}, but ended before its saved position in "
                f"epoch {self._first_epoch}, as early stopping may; begin the loop with job.epoch"
            )
        elif self._is_before_position and epoch == self._first_epoch and self._check_at_close not in handlers:
            handlers.insert(0, self._check_at_close)
        if epoch < self._first_epoch or (is_finished and epoch == record.epoch):
            return False
        if self._is_before_position and record.position_key is not None:
            raise ConflictError(
                f"job {self.name!r} was saved in run_once({record.position_key!r}), which this run has not called "
                f"before the new batches of epoch {epoch}; call it unconditionally. To extend a finished job, call "
                "that key before the loop, and a new one after it"
            )
        self._check_loads(include_earlier=True)
        self._is_before_position = False
        if not is_begun:
            self._objects.record_changes(record, is_epoch_start=True)
            self.epoch, self._earlier_schedules, self._save_loader = epoch, [], None
            self._record = dataclasses.replace(
                record, epoch=epoch, next_batch_index=0, load_end_index=0, batching=batches.describe_batching()
            )
            self._record.is_epoch_closed = False
        self._record.data_identity = identity
        self._record.order_checksums = batches.order_checksums if isinstance(batches, EpochBatches) else {}
        self._check_current_epoch(epoch)
        return batches.unit_count > 0

    def _check_at_close(self) -> None:
        if _is_success(sys.exception()):  # It must not mask the error that has ended the program early.
            self._check_repeated_code()

    def _check_repeated_code(self) -> None:
        """Call it if the program leaves the saved epoch elsewhere than at the saved call of `run_once`."""
        if self._is_before_position and (names := self._objects.list_changed_entries()):
            raise ConflictError(
                f"the program has changed {names[0]} again after epoch {self.epoch} of job {self.name!r}, and has then "
                f"omitted the saved run_once({self._record.position_key!r}), as early stopping may; to continue, call "
                "that key before the loop and begin with job.epoch + 1. In a new job, make that change in run_once()"
            )

    def _check_data(self, epoch: int, batches: EpochBatches | Stream) -> None:
        identity = self._record.data_identity
        is_comparable = isinstance(batches, EpochBatches) or self._ranks.rank == 0  # A loader belongs to its rank.
        if not identity or not is_comparable or self._accepts_differences:
            return
        is_reordered = isinstance(batches, EpochBatches) and batches.is_reordered(self._record.order_checksums)
        if is_reordered or not batches.has_data(identity):
            raise ConflictError(
                f"job {self.name!r} began epoch {epoch} with other items, another order or length, or another batch "
                "size, and could skip the wrong ones; seed each split and shuffle, or call resume() inside "
                "`with chainps.torch.keep_server_rows()` to continue at the same index"
            )

    def _check_objects(self) -> None:
        undone_modules = self._gate.undone_modules.pop(self.name, ())
        for key, value in self._objects.by_key.items():
            if self.is_new and not is_keeping_rows() and isinstance(value, torch.nn.Module) and value in undone_modules:
                self._gate.undone_modules[self.name] = weakref.WeakSet(undone_modules)
                raise ConflictError(
                    f"the restored checkpoint precedes the first save of job {self.name!r}, but objects[{key!r}] has "
                    "the undone training; restart the program, or construct the model again"
                )
        if not self.is_new:
            return  # Saved objects keep their keys.
        self._objects.check_optimized_layers()

    def _check_other_jobs(self) -> None:
        """Call it before the first new epoch of this process."""
        tables = [p.table for p in self._list_parameters() if p.requires_grad]
        records = list_training_jobs(self._get_store().table.client, *(table.name for table in tables))
        for table_name in sorted(records.keys() - self._client._resumed_jobs):
            name, record = table_name.removeprefix(JOB_PREFIX), records[table_name]
            if {*record.table_ids.values(), *record.pushed_table_ids}.isdisjoint(t._native.get_id() for t in tables):
                continue
            if record.predecessors.get(self.name) == self.epoch and not self.is_new:
                raise ConflictError(
                    f"job {name!r} has followed epoch {self.epoch} of job {self.name!r}, and would discard the local "
                    "training of a later one; end this loop at that epoch, and in a new job decide to stop in "
                    "job.run_once(). To train anyway, iterate inside `with chainps.torch.keep_server_rows()`"
                )
            if self.is_new and self._has_default_name and any(s.worker_ids[0] == name for s in record.schedules):
                raise ConflictError(
                    f"job {name!r} has trained these tables, but the worker_id gives this job the name {self.name!r}; "
                    f"pass name={self.name!r} to resume() for an independent worker. If this is a restart of that job, "
                    f"pass name={name!r}"
                )

    def _check_start(self, epoch: int, is_begun: bool, is_position: bool) -> None:
        record = self._record
        if self._is_first_call:
            self._check_tables()  # The program may have constructed its modules after `resume`.
        if not record.first_checksums or (self._is_first_call and is_begun and not is_position):
            self._objects.check_first_call(record, is_at_position=False)
        if epoch >= record.epoch:
            self._objects.check_arguments()
        may_conflict = (
            (self._has_default_name and not record.schedules) if self.is_new else self.epoch == self._first_epoch
        )
        if may_conflict and not is_begun and self._ranks.rank == 0 and not is_keeping_rows():
            self._check_other_jobs()
        if self._is_before_position and epoch > record.epoch and record.has_remaining_batches():
            is_stream = "batch_size" not in record.batching and bool(record.shard_positions)
            has_later_batches = is_stream or bool(self._select_schedules(record.next_batch_index))
            has_local_layers = any(map(_has_local_parameters, self._objects.by_key.values()))
            if has_later_batches and has_local_layers and not is_keeping_rows():
                raise ConflictError(
                    f"the local layers of job {self.name!r} lack the batches of epoch {self.epoch} from index "
                    f"{self.batch_index} on, because a crash or `break` preceded the next save, got epoch={epoch}; "
                    "begin with epoch=job.epoch to repeat them, or iterate inside "
                    "`with chainps.torch.keep_server_rows()` to continue without that training"
                )

    def _check_loads(self, *, include_earlier: bool) -> None:
        self._ranks.gather_results(lambda: self._gate.check_loads(self.name, include_earlier=include_earlier))

    def _check_client(self) -> None:
        if self._client.worker_id is None:
            raise InvalidArgumentError('client must have a worker_id, as in connect(file, f"trainer-{rank}"), got None')
        if self._gate.write_without_job is not None or is_buffering(self._client):
            raise UnsupportedOperationError(
                f"{self._gate.write_without_job or 'run_once()'} has preceded resume(), so a restart would repeat it; "
                "call resume() first, and then write in job.run_once(key, function)"
            )

    def _check_tables(self) -> None:
        record, parameters = self._record, self._list_parameters()
        loaded_names, self._gate.loads_without_job = self._gate.loads_without_job, set()
        for name in sorted(loaded_names.intersection(record.table_names)):
            raise ConflictError(
                f"load_state_dict() has overwritten {name!r} before resume() of the saved job {self.name!r}; load "
                "after resume(): initial weights if job.is_new, and others in job.run_once(key, function)"
            )
        if self._has_default_name and self._ranks.rank == 0 and record.schedules:
            names = {p.table.name for p in parameters if p.requires_grad and p.has_optimizer} - set(record.table_names)
            for name in sorted(names | (self._list_object_tables() - set(record.object_tables or record.table_names))):
                raise ConflictError(
                    f"job {self.name!r} has not trained {name!r}; pass a new name, or name={self.name!r} to continue it"
                )
        for table in (parameter.table for parameter in parameters):
            if record.table_ids.get(table.name) not in (None, table._native.get_id(), *record.unpushed_table_ids) and (
                self._client.get_table(table.name)._native.get_id() != record.table_ids[table.name]
            ):  # The second test excludes an older module that still exists.
                raise ConflictError(
                    f"table {table.name!r} was dropped after job {self.name!r} had trained it, and lacks the batches "
                    f"that the job would skip; drop the table {JOB_PREFIX + self.name!r} to start a new job, or call "
                    "resume() inside `with chainps.torch.keep_server_rows()` to continue with the current rows"
                )

    def _check_current_epoch(self, epoch: int) -> None:
        if epoch != self.epoch or self._record.is_epoch_closed:
            raise UnsupportedOperationError(
                f"a batch of epoch {epoch} was requested after job {self.name!r} began epoch {self.epoch} or called "
                "run_once(); iterate over the epochs one after another"
            )

    def _run_epoch(self, epoch: int, batches: EpochBatches, prefetch: Callable[[Any], object] | None) -> Iterator[Any]:
        if not self._begin_epoch(epoch, batches):
            return
        boundaries = self._plan_boundaries(batches.unit_count)
        self._share_writes()
        schedule = self._save_position(boundaries, batches.unit_size)
        step_shift, iteration_count, has_pushed = 0, 0, False  # Each save begins a schedule with higher steps.
        is_first_idle = False
        list_slots = functools.partial(schedule.iterate_slots, self._ranks.rank, batches.batch_count)
        loader = batches.load_batches(slot.batch_index for slot in list_slots())
        if prefetch is not None:
            loader = prefetch_batches(loader, prefetch, max(self._client.max_pending_steps, 1))
        for slot, batch in zip(list_slots(), loader, strict=True):
            self.is_step_due, self._objects.has_unsaved_batches = slot.slot_index == batches.unit_size - 1, True
            with self._open_window(slot, slot.base_step + step_shift, track_calling_loop()) as window:
                yield batch
                self._check_current_epoch(epoch)
                window.is_in_loop = None
                self._client._run_deferred_writes()  # Writes to a Dense belong to this batch.
            has_pushed |= window.offset >= STEPS_PER_PUSH
            if not self.is_step_due:
                if iteration_count < 2 and not slot.is_padding:
                    is_first_idle = self._check_accumulation(slot, is_first_idle, window.offset > 0)
                continue
            if slot.unit_index == 0 and not has_pushed and not self._has_finished_unit and self._is_untrained():
                raise UnsupportedOperationError(  # A save would count a batch that has not been trained on.
                    "the second batch of iterate_batches() was taken before any push for the first; step in each "
                    "iteration, or pass accumulation_steps and step if job.is_step_due, and pass prefetch= instead of "
                    "reading ahead"
                )
            self._has_finished_unit, iteration_count = True, iteration_count + 1
            self._watch_gradients()
            save_age = iteration_count % self._save_interval
            if slot.group.stop < batches.unit_count and self._saver.delay > 0:
                if save_age == 0:
                    self._saver.prepare_save(self._record, slot.group.stop, self._encode_objects())
                if save_age == min(self._saver.delay, self._save_interval - 1):
                    self._saver.start_write()
            elif slot.group.stop == batches.unit_count or save_age == 0:
                remaining_boundaries = [slot.group.stop, *(index for index in boundaries if index > slot.group.stop)]
                base_step = self._save_position(remaining_boundaries, batches.unit_size).base_step
                step_shift = base_step - slot.base_step - STEPS_PER_BATCH

    def _check_accumulation(self, slot: Slot, is_first_idle: bool, has_pushed: bool) -> bool:
        """Returns whether the first batch had no backward pass. A loop may defer all of a step's to its last batch."""
        has_gradient = has_pushed or any(parameter.has_new_gradient for parameter in self._list_parameters())
        if slot.batch_index == 0:
            return not has_gradient
        if is_first_idle and has_gradient:
            raise UnsupportedOperationError(
                "the second batch of iterate_batches() was taken before the backward pass of the first; pass "
                "prefetch= instead of reading ahead, and call client.push({}) for a batch that you skip"
            )
        return is_first_idle

    def _watch_gradients(self) -> None:
        parameters = [p for p in self._list_parameters() if p.has_new_gradient and p.gradient_job_name == self.name]
        watch_remaining_gradients(parameters, self._objects.by_key.values(), self.batch_index)

    def _is_untrained(self) -> bool:
        """A job is not new if its first start has saved, and was then refused."""
        return (
            self.is_new
            or self.epoch == 0
            or (self._ranks.rank == 0 and not self._get_store().read_progress(1)[0].job_step)
        )

    def _discard_gradients(self) -> None:
        """The gradients of an interrupted batch would be added to those of its repetition."""
        for parameter in self._list_parameters():
            if parameter.gradient_job_name == self.name or parameter.backward_group is not None:
                parameter.grad = parameter.skipped_gradient = parameter.backward_group = None
        for value in self._objects.by_key.values():
            if isinstance(value, torch.nn.Module | torch.optim.Optimizer):
                value.zero_grad()
            elif isinstance(value, torch.amp.GradScaler) and value.is_enabled():
                value._per_optimizer_states.clear()

    def _share_writes(self) -> None:
        parameters = self._list_parameters()
        common_names = set.intersection(*self._ranks.gather_values({parameter.table.name for parameter in parameters}))
        for parameter in parameters:
            group = parameter.process_group or find_wrapper_group()
            if group is not None and parameter.table.name in common_names:
                parameter.share_writes(group)

    def _open_window(
        self, slot: Slot, base_step: int, is_in_loop: Callable[[], bool] | None
    ) -> contextlib.AbstractContextManager[PushWindow]:
        self.batch_index, self.is_padding, self.shard_name = slot.batch_index, slot.is_padding, None
        return self._enter_window(
            self._recorder,
            base_step,
            is_in_loop,
            self._record.find_applied_offsets(self._earlier_schedules, slot.unit_index, slot.slot_index),
            self._record.find_applied_offsets(self._earlier_schedules, slot.group.start, slot.slot_index),
            has_applied_load=slot.group.start < self._record.load_end_index,
        )

    @contextlib.contextmanager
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
    ) -> Iterator[PushWindow]:
        client, thread_id = self._client, threading.get_ident()
        window = client._push_window = client._unfinished_window = PushWindow(
            recorder,
            base_step,
            self.name,
            is_in_loop,
            client._get_push_window(),
            self.is_padding,
            AppliedOffsets(STEPS_PER_BATCH, {}) if self.is_padding else offsets,
            first_rank_offsets,
            functools.partial(_check_push, self._gate, self.name, thread_id, self._pushed_table_ids),
            has_applied_load,
            trained_offset=trained_offset,
        )
        if self._backup is not None:
            self._backup.begin_batch([self.epoch, self.shard_name, self.batch_index], window)
            self._gate.get_backup = weakref.ref(self._backup)
        self.is_repeat = (offsets.default if self.is_padding else window.applied_offset) > 0
        self._gate.skipped_replacements.clear()
        self._gate.copies.clear()
        if self.is_repeat and not self.is_padding:
            client._mark_repeating_thread()
        is_masked = self.is_padding or trained_offset > 0
        try:
            with mask_gradients(client, self._objects.by_key.values()) if is_masked else contextlib.nullcontext():
                yield window
            client._unfinished_window = window.outer_window
            if self._backup is not None:
                self._backup.end_batch()
        except GeneratorExit:
            # While the interpreter exits, no call of the job can follow, and PyTorch aborts in state_dict().
            if client._push_window is window and self._objects.has_unsaved_batches and not sys.is_finalizing():
                with contextlib.suppress(Exception):  # A finalizer cannot raise, and a restart is then only refused.
                    self._objects.end_batches()
            raise
        finally:
            if client._push_window is window:  # An abandoned iterator may be finalized during a later epoch.
                client._push_window = window.outer_window

    def _end_abandoned_batches(self) -> None:
        """Keeps only the batch of another job whose loop encloses this one."""
        window = self._client._push_window
        while window and (window.job_name == self.name or window.is_in_loop is None or not window.is_in_loop()):
            window = window.outer_window
        self._client._push_window = window

    def _plan_boundaries(self, unit_count: int) -> list[int]:
        """If rank 0 pushes for all ranks, no iteration may mix applied units with others."""
        first_index = self._record.next_batch_index
        boundaries = {first_index, unit_count}
        gathered_tables = set(self._list_gathered_tables())
        for schedule in self._select_schedules(first_index) if gathered_tables else []:
            if len(schedule.worker_ids) > 1 and not gathered_tables <= set(schedule.gathered_tables):
                raise ConflictError(
                    f"job {self.name!r} was interrupted while DistributedDataParallel did not wrap the tables "
                    f"{sorted(gathered_tables)!r:.200}; finish epoch {self.epoch} with the same wrapping"
                )
            group = schedule.find_group(schedule.last_steps[0])
            boundaries |= {group.start, group.stop}
        return sorted(index for index in boundaries if first_index <= index <= unit_count)

    def _select_schedules(self, first_index: int) -> list[Schedule]:
        """Returns the schedules of earlier processes that have pushed a unit from `first_index` on."""
        schedules = self._earlier_schedules
        return [schedule for schedule in schedules if schedule.find_group(max(schedule.last_steps)).stop > first_index]

    def _save_position(self, boundaries: list[int], unit_size: int) -> Schedule:
        """Saves the state before the unit `boundaries[0]`, and returns the schedule from there on."""
        self._client._run_deferred_writes()
        self._client._native.sync(None)  # A checkpoint that has this save then also has every rank's earlier pushes.
        base_step, record = self._next_base_step, self._record
        last_steps = [base_step] * len(self._worker_ids)
        schedule = Schedule(
            self._worker_ids, last_steps, base_step, boundaries, self._list_gathered_tables(), unit_size
        )
        self._next_base_step = schedule.get_end_step()
        self._earlier_schedules = self._select_schedules(boundaries[0])
        record.schedules = [*self._earlier_schedules, schedule]
        record.next_batch_index, record.position_key = boundaries[0], None
        self._save_objects([])
        return schedule

    def _save_objects(self, writes: list[BufferedWrite]) -> None:
        """Commits the record, the objects' state and `writes` atomically, once all ranks have called it."""
        self._saver.finish_writes()
        self._record.save_count += 1
        state = self._encode_objects()
        written_ids = {write.table.get_id() for write in writes}
        self._record.unpushed_table_ids = sorted(set(self._record.unpushed_table_ids) - written_ids)
        self._ranks.broadcast_result(lambda: self._get_store().commit_snapshot(self._record, state, writes))
        self._update_gate()

    def _encode_objects(self) -> bytes:
        """Collective. Also updates the record's lists of tables."""
        record, parameters = self._record, self._list_parameters()
        table_ids = {p.table.name: p.table._native.get_id() for p in parameters if p.requires_grad and p.has_optimizer}
        record.replace_table_ids(table_ids, self._gate.trained_table_ids)
        record.table_names = sorted({*record.table_names, *(parameter.table.name for parameter in parameters)})
        record.object_tables = sorted({*record.object_tables, *self._list_object_tables()})
        self._gate.trained_table_ids |= set(record.table_ids.values())
        record.pushed_table_ids = sorted(self._gate.trained_table_ids)
        return self._objects.encode_states(record)

    def _update_gate(self) -> None:
        self._final_saver.save_count = self._record.save_count
        has_save = not self.is_new or self._record.save_count > 0
        if not self._is_before_position:
            self._client._close_errors.pop(self.name, None)
            self._client._close_handlers[:] = [h for h in self._client._close_handlers if not self._is_own_check(h)]
        self._gate.job = JobStatus(self.name, has_save, self._is_before_position, self.epoch, self._accepts_differences)
        if has_save:
            modules = filter(_has_local_parameters, self._objects.by_key.values())
            self._gate.saved_modules[self.name] = weakref.WeakSet(modules)

    def _is_own_check(self, handler: object) -> bool:
        """Includes that of an earlier result of `resume` with this name."""
        return isinstance(job := getattr(handler, "__self__", None), Job) and job.name == self.name

    def _get_store(self) -> JobStore:
        assert self._store is not None, "only rank 0 has it"
        return self._store

    def _confirm_worker_ids(self) -> None:
        """Raises SupersededError unless each rank still holds its id after rank 0 has opened the job's session.

        Invariant: the progress that a process saves is final. A successor that connects later also opens the job's
        session later, so it trains only after this process has lost the ability to save.
        """
        self._ranks.gather_values(None)
        self._client._assign_without_step([])
        self._ranks.gather_values(None)

    def _list_parameters(self) -> list[ServerParameter]:
        return [parameter for parameter in list_live_parameters() if parameter.table.client is self._client]

    def _list_gathered_tables(self) -> list[str]:
        parameters = self._list_parameters()
        return sorted({parameter.table.name for parameter in parameters if parameter.process_group is not None})

    def _list_object_tables(self) -> set[str]:
        modules = [value for value in self._objects.by_key.values() if isinstance(value, torch.nn.Module)]
        parameters = select_server_parameters(parameter for module in modules for parameter in module.parameters())
        return {parameter.table.name for parameter in parameters if parameter.requires_grad}


def _check_push(gate: Gate, job_name: str, thread_id: int, pushed_table_ids: set[int], table_ids: set[int]) -> None:
    """The order of other threads' pushes could differ in a restart. Those of autograd work for the iterating one."""
    if threading.get_ident() != thread_id and torch._C._current_graph_task_id() == -1:
        raise UnsupportedOperationError(
            f"job {job_name!r} iterates in another thread; give this thread its own client, or use push_async"
        )
    for table_id in table_ids:
        gate.check_training(table_id)
    gate.trained_table_ids |= table_ids
    pushed_table_ids |= table_ids


def _make_progress_part(
    table: _native.Table, rank: int, table_ids: set[int], job_step: int, load_job_step: int, failures: Failures
) -> "_native.Push":
    return make_progress_assignment(table, rank, RankProgress(job_step, load_job_step, failures, table_ids))


def _has_local_parameters(value: object) -> bool:
    parameters = value.parameters() if isinstance(value, torch.nn.Module) else ()
    return any(parameter.requires_grad and not isinstance(parameter, ServerParameter) for parameter in parameters)

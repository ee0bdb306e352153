"""Resumes training so that the servers and the local layers each train on every batch once."""

import contextlib
import functools
import weakref
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import torch
from torch import distributed

from chainps._arguments import check_type, convert_integer, convert_string
from chainps._push_window import STEPS_PER_BATCH, STEPS_PER_PUSH, ProgressRecorder, PushWindow
from chainps.client import Client
from chainps.errors import ArgumentTypeError, ConflictError, InvalidArgumentError, UnsupportedOperationError
from chainps.torch.batches import EpochBatches, prefetch_batches
from chainps.torch.dense_parameter import DenseParameter
from chainps.torch.dense_state import load_listeners
from chainps.torch.gradient import GradientRows
from chainps.torch.job_prologue import (
    are_factors_repeated,
    compute_rate_factors,
    compute_unscheduled_factors,
    list_learning_rates,
    list_reset_optimizers,
    undo_optimizer_resets,
    undo_prologue,
)
from chainps.torch.job_record import JobRecord, Schedule, find_applied_offsets
from chainps.torch.job_state import check_replicated_objects, decode_state, encode_state, replace_lazy_entries
from chainps.torch.job_store import JOB_PREFIX, JobStore, list_training_jobs, make_progress_assignment
from chainps.torch.load_policy import is_keeping_rows, keep_server_rows
from chainps.torch.loop_tracker import track_calling_loop
from chainps.torch.padding import find_wrapper_group, mask_gradients
from chainps.torch.parameter import Phase, ServerParameter, list_live_parameters

_Value = TypeVar("_Value")

_live_jobs: "weakref.WeakSet[Job]" = weakref.WeakSet()


def resume(
    client: Client,
    objects: Mapping[str, Any],
    *,
    save_interval: int = 100,
    name: str | None = None,
    process_group: "distributed.ProcessGroup | None" = None,
) -> "Job":
    """Restores `objects` and the data position from the servers, or starts a new job. All ranks must call it.

    Args:
        client: Has a `worker_id` that no other rank has.
        objects: Names everything with `state_dict()` and `load_state_dict()` that training changes: the model,
            optimizers, schedulers and gradient scaler. All ranks receive the state of rank 0.
        save_interval: The number of iterations between saves. A restart computes at most that many again.
        name: Identifies the job in the cluster. By default, it is the `worker_id` of rank 0.
        process_group: The ranks that share the batches. By default all, or without torch.distributed, this process.
    """
    return Job(client, objects, save_interval, name, process_group)


class Job:
    """The result of `resume`.

    Attributes:
        is_new: Whether the servers had no saved state of this job.
        epoch: The epoch in progress.
        batch_index: The index of the current batch among those of all ranks in its epoch.
        is_repeat: Whether the servers already have pushes of the current batch, which are therefore skipped.
        is_padding: Whether this rank has no batch of its own in this iteration, and so computes another rank's.
    """

    def __init__(
        self,
        client: Client,
        objects: Mapping[str, Any],
        save_interval: int,
        name: str | None,
        process_group: "distributed.ProcessGroup | None",
    ) -> None:
        self._client = check_type("client", client, Client, "the result of chainps.connect()")
        self._objects = _check_objects(objects)
        self._save_interval = convert_integer("save_interval", save_interval, minimum=1)
        self._ranks = _Ranks(process_group)
        if client.worker_id is None:
            raise InvalidArgumentError('client must have a worker_id, as in connect(file, f"trainer-{rank}"), got None')
        client._native.flush(None)  # An earlier attempt with this client may have a push in flight.
        client.forget_timed_out_pushes()
        check_replicated_objects(self._objects)  # It may send the writes of that attempt's last batch.
        if client._get_abandoned_window() is not None:
            client._run_deferred_writes()  # That batch's last writes belong to the progress that is read below.
            client._unfinished_window = None
        client._assign_without_step([])  # Raises in a superseded worker, before that fences its successor's saves.
        workers = self._ranks.gather_values((client.worker_id, client._initial_step))
        self._worker_ids = [worker_id for worker_id, _ in workers]
        if len(set(self._worker_ids)) < len(workers):
            raise InvalidArgumentError(f"each rank must have its own worker_id, got {self._worker_ids!r:.200}")
        self.name = self._worker_ids[0] if name is None else convert_string("name", name)
        self._end_abandoned_batches()

        client._complete_jobs.pop(self.name, None)
        self._store = JobStore.open_for_writing(client, self.name) if self._ranks.rank == 0 else None
        self._confirm_worker_ids()
        record, self._saved_state = self._ranks.broadcast_result(lambda: self._read_snapshot(dict(workers)))
        self._record = record or JobRecord()
        self._check_table_ids()
        self._earlier_schedules = self._record.schedules
        self._next_base_step = record.schedules[-1].get_end_step() if record and record.schedules else 0
        table = client.get_table(JOB_PREFIX + self.name)
        make_assignment = functools.partial(make_progress_assignment, table, self._ranks.rank)
        self._recorder = ProgressRecorder(client._native, make_assignment)
        self._previous_epoch: int | None = None  # Of the last call of iterate_batches.
        self.is_new = record is None
        self.epoch = self._first_epoch = self._record.epoch
        self._has_finished_batch = False
        self._has_later_pushes = workers[0][1] > self._record.client_step  # To any table.
        self.batch_index = self._record.next_batch_index
        self.is_repeat = self.is_padding = False
        self._loaded_objects: list[object] = []
        self._foreign_object_ids: set[int] = set()
        self._table_ids: set[int] = set()  # Of the record's `table_names`, as of this call or of a later save.
        self._has_later_load = False  # Whether any of the modules has loaded a state since this job's.
        _live_jobs.add(self)
        if self.is_new:
            encode_state(self._objects)  # A state that cannot be loaded is reported before any training.
        else:
            self._load_state()
            self._mark_resumed_tables()
            if table.name in client._resumed_jobs and client._get_push_window() is None:
                self._discard_gradients()
        self._saved_rates = list_learning_rates(self._objects)
        client._resumed_jobs.add(table.name)

    def iterate_batches(
        self,
        dataset: Any,
        *,
        epoch: int = 0,
        batch_size: int | None = None,
        shuffle: bool = False,
        seed: int = 0,
        prefetch: Callable[[Any], object] | None = None,
        **loader_options: Any,
    ) -> Iterator[Any]:
        """Yields this rank's share of the batches that remain, and saves the job's state between them.

        The loop body must finish training on a batch before it takes the next. Its pushes are applied exactly once.
        All ranks run equally many iterations: a rank that has no batch left repeats another's, without its pushes.

        Args:
            dataset: A sequence or map-style `Dataset` that is equal on all ranks. Its items are samples, or without
                `batch_size` whole batches.
            epoch: Increases from call to call. An epoch before `self.epoch` is complete, and yields nothing.
            shuffle: Permutes the items by a function of `seed` and `epoch`.
            prefetch: Receives each batch one iteration early, for example to call `EmbeddingCollection.prefetch`.
            loader_options: Arguments of `DataLoader`, such as `num_workers`, `collate_fn` and `drop_last`.
        """
        epoch = convert_integer("epoch", epoch)
        if self._previous_epoch is not None and epoch <= self._previous_epoch:
            raise InvalidArgumentError(f"epoch must exceed {self._previous_epoch}, that of the last call, got {epoch}")
        batches = EpochBatches(dataset, epoch, batch_size, shuffle, seed, loader_options)
        if epoch == self.epoch and self._record.schedules and batches.describe_batching() != self._record.batching:
            raise ConflictError(
                f"job {self.name!r} began epoch {epoch} with {self._record.batching}, got "
                f"{batches.describe_batching()}; finish the epoch with the same batches, or pass a higher epoch"
            )
        if self._previous_epoch is None:
            self._check_table_ids()  # The program may have constructed its modules after `resume`.
        if epoch > self._first_epoch and (self._previous_epoch is None or self._previous_epoch < self._first_epoch):
            self._check_saved_training(epoch)
        is_first_call, self._previous_epoch = self._previous_epoch is None, epoch
        if epoch >= self._first_epoch:
            return self._run_epoch(epoch, batches, prefetch, is_first_call)
        self._client._skipped_tables |= self._list_table_ids()
        self._resolve_ignored_writes(epoch)
        return iter(())

    def _begin_epoch(self, epoch: int, batches: EpochBatches, is_first_call: bool) -> None:
        """Runs when the first batch is requested, because a program may create the iterators of all epochs at once."""
        if epoch > self.epoch or not self._record.schedules:
            self.epoch, self._earlier_schedules = epoch, []
            factors = compute_rate_factors(self._objects, self._saved_rates)
            self._record = JobRecord(
                epoch,
                0,
                batches.describe_batching(),
                rate_factors=factors,
                first_rate_factors=self._record.first_rate_factors if self._record.schedules else factors,
                unscheduled_rate_factors=compute_unscheduled_factors(self._objects),
                # A new optimizer is empty without any reset.
                reset_optimizers=list_reset_optimizers(self._objects) if self._record.schedules else [],
            )
        elif epoch == self.epoch and (not is_first_call or self._has_foreign_state()):
            self._load_state()  # Undoes what the program did after each complete epoch, such as stepping a scheduler.
        elif epoch == self.epoch and not self._has_later_load:
            factors = compute_rate_factors(self._objects, self._saved_rates)
            has_repeated_factors = are_factors_repeated(factors, self._record)
            states = decode_state(self._saved_state)
            undo_prologue(self._objects, states, has_repeated_factors, len(self._worker_ids))
            undo_optimizer_resets(self._objects, states, self._record)
        self._saved_state = b""
        self._check_current_epoch(epoch)

    def _check_equal_batches(self, epoch: int, batches: EpochBatches) -> None:
        """The ranks divide one sequence of batches. With different ones, some samples would be trained on twice."""
        description = {"epoch": epoch, "batch_count": batches.batch_count} | batches.describe_batching()
        descriptions = self._ranks.gather_values(description)
        for rank, description in enumerate(descriptions):
            if description != descriptions[0]:
                raise InvalidArgumentError(
                    f"the dataset, epoch, batch_size, shuffle and seed must be equal on all ranks, got "
                    f"{descriptions[0]} on rank 0 and {description} on rank {rank}"
                )

    def _check_saved_training(self, epoch: int) -> None:
        """Call it if the program omits the saved epoch, whose batches since the save only a repetition restores."""
        has_later_batches = bool(self._select_schedules(self._record.next_batch_index))
        if has_later_batches and any(map(_has_local_parameters, self._objects.values())) and not is_keeping_rows():
            raise ConflictError(
                f"the local layers of job {self.name!r} lack the batches of epoch {self.epoch} from index "
                f"{self._record.next_batch_index} on, because a crash or `break` preceded the next save, got "
                f"epoch={epoch}; begin with epoch=job.epoch to repeat them, or call iterate_batches() inside "
                "`with chainps.torch.keep_server_rows()` to continue without that training"
            )

    def _check_table_ids(self) -> None:
        for table in (parameter.table for parameter in self._list_parameters()):
            if self._record.table_ids.get(table.name) not in (None, table._native.get_id()) and (
                self._client.get_table(table.name)._native.get_id() != self._record.table_ids[table.name]
            ):  # The second test excludes an older module that still exists.
                raise ConflictError(
                    f"table {table.name!r} was dropped after job {self.name!r} had trained it, and lacks the batches "
                    f"that the job would skip; drop the table {JOB_PREFIX + self.name!r} to start a new job, or call "
                    "resume() inside `with chainps.torch.keep_server_rows()` to continue with the current rows"
                )

    def _check_current_epoch(self, epoch: int) -> None:
        if epoch != self.epoch:
            raise UnsupportedOperationError(
                f"a batch of epoch {epoch} was requested after job {self.name!r} began epoch {self.epoch}; iterate "
                "over the epochs one after another"
            )

    def _run_epoch(
        self, epoch: int, batches: EpochBatches, prefetch: Callable[[Any], object] | None, is_first_call: bool
    ) -> Iterator[Any]:
        self._end_abandoned_batches()
        if self._client._resumed_tables.intersection(self._table_ids):
            self._client._run_deferred_writes()  # Those to a Dense are classified only now.
        self._resolve_ignored_writes(epoch)
        self._client._resumed_tables.difference_update(self._table_ids)
        self._check_equal_batches(epoch, batches)
        self._begin_epoch(epoch, batches, is_first_call)
        is_complete, is_repeated = self._record.next_batch_index >= batches.batch_count, bool(self._record.schedules)
        has_later_stage = is_repeated and self._ranks.broadcast_result(lambda: self._has_later_stage(is_complete))
        self._client._skipped_tables = self._list_table_ids() if has_later_stage else set()
        if is_complete:
            # The program may have been interrupted before a write that follows the epoch.
            if is_repeated and not has_later_stage:
                self._watch_for_later_stage()
                self._begin_training([p for p in self._list_parameters() if p.table.name in self._record.table_names])
            return
        rank, boundaries = self._ranks.rank, self._plan_boundaries(batches.batch_count)
        schedule = self._save_snapshot(boundaries)
        self._begin_training(self._list_parameters())
        base_step, is_save_due = schedule.base_step, False
        has_omitted_push = False  # Whether the previous batch is applied, and has made no push in this process.
        loader = batches.load_batches(group[rank % len(group)] for group in schedule.iterate_groups())
        if prefetch is not None:
            loader = prefetch_batches(loader, prefetch)
        for iteration_count, (group, batch) in enumerate(zip(schedule.iterate_groups(), loader, strict=True), 1):
            self.batch_index, self.is_padding = group[rank % len(group)], rank >= len(group)
            applied_offset, offsets_by_table = find_applied_offsets(self._earlier_schedules, self.batch_index)
            self.is_repeat = applied_offset > 0
            if self.is_padding:
                applied_offset = STEPS_PER_BATCH
            if has_omitted_push and applied_offset == 0 and not any(offsets_by_table.values()):
                self._mark_applied_gradients()  # With another number of ranks, another rank has the last applied push.
            window = PushWindow(
                self._recorder,
                base_step,
                self.name,
                track_calling_loop(),
                self._client._get_push_window(),
                self.is_padding,
                applied_offset,
                offsets_by_table,
                find_applied_offsets(self._earlier_schedules, group.start),
                group.start < self._record.load_end_index,
            )
            with self._open_window(window):
                yield batch
                self._check_current_epoch(epoch)
                window.is_in_loop = None
                self._client._run_deferred_writes()  # Writes to a Dense belong to this batch.
            if self.batch_index == 0 and not self._has_finished_batch and (epoch == 0 or self._is_untrained()):
                _check_first_batch(window)
            has_omitted_push = window.offset < STEPS_PER_PUSH <= applied_offset and not self.is_padding
            if has_omitted_push and applied_offset < STEPS_PER_BATCH:  # It omits the last applied push.
                self._mark_applied_gradients()
            self._has_finished_batch = True
            base_step += STEPS_PER_BATCH
            is_save_due = is_save_due or iteration_count % self._save_interval == 0
            if group.stop == batches.batch_count or (is_save_due and not self._is_accumulating(window)):
                remaining_boundaries = [group.stop, *(index for index in boundaries if index > group.stop)]
                base_step, is_save_due = self._save_snapshot(remaining_boundaries).base_step, False
        self._client._skipped_tables = set()

    def _mark_applied_gradients(self) -> None:
        for rows in self._list_pending_gradients():
            rows.is_applied = bool(rows.values.any())

    def _resolve_ignored_writes(self, epoch: int) -> None:
        """A write before the saved epoch, or an earlier one, is a repetition. One before a later epoch is new."""
        errors = [self._client._ignored_write_errors.pop(name, None) for name in self._record.table_names]
        if epoch > self._first_epoch and (error := next(filter(None, errors), None)) is not None:
            raise error

    def _is_untrained(self) -> bool:
        """A job is not new if its first start has saved, and was then refused."""
        return self.is_new or (self._store is not None and self._store.read_last_steps(1)[0] == [0])

    def _watch_for_later_stage(self) -> None:
        if self._store is not None:
            write_record = functools.partial(self._store.record_later_stage, self._next_base_step)
            self._client._complete_jobs[self.name] = (set(self._record.table_names), write_record)

    def _mark_resumed_tables(self) -> None:
        """A table that has replaced a saved one may have a later stage's training, or an unfinished initialization."""
        client, names, saved_ids = self._client, set(self._record.table_names), self._record.all_table_ids
        self._table_ids = {table._native.get_id() for table in client.list_tables() if table.name in names}
        client._resumed_tables.update(self._table_ids)
        client._initialized_tables.update(self._table_ids if saved_ids is None else saved_ids)

    def _list_table_ids(self) -> set[int]:
        """Returns those of the saved record, and those of the buffers that belong to them."""
        parameters = [p for p in self._list_parameters() if p.table._native.get_id() in self._table_ids]
        stores = {parameter.store for parameter in parameters if isinstance(parameter, DenseParameter)}
        return self._table_ids | {table._native.get_id() for store in stores for table in store.tables.values()}

    def _has_later_stage(self, is_complete: bool) -> bool:
        """Returns whether the program has trained since it left the loop, and so has made the writes that follow it."""
        assert self._store is not None
        end_step = self._store.read_later_stage()
        if not is_complete:  # Repeating the batches before a `break` adds schedules, but no job step.
            return end_step > max(self._store.read_last_steps(len(self._record.schedules[-1].worker_ids))[0])
        if end_step == self._next_base_step:
            return True
        # A stage that has its own client leaves no record in this job.
        if not self._has_later_pushes:
            return False
        records = list_training_jobs(self._store.table.client, *self._record.table_names)
        records.pop(self._store.table.name, None)
        return any(not self._is_earlier_stage(record) for record in records.values())

    def _is_earlier_stage(self, record: JobRecord) -> bool:
        is_same_worker = record.schedules[-1].worker_ids[0] == self._record.schedules[-1].worker_ids[0]
        return is_same_worker and record.client_step < self._record.client_step

    def _discard_gradients(self) -> None:
        """The gradients of an interrupted batch would be added to those of its repetition."""
        for parameter in self._list_parameters():
            if parameter.gradient_job_name == self.name or parameter.backward_group is not None:
                parameter.grad = parameter.skipped_gradient = parameter.backward_group = None
        for value in self._objects.values():
            if isinstance(value, torch.nn.Module | torch.optim.Optimizer):
                value.zero_grad()

    def _begin_training(self, parameters: list[ServerParameter]) -> None:
        """A batch's write is no initialization, even before this process's backward pass, or to a frozen module."""
        common_names = set.intersection(*self._ranks.gather_values({parameter.table.name for parameter in parameters}))
        for parameter in parameters:
            parameter.enter_phase(Phase.TRAINING)
            group = parameter.process_group or find_wrapper_group()
            if group is not None and parameter.table.name in common_names:
                parameter.share_writes(group)

    @contextlib.contextmanager
    def _open_window(self, window: PushWindow) -> Iterator[None]:
        self._client._push_window = self._client._unfinished_window = window
        if window.applied_offset > 0 and not window.is_padding:
            self._client._mark_repeating_thread()
        try:
            with (
                mask_gradients(self._client, self._objects.values()) if window.is_padding else contextlib.nullcontext()
            ):
                yield
            self._client._unfinished_window = window.outer_window
        finally:
            if self._client._push_window is window:  # An abandoned iterator may be finalized during a later epoch.
                self._client._push_window = window.outer_window

    def _end_abandoned_batches(self) -> None:
        """Keeps only the batch of another job whose loop encloses this one."""
        window = self._client._push_window
        while window and (window.job_name == self.name or window.is_in_loop is None or not window.is_in_loop()):
            window = window.outer_window
        self._client._push_window = window

    def _is_accumulating(self, window: PushWindow) -> bool:
        """Returns whether a rank has kept its gradients for a later batch's push. A restart would lose them."""
        has_gradient = bool(self._list_pending_gradients())
        return any(self._ranks.gather_values(has_gradient and window.offset < STEPS_PER_PUSH))

    def _list_pending_gradients(self) -> list[GradientRows]:
        gradients = [parameter.get_gradient_rows() for parameter in self._list_parameters()]
        return [rows for rows in gradients if rows and not rows.is_pushed and not rows.is_cleared]

    def _plan_boundaries(self, batch_count: int) -> list[int]:
        """If rank 0 pushes for all ranks, no iteration may mix applied batches with others."""
        first_index = self._record.next_batch_index
        boundaries = {first_index, batch_count}
        gathered_tables = set(self._list_gathered_tables())
        for schedule in self._select_schedules(first_index) if gathered_tables else []:
            if len(schedule.worker_ids) > 1 and not gathered_tables <= set(schedule.gathered_tables):
                raise ConflictError(
                    f"job {self.name!r} was interrupted while DistributedDataParallel did not wrap the tables "
                    f"{sorted(gathered_tables)!r:.200}; finish epoch {self.epoch} with the same wrapping"
                )
            group = schedule.find_group(schedule.last_steps[0])
            boundaries |= {group.start, group.stop}
        return sorted(index for index in boundaries if first_index <= index <= batch_count)

    def _select_schedules(self, first_index: int) -> list[Schedule]:
        """Returns the schedules of earlier processes that have pushed a batch from `first_index` on."""
        schedules = self._earlier_schedules
        return [schedule for schedule in schedules if schedule.find_group(max(schedule.last_steps)).stop > first_index]

    def _save_snapshot(self, boundaries: list[int]) -> Schedule:
        """Saves the state before the batch `boundaries[0]`, and returns the schedule from there on."""
        self._client._run_deferred_writes()
        self._client._native.sync(None)  # A checkpoint that has this save then also has every rank's earlier pushes.
        self._client._complete_jobs.pop(self.name, None)
        self._client._record_later_stage()
        last_steps = self._ranks.gather_values(self._next_base_step)  # Also waits for the other ranks.
        schedule = Schedule(self._worker_ids, last_steps, last_steps[0], boundaries, self._list_gathered_tables())
        self._next_base_step = schedule.get_end_step()
        self._earlier_schedules = self._select_schedules(boundaries[0])
        self._record.next_batch_index = boundaries[0]
        self._record.table_names = sorted({parameter.table.name for parameter in self._list_parameters()})
        self._table_ids = {parameter.table._native.get_id() for parameter in self._list_parameters()}
        self._record.all_table_ids = sorted(self._table_ids)
        self._record.table_ids = {
            p.table.name: p.table._native.get_id()
            for p in self._list_parameters()
            if p.requires_grad and p.has_optimizer
        }
        self._saved_rates = list_learning_rates(self._objects)
        self._record.client_step = self._client._native.get_last_step()
        self._record.schedules = [*self._earlier_schedules, schedule]
        self._ranks.broadcast_result(self._write_snapshot)
        self._watch_for_later_stage()
        return schedule

    def _write_snapshot(self) -> None:
        assert self._store is not None
        self._store.write_snapshot(self._record, encode_state(self._objects))

    def _read_snapshot(self, client_steps: dict[str, int]) -> tuple[JobRecord | None, bytes]:
        """Completes the saved record with the job steps that its ranks have reached since.

        Args:
            client_steps: By worker id, the `last_step` of each current rank when it connected.
        """
        assert self._store is not None
        if (record := self._store.read_record()) is None:
            return None, b""
        schedule, state = record.schedules[-1], self._store.read_state()
        absent_ids = [worker_id for worker_id in schedule.worker_ids if worker_id not in client_steps]
        with ThreadPoolExecutor() as executor:
            client_steps |= zip(absent_ids, executor.map(self._fence_worker, absent_ids), strict=True)
        if self._store.version == 1:
            self._convert_record(record, client_steps)
            if client_steps[schedule.worker_ids[0]] > record.client_step:
                self._store.record_later_stage(schedule.get_end_step())
            self._store.write_snapshot(record, state)  # From now on, other pushes of the workers cannot affect it.
        stored_steps, load_steps = self._store.read_last_steps(len(schedule.worker_ids))
        record.load_end_index = max(record.load_end_index, schedule.find_group(max(load_steps)).stop)
        schedule.last_steps = list(map(max, schedule.last_steps, stored_steps))
        if is_keeping_rows() or self._store.read_later_stage() > max(stored_steps):  # That stage may replace tables.
            record.table_ids = {}
        return record, state

    def _convert_record(self, record: JobRecord, client_steps: dict[str, int]) -> None:
        """Upgrades a record of format version 1, whose progress is the workers' `last_step`."""
        last_schedule = record.schedules[-1]
        record.load_end_index = last_schedule.boundaries[-1]  # That version has not recorded its loads.
        record.client_step = last_schedule.last_steps[0]
        for rank, worker_id in enumerate(last_schedule.worker_ids):
            if client_steps[worker_id] < last_schedule.last_steps[rank]:
                raise ConflictError(
                    f"job {self.name!r} was saved after step {last_schedule.last_steps[rank]} of {worker_id!r}, but "
                    f"this cluster has only step {client_steps[worker_id]}; drop the table {JOB_PREFIX + self.name!r} "
                    "to start a new job"
                )
            last_schedule.last_steps[rank] = client_steps[worker_id]
        for schedule in record.schedules:
            schedule.convert_client_steps()

    def _confirm_worker_ids(self) -> None:
        """Raises SupersededError unless each rank still holds its id after rank 0 has opened the job's session.

        Invariant: the progress that a process saves is final. A successor that connects later also opens the job's
        session later, so it trains only after this process has lost the ability to save.
        """
        self._ranks.gather_values(None)
        self._client._assign_without_step([])
        self._ranks.gather_values(None)

    def _fence_worker(self, worker_id: str) -> int:
        """Returns the final step of a former rank. Opening its session stops its pushes, even if it still runs."""
        with contextlib.closing(self._client._open_session(worker_id)) as session:
            return session.last_step

    def _list_parameters(self) -> list[ServerParameter]:
        return [parameter for parameter in list_live_parameters() if parameter.table.client is self._client]

    def _list_gathered_tables(self) -> list[str]:
        parameters = self._list_parameters()
        return sorted({parameter.table.name for parameter in parameters if parameter.process_group is not None})

    def _load_state(self) -> None:
        states = decode_state(self._saved_state)
        if states.keys() != self._objects.keys():
            raise ConflictError(
                f"job {self.name!r} was saved with the objects {sorted(states)}, got {sorted(self._objects)}; pass "
                "the same keys, or another name to start a new job"
            )
        with keep_server_rows():
            for key, value in self._objects.items():
                replace_lazy_entries(value, states[key])
                value.load_state_dict(states[key])
        self._loaded_objects = list(_iterate_stateful_objects(self._objects))
        for job in _live_jobs:
            job._foreign_object_ids.update(map(id, self._loaded_objects))
        self._foreign_object_ids.clear()
        self._has_later_load = False

    def _has_foreign_state(self) -> bool:
        """Returns whether another job has loaded its state into any of the objects since this one did."""
        return not self._foreign_object_ids.isdisjoint(map(id, self._loaded_objects))


class _Ranks:
    """The collectives of a process group, or of one process without torch.distributed."""

    def __init__(self, group: "distributed.ProcessGroup | None") -> None:
        is_distributed = distributed.is_available() and distributed.is_initialized()
        self._group = group
        self._rank_count = distributed.get_world_size(group) if is_distributed else 1
        self.rank = distributed.get_rank(group) if is_distributed else 0

    def gather_values(self, value: _Value) -> list[_Value]:
        values = [value] * self._rank_count
        if self._rank_count > 1:
            distributed.all_gather_object(values, value, self._group)
        return values

    def broadcast_result(self, function: Callable[[], _Value]) -> _Value:
        """Calls `function` on rank 0, while the other ranks wait for its result."""
        results: list[Any] = [function() if self.rank == 0 else None]
        if self._rank_count > 1:
            source = 0 if self._group is None else distributed.get_global_rank(self._group, 0)
            distributed.broadcast_object_list(results, source, self._group)
        result: _Value = results[0]
        return result


def _record_load(layer: torch.nn.Module) -> None:
    for job in list(_live_jobs):
        if job._saved_state and not job._has_later_load:
            job._has_later_load = id(layer) in map(id, job._loaded_objects)


load_listeners.append(_record_load)


def _check_objects(objects: Mapping[str, Any]) -> dict[str, Any]:
    for key, value in check_type("objects", objects, Mapping, 'a dictionary such as {"model": model}').items():
        if not hasattr(value, "state_dict") or not hasattr(value, "load_state_dict"):
            raise ArgumentTypeError(f"objects[{key!r}] must have state_dict() and load_state_dict(), got {value!r:.80}")
    return dict(objects)


def _has_local_parameters(value: object) -> bool:
    parameters = value.parameters() if isinstance(value, torch.nn.Module) else ()
    return any(parameter.requires_grad and not isinstance(parameter, ServerParameter) for parameter in parameters)


def _iterate_stateful_objects(objects: Mapping[str, Any]) -> Iterator[object]:
    """Includes layers, because one job may have a part of another's model."""
    for value in objects.values():
        yield from value.modules() if isinstance(value, torch.nn.Module) else [value]


def _check_first_batch(window: PushWindow) -> None:
    """Detects a loop that reads ahead, for which a save would count a batch that has not been trained on."""
    if window.offset < STEPS_PER_PUSH:
        raise UnsupportedOperationError(
            "the second batch of iterate_batches() was taken before any push for the first; call optimizer.step() in "
            "each iteration, accumulate gradients over parts of one batch, and pass prefetch= instead of reading ahead"
        )

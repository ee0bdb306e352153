"""Skips the pushes of a batch that an earlier process has made. `_native.BatchPushes` numbers them."""

import dataclasses
from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeAlias

import numpy as np

from chainps import _native
from chainps._arguments import convert_timeout, decode_values

# A job has its own steps, which are unrelated to the client's. A job step is the base step of a batch plus an offset.
STEPS_PER_PUSH = _native.OFFSETS_PER_PUSH
STEPS_PER_BATCH = _native.OFFSETS_PER_BATCH

Failures: TypeAlias = Sequence[Sequence[int]]  # See FailedPushes in src/queue/batch_pushes.h.


class AppliedOffsets(NamedTuple):
    """The servers already have a batch's pushes and writes up to these offsets, except `failures`."""

    default: int
    # A table has more if rank 0 has pushed it for all ranks, and fewer if a load has erased them.
    by_table: dict[str, int]
    failures: Failures = ()

    def get_offset(self, table_name: str) -> int:
        return self.by_table.get(table_name, self.default)


class ProgressRecorder:
    """Stores a rank's job step and its batch's failures on the servers, as a part of each of its pushes."""

    def __init__(self, client: _native.Client, make_assignment: Callable[[int, int, Failures], "_native.Push"]) -> None:
        self.load_job_step = 0  # Of the last load. It is stored with the job step.
        self.client, self.make_assignment = client, make_assignment
        self.history = _native.PushHistory()
        # By the slot in `history`: the table ids of the parts that were removed, and the part that was added.
        self.changes: dict[int, tuple[set[int], _native.Push]] = {}


@dataclasses.dataclass
class PushWindow:
    """The job steps of one batch."""

    recorder: ProgressRecorder
    base_step: int
    job_name: str
    is_in_loop: Callable[[], bool] | None  # Tests whether the `for` loop that has received the batch is still running.
    outer_window: "PushWindow | None"  # Of another job, in whose batch this job runs.
    is_padding: bool
    applied_offsets: AppliedOffsets
    first_rank_offsets: AppliedOffsets
    check_push: Callable[[set[int]], None]  # Receives the ids of a push's tables, and may refuse it.
    has_applied_load: bool  # Whether an earlier process has loaded a state in this batch, or in a later one.
    trained_offset: int = 0  # The local layers already have the backward passes that precede this offset.

    def __post_init__(self) -> None:
        self._pushes = _native.BatchPushes(self.job_name, self.recorder.history, self.applied_offsets.failures)

    @property
    def offset(self) -> int:
        """That of the last push or write."""
        return self._pushes.get_offset()

    @property
    def applied_offset(self) -> int:
        return self.applied_offsets.default

    def is_next_push_skipped(self) -> bool:
        return self.offset // STEPS_PER_PUSH < self.applied_offset // STEPS_PER_PUSH

    def is_next_write_skipped(self, table_name: str) -> bool:
        return self.offset < self.applied_offsets.get_offset(table_name)

    def follow_writes(self, table_name: str, write_count: int) -> bool:
        """Takes the job steps of writes that rank 0 sends for all ranks. Returns whether that rank skips the first."""
        is_skipped = self.offset < self.first_rank_offsets.get_offset(table_name)
        self._pushes.follow_writes(write_count)
        return is_skipped

    def mark_next_write_as_load(self) -> None:
        self.recorder.load_job_step = self.base_step + self.offset + 1

    def admit_push(
        self,
        pushes: list["_native.Push"],
        step: int | None,
        timeout: float | None,
        is_write: bool,
        receipt: _native.PushReceipt,
    ) -> _native.PushAdmission | None:
        """Returns None if `pushes` are to be sent, after it has removed their applied parts and added their job step.

        Invariant: a part is removed only if an earlier process has applied it.
        """
        self.check_push(set(table_ids := [push[0].get_id() for push in pushes]))
        recorder, offsets = self.recorder, self.applied_offsets
        table_offsets = [offsets.get_offset(push[0].get_spec().name) for push in pushes] if offsets.by_table else []
        admission = self._pushes.admit_push(
            recorder.client, step, convert_timeout(timeout), is_write, min([offsets.default, *table_offsets]), receipt
        )
        if (action := admission.action) == _native.PushAction.FAIL:
            return admission
        if action == _native.PushAction.SKIP:  # The client refuses NaN, also in a repeated batch.
            return admission if all(np.isfinite(decode_values(push[2])).all() for push in pushes) else None
        if action == _native.PushAction.SEND:
            offset = self.offset
            recorder.changes[admission.slot] = (
                {table_ids[index] for index, table_offset in enumerate(table_offsets) if offset <= table_offset},
                recorder.make_assignment(self.base_step + offset, recorder.load_job_step, self._pushes.list_failures()),
            )
        applied_ids, progress_part = recorder.changes[admission.slot]
        pushes[:] = [push for push, table_id in zip(pushes, table_ids, strict=True) if table_id not in applied_ids]
        pushes.append(progress_part)
        return None

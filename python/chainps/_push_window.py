"""Numbers the pushes of one batch of a `chainps.torch.Job`, and skips those that an earlier process has made."""

import dataclasses
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from chainps import _native
from chainps._arguments import convert_timeout, decode_values
from chainps.errors import ConflictError, Error, ResourceExhaustedError, TimeoutError

# A job has its own steps, which are unrelated to the client's. The nth push of a batch has the job step
# `base_step + n * STEPS_PER_PUSH`, and the writes to parameters after it have the following ones. Whether a write
# changes anything can depend on the rows, so writes must not shift the steps of the pushes.
STEPS_PER_PUSH = 1_000_000
STEPS_PER_BATCH = 1_000_000 * STEPS_PER_PUSH


class _SentPush(NamedTuple):
    job_step: int
    table_ids: set[int]
    step: int | None  # The caller's argument.
    previous_last_step: int  # The client's, before the push.


class AppliedOffsets(NamedTuple):
    """The servers already have a batch's pushes and writes up to these offsets."""

    default: int
    # A table has more if rank 0 has pushed it for all ranks, and fewer if a load has erased them.
    by_table: dict[str, int]

    def get_offset(self, table_name: str) -> int:
        return self.by_table.get(table_name, self.default)


class ProgressRecorder:
    """Stores a rank's job step on the servers, as a part of each of its pushes.

    Invariant: a stored job step means that the caller has received the outcome of each earlier push, or that the push
    was applied. A push is therefore sent only after its predecessor has completed.
    """

    def __init__(self, client: _native.Client, make_assignment: Callable[[int, int], "_native.Push"]) -> None:
        self.load_job_step = 0  # Of the last load. It is stored with the job step.
        self._client = client
        self._make_assignment = make_assignment
        self._acknowledged_job_step: int | None = None
        self._unacknowledged_push: _SentPush | None = None

    def find_retried_job_step(self, step: int | None) -> int | None:
        """Returns the job step of the push that a push with `step` retries, if there is one."""
        sent = self._get_unacknowledged_push()
        if step is None:
            return None
        if step == self._client.get_last_step():
            return self._acknowledged_job_step
        return sent.job_step if sent is not None and sent.step in (None, step) else None

    def is_last_step(self, step: int | None) -> bool:
        return bool(step) and step == self._client.get_last_step()

    def await_last_push(self, timeout: float | None) -> _SentPush | None:
        """Returns the last push if it has failed. Raises its error if the caller has not received that."""
        if self._get_unacknowledged_push() is not None:
            self._client.flush(convert_timeout(timeout))
        return self._get_unacknowledged_push()

    def add_assignment(self, pushes: list["_native.Push"], job_step: int, step: int | None) -> None:
        if step != (last_step := self._client.get_last_step()):
            self._unacknowledged_push = _SentPush(job_step, _list_table_ids(pushes), step, last_step)
        pushes.append(self._make_assignment(job_step, self.load_job_step))

    def send_without_step(self, send: Callable[[], None]) -> None:
        """Sends the last admitted push, whose outcome `last_step` will not show.

        Only a refusal frees its job step for a retry. After a timeout or an interrupt it may still be applied.
        """
        sent, self._unacknowledged_push = self._unacknowledged_push, None
        try:
            send()
        except Error as error:
            if not isinstance(error, TimeoutError):
                self._unacknowledged_push = sent
            raise

    def _get_unacknowledged_push(self) -> _SentPush | None:
        sent = self._unacknowledged_push
        if sent is not None and self._client.get_last_step() > sent.previous_last_step:
            self._acknowledged_job_step, self._unacknowledged_push = sent.job_step, None
        return self._unacknowledged_push


@dataclasses.dataclass
class PushWindow:
    """The job steps of one batch. An offset is a job step minus `base_step`."""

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
    offset: int = 0  # Of the last push or write.
    _previous_offset: int = 0
    _is_new_push: bool = False  # Whether the last admitted push has advanced `offset`.
    _table_ids: set[int] = dataclasses.field(default_factory=set)  # Of the last admitted push.
    _invalid_offset: int | None = None  # Of the last admitted push, if its values were refused.

    @property
    def applied_offset(self) -> int:
        return self.applied_offsets.default

    def is_next_push_skipped(self) -> bool:
        return self._get_next_push_offset() <= self.applied_offset

    def is_next_write_skipped(self, table_name: str) -> bool:
        return self.offset < self.applied_offsets.get_offset(table_name)

    def follow_writes(self, table_name: str, write_count: int) -> bool:
        """Takes the job steps of writes that rank 0 sends for all ranks. Returns whether that rank skips the first."""
        is_skipped = self.offset < self.first_rank_offsets.get_offset(table_name)
        for _ in range(write_count):
            self._advance_offset(is_write=True)
        return is_skipped

    def mark_next_write_as_load(self) -> None:
        self.recorder.load_job_step = self.base_step + self.offset + 1

    def admit_push(self, pushes: list["_native.Push"], step: int | None, timeout: float | None, is_write: bool) -> bool:
        """Returns whether to send `pushes`, after it has removed their applied parts and added their job step."""
        self.check_push(table_ids := _list_table_ids(pushes))
        self._is_new_push = False
        job_step = self.recorder.find_retried_job_step(step)
        is_finite = all(np.isfinite(decode_values(push[2])).all() for push in pushes)
        if not is_finite and (is_write or job_step is not None):
            return True  # The client refuses it, and it would shift no later push.
        if job_step is None:
            failed_push = self.recorder.await_last_push(timeout)
            is_replacement = self._invalid_offset == self.offset and self._table_ids == table_ids
            # A retry keeps its job step, because a restarted process may need no retry.
            if is_replacement or (failed_push is not None and self._is_retry(failed_push, pushes)):
                self.offset = self._previous_offset
            self._advance_offset(is_write)
            self._is_new_push, self._table_ids, self._invalid_offset = True, table_ids, None
            if not is_finite:
                self.mark_invalid_push()
                return True  # The client refuses it, also in a repeated batch.
            if self.offset <= self.applied_offset and not self._select_unapplied_parts(pushes):
                return False
            if self.recorder.is_last_step(step):  # The client would take the push for a retry, and apply nothing.
                self.release_refused_push()
                raise ConflictError(
                    f"step must exceed last_step for a push that job {self.job_name!r} has not applied, got {step}; "
                    "omit step inside a job"
                )
            job_step = self.base_step + self.offset
        pushes[:] = self._select_unapplied_parts(pushes)
        self.recorder.add_assignment(pushes, job_step, step)
        return True

    def mark_invalid_push(self) -> None:
        """Lets a replacement with the same tables take the job step of the last push, whose values were refused.

        Invariant: no other push takes it. A repeated batch may see no refusal, and would then number that push anew.
        """
        if self._is_new_push:
            self._invalid_offset = self.offset

    def release_refused_push(self) -> None:
        """Returns the job step of a push that was not submitted. A repeated batch would not make it."""
        if self._is_new_push:
            self.offset = self._previous_offset

    def _get_next_push_offset(self) -> int:
        return (self.offset // STEPS_PER_PUSH + 1) * STEPS_PER_PUSH

    def _advance_offset(self, is_write: bool) -> None:
        offset = self.offset + 1 if is_write else self._get_next_push_offset()
        if offset >= STEPS_PER_BATCH or (is_write and offset % STEPS_PER_PUSH == 0):
            raise ResourceExhaustedError(
                f"one batch of a job may make at most {STEPS_PER_BATCH // STEPS_PER_PUSH - 1} pushes, and "
                f"{STEPS_PER_PUSH - 1} writes to parameters after each"
            )
        self._previous_offset, self.offset = self.offset, offset

    def _is_retry(self, failed_push: _SentPush, pushes: list["_native.Push"]) -> bool:
        has_equal_tables = failed_push.table_ids == _list_table_ids(self._select_unapplied_parts(pushes))
        return has_equal_tables and failed_push.job_step == self.base_step + self.offset

    def _select_unapplied_parts(self, pushes: list["_native.Push"]) -> list["_native.Push"]:
        if not (offsets := self.applied_offsets).by_table:
            return pushes if self.offset > offsets.default else []
        return [push for push in pushes if self.offset > offsets.get_offset(push[0].get_spec().name)]


def _list_table_ids(pushes: list["_native.Push"]) -> set[int]:
    return {push[0].get_id() for push in pushes}

"""Numbers the pushes of one batch of a `chainps.torch.Job`, and skips those that an earlier process has made."""

import dataclasses
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainps import _native
from chainps._arguments import convert_timeout, decode_values, split_rows
from chainps.errors import ConflictError, Error, InvalidArgumentError, ResourceExhaustedError, TimeoutError

# A job has its own steps, which are unrelated to the client's. The nth push of a batch has the job step
# `base_step + n * STEPS_PER_PUSH`, and the writes to parameters after it have the following ones. Whether a write
# changes anything can depend on the rows, so writes must not shift the steps of the pushes.
STEPS_PER_PUSH = 1_000_000
STEPS_PER_BATCH = 1_000_000 * STEPS_PER_PUSH


class _SentPush(NamedTuple):
    job_step: int
    applied_table_ids: set[int]  # Of the parts that were removed.
    progress_part: "_native.Push"
    receipt: _native.PushReceipt  # Has the step that the client has given to the push, once it is submitted.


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
        self._last_push: _SentPush | None = None
        self._acknowledged_push: _SentPush | None = None  # The last one before `_last_push`.

    def find_repeated_push(self, step: int | None) -> _SentPush | None:
        """Returns the push that has really been submitted with `step`, unless it has failed and so freed the step."""
        if step is None:
            return None
        for sent in (self._last_push, self._acknowledged_push):
            # In this order, an acknowledgement between the two tests changes nothing.
            if sent and sent.receipt.get_step() == step and (sent.receipt.is_pending() or self._is_acknowledged(sent)):
                return sent
        return None

    def has_pushes(self) -> bool:
        return self._last_push is not None or self._acknowledged_push is not None

    def is_last_step(self, step: int | None) -> bool:
        return bool(step) and step == self._client.get_last_step()

    def await_last_push(self, timeout: float | None) -> _SentPush | None:
        """Returns the last push if it has failed. Raises its error if the caller has not received that."""
        if (sent := self._last_push) is None or self._is_acknowledged(sent):
            return None
        self._client.flush(convert_timeout(timeout))
        return None if self._is_acknowledged(sent) else sent

    def record_push(self, job_step: int, applied_table_ids: set[int], receipt: _native.PushReceipt) -> "_native.Push":
        """Returns the part that stores `job_step`."""
        if self._last_push is not None and self._is_acknowledged(self._last_push):
            self._acknowledged_push = self._last_push
        progress_part = self._make_assignment(job_step, self.load_job_step)
        self._last_push = _SentPush(job_step, applied_table_ids, progress_part, receipt)
        return progress_part

    def send_without_step(self, send: Callable[[], None]) -> None:
        """Sends the last admitted push, whose outcome `last_step` will not show.

        Only a refusal frees its job step for a retry. After a timeout or an interrupt it may still be applied.
        """
        sent, self._last_push = self._last_push, None
        try:
            send()
        except Error as error:
            if not isinstance(error, TimeoutError):
                self._last_push = sent
            raise

    def _is_acknowledged(self, sent: _SentPush) -> bool:
        step = sent.receipt.get_step()
        return step is not None and step <= self._client.get_last_step()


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
    trained_offset: int = 0  # The local layers already have the backward passes that precede this offset.
    _previous_offset: int = 0
    _is_new_push: bool = False  # Whether the last admitted push has advanced `offset`.
    _row_ids: dict[int, NDArray[np.uint64]] = dataclasses.field(default_factory=dict)  # Of that push, by table id.
    _invalid_offset: int | None = None  # Of the last admitted push, if its values were refused.

    @property
    def applied_offset(self) -> int:
        return self.applied_offsets.default

    def is_next_push_skipped(self) -> bool:
        return _get_next_offset(self.offset, is_write=False) <= self.applied_offset

    def is_next_write_skipped(self, table_name: str) -> bool:
        return self.offset < self.applied_offsets.get_offset(table_name)

    def follow_writes(self, table_name: str, write_count: int) -> bool:
        """Takes the job steps of writes that rank 0 sends for all ranks. Returns whether that rank skips the first."""
        is_skipped = self.offset < self.first_rank_offsets.get_offset(table_name)
        for _ in range(write_count):
            self._previous_offset, self.offset = self.offset, _get_next_offset(self.offset, is_write=True)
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
    ) -> bool:
        """Returns whether to send `pushes`, after it has removed their applied parts and added their job step.

        Invariant: a part is removed only if an earlier process has applied it. A repeat of a step is sent as its
        original was, so the client alone decides, by comparing the data, whether it is the same push.
        """
        self.check_push(table_ids := _list_table_ids(pushes))
        self._is_new_push = False
        if (original := self.recorder.find_repeated_push(step)) is not None:
            pushes[:] = [push for push in pushes if push[0].get_id() not in original.applied_table_ids]
            pushes.append(original.progress_part)
            return True
        is_finite = all(np.isfinite(decode_values(push[2])).all() for push in pushes)
        if not is_finite and is_write:
            return True  # The client refuses it, and it would shift no later push.
        failed_push = self.recorder.await_last_push(timeout)
        has_failed = self._invalid_offset == self.offset or (
            failed_push is not None and failed_push.job_step == self.base_step + self.offset
        )
        # A replacement keeps the job step, because a restarted process may need none.
        previous_offset = self._previous_offset if has_failed and self._has_same_rows(pushes) else self.offset
        row_ids = {push[0].get_id(): push[1].copy() for push in pushes}
        offset = _get_next_offset(previous_offset, is_write)
        parts = self._select_unapplied_parts(pushes, offset)
        is_applied = offset <= self.applied_offset and not parts
        if is_finite and not is_applied:
            if self.recorder.is_last_step(step):  # The client would take the push for a retry, and apply nothing.
                raise ConflictError(
                    f"step must exceed last_step for a push that job {self.job_name!r} has not applied, got {step}; "
                    "omit step inside a job"
                )
            applied_ids = table_ids - _list_table_ids(parts)
            pushes[:] = [*parts, self.recorder.record_push(self.base_step + offset, applied_ids, receipt)]
        # The offset advances last, and without a call, so an interrupted push is either recorded or has no offset.
        self._previous_offset, self.offset, self._is_new_push = previous_offset, offset, True
        self._row_ids, self._invalid_offset = row_ids, None if is_finite else offset
        return not is_finite or not is_applied  # The client refuses NaN, also in a repeated batch.

    def check_skipped_gradients(self, pushes: list["_native.Push"]) -> None:
        """Refuses them as the servers would, so that the program makes the same later pushes as the first time."""
        if self.applied_offset >= STEPS_PER_BATCH:
            return  # All of those are skipped.
        for table, ids, values, setting in pushes:
            spec = table.get_spec()
            if (limit := spec.optimizer.max_gradient_norm) > 0 and not isinstance(setting, _native.WriteKind):
                ids, rows = split_rows(table, ids, decode_values(values))
                distinct_ids, indices = _native.find_distinct_ids(ids.view(np.int64))
                sums = _native.sum_rows_by_index(rows, indices, len(distinct_ids))
                if (norm := np.float32(np.linalg.norm(sums.astype(np.float64), axis=1).max(initial=0))) > limit:
                    self.mark_invalid_push()
                    raise InvalidArgumentError(
                        f"table {spec.name!r}: a gradient has norm {norm}, but max_gradient_norm is {limit}"
                    )

    def mark_invalid_push(self) -> None:
        """Lets a replacement for the same rows take the job step of the last push, whose values were refused.

        Invariant: no other push takes it. A repeated batch may see no refusal, and would then number that push anew.
        """
        if self._is_new_push:
            self._invalid_offset = self.offset

    def release_refused_push(self) -> None:
        """Returns the job step of a push that was not submitted. A repeated batch would not make it."""
        if self._is_new_push:
            self.offset = self._previous_offset

    def _has_same_rows(self, pushes: list["_native.Push"]) -> bool:
        """Compares with the last admitted push. A replacement may omit its invalid rows, but has no others."""
        return self._row_ids.keys() == _list_table_ids(pushes) and all(
            np.isin(push[1], self._row_ids[push[0].get_id()]).all() for push in pushes
        )

    def _select_unapplied_parts(self, pushes: list["_native.Push"], offset: int) -> list["_native.Push"]:
        if not (offsets := self.applied_offsets).by_table:
            return pushes if offset > offsets.default else []
        return [push for push in pushes if offset > offsets.get_offset(push[0].get_spec().name)]


def _get_next_offset(offset: int, is_write: bool) -> int:
    offset = offset + 1 if is_write else (offset // STEPS_PER_PUSH + 1) * STEPS_PER_PUSH
    if offset >= STEPS_PER_BATCH or (is_write and offset % STEPS_PER_PUSH == 0):
        raise ResourceExhaustedError(
            f"one batch of a job may make at most {STEPS_PER_BATCH // STEPS_PER_PUSH - 1} pushes, and "
            f"{STEPS_PER_PUSH - 1} writes to parameters after each"
        )
    return offset


def _list_table_ids(pushes: list["_native.Push"]) -> set[int]:
    return {push[0].get_id() for push in pushes}

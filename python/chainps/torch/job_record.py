"""Tells from the ranks' last job steps which batches of a job the servers have applied."""

import dataclasses
import itertools
import json
from collections.abc import Iterator
from typing import Any, Self

from chainps._push_window import STEPS_PER_BATCH, STEPS_PER_PUSH


@dataclasses.dataclass
class Schedule:
    """Assigns batches to one set of ranks. In each iteration every rank trains on one batch.

    The nth push of iteration i has the job step `base_step + i * STEPS_PER_BATCH + n * STEPS_PER_PUSH`.
    """

    worker_ids: list[str]  # By rank.
    last_steps: list[int]  # By rank. As of the save, until a later process has fenced the workers and updated them.
    base_step: int  # Above every step of the job's earlier schedules.
    boundaries: list[int]  # The first batch index, those that must begin an iteration, and the number of batches.
    gathered_tables: list[str]  # Those for which rank 0 pushes the gradients of all ranks.

    def iterate_groups(self) -> Iterator[range]:
        """Yields the batch indices of each iteration, by rank. A group before a boundary may lack some ranks."""
        for start, end in itertools.pairwise(self.boundaries):
            for first in range(start, end, len(self.worker_ids)):
                yield range(first, min(first + len(self.worker_ids), end))

    def get_end_step(self) -> int:
        """Returns a step above all those of this schedule."""
        return self.base_step + (self.boundaries[-1] - self.boundaries[0] + 1) * STEPS_PER_BATCH

    def convert_client_steps(self) -> None:
        """Format version 1 has the clients' steps, one per push. The writes after a push count as applied with it."""
        self.last_steps = [(step + 1) * STEPS_PER_PUSH - 1 if step > self.base_step else 0 for step in self.last_steps]
        self.base_step *= STEPS_PER_PUSH

    def get_applied_offset(self, batch_index: int, *, is_gathered: bool = False) -> int:
        """Returns the batch's last applied step minus its base, or STEPS_PER_BATCH if a later batch has one."""
        rank_count, first_iteration = len(self.worker_ids), 0
        for start, end in itertools.pairwise(self.boundaries):
            if start <= batch_index < end:
                iteration, rank = divmod(batch_index - start, rank_count)
                base_step = self.base_step + (first_iteration + iteration) * STEPS_PER_BATCH
                return min(max(self.last_steps[0 if is_gathered else rank] - base_step, 0), STEPS_PER_BATCH)
            first_iteration += len(range(start, end, rank_count))
        return 0

    def find_group(self, step: int) -> range:
        """Returns the batch indices of the iteration that contains `step`, or an empty range."""
        if step <= self.base_step:
            return range(0)
        iteration = (step - self.base_step) // STEPS_PER_BATCH
        return next(itertools.islice(self.iterate_groups(), iteration, None), range(0))


@dataclasses.dataclass
class JobRecord:
    """The data position that is saved with the local state.

    Invariant: the saved state has trained on exactly the batches before `next_batch_index`. The servers have applied
    those, and of the later ones what `schedules` describe. No rank pushes under a schedule before it is saved.
    """

    epoch: int = 0
    next_batch_index: int = 0
    batching: dict[str, Any] = dataclasses.field(default_factory=dict)  # The arguments that define the batches.
    table_names: list[str] = dataclasses.field(default_factory=list)  # Of the tables that the job trains.
    schedules: list[Schedule] = dataclasses.field(default_factory=list)  # The last is that of the saving ranks.
    load_end_index: int = 0  # The epoch's batches from this one on have loaded no state.
    client_step: int = 0  # The `last_step` of rank 0 at the save.
    table_ids: dict[str, int] = dataclasses.field(default_factory=dict)  # By name, of those that an optimizer trains.
    all_table_ids: list[int] | None = None  # Those of `table_names`. Earlier records lack them.
    # By which the program has multiplied each learning rate between the previous epoch and this one, if it has.
    rate_factors: list[float] = dataclasses.field(default_factory=list)
    # The same between `resume` and the job's first epoch, and between the schedulers' last step and this epoch.
    first_rate_factors: list[float] = dataclasses.field(default_factory=list)
    unscheduled_rate_factors: list[float] = dataclasses.field(default_factory=list)
    reset_optimizers: list[str] = dataclasses.field(default_factory=list)  # Those without state at the epoch's start.

    @classmethod
    def decode(cls, content: bytes) -> Self:
        fields = json.loads(content)
        return cls(**fields | {"schedules": [Schedule(**schedule) for schedule in fields["schedules"]]})

    def encode(self) -> bytes:
        return json.dumps(dataclasses.asdict(self)).encode()


def find_applied_offsets(earlier_schedules: list[Schedule], batch_index: int) -> tuple[int, dict[str, int]]:
    """Returns `PushWindow.applied_offset` and `PushWindow.applied_offsets_by_table`."""
    applied_offset = 0
    offsets_by_table: dict[str, int] = {}
    for schedule in earlier_schedules:
        applied_offset = max(applied_offset, schedule.get_applied_offset(batch_index))
        gathered_offset = schedule.get_applied_offset(batch_index, is_gathered=True)
        for name in schedule.gathered_tables:
            offsets_by_table[name] = max(offsets_by_table.get(name, 0), gathered_offset)
    return applied_offset, offsets_by_table

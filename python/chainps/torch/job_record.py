"""Tells from the workers' last steps which batches of a job the servers have applied."""

import dataclasses
import itertools
import json
from collections.abc import Iterator
from typing import Any, Self

from chainps._push_window import STEPS_PER_BATCH, PushWindow


@dataclasses.dataclass
class Schedule:
    """Assigns batches to one set of ranks. In each iteration every rank trains on one batch.

    The nth push of iteration i has the step `base_step + i * STEPS_PER_BATCH + n`.
    """

    worker_ids: list[str]  # By rank.
    last_steps: list[int]  # By rank. As of the save, until a later process has fenced the workers and updated them.
    base_step: int  # Above every step that the workers had at the save.
    boundaries: list[int]  # The first batch index, those that must begin an iteration, and the number of batches.
    gathered_tables: list[str]  # Those for which rank 0 pushes the gradients of all ranks.

    def iterate_groups(self) -> Iterator[range]:
        """Yields the batch indices of each iteration, by rank. A group before a boundary may lack some ranks."""
        for start, end in itertools.pairwise(self.boundaries):
            for first in range(start, end, len(self.worker_ids)):
                yield range(first, min(first + len(self.worker_ids), end))

    def count_applied_pushes(self, batch_index: int, *, is_gathered: bool = False) -> int:
        """Returns STEPS_PER_BATCH if the rank has proceeded to a later batch."""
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

    @classmethod
    def decode(cls, content: bytes) -> Self:
        fields = json.loads(content)
        return cls(**fields | {"schedules": [Schedule(**schedule) for schedule in fields["schedules"]]})

    def encode(self) -> bytes:
        return json.dumps(dataclasses.asdict(self)).encode()


def make_push_window(earlier_schedules: list[Schedule], batch_index: int, base_step: int) -> PushWindow:
    window = PushWindow(base_step)
    for schedule in earlier_schedules:
        window.applied_count = max(window.applied_count, schedule.count_applied_pushes(batch_index))
        gathered_count = schedule.count_applied_pushes(batch_index, is_gathered=True)
        for name in schedule.gathered_tables:
            window.applied_counts_by_table[name] = max(window.applied_counts_by_table.get(name, 0), gathered_count)
    return window

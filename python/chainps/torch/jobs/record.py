"""Tells from the ranks' last job steps which batches of a job the servers have applied."""

import dataclasses
import itertools
import json
from collections.abc import Iterator
from typing import Any, NamedTuple, Self

from chainps._push_window import STEPS_PER_BATCH, STEPS_PER_PUSH, AppliedOffsets, Failures
from chainps.errors import InvalidArgumentError
from chainps.torch.jobs.progress import RankProgress


class Slot(NamedTuple):
    """One batch of one rank."""

    group: range  # The units of all ranks in this iteration.
    unit_index: int
    slot_index: int
    batch_index: int
    base_step: int
    is_padding: bool


@dataclasses.dataclass
class Schedule:
    """Assigns units of `unit_size` consecutive batches to one set of ranks, one unit per rank and iteration.

    The nth push in slot s of iteration i has the job step
    `base_step + (i * unit_size + s) * STEPS_PER_BATCH + n * STEPS_PER_PUSH`. A shorter unit has the last slots.
    """

    worker_ids: list[str]  # By rank.
    last_steps: list[int]  # By rank. As of the save, until a later process has fenced the workers and updated them.
    base_step: int  # Above every step of the job's earlier schedules.
    boundaries: list[int]  # The first unit index, those that must begin an iteration, and the number of units.
    gathered_tables: list[str]  # Those for which rank 0 pushes the gradients of all ranks.
    unit_size: int = 1
    loaded_tables: list[str] = dataclasses.field(default_factory=list)  # A later load has erased the pushes to them.

    def iterate_groups(self) -> Iterator[range]:
        """Yields the unit indices of each iteration, by rank. A group before a boundary may lack some ranks."""
        for start, end in itertools.pairwise(self.boundaries):
            for first in range(start, end, len(self.worker_ids)):
                yield range(first, min(first + len(self.worker_ids), end))

    def iterate_slots(self, rank: int, batch_count: int) -> Iterator[Slot]:
        """Yields equally many for each rank. Padding comes first, so that a shorter unit ends with the others."""
        size = self.unit_size
        for iteration, group in enumerate(self.iterate_groups()):
            unit_index = group[rank % len(group)]
            first_index = max((unit_index + 1) * size - batch_count, 0)
            for index in range(max((group.start + 1) * size - batch_count, 0), size):
                batch_index = unit_index * size + max(index - first_index, 0)
                base_step = self.base_step + (iteration * size + index) * STEPS_PER_BATCH
                yield Slot(group, unit_index, index, batch_index, base_step, rank >= len(group) or index < first_index)

    def get_end_step(self) -> int:
        """Returns a step above all those of this schedule."""
        return self.base_step + (self.boundaries[-1] - self.boundaries[0] + 1) * self.unit_size * STEPS_PER_BATCH

    def convert_client_steps(self) -> None:
        """Format version 1 has the clients' steps, one per push. The writes after a push count as applied with it."""
        self.last_steps = [(step + 1) * STEPS_PER_PUSH - 1 if step > self.base_step else 0 for step in self.last_steps]
        self.base_step *= STEPS_PER_PUSH

    def get_applied_offset(self, unit_index: int, slot_index: int, *, is_gathered: bool = False) -> int:
        """Returns the batch's last applied step minus its base, or STEPS_PER_BATCH if a later batch has one."""
        if (location := self.locate_slot(unit_index, slot_index)) is None:
            return 0
        rank, base_step = location
        return min(max(self.last_steps[0 if is_gathered else rank] - base_step, 0), STEPS_PER_BATCH)

    def locate_slot(self, unit_index: int, slot_index: int) -> tuple[int, int] | None:
        """Returns the rank and the base step of a batch."""
        rank_count, first_iteration = len(self.worker_ids), 0
        for start, end in itertools.pairwise(self.boundaries):
            if start <= unit_index < end:
                iteration, rank = divmod(unit_index - start, rank_count)
                slot_count = (first_iteration + iteration) * self.unit_size + slot_index
                return rank, self.base_step + slot_count * STEPS_PER_BATCH
            first_iteration += len(range(start, end, rank_count))
        return None

    def find_group(self, step: int) -> range:
        """Returns the unit indices of the iteration that contains `step`, or an empty range."""
        if step <= self.base_step:
            return range(0)
        iteration = (step - self.base_step) // (self.unit_size * STEPS_PER_BATCH)
        return next(itertools.islice(self.iterate_groups(), iteration, None), range(0))


@dataclasses.dataclass
class JobRecord:
    """The position that is saved with the local state. Later releases only add fields.

    Invariant: the saved state has trained on exactly the units before `next_batch_index`. The servers have applied
    those, and of the later ones what `schedules` describe. No rank pushes under a schedule before it is saved.
    """

    epoch: int = 0
    next_batch_index: int = 0  # Counts units, as do the other indices.
    batching: dict[str, Any] = dataclasses.field(default_factory=dict)  # The arguments that define the batches.
    table_names: list[str] = dataclasses.field(default_factory=list)  # Of all modules that the job's client has had.
    schedules: list[Schedule] = dataclasses.field(default_factory=list)  # The last is that of the saving ranks.
    load_end_index: int = 0  # The epoch's units from this one on have loaded no state.
    table_ids: dict[str, int] = dataclasses.field(default_factory=dict)  # By name, of those that an optimizer trains.
    # The other fields are those of format version 4.
    save_count: int = 0
    object_tables: list[str] = dataclasses.field(default_factory=list)  # Those of `table_names` that `objects` have.
    worker_hashes: list[int] = dataclasses.field(default_factory=list)  # Of all present and former ranks.
    rank_state_sizes: list[int] = dataclasses.field(default_factory=list)  # Of the ranks' parts, which end the state.
    once_keys: list[str] = dataclasses.field(default_factory=list)
    position_key: str | None = None  # Of the `run_once` call that is the position. Otherwise the epoch is.
    is_epoch_closed: bool = False  # Whether `run_once` has followed a `break`.
    staging_table: str = ""  # Holds the writes of the last `run_once`, until they are applied.
    staged_writes: list[tuple[str, int, str, int]] = dataclasses.field(default_factory=list)  # See JobStore.
    # By the id of a queue, the number of batches of each unfinished shard that the state has trained on. See Stream.
    shard_positions: dict[str, dict[str, int]] = dataclasses.field(default_factory=dict)
    loader_states: list[str] = dataclasses.field(default_factory=list)  # By rank. See LoaderStream.
    changed_entries: list[str] | None = None  # This and the following fields belong to JobObjects.
    start_checksums: list[int] = dataclasses.field(default_factory=list)
    first_checksums: list[int] = dataclasses.field(default_factory=list)
    initial_hyperparameters: dict[str, str] = dataclasses.field(default_factory=dict)
    # Release 0.4.0 lacks the other fields.
    data_identity: dict[str, int] = dataclasses.field(default_factory=dict)  # See EpochBatches.describe_data.
    order_checksums: dict[str, list[int]] = dataclasses.field(default_factory=dict)  # See EpochBatches.
    pushed_table_ids: list[int] = dataclasses.field(default_factory=list)
    # Like `shard_positions`: the index of a batch that `break` has left, and the offset of its last push by then.
    abandoned_batches: dict[str, dict[str, list[int]]] = dataclasses.field(default_factory=dict)
    predecessors: dict[str, int] = dataclasses.field(default_factory=dict)  # The client's last job and its epoch.
    sets_first_rates: bool = True  # Whether the first run may have set a rate beside its schedulers, before its loop.
    unpushed_table_ids: list[int] = dataclasses.field(
        default_factory=list
    )  # Of `table_ids`, unless a rank's row has it.
    # For the last steps of earlier schedules, by the result of `_make_failure_key`.
    failures: dict[str, Failures] = dataclasses.field(default_factory=dict)

    @classmethod
    def decode(cls, content: bytes) -> Self:
        """Ignores the fields that only earlier releases have."""
        try:
            fields = {key: value for key, value in json.loads(content).items() if key in cls.__dataclass_fields__}
            fields["schedules"] = [Schedule(**schedule) for schedule in fields["schedules"]]
        except (AttributeError, KeyError, RecursionError, TypeError, ValueError) as error:
            raise InvalidArgumentError(f"the saved record of a job is damaged: {error!r:.200}") from None
        return cls(**fields)

    def encode(self) -> bytes:
        return json.dumps(dataclasses.asdict(self)).encode()

    def has_remaining_batches(self) -> bool:
        return bool(self.schedules) and len(self.schedules[-1].boundaries) > 1 and not self.is_epoch_closed

    def add_final_progress(self, progress_by_rank: list[RankProgress]) -> None:
        """Call it once no rank of the last schedule can push."""
        schedule = self.schedules[-1]
        last_load_step = max(progress.load_job_step for progress in progress_by_rank)
        self.load_end_index = max(self.load_end_index, schedule.find_group(last_load_step).stop)
        for rank, progress in enumerate(progress_by_rank):
            schedule.last_steps[rank] = max(schedule.last_steps[rank], progress.job_step)
            if progress.failures:
                self.failures[_make_failure_key(rank, progress.job_step)] = progress.failures
        keys = {_make_failure_key(*entry) for schedule in self.schedules for entry in enumerate(schedule.last_steps)}
        self.failures = {key: failures for key, failures in self.failures.items() if key in keys}
        self.add_pushed_tables(progress_by_rank)

    def replace_table_ids(self, table_ids: dict[str, int], known_ids: set[int]) -> None:
        """Call it before `table_names` is updated. `known_ids` were in an earlier save, or have had a push."""
        unpushed_ids = set(self.unpushed_table_ids)
        for name, table_id in table_ids.items():
            if table_id not in known_ids and (name not in self.table_names or self.table_ids.get(name) in unpushed_ids):
                unpushed_ids.add(table_id)
        is_stream = bool(self.batching) and "batch_size" not in self.batching  # Its pushes store no `RankProgress`.
        self.unpushed_table_ids = [] if is_stream else sorted(unpushed_ids.intersection(table_ids.values()))
        self.table_ids = table_ids

    def add_pushed_tables(self, progress_by_rank: list[RankProgress]) -> None:
        for ids in (progress.table_ids for progress in progress_by_rank):
            self.unpushed_table_ids = [] if ids is None else sorted(set(self.unpushed_table_ids).difference(ids))

    def find_applied_offsets(self, schedules: list[Schedule], unit_index: int, slot_index: int) -> AppliedOffsets:
        def find_offset(name: str | None) -> int:
            offsets = [
                schedule.get_applied_offset(unit_index, slot_index, is_gathered=is_gathered)
                for schedule in schedules
                for is_gathered in {False, name in schedule.gathered_tables}
                if name not in schedule.loaded_tables
            ]
            return max(offsets, default=0)

        names = {name for schedule in schedules for name in schedule.gathered_tables + schedule.loaded_tables}
        offsets = AppliedOffsets(find_offset(None), {name: find_offset(name) for name in names})
        for schedule in schedules if self.failures else ():
            if location := schedule.locate_slot(unit_index, slot_index):
                key = _make_failure_key(location[0], location[1] + offsets.default)
                if offsets.default < STEPS_PER_BATCH and key in self.failures:
                    return offsets._replace(failures=self.failures[key])
        return offsets


def _make_failure_key(rank: int, job_step: int) -> str:
    return f"{rank} {job_step}"

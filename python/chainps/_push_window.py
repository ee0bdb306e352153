"""Numbers the pushes of one batch of a `chainps.torch.Job`, and skips those that an earlier process has made."""

import dataclasses

from chainps import _native
from chainps.errors import ResourceExhaustedError

# The nth push of a batch has the step `base_step + n`, so a worker's last step names a batch and a push within it.
STEPS_PER_BATCH = 1_000_000


@dataclasses.dataclass
class PushWindow:
    base_step: int
    push_count: int = 0
    applied_count: int = 0  # The first pushes of the batch, which the servers already have.
    # Rank 0 pushes some tables for all ranks, so for those the servers may have more pushes of the batch.
    applied_counts_by_table: dict[str, int] = dataclasses.field(default_factory=dict)

    def is_next_update_applied(self, table_name: str) -> bool:
        return self.push_count < self.applied_counts_by_table.get(table_name, 0)

    def admit_push(self, client: _native.Client) -> bool:
        """Selects the step of the next push, and returns whether to send it."""
        self.push_count += 1
        if self.push_count >= STEPS_PER_BATCH:
            raise ResourceExhaustedError(f"one batch of a job may make at most {STEPS_PER_BATCH - 1} pushes")
        client.set_min_default_step(self.base_step + self.push_count)
        return self.push_count > self.applied_count

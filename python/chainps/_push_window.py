"""Numbers the pushes of one batch of a `chainps.torch.Job`, and skips those that an earlier process has made."""

import dataclasses

from chainps import _native
from chainps.errors import ResourceExhaustedError

# The nth push of a batch has the step `base_step + n`, so a worker's last step names a batch and a push within it.
STEPS_PER_BATCH = 1_000_000


@dataclasses.dataclass
class PushWindow:
    base_step: int
    applied_push_count: int  # The first pushes of the batch, which the servers already have.
    # The same for the gradients of optimizer steps. It is higher if rank 0 has pushed them on behalf of all ranks.
    applied_gradient_count: int
    push_count: int = 0
    is_optimizer_step: bool = False

    def begin_optimizer_step(self) -> bool:
        """Returns whether this rank's gradients are new. The next push is sent anyway: it may hold other ranks' too."""
        self.is_optimizer_step = True
        return self.push_count >= self.applied_gradient_count

    def admit_push(self, client: _native.Client) -> bool:
        """Selects the step of the next push, and returns whether to send it."""
        self.push_count += 1
        if self.push_count >= STEPS_PER_BATCH:
            raise ResourceExhaustedError(f"one batch of a job may make at most {STEPS_PER_BATCH - 1} pushes")
        client.set_min_default_step(self.base_step + self.push_count)
        is_admitted = self.is_optimizer_step or self.push_count > self.applied_push_count
        self.is_optimizer_step = False
        return is_admitted

"""The parts of `resume` and `Job`: the batch schedule, the saved state and the gate of a running job."""

"""A worker of a scheduler that adds 1 to its rows in each step, and exits with 1 if they ever differ from the step.

It logs to DIRECTORY/RANK.log, and ends once DIRECTORY/finish exists. Usage: job_worker.py DIRECTORY
"""

import os
import sys
import time
from pathlib import Path

import numpy as np

import chainps

IDS = np.arange(512)


def read_steps(directory, rank, event):
    """Returns the steps of the events "resumed" or "acknowledged" in all attempts so far."""
    path = directory / f"{rank}.log"
    lines = path.read_text().splitlines() if path.exists() else []
    return [int(line.split()[1]) for line in lines if line.startswith(event)]


def read_max_step_duration_s(directory, rank):
    return max(float(line.split()[2]) for line in (directory / f"{rank}.log").read_text().splitlines())


def run_worker(directory, rank):
    with (
        chainps.connect(worker_id=f"worker-{rank}") as client,
        (directory / f"{rank}.log").open("a", 1) as log,
    ):
        table = client.create_table(f"counter-{rank}", 8, chainps.SGD(lr=1), chainps.Zeros())
        event, start_time = "resumed", time.monotonic()
        while True:
            assert (table.pull(IDS) == client.last_step).all()
            log.write(f"{event} {client.last_step} {time.monotonic() - start_time:.3f}\n")
            if (directory / "finish").exists():
                return
            time.sleep(0.02)
            start_time = time.monotonic()
            table.push(IDS, np.full((len(IDS), 8), -1, np.float32))
            event = "acknowledged"


if __name__ == "__main__":
    run_worker(Path(sys.argv[1]), os.environ.get("SLURM_PROCID") or os.environ["JOB_COMPLETION_INDEX"])

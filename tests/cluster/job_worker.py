"""A worker for `chainps run` that adds 1 to its rows in each step, and exits with 1 if they ever differ from the step.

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


def run_worker(directory, rank):
    with (
        chainps.connect(worker_id=f"worker-{rank}") as client,
        (directory / f"{rank}.log").open("a", 1) as log,
    ):
        table = client.create_table(f"counter-{rank}", 8, chainps.SGD(lr=1), chainps.Zeros())
        event = "resumed"
        while True:
            assert (table.pull(IDS) == client.last_step).all()
            log.write(f"{event} {client.last_step}\n")
            if (directory / "finish").exists():
                return
            time.sleep(0.02)
            table.push(IDS, np.full((len(IDS), 8), -1, np.float32))
            event = "acknowledged"


if __name__ == "__main__":
    run_worker(Path(sys.argv[1]), os.environ["SLURM_PROCID"])

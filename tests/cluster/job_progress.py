"""Follows the workers of job_worker.py through the attempts of a job."""

import itertools
import sys

import job_worker
from harness import run_chainps, wait_until
from job_worker import read_steps


class JobProgress:
    def __init__(self, directory):
        self.directory = directory
        self.run_directory = directory / "run directory"
        self.cluster_file = self.run_directory / "cluster.toml"
        self.worker_command = [sys.executable, job_worker.__file__, str(directory)]

    def count_resumptions(self, rank):
        return len(read_steps(self.directory, rank, "resumed"))

    def get_last_step(self, rank):
        return max(read_steps(self.directory, rank, "acknowledged")[-1:], default=0)

    def wait_for_steps(self, ranks):
        for rank in ranks:
            count = len(read_steps(self.directory, rank, "acknowledged")) + 3
            wait_until(lambda rank=rank, count=count: len(read_steps(self.directory, rank, "acknowledged")) >= count)

    def wait_until_healthy(self):
        run_chainps("status", "--cluster", self.cluster_file, "--wait", "--timeout", 60)

    def wait_until_listed(self, checkpoint):
        catalog = self.run_directory / "checkpoints.record"
        wait_until(lambda: catalog.exists() and bytes(checkpoint) in catalog.read_bytes())

    def list_lost_step_counts(self, rank):
        """For each resumption, the acknowledged steps that it lacked."""
        events = [line.split() for line in (self.directory / f"{rank}.log").read_text().splitlines()]
        pairs = itertools.pairwise(events)
        return [max(int(last) - int(step), 0) for (_, last, _), (event, step, _) in pairs if event == "resumed"]

    def finish_workers(self):
        (self.directory / "finish").touch()

"""`chainps run` with a loopback address for each host. slurm_checks.py runs it under a real Slurm."""

import glob
import os
import re
import shutil
import signal
from pathlib import Path

import pytest
from harness import TIMEOUT_S, get_error, kill_processes, list_pids, run_chainps, wait_until
from job_progress import JobProgress


class Job(JobProgress):
    def __init__(self, directory, start_process):
        super().__init__(directory)
        self.start_process = start_process
        self.attempt_count = 0
        self.tasks = []

    def start_attempt(self, hosts, *options, command=None):
        self.attempt_count += 1
        arguments = ["--run-dir", self.run_directory, "--attempt", self.attempt_count, "--tasks", len(hosts)]
        arguments += ["--threads=1", "--ranges=6", *options]
        self.tasks = [
            self.start_process(
                *["chainps", "run", *arguments, f"--advertise=127.0.0.{host}", "--", *(command or self.worker_command)],
                env=os.environ | {"SLURM_PROCID": str(rank), "TMPDIR": str(self.directory)},
            )
            for rank, host in enumerate(hosts)
        ]

    def train(self, hosts, *options):
        self.start_attempt(hosts, *options)
        self.wait_for_steps(range(len(hosts)))

    def wait_for_exit_codes(self):
        exit_codes = [task.wait(TIMEOUT_S) for task in self.tasks]
        wait_until(lambda: not list_pids(self.run_directory))
        return exit_codes

    def preempt_tasks(self):
        for task in self.tasks:
            task.terminate()
        assert self.wait_for_exit_codes() == [128 + signal.SIGTERM] * len(self.tasks)

    def crash_tasks(self):
        pids = list_pids(self.directory)
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        kill_processes(pids)

    def read_failure(self):
        assert self.wait_for_exit_codes() == [1] * len(self.tasks)
        return self.tasks[-1].log_file.read_text()


@pytest.fixture
def job(tmp_path, start_process):
    job = Job(tmp_path, start_process)
    yield job
    kill_processes(list_pids(tmp_path))
    for log_file in sorted(job.run_directory.glob("attempts/*/*.log")):
        print(f"--- {log_file}\n{log_file.read_text(errors='replace')[-2000:]}")


def test_job_continues_on_other_hosts_and_ends_with_a_checkpoint(job):
    for hosts in ([1, 2, 3, 4], [5, 5, 2]):
        job.train(hosts)
        job.preempt_tasks()
    job.train([1, 2, 3, 4, 5])
    job.wait_until_healthy()
    job.finish_workers()
    assert job.wait_for_exit_codes() == [0] * 5
    assert [job.list_lost_step_counts(rank) for rank in range(5)] == [[0, 0], [0, 0], [0, 0], [0], []]
    (checkpoint,) = map(Path, re.findall('the final checkpoint is "(.*)"', job.tasks[0].log_file.read_text()))
    assert checkpoint.parent == job.run_directory / "checkpoints"
    assert (checkpoint / "manifest.chainps").exists()
    job.wait_until_listed(checkpoint)
    assert not list(job.directory.glob("chainps-etcd-*"))


def test_retention_bounds_the_periodic_checkpoints(job):
    job.train([1], "--checkpoint-interval=1")
    seen_paths = set()

    def list_manifests():
        paths = glob.glob("checkpoints/*/manifest.chainps", root_dir=job.run_directory)  # noqa: PTH207
        seen_paths.update(paths)
        return paths

    wait_until(list_manifests, lambda paths: len(seen_paths) >= 4 and len(paths) == 2)


def test_job_rolls_back_only_if_allowed_and_never_starts_empty(job):
    job.train([1])
    checkpoint = job.directory / "saved"
    saved_step = job.get_last_step(0)
    run_chainps("checkpoint", "--output", checkpoint, env=os.environ | {"CHAINPS_CLUSTER": str(job.cluster_file)})
    job.wait_until_listed(checkpoint)
    job.wait_for_steps([0])
    job.crash_tasks()
    last_step = job.get_last_step(0)

    shutil.rmtree(job.run_directory / "servers")
    job.start_attempt([1, 2])
    assert f'To continue from "{checkpoint}", without any later pushes, add --allow-rollback' in job.read_failure()
    job.train([1, 2], "--allow-rollback")
    (lost_step_count,) = job.list_lost_step_counts(0)
    assert 0 < lost_step_count <= last_step - saved_step


def test_worker_gets_its_arguments_unchanged_and_no_older_copy_of_the_servers(job):
    arguments = ["[64,32]", "", "--", "--rank=1"]
    servers, backup = job.run_directory / "servers", job.directory / "backup"
    for index in range(2):
        job.start_attempt([1], command=["printf", "<%s>", *arguments])
        assert job.wait_for_exit_codes() == [0]
        assert "<[64,32]><><--><--rank=1>" in job.tasks[0].log_file.read_text()
        if index == 0:
            shutil.copytree(servers, backup)
    shutil.rmtree(servers)
    backup.rename(servers)
    job.run_directory = job.run_directory.rename(job.directory / "moved")
    job.start_attempt([1], command=["true"])
    assert "older than the last start" in job.read_failure()
    job.start_attempt([1], "--allow-rollback", command=["true"])
    assert job.wait_for_exit_codes() == [0]
    assert f'rolling back to "{job.run_directory}' in job.tasks[0].log_file.read_text()


@pytest.mark.parametrize("options", [[], ["--accept-data-loss"]])
def test_job_continues_from_the_saves_after_a_crash_of_one_host_during_the_stop(job, options):
    job.train([1, 2])
    job.wait_until_healthy()
    kill_processes([job.tasks[0].pid])  # It has two of the three servers, and two managers.
    job.tasks[1].terminate()
    wait_until(lambda: re.search(r"(?m) stopped$", (job.run_directory / "attempts/1/server-1.log").read_text()))
    kill_processes(list_pids(job.directory))
    job.train([1, 2, 3], *options)
    assert [job.list_lost_step_counts(rank) for rank in range(2)] == [[0], [0]]


def test_job_refuses_to_start_after_a_crash_without_a_checkpoint(job):
    job.train([1])
    job.crash_tasks()
    job.start_attempt([1], "--allow-rollback")
    assert "The run has no checkpoint" in job.read_failure()
    assert job.count_resumptions(0) == 1


def test_task_returns_the_exit_code_of_its_worker_after_the_others_have_ended(job):
    script = 'test "$SLURM_PROCID" = 0 && exit 7; exec "$@"'
    job.start_attempt([1, 2], command=["sh", "-c", script, "sh", *job.worker_command])
    job.wait_for_steps([1])
    arguments = ["run", "--run-dir", job.run_directory, "--attempt"]
    assert "another job uses --run-dir" in get_error(*arguments, "other", "--", "true")
    assert "--attempt must differ for each start" in get_error(*arguments, job.attempt_count, "--", "true")
    job.wait_for_steps([1])
    job.finish_workers()
    assert job.wait_for_exit_codes() == [7, 0]
    assert "needs --durability memory" in get_error(*arguments, "disk", "--durability=disk", "--", "true")


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ([], "outside srun, --attempt must be a file name"),
        (["--attempt=../a"], "../a"),
        (["--attempt=a", "--rank=2", "--tasks=2"], "--rank 2 is not below --tasks 2"),
        (["--attempt=a"], "which 'chainps run' did not create"),
    ],
)
def test_invalid_arguments_are_refused(tmp_path, arguments, message):
    (tmp_path / "servers").mkdir()
    assert message in get_error("run", "--run-dir", tmp_path, *arguments, "--", "true")

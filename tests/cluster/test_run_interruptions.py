"""`chainps run` through preemptions of its start, stalls, and errors of its run directory."""

import fcntl
import os
import shutil
import signal
import sys

import pytest
from harness import get_error, kill_processes, list_pids, run_chainps, wait_until
from test_run import job  # noqa: F401

import chainps

# ruff: noqa: F811


def signal_all_processes(job, signal_number):
    for pid in list_pids(job.directory):
        try:
            os.kill(pid, signal_number)
        except ProcessLookupError:
            continue


def save_checkpoint(job, name):
    """Returns its directory, and a step that it has."""
    step = job.get_last_step(0)
    run_chainps("checkpoint", "--output", job.directory / name, "--cluster", job.cluster_file)
    job.wait_until_listed(job.directory / name)
    return job.directory / name, step


def test_run_with_disk_durability_opens_after_a_crash_and_a_preempted_start(job):
    job.train([1], "--durability=disk")
    job.crash_tasks()
    job.start_attempt([2], "--durability=disk")
    logs = [job.run_directory / f"attempts/2/server-{index}.log" for index in range(3)]
    wait_until(lambda: all(log.exists() and "is admitted" in log.read_text() for log in logs))
    signal_all_processes(job, signal.SIGTERM)
    job.wait_for_exit_codes()
    job.train([3], "--durability=disk")
    assert set(job.list_lost_step_counts(0)) == {0}


def test_servers_save_although_the_list_of_checkpoints_cannot_be_written(job):
    job.train([1])
    catalog = job.run_directory / "checkpoints.record"
    catalog.mkdir()
    job.finish_workers()
    assert job.wait_for_exit_codes() == [0]
    assert "cannot save the list of checkpoints" in job.tasks[0].log_file.read_text()
    catalog.rmdir()
    (job.directory / "finish").unlink()
    job.train([1])
    assert job.list_lost_step_counts(0) == [0]


def test_checkpoint_that_a_worker_saves_at_a_preemption_is_listed(job):
    source = """if True:
        import os, pathlib, signal, sys, chainps
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        client = chainps.connect()
        pathlib.Path(sys.argv[1], "ready").touch()
        signal.sigwait([signal.SIGTERM])
        client.save_checkpoint(sys.argv[1] + "/at-preemption")
        os._exit(0)"""
    job.start_attempt([1], "--grace-period=200", command=[sys.executable, "-c", source, job.directory])
    wait_until((job.directory / "ready").exists)
    job.tasks[0].terminate()
    assert job.wait_for_exit_codes() == [0]
    assert b"at-preemption" in (job.run_directory / "checkpoints.record").read_bytes()


def test_rollback_skips_checkpoints_that_are_deleted_damaged_or_replaced(job):
    job.train([1])
    (intact, saved_step), (damaged, _), (replaced, _), (deleted, _) = (save_checkpoint(job, name) for name in "abcd")
    job.crash_tasks()
    shutil.rmtree(job.run_directory / "servers")
    shutil.rmtree(replaced)
    deleted.rename(replaced)
    next(damaged.glob("range-*")).write_bytes(b"damaged")
    job.train([1], "--allow-rollback")
    assert f'rolling back to "{intact}"' in job.tasks[0].log_file.read_text()
    assert job.get_last_step(0) > saved_step


def test_start_waits_for_saves_that_open_slowly_and_does_not_roll_back(job):
    job.train([1])
    save_checkpoint(job, "older")
    job.wait_for_steps([0])
    job.preempt_tasks()
    handler = signal.signal(signal.SIGIO, signal.SIG_IGN)
    files = [path.open() for path in job.run_directory.glob("servers/*/*.snapshot")]
    try:
        for file in files:  # Another process then blocks when it opens the file.
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        job.start_attempt([1], "--allow-rollback")
        wait_until(lambda: any(word in job.tasks[0].log_file.read_text() for word in ("still waiting", "rolling back")))
    finally:
        for file in files:
            file.close()
        signal.signal(signal.SIGIO, handler)
    job.wait_for_steps([0])
    assert job.list_lost_step_counts(0) == [0]


def test_saves_that_are_older_than_the_latest_checkpoint_are_refused(job):
    job.train([1])
    job.preempt_tasks()
    servers, backup = job.run_directory / "servers", job.directory / "backup"
    shutil.copytree(servers, backup)
    job.train([1])
    save_checkpoint(job, "newer")
    job.crash_tasks()
    # One directory has the save of an earlier map, as that of a server that left early, and the others have nothing.
    for path in servers.glob("*/*"):
        if path.name != "run.record":
            path.unlink()
    shutil.copytree(backup / "server-0", servers / "server-0", dirs_exist_ok=True)
    job.start_attempt([1], "--accept-data-loss")
    assert "older than the latest checkpoint" in job.read_failure()
    assert job.count_resumptions(0) == 2


def test_second_job_is_refused_after_the_first_task_has_failed(job):
    job.train([1, 2, 3, 4])
    content = job.cluster_file.read_text()
    kill_processes([job.tasks[0].pid])
    assert "another job uses" in get_error("run", "--run-dir", job.run_directory, "--attempt=other", "--", "true")
    assert job.cluster_file.read_text() == content
    assert {path.stat().st_mode & 0o077 for path in job.run_directory.glob("*.lock")} == {0}


@pytest.mark.large
def test_suspended_job_takes_its_final_checkpoint_after_the_last_push(job):
    script = 'test "$SLURM_PROCID" = 0 || exec "$@"'
    job.start_attempt([1, 2], command=["sh", "-c", script, "sh", *job.worker_command])
    job.wait_for_steps([1])
    for task in job.tasks:
        task.send_signal(signal.SIGSTOP)
    last_step = job.get_last_step(1)
    wait_until(lambda: job.get_last_step(1) > last_step + 1600)  # 32 s.
    job.tasks[0].send_signal(signal.SIGCONT)
    job.wait_for_steps([1] * 10)
    job.tasks[1].send_signal(signal.SIGCONT)
    job.wait_for_steps([1] * 10)
    job.finish_workers()
    assert job.wait_for_exit_codes() == [0, 0]
    with chainps.open_checkpoint(max((job.run_directory / "checkpoints").iterdir())) as snapshot:
        assert (snapshot.get_table("counter-1").pull([0]) == job.get_last_step(1)).all()

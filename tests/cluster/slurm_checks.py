"""`chainps run` under a real Slurm, with a network namespace for each host. `./dev test` omits this file.

apt-get install --no-install-recommends slurmctld slurmd slurm-client munge
./dev test pytest tests/cluster/slurm_checks.py
"""

import contextlib
import os
import shlex
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import list_pids, run_chainps, wait_until
from job_progress import JobProgress
from namespace_network import Network

NODES = [f"node{index}" for index in range(1, 7)]
CONFIGURATION = """ClusterName=test
SlurmctldHost=control
SlurmUser=root
AuthInfo=socket={directory}/munge.socket,cred_expire=10
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/%n
SlurmctldPidFile={directory}/control.pid
SlurmdPidFile={directory}/%n.pid
MailProg=/bin/true
MpiDefault=none
ProctrackType=proctrack/linuxproc
SlurmdParameters=config_overrides
SchedulerParameters=sched_interval=1,batch_sched_delay=0
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
KillWait=15
SlurmdTimeout=15
ReturnToService=2
NodeName=node[1-6]
PartitionName=low Nodes=ALL Default=YES PriorityTier=1 GraceTime=15
PartitionName=high Nodes=ALL PriorityTier=2 PreemptMode=OFF
"""
JOB_SCRIPT = Path(__file__).parents[2] / "deploy" / "train.sbatch"


class SlurmJob(JobProgress):
    def __init__(self, directory, network):
        super().__init__(directory)
        self.network = network
        self.job_id = None

    def submit(self, nodes, *options):
        arguments = ["--threads=1", "--ranges=8", "--memory-limit=1GB", "--grace-period=15", *options]
        command = (
            f"--run-dir {shlex.quote(str(self.run_directory))} {shlex.join([*arguments, '--', *self.worker_command])}"
        )
        script = JOB_SCRIPT.read_text().replace("--run-dir run -- python train.py", command)
        placement = [f"--nodes={len(nodes)}", f"--nodelist={','.join(nodes)}", f"--output={self.directory}/job.log"]
        self.job_id = run_slurm("sbatch", "--parsable", *placement, input=script)

    def train(self, nodes, *options):
        self.submit(nodes, *options)
        self.wait_for_steps(range(len(nodes)))
        self.wait_until_healthy()

    def get_state(self):
        return run_slurm("squeue", "--noheader", "--states=all", "--jobs", self.job_id, "--format=%T")

    def cancel(self):
        run_slurm("scancel", self.job_id)
        wait_until(self.get_state, lambda state: state == "CANCELLED")

    def start_after_requeue(self):
        wait_until(self.get_state, lambda state: state == "PENDING")
        run_slurm("scontrol", "update", f"job={self.job_id}", "StartTime=now", "ReqNodeList=")

    def check_completion(self, lost_step_counts):
        self.finish_workers()
        wait_until(self.get_state, lambda state: state == "COMPLETED")
        assert self.list_lost_step_counts(0) == lost_step_counts

    def power_off_node(self, name, remaining_ranks):
        self.network.power_off_hosts(name)
        self.wait_for_steps(remaining_ranks)
        self.wait_until_healthy()


def run_slurm(*command, **options):
    return subprocess.check_output(command, text=True, **options).strip()


@pytest.fixture
def job(tmp_path, monkeypatch):
    # The paths of Slurm's sockets must be short.
    with tempfile.TemporaryDirectory() as directory, contextlib.closing(Network(tmp_path / "hosts")) as network:
        Path(directory, "slurm.conf").write_text(CONFIGURATION.format(directory=directory))
        Path(directory, "munge.key").write_bytes(os.urandom(128))
        monkeypatch.setenv("SLURM_CONF", f"{directory}/slurm.conf")
        monkeypatch.setenv("TMPDIR", str(tmp_path))
        monkeypatch.chdir(tmp_path)
        control, *nodes = map(network.add_host, ["control", *NODES])
        files = {"key-file": "key", "socket": "socket", "pid-file": "pid", "seed-file": "seed"}
        options = [f"--{name}={directory}/munge.{suffix}" for name, suffix in files.items()]
        control.start_process("munged", "--foreground", "--force", *options, log_name="munged")
        wait_until(Path(directory, "munge.socket").exists)
        control.start_process("slurmctld", "-D", log_name="slurmctld")
        for node in nodes:
            node.start_process("slurmd", "-D", log_name="slurmd")
        with control.enter_namespaces():
            run_slurm("srun", f"--nodes={len(NODES)}", "true", timeout=60)
            yield SlurmJob(tmp_path, network)
    for log_file in [tmp_path / "job.log", *sorted(tmp_path.glob("run directory/attempts/*/*.log"))]:
        print(f"--- {log_file}\n{log_file.read_text(errors='replace')[-3000:]}")


def test_cancelled_job_continues_on_other_and_on_fewer_nodes(job):
    for nodes in (NODES[:4], NODES[2:]):
        job.train(nodes)
        job.cancel()
    job.train(NODES[:3])
    job.check_completion([0, 0])


def test_preempted_job_is_requeued(job):
    job.train(NODES[:4])
    run_slurm("srun", "--partition=high", f"--nodes={len(NODES)}", "true", timeout=120)
    job.start_after_requeue()
    wait_until(lambda: job.count_resumptions(0) == 2)
    job.check_completion([0])


def test_job_survives_a_node_and_continues_after_a_requeue(job):
    job.train(NODES[:4])
    job.power_off_node(NODES[2], [0, 1, 3])
    wait_until(lambda: run_slurm("sinfo", "--noheader", "--dead", "--states=down", "--format=%N"))
    run_slurm("scontrol", "requeue", job.job_id)
    job.start_after_requeue()
    wait_until(lambda: job.count_resumptions(2) == 2)
    job.check_completion([0])
    assert job.list_lost_step_counts(2) == [0]


@pytest.mark.parametrize("keeps_directories", [True, False])
def test_job_continues_from_a_checkpoint_after_all_nodes_have_lost_power(job, keeps_directories):
    job.train(NODES[:3], "--checkpoint-interval=2")
    saved_step = job.get_last_step(0)
    checkpoint = job.directory / "saved"
    run_chainps("checkpoint", "--cluster", job.cluster_file, "--output", checkpoint)
    job.wait_until_listed(checkpoint)
    job.network.power_off_hosts(*NODES[:3])
    last_step = job.get_last_step(0)
    if not keeps_directories:
        shutil.rmtree(job.run_directory / "servers")
    job.submit(NODES[3:])
    wait_until(job.get_state, lambda state: state == "FAILED")
    assert "add --allow-rollback" in (job.directory / "job.log").read_text() and job.count_resumptions(0) == 1
    job.train(NODES[3:], "--allow-rollback")
    assert job.list_lost_step_counts(0)[0] <= last_step - saved_step


def test_tasks_save_the_model_after_the_node_of_the_batch_script_has_failed(job):
    job.train(NODES[:4])
    job.power_off_node(NODES[0], [1, 2, 3])
    job.finish_workers()
    wait_until(lambda: len(list(job.run_directory.glob("servers/*/*.stopped"))) == 3)
    run_slurm("scancel", job.job_id)
    wait_until(lambda: not list_pids(job.run_directory))
    job.submit(NODES[4:])
    job.check_completion([0])
    assert job.list_lost_step_counts(1) == [0]

"""Runs examples/torchrun_job through failures. Adam's step count of each row reveals a lost or repeated batch."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file

torch = pytest.importorskip("torch", minversion="2.6")

import chainps  # noqa: E402

SCRIPT = Path(__file__).parents[2] / "examples/torchrun_job/train_ranker.py"
BATCH_COUNT = 47  # Neither 2 nor 3 ranks divide it evenly.
BATCH_SIZE = 128
ENVIRONMENT = {"GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1", "TORCH_DISABLE_SHARE_RDZV_TCP_STORE": "1"}


class Torchrun:
    def __init__(self, cluster, log_path, rank_count, epoch_count=1_000_000):
        launcher_options = f"--nproc-per-node {rank_count} --max-restarts 2 --local-addr 127.0.0.1"
        launcher_options += " --rdzv-backend c10d --rdzv-endpoint 127.0.0.1:0"
        options = f"--epochs {epoch_count} --batches {BATCH_COUNT} --batch-size {BATCH_SIZE} --save-interval 8"
        command = [sys.executable, "-m", "torch.distributed.run", *launcher_options.split(), SCRIPT, *options.split()]
        self.log_path = log_path
        self.client = cluster.connect()
        with log_path.open("a") as log:
            self.process = subprocess.Popen(
                [*command, "--cluster", cluster.cluster_file], stdout=log, stderr=log, env=os.environ | ENVIRONMENT
            )

    def close(self):
        self.process.terminate()
        self.process.wait()
        self.client.close()

    def count_applied_batches(self):
        """Every batch has the id 0 of the smallest feature."""
        try:
            return int(self.client.get_table("feature_0").pull_optimizer_state([0])[0, -1])
        except chainps.NotFoundError:
            return 0

    def wait_for_batches(self, batch_count):
        expected_count = self.count_applied_batches() + batch_count
        while self.count_applied_batches() < expected_count:
            assert self.process.poll() is None, self.log_path.read_text()
            time.sleep(0.01)

    def kill_rank(self, rank):
        child_pids = Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text().split()
        (pid,) = (pid for pid in child_pids if f"RANK={rank}" in Path(f"/proc/{pid}/environ").read_text().split("\0"))
        os.kill(int(pid), signal.SIGKILL)


def test_each_batch_is_applied_once_through_kills_a_restore_and_a_new_rank_count(tmp_path, monkeypatch):
    log_path, checkpoint = tmp_path / "torchrun.log", tmp_path / "checkpoint"
    with (
        chainps.LocalCluster(spares=1, ranges=8) as cluster,
        contextlib.closing(Torchrun(cluster, log_path, rank_count=2)) as torchrun,
    ):
        for rank in (1, 0):
            torchrun.wait_for_batches(27)
            torchrun.kill_rank(rank)
        torchrun.wait_for_batches(6)
        cluster.kill_node("server-0")
        torchrun.wait_for_batches(6)
        torchrun.client.save_checkpoint(checkpoint)
        torchrun.wait_for_batches(40)  # The job overwrites both slots of its saved state.
        epoch_count = torchrun.count_applied_batches() // BATCH_COUNT + 1

    with (
        chainps.LocalCluster(ranges=4, restore=checkpoint) as cluster,
        contextlib.closing(Torchrun(cluster, log_path, rank_count=3, epoch_count=epoch_count)) as torchrun,
    ):
        assert torchrun.process.wait() == 0, log_path.read_text()
        monkeypatch.syspath_prepend(SCRIPT.parent)
        from train_ranker import ID_COUNTS, ClickBatches

        dataset = ClickBatches(BATCH_COUNT, BATCH_SIZE)
        batches = [dataset[index]["ids"] for index in range(BATCH_COUNT)]
        torchrun.client.sync()
        for name, id_count in ID_COUNTS.items():
            batch_counts = torch.cat([ids[name].unique() for ids in batches]).bincount(minlength=id_count)
            step_counts = torchrun.client.get_table(name).pull_optimizer_state(np.arange(id_count))[:, -1]
            np.testing.assert_array_equal(step_counts, epoch_count * batch_counts.numpy(), name)

    subprocess.run(["chainps", "export", checkpoint, "--output", tmp_path / "export"], check=True)
    assert {key.partition(".")[0] for key in load_file(tmp_path / "export/model.safetensors")} == ID_COUNTS.keys()

    log = log_path.read_text()
    assert re.findall(r"(\d) ranks start", log) == ["2", "2", "2", "3"]
    sample_count, loss = re.findall(r"(\d+) samples so far, mean loss ([\d.]+)", log)[-1]
    assert int(sample_count) == epoch_count * BATCH_COUNT * BATCH_SIZE
    assert float(loss) < 0.5  # A constant prediction has 0.69.

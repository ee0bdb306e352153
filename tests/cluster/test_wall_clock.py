"""No wait depends on the wall clock."""

import shutil
from pathlib import Path

from harness import wait_until
from test_checkpoint_retention import assign_value, read_values, start_one_server, wait_for_periodic_checkpoints


def test_checkpoints_and_restores_continue_after_a_backward_step(cluster, start_process, tmp_path, monkeypatch):
    library = Path(shutil.which("chainps")).with_name("clock_stepper.so")
    assert library.exists()
    monkeypatch.setenv("LD_PRELOAD", library.name)
    monkeypatch.setenv("LD_LIBRARY_PATH", str(library.parent))
    start_one_server(cluster, "--checkpoint-interval", 1)
    assign_value(cluster, 1)
    cluster.run_command("checkpoint", "--output", tmp_path / "manual")
    assign_value(cluster, 2)
    wait_for_periodic_checkpoints(cluster, 1)
    cluster.run_command("restore", tmp_path / "manual")
    assert read_values(cluster) == {1}
    start_process("chainps", "publish", "--cluster", cluster.file, "--output", tmp_path / "published", "--interval=1")
    wait_until((tmp_path / "published/version-0000000002.json").exists)

"""Adds the content of a checkpoint to a history. The servers must share this machine's file system."""

import json
import tempfile
import time
from pathlib import Path

import numpy as np
from harness import run_chainps
from safetensors.numpy import load_file

ROW_COUNT = 256  # As in history_recorder.cc.


def record_event(directory, event_type, **fields):
    """Writes a history file with one event. `time.monotonic` is also the clock of history_recorder."""
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    event = {"type": event_type, "time_s": time.monotonic(), "boot_id": boot_id, **fields}
    (directory / f"{event_type}-{time.monotonic_ns()}.jsonl").write_text(json.dumps(event) + "\n")


def record_checkpoint(cluster, directory, worker_count):
    start_time_s = time.monotonic()
    with tempfile.TemporaryDirectory(dir=directory.parent) as output_directory:
        cluster.run_command("checkpoint", "--output", f"{output_directory}/checkpoint")
        run_chainps("export", f"{output_directory}/checkpoint", "--output", f"{output_directory}/export")
        tensors = load_file(f"{output_directory}/export/model.safetensors")
    values = np.zeros((ROW_COUNT, tensors["history.values"].shape[1]))  # An export omits rows that were never pushed.
    values[tensors["history.ids"]] = tensors["history.values"]
    copies = values.reshape(ROW_COUNT, -1, 2 * worker_count)
    rows = {
        "ids": list(range(ROW_COUNT)),
        "values": copies[:, 0].ravel().tolist(),
        "torn_ids": np.flatnonzero((copies != copies[:, :1]).any(axis=(1, 2))).tolist(),
    }
    markers = {
        "ids": tensors["history_markers.ids"].view(np.uint64).tolist(),
        "values": tensors["history_markers.values"].ravel().tolist(),
    }
    record_event(directory, "checkpoint", start_time_s=start_time_s, rows=rows, markers=markers)

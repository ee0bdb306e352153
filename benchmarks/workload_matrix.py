"""Runs variants of workloads/capacity.toml with `chainps bench`, and prints one line for each.

Usage: ./dev run python benchmarks/workload_matrix.py [PATTERN] [--binaries FILE...] [--repeats N]
"""

import argparse
import itertools
import json
import re
import subprocess
import tempfile
from pathlib import Path

WORKLOAD_FILE = Path(__file__).parents[1] / "workloads" / "capacity.toml"
CLUSTER_KEYS: dict[str, object] = {"servers": 4, "ranges": 4, "encryption": "always"}
# Each step is overdue, so the workers run in a closed loop, and a call's latency from its due time means nothing.
CLOSED_LOOP_KEYS: dict[str, object] = {"workers": 256, "step_interval_ms": 1, "duration_s": 2, "server_threads": 1}
OPEN_LOOP_KEYS: dict[str, object] = {"workers": 2000, "step_interval_ms": 200}
OPTIMIZERS = ("sgd", "adagrad", "rowwise_adagrad", "adam", "ftrl")
MERGE_KEYS: dict[str, object] = {"atomicity": "range", "merge_pushes": True}


def make_tables(count: int = 1, **keys: object) -> dict[str, object]:
    defaults = {"rows": 2**20, "dim": 64, "rows_per_step": 128}
    return {"tables": [{"name": f"table{index}", **defaults, **keys} for index in range(count)]}


def make_mixed_tables(count: int, rows_per_step: int) -> dict[str, object]:
    shapes = zip(range(count), itertools.cycle((1, 4, 8, 10, 16, 32, 64, 128)), itertools.cycle(OPTIMIZERS))
    keys = {"rows": 2**16, "rows_per_step": rows_per_step}
    return {"tables": [{"name": f"table{index}", "dim": dim, "optimizer": name, **keys} for index, dim, name in shapes]}


def make_growing_table(dim: int, optimizer: str) -> dict[str, object]:
    keys = {"rows": 2**25, "rows_per_step": 4096, "distribution": "uniform", "key_layout": "hashed", "prefill": False}
    return make_tables(1, dim=dim, optimizer=optimizer, **keys) | {"workers": 32}


def make_tensor(size: int, count: int = 1, optimizer: str = "sgd") -> dict[str, object]:
    tensors = [{"name": f"dense{index}", "size": size, "optimizer": optimizer} for index in range(count)]
    return {"workers": 8, "tables": [], "tensors": tensors}


VARIANTS: dict[str, dict[str, object]] = {
    "default": {},
    **{f"dim_{dim}": make_tables(dim=dim, rows=2**18) for dim in (1, 7, 16, 63, 64, 65, 255, 1024)},
    **{name: make_tables(optimizer=name) for name in OPTIMIZERS[1:]},
    **{f"tables_{count}": make_tables(count, rows=2**20 // count, rows_per_step=4) for count in (32, 320)},
    **{f"rows_{count}": make_tables(rows_per_step=count) for count in (4, 1280)},
    **{f"rows_{count}": make_tables(rows_per_step=count) | {"workers": 8} for count in (12800, 128000)},
    "mixed": make_mixed_tables(40, rows_per_step=16),
    "mixed_large": make_mixed_tables(40, rows_per_step=256) | {"workers": 32},
    "mixed_fused": make_mixed_tables(40, rows_per_step=16) | {"push_pull": True},
    "fused": {"push_pull": True},
    "narrow_1": make_growing_table(1, "ftrl"),
    "narrow_8": make_growing_table(8, "adagrad"),
    "tensors_20": make_tensor(50_000, count=20, optimizer="adam"),
    "tensor_1m": make_tensor(10**6),
    "tensor_10m": make_tensor(10**7),
    "uniform": make_tables(distribution="uniform"),
    "uniform_10x": make_tables(distribution="uniform", rows=10 * 2**20),
    "growing": make_tables(distribution="uniform", rows=10 * 2**20, prefill=False),
    "workers_2560": {"workers": 2560, "step_interval_ms": 10},
    "ranges_64": make_tables(rows_per_step=2048) | {"ranges": 64},
    "coalesce": make_tables(rows_per_step=2048) | {"ranges": 64, "coalesce": True},
    "threads_4": make_tables(rows_per_step=2048) | {"ranges": 64, "server_threads": 4},
    **{f"workers_{count}": {"workers": count, "step_interval_ms": 0.05, "coalesce": True} for count in (1, 8, 48)},
    "workers_1_wide": {"workers": 1, "step_interval_ms": 0.05, "coalesce": True, "ranges": 64, "server_threads": 4},
    "workers_1_disk": {"workers": 1, "step_interval_ms": 0.05, "coalesce": True, "ranges": 64, "durability": "disk"}
    | make_tables(dim=16, rows=2**17, rows_per_step=512),
    "spread": OPEN_LOOP_KEYS,
    "aligned": OPEN_LOOP_KEYS | {"phase": "aligned"},
    "server_down": {"faults": [{"at_s": 0, "action": "kill", "target": "head"}]},
    **{f"replicas_{count}": {"replicas": count} for count in (1, 2)},
    "range_atomicity": {"atomicity": "range"},
    "merged": MERGE_KEYS,
    "merged_uniform": MERGE_KEYS | make_tables(distribution="uniform"),
    "merged_tensor": MERGE_KEYS | make_tensor(32768) | {"workers": 256},
    "tensor_32k": make_tensor(32768) | {"workers": 256},
    "bfloat16": {"bfloat16": True},
    "bfloat16_1280": make_tables(rows_per_step=1280) | {"bfloat16": True},
    "plaintext": {"encryption": "remote"},
}


def run_variant(binary: str, keys: dict[str, object]) -> str:
    with tempfile.TemporaryDirectory() as directory:
        report_file = Path(directory) / "report.json"
        command = [binary, "bench", str(WORKLOAD_FILE), "--report", str(report_file)]
        for key, value in (CLUSTER_KEYS | CLOSED_LOOP_KEYS | make_tables() | keys).items():
            command += ["--set", f"{key}={json.dumps(value, separators=(',', '='))}"]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
        if process.returncode != 0:
            return f"failed: {(process.stdout + process.stderr)[-200:]}"
        report = json.loads(report_file.read_text())
    pull_ms = report.get("pull_call_ms", report["pull_ms"])  # Version 0.1.0 lacks the former.
    return (
        f"{report['steps_completed']:6} {report['pairs_per_server_s']:7.0f} {report['server_cpu_us_per_pair']:7.1f} "
        f"{report['worker_cpu_us_per_pair']:7.1f} {pull_ms['p50']:6.2f} {pull_ms['p99']:6.1f} "
        f"{report['push_ms']['p99']:6.1f} {report['server_rss_bytes'] >> 20:5} {report['state_bytes'] >> 20:5}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default=".*", help="a regular expression for the variants' names")
    parser.add_argument("--binaries", nargs="+", default=["chainps"], help="builds to run alternately")
    parser.add_argument("--repeats", type=int, default=1, help="runs of each variant with each binary")
    arguments = parser.parse_args()
    print("steps; pairs/server/s; CPU us/pair: servers, workers; ms: pull p50, pull p99, push p99; MiB: RSS, state")
    for name, keys in VARIANTS.items():
        if re.fullmatch(arguments.pattern, name):
            for binary in arguments.binaries * arguments.repeats:
                print(f"{name:16}{run_variant(binary, keys)} {binary}", flush=True)


if __name__ == "__main__":
    main()

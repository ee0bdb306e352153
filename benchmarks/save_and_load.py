"""Times a checkpoint of an idle cluster, its restore and export, and the import of that export, on the local disk.

The table has hashed ids, rows of 64 floats and SGD, so all four move about the same bytes. Samples of the restored and
the imported table are compared with the original.
"""

import argparse
import tempfile
import time
from pathlib import Path

import numpy as np
from scenarios import run_chainps

import chainps

DIM = 64
ROWS_PER_CALL = 65_536
CLUSTER_OPTIONS = ["--detach", "--temporary", "--servers=8", "--threads=2", "--encryption=always"]
ID_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)  # Odd, so distinct indexes give distinct ids.


def time_command(*arguments: object) -> float:
    start_time = time.monotonic()
    run_chainps(*arguments)
    return time.monotonic() - start_time


def measure_durations_s(directory: Path, gigabytes: float) -> dict[str, float]:
    generator = np.random.default_rng()
    row_count = int(gigabytes * 1e9 / (4 * DIM))
    ids = (np.arange(row_count, dtype=np.uint64) * ID_MULTIPLIER & np.uint64(2**63 - 1)).astype(np.int64)
    rows = generator.standard_normal((ROWS_PER_CALL, DIM), np.float32)
    sample_indexes = generator.integers(row_count, size=1000)
    data_directory, checkpoint, export = directory / "cluster", directory / "checkpoint", directory / "export"
    cluster_file, durations_s = data_directory / "cluster.toml", {}

    def start_cluster(*options: object) -> float:
        return time_command("up", "--data-dir", data_directory, *CLUSTER_OPTIONS, *options)

    def check_and_stop_cluster() -> None:
        try:
            with chainps.connect(cluster_file) as client:
                sample = client.get_table("item").pull(ids[sample_indexes])
            np.testing.assert_array_equal(sample, rows[sample_indexes % ROWS_PER_CALL])
        finally:
            run_chainps("down", "--discard", "--data-dir", data_directory)

    start_cluster()
    try:
        with chainps.connect(cluster_file) as client:
            table = client.create_table("item", DIM)
            for start_index in range(0, row_count, ROWS_PER_CALL):
                batch = ids[start_index : start_index + ROWS_PER_CALL]
                table.assign(batch, rows[: len(batch)])
        durations_s["checkpoint"] = time_command("checkpoint", "--cluster", cluster_file, "--output", checkpoint)
    finally:
        check_and_stop_cluster()
    durations_s["restore"] = start_cluster("--restore", checkpoint)
    check_and_stop_cluster()
    durations_s["export"] = time_command("export", checkpoint, "--output", export)
    start_cluster()
    try:
        durations_s["import"] = time_command(
            "import", export, "--cluster", cluster_file, "--optimizer=sgd", "--learning-rate=1"
        )
    finally:
        check_and_stop_cluster()
    return durations_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--gigabytes", type=float, nargs="+", default=[0.01, 4], help="of values")
    for gigabytes in parser.parse_args().gigabytes:
        with tempfile.TemporaryDirectory() as directory:
            durations_s = measure_durations_s(Path(directory), gigabytes)
        print(f"{gigabytes:g} GB:", ", ".join(f"{name} {value:.2f} s" for name, value in durations_s.items()))


if __name__ == "__main__":
    main()

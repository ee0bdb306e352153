"""Measures large trainers in a closed loop, through C++ or Python, with TLS and three replicas.

    ./dev build release large_step_benchmark && ./dev run python benchmarks/large_trainer.py

A row is a distinct id that is pulled and then pushed. GB/s is the sum of both directions, counted as float32. The
script also runs against version 0.3. It checks no value: workloads/large_trainers.toml does.
"""

import argparse
import contextlib
import inspect
import itertools
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

import chainps

ID_BATCH_COUNT = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--language", nargs="+", choices=["cpp", "python"], default=["cpp"])
    parser.add_argument("--trainers", nargs="+", type=int, default=[1])
    parser.add_argument("--dtype", nargs="+", choices=["float32", "bfloat16"], default=["float32"], help="for cpp")
    parser.add_argument("--threads", nargs="+", type=int, default=[0], help="for cpp; 0 selects the default")
    parser.add_argument("--zipf", nargs="+", type=float, default=[0.0], help="0 selects distinct, uniform ids")
    parser.add_argument("--ids", type=int, default=260_000, help="per step, with duplicates")
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--tables", type=int, default=26)
    parser.add_argument("--table-rows", type=int, default=200_000)
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--server-threads", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--crash", action="store_true", help="kill a server after a third of the time")
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[1] / "build/bin/large_step_benchmark")
    parser.add_argument("--trainer-of", help=argparse.SUPPRESS)
    return parser.parse_args()


def run_python_trainer(arguments: argparse.Namespace) -> None:
    """The counterpart of large_step_benchmark.cc."""
    client = chainps.connect(arguments.trainer_of)
    tables = [client.get_table(f"t{index}") for index in range(arguments.tables)]
    random, id_count, power = np.random.default_rng(), arguments.ids // arguments.tables, 1 - arguments.zipf[0]

    def draw_ids() -> np.ndarray:
        if power == 1:
            return np.asarray(random.choice(arguments.table_rows, id_count, replace=False))
        ranks = (1 + random.random(id_count) * (arguments.table_rows**power - 1)) ** (1 / power)
        return np.asarray(np.array(ranks, np.int64) * 2654435761 % int(arguments.table_rows))

    batches = [{table: draw_ids() for table in tables} for _ in range(ID_BATCH_COUNT)]
    row_counts = [sum(len(np.unique(ids)) for ids in batch.values()) for batch in batches]
    gradients = {table: np.full((id_count, arguments.dim), 0.5, np.float32) for table in tables}
    outputs = {table: np.empty((id_count, arguments.dim), np.float32) for table in tables}
    options = {"out": outputs} if "out" in inspect.signature(client.pull).parameters else {}

    def run_steps(duration_s: float, min_step_count: int) -> dict[str, float]:
        totals = dict.fromkeys(["steps", "rows", "pull_s", "build_s", "max_step_s", "retries"], 0.0)
        start_s, start_cpu_s = time.monotonic(), time.process_time()
        while (pull_start_s := time.monotonic()) < start_s + duration_s or totals["steps"] < min_step_count:
            index = int(totals["steps"]) % ID_BATCH_COUNT
            client.pull(batches[index], **options)  # type: ignore[arg-type]
            push_start_s = time.monotonic()
            push = client.push_async({table: (ids, gradients[table]) for table, ids in batches[index].items()})
            totals["build_s"] += time.monotonic() - push_start_s
            push.result()
            totals["pull_s"] += push_start_s - pull_start_s
            totals["max_step_s"] = max(totals["max_step_s"], time.monotonic() - pull_start_s)
            totals["steps"] += 1
            totals["rows"] += row_counts[index]
        return totals | {"seconds": time.monotonic() - start_s, "cpu_s": time.process_time() - start_cpu_s}

    run_steps(0, 2)
    input("ready\n")
    print(json.dumps(run_steps(arguments.seconds, 1)), flush=True)
    client.close()


def fill_tables(cluster: chainps.LocalCluster, arguments: argparse.Namespace) -> None:
    chunk_row_count = (16 << 20) // (4 * arguments.dim + 8)
    gradients = np.ones((chunk_row_count, arguments.dim), np.float32)
    with cluster.connect() as client:
        for index in range(arguments.tables):
            table = client.create_table(f"t{index}", arguments.dim, chainps.RowWiseAdagrad())
            for first_id in range(0, arguments.table_rows, chunk_row_count):
                ids = np.arange(first_id, min(first_id + chunk_row_count, arguments.table_rows))
                table.push(ids, gradients[: len(ids)])


def read_thread_cpu_seconds(pids: list[int]) -> dict[Path, float]:
    seconds = {}
    for path in itertools.chain.from_iterable(Path(f"/proc/{pid}/task").glob("*/stat") for pid in pids):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has ended.
            fields = path.read_text().rsplit(")", 1)[1].split()
            seconds[path] = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return seconds


def read_peak_resident_bytes(pid: int) -> int:
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])


def measure_trainers(cluster: chainps.LocalCluster, arguments: argparse.Namespace, commands: list[list[object]]) -> str:
    status = cluster.get_status()
    servers = [server for server in status["servers"] if server["state"] in ("serving", "spare")]
    victim = next(server for server in servers if server["state"] == "serving") if arguments.crash else None
    pids = [server["pid"] for server in servers if server is not victim]
    with contextlib.ExitStack() as stack:
        pipes = []
        for command in commands:
            trainer = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
            )
            stack.enter_context(trainer)
            assert trainer.stdin is not None
            assert trainer.stdout is not None
            pipes.append((trainer.stdin, trainer.stdout))
        if any(output.readline() != b"ready\n" for _, output in pipes):
            return "failed"
        start_cpu_s = read_thread_cpu_seconds(pids)
        for trainer_input, _ in pipes:
            trainer_input.write(b"\n")
        if victim is not None:
            time.sleep(arguments.seconds / 3)
            cluster.kill_node(victim["name"])
        results = [json.loads(output.readline()) for _, output in pipes]
        cpu_s = [seconds - start_cpu_s.get(path, 0) for path, seconds in read_thread_cpu_seconds(pids).items()]

    total = {key: sum(result[key] for result in results) for key in results[0]}
    rows_per_s = sum(result["rows"] / result["seconds"] for result in results)
    step_ms, pull_ms, build_ms = (1e3 * total[key] / total["steps"] for key in ("seconds", "pull_s", "build_s"))
    return (
        f"{rows_per_s / 1e6:.2f} Mrows/s, {rows_per_s * arguments.dim * 8 / 1e9:.2f} GB/s; step {step_ms:.2f} ms "
        f"(pull {pull_ms:.1f}, build {build_ms:.1f}, max {1e3 * max(result['max_step_s'] for result in results):.0f}); "
        f"ns/row: client {1e9 * total['cpu_s'] / total['rows']:.0f}, servers {1e9 * sum(cpu_s) / total['rows']:.0f}; "
        f"busiest server thread {max(cpu_s) * len(results) / total['seconds']:.0%}; "
        f"retries {total['retries']:.0f}; server peak {max(map(read_peak_resident_bytes, pids)) / 1e9:.2f} GB; "
        f"new maps {cluster.get_status()['map_version'] - status['map_version']}"
    )


def main() -> None:
    arguments = parse_arguments()
    if arguments.trainer_of:
        run_python_trainer(arguments)
        return
    with chainps.LocalCluster(
        servers=arguments.servers, spares=int(arguments.crash), threads=arguments.server_threads, encryption="always"
    ) as cluster:
        fill_tables(cluster, arguments)
        shape = [arguments.ids, arguments.dim, arguments.tables, arguments.table_rows]
        for language, trainer_count, dtype, thread_count, zipf in itertools.product(
            arguments.language, arguments.trainers, arguments.dtype, arguments.threads, arguments.zipf
        ):
            if language == "python" and (dtype == "bfloat16" or thread_count > 0):
                continue
            commands: list[list[object]] = [
                [arguments.program, cluster.cluster_file, *shape, zipf, dtype, thread_count, seed, arguments.seconds]
                if language == "cpp"
                else [sys.executable, *sys.argv, "--zipf", zipf, "--trainer-of", cluster.cluster_file]
                for seed in range(trainer_count)
            ]
            result = measure_trainers(cluster, arguments, commands)
            case = f"{trainer_count} x {language} {dtype} threads={thread_count} dim={arguments.dim} zipf={zipf:g}"
            print(f"{case}: {result}", flush=True)
        if arguments.crash:
            cluster.wait_until_healthy(300)
            cluster.verify_replicas()


if __name__ == "__main__":
    main()

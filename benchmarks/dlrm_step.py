"""Times the DLRM of examples/dlrm on a GPU, with local tables and on three servers with three replicas and TLS.

A variant is `local`, `plain` (no prefetch), `prefetch` or `windowN` (max_pending_steps=N); `+bfloat16` may follow.
Except for `windowN`, it also runs with release 0.3.0 on PYTHONPATH and PATH. See journal/gpu-trainers.md.
"""

import argparse
import contextlib
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import torch
from torch import nn
from torch.nn import functional

import chainps
import chainps.torch

sys.path.append(str(Path(__file__).parents[1] / "examples/dlrm"))
from train_dlrm import Batch, ClickDataset, Tower, make_tables

BATCH_COUNT, PROFILED_STEP_COUNT, LR = 24, 8, 0.01


class LocalTables(nn.ModuleDict):
    def forward(self, inputs: dict[str, Any]) -> dict[str, torch.Tensor]:
        return {name: self[name](*arguments) for name, arguments in inputs.items()}


@contextlib.contextmanager
def open_trainer(
    cluster: chainps.LocalCluster, variant: str, batches: list[Batch], arguments: argparse.Namespace
) -> Iterator[Callable[[int], None]]:
    """Yields a function that runs a number of steps, and waits until the device and the servers have finished them."""
    kind, _, precision = variant.partition("+")
    options: dict[str, Any] = {"bfloat16": precision == "bfloat16", "max_pending_bytes": 2 << 30}
    prefetch_depth = int(kind == "prefetch")
    if kind.startswith("window"):
        prefetch_depth = options["max_pending_steps"] = int(kind.removeprefix("window"))
    bags, sizes = [batch.get_bags() for batch in batches], (arguments.id_count, arguments.dim)
    with cluster.connect("trainer-0", **options) as client:
        tables: Any
        if kind == "local":
            with torch.device(arguments.device):
                tables = LocalTables({name: nn.EmbeddingBag(*sizes, mode="sum", sparse=True) for name in bags[0]})
            for parameter in tables.parameters():
                nn.init.normal_(parameter, std=0.01)
        else:
            tables = make_tables(client, *sizes, chainps.SGD(LR)).to(arguments.device)
        tower = Tower(arguments.dim, arguments.width).to(arguments.device)
        row_optimizer = torch.optim.SGD(tables.parameters(), LR) if kind == "local" else chainps.torch.Optimizer(tables)
        optimizers = [row_optimizer, torch.optim.SGD(tower.parameters(), LR)]

        def run_steps(step_count: int) -> None:
            for step in range(-prefetch_depth, step_count):
                if prefetch_depth and step + prefetch_depth < step_count:
                    tables.prefetch(bags[(step + prefetch_depth) % BATCH_COUNT])
                if step >= 0:
                    batch = batches[step % BATCH_COUNT]
                    logits = tower(batch.numbers, tables(bags[step % BATCH_COUNT]))
                    functional.binary_cross_entropy_with_logits(logits, batch.labels).backward()
                    for optimizer in optimizers:
                        optimizer.step()
                        optimizer.zero_grad()
            client.flush()
            if arguments.device == "cuda":
                torch.cuda.synchronize()

        yield run_steps


def measure_kernel_ms(run_steps: Callable[[int], None]) -> float:
    with torch.profiler.profile(activities=[torch.profiler.ProfilerActivity.CUDA]) as profile:
        run_steps(PROFILED_STEP_COUNT)
    events = [event for event in profile.events() if event.device_type.name == "CUDA" and "Memcpy" not in event.name]
    return float(sum(event.device_time for event in events)) / 1000 / PROFILED_STEP_COUNT


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("variants", nargs="*", default=["local", "plain", "prefetch", "window2", "window2+bfloat16"])
    parser.add_argument("--device", default="cuda")
    parser.add_argument("--steps", type=int, default=48)
    parser.add_argument("--batch-size", type=int, default=16_384)
    parser.add_argument("--id-count", type=int, default=1_000_000, help="of each table")
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--width", type=int, default=1024, help="of the widest dense layer")
    parser.add_argument("--server-threads", type=int, default=4)
    arguments = parser.parse_args()
    dataset = ClickDataset(BATCH_COUNT, arguments.batch_size, arguments.id_count, arguments.device)
    batches = [dataset[index] for index in range(BATCH_COUNT)]
    with chainps.LocalCluster(servers=3, threads=arguments.server_threads, encryption="always") as cluster:
        for variant in arguments.variants:
            with open_trainer(cluster, variant, batches, arguments) as run_steps:
                run_steps(BATCH_COUNT)  # The rows exist afterwards.
                start_time, start_cpu_time = time.perf_counter(), time.process_time()
                run_steps(arguments.steps)
                step_ms = (time.perf_counter() - start_time) * 1000 / arguments.steps
                cpu_ms = (time.process_time() - start_cpu_time) * 1000 / arguments.steps
                line = f"{variant:18}{arguments.batch_size / step_ms * 1000:9.0f} samples/s, step {step_ms:.1f} ms"
                line += f", trainer's CPU {cpu_ms:.1f} ms"
                if arguments.device == "cuda":
                    kernel_ms = measure_kernel_ms(run_steps)
                    line += f", kernels {kernel_ms:.1f} ms, GPU idle {1 - kernel_ms / step_ms:.0%}"
                print(line, flush=True)


if __name__ == "__main__":
    main()

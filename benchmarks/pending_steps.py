"""Measures the time for which a `resume` loop is blocked while servers pause or crash. See docs/pending-steps.md.

A sleep stands for the computation. A step's blocked time is the rest, without running and waiting for a core. It counts
only if the thread has waited voluntarily, because a virtual machine's stolen time looks the same.
"""

import argparse
import contextlib
import random
import resource
import threading
import time
from pathlib import Path

import numpy as np
import torch

import chainps
from chainps.torch import Embedding, Optimizer, resume

SERVER_COUNT, ID_COUNT, IDS_PER_BATCH, WARMUP_STEP_COUNT = 6, 1_000_000, 1000, 25
FAULTS = ["none", "pauses", "crash", "silence"]
PAUSE_S, PAUSE_INTERVAL_S = 0.06, 0.5


def read_idle_time() -> float:
    """Returns a clock that advances only while this thread is neither running nor runnable."""
    queue_time_s = int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9
    return time.monotonic() - time.thread_time() - queue_time_s


def count_waits() -> int:
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw


def inject_faults(cluster: chainps.LocalCluster, fault: str, stop: threading.Event) -> None:
    if fault == "crash" and not stop.wait(random.uniform(1, 3)):
        cluster.kill_node("server-0")
    if fault == "silence" and not stop.wait(random.uniform(1, 3)):  # As when a machine loses power.
        cluster.pause_node("server-0")
        stop.wait()
        cluster.resume_node("server-0")
    while fault == "pauses" and not stop.wait(PAUSE_INTERVAL_S - PAUSE_S):
        cluster.pause_node(name := f"server-{random.randrange(SERVER_COUNT)}")
        time.sleep(PAUSE_S)
        cluster.resume_node(name)


def run_loop(fault: str, max_pending_steps: int, arguments: argparse.Namespace) -> str:
    step_s, stop = arguments.step_ms / 1000, threading.Event()
    batches = torch.randint(ID_COUNT, (WARMUP_STEP_COUNT + int(arguments.duration / step_s), IDS_PER_BATCH))
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(chainps.LocalCluster(servers=SERVER_COUNT, spares=1, threads=1))
        client = stack.enter_context(cluster.connect("trainer-0", max_pending_steps=max_pending_steps))
        model = Embedding(ID_COUNT, 16, client=client, name="rows", initializer=chainps.Zeros())
        optimizer = Optimizer(model, lr=1.0)
        job = resume(client, {"optimizer": optimizer}, save_interval=arguments.save_interval)
        injector = threading.Thread(target=inject_faults, args=(cluster, fault, stop))
        blocked_times, start_time, idle_time, wait_count = [], 0.0, 0.0, 0
        for index, ids in enumerate(job.iterate_batches(batches, prefetch=model.prefetch)):
            loss = model(ids).neg().sum()
            if index == WARMUP_STEP_COUNT:
                injector.start()
                start_time = time.monotonic()
            elif index > WARMUP_STEP_COUNT:
                blocked_times.append(read_idle_time() - idle_time if count_waits() > wait_count else 0)
            time.sleep(step_s)
            wait_count, idle_time, end_time = count_waits(), read_idle_time(), time.monotonic()
            loss.backward()
            optimizer.step()
            optimizer.zero_grad()
        stop.set()
        injector.join()
        ids, counts = batches.unique(return_counts=True)
        np.testing.assert_array_equal(model.table.pull(ids)[:, 0], counts)  # Each batch was applied once.
    share = sum(blocked_times) / (end_time - start_time)
    return f"blocked for {share:.2%} of the time, and at most {max(blocked_times) * 1000:.1f} ms in a step"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--windows", nargs="+", type=int, default=[0, 20], help="values of max_pending_steps")
    parser.add_argument("--step-ms", type=float, default=20)
    parser.add_argument("--duration", type=float, default=10, help="of the computation in each run, in seconds")
    parser.add_argument("--save-interval", type=int, default=100)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    for fault in arguments.faults:
        for window in arguments.windows:
            print(f"{fault:8}max_pending_steps={window:<3} {run_loop(fault, window, arguments)}", flush=True)


if __name__ == "__main__":
    main()

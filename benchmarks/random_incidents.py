"""Injects random incidents into six training servers in three zones, and counts those that need an operator.

Nodes are only started again, as a scheduler would. Needs root, `ip` and `nft`. Uses the `chainps` on PATH.
"""

import argparse
import json
import random
import shutil
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
from namespace_training import Cluster, create_cluster, create_output_directory
from scenarios import Report

import chainps

ZONE_COUNT = 3
SERVER_COUNT = 6
WORKER_COUNT = 2
ROW_COUNT = 256
STEP_INTERVAL_S = 0.02
TIMEOUT_S = 60


class Run:
    """One cluster and its workers. Each worker checks after every push that all its rows count exactly its pushes."""

    def __init__(self, cluster: Cluster, executor: ThreadPoolExecutor, generator: random.Random) -> None:
        self.cluster = cluster
        self.generator = generator
        self.stop_event = threading.Event()
        self.step_counts = [0] * WORKER_COUNT
        self.longest_step_s = 0.0
        self.workers: list[Future[None]] = [executor.submit(self.train, index) for index in range(WORKER_COUNT)]

    def train(self, index: int) -> None:
        ids = np.arange(ROW_COUNT)
        with chainps.connect(self.cluster.file, f"worker-{index}", timeout=TIMEOUT_S) as client:
            table = client.create_table(f"table-{index}", 4, chainps.SGD(lr=1))
            while not self.stop_event.wait(STEP_INTERVAL_S):
                start_time = time.monotonic()
                table.push(ids, np.full((ROW_COUNT, 4), -1, np.float32))
                values = table.pull(ids)
                self.longest_step_s = max(self.longest_step_s, time.monotonic() - start_time)
                self.step_counts[index] += 1
                if (values != self.step_counts[index]).any():
                    raise SystemExit(f"worker {index} read {np.unique(values)} after {self.step_counts[index]} pushes")

    def wait_for_steps(self) -> None:
        expected_counts = [count + 2 for count in self.step_counts]
        while any(count < expected for count, expected in zip(self.step_counts, expected_counts, strict=True)):
            for worker in self.workers:
                if worker.done():
                    worker.result()
            time.sleep(STEP_INTERVAL_S)

    def wait_for_repair(self) -> None:
        def is_repaired(status: Report) -> bool:
            working_count = sum(server["state"] in ("serving", "spare") for server in status["servers"])
            return bool(status["healthy"]) and working_count == SERVER_COUNT

        self.cluster.wait_for_status(is_repaired)
        self.cluster.wait_until_ready()
        self.wait_for_steps()

    def power_on_nodes(self, *names: str) -> None:
        self.cluster.network.power_on_hosts(*names)
        self.cluster.start_nodes(*names)

    def train_without_nodes(self, *names: str) -> None:
        self.cluster.network.power_off_hosts(*names)
        self.wait_for_steps()
        self.power_on_nodes(*names)

    def lose_zone(self) -> None:
        zone = self.generator.randrange(ZONE_COUNT)
        self.train_without_nodes(self.cluster.managers[zone], *self.cluster.servers[zone::ZONE_COUNT])

    def lose_managers_and_server(self) -> None:
        """Two or three managers return, and training must continue while the server is still down."""
        managers = self.generator.sample(self.cluster.managers, self.generator.choice([2, 2, 3]))
        server = self.generator.choice(self.cluster.servers)
        self.cluster.network.power_off_hosts(*managers, server)
        self.power_on_nodes(*managers)
        self.wait_for_steps()
        self.power_on_nodes(server)

    def lose_machine_after_pause(self) -> None:
        names = [self.generator.choice(self.cluster.managers), self.generator.choice(self.cluster.servers)]
        self.cluster.pause_nodes(*names)
        time.sleep(self.generator.uniform(0.1, 0.6))
        self.cluster.resume_nodes(*names)
        time.sleep(1)
        self.train_without_nodes(*names)

    def cut_network(self) -> None:
        nodes = [*self.cluster.managers, *self.cluster.servers]
        self.cluster.network.partition_hosts(*self.generator.sample(nodes, self.generator.randrange(1, len(nodes))))
        time.sleep(self.generator.uniform(0.2, 4))
        self.cluster.network.heal_links()

    def terminate_servers(self) -> None:
        names = self.generator.sample(self.cluster.servers, self.generator.randint(2, SERVER_COUNT))
        self.cluster.signal_nodes(signal.SIGTERM, *names)
        for name in names:
            self.cluster.processes[name].wait(TIMEOUT_S)
        self.cluster.start_nodes(*names)


INCIDENTS: list[Callable[[Run], None]] = [
    Run.lose_zone,
    Run.lose_managers_and_server,
    Run.lose_machine_after_pause,
    Run.cut_network,
    Run.terminate_servers,
]


def run_incidents(
    directory: Path, arguments: argparse.Namespace, generator: random.Random, counts: Counter[str]
) -> None:
    """Adds each incident to `counts`, until they suffice or one raises."""
    with ExitStack() as cleanup:
        cluster = cleanup.enter_context(create_cluster(directory))
        cluster.configure_nodes("--durability", arguments.durability, servers=SERVER_COUNT, thread_count=1)
        for index, name in enumerate(cluster.servers):
            cluster.node_commands[name].append(f"--failure-domain=zone-{index % ZONE_COUNT}")
        cluster.start_nodes(*cluster.node_commands)
        cluster.wait_until_ready()
        run = Run(cluster, cleanup.enter_context(ThreadPoolExecutor()), generator)
        cleanup.callback(run.stop_event.set)
        run.wait_for_steps()
        while counts.total() < arguments.count:
            incident = generator.choice(INCIDENTS)
            counts[incident.__name__] += 1
            run.longest_step_s = 0
            print(f"{time.strftime('%T', time.gmtime())} {incident.__name__}", end=" ", flush=True)
            incident(run)
            run.wait_for_repair()
            print(f"longest step {run.longest_step_s:.2f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=500)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--durability", choices=["memory", "disk"], default="memory")
    parser.add_argument("--output-directory", type=Path, help="keeps the logs of the clusters that stalled")
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    counts: Counter[str] = Counter()
    stall_count = 0
    with create_output_directory(arguments.output_directory) as directory:
        while counts.total() < arguments.count:
            cluster_directory = directory / f"cluster-{stall_count}"
            cluster_directory.mkdir()
            previous_count = counts.total()
            try:
                run_incidents(cluster_directory, arguments, generator, counts)
                shutil.rmtree(cluster_directory)
            except Exception as error:
                if counts.total() == previous_count:
                    raise
                stall_count += 1
                print(f"stalled: {error!r:.500}", flush=True)
        print(json.dumps({**counts, "stalled": stall_count}))
        if stall_count > 0:
            raise SystemExit(f"{stall_count} of {arguments.count} incidents stalled the cluster")


if __name__ == "__main__":
    main()

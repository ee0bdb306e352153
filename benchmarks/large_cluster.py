"""A cluster of many server processes in three zones on this machine, with TLS and the `chainps` on PATH."""

import json
import os
import random
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

MANAGER_COUNT = ZONE_COUNT = 3
STATUS_INTERVAL_S = 0.25

Status = dict[str, Any]


def get_cpu_s(pid: int) -> float:
    return time.clock_gettime((~pid << 3) | 2)  # The clock id of a process, as clock_getcpuclockid() returns it.


def list_children(pid: int) -> list[int]:
    children: list[int] = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            children += map(int, path.read_text().split())
    return children


def send_signal(processes: Iterable[subprocess.Popen[bytes]], signal_number: int) -> None:
    """Includes the children: a manager's etcd member, and the workers of a bench."""
    for process in processes:
        if process.poll() is not None:
            continue
        for pid in [*list_children(process.pid), process.pid]:
            with suppress(ProcessLookupError):
                os.kill(pid, signal_number)


class LargeCluster:
    def __init__(self, directory: Path, server_count: int, server_options: list[str]) -> None:
        self.directory = directory
        self.server_count = server_count
        self.server_options = server_options
        self.cluster_file = directory / "cluster.toml"
        # A loopback address of its own keeps the managers' fixed ports from those of other clusters.
        self.host = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}.1"
        self.managers: list[subprocess.Popen[bytes]] = []
        self.servers: list[subprocess.Popen[bytes]] = []
        self.benches: list[subprocess.Popen[bytes]] = []

    def close(self) -> None:
        processes = [*self.benches, *self.managers, *self.servers]
        send_signal(processes, signal.SIGSTOP)  # Otherwise the survivors would start repairs.
        send_signal(processes, signal.SIGKILL)
        for process in processes:
            process.wait()

    def spawn_process(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        with (self.directory / f"{name}.log").open("a") as log:
            command = ["chainps", *map(str, arguments), "--cluster", str(self.cluster_file)]
            return subprocess.Popen(command, stdout=log, stderr=log)

    def get_manager_port(self, index: int) -> int:
        return 7100 + 10 * index

    def start_managers(self) -> None:
        addresses = ",".join(f"{self.host}:{self.get_manager_port(index)}" for index in range(MANAGER_COUNT))
        options = [f"--output={self.directory}", f"--managers={addresses}", "--encryption=always"]
        options += [f"--servers={self.server_count}", f"--ranges={self.server_count}"]
        subprocess.run(["chainps", "init", *options], check=True, stdout=subprocess.DEVNULL)
        for index in range(MANAGER_COUNT):
            self.managers.append(self.spawn_process(f"manager-{index}", "manager", "--index", index))
        self.wait_until(lambda status: status["etcd_error"] is None, 30)

    def start_servers(self, count: int) -> None:
        for index in range(len(self.servers), len(self.servers) + count):
            options = [f"--name=server-{index}", f"--listen={self.host}:{10000 + index}"]
            options += [f"--metrics-port={20000 + index}", f"--failure-domain=zone-{index % ZONE_COUNT}"]
            self.servers.append(self.spawn_process(f"server-{index}", "server", *options, *self.server_options))

    def wait_until(self, predicate: Callable[[Status], bool], timeout_s: float) -> Status:
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            command = ["chainps", "status", "--json", "--cluster", str(self.cluster_file)]
            result = subprocess.run(command, capture_output=True, check=False)
            if result.returncode == 0 and predicate(status := json.loads(result.stdout)):
                return dict(status)
            time.sleep(STATUS_INTERVAL_S)
        raise TimeoutError(f"the status did not satisfy the condition within timeout_s={timeout_s}")

    def start_training(self, worker_count: int, step_interval_ms: int, duration_s: int) -> None:
        """Returns once the workers start."""
        workload = self.directory / "workload.toml"
        workload.write_text(
            f'name = "control_plane"\nseed = 1\nservers = {self.server_count}\nranges = {self.server_count}\n'
            f"workers = {worker_count}\nduration_s = {duration_s}\nstep_interval_ms = {step_interval_ms}\n"
            'coalesce = true\n[[tables]]\nname = "item"\nrows = 1000000\ndim = 64\nrows_per_step = 2048\n'
        )
        self.benches.append(self.spawn_process("bench", "bench", workload, "--report", self.directory / "report.json"))
        while "Training with" not in (log := (self.directory / "bench.log").read_text()):
            if self.benches[-1].poll() is not None:
                raise RuntimeError(f"the bench did not start its workers: {log}")
            time.sleep(0.05)

    def finish_training(self, timeout_s: float) -> dict[str, Any]:
        if self.benches[-1].wait(timeout_s) != 0:
            raise RuntimeError(f"the bench failed: {(self.directory / 'bench.log').read_text()[-500:]}")
        return dict(json.loads((self.directory / "report.json").read_text()))

    def list_evicted_servers(self) -> list[int]:
        """Returns the index of a server once per eviction or crash verdict."""
        logs = "".join(path.read_text() for path in self.directory.glob("manager-*.log"))
        return [int(index) for index in re.findall(r"server server-(\d+) (?:evicted|crashed):", logs)]

"""Drives real clusters through the `chainps` on PATH."""

import contextlib
import json
import os
import signal
import ssl
import subprocess
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TIMEOUT_S = 60

TABLES = [
    {"name": "item", "rows": 20_000, "dim": 16, "rows_per_step": 64, "optimizer": "adagrad"},
    {"name": "user", "rows": 20_000, "dim": 5, "rows_per_step": 32, "prefill": False},
]


def run_chainps(*arguments, expect_success=True, executable="chainps", timeout=2 * TIMEOUT_S, **options):
    command = [executable, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    assert result.returncode >= 0 and (result.returncode == 0) == expect_success, (
        f"{command} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
    )
    return result


def get_error(*arguments, **options):
    """Runs a command that must fail with one line on stderr, and returns that line."""
    (line,) = run_chainps(*arguments, expect_success=False, **options).stderr.splitlines()
    return line


def wait_until(get_value, is_expected=bool):
    """Polls `get_value`, and returns its first expected result."""
    deadline = time.monotonic() + TIMEOUT_S
    while not is_expected(value := get_value()):
        assert time.monotonic() < deadline, f"after {TIMEOUT_S} s the value is still {value}"
        time.sleep(0.05)
    return value


def list_pids(data_directory):
    """Finds a cluster's processes by their command lines, independently of the launcher's record."""
    pids = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if bytes(data_directory) in (process / "cmdline").read_bytes():
                pids.append(int(process.name))
    return pids


def has_exited(pid):
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return True
    return "State:\tZ" in status and "Threads:\t1\n" in status


def kill_processes(pids):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):  # A child may already have ended with its parent.
            os.kill(pid, signal.SIGKILL)
    wait_until(lambda: all(map(has_exited, pids)))


def fetch_page(address, path, tls_context=None, body=None):
    handlers = [urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls_context)]
    url = f"{'https' if tls_context else 'http'}://{address}{path}"
    with urllib.request.build_opener(*handlers).open(url, body, timeout=5) as response:
        return response.read().decode()


def read_metrics(address):
    samples = (line.rsplit(" ", 1) for line in fetch_page(address, "/metrics").splitlines() if line[0] != "#")
    return {name: float(value) for name, value in samples}


def read_cluster_file(path):
    return tomllib.loads(path.read_text())


def create_etcd_context(cluster_file, identity_cluster_file=None):
    """Trusts the etcd of `cluster_file`, and presents the certificate of `identity_cluster_file`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(cluster_file.parent / "etcd" / "etcd-ca.crt")
    if identity_cluster_file:
        directory = identity_cluster_file.parent / "etcd"
        context.load_cert_chain(directory / "etcd.crt", directory / "etcd.key")
    return context


def call_etcd(cluster_file, member_index, path, request):
    """Returns None if the member does not answer or reports an error."""
    address = read_cluster_file(cluster_file)["etcd_endpoints"][member_index].removeprefix("https://")
    context = create_etcd_context(cluster_file, cluster_file)
    try:
        return json.loads(fetch_page(address, path, context, json.dumps(request).encode()))
    except OSError:
        return None


def write_workload(path, **overrides):
    """Writes a small workload file. A list of dictionaries becomes an array of tables."""

    def format_keys(keys):
        return "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items() if not isinstance(value, list))

    workload = {"name": "test", "seed": 1, "servers": 3, "workers": 4, "duration_s": 2, "step_interval_ms": 20}
    workload |= {"tables": TABLES, **overrides}
    text = format_keys(workload)
    for key, value in workload.items():
        if isinstance(value, list):
            text += "".join(f"[[{key}]]\n{format_keys(table)}" for table in value)
    path.write_text(text)
    return path


def count_rows(status):
    return sum(server["rows"] for server in status["servers"])


def list_servers(status, state):
    return sorted(server["name"] for server in status["servers"] if server["state"] == state)


def is_plan_in_ring_order(status):
    """Checks that each planned chain is the three servers clockwise from its owner, or their reverse."""
    ring = status["ring"]

    def list_expected_chains(owner):
        chain = (ring * 2)[ring.index(owner) :][:3]
        return chain, chain[::-1]

    return all(entry["planned_members"] in list_expected_chains(entry["owner"]) for entry in status["ranges"])


def has_planned_chains(status):
    """Checks that each chain has its planned servers in their positions, and serving substitutes for absent ones."""
    serving = {server["id"] for server in status["servers"] if server["state"] == "serving"}

    def follows_plan(entry):
        pairs = zip(entry["members"], entry["planned_members"], strict=True)
        return all(member == planned if planned in serving else member in serving for member, planned in pairs)

    return (
        status["healthy"]
        and serving <= set(status["ring"])
        and all(map(follows_plan, status["ranges"]))
        and not any(entry["standbys"] for entry in status["ranges"])
    )


class Cluster:
    def __init__(self, data_directory):
        self.data_directory = data_directory
        self.file = data_directory / "cluster.toml"
        self.workload_keys = {}

    def start(self, *arguments, servers=3, spares=0, ranges=12):
        self.workload_keys = {"servers": servers, "spare_servers": spares, "ranges": ranges}
        counts = ["--servers", servers, "--spares", spares, "--ranges", ranges]
        run_chainps("up", "--detach", "--data-dir", self.data_directory, *counts, *arguments)

    def stop(self, *arguments):
        run_chainps("down", "--data-dir", self.data_directory, *arguments)

    def run_command(self, *arguments, **options):
        return run_chainps(*arguments, "--cluster", self.file, **options)

    def control_nodes(self, action, *arguments):
        return run_chainps("local", action, *arguments, "--data-dir", self.data_directory)

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout)

    def wait_for_status(self, is_expected):
        return wait_until(self.get_status, is_expected)

    def wait_for_pair_snapshots(self):
        """Until then a crash of both remaining members, after that of the third, exceeds what a range tolerates."""
        self.wait_for_status(lambda status: {entry["has_pair_snapshots"] for entry in status["ranges"]} == {True})

    def wait_for_map(self):
        """Returns a status with a map, which no manager may have just after the start of all of them."""
        return self.wait_for_status(lambda status: status["map_version"] > 0)

    def write_workload(self, **overrides):
        return write_workload(self.data_directory.parent / "workload.toml", **(self.workload_keys | overrides))

    def run_bench(self, **overrides):
        """Runs a workload that must show no violation, and returns its report."""
        report_file = self.data_directory.parent / "report.json"
        self.run_command("bench", self.write_workload(**overrides), "--keep-tables", "--report", report_file)
        report = json.loads(report_file.read_text())
        assert set(report["violations"].values()) == {0}
        assert report["steps_completed"] > 0
        return report

    @contextlib.contextmanager
    def run_training(self, **overrides):
        """Runs the body while the workers of `run_bench` train. Yields the status at its start."""

        def is_training(status):  # Only training adds rows to the prefilled ones.
            return count_rows(status) > 3 * TABLES[0]["rows"]

        with ThreadPoolExecutor() as executor:
            bench = executor.submit(self.run_bench, **overrides)
            yield self.wait_for_status(lambda status: bench.done() or is_training(status))
            assert not bench.done(), bench.result()
            bench.result()

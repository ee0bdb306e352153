"""Grows a loaded cluster by half, drains it back and restarts every node. Run this file for the standard load."""

import json
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, has_planned_chains


def measure_imbalance(status, server_count):
    """Returns the largest share over the mean."""
    shares = Counter()
    for entry in status["ranges"]:
        shares.update(dict.fromkeys(entry["members"], entry["share"]))
    return max(shares.values()) * server_count / shares.total()


def resize_under_load(cluster, workload_file, duration_s, start_delay_s):
    """Returns the bench's report, and the duration, final imbalance and range count of each phase."""
    server_count = len(cluster.get_status()["ring"])
    added_count = server_count // 2
    report_file = cluster.data_directory.parent / "report.json"
    phases = {}

    def run_phase(name, expected_server_count, action):
        start_time = time.monotonic()
        result = action()
        status = cluster.wait_for_status(
            lambda status: len(status["ring"]) == expected_server_count and has_planned_chains(status)
        )
        imbalance = measure_imbalance(status, expected_server_count)
        elapsed_s = round(time.monotonic() - start_time, 1)
        phases[name] = {"imbalance": imbalance, "duration_s": elapsed_s, "under_load": not bench.done()}
        phases[name]["range_count"] = len(status["ranges"])
        return result

    def add_servers():
        return [cluster.control_nodes("add-server").stdout.strip() for _ in range(added_count)]

    with ThreadPoolExecutor() as executor:
        arguments = ["bench", workload_file, "--set", f"duration_s={duration_s}", "--report", report_file]
        bench = executor.submit(cluster.run_command, *arguments, timeout=duration_s + 120)
        time.sleep(start_delay_s)
        added_servers = run_phase("grow", server_count + added_count, add_servers)
        run_phase("drain", server_count, lambda: cluster.run_command("drain", *added_servers))
        run_phase("restart", server_count, lambda: cluster.control_nodes("rolling-restart"))
        bench.result()
    return json.loads(report_file.read_text()), phases


def main():
    with tempfile.TemporaryDirectory() as directory:
        standard_workload = (Path(__file__).parents[2] / "workloads/standard.toml").read_text()
        workload_file = Path(directory, "workload.toml")
        workload_file.write_text(standard_workload.partition("[[faults]]")[0])
        cluster = Cluster(Path(directory, "cluster"))
        cluster.start("--threads", 2, servers=8, spares=1, ranges=64)
        try:
            report, phases = resize_under_load(cluster, workload_file, duration_s=120, start_delay_s=15)
        finally:
            cluster.stop("--discard")
    print(json.dumps({"phases": phases, **report}))


if __name__ == "__main__":
    main()

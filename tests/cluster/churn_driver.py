"""Samples server memory and etcd's size through worker restarts and reconfigurations. Run this file for a long run."""

import multiprocessing
import os
import signal
import tempfile
from pathlib import Path

import numpy as np
from harness import Cluster, has_planned_chains

import chainps

WORKERS_PER_PROCESS = 50
# (is_named, is_killed). Only killed anonymous workers leave records behind, so they are the majority.
WORKER_KINDS = [(True, True), (True, False), (False, False)] + [(False, True)] * 7
RESTARTS_PER_ROUND = WORKERS_PER_PROCESS * len(WORKER_KINDS)
RECONFIGURATIONS_PER_ROUND = 50


def run_workers(cluster_file, is_named, is_killed):
    names = [f"worker-{index}" if is_named else None for index in range(WORKERS_PER_PROCESS)]
    clients = [chainps.connect(cluster_file, name) for name in names]
    table = clients[0].create_table("item", dim=16)
    for client in clients:
        client.push_async({table: (np.arange(256), np.ones((256, 16), np.float32))})
    if is_killed:
        os.kill(os.getpid(), signal.SIGKILL)
    for client in clients:
        client.close()


def restart_workers(cluster):
    context = multiprocessing.get_context("spawn")
    for is_named, is_killed in WORKER_KINDS:
        process = context.Process(target=run_workers, args=(cluster.file, is_named, is_killed))
        process.start()
        process.join()
        assert process.exitcode == (-signal.SIGKILL if is_killed else 0)


def restart_last_server(cluster):
    previous_ring = cluster.get_status()["ring"]
    cluster.control_nodes("restart", "server-3")
    return cluster.wait_for_status(lambda status: status["ring"] != previous_ring and has_planned_chains(status))


def read_resident_bytes(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


def run_churn_round(cluster):
    """`cluster` has four servers. Returns the largest size of an etcd database and of a server that never restarts."""
    restart_workers(cluster)
    status = cluster.get_status()
    final_version = status["map_version"] + RECONFIGURATIONS_PER_ROUND
    while status["map_version"] < final_version:
        status = restart_last_server(cluster)
    pids = [server["pid"] for server in status["servers"] if server["name"] != "server-3"]
    return {
        "map_version": status["map_version"],
        "server_bytes": max(map(read_resident_bytes, pids)),
        "etcd_bytes": max(path.stat().st_size for path in cluster.data_directory.glob("**/member/snap/db")),
    }


def main():
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory))
        cluster.start(servers=4, ranges=16)
        try:
            for restart_count in range(RESTARTS_PER_ROUND, 20_001, RESTARTS_PER_ROUND):
                print({"worker_restarts": restart_count, **run_churn_round(cluster)}, flush=True)
        finally:
            cluster.stop("--discard")


if __name__ == "__main__":
    main()

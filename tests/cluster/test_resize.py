"""Adding, draining, removing and restarting servers, and dropping tables."""

import os
import signal
import subprocess

from churn_driver import run_churn_round
from harness import TABLES, get_error, has_planned_chains, list_pids, list_servers, wait_until
from resize_driver import resize_under_load

import chainps


def find_server(cluster, name):
    return next(server for server in cluster.get_status()["servers"] if server["name"] == name)


def terminate_server(cluster, name):
    pid = find_server(cluster, name)["pid"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: pid not in list_pids(cluster.data_directory))


def test_growth_drain_and_rolling_restart_under_load(cluster):
    cluster.start(servers=5, ranges=5)
    report, phases = resize_under_load(cluster, cluster.write_workload(), duration_s=60, start_delay_s=1)
    assert set(report["violations"].values()) == {0}
    assert all(phase["under_load"] and phase["imbalance"] <= 1.15 for phase in phases.values()), phases
    assert phases["grow"]["range_count"] > 5
    cluster.wait_for_status(lambda status: len(status["ranges"]) < phases["grow"]["range_count"])


def test_sigterm_drains_and_the_next_process_takes_the_share_back(cluster):
    cluster.start(servers=4)
    cluster.run_bench(duration_s=0.2, tables=TABLES[:1])
    terminate_server(cluster, "server-1")
    cluster.control_nodes("restart", "server-1")
    cluster.wait_for_status(lambda status: len(list_servers(status, "serving")) == 4 and has_planned_chains(status))

    def read_manager_logs():
        return "".join(path.read_text() for path in cluster.data_directory.glob("logs/manager-*.log"))

    # A manager writes its log on another thread.
    manager_logs = wait_until(read_manager_logs, lambda text: "server-1 drains" in text)
    assert "server-1 failed" not in manager_logs
    assert "20000 rows in 12 ranges" in cluster.run_command("verify").stdout


def test_three_servers_cannot_drain_but_can_stop(cluster):
    cluster.start()
    assert "2 serving servers would remain" in get_error("drain", "server-0", "--cluster", cluster.file)
    assert "server-9" in get_error("drain", "server-9", "--cluster", cluster.file)
    assert len(list_servers(cluster.get_status(), "serving")) == 3
    terminate_server(cluster, "server-0")


def run_concurrently(cluster, action, names):
    """Runs one command for each of `names`, and returns their exit codes."""
    processes = [subprocess.Popen(["chainps", action, name, "--cluster", cluster.file]) for name in names]
    return [process.wait() for process in processes]


def test_concurrent_drains_and_removals_keep_three_replicas(cluster):
    cluster.start(servers=5)
    cluster.run_bench(duration_s=0.2, tables=TABLES[:1])
    names = [f"server-{index}" for index in range(5)]
    exit_codes = run_concurrently(cluster, "drain", names)
    drained_names = [name for name, exit_code in zip(names, exit_codes, strict=True) if exit_code == 0]
    assert len(drained_names) == 2
    assert run_concurrently(cluster, "remove", drained_names) == [0, 0]
    cluster.control_nodes("kill", *drained_names)
    status = cluster.wait_for_status(lambda status: status["healthy"])
    assert list_servers(status, "serving") == sorted(set(names) - set(drained_names))
    output = cluster.run_command("verify").stdout
    assert "20000 rows" in output and "at least 3 replicas" in output


def test_remove_accepts_only_a_drained_or_unreachable_server(cluster):
    cluster.start(servers=4)
    assert "drain it first" in get_error("remove", "server-0", "--cluster", cluster.file)
    cluster.run_command("drain", find_server(cluster, "server-0")["id"])
    cluster.run_command("remove", "server-0")

    cluster.control_nodes("pause", "server-1")
    cluster.wait_for_status(lambda status: list_servers(status, "evicted") == ["server-1"])
    cluster.run_command("remove", "server-1")
    assert "at least 2 replicas" in cluster.run_command("verify").stdout


def test_drop_table_frees_its_rows(cluster):
    cluster.start()
    cluster.run_bench(duration_s=0.2, tables=TABLES[:1])
    with chainps.connect(cluster.file) as client:
        (table,) = client.list_tables()
    cluster.run_command("drop-table", table.name)
    cluster.wait_for_status(lambda status: all(server["rows"] == 0 for server in status["servers"]))
    assert table.name in get_error("drop-table", table.name, "--cluster", cluster.file)


def test_worker_restarts_and_reconfigurations_leave_sizes_flat(cluster):
    cluster.start(servers=4, ranges=16)
    _, first, last = (run_churn_round(cluster) for _ in range(3))
    assert last["server_bytes"] - first["server_bytes"] < 16 << 20
    assert last["etcd_bytes"] - first["etcd_bytes"] < 1 << 20

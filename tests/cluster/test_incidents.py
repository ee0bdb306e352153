"""What `status`, the logs and the metrics tell an operator about a failure after it was repaired."""

import re
import time
from functools import partial

import numpy as np
import pytest
from harness import list_servers, read_metrics, wait_until

import chainps

EVICTION_METRIC = 'chainps_server_failures_total{state="evicted"}'


def read_log(cluster, node_name):
    return (cluster.data_directory / "logs" / f"{node_name}.log").read_text()


def wait_for_log(cluster, node_name, text):
    wait_until(lambda: read_log(cluster, node_name), lambda log: text in log)


def sum_server_samples(cluster, name):
    return sum(read_metrics(server["metrics_address"]).get(name, 0) for server in cluster.get_status()["servers"])


def count_slow_samples(cluster, histogram):
    """Counts the observations of over 50 ms."""
    pages = [read_metrics(server["metrics_address"]) for server in cluster.get_status()["servers"]]
    return sum(page[f"{histogram}_count"] - page[f'{histogram}_bucket{{le="0.05"}}'] for page in pages)


def wait_for_ended_failure(cluster, server_name, state):
    def list_ended_failures():
        failures = cluster.get_status()["recent_failures"]
        return [
            failure
            for failure in failures
            if (failure["server"], failure["state"]) == (server_name, state) and failure["downtime_s"] is not None
        ]

    return wait_until(list_ended_failures)[-1]


def test_pause_is_explained(cluster):
    cluster.start(spares=1)
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 4)
        cluster.control_nodes("pause", "server-1")
        table.push(np.arange(1000), np.ones((1000, 4)))
    wait_until(lambda: "server-1 is out of service: it was evicted (" in cluster.run_command("status").stdout)
    for manager in cluster.get_status()["managers"]:
        wait_for_log(cluster, manager["name"], "warning server server-1 is evicted in map")
        wait_until(partial(read_metrics, manager["metrics_address"]), lambda page: page.get(EVICTION_METRIC, 0) >= 1)
    time.sleep(0.2)  # Makes the pause long enough for the server to log it.
    cluster.control_nodes("resume", "server-1")

    def is_reason_reported():
        reason = wait_for_ended_failure(cluster, "server-1", "evicted")["reason"]
        is_in_status = re.search(r"evicted +server-1 .*" + re.escape(reason), cluster.run_command("status").stdout)
        return reason and is_in_status and reason in read_log(cluster, "server-1")

    wait_until(is_reason_reported)
    wait_for_log(cluster, "server-1", "the process was paused")
    wait_until(lambda: count_slow_samples(cluster, "chainps_server_loop_delay_seconds") >= 1)


def test_crash_is_listed_after_the_restart(cluster):
    cluster.start()
    cluster.control_nodes("kill", "server-2")
    cluster.wait_for_status(lambda status: list_servers(status, "crashed"))
    cluster.control_nodes("restart", "server-2")
    assert "its port refuses" in wait_for_ended_failure(cluster, "server-2", "crashed")["reason"]


def test_servers_export_the_steps_and_latencies_of_workers(cluster, training_metrics):
    cluster.start()
    step_metric = r'chainps_worker_last_step{worker="a\"} 1\nb"}'
    server_names = list_servers(cluster.get_status(), "serving")
    with chainps.connect(cluster.file, worker_id='a"} 1\nb') as client:
        table = client.create_table("item", 4)
        table.pull([1])
        cluster.control_nodes("pause", *server_names)
        push = client.push_async({table: ([1], np.ones((1, 4)))}, step=6)
        with pytest.raises(chainps.TimeoutError):  # The push's latency counts from before this call.
            client.flush(timeout=0)
        time.sleep(0.1)
        cluster.control_nodes("resume", *server_names)
        push.result()
        cluster.wait_for_status(lambda status: status["healthy"])

        def push_and_read_step():  # Only a call sends a report, and at most one in 2 s.
            client.push({table: ([1], np.ones((1, 4)))})
            return sum_server_samples(cluster, step_metric)

        wait_until(push_and_read_step, lambda step: step >= 7)
        push_count_metric = "chainps_worker_push_seconds_count"
        wait_until(
            lambda: sum_server_samples(cluster, push_count_metric) == sum_server_samples(cluster, step_metric) - 5
        )
        push_count = sum_server_samples(cluster, push_count_metric)
    wait_until(lambda: sum_server_samples(cluster, step_metric) == 0)
    assert sum_server_samples(cluster, "chainps_worker_pull_seconds_count") == 1
    assert 2 <= push_count <= sum_server_samples(cluster, push_count_metric)
    assert count_slow_samples(cluster, "chainps_worker_push_seconds") >= 1


def test_metrics_show_nothing_of_the_training_by_default(cluster):
    cluster.start()
    with chainps.connect(cluster.file, worker_id="private-worker") as client:
        tables = [client.create_table(f"private-{index}", 1) for index in range(2)]

        def push_and_count_reported_pushes():
            client.report_metrics(private_loss=0.5)
            client.push({table: ([1], [[1]]) for table in tables})
            return sum_server_samples(cluster, "chainps_worker_push_seconds_count")

        wait_until(push_and_count_reported_pushes)
        wait_until(lambda: sum_server_samples(cluster, 'chainps_table_rows{table=""}') == 3 * len(tables))
        status = cluster.get_status()
        names = [
            name for node in status["servers"] + status["managers"] for name in read_metrics(node["metrics_address"])
        ]
    assert [name for name in names if "private" in name or "gradient_norm" in name] == []

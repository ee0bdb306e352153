"""What `status` and the metrics show of the training itself."""

import json

import numpy as np
import pytest
from harness import read_metrics, wait_until

import chainps


def test_status_shows_tables_workers_and_their_metrics(cluster):
    cluster.start("--threads", 2)
    with chainps.connect(cluster.file, worker_id="trainer\n0") as client:
        table = client.create_table("item", 2)
        client.create_table("idle", 3)

        def train_and_get_status():
            table.pull([1, 2, 3, 4])
            client.report_metrics(loss=np.float32(0.25))
            table.push([1, 2], [[3, 4], [0, 5]])
            return json.loads(cluster.run_command("status", "--json", "--tables", "--workers").stdout)

        def has_complete_report(status):
            return any(worker["staleness_ms"] and worker["push_ms"] is not None for worker in status["workers"])

        status = wait_until(train_and_get_status, has_complete_report)
        text = cluster.run_command("status", "--tables", "--workers").stdout

    tables = {entry["name"]: entry for entry in status["tables"]}
    assert (tables["item"]["rows"], tables["item"]["gradient_norm"]) == (2, 5)
    assert tables["item"]["pushed_rows_per_s"] > 0
    assert (tables["idle"]["rows"], tables["idle"]["pushed_rows_per_s"], tables["idle"]["gradient_norm"]) == (
        0,
        0,
        None,
    )
    (worker,) = (worker for worker in status["workers"] if worker["worker_id"])
    assert worker["worker_id"] == "trainer\n0"
    assert worker["metrics"] == status["metrics"] == {"loss": 0.25}
    assert "trainer?0" in text and "GRADIENT_NORM" in text


def test_metrics_count_the_rows_of_each_table(cluster, training_metrics):
    cluster.start()
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 2)
        table.assign([1], [[1, 1]])
        for _ in range(3):
            table.pull([1, 2, 2])
            table.push([1, 2], np.ones((2, 2)))
    addresses = [server["metrics_address"] for server in cluster.get_status()["servers"]]

    def sum_counters():
        pages = list(map(read_metrics, addresses))
        names = [f'chainps_table_{kind}_rows_total{{table="item"}}' for kind in ("pulled", "pushed")]
        return [sum(page.get(name, 0) for page in pages) for name in [*names, "chainps_worker_staleness_seconds_count"]]

    wait_until(sum_counters, lambda counts: counts == [9, 6, 3])


def test_invalid_metric_is_refused(cluster):
    cluster.start()
    with chainps.connect(cluster.file) as client:
        with pytest.raises(TypeError, match="loss must be a number"):
            client.report_metrics(loss="low")
        with pytest.raises(chainps.InvalidArgumentError, match="1 to 256 bytes"):
            client.report_metrics(**{"x" * 257: 1})
        with pytest.raises(chainps.InvalidArgumentError, match="at most 1000 metrics"):
            client.report_metrics(**{f"metric_{index}": 1 for index in range(1001)})
    with pytest.raises(chainps.ClosedError):
        client.report_metrics(loss=1)

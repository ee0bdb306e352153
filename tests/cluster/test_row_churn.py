"""What a cluster reports about rows that it refuses or discards."""

import numpy as np
import pytest
from harness import read_metrics, wait_until

import chainps


def test_status_and_metrics_show_refused_and_discarded_rows(cluster, training_metrics):
    cluster.start("--memory-limit", 32 << 20, ranges=3)
    metrics_address = cluster.get_status()["servers"][0]["metrics_address"]

    def read_counter(name):
        return read_metrics(metrics_address)[f'chainps_table_{name}_total{{table="item"}}']

    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 4096, chainps.SGD(lr=1))
        ids, gradients = np.arange(2500), np.ones((2500, 4096), np.float32)
        table.push(ids[:100], gradients[:100])

        def refuse_push_and_get_status():
            with pytest.raises(chainps.ResourceExhaustedError):
                table.push(ids, gradients)
            return cluster.get_status()

        status = wait_until(refuse_push_and_get_status, lambda status: status["full_servers"])
        assert not status["healthy"]
        assert sum(
            read_metrics(server["metrics_address"])["chainps_server_memory_refusals_total"]
            for server in status["servers"]
        )

        client.alter_table("item", row_policy=chainps.RowPolicy(on_memory_limit="skip"))
        table.push(ids, gradients)
        assert (table.pull(ids[:100]) == -2).all()
        skipped_count = len(ids) - table.count_rows()
        assert skipped_count > 0
        wait_until(lambda: read_counter("skipped_gradients") == skipped_count)

        table.delete_rows(ids[:10])
        client.alter_table("item", row_policy=chainps.RowPolicy(ttl_s=1, min_push_count=2))
        wait_until(lambda: read_counter("expired_rows") == len(ids) - skipped_count - 10)
        table.push(ids[:7], gradients[:7])
        wait_until(lambda: (read_counter("deleted_rows"), read_counter("unadmitted_gradients")) == (10, 7))
    cluster.wait_for_status(lambda status: status["healthy"])


def test_max_row_count_bounds_the_ids_that_await_admission(cluster, training_metrics):
    cluster.start("--threads", 1, "--memory-limit", "8MiB", ranges=1)
    metrics_addresses = [server["metrics_address"] for server in cluster.get_status()["servers"]]

    def read_metric(name):
        return {read_metrics(address).get(name) for address in metrics_addresses}

    def wait_until_counters_are_reset(gradient_count):
        # A server may apply a push after flush() has returned, and allocates no counter until then.
        wait_until(lambda: read_metric('chainps_table_unadmitted_gradients_total{table="item"}') == {gradient_count})
        wait_until(lambda: max(read_metric("chainps_server_allocated_bytes")) < 1 << 20)

    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 1, row_policy=chainps.RowPolicy(min_push_count=2, max_row_count=1000))
        for ids in np.arange(400_000).reshape(4, -1):  # Their counters would take 11 MiB.
            table.push(ids, np.ones((len(ids), 1), np.float32))
            client.flush()
            wait_until_counters_are_reset(gradient_count=ids[-1] + 1)
        assert table.count_rows() == 0


def test_bench_checks_new_ids_with_and_without_expiry(cluster):
    cluster.start(ranges=3)
    table = {"rows": 1000, "dim": 4, "rows_per_step": 20, "new_id_fraction": 0.5}
    tables = [table | {"name": "kept", "optimizer": "adagrad"}, table | {"name": "expiring", "ttl_s": 1}]
    report = cluster.run_bench(tables=tables, duration_s=4, step_interval_ms=50)
    assert report["checked_rows"] > 10 * report["steps_completed"]

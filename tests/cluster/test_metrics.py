"""The metrics pages and the files in deploy/, checked by Prometheus's own programs."""

import json
import os
import shutil
import subprocess
from pathlib import Path
from urllib.parse import urlencode

import numpy as np
import pytest
from harness import fetch_page, list_servers, read_metrics, wait_until

import chainps

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"


def require_program(name):
    return pytest.mark.skipif(shutil.which(name) is None, reason=f"{name} is not on PATH")


def run_promtool(*arguments, **options):
    result = subprocess.run(["promtool", *arguments], capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr


def test_metrics_count_rows_and_replies(cluster):
    cluster.start()
    step_count = cluster.run_bench(duration_s=1)["steps_completed"]
    status = cluster.get_status()
    pages = [read_metrics(server["metrics_address"]) for server in status["servers"]]

    def sum_samples(name):
        return sum(value for page in pages for key, value in page.items() if key.startswith(name))

    assert sum_samples("chainps_replica_rows") >= 3 * 20_000
    assert sum_samples("chainps_server_replies_total") >= 2 * step_count
    manager = read_metrics(status["managers"][0]["metrics_address"])
    assert manager["chainps_ranges"] == 12
    assert manager['chainps_servers{state="serving"}'] == 3


def test_metrics_show_the_memory_of_each_table(cluster, training_metrics):
    cluster.start("--threads", 2)
    with chainps.connect(cluster.file) as client:
        client.create_table('a "b"\n', 4).push(np.arange(1000), np.ones((1000, 4), np.float32))
    address = cluster.get_status()["servers"][0]["metrics_address"]
    page = wait_until(lambda: read_metrics(address), lambda page: page["chainps_server_session_records"] == 0)
    labels = r'{table="a \"b\"\n"}'
    assert page["chainps_table_rows" + labels] == 1000
    assert page["chainps_table_allocated_bytes" + labels] == page["chainps_server_allocated_bytes"]
    assert page["chainps_server_retained_bytes"] == page["chainps_server_staged_bytes"] == 0


def test_managers_report_the_checkpoint_age(cluster):
    cluster.start("--checkpoint-interval", 1)
    addresses = [manager["metrics_address"] for manager in cluster.get_status()["managers"]]
    wait_until(lambda: any("chainps_checkpoint_age_seconds" in read_metrics(address) for address in addresses))


@require_program("promtool")
def test_promtool_accepts_every_page_whatever_the_labels(cluster, start_process, tmp_path):
    cluster.start()
    name = os.fsdecode(b'a"} 1\nb\\\xff')
    options = ["--listen", "127.0.0.1:0", "--spare", "--name", name, "--data-dir", tmp_path / "spare"]
    start_process("chainps", "server", "--cluster", cluster.file, *options)
    status = cluster.wait_for_status(lambda status: list_servers(status, "spare"))
    for node in status["servers"] + status["managers"]:
        run_promtool("check", "metrics", input=fetch_page(node["metrics_address"], "/metrics"))
    assert 'a"} 1?b' in cluster.run_command("status", errors="replace").stdout
    (spare,) = (server for server in status["servers"] if server["state"] == "spare")
    assert r'name="a\"} 1\nb\\"' in fetch_page(spare["metrics_address"], "/metrics")


@require_program("promtool")
@pytest.mark.parametrize(
    ("alert", "changes"),
    [
        (None, {}),
        ("ChainpsRangeLost", {"chainps_ranges_lost": "1x30"}),
        ("ChainpsRangeStalled", {"chainps_ranges_stalled": "1x30"}),
        ("ChainpsRangeUnderReplicated", {"chainps_ranges_under_replicated": "1x30"}),
        ("ChainpsEtcdUnavailable", {"chainps_etcd_available": "0x30"}),
        ("ChainpsNodeDown", {"up": "0x30"}),
        ("ChainpsServerFailed", {"chainps_servers_failed": "1x30"}),
        ("ChainpsFrequentEvictions", {"chainps_server_failures_total": "0+1x30"}),
        (None, {"chainps_server_failures_total": "0x20 2x10"}),
        ("ChainpsPushLatencyHigh", {"chainps_worker_push_seconds_bucket": "0+980x30"}),
        ("ChainpsSpareUsed", {"chainps_servers": "2x14 1x15"}),
        ("ChainpsMemoryHigh", {"chainps_server_allocated_bytes": "8x30"}),
        ("ChainpsCheckpointOld", {"chainps_checkpoint_age_seconds": "120+60x30"}),
        ("ChainpsCheckpointOld", {"chainps_checkpoint_age_seconds": "_"}),
    ],
)
def test_each_alert_fires_only_on_its_condition(tmp_path, alert, changes):
    series = {f"chainps_ranges_{state}": "0x30" for state in ("lost", "stalled", "under_replicated")}
    names = ("map_version", "ranges", "etcd_available", "servers", "server_allocated_bytes", "checkpoint_age_seconds")
    series |= {"chainps_worker_push_seconds_bucket": "0+995x30", "chainps_worker_push_seconds_count": "0+1000x30"}
    series |= {f"chainps_{name}": "1x30" for name in names} | {"chainps_server_memory_limit_bytes": "10x30"} | changes
    labels = dict.fromkeys(series, '{job="chainps-manager",instance="a",state="spare"}') | {
        "chainps_server_failures_total": '{job="chainps-manager",state="evicted"}',
        "chainps_worker_push_seconds_bucket": '{job="chainps-manager",le="0.05"}',
    }
    expected_samples = [{"labels": f'{{alertname="{alert}"}}', "value": 1}] if alert else []
    query = 'count by (alertname) (ALERTS{alertstate="firing"})'
    test = {
        "interval": "1m",
        "input_series": [{"series": name + labels[name], "values": values} for name, values in series.items()],
        "promql_expr_test": [{"expr": query, "eval_time": "30m", "exp_samples": expected_samples}],
    }
    test_file = tmp_path / "test.json"
    test_file.write_text(json.dumps({"rule_files": [str(DEPLOY_DIRECTORY / "alerts.yml")], "tests": [test]}))
    run_promtool("test", "rules", test_file)


@pytest.fixture
def has_result(cluster, tmp_path, start_process, reserve_ports, training_metrics):
    """Starts the cluster and a Prometheus, and evaluates queries there."""
    cluster.start("--checkpoint-interval", 1)
    configuration = (DEPLOY_DIRECTORY / "prometheus.yml").read_text().replace("5s", "1s")
    for letter, manager in zip("abc", cluster.get_status()["managers"], strict=True):
        configuration = configuration.replace(f"manager-{letter}:7101", manager["metrics_address"])
    (tmp_path / "prometheus.yml").write_text(configuration)
    shutil.copy(DEPLOY_DIRECTORY / "alerts.yml", tmp_path)
    address = f"127.0.0.1:{reserve_ports(1)}"
    start_process("prometheus", f"--web.listen-address={address}", cwd=tmp_path)

    def evaluate_query(query):
        try:
            return json.loads(fetch_page(address, "/api/v1/query?" + urlencode({"query": query})))["data"]["result"]
        except OSError:
            return False

    return evaluate_query


@require_program("prometheus")
def test_every_query_of_the_dashboard_has_a_result_during_training(cluster, has_result):
    panels = json.loads((DEPLOY_DIRECTORY / "grafana.json").read_text())["panels"]
    queries = {target["expr"].replace("$__rate_interval", "1m") for panel in panels for target in panel["targets"]}
    with chainps.connect(cluster.file, worker_id="trainer") as client:
        table = client.create_table("item", 2)

        def list_unanswered_queries():
            table.push([1], table.pull([1]) + 1)
            client.report_metrics(loss=0.5, diverged=-np.nan)
            queries.difference_update([query for query in queries if has_result(query)])
            return queries

        wait_until(list_unanswered_queries, lambda queries: not queries)
        assert has_result("chainps_worker_metric{name='loss'} == 0.5")


@require_program("prometheus")
def test_prometheus_discovers_the_servers_and_shows_a_crash(cluster, has_result):
    wait_until(lambda: has_result("sum(up) == 6 unless count(ALERTS{alertname=~'ChainpsRange.*'})"))
    cluster.control_nodes("kill", "server-1")
    wait_until(lambda: has_result("sum(up) == 5 and count(ALERTS{alertname='ChainpsRangeUnderReplicated'})"))
    cluster.control_nodes("kill", "server-0", "server-2")
    wait_until(lambda: has_result("ALERTS{alertname='ChainpsRangeLost',alertstate='firing'}"))

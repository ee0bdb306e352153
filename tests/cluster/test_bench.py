"""The bench's own features: its workload schema, fault injection, shards and clean-up."""

import csv
import json
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import TIMEOUT_S, get_error, list_pids, run_chainps, wait_until, write_workload

OPTIMIZERS = ["sgd", "adagrad", "rowwise_adagrad", "adam", "ftrl"]


def run_bench(directory, *arguments, expect_success=True, **overrides):
    workload = write_workload(directory / "workload.toml", **({"ranges": 8} | overrides))
    run_chainps("bench", workload, "--report", directory / "report.json", *arguments, expect_success=expect_success)
    return json.loads((directory / "report.json").read_text())


def test_every_optimizer_layout_and_tensor_is_checked(tmp_path):
    variants = [
        {"dim": 1, "key_layout": "hashed"},
        {"dim": 7, "key_layout": "strided"},
        {"dim": 33, "hot_set_drift_s": 0.3},
        {"dim": 64, "distribution": "uniform"},
        {"dim": 1024, "zipf_exponent": 2.5},
    ]
    tables = [
        {"name": optimizer, "optimizer": optimizer, "rows": 1000, "rows_per_step": 8} | variant
        for optimizer, variant in zip(OPTIMIZERS, variants, strict=True)
    ]
    tensors = [{"name": f"dense_{optimizer}", "optimizer": optimizer, "size": 5003} for optimizer in OPTIMIZERS]
    report = run_bench(tmp_path, tables=tables, tensors=tensors, phase="aligned", pull_delay_ms=3, coalesce=True)
    assert report["checked_rows"] > 5000
    assert report["checked_pushes"] == report["steps_completed"] > 0


@pytest.mark.parametrize("action", ["kill", "restart", "pause", "isolate"])
def test_fault_of_a_server_and_of_workers(tmp_path, action):
    faults = [
        {"at_s": 0.3, "action": action, "target": "tail"},
        {"at_s": 0.5, "action": action, "target": "workers", "count": 2, "duration_s": 0.3},
    ]
    report = run_bench(tmp_path, spare_servers=1, duration_s=3, faults=faults)
    server_fault, worker_fault = report["faults"]
    assert report["healthy"] and report["evictions"] == 1
    assert server_fault["repair_s"] > 0 and server_fault["copied_bytes"] > 0
    assert worker_fault["victims"] == ["worker-0", "worker-1"]


def test_loss_of_a_failure_domain_kills_its_servers_and_spares(tmp_path):
    fault = {"at_s": 0.3, "action": "kill", "target": "domain"}
    report = run_bench(tmp_path, servers=6, spare_servers=3, failure_domains=3, faults=[fault])
    indexes = sorted(int(name.removeprefix("server-")) for name in report["faults"][0]["victims"])
    assert indexes in ([0, 3, 6], [1, 4, 7], [2, 5, 8])
    assert report["healthy"]


@pytest.mark.parametrize("push_pull", [False, True])
def test_shared_sessions_pass_the_checks_through_faults(tmp_path, push_pull):
    tables = [
        {"name": optimizer, "optimizer": optimizer, "rows": 100, "dim": dim, "rows_per_step": 20}
        for optimizer, dim in zip(OPTIMIZERS, [1, 2, 8, 3, 8], strict=True)
    ]
    faults = [
        {"at_s": 0.3, "action": "kill", "target": "head"},
        {"at_s": 0.4, "action": "restart", "target": "workers", "duration_s": 0.1},
    ]
    settings = {"workers": 12, "ranks_per_session": 4, "spare_servers": 1, "push_pull": push_pull, "duration_s": 2}
    report = run_bench(tmp_path, tables=tables, faults=faults, **settings)
    assert report["checked_pushes"] > 0 and report["checked_pushes"] % 4 == 0


def test_fault_without_a_target_fails_the_run(tmp_path):
    report = run_bench(tmp_path, expect_success=False, faults=[{"at_s": 0.5, "action": "kill", "target": "joiner"}])
    (error,) = report["errors"]
    assert "target = joiner" in error


def test_outage_of_over_two_seconds_fails_the_run_and_shows_in_the_pulls(tmp_path):
    # A worker has no late call if it starts none until 2 s before the end. unit/bench/report_test.cc tests the limit.
    fault = {"at_s": 0.2, "action": "pause", "target": "head", "count": 3, "duration_s": 4}
    report = run_bench(tmp_path, expect_success=False, duration_s=5, faults=[fault])
    assert {name: count for name, count in report["violations"].items() if count} == {"late_calls": 4}
    assert report["push_ms"]["p99"] > 2000 and report["pull_ms"]["p99"] > 2000


def test_check_of_a_restored_cluster_ignores_the_errors_of_the_run(cluster, tmp_path):
    cluster.start()
    history, checkpoint = tmp_path / "history", tmp_path / "checkpoint"
    workload = cluster.write_workload(duration_s=1, faults=[{"at_s": 0.5, "action": "kill", "target": "joiner"}])
    cluster.run_command("bench", workload, "--history", history, expect_success=False)
    cluster.run_command("checkpoint", "--output", checkpoint)
    cluster.stop("--discard")
    cluster.start("--restore", checkpoint)
    cluster.run_command("bench-check", history, "--keep-tables", expect_success=False)
    cluster.run_command("bench-check", history, "--restored")


def test_check_decides_more_sessions_than_it_reopens(cluster, tmp_path):
    cluster.start()
    history, report_file = tmp_path / "history", tmp_path / "report.json"
    fault = {"at_s": 0.5, "action": "kill", "target": "workers", "count": 20}
    workload = cluster.write_workload(workers=40, duration_s=1, faults=[fault])
    cluster.run_command("bench", workload, "--history", history, "--keep-tables")
    # With --restored, every session's last step is taken from the cluster.
    cluster.run_command("bench-check", history, "--restored", "--report", report_file)
    report = json.loads(report_file.read_text())
    assert report["checked_pushes"] >= report["steps_completed"] > 40


def test_shards_are_merged_and_checked_run_after_run(cluster, tmp_path):
    cluster.start()
    workload = cluster.write_workload(workers=5, duration_s=1)
    histories = [tmp_path / f"workload-{index}.history" for index in range(2)]
    for _ in range(2):
        with ThreadPoolExecutor() as executor:
            runs = [
                executor.submit(cluster.run_command, "bench", workload, "--shard", shard, cwd=tmp_path)
                for shard in ("0/2", "1/2")
            ]
        for run in runs:
            run.result()
        cluster.run_command("bench-check", histories[1], histories[0], "--shard", "0/2")
        cluster.run_command("bench-check", *histories, "--report", tmp_path / "report.json")
        assert json.loads((tmp_path / "report.json").read_text())["steps_due"] == 5 * 50
    spans = list(csv.DictReader(run_chainps("bench-spans", *histories).stdout.splitlines()))
    assert [span["kind"] for span in spans if not span["worker"]] == ["fill", "connect", "load"] * 2
    push_count = sum(span["kind"] == "push" for span in spans)
    assert push_count == json.loads((tmp_path / "report.json").read_text())["steps_completed"]
    assert all(float(span["begin_s"]) <= float(span["end_s"]) for span in spans)
    assert "each shard exactly once" in get_error("bench-check", histories[0], "--cluster", cluster.file)
    histories[1].write_bytes(histories[1].read_bytes()[:-1])
    assert f"{histories[1]} is damaged" in get_error("bench-check", *histories, "--cluster", cluster.file)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_no_process_outlives_the_bench(tmp_path, signal_number):
    command = ["chainps", "bench", write_workload(tmp_path / "workload.toml", duration_s=TIMEOUT_S)]
    with subprocess.Popen(
        command, stderr=subprocess.PIPE, text=True, env=os.environ | {"TMPDIR": str(tmp_path)}
    ) as bench:
        assert any("steps/s" in line for line in bench.stderr)
        assert len(list_pids(tmp_path)) > 10
        bench.send_signal(signal_number)
        assert bench.wait(TIMEOUT_S) != 0
    wait_until(lambda: not list_pids(tmp_path))
    if signal_number == signal.SIGINT:
        assert [path.name for path in tmp_path.iterdir()] == ["workload.toml"]

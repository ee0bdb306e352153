"""Bad input gets an error that names the cause, and harms nothing else."""

import contextlib
import random
import shlex
import socket
import struct

import pytest
from harness import TIMEOUT_S, get_error, run_chainps, write_workload


@pytest.mark.parametrize(
    ("command_line", "expected_words"),
    [
        ("", "subcommand"),
        ("stats", "stats"),
        ("up", "--data-dir"),
        ("up --data-dir data --sparse 1", "--sparse"),
        ("up --data-dir data --servers many", "--servers many"),
        ("up --data-dir data --spares -1", "--spares -1"),
        ("up --data-dir data --ranges 5000", "--ranges 5000"),
        ("up --data-dir data --memory-limit 8XB", "--memory-limit xb"),
        ("up --data-dir data --memory-limit 1,5GiB", "--memory-limit 1,5gib"),
        ("up --data-dir data --ranges 05000", "--ranges 5000"),
        ("alter-table --cluster missing.toml --table item --learning-rate 0,1", "--learning-rate 0,1"),
        ("up --data-dir data --detach --servers 2", "server_count 2"),
        ("up --data-dir data --restore ''", "--restore empty"),
        ("demo --report .", "is a directory"),
        ("down --data-dir missing", "missing"),
        ("local kill server-0 --data-dir missing", "missing"),
        ("status --cluster missing.toml", "missing.toml"),
        ("server --cluster missing.toml", "missing.toml"),
    ],
)
def test_bad_command_line(tmp_path, command_line, expected_words):
    error = get_error(*shlex.split(command_line), cwd=tmp_path).lower()
    assert all(word in error for word in expected_words.split()), error
    assert list(tmp_path.iterdir()) == []


def test_version_and_help_succeed():
    assert run_chainps("--version").stdout.startswith("chainps ")
    assert "--memory-limit" in run_chainps("up", "--help").stdout


def test_misspelt_workload_key(tmp_path):
    assert "step_intervall_ms" in get_error("bench", write_workload(tmp_path / "workload.toml", step_intervall_ms=5))


def test_bad_arguments_affect_no_node(cluster):
    cluster.start()
    address = cluster.get_status()["servers"][0]["address"]
    assert address in get_error("server", "--cluster", cluster.file, "--listen", address)
    assert "7" in get_error("manager", "--cluster", cluster.file, "--index", 7)
    assert "server-9" in get_error("local", "kill", "manager-0", "server-9", "--data-dir", cluster.data_directory)
    assert all(manager["running"] for manager in cluster.get_status()["managers"])


def test_full_server_refuses_pushes_and_keeps_serving(cluster):
    cluster.start("--memory-limit", "32MiB")
    server_ids = [server["id"] for server in cluster.get_status()["servers"]]
    workload = cluster.write_workload(tables=[{"name": "large", "rows": 400_000, "dim": 64, "rows_per_step": 8}])
    assert "memory limit" in cluster.run_command("bench", workload, expect_success=False).stderr
    status = cluster.wait_for_status(  # It is not healthy for some seconds after a refusal.
        lambda status: all(len(entry["members"]) == 3 and not entry["stall_reason"] for entry in status["ranges"])
    )
    assert {failure["state"] for failure in status["recent_failures"]} <= {"evicted"}  # As on a busy machine.
    assert [server["id"] for server in status["servers"]] == server_ids
    cluster.run_command("verify")


@pytest.mark.parametrize("role", ["servers", "managers"])
def test_malformed_bytes_close_only_their_connection(cluster, role):
    cluster.start()
    status = cluster.get_status()
    host, port = status[role][0]["address"].split(":")
    oversized_frame = struct.pack("<II", 0xFFFF_FFF8, 1) + bytes(4096)
    for payload in [
        b"\x01",
        b"GET / HTTP/1.1\r\n\r\n",
        bytes(4096),
        oversized_frame,
        random.Random(1).randbytes(65536),
    ]:
        with socket.create_connection((host, port), TIMEOUT_S) as connection, contextlib.suppress(ConnectionError):
            connection.sendall(payload)
            while connection.recv(4096):  # Times out unless the node closes the connection.
                pass
    cluster.run_bench(duration_s=0.5)
    final_status = cluster.get_status()
    assert final_status["ranges"] == status["ranges"]
    assert final_status["managers"] == status["managers"]

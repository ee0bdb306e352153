"""What a peer without the cluster's credentials can do."""

import contextlib
import http.client
import shutil
import socket
from pathlib import Path

import pytest
from harness import create_etcd_context, fetch_page, get_error, list_pids, read_cluster_file, run_chainps, wait_until

HELLO_SIZE = 104
PROOF_SIZE = 32


def open_connection(address):
    host, port = address.rsplit(":", 1)
    return socket.create_connection((host, int(port)), timeout=30)


def read_until_closed(connection):
    data = b""
    with contextlib.suppress(ConnectionResetError):
        while chunk := connection.recv(65536):
            data += chunk
    return data


def list_nodes(cluster):
    status = cluster.get_status()
    return status["servers"] + status["managers"]


@pytest.fixture
def other_cluster_file(tmp_path):
    run_chainps("init", "--output", tmp_path / "other", "--managers", "127.0.0.1", "--servers", 3)
    return tmp_path / "other" / "cluster.toml"


@pytest.mark.parametrize("encryption", ["never", "always"])
def test_servers_and_managers_refuse_a_wrong_proof(cluster, encryption):
    cluster.start("--encryption", encryption)
    for node in list_nodes(cluster):
        with open_connection(node["address"]) as connection:
            hello = connection.recv(HELLO_SIZE)
            connection.sendall(hello + bytes(PROOF_SIZE))
            assert len(read_until_closed(connection)) == PROOF_SIZE  # Its own proof, and no frame.
        wait_until((cluster.data_directory / "logs" / f"{node['name']}.log").read_text, lambda log: "secret" in log)
    cluster.run_bench(duration_s=0.5)


def test_commands_fail_with_a_wrong_or_missing_secret(cluster, other_cluster_file, start_process):
    cluster.start()
    shutil.copy(cluster.file, other_cluster_file)
    assert (
        "authentication failed" in run_chainps("status", "--cluster", other_cluster_file, expect_success=False).stderr
    )
    server = start_process("chainps", "server", "--cluster", other_cluster_file, "--listen", "127.0.0.1:0")
    wait_until(lambda: "secret" in server.log_file.read_text())
    assert len(cluster.get_status()["servers"]) == 3
    other_cluster_file.with_name("cluster.secret").unlink()
    assert "cluster.secret" in get_error("status", "--cluster", other_cluster_file)


def test_etcd_requires_the_clusters_certificate_on_both_ports(cluster, other_cluster_file):
    cluster.start()
    keys = read_cluster_file(cluster.file)
    for address in [url.removeprefix("https://") for url in keys["etcd_endpoints"]] + keys["etcd_peers"]:
        assert "etcdserver" in fetch_page(address, "/version", create_etcd_context(cluster.file, cluster.file))
        for context in (None, create_etcd_context(cluster.file), create_etcd_context(cluster.file, other_cluster_file)):
            with pytest.raises((OSError, http.client.HTTPException)):
                fetch_page(address, "/version", context)


def test_secrets_are_private_and_appear_nowhere_else(cluster):
    cluster.start()
    cluster.run_bench(duration_s=0.5)
    texts = [cluster.file.read_bytes(), cluster.run_command("status", "--json").stdout.encode()]
    texts += [path.read_bytes() for path in cluster.data_directory.glob("logs/*")]
    texts += [fetch_page(node["metrics_address"], "/metrics").encode() for node in list_nodes(cluster)]
    pids = list_pids(cluster.data_directory)
    texts += [Path(f"/proc/{pid}/{name}").read_bytes() for pid in pids for name in ("cmdline", "environ")]
    for path in (cluster.data_directory / "cluster.secret", cluster.data_directory / "etcd" / "etcd.key"):
        assert path.stat().st_mode & 0o077 == 0
        secret = max(path.read_bytes().splitlines(), key=len)
        assert not any(secret in text for text in texts)


def test_idle_connections_are_closed_and_do_not_block_others(cluster):
    cluster.start()
    nodes = list_nodes(cluster)
    addresses = [node[key] for node in (nodes[0], nodes[-1]) for key in ("address", "metrics_address")]
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(open_connection(address)) for address in addresses for _ in range(150)]
        assert "chainps_server_info" in fetch_page(nodes[0]["metrics_address"], "/metrics")
        cluster.run_command("verify")
        assert all(len(read_until_closed(connection)) <= HELLO_SIZE for connection in connections)


def test_metrics_port_refuses_oversized_and_unknown_requests(cluster):
    cluster.start()
    address = list_nodes(cluster)[0]["metrics_address"]
    for request, expected_start in [
        (b"GET /" + b"x" * 20_000, b""),
        (b"GET /../cluster.secret HTTP/1.1\r\n\r\n", b"HTTP/1.1 404"),
        (b"POST /metrics HTTP/1.1\r\n\r\n", b"HTTP/1.1 501"),
    ]:
        with open_connection(address) as connection:
            connection.sendall(request)
            assert read_until_closed(connection)[:12] == expected_start

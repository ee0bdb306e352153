"""Starts of the etcd members that managers run, with old, empty and missing directories."""

import contextlib
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from harness import call_etcd, fetch_page, get_error, run_chainps, wait_until

import chainps

RECOVERY_VERSION_GAP = 10**9  # A recovery of the map skips this many versions, and an eviction none.
MARKER = {"key": "bWFyaw=="}


def run_trainer(cluster, push_count=0, timeout=30):
    """Returns the last step, after checking that the row reflects exactly that many pushes."""
    with chainps.connect(cluster.file, "trainer", timeout=timeout) as client:
        table = client.create_table("table", 1, chainps.SGD(lr=1))
        for _ in range(push_count):
            table.push([0], [[-1.0]])
        assert table.pull([0])[0, 0] == client.last_step
        return client.last_step


def wait_for_etcd(cluster, member_index, path="/v3/kv/range", request=MARKER):
    return wait_until(lambda: call_etcd(cluster.source_file, member_index, path, request))


def wait_for_log(cluster, name, text):
    wait_until(lambda: cluster.read_log(name), lambda log: text in log)


def back_up_directories(cluster, *names):
    for name in names:
        wait_for_log(cluster, name, "has caught up and votes")
    cluster.pause_nodes(*names)
    for name in names:
        paths = [cluster.get_data_directory(name), cluster.directory / f"{name}.backup"]
        subprocess.run(["cp", "--archive", "--sparse=always", *paths], check=True)
    cluster.resume_nodes(*names)


def restore_directories(cluster, *names):
    for name in names:
        shutil.rmtree(cluster.get_data_directory(name))
        (cluster.directory / f"{name}.backup").rename(cluster.get_data_directory(name))


def overwrite_directories(cluster, *names, options=("--recursive",)):
    for name in names:
        paths = [cluster.directory / f"{name}.backup", cluster.get_data_directory(name)]
        subprocess.run(["cp", "--no-target-directory", "--sparse=always", *options, *paths], check=True)


def overwrite_directories_with_times(cluster, *names):
    overwrite_directories(cluster, *names, options=["--archive"])


def wipe_directories(cluster, *names):
    for name in names:
        shutil.rmtree(cluster.get_data_directory(name))


@pytest.mark.parametrize("is_lagging_member_restarted", [False, True])
def test_old_directory_and_lagging_member_do_not_form_a_quorum(namespace_cluster, is_lagging_member_restarted):
    cluster = namespace_cluster
    cluster.start()
    current, old, lagging = cluster.managers
    back_up_directories(cluster, old)
    cluster.network.partition_hosts(lagging, verdict="reset")
    wait_for_etcd(cluster, 0, "/v3/kv/put")
    cluster.kill_nodes(current, old)
    restore_directories(cluster, old)
    cluster.network.heal_links()
    cluster.restart_nodes(old, *[lagging] * is_lagging_member_restarted)
    wait_for_log(cluster, old, "1 waits for a quorum of the others, or else for members [0]")
    cluster.start_nodes(current)
    for index in range(3):
        assert "kvs" in wait_for_etcd(cluster, index)


def test_directories_of_killed_members_are_not_taken_for_restored_ones(namespace_cluster):
    cluster = namespace_cluster
    cluster.start()
    run_trainer(cluster, 5)
    back_up_directories(cluster, *cluster.managers)
    cluster.restart_nodes(*cluster.managers)
    assert run_trainer(cluster, 5) == 10
    assert not any("empty or restored" in cluster.read_log(name) for name in cluster.managers)


def test_member_that_reaches_only_one_peer_keeps_its_vote(namespace_cluster):
    cluster = namespace_cluster
    cluster.start()
    cluster.network.cut_links(["manager-1"], ["manager-2"], verdict="reset")
    cluster.restart_nodes("manager-1")
    wait_for_log(cluster, "manager-1", "rejoins with its data")
    cluster.kill_nodes("manager-2")
    wait_for_etcd(cluster, 0, "/v3/kv/put")
    cluster.wait_for_status(lambda status: status["silent_etcd_endpoints"] == ["https://manager-2:7102"])


def test_directory_that_etcd_cannot_open_does_not_block_the_others(namespace_cluster):
    cluster = namespace_cluster
    cluster.start()
    wait_for_etcd(cluster, 0, "/v3/kv/put")
    cluster.kill_nodes(*reversed(cluster.managers))
    (cluster.get_data_directory("manager-0") / "member/snap/db").write_bytes(b"corrupt" * 4096)
    cluster.start_nodes(*cluster.managers)
    assert "kvs" in wait_for_etcd(cluster, 0)


@pytest.mark.parametrize("is_third_corrupt", [False, True])
def test_etcd_recovers_by_itself_after_two_members_return_empty(namespace_cluster, is_third_corrupt):
    cluster = namespace_cluster
    cluster.start()
    run_trainer(cluster, 5)
    restarted_managers = cluster.managers if is_third_corrupt else cluster.managers[:2]
    cluster.kill_nodes(*restarted_managers)
    wipe_directories(cluster, *cluster.managers[:2])
    if is_third_corrupt:
        (cluster.get_data_directory("manager-2") / "member/snap/db").write_bytes(b"corrupt" * 4096)
    cluster.start_nodes(*restarted_managers)
    assert run_trainer(cluster, 5) == 10


def test_operator_recovers_etcd_from_the_most_advanced_remaining_member(namespace_cluster):
    cluster = namespace_cluster
    cluster.start()
    run_trainer(cluster, 5)
    cluster.kill_nodes("manager-2")
    wait_for_etcd(cluster, 1, "/v3/kv/put")
    wait_for_etcd(cluster, 1, "/v3/kv/put")

    def recover_etcd(name, run):
        with cluster.hosts[name].enter_namespaces():
            return run(
                "recover-etcd", "--accept-data-loss", "--cluster", cluster.hosts[name].directory / "cluster.toml"
            )

    assert "stop manager 1 first" in recover_etcd("manager-1", get_error)
    assert "member 0 is running" in recover_etcd("manager-2", get_error)
    cluster.kill_nodes("manager-0")
    cluster.restart_nodes("manager-1")
    wait_for_log(cluster, "manager-1", "1 waits for a quorum of the others, or else for members [0, 2]")
    assert "member 1 has more advanced data" in recover_etcd("manager-2", get_error)
    cluster.kill_nodes("manager-1")
    recover_etcd("manager-1", run_chainps)
    cluster.start_nodes("manager-1", "manager-2")
    assert "kvs" in wait_for_etcd(cluster, 2)
    assert run_trainer(cluster, 5) == 10


def test_members_that_were_cut_off_join_the_recovered_etcd(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(servers=4)
    run_trainer(cluster, 5)
    recovered_name, *old_names = cluster.managers
    cluster.network.cut_links(old_names, [recovered_name, "client", *cluster.servers], verdict="reset")
    cluster.kill_nodes(recovered_name)
    host = cluster.hosts[recovered_name]
    host.run_command("chainps", "recover-etcd", "--accept-data-loss", "--cluster", host.directory / "cluster.toml")
    cluster.start_nodes(recovered_name)
    wait_for_etcd(cluster, 0, "/v3/kv/put")
    assert run_trainer(cluster, 5) == 10
    cluster.network.heal_links()
    for index in range(3):
        wait_until(lambda index=index: "kvs" in wait_for_etcd(cluster, index))
    cluster.wait_until_ready()
    assert run_trainer(cluster, 5) == 15


@pytest.mark.parametrize(
    "lose_records", [restore_directories, overwrite_directories, overwrite_directories_with_times, wipe_directories]
)
def test_stale_servers_that_return_first_serve_nothing_after_etcd_lost_records(namespace_cluster, lose_records):
    cluster = namespace_cluster
    cluster.start("--durability", "disk", servers=5, ranges=5)
    run_trainer(cluster, 5)
    back_up_directories(cluster, *cluster.managers)
    stale_servers, current_servers = cluster.servers[:3], cluster.servers[3:]
    for name in stale_servers[:2]:
        version = cluster.wait_for_map()["map_version"]
        cluster.kill_nodes(name)
        cluster.wait_for_status(lambda status, version=version: status["healthy"] and status["map_version"] > version)
    cluster.kill_nodes(stale_servers[2])
    assert run_trainer(cluster, 5) == 10

    cluster.kill_nodes(*cluster.managers, *current_servers)
    lose_records(cluster, *cluster.managers)
    cluster.start_nodes(*cluster.managers, *stale_servers)
    cluster.wait_for_status(lambda status: all(name in (status["etcd_error"] or "") for name in current_servers))
    with pytest.raises(chainps.TimeoutError):
        run_trainer(cluster, timeout=3)
    cluster.start_nodes(*current_servers)
    assert run_trainer(cluster) == 10


def test_restart_of_etcd_makes_every_server_confirm_the_map(namespace_cluster):
    """Old block-level images of the managers' disks would look the same."""
    cluster = namespace_cluster
    cluster.start("--durability", "disk", servers=5, ranges=5)
    run_trainer(cluster, 5)
    cluster.kill_nodes(*cluster.managers, *cluster.servers)
    cluster.start_nodes(*cluster.managers, *cluster.servers[:4])
    cluster.wait_for_status(lambda status: "servers [server-4]" in (status["etcd_error"] or ""))
    with pytest.raises(chainps.TimeoutError):
        run_trainer(cluster, timeout=3)
    cluster.run_command("remove", "server-4", "--accept-data-loss")
    assert run_trainer(cluster, 5) == 10


@pytest.mark.parametrize("is_emptied", [False, True])
def test_etcd_regains_a_quorum_after_a_voter_fails_while_the_third_member_joins(
    namespace_cluster, tmp_path, is_emptied
):
    cluster = namespace_cluster
    cluster.start()
    run_trainer(cluster, 5)
    cluster.kill_nodes("manager-2")
    wipe_directories(cluster, "manager-2")
    release_file = tmp_path / "release"
    (tmp_path / "etcd").write_text(
        f'#!/bin/sh\nuntil [ "$1" = --version ] || [ -e "{release_file}" ]; do sleep 0.05; done\n'
        f'exec "{shutil.which("etcd")}" "$@"\n'
    )
    (tmp_path / "etcd").chmod(0o755)
    log_offset = len(cluster.read_log("manager-2"))
    cluster.start_nodes("manager-2", env=os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"})
    wait_until(lambda: "joins as a learner" in cluster.read_log("manager-2")[log_offset:])
    cluster.kill_nodes("manager-1")
    wait_until(lambda: not call_etcd(cluster.source_file, 0, "/v3/kv/range", MARKER))
    release_file.touch()  # The learner receives no log entry, and so takes itself for a voter.
    wait_until(lambda: (cluster.get_data_directory("manager-2") / "member/wal").exists())
    if is_emptied:
        wipe_directories(cluster, "manager-1")
    cluster.start_nodes("manager-1")
    assert run_trainer(cluster, 5, timeout=90) == 10
    # A new etcd counts as a rollback, after which one crashed server would need an operator.
    assert is_emptied or not any("etcd cluster from its data" in cluster.read_log(name) for name in cluster.managers)


def test_member_with_a_corrupt_record_is_skipped_and_replaced(namespace_cluster):
    cluster = namespace_cluster
    cluster.start("--durability", "disk")
    run_trainer(cluster, 5)
    database = cluster.get_data_directory("manager-0") / "member/snap/db"
    wait_until(lambda: b"server-0:7110" in database.read_bytes())
    cluster.pause_nodes("manager-0")
    with database.open("r+b") as file:  # The member sees the change in its memory map.
        for match in re.finditer(b"server-0:7110", file.read()):
            os.pwrite(file.fileno(), b"server-0:711x", match.start())
    cluster.resume_nodes("manager-0")
    wait_for_log(cluster, "manager-0", "restarts without its data")
    cluster.wait_until_ready()
    assert run_trainer(cluster, 5) == 10
    assert b"server-0:711x" not in database.read_bytes()


def test_member_with_a_corrupt_key_is_replaced(namespace_cluster):
    cluster = namespace_cluster
    cluster.start("--durability", "disk")
    run_trainer(cluster, 5)
    database = cluster.get_data_directory("manager-0") / "member/snap/db"
    wait_until(lambda: b"/owners" in database.read_bytes())
    cluster.kill_nodes(*reversed(cluster.managers))
    with database.open("r+b") as file:  # A member reads the keys only when it starts.
        for match in re.finditer(b"/owners", file.read()):
            os.pwrite(file.fileno(), b"/ownerr", match.start())
    cluster.start_nodes(*cluster.managers)
    wait_for_log(cluster, "manager-0", "restarts without its data")
    cluster.wait_until_ready()
    assert run_trainer(cluster, 5) == 10
    assert b"/ownerr" not in database.read_bytes()


@pytest.mark.xfail(reason="older releases of etcd have no timeout for a TLS handshake", raises=TimeoutError)
def test_etcd_closes_a_connection_that_starts_no_handshake(namespace_cluster):
    namespace_cluster.start()
    with socket.create_connection(("manager-0", 7102), timeout=12) as connection:
        assert connection.recv(1) == b""


def is_manager_ready(name):
    with contextlib.suppress(OSError):
        return fetch_page(f"{name}:7101", "/ready") == "ready\n"


def test_elections_in_etcd_start_no_recovery(namespace_cluster):
    cluster = namespace_cluster
    cluster.start()
    version = cluster.wait_for_map()["map_version"]
    term = wait_for_etcd(cluster, 0)["header"]["raft_term"]
    for index, name in enumerate(cluster.managers):
        for manager in cluster.managers:
            wait_until(lambda manager=manager: is_manager_ready(manager))
        time.sleep(1)  # The managers connect to the member that has started last.
        cluster.restart_nodes(name)
        wait_for_etcd(cluster, index)
    assert run_trainer(cluster, 5) == 5
    assert wait_for_etcd(cluster, 0)["header"]["raft_term"] != term
    assert cluster.wait_for_map()["map_version"] - version < RECOVERY_VERSION_GAP


def test_server_that_crashes_during_a_partition_of_the_managers_is_replaced(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(spares=1)
    for name in cluster.managers:
        wait_for_log(cluster, name, "has caught up and votes")
    assert run_trainer(cluster, 5) == 5
    time.sleep(2)  # The managers connect to the member that has started last.
    for name in cluster.managers:
        cluster.network.cut_links(name, [other for other in cluster.managers if other != name])
    cluster.kill_nodes("server-0")
    time.sleep(4)  # Every poll of another manager's member times out.
    cluster.network.heal_links()
    assert run_trainer(cluster, 5) == 10


# Of six servers, four voters remain if a busy machine causes evictions.
@pytest.mark.parametrize(("server_count", "timeout_s"), [(6, 60), pytest.param(4, 15, marks=pytest.mark.large)])
def test_server_is_replaced_after_an_election_in_an_etcd_with_one_name(namespace_cluster, server_count, timeout_s):
    cluster = namespace_cluster
    hosts = [cluster.network.add_host(f"etcd-{index}") for index in range(3)]
    members = ",".join(f"{host.name}=http://{host.address}:2380" for host in hosts)
    for host in hosts:
        options = {"name": host.name, "data-dir": host.directory / "etcd", "initial-cluster": members}
        options |= dict.fromkeys(["listen-peer-urls", "initial-advertise-peer-urls"], f"http://{host.address}:2380")
        options |= dict.fromkeys(["listen-client-urls", "advertise-client-urls"], f"http://{host.address}:2379")
        host.start_process("etcd", *(f"--{key}={value}" for key, value in options.items()), log_name=host.name)
    leader = wait_until(lambda: next(filter(is_etcd_leader, hosts), None))
    cluster.network.name_server.records["etcd"] = [leader.address]
    cluster.configure_nodes("--etcd", "http://etcd:2379", servers=server_count, thread_count=1)
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_for_status(lambda status: status["healthy"])
    cluster.network.name_server.records["etcd"] = [host.address for host in hosts]
    cluster.network.power_off_hosts(leader.name, "server-0")
    assert run_trainer(cluster, 5, timeout=timeout_s) == 5


@contextlib.contextmanager
def run_http_proxy(backend_address):
    """Listens on port 2379. Each request uses a new backend connection, so clients' connections outlive the backend."""

    class ProxyHandler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def handle(self):
            with contextlib.suppress(OSError):
                super().handle()

        def do_POST(self):
            with contextlib.closing(HTTPConnection(backend_address, 2379, timeout=5)) as connection:
                connection.request("POST", self.path, self.rfile.read(int(self.headers["Content-Length"])))
                response = connection.getresponse()
                body = response.read()
            self.send_response_only(response.status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("", 2379), ProxyHandler) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            proxy.shutdown()


@pytest.mark.parametrize("is_paused", [False, True])
def test_http_proxy_does_not_hide_a_restart_of_etcd_during_a_partition(namespace_cluster, is_paused):
    cluster = namespace_cluster
    host = cluster.network.add_host("etcd")
    urls = [f"--{kind}-client-urls=http://{host.address}:2379" for kind in ("listen", "advertise")]
    command = ["etcd", f"--data-dir={host.directory / 'etcd'}", *urls]
    host.start_process(*command, log_name="etcd")
    with run_http_proxy(host.address):
        cluster.configure_nodes("--etcd", "http://client:2379", ranges=3, thread_count=1)
        cluster.start_nodes(*cluster.node_commands)
        version = cluster.wait_for_status(lambda status: status["healthy"])["map_version"]
        if is_paused:
            cluster.pause_nodes(*cluster.managers)
        cluster.network.cut_links("client", cluster.managers)
        time.sleep(4)  # Every poll times out.
        host.kill_processes()
        host.start_process(*command, log_name="etcd")
        wait_until(lambda: is_etcd_leader(host))
        cluster.network.heal_links()
        cluster.resume_nodes(*cluster.managers)
        # The servers confirm the map, because etcd may have started from old files.
        cluster.wait_for_status(lambda status: status["map_version"] > version + 10**8)


def is_etcd_leader(host):
    with contextlib.suppress(OSError), contextlib.closing(HTTPConnection(host.address, 2379, timeout=5)) as connection:
        connection.request("GET", "/metrics")
        return b"etcd_server_is_leader 1" in connection.getresponse().read()
    return False


def revert_two_managers_after_a_partition_of_the_third(cluster):
    """Afterwards only the stopped server-1 and server-2 have the last 5 of 10 steps."""
    cluster.start(spares=1, ranges=3, thread_count=1)
    assert run_trainer(cluster, 5) == 5
    leader, *others = cluster.managers  # The first member leads unless an election has occurred.
    for name in others:
        back_up_directories(cluster, name)
    for path in list(cluster.directory.glob("*.backup/**/chainps-inode")):
        path.unlink()  # It tells a copy of the files from an image of the disk.
    time.sleep(2)  # The managers reconnect after their pauses.
    cluster.network.partition_hosts(leader, "server-0", "spare-0")
    assert run_trainer(cluster, 5) == 10
    cluster.signal_nodes(signal.SIGINT, "server-1", "server-2")
    for name in ("server-1", "server-2"):
        cluster.processes[name].wait(60)
    cluster.network.power_off_hosts(*others)
    restore_directories(cluster, *others)
    cluster.network.heal_links()
    cluster.network.power_on_hosts(*others)
    cluster.start_nodes(*others)


def test_old_images_of_two_managers_serve_no_old_rows_after_a_partition_of_the_third(namespace_cluster):
    cluster = namespace_cluster
    revert_two_managers_after_a_partition_of_the_third(cluster)
    with contextlib.suppress(chainps.Error):
        assert run_trainer(cluster, timeout=15) == 10
    cluster.start_nodes("server-1", "server-2")
    assert run_trainer(cluster, timeout=60) == 10


def test_operator_removes_a_server_that_crashed_while_etcd_was_wiped(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(servers=4)
    run_trainer(cluster, 5)
    cluster.kill_nodes(*cluster.managers, "server-0")
    wipe_directories(cluster, *cluster.managers)
    cluster.start_nodes(*cluster.managers)
    cluster.wait_for_status(lambda status: "servers [server-0]" in (status["etcd_error"] or ""))
    cluster.run_command("remove", "server-0", "--accept-data-loss")
    assert run_trainer(cluster, 5) == 10


def test_etcd_ignores_proxies_and_options_in_the_environment(namespace_cluster):
    cluster = namespace_cluster
    cluster.configure_nodes()
    proxies = dict.fromkeys(["https_proxy", "HTTPS_PROXY"], "http://client:3128")
    options = {"ETCD_VERSION": "v3.4.27", "ETCD_NAME": "other", "ETCD_CONFIG_FILE": "missing.yml"}
    cluster.start_nodes(*cluster.node_commands, env=os.environ | proxies | options)
    cluster.wait_until_ready()


# Stands in for an etcd that has only the option's new name.
ETCD_3_7_SCRIPT = """#!/bin/bash
[[ $1 == --version ]] && echo "etcd Version: 3.7.0" && exit
[[ $* != *--experimental-* ]] && exec "$REAL_ETCD" "${@/--peer-skip/--experimental-peer-skip}"
"""


def test_newer_etcd_gets_no_experimental_option(namespace_cluster, tmp_path):
    (tmp_path / "etcd").write_text(ETCD_3_7_SCRIPT)
    (tmp_path / "etcd").chmod(0o755)
    variables = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "REAL_ETCD": shutil.which("etcd")}
    namespace_cluster.configure_nodes()
    namespace_cluster.start_nodes(*namespace_cluster.node_commands, env=os.environ | variables)
    namespace_cluster.wait_until_ready()

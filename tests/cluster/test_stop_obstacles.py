"""No lock, checkpoint, outage of etcd or unreadable secret delays a save or ends a drain."""

import fcntl
import json
import os
import re
import signal
import subprocess
import threading
from pathlib import Path

import pytest
from harness import TIMEOUT_S, Cluster, list_pids, list_servers, run_chainps, wait_until
from object_store import BUCKET_URL
from test_disk_limit import IDS, assign_rows, check_rows, configure_nodes, start_and_create_table
from test_lifecycle import push_row
from test_shared_storage import set_key
from test_slow_drain import INCOMPLETE_DRAIN_MESSAGE

import chainps


@pytest.fixture
def start_up(cluster):
    """Starts `up` in the foreground, and returns its process once it serves."""
    processes = []

    def start_launcher(*arguments):
        command = ["chainps", "up", "--json", "--threads=1", "--data-dir", cluster.data_directory, *arguments]
        processes.append(subprocess.Popen(command, stdout=subprocess.PIPE))
        assert json.loads(processes[-1].stdout.readline())["event"] == "serving"
        return processes[-1]

    yield start_launcher
    for process in processes:
        process.kill()
        process.communicate()


def test_lock_on_the_data_directory_does_not_block_the_stop(cluster, start_up):
    up = start_up("--ranges=12")
    push_row(cluster)
    assert {path.stat().st_mode & 0o077 for path in cluster.data_directory.glob("*.lock")} == {0}
    descriptor = os.open(cluster.data_directory, os.O_RDONLY)  # Any user can do that.
    try:
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        up.terminate()
        assert up.wait(TIMEOUT_S) == 0
        cluster.start()
    finally:
        os.close(descriptor)
    assert push_row(cluster) == 2


@pytest.mark.parametrize(
    ("signals", "grace_period_s"),
    [([signal.SIGTERM], 30), ([signal.SIGINT, signal.SIGINT], 30), ([signal.SIGTERM], 1)],
    ids=["SIGTERM", "two SIGINT", "short grace period"],
)
def test_slow_checkpoint_does_not_hold_up_the_saves_of_a_signalled_up(
    cluster, start_up, fault_proxy, signals, grace_period_s
):
    cluster.start(ranges=64)
    cluster.stop()
    set_key(cluster.file, "checkpoint_directory", f"{BUCKET_URL}/checkpoints")
    up = start_up(f"--grace-period={grace_period_s}")
    cluster.wait_for_status(lambda status: status["healthy"] and not status["awaits_checkpoint"])
    push_row(cluster)
    link, is_uploading, is_link_fast = threading.Lock(), threading.Event(), threading.Event()

    def delay_request(request):  # The checkpoint makes progress all the time.
        with link:
            is_uploading.set()
            is_link_fast.wait(0.3)

    fault_proxy.intercept = delay_request
    for signal_number in signals:
        up.send_signal(signal_number)
        assert grace_period_s == 1 or is_uploading.wait(TIMEOUT_S)  # So short a checkpoint may upload nothing.
    if grace_period_s == 1:  # The checkpoint could then end within the 5 s of the default period.
        threading.Timer(4, is_link_fast.set).start()
    assert json.loads(up.stdout.readline()) == {"event": "stopped", "checkpoint": None}
    assert up.wait(TIMEOUT_S) == 0
    is_link_fast.set()
    cluster.start(ranges=64)
    assert push_row(cluster) == 2


def test_copy_of_a_stopped_cluster_has_its_own_addresses_and_secret(cluster, tmp_path):
    def list_addresses(cluster):
        nodes = json.loads((cluster.data_directory / "processes.json").read_text())["nodes"]
        return [node["address"] for node in nodes]

    cluster.start()
    push_row(cluster)
    cluster.stop()
    copy = Cluster(tmp_path / "copy")
    subprocess.run(["cp", "--archive", "--sparse=always", cluster.data_directory, copy.data_directory], check=True)
    copy.start()
    try:
        assert push_row(copy) == 2
        with pytest.raises((chainps.TimeoutError, chainps.UnauthenticatedError)):
            chainps.connect(cluster.file, timeout=1)
        identity = list_addresses(copy), (copy.data_directory / "cluster.secret").read_bytes()
        assert identity[0] != list_addresses(cluster)
        assert identity[1] != (cluster.data_directory / "cluster.secret").read_bytes()
        copy.stop()
        copy.start()
        assert (copy.data_directory / "cluster.secret").read_bytes() == identity[1]
    finally:
        copy.stop("--discard")
    cluster.start()
    assert push_row(cluster) == 2


def start_six_servers(cluster):
    configure_nodes(cluster, servers=6, thread_count=1)
    for name in cluster.servers:
        cluster.node_commands[name].append("--grace-period=120")
    start_and_create_table(cluster)
    assign_rows(cluster, IDS[:2000])


def check_drains(cluster, names):
    assert [cluster.processes[name].wait(TIMEOUT_S) for name in names] == [0] * len(names)
    assert [name for name in names if INCOMPLETE_DRAIN_MESSAGE in cluster.read_log(name)] == []
    check_rows(cluster, IDS[:2000])


def list_etcd_pids(cluster, manager_names):
    directories = [bytes(cluster.hosts[name].directory) for name in manager_names]
    pids = [pid for directory in directories for pid in list_pids(directory)]
    return [pid for pid in pids if Path(f"/proc/{pid}/comm").read_text() == "etcd\n"]


def test_drains_continue_through_an_outage_of_etcd(namespace_cluster):
    cluster = namespace_cluster
    start_six_servers(cluster)
    names = cluster.get_chain()
    pids = list_etcd_pids(cluster, cluster.managers[:2])
    assert len(pids) == 2
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    cluster.signal_nodes(signal.SIGTERM, *names)
    wait_until(lambda: any(text in cluster.read_log(names[0]) for text in ("is delayed", INCOMPLETE_DRAIN_MESSAGE)))
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    check_drains(cluster, names)


def test_server_drains_although_its_secret_file_has_become_unreadable(namespace_cluster):
    cluster = namespace_cluster
    start_six_servers(cluster)
    name = cluster.servers[0]
    (cluster.hosts[name].directory / "cluster.secret").unlink()
    cluster.signal_nodes(signal.SIGTERM, name)
    check_drains(cluster, [name])


def test_stop_with_disk_durability_reports_no_loss_during_a_rebuild(namespace_cluster):
    cluster = namespace_cluster
    configure_nodes(cluster, "--durability=disk", ranges=3, thread_count=1)
    start_and_create_table(cluster)
    assign_rows(cluster, IDS[:2000])
    cluster.run_command("stop")
    for name in cluster.servers:
        cluster.processes[name].wait(TIMEOUT_S)
    cluster.start_nodes(cluster.servers[0])  # One disk does not suffice for a rebuild.
    cluster.wait_for_status(lambda status: list_servers(status, "serving") == cluster.servers[:1])
    cluster.run_command("stop")
    cluster.processes[cluster.servers[0]].wait(TIMEOUT_S)
    cluster.start_nodes(*cluster.servers)
    check_rows(cluster, IDS[:2000])


def test_up_finalizes_the_upgrade_of_its_cluster(cluster):
    def get_active_version():
        return int(re.search(r"Active protocol version: (\d+)", cluster.run_command("upgrade").stdout)[1])

    next_release = os.environ["CHAINPS_HOOKS_BINARY"]
    cluster.start()
    version = get_active_version()
    push_row(cluster)
    cluster.stop()
    run_chainps("up", "--detach", "--data-dir", cluster.data_directory, executable=next_release)
    assert get_active_version() == version + 1
    assert push_row(cluster) == 2

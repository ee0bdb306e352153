"""Clusters that use an etcd which chainps does not run."""

import shutil
import signal
import time

import pytest
from counting_workers import check_counts, run_workers, wait_for_steps
from harness import list_servers, read_cluster_file, read_metrics, wait_until


class ExternalEtcd:
    """One etcd member with default options, on the host "etcd"."""

    URL = "http://etcd:2379"

    def __init__(self, cluster):
        self.host = cluster.network.add_host("etcd")
        self.data_directory = self.host.directory / "data"
        self.restart()

    def restart(self, *options):
        self.host.kill_processes()
        urls = ["--listen-client-urls=http://0.0.0.0:2379", f"--advertise-client-urls={self.URL}"]
        command = ["etcd", "--data-dir", self.data_directory, *urls, *options]
        self.process = self.host.start_process(*command, log_name="etcd")
        self.run_etcdctl("get", "key")

    def run_etcdctl(self, *arguments):
        options = [f"--endpoints={self.URL}", "--dial-timeout=60s", "--command-timeout=60s"]
        self.host.run_command("etcdctl", *options, *arguments)


@pytest.fixture
def etcd(namespace_cluster):
    return ExternalEtcd(namespace_cluster)


def wait_for_etcd_error(cluster, text):
    cluster.wait_for_status(lambda status: text in (status["etcd_error"] or ""))


def test_managers_log_in_as_a_user_with_access_to_only_their_prefix(namespace_cluster, etcd, tmp_path):
    cluster = namespace_cluster
    password_file = tmp_path / "password"
    password_file.write_text("wrong\n")
    cluster.configure_nodes("--etcd", etcd.URL, "--etcd-user", "trainer", "--etcd-password-file", password_file)
    prefix = read_cluster_file(cluster.file)["etcd_prefix"]
    etcd.run_etcdctl("user", "add", "root:root password")
    etcd.run_etcdctl("user", "add", 'trainer:pass "word"')
    etcd.run_etcdctl("role", "add", "chainps")
    etcd.run_etcdctl("role", "grant-permission", "chainps", "--prefix", "readwrite", prefix)
    etcd.run_etcdctl("user", "grant-role", "trainer", "chainps")
    etcd.run_etcdctl("auth", "enable")
    cluster.start_nodes(*cluster.node_commands)
    wait_for_etcd_error(cluster, "invalid user ID or password")

    password_file.write_bytes(b'\xef\xbb\xbfpass "word"\r\n')
    cluster.restart_nodes(*cluster.managers)
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
    etcd.run_etcdctl("--user=root:root password", "auth", "disable")  # Invalidates every token.
    etcd.run_etcdctl("auth", "enable")
    assert (check_counts(cluster) >= steps).all()


def test_status_and_metrics_report_an_etcd_that_refuses_writes(namespace_cluster, etcd):
    cluster = namespace_cluster
    cluster.configure_nodes("--etcd", etcd.URL)
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_for_status(lambda status: status["healthy"])

    def list_availability():
        return [read_metrics(f"{name}:7101")["chainps_etcd_available"] for name in cluster.managers]

    etcd.restart("--quota-backend-bytes=1")
    wait_for_etcd_error(cluster, "database space exceeded")
    etcd.restart()  # The alarm outlasts the restart, and reads succeed.
    wait_for_etcd_error(cluster, "database space exceeded")
    assert list_availability() == [0, 0, 0]
    etcd.run_etcdctl("alarm", "disarm")
    wait_until(list_availability, all)


def restore_snapshot_while_managers_are_down(cluster, etcd, tmp_path):
    cluster.configure_nodes("--etcd", etcd.URL)
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_for_status(lambda status: status["healthy"])
    etcd.run_etcdctl("snapshot", "save", tmp_path / "snapshot")
    cluster.kill_nodes(*cluster.managers)
    cluster.pause_nodes("server-0")
    etcd.host.kill_processes()
    shutil.rmtree(etcd.data_directory)
    etcd.run_etcdctl("snapshot", "restore", tmp_path / "snapshot", "--data-dir", etcd.data_directory)
    etcd.restart()


def test_managers_detect_a_snapshot_restore_after_other_requests(namespace_cluster, etcd, tmp_path):
    cluster = namespace_cluster
    restore_snapshot_while_managers_are_down(cluster, etcd, tmp_path)
    etcd.host.run_command("sh", "-ec", f"for _ in $(seq 100); do etcdctl --endpoints={etcd.URL} lease grant 600; done")
    cluster.start_nodes(*cluster.managers)
    status = cluster.wait_for_status(lambda status: list_servers(status, "evicted") or "[server-0]" in str(status))
    assert "waiting for servers [server-0]" in (status["etcd_error"] or "")


@pytest.mark.large  # On a busy machine the answer to a challenge may be late, which only costs a confirmation.
def test_restart_of_one_manager_at_a_time_needs_no_confirmation(namespace_cluster, etcd):
    cluster = namespace_cluster
    cluster.configure_nodes("--etcd", etcd.URL)
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_for_status(lambda status: status["healthy"])
    wait_until(lambda: all("etcd is available" in cluster.read_log(name) for name in cluster.managers))
    recovery_count = cluster.get_status()["map_version"] // 10**9
    for name in cluster.managers:
        log_length = len(cluster.read_log(name))
        cluster.restart_nodes(name)
        wait_until(lambda name=name, length=log_length: "etcd is available" in cluster.read_log(name)[length:])
    assert cluster.wait_for_status(lambda status: status["healthy"])["map_version"] // 10**9 == recovery_count


def test_server_that_crashes_during_a_pause_of_etcd_is_replaced(namespace_cluster, etcd):
    cluster = namespace_cluster
    cluster.configure_nodes("--etcd", etcd.URL)
    cluster.start_nodes(*cluster.node_commands)
    wait_until(lambda: all("etcd is available" in cluster.read_log(name) for name in cluster.managers))
    cluster.wait_for_status(lambda status: status["healthy"])
    etcd.process.send_signal(signal.SIGSTOP)
    cluster.kill_nodes("server-0")
    cluster.wait_for_status(lambda status: status["silent_etcd_endpoints"])  # The polls have timed out.
    time.sleep(1)  # Those of the other managers too.
    etcd.process.send_signal(signal.SIGCONT)
    cluster.wait_for_status(lambda status: not status["etcd_error"] and list_servers(status, "crashed"))


def test_managers_detect_a_snapshot_restore_that_keeps_the_cluster_id(namespace_cluster, etcd, tmp_path):
    cluster = namespace_cluster
    restore_snapshot_while_managers_are_down(cluster, etcd, tmp_path)
    cluster.start_nodes(*cluster.managers)
    wait_for_etcd_error(cluster, "waiting for servers [server-0]")
    cluster.resume_nodes("server-0")
    cluster.wait_for_status(lambda status: status["healthy"] and not status["etcd_error"])

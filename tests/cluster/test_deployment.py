"""Clusters made by `chainps init`, with one directory in place of each machine."""

import contextlib
import os
import shutil
import signal
import socket

import pytest
from counting_workers import check_counts, run_workers, wait_for_steps
from harness import Cluster, call_etcd, get_error, list_pids, read_cluster_file, run_chainps, wait_until


class Deployment(Cluster):
    def __init__(self, directory, start_process, reserve_ports):
        super().__init__(directory / "worker")
        self.directory = directory
        self.start_process = start_process
        self.reserve_ports = reserve_ports
        self.source_file = directory / "init" / "cluster.toml"
        self.managers = {}
        self.servers = []

    def start_nodes(self, *init_arguments, host="localhost"):
        managers = ",".join(f"{host}:{self.reserve_ports(4)}" for _ in range(3))
        source = self.source_file.parent
        run_chainps("init", "--output", source, "--managers", managers, "--servers", 4, "--ranges", 8, *init_arguments)
        shutil.copytree(source, self.data_directory, ignore=shutil.ignore_patterns("etcd"))
        self.start_servers(host)
        for index in (2, 1, 0):
            shutil.copytree(source, self.directory / f"manager-{index}")
            self.start_manager(index)
        self.wait_for_status(lambda status: status["healthy"])

    def start_servers(self, host="localhost"):
        for index in range(4):
            directory = self.directory / f"server-{index}"
            directory.mkdir(exist_ok=True)
            command = ["chainps", "server", "--cluster", self.file, "--advertise", f"{host}:{self.reserve_ports(1)}"]
            self.servers.append(self.start_process(*command, cwd=directory))

    def kill_servers(self):
        for server in self.servers:
            server.kill()
        while self.servers:
            self.servers.pop().wait()

    def start_manager(self, index):
        cluster_file = self.directory / f"manager-{index}" / "cluster.toml"
        self.managers[index] = self.start_process("chainps", "manager", "--cluster", cluster_file, "--index", index)

    def kill_managers(self, *indexes):
        for index in indexes:
            self.managers[index].kill()
        for index in indexes:
            self.managers[index].wait()
        wait_until(lambda: not any(list_pids(self.get_etcd_directory(index)) for index in indexes))

    def get_etcd_directory(self, index):
        return self.directory / f"manager-{index}" / "etcd" / f"etcd-{index}"

    def wait_for_voters(self):
        """Returns the member ids, once every member answers a linearizable read, which no learner does."""
        wait_until(lambda: all(self.read_marker(index) for index in range(3)))
        return [wait_until(lambda index=index: self.read_marker(index))["header"]["member_id"] for index in range(3)]

    def write_marker(self):
        wait_until(lambda: call_etcd(self.source_file, 1, "/v3/kv/put", {"key": "bWFyaw==", "value": "MQ=="}))

    def read_marker(self, index):
        return call_etcd(self.source_file, index, "/v3/kv/range", {"key": "bWFyaw=="})

    def check_crash_is_repaired(self):
        # After a restart of etcd, a crash is repaired only once the servers have confirmed the map.
        self.wait_for_status(lambda status: status["healthy"] and not status["etcd_error"])
        process = self.servers.pop()
        process.kill()

        def has_failed(server):
            return server["pid"] == process.pid and server["state"] in ("evicted", "crashed")

        self.wait_for_status(lambda status: status["healthy"] and any(map(has_failed, status["servers"])))
        self.run_bench(duration_s=0.5)


@pytest.fixture
def deployment(tmp_path, start_process, reserve_ports):
    return Deployment(tmp_path, start_process, reserve_ports)


def has_ipv6_loopback():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        return False
    return True


@pytest.mark.parametrize("host", ["localhost", "[::1]"])
def test_managers_start_and_supervise_etcd(deployment, host):
    if host == "[::1]" and not has_ipv6_loopback():
        pytest.skip("this machine has no IPv6 loopback address")
    deployment.start_nodes(host=host)
    deployment.wait_for_voters()
    (pid,) = wait_until(lambda: list_pids(deployment.get_etcd_directory(0)), lambda pids: len(pids) == 1)
    os.kill(pid, signal.SIGKILL)
    deployment.check_crash_is_repaired()
    deployment.wait_for_voters()


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_member_with_an_empty_or_old_directory_rejoins_under_a_new_id(deployment, tmp_path, is_rolled_back):
    deployment.start_nodes()
    old_ids = deployment.wait_for_voters()
    directory = deployment.get_etcd_directory(0)
    shutil.copytree(directory, tmp_path / "backup", ignore=shutil.ignore_patterns("*.tmp"))
    deployment.write_marker()
    deployment.kill_managers(0)
    shutil.rmtree(directory)
    if is_rolled_back:
        (tmp_path / "backup").rename(directory)
    deployment.start_manager(0)
    new_ids = deployment.wait_for_voters()
    assert new_ids[0] != old_ids[0]
    assert new_ids[1:] == old_ids[1:]
    deployment.kill_managers(1)  # The quorum now needs member 0.
    assert "kvs" in wait_until(lambda: deployment.read_marker(0))
    deployment.check_crash_is_repaired()


@pytest.mark.parametrize("emptied_indexes", [(), (0,), (0, 1, 2)])
def test_all_managers_crash_and_restart(deployment, emptied_indexes):
    deployment.start_nodes()
    deployment.wait_for_voters()
    deployment.write_marker()
    cluster_id = deployment.wait_for_map()["cluster_id"]
    deployment.kill_managers(0, 1, 2)
    for index in emptied_indexes:
        shutil.rmtree(deployment.get_etcd_directory(index))
    for index in range(3):
        deployment.start_manager(index)
    deployment.wait_for_voters()
    assert ("kvs" in wait_until(lambda: deployment.read_marker(0))) == (len(emptied_indexes) < 3)
    deployment.check_crash_is_repaired()
    assert deployment.wait_for_map()["cluster_id"] == cluster_id


def test_two_empty_members_do_not_outvote_the_one_with_data(deployment):
    deployment.start_nodes()
    deployment.wait_for_voters()
    deployment.kill_managers(0, 1, 2)
    for index in (0, 1):
        shutil.rmtree(deployment.get_etcd_directory(index))
        deployment.start_manager(index)
    wait_until(
        lambda: all("has no data and waits" in deployment.managers[index].log_file.read_text() for index in (0, 1))
    )
    assert not any(deployment.get_etcd_directory(index).exists() for index in (0, 1))


def try_listen(address):
    """Returns None while a dying process still holds the port."""
    with contextlib.suppress(OSError):
        return socket.create_server(address, backlog=0)
    return None


def test_isolated_member_does_not_resume_from_its_data(deployment):
    deployment.start_nodes(host="127.0.0.1")
    deployment.wait_for_voters()
    deployment.kill_managers(0, 1, 2)
    with contextlib.ExitStack() as sockets:
        for peer in read_cluster_file(deployment.source_file)["etcd_peers"][1:]:
            # Linux drops the connection attempts to a listener whose backlog is full.
            address = ("127.0.0.1", int(peer.split(":")[1]))
            sockets.enter_context(wait_until(lambda address=address: try_listen(address)))
            sockets.enter_context(socket.create_connection(address))
        deployment.start_manager(0)
        wait_until(lambda: "0 waits for a quorum of the others" in deployment.managers[0].log_file.read_text())
    for index in (1, 2):
        deployment.start_manager(index)
    deployment.wait_for_voters()


def test_second_start_does_not_remove_a_running_member(deployment):
    deployment.start_nodes()
    ids = deployment.wait_for_voters()
    for command in ("manager", "etcd"):
        assert "already in use" in get_error(command, "--cluster", deployment.source_file, "--index", 1)
    assert "--index" in get_error("manager", "--cluster", deployment.source_file)
    assert deployment.wait_for_voters() == ids


def test_external_etcd_can_be_shared_with_another_cluster(deployment, cluster):
    cluster.start()
    keys = read_cluster_file(cluster.file)
    files = [
        f"--etcd-{name}={cluster.data_directory / keys[f'etcd_{name}_file']}" for name in ("ca", "certificate", "key")
    ]
    deployment.start_nodes("--etcd", ",".join(keys["etcd_endpoints"]), *files)
    deployment.check_crash_is_repaired()
    assert not deployment.get_etcd_directory(0).exists()
    assert deployment.get_status()["cluster_id"] != cluster.get_status()["cluster_id"]


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["--managers", "localhost,localhost:7102"], "localhost:7102"),
        (["--managers", "localhost:65534"], "65534"),
        (["--managers", "local host"], "local host"),
        (["--managers", "localhost", "--etcd", "localhost:2379"], "localhost:2379"),
        (["--managers", "localhost", "--encryption", "maybe"], "maybe"),
    ],
)
def test_init_refuses_bad_input_and_writes_nothing(tmp_path, arguments, expected_text):
    assert expected_text in get_error("init", "--output", tmp_path / "output", "--servers", 3, *arguments)
    assert not (tmp_path / "output").exists()


def test_init_keeps_existing_credentials(tmp_path):
    arguments = ["init", "--output", tmp_path, "--servers", 3, "--managers", "localhost"]
    run_chainps(*arguments)
    key = (tmp_path / "etcd" / "etcd.key").read_text()
    assert "already exists" in get_error(*arguments)
    assert (tmp_path / "etcd" / "etcd.key").read_text() == key


def test_restore_from_the_servers_own_disks_after_all_of_them_crashed(deployment, tmp_path):
    deployment.start_nodes()
    # Each server has its own working directory, so this path names another "disk" on each.
    directory = "/proc/self/cwd/checkpoint"
    with run_workers(deployment) as steps:
        wait_for_steps(steps)
        acknowledged_steps = list(steps)
        deployment.run_command("checkpoint", "--output", directory)
    wait_until(lambda: len(list(tmp_path.glob("server-*/checkpoint/range-*"))) >= 4 * 8)
    deployment.wait_for_status(lambda status: status["settled"])
    partial = shutil.copytree(tmp_path / "server-0/checkpoint", tmp_path / "partial")
    for path in list(partial.glob(next(partial.glob("range-*")).name.rsplit("-", 1)[0] + "-*")):  # One range.
        path.unlink()
    assert "intact copy of range" in get_error("restore", partial, "--cluster", deployment.source_file)

    deployment.kill_servers()
    shutil.rmtree(tmp_path / "server-0")
    for path in tmp_path.glob("server-1/checkpoint/*"):
        os.truncate(path, 100)
    deployment.start_servers()
    deployment.wait_for_status(
        lambda status: {server.pid for server in deployment.servers} <= {server["pid"] for server in status["servers"]}
    )
    deployment.run_command("gather", directory, "--output", tmp_path / "gathered")
    restore_arguments = ["restore", tmp_path / "gathered", "--cluster", deployment.source_file]

    deployment.kill_servers()
    assert "--assume-stopped" in get_error(*restore_arguments, "--timeout", 2)
    interrupted_restore = deployment.start_process("chainps", *restore_arguments, "--assume-stopped")
    wait_until(lambda: "Start the servers" in interrupted_restore.log_file.read_text())
    interrupted_restore.kill()
    deployment.start_servers()
    assert (check_counts(deployment) >= acknowledged_steps).all()
    run_chainps("restore", directory, "--cluster", deployment.source_file)
    assert (check_counts(deployment) >= acknowledged_steps).all()

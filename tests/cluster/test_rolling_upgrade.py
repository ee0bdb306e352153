"""A rolling upgrade between two builds. The hooks build has the next protocol version, and an added stored field."""

import base64
import contextlib
import os
import re
import subprocess

import pytest
from harness import TIMEOUT_S, call_etcd, read_cluster_file, wait_until
from job_progress import JobProgress
from test_etcd_members import wait_for_log
from test_manager_restarts import configure_with_probes, read_probe, stop_in_order, wait_for_readiness

OLD_BUILD = "chainps"
ADDED_FIELD = b"value of the added field"
OLD_BUILD_ERROR = "the cluster uses protocol version 6, but this node has version 5"
RANKS = range(2)


class MixedCluster:
    """Three managers, four servers, and workers of the old build that check their rows in every step."""

    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.job = JobProgress(directory)
        configure_with_probes(cluster, init_arguments=["--durability=disk"])
        cluster.start_nodes(*cluster.node_commands)
        wait_for_readiness(*cluster.node_commands)
        self.start_workers()

    def start_workers(self):
        self.workers = [
            self.cluster.hosts["client"].start_process(
                *self.job.worker_command,
                log_name=f"worker-{rank}",
                env=os.environ | {"CHAINPS_CLUSTER": str(self.cluster.file), "JOB_COMPLETION_INDEX": str(rank)},
            )
            for rank in RANKS
        ]
        self.job.wait_for_steps(RANKS)

    def start_node(self, name, executable):
        self.cluster.node_commands[name][0] = executable
        self.cluster.start_nodes(name)

    def replace_nodes(self, names, executable):
        for name in names:
            stop_in_order(self.cluster, name)
            self.start_node(name, executable)
            wait_for_readiness(name)
            self.job.wait_for_steps(RANKS)

    def crash_server(self, name):
        self.cluster.restart_nodes(name)
        wait_for_readiness(*self.cluster.servers)
        self.job.wait_for_steps(RANKS)

    def wait_for_output(self, arguments, pattern):
        """Repeats a command, because the manager that answers may lag."""
        command = [OLD_BUILD, *arguments, "--cluster", self.cluster.file]
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        return wait_until(lambda: subprocess.run(command, **options).stdout, lambda text: re.search(pattern, text))

    def is_added_field_in_etcd(self):
        key = base64.b64encode(read_cluster_file(self.cluster.file)["etcd_prefix"].encode() + b"map").decode()
        response = wait_until(lambda: call_etcd(self.cluster.source_file, 0, "/v3/kv/range", {"key": key}))
        return ADDED_FIELD in base64.b64decode(response["kvs"][0]["value"])

    def is_added_field_in_files(self, names):
        for name in names:
            for path in self.cluster.get_data_directory(name).iterdir():
                with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                    if ADDED_FIELD in path.read_bytes():
                        return True
        return False


@pytest.mark.timeout(600)
def test_training_continues_through_an_upgrade_a_rollback_and_a_finalization(namespace_cluster, tmp_path):
    new_build = os.environ["CHAINPS_HOOKS_BINARY"]
    cluster = namespace_cluster
    mixed = MixedCluster(cluster, tmp_path)
    managers, servers = cluster.managers, cluster.servers

    mixed.replace_nodes([managers[0], *servers[:2]], new_build)
    mixed.crash_server(servers[0])
    mixed.crash_server(servers[3])
    mixed.wait_for_output(["upgrade"], r"(?s)version: 5\n.*can be rolled back.*client: 5\n.*server-1 +serving +\S+ +6")
    mixed.wait_for_output(["upgrade", "--finalize"], "manager at manager-1:7100 has protocol version 5, expected 6")
    mixed.replace_nodes(managers[1:], new_build)
    mixed.wait_for_output(
        ["upgrade", "--finalize"], "do not have protocol version 6, so upgrade them first: .*server-2"
    )
    mixed.replace_nodes(servers[2:], new_build)
    assert not mixed.is_added_field_in_etcd() and not mixed.is_added_field_in_files(servers)

    mixed.replace_nodes([*managers, *servers], OLD_BUILD)
    mixed.wait_for_output(["verify"], "All replicas are identical")

    mixed.replace_nodes([*servers, *managers], new_build)
    mixed.wait_for_output(["upgrade", "--finalize"], "Protocol version 6 is active")
    mixed.crash_server(servers[1])
    assert mixed.is_added_field_in_etcd()
    wait_until(lambda: mixed.is_added_field_in_files(servers[:1]))

    for name in (servers[0], managers[2]):
        stop_in_order(cluster, name)
    for name in (servers[0], managers[2], cluster.add_server()):
        mixed.start_node(name, OLD_BUILD)
        wait_for_log(cluster, name, OLD_BUILD_ERROR)
    assert cluster.processes[servers[0]].wait(TIMEOUT_S) == 1
    mixed.wait_for_output(["status"], f"server-4.*{OLD_BUILD_ERROR}")
    wait_until(lambda: read_probe(managers[2]), lambda text: OLD_BUILD_ERROR in text)
    mixed.start_node(servers[0], new_build)
    mixed.replace_nodes([managers[2]], new_build)
    wait_for_readiness(servers[0])

    for worker in mixed.workers:
        assert worker.poll() is None
        worker.kill()
        worker.wait()
    mixed.start_workers()
    assert all(mixed.job.list_lost_step_counts(rank) == [0] for rank in RANKS)
    mixed.wait_for_output(["verify"], "All replicas are identical")

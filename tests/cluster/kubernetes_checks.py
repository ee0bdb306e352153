"""The image and the Helm chart on a real Kubernetes. `./dev test` omits this file.

It requires root, cgroup v1, and 15 GB of free disk space, which would otherwise bound the memory limits.

apt-get install --no-install-recommends containerd runc containernetworking-plugins buildah busybox-static
micromamba create -p build/kubernetes -c conda-forge kubernetes-{server,node,client}=1.34 kubernetes-helm coredns
PATH=$PWD/build/kubernetes/bin:$PATH ./dev test pytest tests/cluster/kubernetes_checks.py
"""

import base64
import collections
import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from harness import kill_processes, run_chainps, wait_until
from job_progress import JobProgress
from job_worker import read_max_step_duration_s
from kubernetes_cluster import ROLLOUT_TIMEOUT_S, KubernetesCluster, list_glibc_files

import chainps

pytestmark = pytest.mark.timeout(1200)

ROOT = Path(__file__).resolve().parents[2]
NODES = ["node1", "node2", "node3"]
WORKER_NODE = "workers"
RANKS = range(2)
MAX_STEP_DURATION_S = 2
MODEL_IDS = np.arange(65_536)
MODEL_DIM = 256
VALUES = {"image": "localhost/chainps:1", "server.memory": "512Mi", "server.cpu": "1", "server.gracePeriodSeconds": 60}


class Release(JobProgress):
    """The Helm release "chainps", with a model of 64 MiB and workers that check their rows in every step."""

    def __init__(self, directory, kubernetes):
        super().__init__(directory)
        self.kubernetes = kubernetes
        self.values = {}

    def run_helm(self, *arguments):
        options = ["--kubeconfig", self.kubernetes.kubeconfig, "--wait", f"--timeout={ROLLOUT_TIMEOUT_S}s"]
        self.kubernetes.control.run_command("helm", *arguments, *options)

    def apply_values(self, values):
        """Installs or upgrades the release, and returns once all its pods are current and ready."""
        self.values |= values
        options = (f"--set={key}={value}" for key, value in self.values.items())
        self.run_helm("upgrade", "--install", "chainps", ROOT / "deploy" / "chart", *options)

    def install(self, values=None):
        self.kubernetes.run_kubectl("label", "namespace", "default", "pod-security.kubernetes.io/enforce=restricted")
        self.apply_values(VALUES | (values or {}))
        self.kubernetes.run_kubectl("label", "namespace", "default", "pod-security.kubernetes.io/enforce-")
        self.run_directory.mkdir()
        self.cluster_file.write_text(self.kubernetes.list_objects("configmaps")["chainps"]["data"]["cluster.toml"])
        secret = base64.b64decode(self.read_secrets()["chainps"]["cluster.secret"])
        self.cluster_file.with_name("cluster.secret").write_bytes(secret)
        self.wait_until_healthy()
        with chainps.connect(self.cluster_file) as client:
            table = client.create_table("model", MODEL_DIM, chainps.SGD(lr=1), chainps.Zeros())
            table.push(MODEL_IDS, -make_model_rows())
        self.start_workers()

    def start_workers(self):
        """Runs deploy/train-job.yaml with the Python of this process."""
        template_path = ROOT / "deploy" / "train-job.yaml"
        job = json.loads(
            self.kubernetes.run_kubectl("create", "--dry-run=client", "--output=json", "-f", template_path)
        )
        job["spec"]["backoffLimit"] = 0
        pod = job["spec"]["template"]["spec"]
        pod |= {"nodeSelector": {"kubernetes.io/hostname": WORKER_NODE}, "tolerations": [{"operator": "Exists"}]}
        (container,) = pod["containers"]
        container |= {"image": "localhost/glibc", "imagePullPolicy": "Never", "command": self.worker_command}
        container["command"][0] = str(Path(sys.executable).resolve())
        container["env"] += [{"name": "PYTHONPATH", "value": str(ROOT / "python")}]
        for index, path in enumerate(map(str, [ROOT, Path(sys.prefix).resolve(), self.directory])):
            pod["volumes"].append({"name": f"host-{index}", "hostPath": {"path": path}})
            container["volumeMounts"].append({"name": f"host-{index}", "mountPath": path})
        self.kubernetes.apply_objects(job)
        self.wait_for_steps(RANKS)

    def read_secrets(self):
        secrets = self.kubernetes.list_objects("secrets", "--selector=app.kubernetes.io/name=chainps")
        return {name: secret["data"] for name, secret in secrets.items()}

    def list_pods(self, role=None):
        selector = f"app.kubernetes.io/component={role}" if role else "app.kubernetes.io/name=chainps"
        return self.kubernetes.list_objects("pods", f"--selector={selector}")

    def list_pod_uids(self):
        return {pod["metadata"]["uid"] for pod in self.list_pods().values()}

    def get_status(self):
        return json.loads(run_chainps("status", "--json", "--cluster", self.cluster_file).stdout)

    def wait_until_settled(self, server_count):
        def is_settled(status):
            serving_count = sum(server["state"] == "serving" for server in status["servers"])
            return status["healthy"] and status["settled"] and serving_count == len(status["ring"]) == server_count

        status = wait_until(self.get_status, is_settled)
        self.wait_for_steps(RANKS)
        return status

    def wait_until_pods_are_ready(self):
        for role in ("manager", "server"):
            self.kubernetes.run_kubectl("rollout", "status", f"sts/chainps-{role}", f"--timeout={ROLLOUT_TIMEOUT_S}s")

    def crash_server(self, pod_name):
        (server_id,) = list_serving_ids(self.get_status(), pod_name)
        kill_processes(self.kubernetes.list_container_pids(pod_name))
        wait_until(lambda: list_serving_ids(self.get_status(), pod_name), lambda ids: ids and server_id not in ids)

    def check_training(self, resumption_count=1):
        self.wait_for_steps(RANKS)
        self.finish_workers()
        self.kubernetes.run_kubectl("wait", "job/train", "--for=condition=Complete", "--timeout=60s")
        with chainps.connect(self.cluster_file) as client:
            assert (client.get_table("model").pull(MODEL_IDS) == make_model_rows()).all()
        run_chainps("verify", "--cluster", self.cluster_file)
        duration_s = max(read_max_step_duration_s(self.directory, rank) for rank in RANKS)
        print(f"The slowest push and pull took {duration_s} s in {self.get_last_step(0)} steps.")
        assert duration_s < MAX_STEP_DURATION_S
        assert all(self.count_resumptions(rank) == resumption_count for rank in RANKS)


def make_model_rows():
    return np.add.outer(MODEL_IDS, np.arange(MODEL_DIM)).astype(np.float32)


def list_serving_ids(status, name):
    return [server["id"] for server in status["servers"] if server["name"] == name and server["state"] == "serving"]


def list_chain_domains(status):
    domains = {server["id"]: server["failure_domain"] for server in status["servers"]}
    return [sorted(domains[member] for member in entry["members"]) for entry in status["ranges"]]


@pytest.fixture
def zones():
    return {node: f"zone-of-{node}" for node in NODES}


@pytest.fixture
def release(tmp_path, monkeypatch, zones):
    monkeypatch.setenv("HOME", str(tmp_path))  # For the caches of helm.
    with KubernetesCluster(tmp_path, {**zones, WORKER_NODE: zones[NODES[0]]}) as kubernetes:
        kubernetes.build_image_of_files("glibc", list_glibc_files())
        context_directory = tmp_path / "executables"
        context_directory.mkdir()
        shutil.copy(shutil.which("etcd"), context_directory)
        # The hooks build has the next protocol version.
        for name, executable in (("chainps:1", "chainps"), ("chainps:2", os.environ["CHAINPS_HOOKS_BINARY"])):
            shutil.copy(shutil.which(executable), context_directory / "chainps")
            base = "--build-arg=BASE=localhost/glibc"
            kubernetes.build_image(name, ROOT / "deploy" / "Containerfile", context_directory, base)
        kubernetes.start_nodes()
        kubernetes.run_kubectl("taint", "node", WORKER_NODE, "workers:NoSchedule")
        (tmp_path / "job").mkdir()
        yield Release(tmp_path / "job", kubernetes)
        kubernetes.print_logs()


def test_rolling_update_of_everything_and_then_a_crash(release):
    release.install({"cluster.checkpoint_interval_s": 5})
    status = release.wait_until_settled(6)
    assert all(domains == NODES for domains in list_chain_domains(status))
    assert {server["memory_limit_bytes"] for server in status["servers"]} == {(512 << 20) // 5 * 4}
    assert all("cpu" not in pod["spec"]["containers"][0]["resources"]["limits"] for pod in release.list_pods().values())
    wait_until(release.get_status, lambda status: status["checkpoint"] and not status["checkpoint_error"])
    release.kubernetes.run_kubectl("exec", "chainps-manager-0", "--", "chainps", "status", "--wait", "--timeout=60")

    pod_uids, secrets = release.list_pod_uids(), release.read_secrets()
    release.apply_values({"image": "localhost/chainps:2"})
    assert not pod_uids & release.list_pod_uids() and release.read_secrets() == secrets
    release.crash_server("chainps-server-1")
    release.wait_until_settled(6)
    active_version = release.get_status()["active_version"]
    release.kubernetes.run_kubectl("exec", "chainps-manager-0", "--", "chainps", "upgrade", "--finalize")
    wait_until(release.get_status, lambda status: status["active_version"] == active_version + 1)
    release.check_training()


def test_scaling_keeps_the_balance_and_the_checkpoint(release, tmp_path):
    release.install()
    pod_uids = release.list_pod_uids()
    release.apply_values({"server.replicas": 9})
    release.wait_until_settled(9)
    run_chainps("checkpoint", "--cluster", release.cluster_file, "--output", "/data/manual")
    release.apply_values({"server.replicas": 6})
    wait_until(release.list_pod_uids, pod_uids.__eq__)
    status = release.wait_until_settled(6)
    replica_counts = collections.Counter(member for entry in status["ranges"] for member in entry["members"]).values()
    assert len(replica_counts) == 6 and max(replica_counts) <= 1.3 * min(replica_counts)
    run_chainps("gather", "/data/manual", "--cluster", release.cluster_file, "--output", tmp_path / "gathered")
    release.check_training()


def test_deleted_pod_and_lost_node(release):
    release.install()
    release.kubernetes.run_kubectl("delete", "pod", "chainps-server-2")
    wait_until(lambda: "chainps-server-2" in release.list_pods())
    release.kubernetes.run_kubectl("wait", "pod/chainps-server-2", "--for=condition=Ready", "--timeout=60s")
    release.wait_until_settled(6)
    assert sum(pod["spec"]["nodeName"] == NODES[1] for pod in release.list_pods().values()) == 3
    release.kubernetes.network.power_off_hosts(NODES[1])
    release.wait_until_settled(4)
    release.kubernetes.power_on_node(NODES[1])
    release.wait_until_settled(6)
    release.wait_until_pods_are_ready()
    wait_until(release.get_status, lambda status: all(domains == NODES for domains in list_chain_domains(status)))
    release.check_training()


@pytest.mark.parametrize(
    ("values", "remaining_server_count"), [({"server.storageClass": "network"}, 6), ({"server.maxUnavailable": 2}, 4)]
)
def test_node_is_drained(release, values, remaining_server_count):
    release.install(values)
    release.kubernetes.run_kubectl("drain", NODES[0], f"--timeout={ROLLOUT_TIMEOUT_S}s")
    assert all(pod["spec"].get("nodeName") != NODES[0] for pod in release.list_pods().values())
    release.wait_until_settled(remaining_server_count)
    release.kubernetes.run_kubectl("uncordon", NODES[0])
    release.wait_until_pods_are_ready()
    release.wait_until_settled(6)
    release.check_training()


@pytest.mark.parametrize("zones", [{"node1": "a", "node2": "b", "node3": "c", "node4": "c"}])
def test_lost_zone_with_shared_checkpoints(release):
    claim = {"accessModes": ["ReadWriteMany"], "storageClassName": "network", "resources": {"requests": {"storage": 1}}}
    release.kubernetes.apply_objects(
        {"apiVersion": "v1", "kind": "PersistentVolumeClaim", "metadata": {"name": "checkpoints"}, "spec": claim}
    )
    release.install({"failureDomain": "zone", "checkpointClaim": "checkpoints", "cluster.checkpoint_interval_s": 5})
    assert all(domains == ["a", "b", "c"] for domains in list_chain_domains(release.wait_until_settled(6)))
    status = wait_until(release.get_status, lambda status: status["checkpoint"] and not status["checkpoint_error"])
    assert status["checkpoint"]["directory"].startswith("/checkpoints/")
    release.kubernetes.network.power_off_hosts("node3", "node4")
    release.wait_until_settled(4)
    release.check_training()


def test_release_that_is_installed_again_continues(release):
    release.install()
    secrets = release.read_secrets()
    release.finish_workers()
    release.kubernetes.run_kubectl("wait", "job/train", "--for=condition=Complete", "--timeout=60s")
    release.kubernetes.run_kubectl("delete", "job/train")
    release.run_helm("uninstall", "chainps")
    release.kubernetes.run_kubectl("wait", "pods", "--all", "--for=delete", "--timeout=120s")
    release.apply_values({})
    assert release.read_secrets() == secrets
    (release.directory / "finish").unlink()
    release.start_workers()
    assert all(release.list_lost_step_counts(rank) == [0] for rank in RANKS)
    release.check_training(resumption_count=2)

    # Without the lookup, as in a GitOps tool, the chart has new credentials. They must not replace those in use.
    manifests = subprocess.check_output(
        ["helm", "template", "chainps", ROOT / "deploy" / "chart", "--set=image=a", "-s", "templates/secrets.yaml"],
        text=True,
    )
    with pytest.raises(subprocess.CalledProcessError):
        release.kubernetes.run_kubectl("apply", "-f", "-", input=manifests)
    assert release.read_secrets() == secrets


def test_update_of_the_managers_is_refused_while_the_first_is_down(release):
    release.install()
    pids = release.kubernetes.list_container_pids("chainps-manager-0")
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    release.kubernetes.run_kubectl("wait", "pod/chainps-manager-0", "--for=condition=Ready=false", "--timeout=60s")
    pod_uids = release.list_pod_uids()
    command = ["helm", "upgrade", "chainps", ROOT / "deploy" / "chart", "--kubeconfig", release.kubernetes.kubeconfig]
    result = subprocess.run([*command, "--reuse-values", "--set=manager.memory=3Gi"], capture_output=True, text=True)
    assert result.returncode != 0 and "chainps-manager-0 is not ready" in result.stderr
    subprocess.run([*command, "--reuse-values", "--set=server.maxUnavailable=2"], check=True)  # It restarts no manager.
    assert release.list_pod_uids() == pod_uids
    kill_processes(pids)
    release.wait_until_pods_are_ready()
    release.apply_values({"manager.memory": "3Gi"})
    release.check_training()

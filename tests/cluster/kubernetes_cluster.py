"""A real Kubernetes on the isolated hosts of namespace_network.py. It requires root and cgroup v1.

The host "control" runs the control plane and CoreDNS, and each node runs containerd and kubelet. Without kube-proxy,
only headless services work. Images are built from this machine's files, because the hosts reach no registry.
"""

import contextlib
import json
import os
import re
import resource
import secrets
import shutil
import subprocess
from pathlib import Path

from harness import wait_until
from namespace_network import Network

CGROUP_CONTROLLERS = ["cpu", "cpuacct", "cpuset", "memory", "devices", "freezer", "blkio", "pids", "name=systemd"]
DNS_CACHE_DURATION_S = 30  # As in kubeadm's configuration of CoreDNS.
ROLLOUT_TIMEOUT_S = 400
VOLUMES_PER_NODE = 6
NODE_SCRIPT = Path(__file__).with_name("kubernetes_node.sh")
CONTAINERD_CONFIGURATION = """version = 2
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "localhost/pause:latest"
restrict_oom_score_adj = true
cni = {bin_dir = "/usr/lib/cni", conf_dir = "/var/lib/networks"}
"""


class KubernetesCluster:
    """`zones` maps each node's name to its zone. Call the methods, and kubectl or helm, inside the `with` block.

    The storage class "local", which is the default, has volumes on each node. Those of "network" can be mounted on any.
    """

    def __init__(self, directory, zones):
        self.directory = directory
        self.zones = zones
        self.kubeconfig = directory / "kubeconfig"
        self._cgroups = []

    def __enter__(self):
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(self._remove_cgroups)
            self.network = cleanup.enter_context(contextlib.closing(Network(self.directory / "hosts")))
            self.control = self.network.add_host("control")
            self.control.hosts_file.with_name("resolv.conf").write_text(f"nameserver {self.control.address}\n")
            cleanup.enter_context(self.control.enter_namespaces())
            self._start_control_plane()
            self._cleanup = cleanup.pop_all()
        return self

    def __exit__(self, *_):
        self._cleanup.close()

    def run_kubectl(self, *arguments, **options):
        command = ["kubectl", "--kubeconfig", self.kubeconfig, "--cache-dir", self.directory / "cache", *arguments]
        return self.control.run_command(*command, **options)

    def apply_objects(self, *objects):
        self.run_kubectl("apply", "-f", "-", input=json.dumps({"apiVersion": "v1", "kind": "List", "items": objects}))

    def list_objects(self, kind, *options):
        """Returns the objects by name."""
        items = json.loads(self.run_kubectl("get", kind, "--output=json", *options))["items"]
        return {item["metadata"]["name"]: item for item in items}

    def build_image(self, name, containerfile, context_directory, *options):
        """Builds localhost/`name`. A node imports the images that exist when it starts."""
        storage = self.directory / "images"
        buildah = ["buildah", "--storage-driver=vfs", f"--root={storage}/root", f"--runroot={storage}/run"]
        image = f"localhost/{name}"
        build_options = ["--pull-never", "--isolation=chroot", f"--tag={image}", f"--file={containerfile}", *options]
        self.control.run_command(*buildah, "build", "--quiet", *build_options, context_directory)
        archive = self.directory / f"{name.replace(':', '-')}.tar"
        self.control.run_command(*buildah, "push", "--quiet", image, f"docker-archive:{archive}:{image}")

    def build_image_of_files(self, name, paths, entrypoint=()):
        """Builds an image that has only `paths` of this machine."""
        context_directory = self.directory / "contexts" / name
        context_directory.mkdir(parents=True)
        subprocess.run(["cp", "--dereference", "--parents", *paths, context_directory], check=True)
        containerfile = context_directory.with_suffix(".containerfile")
        containerfile.write_text(f"FROM scratch\nCOPY . /\nENTRYPOINT {json.dumps(entrypoint)}\n")
        self.build_image(name, containerfile, context_directory)

    def start_nodes(self):
        self.build_image_of_files("pause", ["/bin/busybox"], ["/bin/busybox", "sleep", "inf"])
        for name in self.zones:
            self.network.add_host(name)
            self._start_node(name)
        self._create_volumes()
        wait_until(lambda: self.list_objects("nodes").keys() == self.zones.keys())
        self.run_kubectl("wait", "nodes", "--all", "--for=condition=Ready", "--timeout=120s")
        wait_until(lambda: "default" in self.list_objects("serviceaccounts"))

    def power_on_node(self, name):
        self.network.power_on_hosts(name)
        self._start_node(name)

    def list_container_pids(self, pod_name):
        """Returns the processes of a pod's container, by their pids on this machine."""
        (status,) = self.list_objects("pods")[pod_name]["status"]["containerStatuses"]
        container_id = status["containerID"].partition("://")[2]
        (path,) = self._cgroups[0].glob(f"**/{container_id}/cgroup.procs")
        return [int(pid) for pid in path.read_text().split()]

    def print_logs(self):
        print(self.run_kubectl("get", "pods", "--output=wide"), self.run_kubectl("get", "events")[-4000:])
        for path in sorted(self.directory.glob("hosts/*/log/pods/*/*/*.log")):
            print(f"--- {path.parts[-3]}\n{path.read_text(errors='replace')[-4000:]}")

    def _start_control_plane(self):
        address, token = self.control.address, secrets.token_hex()
        key, certificate = self.directory / "api.key", self.directory / "api.crt"
        subject = ["-subj", "/CN=control", "-addext", f"subjectAltName=IP:{address}"]
        request = ["req", "-x509", "-newkey", "rsa:2048", "-nodes", *subject, "-keyout", key, "-out", certificate]
        subprocess.run(["openssl", *request], check=True, capture_output=True)
        (self.directory / "tokens.csv").write_text(f"{token},admin,admin,system:masters\n")
        server = {"server": f"https://{address}:6443", "certificate-authority": str(certificate)}
        kubeconfig = {
            "apiVersion": "v1",
            "kind": "Config",
            "clusters": [{"name": "test", "cluster": server}],
            "users": [{"name": "admin", "user": {"token": token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "admin"}}],
            "current-context": "test",
        }
        self.kubeconfig.write_text(json.dumps(kubeconfig))
        self._write_node_configuration(certificate)
        (self.control.directory / "Corefile").write_text(
            f".:53 {{\nerrors\ncache {DNS_CACHE_DURATION_S}\n"
            f"kubernetes cluster.local {{\nkubeconfig {self.kubeconfig} test\nttl {DNS_CACHE_DURATION_S}\n}}\n}}\n"
        )

        def start_program(name, **options):
            arguments = (f"--{option.replace('_', '-')}={value}" for option, value in options.items())
            self.control.start_process(name, *arguments, log_name=name)

        start_program("etcd", data_dir="etcd")
        start_program(
            "kube-apiserver",
            etcd_servers="http://127.0.0.1:2379",
            advertise_address=address,
            tls_cert_file=certificate,
            tls_private_key_file=key,
            token_auth_file=self.directory / "tokens.csv",
            kubelet_client_certificate=certificate,
            kubelet_client_key=key,
            kubelet_preferred_address_types="InternalIP",
            authorization_mode="RBAC",
            service_account_key_file=key,
            service_account_signing_key_file=key,
            service_account_issuer=server["server"],
            service_cluster_ip_range="10.255.0.0/24",
            feature_gates="PodTopologyLabelsAdmission=true",
        )
        wait_until(self._is_api_server_ready)
        common = {"kubeconfig": self.kubeconfig, "leader_elect": "false"}
        start_program(
            "kube-controller-manager", service_account_private_key_file=key, root_ca_file=certificate, **common
        )
        start_program("kube-scheduler", **common)
        start_program("coredns")

    def _is_api_server_ready(self):
        with contextlib.suppress(subprocess.CalledProcessError):
            return self.run_kubectl("get", "--raw", "/readyz", stderr=subprocess.DEVNULL) == "ok"
        return False

    def _write_node_configuration(self, certificate):
        (self.directory / "containerd.toml").write_text(CONTAINERD_CONFIGURATION)
        kubelet_configuration = {
            "apiVersion": "kubelet.config.k8s.io/v1beta1",
            "kind": "KubeletConfiguration",
            "authentication": {"x509": {"clientCAFile": str(certificate)}, "webhook": {"enabled": False}},
            "authorization": {"mode": "AlwaysAllow"},
            "cgroupDriver": "cgroupfs",
            "failCgroupV1": False,
            "cgroupsPerQOS": False,  # That cgroup would request every CPU of the machine. Container limits still apply.
            "enforceNodeAllocatable": [],
            "oomScoreAdj": 0,  # Lowering the score needs CAP_SYS_RESOURCE.
            "maxOpenFiles": resource.getrlimit(resource.RLIMIT_NOFILE)[1],
            "protectKernelDefaults": True,
            "makeIPTablesUtilChains": False,
            "volumePluginDir": "/var/lib/volume-plugins",
            "clusterDNS": [self.control.address],
            "clusterDomain": "cluster.local",
            "imageGCHighThresholdPercent": 100,
            "evictionHard": {"nodefs.available": "1%"},
        }
        (self.directory / "kubelet.json").write_text(json.dumps(kubelet_configuration))

    def _start_node(self, name):
        host = self.network.hosts[name]
        subnet = f"10.0.{list(self.zones).index(name)}.0/24"
        bridge = {"type": "bridge", "isDefaultGateway": True, "ipam": {"type": "host-local", "subnet": subnet}}
        network_file = host.directory / "lib" / "networks" / "pods.conflist"
        network_file.parent.mkdir(parents=True, exist_ok=True)
        network_file.write_text(json.dumps({"cniVersion": "0.4.0", "name": "pods", "plugins": [bridge]}))
        self.network.router.run_command("ip", "route", "add", subnet, "via", host.address)
        if not self._cgroups:
            self._cgroups = [create_cgroup(path / f"chainps-{secrets.token_hex(4)}") for path in list_own_cgroups()]
        process_files = [create_cgroup(path / name) / "cgroup.procs" for path in self._cgroups]
        # The death of process 1 ends the pods, which the host does not list because they have their own UTS namespaces.
        unshare = ["unshare", "--mount", "--pid", "--ipc", "--cgroup", "--fork", "--kill-child", "--mount-proc"]
        labels = f"topology.kubernetes.io/zone={self.zones[name]}"
        node = [NODE_SCRIPT, self.directory, " ".join(CGROUP_CONTROLLERS), "--node-ip", host.address]
        join_cgroups = 'while [ "$1" != -- ]; do echo $$ >"$1"; shift; done; shift; exec "$@"'
        command = ["sh", "-ec", join_cgroups, "sh", *process_files, "--", *unshare, *node, "--node-labels", labels]
        host.start_process(*command, log_name="node")

    def _create_volumes(self):
        for storage_class in ("local", "network"):
            annotations = {"storageclass.kubernetes.io/is-default-class": json.dumps(storage_class == "local")}
            objects = [
                {
                    "apiVersion": "storage.k8s.io/v1",
                    "kind": "StorageClass",
                    "metadata": {"name": storage_class, "annotations": annotations},
                    "provisioner": "kubernetes.io/no-provisioner",
                    "volumeBindingMode": "WaitForFirstConsumer",
                }
            ]
            for node in self.zones:
                nodes = [node] if storage_class == "local" else list(self.zones)
                names = (f"{storage_class}-{node}-{index}" for index in range(VOLUMES_PER_NODE))
                objects += (self._make_volume(name, storage_class, nodes) for name in names)
            self.apply_objects(*objects)

    def _make_volume(self, name, storage_class, nodes):
        path = self.directory / "volumes" / name
        path.mkdir(parents=True)
        affinity = {"matchExpressions": [{"key": "kubernetes.io/hostname", "operator": "In", "values": nodes}]}
        specification = {
            "capacity": {"storage": "32Gi"},
            "accessModes": ["ReadWriteOnce", "ReadWriteMany"],
            "storageClassName": storage_class,
            "local": {"path": str(path)},
            "nodeAffinity": {"required": {"nodeSelectorTerms": [affinity]}},
        }
        return {"apiVersion": "v1", "kind": "PersistentVolume", "metadata": {"name": name}, "spec": specification}

    def _remove_cgroups(self):
        for path in self._cgroups:
            command = ["find", path, "-depth", "-type", "d", "-exec", "rmdir", "{}", "+"]
            wait_until(lambda command=command: subprocess.run(command, capture_output=True).returncode == 0)


def list_own_cgroups():
    """The nodes get children of these, so the limits of this process apply to them."""
    paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    return [Path(f"/sys/fs/cgroup/{name.removeprefix('name=')}{paths[name]}") for name in CGROUP_CONTROLLERS]


def create_cgroup(path):
    path.mkdir(exist_ok=True)
    if (path / "cpuset.cpus").exists():
        (path / "cpuset.cpus").write_text(",".join(map(str, os.sched_getaffinity(0))))
        shutil.copyfile(path.parent / "cpuset.mems", path / "cpuset.mems")
    return path


def list_glibc_files():
    """Returns the dynamic loader and the libraries of this machine's glibc."""
    libraries = re.findall(r"\s(/\S+)", subprocess.check_output(["ldd", "/bin/sh"], text=True))
    directory = next(Path(path).parent for path in libraries if "libc.so" in path)
    names = ["libdl.so.2", "libm.so.6", "libpthread.so.0", "libresolv.so.2", "librt.so.1", "libutil.so.1"]
    return [*libraries, *(directory / name for name in names)]

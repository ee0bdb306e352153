"""A cluster deployed as docs/operations.md describes: one host per node, host names, default ports and TLS."""

import contextlib
import json
import re
import shutil
import signal
import tomllib

from harness import Cluster, call_etcd, run_chainps, wait_until
from namespace_network import Network, signal_hosts


class NamespaceCluster(Cluster):
    """A context manager. Inside it, the calling thread is on the host "client", where `file` is the cluster file.

    A node has the name of its host: `managers` are manager-0 to manager-2, `servers` are server-0, server-1, ... and
    `spares` are spare-0, spare-1, ... `processes` has each node's latest process. `network` injects network faults.
    """

    def __init__(self, directory):
        super().__init__(directory / "client")
        self.directory = directory
        self.source_file = directory / "init" / "cluster.toml"
        self.managers = [f"manager-{index}" for index in range(3)]
        self.servers = []
        self.spares = []
        self.node_commands = {}
        self.processes = {}

    def __enter__(self):
        with contextlib.ExitStack() as cleanup:
            self.network = cleanup.enter_context(contextlib.closing(Network(self.directory)))
            self.hosts = self.network.hosts
            cleanup.enter_context(self.network.add_host("client").enter_namespaces())
            self._cleanup = cleanup.pop_all()
        return self

    def __exit__(self, *exception):
        self._cleanup.close()

    def start(self, *init_arguments, **options):
        """Takes the arguments of `configure_nodes`. Returns once the cluster is healthy and every etcd member votes."""
        self.configure_nodes(*init_arguments, **options)
        self.start_nodes(*self.node_commands)
        self.wait_until_ready()

    def stop(self):
        self.kill_nodes(*self.processes)

    def configure_nodes(self, *init_arguments, servers=3, spares=0, ranges=12, manager_suffix="", **server_options):
        """Runs `chainps init` and creates the hosts. A test may then change `node_commands` before `start_nodes`."""
        self.workload_keys = {"servers": servers, "spare_servers": spares, "ranges": ranges}
        managers = ",".join(name + manager_suffix for name in self.managers)
        layout = ["--managers", managers, "--servers", servers, "--ranges", ranges]
        run_chainps("init", "--output", self.source_file.parent, *layout, *init_arguments)
        self._copy_configuration(self.hosts["client"])
        for name in self.managers:
            self._add_node(name, "manager")
        for _ in range(servers):
            self.add_server(**server_options)
        for _ in range(spares):
            self.add_server(is_spare=True, **server_options)

    def add_server(self, *arguments, is_spare=False, thread_count=2, memory_limit="1GB"):
        """Creates the host of another server, which is not started, and returns its name."""
        names, prefix = (self.spares, "spare") if is_spare else (self.servers, "server")
        name = f"{prefix}-{len(names)}"
        names.append(name)
        options = [f"--name={name}", f"--threads={thread_count}", f"--memory-limit={memory_limit}"]
        self._add_node(name, "server", *options, *(["--spare"] if is_spare else []), *arguments)
        return name

    def start_nodes(self, *names, **popen_options):
        for name in names:
            command = self.node_commands[name]
            self.processes[name] = self.hosts[name].start_process(*command, log_name=name, **popen_options)

    def kill_nodes(self, *names):
        """Sends SIGKILL to every process on the nodes' hosts, which close their connections and refuse new ones."""
        if len(names) > 1:
            self.pause_nodes(*names)  # The crashes are then simultaneous, even if this process loses the CPU.
        self.signal_nodes(signal.SIGKILL, *names)
        for name in names:
            self.hosts[name].kill_processes()

    def restart_nodes(self, *names):
        self.kill_nodes(*names)
        self.start_nodes(*names)

    def pause_nodes(self, *names):
        self.signal_nodes(signal.SIGSTOP, *names)

    def resume_nodes(self, *names):
        self.signal_nodes(signal.SIGCONT, *names)

    def signal_nodes(self, signal_number, *names):
        """Signals every process on the nodes' hosts, including a manager's etcd member."""
        signal_hosts([self.hosts[name] for name in names], signal_number)

    def wait_until_ready(self):
        self.wait_for_status(lambda status: status["healthy"])
        for index in range(len(self.managers)):  # A learner does not answer a linearizable read.
            wait_until(lambda index=index: call_etcd(self.source_file, index, "/v3/kv/range", {"key": "AA=="}))
        # A manager takes its first map only from etcd, so one that is cut off before its next read would have none.
        for address in tomllib.loads(self.file.read_text())["managers"]:
            command = ["status", "--json", "--cluster", self.write_file_for_manager(address)]
            wait_until(lambda command=command: json.loads(run_chainps(*command).stdout)["map_version"])

    def write_file_for_manager(self, address):
        """Returns the path of a cluster file that lists only the manager at `address`."""
        path = self.file.with_name("one-manager.toml")
        path.write_text(re.sub(r"(?m)^managers = \[.*$", f'managers = ["{address}"]', self.file.read_text()))
        return path

    def get_status(self, host="client"):
        with self.hosts[host].enter_namespaces():
            return super().get_status()

    def get_chain(self, range_index=0):
        """Returns the names of a range's members, from head to tail."""
        status = self.wait_for_map()
        names = {server["id"]: server["name"] for server in status["servers"]}
        return [names[server_id] for server_id in status["ranges"][range_index]["members"]]

    def get_data_directory(self, name):
        subdirectory = f"etcd/etcd-{self.managers.index(name)}" if name in self.managers else f"servers/{name}"
        return self.hosts[name].directory / subdirectory

    def read_log(self, name):
        return self.processes[name].log_file.read_text(errors="replace")

    def _add_node(self, name, *arguments):
        host = self.network.add_host(name)
        self._copy_configuration(host)
        self.node_commands[name] = ["chainps", *arguments, "--cluster", host.directory / "cluster.toml"]

    def _copy_configuration(self, host):
        ignore = None if host.name in self.managers else shutil.ignore_patterns("etcd")
        shutil.copytree(self.source_file.parent, host.directory, ignore=ignore, dirs_exist_ok=True)

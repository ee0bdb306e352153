"""Hosts made of network, UTS and mount namespaces, around a router that injects network faults.

The namespaces are anonymous and have no link to the machine's network. Requires root, `ip`, `tc` and `nft`.
"""

import contextlib
import ctypes
import fcntl
import functools
import os
import shutil
import signal
import struct
import subprocess
import sys
from pathlib import Path

from harness import kill_processes
from name_server import NameServer

NAME_SERVER_ADDRESS = "198.18.0.1"
UNSHARE_COMMAND = ["unshare", "--net", "--uts", "--mount", "--propagation=private"]
CLONE_FS = 0x200
TUNSETIFF = 0x400454CA
TUNSETOFFLOAD = 0x400454D0
TUN_FLAGS = 0x5101  # IFF_TUN | IFF_MULTI_QUEUE | IFF_NO_PI | IFF_VNET_HDR
TUN_OFFLOADS = 0x3  # TUN_F_CSUM | TUN_F_TSO4
DELAY_PROCESS_COUNT = 4
LIBC = ctypes.CDLL(None, use_errno=True)

# Keeps the namespaces alive. Its standard input ends if the test process is killed; it then kills their processes.
HOLDER_SCRIPT = """
echo
read -r _
cd /proc
for pid in [0-9]*; do
  if [ $pid != $$ ] && [ $pid != $PPID ] && [ $pid/ns/uts -ef $$/ns/uts ]; then kill -KILL $pid; fi
done
"""

NFT_VERDICTS = {
    "drop": "drop",
    "reset": "meta l4proto tcp reject with tcp reset",
    "port-unreachable": "reject with icmp type port-unreachable",
    "admin-prohibited": "reject with icmp type admin-prohibited",
}


@functools.cache
def find_missing_requirement():
    """Returns why this process cannot create a `Network`, or None."""
    for program in ("unshare", "ip", "tc", "nft"):
        if not shutil.which(program):
            return f"'{program}' is not on PATH"
    result = subprocess.run([*UNSHARE_COMMAND, "ip", "link", "add", "type", "veth"], capture_output=True, text=True)
    return f"network namespaces are not permitted: {result.stderr.strip()}" if result.returncode else None


def check_libc_result(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


@contextlib.contextmanager
def open_namespaces(process):
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(Path(f"/proc/{process}/ns/{kind}").open("rb")) for kind in ("net", "uts", "mnt")]


def set_thread_namespaces(namespace_files):
    working_directory = Path.cwd()
    check_libc_result(LIBC.unshare(CLONE_FS))  # Threads that share a root directory must share a mount namespace.
    for file in namespace_files:
        check_libc_result(LIBC.setns(file.fileno(), 0))
    os.chdir(working_directory)


class Host:
    """One machine. Hosts share the pids and the file system, except `hosts_file` and the resolver configuration."""

    def __init__(self, name, index, directory):
        self.name = name
        self.address = f"198.18.{index}.2"
        self.gateway_address = f"198.18.{index}.1"
        self.router_device = f"veth{index}"
        self.directory = directory
        self.hosts_file = directory / "etc" / "hosts"
        self.hosts_file.parent.mkdir(parents=True)
        self.hosts_file.write_text("127.0.0.1 localhost\n")
        self.hosts_file.with_name("resolv.conf").write_text(f"nameserver {NAME_SERVER_ADDRESS}\n")
        self.hosts_file.with_name("nsswitch.conf").write_text("hosts: files dns\n")
        self._holder = None
        self._processes = []

    def create_namespaces(self):
        command = [*UNSHARE_COMMAND, "sh", "-c", HOLDER_SCRIPT]
        holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
        if not holder.stdout.readline():
            raise subprocess.CalledProcessError(holder.wait(), command)
        self._holder = holder
        script = 'echo "$1" >/proc/sys/kernel/hostname; for file in *; do mount -n --bind $file /etc/$file; done'
        self.run_command("sh", "-ec", script, "sh", self.name, cwd=self.hosts_file.parent)

    def destroy_namespaces(self):
        if self._holder:
            self.kill_processes()
            self._holder.communicate(b"\n")
            self._holder = None

    @contextlib.contextmanager
    def enter_namespaces(self):
        """Moves the calling thread to this host. The threads, clients and processes that it creates stay there."""
        with open_namespaces("thread-self") as previous_files, open_namespaces(self._holder.pid) as files:
            try:
                set_thread_namespaces(files)
                yield
            finally:
                set_thread_namespaces(previous_files)

    def run_command(self, *command, **options):
        """Runs a command that must succeed, and returns its standard output."""
        with self.enter_namespaces():
            return subprocess.check_output(list(map(str, command)), text=True, **options)

    def start_process(self, *command, log_name, **options):
        """Starts a process in `directory`. Its output is appended to its `log_file`. `options` are those of Popen."""
        log_file = self.directory / f"{log_name}.log"
        environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
        with log_file.open("a") as output, self.enter_namespaces():
            defaults = {"stdout": output, "stderr": output, "cwd": self.directory, "env": environment}
            process = subprocess.Popen(list(map(str, command)), **(defaults | options))
        process.log_file = log_file
        self._processes.append(process)
        return process

    def list_pids(self):
        namespace = Path(f"/proc/{self._holder.pid}/ns/uts").readlink()
        pids = set()
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (process / "ns" / "uts").readlink() == namespace:
                    pids.add(int(process.name))
        return sorted(pids - {os.getpid(), self._holder.pid})

    def signal_processes(self, signal_number):
        signal_hosts([self], signal_number)

    def kill_processes(self):
        while pids := self.list_pids():
            kill_processes(pids)
        while self._processes:
            self._processes.pop().wait()


def signal_hosts(hosts, signal_number):
    """Lists all processes first, which is slow, so that no host has the time to react to the fate of another."""
    for pid in [pid for host in hosts for pid in host.list_pids()]:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


class Network:
    """Up to 255 `hosts`, by name. A parameter that takes several hosts accepts one name or a list of names."""

    def __init__(self, directory):
        self.directory = directory
        self.hosts = {}
        self.router = Host("router", 0, directory / "router")
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(self.router.destroy_namespaces)
            self.router.create_namespaces()
            self._configure_router()
            with self.router.enter_namespaces():
                self.name_server = NameServer(NAME_SERVER_ADDRESS)
            cleanup.callback(self.name_server.close)
            self._cleanup = cleanup.pop_all()

    def close(self):
        self._cleanup.close()

    def add_host(self, name):
        host = self.hosts[name] = Host(name, len(self.hosts) + 1, self.directory / name)
        self._cleanup.callback(host.destroy_namespaces)
        self.name_server.records[name] = [host.address]
        self.power_on_hosts(name)
        return host

    def power_on_hosts(self, *names):
        """Connects hosts that run no process and have no TCP state."""
        for host in self._get_hosts(names):
            host.create_namespaces()
            with host.enter_namespaces(), open_namespaces("thread-self") as (network_namespace, *_):
                namespace_path = f"/proc/{os.getpid()}/fd/{network_namespace.fileno()}"
                self._run_ip_commands(
                    self.router,
                    f"link add {host.router_device} up type veth peer name eth0 netns {namespace_path}",
                    f"address add {host.gateway_address}/24 dev {host.router_device}",
                )
            self._run_ip_commands(
                host,
                "link set lo up",
                "link set eth0 up",
                f"address add {host.address}/24 dev eth0",
                f"route add default via {host.gateway_address}",
            )

    def power_off_hosts(self, *names):
        """Kills the hosts' processes without a FIN. Packets to them are dropped. Unsynced writes are not lost."""
        hosts = self._get_hosts(names)
        signal_hosts(hosts, signal.SIGSTOP)
        self._run_ip_commands(self.router, *(f"link delete {host.router_device}" for host in hosts))
        for host in hosts:
            host.destroy_namespaces()

    def cut_links(self, sources, destinations, verdict="drop", is_one_way=False):
        """Blocks the packets between two sets of hosts with a verdict of NFT_VERDICTS. DNS is not affected."""
        sides = [", ".join(host.address for host in self._get_hosts(side)) for side in (sources, destinations)]
        rules = (
            f"add rule ip faults forward ip saddr {{ {source} }} ip daddr {{ {destination} }} {NFT_VERDICTS[verdict]}"
            for source, destination in ([sides] if is_one_way else [sides, sides[::-1]])
        )
        self.router.run_command("nft", "; ".join(rules))

    def partition_hosts(self, *names, **options):
        """Cuts the links between the named hosts and all others."""
        self.cut_links(names, [name for name in self.hosts if name not in names], **options)

    def lose_packets(self, name, percent):
        """Drops a random `percent` of the packets that a host sends, until `heal_links`."""
        condition = f"ip saddr {self.hosts[name].address} numgen random mod 10000 < {round(100 * percent)}"
        self.router.run_command("nft", f"add rule ip faults forward {condition} drop")

    def heal_links(self):
        self.router.run_command("nft", "flush chain ip faults forward")

    def limit_rate(self, name, mbit_per_s):
        """Limits a host's bandwidth in each direction. None removes the limit."""
        host = self.hosts[name]
        for owner, device in ((host, "eth0"), (self.router, host.router_device)):
            if mbit_per_s is None:
                owner.run_command("tc", "qdisc", "delete", "dev", device, "root")
            else:
                token_bucket = ["tbf", "rate", f"{mbit_per_s}mbit", "burst", "256kb", "latency", "20ms"]
                owner.run_command("tc", "qdisc", "replace", "dev", device, "root", *token_bucket)

    def delay_packets(self, name, delay_ms):
        """Delays the packets that a host sends, for good."""
        host = self.hosts[name]
        device = host.router_device.replace("veth", "delay")
        for _ in range(DELAY_PROCESS_COUNT):
            with self.router.enter_namespaces(), Path("/dev/net/tun").open("r+b", buffering=0) as queue:
                fcntl.ioctl(queue, TUNSETIFF, struct.pack("16sH22x", device.encode(), TUN_FLAGS))
                fcntl.ioctl(queue, TUNSETOFFLOAD, TUN_OFFLOADS)
                command = [sys.executable, Path(__file__).with_name("delay_line.py"), queue.fileno(), delay_ms]
                process = self.router.start_process(
                    *command, log_name=device, pass_fds=[queue.fileno()], stdout=subprocess.PIPE
                )
            with process.stdout:
                process.stdout.readline()
        table = 1000 + list(self.hosts).index(name)
        self._run_ip_commands(
            self.router,
            f"link set {device} up txqueuelen 10000",
            f"route add default dev {device} table {table}",
            f"rule add iif {host.router_device} lookup {table}",
        )

    def _get_hosts(self, names):
        return [self.hosts[name] for name in ([names] if isinstance(names, str) else names)]

    def _configure_router(self):
        script = "echo 1 >ip_forward; echo 0 | tee icmp_ratemask conf/all/rp_filter conf/default/rp_filter"
        self.router.run_command("sh", "-ec", script, cwd="/proc/sys/net/ipv4")
        self._run_ip_commands(
            self.router, "link set lo up", f"address add {NAME_SERVER_ADDRESS}/32 dev lo", "route add blackhole default"
        )
        self.router.run_command(
            "nft", "add table ip faults; add chain ip faults forward { type filter hook forward priority 0; }"
        )

    @staticmethod
    def _run_ip_commands(host, *commands):
        host.run_command("ip", "-batch", "-", input="\n".join(commands))

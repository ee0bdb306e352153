"""Records a history on the namespace fixture under random faults, for check_history.py. See README.md."""

import argparse
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from checkpoint_recorder import record_checkpoint, record_event
from harness import TIMEOUT_S, call_etcd
from namespace_cluster import NamespaceCluster

WORKER_COUNT = 16  # Enough for range groups, and for rows of 1 KiB, which the members of a chain cache when relaying.


class FaultRun:
    """Each fault starts on a healthy cluster, and has restarted its nodes and healed its links when it returns."""

    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.network = cluster.network
        self.random = random.Random(seed)
        self.history_directory = cluster.directory / "history"
        self.history_directory.mkdir()
        self.servers = cluster.servers + cluster.spares
        self.worker_host = self.network.add_host("workers")
        self.command = ["history_recorder", "--cluster", cluster.file, "--directory", self.history_directory]
        self.workers = [self.start_worker(index) for index in range(WORKER_COUNT)]

    def start_worker(self, index):
        arguments = [f"--worker-index={index}", f"--worker-count={WORKER_COUNT}", "--aligned", "--step-interval=0.05"]
        return self.worker_host.start_process(*self.command, "work", *arguments, "--duration=1e6", log_name="workers")

    def finish_history(self):
        for worker in self.workers:
            worker.terminate()
        exit_codes = {worker.wait(TIMEOUT_S) for worker in self.workers}
        self.worker_host.run_command(*self.command, "audit")
        assert exit_codes == {0}, f"the workers exited with {exit_codes}"
        self.cluster.run_command("verify")

    def sleep_between(self, min_s, max_s):
        time.sleep(self.random.uniform(min_s, max_s))

    def draw_members(self, min_count=1, max_count=2):
        chain = self.cluster.get_chain(self.random.randrange(self.cluster.workload_keys["ranges"]))
        members = self.random.sample(chain, self.random.randint(min_count, max_count))
        print(f"  {members} of {chain}", flush=True)
        return members

    def draw_cut(self):
        return {"verdict": self.random.choice(["drop", "reset"]), "is_one_way": self.random.random() < 0.3}

    @contextmanager
    def crash_nodes(self, *names):
        """Kills the nodes or cuts their power, and restarts them after the body."""
        is_power_loss = self.random.random() < 0.5
        (self.network.power_off_hosts if is_power_loss else self.cluster.kill_nodes)(*names)
        yield
        if is_power_loss:
            self.network.power_on_hosts(*names)
        self.cluster.start_nodes(*names)

    @contextmanager
    def record_outage(self):
        """Exempts the body, and the cluster's recovery from it, from the bound on a call's duration."""
        start_time_s = time.monotonic()
        yield
        self.wait_until_ready()
        record_event(self.history_directory, "outage", start_time_s=start_time_s)

    def wait_until_ready(self):
        time.sleep(1)  # The status may not show the last fault yet.
        self.cluster.wait_until_ready()

    def heal_links_later(self):
        self.sleep_between(0.3, 4)
        self.network.heal_links()


def crash_members(run):
    with run.crash_nodes(*run.draw_members()):
        run.sleep_between(0, 3)


def pause_members(run):
    members = run.draw_members()
    for _ in range(4):
        run.cluster.pause_nodes(*members)
        run.sleep_between(0.05, run.random.choice([0.3, 0.3, 2.5]))
        run.cluster.resume_nodes(*members)
        run.sleep_between(0, 0.5)


def isolate_members(run):
    run.network.partition_hosts(*run.draw_members(), **run.draw_cut())
    run.heal_links_later()


def cut_chain_link(run):
    run.network.cut_links(*run.draw_members(2, 2), **run.draw_cut())
    run.heal_links_later()


def cut_workers_from_member(run):
    run.network.cut_links("workers", run.draw_members(1, 1), **run.draw_cut())
    run.heal_links_later()


def slow_down_member(run):
    (member,) = run.draw_members(1, 1)
    run.network.lose_packets(member, run.random.choice([1, 3]))
    run.sleep_between(4, 6)
    run.network.heal_links()


def restart_workers_during_pause(run):
    members = run.draw_members(1, 1)
    indexes = run.random.sample(range(WORKER_COUNT), WORKER_COUNT // 4)
    run.cluster.pause_nodes(*members)
    run.sleep_between(0.05, 0.15)
    for index in indexes:
        run.workers[index].kill()
    run.random.choice([run.cluster.resume_nodes, run.cluster.restart_nodes])(*members)
    for index in indexes:
        run.workers[index].wait()
        run.workers[index] = run.start_worker(index)


def crash_members_during_checkpoint(run):
    members = run.draw_members()
    with ThreadPoolExecutor() as executor:
        checkpoint = executor.submit(record_checkpoint, run.cluster, run.history_directory, WORKER_COUNT)
        run.sleep_between(0, 0.3)
        with run.crash_nodes(*members):
            run.sleep_between(0, 1)
        checkpoint.result()


def crash_etcd_leader_and_members(run):
    def is_leader(manager):
        index = run.cluster.managers.index(manager)
        status = call_etcd(run.cluster.source_file, index, "/v3/maintenance/status", {})
        return status.get("leader") == status["header"]["member_id"]

    with run.crash_nodes(max(run.cluster.managers, key=is_leader), *run.draw_members()):
        run.sleep_between(2, 3)


def restart_all_managers(run):
    with run.crash_nodes(*run.cluster.managers):
        run.sleep_between(0, 2)


def crash_all_managers_and_member(run):
    members = run.draw_members(1, 1)
    with run.record_outage(), run.crash_nodes(*run.cluster.managers):
        run.cluster.kill_nodes(*members)
    run.cluster.start_nodes(*members)


def crash_two_members_after_eviction(run):
    paused_member, *others = run.draw_members(3, 3)
    run.cluster.pause_nodes(paused_member)
    run.sleep_between(0.2, 1)
    with run.record_outage(), run.crash_nodes(*others):
        run.sleep_between(0, 2)
        run.cluster.resume_nodes(paused_member)


def stop_all_servers(run):
    with run.record_outage():
        run.cluster.signal_nodes(signal.SIGTERM, *run.servers)
        assert {run.cluster.processes[name].wait(TIMEOUT_S) for name in run.servers} == {0}
        run.cluster.start_nodes(*run.servers)


def crash_all_nodes(run):
    with run.record_outage(), run.crash_nodes(*run.servers, *run.cluster.managers):
        run.sleep_between(0, 1)


MEMORY_FAULTS = [
    crash_members,
    pause_members,
    isolate_members,
    cut_chain_link,
    cut_workers_from_member,
    slow_down_member,
    restart_workers_during_pause,
    crash_members_during_checkpoint,
    crash_etcd_leader_and_members,
    restart_all_managers,
    crash_all_managers_and_member,
    crash_two_members_after_eviction,
    stop_all_servers,
]
FAULTS = {"memory": MEMORY_FAULTS, "disk": [*MEMORY_FAULTS, crash_all_nodes]}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for the history and the nodes' logs")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=90, help="in seconds")
    parser.add_argument("--durability", choices=FAULTS, default="memory")
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True)
    with NamespaceCluster(options.output_directory.resolve()) as cluster:
        cluster.start("--durability", options.durability, servers=4, spares=2, ranges=16)
        run = FaultRun(cluster, options.seed)
        run.wait_until_ready()
        end_time_s = time.monotonic() + options.duration
        faults = FAULTS[options.durability]
        remaining_faults = []  # Each fault occurs once before any is repeated.
        while time.monotonic() < end_time_s:
            remaining_faults = remaining_faults or run.random.sample(faults, len(faults))
            inject_fault = remaining_faults.pop()
            print(f"{time.strftime('%T')} time_s={time.monotonic():.2f} {inject_fault.__name__}", flush=True)
            inject_fault(run)
            run.wait_until_ready()
        run.finish_history()


if __name__ == "__main__":
    main()

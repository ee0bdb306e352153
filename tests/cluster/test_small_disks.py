"""Replicas on file systems of the documented size."""

import contextlib
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import wait_until
from test_disk_limit import check_no_write_failed

import chainps

WORKER_COUNT = 12
TENSOR_MIB = 16
DISK_MIB = 5 * TENSOR_MIB + 32


def start_on_small_disks(cluster, durability, range_count=1):
    cluster.configure_nodes("--durability", durability, ranges=range_count)
    for name in cluster.servers:  # The mounts end with the hosts.
        directory = cluster.get_data_directory(name)
        directory.mkdir(parents=True)
        cluster.hosts[name].run_command(
            "mount", "-t", "tmpfs", "-o", f"size={range_count * DISK_MIB}M", "none", directory
        )
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()


def test_worker_with_more_pushes_does_not_starve(namespace_cluster):
    cluster = namespace_cluster
    start_on_small_disks(cluster, "disk")
    gradients = np.ones(TENSOR_MIB * 2**17, np.float32)
    stop_event = threading.Event()

    def push_until_stopped(index):
        with chainps.connect(cluster.file, f"w{index}") as client:
            tensor = client.create_tensor("tower", gradients.shape)
            while not stop_event.is_set():
                client.push({tensor: (None, gradients)})

    with chainps.connect(cluster.file, "first") as client, ThreadPoolExecutor(5) as executor:
        table = client.create_table("item", 1)
        for _ in range(500):
            table.push(np.arange(1), np.ones((1, 1), np.float32))
        tensor = client.create_tensor("tower", gradients.shape)
        results = executor.map(push_until_stopped, range(5))
        try:
            for _ in range(10):
                client.push_async({tensor: (None, gradients)}).result(10)
        finally:
            stop_event.set()
        list(results)


@pytest.mark.parametrize("durability", ["disk", "memory"])
def test_simultaneous_large_pushes_do_not_stop_the_cluster(namespace_cluster, durability):
    cluster = namespace_cluster
    start_on_small_disks(cluster, durability)
    if durability == "memory":
        cluster.kill_nodes(cluster.servers[0])
    gradients = np.ones(TENSOR_MIB * 2**18, np.float32)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(chainps.connect(cluster.file, f"w{index}")) for index in range(WORKER_COUNT)]
        tensors = [
            client.create_tensor("tower", gradients.shape, chainps.SGD(lr=1), chainps.Zeros()) for client in clients
        ]
        for client, tensor in zip(clients, tensors, strict=True):
            client.push_async({tensor: (None, gradients)})
        for client in clients:
            client.flush()
        assert (tensors[0].pull() == -WORKER_COUNT).all()
    check_no_write_failed(cluster)
    if durability == "disk":
        cluster.wait_for_status(lambda status: status["healthy"])


@contextlib.contextmanager
def run_large_pushes(cluster, size_mib, pending_push_count):
    """Yields once each worker has completed a push. Then checks that all pushes complete and are applied once."""
    gradients = np.ones(size_mib * 2**18, np.float32)
    push_counts = [0] * WORKER_COUNT
    stop_event = threading.Event()

    def create_tensor(client):
        return client.create_tensor("tower", gradients.shape, chainps.SGD(lr=1), chainps.Zeros())

    def push_until_stopped(index):
        with chainps.connect(cluster.file, f"w{index}") as client:
            tensor = create_tensor(client)
            while not stop_event.is_set():
                for result in [client.push_async({tensor: (None, gradients)}) for _ in range(pending_push_count)]:
                    result.result(30 * size_mib // TENSOR_MIB)
                    push_counts[index] += 1

    with ThreadPoolExecutor(WORKER_COUNT) as executor:
        results = executor.map(push_until_stopped, range(WORKER_COUNT))
        try:
            wait_until(lambda: min(push_counts))
            yield
        finally:
            stop_event.set()
        list(results)
    with chainps.connect(cluster.file) as client:
        assert (create_tensor(client).pull() == -sum(push_counts)).all()


@pytest.mark.parametrize("member_index", [0, 2])
def test_crash_during_large_pushes_does_not_fill_the_disks(namespace_cluster, member_index):
    cluster = namespace_cluster
    start_on_small_disks(cluster, "memory")
    member = cluster.get_chain()[member_index]
    with run_large_pushes(cluster, TENSOR_MIB, pending_push_count=2):
        cluster.kill_nodes(member)
    check_no_write_failed(cluster)


@pytest.mark.large  # It takes half of its bound on an idle machine, and exceeds it beside other tests.
def test_large_pushes_complete_within_ten_seconds_of_a_crash(namespace_cluster):
    cluster = namespace_cluster
    start_on_small_disks(cluster, "memory")
    gradients = np.ones(TENSOR_MIB * 2**18, np.float32)
    barrier = threading.Barrier(WORKER_COUNT + 1, timeout=30)

    def run_pushes(index):
        with chainps.connect(cluster.file, f"w{index}", timeout=10) as client:
            tensor = client.create_tensor("tower", gradients.shape)
            client.push_async({tensor: (None, gradients)})
            barrier.wait()
            result = client.push_async({tensor: (None, gradients)})
            barrier.wait()
            result.result(10)

    tail = cluster.get_chain()[-1]
    with ThreadPoolExecutor(WORKER_COUNT) as executor:
        results = executor.map(run_pushes, range(WORKER_COUNT))
        barrier.wait()
        barrier.wait()
        cluster.kill_nodes(tail)
        list(results)


def test_rows_that_leave_no_space_for_a_second_snapshot_are_refused(namespace_cluster):
    cluster = namespace_cluster
    start_on_small_disks(cluster, "disk")
    gradients = np.ones(TENSOR_MIB * 2**18, np.float32)
    with chainps.connect(cluster.file, timeout=10) as client:
        first, second = (client.create_tensor(name, gradients.shape) for name in ["first", "second"])
        for _ in range(8):
            client.push({first: (None, gradients)})
            with pytest.raises(chainps.ResourceExhaustedError, match="--disk-limit"):
                client.push({second: (None, gradients)})
    check_no_write_failed(cluster)


def has_only_snapshot(cluster, name, byte_count):
    """Whether a snapshot of `byte_count` has replaced the log that led to it."""
    with cluster.hosts[name].enter_namespaces(), contextlib.suppress(FileNotFoundError):
        paths = [path for path in cluster.get_data_directory(name).iterdir() if path.stat().st_size > 2**20]
        return [path.suffix for path in paths] == [".snapshot"] and paths[0].stat().st_size >= byte_count


def test_pushes_wait_while_another_program_has_the_space_of_a_snapshot(namespace_cluster):
    cluster = namespace_cluster
    start_on_small_disks(cluster, "disk")
    gradients = np.ones(TENSOR_MIB * 2**18, np.float32)
    with chainps.connect(cluster.file) as client:
        tensor = client.create_tensor("tower", gradients.shape, chainps.SGD(lr=1), chainps.Zeros())
        client.push({tensor: (None, gradients)})
        table = client.create_table("item", 1)
        table.push([1], [[1]])
        for name in cluster.servers:
            wait_until(lambda name=name: has_only_snapshot(cluster, name, gradients.nbytes))
        fillers = {cluster.hosts[name]: cluster.get_data_directory(name) / "filler" for name in cluster.servers}
        for host, path in fillers.items():
            with host.enter_namespaces():
                path.write_bytes(bytes(shutil.disk_usage(path.parent).free - gradients.nbytes * 3 // 4))

        def push_and_check_status():  # A sync measures the free space, and the push after that waits.
            table.push_async([1], [[1]])
            return "apart from what the next snapshots need" in str(cluster.get_status())

        wait_until(push_and_check_status)
        result = client.push_async({tensor: (None, gradients)})
        with pytest.raises(chainps.PushTimeoutError):
            result.result(timeout=2)
        for host, path in fillers.items():
            host.run_command("rm", path)
        result.result()
        assert (tensor.pull() == -2).all()


def test_pauses_during_large_pushes_to_two_ranges_do_not_fill_the_disks(namespace_cluster):
    cluster = namespace_cluster
    start_on_small_disks(cluster, "disk", range_count=2)
    with run_large_pushes(cluster, 2 * TENSOR_MIB, pending_push_count=1):
        for name in cluster.servers:
            cluster.pause_nodes(name)
            time.sleep(1)
            cluster.resume_nodes(name)
            time.sleep(2)
    check_no_write_failed(cluster)


def test_files_shrink_after_a_table_is_dropped(cluster):
    cluster.start("--durability", "disk", ranges=1)
    directory = cluster.data_directory / "servers" / "server-0"

    def count_used_bytes():
        with contextlib.suppress(FileNotFoundError):
            return sum(path.stat().st_size for path in directory.iterdir())

    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 256)
        for ids in np.arange(60_000).reshape(-1, 2000):
            table.assign(ids, np.ones((len(ids), 256), np.float32))
        client.drop_table("item")
    wait_until(count_used_bytes, lambda byte_count: byte_count is not None and byte_count < 17 << 20)

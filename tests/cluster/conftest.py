import contextlib
import shutil
import signal
import socket
import subprocess

import pytest
from harness import Cluster
from namespace_cluster import NamespaceCluster
from namespace_network import find_missing_requirement
from object_store import ACCESS_KEY, SECRET_KEY, FaultProxy, ObjectStore


@pytest.fixture(autouse=True, scope="session")
def restore_signals_in_children():
    """Children would inherit that nohup ignores SIGHUP, and a background job SIGINT. They do not inherit a handler."""
    if signal.getsignal(signal.SIGINT) == signal.SIG_IGN:
        signal.signal(signal.SIGINT, signal.default_int_handler)
    if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN:
        signal.signal(signal.SIGHUP, lambda *_: None)


@pytest.fixture
def cluster(tmp_path):
    """A cluster for the test to start. Afterwards it is stopped, and a failed test shows its logs."""
    cluster = Cluster(tmp_path / "data directory")
    yield cluster
    if (cluster.data_directory / "processes.json").exists():
        cluster.stop("--discard")
    for log_file in sorted(cluster.data_directory.glob("logs/*.log")):
        if not log_file.name.startswith("etcd"):
            print(f"--- {log_file.name}\n{log_file.read_text(errors='replace')[-4000:]}")


@pytest.fixture
def namespace_cluster(tmp_path):
    """A cluster with one host per node, for the test to start. The test itself runs on the host "client"."""
    if reason := find_missing_requirement():
        pytest.skip(reason)
    with NamespaceCluster(tmp_path / "hosts") as cluster:
        yield cluster
    for log_file in sorted(cluster.directory.glob("*/*.log")):
        print(f"--- {log_file.name}\n{log_file.read_text(errors='replace')[-4000:]}")


@pytest.fixture
def start_process(tmp_path):
    """Starts processes that are killed after the test. Each has its output in `log_file`."""
    processes = []

    def start_logged_process(*command, **options):
        log_file = tmp_path / f"process-{len(processes)}.log"
        with log_file.open("w") as output:
            process = subprocess.Popen(list(map(str, command)), stdout=output, stderr=output, **options)
        process.log_file = log_file
        processes.append(process)
        return process

    yield start_logged_process
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()
        print(f"--- {process.args}\n{process.log_file.read_text(errors='replace')[-4000:]}")


@pytest.fixture
def training_metrics(monkeypatch):
    """Servers that start later show table names, worker ids and reported values on their metrics ports."""
    monkeypatch.setenv("CHAINPS_SERVER_TRAINING_METRICS", "true")


@pytest.fixture
def reserve_ports():
    """Reserves consecutive loopback ports with sockets that are bound but do not listen, and returns the first."""
    with contextlib.ExitStack() as stack:

        def reserve_port(port):
            reservation = stack.enter_context(socket.socket())
            reservation.bind(("127.0.0.1", port))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            return reservation.getsockname()[1]

        def reserve_port_range(count):
            while True:
                first_port = reserve_port(0)
                with contextlib.suppress(OSError):
                    for offset in range(1, count):
                        reserve_port(first_port + offset)
                    return first_port

        yield reserve_port_range


@pytest.fixture
def object_store(tmp_path, reserve_ports, monkeypatch):
    """A MinIO with one bucket. The processes that the test starts use it."""
    if not shutil.which("minio"):
        pytest.skip("minio is not installed")
    store = ObjectStore(tmp_path / "store", reserve_ports(1))
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://{store.address}")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_KEY)
    try:
        store.start()
        yield store
    finally:
        store.kill()


@pytest.fixture
def fault_proxy(object_store, monkeypatch):
    with FaultProxy(object_store).serve_in_background() as proxy:
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.url)
        yield proxy

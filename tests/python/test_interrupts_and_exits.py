"""Pushes that an exception or the end of a child process interrupts."""

import contextlib
import importlib
import signal
import subprocess
import sys
from subprocess import PIPE

import pytest
from numpy.testing import assert_array_equal
from server_pause import pause_servers

import chainps

WORKER_SCRIPT = """
import atexit, multiprocessing, sys, threading

if sys.argv[4] == "global_import":
    import chainps
if sys.argv[4] == "two_clients" and __name__ != "__main__":
    import chainps
    first_client = chainps.connect(sys.argv[1])

def push_rows():
    ids, gradients = numpy.arange(2000), numpy.ones((2000, 2), numpy.float32)
    for _ in range(200):
        table.push_async(ids, gradients)

def push_after_main_thread():
    threading.main_thread().join()
    push_rows()

def run_worker():
    global numpy, table
    import chainps, numpy
    table = chainps.connect(sys.argv[1], sys.argv[2]).get_table(sys.argv[2])
    if sys.argv[4] in ("thread", "two_clients"):
        threading.Thread(target=push_after_main_thread).start()
    elif sys.argv[4] == "atexit":
        atexit.register(push_rows)
    else:
        push_rows()

if __name__ == "__main__":
    process = multiprocessing.get_context(sys.argv[3]).Process(target=run_worker)
    process.start()
    process.join()
    sys.exit(process.exitcode)
"""


@pytest.mark.parametrize("method", ["fork", "forkserver", "spawn"])
@pytest.mark.parametrize("variant", ["global_import", "local_import", "thread", "two_clients"])
def test_multiprocessing_child_flushes_at_exit(cluster, table, name, tmp_path, method, variant):
    script = tmp_path / "worker.py"
    script.write_text(WORKER_SCRIPT)
    command = [sys.executable, script, cluster.cluster_file, name, method, variant]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert result.returncode == 0, result.stderr
    with cluster.connect(name) as successor:
        assert successor.last_step == 200
        assert (successor.get_table(name).pull(range(2000)) == -200).all()


def test_spawned_child_pushes_from_an_exit_handler(cluster, table, name, tmp_path):
    script = tmp_path / "worker.py"
    script.write_text(WORKER_SCRIPT)
    subprocess.run([sys.executable, script, cluster.cluster_file, name, "spawn", "atexit"], check=True, timeout=120)
    with cluster.connect(name) as successor:
        assert successor.last_step == 200


FAILING_INITIALIZATION_SCRIPT = """
import sys
import torch, chainps.torch

client = chainps.connect(sys.argv[1]) if __name__ != "__main__" and sys.argv[3] == "import" else None

def initialize_embedding(rank, cluster_file, name):
    embedding = chainps.torch.Embedding(4, 1, client=client or chainps.connect(cluster_file), name=name)
    torch.nn.init.ones_(embedding.weight)
    raise RuntimeError("the second half of the initialization has failed")

if __name__ == "__main__":
    torch.multiprocessing.spawn(initialize_embedding, args=tuple(sys.argv[1:3]))
"""


@pytest.mark.parametrize("connect_time", ["import", "call"])
def test_spawned_child_that_fails_sends_no_initialization(cluster, client, name, tmp_path, connect_time):
    pytest.importorskip("torch", minversion="2.6")
    script = tmp_path / "worker.py"
    script.write_text(FAILING_INITIALIZATION_SCRIPT)
    command = [sys.executable, script, cluster.cluster_file, name, connect_time]
    assert "second half" in subprocess.run(command, capture_output=True, text=True, timeout=120).stderr
    assert client.get_table(name).count_rows() == 0


LATE_FINALIZER_SCRIPT = """
import multiprocessing.util, sys
import torch, chainps.torch

def initialize_embedding():
    multiprocessing.util._exit_function = lambda: None  # As in Python 3.13, only `atexit` runs the finalizers.
    embedding = chainps.torch.Embedding(4, 1, client=chainps.connect(sys.argv[1]), name=sys.argv[2])
    torch.nn.init.ones_(embedding.weight)
    sys.exit(int(sys.argv[3]))

if __name__ == "__main__":
    multiprocessing.get_context("spawn").Process(target=initialize_embedding).start()
"""


@pytest.mark.parametrize(("exit_code", "expected_row_count"), [("0", 4), ("1", 0), ("invalid", 0)])
def test_exit_code_determines_whether_a_child_sends_its_initialization(
    client, name, tmp_path, exit_code, expected_row_count
):
    pytest.importorskip("torch", minversion="2.6")
    script = tmp_path / "worker.py"
    script.write_text(LATE_FINALIZER_SCRIPT)
    subprocess.run([sys.executable, script, client.cluster_file, name, exit_code], check=True, timeout=120)
    assert client.get_table(name).count_rows() == expected_row_count


IMPORT_TIME_CLIENT_SCRIPT = """
import multiprocessing, sys
import chainps, numpy

if __name__ != "__main__":
    table = chainps.connect(sys.argv[1]).get_table(sys.argv[2])

def push_rows():
    ids, gradients = numpy.arange(20_000), numpy.ones((20_000, 2), numpy.float32)
    for _ in range(200):
        table.push_async(ids, gradients)

if __name__ == "__main__":
    multiprocessing.set_forkserver_preload([])
    process = multiprocessing.get_context("forkserver").Process(target=push_rows)
    process.start()
    process.join()
    sys.exit(process.exitcode)
"""


def test_child_flushes_a_client_that_it_opened_at_import(cluster, table, name, tmp_path):
    script = tmp_path / "worker.py"
    script.write_text(IMPORT_TIME_CLIENT_SCRIPT)
    subprocess.run([sys.executable, script, cluster.cluster_file, name], check=True, timeout=120)
    assert (table.pull(range(20_000)) == -200).all()


class InterruptingProxy:
    """Delivers a signal when a native call has ended, as if it had arrived just before."""

    def __init__(self, native, method_name):
        self.native, self.method_name = native, method_name

    def __getattr__(self, name):
        def call_and_interrupt(*arguments):
            previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
            try:
                return getattr(self.native, name)(*arguments)
            finally:
                try:
                    signal.raise_signal(signal.SIGINT)
                finally:
                    signal.signal(signal.SIGINT, previous_handler)

        return call_and_interrupt if name == self.method_name else getattr(self.native, name)


def await_interrupted_future(table):
    future = table.push_async(1, [1, 1])
    future._native = InterruptingProxy(future._native, "wait")
    future.result()


PUSH_CALLS = {
    "push": lambda table: table.push(1, [1, 1]),
    "push_async": lambda table: table.push_async(1, [1, 1]),
    "push_pull": lambda table: table.client.push_pull({table: (1, [1, 1])}, {table: 1}),
    "wait": await_interrupted_future,
}


@pytest.mark.parametrize("method_name", PUSH_CALLS)
def test_retry_after_an_interrupt_at_the_end_of_a_push_requires_its_step(client, table, monkeypatch, method_name):
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(client, "_native", InterruptingProxy(client._native, method_name))
        PUSH_CALLS[method_name](table)
    with pytest.raises(chainps.ConflictError, match="step=1"):
        table.push(1, [1, 1])
    table.push(1, [1, 1], step=1)
    table.push(1, [2, 2])
    assert_array_equal(table.pull(1), [-3, -3])


def test_failure_that_an_interrupt_replaces_is_reported_by_flush(client, table, monkeypatch):
    client.drop_table(table.name)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(client, "_native", InterruptingProxy(client._native, "push"))
        table.push(1, [1, 1])
    with pytest.raises(chainps.NotFoundError, match="step 1 failed"):
        client.flush()


def test_error_after_an_interrupt_names_a_way_to_continue_without_that_push(client, table, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(client, "_native", InterruptingProxy(client._native, "push"))
        table.push(1, [1, 1])
    with pytest.raises(chainps.ConflictError, match="forget_timed_out_pushes"):
        table.push(1, [2, 2])
    client.forget_timed_out_pushes()
    table.push(1, [2, 2])
    assert_array_equal(table.pull(1), [-3, -3])
    assert client.last_step == 2


@pytest.mark.parametrize("continuation", ["forget", "retry"])
def test_skipped_gradient_of_an_interrupted_step_is_applied_once(client, table, monkeypatch, continuation):
    torch = pytest.importorskip("torch", minversion="2.6")
    chainps_torch = importlib.import_module("chainps.torch")
    model = chainps_torch.Embedding.from_table(table)
    local_optimizer, optimizer = torch.optim.SGD(model.parameters(), lr=1), chainps_torch.Optimizer(model)
    model(torch.tensor([1])).sum().backward()
    local_optimizer.step()
    local_optimizer.zero_grad()
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(client, "_native", InterruptingProxy(client._native, "push"))
        optimizer.step()
    if continuation == "forget":
        client.forget_timed_out_pushes()
    elif continuation == "retry":
        with pytest.raises(chainps.ConflictError, match="step=1"):
            optimizer.step()
    optimizer.step(step=1 if continuation == "retry" else None)
    assert_array_equal(table.pull(1), [-1, -1])


@pytest.mark.parametrize("continuation", ["forget", "retry"])
def test_step_that_is_interrupted_in_the_pull_of_a_dense_is_applied_once(client, name, monkeypatch, continuation):
    torch = pytest.importorskip("torch", minversion="2.6")
    chainps_torch = importlib.import_module("chainps.torch")
    layer = torch.nn.Embedding.from_pretrained(torch.zeros(1, 1), freeze=False)
    model = chainps_torch.Dense(layer, client=client, name=name, optimizer=chainps.SGD(1))
    optimizer = chainps_torch.Optimizer(model)
    model(torch.tensor([0])).sum().backward()
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(client, "_native", InterruptingProxy(client._native, "pull"))
        optimizer.step()
    with pytest.raises(chainps.ConflictError, match="step=1"):
        optimizer.step()
    if continuation == "forget":
        client.forget_timed_out_pushes()
    else:
        optimizer.step(step=1)
    assert layer.weight.item() == -1
    optimizer.step()
    assert layer.weight.item() == -2


def test_interrupt_during_the_conversion_of_an_error_is_raised(client, name, monkeypatch):
    def raise_interrupt(*_):
        raise KeyboardInterrupt

    monkeypatch.setattr("chainps.errors.make_error", raise_interrupt)
    with pytest.raises(KeyboardInterrupt):
        client.get_table(name)


@pytest.mark.parametrize("method", ["flush", "sync", "count_rows"])
def test_failed_push_is_reported_after_an_interrupt_has_replaced_its_error(client, table, monkeypatch, method):
    def raise_interrupt(*_):
        raise KeyboardInterrupt

    dropped_table = client.create_table(f"{table.name} dropped", 1)
    with chainps.connect(client.cluster_file) as other_client:
        other_client.drop_table(dropped_table.name)
    dropped_table.push_async([0], [[1]])
    with monkeypatch.context() as patch:
        patch.setattr("chainps.errors.make_error", raise_interrupt)
        with pytest.raises(KeyboardInterrupt):
            getattr(table if method == "count_rows" else client, method)()
    with pytest.raises(chainps.NotFoundError):
        client.flush()
    client.flush()
    table.push([0], [[1, 1]])


UNCLOSED_WORKER_SCRIPT = """
import multiprocessing, os, sys
import chainps

def run_worker():
    global table
    table = chainps.connect(sys.argv[1], max_pending_steps=4).get_table(sys.argv[2])
    table.push([0], [[1, 1]])
    table.client.flush()
    print(flush=True)
    os.read(0, 1) if sys.argv[3] != "child" else os.read(descriptor, 1)
    if sys.argv[3] != "idle":
        table.push([0], [[1, 1]])
    if sys.argv[3] == "collected":
        del table

if sys.argv[3] == "child":
    descriptor = os.dup(0)
    (process := multiprocessing.get_context("fork").Process(target=run_worker)).start()
    process.join()
    sys.exit(process.exitcode)
run_worker()
"""


def test_exit_fails_only_if_it_drops_pending_pushes(cluster, table, name):
    expected_codes = {"global": 1, "collected": 1, "child": 1, "idle": 0}
    with contextlib.ExitStack() as stack:
        workers = {}
        for variant in expected_codes:
            command = [sys.executable, "-c", UNCLOSED_WORKER_SCRIPT, cluster.cluster_file, name, variant]
            workers[variant] = stack.enter_context(subprocess.Popen(command, stdin=PIPE, stdout=PIPE))
            assert workers[variant].stdout.readline() == b"\n"
        with pause_servers(cluster):
            for worker in workers.values():
                worker.stdin.close()
            assert {variant: worker.wait(120) for variant, worker in workers.items()} == expected_codes


def test_exit_fails_after_a_refusal_that_nobody_has_received(cluster, client, name, run_script):
    client.create_table(name, 1, chainps.SGD(1, max_gradient_norm=1))
    source = "import sys, chainps; chainps.connect(sys.argv[1]).get_table(sys.argv[2]).push_async([0], [[5]]); print()"
    assert run_script(source, cluster.cluster_file, name, expected_exit_code=1) == "\n"


def test_child_with_a_snapshot_flushes_its_other_clients(cluster, client, table, name, tmp_path):
    source = """
import multiprocessing, sys, chainps
def run_worker():
    global snapshot, table
    snapshot, table = chainps.open_checkpoint(sys.argv[3]), chainps.connect(sys.argv[1]).get_table(sys.argv[2])
    table.push_async([0], [[-1, -1]])
multiprocessing.get_context("fork").Process(target=run_worker).start()
"""
    client.save_checkpoint(tmp_path)
    command = [sys.executable, "-c", source, cluster.cluster_file, name, tmp_path]
    assert "Traceback" not in subprocess.run(command, capture_output=True, text=True, check=True, timeout=120).stderr
    client.sync()
    assert table.pull([0]).tolist() == [[1, 1]]


@pytest.mark.parametrize("ending", ["with", "close", "earlier_client"])
def test_client_that_closes_inside_an_except_clause_sends_its_writes(cluster, client, name, ending):
    torch = pytest.importorskip("torch")
    embedding_class = importlib.import_module("chainps.torch").Embedding
    earlier_client = cluster.connect()
    try:
        client.get_table(name)
    except chainps.NotFoundError:
        writer = earlier_client if ending == "earlier_client" else cluster.connect()
        with writer if ending == "with" else contextlib.closing(writer):
            embedding = embedding_class.from_pretrained(torch.full((3, 1), 7.0), client=writer, name=name)
    earlier_client.close()
    assert client.get_table(embedding.table.name).pull(range(3)).ravel().tolist() == [7] * 3

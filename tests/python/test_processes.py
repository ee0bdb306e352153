"""Threads, signals, forks, timeouts and interpreter exit."""

import contextlib
import gc
import os
import pickle
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import chainps

PRELUDE = """
        import os, signal, sys, threading, time
        import chainps
        client = chainps.connect(sys.argv[1], worker_id=sys.argv[2])
        table = client.get_table(sys.argv[2])
"""


def list_server_pids(cluster):
    return [server["pid"] for server in cluster.get_status()["servers"]]


@contextlib.contextmanager
def pause_servers(cluster):
    names = [server["name"] for server in cluster.get_status()["servers"]]
    for name in names:
        cluster.pause_node(name)
    try:
        yield
    finally:
        for name in names:
            cluster.resume_node(name)


def test_threads_share_a_client(client, table):
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda _: table.push(1, [1, 2]), range(400)))
    assert client.last_step == 400
    assert_array_equal(table.pull(1), [-400, -800])


def test_timed_out_push_is_applied_once(cluster, table):
    with pause_servers(cluster):
        with pytest.raises(TimeoutError) as raised:
            table.push(1, [1, 1], timeout=0.05)
        with pytest.raises(chainps.ConflictError, match="step=1"):
            table.push(1, [1, 1])
        assert not raised.value.future.done()
    table.push(1, [1, 1], step=pickle.loads(pickle.dumps(raised.value)).step)
    raised.value.future.result()
    assert_array_equal(table.pull(1), [-1, -1])


def test_blocked_calls_release_the_gil_and_are_interrupted(cluster, client, table):
    calls = [lambda: table.pull(1), lambda: table.push(1, [1, 1]), lambda: table.pull_async(1).result(), client.sync]
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    with pause_servers(cluster):
        for call in calls:
            with pytest.raises(KeyboardInterrupt) as raised:
                threading.Timer(0.2, os.kill, (os.getpid(), signal.SIGINT)).start()
                call()
            assert "make_error" not in [entry.name for entry in raised.traceback], "the call timed out first"
    signal.signal(signal.SIGINT, previous_handler)
    table.push(1, [1, 1], step=1)
    assert_array_equal(table.pull(1), [-1, -1])


def test_retry_sends_the_original_arrays():
    with chainps.LocalCluster(spares=1, ranges=6) as cluster, cluster.connect() as client:
        table = client.create_table("item", 2, chainps.SGD(1))
        ids, gradients = np.arange(1000), np.ones((1000, 2), np.float32)
        cluster.pause_node("server-0")
        future = table.push_async(ids, gradients)
        ids[:], gradients[:] = 0, 9
        cluster.kill_node("server-0")
        future.result()
        assert (table.pull(range(1000)) == -1).all()


def test_dropped_pull_does_not_write_to_freed_memory(cluster, client, table):
    with pause_servers(cluster):
        table.pull_async(range(100))
        arrays = [np.ones((100, 2), np.float32) for _ in range(100)]
    client.sync()
    assert np.all(arrays)


def test_future_keeps_its_client_open(cluster, table, name):
    future = cluster.connect().get_table(name).pull_async(1)
    gc.collect()
    assert_array_equal(future.result(), [0, 0])


def test_forked_children_neither_use_nor_harm_the_session(cluster, table, name, run_script):
    source = """
        import pytest, torch

        def collate_ids(ids):
            with pytest.raises(chainps.ClosedError, match="fork"):
                table.push(1, [9, 9])
            with chainps.connect(sys.argv[1]) as own_client:
                own_client.get_table(table.name).pull(ids)
            return ids

        future = table.pull_async(1)
        if os.fork() == 0:
            sys.exit()
        assert os.wait()[1] == 0
        loader = torch.utils.data.DataLoader([1] * 6, num_workers=2, collate_fn=collate_ids,
                                             multiprocessing_context="fork")
        for ids in loader:
            table.push(ids, [[1, 1]])
        print(client.last_step, table.pull(1), future.result())
    """
    assert run_script(PRELUDE + source, cluster.cluster_file, name) == "6 [-6. -6.] [0. 0.]\n"


@pytest.mark.parametrize(
    ("ending", "exit_code"), [("", 0), ("raise RuntimeError", 1), ("futures[-1].result(); os.kill(os.getpid(), 9)", -9)]
)
def test_exit_loses_no_push(cluster, table, name, run_script, ending, exit_code):
    source = f"""
        futures = [table.push_async(range(100), [[1, 1]] * 100) for _ in range(50)]
        {ending}
    """
    run_script(PRELUDE + source, cluster.cluster_file, name, expected_exit_code=exit_code)
    with cluster.connect(name) as successor:
        assert successor.last_step == 50
        assert (successor.get_table(name).pull(range(100)) == -50).all()


def test_exit_succeeds_while_daemon_threads_are_blocked(cluster, table, name, run_script):
    source = f"""
        class SlowFinalizer:
            def __del__(self, sleep=time.sleep):
                sleep(0.3)

        finalizer = SlowFinalizer()  # Lets the threads acquire the GIL during finalization.
        for pid in {list_server_pids(cluster)}:
            os.kill(pid, signal.SIGSTOP)
        futures = [table.push_async(1, [1, 1]), table.pull_async(1)]
        threading.Thread(target=table.pull, args=(1,), daemon=True).start()
        threading.Thread(target=chainps.connect, args=(sys.argv[1], "blocked"), daemon=True).start()
        print("exiting")
    """
    try:
        # The code reports the pending push. A crash or an exception would show in the code or in the output.
        assert run_script(PRELUDE + source, cluster.cluster_file, name, expected_exit_code=1) == "exiting\n"
    finally:
        for pid in list_server_pids(cluster):
            os.kill(pid, signal.SIGCONT)


def test_local_cluster_outlives_its_thread_but_not_its_process(tmp_path, run_script):
    source = """
        import concurrent.futures, os, time
        import chainps
        with concurrent.futures.ThreadPoolExecutor() as executor:
            cluster = executor.submit(chainps.LocalCluster, "data directory", ranges=3).result()
        time.sleep(0.5)
        print(cluster.get_status()["servers"][0]["pid"], flush=True)
        os.kill(os.getpid(), 9)
    """
    server_directory = Path("/proc", run_script(source, expected_exit_code=-9).strip())
    deadline = time.monotonic() + 60
    while server_directory.exists():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_local_cluster_reports_why_it_cannot_start(monkeypatch, tmp_path):
    with pytest.raises(ValueError, match="--servers"):
        chainps.LocalCluster(servers=0)
    (tmp_path / "chainps").symlink_to(shutil.which("chainps"))
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(chainps.Error, match="apt install etcd-server"):
        chainps.LocalCluster()

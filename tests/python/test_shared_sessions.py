"""`ranks_per_session`: the ranks of one machine share a session."""

import contextlib
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from harness import wait_until

import chainps

RANK_COUNT = 3


def run_on_ranks(function, values=range(RANK_COUNT)):
    with ThreadPoolExecutor(len(values)) as executor:
        return list(executor.map(function, values))


@contextlib.contextmanager
def connect_ranks(cluster, worker_id, **options):
    ranks = run_on_ranks(
        lambda rank: cluster.connect(worker_id, ranks_per_session=RANK_COUNT, local_rank=rank, **options)
    )
    try:
        yield ranks
    finally:
        for client in reversed(ranks):
            with contextlib.suppress(chainps.ClosedError, chainps.SupersededError, chainps.InvalidArgumentError):
                client.close()


@pytest.fixture
def ranks(cluster, name):
    with connect_ranks(cluster, name) as ranks:
        yield ranks


def read_rows(table, ids):
    table.client.sync()
    return table.pull(ids).tolist()


def test_ranks_make_one_optimizer_step_with_summed_gradients(ranks, client, name):
    tables = [rank.create_table(name, 1, chainps.Adagrad(lr=1.0)) for rank in ranks]
    run_on_ranks(lambda rank: tables[rank].push([7, rank], [[rank + 1], [2]]))
    assert tables[1].pull_optimizer_state([7, 0, 1, 2]).ravel().tolist() == [6**2, 4, 4, 4]
    assert run_on_ranks(lambda rank: tables[rank].pull([rank, 9, 7]).ravel().tolist()) == [[-1, 0, -1]] * RANK_COUNT
    assert [rank.last_step for rank in ranks] == [1] * RANK_COUNT
    assert len(client._native.list_named_trainers(tables[0]._native, None)) == 1


def test_pipelined_and_fused_steps_of_tables_and_tensors(ranks, table, client, name):
    tensor = client.create_tensor(f"{name} tensor", 300, chainps.SGD(1))  # Its last block is incomplete.

    def train(rank):
        updates = {table: ([5, rank], -np.ones((2, 2))), tensor: (None, -np.arange(300))}
        futures = [ranks[rank].push_async(updates) for _ in range(20)]
        rows = ranks[rank].push_pull(updates, {table: [rank, 5], tensor: None}, step=21)
        repeated_rows = ranks[rank].push_pull(updates, {table: [5]}, step=21)
        assert [future.step for future in futures if future.done()] == list(range(1, 21))
        return rows[table].tolist(), rows[tensor].tolist(), repeated_rows[table].tolist()

    expected = [[21, 21], [63, 63]], (63 * np.arange(300)).tolist(), [[63, 63]]
    assert run_on_ranks(train) == [expected] * RANK_COUNT


def test_calls_without_a_step_need_no_other_rank(ranks, name):
    tables = [rank.create_table(name, 64, chainps.SGD(1)) for rank in ranks]
    ids = np.arange(100_000)  # The segments grow, and the listing exceeds a socket's buffer.
    run_on_ranks(
        lambda rank: tables[rank].assign(ids[rank::RANK_COUNT], np.full((len(ids[rank::RANK_COUNT]), 64), rank))
    )
    assert (tables[2].pull(ids)[:, 63] == ids % RANK_COUNT).all()
    assert (tables[2].list_ids() == ids).all() and tables[1].count_rows() == len(ids)
    assert ranks[1].alter_table(name, optimizer=chainps.SGD(0.5)).lr == 0.5
    run_on_ranks(lambda rank: ranks[rank].delete_rows({tables[rank]: [rank]}))
    assert tables[1].count_rows() == len(ids) - RANK_COUNT
    ranks[2].drop_table(name)
    assert name not in [table.name for table in ranks[0].list_tables()]


def test_refused_pull_of_one_rank_does_not_fail_the_others(ranks, table, client, name):
    dropped_table = client.create_table(f"{name} dropped", 2)
    client.drop_table(dropped_table.name)
    futures = [rank.pull_async({table if rank.local_rank else dropped_table: [1]}) for rank in ranks]
    with pytest.raises(chainps.NotFoundError):
        futures[0].result()
    assert [future.result()[table].tolist() for future in futures[1:]] == [[[0, 0]]] * 2


def test_step_waits_for_a_rank_whose_push_was_refused_or_is_late(ranks, table):
    update = {table: ([1], [[-1, -1]])}
    future = ranks[0].push_async(update)
    with pytest.raises(chainps.PushTimeoutError):
        ranks[1].push(update, timeout=0.05)
    with pytest.raises(chainps.InvalidArgumentError, match="must have shape"):
        ranks[2].push({table: ([1], [[0, 0, 0]])})
    assert read_rows(table, [1]) == [[0, 0]]
    ranks[2].push(update)
    ranks[1].push(update, step=1)
    future.result()
    assert read_rows(table, [1]) == [[3, 3]]


@pytest.mark.parametrize(("option", "error"), [("step", chainps.ConflictError), ("lr", chainps.InvalidArgumentError)])
def test_disagreement_refuses_the_step_on_all_ranks(ranks, table, option, error):
    update = {table: ([1], [[-1, -1]])}
    earlier_futures = [rank.push_async(update) for rank in ranks]
    for future in [rank.push_async(update, **{option: 5 + rank.local_rank // 2}) for rank in ranks]:
        with pytest.raises(error, match="5 on local_rank 0 and 6 on local_rank 2"):
            future.result()
    assert all(future.done() for future in earlier_futures)
    run_on_ranks(lambda rank: rank.push(update, step=9), ranks)
    assert read_rows(table, [1]) == [[6, 6]]


def test_closed_rank_ends_the_steps_but_not_the_reads(ranks, table):
    future = ranks[1].push_async({table: ([1], [[1, 1]])})
    ranks[2].close()
    with pytest.raises(chainps.ClosedError, match=r"local_rank 2 .* has closed its client"):
        future.result()
    closing_thread = threading.Thread(target=ranks[0].close)
    closing_thread.start()
    assert ranks[1].pull({table: [1]})[table].tolist() == [[0, 0]]
    assert closing_thread.is_alive()
    ranks[1].close()
    closing_thread.join()


def test_new_ranks_supersede_running_ones_and_continue_their_steps(ranks, cluster, table, name):
    run_on_ranks(lambda rank: rank.push({}, step=4), ranks)
    with connect_ranks(cluster, name, bfloat16=True) as successors:
        assert [rank.last_step for rank in successors] == [4] * RANK_COUNT
        for future in [rank.push_async({table: ([1], [[1, 1]])}) for rank in ranks]:
            with pytest.raises(chainps.SupersededError):
                future.result()
        run_on_ranks(lambda rank: rank.push({table: ([1], [[-1, -1.001]])}), successors)
    assert read_rows(table, [1]) == [[3, 3]]


def test_refused_pending_step_stops_the_later_ones(cluster, table, name):
    with connect_ranks(cluster, name, max_pending_steps=4) as ranks:
        for _ in range(3):  # No step is complete yet, so none has failed.
            for rank in ranks[:-1]:
                rank.push({table: ([1], [[-1, -1]])}, lr=1)
        for learning_rate in (1, 2, 1):
            with contextlib.suppress(chainps.InvalidArgumentError):
                ranks[-1].push({table: ([1], [[-1, -1]])}, lr=learning_rate)
        for rank in ranks:
            with pytest.raises(chainps.InvalidArgumentError, match="step 2 failed"):
                rank.flush()
            assert rank.last_step == 1
    assert read_rows(table, [1]) == [[3, 3]]


def test_wrong_options_are_named(cluster, name):
    for options, message in [
        ({"ranks_per_session": 0}, "ranks_per_session"),
        ({"ranks_per_session": 2}, "requires local_rank"),
        ({"ranks_per_session": 2, "local_rank": 2}, "local_rank"),
        ({"ranks_per_session": 2, "local_rank": 0, "worker_id": None}, "requires a worker_id"),
    ]:
        with pytest.raises(chainps.InvalidArgumentError, match=message):
            cluster.connect(**{"worker_id": name} | options)
    with pytest.raises(chainps.TimeoutError, match="is waiting for ranks as local_rank 0"):
        cluster.connect(name, ranks_per_session=2, local_rank=1, timeout=0.05)
    with ThreadPoolExecutor() as executor:
        host = executor.submit(cluster.connect, name, ranks_per_session=2, local_rank=0)
        with pytest.raises(chainps.InvalidArgumentError, match=r"ranks_per_session=2.*ranks_per_session=3"):
            cluster.connect(name, ranks_per_session=3, local_rank=1)
        cluster.connect(name, ranks_per_session=2, local_rank=1).close()
        host.result().close()


def list_rendezvous_names():
    inodes = set()
    for path in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # Another thread has closed the descriptor.
            inodes.add(path.readlink().name.rpartition("[")[2].rstrip("]"))
    entries = [line.split() for line in Path("/proc/net/unix").read_text().splitlines()]
    return {entry[-1][1:] for entry in entries if entry[6] in inodes and entry[-1].startswith("@chainps/")}


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")
def test_host_disconnects_a_process_of_another_user(cluster, name):
    with ThreadPoolExecutor() as executor:
        host = executor.submit(cluster.connect, name, ranks_per_session=2, local_rank=0)
        while not (names := list_rendezvous_names()):
            assert not host.done()
        with socket.socket(socket.AF_UNIX) as connection:
            source = f"import os, socket; os.setuid(65534); socket.socket(fileno=0).connect('\\0{names.pop()}')"
            subprocess.run([sys.executable, "-c", source], stdin=connection, check=True)
            connection.settimeout(60)
            assert connection.recv(1) == b""
        cluster.connect(name, ranks_per_session=2, local_rank=1).close()
        host.result().close()


def test_rank_with_another_secret_is_refused(cluster, name, tmp_path):
    cluster_file = shutil.copy(cluster.cluster_file, tmp_path)
    (tmp_path / "cluster.secret").touch(0o600)
    (tmp_path / "cluster.secret").write_text("ab" * 32)
    with ThreadPoolExecutor() as executor:
        host = executor.submit(cluster.connect, name, ranks_per_session=2, local_rank=0)
        with pytest.raises(chainps.Error, match="different cluster secret"):
            chainps.connect(cluster_file, name, ranks_per_session=2, local_rank=1)
        cluster.connect(name, ranks_per_session=2, local_rank=1).close()
        host.result().close()


def relay_message(source, destination):
    header = source.recv(8, socket.MSG_WAITALL)
    message = header + source.recv(*struct.unpack("<Q", header), socket.MSG_WAITALL)
    destination.sendall(message)
    return message


def test_process_between_a_rank_and_its_host_gains_no_session(cluster, name):
    with ThreadPoolExecutor() as executor, socket.socket(socket.AF_UNIX) as host_connection:
        host = executor.submit(cluster.connect, name, ranks_per_session=2, local_rank=0)
        (address,) = [f"\0{entry}" for entry in wait_until(list_rendezvous_names)]
        cluster.connect(name, ranks_per_session=2, local_rank=1).close()
        host.result().close()

        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(address)
            listener.listen()
            rank = executor.submit(cluster.connect, name, ranks_per_session=2, local_rank=1)
            rank_connection, _ = listener.accept()
        host = executor.submit(cluster.connect, name, ranks_per_session=2, local_rank=0)
        wait_until(lambda: host_connection.connect_ex(address) == 0)
        with rank_connection:
            hello = relay_message(rank_connection, host_connection)
            relay_message(host_connection, rank_connection)
            with pytest.raises(chainps.Error, match="different cluster secret"):
                rank.result()
        host_connection.sendall(hello)  # In place of the one with a proof.
        assert b"different cluster secret" in host_connection.recv(4096)
        cluster.connect(name, ranks_per_session=2, local_rank=1).close()
        host.result().close()


# Each rank counts its steps in its own rows, in every range. Its child stands for a data loader that outlives it.
RANK_SCRIPT = """
import os, sys, time, numpy as np, chainps
cluster_file, name, rank = sys.argv[1], sys.argv[2], int(sys.argv[3])
client = chainps.connect(cluster_file, name, ranks_per_session=3, local_rank=rank)
table, ids = client.get_table(name), np.arange(rank, 3000, 3)
assert (table.pull(ids) == client.last_step).all()
if os.fork() == 0:
    has_segment = "memfd:chainps" in open("/proc/self/maps").read()
    sys.stdout.write(f"{has_segment}\\n"), sys.stdout.flush(), sys.stdin.read(), os._exit(0)
try:
    while True:
        table.push(ids, -np.ones((len(ids), 2)))
        assert (table.pull(ids) == client.last_step).all()
except chainps.ClosedError:
    print(client.last_step)
"""


def test_killed_rank_ends_the_others_and_leaves_whole_steps(cluster, table, name):
    step = 0
    for victim in [0, 1, 2, 0]:
        with contextlib.ExitStack() as stack:
            command = [sys.executable, "-c", RANK_SCRIPT, cluster.cluster_file, name]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
            processes = [stack.enter_context(subprocess.Popen([*command, str(rank)], **pipes)) for rank in range(3)]
            for process in processes:
                stack.callback(process.kill)
            assert [process.stdout.readline() for process in processes] == ["False\n"] * 3
            expected_step = step + random.randint(1, 20)
            while table.pull([0])[0, 0] < expected_step:
                assert all(process.poll() is None for process in processes)
            processes.pop(victim).send_signal(signal.SIGKILL)
            assert [process.wait(60) for process in processes] == [0, 0]
            acknowledged_steps = [int(process.stdout.readline()) for process in processes]
        with cluster.connect(name) as client:
            step = client.last_step
        assert step - 1 <= min(acknowledged_steps) <= max(acknowledged_steps) <= step
        assert read_rows(table, range(3000)) == [[step, step]] * 3000


def test_gradient_that_one_rank_refuses_fails_the_step_of_all(ranks, table):
    update, message = {table: ([1], [[-1, -1]])}, "id 1, column 1 .* is nan.*the local ranks 2 have"
    pushes = [rank.push_async(update) for rank in ranks[:2]]
    with pytest.raises(chainps.InvalidArgumentError, match=message):
        ranks[2].push({table: ([1], [[0, np.nan]])})
    for push in pushes:
        with pytest.raises(chainps.InvalidArgumentError, match=message):
            push.result()
    assert read_rows(table, [1]) == [[0, 0]]
    run_on_ranks(lambda rank: rank.push(update), ranks)  # Two ranks repeat their gradient, and one does not.
    assert read_rows(table, [1]) == [[3, 3]]
    assert [rank.last_step for rank in ranks] == [2] * RANK_COUNT


def test_default_steps_stay_equal_after_a_failure(ranks, client, name):
    dropped_table = client.create_table(name, 1)
    client.drop_table(name)
    updates = [{dropped_table: ([0], [[1]])}, {}, {}]
    for rank_updates in (updates, [{}] * RANK_COUNT):
        with contextlib.suppress(chainps.NotFoundError):
            run_on_ranks(lambda pair: pair[0].push(pair[1]), list(zip(ranks, rank_updates, strict=True)))
    assert [rank.last_step for rank in ranks] == [2] * RANK_COUNT


def test_push_pull_is_never_older_than_a_prefetch_that_waits_for_other_ranks(ranks, client, name):
    other_table, stop_event = client.create_table(name, 1, chainps.SGD(1)), threading.Event()

    def push_until_stopped():
        while not stop_event.is_set():
            other_table.push([0], [[-1.0]])

    def run_steps(rank):
        table, differences = ranks[rank].get_table(name), []
        for _ in range(200):
            time.sleep(0.002 * rank)  # The prefetch usually arrives before the last push.
            prefetch = table.pull_async([0]) if rank == 0 else None
            rows = ranks[rank].push_pull({table: ([0], [[0.0]])}, {table: [0]})[table]
            if prefetch:
                differences.append(rows.item() - prefetch.result().item())
        return differences

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(push_until_stopped)
        try:
            assert min(run_on_ranks(run_steps)[0]) >= 0
        finally:
            stop_event.set()
    writer.result()

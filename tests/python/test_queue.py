import json
import signal
import subprocess
import sys
import threading

import numpy as np
import pytest

import chainps

BATCH_COUNT = 4


def read_shard(name, start_index):
    """Each batch is the id of the row that counts it."""
    return (int(name) * BATCH_COUNT + index for index in range(start_index, BATCH_COUNT))


def create_queue(client, name, shard_count, **options):
    queue = client.create_queue(name, **options)
    queue.add_shards(map(str, range(shard_count)))
    queue.seal()
    return queue


def count_batch(table, batch, column=0):
    table.push([batch], -np.eye(2)[[column]])


def read_counts(table, shard_count):
    table.client.sync()
    return table.pull(range(shard_count * BATCH_COUNT)).T.tolist()


def run_queue_command(cluster, *arguments, **options):
    command = ["chainps", "queue", *arguments, "--cluster", cluster.cluster_file]
    return subprocess.run(command, capture_output=True, text=True, check=False, **options)


def test_one_worker_trains_the_shards_in_order(client, name, table):
    queue, events = create_queue(client, name, 2), []
    batches = queue.iterate_batches(read_shard, prefetch=lambda batch: events.append(f"prefetch {batch}"))
    for batch in batches:
        assert (batches.shard_name, batches.batch_index) == (str(batch // BATCH_COUNT), batch % BATCH_COUNT)
        events.append(f"train {batch}")
        count_batch(table, batch)
    assert events[:4] == ["prefetch 0", "prefetch 1", "train 0", "prefetch 2"]
    assert read_counts(table, 2)[0] == [1] * 8
    assert client.last_step == 8
    assert queue.get_progress() == chainps.QueueProgress(2, 0, 0, 2, 0, 0, True, True, [])
    assert not list(queue.iterate_batches(read_shard))


def test_completed_shards_leave_only_their_names_and_outcomes(cluster, name):
    with cluster.connect() as client:
        old_names = {table.name for table in client.list_tables()}
        list(create_queue(client, name, 50).iterate_batches(read_shard))
        tables = [table for table in client.list_tables() if table.name not in old_names]
        row_counts = {table.name.rpartition("/")[2]: table.count_rows() for table in tables}
    assert row_counts == {name: 2, "positions": 4, "texts": 50, "names": 50, "outcomes": 1}


def test_an_interrupted_batch_skips_only_its_applied_pushes(client, name, table):
    queue = create_queue(client, name, 1)
    for batch in queue.iterate_batches(read_shard):
        count_batch(table, batch, 0)
        if batch == 2:
            break
        table.push_async([batch], [[0, -1]])
    count_batch(table, 99)  # It belongs to no batch.
    assert [(shard.state, shard.batch_index) for shard in queue.get_progress().shards] == [("pending", 2)]

    repeats = []
    for batch in (batches := queue.iterate_batches(read_shard)):
        repeats.append((batch, batches.is_repeat))
        count_batch(table, batch, 0)
        client.push_pull({table: ([batch], [[0, -1]])}, {table: [batch]})
    assert repeats == [(2, True), (3, False)]
    assert read_counts(table, 1) == [[1] * 4] * 2
    assert table.pull([99])[0, 0] == 1


def test_a_stalled_worker_loses_its_shard_and_takes_another(cluster, client, name, table):
    queue = client.create_queue(name, lease_timeout_s=0.05, max_attempt_count=100)
    queue.add_shards(["0"])
    stalled_batches = queue.iterate_batches(read_shard)
    count_batch(table, next(stalled_batches))
    stalled_batch = next(stalled_batches)
    with cluster.connect(bfloat16=True) as other:
        for batch in other.get_queue(name).iterate_batches(read_shard):
            count_batch(other.get_table(name), batch)
            if batch == 2:
                break
    count_batch(table, stalled_batch)
    queue.add_shards(["1"])
    queue.seal()
    for batch in stalled_batches:
        count_batch(table, batch)
    assert read_counts(table, 2)[0] == [1] * 8


def test_a_failing_shard_is_reported_and_can_be_skipped(cluster, client, name, table):
    queue = create_queue(client, name, 2, max_attempt_count=2)

    def read_or_fail(shard, start_index):
        for batch in read_shard(shard, start_index):
            if batch == 1:
                raise OSError("bad footer")
            yield batch

    def train():
        for batch in queue.iterate_batches(read_or_fail):
            count_batch(table, batch)

    for _ in range(2):
        with pytest.raises(OSError, match="bad footer"):
            train()
    with pytest.raises(chainps.ConflictError, match='"0" at batch 1: OSError: bad footer'):
        train()
    assert queue.get_progress().failed_shards == ["0"]
    assert "bad footer" in run_queue_command(cluster, "status", name).stdout
    assert run_queue_command(cluster, "skip", name, "0").returncode == 0
    train()
    assert read_counts(table, 2)[0] == [1, 0, 0, 0, 1, 1, 1, 1]


def test_a_failed_asynchronous_push_keeps_its_shard_unfinished(client, name, table):
    queue, dropped_table = create_queue(client, name, 1), client.create_table(name + "-dropped", 1)
    client.drop_table(dropped_table.name)

    def train():
        for batch in queue.iterate_batches(read_shard):
            count_batch(table, batch) if batch < 3 else dropped_table.push_async([0], [[1]])

    with pytest.raises(chainps.NotFoundError):
        train()
    assert [shard.batch_index for shard in queue.get_progress().shards] == [2]


def test_an_idle_endless_shard_does_not_starve_another(client, name):
    queue = client.create_queue(name, lease_timeout_s=0.01, max_attempt_count=1)
    queue.add_shards(["idle", "busy"], endless=True)

    def read_partition(partition, start_index):
        while partition == "idle":
            yield None
        yield from range(start_index, 10**9)

    assert next(queue.iterate_batches(read_partition)) == 0


def test_closing_the_client_releases_its_shard(cluster, client, name):
    queue = create_queue(client, name, 1, lease_timeout_s=3600)
    with cluster.connect() as other:
        batches = other.get_queue(name).iterate_batches(read_shard)
        next(batches)
    assert list(queue.iterate_batches(read_shard)) == [0, 1, 2, 3]
    with pytest.raises(chainps.UnsupportedOperationError, match="was closed"):
        next(batches)


def test_refuses_pushes_that_have_no_single_position(client, name, table):
    queue, errors = create_queue(client, name, 2), []

    def push_in_thread():
        with pytest.raises(chainps.UnsupportedOperationError, match="another thread") as error:
            count_batch(table, 0)
        errors.append(error)

    for _ in queue.iterate_batches(read_shard):
        (thread := threading.Thread(target=push_in_thread)).start()
        thread.join()
        with pytest.raises(chainps.UnsupportedOperationError, match="only one position"):
            next(queue.iterate_batches(read_shard))
        break
    assert errors


def test_refuses_invalid_arguments(client, name):
    queue = client.create_queue(name)
    with pytest.raises(TypeError, match="names must be a list"):
        queue.add_shards("part-0")
    with pytest.raises(ValueError, match="1 to 4096 bytes"):
        queue.add_shards(["a", ""])
    with pytest.raises(ValueError, match="lease_timeout_s"):
        client.create_queue(name, lease_timeout_s=float("nan"))
    with pytest.raises(chainps.NotFoundError):
        client.get_queue(name + "-absent")
    assert queue.get_progress().shard_count == 0


def test_command_line_manages_a_queue(cluster, client, name):
    assert run_queue_command(cluster, "create", name, "--lease-timeout", "5").returncode == 0
    result = run_queue_command(cluster, "add", name, "0", "--shards-file", "-", input="\ufeff1\r\n\r\n0\r\n")
    assert result.stdout == "Added 2 shards; the queue already had 1.\n"
    assert run_queue_command(cluster, "seal", name).returncode == 0
    assert list(client.create_queue(name, lease_timeout_s=5).iterate_batches(read_shard)) == list(range(8))
    assert json.loads(run_queue_command(cluster, "status", name, "--json").stdout)["completed_count"] == 2
    assert run_queue_command(cluster, "drop", name).returncode == 0
    assert "does not exist" in run_queue_command(cluster, "status", name).stderr


WORKER_SOURCE = """
import os, sys, chainps
cluster_file, signal_number, fault_index = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
with chainps.connect(cluster_file) as client:
    table = client.get_table("counts")
    read_shard = lambda name, start_index: (int(name) * 4 + index for index in range(start_index, 4))
    for index, batch in enumerate(client.get_queue("samples").iterate_batches(read_shard)):
        table.push_async(range(64 * batch, 64 * batch + 64), [[-1]] * 64)
        if index == fault_index:
            print(flush=True)
            os.kill(os.getpid(), signal_number)
"""


def test_no_sample_is_lost_or_repeated_through_faults_and_a_restore(tmp_path):
    shard_count, workers = 12, []

    def run_worker_until_fault(signal_number, fault_index):
        command = [sys.executable, "-c", WORKER_SOURCE, cluster.cluster_file, str(signal_number), str(fault_index)]
        workers.append(subprocess.Popen(command, stdout=subprocess.PIPE))
        with workers[-1].stdout as output:
            output.readline()
        return workers[-1]

    def check_counts():
        with cluster.connect() as client:
            client.sync()
            assert client.get_queue("samples").get_progress().completed_count == shard_count
            assert (client.get_table("counts").pull(range(shard_count * BATCH_COUNT * 64)) == 1).all()

    try:
        with chainps.LocalCluster(servers=3, spares=1, ranges=6) as cluster:
            with cluster.connect() as client:
                client.create_table("counts", 1, chainps.SGD(1))
                create_queue(client, "samples", shard_count, lease_timeout_s=0.2, max_attempt_count=100)
                paused_worker = run_worker_until_fault(signal.SIGSTOP, 5)
                run_worker_until_fault(signal.SIGKILL, 6)
                client.save_checkpoint(tmp_path / "checkpoint")
            cluster.kill_node("server-0")
            run_worker_until_fault(signal.SIGKILL, 3)
            assert run_worker_until_fault(0, -1).wait() == 0
            paused_worker.send_signal(signal.SIGCONT)
            assert paused_worker.wait() == 0
            check_counts()
        with chainps.LocalCluster(servers=3, ranges=3, restore=tmp_path / "checkpoint") as cluster:
            assert run_worker_until_fault(0, -1).wait() == 0
            check_counts()
    finally:
        for worker in workers:
            worker.kill()
            worker.wait()

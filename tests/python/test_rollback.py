import contextlib
import itertools
import json
import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from test_queue_positions import interrupt_admission

import chainps
from chainps._command import run_command

SHARD_COUNT, BATCH_COUNT = 4, 3


@pytest.fixture(scope="module")
def cluster():
    with chainps.LocalCluster(ranges=4) as cluster:
        yield cluster


def roll_back(cluster, target, **options):
    return run_command("rollback", cluster=cluster.cluster_file, to=target, **options)


def read_shard(name, start_index):
    return (int(name) * BATCH_COUNT + index for index in range(start_index, BATCH_COUNT))


def test_a_client_gets_errors_until_it_accepts_the_rollback(cluster, name, tmp_path):
    with cluster.connect(name, timeout=120) as client:
        table = client.create_table(name, 1, chainps.SGD(1))
        table.push([0], [[-1]])
        client.accept_rollback()
        client.save_checkpoint(tmp_path)
        table.push([0], [[-1]])
        later_table = client.create_table(name + "-later", 1)
        with pytest.raises(chainps.Error, match="no checkpoint of this model is from"):
            roll_back(cluster, "1h")
        run_command("checkpoints pin", str(tmp_path), cluster=cluster.cluster_file)
        assert json.loads(run_command("checkpoints list", cluster=cluster.cluster_file, json=True))[-1]["pinned"]

        roll_back(cluster, tmp_path)
        for _ in range(2):
            with pytest.raises(chainps.RolledBackError):
                table.pull([0])
        client.accept_rollback()
        assert (table.pull([0]).item(), client.last_step) == (1, 1)
        table.push([0], [[-10]])
        assert table.pull([0]).item() == 11
        with pytest.raises(chainps.Error, match="another cluster"):
            later_table.push([0], [[1]])


@pytest.mark.parametrize(
    ("skips_data", "expected_counts"), [(False, [1] * 12), (True, [1] * 4 + [0] * 4 + [1] * 4)], ids=["repeat", "skip"]
)
def test_an_iterator_continues_by_itself(cluster, client, name, tmp_path, skips_data, expected_counts):
    torch = pytest.importorskip("torch", minversion="2.6")
    import chainps.torch

    rows = chainps.torch.Embedding(
        None, 1, client=client, name=name, optimizer=chainps.SGD(1), initializer=chainps.Zeros()
    )
    layer = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(layer.weight)
    tower = chainps.torch.AveragedDense(layer, client=client, name=name, sync_interval=1)
    optimizers = [chainps.torch.Optimizer(rows), torch.optim.SGD(tower.parameters(), 1)]
    queue = client.create_queue(name, lease_timeout_s=3600)
    queue.add_shards(map(str, range(SHARD_COUNT)))
    queue.seal()
    batches = queue.iterate_batches(read_shard, prefetch=lambda batch: rows.prefetch([batch]))
    for iteration, batch in enumerate(batches):
        if iteration == 4:
            client.sync()
            client.save_checkpoint(tmp_path)
        elif iteration == 8:
            client.flush()
            roll_back(cluster, tmp_path, skip_data=skips_data)
        loss = -rows(torch.tensor([batch])).sum() - (not batches.is_repeat) * tower(torch.ones(1)).sum()
        loss.backward()
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()
    client.sync()
    assert rows.table.pull(range(SHARD_COUNT * BATCH_COUNT)).ravel().tolist() == expected_counts
    assert sum(expected_counts) <= layer.weight.item() <= sum(expected_counts) + 1  # The void batch may be local.
    assert queue.get_progress().is_finished
    assert not list(cluster.data_dir.glob("checkpoints/rollback-*"))


@pytest.mark.parametrize("seed", range(2))
def test_generated_loops_with_faults_apply_each_acknowledged_push_once(cluster, client, name, tmp_path, seed):
    """All pushes of a batch have the same row. The last run of the batch tells which of them have succeeded."""
    push_count, shard_count, faults, iterations = 3, 10, random.Random(seed), itertools.count()
    table = client.create_table(name, push_count, chainps.SGD(1, max_gradient_norm=9))
    queue = client.create_queue(name, max_attempt_count=1000)
    queue.add_shards(map(str, range(shard_count)))
    queue.seal()
    expected = np.full((shard_count * BATCH_COUNT, push_count), -1)

    def push(batch, column):
        gradient = faults.choice([-1, -1, -1, -100, -100 if batches.is_repeat else np.nan])
        update = {table: ([batch], np.eye(push_count)[[column]] * gradient)}
        step, kind = faults.choice([None, client.last_step + 2]), faults.choice(["plain", "async", "timeout", "signal"])
        call_count, repeats_step = faults.randrange(12), faults.random() < 0.5  # No draw depends on a timeout.
        try:
            if kind == "async":
                return client.push_async(update, step).result()
            with interrupt_admission(call_count if kind == "signal" and not batches.is_repeat else None):
                return client.push(update, step, timeout=0 if kind == "timeout" else None)
        except chainps.PushTimeoutError as error:
            return client.push(update, error.step) if repeats_step else error.future.result()
        except (chainps.TimeoutError, KeyboardInterrupt):
            return client.push(update, step)

    while not queue.get_progress().is_finished:
        for batch in (batches := queue.iterate_batches(read_shard, prefetch=faults.choice([None, id]))):
            if (iteration := next(iterations)) == 8:
                client.save_checkpoint(tmp_path)
            elif iteration == 20:
                roll_back(cluster, tmp_path)
            for column in range(break_index := faults.choice([1, 2, 3, *[push_count + 1] * 7]))[:push_count]:
                expected[batch, column] = 0
                with contextlib.suppress(chainps.InvalidArgumentError):
                    push(batch, column)
                    expected[batch, column] = 1
            if break_index <= push_count:
                break
        batches.close()
        client.accept_rollback()
    assert table.pull(range(len(expected))).tolist() == expected.tolist()


def test_push_after_an_explicit_accept_beside_an_open_iterator_is_refused(cluster, client, table, name, tmp_path):
    (queue := client.create_queue(name)).add_shards(["0"])
    client.save_checkpoint(tmp_path)
    next(batches := queue.iterate_batches(read_shard))
    roll_back(cluster, tmp_path)
    client.accept_rollback()
    with pytest.raises(chainps.UnsupportedOperationError, match="close"):
        table.push([0], [[-1, 0]])
    table.push([next(batches)], [[-1, 0]])
    batches.close()
    table.push([0], [[0, -1]])
    assert table.pull([0]).tolist() == [[1, 1]]


def test_future_of_a_timed_out_push_follows_a_rollback(cluster, client, table, name, tmp_path):
    (queue := client.create_queue(name)).add_shards(["0"])
    queue.seal()
    client.save_checkpoint(tmp_path)
    for iteration, batch in enumerate(queue.iterate_batches(read_shard)):
        if iteration == 0:
            roll_back(cluster, tmp_path)
        try:
            table.push([batch], [[-1, 0]], timeout=0)
        except chainps.PushTimeoutError as error:
            error.future.result()
    assert table.pull(range(BATCH_COUNT)).tolist() == [[1, 0]] * BATCH_COUNT


def test_first_read_of_a_weight_follows_a_rollback(cluster, client, name, tmp_path):
    pytest.importorskip("torch", minversion="2.6")
    from chainps.torch import Embedding

    model = Embedding(1, 1, client=client, name=name, initializer=chainps.Constant(3))
    (queue := client.create_queue(name)).add_shards(["0"])
    client.save_checkpoint(tmp_path)
    for _ in queue.iterate_batches(read_shard):
        for _ in range(2):
            roll_back(cluster, tmp_path)
            assert model.weight.item() == 3
        break


def test_modules_use_nothing_from_before_the_rollback(cluster, name, tmp_path):
    torch = pytest.importorskip("torch", minversion="2.6")
    from job_support import build_counter, increment_counter

    import chainps.torch

    with cluster.connect(name) as client:
        dense, ids = build_counter(client, name, is_dense=True)[0], torch.tensor([0])
        increment_counter(dense)
        tower = chainps.torch.AveragedDense(torch.nn.Linear(1, 1), client=client, name=name + "-tower")
        client.save_checkpoint(tmp_path)
        tower(torch.ones(1))
        increment_counter(dense)
        dense.prefetch()
        client.flush()
        roll_back(cluster, tmp_path)
        with pytest.raises(chainps.ConflictError, match="precedes the initialization"):
            client.accept_rollback()
        with pytest.raises(chainps.Error, match="another cluster"):
            tower(torch.ones(1))
        assert dense(ids).item() == 1
        assert build_counter(client, name + "-new", is_dense=True)[0](ids).item() == 0


def test_skip_data_refuses_a_job(cluster, client, name, tmp_path):
    client.create_queue(name)
    job_table = client.create_table("chainps.job/" + name, 1024)
    client.save_checkpoint(tmp_path)
    with pytest.raises(chainps.Error, match="chainps queue skip"):
        roll_back(cluster, tmp_path, skip_data=True)
    client.drop_table(job_table.name)


def test_rollback_reaches_a_rank_that_waits_for_the_push_of_another(cluster, table, name, tmp_path):
    def push_and_accept(rank):
        with pytest.raises(chainps.RolledBackError):
            rank.push({table: ([0], [[1, 1]])}) if rank.local_rank == 1 else rank.pull({table: [0]})
        rank.accept_rollback()

    with ThreadPoolExecutor() as executor:
        ranks = list(executor.map(lambda rank: cluster.connect(name, ranks_per_session=2, local_rank=rank), range(2)))
        table.client.save_checkpoint(tmp_path)
        roll_back(cluster, tmp_path)
        list(executor.map(push_and_accept, ranks))
        list(executor.map(lambda rank: rank.get_table(name).push([0], [[-1, -1]]), ranks))
    assert ranks[0].get_table(name).pull([0]).tolist() == [[2, 2]]
    for rank in reversed(ranks):
        rank.close()
    table.client.accept_rollback()


def test_iterator_does_not_continue_in_a_dropped_queue_of_the_same_name(cluster, client, name, tmp_path):
    client.create_queue(name).seal()
    client.save_checkpoint(tmp_path)
    client.drop_queue(name)
    queue = client.create_queue(name)
    queue.add_shards(["0"])
    with pytest.raises(chainps.NotFoundError, match="did not exist at the restored checkpoint"):
        for _ in queue.iterate_batches(read_shard):
            roll_back(cluster, tmp_path)
            client.sync()


def test_calls_of_a_queue_follow_a_rollback_in_its_loop(cluster, client, name, tmp_path):
    table, queue = client.create_table(name, 1, chainps.SGD(1)), client.create_queue(name)
    queue.add_shards(["0"])
    queue.seal()
    client.save_checkpoint(tmp_path)
    shard_counts, prefetched_batches = [], []
    for batch in queue.iterate_batches(read_shard, prefetch=prefetched_batches.append):
        assert prefetched_batches.pop(0) == batch
        if not shard_counts:
            roll_back(cluster, tmp_path)
        shard_counts.append(queue.get_progress().shard_count)
        table.push([batch], [[-1]])
    assert shard_counts == [1] * (2 + BATCH_COUNT)
    assert table.pull(range(BATCH_COUNT)).ravel().tolist() == [1] * BATCH_COUNT


@pytest.mark.parametrize(
    ("owner", "function"), [(chainps._native.ShardQueue, "open"), (chainps.Client, "_follow_session")]
)
def test_interrupted_accept_rollback_may_be_repeated(cluster, client, name, tmp_path, monkeypatch, owner, function):
    def raise_interrupt(*_):
        raise KeyboardInterrupt

    table, queue = client.create_table(name, 1, chainps.SGD(1)), client.create_queue(name)
    queue.add_shards(["0"])
    client.save_checkpoint(tmp_path)
    table.push([0], [[-1]])
    roll_back(cluster, tmp_path)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(owner, function, raise_interrupt)
        client.accept_rollback()
    client.accept_rollback()
    assert (queue.get_progress().pending_count, table.pull([0]).item(), client.last_step) == (1, 0, 0)


def test_client_of_a_replaced_model_saves_no_checkpoint(cluster, client, table, tmp_path):
    client.save_checkpoint(tmp_path / "first")
    table.push([0], [[1, 1]])
    client.flush()
    roll_back(cluster, tmp_path / "first")
    with pytest.raises(chainps.RolledBackError):
        client.save_checkpoint(tmp_path / "second")
    assert not (tmp_path / "second").exists()
    client.accept_rollback()


@pytest.mark.parametrize("command", ["rollback", "restore"])
def test_queue_keeps_its_later_shards_and_its_seal(cluster, client, name, tmp_path, command):
    table, queue = client.create_table(name, 1, chainps.SGD(1)), client.create_queue(name)
    names = [index.zfill(size) for index, size in [("0", 1), ("1", 56), ("2", 4096), ("3", 57), ("4", 1)]]
    queue.add_shards(names[:1])
    client.save_checkpoint(tmp_path)
    queue.add_shards(names[1:3])
    queue.add_shards(names[3:], endless=True)
    queue.skip_shards(names[4:])
    queue.seal()
    for batch in queue.iterate_batches(read_shard):
        table.push([batch], [[-1]])
        if batch == 3 * BATCH_COUNT:
            break
    if command == "rollback":
        roll_back(cluster, tmp_path)
    else:
        run_command("restore", str(tmp_path), cluster=cluster.cluster_file)
    client.accept_rollback()
    assert queue.get_progress() == chainps.QueueProgress(5, 4, 0, 0, 1, 0, True, False, [])
    assert queue.add_shards(names) == 0
    for batch in (batches := queue.iterate_batches(read_shard)):
        assert batches.shard_name == names[batch // BATCH_COUNT]
        table.push([batch], [[-1]])
    assert table.pull(range(5 * BATCH_COUNT)).ravel().tolist() == [1] * 4 * BATCH_COUNT + [0] * BATCH_COUNT


def test_checkpoint_of_another_cluster_gets_no_shard_of_the_replaced_one(tmp_path):
    for shard_name in ("saved", "replaced"):
        with chainps.LocalCluster(ranges=1) as cluster:
            with cluster.connect() as client:
                client.create_queue("clicks").add_shards([shard_name])
                client.save_checkpoint(tmp_path / shard_name)
            run_command("restore", str(tmp_path / "saved"), cluster=cluster.cluster_file)
            with cluster.connect() as client:
                assert client.get_queue("clicks").get_progress().shard_count == 1

"""alter_table, and the hyperparameter weight_decay."""

import concurrent.futures
import dataclasses
import subprocess
import threading

import numpy as np
import pytest

import chainps

IDS = np.arange(64)  # They reach every range.
ONES = np.ones((len(IDS), 2))


def run_alter_table(cluster, name, *options):
    command = ["chainps", "alter-table", "--cluster", cluster.cluster_file, "--table", name, *options]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def test_another_workers_next_push_meets_the_new_definition(cluster, table):
    table.push(IDS, ONES)
    with cluster.connect() as other:
        altered = other.alter_table(table.name, optimizer=chainps.SGD(lr=0.25, weight_decay=2))
    assert altered.optimizer == chainps.SGD(lr=0.25, weight_decay=2)
    rows = table.client.push_pull({table: (IDS, ONES)}, {table: IDS})[table]
    assert (rows == -1 - 0.25 * (1 - 2)).all()
    table.push(IDS, ONES, lr=1.0)  # The table's former default.
    assert (table.pull(IDS) == -0.75 - (1 - 1.5)).all()
    assert table.client.last_step == 3


def test_each_push_meets_one_definition_while_the_table_is_altered(cluster, client, name):
    table = client.create_table(name, 2, chainps.Adagrad(lr=1, eps=0))
    last_exponent = 10

    def alter_repeatedly():
        with cluster.connect() as other:
            for exponent in range(1, last_exponent + 1):
                other.alter_table(name, optimizer=chainps.Adagrad(lr=4**exponent, eps=2**exponent - 1))

    thread = threading.Thread(target=alter_repeatedly)
    thread.start()
    ids, is_last = [], False
    while not is_last:
        is_last = not thread.is_alive()
        for _ in range(4):
            ids.append(IDS + len(IDS) * len(ids))
            table.push_async(ids[-1], ONES)
        client.flush()
    steps = -table.pull(np.array(ids)).reshape(len(ids), -1)
    assert (steps == steps[:, :1]).all()
    assert set(steps[:, 0]) <= {2**exponent for exponent in range(last_exponent + 1)}
    assert (np.diff(steps[:, 0]) >= 0).all()
    assert steps[-1, 0] == 2**last_exponent


def test_a_program_with_an_earlier_definition_still_starts(client, name):
    client.create_table(name, 2, chainps.Adam(lr=0.5))
    policy = chainps.RowPolicy(ttl_s=3600, max_row_count=10**9, min_push_count=2, on_memory_limit="skip")
    client.alter_table(name, row_policy=policy)
    client.alter_table(name, optimizer=chainps.Adam(lr=0.1, betas=(0.8, 0.9), weight_decay=0.01))
    table = client.create_table(name, 2, chainps.Adam(lr=0.5))
    assert (table.optimizer, table.row_policy) == (chainps.Adam(0.1, (0.8, 0.9), weight_decay=0.01), policy)
    with pytest.raises(chainps.ConflictError, match="ttl_s = 3600, but the request has 60; alter_table changes that"):
        client.create_table(name, 2, table.optimizer, row_policy=dataclasses.replace(policy, ttl_s=60))


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"optimizer": chainps.SGD()}, "optimizer adagrad, which cannot change to sgd"),
        ({"optimizer": chainps.Adagrad(initial_accumulator_value=1)}, "initial_accumulator = 0"),
        ({"optimizer": chainps.Adagrad(weight_decay=-1)}, "weight_decay must be in .* got -1"),
        ({"optimizer": chainps.Adagrad(weight_decay_mode="L2")}, "weight_decay_mode must be 'l2' or 'decoupled'"),
        ({"row_policy": chainps.RowPolicy(ttl_s=0)}, "ttl_s must be in .* got 0"),
        ({"row_policy": chainps.RowPolicy(ttl_s=float("nan"))}, "ttl_s must be in .* got nan"),
        ({"row_policy": chainps.RowPolicy(max_row_count=0)}, "max_row_count must be from 1"),
        ({"row_policy": chainps.RowPolicy(min_push_count=0)}, "min_push_count must be from 1"),
        ({"row_policy": chainps.RowPolicy(on_memory_limit="drop")}, "on_memory_limit must be 'fail' or 'skip'"),
    ],
)
def test_invalid_settings_change_nothing(client, name, settings, message):
    client.create_table(name, 2, chainps.Adagrad())
    with pytest.raises(chainps.InvalidArgumentError, match=message):
        client.alter_table(name, **settings)
    table = client.get_table(name)
    assert (table.optimizer, table.row_policy) == (chainps.Adagrad(), chainps.RowPolicy())


def test_only_an_existing_sparse_table_takes_a_policy(client, name):
    with pytest.raises(chainps.NotFoundError):
        client.alter_table(name, row_policy=chainps.RowPolicy(ttl_s=60))
    client.create_tensor(name, 4)
    with pytest.raises(chainps.InvalidArgumentError, match="dense tensor"):
        client.alter_table(name, row_policy=chainps.RowPolicy(ttl_s=60))


def test_the_command_changes_only_the_given_settings(cluster, client, name):
    client.create_table(name, 2, chainps.Adagrad(lr=0.5), row_policy=chainps.RowPolicy(ttl_s=600, min_push_count=2))
    options = [
        "--ttl-s",
        "none",
        "--max-row-count",
        "1000",
        "--weight-decay",
        "0.1",
        "--weight-decay-mode",
        "decoupled",
    ]
    assert "ttl_s none, max_row_count 1000, min_push_count 2" in run_alter_table(cluster, name, *options).stdout
    assert "--l1 does not apply to table" in run_alter_table(cluster, name, "--l1", "1").stderr
    assert "--ttl-s must be a positive number or none" in run_alter_table(cluster, name, "--ttl-s", "7d").stderr
    table = client.get_table(name)
    assert table.optimizer == chainps.Adagrad(lr=0.5, weight_decay=0.1, weight_decay_mode="decoupled")
    assert table.row_policy == chainps.RowPolicy(max_row_count=1000, min_push_count=2)


def step_like_fbgemm(optimizer, values, accumulator, gradient):
    """Returns the values and the accumulator of one row after a step of row-wise Adagrad."""
    is_l2 = optimizer.weight_decay_mode == "l2"
    accumulator += np.mean((gradient + is_l2 * optimizer.weight_decay * values) ** 2)
    step_size = optimizer.lr / (np.sqrt(accumulator) + optimizer.eps)
    decay = (step_size if is_l2 else optimizer.lr) * optimizer.weight_decay
    return (1 - decay) * values - step_size * gradient, accumulator


@pytest.mark.parametrize("mode", ["l2", "decoupled"])
def test_weight_decay_of_rowwise_adagrad(client, name, mode):
    optimizer = chainps.RowWiseAdagrad(lr=0.1, weight_decay=0.3, weight_decay_mode=mode)
    table = client.create_table(name, 11, optimizer, chainps.Normal())
    values, idle_row, accumulator = *table.pull([1, 2]).astype(np.float64), 0
    table.assign(2, idle_row)
    for gradient in np.random.default_rng(0).normal(size=(5, 11)):
        table.push(1, gradient)
        values, accumulator = step_like_fbgemm(optimizer, values, accumulator, gradient)
    np.testing.assert_allclose(table.pull([1, 2]), [values, idle_row], atol=1e-5)


@pytest.mark.parametrize(("rule", "torch_rule"), [("SGD", "SGD"), ("Adagrad", "Adagrad"), ("Adam", "AdamW")])
def test_weight_decay_equals_that_of_torch(client, name, rule, torch_rule):
    torch = pytest.importorskip("torch")
    table = client.create_table(name, 11, getattr(chainps, rule)(lr=0.1, weight_decay=0.3), chainps.Normal())
    parameter = torch.nn.Parameter(torch.from_numpy(table.pull(1)))
    reference = getattr(torch.optim, torch_rule)([parameter], lr=0.1, weight_decay=0.3)
    for gradient in np.random.default_rng(0).normal(size=(5, 11)).astype(np.float32):
        table.push(1, gradient)
        parameter.grad = torch.from_numpy(gradient)
        reference.step()
    np.testing.assert_allclose(table.pull(1), parameter.detach(), atol=1e-5)


def test_an_altered_definition_survives_a_restart_a_restore_and_an_export(tmp_path):
    optimizer, policy = chainps.SGD(lr=0.25, weight_decay=2), chainps.RowPolicy(ttl_s=86400, max_row_count=10**6)

    def check_definition(client):
        table = client.get_table("item")
        assert (table.optimizer, table.row_policy) == (optimizer, policy)
        table.push(IDS, ONES)
        assert (table.pull(IDS) == -0.75).all()

    with chainps.LocalCluster(tmp_path / "data", ranges=4) as cluster, cluster.connect() as client:
        client.create_table("item", 2, chainps.SGD(lr=1)).push(IDS, ONES)
        for ttl_s in range(3600, 3620):  # More versions than a checkpoint keeps.
            client.alter_table("item", row_policy=chainps.RowPolicy(ttl_s=ttl_s))
        client.alter_table("item", optimizer=optimizer, row_policy=policy)
        client.save_checkpoint(tmp_path / "checkpoint")
    with chainps.LocalCluster(tmp_path / "data") as cluster, cluster.connect() as client:
        check_definition(client)
    with chainps.LocalCluster(ranges=4, restore=tmp_path / "checkpoint") as cluster, cluster.connect() as client:
        client.create_table("item", 2, chainps.SGD(lr=1))
        check_definition(client)
        assert client.alter_table("item", optimizer=chainps.SGD(lr=2)).lr == 2
        client.drop_table("item")
        subprocess.run(["chainps", "export", tmp_path / "checkpoint", "--output", tmp_path / "export"], check=True)
        subprocess.run(["chainps", "import", tmp_path / "export", "--cluster", cluster.cluster_file], check=True)
        check_definition(client)


def test_simultaneous_commands_keep_each_others_settings(cluster, client, table):
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        for value in range(100_000, 100_008):
            options = [f"--{option}={value}" for option in ("ttl-s", "max-row-count", "learning-rate", "weight-decay")]
            results = executor.map(lambda option: run_alter_table(cluster, table.name, option), options)
            assert [result.stderr for result in results if result.returncode != 0] == []
            altered = client.get_table(table.name)
            assert altered.row_policy == chainps.RowPolicy(ttl_s=value, max_row_count=value)
            assert altered.optimizer == chainps.SGD(lr=value, weight_decay=value)


def test_the_tables_of_queues_and_jobs_refuse_alterations_and_deletions(client, name):
    client.create_queue(name).add_shards(["a"])
    client.create_table(f"chainps.job/{name}", 1)
    tables = [table for table in client.list_tables() if table.name.startswith("chainps.")]
    assert len(tables) >= 6
    for table in tables:
        with pytest.raises(chainps.InvalidArgumentError, match="holds the state of a queue or job"):
            client.alter_table(table.name, row_policy=chainps.RowPolicy(ttl_s=1))
        with pytest.raises(chainps.InvalidArgumentError, match="holds the state of a queue or job"):
            table.delete_rows([0])
        client.alter_table(table.name, row_policy=chainps.RowPolicy())
    assert client.get_queue(name).get_progress().pending_count == 1


@pytest.mark.parametrize("element_count", [257, 300])
def test_the_padding_of_a_tensor_counts_neither_in_its_decay_nor_in_its_norm(client, name, element_count):
    optimizer = chainps.RowWiseAdagrad(lr=0.1, weight_decay=0.1, max_gradient_norm=1)
    tensor = client.create_tensor(name, (element_count,), optimizer, chainps.Constant(1))
    reference = client.create_table(f"{name}.reference", element_count - 256, optimizer, chainps.Constant(1))
    gradient = np.full(element_count, -0.05, np.float32)
    gradient[-1] = 0.75
    updates = {tensor: (None, gradient), reference: (0, gradient[256:])}
    for _ in range(10):
        client.push(updates)
        rows = client.push_pull(updates, {tensor: None, reference: 0})
        assert (rows[tensor][256:] == rows[reference]).all()
    gradient[-1] = 1.01
    with pytest.raises(chainps.InvalidArgumentError, match=r"block 1 has norm 1\.0"):
        tensor.push(None, gradient)

"""chainps.torch with deletions, row policies and altered tables."""

import time

import pytest
import torch
from job_support import COUNTER_OPTIONS, crash_if, open_attempt, read_counts

import chainps
from chainps.torch import Embedding, EmbeddingBag, Optimizer, resume

pytestmark = pytest.mark.usefixtures("configure_torch")


def increment_rows(model, optimizer, ids):
    optimizer.zero_grad()
    model(torch.tensor(ids)).neg().sum().backward()
    optimizer.step()


def test_a_module_creates_and_compares_the_policy(client, name):
    policy = chainps.RowPolicy(ttl_s=3600, min_push_count=2)
    assert EmbeddingBag(None, 4, client=client, name=name, row_policy=policy).table.row_policy == policy
    assert Embedding(None, 4, client=client, name=name).table.row_policy == policy
    with pytest.raises(chainps.ConflictError, match="ttl_s = 3600, but the request has none"):
        Embedding(None, 4, client=client, name=name, row_policy=chainps.RowPolicy())


@pytest.mark.parametrize("is_altered", [False, True])
def test_load_reaches_a_row_that_is_removed_before_its_commit(cluster, client, name, is_altered):
    policy = chainps.RowPolicy(ttl_s=3600)
    with cluster.connect(name) as job_client:
        model = Embedding(
            3, 1, client=job_client, name=name, row_policy=None if is_altered else policy, **COUNTER_OPTIONS
        )
        client.alter_table(name, row_policy=policy)
        for _ in (job := resume(job_client, {})).iterate_batches(range(1)):
            increment_rows(model, Optimizer(model), [0, 1])

        def load_rows():
            model.load_state_dict({"weight": torch.full((3, 1), 7.0)})
            client.get_table(name).delete_rows([0])  # It stands for an expiry, but would count as a worker's write.
            job_client._own_workers.add(client._native.get_worker_hash())
            client.flush()

        job.run_once("load", load_rows)
    assert read_counts(cluster, name, 3) == [7] * 3


def test_pretrained_rows_that_may_expire_need_an_initializer(client, name):
    options = {"client": client, "name": name, "row_policy": chainps.RowPolicy(ttl_s=3600)}
    with pytest.raises(chainps.InvalidArgumentError, match="removes pretrained rows"):
        Embedding.from_pretrained(torch.ones(2, 4), **options)
    model = Embedding.from_pretrained(torch.ones(2, 4), initializer=chainps.Zeros(), **options)
    model.table.delete_rows([0])
    assert model(torch.tensor([0, 1])).tolist() == [[0] * 4, [1] * 4]


@pytest.mark.parametrize("is_pretrained", [False, True])
def test_deletion_of_a_row_from_the_setup_needs_an_initializer(client, name, is_pretrained):
    def build_model(**options):
        if is_pretrained:
            return Embedding.from_pretrained(torch.full((2, 1), 0.5), client=client, **options)
        torch.nn.init.constant_((model := Embedding(2, 1, client=client, **options)).weight, 0.5)
        return model

    with pytest.raises(chainps.UnsupportedOperationError, match="pass initializer"):
        (model := build_model(name=name)).table.delete_rows([0])
    assert model(torch.arange(2)).tolist() == [[0.5], [0.5]]
    (model := build_model(name=f"{name} declared", initializer=chainps.Zeros())).table.delete_rows([0])
    assert model(torch.arange(2)).tolist() == [[0], [0.5]]


def test_nn_init_of_rows_that_may_expire_needs_an_initializer(client, name):
    model = Embedding(2, 1, client=client, name=name, row_policy=chainps.RowPolicy(ttl_s=3600))
    with pytest.raises(chainps.UnsupportedOperationError, match="pass initializer"):
        torch.nn.init.constant_(model.weight, 0.5)


def test_program_with_nn_init_restarts_after_a_policy_was_added(cluster, name):
    for _ in range(2):
        with cluster.connect() as client:
            torch.nn.init.constant_((model := Embedding(2, 1, client=client, name=name)).weight, 0.5)
            assert model(torch.tensor(0)).item() == 0.5
            client.alter_table(name, row_policy=chainps.RowPolicy(ttl_s=3600))


@pytest.mark.xfail(raises=AssertionError, reason="another handle does not know the module's setup")
def test_row_that_another_client_removes_returns_to_its_value_from_nn_init(cluster, client, name):
    torch.nn.init.constant_((model := Embedding(2, 1, client=client, name=name)).weight, 0.5)
    client.flush()
    with cluster.connect() as other_client:
        other_client.get_table(name).delete_rows([0])
    client.sync()
    assert model(torch.tensor(0)).item() == 0.5


def test_padding_stays_zero_after_its_row_has_expired(client, name):
    model = Embedding(10, 4, padding_idx=0, client=client, name=name)
    initial_row = model(torch.tensor([0, 1]))[1]
    client.alter_table(name, row_policy=chainps.RowPolicy(ttl_s=1))
    deadline = time.monotonic() + 60
    while model.table.count_rows() > 0:
        assert time.monotonic() < deadline
        time.sleep(0.1)
    assert model(torch.tensor([0, 1])).tolist() == [[0] * 4, initial_row.tolist()]
    assert model.state_dict()["weight"][:2].tolist() == [[0] * 4, initial_row.tolist()]


def test_a_repeated_batch_does_not_delete_again(cluster, name):
    for crash_index in (2, None):
        with open_attempt(cluster, name) as client:
            model = Embedding(3, 1, client=client, name=name, **COUNTER_OPTIONS)
            optimizer = Optimizer(model)
            for index in resume(client, {"model": model, "optimizer": optimizer}).iterate_batches(range(4)):
                increment_rows(model, optimizer, [0, 1, 2])
                if index == 1:
                    model.table.delete_rows([1])
                crash_if(index == crash_index)
    assert read_counts(cluster, name, 3) == [4, 2, 4]


def test_run_once_deletes_once_and_reads_its_deletion(cluster, name):
    def delete_row():
        model.table.delete_rows([1, 1])
        assert (model.table.pull([0, 1]).ravel().tolist(), model.table.list_ids().tolist()) == ([1, 0], [0])

    for is_crash in (True, False):
        with open_attempt(cluster, name) as client:
            model = Embedding(2, 1, client=client, name=name, **COUNTER_OPTIONS)
            optimizer = Optimizer(model)
            job = resume(client, {"model": model, "optimizer": optimizer})
            for epoch in range(2):
                for _ in job.iterate_batches(range(1), epoch=epoch):
                    increment_rows(model, optimizer, [0, 1])
                    crash_if(is_crash and epoch == 1)
                if epoch == 0:
                    assert job.run_once("erase", delete_row) == is_crash
    assert read_counts(cluster, name, 2) == [2, 1]


def test_an_unchanged_job_resumes_with_the_new_rate_after_an_alteration(cluster, name):
    for crash_index in (0, None):
        with open_attempt(cluster, name) as client:
            model = Embedding(1, 1, client=client, name=name, **COUNTER_OPTIONS)
            optimizer = Optimizer(model)
            for index in resume(client, {"model": model, "optimizer": optimizer}).iterate_batches(range(2)):
                increment_rows(model, optimizer, [0])
                crash_if(index == crash_index)
        with cluster.connect() as operator:
            altered = chainps.SGD(lr=4, weight_decay=0.125)
            operator.alter_table(name, optimizer=altered, row_policy=chainps.RowPolicy(ttl_s=3600))
    assert read_counts(cluster, name, 1) == [1 + 4 * (1 - 0.125)]

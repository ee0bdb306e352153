"""Programs whose restart would train a wrong model. Each is refused, and its correct form works."""

import copy
import types

import numpy as np
import pytest
import torch
from job_support import (
    BATCH_COUNT,
    COUNTER_OPTIONS,
    CounterPair,
    Holder,
    crash_if,
    increment_counter,
    open_attempt,
    read_counts,
)
from torch.utils.data import TensorDataset, random_split

import chainps
from chainps.torch import Embedding, Optimizer, keep_server_rows, resume

SAMPLES = torch.arange(BATCH_COUNT)

pytestmark = pytest.mark.usefixtures("configure_torch")


def build_counters(client, name):
    return Embedding(BATCH_COUNT, 1, client=client, name=name, **COUNTER_OPTIONS)


def train_batch(model, ids):
    model(torch.as_tensor(ids[0] if isinstance(ids, list) else ids)).neg().sum().backward()
    Optimizer(model).step()
    model.zero_grad()


def train_epoch(cluster, name, dataset, crash_index=None, *, worker_id=None, job_name=None, **options):
    with open_attempt(cluster, worker_id or name) as client:
        model = build_counters(client, name)
        for ids in (job := resume(client, {}, save_interval=2, name=job_name)).iterate_batches(dataset, **options):
            train_batch(model, ids)
            crash_if(job.batch_index == crash_index)


def permute_samples(seed):
    return torch.randperm(BATCH_COUNT, generator=torch.Generator().manual_seed(seed))


@pytest.mark.parametrize(
    "make_dataset",
    [
        lambda seed: random_split(SAMPLES, [1.0], torch.Generator().manual_seed(seed))[0],
        lambda seed: TensorDataset(permute_samples(seed)),
        lambda seed: permute_samples(seed).tolist(),
    ],
    ids=["split", "tensors", "list"],
)
def test_other_order_is_refused_within_an_epoch(cluster, name, make_dataset):
    train_epoch(cluster, name, make_dataset(0), 2, batch_size=2)
    with pytest.raises(chainps.ConflictError, match="another order"):
        train_epoch(cluster, name, make_dataset(1), batch_size=2)
    for seed in range(2):  # A complete epoch reads no data.
        train_epoch(cluster, name, make_dataset(seed), batch_size=2)
    assert read_counts(cluster, name) == [1] * BATCH_COUNT


@pytest.mark.parametrize("batch_size", [1, 4])
def test_sequence_of_batches_may_grow_but_not_change_its_batch_size(cluster, name, batch_size):
    train_epoch(cluster, name, SAMPLES[:10].split(2), 2)
    with pytest.raises(chainps.ConflictError, match="another batch size"):
        train_epoch(cluster, name, SAMPLES.split(batch_size))
    train_epoch(cluster, name, SAMPLES.split(2))
    assert read_counts(cluster, name) == [1] * BATCH_COUNT


def test_restart_with_another_worker_id_needs_the_name_of_the_job(cluster, name):
    train_epoch(cluster, name, SAMPLES, 5)
    for _ in range(2):
        with pytest.raises(chainps.ConflictError, match=f"pass name='{name}'"):
            train_epoch(cluster, name, SAMPLES, worker_id=f"{name} on another host")
    train_epoch(cluster, name, SAMPLES, worker_id=f"{name} on another host", job_name=name)
    assert read_counts(cluster, name) == [1] * BATCH_COUNT


@pytest.mark.parametrize("is_first_pretrained", [False, True])
def test_other_pretrained_values_are_refused(cluster, name, is_first_pretrained):
    def load_rows(client, value):
        return Embedding.from_pretrained(torch.full((1, 1), value), False, client=client, name=name, **COUNTER_OPTIONS)

    for _ in range(2):
        with cluster.connect() as client:
            increment_counter(load_rows(client, 0.0) if is_first_pretrained else build_counters(client, name))
    with cluster.connect() as client:
        with pytest.raises(chainps.ConflictError, match=r"from_pretrained\(\) of these values"):
            load_rows(client, 5.0)
        with keep_server_rows():
            model = load_rows(client, 5.0)
        assert model(torch.tensor(0)).item() == 2


def test_pretrained_values_may_have_some_random_rows(cluster, name):
    for seed in range(2):
        values = torch.ones(BATCH_COUNT, 1)
        values[BATCH_COUNT // 2 :] = seed
        with cluster.connect() as client:
            increment_counter(Embedding.from_pretrained(values, False, client=client, name=name, **COUNTER_OPTIONS))
    assert read_counts(cluster, name) == [3] + [1] * 5 + [0] * 6


def test_checksum_of_the_data_neither_expands_sparse_items_nor_includes_caches(cluster, name):
    for crash_position in [(1, 0), None]:
        sparse_items = [torch.sparse_coo_tensor([[0], [index]], [1.0], (2**20, 2**30)) for index in range(2)]
        items = [(features, types.SimpleNamespace()) for features in sparse_items]
        with open_attempt(cluster, name) as client:
            model, job = build_counters(client, name), resume(client, {})
            for epoch in range(job.epoch, 2):
                for features, batch in job.iterate_batches(items, epoch=epoch):
                    batch.cached_ids = features.coalesce().indices()[1]
                    train_batch(model, batch.cached_ids)
                    crash_if((epoch, job.batch_index) == crash_position)
    assert read_counts(cluster, name, 2) == [2, 2]


def test_run_once_must_not_change_an_attribute_of_a_module(cluster, name):
    with cluster.connect(name) as client:
        model = torch.nn.Sequential(build_counters(client, name), torch.nn.Dropout(0.5))
        job = resume(client, {"model": model})
        assert job.run_once("mode", model.eval)
        with pytest.raises(chainps.UnsupportedOperationError, match=r"objects\['model'\].1.p to 0.1"):
            job.run_once("dropout", lambda: setattr(model[1], "p", 0.1))


def test_push_outside_the_batches_is_refused_for_the_tables_of_the_job(cluster, name):
    for is_restart in (False, True):
        with cluster.connect(name) as client:
            table, results = (client.create_table(key, 1, **COUNTER_OPTIONS) for key in (name, f"{name} results"))
            job = resume(client, {})
            if job.is_new:
                table.assign([0], [[10]])
            for _ in job.iterate_batches(range(2)):
                table.push([0], [[-1]])
            for push in (table.push, table.assign):
                with pytest.raises(chainps.UnsupportedOperationError, match="outside the batches"):
                    push([0], [[1]])
            results.assign([0], [[int(is_restart)]])
            job.run_once("reset", lambda table=table: table.assign([1], [[7]]))
    assert read_counts(cluster, name, 2) == [12, 7]
    assert read_counts(cluster, f"{name} results", 1) == [1]


def test_optimizer_without_its_layers_is_refused(cluster, name):
    layer = torch.nn.Linear(1, 1)
    optimizer = torch.optim.SGD(layer.parameters())
    with cluster.connect(name) as client:
        with pytest.raises(chainps.InvalidArgumentError, match="a restart would reset them"):
            resume(client, {"optimizer": optimizer})
        assert resume(client, {"optimizer": optimizer, "layer": layer}).is_new


def test_new_argument_of_a_scheduler_is_refused(cluster, name):
    def run_program(step_count):
        with cluster.connect(name) as client:
            model = build_counters(client, name)
            scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer := Optimizer(model), step_count)
            for ids in resume(client, {"rows": optimizer, "schedule": scheduler}).iterate_batches(SAMPLES[:1]):
                train_batch(model, ids)

    run_program(3)
    with pytest.raises(chainps.ConflictError, match="T_max=6"):
        run_program(6)
    run_program(3)


def read_ahead(batches):
    batch = next(batches)
    for next_batch in batches:
        yield batch
        batch = next_batch


def test_reading_a_queue_ahead_is_refused_at_every_start(cluster, name):
    for _ in range(2):
        with cluster.connect(name) as client:
            model, queue = build_counters(client, name), client.create_queue(name)
            queue.add_shards(["only"])
            queue.seal()
            batches = resume(client, {}).iterate_batches(queue, lambda _, start_index: SAMPLES[start_index:])
            with pytest.raises(chainps.UnsupportedOperationError, match="reading ahead"):
                [train_batch(model, ids) for ids in read_ahead(batches)]
    assert read_counts(cluster, name) == [0] * BATCH_COUNT


@pytest.mark.parametrize("is_reading_ahead", [False, True])
def test_accumulation_may_defer_its_backward_pass_but_not_read_ahead(cluster, name, is_reading_ahead):
    with cluster.connect(name) as client:
        model, job, pending_ids = build_counters(client, name), resume(client, {}), []
        batches = job.iterate_batches(SAMPLES, accumulation_steps=3)
        if is_reading_ahead:
            with pytest.raises(chainps.UnsupportedOperationError, match="reading ahead"):
                for ids in read_ahead(batches):
                    train_batch(model, ids) if job.is_step_due else model(ids).sum().backward()
            return
        for ids in batches:
            pending_ids.append(ids)
            if job.is_step_due:
                train_batch(model, torch.stack(pending_ids))
                pending_ids.clear()
    assert read_counts(cluster, name) == [1] * BATCH_COUNT


def test_early_stopping_does_not_end_a_job_before_its_saved_run_once(cluster, name):
    def run_program(crash_epoch, divisor=1):
        with open_attempt(cluster, name) as client:
            model, bad_epoch_count = CounterPair(client, name, False), Holder(0)
            job = resume(client, {"model": model, "stopping": bad_epoch_count})
            for epoch in range(job.epoch, 4):
                for _ in job.iterate_batches(range(1), epoch=epoch):
                    model.increment_weights()
                bad_epoch_count.value = bad_epoch_count.value + 1 if epoch == 1 else 0
                if bad_epoch_count.value / divisor == 2:
                    break
                job.run_once(f"epoch {epoch}", lambda: None)
                crash_if(epoch == crash_epoch)

    run_program(1)
    with pytest.raises(ZeroDivisionError):  # The refusal does not replace another error.
        run_program(None, divisor=0)
    with pytest.raises(chainps.ConflictError, match="early stopping"):
        run_program(None)


def test_stopped_job_does_not_reopen_after_its_successor_has_begun(cluster, name):
    def run_program(first_epoch_count, has_crash):
        with open_attempt(cluster, name) as client:
            model = CounterPair(client, name, False)
            for stage, epoch_count in [("first", first_epoch_count), ("second", 2)]:
                job = resume(client, {"model": model}, name=f"{name} {stage}")
                for epoch in range(job.epoch, epoch_count):
                    for _ in job.iterate_batches(range(1), epoch=epoch):
                        model.increment_weights()
                        crash_if(has_crash and stage == "second")
            return model()

    run_program(1, True)
    with pytest.raises(chainps.ConflictError, match="has followed epoch 0"):
        run_program(2, False)
    assert run_program(1, False) == [3, 3]


def read_saved_weights(directory, name):
    with chainps.open_checkpoint(directory) as snapshot:
        snapshot.load_job_state(name, {"model": (model := CounterPair(snapshot, name, False))})
        return model()


def train_and_keep_states(client, name):
    model, states = CounterPair(client, name, False), []
    job = resume(client, {"model": model})
    for epoch in range(3):
        for _ in job.iterate_batches(range(1), epoch=epoch):
            model.increment_weights()
        states.append(copy.deepcopy(model.state_dict()))
    return model, states


def test_checkpoint_has_the_layers_of_a_load_after_the_loop(cluster, name, tmp_path):
    with cluster.connect(name) as client, cluster.connect() as operator:
        model, states = train_and_keep_states(client, name)
        for index in (1, 0):
            model.load_state_dict(states[index])
            operator.save_checkpoint(tmp_path / f"early {index}")
            with pytest.raises(chainps.ConflictError, match=r"next client.flush\(\)"):
                read_saved_weights(tmp_path / f"early {index}", name)
            client.save_checkpoint(tmp_path / f"flushed {index}")
            assert read_saved_weights(tmp_path / f"flushed {index}", name) == [index + 1] * 2
        model.load_state_dict(states[1])
        del model
    with cluster.connect() as operator:
        operator.save_checkpoint(tmp_path / "closed")
    assert read_saved_weights(tmp_path / "closed", name) == [2, 2]


def test_checkpoint_has_the_layers_of_a_new_model_or_refuses_the_job(cluster, name, tmp_path):
    with cluster.connect(name) as client:
        _model, states = train_and_keep_states(client, name)
        CounterPair(client, name, False).load_state_dict(states[1])
        client.save_checkpoint(tmp_path / "model")
        CounterPair(client, name, False).remote.load_state_dict({"weight": states[0]["remote.weight"]})
        client.save_checkpoint(tmp_path / "rows")
    assert read_saved_weights(tmp_path / "model", name) == [2, 2]
    with pytest.raises(chainps.ConflictError, match="the job's objects"):
        read_saved_weights(tmp_path / "rows", name)


def test_checkpoint_with_a_part_of_run_once_refuses_to_load_the_job(cluster, name, tmp_path, monkeypatch):
    with open_attempt(cluster, name) as client:
        model = CounterPair(client, name, False)
        job = resume(client, {"model": model})
        for _ in job.iterate_batches(range(1)):
            model.increment_weights()
        monkeypatch.setattr(job._store, "_apply_staged_writes", lambda _: crash_if(True))
        job.run_once("scale", lambda: model.scale_weights(10))
    with cluster.connect(name) as client:
        client.save_checkpoint(tmp_path / "partial")
        resume(client, {"model": CounterPair(client, name, False)})
        client.save_checkpoint(tmp_path / "complete")
    with pytest.raises(chainps.ConflictError, match="only a part"):
        read_saved_weights(tmp_path / "partial", name)
    assert read_saved_weights(tmp_path / "complete", name) == [10, 10]


def test_damaged_size_of_a_saved_state_is_refused_before_it_is_allocated(cluster, client, name):
    train_epoch(cluster, name, SAMPLES[:1])
    table = client.get_table(f"chainps.job/{name}")
    header = table.pull([0])
    header[0, 9] = 64  # The bytes 27 to 29, so the state has over 1 GiB.
    table.assign([0], header)
    client.flush()
    with pytest.raises(chainps.InvalidArgumentError, match="is damaged"):
        train_epoch(cluster, name, SAMPLES[:1])


class CustomSamples(torch.utils.data.Dataset):
    def __init__(self, order, make_column):
        self.column, self.get_sample = make_column(order), order.__getitem__
        self.negative_ids = torch.randint(2**40, (len(order),))

    def __len__(self):
        return len(self.negative_ids)

    def __getitem__(self, index):
        return self.get_sample(index)


@pytest.mark.parametrize(
    "make_column",
    [
        lambda order: [(f"/{id(order)}/{index}.png", 0) for index in order],
        lambda order: [{"text": f"\ud800 {index}"} for index in order],
        lambda order: np.array(order).astype(str),
        lambda order: np.array(order)[:, None],
        lambda order: torch.tensor(order).bfloat16(),
    ],
)
def test_custom_dataset_in_another_order_is_refused(cluster, name, make_column):
    def run_program(order, has_crash):
        with open_attempt(cluster, name) as client:
            table = client.create_table(name, 1, **COUNTER_OPTIONS)
            for index in resume(client, {}).iterate_batches(CustomSamples(order, make_column)):
                table.push([index], [[-1]])
                crash_if(has_crash)

    run_program([0, 1, 2], True)
    with pytest.raises(chainps.ConflictError, match="another order"):
        run_program([2, 1, 0], False)
    run_program([0, 1, 2], False)
    assert read_counts(cluster, name, 3) == [1] * 3

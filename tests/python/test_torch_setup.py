"""A module's setup is stored once, its repetition is skipped, and other writes are applied or refused."""

import contextlib
import copy
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from test_torch_distributed import RANK_COUNT
from test_torch_distributed import run_ranks as run_ranks
from torch import distributed, nn
from torch.nn.parallel import DistributedDataParallel

pytest.importorskip("torch", minversion="2.6")

import chainps
from chainps.torch import Dense, Embedding, Optimizer, keep_server_rows, overwrite_server_rows, resume
from chainps.torch.server_tables import proposals

IDS = torch.arange(2)

pytestmark = pytest.mark.usefixtures("configure_torch")


@pytest.fixture(params=[False, True], ids=["embedding", "dense"])
def is_dense(request):
    return request.param


def build_model(client, name, is_dense, **options):
    """Returns a model whose two values are 8, and the layer that has them."""
    options |= {"client": client, "name": name, "optimizer": chainps.SGD(1)}
    if is_dense:
        return Dense(layer := nn.Embedding.from_pretrained(torch.full((2, 1), 8.0), False), **options), layer
    return (layer := Embedding(2, 1, initializer=chainps.Constant(8), **options)), layer


def read_values(model):
    return model(IDS).flatten().tolist()


def take_step(model):
    """Adds 1 to each value."""
    model.zero_grad()
    Optimizer(model).step(lambda: model(IDS).neg().sum().backward())


def run_program(cluster, name, is_dense, set_up=lambda _: None):
    """Returns the values after the setup, and then takes a step."""
    with cluster.connect(name) as client:
        model, layer = build_model(client, name, is_dense)
        with torch.no_grad():
            set_up(layer)
        values = read_values(model)
        take_step(model)
        return values


def load_weight(layer, value):
    layer.load_state_dict({"weight": torch.full((2, 1), float(value))})


SETUP_WRITES = {
    "scaling": (lambda layer: layer.weight.mul_(0.5), [4, 4]),
    "addition": (lambda layer: layer.weight.data.add_(IDS[:, None]), [8, 9]),
    "copy": (lambda layer: layer.weight.detach().copy_(torch.ones(2, 1)), [1, 1]),
    "row": (lambda layer: layer.weight[0].zero_(), [0, 8]),
    "slice": (lambda layer: layer.weight.__setitem__(slice(1, None), 3), [8, 3]),
    "mask": (lambda layer: layer.weight.__setitem__(IDS > 0, 3), [8, 3]),
    "data": (lambda layer: setattr(layer.weight, "data", layer.weight.data / 4), [2, 2]),
    "parameter": (lambda layer: setattr(layer, "weight", nn.Parameter(torch.ones(2, 1))), [1, 1]),
    "out": (lambda layer: torch.mul(layer.weight, 2, out=layer.weight), [16, 16]),
    "limit": (lambda layer: setattr(layer.weight, "data", layer.weight.data.clamp(max=8)), [8, 8]),
}


@pytest.mark.parametrize("write", SETUP_WRITES)
def test_writes_of_the_first_setup_are_applied_once(cluster, name, is_dense, write):
    set_up, expected = SETUP_WRITES[write]
    for step in range(3):
        assert run_program(cluster, name, is_dense, set_up) == [value + step for value in expected]


@pytest.mark.parametrize("write", SETUP_WRITES)
def test_new_write_in_a_repeated_setup_is_refused(cluster, name, is_dense, write):
    run_program(cluster, name, is_dense, lambda layer: layer.weight[1].add_(0))
    for _ in range(2):
        with pytest.raises(chainps.ConflictError, match="is initialized, and its setup had no"):
            run_program(cluster, name, is_dense, SETUP_WRITES[write][0])
    assert run_program(cluster, name, is_dense) == [9, 9]


def test_write_to_other_elements_is_a_new_write(cluster, name, is_dense):
    run_program(cluster, name, is_dense, lambda layer: layer.weight[0].zero_())
    with pytest.raises(chainps.ConflictError, match="no zero_ of these elements"):
        run_program(cluster, name, is_dense, lambda layer: layer.weight[1].zero_())


@pytest.mark.parametrize("initializer", ["trunc_normal_", "orthogonal_", "eye_", "xavier_uniform_", "reset_parameters"])
def test_new_initializer_in_a_repeated_setup_is_skipped(cluster, name, is_dense, initializer):
    def initialize(layer):
        layer.reset_parameters() if initializer == "reset_parameters" else getattr(nn.init, initializer)(layer.weight)
        assert layer.weight.flatten().tolist() == [9, 9]

    run_program(cluster, name, is_dense)
    assert run_program(cluster, name, is_dense, initialize) == [9, 9]


@pytest.mark.parametrize(("block", "expected"), [(keep_server_rows, 9), (overwrite_server_rows, 4.5)])
def test_block_skips_or_applies_a_new_write(cluster, name, is_dense, block, expected):
    def halve_weight(layer):
        with block():
            layer.weight.data.mul_(0.5)

    run_program(cluster, name, is_dense)
    assert run_program(cluster, name, is_dense, halve_weight) == [expected] * 2


def test_skipped_replacement_keeps_its_source(cluster, name, is_dense):
    source = torch.ones(2, 1)
    for step in range(2):
        assert run_program(cluster, name, is_dense, lambda layer: setattr(layer.weight, "data", source))[0] == 1 + step
    assert source.eq(1).all()


def test_write_through_numpy_belongs_to_the_setup_of_a_dense(cluster, name):
    def fill_weight(layer):
        layer.weight.detach().numpy().fill(1)

    assert [run_program(cluster, name, True, fill_weight) for _ in range(2)] == [[1, 1], [2, 2]]
    run_program(cluster, f"{name} other", True)
    with pytest.raises(chainps.ConflictError, match="no write through NumPy"):
        run_program(cluster, f"{name} other", True, fill_weight)


@pytest.mark.parametrize("is_overwriting", [False, True])
def test_reset_of_trained_buffers_in_setup_needs_an_overwrite(client, name, is_overwriting):
    for start in range(2):
        model = Dense(layer := nn.BatchNorm1d(1, momentum=1), client=client, name=name)
        with overwrite_server_rows() if is_overwriting else contextlib.nullcontext():
            layer.reset_running_stats()
            if is_overwriting:
                layer.bias.detach().numpy()[:] += 1
        state = model.state_dict()
        expected = (0, 1 + start) if is_overwriting else (2 * start, 0)
        assert (state["module.running_mean"].item(), state["module.bias"].item()) == expected
        model(torch.tensor([[1.0], [3.0]]))


@pytest.mark.parametrize("accumulation_steps", [1, 3])
def test_repeated_batches_do_not_update_the_buffers_again(cluster, name, accumulation_steps):
    for stop_index in (5, None):
        with cluster.connect(name) as client:
            model = Dense(nn.BatchNorm1d(1, momentum=None), client=client, name=name)
            job = resume(client, {"model": model})
            for index in job.iterate_batches(range(6), accumulation_steps=accumulation_steps):
                model(torch.full((2, 1), float(index))).sum().backward()
                if index == stop_index:
                    break
                if job.is_step_due:
                    Optimizer(model).step()
                    model.zero_grad()
            state = model.state_dict()
    assert (state["module.num_batches_tracked"], state["module.running_mean"]) == (6, pytest.approx(2.5))


def test_reset_of_buffers_between_the_epochs_of_a_job_is_refused(cluster, name):
    with cluster.connect(name) as client:
        model = Dense(layer := nn.BatchNorm1d(1, momentum=1), client=client, name=name)
        for _ in (job := resume(client, {"model": model})).iterate_batches(range(1)):
            Optimizer(model).step(lambda: model(torch.tensor([[1.0], [3.0]])).sum().backward())
        layer.running_mean.zero_()
        with pytest.raises(chainps.UnsupportedOperationError, match=r"running_mean.*run_once"):
            next(job.iterate_batches(range(1), epoch=1))
        assert layer.running_mean.item() == 2
        job.run_once("reset", layer.reset_running_stats)
        assert model.tables["running_mean"].pull().item() == 0


@pytest.mark.parametrize(
    "replace",
    [
        lambda weight: weight.detach().copy_(torch.ones(2, 1)),
        lambda weight: weight.view(-1).fill_(1),
        lambda weight: weight.__setitem__(slice(None), 1),
        lambda weight: torch._foreach_zero_([weight]),
        nn.init.eye_,
    ],
)
def test_every_form_of_a_replacement_is_refused_in_training(client, name, is_dense, replace):
    model, layer = build_model(client, name, is_dense)
    take_step(model)
    with torch.no_grad(), pytest.raises(chainps.UnsupportedOperationError, match="after its setup"):
        replace(layer.weight)
    assert read_values(model) == [9, 9]


@pytest.mark.parametrize("ending", ["with", "finally"])
def test_exception_discards_the_proposal(cluster, name, is_dense, ending):
    client = cluster.connect(name)
    with pytest.raises(ZeroDivisionError), client if ending == "with" else contextlib.closing(client):
        nn.init.ones_(build_model(client, name, is_dense)[1].weight)
        raise ZeroDivisionError
    assert run_program(cluster, name, is_dense, SETUP_WRITES["scaling"][0]) == [4, 4]


def test_copy_after_a_failed_start_is_refused_if_that_has_stored_its_setup(cluster, name, is_dense):
    with cluster.connect(name) as client:
        nn.init.normal_(build_model(client, name, is_dense)[1].weight)
    with cluster.connect(name) as client:
        model, layer = build_model(client, name, is_dense)
        nn.init.normal_(layer.weight)
        assert resume(client, {"model": model}).is_new
        with pytest.raises(chainps.ConflictError, match="its setup had no copy_"):
            layer.weight.data.copy_(torch.ones(2, 1))
        load_weight(layer, 1)
        assert read_values(model) == [1, 1]


@pytest.mark.parametrize(
    "read_rows",
    [lambda layer: layer.weight.data, lambda layer: layer.weight[IDS], lambda layer: layer.state_dict()["weight"]],
)
def test_failed_starts_scale_the_initial_rows_once(cluster, name, is_dense, read_rows):
    for _ in range(3):
        with cluster.connect(name) as client:
            model, layer = build_model(client, name, is_dense)
            nn.init.constant_(layer.weight, 6)
            assert resume(client, {"model": model}).is_new
            layer.weight.data.copy_(read_rows(layer) * 0.5)
            assert read_values(model) == [3, 3]


def test_copy_of_pulled_rows_is_refused(client, name):
    model, _ = build_model(client, name, is_dense=False)
    with pytest.raises(chainps.UnsupportedOperationError, match="after its setup"):
        model.weight.data.copy_(torch.from_numpy(model.table.pull(IDS)) * 0.5)


@pytest.mark.parametrize("event", ["forward pass", "backward pass", "table", "step", "flush", "batch"])
def test_event_ends_the_setup(cluster, client, name, is_dense, event):
    with cluster.connect(name) as worker_client:
        model, layer = build_model(worker_client, name, is_dense)
        nn.init.ones_(layer.weight)
        {
            "forward pass": lambda: model(IDS),
            "backward pass": lambda: layer.weight.sum().backward(),
            "table": layer.weight.table.count_rows,
            "step": Optimizer(build_model(worker_client, f"{name} other", False)[0]).step,
            "flush": worker_client.flush,
            "batch": lambda: next(resume(worker_client, {}).iterate_batches(range(1))),
        }[event]()
        assert read_values(build_model(client, name, is_dense, create=False)[0]) == [1, 1]
        with pytest.raises(chainps.UnsupportedOperationError):
            nn.init.zeros_(layer.weight)


def test_reads_and_conversions_do_not_end_the_setup(cluster, name, is_dense):
    with cluster.connect(name) as client:
        model, layer = build_model(client, name, is_dense)
        nn.init.constant_(layer.weight, 2)
        objects = {"model": model.double().float().cpu(), "rows": Optimizer(model)}
        for value in objects.values():
            value.load_state_dict(copy.deepcopy(value.state_dict()))
        resume(client, objects)
        layer.weight.data.add_(copy.deepcopy(layer).weight.data)
        assert read_values(model) == [4, 4]


def test_load_in_setup_is_a_proposal(cluster, name, is_dense):
    for step in range(2):
        with cluster.connect(name) as client:
            model, layer = build_model(client, name, is_dense)
            if (job := resume(client, {"model": model})).is_new:
                load_weight(layer, 2)
            layer.weight.data.mul_(3)
            for _ in job.iterate_batches(range(1), epoch=step):
                take_step(model)
            assert read_values(model) == [7 + step] * 2


def test_load_that_changes_an_initialized_table_ends_the_setup(cluster, name, is_dense):
    run_program(cluster, name, is_dense, SETUP_WRITES["scaling"][0])
    with cluster.connect(name) as client:
        model, layer = build_model(client, name, is_dense)
        load_weight(layer, 2)
        with pytest.raises(chainps.UnsupportedOperationError, match="after its setup"):
            layer.weight.data.mul_(0.5)
        assert read_values(model) == [2, 2]


@pytest.mark.parametrize("other_value", [2, 3])
def test_load_that_loses_to_another_proposal_is_skipped_only_if_they_are_equal(
    cluster, client, name, is_dense, other_value
):
    model, layer = build_model(client, name, is_dense)
    load_weight(layer, 2)
    run_program(cluster, name, is_dense, lambda layer: load_weight(layer, other_value))
    if other_value != 2:
        with pytest.raises(chainps.ConflictError, match="no load_state_dict"):
            model(IDS)
    assert read_values(model) == [other_value + 1] * 2


def test_evaluator_without_writes_leaves_the_table_uninitialized(cluster, client, name):
    assert read_values(build_model(client, name, False, padding_idx=1)[0]) == [8, 0]
    assert run_program(cluster, name, False, lambda layer: nn.init.ones_(layer.weight)) == [1, 1]


@pytest.mark.parametrize("is_pushed", [False, True])
def test_values_of_a_dense_constructor_initialize_its_tensors_only_once_they_are_trained(
    cluster, client, name, is_pushed
):
    model, layer = build_model(client, name, is_dense=True)
    nn.init.ones_(layer.weight)
    with cluster.connect() as other_client:
        with pytest.raises(chainps.NotFoundError, match="no values yet"):
            build_model(other_client, name, is_dense=True, create=False)
        table = other_client.get_table(f"{name}.weight")
        assert table.pull().tolist() == [[8], [8]]
        if is_pushed:
            table.push(None, [[-1], [-1]])
    assert read_values(model) == [9 if is_pushed else 1] * 2


def test_rows_without_a_record_adopt_the_first_setup_with_writes(cluster, client, name, is_dense, caplog):
    if is_dense:
        client.create_tensor(f"{name}.weight", (2, 1), chainps.SGD(1)).assign(None, [[3], [3]])
    else:
        client.create_table(name, 1, chainps.SGD(1), chainps.Constant(8)).assign(IDS, [[3], [3]])
    evaluator, layer = build_model(client, name, is_dense, create=False)
    with pytest.raises(chainps.ConflictError, match="no mul_"):
        layer.weight.data.mul_(0.5)
    assert read_values(evaluator) == read_values(build_model(client, name, is_dense)[0]) == [3, 3]
    assert [run_program(cluster, name, is_dense, SETUP_WRITES["scaling"][0])[0] for _ in range(2)] == [3, 4]
    assert "unknown setup" in caplog.text
    with pytest.raises(chainps.ConflictError, match="no add_"):
        run_program(cluster, name, is_dense, SETUP_WRITES["addition"][0])


def test_new_write_to_added_rows_is_applied(client, name):
    for row_count in (2, 3, 3):
        model = Embedding(row_count, 1, client=client, name=name, optimizer=chainps.SGD(1), initializer=chainps.Zeros())
        for row_id in range(row_count):
            model.weight.data[row_id] += 10 * row_count
        model.table.push([0], [[-1]])
    assert model(torch.arange(3)).flatten().tolist() == [23, 20, 30]


def test_edit_needs_training_or_a_forward_pass(client, name, is_dense):
    model, layer = build_model(client, name, is_dense)
    model(IDS)
    with pytest.raises(chainps.UnsupportedOperationError, match="add_ would overwrite"):
        layer.weight.data.add_(1)
    (outer_module := nn.Module()).forward = lambda: layer.weight.data.add_(1)
    outer_module()
    model(IDS).sum().backward()
    layer.weight.data.add_(1)
    assert read_values(model) == [10, 10]


def interrupt_large_proposal(cluster, name, monkeypatch):
    """Stores only the first half of a proposal of ones."""

    def write_and_fail(client, fields, pushes=(), write_records=proposals.write_records):
        write_records(client, fields, pushes)
        if pushes:
            raise ZeroDivisionError

    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError), cluster.connect() as client:
        patch.setattr(proposals, "write_records", write_and_fail)
        nn.init.ones_(build_large_embedding(client, name).weight)
        client.flush()


def build_large_embedding(client, name):
    return Embedding(
        2 * proposals.REQUEST_ELEMENT_COUNT // 1024, 1024, client=client, name=name, initializer=chainps.Zeros()
    )


@pytest.mark.parametrize("value", [0, 2])
def test_interrupted_proposal_is_replaced_whole(cluster, client, name, monkeypatch, value):
    monkeypatch.setattr(proposals, "CLAIM_TIMEOUT_S", 0.1)
    interrupt_large_proposal(cluster, name, monkeypatch)
    with pytest.raises(chainps.ConflictError, match="was interrupted"):
        build_large_embedding(client, name)(IDS)
    nn.init.constant_((model := build_large_embedding(client, name)).weight, value)
    assert np.unique(model.table.pull(np.arange(model.num_embeddings))).tolist() == [value]
    client.drop_table(name)


def test_racing_large_proposals_are_not_mixed(cluster, client, name):
    def run_worker(value):
        with cluster.connect() as worker_client:
            nn.init.constant_((model := build_large_embedding(worker_client, name)).weight, value)
            return model([0, model.num_embeddings - 1]).unique().tolist()

    with ThreadPoolExecutor(4) as executor:
        results = list(executor.map(run_worker, range(1, 5)))
    assert results == [results[0][:1]] * 4
    client.drop_table(name)


def load_on_one_rank(client, rank, name, is_dense, is_wrapped):
    model, layer = build_model(client, name, is_dense)
    nn.init.constant_(layer.weight, rank)
    if rank == 0:
        load_weight(layer, 5)
    model = DistributedDataParallel(model) if is_wrapped else model
    distributed.barrier()
    time.sleep(0.3 * (1 - rank))
    return read_values(model)


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_ranks_start_from_the_load_of_a_slower_rank(run_ranks, name, is_dense, is_wrapped):
    assert run_ranks(load_on_one_rank, name, is_dense, is_wrapped) == [[5, 5]] * RANK_COUNT


def load_after_an_edit_and_the_wrapper(client, rank, name, is_dense):
    model, layer = build_model(client, name, is_dense)
    layer.weight.data.normal_()
    DistributedDataParallel(model)
    time.sleep(0.3 * (1 - rank))
    load_weight(layer, 5)
    time.sleep(0.3 * (1 - rank))
    return read_values(model)


def test_faster_rank_keeps_the_signature_of_the_setup(run_ranks, name, is_dense):
    for _ in range(2):
        assert run_ranks(load_after_an_edit_and_the_wrapper, name, is_dense) == [[5, 5]] * RANK_COUNT


def halve_weight_of_each_rank(client, rank, name, is_dense):
    model, layer = build_model(client, name, is_dense)
    with overwrite_server_rows():
        with pytest.raises(chainps.UnsupportedOperationError, match="once for each rank"):
            layer.weight.data.mul_(0.5)
        wrapper = DistributedDataParallel(model)
        layer.weight.data.mul_(0.5)
    client.flush()
    distributed.barrier()
    return wrapper.module.state_dict().popitem()[1].flatten().tolist()


def test_overwriting_edit_of_ranks_is_applied_once_or_refused(run_ranks, name, is_dense):
    assert run_ranks(halve_weight_of_each_rank, name, is_dense) == [[4, 4]] * RANK_COUNT


def load_after_an_independent_worker(client, rank, name):
    model, layer = build_model(client, name, is_dense=False)
    take_step(model)
    distributed.barrier()
    load_weight(layer, 1)
    distributed.barrier()
    if rank == 0:
        with chainps.connect(client.cluster_file) as other_client:
            other_client.get_table(name).push(IDS, [[-1], [-1]])
    distributed.barrier()
    with pytest.raises(chainps.ConflictError, match="other workers"):
        load_weight(layer, 1)
    return read_values(model)


def test_load_may_erase_the_pushes_of_ranks_but_not_those_of_other_workers(run_ranks, name):
    assert run_ranks(load_after_an_independent_worker, name) == [[2, 2]] * RANK_COUNT


def train_dense_after_partial_load(anonymous_client, rank, name, initialize, epoch_count, load_delay_s=0):
    with chainps.connect(anonymous_client.cluster_file, f"{name} {rank}") as client:
        layer = nn.Embedding.from_pretrained(torch.full((1, 1), 14.0), freeze=False)
        model = nn.Sequential(Dense(layer, client=client, name=name, optimizer=chainps.SGD(1)), nn.PReLU())
        job = resume(client, {"model": model})
        state = model.state_dict()
        time.sleep(rank * load_delay_s)
        model.load_state_dict(state | {"1.weight": torch.ones(1)})
        initialize(layer.weight)
        wrapper, optimizer = DistributedDataParallel(model), Optimizer(model)
        for epoch in range(job.epoch, epoch_count):
            for _ in job.iterate_batches(range(RANK_COUNT), epoch=epoch):
                wrapper(torch.tensor([0])).neg().sum().backward()
                optimizer.step()
        client.sync()
        distributed.barrier()
        return layer.weight.item()


def halve_weight(weight):
    weight.data.mul_(0.5)


def fill_weight(weight):
    nn.init.constant_(weight, 7)


def test_failed_starts_of_ranks_scale_a_dense_once_after_a_partial_load(run_ranks, name):
    run_ranks(train_dense_after_partial_load, name, halve_weight, 0)
    assert run_ranks(train_dense_after_partial_load, name, halve_weight, 1) == [8, 8]


def test_late_partial_load_of_a_rank_keeps_the_initialization_of_a_dense(run_ranks, name):
    assert run_ranks(train_dense_after_partial_load, name, fill_weight, 1, 0.3) == [8, 8]

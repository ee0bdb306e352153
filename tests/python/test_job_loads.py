"""A job admits a load outside `run_once` only before its first save, or as its last operation."""

import contextlib
import copy

import pytest
import torch
from job_support import CounterPair, crash_if, load_counter, open_attempt

import chainps
from chainps.torch import Embedding, keep_server_rows, resume
from chainps.torch.jobs.store import JobStore

pytestmark = pytest.mark.usefixtures("configure_torch")


@pytest.fixture(params=[False, True], ids=["embedding", "dense"])
def run_program(request, cluster, name):
    """Each of two batches adds 1 to both weights. `prologue` and `epilogue` receive the job and the model."""

    def run_attempt(epilogue=None, prologue=None):
        with open_attempt(cluster, name) as client:
            job = resume(client, {"model": (model := CounterPair(client, name, request.param))})
            if prologue is not None:
                prologue(job, model)
            for _ in job.iterate_batches(range(2)):
                model.increment_weights()
            if epilogue is not None:
                epilogue(job, model)
            return model()

    return run_attempt


def load_best_model(job, model):
    load_counter(model, 7.0)


def load_best_model_once(job, model):
    job.run_once("best", lambda: load_best_model(job, model))


def train_next_epoch(job, model):
    for _ in job.iterate_batches(range(1), epoch=1):
        model.increment_weights()


def test_load_after_the_loop_is_repeated_by_a_restart(run_program):
    assert [run_program(load_best_model) for _ in range(3)] == [[7, 7]] * 3


@pytest.mark.parametrize(
    "use",
    [
        pytest.param(None, id="forward pass"),
        pytest.param(lambda _, model: model.state_dict(), id="state"),
        pytest.param(train_next_epoch, id="epoch"),
        pytest.param(lambda job, _: job.run_once("other", lambda: None), id="run_once"),
    ],
)
def test_restart_that_does_not_repeat_the_load_cannot_use_the_table(run_program, use):
    run_program(lambda job, model: (load_best_model(job, model), crash_if(True)))
    with pytest.raises(chainps.ConflictError, match=r"an earlier run has loaded .*run_once"):
        run_program(use and (lambda job, model: (use(job, model), crash_if(True))))
    with keep_server_rows():
        assert run_program() == [7, 2]
    assert run_program(load_best_model) == [7, 7]


def test_load_in_run_once_replaces_an_earlier_one_and_permits_training(run_program):
    def load_and_train(job, model):
        load_best_model_once(job, model)
        train_next_epoch(job, model)

    run_program(load_best_model)
    assert [run_program(load_and_train) for _ in range(2)] == [[8, 8]] * 2


@pytest.mark.parametrize("follow", [train_next_epoch, lambda job, _: job.run_once("other", lambda: None)])
def test_nothing_may_follow_a_load_outside_run_once(run_program, follow):
    with pytest.raises(chainps.UnsupportedOperationError, match=r"outside the batches.*run_once"):
        run_program(lambda job, model: (load_best_model(job, model), follow(job, model)))
    assert run_program(load_best_model) == [7, 7]


def test_another_job_cannot_train_a_table_that_was_loaded_after_the_loop(run_program, name):
    def train_second_stage(job, model):
        load_best_model(job, model)
        train_next_epoch(resume(model.remote.client, {}, name=f"{name} second"), model)

    with pytest.raises(chainps.UnsupportedOperationError, match="outside the batches"):
        run_program(train_second_stage)


def test_new_job_may_load_the_result_of_an_earlier_stage(run_program, name):
    def train_second_stage(_, model):
        job = resume(model.remote.client, {"model": model}, name=f"{name} second")
        if job.is_new:
            load_best_model(job, model)
        train_next_epoch(job, model)

    assert [run_program(train_second_stage) for _ in range(2)] == [[8, 8]] * 2


def test_load_before_the_saved_position_is_refused(run_program):
    assert run_program(prologue=lambda job, model: (model(), load_best_model(job, model))) == [9, 9]
    with pytest.raises(chainps.ConflictError, match=r"job\.is_new"):
        run_program(prologue=load_best_model)
    assert run_program() == [9, 9]


def test_crash_during_a_swap_after_the_loop_is_reported(run_program):
    def swap_values(job, model):
        backup = copy.deepcopy(model.state_dict())
        load_best_model(job, model)
        crash_if(True)
        model.load_state_dict(backup)

    run_program(swap_values)
    with pytest.raises(chainps.ConflictError, match="an earlier run has loaded"):
        run_program(swap_values)


def test_load_of_a_saved_job_before_resume_is_reported(run_program, cluster, name, request):
    run_program()
    with cluster.connect(name) as client:
        load_counter(model := CounterPair(client, name, request.node.callspec.params["run_program"]), 7.0)
        with pytest.raises(chainps.ConflictError, match="before resume"):
            resume(client, {"model": model})


@pytest.mark.parametrize("event", ["deletion", "saves"])
def test_load_succeeds_while_an_unrelated_job_changes(cluster, client, name, event, monkeypatch):
    def change_job_and_read(store):
        if store.table.name == f"chainps.job/{name}":
            monkeypatch.undo()
            if event == "deletion":
                other_client.drop_table(store.table.name)
            for key in ("first", "second") if event == "saves" else ():
                job.run_once(key, lambda: None)
        return read_record(store)

    with cluster.connect(name) as other_client:
        (job := resume(other_client, {})).run_once("initial", lambda: None)
        model, read_record = (
            Embedding.from_pretrained(torch.zeros(2, 1), client=client, name=name),
            JobStore.read_record,
        )
        client.flush()
        monkeypatch.setattr(JobStore, "read_record", change_job_and_read)
        model.load_state_dict({"weight": torch.ones(2, 1)})
        assert JobStore.read_record is read_record
        assert model.weight.tolist() == [[1], [1]]


@pytest.mark.parametrize("is_repeated", [False, True])
def test_snapshot_refuses_an_interrupted_final_load(cluster, name, tmp_path, is_repeated):
    def interrupt_load(*_):
        raise KeyboardInterrupt

    with cluster.connect(name) as client:
        model = CounterPair(client, name, False)
        for _ in resume(client, {"model": model}).iterate_batches(range(2)):
            model.increment_weights()
        state = {key: value * 5 for key, value in model.state_dict().items()}
        with model.local.register_load_state_dict_pre_hook(interrupt_load), pytest.raises(KeyboardInterrupt):
            model.load_state_dict(state)
        if is_repeated:
            model.load_state_dict(state)
        client.save_checkpoint(tmp_path)
    with chainps.open_checkpoint(tmp_path) as snapshot:
        model = CounterPair(snapshot, name, False)
        with contextlib.nullcontext() if is_repeated else pytest.raises(chainps.ConflictError):
            snapshot.load_job_state(name, {"model": model})
            assert model() == [10, 10]

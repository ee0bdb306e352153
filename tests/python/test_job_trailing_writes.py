"""A scalar operation after a job's loop is applied once, and a restart skips no other write there."""

import contextlib
import copy

import pytest
import torch

pytest.importorskip("torch", minversion="2.3")

import chainps
from chainps.torch import Dense, Embedding, Optimizer, overwrite_server_rows, resume

IDS = torch.arange(3)

pytestmark = pytest.mark.usefixtures("configure_torch")


class SimulatedCrashError(Exception):
    pass


@pytest.fixture(params=["embedding", "dense"])
def run_program(request, cluster, name):
    """Each batch adds 1 to all values. The program calls `write` after each epoch, and crashes at its end."""

    def run_attempt(write, epoch_count=1, has_break=False):
        with contextlib.suppress(SimulatedCrashError), cluster.connect(name) as client:
            options = {"client": client, "name": name, "optimizer": chainps.SGD(1)}
            if request.param == "dense":
                model = Dense(torch.nn.Embedding.from_pretrained(torch.zeros(3, 1), freeze=False), **options)
            else:
                model = Embedding(3, 1, initializer=chainps.Zeros(), **options)
            job = resume(client, {"model": model})
            for epoch in range(epoch_count):
                for batch in job.iterate_batches(range(5 if has_break else 2), epoch=epoch):
                    model.zero_grad()
                    model(IDS).neg().sum().backward()
                    Optimizer(model).step()
                    if has_break and batch == 1:
                        break
                with torch.no_grad():
                    write(model, next(model.parameters()))
            values = model(IDS).flatten().tolist()
            raise SimulatedCrashError
        return values

    return run_attempt


def load_constant(model, value):
    with overwrite_server_rows():
        model.load_state_dict({key: torch.full((3, 1), value) for key, _ in model.named_parameters()})


def scale_data(_, weight):
    weight.data *= 10


WRITES = {
    "scaling": lambda _, weight: weight.mul_(10),
    "operator": scale_data,
    "addition": lambda _, weight: weight.add_(1),
    "foreach": lambda _, weight: torch._foreach_mul_([weight], 10),
    "write without effect": lambda _, weight: weight.mul_(10).clamp_(min=0),
    "assignment": lambda _, weight: weight.fill_(3).mul_(10),
    "load": lambda model, weight: (load_constant(model, 7.0), weight.mul_(10)),
}


@pytest.mark.parametrize("kind", WRITES)
@pytest.mark.parametrize("has_break", [False, True])
def test_restarts_give_the_result_of_one_run(run_program, kind, has_break):
    local_model = torch.nn.Embedding.from_pretrained(torch.zeros(3, 1))
    for epoch_count in (1, 2):
        WRITES[kind](local_model, local_model.weight.add_(2))
        for _ in range(3):
            assert run_program(WRITES[kind], epoch_count, has_break) == local_model.weight.flatten().tolist()


def test_restart_makes_the_remaining_writes(run_program):
    run_program(lambda _, weight: weight.mul_(10))
    assert run_program(lambda _, weight: weight.mul_(10).mul_(10).add_(1)) == [201] * 3


def test_restart_completes_a_write_of_several_requests(run_program, monkeypatch):
    def send_and_crash(client, *args, **kwargs):
        send_write(client, *args, **kwargs)
        raise KeyboardInterrupt

    send_write = chainps.Client._send_write
    monkeypatch.setattr("chainps.torch.writes.split_requests", lambda count, _: (slice(i, i + 1) for i in range(count)))
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(chainps.Client, "_send_write", send_and_crash)
        run_program(WRITES["scaling"])
    assert run_program(WRITES["scaling"]) == [20] * 3


def test_other_operation_is_not_taken_for_one_that_the_restart_omits(run_program):
    run_program(lambda _, weight: weight.mul_(10))
    assert run_program(lambda _, weight: weight.div_(4)) == [5] * 3


@pytest.mark.xfail(strict=True, reason="only a scalar operation that is the only write to its rows is logged")
def test_several_writes_that_follow_an_epoch_are_applied_once(run_program):
    for _ in range(2):
        assert run_program(lambda _, weight: weight.mul_(10).add_(torch.ones(3, 1))) == [21] * 3


@pytest.mark.parametrize("restoration", ["copy", "division", "load"])
def test_temporary_scaling_is_made_again(run_program, restoration):
    def evaluate_scaled_values(model, weight):
        state = copy.deepcopy(model.state_dict())
        weight.mul_(4)
        assert model(IDS).flatten().tolist() == [8] * 3
        if restoration == "load":
            model.load_state_dict(state)
        elif restoration == "copy":
            weight.copy_(*state.values())
        else:
            weight.div_(4)

    for _ in range(3):
        assert run_program(evaluate_scaled_values) == [2] * 3


def test_restoration_is_not_taken_for_an_assignment_that_the_restart_omits(run_program):
    values, mask = torch.full((3, 1), 2.0), torch.eye(3, 1)
    assert run_program(lambda _, weight: weight.copy_(values).mul_(mask).copy_(values)) == [2] * 3
    assert run_program(lambda _, weight: weight.mul_(mask).copy_(values)) == [2] * 3


def test_complete_swap_is_made_again(run_program):
    def evaluate_other_values(model, weight):
        backup, other_values = weight.clone(), torch.rand(3, 1)
        weight.copy_(other_values)
        assert torch.equal(model(IDS), other_values)
        weight.copy_(backup)

    for _ in range(3):
        assert run_program(evaluate_other_values) == [2] * 3


def test_write_follows_the_deletion_of_the_job(run_program, name):
    def delete_job_and_scale(model, weight):
        model.client.drop_table(f"chainps.job/{name}")
        weight.mul_(10).add_(1)

    assert run_program(delete_job_and_scale) == [21] * 3


def test_swap_after_a_complete_epoch_does_not_make_the_rows_count_as_untrained(run_program):
    def swap_and_scale(model, weight):
        if next(epochs) == 0:
            backup = weight.clone()
            for values in (torch.ones(3, 1), backup):
                weight.copy_(values)
                model(IDS)
            weight.mul_(10)

    for _ in range(2):
        epochs = iter(range(2))
        assert run_program(swap_and_scale, epoch_count=2) == [22] * 3

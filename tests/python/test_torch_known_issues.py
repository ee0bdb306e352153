"""Programs that still give a wrong model without an error. journal/undecidable-mistakes.md tells why."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from job_support import COUNTER_OPTIONS, build_counter, crash_if, list_optimizer_objects, open_attempt, read_counts
from test_job_releases import restore_cluster

import chainps
from chainps.torch import Embedding, resume

pytestmark = pytest.mark.usefixtures("configure_torch")


def mark_wrong_result(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def allow_refusal():
    return contextlib.suppress(chainps.ConflictError, chainps.UnsupportedOperationError)


@mark_wrong_result("copy_ of a file and of unseeded random values are the same call")
def test_other_copied_initial_values_are_applied_or_refused(cluster, name):
    for value in (1.0, 2.0):
        with allow_refusal(), cluster.connect() as client:
            model = build_counter(client, name, False)[0]
            model.weight.data.copy_(torch.full((1, 1), value))
            assert model(torch.tensor(0)).item() == value


@mark_wrong_result("a job compares only the attributes of a custom dataset")
def test_custom_dataset_in_another_order_is_trained_once_or_refused(cluster, name):
    class Samples:  # As if it read a file that has been shuffled.
        def __len__(self):
            return 3

        def __getitem__(self, index):
            return order[index]

    for order in ([0, 1, 2], [2, 1, 0]):
        with allow_refusal(), open_attempt(cluster, name) as client:
            table = client.create_table(name, 1, **COUNTER_OPTIONS)
            for index in resume(client, {}).iterate_batches(Samples()):
                table.push([index], [[-1]])
                crash_if(order[0] == 0)
            assert read_counts(cluster, name, 3) == [1] * 3


@mark_wrong_result("only the states of objects are saved")
def test_variable_that_run_once_sets_is_restored_or_refused(cluster, name):
    for _ in range(2):
        with allow_refusal(), cluster.connect(name) as client:
            settings = {}
            resume(client, {}).run_once("configure", lambda settings=settings: settings.update(scale=2))
            assert settings == {"scale": 2}


@mark_wrong_result("it makes the calls of an independent worker")
def test_push_of_a_second_client_in_another_thread_is_applied_once_or_refused(cluster, name):
    for has_crash in (True, False):
        with allow_refusal(), open_attempt(cluster, name) as client, cluster.connect() as second_client:
            table = second_client.create_table(name, 1, **COUNTER_OPTIONS)
            for index in resume(client, {}).iterate_batches(range(2)):
                client.push({})
                with ThreadPoolExecutor() as executor:
                    executor.submit(table.push, [index], [[-1]]).result()
                crash_if(has_crash)
            assert read_counts(cluster, name, 2) == [1, 1]


@mark_wrong_result("it makes the calls of a restart")
def test_new_experiment_under_the_name_of_a_saved_job_trains_or_is_refused(cluster, name):
    for gradient in (-1, -10):
        with allow_refusal(), cluster.connect(name) as client:
            table = client.create_table(name, 1, **COUNTER_OPTIONS)
            for _ in resume(client, {}).iterate_batches(range(1)):
                table.push([0], [[gradient]])
            assert table.pull([0]).item() >= -gradient


@mark_wrong_result("version 0.2.0 has not recorded its writes")
def test_job_that_version_0_2_saved_applies_or_refuses_a_write_after_its_last_push():
    with restore_cluster("job_of_version_0_2") as cluster, cluster.connect("trainer-0") as client, allow_refusal():
        model = Embedding(25, 1, client=client, name="counts")
        for index in resume(client, {}, name="counts").iterate_batches(range(12)):
            model.table.push([index], [[-1]])
            if index == 6:  # The saved job has stopped here.
                model.weight.data[24] = 1
            model.table.push([12 + index], [[-1]])
        assert model.weight[24].item() == 1


@mark_wrong_result("version 0.2.0 has not recorded its setups")
def test_new_write_in_the_first_setup_after_an_upgrade_is_applied_or_refused():
    with restore_cluster("job_of_version_0_2") as cluster, cluster.connect("trainer-0") as client, allow_refusal():
        model = Embedding(25, 1, client=client, name="counts")
        model.weight.data.fill_(5)
        assert model(torch.tensor(0)).item() == 5


@mark_wrong_result("it makes the calls of a program that only initializes its tables")
def test_caught_interrupt_discards_an_unfinished_setup(cluster, name):
    for is_interrupted in (True, False):
        with allow_refusal(), cluster.connect() as client, contextlib.suppress(KeyboardInterrupt):
            model, layer = build_counter(client, name, True)
            if is_interrupted:
                raise KeyboardInterrupt
            torch.nn.init.ones_(layer.weight)
            assert model(torch.tensor(0)).item() == 1


@pytest.mark.filterwarnings("ignore:.*scheduler.step")
@mark_wrong_result("a job cannot predict the step of a custom scheduler")
def test_new_rate_before_the_step_of_a_custom_scheduler_is_kept_or_refused(cluster, name):
    class ConstantScheduler(torch.optim.lr_scheduler.LRScheduler):
        def get_lr(self):
            return [group["lr"] for group in self.optimizer.param_groups]

    for is_restart in (False, True):
        with allow_refusal(), open_attempt(cluster, name) as client:
            scheduler = ConstantScheduler(optimizer := torch.optim.SGD(torch.nn.Linear(1, 1).parameters(), 1))
            job = resume(client, list_optimizer_objects(optimizer) | {"scheduler": scheduler})
            if is_restart:
                optimizer.param_groups[0]["lr"] = 10
            scheduler.step()
            for _ in job.iterate_batches(range(1)):
                crash_if(not is_restart)
                assert optimizer.param_groups[0]["lr"] == 10

"""Programs that still give a wrong model without an error. docs/known-issues.md lists them."""

import contextlib

import pytest
import torch
from job_support import COUNTER_OPTIONS, build_counter, crash_if, increment_counter, open_attempt, read_counts

import chainps
from chainps.torch import resume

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

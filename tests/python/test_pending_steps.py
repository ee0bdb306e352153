"""With `max_pending_steps`, a loop runs on while the servers are paused, and applies each step once."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from server_pause import pause_servers

import chainps

pytest.importorskip("torch", minversion="2.6")

from job_support import (
    COUNTER_OPTIONS,
    Holder,
    SimulatedCrashError,
    build_counter,
    crash_if,
    increment_counter,
    read_counts,
)

from chainps.torch import Embedding, EmbeddingCollection, Optimizer, resume

pytestmark = pytest.mark.usefixtures("configure_torch")


def test_push_waits_only_for_a_full_window_and_other_calls_for_all_of_it(cluster, name):
    with cluster.connect(name, max_pending_steps=3) as client:
        table = client.create_table(name, 1, chainps.SGD(1))
        with pause_servers(cluster):
            for _ in range(3):
                table.push([0], [[-1]], step=client.last_step + 1)
            with pytest.raises(chainps.TimeoutError, match=r"not submitted.*step 1 is still pending"):
                table.push([0], [[-1]], timeout=0.01)
            with pytest.raises(chainps.TimeoutError, match="step 3 is still pending"):
                table.pull([0], timeout=0.01)
        table.push([0], [[-1]])
        assert (table.pull([0]).tolist(), client.last_step) == ([[4]], 4)


def test_no_push_is_applied_after_a_failed_one(cluster, name):
    client = cluster.connect(name, max_pending_steps=4)
    table, dropped_table = (client.create_table(name + suffix, 1, chainps.SGD(1)) for suffix in ("", "-dropped"))
    client.drop_table(dropped_table.name)
    with pause_servers(cluster):
        for target in (table, dropped_table, table, table):
            target.push([0], [[-1]])
    for call in (client.flush, client.sync, lambda: table.push([0], [[-1]])):
        with pytest.raises(chainps.NotFoundError, match="step 2 failed"):
            call()
    assert (table.pull([0]).tolist(), client.last_step) == ([[1]], 1)
    with pytest.raises(chainps.NotFoundError, match="step 2 failed"):
        client.close()
    with cluster.connect(name) as successor:
        assert successor.last_step == 1


@pytest.mark.parametrize("kind", ["embedding", "dense", "collection"])
def test_forward_pass_without_prefetch_has_every_step(cluster, name, kind):
    with cluster.connect(max_pending_steps=8) as client:
        model, _ = build_counter(client, name, is_dense=kind == "dense")
        collection, ids = EmbeddingCollection({"counter": model}), torch.tensor([0])
        for step in range(1, 30):
            increment_counter(model)
            assert (collection({"counter": ids})["counter"] if kind == "collection" else model(ids)).item() == step


def run_job(client, name, handle_batch):
    """Each batch increments its own row. Returns the batches that the local state has seen."""
    model, seen_batches = Embedding(40, 1, client=client, name=name, **COUNTER_OPTIONS), Holder([])
    optimizer = Optimizer(model)
    job = resume(client, {"optimizer": optimizer, "seen_batches": seen_batches}, save_interval=4)
    for index in job.iterate_batches(range(40), prefetch=lambda index: model.prefetch([index])):
        handle_batch(index, model)
        model([index]).neg().sum().backward()
        optimizer.step()
        optimizer.zero_grad()
        seen_batches.value = [*seen_batches.value, index]
    return seen_batches.value


def pause_after_prefetches(cluster, model):
    model.client.flush()
    for prefetch in model._prefetches:
        prefetch.future.result()
    return pause_servers(cluster)


def test_job_steps_and_saves_while_the_servers_are_paused(cluster, name):
    with cluster.connect(name, max_pending_steps=3) as client, contextlib.ExitStack() as pause:

        def handle_batch(index, model):
            if index == 2:  # The first save follows batch 3.
                pause.enter_context(pause_after_prefetches(cluster, model))
            if index == 5:
                pause.close()

        assert run_job(client, name, handle_batch) == list(range(40))
    assert read_counts(cluster, name, 40) == [1] * 40


@pytest.mark.parametrize("restart_window", [0, 3])
def test_job_applies_each_batch_once_after_pending_steps_are_abandoned(cluster, name, restart_window):
    """The first client ends with three steps and a prepared save pending, and after several saves in the background."""
    client, repeated_batches = cluster.connect(name, max_pending_steps=3), []
    with contextlib.ExitStack() as pause:

        def handle_batch(index, model):
            if index == 23:  # The save after this batch would be written after batch 26.
                pause.enter_context(pause_after_prefetches(cluster, model))
            crash_if(index == 26)

        with pytest.raises(SimulatedCrashError):
            run_job(client, name, handle_batch)
        for session in (client, *client._job_sessions.values()):
            with contextlib.suppress(chainps.Error):
                session._native.close(0.0)
    client._end_deferred_writes()
    with cluster.connect(name, max_pending_steps=restart_window) as client:
        assert run_job(client, name, lambda index, _: repeated_batches.append(index)) == list(range(40))
    assert repeated_batches[0] in (16, 20)
    assert read_counts(cluster, name, 40) == [1] * 40


@pytest.mark.parametrize("max_pending_steps", [0, 4])
def test_push_with_nan_takes_one_default_step(cluster, table, name, max_pending_steps):
    for end_index in (4, 6):
        with cluster.connect(name, max_pending_steps=max_pending_steps) as client:
            for batch in range(client.last_step, end_index):
                for _ in range(2 if batch == 2 else 1):  # The same data again keeps the step.
                    with contextlib.suppress(chainps.InvalidArgumentError):
                        client.push({table: ([batch], [[float("nan") if batch == 2 else -1, 0]])})
    assert table.pull(range(6))[:, 0].tolist() == [1, 1, 0, 1, 1, 1]


def test_prefetched_pull_is_never_older_than_the_one_before_it(cluster, client, name):
    table, stop_event = client.create_table(name, 256, chainps.SGD(1)), threading.Event()
    ids = np.arange(100_000)  # Several windows, the last of which has the last id.

    def push_until_stopped():
        with cluster.connect() as other:
            while not stop_event.is_set():
                other.push({table: (ids[-1:], -np.ones((1, 256)))})

    with ThreadPoolExecutor() as executor:
        executor.submit(push_until_stopped)
        try:
            for _ in range(100):
                first, second = table.pull_async(ids), table.pull_async(ids[-1:])
                assert first.result()[-1, 0] <= second.result()[0, 0]
        finally:
            stop_event.set()

"""Workers whose pushes can be counted from a table's values and optimizer state."""

import contextlib
import threading

import numpy as np
from harness import wait_until

import chainps

WORKER_COUNT = 3
SHARED_IDS = np.arange(64)


def get_step_id(step):
    return 1_000_000 + step


def create_counting_table(client):
    # Adagrad's accumulator in column i counts the pushes of worker i.
    return client.create_table("counts", dim=WORKER_COUNT, optimizer=chainps.Adagrad(lr=1))


@contextlib.contextmanager
def run_workers(cluster):
    """Each step updates the shared rows and creates one. Yields each worker's last acknowledged step."""
    acknowledged_steps = [0] * WORKER_COUNT
    is_stopping = threading.Event()

    def push_steps(worker_index):
        with contextlib.suppress(chainps.TimeoutError), chainps.connect(cluster.file, f"w{worker_index}") as client:
            table = create_counting_table(client)
            gradients = np.zeros((len(SHARED_IDS) + 1, WORKER_COUNT), np.float32)
            gradients[:, worker_index] = 1
            while not is_stopping.is_set():
                step = client.last_step + 1
                with contextlib.suppress(chainps.TimeoutError):
                    table.push(np.append(SHARED_IDS, get_step_id(step)), gradients, step=step, timeout=0.2)
                acknowledged_steps[worker_index] = client.last_step
            client.close(timeout=0.2)

    threads = [threading.Thread(target=push_steps, args=[index]) for index in range(WORKER_COUNT)]
    for thread in threads:
        thread.start()
    try:
        yield acknowledged_steps
    finally:
        is_stopping.set()
        for thread in threads:
            thread.join()


def wait_for_steps(steps):
    first_steps = list(steps)
    wait_until(lambda: min(np.subtract(steps, first_steps)) >= 10)


def check_counts(cluster):
    """Checks that the table holds exactly each worker's pushes up to its last_step, and returns those steps."""
    last_steps = []
    for index in range(WORKER_COUNT):
        with chainps.connect(cluster.file, f"w{index}") as client:
            last_steps.append(client.last_step)
    with chainps.connect(cluster.file) as client:
        table = client.get_table("counts")
        assert (table.pull_optimizer_state(SHARED_IDS) == last_steps).all()
        expected_values = [-(np.arange(1, step + 1) ** -0.5).sum() for step in last_steps]
        assert np.allclose(table.pull(SHARED_IDS), expected_values, rtol=1e-4)
        steps = np.arange(1, max(last_steps) + 100)
        assert (table.pull_optimizer_state(get_step_id(steps)) == (steps[:, None] <= last_steps)).all()
    return np.array(last_steps)

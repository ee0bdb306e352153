"""What a process knows about the other ranks of torch.distributed."""

import contextlib
import datetime
import time
import weakref
from typing import Any

import torch
from torch import distributed
from torch.nn.modules.module import register_module_module_registration_hook
from torch.nn.parallel import DistributedDataParallel

from chainps._arguments import convert_timeout
from chainps.client import FIRST_AUXILIARY_STEP, Client
from chainps.errors import TimeoutError

_POLL_INTERVAL_S = 0.005
_ANONYMOUS_WORKER_BIT = 1 << 63

wrappers: weakref.WeakSet[torch.nn.Module] = weakref.WeakSet()


def has_other_ranks() -> bool:
    return distributed.is_available() and distributed.is_initialized() and distributed.get_world_size() > 1


def find_wrapper_group() -> "distributed.ProcessGroup | None":
    """Returns the ranks of this process's DistributedDataParallel wrappers, if it has any and they agree."""
    groups: set[Any] = {wrapper.process_group for wrapper in wrappers}
    return groups.pop() if len(groups) == 1 else None


def publish_rank_worker(client: Client) -> None:
    """Uses the key-value store, because any subset of the ranks may load. It fails only if its host has exited."""
    if has_other_ranks():
        with contextlib.suppress(RuntimeError):
            for key in (f"worker/{client._native.get_worker_hash()}", f"rank/{distributed.get_rank()}"):
                distributed.distributed_c10d._get_default_store().add(f"chainps/{key}", 1)


def remove_rank_workers(client: Client, workers: set[int]) -> set[int]:
    """Returns those of the hashes `workers` that belong neither to `client`, nor to a rank of its process or job."""
    workers = workers - client._own_workers
    if workers and has_other_ranks():
        store = distributed.distributed_c10d._get_default_store()
        with contextlib.suppress(RuntimeError):  # A slower rank may not have constructed its modules yet.
            rank_keys = [f"chainps/rank/{rank}" for rank in range(distributed.get_world_size())]
            store.wait(rank_keys, datetime.timedelta(seconds=client._timeout))
        return {worker for worker in workers if not store.check([f"chainps/worker/{worker}"])}
    return workers


def await_rank_pushes(client: Client) -> None:
    """If this rank has pushed its share of a common backward pass, waits until pulls have the other ranks' shares too.

    An assignment of values that lack one of them would erase it.
    """
    if not client._has_rank_stepped or not client._rank_step_counts.keys() - {client._native.get_worker_hash()}:
        return
    deadline = time.monotonic() + client._timeout
    while True:
        steps = _read_last_steps(client)
        if all(_has_pushed(client, worker, steps) for worker in client._rank_step_counts):
            break
        if time.monotonic() > deadline:
            raise TimeoutError(f"another rank has not pushed its last gradients after {client._timeout} s")
        time.sleep(_POLL_INTERVAL_S)
    client._native.sync(convert_timeout(None))  # One range's report of a push does not mean that all have applied it.
    client._has_rank_stepped = False


def _has_pushed(client: Client, worker: int, last_steps: dict[int, int]) -> bool:
    if client._pending_gradients is not None and (result := client._pending_gradients.has_pushed(worker)) is not None:
        return bool(result)
    previous_step = client._rank_steps[worker]
    if worker in last_steps or not worker & _ANONYMOUS_WORKER_BIT:
        return last_steps.get(worker, 0) >= previous_step + client._rank_step_counts[worker]
    # A worker that has pushed, and is not listed afterwards, has ended its session.
    trainers = (trainer.worker_hash for trainer in client._native.list_anonymous_trainers(None, convert_timeout(None)))
    return previous_step > 0 or (worker in trainers and worker not in _read_last_steps(client))


def _read_last_steps(client: Client) -> dict[int, int]:
    """Omits the sessions that write initial values and jobs."""
    workers = client._native.list_workers(convert_timeout(None))
    return {worker.worker_hash: worker.last_step for worker in workers if worker.last_step < FIRST_AUXILIARY_STEP}


def _register_wrapper(wrapper: torch.nn.Module, name: str, module: torch.nn.Module) -> None:
    if name == "module" and issubclass(type(wrapper), DistributedDataParallel):
        wrappers.add(wrapper)


register_module_module_registration_hook(_register_wrapper)

"""What a process knows about the other ranks of torch.distributed."""

import contextlib
import dataclasses
import datetime
import time
import weakref
from typing import Any

import torch
from torch import distributed
from torch.nn.modules.module import register_module_module_registration_hook
from torch.nn.parallel import DistributedDataParallel

from chainps import _native
from chainps._arguments import convert_timeout
from chainps.client import Client, Updates
from chainps.errors import TimeoutError
from chainps.table import Table
from chainps.torch.server_tables.record import make_step_marks, read_step_marks

_POLL_INTERVAL_S = 0.005

wrappers: weakref.WeakSet[torch.nn.Module] = weakref.WeakSet()


def has_other_ranks() -> bool:
    return distributed.is_available() and distributed.is_initialized() and distributed.get_world_size() > 1


def find_wrapper_group() -> "distributed.ProcessGroup | None":
    """Returns the ranks of this process's DistributedDataParallel wrappers, if it has any and they agree."""
    groups: set[Any] = {wrapper.process_group for wrapper in wrappers}
    return groups.pop() if len(groups) == 1 else None


def shares_session_with_first_rank(client: Client, group: "distributed.ProcessGroup | None") -> bool:
    """The ranks of a shared session are consecutive in torch.distributed, in the order of their `local_rank`."""
    if client.ranks_per_session == 1 or group is None:
        return False
    session_start = distributed.get_rank() - client.local_rank
    return distributed.get_global_rank(group, 0) in range(session_start, session_start + client.ranks_per_session)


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


@dataclasses.dataclass
class CommonPass:
    """A backward pass of several ranks, after which each pushes its own gradients.

    Invariant: a worker's step marks each table that had a gradient with its `last_step` at this pass plus 1, in the
    same push. No earlier mark is that high, and no other push changes it.
    """

    last_steps: dict[int, int] = dataclasses.field(default_factory=dict)  # By worker hash.
    table_ids: dict[int, set[int]] = dataclasses.field(default_factory=dict)  # By worker hash, of its gradients.
    stepped_tables: dict[int, _native.Table] = dataclasses.field(default_factory=dict)  # By this rank, and not awaited.


common_passes: weakref.WeakKeyDictionary[Client, CommonPass] = weakref.WeakKeyDictionary()  # The latest of each client.


def mark_step(client: Client, tables: list[Table]) -> Updates:
    """Returns the part of a step's push from which the other ranks tell that it is applied."""
    if (common_pass := common_passes.get(client)) is None:
        return {}
    common_pass.stepped_tables |= {table._native.get_id(): table._native for table in tables}
    worker = client._native.get_worker_hash()
    own_tables = [table for table in tables if table._native.get_id() in common_pass.table_ids.get(worker, ())]
    return make_step_marks(client, own_tables, common_pass.last_steps.get(worker, 0) + 1)


def await_rank_pushes(client: Client) -> None:
    """If this rank has pushed its share of a common backward pass, waits until pulls have the other ranks' shares too.

    An assignment of values that lack one of them would erase it.
    """
    if (common_pass := common_passes.get(client)) is None or not common_pass.stepped_tables:
        return
    deadline = time.monotonic() + client._timeout
    for worker in common_pass.table_ids.keys() - {client._native.get_worker_hash()}:
        tables = [
            Table(client, t) for key, t in common_pass.stepped_tables.items() if key in common_pass.table_ids[worker]
        ]
        while any(mark <= common_pass.last_steps[worker] for mark in read_step_marks(client, tables, worker)):
            if time.monotonic() > deadline:
                raise TimeoutError(f"another rank has not pushed its last gradients after {client._timeout} s")
            time.sleep(_POLL_INTERVAL_S)
    client._native.sync(convert_timeout(None))  # One range's mark does not mean that all have applied the push.
    forget_rank_pushes(client)


def forget_rank_pushes(client: Client) -> None:
    if (common_pass := common_passes.get(client)) is not None:
        common_pass.stepped_tables = {}


def _register_wrapper(wrapper: torch.nn.Module, name: str, module: torch.nn.Module) -> None:
    if name == "module" and issubclass(type(wrapper), DistributedDataParallel):
        wrappers.add(wrapper)


register_module_module_registration_hook(_register_wrapper)

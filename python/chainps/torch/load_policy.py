"""Decides whether `state_dict` and `load_state_dict` may touch the rows, which all workers share."""

import collections
import contextlib
import contextvars
import enum
import inspect
import time
import zlib
from collections.abc import Iterator, Mapping
from typing import Any, TypeAlias

import numpy as np
import torch
from torch import distributed

from chainps._arguments import convert_timeout
from chainps.client import FIRST_AUXILIARY_STEP, Client
from chainps.errors import ConflictError, TimeoutError
from chainps.table import Rows, Table
from chainps.torch.anonymous_trainers import count_later_trainers, read_step_counts
from chainps.torch.job_store import list_training_jobs
from chainps.torch.saved_checksums import has_foreign_changes
from chainps.torch.sessions import get_auxiliary_client

# The last step of each training worker, by the hash of its id, and the results of `read_step_counts`. Those of a saved
# state also have the id of their cluster, and a key for the checksum of each entry that they describe.
WorkerSteps: TypeAlias = Mapping[int, int]

_POLL_INTERVAL_S = 0.005
_STEPS_KEY = "chainps_worker_steps"  # In a module's part of a state dictionary's `_metadata`.
_CLUSTER_KEY = -(1 << 61)


class _Policy(enum.Enum):
    CHECK = enum.auto()
    KEEP = enum.auto()
    OVERWRITE = enum.auto()


_policy = contextvars.ContextVar("chainps_load_policy", default=_Policy.CHECK)


def keep_server_rows() -> contextlib.AbstractContextManager[None]:
    """In this block, `state_dict()` omits embedding rows, and `load_state_dict()` changes nothing on the servers."""
    return _use_policy(_Policy.KEEP)


def overwrite_server_rows() -> contextlib.AbstractContextManager[None]:
    """In this block, `load_state_dict()` also overwrites rows that other workers or a `Job` have trained."""
    return _use_policy(_Policy.OVERWRITE)


def is_keeping_rows() -> bool:
    return _policy.get() is _Policy.KEEP


def find_loading_steps() -> WorkerSteps | None:
    """Returns the steps that were saved with the state that this thread is loading, or None outside a load.

    A local layer that shares an embedding's weight loads it with `copy_`, which only the call stack tells from an edit.
    """
    frame = inspect.currentframe()
    while frame is not None and frame.f_code is not torch.nn.Module.load_state_dict.__code__:
        frame = frame.f_back
    if frame is None:
        return None
    metadata = getattr(frame.f_locals["state_dict"], "_metadata", {})
    return dict(collections.ChainMap(*(module_metadata.get(_STEPS_KEY, {}) for module_metadata in metadata.values())))


def has_other_ranks() -> bool:
    return distributed.is_available() and distributed.is_initialized() and distributed.get_world_size() > 1


def read_worker_steps(table: Table) -> dict[int, int]:
    """Returns those of the cluster of `table`, once pulls reflect them."""
    client = table.client
    steps = _read_anonymous_steps(client) | _await_last_steps(client) | read_step_counts(client)
    # One range's report of a push does not mean that all have applied it.
    client._native.sync(convert_timeout(None))
    return steps | {_CLUSTER_KEY: table._native.get_cluster_id()}


def add_saved_values(worker_steps: dict[int, int], values: Rows) -> None:
    """Records that `worker_steps` describe a state's entry with `values`."""
    worker_steps[_make_values_key(values)] = 1


def select_steps_of_values(saved_steps: WorkerSteps, values: Rows) -> WorkerSteps:
    """Returns no steps if the program has replaced the entry, as when it loads a file into a new state dictionary.

    Earlier releases have recorded neither the cluster nor the values.
    """
    return saved_steps if _CLUSTER_KEY not in saved_steps or _make_values_key(values) in saved_steps else {}


def _make_values_key(values: Rows) -> int:
    return _CLUSTER_KEY - 1 - zlib.crc32(np.ascontiguousarray(values).data)


def read_cluster_steps(client: Client) -> dict[int, int]:
    """Like `read_worker_steps`, without waiting for other ranks. The result changes with any worker's step."""
    steps = _read_anonymous_steps(client) | _await_last_steps(get_auxiliary_client(client))
    return read_step_counts(client) | {worker: step for worker, step in steps.items() if step > 0}


def has_trainers(table: Table) -> bool:
    """Returns whether any worker may have trained `table`. The servers do not know a named worker's tables."""
    client = get_auxiliary_client(table.client)
    return any((_read_anonymous_steps(client, table) | _await_last_steps(client)).values())


def _read_anonymous_steps(client: Client, table: Table | None = None) -> dict[int, int]:
    """Returns steps of the latest anonymous trainers of `table`, or of any table, even if they have closed."""
    workers = client._native.list_anonymous_trainers(None if table is None else table._native, convert_timeout(None))
    return {worker.worker_hash: worker.last_step for worker in workers}


def _await_last_steps(client: Client) -> dict[int, int]:
    """Omits the sessions that write initial values, states and jobs."""
    deadline, own_hash = time.monotonic() + client._timeout, client._native.get_worker_hash()
    # If this rank has pushed its share of a common backward pass, a saved state must have the other ranks' shares too.
    has_pushed = own_hash in client._rank_steps and client._native.get_last_step() > client._rank_steps[own_hash]
    while True:
        workers = client._native.list_workers(convert_timeout(None))
        steps = {worker.worker_hash: worker.last_step for worker in workers if worker.last_step < FIRST_AUXILIARY_STEP}
        if not has_pushed or all(steps.get(worker, 0) > step for worker, step in client._rank_steps.items()):
            return steps
        if time.monotonic() > deadline:
            raise TimeoutError(f"another rank has not pushed its last gradients after {client._timeout} s")
        time.sleep(_POLL_INTERVAL_S)


def record_worker_steps(worker_steps: WorkerSteps, destination: dict[str, Any], prefix: str) -> None:
    """Adds them to the metadata of the module with `prefix`, and of its descendants."""
    for name, metadata in getattr(destination, "_metadata", {}).items():
        if f"{name}.".startswith(prefix):
            metadata[_STEPS_KEY] = worker_steps


def get_recorded_steps(local_metadata: Mapping[str, Any]) -> WorkerSteps:
    return dict(local_metadata.get(_STEPS_KEY, {}))


def authorize_overwrite(table: Table, saved_steps: WorkerSteps) -> None:
    """Call it before a load changes stored rows. Raises if that would erase pushes that nobody is going to repeat.

    Args:
        saved_steps: The result of `read_worker_steps` when the state was saved, or empty if that is unknown.
    """
    if saved_steps.get(_CLUSTER_KEY, cluster_id := table._native.get_cluster_id()) != cluster_id:
        saved_steps = {}  # The workers of this cluster may have the same ids.
    client = table.client
    own_hash, own_step = client._native.get_worker_hash(), client._native.get_last_step()
    if _policy.get() is _Policy.CHECK:
        auxiliary_client = get_auxiliary_client(client)
        if job_tables := set(list_training_jobs(auxiliary_client, table.name)) - client._resumed_jobs:
            advice = "load initial weights after chainps.torch.resume(), if job.is_new. Otherwise "
            raise _make_conflict_error(table, f"the job in {min(job_tables)!r} has trained", advice)
        # The ranks of a process group run one program, and so return to a saved state together.
        if not has_other_ranks():
            steps = _await_last_steps(auxiliary_client)
            steps = _read_anonymous_steps(auxiliary_client, table) | steps
            count = sum(worker != own_hash and step > saved_steps.get(worker, 0) for worker, step in steps.items())
            if count := count or count_later_trainers(table, saved_steps) or int(has_foreign_changes(table)):
                raise _make_conflict_error(table, f"may hold later pushes of other workers ({count})")
    if own_step == client._initial_step and own_step > saved_steps.get(own_hash, 0):
        client._last_step_error = (
            f"last_step is {own_step}, but load_state_dict() has replaced the rows of {table.name!r} that those steps "
            "trained; resume with chainps.torch.resume() or at the position that was saved with the state, or load "
            "inside `with chainps.torch.keep_server_rows()`"
        )


def _make_conflict_error(table: Table, reason: str, advice: str = "") -> ConflictError:
    return ConflictError(
        f"load_state_dict() would overwrite rows of {table.name!r} that {reason}; {advice}load inside "
        "`with chainps.torch.keep_server_rows()` to keep them, or `with chainps.torch.overwrite_server_rows()`"
    )


@contextlib.contextmanager
def _use_policy(policy: _Policy) -> Iterator[None]:
    token = _policy.set(policy)
    try:
        yield
    finally:
        _policy.reset(token)

"""Decides whether `state_dict` and `load_state_dict` may touch the rows, which all workers share."""

import collections
import contextlib
import contextvars
import enum
import inspect
import time
import zlib
from collections.abc import Callable, Iterator, Mapping
from types import FrameType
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
# state also have the id of their cluster, the workers' last assignments, and keys for the table and the checksum of
# each entry that they describe.
WorkerSteps: TypeAlias = Mapping[int, int]

_POLL_INTERVAL_S = 0.005
_ANONYMOUS_WORKER_BIT = 1 << 63
_STEPS_KEY = "chainps_worker_steps"  # In a module's part of a state dictionary's `_metadata`.
_CLUSTER_KEY = -(1 << 61)
_FIRST_ASSIGNMENT_KEY = 1 << 64  # Plus the hash of a worker.
_FIRST_TABLE_KEY = 2 << 64  # Plus the id of a table.


class _Policy(enum.Enum):
    CHECK = enum.auto()
    KEEP = enum.auto()
    OVERWRITE = enum.auto()


_policy = contextvars.ContextVar("chainps_load_policy", default=_Policy.CHECK)

# One for each kind of module. Each receives any module, a state, the module's prefix and its saved steps.
entry_checks: list[Callable[[torch.nn.Module, Mapping[str, Any], str, WorkerSteps], None]] = []


def keep_server_rows() -> contextlib.AbstractContextManager[None]:
    """In this block, `state_dict()` omits embedding rows, and `load_state_dict()` changes nothing on the servers."""
    return _use_policy(_Policy.KEEP)


def overwrite_server_rows() -> contextlib.AbstractContextManager[None]:
    """In this block, `load_state_dict()` also overwrites rows that other workers or a `Job` have trained."""
    return _use_policy(_Policy.OVERWRITE)


def omit_server_values() -> contextlib.AbstractContextManager[None]:
    return _use_policy(_Policy.KEEP)


def is_keeping_rows() -> bool:
    return _policy.get() is _Policy.KEEP


def find_loading_steps() -> WorkerSteps | None:
    """Returns the steps that were saved with the state that this thread is loading, or None outside a load.

    A local layer that shares an embedding's weight loads it with `copy_`, which only the call stack tells from an edit.
    """
    if (frame := _find_load_frame()) is None:
        return None
    metadata = getattr(frame.f_locals["state_dict"], "_metadata", {})
    return dict(collections.ChainMap(*(module_metadata.get(_STEPS_KEY, {}) for module_metadata in metadata.values())))


def is_loading_tied_entries(is_tied: Callable[[torch.nn.Parameter], bool]) -> bool:
    """Returns whether this thread loads a state with several entries for one parameter, all of which are equal."""
    if (frame := _find_load_frame()) is None:
        return False
    state, parameters = frame.f_locals["state_dict"], frame.f_locals["self"].named_parameters(remove_duplicate=False)
    entries = [state[key] for key, parameter in parameters if is_tied(parameter) and torch.is_tensor(state.get(key))]
    return len(entries) > 1 and all(entry is entries[0] or torch.equal(entry, entries[0]) for entry in entries)


def _find_load_frame() -> FrameType | None:
    frame = inspect.currentframe()
    while frame is not None and frame.f_code is not torch.nn.Module.load_state_dict.__code__:
        frame = frame.f_back
    return frame


def has_other_ranks() -> bool:
    return distributed.is_available() and distributed.is_initialized() and distributed.get_world_size() > 1


def read_worker_steps(table: Table) -> dict[int, int]:
    """Returns those of the cluster of `table`, once pulls reflect them."""
    client = table.client
    await_rank_pushes(client)
    steps = _read_anonymous_steps(client) | _read_last_steps(client) | read_step_counts(client)
    steps |= _read_assignments(client)
    # One range's report of a push does not mean that all have applied it.
    client._native.sync(convert_timeout(None))
    return steps | {_CLUSTER_KEY: table._native.get_cluster_id()}


def add_saved_values(worker_steps: dict[int, int], table: Table, values: Rows) -> None:
    """Records that `worker_steps` describe a state's entry with the `values` of `table`."""
    worker_steps[_make_values_key(values)] = worker_steps[_FIRST_TABLE_KEY + table._native.get_id()] = 1


def select_steps_of_values(saved_steps: WorkerSteps, values: Rows) -> WorkerSteps:
    """Returns no steps if the program has replaced the entry, as when it loads a file into a new state dictionary.

    Earlier releases have recorded neither the cluster nor the values.
    """
    return saved_steps if _CLUSTER_KEY not in saved_steps or _make_values_key(values) in saved_steps else {}


def _make_values_key(values: Rows) -> int:
    return _CLUSTER_KEY - 1 - zlib.crc32(np.ascontiguousarray(values).data)


def read_cluster_steps(client: Client) -> dict[int, int]:
    """Like `read_worker_steps`, without waiting for other ranks. The result changes with any worker's step."""
    steps = _read_anonymous_steps(client) | _read_last_steps(get_auxiliary_client(client))
    return read_step_counts(client) | {worker: step for worker, step in steps.items() if step > 0}


def has_trainers(table: Table) -> bool:
    """Returns whether any worker may have trained `table`. The servers do not know a named worker's tables."""
    client = get_auxiliary_client(table.client)
    steps = _read_anonymous_steps(client, table) | _read_last_steps(client)
    return any(steps.values()) or count_later_trainers(table, {}) > 0


def _read_anonymous_steps(client: Client, table: Table | None = None) -> dict[int, int]:
    """Returns steps of the latest anonymous trainers of `table`, or of any table, even if they have closed."""
    workers = client._native.list_anonymous_trainers(None if table is None else table._native, convert_timeout(None))
    return {worker.worker_hash: worker.last_step for worker in workers}


def _read_assignments(client: Client, table: Table | None = None) -> dict[int, int]:
    """Returns the sequence numbers of the latest assignments, writes and loads, which may have advanced no step."""
    workers = client._native.list_assigning_workers(None if table is None else table._native, convert_timeout(None))
    return {_FIRST_ASSIGNMENT_KEY + worker.worker_hash: worker.last_step for worker in workers}


def _count_later_assignments(table: Table, saved_steps: WorkerSteps) -> int:
    """Returns 0 for a state of unknown age, such as pretrained weights, which may replace imported or loaded ones."""
    if _CLUSTER_KEY not in saved_steps:
        return 0
    sequences = _read_assignments(get_auxiliary_client(table.client), table)
    sequences.pop(_FIRST_ASSIGNMENT_KEY + table.client._native.get_worker_hash(), None)
    return sum(sequence > saved_steps.get(key, 0) for key, sequence in sequences.items())


def _select_steps_of_table(saved_steps: WorkerSteps, table: Table) -> WorkerSteps:
    """Omits the trainers of `table` if the state was saved from other tables, and so has none of their pushes."""
    if saved_steps.get(_CLUSTER_KEY, cluster_id := table._native.get_cluster_id()) != cluster_id:
        return {}  # The workers of this cluster may have the same ids.
    if _FIRST_TABLE_KEY + table._native.get_id() in saved_steps or max(saved_steps, default=0) < _FIRST_TABLE_KEY:
        return saved_steps
    trainers = _list_trainers(table)
    return {key: step for key, step in saved_steps.items() if key not in trainers}


def _read_last_steps(client: Client) -> dict[int, int]:
    """Omits the sessions that write initial values, states and jobs."""
    workers = client._native.list_workers(convert_timeout(None))
    return {worker.worker_hash: worker.last_step for worker in workers if worker.last_step < FIRST_AUXILIARY_STEP}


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


def _has_pushed(client: Client, worker: int, last_steps: WorkerSteps) -> bool:
    if client._pending_gradients is not None and (result := client._pending_gradients.has_pushed(worker)) is not None:
        return result
    previous_step = client._rank_steps[worker]
    if worker in last_steps or not worker & _ANONYMOUS_WORKER_BIT:
        return last_steps.get(worker, 0) >= previous_step + client._rank_step_counts[worker]
    # A worker that has pushed, and is not listed afterwards, has ended its session.
    return previous_step > 0 or (worker in _read_anonymous_steps(client) and worker not in _read_last_steps(client))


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
    client, saved_steps = table.client, _select_steps_of_table(saved_steps, table)
    if _policy.get() is _Policy.CHECK:
        _check_overwrite(table, saved_steps)
    own_hash, own_step = client._native.get_worker_hash(), client._native.get_last_step()
    if own_step == client._initial_step and own_step > saved_steps.get(own_hash, 0):
        client._last_step_error = (
            f"last_step is {own_step}, but load_state_dict() has replaced the rows of {table.name!r} that those steps "
            "trained; resume with chainps.torch.resume() or at the position that was saved with the state, or load "
            "inside `with chainps.torch.keep_server_rows()`"
        )


def is_checked_load_of_untrained_table(table: Table) -> bool:
    return _policy.get() is _Policy.CHECK and not has_other_ranks() and not _list_trainers(table)


def check_no_other_trainers(table: Table) -> None:
    """Call it after a load has written to an untrained `table`. A push may have followed its first check."""
    if _list_trainers(table) - {table.client._native.get_worker_hash()}:
        raise ConflictError(
            f"another worker began to train {table.name!r} during load_state_dict(), which may have erased its first "
            "pushes; give independent workers pretrained rows with from_pretrained(), or load those before they start"
        )


def has_recorded_trainers(table: Table) -> bool:
    """Unlike `has_trainers`, it ignores the named workers of other tables."""
    return bool(_list_trainers(table))


def _list_trainers(table: Table) -> set[int]:
    client = get_auxiliary_client(table.client)
    named_trainers = client._native.list_named_trainers(table._native, convert_timeout(None))
    return {worker.worker_hash for worker in named_trainers} | _read_anonymous_steps(client, table).keys()


def _check_overwrite(table: Table, saved_steps: WorkerSteps) -> None:
    auxiliary_client, own_hash = get_auxiliary_client(table.client), table.client._native.get_worker_hash()
    if job_tables := set(list_training_jobs(auxiliary_client, table.name)) - table.client._resumed_jobs:
        advice = "load initial weights after chainps.torch.resume(), if job.is_new. Otherwise "
        raise _make_conflict_error(table, f"the job in {min(job_tables)!r} has trained", advice)
    if has_other_ranks():  # The ranks of a process group run one program, and so return to a saved state together.
        return
    steps = _read_last_steps(auxiliary_client)
    steps = _read_anonymous_steps(auxiliary_client, table) | steps
    count = sum(worker != own_hash and step > saved_steps.get(worker, 0) for worker, step in steps.items())
    count = count or count_later_trainers(table, saved_steps) or _count_later_assignments(table, saved_steps)
    if count := count or int(has_foreign_changes(table)):
        raise _make_conflict_error(table, f"may hold later pushes or writes of other workers ({count})")


def check_whole_load() -> None:
    """Call it before a module's entries reach a table. The first call of a load checks those of all its modules.

    Invariant: a load that is refused has changed no table, unless another worker has pushed during the load.
    """
    if _policy.get() is not _Policy.CHECK or (frame := _find_load_frame()) is None:
        return
    state = frame.f_locals["state_dict"]  # PyTorch's own shallow copy.
    if not getattr(state, "_chainps_is_checked", False):
        state._chainps_is_checked = True
        for name, module in frame.f_locals["self"].named_modules(remove_duplicate=False):
            saved_steps = get_recorded_steps(getattr(state, "_metadata", {}).get(name, {}))
            for check_entries in entry_checks:
                check_entries(module, state, f"{name}." if name else "", saved_steps)


def check_load_ahead(table: Table, saved_steps: WorkerSteps, changes_stored_rows: Callable[[], bool]) -> None:
    """Raises if `authorize_overwrite` is going to. It compares the rows only in case of a conflict."""
    window = table.client._get_push_window()
    if _policy.get() is _Policy.CHECK and (window is None or not window.is_next_write_skipped(table.name)):
        try:
            _check_overwrite(table, _select_steps_of_table(saved_steps, table))
        except ConflictError:
            if changes_stored_rows():
                raise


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

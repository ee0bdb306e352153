"""Tells whether a load could erase the training of another worker.

That is so if one has pushed to the table since this client began to train it, or before that, ever.
"""

import contextlib
import weakref
from typing import NamedTuple

from chainps import _native
from chainps._arguments import convert_timeout
from chainps.client import Client
from chainps.errors import ResourceExhaustedError
from chainps.table import Table
from chainps.torch.jobs.store import list_training_jobs
from chainps.torch.ranks import publish_rank_worker, remove_rank_workers
from chainps.torch.server_tables.reads import get_exact_table
from chainps.torch.server_tables.record import ORIGIN_ROW, encode_integer, encode_trainer, read_trainers, write_records


class _Start(NamedTuple):
    step_count: int  # The client's number of optimizer steps.
    pushes: dict[tuple[int, bool], int]  # The result of `list_pushes` for all tables.


_starts: weakref.WeakKeyDictionary[Client, dict[int, _Start]] = weakref.WeakKeyDictionary()  # By table id.


def record_training(table: Table, row_count: int) -> None:
    """Call it when a backward pass reaches `table`. The training begins with the next optimizer step."""
    if (client := table.client) not in _starts:
        _starts[client] = {}
        client._rollback_handlers.append(_starts[client].clear)  # A rollback lowers the other workers' steps.
    starts = _starts[client]
    if table._native.get_id() not in starts:
        fields = encode_trainer(client._native.get_worker_hash()) | encode_integer(ORIGIN_ROW, row_count)
        with contextlib.suppress(ResourceExhaustedError):  # A full cluster still trains its existing rows.
            write_records(client, {table: fields})
        publish_rank_worker(client)
        start = next((start for start in starts.values() if start.step_count == client._optimizer_step_count), None)
        starts[table._native.get_id()] = start or _Start(client._optimizer_step_count, list_pushes(client, None))


def list_trainers(table: Table) -> set[int]:
    """The servers' own record includes raw pushes, and that of the system table outlasts a restore."""
    pushes = list_pushes(table.client, table._native)
    return {worker for worker, is_gradient in pushes if is_gradient} | read_trainers(table)


def count_other_trainers(table: Table) -> int:
    if (start := _find_start(table)) is None:
        workers = list_trainers(table)
    else:
        pushes = list_pushes(table.client, table._native)
        workers = {key[0] for key, number in pushes.items() if number > start.pushes.get(key, 0)}
    return len(remove_rank_workers(table.client, workers))


def has_concurrent_trainers(table: Table) -> bool:
    """Unlike `count_other_trainers`, omits the workers that have pushed before this client's first step."""
    return _find_start(table) is not None and count_other_trainers(table) > 0


def find_other_job(table: Table) -> str | None:
    """Returns the table of a job that has trained `table`, possibly with this worker id, and that was not resumed."""
    if _find_start(table) is not None or get_exact_table(table).count_rows() == 0:
        return None
    return min(
        list_training_jobs(get_exact_table(table).client, table.name).keys() - table.client._resumed_jobs, default=None
    )


def _find_start(table: Table) -> _Start | None:
    start = _starts.get(table.client, {}).get(table._native.get_id())
    return start if start is not None and table.client._optimizer_step_count > start.step_count else None


def list_pushes(client: Client, table: _native.Table | None) -> dict[tuple[int, bool], int]:
    """Returns numbers that grow with each push of the latest workers, by their hash and whether it has gradients."""
    native = client._native
    return {
        (worker.worker_hash, list_workers != native.list_assigning_workers): worker.last_step
        for list_workers in (native.list_named_trainers, native.list_anonymous_trainers, native.list_assigning_workers)
        for worker in list_workers(table, convert_timeout(None))
    }

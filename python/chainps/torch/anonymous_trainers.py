"""Counts the optimizer steps of anonymous workers, whose `last_step` the servers forget when their session ends.

A load compares them to tell that it would erase such a worker's training. Unlike the servers' own record of the latest
anonymous trainers, they are part of a checkpoint.
"""

import dataclasses
import time
import weakref
from collections.abc import Callable, Iterable, Mapping

import numpy as np

from chainps.client import Client, Updates
from chainps.errors import NotFoundError, ResourceExhaustedError, TimeoutError
from chainps.optimizers import SGD
from chainps.table import Table
from chainps.torch.job_store import JOB_PREFIX
from chainps.torch.sessions import get_auxiliary_client, pull_rows

# It has a row for each pair of a table and an anonymous worker. The prefix keeps it out of exports.
_TABLE_NAME = f"{JOB_PREFIX}.anonymous-steps"
_WORKER_BITS = 32  # The low bits of a row's id. The others are the table's id.
_MAX_STEP_COUNT = 1 << 24  # Adding 1 no longer changes a float32.
# A lookup of the table needs a manager, which a save must not depend on.
_LOOKUP_TIMEOUT_S = 10.0
_LOOKUP_RETRY_DELAY_S = 600.0


@dataclasses.dataclass
class _Counts:
    """What a client knows about the table."""

    table: Table | None = None  # A handle of the auxiliary client.
    own_ids: set[int] = dataclasses.field(default_factory=set)  # Of the rows that it has created.
    next_lookup_time: float = 0


_counts: weakref.WeakKeyDictionary[Client, _Counts] = weakref.WeakKeyDictionary()


def push_counted(client: Client, updates: Updates, push: Callable[[Updates], None]) -> None:
    """Calls `push` with `updates`, and for an anonymous worker with a part that counts the step for their tables."""
    if not (count_updates := _make_count_updates(client, updates)):
        return push(updates)
    try:
        push({**updates, **count_updates})
    except NotFoundError:  # The program may have dropped the counts.
        del _counts[client]
        push({**updates, **_make_count_updates(client, updates)})


def _make_count_updates(client: Client, tables: Iterable[Table]) -> Updates:
    if client.worker_id is not None or not (ids := [_make_row_id(client, table) for table in tables]):
        return {}
    counts = _counts.setdefault(client, _Counts())
    if counts.table is None or not counts.own_ids.issuperset(ids):
        counts.table = get_auxiliary_client(client).create_table(_TABLE_NAME, 1, SGD(lr=1))
        counts.table.client._native.forget_timed_out_pushes()  # A repeated zero changes nothing.
        try:
            counts.table.push(ids, np.zeros((len(ids), 1)))
            counts.table.client.flush()
        except ResourceExhaustedError:  # A full cluster still trains its existing rows.
            return {}
        counts.own_ids.update(ids)
    return {counts.table: (np.array(ids, np.int64), np.full((len(ids), 1), -1, np.float32))}


def read_step_counts(client: Client, *, is_required: bool = False) -> dict[int, int]:
    """Returns all counts, by negative keys, which differ from the hashes of workers.

    A save without them is safe: its load then takes every counted step for a later one.
    """
    counts = _counts.setdefault(client, _Counts())
    try:
        if is_required:
            counts.table = get_auxiliary_client(client).get_table(_TABLE_NAME)
        elif counts.table is None and time.monotonic() >= counts.next_lookup_time:
            try:
                counts.table = get_auxiliary_client(client).get_table(_TABLE_NAME, timeout=_LOOKUP_TIMEOUT_S)
            except TimeoutError:
                counts.next_lookup_time = time.monotonic() + _LOOKUP_RETRY_DELAY_S
        if counts.table is None:
            return {}
        ids = counts.table.list_ids().view(np.int64)
        values = pull_rows(counts.table, ids).ravel()
    except NotFoundError:
        was_dropped = counts.table is not None
        del _counts[client]
        return read_step_counts(client) if was_dropped else {}
    return {~int(row_id): int(value) for row_id, value in zip(ids, values, strict=True)}


def count_later_trainers(table: Table, saved_counts: Mapping[int, int]) -> int:
    """Returns the number of other anonymous workers that may have trained `table` since `saved_counts` were read."""
    own_key, table_id = ~_make_row_id(table.client, table), table._native.get_id()
    return sum(
        key != own_key and (count > saved_counts.get(key, 0) or count >= _MAX_STEP_COUNT)
        for key, count in read_step_counts(table.client, is_required=True).items()
        if ~key >> _WORKER_BITS == table_id
    )


def _make_row_id(client: Client, table: Table) -> int:
    return table._native.get_id() << _WORKER_BITS | client._native.get_worker_hash() % (1 << _WORKER_BITS)

"""Counts the optimizer steps of anonymous workers, whose `last_step` the servers forget when their session ends.

Without these counts, a load could not tell that it is about to erase such a worker's training.
"""

import weakref
from collections.abc import Iterable, Mapping

import numpy as np
from numpy.typing import NDArray

from chainps.client import Client
from chainps.errors import NotFoundError
from chainps.optimizers import SGD
from chainps.table import Ids, Rows, Table
from chainps.torch.job_store import JOB_PREFIX
from chainps.torch.sessions import get_auxiliary_client, pull_rows

# It has a row for each pair of a table and an anonymous worker. The prefix keeps it out of exports.
_TABLE_NAME = f"{JOB_PREFIX}.anonymous-steps"
_WORKER_BITS = 32  # The low bits of a row's id. The others are the table's id.
_MAX_STEP_COUNT = 1 << 24  # Adding 1 no longer changes a float32.

# The handle of the counts, and the ids of the tables that were trained since it was opened.
_open_tables: weakref.WeakKeyDictionary[Client, tuple[Table, set[int]]] = weakref.WeakKeyDictionary()


def make_count_updates(client: Client, tables: Iterable[Table]) -> dict[Table, tuple[Ids, Rows]]:
    """Returns the part of a push that counts it as a step of `tables`."""
    if client.worker_id is not None or not (ids := [_make_row_id(client, table) for table in tables]):
        return {}
    counts, known_ids = _open_tables.get(client, (None, set()))
    if counts is None or not known_ids.issuperset(ids):  # The program may have dropped all tables, and begun again.
        counts = get_auxiliary_client(client).create_table(_TABLE_NAME, 1, SGD(lr=1))
        _open_tables[client] = (counts, known_ids.union(ids))
    return {counts: (np.array(ids, np.int64), np.full((len(ids), 1), -1, np.float32))}


def read_step_counts(client: Client) -> dict[int, int]:
    """Returns all counts. The keys are negative, and so differ from the hashes of workers."""
    try:
        counts = get_auxiliary_client(client).get_table(_TABLE_NAME)
        ids: NDArray[np.int64] = counts.list_ids().view(np.int64)
        values = pull_rows(counts, ids).ravel()
    except NotFoundError:
        return {}
    return {~int(row_id): int(value) for row_id, value in zip(ids, values, strict=True)}


def count_later_trainers(table: Table, saved_counts: Mapping[int, int]) -> int:
    """Returns the number of other anonymous workers that may have trained `table` since `saved_counts` were read."""
    own_key, table_id = ~_make_row_id(table.client, table), table._native.get_id()
    return sum(
        key != own_key and (count > saved_counts.get(key, 0) or count >= _MAX_STEP_COUNT)
        for key, count in read_step_counts(table.client).items()
        if ~key >> _WORKER_BITS == table_id
    )


def _make_row_id(client: Client, table: Table) -> int:
    return table._native.get_id() << _WORKER_BITS | client._native.get_worker_hash() % (1 << _WORKER_BITS)

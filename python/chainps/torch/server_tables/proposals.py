"""Stores one worker's initial values, once per table.

Invariant: only the holder of the session `initializer/NAME` writes initial values, and only to rows that it has found
uninitialized since it opened that session. Opening it fences the previous holder, so no delayed assignment can reach
trained rows. The record says that the rows are initialized only in the push that has the last of them.
"""

import contextlib
import dataclasses
import random
import time
import weakref
from collections.abc import Callable, Iterator, Mapping

import numpy as np
from numpy.typing import NDArray

from chainps import _native
from chainps._arguments import convert_timeout
from chainps.client import Client
from chainps.errors import SupersededError, TimeoutError
from chainps.snapshot import Snapshot
from chainps.table import Rows, Table
from chainps.torch.server_tables.reads import (
    REQUEST_ELEMENT_COUNT,
    compute_checksum,
    compute_initial_rows,
    get_exact_table,
    pull_rows,
    split_requests,
)
from chainps.torch.server_tables.record import (
    CLAIM_ROW,
    TableRecord,
    encode_integer,
    encode_placeholder,
    read_records,
    write_records,
)

CLAIM_TIMEOUT_S = 10.0  # A claim only orders the proposals, so taking it over too early loses no training.
_FIRST_BACKOFF_S = 0.05
_MAX_BACKOFF_S = 30.0

_claim_times: weakref.WeakKeyDictionary[Client, dict[int, float]] = weakref.WeakKeyDictionary()  # When first seen.


@dataclasses.dataclass
class TableStatus:
    """Tells which of a module's `row_count` rows are initialized."""

    record: TableRecord
    row_count: int
    stored_ids: NDArray[np.int64]  # From `record.row_count` on, without a placeholder.

    def __post_init__(self) -> None:
        record, has_rows = self.record, len(self.stored_ids) > 0
        # Imported rows, and those of earlier releases, had an unknown setup. The first with writes is taken for it.
        self.adopts_signature = has_rows and not record.has_setup and not record.origin_row_count
        if has_rows and not record.has_setup:
            record.row_count = record.origin_row_count
        if not record.is_partial:
            record.keeps_stored_rows = bool((self.stored_ids >= record.row_count).any())
        self.is_initialized = record.row_count > 0 or record.keeps_stored_rows
        self.is_complete = record.row_count >= self.row_count

    def test_initialized(self, ids: NDArray[np.int64]) -> NDArray[np.bool_]:
        return (ids < self.record.row_count) | (self.record.keeps_stored_rows & np.isin(ids, self.stored_ids))


def read_statuses(client: Client, row_counts: Mapping[Table, int]) -> dict[Table, TableStatus]:
    records = read_records(client, row_counts)
    stored_ids = dict.fromkeys(row_counts, np.empty(0, np.int64))
    for table, row_count in row_counts.items():
        if records[table].row_count < row_count:
            ids = client._native.list_ids(table._native, convert_timeout(None)).view(np.int64)
            stored_ids[table] = ids[(ids < row_count) & (ids >= records[table].row_count)]
    client._native.sync(convert_timeout(None))  # All ranges then have each push that the above have shown in part.
    if any(map(len, stored_ids.values())):
        records = read_records(client, row_counts)
    statuses = {}
    for table, record in records.items():
        ids, placeholder_ids = stored_ids[table], record.get_placeholder_ids()
        if np.isin(placeholder_ids, ids).any():
            exact_table = get_exact_table(Table(client, table._native))
            if compute_checksum(pull_rows(exact_table, placeholder_ids)) == record.placeholder_checksum:
                ids = np.setdiff1d(ids, placeholder_ids)
        statuses[table] = TableStatus(record, row_counts[table], ids)
    return statuses


def store_placeholders(
    name: str, placeholders: Mapping[Table, tuple[NDArray[np.int64], Rows]], is_unwritten: Callable[[Table], bool]
) -> None:
    """Assigns consecutive rows to each table for which `is_unwritten` holds, without initializing it."""
    if isinstance(client := next(iter(placeholders)).client, Snapshot):
        return

    def select_tables(session: Client) -> dict[Table, tuple[NDArray[np.int64], Rows]]:
        tables = {Table(session, table._native): rows for table, rows in placeholders.items()}
        return {table: rows for table, rows in tables.items() if is_unwritten(table)}

    def assign_rows(session: Client) -> None:
        for table, (ids, rows) in select_tables(session).items():
            fields = encode_placeholder(int(ids[0]), len(ids), compute_checksum(rows))
            write_records(session, {table: fields}, [table._make_push((ids, rows), "initial values", None)])

    run_exclusively(client, name, lambda: bool(select_tables(client._get_auxiliary_client())), assign_rows)


def await_claims(client: Client, row_counts: Mapping[Table, int], *, has_claim: bool) -> dict[Table, TableRecord]:
    """Waits while another worker is about to initialize the tables, or makes progress with it."""
    claim_times, delay_s = _claim_times.setdefault(client, {}), 0.005
    own_claims = {0, client._get_rank_hash(), *(_make_table_claim(client, table) for table in row_counts)}
    while True:
        records = read_records(client, row_counts)
        pending = [record for table, record in records.items() if record.row_count < row_counts[table]]
        claims = {record.claim for record in pending if record.is_partial or not has_claim} - own_claims
        if all(
            time.monotonic() - claim_times.setdefault(claim, time.monotonic()) > CLAIM_TIMEOUT_S for claim in claims
        ):
            return records
        _sleep(delay_s := min(2 * delay_s, 1), next(iter(row_counts)).name)


def await_turn(table: Table, row_count: int) -> None:
    """Lets only the last of several racing workers open the session, so that they do not keep fencing each other."""
    write_records(table.client, {table: encode_integer(CLAIM_ROW, _make_table_claim(table.client, table))})
    await_claims(table.client, {table: row_count}, has_claim=False)


def _make_table_claim(client: Client, table: Table) -> int:
    """Unlike the claims of a rank's load, which expire together, it has its own timeout."""
    return client._get_rank_hash() ^ table._native.get_id()


def run_exclusively(client: Client, name: str, is_due: Callable[[], bool], run: Callable[[Client], None]) -> None:
    """Calls `run` with the session that initializes `name`, until it completes or another worker has done the work."""
    backoff_s = _FIRST_BACKOFF_S
    while is_due():
        try:
            with contextlib.closing(client._open_session(f"initializer/{name}", convert_timeout(None))) as session:
                session.sync()
                run(session)
                session.sync()  # A checkpoint that has a later push of any worker then also has these values.
            return
        except SupersededError:
            _sleep(random.SystemRandom().uniform(0, backoff_s), name)  # Workers often seed `random` equally.
            backoff_s = min(2 * backoff_s, _MAX_BACKOFF_S)


def write_proposal(
    session: Client, statuses: Mapping[Table, TableStatus], rows: Mapping[Table, Rows], *, is_sparse: bool
) -> None:
    """Assigns the uninitialized `rows` in as few pushes as possible, each with the records of `statuses`.

    With `is_sparse`, it omits those that equal the table's initializer, so that they take no memory on the servers.
    """
    records = {table: status.record for table, status in statuses.items()}
    pushes: list[_native.Push] = []
    for table, ids in _select_rows(statuses, rows, is_sparse):
        element_count = sum(push[2].size for push in pushes) + len(ids) * table.dim
        if pushes and (element_count > REQUEST_ELEMENT_COUNT or pushes[-1][0] is table._native):
            for record in records.values():
                record.is_partial, record.claim = True, random.SystemRandom().getrandbits(63)
            write_records(session, {table: record.encode_setup() for table, record in records.items()}, pushes)
            pushes = []
        pushes.append(Table(session, table._native)._make_push((ids, rows[table][ids]), "initial values", None))
    for table, record in records.items():
        record.is_partial, record.claim, record.row_count = False, 0, max(record.row_count, len(rows[table]))
    write_records(session, {table: record.encode_setup() for table, record in records.items()}, pushes)


def _select_rows(
    statuses: Mapping[Table, TableStatus], rows: Mapping[Table, Rows], is_sparse: bool
) -> Iterator[tuple[Table, NDArray[np.int64]]]:
    for table, status in statuses.items():
        new_ids = np.flatnonzero(~status.test_initialized(np.arange(len(rows[table]))))
        is_stored = np.isin(new_ids, status.stored_ids) | np.isin(new_ids, status.record.get_placeholder_ids())
        for part in split_requests(len(new_ids), table.dim):
            ids = new_ids[part]
            if is_sparse:
                ids = ids[is_stored[part] | (rows[table][ids] != compute_initial_rows(table, ids)).any(1)]
            yield table, ids


def _sleep(duration_s: float, name: str) -> None:
    if (timeout := convert_timeout(None)) == 0:
        raise TimeoutError(f"the timeout expired before the initialization of {name!r}")
    time.sleep(min(duration_s, timeout or duration_s))

"""Records how each table was initialized and who has trained it, in a system table that checkpoints include."""

import dataclasses
import struct
import weakref
from collections.abc import Callable, Iterable, Mapping
from typing import Any, TypeAlias, TypeVar

import numpy as np
from numpy.typing import NDArray

from chainps import _native
from chainps._arguments import convert_timeout
from chainps._snapshot_session import make_write_error
from chainps.client import Client, Updates
from chainps.errors import NotFoundError
from chainps.snapshot import Snapshot
from chainps.table import Table

Fields: TypeAlias = Mapping[int, bytes]  # By the index of their first row.
_Result = TypeVar("_Result")

# The prefix keeps it out of exports. A row's id is `table id << 32 | index`, and each value is one byte, which survives
# bfloat16. Any worker assigns CLAIM_ROW, ORIGIN_ROW and the trainers' rows, each of which holds one 64-bit integer.
# So does each worker's step mark. Only the holder of the table's initializer session writes the others.
SYSTEM_TABLE_NAME = "chainps.job/.tables"
_ROW_BYTES = 32
_HEADER_ROW, CLAIM_ROW, ORIGIN_ROW, _PLACEHOLDER_ROW, _TRAINER_ROW, _SIGNATURE_ROW = 0, 1, 2, 3, 64, 128
_TRAINER_ROW_COUNT = _SIGNATURE_ROW - _TRAINER_ROW
_STEP_MARK_ROW = 1 << 31  # Plus the low bits of a worker's hash.
_HEADER = struct.Struct("<???QI")  # True, is_partial, keeps_stored_rows, row_count, and the signature's length.
_FIRST_ROWS = struct.Struct(f"{_HEADER.format}17xQ24xQ24xqQI12x")

_system_tables: weakref.WeakKeyDictionary[Client, _native.Table] = weakref.WeakKeyDictionary()


@dataclasses.dataclass
class TableRecord:
    has_setup: bool  # Whether a setup has stored the next four fields.
    is_partial: bool  # Whether it has written only some of the rows from `row_count` on.
    keeps_stored_rows: bool  # If so, some of those had other values before.
    row_count: int  # The rows below it are initialized.
    signature: set[int]  # The hashes of the setup's writes.
    claim: int  # Nonzero if a worker is about to store its proposal. It changes while that worker makes progress.
    origin_row_count: int  # Nonzero if a module has created or trained the table: that module's number of rows.
    # A constructor stores a zero padding row, or all rows of a tensor, for raw pulls and pushes. Such a placeholder
    # counts as unwritten while the rows from `placeholder_id` on have this checksum.
    placeholder_id: int
    placeholder_row_count: int
    placeholder_checksum: int

    def get_placeholder_ids(self) -> NDArray[np.int64]:
        return self.placeholder_id + np.arange(self.placeholder_row_count)

    def encode_setup(self) -> Fields:
        header = _HEADER.pack(True, self.is_partial, self.keeps_stored_rows, self.row_count, len(self.signature))
        signature = np.array(sorted(self.signature), "<u4").tobytes()
        return {_HEADER_ROW: header, _SIGNATURE_ROW: signature} | encode_integer(CLAIM_ROW, self.claim)


def encode_integer(index: int, value: int) -> dict[int, bytes]:
    return {index: (value % 2**64).to_bytes(8, "little")}


def encode_placeholder(first_id: int, row_count: int, checksum: int) -> Fields:
    return {_PLACEHOLDER_ROW: struct.pack("<qQI", first_id, row_count, checksum)}


def encode_trainer(worker_hash: int) -> dict[int, bytes]:
    """A trainer takes three of 64 rows, so a later one hides it with a probability of 1 in 10,000."""
    indices = (_TRAINER_ROW + (worker_hash >> shift) % _TRAINER_ROW_COUNT for shift in (0, 8, 16))
    return dict.fromkeys(indices, worker_hash.to_bytes(8, "little"))


def read_trainers(table: Table) -> set[int]:
    """Returns the hashes of workers whose backward pass has reached `table`. Of many, it returns only the latest."""
    (content,) = _read_rows(table.client, {table: range(_TRAINER_ROW, _SIGNATURE_ROW)})
    return {worker_hash for (worker_hash,) in struct.iter_unpack("<Q24x", content)} - {0}


class _AssignedTable(Table):
    """Its part of a push of gradients is an assignment."""

    def _make_push(self, *args: Any) -> "_native.Push":
        return *super()._make_push(*args)[:3], _native.WriteKind.ASSIGN


def make_step_marks(client: Client, tables: list[Table], number: int) -> Updates:
    """Returns the part of a push that stores `number` for each of `tables` and the worker of `client`."""
    ids = [_make_ids(table, _get_mark_range(client._native.get_worker_hash()))[0] for table in tables]
    rows = np.tile(np.frombuffer(number.to_bytes(_ROW_BYTES, "little"), np.uint8), (len(ids), 1))
    return {_AssignedTable(client, open_system_table(client)): (ids, rows)} if ids else {}


def read_step_marks(client: Client, tables: list[Table], worker_hash: int) -> list[int]:
    contents = _read_rows(client, dict.fromkeys(tables, _get_mark_range(worker_hash)))
    return [int.from_bytes(content, "little") for content in contents]


def _get_mark_range(worker_hash: int) -> range:
    return range(index := _STEP_MARK_ROW + worker_hash % _STEP_MARK_ROW, index + 1)


def read_records(client: Client, tables: Iterable[Table]) -> dict[Table, TableRecord]:
    if isinstance(client, Snapshot):  # All its rows count as initialized, so every setup is a repeated one.
        return {table: TableRecord(True, False, False, 2**63, set(), 0, 0, 0, 0, 0) for table in tables}
    ranges = dict.fromkeys(tables, range(_PLACEHOLDER_ROW + 1))
    fields = dict(zip(ranges, map(_FIRST_ROWS.unpack, _read_rows(client, ranges)), strict=True))
    ranges = {table: range(_SIGNATURE_ROW, _SIGNATURE_ROW - 4 * -fields[table][4] // _ROW_BYTES) for table in fields}
    records = {}
    for table, content in zip(ranges, _read_rows(client, ranges), strict=True):
        signature = set(np.frombuffer(content, "<u4", fields[table][4]).tolist())
        records[table] = dataclasses.replace(TableRecord(*fields[table]), signature=signature)
    return records


def write_records(client: Client, fields: Mapping[Table, Fields], pushes: Iterable["_native.Push"] = ()) -> None:
    """Assigns `fields` and `pushes` atomically, without a step. Returns when all workers see them."""
    if isinstance(client, Snapshot):
        raise make_write_error()
    ids, content = [], b""
    for table, table_fields in fields.items():
        for index, field in table_fields.items():
            ids += _make_ids(table, range(index, index - -len(field) // _ROW_BYTES))
            content += field + bytes(-len(field) % _ROW_BYTES)
    id_array, rows = np.array(ids, np.uint64), np.frombuffer(content, np.uint8).astype(np.float32)
    assign = client._native.assign_without_step
    _use_system_table(client, lambda table: assign([*pushes, (table, id_array, rows, None)], convert_timeout(None)))
    client._native.flush(convert_timeout(None))


def open_system_table(client: Client) -> _native.Table:
    """A module's constructor calls it, so that training needs no manager."""
    if client not in _system_tables:
        _system_tables[client] = client.create_table(SYSTEM_TABLE_NAME, _ROW_BYTES)._native
    return _system_tables[client]


def forget_system_table(client: Client) -> None:
    _system_tables.pop(client, None)


def _use_system_table(client: Client, call: Callable[[_native.Table], _Result]) -> _Result:
    try:
        return call(open_system_table(client))
    except NotFoundError:  # The program may have dropped all tables, including this one.
        forget_system_table(client)
        return call(open_system_table(client))


def _read_rows(client: Client, ranges: Mapping[Table, range]) -> list[bytes]:
    ids = np.array([row_id for table, indices in ranges.items() for row_id in _make_ids(table, indices)], np.uint64)
    rows = np.empty((len(ids), _ROW_BYTES), np.float32)
    if len(ids) > 0:
        _use_system_table(client, lambda table: client._native.pull([(table, ids, rows)], convert_timeout(None)))
    return [part.tobytes() for part in np.split(rows.astype(np.uint8), np.cumsum(list(map(len, ranges.values())))[:-1])]


def _make_ids(table: Table, indices: range) -> list[int]:
    return [table._native.get_id() << 32 | index for index in indices]

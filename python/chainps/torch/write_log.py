"""Recognizes a scalar operation, such as `weight.mul_(0.9)`, that a restart repeats after the loop of a job."""

import struct
import zlib
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from torch.utils._pytree import tree_leaves

from chainps import _native
from chainps.table import Rows, Table

_MAX_ENTRY_COUNT = 1024
_SCALAR_OPERATORS = frozenset(["mul_", "div_", "neg_", "add_", "sub_"])

_HEADER = struct.Struct("<3Q")  # The position, and the number of entries.
_ENTRY = struct.Struct("<3Q2I")
MAX_LOG_BYTES = _HEADER.size + _MAX_ENTRY_COUNT * _ENTRY.size


class Operation(NamedTuple):
    """An in-place operation of the program."""

    name: str
    checksum: int | None = None  # Only a scalar operation has one.


ASSIGNMENT = Operation("copy_")


class _Entry(NamedTuple):
    """One request of an operation."""

    table_id: int
    first_id: int
    last_id: int
    operation_checksum: int

    def overlaps(self, other: "_Entry") -> bool:
        return self.table_id == other.table_id and self.first_id <= other.last_id and other.first_id <= self.last_id


class WriteLog:
    """The scalar operations since the program has left a job's loop. Each write stores the log in its own push.

    Invariant: an entry is the only write to its rows. Skipping one of several writes is unsafe, because it may begin
    or end a temporary change; see journal/bug-write-after-epoch-repeated.md.
    """

    def __init__(
        self,
        job_name: str,
        table_names: list[str],
        position: tuple[int, int],
        stored_log: bytes,
        make_assignment: Callable[[bytes], "_native.Push"],
    ) -> None:
        """`position` is the epoch and the index of the next batch. A `stored_log` of another position is ignored."""
        self.job_name = job_name
        self.table_names = table_names
        self._position = position
        self._make_assignment = make_assignment
        epoch, batch_index, entry_count = _HEADER.unpack_from(stored_log)
        byte_count = entry_count * _ENTRY.size if (epoch, batch_index) == position else 0
        content = stored_log[_HEADER.size : _HEADER.size + byte_count]
        # Each value is the checksum of the rows before the write.
        self.entries: dict[_Entry, int] = {_Entry(*fields[:-1]): fields[-1] for fields in _ENTRY.iter_unpack(content)}
        self._unrepeated_entries = set(self.entries)  # Of earlier processes.
        self._excluded_table_ids: set[int] = set()

    def make_assignment(self) -> "_native.Push":
        content = b"".join(_ENTRY.pack(*entry, old_checksum) for entry, old_checksum in self.entries.items())
        return self._make_assignment(_HEADER.pack(*self._position, len(self.entries)) + content)

    def admit_write(
        self, table: Table, ids: NDArray[np.int64], old_rows: Rows, rows: Rows, operation: Operation
    ) -> bool:
        """Returns False if the consecutive rows `ids` already include this write."""
        if (table_id := table._native.get_id()) in self._excluded_table_ids or np.array_equal(rows, old_rows):
            return True
        if operation.checksum is not None:
            entry = _Entry(table_id, int(ids[0]), int(ids[-1]), operation.checksum)
            old_checksum = zlib.crc32(np.ascontiguousarray(old_rows).data)
            if entry in self._unrepeated_entries:
                self._unrepeated_entries.remove(entry)
                return self.entries[entry] == old_checksum  # Another program may have restored the rows.
            if len(self.entries) < _MAX_ENTRY_COUNT and not any(map(entry.overlaps, self.entries)):
                self.entries[entry] = old_checksum
                return True
        self._excluded_table_ids.add(table_id)
        self.entries = {entry: checksum for entry, checksum in self.entries.items() if entry.table_id != table_id}
        return True


def get_write_log(table: Table) -> WriteLog | None:
    """Returns None unless the program has left the loop of a job that trains `table`."""
    log = table.client._write_log
    if log is None or table.client._get_push_window() is not None or table.name in table.client._skipped_tables:
        return None
    return log if table.name in log.table_names else None


def describe_operation(name: str, args: Any, kwargs: Any) -> Operation:
    """`name` is that of an in-place method or of its `_foreach_` variant."""
    if name.removeprefix("_foreach_") not in _SCALAR_OPERATORS:
        return Operation(name)
    operands = tree_leaves((args[1:], kwargs))
    if not all(isinstance(operand, int | float) and operand != 0 for operand in operands):
        return Operation(name)
    layouts = [(tuple(target.shape), target.stride(), target.storage_offset()) for target in tree_leaves(args[:1])]
    return Operation(name, zlib.crc32(repr((name, layouts, list(map(float, operands)))).encode()))

"""Recognizes the writes to parameters that a restarted program repeats after the loop of a job."""

import dataclasses
import struct
import zlib
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from chainps import _native
from chainps.errors import ConflictError
from chainps.table import Rows, Table
from chainps.torch.virtual_tensor import VirtualTensor

_MAX_ENTRY_COUNT = 1024
_ROUNDING_TOLERANCE = 1e-5  # Relative.

_HEADER = struct.Struct("<3Q")  # The position, and the number of entries.
_ENTRY = struct.Struct("<3Q3I")
MAX_LOG_BYTES = _HEADER.size + _MAX_ENTRY_COUNT * _ENTRY.size


class Operation(NamedTuple):
    """An in-place operation of the program."""

    name: str
    operand_checksum: int


@dataclasses.dataclass(eq=False)
class _Entry:
    """One request of an operation."""

    table_id: int
    first_id: int
    last_id: int
    name_checksum: int
    operand_checksum: int
    old_checksum: int  # Of the rows before the write.

    def get_key(self) -> tuple[int, int, int, int]:
        return self.table_id, self.first_id, self.last_id, self.name_checksum

    def overlaps(self, other: "_Entry") -> bool:
        return self.table_id == other.table_id and self.first_id <= other.last_id and other.first_id <= self.last_id

    def contains(self, other: "_Entry") -> bool:
        return self.first_id <= other.first_id and other.last_id <= self.last_id


class WriteLog:
    """The writes since the program has left a job's loop. They have no job step, because a restart may omit some.

    Invariant: each write stores the log in its own push, so the stored log lists the writes that the rows include.
    """

    def __init__(
        self,
        job_name: str,
        table_names: list[str],
        position: tuple[int, int],
        stored_log: bytes,
        make_assignment: Callable[[bytes], "_native.Push"],
        is_overwriting: Callable[[], bool],
    ) -> None:
        """`position` is the epoch and the index of the next batch. A `stored_log` of another position is ignored."""
        self.job_name = job_name
        self.table_names = table_names
        self._position = position
        self._make_assignment = make_assignment
        self._is_overwriting = is_overwriting
        epoch, batch_index, entry_count = _HEADER.unpack_from(stored_log)
        byte_count = entry_count * _ENTRY.size if (epoch, batch_index) == position else 0
        content = stored_log[_HEADER.size : _HEADER.size + byte_count]
        self._entries = [_Entry(*fields) for fields in _ENTRY.iter_unpack(content)]
        self._unrepeated_entries = set(self._entries)  # Of earlier processes.
        self._is_truncated = len(self._entries) == _MAX_ENTRY_COUNT
        self._loaded_table_ids: set[int] = set()

    def record_load(self, table: Table) -> None:
        self._loaded_table_ids.add(table._native.get_id())

    def make_assignment(self) -> "_native.Push":
        content = b"".join(_ENTRY.pack(*vars(entry).values()) for entry in self._entries)
        return self._make_assignment(_HEADER.pack(*self._position, len(self._entries)) + content)

    def copy_entries(self) -> list[_Entry]:
        return list(self._entries)

    def restore_entries(self, entries: list[_Entry]) -> None:
        """Call it with an earlier result of `copy_entries` if the servers have refused the write."""
        self._entries = entries

    def admit_write(
        self, table: Table, ids: NDArray[np.int64], old_rows: Rows, rows: Rows, operation: Operation, is_linear: bool
    ) -> bool:
        """Returns False if the consecutive rows `ids` include this write. Raises if that is unknown."""
        checksums = zlib.crc32(operation.name.encode()), operation.operand_checksum, compute_checksum(old_rows)
        entry = _Entry(table._native.get_id(), int(ids[0]), int(ids[-1]), *checksums)
        original = self._find_original(entry)
        if original is None:
            if self._is_truncated and not self._is_overwriting():
                raise self._make_error(table, f"at least {_MAX_ENTRY_COUNT} writes")
        elif not self._discard_undone_entries(original, entry):
            is_loaded = entry.table_id in self._loaded_table_ids
            is_identical = original.operand_checksum == entry.operand_checksum
            if not is_loaded and (is_identical or np.allclose(rows, old_rows, _ROUNDING_TOLERANCE, 0)):
                self._unrepeated_entries.remove(original)
                return False
            if not self._is_overwriting() and (is_linear or not is_loaded):
                reason = ", which the loaded state may include" if is_loaded else " with other operands"
                raise self._make_error(table, "this operation" + reason)
            self._entries.remove(original)
        if len(self._entries) < _MAX_ENTRY_COUNT:
            self._entries.append(entry)
        return True

    def _find_original(self, entry: _Entry) -> _Entry | None:
        key = entry.get_key()
        matches = [other for other in self._entries if other in self._unrepeated_entries and other.get_key() == key]
        return min(matches, key=lambda other: other.operand_checksum != entry.operand_checksum, default=None)

    def _discard_undone_entries(self, original: _Entry, entry: _Entry) -> bool:
        """Returns whether the rows are as before `original`, because the program has restored or loaded them."""
        if original.old_checksum != entry.old_checksum:
            return False
        later_entries = {other for other in self._entries[self._entries.index(original) :] if entry.overlaps(other)}
        undone_entries = set(filter(entry.contains, later_entries))
        if undone_entries != later_entries and entry.table_id not in self._loaded_table_ids:
            return False
        self._entries = [other for other in self._entries if other not in undone_entries]
        return True

    def _make_error(self, table: Table, writes: str) -> ConflictError:
        return ConflictError(
            f"this write to {table.name!r} could be applied twice: after the same batch of job {self.job_name!r}, an "
            f"earlier run has made {writes}; omit the write in this run, make it inside the job's loop, or apply it "
            "inside `with chainps.torch.overwrite_server_rows()`"
        )


def get_write_log(table: Table) -> WriteLog | None:
    """Returns None unless the program has left the loop of a job that trains `table`."""
    log = table.client._write_log
    if log is None or table.client._get_push_window() is not None or table.name in table.client._skipped_tables:
        return None
    return log if table.name in log.table_names else None


def describe_operation(table: Table, name: str, describe_operands: Callable[[], object]) -> Operation:
    """Call it before the operation. It reads the operands only if the write is logged."""
    return Operation(name, 0 if get_write_log(table) is None else zlib.crc32(repr(describe_operands()).encode()))


def describe_operand(value: object) -> object:
    """Returns plain data that is equal in all processes that have an equal `value`."""
    if isinstance(value, torch.Tensor):
        values = value.materialize() if isinstance(value, VirtualTensor) else value.detach().to_dense()
        flat_values = torch.empty(values.numel(), dtype=values.dtype, device="cpu").copy_(values.detach().flatten())
        return tuple(value.shape), zlib.crc32(flat_values.view(torch.uint8).numpy().data)
    if isinstance(value, np.ndarray):
        return value.shape, zlib.crc32(value.tobytes())
    # The repr of NaN equals itself.
    return repr(value) if isinstance(value, int | float | str | slice | np.generic) else None


def compute_checksum(rows: Rows) -> int:
    return zlib.crc32(np.ascontiguousarray(rows).data)

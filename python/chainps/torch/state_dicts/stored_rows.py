"""The entry of a state dictionary for a table that is too large to be saved as one matrix."""

import collections
import re
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, NamedTuple, Self

import numpy as np
import torch
from numpy.typing import NDArray

from chainps import _native
from chainps.errors import InvalidArgumentError, ResourceExhaustedError
from chainps.table import Rows, Table
from chainps.torch.server_tables.reads import split_requests


class StoredRows(NamedTuple):
    """The values, or the optimizer state, of the rows that were ever written.

    It is a tuple, because torch.distributed.checkpoint loads a tensor, even in a list or dictionary, only if its size
    is known in advance. It is pickled as a dictionary of tensors, which `torch.load` reads without chainps.
    """

    ids: torch.Tensor
    values: torch.Tensor
    initial_row: torch.Tensor  # What the id 0 reads as until it is written. It identifies the rows that are omitted.

    @classmethod
    def read_table(cls, table: Table, pull: Callable[[NDArray[np.int64]], Rows], initial_row: Rows) -> Self:
        dim = len(initial_row)
        check_free_memory(table, table.count_rows() * (8 + 4 * dim))
        ids = table.list_ids().view(np.int64)
        values = np.empty((len(ids), dim), np.float32)
        for part in split_requests(len(ids), dim):
            values[part] = pull(ids[part])
        return cls(*map(torch.from_numpy, (ids, values, initial_row)))

    @classmethod
    def convert_entry(cls, key: str, entry: object, dim: int) -> "StoredRows":
        if isinstance(entry, Mapping):
            entry = tuple(map(entry.get, cls._fields))
        if isinstance(entry, tuple | list) and len(entry) == len(cls._fields) and all(map(torch.is_tensor, entry)):
            entry = cls(*entry)
        if not isinstance(entry, StoredRows):
            raise InvalidArgumentError(f"{key} must be a tensor or rows that state_dict() saved, got {entry!r:.80}")
        if entry.values.shape != (len(entry.ids), dim):
            raise InvalidArgumentError(f"{key} must have shape {len(entry.ids), dim}, got {tuple(entry.values.shape)}")
        return entry

    def __reduce__(self) -> tuple[Any, ...]:
        return collections.OrderedDict, (), None, None, iter(self._asdict().items())

    # Programs copy a state dictionary by calling these on each entry. This one stays in host memory.
    def __deepcopy__(self, memo: object) -> Self:
        return self.clone()

    def clone(self) -> Self:
        return type(self)(*(tensor.clone() for tensor in self))

    def cpu(self) -> Self:
        return self

    def detach(self) -> Self:
        return self

    def to(self, *args: object, **kwargs: object) -> Self:
        return self


def convert_to_rows(key: str, values: torch.Tensor) -> Rows:
    rows = values.detach().float().numpy(force=True)
    for part in split_requests(len(rows), rows.shape[1]):
        if not (is_finite := np.isfinite(rows[part])).all():
            raise InvalidArgumentError(f"{key} must be finite, got {rows[part][~is_finite][0]}")
    return rows


def check_free_memory(table: Table, byte_count: int) -> None:
    """Refuses to save a table that would leave no room to serialize it."""
    unused_limit = _native.get_default_memory_limit() - _read_byte_count("/proc/self/status", "VmRSS")
    free_bytes = max(min(unused_limit, _read_byte_count("/proc/meminfo", "MemAvailable")), 0)
    if byte_count > free_bytes // 2:
        raise ResourceExhaustedError(
            f"state_dict() needs {byte_count} bytes for the table {table.name!r}, which is more than half of the "
            f"{free_bytes} bytes available; save the rows with client.save_checkpoint(directory), and the local layers "
            "inside `with chainps.torch.keep_server_rows()`"
        )


def _read_byte_count(path: str, field: str) -> int:
    (kibibytes,) = re.findall(rf"^{field}:\s*(\d+) kB", Path(path).read_text(errors="replace"), re.MULTILINE)
    return int(kibibytes) * 1024

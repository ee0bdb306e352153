"""Checksums that tell whether a restarted program has the data of an earlier run."""

import functools
import os
import sys
import zlib
from collections.abc import Iterable, Mapping, Sized
from pathlib import Path
from typing import Any, cast

import numpy as np
import torch
from torch.utils.data import Subset, TensorDataset

from chainps.torch.jobs.state import compute_checksum

_SAMPLE_COUNT = 16  # Of the first items, and again of evenly spaced ones.
_MAX_DEPTH = 4
_MAX_COLUMN_LENGTH = 1 << 21
_MAX_ARRAY_BYTES = 1 << 28  # A larger array may be mapped from a file, which reading a column would load.

_column_checksums: dict[tuple[int, tuple[int, ...]], list[int]] = {}  # By the length and a sample of the column.


def compute_data_checksum(item: object, *, is_unused: bool = False) -> int:
    """Depends on the values in a sample or batch, but neither on addresses nor on the directories of paths.

    Args:
        is_unused: Includes the tensors that are attributes of objects. An object may cache more at its first use.
    """
    return compute_checksum(_extract_values(item, _MAX_DEPTH, is_unused))


def select_sample_indices(length: int) -> list[int]:
    spaced_indices = np.linspace(0, length - 1, min(length, _SAMPLE_COUNT), dtype=np.int64).tolist()
    return sorted({*range(min(length, _SAMPLE_COUNT)), *spaced_indices})


def compute_item_checksums(dataset: Any, indices: Iterable[int]) -> dict[str, int]:
    """Returns them by index, or nothing for a dataset whose items may be random or expensive to read."""
    if isinstance(dataset, Subset):
        dataset = dataset.indices
    if type(dataset) not in (list, tuple, range, np.ndarray, torch.Tensor, TensorDataset):
        return {}
    return {str(index): compute_data_checksum(dataset[index]) for index in indices if index < len(dataset)}


def compute_order_checksums(dataset: Any) -> dict[str, list[int]]:
    """Returns two for each attribute with an entry per item, of which only the second depends on their order.

    It calls no method of `dataset` but `len`, because reading an item may be random, or open a file before a fork.
    """
    while isinstance(dataset, Subset):
        dataset = dataset.dataset
    if type(dataset) is list or not isinstance(dataset, Sized) or len(dataset) > _MAX_COLUMN_LENGTH:
        return {}
    attributes = {"": dataset} if isinstance(dataset, list) else getattr(dataset, "__dict__", {})
    columns = {name: _get_column(value) for name, value in attributes.items()}
    return {
        name: checksums
        for name, column in columns.items()
        if len(column) == len(dataset) and (checksums := _compute_column_checksums(column))
    }


def _get_column(value: object) -> Any:
    """Returns a sequence with a part of each entry of `value`. It is empty for other types, and for large arrays."""
    if (pandas := sys.modules.get("pandas")) is not None and isinstance(value, pandas.Series | pandas.DataFrame):
        value = (value.iloc[:, :1] if value.ndim == 2 else value).to_numpy()
    if isinstance(value, list):
        return value if type(value) is list else list.copy(value)  # A subclass may read its items otherwise.
    if type(value) is torch.Tensor and value.is_cpu and value.layout == torch.strided and not value.is_nested:
        if value.dim() > 0 and 0 < value.nbytes <= _MAX_ARRAY_BYTES and not (value.is_quantized or value.is_complex()):
            return value.detach().as_strided(value.shape[:1], value.stride()[:1]).double().numpy()
    elif type(value) is np.ndarray and value.ndim > 0 and 0 < value.nbytes <= _MAX_ARRAY_BYTES:
        index: Any = (slice(None), *[0] * (value.ndim - 1))
        return value[index]
    return value if type(value) is tuple else ()


def _compute_column_checksums(column: Any) -> list[int]:
    """Returns none for one with few distinct values, whose sample would not show a new order."""
    sample = tuple(_hash_first_value(column[index]) for index in select_sample_indices(len(column)))
    if len(set(sample)) < min(len(column), _SAMPLE_COUNT // 2):
        return []
    if (key := (len(column), sample)) not in _column_checksums:  # Each epoch would spend a microsecond per entry.
        is_numeric = isinstance(column, np.ndarray) and column.dtype.kind in "biuf"
        values = column if is_numeric else np.fromiter(map(_hash_first_value, column), np.uint32)
        _column_checksums[key] = [zlib.crc32(np.sort(values).tobytes()), zlib.crc32(values.tobytes())]
    return _column_checksums[key]


def _hash_first_value(entry: object) -> int:
    for _ in range(_MAX_DEPTH):
        if type(entry) not in (list, tuple, dict) or not entry:
            break
        entry = next(iter(entry.values() if isinstance(entry, dict) else cast(Iterable[object], entry)))
    if isinstance(entry, str | os.PathLike):
        return zlib.crc32(str(entry).rpartition("/")[2].encode(errors="replace"))
    # Unlike that of a string or of NaN, the hash of a number is equal in all processes.
    is_number = isinstance(entry, int | float | np.number) and not isinstance(entry, np.timedelta64)
    return hash(entry) % 2**32 if is_number and entry == entry else 0


def _extract_values(item: object, depth: int, is_unused: bool) -> object:
    extract_entry = functools.partial(_extract_values, depth=depth - 1, is_unused=is_unused)
    if isinstance(item, torch.Tensor) and not item.is_nested and item.layout != torch.strided:
        entries = item.detach().to_sparse_coo().coalesce()  # Its dense form may not fit into memory.
        return [entries.indices(), entries.values()]
    if isinstance(item, torch.Tensor) and item.is_nested:
        item = item.unbind()
    if isinstance(item, torch.Tensor | int | float | bytes | range | np.generic):
        return item
    if isinstance(item, np.ndarray) and not item.dtype.hasobject:
        return item
    if isinstance(item, str | os.PathLike):
        return Path(item).name
    if depth > 0 and isinstance(item, list | tuple | np.ndarray):
        return list(map(extract_entry, item.flat if isinstance(item, np.ndarray) else item))
    if depth > 0 and isinstance(item, Mapping):
        return {key: extract_entry(entry) for key, entry in item.items() if isinstance(key, str | int)}
    if depth > 0 and is_unused and hasattr(item, "__dict__"):  # Other attributes, such as a time, need not be data.
        return {key: extract_entry(entry) for key, entry in vars(item).items() if torch.is_tensor(entry)}
    return None

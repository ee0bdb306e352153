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
from numpy.typing import NDArray
from torch.utils.data import Subset, TensorDataset

from chainps.torch.jobs.state import compute_checksum

_SAMPLE_COUNT = 16  # Of the first items, and again of evenly spaced ones.
_MAX_DEPTH = 4
_MAX_COLUMN_LENGTH = 1 << 22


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
    columns = {name: _extract_column(value, len(dataset)) for name, value in attributes.items()}
    return {
        name: [zlib.crc32(np.sort(column).tobytes()), zlib.crc32(column.tobytes())]
        for name, column in columns.items()
        if column is not None
    }


def _extract_column(value: object, length: int) -> NDArray[Any] | None:
    """Returns a number for each of the `length` entries of `value`, or None if it is no such sequence in memory."""
    if (pandas := sys.modules.get("pandas")) is not None and isinstance(value, pandas.Series | pandas.DataFrame):
        value = (value.iloc[:, :1] if value.ndim == 2 else value).to_numpy()
    if isinstance(value, list | tuple):
        entries = list.copy(value) if isinstance(value, list) else value
        return np.fromiter(map(_hash_first_value, entries), np.uint32) if len(entries) == length else None
    if type(value) is torch.Tensor and value.is_cpu and value.layout == torch.strided and not value.is_nested:
        if value.shape[:1] == (length,) and value.numel() > 0 and not value.is_quantized and not value.is_complex():
            return value.detach().as_strided((length,), value.stride()[:1]).double().numpy()
    elif type(value) is np.ndarray and value.shape[:1] == (length,) and value.size > 0:  # That excludes a memmap.
        column = np.lib.stride_tricks.as_strided(value, (length,), value.strides[:1], writeable=False)
        return column if column.dtype.kind in "biuf" else _extract_column(column.tolist(), length)
    return None


def _hash_first_value(entry: object) -> int:
    for _ in range(_MAX_DEPTH):
        if type(entry) in (list, tuple, dict) and entry:
            entry = next(iter(entry.values() if isinstance(entry, dict) else cast(Iterable[object], entry)))
    if isinstance(entry, str | os.PathLike):
        return zlib.crc32(os.fsencode(entry).rpartition(b"/")[2])
    return zlib.crc32(str(entry).encode()) if isinstance(entry, int | float | np.number) else 0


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

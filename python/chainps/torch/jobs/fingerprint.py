"""Checksums that tell whether a restarted program has the data of an earlier run."""

import functools
import os
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch.utils.data import Subset, TensorDataset

from chainps.torch.jobs.state import compute_checksum

_SAMPLE_COUNT = 16  # Of the first items, and again of evenly spaced ones.
_MAX_DEPTH = 4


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

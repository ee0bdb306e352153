"""Computes the norms of the ranks' average gradient, while each rank keeps its own.

A row that only one rank has adds to a norm by itself, so the ranks sum only the rows that several of them have.
"""

import math
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple, TypeVar

import numpy as np
import torch
from numpy.typing import NDArray
from torch import distributed

from chainps._native import find_distinct_ids
from chainps.torch.gradients.gradient import NORM_ORDERS, GradientRows

_Key = TypeVar("_Key")

_HOST_FLOAT: dict[str, Any] = {"device": "cpu", "dtype": torch.float32}  # Whatever the program's defaults are.


class GradientLayout(NamedTuple):
    """What the other ranks need to know about a rank's gradient."""

    ids: NDArray[np.int64] | None
    shape: tuple[int, ...]  # Of the parameter.


def compute_average_norms(
    layouts_by_rank: Sequence[Mapping[_Key, GradientLayout]],
    own_gradients: Mapping[_Key, GradientRows],
    group: "distributed.ProcessGroup",
) -> dict[_Key, dict[float | str, float]]:
    """Returns each parameter's norms by order. It is a collective call, whose result is equal on all ranks."""
    keys = list(dict.fromkeys(key for layouts in layouts_by_rank for key in layouts))
    if not keys:
        return {}
    rank, rank_count = group.rank(), group.size()
    exclusive_norms, shared_parts = torch.zeros(len(keys), rank_count, len(NORM_ORDERS), **_HOST_FLOAT), []
    for index, key in enumerate(keys):
        layouts = {rank: layouts[key] for rank, layouts in enumerate(layouts_by_rank) if key in layouts}
        values = own_gradients[key].values.detach().to(**_HOST_FLOAT) / rank_count if rank in layouts else None
        shared_values, exclusive_values = _split_gradient(layouts, rank, values)
        shared_parts.append(shared_values.flatten())
        if exclusive_values is not None:
            exclusive_norms[index, rank] = _compute_norms(exclusive_values)
    parts = [exclusive_norms.flatten(), *shared_parts]
    devices = group._device_types
    sums = torch.cat(parts).to("cpu" if not devices or torch.device("cpu") in devices else devices[0])
    distributed.all_reduce(sums, group=group)
    norm_sums, *shared_sums = sums.cpu().split([len(part) for part in parts])
    results: dict[_Key, dict[float | str, float]] = {}
    for key, rank_norms, shared_sum in zip(keys, norm_sums.view_as(exclusive_norms), shared_sums, strict=True):
        terms = np.vstack([rank_norms.numpy(), _compute_norms(shared_sum).numpy()]).T
        results[key] = {order: float(np.linalg.norm(t, order)) for order, t in zip(NORM_ORDERS, terms, strict=True)}
    return results


def _split_gradient(
    layouts: Mapping[int, GradientLayout], rank: int, values: torch.Tensor | None
) -> tuple[torch.Tensor, torch.Tensor | None]:
    """Returns the term of `rank` in the sum of the shared rows, and its other rows. `layouts` are by rank."""
    if len(layouts) == 1:
        return torch.zeros(0, **_HOST_FLOAT), values
    shape = max((layout.shape for layout in layouts.values()), key=math.prod)
    id_arrays = {rank: layout.ids for rank, layout in layouts.items() if layout.ids is not None}
    if len(id_arrays) < len(layouts):
        term = torch.zeros(shape, **_HOST_FLOAT)
        if values is not None and rank in id_arrays:
            term[id_arrays[rank]] = values
        elif values is not None:
            term.view(-1)[: values.numel()] = values.flatten()
        return term, None
    _, indices = find_distinct_ids(np.concatenate(list(id_arrays.values())))
    is_shared = np.bincount(indices) > 1
    term = torch.zeros(int(is_shared.sum()), shape[1], **_HOST_FLOAT)
    if values is None:
        return term, None
    start = sum(len(ids) for other_rank, ids in id_arrays.items() if other_rank < rank)
    own_indices = indices[start : start + len(values)]
    is_own_shared, rows = is_shared[own_indices], values.numpy()
    term.numpy()[(np.cumsum(is_shared) - 1)[own_indices[is_own_shared]]] = rows[is_own_shared]
    return term, torch.from_numpy(rows[~is_own_shared])


def _compute_norms(values: torch.Tensor) -> torch.Tensor:
    magnitudes = values.double().abs().flatten()  # The square of a scaled float32 gradient may overflow.
    if len(magnitudes) == 0:
        return magnitudes.new_zeros(len(NORM_ORDERS))
    return torch.stack([magnitudes.sum(), magnitudes.dot(magnitudes).sqrt(), magnitudes.max()])

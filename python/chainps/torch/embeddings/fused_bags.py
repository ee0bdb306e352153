"""Pools the bags of a collection's tables in one call. On a GPU, a call per table costs the host far more time than its
kernels take. See journal/gpu-trainers.md.
"""

import collections
import itertools
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch.nn.modules import module as torch_module

from chainps.torch.embedding import EmbeddingBag
from chainps.torch.embeddings.weight import TableWeight
from chainps.torch.gradients.gradient import GradientRows, ServerGradient
from chainps.torch.module import InputIds, ServerModule
from chainps.torch.tensors.device import DeviceIds, concatenate_on_current_stream, read_lookup

aten = torch.ops.aten

_MODE_NUMBERS = {"sum": 0, "mean": 1}
_HOOK_NAMES = ("_forward_hooks", "_forward_pre_hooks", "_backward_hooks", "_backward_pre_hooks")


class _TableBags(NamedTuple):
    module: EmbeddingBag
    ids: DeviceIds
    offsets: torch.Tensor
    sample_weights: torch.Tensor | None


class _FusedBags(NamedTuple):
    """The arguments of one `embedding_bag` over the concatenated rows of several tables."""

    indices: torch.Tensor
    offsets: torch.Tensor
    sample_weights: torch.Tensor | None
    mode_number: int
    distinct_ids: list[NDArray[np.int64]]
    bag_counts: list[int]


def pool_fused_bags(
    calls: Mapping[str, tuple[torch.nn.Module, tuple[Any, ...]]], ids: Mapping[ServerModule, InputIds]
) -> dict[str, torch.Tensor]:
    """Returns the outputs of those `calls` that can share a kernel. The caller makes the others, with their checks."""
    if any(getattr(torch_module, "_global" + name) for name in _HOOK_NAMES):
        return {}
    groups: dict[object, dict[str, _TableBags]] = collections.defaultdict(dict)
    call_counts = collections.Counter(id(module) for module, _ in calls.values())
    for key, (module, arguments) in calls.items():
        if type(module) is not EmbeddingBag or call_counts[id(module)] > 1 or len(arguments) not in (2, 3):
            continue
        if isinstance(table_ids := ids[module], DeviceIds):
            bags, weight = _TableBags(module, table_ids, *(*arguments, None)[1:3]), module._get_weight()
            if _is_fusible(bags, weight):
                settings = module.embedding_dim, module.mode, module.include_last_offset, bags.sample_weights is None
                groups[settings, weight.dtype, weight.device, weight.requires_grad][key] = bags
    outputs: dict[str, torch.Tensor] = {}
    for group in groups.values():
        if len(group) > 1 and (offsets := _concatenate_offsets(tables := list(group.values()))) is not None:
            outputs.update(zip(group, _pool_tables(tables, offsets), strict=True))
    return outputs


def _is_fusible(bags: _TableBags, weight: TableWeight) -> bool:
    module, ids, offsets, sample_weights = bags
    if "forward" in vars(module) or weight._backward_hooks or any(getattr(module, name) for name in _HOOK_NAMES):
        return False
    if module.mode not in _MODE_NUMBERS or module.padding_idx is not None or module.scale_grad_by_freq:
        return False
    if type(offsets) is not torch.Tensor or offsets.dtype not in (torch.int32, torch.int64):
        return False
    if len(ids.shape) != 1 or offsets.dim() != 1 or len(offsets) <= module.include_last_offset:
        return False
    return sample_weights is None or (
        type(sample_weights) is torch.Tensor
        and (module.mode, sample_weights.shape, sample_weights.dtype) == ("sum", ids.shape, weight.dtype)
        and not sample_weights.requires_grad
    )


def _concatenate_offsets(tables: Sequence[_TableBags]) -> torch.Tensor | None:
    """Returns None unless each table's bags cover exactly its own ids, because a bag could then read another table."""
    device, id_counts = tables[0].ids.values.device, [bags.ids.shape[0] for bags in tables]
    parts = [bags.offsets.to(device) for bags in tables]
    conditions = []
    if tables[0].module.include_last_offset:
        conditions.append(torch.stack([part[-1] for part in parts]) == torch.tensor(id_counts, device=device))
        parts = [part[:-1] for part in parts]
    first_bags = torch.tensor(_list_starts([len(part) for part in parts]), device=device)
    conditions.append((offsets := torch.cat(parts))[first_bags] == 0)
    offsets = _add_starts(offsets, [len(part) for part in parts], id_counts)
    conditions += [offsets[:-1] <= offsets[1:], offsets[-1:] <= sum(id_counts)]
    return offsets if torch.cat(conditions).all() else None


def _list_starts(counts: Sequence[int]) -> list[int]:
    return list(itertools.accumulate(counts[:-1], initial=0))


def _add_starts(indices: torch.Tensor, index_counts: Sequence[int], element_counts: Sequence[int]) -> torch.Tensor:
    """Converts each table's `indices` of its own elements into indices of the concatenation of all tables' elements."""
    starts, repeats = torch.tensor([_list_starts(element_counts), index_counts], device=indices.device)
    return torch.add(indices, starts.repeat_interleave(repeats, output_size=len(indices)))


def _pool_tables(tables: Sequence[_TableBags], offsets: torch.Tensor) -> tuple[torch.Tensor, ...]:
    weights = [bags.module._get_weight() for bags in tables]
    distinct_ids: list[Any] = []
    indices: list[Any] = []
    rows, device = [], offsets.device
    for bags, weight in zip(tables, weights, strict=True):
        selection, pulled_rows = bags.module._fetch_rows(bags.ids)
        weight.record_read()
        distinct_ids.append(selection.ids[weight.table])
        indices.append(selection.row_indices)
        rows.append(pulled_rows[weight.table])
    sample_weights = [bags.sample_weights.to(device) for bags in tables if bags.sample_weights is not None]
    id_counts, row_counts = [bags.ids.shape[0] for bags in tables], list(map(len, distinct_ids))
    fused_bags = _FusedBags(
        _add_starts(concatenate_on_current_stream(indices, device), id_counts, row_counts),
        offsets,
        torch.cat(sample_weights) if sample_weights else None,
        _MODE_NUMBERS[tables[0].module.mode],
        distinct_ids,
        [len(bags.offsets) - bags.module.include_last_offset for bags in tables],
    )
    fused_rows = concatenate_on_current_stream(rows, device).to(weights[0].dtype)
    return _PoolBags.apply(fused_bags, fused_rows, *weights)  # type: ignore[no-any-return, no-untyped-call]


class _PoolBags(torch.autograd.Function):
    """Its outputs behave like those of separate calls: each may be modified, unused, or have its own backward pass."""

    @staticmethod
    def forward(context: Any, bags: _FusedBags, rows: torch.Tensor, *weights: TableWeight) -> tuple[torch.Tensor, ...]:
        output, *bag_layout = aten._embedding_bag(
            rows, bags.indices, bags.offsets, False, bags.mode_number, False, bags.sample_weights
        )
        context.set_materialize_grads(False)
        context.lookup = (bags, bag_layout, [weight.matrix for weight in weights])
        context.pending_outputs = set(range(len(weights)))
        return tuple(aten.split_with_sizes_copy(output, bags.bag_counts))

    @staticmethod
    @torch.autograd.function.once_differentiable
    def backward(context: Any, *gradients: torch.Tensor | None) -> tuple[ServerGradient | None, ...]:
        if not torch._C._autograd._get_current_graph_task_keep_graph():
            context.pending_outputs -= {index for index, gradient in enumerate(gradients) if gradient is not None}
        bags, bag_layout, matrices = read_lookup(context, is_last_use=not context.pending_outputs)
        row_counts = list(map(len, bags.distinct_ids))
        if (template := next((gradient for gradient in gradients if gradient is not None), None)) is None:
            return (None,) * (2 + len(gradients))
        terms = [
            template.new_zeros(bag_count, template.shape[1]) if gradient is None else gradient
            for gradient, bag_count in zip(gradients, bags.bag_counts, strict=True)
        ]
        options = (sum(row_counts), False, bags.mode_number, False, bags.sample_weights)
        sums = aten._embedding_bag_backward(torch.cat(terms), bags.indices, bags.offsets, *bag_layout, *options)
        # The table of an unused output gets no gradient, because Adam would step its rows of zeros.
        results = [
            None if gradient is None else ServerGradient(GradientRows(ids, values, matrix.is_bounded), matrix.shape)
            for gradient, ids, values, matrix in zip(
                gradients, bags.distinct_ids, sums.unsafe_split_with_sizes(row_counts), matrices, strict=True
            )
        ]
        return None, None, *results

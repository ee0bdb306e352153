"""Lookups for weights on a GPU: the ids are deduplicated there, and each pull or push crosses the bus in one copy.

A copy blocks the host and has a fixed cost, so one per table would dominate a step. See journal/gpu-trainers.md.
"""

import functools
import itertools
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from chainps._arguments import convert_ids
from chainps.client import Client, Updates
from chainps.table import Ids, Table
from chainps.torch.jobs.gate import is_buffering


def is_accelerator(device: torch.device) -> bool:
    return device.type == "cuda"


class DeviceIds:
    """One module's input, on the device of its weight."""

    # `deduplicate_ids` sets these: the distinct ids in ascending order, and the index in those of each input id.
    distinct_ids: NDArray[np.int64]
    row_indices: torch.Tensor

    def __init__(self, input: object, device: torch.device) -> None:
        if not isinstance(input, torch.Tensor) or input.dtype not in (torch.int64, torch.int32) or input.is_nested:
            input = torch.from_numpy(convert_ids(input).view(np.int64).copy())
        self.shape, self.values = input.shape, input.to(device, torch.int64).flatten()

    def __eq__(self, other: object) -> bool:
        is_comparable = isinstance(other, DeviceIds) and self.values.device == other.values.device
        return is_comparable and torch.equal(self.values, other.values)  # type: ignore[attr-defined]


def are_all_equal(pairs: Sequence[tuple[DeviceIds, DeviceIds]]) -> bool:
    """Waits for the device once, where `==` would for each pair."""
    devices = {ids.values.device for pair in pairs for ids in pair}
    if len(devices) != 1 or any(first.shape != second.shape for first, second in pairs):
        return False
    return torch.equal(torch.cat([ids.values for ids, _ in pairs]), torch.cat([ids.values for _, ids in pairs]))


@torch.inference_mode(False)  # A training pass may use what an evaluation has prefetched.
def deduplicate_ids(inputs: Sequence[DeviceIds]) -> None:
    """Also detaches `inputs` from the program's tensors. The results are complete, so any stream may read them."""
    for device, group in itertools.groupby(inputs, lambda ids: ids.values.device):
        parts = list(group)
        lengths = [len(part.values) for part in parts]
        values = torch.cat([part.values for part in parts])
        # An id may have 64 bits, so its rank stands for it in a key that also holds the index of its input.
        ids, ranks = values.unique(return_inverse=True)
        part_indices = torch.repeat_interleave(torch.tensor(lengths, device=device), output_size=len(values))
        keys, indices = (part_indices * len(ids) + ranks).unique(return_inverse=True)
        starts = torch.searchsorted(keys, torch.arange(len(parts), device=device) * len(ids))
        indices -= starts[part_indices]
        host_starts, host_ids = copy_to_host([starts, ids[keys % len(ids)]])
        distinct_ids = np.split(host_ids.numpy(), host_starts.numpy()[1:])
        for part, *fields in zip(parts, values.split(lengths), distinct_ids, indices.split(lengths), strict=True):
            part.values, part.distinct_ids, part.row_indices = fields


def copy_to_host(tensors: Sequence[torch.Tensor]) -> list[torch.Tensor]:
    """Returns `tensors`, with those on an accelerator replaced by views of one buffer for each device and dtype."""
    results = list(tensors)
    for layout in {(tensor.device, tensor.dtype) for tensor in tensors if is_accelerator(tensor.device)}:
        parts = {index: t.detach() for index, t in enumerate(tensors) if (t.device, t.dtype) == layout}
        values = torch.cat([part.flatten() for part in parts.values()])
        buffer = _allocate_buffer(len(values), *layout).copy_(values)
        for index, view in zip(parts, _split_buffer(buffer, [part.shape for part in parts.values()]), strict=True):
            results[index] = view
    return results


def copy_updates_to_host(client: Client, updates: Mapping[Table, tuple[Ids, torch.Tensor]]) -> Updates:
    gradients = [values for _, values in updates.values()]
    if client._is_bfloat16:  # The client would round them on the host.
        gradients = [values.bfloat16() if is_accelerator(values.device) else values for values in gradients]
    return {table: (updates[table][0], values) for table, values in zip(updates, copy_to_host(gradients), strict=True)}


class DevicePull:
    """A pull in flight. The rows of `device_tables` arrive in one pinned buffer, and `result` has them on `device`."""

    def __init__(
        self, client: Client, ids: Mapping[Table, Ids], device_tables: Sequence[Table], device: torch.device
    ) -> None:
        self._tables, self._device = device_tables, device
        self._shapes = [torch.Size([np.size(ids[table]), table.dim]) for table in device_tables]  # type: ignore[arg-type]
        dtype = torch.bfloat16 if client._is_bfloat16 and not is_buffering(client) else torch.float32
        self._buffer = _allocate_buffer(sum(shape.numel() for shape in self._shapes), device, dtype)
        outputs = dict(zip(device_tables, _split_buffer(self._buffer, self._shapes), strict=True))
        self._future = client.pull_async(ids, out=outputs)

    def result(self) -> dict[Table, Any]:
        return self._rows

    @functools.cached_property
    @torch.inference_mode(False)
    def _rows(self) -> dict[Table, Any]:
        host_rows = self._future.result()
        values = _split_buffer(self._buffer.to(self._device), self._shapes)  # It blocks, so any stream may read them.
        return host_rows | dict(zip(self._tables, values, strict=True))


def use_on_current_stream(values: Any, device: torch.device) -> torch.Tensor:
    """Keeps the allocator from reusing a tensor that was prefetched on another stream before this one has read it."""
    if isinstance(values, np.ndarray):
        return torch.from_numpy(values).to(device)
    if values.is_cuda:
        values.record_stream(torch.cuda.current_stream(values.device))
    return values.to(device)  # type: ignore[no-any-return]


def concatenate_on_current_stream(parts: Sequence[torch.Tensor], device: torch.device) -> torch.Tensor:
    """Like `use_on_current_stream`, for several tensors."""
    parts = [part.to(device) for part in parts]
    if device.type == "cuda":
        stream = torch.cuda.current_stream(device)
        for part in parts:
            part.record_stream(stream)
    return torch.cat(parts)


def read_lookup(context: Any, *, is_last_use: bool = True) -> Any:
    """Returns `context.lookup` in a backward pass, and frees it like a saved tensor, because a loss may be kept.

    `save_for_backward` would make activation checkpointing pull the rows again only to recompute their indices.
    """
    if (lookup := context.lookup) is None:
        raise RuntimeError("Trying to backward through the graph of a lookup a second time; pass retain_graph=True")
    if is_last_use and not torch._C._autograd._get_current_graph_task_keep_graph():
        context.lookup = None
    return lookup


def _allocate_buffer(element_count: int, device: torch.device, dtype: torch.dtype) -> torch.Tensor:
    """PyTorch caches pinned memory, so only the first steps allocate any."""
    return torch.empty(element_count, dtype=dtype, device="cpu", pin_memory=device.type == "cuda")


def _split_buffer(buffer: torch.Tensor, shapes: Sequence[torch.Size]) -> list[torch.Tensor]:
    parts = buffer.split([shape.numel() for shape in shapes])
    return [part.view(shape) for part, shape in zip(parts, shapes, strict=True)]

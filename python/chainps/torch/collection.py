"""Many embedding modules that share one round trip."""

from collections.abc import Mapping
from typing import Any

import torch

from chainps._arguments import check_type
from chainps.errors import InvalidArgumentError
from chainps.torch.embedding import EmbeddingBag
from chainps.torch.embeddings.fused_bags import pool_fused_bags
from chainps.torch.module import InputIds, ServerModule, match_next_prefetches, run_eagerly, start_pull


class EmbeddingCollection(torch.nn.ModuleDict):
    """A dictionary of `Embedding` and `EmbeddingBag` modules of one client, whose rows are pulled in one call.

    Inputs map some or all of its keys to the module's ids, or to a tuple of its arguments, such as `(ids, offsets)`.
    A list of tensors, to which a DataLoader converts that tuple, has the same meaning. It may also hold local modules.
    """

    @run_eagerly
    def forward(self, inputs: Mapping[str, Any]) -> dict[str, torch.Tensor]:
        ids = self._get_ids(inputs)
        ids |= match_next_prefetches(ids)
        missing_ids = {module: ids[module] for module in ids if not module._is_prefetched(ids[module])}
        try:
            start_pull(missing_ids, is_for_current_pass=True)
            calls = {key: (self[key], _get_arguments(self[key], value)) for key, value in inputs.items()}
            outputs = pool_fused_bags(calls, ids)
            return {key: outputs[key] if key in outputs else call[0](*call[1]) for key, call in calls.items()}
        finally:
            for module in missing_ids:
                module._end_current_pass()

    @run_eagerly
    def prefetch(self, inputs: Mapping[str, Any]) -> None:
        """Calls `chainps.torch.prefetch` for a later forward pass with `inputs`."""
        start_pull(self._get_ids(inputs))

    def _get_ids(self, inputs: Mapping[str, Any]) -> dict[ServerModule, InputIds]:
        ids: dict[ServerModule, InputIds] = {}
        for key, value in check_type("inputs", inputs, Mapping, "a dictionary").items():
            module = self._modules.get(key)
            if module is None:
                raise InvalidArgumentError(f"inputs has the key {key!r}, which names no module of the collection")
            if isinstance(module, ServerModule):  # One with several keys pulls the others by itself.
                ids.setdefault(module, module._convert_input(_get_arguments(module, value)[0]))
        return ids


def _get_arguments(module: torch.nn.Module, value: Any) -> tuple[Any, ...]:
    is_tensor_list = isinstance(value, list) and value and isinstance(value[0], torch.Tensor) and value[0].dim() > 0
    if isinstance(value, tuple) or (is_tensor_list and (len(value) == 1 or isinstance(module, EmbeddingBag))):
        return tuple(value)
    return (value,)

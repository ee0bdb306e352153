"""Makes `load_state_dict` of a `Dense`, or of any layer inside it, write to the servers."""

import weakref
from typing import Any

import torch

from chainps.torch.dense_store import DenseStore
from chainps.torch.load_policy import get_recorded_steps, is_keeping_rows

# The store of each layer, and the layer's name in it. A copy of a layer has the hook too, but is local.
_layers: weakref.WeakKeyDictionary[torch.nn.Module, tuple[weakref.ref[DenseStore], str]] = weakref.WeakKeyDictionary()


def register_load_hooks(module: torch.nn.Module, store: DenseStore) -> None:
    for name, layer in module.named_modules():
        _layers[layer] = (weakref.ref(store), name)
        layer._register_load_state_dict_pre_hook(_load_layer, with_module=True)


def _load_layer(
    layer: torch.nn.Module, state_dict: dict[str, Any], prefix: str, local_metadata: dict[str, Any], *_: object
) -> None:
    """Runs before PyTorch copies the same entries to the layer's local tensors."""
    if layer not in _layers or (store := _layers[layer][0]()) is None:
        return
    tensors = {}
    for key in store.tables:
        layer_name, _separator, name = key.rpartition(".")
        if layer_name != _layers[layer][1]:
            continue
        entry = state_dict.get(prefix + name)
        if is_keeping_rows():
            state_dict[prefix + name] = getattr(layer, name).detach()
        elif isinstance(entry, torch.Tensor) and entry.shape == getattr(layer, name).shape:  # Or PyTorch reports it.
            tensors[key] = entry
    if tensors:
        store.load_tensors(tensors, get_recorded_steps(local_metadata))

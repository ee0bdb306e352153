"""Makes `load_state_dict` of a `Dense`, or of any layer inside it, write to the servers."""

import functools
import weakref
from collections.abc import Mapping
from typing import Any

import torch

from chainps.torch.dense_parameter import DenseParameter
from chainps.torch.dense_store import DenseStore
from chainps.torch.load_policy import WorkerSteps, check_whole_load, entry_checks, get_recorded_steps, is_keeping_rows

# The store of each layer, and the layer's name in it. A copy of a layer has the hook too, but is local.
_layers: weakref.WeakKeyDictionary[torch.nn.Module, tuple[weakref.ref[DenseStore], str]] = weakref.WeakKeyDictionary()
_load_local_entries = torch.nn.Module._load_from_state_dict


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
    check_whole_load()
    if is_keeping_rows():
        for name, tensor in [*layer._parameters.items(), *layer._buffers.items()]:
            if tensor is not None and store.has_tensor(tensor):  # Possibly under the key of a layer that shares it.
                state_dict[prefix + name] = tensor.detach()
    elif tensors := _select_entries(layer, store, state_dict, prefix):
        store.load_tensors(tensors, get_recorded_steps(local_metadata))


@functools.wraps(_load_local_entries)
def _load_from_state_dict(
    self: torch.nn.Module, state_dict: dict[str, Any], prefix: str, *args: Any, **kwargs: Any
) -> None:
    """PyTorch has no global hook for a load, and any local layer may share a parameter of a `Dense`."""
    if is_keeping_rows():
        for name, parameter in self._parameters.items():
            if isinstance(parameter, DenseParameter):
                state_dict[prefix + name] = parameter.detach()
    _load_local_entries(self, state_dict, prefix, *args, **kwargs)
    check_whole_load()  # The outermost module comes first, so a refusal precedes the load of its local layers too.


def _check_entries(layer: torch.nn.Module, state: Mapping[str, Any], prefix: str, saved_steps: WorkerSteps) -> None:
    if layer in _layers and (store := _layers[layer][0]()) is not None:
        store.check_load(_select_entries(layer, store, state, prefix), saved_steps)


def _select_entries(
    layer: torch.nn.Module, store: DenseStore, state: Mapping[str, Any], prefix: str
) -> dict[str, torch.Tensor]:
    """Omits those that PyTorch reports as missing or mismatched."""
    names = {key: key.rpartition(".")[2] for key in store.tables if key.rpartition(".")[0] == _layers[layer][1]}
    return {
        key: entry
        for key, name in names.items()
        if isinstance(entry := state.get(prefix + name), torch.Tensor) and entry.shape == getattr(layer, name).shape
    }


entry_checks.append(_check_entries)
torch.nn.Module._load_from_state_dict = _load_from_state_dict  # type: ignore[method-assign]

"""Makes `state_dict` of any layer that has tensors of a `Dense` copy them, and `load_state_dict` write them."""

import functools
import weakref
from collections.abc import Hashable, Mapping
from typing import Any, cast

import torch

from chainps.torch.dense_layers.parameter import DenseParameter
from chainps.torch.dense_layers.store import DenseStore
from chainps.torch.load_policy import check_whole_load, entry_checks, is_keeping_rows, is_omitting_values
from chainps.torch.state_dicts.aliases import add_copied_entry
from chainps.torch.state_dicts.loads import check_load

# The store of each layer inside a `Dense`. A copy of a layer has the hook too, but is local.
_layers: weakref.WeakKeyDictionary[torch.nn.Module, weakref.ref[DenseStore]] = weakref.WeakKeyDictionary()
_load_local_entries = torch.nn.Module._load_from_state_dict
_save_local_entries = torch.nn.Module._save_to_state_dict


def register_load_hooks(module: torch.nn.Module, store: DenseStore) -> None:
    for layer in module.modules():
        _layers[layer] = weakref.ref(store)
        layer._register_load_state_dict_pre_hook(_load_layer, with_module=True)


def _load_layer(
    layer: torch.nn.Module, state_dict: dict[str, Any], prefix: str, local_metadata: dict[str, Any], *_: object
) -> None:
    """Runs before PyTorch copies the same entries to the layer's local tensors."""
    for store, keys_by_name in _find_stored_tensors(layer).items():
        check_whole_load()
        if is_keeping_rows():
            store.suspend_watching(keys_by_name.values())
            state_dict.update({prefix + name: getattr(layer, name).detach() for name in keys_by_name})
        elif tensors := _select_entries(layer, keys_by_name, state_dict, prefix):
            store.load_tensors(tensors)
            if local_metadata.get("assign_to_params_buffers"):  # The entries must remain copies.
                state_dict.update({prefix + n: tensors[k].clone() for n, k in keys_by_name.items() if k in tensors})


@functools.wraps(_save_local_entries)
def _save_to_state_dict(self: torch.nn.Module, destination: dict[str, Any], prefix: str, keep_vars: bool) -> None:
    """PyTorch has no global hook for a save."""
    _save_local_entries(self, destination, prefix, keep_vars)
    for store, keys_by_name in ({} if keep_vars else _find_stored_tensors(self)).items():
        for name, key in keys_by_name.items():
            if is_omitting_values():
                del destination[prefix + name]
            else:
                add_copy = functools.partial(store.save_entry, key, destination, prefix + name)
                add_copied_entry(destination, prefix + name, getattr(self, name), add_copy)


@functools.wraps(_load_local_entries)
def _load_from_state_dict(
    self: torch.nn.Module, state_dict: dict[str, Any], prefix: str, local_metadata: Any, *args: Any, **kwargs: Any
) -> None:
    """PyTorch has no global hook for a load, and any local layer may share a parameter of a `Dense`."""
    if not _is_inside_dense(self):
        _load_layer(self, state_dict, prefix, local_metadata)
    _load_local_entries(self, state_dict, prefix, local_metadata, *args, **kwargs)
    for store in _find_stored_tensors(self):
        store.watch_parameters()
    check_whole_load()  # The outermost module comes first, so a refusal precedes the load of its local layers too.


def _check_entries(layer: torch.nn.Module, state: Mapping[str, Any], prefix: str) -> None:
    for store, keys_by_name in _find_stored_tensors(layer).items():
        for key, entry in _select_entries(layer, keys_by_name, state, prefix).items():
            check_load(store.convert_entry(key, entry))


def _is_inside_dense(layer: torch.nn.Module) -> bool:
    return isinstance(layer, Hashable) and layer in _layers  # A module that is a dataclass may have no hash.


def _find_stored_tensors(layer: torch.nn.Module) -> dict[DenseStore, dict[str, str]]:
    """Returns the key in its store of each of the layer's own tensors, by the tensor's name in the layer."""
    layer_store = _layers[layer]() if _is_inside_dense(layer) else None
    keys: dict[DenseStore, dict[str, str]] = {}
    for name, tensor in [*layer._parameters.items(), *layer._buffers.items()]:
        store = cast(DenseStore, tensor.store) if isinstance(tensor, DenseParameter) else layer_store
        if store is not None and (key := store.find_key(tensor)) is not None:
            keys.setdefault(store, {})[name] = key
    return keys


def _select_entries(
    layer: torch.nn.Module, keys_by_name: Mapping[str, str], state: Mapping[str, Any], prefix: str
) -> dict[str, torch.Tensor]:
    """Omits those that PyTorch reports as missing or mismatched."""
    return {
        key: entry
        for name, key in keys_by_name.items()
        if isinstance(entry := state.get(prefix + name), torch.Tensor) and entry.shape == getattr(layer, name).shape
    }


entry_checks.append(_check_entries)
torch.nn.Module._save_to_state_dict = _save_to_state_dict  # type: ignore[method-assign]
torch.nn.Module._load_from_state_dict = _load_from_state_dict  # type: ignore[method-assign]

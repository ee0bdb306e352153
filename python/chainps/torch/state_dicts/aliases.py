"""Keeps a state dictionary that outlives a training step from mixing old rows with newer local layers.

PyTorch's entries share memory with the parameters, whereas those of server parameters are copies. When a local
optimizer updates entries of the first kind, the copies in that dictionary are replaced by the live tensors.
"""

import weakref
from collections import OrderedDict
from collections.abc import Callable
from typing import Any, NamedTuple

import torch


class _CopiedEntry(NamedTuple):
    get_state: "weakref.ref[OrderedDict[str, Any]]"
    key: str
    entry_id: int
    get_source: "weakref.ref[torch.Tensor]"


_copied_entries: dict[tuple[int, str], _CopiedEntry] = {}  # By id() of the state dictionary, and key.


def add_copied_entry(state: dict[str, Any], key: str, source: torch.Tensor, add_copy: Callable[[], None]) -> None:
    """Tied parameters share one entry, so that a change to either takes effect when the state is loaded."""
    for get_state, tied_key, entry_id, get_source in _copied_entries.copy().values():
        if get_state() is state and get_source() is source and id(state.get(tied_key)) == entry_id:
            state[key] = state[tied_key]
            break
    else:
        add_copy()
    if isinstance(state, OrderedDict):  # As by default. A plain dictionary has no weak references.
        index = (id(state), key)
        get_state = weakref.ref(state, lambda _: _copied_entries.pop(index, None))
        _copied_entries[index] = _CopiedEntry(get_state, key, id(state[key]), weakref.ref(source))


def replace_copied_entries(optimizer: torch.optim.Optimizer) -> None:
    if not _copied_entries:
        return
    addresses = {_get_address(parameter) for group in optimizer.param_groups for parameter in group["params"]} - {0}
    for index, (get_state, key, entry_id, get_source) in _copied_entries.copy().items():
        state, source = get_state(), get_source()
        if state is None or source is None or id(state.get(key)) != entry_id:
            _copied_entries.pop(index, None)
        elif not addresses.isdisjoint(map(_get_address, state.values())):
            state[key] = source


def _get_address(value: Any) -> int:
    """Returns 0 unless `value` is an ordinary local tensor."""
    is_local = type(value) in (torch.Tensor, torch.nn.Parameter) and value.layout == torch.strided
    return int(value.data_ptr()) if is_local else 0

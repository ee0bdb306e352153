"""Serializes the local objects of a job."""

import contextlib
import io
import pickle
from collections.abc import Mapping
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_leaves

from chainps.errors import InvalidArgumentError, UnsupportedOperationError
from chainps.torch.load_policy import keep_server_rows

# What pickles of NumPy's numeric scalars and arrays refer to. A schedule that calls np.cos yields such a learning rate.
_NUMPY_GLOBALS: set[Any] = {
    np.dtype,
    np.ndarray,
    np.float64().__reduce__()[0],
    np.empty(0).__reduce__()[0],
    *(type(np.dtype(code)) for code in "?" + np.typecodes["AllInteger"] + np.typecodes["AllFloat"]),
}
_LAZY_GLOBALS: set[Any] = {torch.nn.UninitializedParameter, torch.nn.UninitializedBuffer}


def encode_state(objects: Mapping[str, Any]) -> bytes:
    """Raises if the result could not be loaded, so that it never replaces a save that can."""
    file = io.BytesIO()
    torch.save(_get_states(objects), file)
    decode_state(content := file.getvalue())
    return content


def decode_state(content: bytes) -> dict[str, Any]:
    try:
        with _allow_numpy_globals():  # Any worker can write to the table, so loading it must not run other code.
            return dict(torch.load(io.BytesIO(content), map_location="cpu", weights_only=True))
    except pickle.UnpicklingError as error:
        raise InvalidArgumentError(f"each state_dict() of objects must hold tensors and plain data: {error}") from None


def replace_lazy_entries(value: object, state: Any) -> None:
    """A tensor that was uninitialized at the save keeps its current values. PyTorch cannot load it into those."""
    if isinstance(value, torch.nn.Module) and isinstance(state, dict):
        lazy_keys = {key for key, entry in state.items() if torch.nn.parameter.is_lazy(entry)}
        if lazy_keys:
            state.update({key: entry for key, entry in value.state_dict().items() if key in lazy_keys})


def check_replicated_objects(objects: Mapping[str, Any]) -> None:
    """All ranks receive the state of rank 0, which must therefore be complete."""
    for key, state in _get_states(objects).items():
        for value in filter(torch.is_tensor, tree_leaves(state)):
            if hasattr(value, "local_shards") or (hasattr(value, "to_local") and value.to_local().shape != value.shape):
                raise UnsupportedOperationError(
                    f"objects[{key!r}] is sharded, as by fully_shard(), but a job saves only the state of rank 0; wrap "
                    "the local layers in DistributedDataParallel instead"
                )


def _get_states(objects: Mapping[str, Any]) -> dict[str, Any]:
    with keep_server_rows():
        return {key: value.state_dict() for key, value in objects.items()}


def _allow_numpy_globals() -> contextlib.AbstractContextManager[object]:
    if torch.__version__ < "2.5":
        return contextlib.nullcontext()
    # The block ends by removing its globals, including any that the program has allowed itself.
    new_globals = (_NUMPY_GLOBALS | _LAZY_GLOBALS) - set(torch.serialization.get_safe_globals())
    return torch.serialization.safe_globals(list(new_globals))

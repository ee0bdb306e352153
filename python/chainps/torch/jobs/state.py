"""Serializes the local objects of a job."""

import contextlib
import functools
import io
import zipfile
import zlib
from collections.abc import Mapping
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_leaves

from chainps.errors import ConflictError, Error, InvalidArgumentError, UnsupportedOperationError
from chainps.torch.load_policy import keep_server_rows, omit_server_values

# What pickles of NumPy's numeric scalars and arrays refer to. A schedule that calls np.cos yields such a learning rate.
_NUMPY_GLOBALS: set[Any] = {
    np.dtype,
    np.ndarray,
    np.float64().__reduce__()[0],
    np.empty(0).__reduce__()[0],
    *(type(np.dtype(code)) for code in "?" + np.typecodes["AllInteger"] + np.typecodes["AllFloat"]),
}
_LAZY_GLOBALS: set[Any] = {torch.nn.UninitializedParameter, torch.nn.UninitializedBuffer}


def encode_state(states: Mapping[str, Any]) -> bytes:
    """Raises if the result could not be loaded, so that it never replaces a save that can."""
    torch.save(states, file := io.BytesIO())
    decode_state(content := file.getvalue())
    return content


def decode_state(content: bytes) -> dict[str, Any]:
    try:
        with zipfile.ZipFile(io.BytesIO(content)) as archive:  # torch.save compresses nothing.
            if (byte_count := sum(entry.file_size for entry in archive.infolist())) > len(content):
                raise ValueError(f"an archive of {len(content)} bytes claims to hold {byte_count}")
        with _allow_numpy_globals():  # Any worker can write to the table, so loading it must not run other code.
            return dict(torch.load(io.BytesIO(content), map_location="cpu", weights_only=True))
    except Exception as error:  # A damaged pickle raises whatever the constructors that it calls do.
        raise InvalidArgumentError(
            f"a job's state is damaged, or a state_dict() of objects does not hold only tensors and plain data: {error}"
        ) from None


def compute_checksum(value: Any, checksum: int = 0) -> int:
    """Depends only on the contents of a state, unlike its pickle."""
    if isinstance(value, Mapping):
        value = sorted(value.items(), key=lambda item: repr(item[0]))
    if isinstance(value, list | tuple):
        return functools.reduce(lambda result, item: compute_checksum(item, result), [len(value), *value], checksum)
    if torch.is_tensor(value) and not torch.nn.parameter.is_lazy(value):
        value = value.to_local() if hasattr(value, "to_local") else value.detach()
        value = (value.dequantize() if value.is_quantized else value.to_dense()).resolve_conj().resolve_neg()
        value = value.flatten().to("cpu", memory_format=torch.contiguous_format, copy=True).view(torch.uint8).numpy()
    return zlib.crc32(value.tobytes() if isinstance(value, np.ndarray) else repr(value).encode(), checksum)


def load_state(key: str, value: Any, state: Any) -> None:
    """Loads the local part of `objects[key]`."""
    if isinstance(value, torch.nn.Module) and isinstance(state, dict):
        # A tensor that was uninitialized at the save keeps its current values. PyTorch cannot load it into those.
        if lazy_keys := {name for name, entry in state.items() if torch.nn.parameter.is_lazy(entry)}:
            state.update({name: entry for name, entry in get_state(value).items() if name in lazy_keys})
        for layer in value.modules():
            for name, buffer in list(layer.named_buffers(recurse=False, remove_duplicate=False)):
                if not torch.nn.parameter.is_lazy(buffer) and buffer.is_inference():  # It cannot be written in place.
                    setattr(layer, name, buffer.clone())
    scheduler_state = state if isinstance(value, torch.optim.lr_scheduler.LRScheduler) else {}
    try:
        if "base_lrs" in scheduler_state and len(state["base_lrs"]) != len(value.optimizer.param_groups):
            raise ValueError("the scheduler has a learning rate for each parameter group, whose number has changed")
        with keep_server_rows():
            value.load_state_dict(state)
    except (RuntimeError, ValueError) as error:
        if isinstance(error, Error):
            raise
        raise ConflictError(
            f"objects[{key!r}] does not fit the job's saved state; keep its local layers and parameter groups, or pass "
            f"another name to start a new job: {error}"
        ) from error


def get_state(value: Any) -> Any:
    with omit_server_values():
        return value.state_dict()


def check_replicated_state(key: str, state: object) -> None:
    """All ranks receive the parameters and optimizers of rank 0, which must therefore be complete."""
    for value in filter(torch.is_tensor, tree_leaves(state)):
        if hasattr(value, "local_shards") or (hasattr(value, "to_local") and value.to_local().shape != value.shape):
            raise UnsupportedOperationError(
                f"objects[{key!r}] is sharded, as by fully_shard(), but a job saves only the state of rank 0; wrap "
                "the local layers in DistributedDataParallel instead"
            )


def _allow_numpy_globals() -> contextlib.AbstractContextManager[object]:
    # The block ends by removing its globals, including any that the program has allowed itself.
    new_globals = (_NUMPY_GLOBALS | _LAZY_GLOBALS) - set(torch.serialization.get_safe_globals())
    return torch.serialization.safe_globals(list(new_globals))

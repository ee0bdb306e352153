"""Saves the local layers that a program loads after a complete epoch, because the rows of that load are durable."""

import contextlib
import functools
import weakref
import zlib
from collections.abc import Mapping
from typing import Any, TypeAlias

import torch

from chainps.client import Client
from chainps.errors import ClosedError, NotFoundError
from chainps.torch.job_state import decode_state, serialize_states
from chainps.torch.job_store import JobStore
from chainps.torch.load_policy import has_other_ranks, is_keeping_rows
from chainps.torch.parameter import select_server_parameters

_EntryKey: TypeAlias = tuple[str, str]  # The key of an object, and that of an entry in its state.

_load_module_state = torch.nn.Module.load_state_dict


class _LoadWatcher:
    """Replaces only the loaded tensors in the saved state. A restart repeats the other changes after the epoch."""

    def __init__(self, job_name: str, store: JobStore, objects: Mapping[str, Any]) -> None:
        self._job_name = job_name
        self._store = store
        self._layers = [
            (key, prefix, weakref.ref(layer))
            for key, value in objects.items()
            if isinstance(value, torch.nn.Module)
            for prefix, layer in value.named_modules(remove_duplicate=False)
        ]
        # Of the tensors that no load has reached yet.
        self._checksums = {key: _compute_checksum(tensor) for key, tensor in self._find_tensors(None).items()}
        self._replaceable_keys: set[_EntryKey] = set()
        self._unsaved_keys: set[_EntryKey] = set()
        self._epoch_state: bytes | None = None  # The state at the epoch's end, if a load has replaced it.

    def prepare_load(self, module: torch.nn.Module) -> None:
        """Excludes each tensor that has changed since the epoch. The load may restore a backup that has the change."""
        for key, tensor in self._find_tensors(module).items():
            if key in self._checksums and self._checksums.pop(key) == _compute_checksum(tensor):
                self._replaceable_keys.add(key)

    def record_load(self, client: Client, module: torch.nn.Module) -> None:
        loaded_keys = self._replaceable_keys.intersection(self._find_tensors(module))
        if self._job_name not in client._complete_jobs or client._get_push_window() is not None:
            if loaded_keys:  # Pushes outside the job have followed, and this load may undo the saved one.
                self.restore_epoch_state()
            return
        self._unsaved_keys |= loaded_keys
        if has_other_ranks() and not is_keeping_rows():  # Another rank may have written the same rows first.
            parameters = select_server_parameters(module.parameters())
            client._loaded_tables.update(p.table.name for p in parameters if p.table.client is client)
        table_names, _ = client._complete_jobs[self._job_name]
        if self._unsaved_keys and table_names & client._loaded_tables:
            with contextlib.suppress(ClosedError, NotFoundError):  # The program may have deleted the job.
                self._save_tensors()
            self._unsaved_keys.clear()

    def restore_epoch_state(self) -> None:
        """Call it before a write that is no load. It may swap the trained values back, also into the local layers."""
        if self._epoch_state is not None:
            with contextlib.suppress(ClosedError, NotFoundError):
                self._write_state(self._epoch_state)
            self._epoch_state = None

    def _save_tensors(self) -> None:
        states = decode_state(content := self._store.read_state())
        for (key, name), tensor in self._find_tensors(None).items():
            entry = states[key].get(name)
            if (key, name) in self._unsaved_keys and type(entry) is torch.Tensor and entry.shape == tensor.shape:
                states[key][name] = tensor.detach().to("cpu", entry.dtype, copy=True)
        self._epoch_state = self._epoch_state or content
        self._write_state(serialize_states(states))

    def _write_state(self, content: bytes) -> None:
        record = self._store.read_record()
        assert record is not None
        self._store.write_snapshot(record, content)

    def _find_tensors(self, module: torch.nn.Module | None) -> dict[_EntryKey, torch.Tensor]:
        """Returns the job's local tensors that belong to `module`, or with None all of them."""
        layer_ids = None if module is None else set(map(id, module.modules()))
        return {
            (key, f"{prefix}.{name}" if prefix else name): tensor
            for key, prefix, get_layer in self._layers
            if (layer := get_layer()) is not None and (layer_ids is None or id(layer) in layer_ids)
            for name, tensor in [*layer._parameters.items(), *layer._buffers.items()]
            if tensor is not None and _is_plain_tensor(tensor)
        }


_watchers: weakref.WeakKeyDictionary[Client, _LoadWatcher] = weakref.WeakKeyDictionary()


def watch_loads(client: Client, job_name: str, store: JobStore, objects: Mapping[str, Any]) -> None:
    """Call it on rank 0 when the saved epoch is complete."""
    client._loaded_tables.clear()
    watcher = _watchers[client] = _LoadWatcher(job_name, store, objects)
    client._edit_handler = watcher.restore_epoch_state


def unwatch_loads(client: Client) -> None:
    _watchers.pop(client, None)
    client._edit_handler = None


def _is_plain_tensor(tensor: torch.Tensor) -> bool:
    if type(tensor) not in (torch.Tensor, torch.nn.Parameter) or tensor.layout != torch.strided:
        return False
    return not (tensor.is_meta or tensor.is_quantized or tensor.is_nested)


def _compute_checksum(tensor: torch.Tensor) -> int:
    values = torch.empty(tensor.shape, dtype=tensor.dtype, device="cpu").copy_(tensor.detach())
    return zlib.crc32(values.flatten().view(torch.uint8).numpy().data)


@functools.wraps(_load_module_state)
def _load_state_dict(self: torch.nn.Module, *args: Any, **kwargs: Any) -> Any:
    """PyTorch has no global hook for the end of a load."""
    clients = [get_client() for get_client in _watchers.keyrefs()]  # Unlike items(), it is thread-safe.
    watchers = {client: watcher for client in clients if client and (watcher := _watchers.get(client))}
    for watcher in watchers.values():
        watcher.prepare_load(self)
    result = _load_module_state(self, *args, **kwargs)
    for client, watcher in watchers.items():
        watcher.record_load(client, self)
    return result


torch.nn.Module.load_state_dict = _load_state_dict  # type: ignore[method-assign]

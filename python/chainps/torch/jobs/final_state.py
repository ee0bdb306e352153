"""Saves the local layers that belong to rows which the program has loaded after a job's loop, as for its best model."""

import contextlib
import weakref

import torch
from torch.utils.hooks import RemovableHandle

from chainps.errors import InvalidArgumentError, NotFoundError
from chainps.table import Table
from chainps.torch.jobs.gate import get_gate
from chainps.torch.jobs.state import compute_checksum, encode_state, get_state
from chainps.torch.jobs.store import JobStore, record_load
from chainps.torch.load_policy import find_loading_module, is_loading
from chainps.torch.parameter import list_live_parameters, select_server_parameters

# An exception may leave a load between the rows and the layers, and the program may still close its client normally.
_unfinished_loads = weakref.WeakSet[torch.nn.Module]()
_hook_handles = weakref.WeakKeyDictionary[torch.nn.Module, RemovableHandle]()


def _finish_load(module: torch.nn.Module, _: object) -> None:
    _unfinished_loads.discard(module)


def _is_unfinished(module: torch.nn.Module | None) -> bool:
    if module is not None and module not in _unfinished_loads and module in _hook_handles:
        _hook_handles.pop(module).remove()
    return module is not None and module in _unfinished_loads


class FinalStateSaver:
    """Invariant: from before such a load until the layers are saved again, the store has a mark and no final state.

    A snapshot with that combination refuses to load the job. The layers are saved in the client's next flush, because
    PyTorch loads them after the rows. A restart ignores them, and continues from the job's last save.
    """

    def __init__(self, job_table: Table, store: JobStore | None, objects: dict[str, object], job_name: str) -> None:
        self.save_count = 0
        modules = {key: value for key, value in objects.items() if isinstance(value, torch.nn.Module)}
        self._modules = weakref.WeakValueDictionary(modules)
        self._entry_names = {key: names for key, module in modules.items() if (names := set(get_state(module)))}
        self._tables = weakref.WeakSet(parameter.table for parameter in list_live_parameters())
        self._job_table, self._store, self._job_name = job_table._native, store, job_name

    def record_load(self, table: Table) -> None:
        record_load(self._job_table, self.save_count, table)
        if (store := self._store) is None:
            return
        client, modules, save_count, saved_checksum = table.client, self._find_modules(table), self.save_count, None

        if (loading_module := find_loading_module()) is not None:
            if loading_module not in _hook_handles:
                _hook_handles[loading_module] = loading_module.register_load_state_dict_post_hook(_finish_load)
            _unfinished_loads.add(loading_module)
        get_loading_module = (lambda: None) if loading_module is None else weakref.ref(loading_module)

        def save_modules() -> None:
            nonlocal saved_checksum
            is_final = any(name == self._job_name for _, name in get_gate(client).final_loads.values())
            is_open = store.table.client in client._job_sessions.values()  # A rollback closes it.
            if modules is None or not is_final or not is_open:
                client._remove_deferred_write(self)
            elif not is_loading() and not _is_unfinished(get_loading_module()):
                states = {key: get_state(module) for key, module in modules.items()}
                if (checksum := compute_checksum(states)) != saved_checksum:
                    client._native.sync(None)  # A checkpoint that has the layers then also has the rows.
                    with contextlib.suppress(NotFoundError, InvalidArgumentError):
                        store.clear_final_state()
                        store.write_final_state(save_count, encode_state(states))
                    saved_checksum = checksum

        with contextlib.suppress(NotFoundError):  # The program may have deleted the job.
            if store.table.client in client._job_sessions.values():
                store.clear_final_state()
        client._defer_write(self, save_modules)

    def _find_modules(self, table: Table) -> dict[str, torch.nn.Module] | None:
        """Returns those that the current load belongs to, if that is certain. Each module has its own handles."""
        modules = dict(self._modules)
        parameters = select_server_parameters(p for module in modules.values() for p in module.parameters())
        tables = [parameter.table for parameter in parameters if parameter.table.name == table.name]
        if table in (tables or self._tables):
            return modules if self._entry_names.keys() <= modules.keys() else None
        new_model = find_loading_module()  # It may replace the only module with a local state.
        if new_model is not None and list(self._entry_names.values()) == [set(get_state(new_model))]:
            return dict.fromkeys(self._entry_names, new_model)
        return None

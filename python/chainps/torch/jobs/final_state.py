"""Saves the local layers that belong to rows which the program has loaded after a job's loop, as for its best model."""

import contextlib
import weakref

import torch

from chainps.errors import InvalidArgumentError, NotFoundError
from chainps.table import Table
from chainps.torch.jobs.gate import get_gate
from chainps.torch.jobs.state import compute_checksum, encode_state, get_state
from chainps.torch.jobs.store import JobStore, record_load
from chainps.torch.load_policy import is_loading


class FinalStateSaver:
    """Invariant: from before such a load until the layers are saved again, the store has a mark and no final state.

    A snapshot with that combination refuses to load the job. The layers are saved in the client's next flush, because
    PyTorch loads them after the rows. A restart ignores them, and continues from the job's last save.
    """

    def __init__(self, job_table: Table, store: JobStore | None, objects: dict[str, object], job_name: str) -> None:
        self.save_count = 0
        self.modules = weakref.WeakValueDictionary({k: v for k, v in objects.items() if isinstance(v, torch.nn.Module)})
        self._job_table, self._store, self._job_name = job_table._native, store, job_name

    def record_load(self, table: Table) -> None:
        record_load(self._job_table, self.save_count, table)
        if (store := self._store) is None:
            return
        client, modules, save_count, saved_checksum = table.client, dict(self.modules), self.save_count, None

        def save_modules() -> None:
            nonlocal saved_checksum
            is_final = any(name == self._job_name for _, name in get_gate(client).final_loads.values())
            if not is_final or store.table.client not in client._job_sessions.values():  # As after a rollback.
                client._remove_deferred_write(self)
            elif not is_loading():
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

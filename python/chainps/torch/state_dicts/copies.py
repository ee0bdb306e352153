"""Refuses a write to a saved state's entry, which is a copy of the servers' values and so would have no effect.

PyTorch's entries share memory with the module, and `torch.distributed.checkpoint.load` relies on that.
"""

import dataclasses
import weakref
import zlib
from collections.abc import Callable, Container
from typing import Any

import torch

from chainps.client import Client
from chainps.errors import UnsupportedOperationError
from chainps.torch.load_policy import is_loading
from chainps.torch.ranks import await_rank_pushes

_MAX_RECHECKED_BYTES = 1 << 16


@dataclasses.dataclass
class _Entry:
    table_name: str
    key: str
    target: Any  # Is retained until the next check, because the program may write to it and drop it.
    get_version: Callable[[Any], object]

    def __post_init__(self) -> None:
        self._version = self.get_version(self.target)
        # A write through `.data` or NumPy does not advance the version, so the first check also compares the values.
        self._address = self.target.data_ptr() if isinstance(self.target, torch.Tensor) else None
        self._checksum = self._compute_checksum()

    def take_modification(self) -> bool:
        """Returns whether the entry has changed since the last call. If the program has dropped it, so does this."""
        previous_version, self._version = self._version, self.get_version(self.target)
        previous_checksum, self._checksum = self._checksum, self._compute_checksum()
        if self._address is not None and self.target.nbytes > _MAX_RECHECKED_BYTES:
            self._address = None
        get_target, self.target = weakref.ref(self.target), None
        self.target = get_target()
        return self._version != previous_version or self._checksum not in (None, previous_checksum)

    def _compute_checksum(self) -> int | None:
        if self._address is None or self.target.data_ptr() != self._address or self.target.is_meta:
            return None  # `entry.data = ...` is no write.
        return zlib.crc32(self.target.detach().reshape(-1).view(torch.uint8).numpy(force=True).data)


class StateCopies:
    """The entries that one module or optimizer has saved."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._entries: list[_Entry] = []
        self._modified_keys: dict[str, str] = {}  # By table name.

    def prepare_save(self) -> None:
        """Waits until reads have every acknowledged push, and the last step of every rank."""
        self.collect_modifications()
        await_rank_pushes(self._client)
        self._client._native.sync(None)

    def watch_entry(
        self,
        table_name: str,
        key: str,
        target: Any,
        get_version: Callable[[Any], object] = lambda entry: entry._version,
    ) -> None:
        """`target` is a tensor, or the dictionary in which torch.distributed.checkpoint replaces any other entry."""
        with self._client._deferred_write_lock:
            self._entries.append(_Entry(table_name, key, target, get_version))
            self._client._state_checks[self] = self.check_entries

    def collect_modifications(self, loaded_tables: Container[str] = ()) -> None:
        """Releases the entries that the program has dropped. A load makes up for the writes to its tables' entries."""
        with self._client._deferred_write_lock:
            self._modified_keys |= {entry.table_name: entry.key for entry in self._entries if entry.take_modification()}
            self._modified_keys = {name: key for name, key in self._modified_keys.items() if name not in loaded_tables}
            self._entries = [entry for entry in self._entries if entry.target is not None]
            if not self._entries and not self._modified_keys:
                self._client._state_checks.pop(self, None)

    def check_entries(self) -> None:
        """Raises once for each modification. Call it before a forward pass or a read."""
        if self._entries:
            self.collect_modifications()
        if self._modified_keys and not is_loading():
            key = next(iter(self._modified_keys.values()))
            self.collect_modifications(list(self._modified_keys))
            raise UnsupportedOperationError(
                f"the state entry {key!r} was modified, but is a copy; call load_state_dict(state), or modify a clone"
            )

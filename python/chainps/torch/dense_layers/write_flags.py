"""Tells the other ranks which parameters of a `Dense` the first rank has written since their common step."""

import contextlib

import torch
from torch import distributed


class WriteFlags:
    """Uses the group's key-value store, because a pull is no collective call: any subset of the ranks may make it.

    The first rank sets a flag before it sends the write, and the others read it after their pull. So if they find it
    cleared, the pull lacks the write. A store fails only if its host has exited, and then no common step can follow.
    """

    def __init__(self, group: "distributed.ProcessGroup", name: str) -> None:
        self._store = torch._C._distributed_c10d.PrefixStore(
            f"chainps/{name}", distributed.distributed_c10d._get_process_group_store(group)
        )
        self._is_writer = group.rank() == 0 and group.size() > 1
        self._sent_flags: dict[str, bool] = {}

    def set_flag(self, key: str, is_written: bool) -> None:
        if self._is_writer and self._sent_flags.get(key) != is_written:
            self._sent_flags[key] = is_written
            with contextlib.suppress(RuntimeError):
                self._store.set(key, str(int(is_written)))
                self._store.add(key, 0)  # Unlike set(), it waits for the reply.

    def read_flag(self, key: str) -> bool:
        with contextlib.suppress(RuntimeError):
            return self._store.add(key, 0) != 0
        return False

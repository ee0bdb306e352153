"""The Python side of `ranks_per_session`."""

import os
from pathlib import Path
from typing import Any

from chainps import _native
from chainps._arguments import convert_integer
from chainps.errors import InvalidArgumentError

_MAX_RANK_COUNT = 64
_MAX_PENDING_BYTES = 256 << 20


def convert_ranks(ranks_per_session: int, local_rank: int | None) -> tuple[int, int]:
    rank_count = convert_integer("ranks_per_session", ranks_per_session, minimum=1, maximum=_MAX_RANK_COUNT)
    if local_rank is None and rank_count > 1:
        raise InvalidArgumentError(f"ranks_per_session={rank_count} requires local_rank, got None")
    return rank_count, 0 if local_rank is None else convert_integer("local_rank", local_rank, maximum=rank_count - 1)


class BorrowedSession:
    """A native client that another `Client` owns. An auxiliary session of each rank would connect to every server."""

    def __init__(self, native: _native.Client) -> None:
        self._native = native

    def __getattr__(self, name: str) -> Any:
        return getattr(self._native, name)

    def close(self, timeout: float | None) -> None:
        pass


def connect_anonymously(cluster_file: Path, timeout: float) -> _native.Client:
    return _native.Client.connect(os.fsencode(cluster_file), "", timeout, _MAX_PENDING_BYTES, False, 0, 0, (1, 0))

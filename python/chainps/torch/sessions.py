"""Initializations and exact reads. They use other sessions, so they neither advance `last_step` nor round values."""

import contextlib
import random
import time
from collections.abc import Callable, Iterator

import numpy as np
from numpy.typing import NDArray

from chainps._arguments import convert_timeout
from chainps.client import Client
from chainps.errors import SupersededError, TimeoutError
from chainps.table import Rows, Table

_REQUEST_ELEMENT_COUNT = 1 << 22
_FIRST_BACKOFF_S = 0.05
_MAX_BACKOFF_S = 30.0


def get_auxiliary_client(client: Client) -> Client:
    """Returns an anonymous float32 session that is closed with `client`."""
    return client._get_auxiliary_client()


def initialize_once(
    client: Client, name: str, is_pending: Callable[[], bool], initialize: Callable[[Client], None]
) -> None:
    """Calls `initialize` with a session that excludes other workers' calls for `name`, unless one has done the work.

    All workers use one worker id. Opening it fences the previous holder, so a check in `initialize` and the assignment
    that depends on it are atomic, and no delayed assignment can overwrite trained values.
    """
    backoff_s = _FIRST_BACKOFF_S
    while is_pending():
        if (timeout := convert_timeout(None)) == 0:
            raise TimeoutError(f"the timeout expired before the initialization of {name!r}")
        try:
            with contextlib.closing(client._open_session(f"initializer/{name}", timeout)) as session:
                session.sync()
                initialize(session)
                session.sync()  # A checkpoint that has a later push of any worker then also has these values.
            return
        except SupersededError:
            time.sleep(random.SystemRandom().uniform(0, backoff_s))  # Workers often seed `random` equally.
            backoff_s = min(2 * backoff_s, _MAX_BACKOFF_S)


def split_requests(row_count: int, dim: int) -> Iterator[slice]:
    """Divides `row_count` rows into slices that each fit a request."""
    step = _REQUEST_ELEMENT_COUNT // dim
    return (slice(start, start + step) for start in range(0, row_count, step))


def pull_rows(table: Table, ids: NDArray[np.int64]) -> Rows:
    """Like `Table.pull`, for any number of `ids`."""
    rows = np.empty((len(ids), table.dim), np.float32)
    for part in split_requests(len(ids), table.dim):
        rows[part] = table.pull(ids[part])
    return rows


def rebind_table(table: Table, client: Client) -> Table:
    """Returns the same table for `client`. Opening it by name could return a successor of a dropped table."""
    return Table(client, table._native)

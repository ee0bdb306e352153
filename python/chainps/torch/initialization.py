"""Writes initial values exactly once, however many workers start or restart."""

import contextlib
import random
import time
from collections.abc import Iterable, Sequence

import numpy as np

from chainps.client import Client, Updates, connect
from chainps.errors import SupersededError
from chainps.initializers import Constant

# The initializer of tables that await their values. No training produces this number, which is nearly zero.
UNINITIALIZED = Constant(float.fromhex("0x1.c4a1b6p-126"))

_FIRST_BACKOFF_S = 0.05
_MAX_BACKOFF_S = 30.0


def initialize_once(client: Client, name: str, assignments: Sequence[Updates]) -> None:
    """Performs those of `assignments` that no worker has performed, and waits until `client` sees them all.

    All workers assign under one worker id. Opening it fences the previous holder, so no delayed assignment can
    overwrite trained values.
    """
    backoff_s = _FIRST_BACKOFF_S
    while any(_select_pending(client, assignment) for assignment in assignments):
        try:
            with contextlib.closing(connect(client.cluster_file, f"initializer/{name}")) as session:
                _assign_pending(session, assignments)
        except SupersededError:
            time.sleep(random.SystemRandom().uniform(0, backoff_s))  # Workers often seed `random` equally.
            backoff_s = min(2 * backoff_s, _MAX_BACKOFF_S)
    client.sync()


def _assign_pending(session: Client, assignments: Iterable[Updates]) -> None:
    for assignment in assignments:
        if pending := _select_pending(session, assignment):
            session.assign(pending)


def _select_pending(client: Client, assignment: Updates) -> Updates:
    rows = client.pull({table: ids for table, (ids, _) in assignment.items()})
    return {table: update for table, update in assignment.items() if np.all(rows[table] == UNINITIALIZED.value)}

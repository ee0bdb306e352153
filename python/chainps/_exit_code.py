"""Makes a process fail if it ends while the servers may lack pushes whose calls have returned."""

import logging
import os
import sys
from collections.abc import Callable

from chainps import _native
from chainps.errors import ClosedError, Error, SupersededError, TimeoutError, WrongClusterError


def has_dropped_pushes(native: _native.Client, end_session: Callable[[], Error | None]) -> bool:
    """`end_session` makes the client's last flush or close, and returns its error. Logs a loss."""
    try:
        had_pushes = native.has_unreported_pushes()
    except ClosedError:  # The client belongs to the parent process.
        return False
    error = end_session()
    # A successor or a rollback voids pushes on purpose. After a timeout, only the commit may be missing.
    if not had_pushes or error is None or isinstance(error, ClosedError | SupersededError | WrongClusterError):
        return False
    if isinstance(error, TimeoutError) and not native.has_unreported_pushes():
        return False
    logging.getLogger("chainps").error(
        "a client ended without close() while pushes were pending or had failed unnoticed, so the process will exit "
        "with code 1; last_step of the next connect() tells which were applied"
    )
    return True


def exit_failed_child() -> None:
    """A child of `multiprocessing` may end with os._exit(), which runs no handler of the C library."""
    try:
        sys.stdout.flush()
        sys.stderr.flush()
    finally:
        os._exit(1)

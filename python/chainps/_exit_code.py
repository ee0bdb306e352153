"""Makes a process fail if it ends while the servers may lack pushes whose calls have returned."""

import logging
import os
import sys

from chainps import _native
from chainps.errors import Error, TimeoutError


def has_dropped_pushes(native: _native.Client, error: Error) -> bool:
    """`error` is that of the client's last flush or close. Logs a loss."""
    if not isinstance(error, TimeoutError) or not native.has_unreported_pushes():
        return False
    logging.getLogger("chainps").error(
        "a client ended without close() while pushes were pending, so the process will exit with code 1; "
        "last_step of the next connect() tells which were applied"
    )
    return True


def exit_failed_child() -> None:
    """A child of `multiprocessing` may end with os._exit(), which runs no handler of the C library."""
    try:
        sys.stdout.flush()
        sys.stderr.flush()
    finally:
        os._exit(1)

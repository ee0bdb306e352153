"""Runs exit handlers in the children of `multiprocessing`, which end with `os._exit` and so skip `atexit`."""

import multiprocessing
import multiprocessing.util
import sys
import threading
from collections.abc import Callable
from typing import TypeAlias

# Its argument is whether an uncaught exception has ended the process.
ExitHandler: TypeAlias = Callable[[bool], None]


def register_child_exit_handler(handler: ExitHandler) -> None:
    """Calls `handler` at the end of this process if `multiprocessing` started it, and at the end of each such child."""
    multiprocessing.util.register_after_fork(handler, _add_finalizer)
    if multiprocessing.parent_process() is not None:
        _add_finalizer(handler)


def _add_finalizer(handler: ExitHandler) -> None:
    multiprocessing.util.Finalize(None, _run_after_other_threads, (handler,), exitpriority=-1)


def _run_after_other_threads(handler: ExitHandler) -> None:
    has_failed = not isinstance(sys.exception(), SystemExit | None)

    def join_threads_and_run() -> None:
        while thread := _find_other_thread():
            thread.join()
        handler(has_failed)

    if _find_other_thread() is None:
        handler(has_failed)
    else:
        # Some end only once the main thread has begun its shutdown, which also waits for this new thread.
        threading.Thread(target=join_threads_and_run, daemon=False).start()


def _find_other_thread() -> threading.Thread | None:
    """Returns a thread for which the process waits before it exits."""
    current = threading.current_thread()
    others = (thread for thread in threading.enumerate() if thread is not current and not thread.daemon)
    return next((thread for thread in others if thread.is_alive()), None)

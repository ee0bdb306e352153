"""Runs exit handlers in the children of `multiprocessing`, where `atexit` is skipped or cannot detect a failure."""

import contextlib
import multiprocessing
import multiprocessing.util
import os
import sys
import threading
import traceback
from collections.abc import Callable
from typing import TypeAlias

# Its argument is whether the process has failed.
ExitHandler: TypeAlias = Callable[[bool], None]

_finalizers: "dict[tuple[ExitHandler, int], multiprocessing.util.Finalize[None]]" = {}  # By handler and pid.


def register_child_exit_handler(handler: ExitHandler) -> None:
    """Calls `handler` at the end of this process, if `multiprocessing` started it. It must allow a second call."""
    # While a child imports its main module, it has no parent_process() yet. After the import, `spawn` keeps its
    # finalizers, but `forkserver` clears them and runs the after-fork hooks.
    is_importing = getattr(multiprocessing.current_process(), "_inheriting", False)
    if is_importing:
        multiprocessing.util.register_after_fork(handler, _add_finalizer)
    if is_importing or multiprocessing.parent_process() is not None:
        _add_finalizer(handler)


def _add_finalizer(handler: ExitHandler) -> None:
    """A handler has at most one finalizer, because the threads of two would wait for each other."""
    key = (handler, os.getpid())
    if key not in _finalizers or not _finalizers[key].still_active():
        _finalizers[key] = multiprocessing.util.Finalize(None, _run_finalizer, (handler,), exitpriority=-1)
        with contextlib.suppress(RuntimeError):  # The main thread has already begun its shutdown.
            threading._register_atexit(_report_failure, handler, os.getpid())  # type: ignore[attr-defined]


def _report_failure(handler: ExitHandler, pid: int) -> None:
    """Since Python 3.13, finalizers run after the exception is handled, and after the other handlers of `atexit`.

    Only `Process._bootstrap` then has the exit code. It calls this function through `threading._shutdown`.
    """
    finalizer = _finalizers.pop((handler, pid), None)  # `forkserver` may have registered this function twice.
    if finalizer is None or not finalizer.still_active():
        return
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    frame = next((frame for frame in frames if frame.f_code.co_qualname == "BaseProcess._bootstrap"), None)
    if frame is not None and frame.f_locals.get("exitcode"):
        _run_after_other_threads(handler, has_failed=True)


def _run_finalizer(handler: ExitHandler) -> None:
    exception = sys.exception()  # torch.multiprocessing.spawn turns an exception into sys.exit(1).
    has_failed = bool(exception.code) if isinstance(exception, SystemExit) else exception is not None
    _run_after_other_threads(handler, has_failed)


def _run_after_other_threads(handler: ExitHandler, has_failed: bool) -> None:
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

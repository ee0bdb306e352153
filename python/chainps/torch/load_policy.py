"""The blocks in which a program chooses what happens to the servers' values, and the load that a thread is making."""

import contextlib
import contextvars
import enum
import traceback
import weakref
from collections.abc import Callable, Iterator, Mapping
from types import FrameType
from typing import Any

import torch

from chainps.errors import ClosedError, NotFoundError


class _Policy(enum.Enum):
    CHECK = enum.auto()
    KEEP = enum.auto()
    OMIT = enum.auto()
    OVERWRITE = enum.auto()


_policy = contextvars.ContextVar("chainps_load_policy", default=_Policy.CHECK)

# One for each kind of module. Each receives any module, a state and the module's prefix.
entry_checks: list[Callable[[torch.nn.Module, Mapping[str, Any], str], None]] = []
# Each finds the writes that only a comparison reveals. Running them around a block tells which were made inside it.
write_detectors: "list[weakref.WeakMethod[Callable[[], None]]]" = []


def keep_server_rows() -> contextlib.AbstractContextManager[None]:
    """In this block, `state_dict()` omits embedding rows, and `load_state_dict()` changes nothing on the servers.

    A write in a module's setup is skipped if its table is already initialized.
    """
    return _use_policy(_Policy.KEEP)


@contextlib.contextmanager
def overwrite_server_rows() -> Iterator[None]:
    """In this block, writes and `load_state_dict()` overwrite the servers' values, whoever has trained them."""
    _detect_writes()
    with _use_policy(_Policy.OVERWRITE):
        yield
        _detect_writes()


def omit_server_values() -> contextlib.AbstractContextManager[None]:
    """Like `keep_server_rows`, but `state_dict()` also omits the tensors of each `Dense`."""
    return _use_policy(_Policy.OMIT)


def is_keeping_rows() -> bool:
    return _policy.get() in (_Policy.KEEP, _Policy.OMIT)


def is_omitting_values() -> bool:
    return _policy.get() is _Policy.OMIT


def is_overwriting_rows() -> bool:
    return _policy.get() is _Policy.OVERWRITE


def is_loading() -> bool:
    """A local layer that shares an embedding's weight loads it with `copy_`, which only the call stack reveals."""
    return _find_load_frame() is not None


def find_loading_module() -> torch.nn.Module | None:
    """Returns the one whose `load_state_dict()` this thread is in."""
    return None if (frame := _find_load_frame()) is None else frame.f_locals["self"]


def is_loading_tied_entries(is_tied: Callable[[torch.nn.Parameter], bool]) -> bool:
    """Returns whether this thread loads a state with several entries for one parameter, all of which are equal."""
    if (frame := _find_load_frame()) is None:
        return False
    state, parameters = frame.f_locals["state_dict"], frame.f_locals["self"].named_parameters(remove_duplicate=False)
    entries = [state[key] for key, parameter in parameters if is_tied(parameter) and torch.is_tensor(state.get(key))]
    return len(entries) > 1 and all(entry is entries[0] or torch.equal(entry, entries[0]) for entry in entries)


def check_whole_load() -> None:
    """Call it before a module's entries reach a table. The first call of a load checks those of all its modules.

    Invariant: a load that is refused has changed no table, unless another worker has pushed during the load.
    """
    if _policy.get() is not _Policy.CHECK or (frame := _find_load_frame()) is None:
        return
    state = frame.f_locals["state_dict"]  # PyTorch's own shallow copy.
    if not getattr(state, "_chainps_is_checked", False):
        state._chainps_is_checked = True
        for name, module in frame.f_locals["self"].named_modules(remove_duplicate=False):
            for check_entries in entry_checks:
                check_entries(module, state, f"{name}." if name else "")


def _detect_writes() -> None:
    for get_detector in list(write_detectors):
        if (detect_writes := get_detector()) is not None:
            with contextlib.suppress(ClosedError, NotFoundError):
                detect_writes()


def _find_load_frame() -> FrameType | None:
    code = torch.nn.Module.load_state_dict.__code__
    return next((frame for frame, _ in traceback.walk_stack(None) if frame.f_code is code), None)


@contextlib.contextmanager
def _use_policy(policy: _Policy) -> Iterator[None]:
    token = _policy.set(policy)
    try:
        yield
    finally:
        _policy.reset(token)

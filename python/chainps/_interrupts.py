"""Guards pushes against exceptions from signal handlers, such as KeyboardInterrupt."""

import contextlib
import contextvars
from collections.abc import Callable, Iterator
from typing import TypeVar

from chainps import _native
from chainps.errors import Error, PushTimeoutError

Result = TypeVar("Result")

_STEP_ATTRIBUTE = "_chainps_step"

_receipts: contextvars.ContextVar[list[_native.PushReceipt] | None] = contextvars.ContextVar(
    "chainps_receipts", default=None
)


@contextlib.contextmanager
def collect_receipts(receipts: list[_native.PushReceipt]) -> Iterator[None]:
    """Appends the receipt of each push in this block, for a caller that may be interrupted after the push."""
    token = _receipts.set(receipts)
    try:
        yield
    finally:
        _receipts.reset(token)


def run_push(receipt: _native.PushReceipt, call: Callable[[], Result]) -> Result:
    """Runs a native push, which stores its future in `receipt`.

    Python may raise a signal's exception after the native call has ended, in place of its result. The caller then does
    not know the outcome, so the client must refuse a retry without a step. Return the result without calling anything
    else, since Python checks for signals at each call.
    """
    if (receipts := _receipts.get()) is not None:
        receipts.append(receipt)
    try:
        return call()
    except Error:
        raise
    except BaseException as error:
        vars(error)[_STEP_ATTRIBUTE] = receipt.mark_interrupted()
        raise


def get_interrupted_step(error: BaseException) -> int | None:
    """Returns the step of the submitted push that `error` has left without an outcome, if there is one."""
    return error.step if isinstance(error, PushTimeoutError) else vars(error).get(_STEP_ATTRIBUTE)

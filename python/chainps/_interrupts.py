"""Guards pushes against exceptions from signal handlers, such as KeyboardInterrupt."""

from collections.abc import Callable
from typing import TypeVar

from chainps import _native
from chainps.errors import Error, PushTimeoutError

Result = TypeVar("Result")

_STEP_ATTRIBUTE = "_chainps_step"


def run_push(call: Callable[[_native.PushReceipt], Result]) -> Result:
    """Runs a native push, which stores its future in the receipt.

    Python may raise a signal's exception after the native call has ended, in place of its result. The caller then does
    not know the outcome, so the client must refuse a retry without a step. Return the result without calling anything
    else, since Python checks for signals at each call.
    """
    receipt = _native.PushReceipt()
    try:
        return call(receipt)
    except Error:
        raise
    except BaseException as error:
        vars(error)[_STEP_ATTRIBUTE] = receipt.mark_interrupted()
        raise


def get_interrupted_step(error: BaseException) -> int | None:
    """Returns the step of the submitted push that `error` has left without an outcome, if there is one."""
    return error.step if isinstance(error, PushTimeoutError) else vars(error).get(_STEP_ATTRIBUTE)

"""The outcome of an asynchronous call."""

from typing import Generic, TypeVar

from chainps import _native
from chainps._arguments import convert_timeout
from chainps.errors import Error

Result = TypeVar("Result")


class Future(Generic[Result]):
    """A pull or push in flight. Dropping the future cancels a pull, but never a push."""

    def __init__(self, native: _native.Future, result: Result, client: object = None) -> None:
        self._native = native
        self._result = result
        self._client = client  # Garbage collection would close it.

    @property
    def step(self) -> int | None:
        """The step of a push, or None for a pull."""
        return self._native.get_step() or None

    def done(self) -> bool:
        """Returns whether the call has succeeded or failed."""
        return self._native.is_ready()

    def result(self, timeout: float | None = None) -> Result:
        """Waits for the call, and returns its result or raises its error. After a timeout the call continues."""
        native_timeout = convert_timeout(timeout)
        try:
            self._native.wait(native_timeout)
        except Error:
            raise
        except BaseException:
            self._native.mark_interrupted()  # See run_push().
            raise
        return self._result

"""The exceptions of chainps."""

import builtins
from typing import TYPE_CHECKING, Any

from chainps import _native

if TYPE_CHECKING:
    from chainps.future import Future


class Error(Exception):
    """The base class of every error that chainps raises."""


class InvalidArgumentError(Error, ValueError):
    """An argument has an invalid value. The call changed nothing."""


class IdOutOfRangeError(InvalidArgumentError, IndexError):
    """An id is outside the `num_embeddings` of a PyTorch module."""


class ArgumentTypeError(Error, TypeError):
    """An argument has an invalid type. The call changed nothing."""


class UnsupportedOperationError(Error, RuntimeError):
    """A PyTorch operation cannot give the result that it gives with `torch.nn`. The message names an alternative."""


class NotFoundError(Error, LookupError):
    """The table or file does not exist."""


class ConflictError(Error, ValueError):
    """A table definition or a step contradicts an existing one. The call changed nothing."""


class ResourceExhaustedError(Error):
    """A server is at its memory limit. The push changed no row."""


class SupersededError(Error):
    """A newer client has connected with this worker id."""


class WrongClusterError(Error):
    """The cluster was replaced or restored. Connect again."""


class RolledBackError(WrongClusterError):
    """A rollback or restore has replaced the model. `Client.accept_rollback` continues with the restored one."""


class UnauthenticatedError(Error):
    """The cluster has another secret or protocol version."""


class DataLossError(Error):
    """A range has lost all its replicas."""


class ClosedError(Error):
    """The client is closed, or belongs to the parent of this forked process."""


class TimeoutError(Error, builtins.TimeoutError):
    """A call did not complete within its timeout."""


class PushTimeoutError(TimeoutError):
    """A push is still in flight. Wait for `future`, or repeat the push with `step`; it is applied at most once.

    Pickling preserves `step`, but not `future`.
    """

    step: int
    future: "Future[None]"

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), self.args, {name: value for name, value in vars(self).items() if name != "future"}


_ERROR_CLASSES: dict[str, type[Error]] = {
    "INVALID_ARGUMENT": InvalidArgumentError,
    "NOT_FOUND": NotFoundError,
    "CONFLICT": ConflictError,
    "RESOURCE_EXHAUSTED": ResourceExhaustedError,
    "TIMEOUT": TimeoutError,
    "SUPERSEDED": SupersededError,
    "WRONG_CLUSTER": RolledBackError,
    "UNAUTHENTICATED": UnauthenticatedError,
    "DATA_LOSS": DataLossError,
    "CLOSED": ClosedError,
}


def make_error(code: _native.StatusCode, message: bytes, pending_push: _native.Future | None) -> Error:
    """Converts a C++ exception. Called by the extension module."""
    from chainps.future import Future  # Deferred, because that module depends on this one.

    text = message.decode(errors="replace")
    if code.name == "WRONG_CLUSTER":
        text += "; after a rollback or restore, call client.accept_rollback() or connect again"
    if pending_push is None:
        return _ERROR_CLASSES.get(code.name, Error)(text)
    error = PushTimeoutError(text)
    error.step = pending_push.get_step()
    error.future = Future(pending_push, None)
    return error

"""Continues a client in the cluster that a rollback or restore has put in the place of its own."""

import contextlib
import os
import threading
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple, cast

from chainps import _native
from chainps._arguments import Value, convert_timeout
from chainps.errors import (
    NotFoundError,
    PushTimeoutError,
    RolledBackError,
    TimeoutError,
    UnsupportedOperationError,
    WrongClusterError,
)

if TYPE_CHECKING:
    from chainps.client import Client

# Each is called with a client that has accepted a rollback, and may raise. chainps.torch adds one.
rollback_checks: list[Callable[["Client"], None]] = []

_PUSH_METHODS = frozenset(["push", "push_async", "assign", "assign_optimizer_state", "assign_without_step"])


def get_session(client: "Client") -> _native.Client:
    """Returns the native client, without the wrapper of a queue's iterator."""
    native: object = client._native
    return native.session if isinstance(native, _FollowingSession) else client._native


class Successor(NamedTuple):
    """All that a client needs from the restored cluster."""

    old_session: _native.Client
    session: _native.Client
    tables: dict[int, _native.Table]  # By id.
    queues: dict[int, _native.ShardQueue]  # By id.


def accept_rollback(client: "Client") -> None:
    """Invariant: an interrupted call leaves the client unchanged, or with a `_successor` that the next call adopts."""
    while True:
        if client._successor is not None:
            _adopt_successor(client, client._successor)
        with contextlib.suppress(RolledBackError):
            get_session(client).list_tables(convert_timeout(None))
            return
        with contextlib.suppress(RolledBackError):  # Another rollback may follow at any time.
            client._successor = _open_successor(client)


def _open_successor(client: "Client") -> Successor:
    session, replaced_cluster_ids = _open_successor_session(client)
    if any(table._native.get_cluster_id() not in replaced_cluster_ids for table in list(client._tables)):
        session.close(None)
        raise WrongClusterError("the cluster was replaced by an unrelated one, and not rolled back; connect again")
    tables = {table.get_id(): table for table in session.list_tables(None)}
    queues = []
    for name in {queue.name for queue in list(client._queues)}:
        with contextlib.suppress(NotFoundError):
            queues.append(_native.ShardQueue.open(session, name))
    return Successor(get_session(client), session, tables, {queue.get_id(): queue for queue in queues})


def _adopt_successor(client: "Client", successor: Successor) -> None:
    """Each step may be repeated. Tables and queues are matched by id, because a name may have been reused."""
    old_session, session, tables, queues = successor
    native: object = client._native
    if isinstance(native, _FollowingSession):
        native.session, native.tables = session, tables
        native.follower.void_batch()
    else:
        client._native = session
    # The handle of a table that the checkpoint lacks keeps the old cluster's id, so each use of it is refused.
    for table in list(client._tables):
        restored_table = tables.get(table._native.get_id())
        if restored_table is not None and restored_table.get_spec().name == table.name:
            table._native = restored_table
        else:
            client._tables.discard(table)
    for queue in list(client._queues):
        if (restored_queue := queues.get(queue._native.get_id())) is not None:
            queue._native = restored_queue
        else:
            client._queues.discard(queue)
    client._follow_session(old_session, session)
    client._successor = None
    for check_client in rollback_checks:
        check_client(client)


def call_through_rollbacks(client: "Client", call: Callable[[], Value]) -> Value:
    """In the loop of a queue's iterator, accepts a rollback and repeats `call`."""
    while True:
        try:
            return call()
        except RolledBackError:
            native: object = client._native
            if not isinstance(native, _FollowingSession) or not native.follower.is_active():
                raise
            native.follower.follow_rollback()


def follow_new_client(client: "Client", auxiliary_client: "Client") -> None:
    native: object = client._native
    if isinstance(native, _FollowingSession):
        native.follower.wrap_client(auxiliary_client)


def _open_successor_session(client: "Client") -> tuple[_native.Client, list[int]]:
    """Waits for as long as the restore lasts, which depends on the size of the model."""
    timeout_s = convert_timeout(client._timeout)
    assert timeout_s is not None
    while True:
        replaced_cluster_ids, is_restoring = _native.read_cluster_history(os.fsencode(client.cluster_file), timeout_s)
        try:
            session = client._connect_session(client.cluster_file)
        except TimeoutError:
            if not is_restoring:
                raise
        else:
            later_ids, _ = _native.read_cluster_history(os.fsencode(client.cluster_file), timeout_s)
            return session, replaced_cluster_ids + later_ids


class RollbackFollower:
    """Accepts rollbacks on behalf of a queue's iterator, also in the calls that the body of its loop makes.

    Invariant: nothing that was computed from the undone rows reaches the servers. After a rollback, pulls return the
    restored rows, and all pushes are skipped until the iterator takes its next batch from the restored position.
    """

    def __init__(self, client: "Client") -> None:
        self.is_batch_void = False
        self.refuses_pushes = False
        self.is_active: Callable[[], bool] = lambda: True  # False once the program has left the loop.
        self._client = client
        self._wrapped_clients: list[Client] = []
        self._thread_id = threading.get_ident()

    def begin_batch(self) -> None:
        self.is_batch_void = self.refuses_pushes = False
        for client in (self._client, self._client._auxiliary_client):
            if client is not None and client not in self._wrapped_clients:
                self.wrap_client(client)

    def wrap_client(self, client: "Client") -> None:
        client._native = cast(_native.Client, _FollowingSession(self, client._native))
        self._wrapped_clients.append(client)

    def close(self) -> None:
        self.is_active = lambda: False
        while self._wrapped_clients:
            client = self._wrapped_clients.pop()
            client._native = get_session(client)

    def void_batch(self) -> None:
        """A program that accepts the rollback itself after `next()` may have left its batch, and would lose pushes."""
        if not self.is_batch_void and threading.get_ident() == self._thread_id:
            window = self._client._get_push_window()
            self.refuses_pushes = window is not None and window.is_in_loop is None
        self.is_batch_void = True

    def follow_rollback(self) -> None:
        self.is_batch_void = True
        self._client.accept_rollback()


class _FollowingSession:
    """A native client that repeats a call in the successor of its cluster."""

    def __init__(self, follower: RollbackFollower, session: _native.Client) -> None:
        self.session, self.follower = session, follower
        self.tables: dict[int, _native.Table] = {}  # By id, since the last rollback.

    def __getattr__(self, name: str) -> Any:
        def call_method(*arguments: Any) -> Any:
            while True:
                try:
                    return self._call_method(name, arguments)
                except RolledBackError:
                    if not self.follower.is_active():
                        raise
                    self.follower.follow_rollback()

        vars(self)[name] = call_method
        return call_method

    def _call_method(self, name: str, arguments: tuple[Any, ...]) -> Any:
        if self.follower.is_batch_void and self.follower.is_active():
            if self.follower.refuses_pushes and (name == "push_pull" or name in _PUSH_METHODS):
                raise UnsupportedOperationError(
                    "the rollback has voided the current batch of a queue, to which this push would belong; take the "
                    "next batch, or call close() on the iterator"
                )
            if name == "push_pull":
                name, arguments = "pull", (arguments[1], arguments[3])
            elif name in _PUSH_METHODS:
                return self.session.pull_async([]) if name == "push_async" else None
            if name.startswith("pull"):
                arguments = (self.replace_tables(arguments[0]), *arguments[1:])
            elif arguments and isinstance(arguments[0], _native.Table):
                arguments = (*self.replace_tables([arguments])[0],)
        try:
            result = getattr(self.session, name)(*arguments)
        except PushTimeoutError as error:
            error.future._native = cast(_native.Future, _FollowingFuture(self, error.future._native, []))
            raise
        if name.endswith("_async"):
            return _FollowingFuture(self, result, arguments[0] if name == "pull_async" else [])
        return result

    def replace_tables(self, pulls: Sequence[Any]) -> list[Any]:
        return [(self.tables.get(table.get_id(), table), *rest) for table, *rest in pulls]


class _FollowingFuture:
    def __init__(self, session: _FollowingSession, future: _native.Future, pulls: Sequence[Any]) -> None:
        self._session, self._future, self._pulls = session, future, pulls

    def __getattr__(self, name: str) -> Any:
        return getattr(self._future, name)

    def wait(self, timeout: float | None) -> None:
        try:
            self._future.wait(timeout)
        except RolledBackError:
            if not self._session.follower.is_active():
                raise
            self._session.follower.follow_rollback()
            self._session.pull(self._pulls, timeout)

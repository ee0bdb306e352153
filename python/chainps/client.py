"""A worker's session with a cluster."""

import atexit
import contextlib
import functools
import logging
import os
import signal
import sys
import threading
import traceback
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import NoReturn, Protocol, Self, SupportsFloat, TypeAlias, cast

from numpy.typing import ArrayLike

from chainps import _native
from chainps._arguments import (
    Value,
    check_type,
    convert_float,
    convert_integer,
    convert_step,
    convert_string,
    convert_timeout,
    share_timeout,
)
from chainps._child_exit import register_child_exit_handler
from chainps._command import run_command
from chainps._exit_code import exit_failed_child, has_dropped_pushes
from chainps._interrupts import run_push
from chainps._push_window import PushWindow
from chainps._rollback import Successor, accept_rollback, follow_new_client, get_session
from chainps._shared_session import BorrowedSession, connect_anonymously, convert_ranks
from chainps.errors import (
    ArgumentTypeError,
    ClosedError,
    ConflictError,
    Error,
    InvalidArgumentError,
    NotFoundError,
    UnsupportedOperationError,
)
from chainps.future import Future
from chainps.initializers import Initializer, Zeros
from chainps.optimizers import SGD, Optimizer, convert_optimizer
from chainps.queue import Queue, ShardHolder, convert_lease_timeout
from chainps.row_policy import RowPolicy, convert_row_policy
from chainps.table import Ids, Output, Rows, Table

Updates: TypeAlias = Mapping[Table, tuple[Ids, ArrayLike]]
Outputs: TypeAlias = Mapping[Table, Output] | None
LearningRates: TypeAlias = float | Mapping[Table, float] | None

# Auxiliary sessions count their steps from here, which distinguishes them from the workers that train.
FIRST_AUXILIARY_STEP = 1 << 63

_DEFAULT_TIMEOUT_S = 60.0
_FINALIZER_TIMEOUT_S = 5.0
_CLIENTS_ATTRIBUTE = "_chainps_client_ids"  # Of an exception: the clients for which it is no failure.

_live_clients: "weakref.WeakSet[Client]" = weakref.WeakSet()
# Its `get_client` refers to the client whose job has last repeated a batch in this thread.
_repeating_thread = threading.local()


def connect(
    cluster_file: str | os.PathLike[str] | None = None,
    worker_id: str | None = None,
    *,
    timeout: float | None = None,
    max_pending_bytes: int = 256 << 20,
    bfloat16: bool = False,
    threads: int | None = None,
    max_pending_steps: int = 0,
    ranks_per_session: int = 1,
    local_rank: int | None = None,
) -> "Client":
    """Opens a session with the cluster that `cluster_file` describes.

    Args:
        cluster_file: None selects the path in the environment variable CHAINPS_CLUSTER.
        worker_id: Names the worker across restarts, so that it can resume after `last_step`. A newer client with the
            same id supersedes this one.
        timeout: The default timeout of every blocking call, this one included, in seconds. None selects 60.
        max_pending_bytes: While incomplete calls hold more memory than this, a new call waits.
        bfloat16: Rounds gradients and pulled rows to 8 significant bits in transit, which halves their bytes. Stored
            rows remain float32.
        threads: The threads that share the work of a call of 4 MiB or more. None selects one per core, up to 8.
        max_pending_steps: If positive, `push` returns before its acknowledgement, and waits only while this many are
            pending. That hides round trips and failovers, and is off because prefetched rows are then stale. See
            docs/pending-steps.md and journal/pending-steps.md.
        ranks_per_session: This many clients on one machine share the session of their common `worker_id`. Each push
            waits for one of every rank, and they become one optimizer step, with the gradients of equal ids summed.
        local_rank: This client's index among those. Rank 0 runs the session, so its `close` waits for the others.
    """
    ranks_per_session, local_rank = convert_ranks(ranks_per_session, local_rank)
    if worker_id == "":
        raise InvalidArgumentError("worker_id must not be empty; None selects an anonymous worker")
    max_pending_steps = convert_integer("max_pending_steps", max_pending_steps, maximum=2**32 - 1)
    if cluster_file is None and not (cluster_file := os.environ.get("CHAINPS_CLUSTER")):
        raise InvalidArgumentError("cluster_file is None, and the environment variable CHAINPS_CLUSTER is not set")
    check_type("cluster_file", cluster_file, str | os.PathLike, "a path")
    arguments = (
        "" if worker_id is None else convert_string("worker_id", worker_id),
        convert_timeout(_DEFAULT_TIMEOUT_S if timeout is None else timeout),
        convert_integer("max_pending_bytes", max_pending_bytes),
        check_type("bfloat16", bfloat16, bool, "a bool"),
        0 if threads is None else convert_integer("threads", threads, minimum=1, maximum=_native.MAX_THREAD_COUNT),
        max_pending_steps,
        (ranks_per_session, local_rank),
    )
    client = Client(
        lambda path: _native.Client.connect(os.fsencode(path), *arguments), cluster_file, worker_id, timeout
    )
    client._is_bfloat16, client.max_pending_steps = bfloat16, max_pending_steps
    client.ranks_per_session, client.local_rank = ranks_per_session, local_rank
    return client


class _Setup(Protocol):
    def finish(self) -> None: ...


class Client:
    """A session, as returned by `connect`. It retries through failovers by itself.

    Methods are thread-safe, release the GIL while they wait, and keep no reference to their inputs. Timeouts are in
    seconds; None selects the one given to `connect`.
    """

    def __init__(
        self,
        connect_session: Callable[[str | os.PathLike[str]], _native.Client],
        cluster_file: str | os.PathLike[str],
        worker_id: str | None,
        timeout: float | None,
    ) -> None:
        self._connect_session = connect_session
        self._native = native = connect_session(cluster_file)
        self.cluster_file = Path(cluster_file).absolute()
        self.worker_id = worker_id
        self.max_pending_steps = 0
        self.ranks_per_session, self.local_rank = 1, 0
        self._initial_step = native.get_last_step()
        self._is_bfloat16 = False
        self._is_auxiliary = False  # Whether `_open_session` has returned this client.
        self._sync_count = 0
        self._own_workers = {native.get_worker_hash()}  # With all present and former ranks of this client's jobs.
        self._close_errors: dict[str, Error] = {}  # By the name of a job that is repeating complete epochs.
        self._resumed_jobs: set[str] = set()  # The table names of those that chainps.torch.resume() has returned.
        # Table ids and operator names of the scalings and additions that were interrupted since the last push.
        self._interrupted_edits: set[tuple[int, str]] = set()
        self._push_window: PushWindow | None = None  # Set during each batch of a chainps.torch.Job.
        self._unfinished_window: PushWindow | None = None  # That of the last batch, unless it has run to its end.
        self._repeated_failure: _native.PushAdmission | None = None  # Of a skipped `push_async`, until it is raised.
        self._last_step_error: str | None = None  # Why `last_step` does not describe the rows.
        self._update_count = 0  # Advances with each push, flush and sync, after which earlier pulls are outdated.
        self._timeout = _DEFAULT_TIMEOUT_S if timeout is None else timeout
        self._auxiliary_client: Client | None = None
        self._job_sessions: dict[str, Client] = {}  # Each writes the state of a job, and is closed with this client.
        self._optimizer_step_count = 0  # Of chainps.torch.Optimizer.
        # The modules of chainps.torch that are in setup, with the names of their tables, in the order of construction.
        self._setups: weakref.WeakKeyDictionary[_Setup, set[str]] = weakref.WeakKeyDictionary()
        self._deferred_writes: dict[object, Callable[[], None]] = {}  # By owner. Each sends writes to parameters.
        self._state_checks: dict[
            object, Callable[[], None]
        ] = {}  # By owner. Each raises if a saved state was modified.
        self._sync_handlers: list[Callable[[], None]] = []  # Each updates local copies after a sync.
        self._close_handlers: list[Callable[[], None]] = []  # Each sends local training at `close`.
        self._checkpoint_handlers: list[Callable[[], None]] = []  # Each sends local training.
        # A job sets it. It receives this client and the parts of a push, and may refuse them.
        self._check_push_outside_batch: Callable[[Client, list[_native.Push]], None] | None = None
        self._get_shard_holder: Callable[[], ShardHolder | None] = lambda: None  # Of the last iteration over a queue.
        self._unused_queue_name: str | None = None  # Set if that has finished its batches without a pull or push.
        self._rollback_handlers: list[
            Callable[[], None]
        ] = []  # Each discards what it has derived from the undone rows.
        self._tables = weakref.WeakSet[Table]()
        self._queues = weakref.WeakSet[Queue]()
        self._deferred_write_lock = threading.RLock()
        self._finalizer = weakref.finalize(self, _finalize_client, native)
        self._successor: Successor | None = None  # Set while accept_rollback() replaces the session.
        self._ignore_handled_exception()
        _live_clients.add(self)
        register_child_exit_handler(_flush_clients_at_child_exit)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _: object, exception: BaseException | None, _traceback: object) -> None:
        if _is_success(exception):
            self._close(None, is_failure=False)
        else:
            self._end_deferred_writes()
            _close_abandoned_client(self._native)

    def __reduce__(self) -> NoReturn:
        raise ArgumentTypeError("a Client cannot be pickled or copied: call chainps.connect() in each process")

    @property
    def last_step(self) -> int:
        """The last acknowledged step, and 0 for a new worker id. With `max_pending_steps`, pending steps count too."""
        if self._last_step_error is not None:
            raise ConflictError(self._last_step_error)
        return self._native.get_last_step()

    def create_table(
        self,
        name: str,
        dim: int,
        optimizer: Optimizer = SGD(),
        initializer: Initializer = Zeros(),
        *,
        row_policy: RowPolicy = RowPolicy(),
        timeout: float | None = None,
    ) -> Table:
        """Creates a sparse table, or returns the existing one. Raises ConflictError if it never had this definition."""
        dim = convert_integer("dim", dim, minimum=1, maximum=_native.MAX_DIM)
        spec = _native.TableSpec(convert_string("name", name), dim, *_convert_rules(optimizer, initializer))
        spec.row_policy = convert_row_policy(row_policy)
        return Table(self, self._native.create_table(spec, convert_timeout(timeout)))

    def create_tensor(
        self,
        name: str,
        shape: int | Sequence[int],
        optimizer: Optimizer = SGD(),
        initializer: Initializer = Zeros(),
        *,
        timeout: float | None = None,
    ) -> Table:
        """Like `create_table`, for a dense tensor."""
        sizes = [convert_integer("each of shape", size) for size in (shape if isinstance(shape, Iterable) else [shape])]
        native = self._native.create_tensor(
            convert_string("name", name), sizes, *_convert_rules(optimizer, initializer), convert_timeout(timeout)
        )
        return Table(self, native)

    def get_table(self, name: str, *, timeout: float | None = None) -> Table:
        """Returns a table or tensor. Raises NotFoundError if there is none."""
        return Table(self, self._native.get_table(convert_string("name", name), convert_timeout(timeout)))

    def list_tables(self, *, timeout: float | None = None) -> list[Table]:
        return [Table(self, native) for native in self._native.list_tables(convert_timeout(timeout))]

    def alter_table(
        self,
        name: str,
        *,
        optimizer: Optimizer | None = None,
        row_policy: RowPolicy | None = None,
        timeout: float | None = None,
    ) -> Table:
        """Replaces the settings that are given. The optimizer keeps its class and `initial_accumulator_value`.

        Each push meets one definition, and that of any worker meets the new one if it begins after this call returns.
        After a timeout, call it again.
        """
        alteration = _native.TableAlteration(
            None if optimizer is None else convert_optimizer(optimizer),
            None if row_policy is None else convert_row_policy(row_policy),
        )
        return Table(self, self._native.alter_table(convert_string("name", name), alteration, convert_timeout(timeout)))

    def drop_table(self, name: str, *, timeout: float | None = None) -> None:
        """Deletes a table and its rows. After a timeout, call it again to finish."""
        self._native.drop_table(convert_string("name", name), convert_timeout(timeout))

    def create_queue(self, name: str, *, lease_timeout_s: float = 30.0, max_attempt_count: int = 5) -> Queue:
        """Creates a shard queue, or returns the existing one. Raises ConflictError if its settings differ.

        Args:
            lease_timeout_s: Another worker may take over a shard whose holder has neither pushed nor begun a batch for
                this long.
            max_attempt_count: A shard fails after this many attempts without progress between them.
        """
        attempt_count = convert_integer("max_attempt_count", max_attempt_count, minimum=1, maximum=2**32 - 1)
        settings = convert_lease_timeout(lease_timeout_s), attempt_count
        return Queue(self, name, _native.ShardQueue.create(get_session(self), convert_string("name", name), *settings))

    def get_queue(self, name: str) -> Queue:
        """Raises NotFoundError if there is none."""
        return Queue(self, name, _native.ShardQueue.open(get_session(self), convert_string("name", name)))

    def drop_queue(self, name: str) -> None:
        """Deletes a queue with its positions."""
        _native.ShardQueue.drop(get_session(self), convert_string("name", name))

    def pull(self, ids: Mapping[Table, Ids], *, out: Outputs = None, timeout: float | None = None) -> dict[Table, Rows]:
        """Reads rows of several tables in one round trip. They reflect every push acknowledged to this worker.

        Args:
            out: For any of the tables, the array or tensor to fill and return instead of a new array. It is
                C-contiguous and in host memory, and has dtype float32 or bfloat16. After an error its content is
                unspecified.
        """
        pulls, rows = _make_pulls(ids, out)
        self._native.pull(pulls, convert_timeout(timeout))
        return rows

    def pull_async(self, ids: Mapping[Table, Ids], *, out: Outputs = None) -> Future[dict[Table, Rows]]:
        """Like `pull`. `out` is written until the future is done or dropped."""
        pulls, rows = _make_pulls(ids, out)
        return Future(self._native.pull_async(pulls), rows, self)

    def push(
        self, updates: Updates, step: int | None = None, *, lr: LearningRates = None, timeout: float | None = None
    ) -> None:
        """Applies one optimizer step to each row, exactly once and atomically. Returns when that is acknowledged.

        With `max_pending_steps` it returns once the push is submitted, and a later call raises its error.

        Args:
            updates: Maps each table to `(ids, gradients)`, with gradients of shape `ids.shape + (dim,)`.
            step: Identifies the push; by default, the highest submitted step plus 1. Repeating a pending step or the
                last one waits for the original and applies nothing. An older step, or other data, is a ConflictError.
            lr: Overrides the learning rate of all tables, or of some, for this push.

        Raises:
            PushTimeoutError: The push is still in flight. Until it is awaited or repeated, `step` is required.
        """
        pushes = _make_pushes(updates, "gradients", lr)
        if receipt := self._admit_push(pushes, step, timeout):
            run_push(receipt, lambda: self._native.push(pushes, convert_step(step), convert_timeout(timeout), receipt))

    def push_async(self, updates: Updates, step: int | None = None, *, lr: LearningRates = None) -> Future[None]:
        """Like `push`. The arrays may be modified as soon as it returns. Pushes are applied in step order."""
        pushes = _make_pushes(updates, "gradients", lr)
        if not (receipt := self._admit_push(pushes, step, None, is_async=True)):
            return _SkippedPushFuture(self)
        return run_push(
            receipt, lambda: Future(self._native.push_async(pushes, convert_step(step), receipt), None, self)
        )

    def push_pull(
        self,
        updates: Updates,
        ids: Mapping[Table, Ids],
        step: int | None = None,
        *,
        lr: LearningRates = None,
        out: Outputs = None,
        timeout: float | None = None,
    ) -> dict[Table, Rows]:
        """Like `push(updates)` followed by `pull(ids)`, in one round trip and with half the messages.

        The rows reflect this push, but may show it before other workers can see it. After an error, `last_step` tells
        whether only the pull failed. Repeating the call with its step is safe.
        """
        pushes = _make_pushes(updates, "gradients", lr)
        pulls, rows = _make_pulls(ids, out)  # A deferred write that this publishes precedes the push.
        if not (receipt := self._admit_push(pushes, step, timeout)):
            return self.pull(ids, out=out, timeout=timeout)
        run_push(
            receipt,
            lambda: self._native.push_pull(pushes, pulls, convert_step(step), convert_timeout(timeout), receipt),
        )
        return rows

    def assign(self, updates: Updates, step: int | None = None, *, timeout: float | None = None) -> None:
        """A push of `(ids, values)` that overwrites rows and resets their optimizer state."""
        self._assign(_make_pushes(updates, "values", None), step, timeout)

    def delete_rows(
        self, ids: Mapping[Table, ArrayLike], step: int | None = None, *, timeout: float | None = None
    ) -> None:
        """A push that removes rows of sparse tables. They read as their initial values until a write creates them."""
        _check_table_keys("ids", ids)
        self._assign([table._make_deletion(table_ids) for table, table_ids in ids.items()], step, timeout)

    def _assign(self, pushes: list["_native.Push"], step: int | None, timeout: float | None) -> None:
        if receipt := self._admit_push(pushes, step, timeout, is_assignment=True):
            run_push(
                receipt, lambda: self._native.assign(pushes, convert_step(step), convert_timeout(timeout), receipt)
            )

    def flush(self, timeout: float | None = None) -> None:
        """Waits until all workers see this one's pushes. Raises the error of a failed push that nobody awaited."""
        self._native.flush(self._run_deferred_writes(timeout))
        self._raise_repeated_failure()

    def sync(self, timeout: float | None = None) -> None:
        """Flushes, then waits until this worker sees every push that was acknowledged to any worker before the call."""
        self._sync_count += 1
        with share_timeout(timeout):
            self._native.sync(self._run_deferred_writes(timeout))
            self._raise_repeated_failure()
            for handler in list(self._sync_handlers):
                handler()

    def report_metrics(self, /, **values: SupportsFloat) -> None:
        """Shows numbers such as `loss=...` in `chainps status --workers` and the servers' metrics. It does not block.

        The mean of each name travels with the worker's next report. Of a shared session, only local rank 0 counts.
        """
        self._native.report_metrics(
            {convert_string("a metric's name", name): convert_float(name, value) for name, value in values.items()}
        )

    def forget_timed_out_pushes(self) -> None:
        """Permits pushes without a step again after a timeout or Ctrl-C. The caller must not repeat the earlier push.

        That push stays in flight, and the next `flush` raises its error if it fails.
        """
        self._native.forget_timed_out_pushes()
        self._interrupted_edits.clear()

    def accept_rollback(self) -> None:
        """After RolledBackError, continues with the restored model. Without a rollback, it does nothing.

        It waits for the restore to finish. Tables, queues and modules stay valid if the checkpoint has them. Pending
        pushes and prefetches are discarded, and `last_step` is that of the checkpoint. A job must be resumed again.
        """
        with self._deferred_write_lock:
            if self._auxiliary_client is not None:
                self._auxiliary_client.accept_rollback()
            accept_rollback(self)

    def save_checkpoint(
        self, directory: str | os.PathLike[str], *, parent: str | os.PathLike[str] | None = None
    ) -> None:
        """Runs `chainps checkpoint`, and returns when the checkpoint is synced. Other workers keep training.

        Args:
            directory: A new or empty directory on the servers' machines, or an `s3://` URL. It receives every table
                with its optimizer state, each named worker's `last_step`, and every push that this client has
                submitted.
            parent: An earlier checkpoint. Only the changes since then are written, so a restore needs it too.
        """
        if not os.fspath(check_type("directory", directory, str | os.PathLike, "a path")):
            raise InvalidArgumentError("directory must not be empty")
        if parent is not None:
            parent = os.fsdecode(check_type("parent", parent, str | os.PathLike, "a path"))
        for handler in list(self._checkpoint_handlers):
            handler()
        self.flush()
        # The command saves whichever model the cluster has. These calls raise if a rollback has replaced this client's.
        self._native.list_tables(convert_timeout(None))
        run_command("checkpoint", cluster=self.cluster_file, output=os.fsdecode(directory), parent=parent)
        get_session(self).list_tables(convert_timeout(None))

    def close(self, timeout: float | None = None) -> None:
        """Flushes and ends the session. Even if it raises, the client is closed and no acknowledged push is lost."""
        exception = sys.exception()  # A `finally` clause may call close().
        self._close(timeout, not _is_success(exception) and id(self) not in vars(exception).get(_CLIENTS_ATTRIBUTE, ()))

    def _close(self, timeout: float | None, is_failure: bool) -> None:
        try:
            if is_failure or _is_exit_by_signal(sys.exception()):
                for setup in list(self._setups):  # The exception may have interrupted an initialization.
                    self._remove_deferred_write(setup)
                self._setups.clear()
            with contextlib.suppress(ClosedError):  # At exit, the finalizers may precede the program's handler.
                timeout = self._run_deferred_writes(timeout)
            with contextlib.suppress(ClosedError, NotFoundError):
                while self._close_handlers:
                    self._close_handlers.pop()()
            if not is_failure:
                self._check_states()
                if self._close_errors:
                    raise self._close_errors.popitem()[1]
        finally:
            self._end_deferred_writes()
            self._native.close(convert_timeout(timeout))

    def _open_session(self, worker_id: str | None, timeout: float | None = None) -> "Client":
        """Returns another client of this cluster, by default with the same timeout, that does not round values."""
        session = connect(self.cluster_file, worker_id, timeout=self._timeout if timeout is None else timeout)
        session._native.set_min_default_step(FIRST_AUXILIARY_STEP)
        session._is_auxiliary = True
        return session

    def _follow_session(self, old_session: _native.Client, session: _native.Client) -> None:
        """Call it once `session` has replaced that of the cluster before a rollback."""
        self._finalizer.detach()
        self._finalizer = weakref.finalize(self, _finalize_client, session)
        for native in [old_session, *(client._native for client in self._job_sessions.values())]:
            with contextlib.suppress(Error):
                native.close(_FINALIZER_TIMEOUT_S)
        self._job_sessions.clear()
        if self._is_auxiliary:
            session.set_min_default_step(FIRST_AUXILIARY_STEP)
        self._initial_step, self._last_step_error = session.get_last_step(), None
        self._own_workers.add(session.get_worker_hash())
        self._update_count += 1
        for handler in self._rollback_handlers:
            handler()

    def _get_auxiliary_client(self) -> "Client":
        with self._deferred_write_lock:
            if self._auxiliary_client is None and self.ranks_per_session > 1 and not self._is_bfloat16:
                native = cast(_native.Client, BorrowedSession(get_session(self)))
                client = self._auxiliary_client = Client(lambda _: native, self.cluster_file, None, self._timeout)
                client._is_auxiliary = True
                # A rollback replaces it before this client's session, so it cannot borrow that again.
                client._connect_session = functools.partial(connect_anonymously, timeout=self._timeout)
            elif self._auxiliary_client is None:
                client = self._open_session(None)
                self._native.list_tables(convert_timeout(None))  # Raises if `client` has reached a restored cluster.
                self._auxiliary_client = client
                follow_new_client(self, client)
            return self._auxiliary_client

    def _get_rank_hash(self) -> int:
        """Unlike the worker's hash, it differs between the ranks of a shared session."""
        return self._native.get_worker_hash() ^ self.local_rank << 48

    def _finish_setups(self, *table_names: str) -> None:
        """Ends the setup of the modules that have any of `table_names`, or by default of all."""
        if self._setups:
            with self._deferred_write_lock:
                for setup, names in list(self._setups.items()):
                    if not table_names or not names.isdisjoint(table_names):
                        setup.finish()

    def _await_pending_steps(self) -> None:
        if self.max_pending_steps > 0:
            self._native.pull([], convert_timeout(None))  # Each blocking call waits for them.

    def _check_states(self) -> None:
        for check_state in list(self._state_checks.values()):
            check_state()

    def _ignore_handled_exception(self) -> None:
        """An exception that is already being handled cannot interrupt the work that begins now."""
        if (exception := sys.exception()) is not None:
            vars(exception).setdefault(_CLIENTS_ATTRIBUTE, set()).add(id(self))

    def _defer_write(self, owner: object, write: Callable[[], None]) -> None:
        self._ignore_handled_exception()
        if not self._deferred_writes:
            atexit.register(self._run_deferred_writes_at_exit)  # This also keeps the client from garbage collection.
        self._deferred_writes[owner] = write

    def _remove_deferred_write(self, owner: object) -> None:
        if self._deferred_writes.pop(owner, None) and not self._deferred_writes:
            atexit.unregister(self._run_deferred_writes_at_exit)

    def _run_deferred_writes_at_exit(self) -> None:
        if hasattr(sys, "last_value") and not hasattr(sys, "ps1"):
            return  # An uncaught exception has ended the script, possibly halfway through an initialization.
        try:
            self._native.sync(_FINALIZER_TIMEOUT_S)  # A cluster that has stopped must not delay the exit for long.
            self._run_deferred_writes()
        except ClosedError:
            pass  # In a forked child, the writes are the parent's.
        except Error as error:
            logging.getLogger("chainps").warning("sending writes to parameters at exit failed: %s", error)

    def _run_deferred_writes(self, timeout: float | None = None) -> float | None:
        """Returns what remains of `timeout`."""
        self._update_count += 1
        if not self._deferred_writes and not self._setups and self._auxiliary_client is None:
            return convert_timeout(timeout)
        with share_timeout(timeout):
            self._finish_setups()
            with self._deferred_write_lock:
                for write in list(self._deferred_writes.values()):
                    write()
            if self._auxiliary_client is not None:
                self._auxiliary_client.flush()
            return convert_timeout(None)

    def _release_shards(self) -> None:
        if (holder := self._get_shard_holder()) is not None:
            holder.release_shards()

    def _end_deferred_writes(self) -> None:
        self._release_shards()
        self._close_handlers.clear()
        self._sync_handlers.clear()
        self._checkpoint_handlers.clear()
        self._setups.clear()
        self._state_checks.clear()
        for owner in list(self._deferred_writes):
            self._remove_deferred_write(owner)
        while self._job_sessions:
            _close_abandoned_client(self._job_sessions.popitem()[1]._native)
        auxiliary_client, self._auxiliary_client = self._auxiliary_client, None
        if auxiliary_client is not None:
            _close_abandoned_client(auxiliary_client._native)

    def _get_push_window(self) -> PushWindow | None:
        window = self._push_window
        while window is not None and window.is_in_loop is not None and not window.is_in_loop():
            window = window.outer_window
        return window

    def _get_abandoned_window(self) -> PushWindow | None:
        """Returns the window of the batch that the program has left by an exception or by `break`, if there is one."""
        return self._unfinished_window if self._unfinished_window and self._get_push_window() is None else None

    @contextlib.contextmanager
    def _reopen_window(self, window: PushWindow) -> Iterator[None]:
        previous_window, is_in_loop = self._push_window, window.is_in_loop
        try:
            self._push_window, window.is_in_loop = window, None
            yield
        finally:
            self._push_window, window.is_in_loop = previous_window, is_in_loop

    def _admit_push(
        self,
        pushes: list["_native.Push"],
        step: int | None,
        timeout: float | None,
        *,
        is_write: bool = False,
        is_assignment: bool = False,
        is_async: bool = False,
    ) -> _native.PushReceipt | None:
        """Returns None for a push that a `chainps.torch.Job` has applied already. A job adds its progress."""
        self._last_step_error = None
        self._update_count += 1
        window, receipt = self._get_push_window(), _native.PushReceipt()
        if window is not self._push_window and not is_write and not is_assignment:
            _refuse_push_beside_open_batch(self._push_window)
        if window is None and self._unused_queue_name is not None and not is_write and not is_assignment:
            self._check_push_after_queue(pushes)
        if window is None and step is None and not is_write and self._check_push_outside_batch:
            self._check_push_outside_batch(self, pushes)
        if window is None and step is None and not is_assignment and not self._is_auxiliary:
            _refuse_push_in_repeated_batch()
        if window is not None:
            self._raise_repeated_failure()
            if admission := window.admit_push(pushes, convert_step(step), timeout, is_write, receipt):
                self._skip_push(admission, step, timeout, receipt, is_write=is_write, is_async=is_async)
                return None
        if not is_write:
            self._interrupted_edits.clear()
        return receipt

    def _skip_push(
        self,
        admission: _native.PushAdmission,
        step: int | None,
        timeout: float | None,
        receipt: _native.PushReceipt,
        *,
        is_write: bool,
        is_async: bool,
    ) -> None:
        """Gives a push of a repeated batch the outcome that it had in the earlier run."""
        if self.ranks_per_session > 1 and not is_write:  # The other ranks may have parts that are not applied.
            run_push(receipt, lambda: self._native.push([], convert_step(step), convert_timeout(timeout), receipt))
        if is_async and admission.is_submitted:
            self._repeated_failure = admission
        else:
            admission.raise_failure()

    def _raise_repeated_failure(self) -> None:
        if (admission := self._repeated_failure) is not None:
            self._repeated_failure = None
            admission.raise_failure()

    def _check_push_after_queue(self, pushes: list["_native.Push"]) -> None:
        if pushes:
            raise UnsupportedOperationError(
                f"all batches of queue {self._unused_queue_name!r} were taken without a pull or push, as by list(), so "
                "they count as trained, and a crash would lose those that remain; refill the queue, and push inside "
                "its loop. If this push belongs to none of them, call client.push({}) first"
            )
        self._unused_queue_name = None

    def _mark_repeating_thread(self) -> None:
        _repeating_thread.get_client, _repeating_thread.pid = weakref.ref(self), os.getpid()

    def _send_write(self, *parts: "_native.Push", has_job_step: bool) -> None:
        """Sends one atomic write to tensors of chainps.torch. Returns when all workers see it."""
        if not has_job_step:
            self._assign_without_step(list(parts))
        elif receipt := self._admit_push(pushes := list(parts), None, None, is_write=True):
            if self.ranks_per_session > 1:  # A step would wait for the other ranks, but rank 0 may write for all.
                self._native.assign_without_step(pushes, convert_timeout(None), receipt)
            else:
                run_push(receipt, lambda: self._native.assign(pushes, None, convert_timeout(None), receipt))
        self._native.flush(convert_timeout(None))

    def _assign_without_step(self, pushes: list["_native.Push"]) -> None:
        """Uses this session, because the successor of a worker fences no other."""
        self._update_count += 1
        self._native.assign_without_step(pushes, convert_timeout(None))


class _SkippedPushFuture(Future[None]):
    """Completes at once, and fails if the push has failed in the earlier run of its batch."""

    def __init__(self, client: Client) -> None:
        super().__init__(client._native.pull_async([]), None, client)
        self._owner, self._failure = client, client._repeated_failure

    def result(self, timeout: float | None = None) -> None:
        super().result(timeout)
        if self._failure is not None:
            if self._owner._repeated_failure is self._failure:
                self._owner._repeated_failure = None
            self._failure.raise_failure()


def _refuse_push_beside_open_batch(window: PushWindow | None) -> None:
    """The `for` loop that took the batch of `window` has ended, but its iterator is open. It may have returned it.

    A loop that has pushed for an earlier batch is the training loop, and has ended with `break`.
    """
    if window is not None and window.offset == 0 and not window.recorder.history.has_pushes():
        raise UnsupportedOperationError(
            f"a for loop has ended with a batch of {window.job_name!r} that has no push yet, so this push may belong "
            "to it; take such batches with next(), or call close() on the iterator after the loop"
        )


def _refuse_push_in_repeated_batch() -> None:
    """Call it for a client that is in no batch. A job can skip only the pushes of its own client."""
    get_client = getattr(_repeating_thread, "get_client", None)
    if get_client is None or (client := get_client()) is None or _repeating_thread.pid != os.getpid():
        return
    if (
        (window := client._get_push_window()) is not None
        and window.applied_offset > 0
        and not window.is_padding
        and window.is_in_loop is not None
    ):
        raise ConflictError(
            f"job {window.job_name!r} of another client is repeating a batch, so this push could be applied twice; "
            "push through the job's client, pass step, or push only if job.is_repeat is False"
        )


def _is_success(exception: BaseException | None) -> bool:
    return exception is None or (isinstance(exception, SystemExit) and exception.code in (None, 0))


def _is_exit_by_signal(exception: BaseException | None) -> bool:
    """Unlike the program's own `sys.exit(0)`, that of a signal handler may interrupt anything."""
    if not isinstance(exception, SystemExit):
        return False
    handlers = (signal.getsignal(number) for number in signal.valid_signals())
    codes = {getattr(getattr(handler, "func", handler), "__code__", None) for handler in handlers}
    return any(frame.f_code in codes for frame, _ in traceback.walk_tb(exception.__traceback__))


def _finalize_client(native: _native.Client) -> None:
    if has_dropped_pushes(native, functools.partial(_close_abandoned_client, native)):
        _native.replace_zero_exit_code()


def _close_abandoned_client(native: _native.Client) -> Error | None:
    """Closes a client without delaying exit for long or masking another exception."""
    try:
        native.close(_FINALIZER_TIMEOUT_S)
    except Error as error:
        logging.getLogger("chainps").warning("closing a chainps client failed: %s", error)
        return error
    return None


def _flush_clients_at_child_exit(has_failed: bool) -> None:
    """Leaves the clients open, because some start methods run the handlers of `atexit` afterwards."""
    for client in list(_live_clients):
        if has_failed:  # The handler of `atexit` cannot tell, because multiprocessing has caught the exception.
            client._end_deferred_writes()
        elif client._deferred_writes:
            client._run_deferred_writes_at_exit()
    natives = [client._native for client in list(_live_clients)]
    losses = [has_dropped_pushes(native, functools.partial(_flush_at_exit, native)) for native in natives]
    if any(losses) and not has_failed:
        exit_failed_child()


def _flush_at_exit(native: _native.Client) -> Error | None:
    try:
        native.flush(_FINALIZER_TIMEOUT_S)
    except ClosedError:
        pass  # It is closed already, or belongs to the parent.
    except Error as error:
        logging.getLogger("chainps").warning("flushing a chainps client at exit failed: %s", error)
        return error
    return None


def _convert_rules(optimizer: Optimizer, initializer: Initializer) -> tuple[_native.Optimizer, _native.Initializer]:
    native_optimizer = convert_optimizer(optimizer)
    check_type("initializer", initializer, Initializer, "an initializer such as chainps.Zeros()")
    return native_optimizer, initializer._to_native()


def _check_table_keys(parameter: str, mapping: Mapping[Table, Value]) -> None:
    for table in check_type(parameter, mapping, Mapping, "a dictionary whose keys are tables"):
        check_type(f"each key of {parameter}", table, Table, "a chainps.Table")


def _make_pulls(ids: Mapping[Table, Ids], out: Outputs = None) -> tuple[list["_native.Pull"], dict[Table, Rows]]:
    _check_table_keys("ids", ids)
    outputs: dict[Table, Output] = {}
    if out is not None:
        _check_table_keys("out", out)
        outputs = {_find_output_key(ids, table): output for table, output in out.items() if output is not None}
    pulls = [table._make_pull(table_ids, outputs.get(table)) for table, table_ids in ids.items()]
    return pulls, {table: outputs.get(table, rows) for table, (_, _, rows) in zip(ids, pulls, strict=True)}


def _find_output_key(ids: Mapping[Table, Ids], table: Table) -> Table:
    """Invariant: an output belongs to one key of `ids`, which may have several handles of a table."""
    keys = [table] if table in ids else [key for key in ids if key.name == table.name]
    if len(keys) != 1:
        raise InvalidArgumentError(f"out has table {table.name!r}, which is not a key of ids")
    return keys[0]


def _make_pushes(updates: Updates, parameter: str, lr: LearningRates) -> list["_native.Push"]:
    _check_table_keys("updates", updates)
    if not isinstance(lr, Mapping):
        return [table._make_push(update, parameter, lr) for table, update in updates.items()]
    _check_table_keys("lr", lr)
    lr_by_name = {table.name: value for table, value in lr.items()}
    return [table._make_push(update, parameter, lr_by_name.get(table.name)) for table, update in updates.items()]

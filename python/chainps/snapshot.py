"""Read-only models that need no cluster."""

import contextlib
import os
import threading
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, NoReturn, cast

from chainps import _native
from chainps._arguments import check_type, convert_string
from chainps._snapshot_session import SnapshotSession, make_write_error
from chainps._version_lock import VersionLock
from chainps.client import Client
from chainps.errors import ArgumentTypeError, InvalidArgumentError, NotFoundError, UnsupportedOperationError

# Starts the name of a job's table, which is also the worker id that writes it. An export omits these without --job.
JOB_PREFIX = "chainps.job/"
# chainps.torch adds the implementation of `Snapshot.load_job_state`.
job_loaders: list[Callable[["Snapshot", str, Mapping[str, Any]], None]] = []
# And a function that tells why a job has no local layers for a snapshot's rows yet, or returns None.
job_checkers: list[Callable[["Snapshot", str, Mapping[str, Any]], str | None]] = []


def open_checkpoint(directory: str | os.PathLike[str], *, tables: Iterable[str] | None = None) -> "Snapshot":
    """Loads the values of a checkpoint into memory, without its optimizer state.

    Args:
        tables: Loads only these tables and those named `NAME.*`, such as the tensors of a `Dense`. None loads all.
    """
    return Snapshot(_native.Snapshot.open_checkpoint(*_convert_source(directory, tables)), directory)


def open_export(directory: str | os.PathLike[str], *, tables: Iterable[str] | None = None) -> "Snapshot":
    """Like `open_checkpoint`, for the output of `chainps export`, or the latest version of `chainps publish`.

    The rows keep their dtype in memory.
    """
    return Snapshot(_native.Snapshot.open_export(*_convert_source(directory, tables)), directory)


class Snapshot(Client):
    """A client that pulls from a checkpoint or an export. An id without a row has its initial values, as in a cluster.

    `create_table` and the PyTorch modules open the existing tables. The writes of a module's setup are skipped, and any
    other write raises UnsupportedOperationError.
    """

    def __init__(self, native: _native.Snapshot, location: str | os.PathLike[str]) -> None:
        self._session = SnapshotSession(native)
        super().__init__(lambda _: cast(_native.Client, self._session), location, None, None)
        self.location = os.fsdecode(location)
        self._version_lock = VersionLock()
        self._update_lock = threading.Lock()
        # By job name, the arguments of `load_job_state`. Replicas of a model share a key, so each call has its entry.
        self._job_objects: dict[str, dict[frozenset[tuple[str, int]], dict[str, Any]]] = {}
        self._are_modules_outdated = False

    def __reduce__(self) -> NoReturn:
        raise ArgumentTypeError("a Snapshot cannot be pickled or copied: open it in each process, or before a fork")

    @property
    def unix_time_s(self) -> int | None:
        """The model has every push that was acknowledged before this time. None for an export of 0.3.0 or earlier."""
        return self._session.get_snapshot().get_unix_time_s() or None

    @property
    def version(self) -> int:
        """The number that `chainps publish` has given the current version, and otherwise 0."""
        return self._session.get_snapshot().get_version()

    def apply_deltas(self) -> int:
        """Advances to the publisher's latest version, and returns `version`. It does not wait for a new one.

        Other threads may keep pulling. Each pull, and each block of `hold_version`, sees one version, which has only
        whole pushes. If the files cannot be read, or lack a job of `load_job_state`, it raises and the version remains.
        It also remains, with a warning, while the latest is from within such a job's final load or `run_once`.
        If a job's objects refuse their state, it raises, and pulls raise ConflictError until a later call succeeds.
        """
        snapshot = self._session.get_snapshot()  # Precedes the locks, which a fork may have left locked.
        self._version_lock.check_unheld()
        with self._update_lock:
            update = snapshot.load_update()
            if update is not None or self._are_modules_outdated:
                with self._version_lock.exclude_readers():
                    if update is not None and self._has_job_layers(update):
                        self._are_modules_outdated = True
                        snapshot.apply_update(update)
                    if self._are_modules_outdated:
                        self._update_modules()
            if update is not None:
                update.free_rows()  # Unlike its destructor, this releases the GIL.
            return self.version

    @contextlib.contextmanager
    def hold_version(self) -> Iterator[int]:
        """Yields `version`, and makes `apply_deltas` in another thread wait, as a pass with several pulls needs."""
        snapshot = self._session.get_snapshot()
        with self._version_lock.hold_as_reader():
            self._session.check_refusal()
            yield snapshot.get_version()

    def load_job_state(self, name: str, objects: Mapping[str, Any]) -> None:
        """Loads the local layers that the job `name` has last saved, which may lack its last `save_interval` batches.

        Args:
            name: The `name` of `chainps.torch.resume`, which by default is the `worker_id` of rank 0.
            objects: Any of the job's `objects`, by their keys. They receive the state of rank 0, now and with each
                later version.
        """
        if not job_loaders:
            raise UnsupportedOperationError("load_job_state() requires `import chainps.torch`")
        with self.hold_version():
            job_loaders[0](self, name := convert_string("name", name), objects)
            identities = frozenset((key, id(value)) for key, value in objects.items())
            self._job_objects.setdefault(name, {})[identities] = dict(objects)

    def _has_job_layers(self, update: _native.SnapshotUpdate) -> bool:
        """Invariant: the rows do not advance without the local layers that were trained with them."""
        table_names = update.list_table_names()
        if names := [name for name in self._job_objects if JOB_PREFIX + name not in table_names]:
            raise NotFoundError(
                f"the latest version of {self.location} lacks the jobs {names} of load_job_state(), so version "
                f"{self.version} remains; pass --job to `chainps publish`"
            )
        for name, calls in self._job_objects.items():
            with Snapshot(
                self._session.get_snapshot().preview_tables(update, [JOB_PREFIX + name]), self.location
            ) as preview:
                reasons = [job_checkers[0](preview, name, objects) for objects in calls.values()]
            if reason := next(filter(None, reasons), None):
                warnings.warn(
                    f"{self.location} remains at version {self.version}, because in the latest {reason}", stacklevel=3
                )
                return False
        return True

    def _update_modules(self) -> None:
        """Invariant: no pull pairs the rows with the layers of another version."""
        self._session.refusal = None  # The loaders pull.
        try:
            for handler in self._rollback_handlers:  # As after a rollback, what was derived from the rows is outdated.
                handler()
            self.sync()
            for name, calls in self._job_objects.items():
                for objects in calls.values():
                    job_loaders[0](self, name, objects)
        except BaseException as error:
            self._session.refusal = (
                f"version {self.version} of {self.location} lacks its local layers, whose load raised {error!r}; "
                "call apply_deltas() again, or open it with other objects"
            )
            raise
        self._are_modules_outdated = False

    def _refuse_call(self, *_: object, **_options: object) -> NoReturn:
        raise make_write_error()

    create_queue = get_queue = drop_queue = save_checkpoint = _refuse_call

    def _open_session(self, worker_id: str | None, timeout: float | None = None) -> Client:
        if worker_id is not None:
            raise make_write_error()
        session = Snapshot(self._session.get_snapshot(), self.location)
        session._is_auxiliary = True
        return session


def _convert_source(directory: str | os.PathLike[str], tables: Iterable[str] | None) -> tuple[bytes, list[str]]:
    if not (location := os.fsencode(check_type("directory", directory, str | os.PathLike, "a path"))):
        raise InvalidArgumentError("directory must not be empty")
    if tables is None:
        return location, []
    if isinstance(tables, str) or not isinstance(tables, Iterable):
        raise ArgumentTypeError(f"tables must be a list of names, got {tables!r:.80}")
    if not (names := [convert_string("each of tables", name) for name in tables]):
        raise InvalidArgumentError("tables must not be empty; None selects all")
    return location, names

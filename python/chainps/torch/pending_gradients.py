"""Tells the other ranks which gradients of their common backward pass this rank has not pushed yet."""

import contextlib
import json
import threading
import weakref
from collections.abc import Iterator, Mapping

import torch
from torch import distributed


class PendingGradients:
    """A worker's `last_step` counts all its pushes, so it suffices only if the first one has all its gradients.

    Invariant: before any other push, the worker reports its pending tables in the group's key-value store. Readers
    consult that after `last_step`. A store fails only if its host has exited, and then `last_step` decides.
    """

    def __init__(
        self,
        group: "distributed.ProcessGroup",
        worker: int,
        pass_ids: Mapping[int, str],
        table_ids: set[int],
        gradient_ids: set[int],
    ) -> None:
        """Call it at the end of each common backward pass.

        Args:
            pass_ids: By worker hash, what identifies this pass in that worker's report.
            table_ids: The tables that `worker` may step.
            gradient_ids: Those of them for which it has a gradient.
        """
        self._group = weakref.ref(group)  # A destroyed group must release its store's port or file.
        self._lock = threading.RLock()  # Another thread's push must not replace a report with an older one.
        self._worker, self._pass_ids = worker, pass_ids
        self._pending_ids, self._gradient_ids = table_ids, gradient_ids
        self._stepping_ids: dict[int, set[int]] = {}  # By thread, of the tables of the optimizer step in progress.
        self._stepped_ids: set[int] = set()
        self._has_report = False

    def prepare_push(self) -> None:
        with self._lock:
            if not self._has_report and self._pending_ids - self._stepping_ids.get(threading.get_ident(), set()):
                self._write_report()

    @contextlib.contextmanager
    def track_step(self, table_ids: set[int]) -> Iterator[None]:
        self._stepping_ids[threading.get_ident()] = table_ids
        try:
            yield
        except BaseException:  # The push may still be applied, which only `last_step` shows.
            with self._lock:
                self._pending_ids = set()
                if self._has_report:
                    self._write_report(is_valid=False)
            raise
        finally:
            self._stepping_ids.pop(threading.get_ident(), None)
        with self._lock:
            self._stepped_ids |= table_ids
            if self._pending_ids & table_ids:
                self._pending_ids -= table_ids
                if self._has_report:
                    self._write_report()

    def has_pushed(self, worker: int) -> bool | None:
        """Returns whether `worker` has pushed the tables of this rank's steps, or None if it has not reported."""
        with contextlib.suppress(RuntimeError):
            if (store := self._find_store()) is not None and store.check([str(worker)]):
                pass_id, pending_ids = json.loads(store.get(str(worker)))
                if pass_id == self._pass_ids.get(worker):
                    return self._stepped_ids.isdisjoint(pending_ids)
        return None

    def _find_store(self) -> "torch._C._distributed_c10d.Store | None":
        """Returns None if the group is destroyed, or was constructed without torch.distributed's functions."""
        if (group := self._group()) is None or group not in distributed.distributed_c10d._world.pg_map:
            return None
        store = distributed.distributed_c10d._get_process_group_store(group)
        return torch._C._distributed_c10d.PrefixStore("chainps.pending", store)

    def _write_report(self, *, is_valid: bool = True) -> None:
        pass_id = self._pass_ids[self._worker] if is_valid else ""
        report = json.dumps([pass_id, sorted(self._pending_ids & self._gradient_ids)])
        with contextlib.suppress(RuntimeError):
            if (store := self._find_store()) is not None:
                store.set(str(self._worker), report)
                store.get(str(self._worker))  # Unlike set(), it waits for the reply.
        self._has_report = True

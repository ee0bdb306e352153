"""Saves and loads the optimizer state that the servers keep for each row."""

import collections
import functools
import weakref
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from chainps.errors import ConflictError
from chainps.table import Rows, Table
from chainps.torch.load_policy import WorkerSteps, authorize_overwrite
from chainps.torch.sessions import get_auxiliary_client, rebind_table, split_requests
from chainps.torch.stored_rows import StoredRows, convert_to_rows
from chainps.torch.writes import assign_states, keep_state_after_overwrite


class OptimizerStateWatcher:
    """Loads one parameter's entry of a saved state if `torch.distributed.checkpoint.load` overwrites it in place.

    With `torch.optim`, the entry shares memory with the optimizer, so that load needs no `load_state_dict`.
    """

    def __init__(self, table: Table, states: dict[int | str, Any], index: int) -> None:
        self._table, self._index = table, index
        self._last_step = table.client._native.get_last_step()
        self._rows = states[index].get("rows")
        # The program may write to these and drop them before the next check. get_state_dict() keeps only the second.
        self._retained_targets: list[Any] = [states, states[index]]
        self._references = list(map(weakref.ref, self._retained_targets))
        if self._rows is not None:
            table.client._defer_write(table.name, self._publish_write, self)

    def take_written_state(self) -> Mapping[str, Any] | None:
        states, state = self._retained_targets
        state = (states or {}).get(str(self._index), state)  # A load adds its entry beside that with the integer key.
        rows = self._rows if state is None else state.get("rows")
        written_state, self._rows = None if rows is self._rows else dict(state), rows
        del states, state
        self._retained_targets = []
        self._retained_targets = [get_target() for get_target in self._references]
        if self._retained_targets[1] is None:
            self._table.client._remove_deferred_write(self._table.name, self)
        return written_state

    def _publish_write(self) -> None:
        if (state := self.take_written_state()) is None:
            return
        if self._last_step != self._table.client._native.get_last_step():
            raise ConflictError(
                f"the optimizer state of {self._table.name!r} was modified in a state_dict() that predates the last "
                "push; pass the state to load_state_dict() to apply it, or modify a copy"
            )
        load_optimizer_state(self._table, state)


def save_optimizer_state(table: Table, worker_steps: WorkerSteps) -> dict[str, Any]:
    """Returns the entry of `Optimizer.state_dict()["state"]` for the parameter in `table`."""
    spec = table._native.get_spec()
    # torch.distributed.checkpoint would require a nested dictionary to have the same keys when it is loaded.
    state: dict[str, Any] = collections.OrderedDict(rule=spec.optimizer.get_name())  # It must have weak references.
    state["worker_steps"] = tuple(worker_steps.items())
    if spec.get_state_dim() > 0:
        state["rows"] = StoredRows.read_table(table, table.pull_optimizer_state, spec.compute_initial_state())
    return state


def load_optimizer_state(table: Table, state: Mapping[str, Any]) -> None:
    spec, key = table._native.get_spec(), f"the optimizer state of {table.name!r}"
    if state.get("rule") != spec.optimizer.get_name():
        raise ConflictError(
            f"{key} must come from a chainps.torch.Optimizer and a table with the rule {spec.optimizer.get_name()}, "
            f"got {state.get('rule', sorted(state))}"
        )
    if (state_dim := spec.get_state_dim()) == 0:
        return
    saved = StoredRows.convert_entry(key, state.get("rows"), state_dim)
    saved_ids, saved_rows = saved.ids.numpy(force=True), convert_to_rows(key, saved.values)
    _assign_saved_states(saved_ids, saved_rows, table, dict(state["worker_steps"]))
    if spec.optimizer.get_name() == "ftrl":
        keep_state_after_overwrite(table, functools.partial(_assign_saved_states, saved_ids, saved_rows))


def _assign_saved_states(
    saved_ids: NDArray[np.int64], saved_rows: Rows, table: Table, saved_steps: WorkerSteps | None = None
) -> None:
    """Resets the state of the other stored rows. Without `saved_steps`, the load is already authorized."""
    auxiliary_table = rebind_table(table, get_auxiliary_client(table.client))
    initial_state = table._native.get_spec().compute_initial_state()
    new_ids, state_dim = np.setdiff1d(table.list_ids().view(np.int64), saved_ids), len(initial_state)
    assignments = []
    for ids, rows in (saved_ids, saved_rows), (new_ids, np.broadcast_to(initial_state, (len(new_ids), state_dim))):
        for part in split_requests(len(ids), state_dim):
            current_rows = auxiliary_table.pull_optimizer_state(ids[part])
            if current_rows.tobytes() != rows[part].tobytes():  # FTRL distinguishes -0.0 from 0.0.
                assignments.append((ids[part], rows[part], (current_rows != initial_state).any()))
    if saved_steps is not None and any(is_trained for _, _, is_trained in assignments):
        authorize_overwrite(table, saved_steps)
    for ids, rows, _ in assignments:
        assign_states(table, ids, rows)

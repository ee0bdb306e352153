"""Saves and loads the optimizer state that the servers keep for each row."""

import collections
import functools
import weakref
import zlib
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from chainps.errors import ConflictError
from chainps.table import Rows, Table
from chainps.torch.load_policy import WorkerSteps, authorize_overwrite, check_load_ahead
from chainps.torch.sessions import get_auxiliary_client, rebind_table, split_requests
from chainps.torch.stored_rows import StoredRows, convert_to_rows
from chainps.torch.writes import assign_states, is_interruption, keep_state_after_overwrite, load_once

# In `worker_steps`, because torch.distributed.checkpoint could not load an earlier state that lacks a new key.
_VALUES_CHECKSUM_KEY = -(1 << 62)


class OptimizerStateWatcher:
    """Loads one parameter's entry of a saved state if `torch.distributed.checkpoint.load` overwrites it in place.

    With `torch.optim`, the entry shares memory with the optimizer, so that load needs no `load_state_dict`.
    """

    def __init__(self, table: Table, states: dict[int | str, Any], index: int) -> None:
        self._table, self._index = table, index
        self._push_position = table.client._get_push_position()
        self._rows = states[index].get("rows")
        self._interrupted_state: Mapping[str, Any] | None = None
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
        interrupted_state, self._interrupted_state = self._interrupted_state, None
        return interrupted_state if written_state is None else written_state

    def _publish_write(self) -> None:
        if (state := self.take_written_state()) is None:
            return
        if self._push_position != self._table.client._get_push_position():
            raise ConflictError(
                f"the optimizer state of {self._table.name!r} was modified in a state_dict() that predates the last "
                "push; pass the state to load_state_dict() to apply it, or modify a copy"
            )
        try:
            load_optimizer_state(self._table, state)
        except BaseException as error:
            if is_interruption(error):
                self._interrupted_state = state
                self._table.client._defer_write(self._table.name, self._publish_write, self)
            raise


def save_optimizer_state(table: Table, worker_steps: WorkerSteps) -> dict[str, Any]:
    """Returns the entry of `Optimizer.state_dict()["state"]` for the parameter in `table`."""
    spec = table._native.get_spec()
    # torch.distributed.checkpoint would require a nested dictionary to have the same keys when it is loaded.
    state: dict[str, Any] = collections.OrderedDict(rule=spec.optimizer.get_name())  # It must have weak references.
    state["worker_steps"] = tuple(worker_steps.items())
    if spec.get_state_dim() > 0:
        state["rows"] = StoredRows.read_table(table, table.pull_optimizer_state, spec.compute_initial_state())
    if state["rule"] == "ftrl":
        state["worker_steps"] += ((_VALUES_CHECKSUM_KEY, _compute_values_checksum(table, state["rows"].ids.numpy())),)
    return state


def _convert_state(table: Table, state: Mapping[str, Any]) -> tuple[NDArray[np.int64], Rows] | None:
    """Returns the saved ids and rows, or None if the update rule has no state."""
    spec, key = table._native.get_spec(), f"the optimizer state of {table.name!r}"
    if state.get("rule") != spec.optimizer.get_name():
        raise ConflictError(
            f"{key} must come from a chainps.torch.Optimizer and a table with the rule {spec.optimizer.get_name()}, "
            f"got {state.get('rule', sorted(state))}"
        )
    if (state_dim := spec.get_state_dim()) == 0:
        return None
    saved = StoredRows.convert_entry(key, state.get("rows"), state_dim)
    return saved.ids.numpy(force=True), convert_to_rows(key, saved.values)


def check_optimizer_load(table: Table, state: Mapping[str, Any]) -> None:
    """Raises what `load_optimizer_state` would, and changes nothing."""
    if (saved := _convert_state(table, state)) is not None:
        check_load_ahead(table, dict(state["worker_steps"]), lambda: _plan_assignments(*saved, table)[1])


def load_optimizer_state(table: Table, state: Mapping[str, Any]) -> None:
    if (saved := _convert_state(table, state)) is None:
        return
    saved_ids, saved_rows = saved
    load_once(table, lambda: _assign_saved_states(saved_ids, saved_rows, table, dict(state["worker_steps"])))
    if (checksum := dict(state["worker_steps"]).get(_VALUES_CHECKSUM_KEY)) is not None:
        keep_state_after_overwrite(table, functools.partial(_restore_linear_terms, saved_ids, saved_rows, checksum))


def _restore_linear_terms(saved_ids: NDArray[np.int64], saved_rows: Rows, checksum: int, table: Table) -> None:
    """FTRL computes the values from these terms, so with other values than the saved ones they would undo the load."""
    if _compute_values_checksum(table, saved_ids) == checksum:
        _assign_saved_states(saved_ids, saved_rows, table)


def _compute_values_checksum(table: Table, ids: NDArray[np.int64]) -> int:
    exact_table, checksum = rebind_table(table, get_auxiliary_client(table.client)), 0
    for part in split_requests(len(ids), table.dim):
        checksum = zlib.crc32((exact_table.pull(ids[part]) + 0).data, checksum)  # The sum turns -0.0 into 0.0.
    return checksum


def _assign_saved_states(
    saved_ids: NDArray[np.int64], saved_rows: Rows, table: Table, saved_steps: WorkerSteps | None = None
) -> None:
    """Resets the state of the other stored rows. Without `saved_steps`, the load is already authorized."""
    assignments, has_trained_rows = _plan_assignments(saved_ids, saved_rows, table)
    if saved_steps is not None and has_trained_rows:
        authorize_overwrite(table, saved_steps)
    for ids, rows in assignments:
        assign_states(table, ids, rows)


def _plan_assignments(
    saved_ids: NDArray[np.int64], saved_rows: Rows, table: Table
) -> tuple[list[tuple[NDArray[np.int64], Rows]], bool]:
    """Returns the ids and states of each request, and whether any of them replaces a trained state."""
    auxiliary_table = rebind_table(table, get_auxiliary_client(table.client))
    initial_state = table._native.get_spec().compute_initial_state()
    new_ids, state_dim = np.setdiff1d(table.list_ids().view(np.int64), saved_ids), len(initial_state)
    assignments, has_trained_rows = [], False
    for ids, rows in (saved_ids, saved_rows), (new_ids, np.broadcast_to(initial_state, (len(new_ids), state_dim))):
        for part in split_requests(len(ids), state_dim):
            current_rows = auxiliary_table.pull_optimizer_state(ids[part])
            if current_rows.tobytes() != rows[part].tobytes():  # FTRL distinguishes -0.0 from 0.0.
                assignments.append((ids[part], rows[part]))
                has_trained_rows |= bool((current_rows != initial_state).any())
    return assignments, has_trained_rows

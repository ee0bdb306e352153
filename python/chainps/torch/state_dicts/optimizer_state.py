"""Saves and loads the optimizer state that the servers keep for each row."""

import collections
import functools
from collections.abc import Mapping
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from chainps.errors import ConflictError
from chainps.table import Table
from chainps.torch.parameter import ServerParameter
from chainps.torch.server_tables.reads import compute_checksum, get_exact_table, split_requests
from chainps.torch.server_tables.writes import keep_state_after_overwrite, overwrite_rows
from chainps.torch.state_dicts.copies import StateCopies
from chainps.torch.state_dicts.loads import Load, apply_loads, check_load
from chainps.torch.state_dicts.stored_rows import StoredRows, convert_to_rows

# In the entry "worker_steps", which remains because torch.distributed.checkpoint loads only a state with equal keys.
_VALUES_CHECKSUM_KEY = -(1 << 62)


def save_optimizer_state(table: Table, states: dict[Any, Any], index: int, copies: StateCopies) -> None:
    """Adds the entry `index` to `Optimizer.state_dict()["state"]`."""
    spec, table = table._native.get_spec(), get_exact_table(table)
    state: dict[str, Any] = collections.OrderedDict(rule=spec.optimizer.get_name(), worker_steps=())
    states[index] = state
    if spec.get_state_dim() > 0:
        state["rows"] = StoredRows.read_table(table, table.pull_optimizer_state, spec.compute_initial_state())
        # torch.distributed.checkpoint.load replaces the rows, or adds its entry beside that with the integer key.
        copies.watch_entry(table.name, f"state.{index}", state, lambda state: id(state.get("rows")))
        copies.watch_entry(table.name, f"state.{index}", states, lambda states: id(states.get(str(index))))
    if state["rule"] == "ftrl":
        state["worker_steps"] = ((_VALUES_CHECKSUM_KEY, _compute_values_checksum(table, state["rows"].ids.numpy())),)


def load_optimizer_states(states: list[tuple[ServerParameter, Mapping[str, Any]]]) -> None:
    """Checks all tables first, so that a refused load changes none."""
    loads = [
        (parameter, state, rows) for parameter, state in states if (rows := _convert_state(parameter.table, state))
    ]
    for parameter, _, saved in loads:
        check_load(_make_load(parameter.table, saved))
    for parameter, state, saved in loads:
        apply_loads(parameter.setup, [_make_load(parameter.table, saved)])
        if (checksum := dict(state["worker_steps"]).get(_VALUES_CHECKSUM_KEY)) is not None:
            keep_state_after_overwrite(parameter.table, functools.partial(_restore_linear_terms, saved, checksum))


def _convert_state(table: Table, state: Mapping[str, Any]) -> StoredRows | None:
    """Returns None if the update rule has no state."""
    spec, key = table._native.get_spec(), f"the optimizer state of {table.name!r}"
    if state.get("rule") != spec.optimizer.get_name():
        raise ConflictError(
            f"{key} must come from a chainps.torch.Optimizer and a table with the rule {spec.optimizer.get_name()}, "
            f"got {state.get('rule', sorted(state))}"
        )
    if (state_dim := spec.get_state_dim()) == 0:
        return None
    saved = StoredRows.convert_entry(key, state.get("rows"), state_dim)
    return saved._replace(values=torch.from_numpy(convert_to_rows(key, saved.values)))


def _make_load(table: Table, saved: StoredRows) -> Load:
    """The stored rows that `saved` lacks return to the initial state."""
    ids, stored_ids = saved.ids.numpy(force=True), table.client._native.list_ids(table._native, None).view(np.int64)
    new_ids, initial_state = np.setdiff1d(stored_ids, ids), table._native.get_spec().compute_initial_state()
    rows = np.concatenate([saved.values.numpy(), np.tile(initial_state, (len(new_ids), 1))])
    return Load(table, np.concatenate([ids, new_ids]), rows, is_state=True)


def _restore_linear_terms(saved: StoredRows, checksum: int, table: Table) -> None:
    """FTRL computes the values from these terms, so with other values than the saved ones they would undo the load."""
    if _compute_values_checksum(table, saved.ids.numpy(force=True)) == checksum:
        changes = _make_load(table, saved).select_changes()
        overwrite_rows(table, changes.ids, changes.rows, is_state=True)


def _compute_values_checksum(table: Table, ids: NDArray[np.int64]) -> int:
    exact_table, checksum = get_exact_table(table), 0
    for part in split_requests(len(ids), table.dim):
        checksum = compute_checksum(exact_table.pull(ids[part]), checksum)
    return checksum

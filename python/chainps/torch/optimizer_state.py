"""Saves and loads the optimizer state that the servers keep for each row."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from chainps.errors import ConflictError
from chainps.table import Table
from chainps.torch.load_policy import WorkerSteps, authorize_overwrite
from chainps.torch.sessions import get_auxiliary_client, split_requests
from chainps.torch.stored_rows import StoredRows, convert_to_rows


def save_optimizer_state(table: Table, worker_steps: WorkerSteps) -> dict[str, Any]:
    """Returns the entry of `Optimizer.state_dict()["state"]` for the parameter in `table`."""
    spec = table._native.get_spec()
    # torch.distributed.checkpoint would require a nested dictionary to have the same keys when it is loaded.
    state: dict[str, Any] = {"rule": spec.optimizer.get_name(), "worker_steps": tuple(worker_steps.items())}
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
    auxiliary_table = get_auxiliary_client(table.client).get_table(table.name)
    new_ids, initial_state = np.setdiff1d(table.list_ids().view(np.int64), saved_ids), spec.compute_initial_state()
    assignments = []
    for ids, rows in (saved_ids, saved_rows), (new_ids, np.broadcast_to(initial_state, (len(new_ids), state_dim))):
        for part in split_requests(len(ids), state_dim):
            current_rows = auxiliary_table.pull_optimizer_state(ids[part])
            if current_rows.tobytes() != rows[part].tobytes():  # FTRL distinguishes -0.0 from 0.0.
                assignments.append((ids[part], rows[part], (current_rows != initial_state).any()))
    if any(is_trained for _, _, is_trained in assignments):
        authorize_overwrite(table, dict(state["worker_steps"]))
    for ids, rows, _ in assignments:
        auxiliary_table.assign_optimizer_state(ids, rows)
    auxiliary_table.client.flush()

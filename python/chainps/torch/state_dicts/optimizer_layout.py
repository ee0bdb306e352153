"""Matches a saved optimizer state to the tables of a model that has gained, lost or reordered some."""

import collections
from typing import Any

from chainps.errors import ConflictError


def record_table_names(states: dict[Any, Any], table_names: list[str]) -> dict[Any, Any]:
    """The names are an attribute, like a module's `_metadata`, since torch.distributed.checkpoint requires each key."""
    named_states = collections.OrderedDict(states)
    vars(named_states)["table_names"] = table_names
    return named_states


def match_table_names(state_dict: dict[str, Any], groups: list[dict[str, Any]], names: list[str]) -> dict[str, Any]:
    """Returns `state_dict` in the layout of `groups`, whose tables are `names`. A new table keeps its current state.

    If no table has moved or the state has no names, tables are matched by position as in `torch.optim`, renamed or not.
    """
    saved_entries = [(key, group) for group in state_dict["param_groups"] for key in group["params"]]
    saved_names = getattr(state_dict["state"], "table_names", [])
    has_moved_table = any(new != old and new in saved_names for new, old in zip(names, saved_names, strict=False))
    if len(saved_names) != len(saved_entries) or (len(saved_names) == len(names) and not has_moved_table):
        if len(saved_entries) != len(names):
            raise ConflictError(
                f"the optimizer state has {len(saved_entries)} parameters and no table names, but this optimizer has "
                f"{names}; load and save it once with the earlier tables, or give new tables their own Optimizer"
            )
        return state_dict
    entries_by_name = dict(zip(saved_names, saved_entries, strict=True))
    states: dict[int, Any] = {}
    matched_groups, start = [], 0
    for group in groups:
        indices = list(range(start, start := start + len(group["params"])))
        entries = {index: entries_by_name[names[index]] for index in indices if names[index] in entries_by_name}
        states |= {index: state_dict["state"].get(key) for index, (key, _) in entries.items()}
        if len(rates := {float(saved_group["lr"]) for _, saved_group in entries.values()}) > 1:
            raise ConflictError(
                f"the tables {[names[index] for index in entries]} were saved with the learning rates {sorted(rates)}, "
                "but now share a parameter group; keep their groups separate"
            )
        options = next((saved_group for _, saved_group in entries.values()), group)
        matched_groups.append({key: value for key, value in options.items() if key != "param_names"})
        matched_groups[-1]["params"] = indices
    return {"state": states, "param_groups": matched_groups}

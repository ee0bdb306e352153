"""Selects what a job undoes of the code between `resume` and the first batch, if that belongs to the saved epoch.

The saved state already has the effects of that code. A changed program may also set new hyperparameters there.
"""

import copy
import math
from collections.abc import Mapping
from typing import Any

import torch
from torch.nn.parameter import is_lazy
from torch.optim.lr_scheduler import ChainedScheduler, LRScheduler

from chainps.torch.job_record import JobRecord
from chainps.torch.job_state import replace_lazy_entries
from chainps.torch.load_policy import keep_server_rows


def list_learning_rates(objects: Mapping[str, Any]) -> list[float]:
    return [float(group.get("lr") or 0) for group in _list_groups(objects)]


def _list_groups(objects: Mapping[str, Any]) -> list[dict[str, Any]]:
    optimizers = [objects[key] for key in sorted(objects, key=str) if isinstance(objects[key], torch.optim.Optimizer)]
    return [group for optimizer in optimizers for group in optimizer.param_groups]


def compute_rate_factors(objects: Mapping[str, Any], old_rates: list[float]) -> list[float]:
    """Returns the ratio of each learning rate to its old value, or no ratios if all are unchanged."""
    if (rates := list_learning_rates(objects)) == old_rates or len(rates) != len(old_rates):
        return []
    return [rate / old_rate if old_rate else 1 for rate, old_rate in zip(rates, old_rates, strict=True)]


def compute_unscheduled_factors(objects: Mapping[str, Any]) -> list[float]:
    """Returns the ratio of each learning rate to the one that a scheduler has last set."""
    scheduled_rates: dict[int, Any] = {}
    for value in objects.values():
        if isinstance(value, LRScheduler) and isinstance(rates := getattr(value, "_last_lr", None), list):
            groups = getattr(getattr(value, "optimizer", None), "param_groups", [])
            scheduled_rates.update(zip(map(id, groups), rates, strict=False))
    old_rates = [float(scheduled_rates.get(id(group), group.get("lr")) or 0) for group in _list_groups(objects)]
    return compute_rate_factors(objects, old_rates)


def are_factors_repeated(factors: list[float], record: JobRecord) -> bool:
    """`record.rate_factors` include the code after the previous epoch, which a restart does not repeat."""
    return 0 < len(factors) == len(record.rate_factors) and any(
        len(factors) == len(saved_factors) and all(map(math.isclose, factors, saved_factors))
        for saved_factors in (record.rate_factors, record.first_rate_factors, record.unscheduled_rate_factors)
    )


def list_reset_optimizers(objects: Mapping[str, Any]) -> list[str]:
    """Returns the keys of the local optimizers that have PyTorch's state format and an empty state."""
    return [
        str(key)
        for key, value in objects.items()
        if getattr(type(value), "state_dict", None) is torch.optim.Optimizer.state_dict
        and not any(not isinstance(state, dict) or state for state in value.state.values())
    ]


def undo_optimizer_resets(objects: Mapping[str, Any], states: Mapping[str, Any], record: JobRecord) -> None:
    """Restores each cleared state that was also empty at the start of the saved epoch. Keeps the learning rates."""
    reset_keys = set(list_reset_optimizers(objects)).intersection(record.reset_optimizers)
    for key, value in objects.items():
        if str(key) in reset_keys and states[key].get("state"):
            current_state = value.state_dict()
            if _describe_groups(current_state) == _describe_groups(states[key]):
                groups = value.param_groups  # The program may hold references to them.
                value.load_state_dict(current_state | {"state": states[key]["state"]})
                value.param_groups = groups


def _describe_groups(state: Mapping[str, Any]) -> list[dict[str, str]]:
    return [{key: repr(value) for key, value in group.items() if key != "lr"} for group in state["param_groups"]]


def undo_prologue(
    objects: Mapping[str, Any], states: Mapping[str, Any], has_repeated_factors: bool, rank_count: int
) -> None:
    """Loads `states`, but those of optimizers and schedulers only if the program has advanced its schedule again.

    Objects of other types keep their state, which may hold a new learning rate, a rank's seed or a referenced list.
    """
    scheduler_keys = [key for key, value in objects.items() if _is_scheduler(value, states[key])]
    is_schedule_repeated = has_repeated_factors or any(
        _get_last_epoch(objects[key].state_dict()) != _get_last_epoch(states[key]) for key in scheduler_keys
    )
    with keep_server_rows():
        for key, value in objects.items():
            if key in scheduler_keys or hasattr(value, "param_groups"):
                if is_schedule_repeated:
                    value.load_state_dict(states[key])
            elif isinstance(value, torch.nn.Module):
                _restore_module(value, states[key], rank_count)


def _restore_module(module: torch.nn.Module, state: dict[str, Any], rank_count: int) -> None:
    replace_lazy_entries(module, state)
    current_state = module.state_dict()
    if _get_shapes(current_state) != _get_shapes(state):  # Other layers are those of a changed program.
        return
    if rank_count > 1:  # `state` is that of rank 0, and buffers and extra state may be specific to a rank.
        buffer_keys = {key for key, buffer in module.named_buffers(remove_duplicate=False) if not is_lazy(buffer)}
        for key in current_state:
            if key in buffer_keys or key.endswith("_extra_state"):
                entry = current_state[key]
                state[key] = entry.clone() if isinstance(entry, torch.Tensor) else copy.copy(entry)
    for layer in module.modules():
        for key, buffer in list(layer.named_buffers(recurse=False, remove_duplicate=False)):
            if not is_lazy(buffer) and buffer.is_inference():  # It cannot be written in place.
                setattr(layer, key, buffer.clone())
    module.load_state_dict(state)


def _is_scheduler(value: object, state: object) -> bool:
    return isinstance(value, ChainedScheduler) or (
        hasattr(value, "optimizer")
        and hasattr(value, "last_epoch")
        and isinstance(state, dict)
        and "last_epoch" in state
    )


def _get_shapes(state: Mapping[str, Any]) -> dict[str, object]:
    return {key: None if is_lazy(entry) else getattr(entry, "shape", None) for key, entry in state.items()}


def _get_last_epoch(state: Mapping[str, Any]) -> object:
    is_chained = "last_epoch" not in state and state.get("_schedulers")
    return _get_last_epoch(state["_schedulers"][0]) if is_chained else state.get("last_epoch")

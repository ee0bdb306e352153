"""Selects what a job undoes of the code between `resume` and the first batch, if that belongs to the saved epoch.

The saved state already has the effects of that code. A changed program may also set new hyperparameters there.
"""

import copy
import math
from collections.abc import Mapping
from typing import Any

import torch
from torch.optim.lr_scheduler import ChainedScheduler

from chainps.torch.load_policy import keep_server_rows


def list_learning_rates(objects: Mapping[str, Any]) -> list[float]:
    optimizers = [objects[key] for key in sorted(objects, key=str) if isinstance(objects[key], torch.optim.Optimizer)]
    return [float(group.get("lr") or 0) for optimizer in optimizers for group in optimizer.param_groups]


def compute_rate_factors(objects: Mapping[str, Any], old_rates: list[float]) -> list[float]:
    """Returns the ratio of each learning rate to its old value, or no ratios if all are unchanged."""
    if (rates := list_learning_rates(objects)) == old_rates or len(rates) != len(old_rates):
        return []
    return [rate / old_rate if old_rate else 1 for rate, old_rate in zip(rates, old_rates, strict=True)]


def are_factors_repeated(factors: list[float], saved_factors: list[float]) -> bool:
    return 0 < len(factors) == len(saved_factors) and all(map(math.isclose, factors, saved_factors))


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
    current_state = module.state_dict()
    if _get_shapes(current_state) != _get_shapes(state):  # Other layers are those of a changed program.
        return
    if rank_count > 1:  # `state` is that of rank 0, and buffers and extra state may be specific to a rank.
        buffer_keys = {key for key, _ in module.named_buffers(remove_duplicate=False)}
        for key in current_state:
            if key in buffer_keys or key.endswith("_extra_state"):
                entry = current_state[key]
                state[key] = entry.clone() if isinstance(entry, torch.Tensor) else copy.copy(entry)
    for layer in module.modules():
        for key, buffer in list(layer.named_buffers(recurse=False, remove_duplicate=False)):
            if buffer.is_inference():  # It cannot be written in place.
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
    return {key: getattr(entry, "shape", None) for key, entry in state.items()}


def _get_last_epoch(state: Mapping[str, Any]) -> object:
    is_chained = "last_epoch" not in state and state.get("_schedulers")
    return _get_last_epoch(state["_schedulers"][0]) if is_chained else state.get("last_epoch")

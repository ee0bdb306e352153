"""Selects what a job undoes of the code between `resume` and the first batch, if that belongs to the saved epoch.

The saved state already has the effects of that code. A changed program may also set new hyperparameters there.
"""

import contextlib
import math
from collections.abc import Mapping
from typing import Any

import torch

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


def undo_prologue(objects: Mapping[str, Any], states: Mapping[str, Any], has_repeated_factors: bool) -> None:
    """Loads `states`, but those of optimizers and schedulers only if the program has advanced its schedule again.

    Objects of other types keep their state, which may hold a new learning rate, a rank's seed or a referenced list.
    """
    scheduler_keys = [key for key, value in objects.items() if _is_scheduler(value, states[key])]
    is_schedule_repeated = has_repeated_factors or any(
        objects[key].last_epoch != states[key]["last_epoch"] for key in scheduler_keys
    )
    with keep_server_rows():
        for key, value in objects.items():
            if key in scheduler_keys or hasattr(value, "param_groups"):
                if is_schedule_repeated:
                    value.load_state_dict(states[key])
            elif isinstance(value, torch.nn.Module):
                _restore_module(value, states[key])


def _restore_module(module: torch.nn.Module, state: Mapping[str, Any]) -> None:
    if _get_shapes(module.state_dict()) == _get_shapes(state):  # Other layers are those of a changed program.
        has_inference_buffer = any(buffer.is_inference() for buffer in module.buffers())
        with torch.inference_mode() if has_inference_buffer else contextlib.nullcontext():
            module.load_state_dict(state)


def _is_scheduler(value: object, state: object) -> bool:
    return (
        hasattr(value, "optimizer")
        and hasattr(value, "last_epoch")
        and isinstance(state, dict)
        and "last_epoch" in state
    )


def _get_shapes(state: Mapping[str, Any]) -> dict[str, object]:
    return {key: getattr(entry, "shape", None) for key, entry in state.items()}

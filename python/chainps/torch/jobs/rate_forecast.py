"""Tells a scheduler's change of the learning rates from one that the program has made too."""

import copy
import math
import types
import warnings
from collections.abc import Iterable
from typing import Any

import torch
from torch.optim import lr_scheduler


class RateForecast:
    """Steps copies of PyTorch's schedulers as often as the program has stepped the originals since its construction."""

    def __init__(self, optimizers: Iterable[Any], schedulers: Iterable[Any]) -> None:
        self._optimizers = {id(optimizer): (optimizer, _copy_rates(optimizer)) for optimizer in optimizers}
        self._schedulers = [(scheduler, self._copy_scheduler(scheduler)) for scheduler in schedulers]

    def has_other_change(self) -> bool:
        """Returns False if that is unknown, as for a custom scheduler, or one whose step takes a metric."""
        if any(duplicate is None for _, duplicate in self._schedulers):
            return False
        with warnings.catch_warnings(action="ignore"):  # The copies' optimizers never step.
            for scheduler, duplicate in self._schedulers:
                for _ in range(_get_step_count(scheduler) - _get_step_count(duplicate)):
                    duplicate.step()
        return any(
            not math.isclose(group.get("lr") or 0, expected_group.get("lr") or 0, rel_tol=1e-5)
            for optimizer, duplicate in self._optimizers.values()
            for group, expected_group in zip(optimizer.param_groups, duplicate.param_groups, strict=False)
        )

    def _copy_scheduler(self, scheduler: Any) -> Any:
        if type(scheduler).__module__ != lr_scheduler.__name__ or type(scheduler) is lr_scheduler.ReduceLROnPlateau:
            return None
        if (entry := self._optimizers.get(id(scheduler.optimizer))) is None:
            return None
        duplicate = copy.copy(scheduler)
        duplicate.optimizer = entry[1]
        duplicate._schedulers = [self._copy_scheduler(part) for part in getattr(scheduler, "_schedulers", ())]
        return None if None in duplicate._schedulers else duplicate


def _copy_rates(optimizer: Any) -> Any:
    """Returns what a scheduler uses of an optimizer. A rate may be a tensor, which a step modifies in place."""
    groups = [
        {key: value.clone() if torch.is_tensor(value) else value for key, value in group.items()}
        for group in optimizer.param_groups
    ]
    return types.SimpleNamespace(param_groups=groups, step=None)


def _get_step_count(scheduler: Any) -> int:
    return int((scheduler._schedulers[0] if type(scheduler) is lr_scheduler.ChainedScheduler else scheduler).last_epoch)

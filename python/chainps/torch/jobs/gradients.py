"""Refuses a step whose gradient includes an earlier batch, because no save has a gradient."""

import dataclasses
import functools
import itertools
import weakref
from collections.abc import Iterable
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.utils.hooks import RemovableHandle, unserializable_hook
from torch.utils.weak import WeakIdKeyDictionary

from chainps.errors import UnsupportedOperationError
from chainps.torch.module import run_eagerly
from chainps.torch.parameter import ServerParameter


@dataclasses.dataclass
class _Remainder:
    """A gradient that a batch has left. The program may still clear it, in any way, before the next backward pass."""

    batch_index: int
    gradient: torch.Tensor | None  # None once a backward pass has added to it, after which DDP may replace it.
    version: int  # Of `gradient`. Without a backward pass, another one means that the program has assigned values.
    hook: RemovableHandle


_remainders = WeakIdKeyDictionary()  # By parameter.
_stepped_optimizers: weakref.WeakSet[torch.optim.Optimizer] = weakref.WeakSet()  # Since the end of the last unit.


def watch_remaining_gradients(parameters: list[ServerParameter], objects: Iterable[object], batch_index: int) -> None:
    """Call it at the end of each unit of batches."""
    candidates: list[torch.Tensor] = [parameter for parameter in parameters if _has_gradient(parameter)]
    for value in objects:
        if isinstance(value, torch.optim.Optimizer):
            # After a step, nearly every loop clears all gradients together, so one represents them at a fixed cost.
            local_parameters = (p for p in reversed(_list_local_parameters(value)) if p.grad is not None)
            candidates += itertools.islice(local_parameters, 1 if value in _stepped_optimizers else None)
            _stepped_optimizers.discard(value)
    for parameter in candidates:
        if parameter.grad is not None and parameter.requires_grad and parameter not in _remainders:
            hook = unserializable_hook(functools.partial(_prepare_accumulation, weakref.ref(parameter)))
            gradient = parameter.grad
            _remainders[parameter] = _Remainder(batch_index, gradient, gradient._version, parameter.register_hook(hook))


def check_gradient(parameter: torch.Tensor) -> None:
    """Call it in a step."""
    if (remainder := _find_remainder(parameter)) is not None:
        owner = repr(parameter.table.name) if isinstance(parameter, ServerParameter) else "a local parameter"
        raise UnsupportedOperationError(
            f"the gradient of {owner} includes batch {remainder.batch_index}; pass accumulation_steps, and step if "
            "job.is_step_due. In a stream, let each batch be a list of the micro-batches of one step"
        )


def _find_remainder(parameter: torch.Tensor) -> _Remainder | None:
    remainder: _Remainder | None = _remainders.get(parameter)
    if remainder is None:
        return None
    gradient = remainder.gradient
    is_replaced = gradient is not None and (gradient is not parameter.grad or gradient._version != remainder.version)
    if is_replaced or not _has_gradient(parameter):
        _remainders.pop(parameter).hook.remove()
        return None
    return remainder


def _has_gradient(parameter: torch.Tensor) -> bool:
    if not isinstance(parameter, ServerParameter):
        return parameter.grad is not None and bool(parameter.grad.to_dense().any())
    rows = parameter.get_gradient_rows()
    return rows is not None and not rows.is_pushed and not rows.is_cleared and bool(rows.values.any())


def _list_local_parameters(optimizer: torch.optim.Optimizer) -> list[torch.Tensor]:
    return [p for group in optimizer.param_groups for p in group["params"] if not isinstance(p, ServerParameter)]


@run_eagerly
def _prepare_accumulation(get_parameter: "weakref.ref[torch.Tensor]", _: object) -> None:
    if (parameter := get_parameter()) is not None and (remainder := _find_remainder(parameter)) is not None:
        remainder.gradient = None


@run_eagerly
def _check_local_step(optimizer: torch.optim.Optimizer, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
    _stepped_optimizers.add(optimizer)
    if _remainders and not any(map(callable, [*args[1:], kwargs.get("closure")])):  # A closure clears the gradients.
        for parameter in _list_local_parameters(optimizer):
            check_gradient(parameter)


register_optimizer_step_pre_hook(_check_local_step)

"""Lets a `torch.optim` optimizer be given all of `model.parameters()`: its step skips the server parameters.

Invariant: their gradients are hidden exactly while the innermost running `step()` is that of a local optimizer. A
`chainps.torch.Optimizer` inside another optimizer, such as TorchRec's `CombinedOptimizer`, therefore sees them.
"""

import dataclasses
import functools
import traceback
import weakref
from collections.abc import Callable
from typing import Any

import torch
from torch.amp.grad_scaler import OptState
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from chainps.errors import UnsupportedOperationError
from chainps.torch.module import run_eagerly
from chainps.torch.optimizer import Optimizer, list_server_parameters
from chainps.torch.ranks import has_other_ranks
from chainps.torch.state_dicts.aliases import replace_copied_entries

_hidden_gradients: weakref.WeakKeyDictionary[torch.optim.Optimizer, list[torch.Tensor | None]] = (
    weakref.WeakKeyDictionary()
)
_STEP_GLOBALS = torch.optim.Optimizer.profile_hook_step.__globals__  # Of the function that calls the step hooks.
_load_local_state = torch.optim.Optimizer.load_state_dict
_unscale_gradients = torch.amp.GradScaler.unscale_


@run_eagerly
def _prepare_step(
    optimizer: torch.optim.Optimizer, args: tuple[Any, ...], kwargs: dict[str, Any]
) -> tuple[tuple[Any, ...], dict[str, Any]]:
    replace_copied_entries(optimizer)
    if not list_server_parameters(optimizer):
        return args, kwargs
    _present_gradients(optimizer)
    if len(args) > 1 and callable(args[1]):
        args = (args[0], functools.partial(_run_closure, optimizer, args[1]), *args[2:])
    elif closure := kwargs.get("closure"):
        kwargs = kwargs | {"closure": functools.partial(_run_closure, optimizer, closure)}
    return args, kwargs


@functools.wraps(_load_local_state)
def _load_state_dict(self: torch.optim.Optimizer, state_dict: dict[str, Any]) -> None:
    """PyTorch has no global hook for an optimizer's construction or load, and the load may precede the first step."""
    if not isinstance(self, Optimizer) and list_server_parameters(self):
        _refuse_server_state(self, state_dict)
    _load_local_state(self, state_dict)


@functools.wraps(_unscale_gradients)
def _unscale_and_share_overflow(self: torch.amp.GradScaler, optimizer: torch.optim.Optimizer) -> None:
    """Optimizers that are unscaled together with a `chainps.torch.Optimizer` skip an overflow together.

    They replace one optimizer of a torch.nn program, and clipping by their common norm spreads a NaN to all of them.
    Invariant: a local optimizer skips another's overflow only if all ranks see that, or its replicas would diverge.
    """
    _unscale_gradients(self, optimizer)
    if not self.is_enabled():
        return
    if isinstance(optimizer, Optimizer):
        parameters = list_server_parameters(optimizer)
        self._per_optimizer_states[id(optimizer)]["has_common_overflow"] = any(
            p.has_common_overflow for p in parameters
        )
        for parameter in parameters:
            parameter.has_common_overflow = False
    states = [state for state in self._per_optimizer_states.values() if state["stage"] is OptState.UNSCALED]
    if not (server_states := [state for state in states if "has_common_overflow" in state]):
        return
    is_common = any(state["has_common_overflow"] for state in server_states)
    if is_common or any(flag for state in states for flag in state["found_inf_per_device"].values()):
        for state in states if is_common or not has_other_ranks() else server_states:
            for flag in state["found_inf_per_device"].values():
                flag.fill_(1)


def _refuse_server_state(optimizer: torch.optim.Optimizer, state_dict: dict[str, Any]) -> None:
    """torch.distributed.checkpoint mixes the states and learning rates of optimizers with common parameters."""
    if any(isinstance(state, dict) and "worker_steps" in state for state in state_dict["state"].values()):
        raise UnsupportedOperationError(
            f"{type(optimizer).__name__} cannot load the state of chainps.torch.Optimizer; for set_state_dict(), give "
            "it only the local parameters, or call state_dict() and load_state_dict() of each optimizer"
        )


def _run_closure(optimizer: torch.optim.Optimizer, closure: Callable[[], Any]) -> Any:
    _restore_gradients(optimizer)
    loss = closure()
    _present_gradients(optimizer)
    return loss


def _present_gradients(optimizer: torch.optim.Optimizer) -> None:
    if isinstance(optimizer, Optimizer):
        for wrapper in _list_wrappers(optimizer):
            _restore_gradients(wrapper)
    else:
        _hide_gradients(optimizer)


def _list_wrappers(optimizer: Optimizer) -> list[torch.optim.Optimizer]:
    """Returns the local optimizers whose step() encloses this one. No hook reports a step that has raised."""
    frames = (frame for frame, _ in traceback.walk_stack(None) if frame.f_globals is _STEP_GLOBALS)
    steppers = (frame.f_locals.get("self") for frame in frames)
    return [stepper for stepper in steppers if isinstance(stepper, torch.optim.Optimizer) and stepper is not optimizer]


def _hide_gradients(optimizer: torch.optim.Optimizer) -> None:
    parameters = list_server_parameters(optimizer)
    # The hooks run twice if a subclass's step() calls its base class's.
    if any(parameter.grad is not None for parameter in parameters):
        _hidden_gradients[optimizer] = [parameter.grad for parameter in parameters]
    for parameter in parameters:
        parameter.grad = None


def _restore_gradients(optimizer: torch.optim.Optimizer) -> None:
    if gradients := _hidden_gradients.pop(optimizer, None):
        for parameter, gradient in zip(list_server_parameters(optimizer), gradients, strict=True):
            parameter.grad = gradient


@run_eagerly
def _finish_step(optimizer: torch.optim.Optimizer, *_: object) -> None:
    """Keeps each skipped gradient for the push, and raises if that of the previous step has not been pushed."""
    for wrapper in _list_wrappers(optimizer) if isinstance(optimizer, Optimizer) else ():
        _hide_gradients(wrapper)
    if optimizer not in _hidden_gradients:
        return
    _restore_gradients(optimizer)
    # GradScaler leaves it to a fused optimizer to skip an overflow and to unscale.
    if getattr(optimizer, "found_inf", False):
        return
    scale = getattr(optimizer, "grad_scale", None)
    for parameter in list_server_parameters(optimizer):
        if type(parameter.grad) is torch.Tensor and not any(group.get("lr") for group in optimizer.param_groups):
            continue  # torch.distributed.checkpoint creates an optimizer's state with such a step.
        rows = parameter.get_gradient_rows()
        if rows is None or rows.is_pushed or rows.is_cleared:
            continue
        if scale is not None:
            rows.unscale(1 / float(scale))
        if parameter.skipped_gradient is None or parameter.skipped_gradient.is_pushed:
            parameter.skipping_optimizer_id = id(optimizer)
        elif parameter.skipping_optimizer_id == id(optimizer):
            raise UnsupportedOperationError(
                f"{type(optimizer).__name__} cannot train {parameter.table.name!r}, which is on the servers, and its "
                "previous gradient was not pushed; also call step() of chainps.torch.Optimizer(model.parameters()) in "
                "every step, or freeze the module with requires_grad_(False)"
            )
        parameter.skipped_gradient, parameter.skipped_gradient_step = dataclasses.replace(rows), None


torch.optim.Optimizer.load_state_dict = _load_state_dict  # type: ignore[method-assign]
torch.amp.GradScaler.unscale_ = _unscale_and_share_overflow  # type: ignore[method-assign]
register_optimizer_step_pre_hook(_prepare_step)
register_optimizer_step_post_hook(_finish_step)

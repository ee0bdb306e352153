"""The optimizer that pushes gradients to the servers."""

import collections
import functools
import weakref
from collections.abc import Callable, Iterable
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from chainps.errors import InvalidArgumentError
from chainps.torch.module import get_common_client
from chainps.torch.parameter import ServerParameter


class Optimizer(torch.optim.Optimizer):
    """Sends the gradients of all `chainps.torch` modules in one atomic push. Each table applies its own update rule.

    Args:
        params: A module, parameters or parameter groups. Local parameters are ignored.
        lr: The learning rate of groups that set none. By default, each table's own: tables with different rates then
            form different groups.
    """

    def __init__(self, params: torch.nn.Module | Iterable[Any], lr: float | None = None) -> None:
        super().__init__(params.parameters() if isinstance(params, torch.nn.Module) else params, {"lr": lr})
        if not self.param_groups:
            raise InvalidArgumentError("params contains no parameter of a chainps.torch module")
        self.client = get_common_client(parameter.table for parameter in _list_server_parameters(self))

    def add_param_group(self, param_group: dict[str, Any]) -> None:
        parameters, lr = param_group["params"], param_group.get("lr", self.defaults["lr"])
        parameters_by_lr = collections.defaultdict(list)
        for parameter in [parameters] if isinstance(parameters, torch.Tensor) else parameters:
            if isinstance(parameter, ServerParameter):
                parameters_by_lr[parameter.table.lr if lr is None else lr].append(parameter)
        for group_lr, group_parameters in parameters_by_lr.items():
            super().add_param_group(param_group | {"params": group_parameters, "lr": group_lr})

    def step(
        self, closure: Callable[[], Any] | None = None, *, step: int | None = None, timeout: float | None = None
    ) -> Any:
        """Calls `Client.push`, even without gradients, so that `client.last_step` counts the calls."""
        with torch.enable_grad():
            loss = None if closure is None else closure()
        updates, learning_rates = {}, {}
        for group in self.param_groups:
            for parameter in group["params"]:
                if parameter.grad is not None:
                    updates[parameter.table] = (parameter.gradient_ids, parameter.grad)
                    learning_rates[parameter.table] = group["lr"]
        self.client.push(updates, step, lr=learning_rates, timeout=timeout)
        return loss


def _list_server_parameters(optimizer: torch.optim.Optimizer) -> list[ServerParameter]:
    parameters = (parameter for group in optimizer.param_groups for parameter in group["params"])
    return [parameter for parameter in parameters if type(parameter) is ServerParameter]


# A local optimizer is usually given all of model.parameters(). These hooks make its step skip the server parameters,
# whose gradients change shape and belong to the push.
_hidden_gradients: weakref.WeakKeyDictionary[torch.optim.Optimizer, list[torch.Tensor | None]] = (
    weakref.WeakKeyDictionary()
)


def _prepare_step(
    optimizer: torch.optim.Optimizer, args: tuple[Any, ...], kwargs: dict[str, Any]
) -> tuple[tuple[Any, ...], dict[str, Any]]:
    if isinstance(optimizer, Optimizer) or not _list_server_parameters(optimizer):
        return args, kwargs
    _hide_gradients(optimizer)
    if len(args) > 1 and callable(args[1]):
        args = (args[0], functools.partial(_run_closure, optimizer, args[1]), *args[2:])
    elif closure := kwargs.get("closure"):
        kwargs = kwargs | {"closure": functools.partial(_run_closure, optimizer, closure)}
    return args, kwargs


def _run_closure(optimizer: torch.optim.Optimizer, closure: Callable[[], Any]) -> Any:
    _restore_gradients(optimizer)
    loss = closure()
    _hide_gradients(optimizer)
    return loss


def _hide_gradients(optimizer: torch.optim.Optimizer) -> None:
    parameters = _list_server_parameters(optimizer)
    # The hooks run twice if a subclass's step() calls its base class's.
    if any(parameter.grad is not None for parameter in parameters):
        _hidden_gradients[optimizer] = [parameter.grad for parameter in parameters]
    for parameter in parameters:
        parameter.grad = None


def _restore_gradients(optimizer: torch.optim.Optimizer, *_: object) -> None:
    if gradients := _hidden_gradients.pop(optimizer, None):
        for parameter, gradient in zip(_list_server_parameters(optimizer), gradients, strict=True):
            parameter.grad = gradient


register_optimizer_step_pre_hook(_prepare_step)
register_optimizer_step_post_hook(_restore_gradients)

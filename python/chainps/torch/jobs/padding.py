"""Keeps the gradients of a job's padding, and those that the local layers have already, out of their next step."""

import contextlib
import functools
from collections.abc import Iterable, Iterator

import torch

from chainps.client import Client
from chainps.torch.gradients.gradient import ServerGradient
from chainps.torch.module import run_eagerly
from chainps.torch.parameter import ServerParameter, list_live_parameters
from chainps.torch.ranks import wrappers


@contextlib.contextmanager
def mask_gradients(client: Client, objects: Iterable[object]) -> Iterator[None]:
    """Replaces the gradients of server parameters, wrapped layers and `objects` by zeros, as the open window says."""
    parameters: set[torch.Tensor] = {parameter for wrapper in wrappers for parameter in wrapper.parameters()}
    parameters.update(parameter for parameter in list_live_parameters() if parameter.table.client is client)
    for value in objects:  # The program may average their gradients with all_reduce().
        if isinstance(value, torch.nn.Module):
            parameters.update(value.parameters())
        elif isinstance(value, torch.optim.Optimizer):
            parameters.update(parameter for group in value.param_groups for parameter in group["params"])
    with contextlib.ExitStack() as stack:
        for parameter in parameters:
            if parameter.requires_grad:
                mask = functools.partial(_mask_gradient, client, parameter)
                stack.enter_context(parameter.register_hook(torch.utils.hooks.unserializable_hook(mask)))
        yield


@run_eagerly
def _mask_gradient(client: Client, parameter: torch.Tensor, gradient: torch.Tensor | None) -> torch.Tensor | None:
    window = client._get_push_window()
    if gradient is None or window is None or not (window.is_padding or window.offset < window.trained_offset):
        return None
    if isinstance(parameter, ServerParameter) and isinstance(gradient, ServerGradient):
        return ServerGradient(parameter.make_zero_gradient(), gradient.shape)  # A row of zeros would still take a step.
    return torch.zeros_like(gradient)

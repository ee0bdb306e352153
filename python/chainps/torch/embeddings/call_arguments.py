"""Finds the id tensors that the running model was called with.

It reads them from the frame of `Module.__call__`. A forward hook would see them too, but a hook on the program's
modules would be copied and pickled with them, and a global one would break the graphs of torch.compile.
"""

import dataclasses
import inspect
import itertools
from collections.abc import Iterable

import torch

_MODULE_CALL_CODE = torch.nn.Module.__call__.__code__
_MAX_VISITED_VALUE_COUNT = 2048  # Bounds the time that a large or cyclic argument takes.


def list_id_arguments() -> list[torch.Tensor]:
    """Returns the int32 and int64 tensors in the arguments of this thread's outermost module call, if there is one."""
    values = _get_outermost_arguments()
    for value in values:  # A breadth-first search.
        values.extend(itertools.islice(_get_children(value), max(0, _MAX_VISITED_VALUE_COUNT - len(values))))
    return [value for value in values if type(value) is torch.Tensor and _may_hold_ids(value)]


def _get_outermost_arguments() -> list[object]:
    frame, call_frame = inspect.currentframe(), None
    while frame is not None:
        if frame.f_code is _MODULE_CALL_CODE:
            call_frame = frame
        frame = frame.f_back
    variables = {} if call_frame is None else call_frame.f_locals
    return [variables.get("args"), variables.get("kwargs")]


def _get_children(value: object) -> Iterable[object]:
    if isinstance(value, dict):
        return value.values()
    if isinstance(value, list | tuple):  # A DataLoader collates a feature of strings into a list with one per example.
        return () if value and all(isinstance(value[index], str | int | float) for index in (0, -1)) else value
    if dataclasses.is_dataclass(value):
        return (getattr(value, field.name, None) for field in dataclasses.fields(value))
    return ()


def _may_hold_ids(tensor: torch.Tensor) -> bool:
    return tensor.dtype in (torch.int32, torch.int64) and tensor.layout == torch.strided and not tensor.is_nested

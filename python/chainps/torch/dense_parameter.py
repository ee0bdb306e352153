"""The parameters of a `Dense`. They change their class, so that a forward pass reads them at full speed."""

import contextlib
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING, Any

import torch
from torch import distributed
from torch.utils._python_dispatch import is_in_torch_dispatch_mode
from torch.utils._pytree import tree_leaves

from chainps.table import Ids
from chainps.torch.gradient import GradientRows
from chainps.torch.module import run_eagerly
from chainps.torch.parameter import Phase, ServerParameter
from chainps.torch.writes import EditKind, get_edit_kind

if TYPE_CHECKING:
    from chainps.torch.dense_store import DenseStore

_METADATA = frozenset(
    ["grad", "requires_grad", "requires_grad_", "is_leaf", "shape", "size", "dim", "numel", "dtype", "device"]
)
_OPERATOR_METHODS = {"__iadd__": "add_", "__isub__": "sub_", "__imul__": "mul_", "__idiv__": "div_"}
_OPERATOR_METHODS |= {"__itruediv__": "div_", "__setitem__": "copy_", "__set__": "copy_"}


class DenseParameter(ServerParameter):
    """An ordinary tensor that holds the values of the last pull."""

    has_local_values = True
    store: "DenseStore"
    key: str  # Its name in the module.

    def __deepcopy__(self, memo: dict[int, object]) -> torch.nn.Parameter:
        """Returns a local parameter."""
        return torch.nn.Parameter(self.detach().clone(), self.requires_grad)

    def __reduce_ex__(self, protocol: Any) -> Any:
        return self.__deepcopy__({}).__reduce_ex__(protocol)

    def get_phase(self) -> Phase:
        return self.store.phase

    def enter_phase(self, phase: Phase) -> None:
        self.store.enter_phase(phase)
        if phase == Phase.TRAINING:
            self.store.has_gradients = True
            self.store.invalidate_parameters([self])  # The forward pass may have used a prefetch, or rounded values.

    def share_writes(self, group: "distributed.ProcessGroup") -> None:
        self.store.share_writes(group)

    def make_zero_gradient(self) -> GradientRows:
        return GradientRows(None, torch.zeros(self.shape, dtype=self.dtype, device=self.device))

    def prepare_push(self, rows: GradientRows) -> tuple[Ids, torch.Tensor]:
        self.store.publish_writes([self.key])
        return self.store.ids[self.table], rows.values

    def finish_push(self) -> None:
        self.store.finish_push(self.key)
        self.__class__ = StaleParameter


class WatchedParameter(DenseParameter):
    """The class of a parameter in training, outside a forward pass. It sends each in-place operation at once.

    The operator tells how a write combines with other workers' pushes, and its time to which batch it belongs.
    """

    @classmethod
    @run_eagerly
    def __torch_function__(cls, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        return _call_function(function, args, kwargs or {})


class StaleParameter(WatchedParameter):
    """The class of a parameter whose values may be outdated. Any use of them pulls first."""


class ForwardParameter(DenseParameter):
    """The class of a parameter in training, inside a forward pass. `data` and the in-place methods make it watched."""

    @property
    def data(self) -> torch.Tensor:
        return _get_data(self) if _is_traced() else _watch_parameter(self).data

    @data.setter
    def data(self, values: torch.Tensor) -> None:
        torch.Tensor.data.__set__(self if _is_traced() else _watch_parameter(self), values)  # type: ignore[attr-defined]


@torch.compiler.allow_in_graph  # type: ignore
def _get_data(tensor: torch.Tensor) -> Any:
    """torch.compile cannot trace `super().data`, and a write to `detach()` would advance the parameter's version."""
    return torch.Tensor.data.__get__(tensor)  # type: ignore[attr-defined]


def _is_traced() -> bool:
    """A compiled graph cannot send a write, and its dispatch modes require `data` to be an ordinary tensor."""
    return torch.compiler.is_compiling() or is_in_torch_dispatch_mode()


@run_eagerly
def _watch_parameter(parameter: DenseParameter) -> DenseParameter:
    parameter.__class__ = WatchedParameter
    return parameter


def _make_watching_method(name: str) -> Callable[..., Any]:
    method = getattr(torch.Tensor, name)

    def call_method(parameter: DenseParameter, *args: Any, **kwargs: Any) -> Any:
        return method(parameter if _is_traced() else _watch_parameter(parameter), *args, **kwargs)

    return call_method


class _WatchedAlias(torch.Tensor):
    """The `data` of a `WatchedParameter`, or a view of that."""

    parameter: DenseParameter

    @classmethod
    @run_eagerly
    def __torch_function__(cls, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        return _call_function(function, args, kwargs or {})

    def __repr__(self) -> str:  # type: ignore[override]
        return repr(self._unwrap())

    def __format__(self, format_spec: str) -> str:
        return format(self._unwrap(), format_spec)

    def __deepcopy__(self, memo: dict[int, object]) -> torch.Tensor:
        values = self._unwrap().detach().clone()
        if isinstance(self, torch.nn.Parameter):  # `Parameter(alias)` keeps the class of its argument.
            return torch.nn.Parameter(values, self.requires_grad)
        return values.requires_grad_(self.requires_grad)

    def __reduce_ex__(self, protocol: Any) -> Any:
        return (self.__deepcopy__({}) if isinstance(self, torch.nn.Parameter) else self._unwrap()).__reduce_ex__(
            protocol
        )

    def _unwrap(self) -> torch.Tensor:
        return self.as_subclass(torch.Tensor)


def _call_function(function: Any, args: Any, kwargs: Mapping[str, Any]) -> Any:
    descriptor = function.__self__ if function.__name__ in ("__get__", "__set__") else function
    name = getattr(descriptor, "__name__", None)
    with torch._C.DisableTorchFunctionSubclass():
        if name in _METADATA:
            return function(*args, **kwargs)
    for leaf in tree_leaves((args, kwargs)):
        if type(leaf) is StaleParameter:
            with torch._C._DisableFuncTorch():  # The transforms of torch.func would wrap the pull's tensors.
                leaf.store.pull_parameters()
    target = args[0] if args else kwargs.get("tensor")  # The functions of nn.init pass it by keyword.
    kind = _find_edit_kind(function.__name__)
    parameters = [] if kind is None else [p for p in map(_find_parameter, tree_leaves(target)) if p is not None]
    with contextlib.ExitStack() as stack:
        for parameter in parameters:
            # A pull in another thread would overwrite the operation's result before it is sent.
            stack.enter_context(parameter.table.client._deferred_write_lock)
            parameter.store.publish_writes([parameter.key])  # An earlier write that bypassed this function.
        with torch._C.DisableTorchFunctionSubclass():
            result = function(*args, **kwargs)
            if kind is None and (type(target) is _WatchedAlias or name in ("data", "__getitem__")):
                result = _watch_alias(result, target)
        for parameter in parameters:
            assert kind is not None
            parameter.store.publish_writes([parameter.key], kind, function.__name__)
    return result


def _find_edit_kind(function_name: str) -> EditKind | None:
    """Returns None unless the function modifies its first argument."""
    name = _OPERATOR_METHODS.get(function_name, function_name)
    return get_edit_kind(name) if name.endswith("_") and not name.endswith("__") else None


def _find_parameter(tensor: object) -> DenseParameter | None:
    parameter = tensor.parameter if isinstance(tensor, _WatchedAlias) else tensor
    return parameter if isinstance(parameter, DenseParameter) and parameter.store.has_gradients else None


def _watch_alias(result: Any, source: Any) -> Any:
    parameter = _find_parameter(source)
    if parameter is None or type(result) is not torch.Tensor or result.requires_grad or result.layout != torch.strided:
        return result
    if torch._C._functorch.is_functorch_wrapped_tensor(result):  # It has no storage.
        return result
    if result.untyped_storage().data_ptr() == source.untyped_storage().data_ptr():
        result.__class__ = _WatchedAlias
        result.parameter = parameter  # type: ignore[attr-defined]
    return result


for _name in dir(torch.Tensor):
    if _find_edit_kind(_name) is not None and _name not in _METADATA:
        setattr(ForwardParameter, _name, _make_watching_method(_name))

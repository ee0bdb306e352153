"""The parameters of a `Dense`. They change their class, so that a forward pass reads them at full speed."""

import contextlib
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, Protocol

import numpy as np
import torch
from numpy.typing import NDArray
from torch.utils._python_dispatch import is_in_torch_dispatch_mode
from torch.utils._pytree import tree_leaves

from chainps.table import Ids, Table
from chainps.torch.dense_layers.write_log import WriteLog
from chainps.torch.gradients.gradient import GradientRows
from chainps.torch.jobs.gate import record_copy
from chainps.torch.load_policy import is_overwriting_rows
from chainps.torch.module import run_eagerly
from chainps.torch.parameter import ServerParameter

_METADATA = frozenset(
    ["grad", "requires_grad", "requires_grad_", "is_leaf", "shape", "size", "dim", "numel", "dtype", "device"]
)
# With `view`, because parameters_to_vector() concatenates views that are not watched.
_COPYING_FUNCTIONS = frozenset(["clone", "cpu", "to", "cat", "stack", "view", "numpy", "__array__", "tolist"])
_OPERATOR_METHODS = {"__iadd__": "add_", "__isub__": "sub_", "__imul__": "mul_", "__idiv__": "div_"}
_OPERATOR_METHODS |= {"__itruediv__": "div_", "__setitem__": "copy_", "__set__": "copy_"}


class ParameterStore(Protocol):
    """What the parameters and their optimizer need of `DenseStore`."""

    ids: dict[Table, NDArray[np.int64] | None]

    def pull_parameters(self) -> None: ...
    def pull_stepped_parameters(self, timeout: float | None) -> None: ...
    def invalidate_parameters(self, parameters: Iterable["DenseParameter"]) -> None: ...
    def publish_writes(self, keys: Iterable[str] | None = None) -> None: ...
    def finish_push(self, key: str) -> None: ...
    def track_write(
        self, key: str, operator_name: str, extent: object = None, *, is_void: bool = False
    ) -> contextlib.AbstractContextManager[None]: ...


class DenseParameter(ServerParameter):
    """An ordinary tensor that holds the values of the last pull."""

    has_local_values = True
    store: ParameterStore
    key: str  # Its name in the module.
    aliases: "weakref.WeakValueDictionary[int, torch.Tensor]"  # By id(), those of `data`, `detach()` and their views.
    arrays: "weakref.WeakValueDictionary[int, NDArray[Any]]"  # By id(), those that have shared its memory.
    write_log: WriteLog

    def has_array_view(self) -> bool:
        """Unlike an alias, a NumPy array cannot be moved to another storage."""
        if not self.arrays:
            return False
        with torch._C.DisableTorchFunctionSubclass():
            start = (storage := self.untyped_storage()).data_ptr()
        return any(0 <= array.ctypes.data - start < storage.nbytes() for array in list(self.arrays.values()))

    @contextlib.contextmanager
    def move_aliases(self) -> Iterator[None]:
        """Makes the program's aliases follow a replacement of the data in this block, as they follow a local step."""
        with torch._C.DisableTorchFunctionSubclass():
            aliases = [alias for alias in list(self.aliases.values()) if _is_alias(alias, self)]
            old_layout = _describe_layout(self) if aliases else None
            yield
            for alias in aliases if aliases and _describe_layout(self) == old_layout else ():
                if alias.dtype == self.dtype and not alias.is_inference():
                    alias.data = self.detach().as_strided(alias.shape, alias.stride(), alias.storage_offset())

    def __deepcopy__(self, memo: dict[int, object]) -> torch.nn.Parameter:
        """Returns a local parameter."""
        return torch.nn.Parameter(self.detach().clone(), self.requires_grad)

    def __reduce_ex__(self, protocol: Any) -> Any:
        return self.__deepcopy__({}).__reduce_ex__(protocol)

    def begin_training(self) -> None:
        super().begin_training()
        self.store.invalidate_parameters([self])  # The forward pass may have used a prefetch, or rounded values.

    def make_zero_gradient(self) -> GradientRows:
        return GradientRows(None, torch.zeros(self.shape, dtype=self.dtype, device=self.device))

    def prepare_push(self, rows: GradientRows) -> tuple[Ids, torch.Tensor]:
        self.store.publish_writes([self.key])
        return self.store.ids[self.table], rows.values

    def finish_push(self) -> None:
        self.store.finish_push(self.key)
        self.__class__ = StaleParameter


class WatchedParameter(DenseParameter):
    """The class of a parameter outside a forward pass. It reports each in-place operation to the store.

    The operator tells how a write combines with other workers' pushes, and its time to which batch it belongs.
    """

    @classmethod
    @run_eagerly
    def __torch_function__(cls, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        return _call_function(function, args, kwargs or {})


class StaleParameter(WatchedParameter):
    """The class of a parameter whose values may be outdated. Any use of them pulls first."""


class ForwardParameter(DenseParameter):
    """The class of a parameter inside a forward pass. `data` and the in-place methods make it watched."""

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
    """A tensor outside autograd that shares the memory of a `WatchedParameter`, such as its `data`."""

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
        record_copy(self.parameter.table)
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
        if function.__name__ not in ("__get__", "detach") and (parameter := _find_parameter(leaf)) is not None:
            parameter.setup.admit_read()
            if name in _COPYING_FUNCTIONS or (name == "copy_" and leaf is not args[0]):
                record_copy(parameter.table)
        if type(leaf) is StaleParameter:
            with torch._C._DisableFuncTorch():  # The transforms of torch.func would wrap the pull's tensors.
                leaf.store.pull_parameters()
    source = args[0] if args else kwargs.get("tensor")  # The functions of nn.init pass it by keyword.
    operator_name = _OPERATOR_METHODS.get(function.__name__, function.__name__)
    is_write = _is_in_place(operator_name) and (function.__name__ != "__set__" or name == "data")
    with contextlib.ExitStack() as stack, torch._C.DisableTorchFunctionSubclass():
        for target in tree_leaves(source if is_write else kwargs.get("out")):
            if (parameter := _find_parameter(target)) is not None and _is_alias(target, parameter):
                extent = _describe_extent(parameter, target, args[1] if function.__name__ == "__setitem__" else ...)
                is_void = function.__name__ == "__set__" and _has_equal_values(target, args[1])
                if function.__name__ in ("__set__", "set_") and _may_swap_data(parameter, args[1:]):
                    is_void = False  # A repeated swap may assign the current values.
                    if any(_is_alias(alias, parameter) for alias in list(parameter.aliases.values())):
                        record_copy(parameter.table)  # Those keep the old values.
                stack.enter_context(parameter.store.track_write(parameter.key, operator_name, extent, is_void=is_void))
        result = function(*args, **kwargs)
        return result if is_write else _watch_alias(result, source)


def _is_in_place(operator_name: str) -> bool:
    return operator_name.endswith("_") and not operator_name.endswith("__")


def _describe_extent(parameter: torch.Tensor, target: torch.Tensor, index: Any) -> object:
    """Returns None if a write to `target[index]` has every element of `parameter`. Masks and ids are values."""
    indices = index if isinstance(index, tuple) else (index,)
    if not all(part is None or part is ... or isinstance(part, int | slice) for part in indices):
        return "indexed"
    view = target.detach()[index]
    offset = view.storage_offset() - parameter.storage_offset()
    return None if view.numel() == parameter.numel() else (tuple(view.shape), view.stride(), offset)


def _may_swap_data(parameter: DenseParameter, operands: Any) -> bool:
    if not is_overwriting_rows() or parameter.table.client._get_push_window() is None:
        return False
    return not any(isinstance(operand, torch.Tensor) and _is_alias(operand, parameter) for operand in operands)


def _has_equal_values(tensor: torch.Tensor, values: object) -> bool:
    """As in `p.data -= update`, or a conversion."""
    return isinstance(values, torch.Tensor) and values.shape == tensor.shape and torch.equal(tensor.to(values), values)


def _find_parameter(tensor: object) -> DenseParameter | None:
    parameter = tensor.parameter if isinstance(tensor, _WatchedAlias) else tensor
    return parameter if isinstance(parameter, DenseParameter) else None


def _describe_layout(tensor: torch.Tensor) -> object:
    return tensor.stride(), tensor.storage_offset(), tensor.untyped_storage().nbytes()


def _is_alias(tensor: torch.Tensor, source: torch.Tensor) -> bool:
    return tensor.untyped_storage().data_ptr() == source.untyped_storage().data_ptr()


def _watch_alias(result: Any, source: Any) -> Any:
    parameter = _find_parameter(source)
    if parameter is not None and isinstance(result, np.ndarray):
        parameter.arrays[id(result)] = result
    if parameter is None or type(result) is not torch.Tensor or result.layout != torch.strided:
        return result
    if (result.requires_grad and torch.is_grad_enabled()) or torch._C._functorch.is_functorch_wrapped_tensor(result):
        return result  # Autograd refuses a write to the first, and the second has no storage.
    if _is_alias(result, source):
        result.__class__ = _WatchedAlias
        result.parameter = parameter  # type: ignore[attr-defined]
        parameter.aliases[id(result)] = result
    return result


for _name in dir(torch.Tensor):
    if _is_in_place(_OPERATOR_METHODS.get(_name, _name)) and _name not in _METADATA:
        setattr(ForwardParameter, _name, _make_watching_method(_name))

"""The base class of tensors that have a shape but no storage."""

from collections.abc import Iterator
from typing import Any, TypeAlias

import torch
from torch.utils._pytree import tree_leaves

from chainps.errors import InvalidArgumentError, UnsupportedOperationError

Operator: TypeAlias = Any  # An overload of an ATen operator, such as torch.ops.aten.add.Tensor.

# The most values that an operation may copy into a worker's memory: 4 GiB of float32.
MAX_MATERIALIZED_ELEMENT_COUNT = 1 << 30

_LAYOUT_OPERATORS = frozenset(
    [torch.ops.aten.unsqueeze_, torch.ops.aten.squeeze_, torch.ops.aten.t_, torch.ops.aten.transpose_]
)


class VirtualTensor(torch.Tensor):
    """Subclasses implement every operator in `__torch_dispatch__`. This class covers the methods that bypass it."""

    __torch_function__ = torch._C._disabled_torch_function_impl  # type: ignore[assignment]

    def materialize(self) -> torch.Tensor:
        """Returns an ordinary tensor with the current values."""
        raise NotImplementedError

    @property
    def data(self) -> torch.Tensor:
        return self.detach()

    @data.setter
    def data(self, values: torch.Tensor) -> None:
        if values.shape != self.shape:
            raise InvalidArgumentError(f"data must have shape {tuple(self.shape)}, got {tuple(values.shape)}")
        self._replace_data(values.detach())

    def _replace_data(self, values: torch.Tensor) -> None:
        self.detach().copy_(values)

    def numpy(self, *, force: bool = False) -> Any:
        array = self.materialize().numpy(force=force)
        array.flags.writeable = False  # A write to the copy would have no effect.
        return array

    def tolist(self) -> Any:
        return self.materialize().tolist()

    def share_memory_(self) -> torch.Tensor:
        return self

    def __format__(self, format_spec: str) -> str:
        return format(self.item() if self.dim() == 0 else repr(self), format_spec)

    def __deepcopy__(self, memo: dict[int, object]) -> torch.Tensor:
        return self.materialize().clone()

    def __reduce_ex__(self, protocol: Any) -> Any:
        return self.materialize().__reduce_ex__(protocol)


def refuse_layout_change(operator: Operator, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
    """Raises for an in-place change of shape or strides, which would reach only the materialized values."""
    if operator.overloadpacket in _LAYOUT_OPERATORS:
        layout = torch.empty(args[0].shape, device="meta")
        result = operator(torch.empty_like(layout), *args[1:], **kwargs)
        if (result.shape, result.stride()) != (layout.shape, layout.stride()):
            name = operator.overloadpacket.__name__
            raise UnsupportedOperationError(
                f"{name}() cannot change the layout of a server parameter or of its gradient; use {name[:-1]}()"
            )


def iterate_written_tensors(operator: Operator, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Iterator[Any]:
    """Yields the arguments that `operator` modifies."""
    for index, argument in enumerate(operator._schema.arguments):
        if argument.alias_info is not None and argument.alias_info.is_write:
            yield from tree_leaves(args[index] if index < len(args) else kwargs.get(argument.name))

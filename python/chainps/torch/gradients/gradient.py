"""The gradient of a server parameter: it acts as a dense tensor, but stores only the rows that a step has touched.

PyTorch's sparse tensors do not serve, because its clipping functions refuse them.
"""

import dataclasses
import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch.utils._pytree import tree_map_only

from chainps._native import find_distinct_ids, sum_rows_by_index
from chainps.errors import UnsupportedOperationError
from chainps.torch.module import run_eagerly
from chainps.torch.ranks import has_other_ranks
from chainps.torch.tensors.virtual_tensor import (
    MAX_MATERIALIZED_ELEMENT_COUNT,
    Operator,
    VirtualTensor,
    iterate_written_tensors,
    refuse_layout_change,
)

aten = torch.ops.aten

NORM_ORDERS = (1, 2, math.inf)
NO_IDS = np.empty(0, np.int64)
_LOGICAL_REDUCTIONS = (aten.all, aten.any, aten._is_any_true)


@dataclasses.dataclass(slots=True)
class GradientRows:
    """The contents of a gradient, which its aliases share."""

    ids: NDArray[np.int64] | None  # Distinct. None if `values` is the whole gradient.
    values: torch.Tensor
    is_bounded: bool = True  # Whether the shape covers all ids.
    fill_value: bool = False  # Of the other rows. Only a result such as that of isfinite() has True.
    is_cleared: bool = False
    is_unscaled: bool = False
    is_pushed: bool = False
    is_averaged: bool = False  # Whether all ranks hold this gradient, so that only one may push it.
    # If each of several ranks pushes its own gradient: their number, and the results of reductions over all of them, by
    # norm order, "sum" or "max". Clipping by a rank's own norm would make the replicas of the local layers diverge.
    rank_count: int = 1
    global_reductions: dict[float | str, float] | None = None

    def copy_from(self, source: "GradientRows") -> None:
        for field in dataclasses.fields(self):
            setattr(self, field.name, getattr(source, field.name))

    def start_reuse(self) -> None:
        """Call it when new values arrive. After a push they belong to the next step, however the old were cleared."""
        self.is_unscaled = self.is_unscaled and not self.is_pushed
        self.is_cleared = self.is_pushed = False

    def unscale(self, inverse_scale: float) -> None:
        """Undoes the scale of a GradScaler once, however many optimizers hold the parameter."""
        if not self.is_unscaled and inverse_scale != 1:
            self.values.mul_(inverse_scale)
            self.global_reductions = _scale_reductions(self.global_reductions, inverse_scale)
            self.is_unscaled = True


class ServerGradient(VirtualTensor):
    """Elementwise operators and reductions cost time in proportion to the stored rows. Others use a dense copy."""

    rows: GradientRows

    def __new__(cls, rows: GradientRows, shape: Sequence[int]) -> "ServerGradient":
        gradient = torch.Tensor._make_wrapper_subclass(cls, shape, dtype=rows.values.dtype, device=rows.values.device)
        gradient.rows = rows
        return gradient

    def __repr__(self) -> str:  # type: ignore[override]
        return f"ServerGradient(ids={self.rows.ids}, values={self.rows.values})"

    def _replace_data(self, values: torch.Tensor) -> None:
        if isinstance(values, ServerGradient) and (values.dtype, values.device) != (self.dtype, self.device):
            torch.Tensor.data.__set__(self, values)  # type: ignore[attr-defined]
            self.rows = values.rows  # As in `Module.to()`, after which earlier aliases keep the old values.
        else:
            super()._replace_data(values)

    def materialize(self) -> torch.Tensor:
        rows = self.rows
        if rows.ids is None:
            return rows.values
        if not rows.is_bounded or self.numel() > MAX_MATERIALIZED_ELEMENT_COUNT:
            raise UnsupportedOperationError(
                "this operation needs the gradient as a dense matrix, but num_embeddings is None or too large; "
                "use grad.rows.ids and grad.rows.values, which hold the touched rows"
            )
        indices = torch.as_tensor(rows.ids, device=self.device)
        return rows.values.new_full(self.shape, rows.fill_value).index_copy_(0, indices, rows.values)

    @classmethod
    @run_eagerly
    def __torch_dispatch__(  # type: ignore[override]
        cls, operator: Operator, types: Any, args: tuple[Any, ...] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        kwargs = kwargs or {}
        if operator is aten._amp_foreach_non_finite_check_and_unscale_.default:
            return _check_and_unscale(*args)
        if operator is aten.detach.default:
            return _alias(operator, *args)
        if operator.namespace == "c10d":
            raise UnsupportedOperationError(
                f"after {operator.name()} on the gradient of a server parameter, every rank would push the result; use "
                "DistributedDataParallel, or skip each chainps.torch.ServerParameter, whose pushes the servers combine"
            )
        result = NotImplemented
        if isinstance(args[0], ServerGradient) and "out" not in kwargs:
            if handler := _HANDLERS.get(operator.overloadpacket):
                result = handler(operator, *args, **kwargs)
            if result is NotImplemented and torch.Tag.pointwise in operator.tags:
                result = _apply_elementwise(operator, *args, **kwargs)
        elif function := _FOREACH_FUNCTIONS.get(operator.overloadpacket):
            result = _apply_to_each(operator, function, *args, **kwargs)
        if result is NotImplemented:
            result = operator.decompose(*args, **kwargs)  # Inference mode dispatches composite operators too.
        return _apply_densely(operator, args, kwargs) if result is NotImplemented else result


def sum_rows(ids: Sequence[NDArray[np.int64]], values: list[torch.Tensor]) -> tuple[NDArray[np.int64], torch.Tensor]:
    """Returns the distinct ids of several gradients, and the sum of the values of each."""
    distinct_ids, indices = find_distinct_ids(np.concatenate(ids))
    terms = torch.cat(values)
    return distinct_ids, sum_by_index(terms, torch.as_tensor(indices, device=terms.device), len(distinct_ids))


def sum_by_index(terms: torch.Tensor, indices: torch.Tensor, row_count: int) -> torch.Tensor:
    """Returns `row_count` rows, each the sum of the rows of `terms` that have its index."""
    if type(terms) is torch.Tensor and terms.is_cpu and terms.dtype == torch.float32 and not terms.requires_grad:
        return torch.from_numpy(sum_rows_by_index(terms.numpy(force=True), indices.numpy(), row_count))
    if terms.is_cuda:  # There, index_add_() rounds each partial sum to the dtype of `terms`, in a random order.
        return aten.embedding_dense_backward(terms, indices, row_count, -1, False)  # type: ignore[no-any-return]
    return terms.new_zeros(row_count, terms.shape[1]).index_add_(0, indices, terms)


def _apply_densely(operator: Operator, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
    refuse_layout_change(operator, args, kwargs)
    _refuse_flattening(operator, args)
    # A write, possibly through a view, must reach the gradient, which therefore stays dense.
    for tensor in args[:1] if operator.is_view else iterate_written_tensors(operator, args, kwargs):
        if isinstance(tensor, ServerGradient):
            tensor.rows.values, tensor.rows.ids = tensor.materialize().contiguous(), None
            if not operator.is_view and tensor.rows.global_reductions:
                tensor.rows.global_reductions = {}
    args, kwargs = tree_map_only(ServerGradient, ServerGradient.materialize, (args, kwargs))
    return operator(*args, **kwargs)


def _refuse_flattening(operator: Operator, args: tuple[Any, ...]) -> None:
    """A hand-written norm of a flat gradient would differ between ranks, and each would push a hand-written average."""
    parts = args[0] if operator is aten.cat.default else []
    parts = args[:1] if operator is aten.view.default and len(args[1]) == 1 else parts
    if has_other_ranks() and any(isinstance(part, ServerGradient) and not part.rows.is_averaged for part in parts):
        raise UnsupportedOperationError(
            "each rank has its own gradient of a server parameter, which cannot be flattened or concatenated; use "
            "clip_grad_norm_(), grad.norm() or grad.rows.values, or wrap the whole model in DistributedDataParallel"
        )


def _make_result(operator: Operator, gradient: ServerGradient, rows: GradientRows) -> ServerGradient:
    if not operator._schema.is_mutable:
        return ServerGradient(rows, gradient.shape)
    gradient.rows.copy_from(rows)
    return gradient


def _apply_elementwise(operator: Operator, gradient: ServerGradient, *operands: Any, **kwargs: Any) -> Any:
    rows = gradient.rows
    arguments = (gradient, *operands)
    for operand in operands:
        if isinstance(operand, ServerGradient):
            if operand.rows.ids is not rows.ids or operand.shape != gradient.shape:
                return NotImplemented
        elif isinstance(operand, torch.Tensor) and (operand.numel() != 1 or operand.dim() > gradient.dim()):
            return NotImplemented
    factor = _get_scale_factor(operator, operands, kwargs)
    fill_value = False
    if rows.ids is not None and (factor is None or rows.fill_value):
        fill = operator(*_map_gradients(arguments, _make_fill_tensor), **kwargs)
        fill_value = bool(fill)
        if fill_value and fill.dtype != torch.bool:
            return NotImplemented
    values = operator(*_map_gradients(arguments, lambda rows: rows.values), **kwargs)
    if factor is None:
        reductions = _derive_reductions(operator, rows, operands)
    else:
        reductions = _scale_reductions(rows.global_reductions, factor)
    result = dataclasses.replace(rows, values=values, fill_value=fill_value, global_reductions=reductions)
    return _make_result(operator, gradient, result)


def _map_gradients(arguments: Sequence[Any], convert: Callable[[GradientRows], torch.Tensor]) -> list[Any]:
    return [convert(argument.rows) if isinstance(argument, ServerGradient) else argument for argument in arguments]


def _make_fill_tensor(rows: GradientRows) -> torch.Tensor:
    return rows.values.new_full((1, 1), rows.fill_value)


def _get_scale_factor(operator: Operator, operands: Sequence[Any], kwargs: dict[str, Any]) -> float | None:
    """Returns the scalar by which `operator` multiplies its first argument, or None if it does something else."""
    if kwargs or len(operands) != 1 or isinstance(operands[0], ServerGradient):
        return None
    if operator.overloadpacket in (aten.mul, aten.mul_):
        return float(operands[0])
    return 1 / float(operands[0]) if operator.overloadpacket in (aten.div, aten.div_) and operands[0] else None


def _scale_reductions(reductions: dict[float | str, float] | None, factor: float) -> dict[float | str, float] | None:
    return reductions and {order: reductions[order] * abs(factor) for order in NORM_ORDERS if order in reductions}


def _derive_reductions(
    operator: Operator, rows: GradientRows, operands: Sequence[Any]
) -> dict[float | str, float] | None:
    """Returns the global reductions that remain known after an elementwise operator, for hand-written norms."""
    known, kind = rows.global_reductions, operator.overloadpacket
    if known is None or 2 not in known:
        return known and {}
    if kind is aten.abs:
        return known | {"sum": known[1], "max": known[math.inf]}
    is_power_of_two = operator is aten.pow.Tensor_Scalar and operands[0] == 2
    if is_power_of_two or (kind is aten.mul and getattr(operands[0], "rows", None) is rows):
        return {"sum": known[2] * known[2]}
    return known if kind in (aten.nan_to_num, aten.nan_to_num_) and math.isfinite(known[1]) else {}


def _reduce(operator: Operator, gradient: ServerGradient, *args: Any, **kwargs: Any) -> Any:
    """Computes a reduction over all elements whose result does not depend on the number of zeros."""
    rows, kind = gradient.rows, operator.overloadpacket
    options = dict(zip((argument.name for argument in operator._schema.arguments[1:]), args, strict=False)) | kwargs
    if options.get("dim") not in (None, []) or options.get("keepdim") or "other" in options:
        return NotImplemented
    if rows.fill_value and kind not in _LOGICAL_REDUCTIONS:
        return NotImplemented
    if rows.global_reductions is not None:
        key = options.get("ord", 2) if kind is aten.linalg_vector_norm else kind.__name__
        if key in rows.global_reductions:
            return rows.values.new_tensor(rows.global_reductions[key], dtype=options.get("dtype"))
        if kind is aten.linalg_vector_norm:
            raise UnsupportedOperationError(
                f"the norm of order {key} of this gradient would differ between ranks; compute a norm of order 1, 2 or "
                "inf before modifying the gradient, or wrap the whole model in DistributedDataParallel"
            )
    elements = rows.values.flatten()
    if rows.ids is not None and (not rows.is_bounded or len(rows.ids) < len(gradient)):
        elements = torch.cat([elements, _make_fill_tensor(rows)[0]])
    return operator(elements, *args, **kwargs)


def _compute_mean(operator: Operator, gradient: ServerGradient, *args: Any, **kwargs: Any) -> Any:
    """Without `num_embeddings`, the mean is that of the touched rows."""
    if operator is not aten.mean.default or gradient.rows.fill_value:
        return NotImplemented
    values = gradient.rows.values
    return values.sum(**kwargs) / max(1, gradient.numel() if gradient.rows.is_bounded else values.numel())


def _add(operator: Operator, gradient: ServerGradient, other: Any, alpha: float = 1) -> Any:
    """Accumulates a backward pass, among other uses."""
    rows = gradient.rows
    if not isinstance(other, torch.Tensor) or other.shape != gradient.shape or not gradient.is_floating_point():
        return NotImplemented
    if rows.ids is not None and isinstance(other, ServerGradient) and other.rows.ids is not None:
        ids, values = sum_rows([rows.ids, other.rows.ids], [rows.values, other.rows.values * alpha])
    else:
        addend = other.materialize() if isinstance(other, VirtualTensor) else other
        ids, values = None, operator(gradient.materialize(), addend, alpha=alpha)
    result = dataclasses.replace(rows, ids=ids, values=values, global_reductions=rows.global_reductions and {})
    result.start_reuse()
    return _make_result(operator, gradient, result)


def _clear(operator: Operator, gradient: ServerGradient) -> ServerGradient:
    """Drops the rows, or every later push would include them. The old values stay intact for a pending push."""
    rows = gradient.rows
    ids, values = (None, torch.zeros_like(rows.values)) if rows.ids is None else (NO_IDS, rows.values[:0].clone())
    return _make_result(operator, gradient, GradientRows(ids, values, rows.is_bounded, is_cleared=True))


def _alias(operator: Operator, gradient: ServerGradient) -> ServerGradient:
    # Every backward pass calls this, and the public API is slow.
    with torch._C._InferenceMode(gradient.is_inference()):
        return ServerGradient(gradient.rows, gradient.shape)


def _clone(operator: Operator, gradient: ServerGradient, **kwargs: Any) -> Any:
    if gradient.rows.fill_value:
        return NotImplemented
    values = operator(gradient.rows.values, **kwargs)
    return ServerGradient(dataclasses.replace(gradient.rows, values=values), gradient.shape)


def _allocate(operator: Operator, gradient: ServerGradient, shape: Sequence[int], *_: Any, **kwargs: Any) -> Any:
    """Autograd copies a gradient with new_empty_strided() and copy_()."""
    rows = gradient.rows
    if rows.ids is None or tuple(shape) != gradient.shape:
        return NotImplemented
    return ServerGradient(GradientRows(NO_IDS, rows.values.new_empty(0, shape[1], **kwargs), rows.is_bounded), shape)


def _copy(operator: Operator, gradient: ServerGradient, source: Any, *_: Any) -> Any:
    rows = gradient.rows
    if type(source) is torch.Tensor and has_other_ranks() and not rows.is_averaged and rows.rank_count == 1:
        raise UnsupportedOperationError(
            "copy_() into the gradient of a server parameter could be an average of the ranks, which each would push; "
            "let DistributedDataParallel average it, or edit it in place or through grad.rows.values"
        )
    if not isinstance(source, ServerGradient) or source.shape != gradient.shape or source.rows.fill_value:
        gradient.rows.start_reuse()
        return NotImplemented
    values = source.rows.values.to(gradient.rows.values, copy=True)
    return _make_result(operator, gradient, dataclasses.replace(source.rows, values=values))


def _apply_to_each(
    operator: Operator, function: Callable[..., Any], tensors: list[torch.Tensor], *args: Any, **kwargs: Any
) -> Any:
    results = [
        function(tensor, *(arg[index] if isinstance(arg, list) else arg for arg in args), **kwargs)
        for index, tensor in enumerate(tensors)
    ]
    return None if operator._schema.is_mutable else results


def _check_and_unscale(gradients: list[torch.Tensor], found_inf: torch.Tensor, inverse_scale: torch.Tensor) -> None:
    server_rows = [gradient.rows for gradient in gradients if isinstance(gradient, ServerGradient)]
    if local_gradients := [gradient for gradient in gradients if not isinstance(gradient, ServerGradient)]:
        torch._amp_foreach_non_finite_check_and_unscale_(local_gradients, found_inf, inverse_scale)
    values = [rows.values for rows in server_rows]
    torch._amp_foreach_non_finite_check_and_unscale_(values, found_inf, torch.ones_like(inverse_scale))
    for rows in server_rows:
        if not all(map(math.isfinite, (rows.global_reductions or {}).values())):
            found_inf.fill_(1)  # Another rank has overflowed, and all must keep the same scale.
        rows.unscale(inverse_scale.item())
    # With several ranks, local layers may step although the rows overflow, so a common norm must not spread the NaN.
    if found_inf and has_other_ranks():
        for rows in server_rows:
            rows.values.zero_()
            rows.global_reductions = rows.global_reductions and dict.fromkeys(rows.global_reductions, 0.0)


_HANDLERS: dict[Any, Callable[..., Any]] = {
    aten.detach: _alias,
    aten.alias: _alias,
    aten.clone: _clone,
    aten._to_copy: _clone,
    aten.new_empty_strided: _allocate,
    aten.copy_: _copy,
    aten.zero_: _clear,
    aten.add: _add,
    aten.add_: _add,
    aten.mean: _compute_mean,
    **dict.fromkeys(
        [aten.linalg_vector_norm, aten.sum, aten.max, aten.min, aten.amax, aten.amin, *_LOGICAL_REDUCTIONS], _reduce
    ),
}

# The operators of clipping and zero_grad() with foreach=True.
_FOREACH_FUNCTIONS: dict[Any, Callable[..., Any]] = {
    aten._foreach_norm: torch.linalg.vector_norm,
    aten._foreach_zero_: torch.Tensor.zero_,
    aten._foreach_mul_: torch.Tensor.mul_,
    aten._foreach_div_: torch.Tensor.div_,
    aten._foreach_clamp_min_: torch.Tensor.clamp_min_,
    aten._foreach_clamp_max_: torch.Tensor.clamp_max_,
}

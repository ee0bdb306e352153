"""The `weight` of an embedding: a tensor without storage, whose operators read and write rows on the servers."""

import contextlib
import zlib
from collections.abc import Iterator
from typing import Any, Self, cast

import numpy as np
import torch
from numpy.typing import NDArray
from torch import distributed
from torch.utils._pytree import tree_leaves, tree_map_only

from chainps._native import find_distinct_ids
from chainps.errors import InvalidArgumentError, UnsupportedOperationError
from chainps.table import Ids, Rows
from chainps.torch.embeddings.matrix import ReplacedMatrix, TableMatrix
from chainps.torch.gradients.gradient import NO_IDS, GradientRows, ServerGradient, sum_by_index
from chainps.torch.jobs.gate import record_copy
from chainps.torch.load_policy import is_keeping_rows, is_loading, is_loading_tied_entries
from chainps.torch.module import refuse_tracing, run_eagerly
from chainps.torch.parameter import ServerParameter
from chainps.torch.ranks import await_rank_pushes, forget_rank_pushes
from chainps.torch.server_tables.writes import EditKind, follow_edit, get_edit_kind, load_once
from chainps.torch.tensors.device import read_lookup, use_on_current_stream
from chainps.torch.tensors.virtual_tensor import Operator, VirtualTensor, iterate_written_tensors, refuse_layout_change

aten = torch.ops.aten

# These operators read only the shape, dtype and device of their argument.
_CONSTANT_FACTORIES = (aten.zeros_like, aten.ones_like, aten.full_like)
_FACTORIES = (
    *_CONSTANT_FACTORIES,
    *(aten.empty_like, aten.rand_like, aten.randn_like),
    *(aten.new_empty, aten.new_empty_strided, aten.new_zeros, aten.new_ones, aten.new_full),
)
_MAX_ALLOCATED_CONSTANT_ELEMENT_COUNT = 1 << 22


class WeightView(VirtualTensor):
    """A strided view of a table's matrix. An operator transfers only the rows that its arguments span."""

    matrix: TableMatrix

    def __new__(cls, matrix: TableMatrix, layout: torch.Tensor, device: torch.device) -> Self:
        """`layout` is a meta tensor with the view's shape, strides, offset and dtype."""
        view = torch.Tensor._make_wrapper_subclass(
            cls, layout.shape, layout.stride(), layout.storage_offset(), dtype=layout.dtype, device=device
        )
        view.matrix = matrix
        return view

    def __repr__(self) -> str:  # type: ignore[override]
        return f"{type(self).__name__}({self.matrix.table.name!r}, size={tuple(self.shape)}, dtype={self.dtype})"

    def __getitem__(self, index: Any) -> torch.Tensor:
        self.matrix.check_size(0)
        return super().__getitem__(index)

    def __setitem__(self, index: Any, value: Any) -> None:
        self.matrix.check_size(0)
        super().__setitem__(index, value)

    def materialize(self) -> torch.Tensor:
        return self.detach().clone()

    @classmethod
    @run_eagerly
    def __torch_dispatch__(  # type: ignore[override]
        cls, operator: Operator, types: Any, args: tuple[Any, ...] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        kwargs = kwargs or {}
        # Inference mode dispatches composite operators, such as reshape(), which may or may not return a view.
        if (result := operator.decompose(*args, **kwargs)) is not NotImplemented:
            return result
        if operator.overloadpacket in _FACTORIES:
            return _call_factory(operator, *args, **kwargs)
        if operator.name() == "c10d::broadcast_":  # The ranks share the table, so only the source's proposal counts.
            is_source = distributed.ProcessGroup.unbox(args[1]).rank() == args[2]
            for view in filter(lambda tensor: isinstance(tensor, WeightView), args[0]):
                view.matrix.setup.claim_tables() if is_source else view.matrix.setup.follow_claim()
            if not is_source:
                return operator(tree_map_only(WeightView, torch.empty_like, args[0]), *args[1:], **kwargs)
            args = (tree_map_only(WeightView, WeightView.materialize, args[0]), *args[1:])
        if operator.namespace == "c10d" and operator.name() not in ("c10d::broadcast_", "c10d::send"):
            _refuse_collective(operator, args[0])
        if operator.overloadpacket is aten.set_:
            raise UnsupportedOperationError(
                "set_() cannot share storage with rows on the servers; use copy_(), or instead of a reparametrization "
                "transform the output"
            )
        if operator.is_view and operator is not aten.view.dtype:
            view = args[0]
            with torch.inference_mode(view.is_inference()):
                return tree_map_only(torch.Tensor, view._make_view, operator(view._get_layout(), *args[1:], **kwargs))
        return _call_with_rows(operator, args, kwargs)

    def _get_layout(self) -> torch.Tensor:
        matrix = torch.empty(self.matrix.shape, dtype=self.dtype, device="meta")
        return matrix.as_strided(self.shape, self.stride(), self.storage_offset())

    def _make_view(self, layout: torch.Tensor) -> "WeightView":
        view = WeightView(self.matrix, layout, self.device)
        self.matrix.views[id(view)] = view
        return view

    def _get_id_range(self) -> range:
        first_offset, dim = int(self.storage_offset()), self.matrix.table.dim
        extent = sum((size - 1) * stride for size, stride in zip(self.shape, self.stride(), strict=True))
        return range(first_offset // dim, (first_offset + extent) // dim + 1 if self.numel() else first_offset // dim)


class TableWeight(WeightView, ServerParameter):
    """The whole matrix. A table without `num_embeddings` has the nominal shape (1, dim), and refuses its values."""

    @classmethod
    def create(cls, matrix: TableMatrix, template: torch.Tensor, requires_grad: bool = True) -> "TableWeight":
        """Returns a weight with the dtype and device of `template`."""
        weight = cls._allocate(matrix, template, requires_grad)
        weight.register(matrix.table, matrix.setup)
        return weight

    @classmethod
    def _allocate(cls, matrix: TableMatrix, template: torch.Tensor, requires_grad: bool) -> "TableWeight":
        # The meta device exists to save memory, which a weight does not use. to_empty() then keeps the rows.
        device = torch.device("cpu") if template.is_meta else template.device
        weight = cls(matrix, torch.empty(matrix.shape, dtype=template.dtype, device="meta"), device)
        weight.requires_grad = requires_grad
        return weight

    def __deepcopy__(self, memo: dict[int, object]) -> torch.nn.Parameter:
        """Returns a local parameter."""
        return torch.nn.Parameter(self.materialize(), self.requires_grad)

    def __reduce_ex__(self, protocol: Any) -> Any:
        if not self.matrix.can_materialize(len(self)):
            raise UnsupportedOperationError(
                f"the weight of {self.table.name!r} is too large to pickle; save a new model.state_dict() instead"
            )
        return super().__reduce_ex__(protocol)

    def transfer_table(self, parameter: torch.nn.Parameter | None) -> None:
        """Writes `parameter` to the table, and makes it the table's weight in place, since modules may share it."""
        if not isinstance(parameter, TableWeight):
            self.matrix.check_size(len(self))
        if parameter is None or parameter.shape != self.shape:
            shape = None if parameter is None else tuple(parameter.shape)
            raise InvalidArgumentError(f"weight must have shape {tuple(self.shape)}, got {shape}")
        if isinstance(parameter, TableWeight):
            if not isinstance(parameter.matrix, ReplacedMatrix):
                return  # The module shares the table of `parameter` instead.
        elif isinstance(parameter, ServerParameter):
            raise InvalidArgumentError(f"weight is already stored in the tensor {parameter.table.name!r}")
        matrix, old_matrix = self.matrix, ReplacedMatrix(self.matrix)
        self.data = parameter
        if isinstance(parameter, TableWeight):
            parameter.matrix, parameter.table, parameter.setup = matrix, matrix.table, matrix.setup
        else:
            torch.utils.swap_tensors(parameter, self._allocate(matrix, parameter, parameter.requires_grad))
            cast(TableWeight, parameter).register(matrix.table, matrix.setup)
        self.matrix = old_matrix

    def _replace_data(self, values: torch.Tensor) -> None:
        """Existing views keep the old values, so that `backup = p.data; p.data = other; p.data = backup` restores."""
        matrix = self.matrix
        if isinstance(values, WeightView) and values.matrix is matrix and values.is_contiguous():
            return  # As in `p.data -= update`.
        if matrix.views:
            record_copy(matrix.table)
        matrix.admit_write("copy_", None)
        if views := list(matrix.views.values()):
            old_matrix = ReplacedMatrix(matrix)
            for view in views:
                view.matrix = old_matrix
            matrix.views.clear()
        super()._replace_data(values)

    def convert_to(self, template: torch.Tensor) -> None:
        """Adopts the dtype and device of `template`. The servers keep float32."""
        if (template.dtype, template.device) != (self.dtype, self.device):
            gradient, self.grad = self.grad, None
            torch.Tensor.data.__set__(self, self._allocate(self.matrix, template, False))  # type: ignore[attr-defined]
            if gradient is not None:
                gradient.data = gradient.to(self.device, self.dtype)  # The program may hold a reference to it.
            self.grad = gradient

    def attach_rows(
        self,
        ids: NDArray[np.int64],
        rows: Rows | torch.Tensor,
        padding_index: int | None = None,
        indices: torch.Tensor | None = None,
    ) -> torch.Tensor:
        """Returns the pulled `rows` of distinct `ids`, or those at `indices`. Their gradient flows to this weight."""
        self.record_read()
        return _AttachRows.apply(self, ids, rows, padding_index, indices)  # type: ignore[no-any-return, no-untyped-call]

    def record_read(self) -> None:
        """Call it before a forward pass uses pulled rows."""
        self.matrix.admit_read()
        self.is_read = True

    def __getitem__(self, index: Any) -> torch.Tensor:
        """`weight[ids]` is a lookup, which transfers only those rows."""
        if isinstance(index, torch.Tensor) and index.dtype in (torch.int32, torch.int64):
            refuse_tracing(index)
            if index.dim() == 0 and self.matrix.is_bounded and not torch.is_grad_enabled():
                return super().__getitem__(int(index))  # As for an ordinary tensor, this is a view.
            ids, indices = find_distinct_ids(index.long().numpy(force=True))
            if self.matrix.row_count is None or ((ids >= 0) & (ids <= self.matrix.row_count - 1)).all():
                if not torch.is_grad_enabled():  # As in `weight[ids] = normalize(weight[ids])`.
                    await_rank_pushes(self.table.client)
                is_exact = self.table.client._is_bfloat16 or not self.setup.is_finished
                rows = self.matrix.pull_exact_rows(ids) if is_exact else self.table.pull(ids)
                return self.attach_rows(ids, rows)[torch.from_numpy(indices.reshape(index.shape))]
        return super().__getitem__(index)

    def make_zero_gradient(self) -> GradientRows:
        values = torch.empty(0, self.table.dim, dtype=self.dtype, device=self.device)
        return GradientRows(NO_IDS, values, self.matrix.is_bounded)

    def prepare_push(self, rows: GradientRows) -> tuple[Ids, torch.Tensor]:
        if isinstance(self.matrix, ReplacedMatrix):
            raise UnsupportedOperationError(f"a replaced weight of {self.table.name!r} has a gradient; use the new one")
        if rows.ids is not None:
            return rows.ids, rows.values
        ids = rows.values.any(1).nonzero().flatten()
        return ids, rows.values[ids]


class _AttachRows(torch.autograd.Function):
    @staticmethod
    def forward(
        context: Any,
        weight: TableWeight,
        ids: NDArray[np.int64],
        rows: Rows | torch.Tensor,
        padding_index: int | None,
        indices: torch.Tensor | None,
    ) -> torch.Tensor:
        context.lookup = (weight.matrix, ids, padding_index, indices)
        values = use_on_current_stream(rows, weight.device).to(weight.dtype)
        return values if indices is None else values.index_select(0, indices)

    @staticmethod
    @torch.autograd.function.once_differentiable
    def backward(context: Any, values: torch.Tensor) -> tuple[ServerGradient, None, None, None, None]:
        matrix, ids, padding_index, indices = read_lookup(context)
        if indices is not None:
            values = sum_by_index(values, indices, len(ids))
        if padding_index is not None:
            ids = np.delete(ids, padding_index)
            values = torch.cat([values[:padding_index], values[padding_index + 1 :]])
        gradient = ServerGradient(GradientRows(ids, values.detach(), matrix.is_bounded), matrix.shape)
        return gradient, None, None, None, None


def _call_factory(operator: Operator, view: WeightView, *args: Any, **kwargs: Any) -> Any:
    scalar = torch.empty((), dtype=view.dtype, device=view.device)
    if operator.overloadpacket in _CONSTANT_FACTORIES and view.numel() > _MAX_ALLOCATED_CONSTANT_ELEMENT_COUNT:
        # torch.optim.Adagrad allocates state for every parameter that it is given, and never uses this one's.
        return operator(scalar, *args, **kwargs).expand(view.shape)
    return operator(scalar.expand(view.shape), *args, **kwargs)


def _call_with_rows(operator: Operator, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
    """Calls `operator` with ordinary tensors instead of the views, and writes back those that it modifies."""
    refuse_layout_change(operator, args, kwargs)
    views = [leaf for leaf in tree_leaves((args, kwargs)) if isinstance(leaf, WeightView)]
    written_tensors = [view for view in iterate_written_tensors(operator, args, kwargs) if isinstance(view, WeightView)]
    tensors_by_view_id = {}
    with contextlib.ExitStack() as stack:
        for matrix in dict.fromkeys(view.matrix for view in views):
            matrix_views = [view for view in views if view.matrix is matrix]
            ranges = [view._get_id_range() for view in matrix_views]
            ids = range(min(ids.start for ids in ranges), max(ids.stop for ids in ranges))
            if written_views := [view for view in written_tensors if view.matrix is matrix]:
                rows = stack.enter_context(_edit_rows(written_views[0], ids, operator, args, kwargs))
            else:
                if not is_loading():
                    matrix.admit_read()
                    if operator.overloadpacket in (aten.clone, aten._to_copy, aten.copy_, aten.cat, aten.stack):
                        record_copy(matrix.table)
                rows = _convert_rows(matrix.read_rows(ids), matrix_views[0])
            for view in matrix_views:
                offset = view.storage_offset() - ids.start * matrix.table.dim
                tensors_by_view_id[id(view)] = rows.as_strided(view.shape, view.stride(), offset)
        args, kwargs = tree_map_only(WeightView, lambda view: tensors_by_view_id[id(view)], (args, kwargs))
        return operator(*args, **kwargs)


def _refuse_collective(operator: Operator, outputs: Any) -> None:
    for view in tree_leaves(outputs):
        if isinstance(view, WeightView):
            raise UnsupportedOperationError(
                f"{operator.name()} cannot write to the weight of {view.matrix.table.name!r}, whose rows all ranks "
                "already share; skip each chainps.torch.ServerParameter, or pass a clone"
            )


def _get_edit_kind(operator: Operator, args: tuple[Any, ...]) -> EditKind:
    name = operator.overloadpacket.__name__
    if name in ("index_put_", "put_") and len(args) > 3 and args[3]:  # With accumulate=True.
        return EditKind.ADDITION
    return get_edit_kind(name)


def _check_equal_writes(
    view: WeightView, operator: Operator, arguments: Any, group: "distributed.ProcessGroup"
) -> None:
    """Waits for all ranks. Only the first one's write is sent, so a different write of another would be lost."""
    targets = [(operator.name(), [_describe_argument(leaf) for leaf in tree_leaves(arguments)])] * group.size()
    with torch.inference_mode(False):  # The collective's thread could not write to an inference tensor.
        distributed.all_gather_object(targets, targets[0], group)
    if any(target != targets[0] for target in targets):
        raise UnsupportedOperationError(
            f"{operator.name()} writes to other rows of {view.matrix.table.name!r}, or other values, than on another "
            "rank; under DistributedDataParallel all ranks must make the same writes, so broadcast the operands, or "
            "write a rank's own with Table.assign()"
        )


def _describe_argument(value: object) -> object:
    if isinstance(value, WeightView):
        return value.matrix.table.name, tuple(value.shape), value.stride(), value.storage_offset()
    if isinstance(value, torch.Tensor):
        values = value.materialize() if isinstance(value, VirtualTensor) else value.detach().to_dense()
        values = values.flatten().to("cpu", memory_format=torch.contiguous_format, copy=True)
        return tuple(value.shape), zlib.crc32(values.view(torch.uint8).numpy().data)
    return repr(value) if isinstance(value, int | float | str) else None  # The repr of NaN equals itself.


@contextlib.contextmanager
def _edit_rows(
    view: WeightView, ids: range, operator: Operator, args: tuple[Any, ...], kwargs: dict[str, Any]
) -> Iterator[torch.Tensor]:
    matrix, name, is_load = view.matrix, operator.overloadpacket.__name__, is_loading()
    is_whole, extent = (
        view.numel() == matrix.shape[0] * matrix.shape[1],
        (view.shape, view.stride(), view.storage_offset()),
    )
    matrix.check_size(len(ids))
    is_local = not is_load and matrix.admit_write(name, None if is_whole else ids, None if is_whole else repr(extent))
    # Under DistributedDataParallel every rank makes the same write, which must be applied once.
    group = None if is_local or (is_load and not matrix.setup.is_finished) else matrix.setup.get_writer_group()
    if group is not None and is_loading_tied_entries(lambda p: isinstance(p, WeightView) and p.matrix is view.matrix):
        group = None  # As for an untied embedding, any subset of the ranks may load.
    if group is not None:
        view.matrix.table.client._native.flush(None)
        _check_equal_writes(view, operator, (args, kwargs), group)  # The rows now include every rank's pushes.
        forget_rank_pushes(view.matrix.table.client)
    if group is not None and group.rank() != 0:
        view.matrix.write_count += 1
        if not is_load:
            follow_edit(view.matrix.table, len(ids))
        elif not is_keeping_rows():
            load_once(view.matrix.table, lambda: None)
        yield _convert_rows(view.matrix.read_rows(ids), view)
        distributed.barrier(group)
    else:
        with view.matrix.edit_rows(ids, _get_edit_kind(operator, args), name) as rows:
            stored, converted = torch.from_numpy(rows), _convert_rows(rows, view)
            yield converted
            if converted.data_ptr() != stored.data_ptr():  # Elements that did not change keep their precision.
                converted = converted.cpu()
                stored.copy_(torch.where(converted == stored.to(converted.dtype), stored, converted.float()))
            if group is not None:
                distributed.barrier(group)  # The other ranks have finished their reads of the old values.
    if group is not None:
        distributed.barrier(group)


def _convert_rows(rows: Rows, view: WeightView) -> torch.Tensor:
    return torch.from_numpy(rows).to(view.device, view.dtype)

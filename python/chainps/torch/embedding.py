"""Replacements for `torch.nn.Embedding` and `torch.nn.EmbeddingBag`.

Both pull the distinct rows of a batch, and pass them to PyTorch's own function as a small weight matrix. They derive
from their namesakes, because programs select the modules to initialize with `isinstance(module, nn.Embedding)`.
"""

import copy
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple, Self

import numpy as np
import torch
from numpy.typing import ArrayLike, NDArray
from torch.nn import functional

from chainps import _native
from chainps._arguments import check_type, convert_ids, convert_integer
from chainps._native import find_distinct_ids
from chainps.client import Client
from chainps.errors import ArgumentTypeError, IdOutOfRangeError, InvalidArgumentError, UnsupportedOperationError
from chainps.initializers import Initializer, Normal
from chainps.optimizers import Optimizer
from chainps.row_policy import RowPolicy
from chainps.table import Ids, Rows, Table
from chainps.torch.embeddings.columns import column_predictor
from chainps.torch.embeddings.matrix import TableMatrix
from chainps.torch.embeddings.weight import TableWeight
from chainps.torch.embeddings.weight_state import convert_entry, save_entry
from chainps.torch.load_policy import check_whole_load, entry_checks, is_keeping_rows
from chainps.torch.module import InputIds, Selection, ServerModule, refuse_tracing, run_eagerly
from chainps.torch.server_tables.opening import TableSettings
from chainps.torch.server_tables.reads import compute_initial_rows
from chainps.torch.server_tables.record import ORIGIN_ROW, encode_integer, write_records
from chainps.torch.state_dicts.aliases import add_copied_entry
from chainps.torch.state_dicts.loads import check_load
from chainps.torch.tensors.device import DeviceIds, deduplicate_ids, is_accelerator, use_on_current_stream

_SERVER_ATTRIBUTES = ("client", "_prefetches", "_forward_count")


class _Lookup(NamedTuple):
    """The pulled `rows` of the distinct `ids`, and the index in those of each input id and of the padding id."""

    ids: NDArray[np.int64]
    rows: Rows | torch.Tensor
    indices: torch.Tensor
    padding_index: int | None

    def attach_rows(self, weight: TableWeight, indices: torch.Tensor | None = None) -> torch.Tensor:
        return weight.attach_rows(self.ids, self.rows, self.padding_index, indices)


class _EmbeddingBase(ServerModule):
    weight: TableWeight

    def __init__(
        self,
        num_embeddings: int | None,
        embedding_dim: int,
        padding_idx: int | None = None,
        max_norm: float | None = None,
        norm_type: float = 2.0,
        scale_grad_by_freq: bool = False,
        sparse: bool = False,
        _weight: torch.Tensor | None = None,
        _freeze: bool = False,
        *,
        device: torch.device | str | None = None,
        dtype: torch.dtype | None = None,
        client: Client,
        name: str,
        optimizer: Optimizer | None = None,
        initializer: Initializer | None = None,
        row_policy: RowPolicy | None = None,
        create: bool = True,
    ) -> None:
        super().__init__(client)
        self.max_norm = max_norm
        if num_embeddings is not None:
            num_embeddings = convert_integer("num_embeddings", num_embeddings, minimum=1, maximum=2**63)
        embedding_dim = convert_integer("embedding_dim", embedding_dim, minimum=1, maximum=_native.MAX_DIM)
        if _weight is not None and _weight.shape != (num_embeddings, embedding_dim):
            raise InvalidArgumentError(f"_weight must have shape {num_embeddings, embedding_dim}, got {_weight.shape}")
        self.num_embeddings = num_embeddings
        self.embedding_dim = embedding_dim
        self.padding_idx = None if padding_idx is None else _convert_padding_id(padding_idx, num_embeddings)
        self.scale_grad_by_freq = scale_grad_by_freq
        self.norm_type, self.sparse = norm_type, sparse
        removes_rows = isinstance(row_policy, RowPolicy) and row_policy._can_remove_rows()
        if _weight is not None and removes_rows and initializer is None:
            raise InvalidArgumentError(
                f"row_policy={row_policy} removes pretrained rows, which do not return; pass the initializer that "
                "they then read as, such as initializer=chainps.Zeros()"
            )
        # With `_weight` no row of this module comes from the initializer, so any existing one is accepted.
        required_initializer = initializer if _weight is None else None
        settings = TableSettings(client, optimizer, required_initializer, initializer or Normal(), create, row_policy)
        table, is_created = settings.open_table(name, embedding_dim)
        matrix = TableMatrix(table, num_embeddings)
        matrix.setup.can_adopt, matrix.setup.is_sparse = create, _weight is None
        matrix.has_declared_initializer = initializer is not None or not create
        if is_created:
            write_records(client, {table: encode_integer(ORIGIN_ROW, matrix.setup.row_counts[table])})
        if _weight is not None:
            matrix.admit_initial_values()
            matrix.setup.propose_pretrained_rows(table, _weight.to(torch.float32, copy=True).numpy(force=True))
        elif self.padding_idx is not None:
            matrix.initialize_padding(self.padding_idx)
        template = (torch.empty if _weight is None else _weight.new_empty)(0, device=device, dtype=dtype)
        self.weight = TableWeight.create(matrix, template, requires_grad=not _freeze)

    @classmethod
    def from_table(cls, table: Table, num_embeddings: int | None = None, **options: Any) -> Self:
        """Opens an existing table, such as `client.get_table(name)`, with its own dimension and settings."""
        check_type("table", table, Table, "a chainps.Table")
        return cls(num_embeddings, table.dim, client=table.client, name=table.name, create=False, **options)

    @classmethod
    def from_pretrained(cls, embeddings: torch.Tensor, freeze: bool = True, **options: Any) -> Self:
        """Proposes `embeddings` for the rows that are not initialized yet, so a restart loses no training."""
        if embeddings.dim() != 2:
            raise InvalidArgumentError(f"embeddings must have 2 dimensions, got shape {tuple(embeddings.shape)}")
        return cls(len(embeddings), embeddings.shape[1], _weight=embeddings, **options).requires_grad_(not freeze)

    def __deepcopy__(self, memo: dict[int, Any]) -> torch.nn.Module:
        """Returns the torch.nn module with the current rows, as a best model or a moving average needs."""
        local_class = {Embedding: torch.nn.Embedding, EmbeddingBag: torch.nn.EmbeddingBag}.get(type(self))
        if local_class is None or not self.weight.matrix.can_materialize(len(self.weight)):
            raise UnsupportedOperationError(
                f"{self} has no local copy, because it is a subclass, or num_embeddings is None or too large; keep "
                "model.state_dict() instead, and return to it with load_state_dict()"
            )
        module: torch.nn.Module = object.__new__(local_class)
        memo[id(self)] = module
        state = self.__getstate__()  # type: ignore[no-untyped-call]
        attributes = {key: value for key, value in state.items() if key not in _SERVER_ATTRIBUTES}
        module.__setstate__(copy.deepcopy(attributes, memo) | {"max_norm": None})
        return module

    @property
    def table(self) -> Table:
        return self._get_weight().table

    @property
    def max_norm(self) -> float | None:
        return None

    @max_norm.setter
    def max_norm(self, max_norm: float | None) -> None:
        if max_norm is not None:
            raise InvalidArgumentError(f"max_norm must be None, because a pull cannot modify rows, got {max_norm}")

    def reset_parameters(self) -> None:
        """Returns the rows to the values of the table's initializer."""
        self.weight.matrix.reset_rows()

    def register_parameter(self, name: str, param: torch.nn.Parameter | None) -> None:
        """`module.weight = parameter` writes its values to the table, and ties it to the modules that share it."""
        if name == "weight" and "weight" in self._parameters:
            self.weight.transfer_table(param)
            self._discard_prefetches()
        super().register_parameter(name, param)

    def __delattr__(self, name: str) -> None:
        if name == "weight":
            raise UnsupportedOperationError(
                f"the weight of {self.table.name!r} cannot be removed or reparametrized; transform the output instead"
            )
        super().__delattr__(name)

    def extra_repr(self) -> str:
        return f"{self.num_embeddings}, {self.embedding_dim}, name={self.weight.table.name!r}"

    def _apply(self, fn: Callable[[torch.Tensor], torch.Tensor], recurse: bool = True) -> Self:
        """Implements `to()` and its relatives without transferring the rows."""
        weight = self.weight
        weight.convert_to(fn(torch.empty(0, dtype=weight.dtype, device=weight.device)))
        return super()._apply(  # type: ignore[no-any-return, no-untyped-call]
            lambda tensor: tensor if tensor is weight or tensor is weight.grad else fn(tensor), recurse
        )

    def _get_weight(self) -> TableWeight:
        weight = self._parameters.get("weight")
        if type(weight) is not TableWeight:
            raise UnsupportedOperationError(
                "the weight of a chainps.torch embedding was substituted, as by functional_call(), weight_norm(), FSDP "
                "or DataParallel; transform the module's output instead, or use DistributedDataParallel"
            )
        return weight

    def _get_write_count(self) -> int:
        return self._get_weight().matrix.write_count

    def _convert_input(self, input: Ids) -> NDArray[np.uint64] | DeviceIds:
        refuse_tracing(input)
        if input is None:
            raise ArgumentTypeError(f"ids of {self.table.name!r} must be integers, got None")
        device = self._get_weight().device
        return DeviceIds(input, device) if is_accelerator(device) else convert_ids(input)

    def _select_rows(self, ids: InputIds) -> Selection:
        assert ids is not None
        row_indices: NDArray[np.intp] | torch.Tensor
        if isinstance(ids, DeviceIds):
            if not hasattr(ids, "distinct_ids"):
                deduplicate_ids([ids])
            distinct_ids, row_indices = ids.distinct_ids, ids.row_indices
        elif self.scale_grad_by_freq:  # The gradient of functional.embedding_bag then depends on the order of the rows.
            distinct_ids, row_indices = np.unique(ids.view(np.int64).ravel(), return_inverse=True)
        else:
            distinct_ids, row_indices = find_distinct_ids(ids.view(np.int64))
        if self.num_embeddings is not None and int(distinct_ids.view(np.uint64).max(initial=0)) >= self.num_embeddings:
            raise IdOutOfRangeError(
                f"ids of {self.table.name!r} must be from 0 to {self.num_embeddings - 1}, "
                f"got {distinct_ids.min()} to {distinct_ids.max()}"
            )
        (weight := self._get_weight()).setup.prepare_forward_pass()
        return Selection({weight.table: distinct_ids}, row_indices)

    def _look_up(self, input: ArrayLike) -> _Lookup:
        input_ids = self._convert_input(input)
        selection, rows = column_predictor.fetch_rows(self, input, input_ids)
        parameter = self._get_weight()
        ids = selection.ids[parameter.table]
        assert ids is not None and selection.row_indices is not None
        padding_index = None if self.padding_idx is None else _find_index(ids, self.padding_idx)
        indices = use_on_current_stream(selection.row_indices.reshape(input_ids.shape), parameter.device)
        if padding_index is not None and isinstance(self, Embedding):  # A bag omits the padding row.
            _zero_removed_row(
                parameter.table, ids[padding_index : padding_index + 1], rows[parameter.table][padding_index]
            )
        return _Lookup(ids, rows[parameter.table], indices, padding_index)

    def _save_to_state_dict(self, destination: dict[str, Any], prefix: str, keep_vars: bool) -> None:
        super()._save_to_state_dict(destination, prefix, keep_vars)
        key, weight = prefix + "weight", self._get_weight()
        if is_keeping_rows():
            del destination[key]
        elif not keep_vars:
            add_copied_entry(
                destination, key, weight, lambda: save_entry(weight.matrix, destination, key, weight.device)
            )

    def _load_from_state_dict(
        self,
        state_dict: dict[str, Any],
        prefix: str,
        local_metadata: dict[str, Any],
        strict: bool,
        missing_keys: list[str],
        unexpected_keys: list[str],
        error_msgs: list[str],
    ) -> None:
        check_whole_load()
        key, weight = prefix + "weight", self._get_weight()
        entry = state_dict.pop(key, None)  # PyTorch loads the entries of a subclass, and reports this one as missing.
        super()._load_from_state_dict(
            state_dict, prefix, local_metadata, strict, missing_keys, unexpected_keys, error_msgs
        )
        if entry is None and not is_keeping_rows():
            return
        if strict:
            missing_keys.remove(key)
        if is_keeping_rows() or entry is weight:
            weight.setup.copies.collect_modifications([weight.table.name])
        elif isinstance(entry, torch.Tensor) and entry.shape != (shape := (self.num_embeddings, self.embedding_dim)):
            error_msgs.append(f"size mismatch for {key}: expected shape {shape}, got {tuple(entry.shape)}")
        else:
            weight.matrix.load_rows(convert_entry(weight.matrix, key, entry))


def _check_entries(module: torch.nn.Module, state: Mapping[str, Any], prefix: str) -> None:
    if not isinstance(module, _EmbeddingBase) or (entry := state.get(key := prefix + "weight")) is None:
        return
    shape = (module.num_embeddings, module.embedding_dim)
    if entry is not module._get_weight() and (not isinstance(entry, torch.Tensor) or entry.shape == shape):
        check_load(convert_entry(module.weight.matrix, key, entry))


entry_checks.append(_check_entries)


class Embedding(_EmbeddingBase, torch.nn.Embedding):  # type: ignore[misc]
    """`torch.nn.Embedding` with its rows in the table `name`, which is created if it does not exist.

    With `num_embeddings=None`, every 64-bit integer is an id. `max_norm` is not supported, and `sparse` has no effect.
    An omitted `optimizer` or `initializer` is that of the existing table, or else `SGD()` and `Normal()`. With
    `create=False`, a missing table raises NotFoundError.
    """

    @run_eagerly
    def forward(self, input: ArrayLike) -> torch.Tensor:
        lookup = self._look_up(input)
        if self.scale_grad_by_freq:
            return functional.embedding(lookup.indices, lookup.attach_rows(self.weight), scale_grad_by_freq=True)
        rows = lookup.attach_rows(self.weight, lookup.indices.flatten())  # Its backward pass is faster.
        return rows if lookup.indices.dim() == 1 else rows.view(*lookup.indices.shape, self.embedding_dim)


class EmbeddingBag(_EmbeddingBase, torch.nn.EmbeddingBag):  # type: ignore[misc]
    """`torch.nn.EmbeddingBag` with its rows in a table. `options` are the keyword-only arguments of `Embedding`."""

    def __init__(
        self,
        num_embeddings: int | None,
        embedding_dim: int,
        max_norm: float | None = None,
        norm_type: float = 2.0,
        scale_grad_by_freq: bool = False,
        mode: str = "mean",
        sparse: bool = False,
        _weight: torch.Tensor | None = None,
        include_last_offset: bool = False,
        padding_idx: int | None = None,
        **options: Any,
    ) -> None:
        if mode not in ("sum", "mean", "max"):
            raise InvalidArgumentError(f"mode must be 'sum', 'mean' or 'max', got {mode!r}")
        super().__init__(
            num_embeddings,
            embedding_dim,
            padding_idx,
            max_norm,
            norm_type,
            scale_grad_by_freq,
            sparse,
            _weight,
            **options,
        )
        self.mode = mode
        self.include_last_offset = include_last_offset

    @run_eagerly
    def forward(
        self, input: ArrayLike, offsets: torch.Tensor | None = None, per_sample_weights: torch.Tensor | None = None
    ) -> torch.Tensor:
        lookup = self._look_up(input)
        device = lookup.indices.device  # The whole input may stay on the host.
        return functional.embedding_bag(
            lookup.indices,
            lookup.attach_rows(self.weight),
            offsets.to(device) if isinstance(offsets, torch.Tensor) else offsets,
            scale_grad_by_freq=self.scale_grad_by_freq,
            mode=self.mode,
            per_sample_weights=None if per_sample_weights is None else per_sample_weights.to(device),
            # For a 2-D input, PyTorch 2.6 would drop the last bag, and compute gradients from uninitialized memory.
            include_last_offset=self.include_last_offset and offsets is not None,
            padding_idx=lookup.padding_index,
        )


def _zero_removed_row(table: Table, ids: NDArray[np.int64], row: Rows | torch.Tensor) -> None:
    """No push reaches the padding row, so a RowPolicy removes its zeros, and it then reads as its initial value."""
    (initial_row,) = compute_initial_rows(table, ids)
    tolerance = 2**-7  # The row may have been rounded to bfloat16.
    if isinstance(row, torch.Tensor):
        expected = torch.from_numpy(initial_row).to(row.device, non_blocking=True)
        row.masked_fill_(torch.isclose(row.float(), expected, tolerance).all(), 0)
    elif (abs(row - initial_row) <= tolerance * abs(initial_row)).all():
        row[:] = 0


def _convert_padding_id(padding_idx: int, num_embeddings: int | None) -> int:
    if num_embeddings is None:
        return int(convert_ids(convert_integer("padding_idx", padding_idx, minimum=-(2**63))).view(np.int64))
    return convert_integer("padding_idx", padding_idx, -num_embeddings, num_embeddings - 1) % num_embeddings


def _find_index(ids: NDArray[np.int64], row_id: int) -> int | None:
    (indices,) = (ids == row_id).nonzero()
    return int(indices[0]) if len(indices) else None

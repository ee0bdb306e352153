"""Replacements for `torch.nn.Embedding` and `torch.nn.EmbeddingBag`.

Both pull the distinct rows of a batch, and pass them to PyTorch's own function as a small weight matrix.
"""

import dataclasses
from typing import Any, Self

import numpy as np
import torch
from numpy.typing import ArrayLike, NDArray
from torch.nn import functional

from chainps._arguments import convert_ids, convert_integer
from chainps.client import Client
from chainps.errors import IdOutOfRangeError, InvalidArgumentError
from chainps.initializers import Initializer, Normal
from chainps.optimizers import SGD, Optimizer
from chainps.table import Ids
from chainps.torch.initialization import UNINITIALIZED, initialize_once
from chainps.torch.module import Selection, ServerModule
from chainps.torch.parameter import ServerParameter, find_distinct_ids

_ASSIGNMENT_ELEMENT_COUNT = 1 << 22


@dataclasses.dataclass(frozen=True)
class _Lookup:
    """The arguments of `functional.embedding` for the pulled rows."""

    indices: torch.Tensor
    weight: torch.Tensor
    padding_index: int | None


class _EmbeddingBase(ServerModule):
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
        *,
        device: torch.device | str | None = None,
        dtype: torch.dtype | None = None,
        client: Client,
        name: str,
        optimizer: Optimizer = SGD(),
        initializer: Initializer = Normal(),
    ) -> None:
        super().__init__(client)
        if max_norm is not None:
            raise InvalidArgumentError(f"max_norm must be None, because a pull cannot modify rows, got {max_norm}")
        if num_embeddings is not None:
            num_embeddings = convert_integer("num_embeddings", num_embeddings, minimum=1, maximum=2**63)
        if _weight is not None and _weight.shape != (num_embeddings, embedding_dim):
            raise InvalidArgumentError(f"_weight must have shape {num_embeddings, embedding_dim}, got {_weight.shape}")
        self.num_embeddings = num_embeddings
        self.embedding_dim = embedding_dim
        self.padding_idx = None if padding_idx is None else _convert_padding_id(padding_idx, num_embeddings)
        self.scale_grad_by_freq = scale_grad_by_freq
        self.table = client.create_table(
            name, embedding_dim, optimizer, initializer if _weight is None else UNINITIALIZED
        )
        parameter = torch.nn.Parameter(torch.empty(0, embedding_dim, device=device, dtype=dtype))
        self.touched_rows = ServerParameter.convert_in_place(parameter, self.table)
        self._has_zero_padding = _weight is None
        if _weight is not None:
            self._initialize_rows(_weight)

    @classmethod
    def from_pretrained(cls, embeddings: torch.Tensor, freeze: bool = True, **options: Any) -> Self:
        """Creates a table that holds `embeddings`. If it exists, its rows are kept, so a restart loses no training."""
        if embeddings.dim() != 2:
            raise InvalidArgumentError(f"embeddings must have 2 dimensions, got shape {tuple(embeddings.shape)}")
        return cls(len(embeddings), embeddings.shape[1], _weight=embeddings, **options).requires_grad_(not freeze)

    def extra_repr(self) -> str:
        return f"{self.num_embeddings}, {self.embedding_dim}, name={self.table.name!r}"

    def _initialize_rows(self, weight: torch.Tensor) -> None:
        row_count = _ASSIGNMENT_ELEMENT_COUNT // self.embedding_dim
        chunks = zip(torch.arange(len(weight)).split(row_count), weight.split(row_count), strict=True)
        initialize_once(self.client, self.table.name, [{self.table: chunk} for chunk in chunks])

    def _select_rows(self, input: Ids) -> Selection:
        ids, row_indices = find_distinct_ids(convert_ids(input).view(np.int64))
        if self.num_embeddings is not None and len(ids) > 0 and (ids[0] < 0 or int(ids[-1]) >= self.num_embeddings):
            raise IdOutOfRangeError(
                f"ids of {self.table.name!r} must be from 0 to {self.num_embeddings - 1}, got {ids[0]} to {ids[-1]}"
            )
        return Selection({self.table: ids}, row_indices)

    def _look_up(self, input: ArrayLike) -> _Lookup:
        selection, rows = self._fetch_rows(input)
        ids, parameter = selection.ids[self.table], self.touched_rows
        assert ids is not None and selection.row_indices is not None
        padding_index = None if self.padding_idx is None else _find_index(ids, self.padding_idx)
        if padding_index is not None and self._has_zero_padding:
            rows[self.table][padding_index] = 0
        weight = torch.from_numpy(rows[self.table]).to(parameter)
        if parameter.requires_grad and torch.is_grad_enabled():
            _redirect_gradient(weight, parameter, ids, padding_index)
        indices = torch.from_numpy(selection.row_indices.reshape(np.shape(input))).to(parameter.device)
        return _Lookup(indices, weight, padding_index)

    # The cluster's checkpoints hold the rows, so a state dictionary has no entry for this module.
    def _save_to_state_dict(self, *args: Any, **kwargs: Any) -> None:
        pass

    def _load_from_state_dict(self, state_dict: dict[str, Any], prefix: str, *args: Any, **kwargs: Any) -> None:
        self.touched_rows.grad = None
        self.touched_rows.data = self.touched_rows.new_empty(0, self.embedding_dim)
        super()._load_from_state_dict(
            state_dict | {prefix + "touched_rows": self.touched_rows}, prefix, *args, **kwargs
        )


class Embedding(_EmbeddingBase):
    """`torch.nn.Embedding` with its rows in the table `name`, which is created if it does not exist.

    With `num_embeddings=None`, every 64-bit integer is an id. `max_norm` is not supported, and `sparse` has no effect.
    """

    def forward(self, input: ArrayLike) -> torch.Tensor:
        lookup = self._look_up(input)
        if self.scale_grad_by_freq:
            return functional.embedding(lookup.indices, lookup.weight, scale_grad_by_freq=True)
        rows = lookup.weight.index_select(0, lookup.indices.flatten())  # Its backward pass is faster.
        return rows if lookup.indices.dim() == 1 else rows.view(*lookup.indices.shape, self.embedding_dim)


class EmbeddingBag(_EmbeddingBase):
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

    def forward(
        self, input: ArrayLike, offsets: torch.Tensor | None = None, per_sample_weights: torch.Tensor | None = None
    ) -> torch.Tensor:
        lookup = self._look_up(input)
        return functional.embedding_bag(
            lookup.indices,
            lookup.weight,
            offsets,
            scale_grad_by_freq=self.scale_grad_by_freq,
            mode=self.mode,
            per_sample_weights=per_sample_weights,
            include_last_offset=self.include_last_offset,
            padding_idx=lookup.padding_index,
        )


def _convert_padding_id(padding_idx: int, num_embeddings: int | None) -> int:
    if num_embeddings is None:
        return int(convert_ids(convert_integer("padding_idx", padding_idx, minimum=-(2**63))).view(np.int64))
    return convert_integer("padding_idx", padding_idx, -num_embeddings, num_embeddings - 1) % num_embeddings


def _find_index(sorted_ids: NDArray[np.int64], row_id: int) -> int | None:
    index = int(sorted_ids.searchsorted(row_id))
    return index if index < len(sorted_ids) and sorted_ids[index] == row_id else None


def _redirect_gradient(
    weight: torch.Tensor, parameter: ServerParameter, ids: NDArray[np.int64], padding_index: int | None
) -> None:
    """Makes each backward pass move the gradient of `weight`, without the padding row, to `parameter`."""

    def move_gradient(leaf: torch.Tensor) -> None:
        gradients, leaf.grad = leaf.grad, None
        if gradients is None:
            return
        if padding_index is None:
            parameter.accumulate_rows(ids, gradients)
        else:
            parameter.accumulate_rows(
                np.delete(ids, padding_index), torch.cat([gradients[:padding_index], gradients[padding_index + 1 :]])
            )

    weight.requires_grad_().register_post_accumulate_grad_hook(move_gradient)

"""The replacement for TorchRec's `EmbeddingBagCollection`. It calls TorchRec's objects, and never imports TorchRec."""

import collections
import functools
import sys
from collections.abc import Sequence
from typing import Any

import torch
from torch.nn import functional

from chainps.errors import ArgumentTypeError, InvalidArgumentError
from chainps.initializers import Initializer, Uniform
from chainps.torch.collection import EmbeddingCollection
from chainps.torch.embedding import EmbeddingBag
from chainps.torch.module import run_eagerly


class EmbeddingBagCollection(torch.nn.Module):
    """Takes a `KeyedJaggedTensor` and returns a `KeyedTensor`, with one pull for all tables.

    Args:
        tables: An `EmbeddingBagConfig` for each table, whose name on the servers is `prefix` and its `name`.
        options: `client`, and the other keyword-only arguments of `Embedding`. The default `initializer` has the bounds
            of each config. A custom `init_fn` is a write in setup, and so stores every row.
    """

    def __init__(
        self,
        tables: Sequence[Any],
        is_weighted: bool = False,
        device: torch.device | str | None = None,
        *,
        prefix: str = "",
        **options: Any,
    ) -> None:
        super().__init__()
        self._configs, self._is_weighted = list(tables), is_weighted
        names = [config.name for config in self._configs]
        if not names or len(set(names)) < len(names):
            raise InvalidArgumentError(f"tables must have one or more distinct names, got {names!r:.200}")
        self.embedding_bags = EmbeddingCollection()
        for config in self._configs:
            config.feature_names = config.feature_names or [config.name]
            initializer, has_custom_function = _convert_initializer(config)
            module = self.embedding_bags[config.name] = EmbeddingBag(
                config.num_embeddings,
                config.embedding_dim,
                mode=config.pooling.name.lower(),
                include_last_offset=True,
                device=device,
                dtype=torch.float32 if config.data_type.name == "FP32" else torch.float16,
                name=prefix + config.name,
                initializer=options.get("initializer", initializer),
                **{key: value for key, value in options.items() if key != "initializer"},
            )
            if has_custom_function:
                config.init_fn(module.weight)
        features = [(feature, config) for config in self._configs for feature in config.feature_names]
        table_counts = collections.Counter(feature for feature, _ in features)
        self._keys = [f"{name}@{config.name}" if table_counts[name] > 1 else name for name, config in features]
        self._dims = [config.embedding_dim for _, config in features]

    @property
    def device(self) -> torch.device:
        return next(self.parameters()).device

    def embedding_bag_configs(self) -> list[Any]:
        return self._configs

    def is_weighted(self) -> bool:
        return self._is_weighted

    def reset_parameters(self) -> None:
        for config, module in zip(self._configs, self.embedding_bags.values(), strict=True):
            has_custom_function = _convert_initializer(config)[1]
            config.init_fn(module.weight) if has_custom_function else module.reset_parameters()  # type: ignore[operator]

    @run_eagerly
    def prefetch(self, features: Any) -> None:
        """Calls `chainps.torch.prefetch` for a later forward pass with `features`, which may still be on the host."""
        self.embedding_bags.prefetch(self._split_features(features))

    @run_eagerly
    def forward(self, features: Any) -> Any:
        outputs, jagged_tensors = self.embedding_bags(self._split_features(features)), features.to_dict()
        columns: list[tuple[str, torch.Tensor]] = []  # A table may list a feature twice.
        for config in self._configs:
            bag_counts = [len(jagged_tensors[name].lengths()) for name in config.feature_names]
            parts = outputs[config.name].split(bag_counts) if len(bag_counts) > 1 else [outputs[config.name]]
            columns += zip(config.feature_names, parts, strict=True)
        if (inverse_indices := features.inverse_indices_or_none()) is not None:  # Samples share their equal bags.
            indices = dict(zip(inverse_indices[0], inverse_indices[1].to(self.device), strict=True))
            columns = [(name, column.index_select(0, indices[name])) for name, column in columns]
        values = torch.cat([column for _, column in columns], 1).float()
        return _find_output_class(features)(keys=self._keys, length_per_key=self._dims, values=values)

    def _split_features(self, features: Any) -> dict[str, Any]:
        """Returns the arguments of each table's module. The bags of all its features form one batch."""
        _find_output_class(features)
        jagged_tensors, inputs = features.to_dict(), {}
        for config in self._configs:
            if missing_names := [name for name in config.feature_names if name not in jagged_tensors]:
                raise InvalidArgumentError(f"features lacks the keys {missing_names} of the table {config.name!r}")
            parts = [jagged_tensors[name] for name in config.feature_names]
            offsets = functional.pad(_concatenate(parts, "lengths").cumsum(0), (1, 0)) if parts[1:] else None
            inputs[config.name] = (
                _concatenate(parts, "values"),
                parts[0].offsets() if offsets is None else offsets,
                _concatenate(parts, "weights") if self._is_weighted else None,
            )
        return inputs


def _concatenate(parts: list[Any], method_name: str) -> torch.Tensor:
    tensors = [getattr(part, method_name)() for part in parts]
    return tensors[0] if len(tensors) == 1 else torch.cat(tensors)


def _convert_initializer(config: Any) -> tuple[Initializer, bool]:
    """Also returns whether `init_fn` differs from that initializer. By default it is a partial `nn.init.uniform_`."""
    low, high, function = config.get_weight_init_min(), config.get_weight_init_max(), config.init_fn
    is_uniform = isinstance(function, functools.partial) and function.func is torch.nn.init.uniform_
    return Uniform(low, high), not (function is None or (is_uniform and function.keywords == {"a": low, "b": high}))


def _find_output_class(features: object) -> Any:
    """Returns the `KeyedTensor` of the module that defines the class of `features`."""
    for base_class in type(features).__mro__:
        if output_class := getattr(sys.modules.get(base_class.__module__), "KeyedTensor", None):
            return output_class
    raise ArgumentTypeError(f"features must be a KeyedJaggedTensor, got {type(features).__name__}")

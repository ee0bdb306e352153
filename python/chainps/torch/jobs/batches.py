"""Divides a dataset into numbered batches that do not depend on the number of ranks."""

import functools
from collections.abc import Iterable, Sized
from typing import Any

import numpy as np
from torch.utils.data import DataLoader, IterableDataset

from chainps._arguments import check_type, convert_integer
from chainps.errors import ArgumentTypeError, InvalidArgumentError
from chainps.torch.jobs.fingerprint import compute_item_checksums, compute_order_checksums, select_sample_indices


class EpochBatches:
    def __init__(
        self,
        dataset: Any,
        epoch: int,
        batch_size: int | None,
        shuffle: bool,
        seed: int,
        accumulation_steps: int,
        loader_options: dict[str, Any],
    ) -> None:
        if (
            isinstance(dataset, IterableDataset)
            or not isinstance(dataset, Sized)
            or not hasattr(dataset, "__getitem__")
        ):
            raise ArgumentTypeError(
                f"dataset must have a length and be indexable, like a list, a range or a map-style Dataset, got "
                f"{type(dataset).__name__}; instead of a DataLoader, pass its dataset and its keyword arguments, "
                "and for a stream a chainps.Queue, or a loader with state_dict() and load_state_dict()"
            )
        for option in ("sampler", "batch_sampler", "in_order"):
            if option in loader_options:
                raise InvalidArgumentError(f"{option} must be omitted, because the job orders and divides the batches")
        self._dataset: Any = dataset
        self._epoch = epoch
        self._batch_size = None if batch_size is None else convert_integer("batch_size", batch_size, minimum=1)
        self._seed = convert_integer("seed", seed) if check_type("shuffle", shuffle, bool, "a bool") else None
        self._loader_options = dict(loader_options)
        self.batch_count, remainder = divmod(len(dataset), self._batch_size or 1)
        if not self._loader_options.pop("drop_last", False) and remainder:
            self.batch_count += 1
        self.unit_size = convert_integer("accumulation_steps", accumulation_steps, minimum=1)
        self.unit_count = -(-self.batch_count // self.unit_size)

    def describe_batching(self) -> dict[str, Any]:
        """Returns what determines the samples of each batch. An unshuffled sequence of batches may be extended."""
        is_extensible = self._batch_size is None and self._seed is None and self.unit_size == 1
        length = None if is_extensible else len(self._dataset)
        batching = {"batch_size": self._batch_size, "shuffle_seed": self._seed, "dataset_length": length}
        return batching | ({"accumulation_steps": self.unit_size} if self.unit_size > 1 else {})

    def describe_data(self) -> dict[str, int]:
        """Returns the length, and by index the checksums of some items."""
        length = len(self._dataset)
        return {"length": length} | compute_item_checksums(self._dataset, select_sample_indices(length))

    def has_data(self, identity: dict[str, int]) -> bool:
        """Returns whether the dataset equals or extends the one for which `describe_data` has returned `identity`."""
        checksums = compute_item_checksums(self._dataset, [int(key) for key in identity if key != "length"])
        if any(identity[key] != checksum for key, checksum in checksums.items()):
            return False
        return len(self._dataset) == identity["length"] or (len(self._dataset) > identity["length"] and bool(checksums))

    @functools.cached_property
    def order_checksums(self) -> dict[str, list[int]]:
        return compute_order_checksums(self._dataset)

    def is_reordered(self, old_checksums: dict[str, list[int]]) -> bool:
        """Tests for the same entries in another order. Other entries may be right, as with new negative samples."""
        pairs = [(old_checksums[name], new) for name, new in self.order_checksums.items() if name in old_checksums]
        return any(old[0] == new[0] and old[1] != new[1] for old, new in pairs)

    def load_batches(self, batch_indices: Iterable[int]) -> Iterable[Any]:
        order: Any = range(len(self._dataset))
        if self._seed is not None:
            order = np.random.default_rng([self._seed, self._epoch]).permutation(len(order))
        if (size := self._batch_size) is None:
            sampler = (int(order[index]) for index in batch_indices)
            return DataLoader(self._dataset, batch_size=None, sampler=sampler, **self._loader_options)
        batch_sampler = (list(map(int, order[index * size : (index + 1) * size])) for index in batch_indices)
        return DataLoader(self._dataset, batch_sampler=batch_sampler, **self._loader_options)

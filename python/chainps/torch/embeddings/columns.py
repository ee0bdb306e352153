"""Gives a model that calls its embeddings one by one a single round trip, instead of one per module.

A column is the input of a lookup, as a part of a source tensor. The sources are the model's arguments, as in
`embedding(batch[name])`, or else the tensor of which the inputs are views, as in `embedding(hashed_ids[:, i])`. A
column group is a sequence of lookups, by distinct modules, with the same sources. Its first lookup also pulls for the
modules that followed it last time, with the ids that are now in their columns. This is only a prediction: a module uses
those rows only if its actual ids are equal, and they are discarded with the group. The program has not asked for a
prediction, so it must not be older than a row that the process has read, or a push that was acknowledged, by then.
"""

import contextlib
import threading
import weakref
from typing import NamedTuple

import torch
from torch.multiprocessing.reductions import StorageWeakRef

from chainps.errors import InvalidArgumentError, NotFoundError
from chainps.table import pull_counts
from chainps.torch.embeddings.call_arguments import list_id_arguments
from chainps.torch.module import (
    InputIds,
    PrefetchKey,
    PulledRows,
    Selection,
    ServerModule,
    merge_selections,
    pull_selections,
)


class _Layout(NamedTuple):
    """Identifies a tensor's elements without keeping them alive."""

    storage: StorageWeakRef  # Unlike an address, it does not match a later tensor that reuses the memory.
    shape: torch.Size
    strides: tuple[int, ...]
    offset: int


class _Column(NamedTuple):
    get_module: "weakref.ref[ServerModule]"
    layout: _Layout
    source_index: int
    source_layout: _Layout


class _Prediction(NamedTuple):
    key: PrefetchKey
    selection: Selection
    rows: PulledRows
    pull_count: int  # Of the module's table, including this pull.


class _Sources:
    def __init__(self, tensors: list[torch.Tensor]) -> None:
        self._indices_by_layout = {_get_layout(tensor): index for index, tensor in enumerate(tensors)}
        self._layouts_by_storage = {layout.storage: layout for layout in self._indices_by_layout}

    def find_source(self, layout: _Layout) -> tuple[int, _Layout] | None:
        """Returns the index and layout of the source that has `layout`, or else of one that shares its storage."""
        source = layout if layout in self._indices_by_layout else self._layouts_by_storage.get(layout.storage)
        return None if source is None else (self._indices_by_layout[source], source)


class _ColumnPredictor(threading.local):
    def __init__(self) -> None:
        self._groups_by_first_module = weakref.WeakKeyDictionary[ServerModule, dict[int, _Column]]()
        self._client_state: object = None
        self._sources = _Sources([])
        self._group: dict[int, _Column] = {}  # By id() of the module.
        self._predictions = weakref.WeakKeyDictionary[ServerModule, _Prediction]()

    def fetch_rows(self, module: ServerModule, input: object, ids: InputIds) -> tuple[Selection, PulledRows]:
        """Returns the rows of `ids`, which are the converted `input`. Evaluation reads them at the time of its call."""
        if (
            module._has_prefetches()
            or type(input) is not torch.Tensor
            or not (module.training and torch.is_grad_enabled())
        ):
            return module._fetch_rows(ids)
        layout = _get_layout(input)
        # A push, its acknowledgement or a sync ends the group, because the lookups after it must reflect it.
        client = module.client
        client_state = (id(client), client._update_count, client._native.get_last_step())
        if client_state != self._client_state or id(module) in self._group or not self._sources.find_source(layout):
            self._client_state = client_state
            self._start_group(module, input)
        source = self._sources.find_source(layout)
        assert source is not None
        self._group[id(module)] = _Column(weakref.ref(module), layout, *source)
        prediction = self._predictions.pop(module, None)
        if (
            prediction is None
            or prediction.key != module._make_key(ids)
            or prediction.pull_count != _count_pulls(prediction.selection)
        ):
            return module._fetch_rows(ids)
        return prediction.selection, prediction.rows

    def _start_group(self, module: ServerModule, input: torch.Tensor) -> None:
        tensors = list_id_arguments()
        self._sources = _Sources(tensors)
        if not self._sources.find_source(_get_layout(input)):
            tensors = [input]
            self._sources = _Sources(tensors)
        previous_columns = list(self._groups_by_first_module.get(module, {}).values())
        self._group = self._groups_by_first_module[module] = {}
        self._predictions.clear()
        if len(previous_columns) > 1:
            # A wrong prediction may have invalid ids, a dropped table or too many rows. Each module then pulls for
            # itself, and reports only the errors of its actual input.
            with contextlib.suppress(InvalidArgumentError, NotFoundError):
                self._pull_predictions(_predict_inputs(previous_columns, tensors))

    def _pull_predictions(self, inputs: dict[ServerModule, InputIds]) -> None:
        selections = merge_selections(inputs)
        counts = {module: _count_pulls(selection) + 1 for module, selection in selections.items()}
        rows = pull_selections(selections.values())
        for module, selection in selections.items():
            self._predictions[module] = _Prediction(module._make_key(inputs[module]), selection, rows, counts[module])


def _count_pulls(selection: Selection) -> int:
    (table,) = selection.ids
    return pull_counts[table.name]


def _get_layout(tensor: torch.Tensor) -> _Layout:
    storage = StorageWeakRef(tensor.untyped_storage())
    return _Layout(storage, tensor.shape, tensor.stride(), int(tensor.storage_offset()))


def _predict_inputs(columns: list[_Column], sources: list[torch.Tensor]) -> dict[ServerModule, InputIds]:
    inputs: dict[ServerModule, InputIds] = {}
    with contextlib.suppress(RuntimeError):  # as_strided() refuses a column outside the storage.
        for get_module, layout, source_index, source_layout in columns:
            if (module := get_module()) is None or source_index >= len(sources):
                continue
            source = sources[source_index]
            if layout == source_layout:  # Its length may differ in each batch, as for an EmbeddingBag.
                inputs[module] = module._convert_input(source)
            elif (source.shape, source.stride()) == (source_layout.shape, source_layout.strides):
                offset = source.storage_offset() + layout.offset - source_layout.offset
                inputs[module] = module._convert_input(source.as_strided(layout.shape, layout.strides, offset))
    return inputs


column_predictor = _ColumnPredictor()

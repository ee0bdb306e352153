"""Gives `[embedding(ids[:, i]) for i, embedding in enumerate(embeddings)]` one round trip instead of one per module.

A column group is a sequence of lookups, by distinct modules, whose inputs are views of one tensor. Its first lookup
also pulls for the modules that followed it last time, with the ids that are now at the same relative offsets. This is
only a prediction: a module uses those rows only if its actual ids are equal, and they are discarded with the group.
"""

import contextlib
import threading
import weakref
from typing import NamedTuple

import torch

from chainps._arguments import convert_ids
from chainps.errors import InvalidArgumentError, NotFoundError
from chainps.table import Rows, Table
from chainps.torch.module import InputIds, Selection, ServerModule, merge_selections


class _Column(NamedTuple):
    get_module: "weakref.ref[ServerModule]"
    shape: torch.Size
    strides: tuple[int, ...]
    offset: int


class _Prediction(NamedTuple):
    key: tuple[int, bytes]
    selection: Selection
    rows: dict[Table, Rows]


class _ColumnPredictor(threading.local):
    def __init__(self) -> None:
        self._groups_by_first_module = weakref.WeakKeyDictionary[ServerModule, dict[int, _Column]]()
        self._group_key: object = None
        self._group: dict[int, _Column] = {}  # By id() of the module.
        self._predictions = weakref.WeakKeyDictionary[ServerModule, _Prediction]()

    def fetch_rows(self, module: ServerModule, input: object, ids: InputIds) -> tuple[Selection, dict[Table, Rows]]:
        """Returns the rows of `ids`, which are the converted `input`. Evaluation reads them at the time of its call."""
        if module._prefetches or type(input) is not torch.Tensor or not (module.training and torch.is_grad_enabled()):
            return module._fetch_rows(ids)
        # A push or sync ends the group, because the lookups after it must reflect it.
        group_key = (input.untyped_storage().data_ptr(), id(module.client), module.client._update_count)
        if group_key != self._group_key or id(module) in self._group:
            previous_columns = list(self._groups_by_first_module.get(module, {}).values())
            self._group_key = group_key
            self._group = self._groups_by_first_module[module] = {}
            self._predictions.clear()
            if len(previous_columns) > 1:
                # A wrong prediction may have invalid ids, a dropped table or too many rows. Each module then pulls for
                # itself, and reports only the errors of its actual input.
                with contextlib.suppress(InvalidArgumentError, NotFoundError):
                    self._pull_predictions(module, _predict_inputs(previous_columns, input))
        self._group[id(module)] = _Column(weakref.ref(module), input.shape, input.stride(), int(input.storage_offset()))
        prediction = self._predictions.pop(module, None)
        if prediction is None or prediction.key != module._make_key(ids):
            return module._fetch_rows(ids)
        return prediction.selection, prediction.rows

    def _pull_predictions(self, first_module: ServerModule, inputs: dict[ServerModule, InputIds]) -> None:
        selections, ids = merge_selections(inputs)
        rows = first_module.client.pull(ids)
        for module, selection in selections.items():
            self._predictions[module] = _Prediction(module._make_key(inputs[module]), selection, rows)


def _predict_inputs(columns: list[_Column], first_input: torch.Tensor) -> dict[ServerModule, InputIds]:
    inputs: dict[ServerModule, InputIds] = {}
    if (first_input.shape, first_input.stride()) == (columns[0].shape, columns[0].strides):
        shift = first_input.storage_offset() - columns[0].offset
        with contextlib.suppress(RuntimeError):  # as_strided() refuses a column outside the storage.
            for get_module, shape, strides, offset in columns:
                if (module := get_module()) is not None:
                    inputs[module] = convert_ids(first_input.as_strided(shape, strides, offset + shift))
    return inputs


column_predictor = _ColumnPredictor()

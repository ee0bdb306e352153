"""Pulling and prefetching, for all kinds of modules."""

import collections
import contextlib
import dataclasses
import threading
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import Any, NamedTuple, NoReturn, TypeAlias, TypeVar, cast

import numpy as np
import torch
from numpy.typing import NDArray

from chainps._arguments import check_type, convert_ids
from chainps.client import Client
from chainps.errors import ArgumentTypeError, InvalidArgumentError, UnsupportedOperationError
from chainps.future import Future
from chainps.table import Ids, Table
from chainps.torch.jobs.gate import get_gate
from chainps.torch.tensors.device import DeviceIds, DevicePull, are_all_equal, deduplicate_ids

InputIds: TypeAlias = NDArray[np.uint64] | DeviceIds | None  # The result of `_convert_input`. None for a `Dense`.
PrefetchKey: TypeAlias = tuple[tuple[int, int, int], bytes | DeviceIds | None]
PulledRows: TypeAlias = dict[Table, Any]  # Arrays, or for `DeviceIds` tensors on their device.

_MAX_PREFETCH_DEPTH = 8  # In addition to the client's max_pending_steps.

_Function = TypeVar("_Function", bound=Callable[..., Any])


def run_eagerly(function: _Function) -> _Function:
    """Keeps torch.compile from tracing `function`, which would recompile the client's code for each batch."""
    return cast(_Function, torch.compiler.disable(function))


class Selection(NamedTuple):
    """The rows that one forward pass reads."""

    ids: Mapping[Table, NDArray[np.int64] | None]
    row_indices: NDArray[np.intp] | torch.Tensor | None = None  # For each input id, the index of its row in the pull.


@dataclasses.dataclass(eq=False)
class _Prefetch:
    key: PrefetchKey
    selection: Selection
    future: Future[PulledRows] | DevicePull
    forward_count: int  # The module's, when the pull started.


class _CurrentPulls(threading.local):
    """Those that a collection has started for its forward pass in this thread, by the id() of their module."""

    def __init__(self) -> None:
        self.entries: dict[int, _Prefetch] = {}


_current_pulls = _CurrentPulls()


class ServerModule(torch.nn.Module):
    """A module whose forward pass pulls its parameters, unless they were prefetched."""

    def __init__(self, client: Client) -> None:
        torch.nn.Module.__init__(self)  # The constructor of an embedding's torch.nn base class would allocate a weight.
        self.client = check_type("client", client, Client, "the result of chainps.connect()")
        self._prefetches = collections.deque[_Prefetch](maxlen=_MAX_PREFETCH_DEPTH + client.max_pending_steps)
        self._forward_count = 0

    def __reduce_ex__(self, protocol: Any) -> NoReturn:
        raise ArgumentTypeError(
            f"a chainps.torch.{type(self).__name__} cannot be pickled, because its parameters are on the servers; save "
            "its state_dict() or copy.deepcopy(model), or construct a module with the same name in each process"
        )

    def __prepare_scriptable__(self) -> NoReturn:
        raise _make_tracing_error()

    def prefetch(self, input: Ids = None) -> None:
        """Calls `chainps.torch.prefetch` for this module alone."""
        prefetch({self: input})

    def _convert_input(self, input: Ids) -> InputIds:
        refuse_tracing(input)
        return None if input is None else convert_ids(input)

    def _select_rows(self, ids: InputIds) -> Selection:
        raise NotImplementedError

    def _get_write_count(self) -> int:
        raise NotImplementedError

    def _make_key(self, ids: InputIds) -> PrefetchKey:
        """A prefetch serves a forward pass with equal ids, unless a write to the parameters or a sync followed it."""
        # A rollback lowers the write count.
        counts = self._get_write_count(), get_gate(self.client).rollback_count, self.client._sync_count
        return counts, ids.tobytes() if isinstance(ids, np.ndarray) else ids

    def _is_prefetched(self, ids: InputIds) -> bool:
        return bool(self._prefetches) and self._make_key(ids) in (entry.key for entry in list(self._prefetches))

    def _has_prefetches(self) -> bool:
        return bool(self._prefetches) or id(self) in _current_pulls.entries

    def _discard_prefetches(self) -> None:
        self._prefetches.clear()
        self._end_current_pass()

    def _fetch_rows(self, ids: InputIds) -> tuple[Selection, PulledRows]:
        if self._has_prefetches() and (entry := self._take_prefetch(self._make_key(ids))):
            return entry.selection, entry.future.result()
        selection = self._select_rows(ids)
        return selection, pull_selections([selection])

    def _end_current_pass(self) -> None:
        """Discards the rows that the pass has not used, as after an error. They would lack a later pass's pushes."""
        _current_pulls.entries.pop(id(self), None)

    def _take_prefetch(self, key: PrefetchKey) -> _Prefetch | None:
        """Returns the oldest match. Discards skipped and expired entries, so that a much later batch cannot match."""
        self._forward_count += 1
        if (match := _current_pulls.entries.pop(id(self), None)) is not None and match.key != key:
            _current_pulls.entries[id(self)], match = match, None
        entries = list(self._prefetches)  # Other threads may change the deque while the ids are compared.
        match_index = -1 if match else next((index for index, entry in enumerate(entries) if entry.key == key), -1)
        expired_count = self._forward_count - _MAX_PREFETCH_DEPTH - self.client.max_pending_steps
        for index, entry in enumerate(entries):
            if index <= match_index or entry.forward_count <= expired_count:
                with contextlib.suppress(ValueError):
                    self._prefetches.remove(entry)
        return match or (entries[match_index] if match_index >= 0 else None)


@run_eagerly
def prefetch(inputs: Mapping[ServerModule, Ids]) -> None:
    """Starts one pull for the ids that each module will receive, or None for a `Dense`.

    Each module's next forward pass with equal ids uses the result, which may lack pushes submitted after this call.
    `Client.sync` discards it.
    """
    start_pull({module: module._convert_input(input) for module, input in inputs.items()})


def match_next_prefetches(inputs: Mapping[ServerModule, InputIds]) -> dict[ServerModule, InputIds]:
    """Returns the ids of each module's oldest prefetch if all equal `inputs`. Keys then match by their identity."""
    pairs = {
        module: (ids, prefetched_ids)
        for module, ids in inputs.items()
        if isinstance(ids, DeviceIds)
        and (entries := list(module._prefetches))
        and isinstance(prefetched_ids := entries[0].key[1], DeviceIds)
    }
    return {module: pair[1] for module, pair in pairs.items()} if are_all_equal(list(pairs.values())) else {}


def start_pull(inputs: Mapping[ServerModule, InputIds], *, is_for_current_pass: bool = False) -> None:
    """A pull for the current pass is not queued, or using it would discard the prefetches for later passes."""
    while inputs:
        selections = merge_selections(inputs)
        future = _start_merged_pull(selections.values(), is_prefetch=not is_for_current_pass)
        for module, selection in selections.items():
            entry = _Prefetch(module._make_key(inputs[module]), selection, future, module._forward_count)
            if is_for_current_pass:
                _current_pulls.entries[id(module)] = entry
            else:
                module._prefetches.append(entry)
        inputs = {module: inputs[module] for module in inputs if module not in selections}


def merge_selections(inputs: Mapping[ServerModule, InputIds]) -> dict[ServerModule, Selection]:
    """Returns the selections that fit one pull. Of modules with tied weights, only the first fits."""
    if device_ids := [ids for ids in inputs.values() if isinstance(ids, DeviceIds)]:
        deduplicate_ids(device_ids)
    selections = {}
    tables: set[Table] = set()
    for module, input_ids in inputs.items():
        selection = module._select_rows(input_ids)
        if tables.isdisjoint(selection.ids):
            selections[module] = selection
            tables.update(selection.ids)
    return selections


def pull_selections(selections: Collection[Selection]) -> PulledRows:
    if any(isinstance(selection.row_indices, torch.Tensor) for selection in selections):
        return _start_merged_pull(selections, is_prefetch=False).result()
    ids = _merge_ids(selections)
    return get_common_client(ids).pull(ids)


def _start_merged_pull(selections: Collection[Selection], *, is_prefetch: bool) -> Future[PulledRows] | DevicePull:
    client = get_common_client(ids := _merge_ids(selections))
    if not is_prefetch:
        client._await_pending_steps()
    devices = {t: s.row_indices.device for s in selections if isinstance(s.row_indices, torch.Tensor) for t in s.ids}
    return DevicePull(client, ids, list(devices), next(iter(devices.values()))) if devices else client.pull_async(ids)


def _merge_ids(selections: Collection[Selection]) -> dict[Table, Ids]:
    return {table: ids for selection in selections for table, ids in selection.ids.items()}


def refuse_tracing(input: object) -> None:
    """Raises under a tracer, which either has no ids to pull, or would record one batch's rows as constants."""
    if (
        torch._C._is_tracing()
        or torch._C._are_functorch_transforms_active()
        or torch._C._get_dispatch_mode(torch._C._TorchDispatchModeKey.FAKE) is not None
        or isinstance(input, torch.fx.Proxy)
        or (torch.cuda.is_initialized() and torch.cuda.is_current_stream_capturing())
    ):
        raise _make_tracing_error()


def _make_tracing_error() -> UnsupportedOperationError:
    return UnsupportedOperationError(
        "torch.export, torch.fx, torch.jit, torch.func (vmap, grad) and CUDA graphs cannot capture a pull from the "
        "servers; apply them to copy.deepcopy(model), whose parameters are local, or only to the layers after the "
        "embeddings"
    )


def get_common_client(tables: Iterable[Table]) -> Client:
    clients = {table.client for table in tables}
    if len(clients) != 1:
        raise InvalidArgumentError(f"expected chainps.torch modules of exactly one client, got {len(clients)} clients")
    return clients.pop()

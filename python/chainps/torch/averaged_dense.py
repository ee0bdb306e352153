"""Large dense modules that each worker trains locally, and whose changes the servers average."""

import atexit
import contextlib
import copy
import dataclasses
import logging
import math
import random
import threading
import weakref
from collections.abc import Iterator, Mapping
from typing import Any, NoReturn

import numpy as np
import torch
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook
from torch.utils.hooks import RemovableHandle, unserializable_hook

from chainps import _native
from chainps._arguments import (
    check_type,
    convert_float,
    convert_integer,
    convert_string,
    convert_timeout,
    share_timeout,
)
from chainps._snapshot_session import make_write_error
from chainps.client import Client
from chainps.errors import (
    ArgumentTypeError,
    ClosedError,
    ConflictError,
    Error,
    InvalidArgumentError,
    UnsupportedOperationError,
)
from chainps.initializers import Zeros
from chainps.optimizers import SGD
from chainps.snapshot import Snapshot
from chainps.table import Rows, Table
from chainps.torch.dense import LocalDense
from chainps.torch.dense_layers.buffers import INTEGER_INITIALIZER, decode_buffer, encode_buffer
from chainps.torch.load_policy import is_keeping_rows, is_overwriting_rows
from chainps.torch.module import refuse_tracing, run_eagerly
from chainps.torch.parameter import select_server_parameters
from chainps.torch.ranks import wrappers
from chainps.torch.server_tables.module_setup import ModuleSetup
from chainps.torch.server_tables.opening import TableSettings
from chainps.torch.server_tables.proposals import await_claims
from chainps.torch.server_tables.reads import get_exact_table

# Starts the name of the table that counts a module's workers. src/safetensors/table_selection.cc omits these.
_ACTIVITY_PREFIX = "chainps.averaged/"
_SLOT_ROW_COUNT, _SLOT_DIM = 16, 256
_EXIT_TIMEOUT_S = 5.0
_NO_IDS = np.empty(0, np.uint64)  # Select a whole tensor.

_live_modules: "weakref.WeakSet[AveragedDense]" = weakref.WeakSet()


class AveragedDense(torch.nn.Module):
    """A local optimizer trains `module`. Every `sync_interval` steps, its change is added to the servers' copy.

    The module then continues from that copy, which is in the tensors `{name}.{key}`, as for `Dense`. `client.sync()`
    and `client.close()` also send the change. A worker that dies loses the steps since its last synchronization.

    One worker's values at its first forward pass initialize the tensors. Buffers keep the values of their last writer.

    Args:
        sync_interval: The number of backward passes between synchronizations.
        delta_scale: The factor of each change. By default 1 / n, where n workers have synchronized since this
            one last did. See journal/averaged-dense.md.
    """

    def __init__(
        self,
        module: torch.nn.Module,
        *,
        client: Client,
        name: str,
        sync_interval: int = 50,
        delta_scale: float | None = None,
    ) -> None:
        super().__init__()
        self.client = check_type("client", client, Client, "the result of chainps.connect()")
        if client.ranks_per_session > 1:
            raise UnsupportedOperationError(
                f"the AveragedDense {name!r} synchronizes by itself, which the ranks of a shared session cannot; give "
                "it another client, with ranks_per_session=1"
            )
        self.module = check_type("module", module, torch.nn.Module, "a torch.nn.Module")
        self.sync_interval = convert_integer("sync_interval", sync_interval, minimum=1)
        self.delta_scale = None if delta_scale is None else convert_float("delta_scale", delta_scale)
        if self.delta_scale is not None and not 0 < self.delta_scale < math.inf:
            raise InvalidArgumentError(f"delta_scale must be positive and finite, got {delta_scale}")
        self._name = convert_string("name", name)
        parameters = dict(module.named_parameters())
        if not parameters or select_server_parameters(parameters.values()):
            raise InvalidArgumentError(f"module {name!r} must have parameters, and none that is already on the servers")
        for key, parameter in parameters.items():
            if torch.nn.parameter.is_lazy(parameter) or parameter.is_meta or not parameter.is_floating_point():
                raise InvalidArgumentError(f"the parameter {key} of {name!r} has no floating-point values")
        self._parameter_keys = set(parameters)
        self._tables = {key: self._open_tensor(key, tensor) for key, tensor in self._list_tensors().items()}
        if not isinstance(client, Snapshot):  # No worker synchronizes with a snapshot.
            self._activity = _ActivityCounter(client, name)
        self._synchronized_values: dict[str, Rows] = {}  # Empty during the setup.
        self._step_count = 0  # Since the last synchronization.
        self._has_backward_pass = False
        self._is_rolled_back = False  # The local values build on training that was undone.
        self._is_wrapper_called = False  # For the gradients of the next optimizer step.
        self._is_counted = False  # Whether the other workers know that this one trains.
        self._thread_id: int | None = None  # Of the last forward pass or step.
        self._hook_handles: list[RemovableHandle] = []
        self._watch_layers()
        _live_modules.add(self)
        self._register_load_state_dict_pre_hook(self._check_load)  # type: ignore[no-untyped-call]
        self.register_load_state_dict_post_hook(_finish_load)  # type: ignore[no-untyped-call]
        client._sync_handlers.append(self._follow_sync)
        client._checkpoint_handlers.append(self._prepare_checkpoint)
        client._rollback_handlers.append(self._discard_change)
        client._close_handlers.append(self._send_last_change)
        atexit.register(_send_change_at_exit, weakref.ref(self))

    def __reduce_ex__(self, protocol: Any) -> NoReturn:
        raise ArgumentTypeError("an AveragedDense cannot be pickled; save its state_dict() or copy.deepcopy(model)")

    def __deepcopy__(self, memo: dict[int, Any]) -> LocalDense:
        self._pull_trained_values()
        is_watching = bool(self._hook_handles)
        self._unwatch_layers()  # torch.jit and torch.compile could not capture a copy with those hooks.
        try:
            local_dense = LocalDense(copy.deepcopy(self.module, memo))
        finally:
            if is_watching:
                self._watch_layers()
        local_dense.training = self.training
        return local_dense

    def forward(self, *args: Any, **kwargs: Any) -> Any:
        self._prepare_forward()
        return self.module(*args, **kwargs)

    def synchronize(self) -> None:
        """Sends the change since the last synchronization, and continues from the servers' values."""
        if self._synchronized_values:
            self._send_change()
        else:
            self._finish_setup()
        self._pull_values()

    @run_eagerly
    def _prepare_forward(self) -> None:
        refuse_tracing(None)
        if torch._C._current_graph_task_id() != -1:
            return  # Activation checkpointing repeats a forward pass, which must have the same values.
        self._synchronize_if_due()
        self._is_wrapper_called = torch.is_grad_enabled()

    def _synchronize_if_due(self) -> None:
        self._thread_id = threading.get_ident()
        if self._has_backward_pass:
            self._count_worker()
        self._step_count += self._has_backward_pass
        self._has_backward_pass = False
        if not self._synchronized_values or self._is_rolled_back or self._step_count >= self.sync_interval:
            self.synchronize()

    def _watch_layers(self) -> None:
        """Lets the next direct call of a layer pull. Permanent hooks would break the graphs of torch.compile."""
        if not self._hook_handles:
            self._hook_handles = [layer.register_forward_pre_hook(_prepare_layer) for layer in self.module.modules()]

    def _unwatch_layers(self) -> None:
        while self._hook_handles:
            self._hook_handles.pop().remove()

    def _count_worker(self) -> None:
        if not self._is_counted and not isinstance(self.client, Snapshot):
            self._activity.session._native.assign_without_step([self._activity.make_mark()], None)
            self._is_counted = True

    def _list_tensors(self) -> dict[str, torch.Tensor]:
        persistent_keys = self.module.state_dict().keys()
        buffers = {key: value for key, value in self.module.named_buffers() if key in persistent_keys and value.numel()}
        return {**dict(self.module.named_parameters()), **buffers}

    def _read_values(self) -> dict[str, Rows]:
        tensors = self._list_tensors()
        if tensors.keys() != self._tables.keys():
            raise UnsupportedOperationError(
                f"{self._name!r} has gained or lost {sorted(tensors.keys() ^ self._tables.keys())}; complete the "
                "module before passing it to AveragedDense"
            )
        return {
            key: value.detach().to("cpu", torch.float32, copy=True).numpy()
            if key in self._parameter_keys
            else encode_buffer(value)
            for key, value in tensors.items()
        }

    def _open_tensor(self, key: str, tensor: torch.Tensor) -> Table:
        settings = TableSettings(self.client, SGD(lr=1.0), None, Zeros(), True)  # A gradient is the negated change.
        if not tensor.is_floating_point() and not tensor.is_complex():
            settings = dataclasses.replace(settings, default_initializer=INTEGER_INITIALIZER)
        shape = tuple(tensor.shape) if key in self._parameter_keys else encode_buffer(tensor).shape
        return settings.open_tensor(f"{self._name}.{key}" if self._name else key, shape)

    def _finish_setup(self) -> None:
        parameters = set(self.module.parameters())
        if any(not parameters.isdisjoint(wrapper.parameters()) for wrapper in wrappers):
            raise UnsupportedOperationError(
                f"DistributedDataParallel wraps the AveragedDense {self._name!r}, whose ranks would pull different "
                "values; use only one of them"
            )
        rows = {}
        for key, values in self._read_values().items():
            table = self._tables[key]
            rows[table] = np.pad(values.ravel(), (0, -values.size % table.dim)).reshape(-1, table.dim)
        setup = ModuleSetup(f"{self._name}.*", {table: len(rows[table]) for table in rows}, rows.__getitem__)
        setup.is_sparse = False
        for table in rows:
            setup.propose_rows(table)
        setup.prepare_forward_pass()
        if isinstance(self.client, Snapshot):
            return
        if torch.is_grad_enabled() and self.training:  # An evaluator must not reduce the trainers' changes.
            self._count_worker()
        for parameter in parameters:
            requires_grad = parameter.requires_grad  # A frozen one may be unfrozen later.
            parameter.requires_grad_().register_hook(unserializable_hook(lambda _: self._mark_backward_pass()))
            parameter.requires_grad_(requires_grad)

    @run_eagerly
    def _mark_backward_pass(self) -> None:
        self._has_backward_pass = True

    def _send_change(self) -> None:
        values = self._read_values()
        keys = [key for key in values if not np.array_equal(values[key], self._synchronized_values[key])]
        if not keys or self._is_rolled_back:
            self._step_count = 0
            return
        if isinstance(self.client, Snapshot):
            raise make_write_error()
        worker_count = self._activity.count_workers(is_full_interval=self._step_count >= self.sync_interval)
        scale = self.delta_scale or 1 / worker_count
        parts: list[_native.Push] = [self._activity.make_mark()]
        for key in keys:
            if key in self._parameter_keys:
                parts.append((self._tables[key]._native, _NO_IDS, self._synchronized_values[key] - values[key], scale))
            else:
                parts.append((self._tables[key]._native, _NO_IDS, values[key], _native.WriteKind.ASSIGN))
        with self._consume_change(values):
            self._activity.session._native.push(parts, None, convert_timeout(None), _native.PushReceipt())

    @contextlib.contextmanager
    def _consume_change(self, values: dict[str, Rows]) -> Iterator[None]:
        """Invariant: a change is sent once, because a push that times out or is interrupted may still be applied."""
        previous_values, self._synchronized_values = self._synchronized_values, values
        try:
            yield
        except InvalidArgumentError:  # It has NaN, and was not sent.
            self._synchronized_values = previous_values
            raise
        finally:
            self._activity.session.forget_timed_out_pushes()
        self._step_count, self._has_backward_pass = 0, False

    def _pull_values(self) -> None:
        rows = self._pull_rows()
        try:
            self._copy_rows(rows)
        finally:  # Neither rounding to a narrower dtype nor an interrupted copy is a change.
            self._synchronized_values = self._read_values()
        self._is_rolled_back = False
        self._unwatch_layers()

    def _pull_rows(self) -> dict[str, Rows]:
        tables = {key: get_exact_table(table) for key, table in self._tables.items()}
        pull_tensors = self.client.pull if isinstance(self.client, Snapshot) else self._activity.pull_with_slots
        rows = pull_tensors(dict.fromkeys(tables.values()))
        return {key: rows[table] for key, table in tables.items()}

    def _copy_rows(self, rows: Mapping[str, Rows]) -> None:
        for key, tensor in self._list_tensors().items():
            if key in self._parameter_keys:
                tensor.data.copy_(torch.from_numpy(rows[key]).view(tensor.shape))
            else:
                tensor.data.copy_(decode_buffer(rows[key].reshape(encode_buffer(tensor).shape), tensor))
        torch.clear_autocast_cache()

    def _discard_change(self) -> None:
        self._is_rolled_back = True
        self._watch_layers()

    def _pull_trained_values(self) -> bool:
        """Returns whether the servers have values. Reading those does not end the setup, whose writes are skipped."""
        if not self._synchronized_values:
            if next(iter(self._tables.values())).count_rows() == 0:
                return False
            row_counts = {table: -(-math.prod(table.shape or (1,)) // table.dim) for table in self._tables.values()}
            await_claims(self.client, row_counts, has_claim=False)
            self._copy_rows(self._pull_rows())
        return True

    def _follow_sync(self) -> None:
        if self._synchronized_values:
            self.synchronize()
            self.client._get_auxiliary_client().flush()

    def _prepare_checkpoint(self) -> None:
        """A pull in another thread would overwrite the steps that are taken meanwhile."""
        if self._thread_id == threading.get_ident():
            self._follow_sync()

    def _send_last_change(self) -> None:
        if self._synchronized_values:
            self._send_change()

    def _save_to_state_dict(self, *args: Any, **kwargs: Any) -> None:
        if not is_keeping_rows():
            self._pull_trained_values()

    def _check_load(self, state_dict: Mapping[str, Any], prefix: str, *_: object) -> None:
        """A load is no local change, which would be scaled. Without a policy, it may only propose initial values."""
        if is_keeping_rows() or is_overwriting_rows():
            return
        for key, tensor in self._list_tensors().items() if self._pull_trained_values() else ():
            entry = state_dict.get(f"{prefix}module.{key}", tensor)
            if not torch.is_tensor(entry) or not torch.equal(entry.to(tensor), tensor):
                raise ConflictError(
                    f"load_state_dict() would change {key} of {self._name!r}, which is initialized; load inside "
                    "overwrite_server_rows() to replace the servers' values, or inside keep_server_rows() to keep them"
                )

    def _apply_load(self) -> None:
        if is_overwriting_rows():
            values = self._read_values()
            if not self._synchronized_values:
                self._finish_setup()
            parts: list[_native.Push] = [(self._tables[key]._native, _NO_IDS, values[key], None) for key in values]
            self.client._send_write(*parts, has_job_step=self.client._get_push_window() is not None)
            self._pull_values()
        elif is_keeping_rows() and self._synchronized_values:
            self._pull_values()


@run_eagerly
def _prepare_layer(layer: torch.nn.Module, _: Any) -> None:
    """A copy of the layer keeps this hook, and belongs to no module."""
    for module in list(_live_modules) if torch._C._current_graph_task_id() == -1 else ():
        if module._hook_handles and any(layer is part for part in module.module.modules()):
            module._synchronize_if_due()


def _list_stepped_modules(optimizer: torch.optim.Optimizer) -> list[AveragedDense]:
    ids = {id(p) for group in optimizer.param_groups for p in group["params"]} if _live_modules else set()
    return [module for module in _live_modules if any(id(p) in ids and p.grad is not None for p in module.parameters())]


@run_eagerly
def _prepare_step(optimizer: torch.optim.Optimizer, *_: Any) -> None:
    """Ends the setup of a module whose parameters the program has used without calling any layer."""
    for module in _list_stepped_modules(optimizer):
        if not module._synchronized_values:
            module.synchronize()
            module._has_backward_pass = True


@run_eagerly
def _finish_step(optimizer: torch.optim.Optimizer, *_: Any) -> None:
    """Invariant: a module that is due synchronizes in its next forward pass, or here if the program bypasses that."""
    for module in _list_stepped_modules(optimizer):
        if module._has_backward_pass and not module._is_wrapper_called:
            module._synchronize_if_due()
        module._is_wrapper_called = False


def _send_change_at_exit(get_module: "weakref.ref[AveragedDense]") -> None:
    """For a program that does not close its client."""
    if (module := get_module()) is not None and module._send_last_change in module.client._close_handlers:
        try:
            with share_timeout(_EXIT_TIMEOUT_S):
                module._send_last_change()
        except ClosedError:
            pass  # In a forked child, the change is the parent's.
        except Error as error:
            logging.getLogger("chainps").warning("sending the change of %r at exit failed: %s", module._name, error)


def _finish_load(module: AveragedDense, _incompatible_keys: object) -> None:
    module._apply_load()


register_optimizer_step_pre_hook(_prepare_step)
register_optimizer_step_post_hook(_finish_step)


class _ActivityCounter:
    """Counts the workers that synchronize, without clocks: each writes a random number to its own random slot."""

    def __init__(self, client: Client, name: str) -> None:
        self.session = client._get_auxiliary_client()
        self._table = self.session.create_table(_ACTIVITY_PREFIX + name, _SLOT_DIM)
        self._random = random.SystemRandom()  # Workers often seed `random` equally.
        self._row_id, self._column = divmod(self._random.randrange(_SLOT_ROW_COUNT * _SLOT_DIM), _SLOT_DIM)
        self._slots = np.zeros((_SLOT_ROW_COUNT, _SLOT_DIM), np.float32)
        self._worker_count = 1.0

    def make_mark(self) -> "_native.Push":
        scales_and_offsets = np.repeat(np.array([[1], [0]], np.float32), _SLOT_DIM, axis=1)
        scales_and_offsets[:, self._column] = 0, self._random.randrange(1, 2**24)
        return self._table._native, np.array([self._row_id], np.uint64), scales_and_offsets, _native.WriteKind.TRANSFORM

    def pull_with_slots(self, tensors: dict[Table, None]) -> dict[Table, Rows]:
        rows = self.session.pull({**tensors, self._table: np.arange(_SLOT_ROW_COUNT)})
        self._slots = rows[self._table]
        return rows

    def count_workers(self, *, is_full_interval: bool) -> float:
        """Returns 1 plus the number of others that have written since `pull_with_slots`, corrected for collisions."""
        is_changed = self._table.pull(np.arange(_SLOT_ROW_COUNT)) != self._slots
        is_changed[self._row_id, self._column] = False
        changed_count = int(is_changed.sum())
        size = self._slots.size
        worker_count = 1 + math.log1p(-min(changed_count, size - 1) / size) / math.log1p(-1 / size)
        self._worker_count = worker_count if is_full_interval else max(worker_count, self._worker_count)
        return self._worker_count

"""Keeps the parameters and buffers of a local module consistent with tensors on the servers."""

import contextlib
import dataclasses
import functools
import weakref
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, cast

import numpy as np
import torch
from numpy.typing import NDArray
from torch.nn.modules.module import register_module_parameter_registration_hook

from chainps._arguments import convert_timeout
from chainps._push_window import PushWindow
from chainps.client import _make_pushes
from chainps.errors import Error, InvalidArgumentError, NotFoundError, UnsupportedOperationError
from chainps.snapshot import Snapshot
from chainps.table import Rows, Table
from chainps.torch.dense_layers.buffers import INTEGER_INITIALIZER, decode_buffer, encode_buffer
from chainps.torch.dense_layers.parameter import DenseParameter, ForwardParameter, StaleParameter, WatchedParameter
from chainps.torch.dense_layers.storage_pool import StoragePool
from chainps.torch.dense_layers.write_flags import WriteFlags
from chainps.torch.dense_layers.write_log import WriteLog
from chainps.torch.jobs import gate as job_gate
from chainps.torch.load_policy import is_keeping_rows, is_loading, is_overwriting_rows, write_detectors
from chainps.torch.module import run_eagerly
from chainps.torch.parameter import ServerParameter
from chainps.torch.server_tables.module_setup import UNTRACKED_WRITE, ModuleSetup
from chainps.torch.server_tables.opening import TableSettings
from chainps.torch.server_tables.proposals import store_placeholders
from chainps.torch.server_tables.reads import get_exact_table
from chainps.torch.server_tables.writes import (
    edit_rows,
    follow_edit,
    get_edit_kind,
    is_interruption,
    is_next_write_skipped,
    send_transform,
)
from chainps.torch.state_dicts.loads import Load, apply_loads
from chainps.torch.tensors.storage import count_storage_users

# The store that has taken the last step, by the id() of its client and its name.
_stepping_stores: "weakref.WeakValueDictionary[tuple[int, str], DenseStore]" = weakref.WeakValueDictionary()


class DenseStore:
    """Its parameters report their writes. It finds the others by comparing the tensors with their last known values."""

    def __init__(self, module: torch.nn.Module, name: str, settings: TableSettings) -> None:
        self.write_count = 0
        self.tables: dict[str, Table] = {}
        self.ids: dict[Table, NDArray[np.int64] | None] = {}  # None, except for a matrix in a sparse table.
        self.parameters: dict[str, DenseParameter] = {}
        self.storage_pool = StoragePool()
        self._stepped_keys: set[str] = set()  # Of the parameters that were pushed since their last pull.
        self._updating_keys: set[str] = set()  # Of the tensors whose update by a pull has begun, but not ended.
        self._abandoned_windows: dict[str, PushWindow] = {}  # For each parameter, the last whose writes are published.
        self._shared_write_keys: set[str] = set()  # Of those that this rank has written, and the first rank sends.
        self._step_sync_count: int | None = None  # The client's, at the last step.
        self._has_undone_buffers = False
        self._void_window: PushWindow | None = None  # Of the batch in which the last rollback was accepted.
        self._module = module
        self._name = name
        self._client = settings.client
        self._lock = self._client._deferred_write_lock  # Any thread may flush the client.
        self._parameter_keys = [key for key, _ in module.named_parameters()]
        persistent_keys = module.state_dict().keys()
        self._buffer_keys = [key for key, buffer in module.named_buffers() if key in persistent_keys and buffer.numel()]
        self._initial_buffer_keys = {
            key for key, buffer in module.named_buffers(remove_duplicate=False) if buffer.numel()
        }
        self._known_values = {key: self._read_local(key) for key in self._parameter_keys + self._buffer_keys}
        for key, values in list(self._known_values.items()):
            self._open_tensor(key, values.shape, settings)
        self._auxiliary_tables = {key: get_exact_table(table) for key, table in self.tables.items()}
        blocks = {table: self._split_blocks(key, self._known_values[key]) for key, table in self.tables.items()}
        row_counts = {table: len(ids) for table, (ids, _) in blocks.items()}
        # An embedding may have the same name, and must not fence this module's initializer session.
        self.setup = ModuleSetup(f"{name}.*", row_counts, lambda table: blocks.pop(table)[1])
        self.setup.enclose_storing = self._enclose_storing
        self.setup.is_sparse, self.setup.can_adopt = False, settings.create
        self.setup.finish_rivals()
        if names := [table.name for table, status in self.setup.get_statuses().items() if not status.is_initialized]:
            if not settings.create:
                raise NotFoundError(f"tensor {names[0]!r} has no values yet, because no worker has finished its setup")
            store_placeholders(f"{name}.*", blocks, lambda table: table.count_rows() == 0)
        for table in row_counts:
            self.setup.propose_rows(table)
        for key, parameter in module.named_parameters():
            self.adopt_parameter(key, parameter)
        self.pull_parameters()
        self.pull_buffers()
        self._client._defer_write(self, self._synchronize_parameters)
        write_detectors.append(weakref.WeakMethod(self.publish_writes, write_detectors.remove))
        if self._buffer_keys:
            self._client._sync_handlers.append(self._synchronize_buffers)
        if not isinstance(self._client, Snapshot):
            self._client._rollback_handlers.append(self._discard_undone_values)
        self._hook_handles = [layer.register_forward_pre_hook(_begin_reading) for layer in module.modules()]

    def adopt_parameter(self, key: str, parameter: torch.nn.Parameter) -> None:
        """Preserves the identity of `parameter`, which several modules may share."""
        if (previous := self.parameters.get(key)) is not None and previous.shape != parameter.shape:
            raise InvalidArgumentError(f"{key} of {self._name!r} must have {previous.shape}, got {parameter.shape}")
        if type(previous) is StaleParameter:
            self.pull_parameters()
        parameter.__class__ = DenseParameter
        assert isinstance(parameter, DenseParameter)
        parameter.store, parameter.key, parameter.aliases = self, key, weakref.WeakValueDictionary()
        parameter.arrays = weakref.WeakValueDictionary()
        parameter.write_log = WriteLog() if previous is None else previous.write_log
        parameter.register(self.tables[key], self.setup)
        self.parameters[key] = parameter

    def check_parameters(self) -> None:
        for key, parameter in self._module.named_parameters():
            if self.parameters.get(getattr(parameter, "key", key)) is not parameter:
                raise UnsupportedOperationError(
                    f"the parameter {key} of {self._name!r} is not on the servers; complete the module before "
                    "passing it to Dense"
                )

    def check_buffers(self) -> None:
        for key, buffer in self._module.named_buffers():
            if key in self._initial_buffer_keys or buffer.numel() == 0:
                continue
            layer_name, _, name = key.rpartition(".")
            if name not in self._module.get_submodule(layer_name)._non_persistent_buffers_set:
                raise UnsupportedOperationError(
                    f"the buffer {key} of {self._name!r} is not on the servers; give it its shape before passing the "
                    "module to Dense, or register it with persistent=False to keep it local"
                )

    @contextlib.contextmanager
    def convert_tensors(self, *, changes_dtype: bool) -> Iterator[None]:
        """The rounding of a conversion in this block stays local, and the next use of a parameter pulls it."""
        with self._lock:
            self.publish_writes()
            self.suspend_watching(self.parameters)
            try:
                yield
            finally:
                self.watch_parameters()
            if changes_dtype:
                self._known_values |= {key: self._read_local(key) for key in self.tables}
                self.invalidate_parameters(self.parameters.values())

    def suspend_watching(self, keys: Iterable[str]) -> None:
        """Until `watch_parameters`, PyTorch's own assignments to these parameters are no writes."""
        parameters = [self.parameters[key] for key in keys if key in self.parameters]
        if StaleParameter in map(type, parameters):
            self.pull_parameters()
        for parameter in parameters:
            parameter.__class__ = DenseParameter

    def end_setup(self) -> None:
        self.setup.prepare_forward_pass()
        while self._hook_handles:
            self._hook_handles.pop().remove()

    @contextlib.contextmanager
    def _enclose_storing(self) -> Iterator[None]:
        self.publish_writes()
        yield
        self.invalidate_parameters(self.parameters.values())  # Another worker's values may have been stored instead.
        self._synchronize_buffers()

    @functools.cached_property
    def _write_flags(self) -> WriteFlags:
        group = self.setup.get_writer_group()
        assert group is not None
        return WriteFlags(group, self._name)

    def select_parameters(self) -> dict[Table, NDArray[np.int64] | None]:
        return {parameter.table: self.ids[parameter.table] for parameter in self.parameters.values()}

    def pull_parameters(self) -> None:
        self.publish_writes()
        values = self._pull_exact_values(self._parameter_keys)
        self.set_parameters({self.tables[key]: array for key, array in values.items()})

    def _pull_exact_values(self, keys: list[str]) -> dict[str, Rows]:
        """A write or a saved state must start from unrounded values that include the client's pushes."""
        if not keys or (self.setup.is_finished and not self._client._is_bfloat16):
            return self._pull(self.tables, keys)
        self._client._native.flush(convert_timeout(None))
        statuses = self.setup.get_statuses(is_current=True) if self.setup.is_proposing else {}
        values = self._pull(self._auxiliary_tables, keys)
        for key in keys if statuses else ():
            if not statuses[self.tables[key]].is_initialized:
                values[key] = np.resize(self.setup.proposal[self.tables[key]], values[key].shape)  # Without padding.
        return values

    def invalidate_parameters(self, parameters: Iterable[DenseParameter]) -> None:
        """Makes their next use pull, unless this rank must keep its replica."""
        for parameter in parameters:
            if not self._is_written_by_other_rank(parameter.key) or not self._keeps_replica(parameter.key):
                parameter.__class__ = StaleParameter

    def finish_push(self, key: str) -> None:
        self._stepped_keys.add(key)
        _stepping_stores[id(self._client), self._name] = self
        self._shared_write_keys.discard(key)
        if self.setup.get_writer_group() is not None:
            self._write_flags.set_flag(key, False)
        self._step_sync_count = self._client._sync_count
        if self._is_written_by_other_rank(key):  # That rank has published the same writes before the step.
            if self.parameters[key].write_log.has_writes() and self._is_modified(key):
                self.parameters[key].write_log.add_uncomparable_write()
            self._known_values[key] = self._read_local(key)

    def _synchronize_parameters(self) -> None:
        """Runs in each flush and sync of the client, after which reads must reflect all acknowledged pushes."""
        if any(map(self._is_modified, self.tables)):
            self._client._native.flush(convert_timeout(None))  # The failure of an earlier push must still raise.
        with contextlib.suppress(NotFoundError):  # A write to a dropped tensor is void.
            self.publish_writes()
        self.invalidate_parameters(self.parameters.values())

    def _discard_undone_values(self) -> None:
        """Invariant: after a rollback, no local value is published or computed with until it has been pulled again."""
        if self.setup.is_proposing:
            return
        self._known_values |= {key: self._read_local(key) for key in self.tables}
        self._stepped_keys.update(self.parameters)
        self._shared_write_keys.clear()
        self._step_sync_count, self._has_undone_buffers, self._void_window = None, True, self._client._push_window
        self.invalidate_parameters(self.parameters.values())
        with contextlib.suppress(Error):  # The checkpoint may lack the tables, which the next use reports.
            self.pull_buffers()

    def pull_undone_buffers(self) -> None:
        """Call it before a forward pass. Those of a void batch change the buffers, but not the servers'."""
        if self._has_undone_buffers:
            self.pull_buffers()
            self._has_undone_buffers = self._void_window is not None and self._void_window is self._client._push_window

    def _synchronize_buffers(self) -> None:
        """Runs after each sync of the client, because the use of a buffer cannot trigger a pull."""
        with contextlib.suppress(NotFoundError):
            self.refresh_buffers()

    def refresh_buffers(self) -> None:
        """Like `pull_buffers`, but keeps unpublished changes."""
        with self._lock:
            values = self._pull_exact_values(self._buffer_keys)
            changed_keys = [key for key in values if not np.array_equal(values[key], self._known_values[key])]
            # A forward pass in another thread may have modified a buffer, and is going to publish it.
            self._set_buffers({key: values[key] for key in changed_keys if not self._is_modified(key)})

    @torch.inference_mode(False)  # Inference tensors could not be trained later.
    def set_parameters(self, values: Mapping[Table, Rows]) -> None:
        with self._lock:
            for key, parameter in self.parameters.items():
                is_replica = self._is_written_by_other_rank(key) and (
                    self._keeps_replica(key) or self._has_future_write(key, values[parameter.table])
                )
                if not is_replica or key in self._updating_keys:
                    self._set_parameter(key, values[parameter.table].reshape(self._known_values[key].shape))
                parameter.__class__ = WatchedParameter

    def _set_parameter(self, key: str, values: Rows) -> None:
        """Invariant: an interrupted update is never taken for a write, which would assign the outdated values."""
        parameter = self.parameters[key]
        parameter.__class__ = StaleParameter
        self._updating_keys.add(key)
        self._known_values[key] = values
        with torch._C.DisableTorchFunctionSubclass():
            if self._has_stale_alias(key):
                parameter.detach().copy_(torch.from_numpy(values))  # Advances the version, as a local step does.
                torch.clear_autocast_cache()
            elif parameter.has_array_view():
                self._get_data(key).copy_(torch.from_numpy(values))  # An earlier pass can still run backward.
                torch.clear_autocast_cache()
            elif key in self._stepped_keys or not self._has_known_values(key):
                # Copying in place would change the graph of an earlier forward pass.
                with parameter.move_aliases() if parameter.aliases else contextlib.nullcontext():
                    self.storage_pool.replace_data(key, parameter, torch.from_numpy(values).to(parameter, copy=True))
        self._known_values[key] = values  # A signal handler may have pulled meanwhile.
        self._stepped_keys.discard(key)
        self._updating_keys.discard(key)

    def _keeps_replica(self, key: str) -> bool:
        """The first rank may be ahead or behind with its writes, so the others pull only after a step or on request."""
        if self._is_modified(key):
            self._shared_write_keys.add(key)
        is_current = self._step_sync_count == self._client._sync_count and key not in self._stepped_keys
        return is_current or key in self._shared_write_keys

    def _has_future_write(self, key: str, pulled_values: Rows) -> bool:
        """Returns whether a pull may include a write of the first rank, which this rank would then apply again."""
        if self.setup.get_writer_group() is None or key in self._stepped_keys:
            return False
        if _stepping_stores.get((id(self._client), self._name), self) is not self:
            return False  # This module is an evaluator. The writes are those of the module that trains its tensors.
        is_changed = not np.array_equal(pulled_values.ravel(), self._known_values[key].ravel())
        return is_changed and self._write_flags.read_flag(key)

    def request_pull(self) -> None:
        self._step_sync_count = None

    def watch_parameters(self, *, is_in_forward_pass: bool = False) -> None:
        watched_class = ForwardParameter if is_in_forward_pass else WatchedParameter
        for parameter in self.parameters.values():
            if type(parameter) is not StaleParameter:
                parameter.__class__ = watched_class

    @torch.inference_mode(False)  # An inference tensor has no version counter.
    def save_entry(self, key: str, state: dict[str, Any], entry_key: str) -> None:
        state[entry_key] = self._get_data(key).clone()
        if not is_keeping_rows():
            job_gate.admit_read(self.tables[key])
            job_gate.record_copy(self.tables[key])
            self.setup.copies.watch_entry(self.tables[key].name, entry_key, state[entry_key])

    def _record_writes(self, values: Mapping[str, Rows]) -> None:
        self._known_values.update(values)
        self._updating_keys -= values.keys()
        self.write_count += 1

    def pull_stepped_parameters(self, timeout: float | None) -> None:
        """Call it after a step. Neither `torch.tensor(parameter)` nor the use of an alias can trigger the pull."""
        if any(map(self._has_stale_alias, self.parameters)):
            self.pull_parameters()
        elif self._stepped_keys:
            self.publish_writes()
            # The step has succeeded, and an error would make the program repeat it. Any other use pulls again.
            with contextlib.suppress(Error):
                self.set_parameters(self._client.pull(self.select_parameters(), timeout=timeout))
                self.invalidate_parameters(self.parameters.values())

    def _has_stale_alias(self, key: str) -> bool:
        if key not in self._stepped_keys:
            return False
        with torch._C.DisableTorchFunctionSubclass():
            storage = self.parameters[key].untyped_storage()
        return count_storage_users(storage) > 2  # The parameter and `storage` are two users.

    def pull_buffers(self) -> None:
        with self._lock:
            self._set_buffers(self._pull_exact_values(self._buffer_keys))

    @torch.inference_mode(False)
    def _set_buffers(self, values_by_key: Mapping[str, Rows]) -> None:
        for key, values in values_by_key.items():
            buffer = self._module.get_buffer(key)
            new_data = decode_buffer(values.copy(), buffer)
            if buffer.is_inference() or not torch.equal(new_data, buffer):
                self.storage_pool.replace_data(key, buffer, new_data)
            self._known_values[key] = encode_buffer(buffer)

    def publish_buffers(self) -> None:
        """Assigns those that a forward pass has changed. Statistics are not additive, so the last writer's remain.

        In a batch, a pass in training mode takes one job step even if it changes none, so later steps do not shift.
        """
        with self._lock:
            values = {key: self._read_local(key) for key in self._buffer_keys if self._is_modified(key)}
            if not values and not (self._buffer_keys and self._module.training):
                return
            table, window = self.tables[self._buffer_keys[0]], self._client._get_push_window()
            if not values or any(parameter.is_written_by_other_rank() for parameter in self.parameters.values()):
                is_skipped = follow_edit(table, 1)
            else:
                is_skipped = is_next_write_skipped(table)
                updates = {self.tables[key]: (self.ids[self.tables[key]], array) for key, array in values.items()}
                self._client._send_write(*_make_pushes(updates, "values", None), has_job_step=window is not None)
            if is_skipped:  # The known values include the first run of this pass.
                self._set_buffers({key: self._known_values[key] for key in values})
            else:
                self._known_values |= values

    @contextlib.contextmanager
    def track_write(
        self, key: str, operator_name: str, extent: object = None, *, is_void: bool = False
    ) -> Iterator[None]:
        """Encloses an operation on a parameter. It is sent even if it changes nothing, so that it takes a job step.

        Args:
            extent: Describes the written elements, unless those are all.
            is_void: Whether it assigns the current values, as a conversion does. That is never refused.
        """
        table, was_proposing = self.tables[key], self.setup.is_proposing
        with self._lock:  # A pull in another thread would overwrite the operation's result before it is sent.
            self.publish_writes([key])
            if not is_void:
                self.setup.admit_write(table, operator_name, None if extent is None else range(1), extent)
            elif self.setup.is_proposing and not self.setup.get_statuses()[table].is_initialized:
                self.setup.add_write(table, operator_name)  # With trained values, it may not be void.
            if was_proposing and not self.setup.is_proposing:  # The operand may be an alias.
                self._known_values |= self._pull_exact_values([key])
                self._restore_tensor(key, self._known_values[key])
            address = self._get_data(key).data_ptr()
            try:
                yield
                if self.setup.is_proposing and self._get_data(key).data_ptr() != address:
                    with torch._C.DisableTorchFunctionSubclass():  # Skipping the write must not change its source.
                        self.parameters[key].data = self._get_data(key).clone()
                if is_void and self._client._get_push_window() is None:
                    self._known_values[key] = self._read_local(key)
                else:
                    self._send_writes([key], operator_name)
            except BaseException:
                # A later flush would send the write without its position, and the batch's repetition once more.
                if not self.setup.is_proposing and self._client._get_push_window() and self._is_modified(key):
                    self._updating_keys.add(key)
                    self.parameters[key].__class__ = StaleParameter
                raise

    def publish_writes(self, keys: Iterable[str] | None = None) -> None:
        """Sends the writes to the tensors `keys`, by default all, that no parameter has reported."""
        with self._lock:
            keys = list(keys or self.tables)
            if (window := self._client._get_abandoned_window()) is not None:
                self._publish_batch_writes(keys, window)
            if not (keys := list(filter(self._is_modified, keys))):
                return
            if self.setup.is_proposing and is_overwriting_rows():  # They must follow the proposal, which lacks them.
                values = {key: self._get_data(key).clone() for key in keys}
                for key in keys:
                    self._restore_tensor(key, self._known_values[key])
                self.setup.store_proposal()
                self._known_values |= self._pull_exact_values(keys)
                for key in keys:
                    self._get_data(key).copy_(values[key])
            for key in keys:
                try:
                    self._admit_untracked_write(key)
                except Error as error:
                    if not is_interruption(error):
                        self._restore_tensor(key, self._known_values[key])
                    raise
            self._send_writes(keys, None)

    def _admit_untracked_write(self, key: str) -> None:
        """A buffer is exempt in setup, where a reset changes only trained values, and so seems new at a restart."""
        if key in self.parameters and self.setup.is_proposing:
            self.setup.add_write(self.tables[key], UNTRACKED_WRITE)
        elif key in self.parameters:
            self.setup.admit_write(self.tables[key], UNTRACKED_WRITE, range(1))
        elif not (
            self.setup.is_proposing or self._is_written_by_other_rank(key) or self._client._get_abandoned_window()
        ):
            job_gate.admit_write(self.tables[key], "a change")  # The forward pass of an abandoned batch is exempt.

    def _send_writes(self, keys: list[str], operator_name: str | None) -> None:
        if self.setup.is_proposing:
            for key in keys:
                if self.setup.get_statuses()[self.tables[key]].is_initialized:
                    self._restore_tensor(key, self._known_values[key])
                else:
                    self._known_values[key] = self._read_local(key)
                    self.setup.propose_rows(self.tables[key], self._split_blocks(key, self._known_values[key])[1])
            return
        for key in keys:
            if key in self.parameters and self.setup.get_writer_group() is not None:
                self._log_write(key, is_tracked=operator_name is not None)
            if key in self.parameters and self._is_written_by_other_rank(key):
                self._follow_write(key)
        if values := {key: self._read_local(key) for key in keys if not self._is_written_by_other_rank(key)}:
            self._edit_tensors(values, operator_name)
            self._record_writes(values)

    def _log_write(self, key: str, *, is_tracked: bool) -> None:
        window, write_log = self._client._get_push_window(), self.parameters[key].write_log
        if is_tracked and (window is None or window.applied_offset == window.first_rank_offsets.default == 0):
            write_log.add_write(self._round_known_values(key), self._read_local(key))
        else:
            write_log.add_uncomparable_write()

    def _publish_batch_writes(self, keys: list[str], window: PushWindow) -> None:
        """The writes that are found first after a batch was left are that batch's, so its repetition skips them."""
        if keys := [key for key in keys if key in self.parameters and self._abandoned_windows.get(key) is not window]:
            with self._client._reopen_window(window):
                self.publish_writes(keys)
            self._abandoned_windows |= dict.fromkeys(keys, window)

    def _follow_write(self, key: str) -> None:
        """Keeps this rank's copy equal to that of the first rank, which sends the same write unless a job skips it."""
        table, known_values = self.tables[key], self._known_values[key]
        if follow_edit(table, -(-known_values.size // table.dim)):
            self._restore_tensor(key, known_values)  # They include the write's first run.
        elif self._is_modified(key):
            self._shared_write_keys.add(key)
            self._known_values[key] = self._read_local(key)

    def load_tensors(self, tensors: Mapping[str, torch.Tensor]) -> None:
        """Overwrites the servers' tensors or the proposal. The caller then copies the same values to the module."""
        with self._lock:
            self.publish_writes()
            apply_loads(self.setup, [self.convert_entry(key, tensor) for key, tensor in tensors.items()])
            for key in tensors.keys() & self.parameters.keys():
                self.parameters[key].__class__ = DenseParameter
                self.parameters[key].write_log.add_uncomparable_write()
            self._record_writes({key: self._encode_entry(key, tensor) for key, tensor in tensors.items()})

    def convert_entry(self, key: str, entry: torch.Tensor) -> Load:
        self.setup.copies.collect_modifications([self.tables[key].name])
        return Load(self.tables[key], *self._split_blocks(key, self._encode_entry(key, entry)))

    def _open_tensor(self, key: str, shape: tuple[int, ...], settings: TableSettings) -> None:
        name = f"{self._name}.{key}" if self._name else key
        if not ((tensor := self._get_tensor(key)).is_floating_point() or tensor.is_complex()):
            settings = dataclasses.replace(settings, default_initializer=INTEGER_INITIALIZER)
        try:
            table = settings.open_tensor(name, shape)
            if not settings.create and table.count_rows() == 0:
                raise NotFoundError(f"tensor {name!r} has no values yet")
        except NotFoundError:
            if key.rpartition(".")[2] != "num_batches_tracked":
                raise
            self._buffer_keys.remove(key)  # `chainps import` skips this integer, which no prediction depends on.
            return
        self.tables[key] = table
        self.ids[table] = None if table.shape else np.arange(shape[0])

    def _edit_tensors(self, values: dict[str, Rows], operator_name: str | None) -> None:
        """Elements that the program has not changed keep their precision, and other workers' updates."""
        self._client._native.flush(convert_timeout(None))
        for key, new_values in values.items():
            ids, rows = self._split_blocks(key, new_values)
            window, is_skipped = self._client._get_push_window(), is_next_write_skipped(self.tables[key])
            if key in self._buffer_keys:  # The words of an integer change together.
                send_transform(self.tables[key], ids, np.zeros_like(rows), rows)
                if is_skipped:  # The known values already include the first run of this write.
                    values[key] = self._known_values[key]
                    self._restore_tensor(key, values[key])
                continue
            known_values = self._known_values[key]
            old_values = np.where(new_values == self._round_known_values(key), new_values, known_values)
            self._known_values[key] = new_values  # An edit that times out is still applied, and must not be sent again.
            if self.setup.get_writer_group() is not None:
                self._write_flags.set_flag(key, True)
            try:
                name, old_rows = operator_name or "copy_", self._split_blocks(key, old_values)[1]
                edit_rows(self.tables[key], ids, old_rows, rows, get_edit_kind(name), name)
                if is_skipped:  # The operation has started from other values than the servers'.
                    values[key] = self._pull(self._auxiliary_tables, [key])[key]
                    self._restore_tensor(key, values[key])
            except BaseException as error:
                if operator_name is None and window is None and is_interruption(error):
                    self._known_values[key] = known_values  # An assignment is safe to repeat.
                self.parameters[key].__class__ = StaleParameter
                self.write_count += 1
                raise

    def _restore_tensor(self, key: str, values: Rows) -> None:
        """Undoes a write, also in the aliases of a parameter."""
        if key not in self.parameters:
            self._set_buffers({key: values})
        else:
            self._get_data(key).copy_(torch.from_numpy(values))

    def _get_data(self, key: str) -> torch.Tensor:
        with torch._C.DisableTorchFunctionSubclass():
            return torch.Tensor.data.__get__(self._get_tensor(key))  # type: ignore[attr-defined, no-any-return]

    def _split_blocks(self, key: str, values: Rows) -> tuple[NDArray[np.int64], Rows]:
        """Returns the ids and rows of a tensor. The last row may end with padding."""
        dim = self.tables[key].dim
        rows = np.pad(values.ravel(), (0, -values.size % dim)).reshape(-1, dim)
        return np.arange(len(rows)), rows

    def _is_written_by_other_rank(self, key: str) -> bool:
        """Includes buffers: the wrapper's broadcast modifies them, with values that rank 0 may have replaced since."""
        parameters = [self.parameters[key]] if key in self.parameters else self.parameters.values()
        if (group := self.setup.get_writer_group()) is None:
            return False
        if key in self.parameters and group.rank() != 0:
            return True
        return any(parameter.is_written_by_other_rank() for parameter in parameters)

    def has_unpublished_writes(self) -> bool:
        return any(map(self._is_modified, self.parameters))

    def _is_modified(self, key: str) -> bool:
        return key not in self._updating_keys and not self._has_known_values(key)

    def _has_known_values(self, key: str) -> bool:
        return np.array_equal(self._read_local(key), self._round_known_values(key))

    def find_key(self, tensor: torch.Tensor | None) -> str | None:
        """Layers may share a tensor, whose key then has the name of the first."""
        return next((key for key in self.tables if self._get_tensor(key) is tensor), None)

    def _get_tensor(self, key: str) -> torch.Tensor:
        if key in self.parameters:
            return self.parameters[key]
        return self._module.get_buffer(key) if key in self._buffer_keys else self._module.get_parameter(key)

    def _read_local(self, key: str) -> Rows:
        with torch._C.DisableTorchFunctionSubclass():  # Reading a stale parameter would pull it.
            return self._encode_tensor(key, self._get_tensor(key))

    def _encode_entry(self, key: str, entry: torch.Tensor) -> Rows:
        """The encoding of a buffer depends on its dtype, to which PyTorch converts the entry."""
        return self._encode_tensor(key, entry.to(self._get_tensor(key).dtype) if key in self._buffer_keys else entry)

    def _encode_tensor(self, key: str, tensor: torch.Tensor) -> Rows:
        tensor = tensor.detach()
        return encode_buffer(tensor) if key in self._buffer_keys else tensor.float().numpy(force=True).copy()

    def _round_known_values(self, key: str) -> Rows:
        """Returns what `_read_local` returns for an unmodified tensor, whose dtype may be narrower than float32."""
        dtype, values = self._get_tensor(key).dtype, self._known_values[key]
        if dtype not in (torch.float16, torch.bfloat16):
            return values
        return encode_buffer(torch.from_numpy(values).to(dtype))

    def _pull(self, tables: Mapping[str, Table], keys: list[str]) -> dict[str, Rows]:
        if not keys:
            return {}
        rows = tables[keys[0]].client.pull({tables[key]: self.ids[self.tables[key]] for key in keys})
        return {key: rows[tables[key]].reshape(self._known_values[key].shape) for key in keys}


@run_eagerly
def _begin_reading(layer: torch.nn.Module, _: Any) -> None:
    """Ends the setup if the program calls a layer directly."""
    for store in {parameter.store for parameter in layer.parameters() if isinstance(parameter, DenseParameter)}:
        cast(DenseStore, store).end_setup()
        store.pull_parameters()


def _adopt_replacement(module: torch.nn.Module, name: str, parameter: torch.nn.Parameter) -> None:
    """Makes `layer.weight = Parameter(...)` inside a `Dense` a write. With `assign=True`, the load has made it."""
    previous = module._parameters.get(name)
    if isinstance(previous, DenseParameter) and not isinstance(parameter, ServerParameter):
        store = cast(DenseStore, previous.store)
        with contextlib.nullcontext() if is_loading() else store.track_write(previous.key, "copy_"):
            store.adopt_parameter(previous.key, parameter)
        store.watch_parameters()


register_module_parameter_registration_hook(_adopt_replacement)

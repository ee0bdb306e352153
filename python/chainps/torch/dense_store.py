"""Keeps the parameters and buffers of a local module consistent with tensors on the servers."""

import contextlib
import dataclasses
import weakref
import zlib
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import distributed
from torch.nn.modules.module import register_module_parameter_registration_hook

from chainps._arguments import convert_timeout
from chainps._push_window import PushWindow
from chainps.client import FIRST_AUXILIARY_STEP, Client, Updates, _make_pushes
from chainps.errors import ConflictError, Error, InvalidArgumentError, NotFoundError, UnsupportedOperationError
from chainps.table import Rows, Table
from chainps.torch.buffers import INTEGER_INITIALIZER, decode_buffer, encode_buffer
from chainps.torch.dense_parameter import DenseParameter, ForwardParameter, StaleParameter, WatchedParameter
from chainps.torch.load_policy import (
    WorkerSteps,
    add_saved_values,
    authorize_overwrite,
    check_load_ahead,
    has_other_ranks,
    has_recorded_trainers,
    has_trainers,
    read_cluster_steps,
    select_steps_of_values,
)
from chainps.torch.module import run_eagerly
from chainps.torch.parameter import Phase, ServerParameter, excuse_ambiguous_write, make_ambiguous_write_error
from chainps.torch.saved_checksums import forget_saved_rows, record_saved_rows
from chainps.torch.sessions import get_auxiliary_client, initialize_once, rebind_table
from chainps.torch.tables import TableSettings
from chainps.torch.write_flags import WriteFlags
from chainps.torch.writes import (
    EditKind,
    edit_rows,
    follow_edit,
    is_interruption,
    is_next_write_skipped,
    load_once,
    overwrite_rows,
)

_CHECKSUM_MODULUS = 1 << 32
# Set in the step of the initializer's session from the tensors' creation until any worker's first initial write.
_NO_INITIAL_WRITE_BIT = 1 << 60
_PUSH_ERROR_ATTRIBUTE = "_chainps_is_push_error"

# The store that has taken the last step, by the id() of its client and its name.
_stepping_stores: "weakref.WeakValueDictionary[tuple[int, str], DenseStore]" = weakref.WeakValueDictionary()


class DenseStore:
    """Detects writes by comparing the module's tensors with their last known values, and publishes them by `Phase`."""

    def __init__(self, module: torch.nn.Module, name: str, settings: TableSettings) -> None:
        self.write_count = 0
        self.has_gradients = False  # Whether a backward pass has reached the parameters.
        self.writer_group: distributed.ProcessGroup | None = None  # The ranks that all make the same writes.
        self.tables: dict[str, Table] = {}
        self.ids: dict[Table, NDArray[np.int64] | None] = {}  # None, except for a matrix in a sparse table.
        self.parameters: dict[str, DenseParameter] = {}
        self._stepped_keys: set[str] = set()  # Of the parameters that were pushed since their last pull.
        self._updating_keys: set[str] = set()  # Of the tensors whose update by a pull has begun, but not ended.
        self._abandoned_windows: dict[str, PushWindow] = {}  # For each parameter, the last whose writes are published.
        self._saved_keys: set[str] = set()  # Of those whose memory a state dictionary may share.
        # For those, a tensor with the version counter of the entries, and its value at the last published write.
        self._entry_versions: dict[str, tuple[torch.Tensor, int]] = {}
        self._created_values: dict[str, Rows] = {}  # Of the tensors that this module was the first to assign.
        self._loaded_steps: WorkerSteps | None = None  # If each of several ranks holds the values of a load.
        self._shared_write_keys: set[str] = (
            set()
        )  # Of those that this rank has written since its step, and another sends.
        self._step_sync_count: int | None = None  # The client's, at the last step.
        self._write_flags: WriteFlags | None = None  # With `writer_group`.
        self._module = module
        self._name = name
        self._session_name = f"{name}.*"  # An embedding may have the same name, and must not advance the steps.
        self._client = settings.client
        self.phase = Phase.INITIALIZING if settings.create else Phase.READING
        self._lock = self._client._deferred_write_lock  # Any thread may flush the client.
        self._client._run_deferred_write(("dense", name))  # That of another module with these tensors.
        self._parameter_keys = [key for key, _ in module.named_parameters()]
        persistent_keys = module.state_dict().keys()
        self._buffer_keys = [key for key, buffer in module.named_buffers() if key in persistent_keys and buffer.numel()]
        self._initial_buffer_keys = {
            key for key, buffer in module.named_buffers(remove_duplicate=False) if buffer.numel()
        }
        self._known_values = {key: self._read_local(key) for key in self._parameter_keys + self._buffer_keys}
        for key, values in list(self._known_values.items()):
            self._open_tensor(key, values.shape, settings)
        self._auxiliary_tables = self._open_tables(get_auxiliary_client(self._client))
        self._published_checksum = self._submitted_checksum = self._compute_checksum(self._known_values)
        # An initialization that scales a zero bias changes nothing at the first start, so it would not be recorded.
        nonzero_keys = [key for key in self._parameter_keys if self._known_values[key].any()]
        self._constructor_checksums = {
            key: zlib.crc32(self._known_values[key].tobytes()) for key in nonzero_keys or self._parameter_keys
        }
        if settings.create:
            initialize_once(
                self._client, self._session_name, lambda: bool(_list_empty(self.tables)), self._assign_empty_tensors
            )
        for key, parameter in module.named_parameters():
            self.adopt_parameter(key, parameter)
        self.pull_parameters()
        self.pull_buffers()
        self._client._defer_write(("dense", name), self._synchronize_parameters, self)
        if self._buffer_keys:
            self._client._sync_handlers.append(self._synchronize_buffers)
        self._hook_handles = [layer.register_forward_pre_hook(_begin_reading) for layer in module.modules()]

    def adopt_parameter(self, key: str, parameter: torch.nn.Parameter) -> None:
        """Preserves the identity of `parameter`, which several modules may share."""
        if (previous := self.parameters.get(key)) is not None and previous.shape != parameter.shape:
            raise InvalidArgumentError(f"{key} of {self._name!r} must have {previous.shape}, got {parameter.shape}")
        if type(previous) is StaleParameter:
            self.pull_parameters()
        parameter.__class__ = DenseParameter
        assert isinstance(parameter, DenseParameter)
        parameter.store, parameter.key = self, key
        parameter.register(self.tables[key])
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
    def convert_tensors(self) -> Iterator[None]:
        """The rounding of a conversion in this block stays local, and the next use of a parameter pulls it."""
        with self._lock:
            self.publish_writes()
            if StaleParameter in map(type, self.parameters.values()):
                self.pull_parameters()
            for parameter in self.parameters.values():
                parameter.__class__ = DenseParameter
            yield
            self.watch_parameters()
            self._known_values |= {key: self._read_local(key) for key in self.tables}
            self.invalidate_parameters(self.parameters.values())

    def enter_phase(self, phase: Phase) -> None:
        if phase > self.phase:
            if self.phase == Phase.READING:
                self.publish_buffers()  # Those that a direct call of a layer has changed.
            self.publish_writes()
            self.phase = phase
            if phase == Phase.TRAINING:
                self._created_values = {}
        while self._hook_handles:
            self._hook_handles.pop().remove()

    def share_writes(self, group: "distributed.ProcessGroup") -> None:
        if group is not self.writer_group:
            self.writer_group, self._write_flags = group, WriteFlags(group, self._name)

    def select_parameters(self) -> dict[Table, NDArray[np.int64] | None]:
        return {parameter.table: self.ids[parameter.table] for parameter in self.parameters.values()}

    def pull_parameters(self) -> None:
        self.publish_writes()
        values = self._pull_exact_values(self._parameter_keys)
        self.set_parameters({self.tables[key]: array for key, array in values.items()})

    def _pull_exact_values(self, keys: list[str]) -> dict[str, Rows]:
        """A write or a saved state must start from unrounded values that include the client's pushes."""
        if not self._client._is_bfloat16 or not keys:
            return self._pull(self.tables, keys)
        self._client._native.flush(convert_timeout(None))
        return self._pull(self._auxiliary_tables, keys)

    def invalidate_parameters(self, parameters: Iterable[DenseParameter]) -> None:
        """Makes their next use pull, unless several ranks must start an equal write from equal values."""
        if self._loaded_steps is not None and not self.has_gradients:
            if self._loaded_steps == read_cluster_steps(self._client):
                return
            self._loaded_steps = None
        for parameter in parameters:
            if not self._is_written_by_other_rank(parameter.key) or not self._keeps_replica(parameter.key):
                parameter.__class__ = StaleParameter

    def finish_push(self, key: str) -> None:
        self._stepped_keys.add(key)
        _stepping_stores[id(self._client), self._name] = self
        self._shared_write_keys.discard(key)
        if self._write_flags is not None:
            self._write_flags.set_flag(key, False)
        self._step_sync_count = self._client._sync_count
        if self._is_written_by_other_rank(key):  # That rank has published the same writes before the step.
            self._known_values[key] = self._read_local(key)

    def _synchronize_parameters(self) -> None:
        """Runs in each flush and sync of the client, after which reads must reflect all acknowledged pushes."""
        try:
            self.publish_writes()
        except NotFoundError as error:  # A write to a dropped tensor is void, but an earlier push may have failed.
            if vars(error).get(_PUSH_ERROR_ATTRIBUTE) or not self._has_dropped_tensor():
                raise
        if self.phase != Phase.INITIALIZING:
            self.invalidate_parameters(self.parameters.values())

    def _has_dropped_tensor(self) -> bool:
        try:
            for table in self._auxiliary_tables.values():
                table.count_rows()
        except NotFoundError:
            return True
        return False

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
                parameter.__class__ = WatchedParameter if self.has_gradients else DenseParameter

    def _set_parameter(self, key: str, values: Rows) -> None:
        """Invariant: an interrupted update is never taken for a write, which would assign the outdated values."""
        parameter = self.parameters[key]
        parameter.__class__ = StaleParameter
        self._updating_keys.add(key)
        self._known_values[key] = values
        with torch._C.DisableTorchFunctionSubclass():
            if self._has_stale_alias(key):
                parameter.detach().copy_(torch.from_numpy(values))  # Advances the version, as a local step does.
            elif key in self._stepped_keys or not self._has_known_values(key):
                # Copying in place would change a saved state, or the graph of an earlier forward pass.
                parameter.data = torch.from_numpy(values).to(parameter, copy=True)
                self._saved_keys.discard(key)
                self._entry_versions.pop(key, None)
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
        if self._write_flags is None or key in self._stepped_keys:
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
                parameter.__class__ = watched_class if self.has_gradients else DenseParameter

    def record_saved_state(self, worker_steps: dict[int, int]) -> None:
        """Call it when a state dictionary takes the parameters, which must have been pulled."""
        self._saved_keys = set(self.parameters)
        for key in self.tables:
            add_saved_values(worker_steps, self.tables[key], self._read_local(key))
        for key in self.parameters:
            table, values = self.tables[key], self._known_values[key]
            record_saved_rows(table, None if table.shape else range(len(values)), np.ascontiguousarray(values))

    @torch.inference_mode(False)  # An inference tensor has no version counter.
    def watch_entry(self, key: str, entry: torch.Tensor) -> torch.Tensor:
        """Returns an alias of a state's `entry`, whose version tells writes to it from writes to the parameter."""
        if key not in self._entry_versions or not self._entry_versions[key][0].is_set_to(entry):
            self._entry_versions[key] = (entry.data, 0)
        return self._entry_versions[key][0].detach()

    def _record_writes(self, values: Mapping[str, Rows]) -> None:
        self._known_values.update(values)
        self._updating_keys -= values.keys()
        self.write_count += 1
        for key in values.keys() & self._entry_versions.keys():
            alias, _ = self._entry_versions[key]
            self._entry_versions[key] = (alias, alias._version)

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
        if key not in self._stepped_keys or key in self._saved_keys:
            return False
        with torch._C.DisableTorchFunctionSubclass():
            storage = self.parameters[key].untyped_storage()
        return torch._C._storage_Use_Count(storage._cdata) > 2  # The parameter and `storage` are two users.

    def pull_buffers(self) -> None:
        with self._lock:
            self._set_buffers(self._pull_exact_values(self._buffer_keys))

    @torch.inference_mode(False)
    def _set_buffers(self, values_by_key: Mapping[str, Rows]) -> None:
        for key, values in values_by_key.items():
            buffer = self._module.get_buffer(key)
            buffer.data = decode_buffer(values.copy(), buffer)
            self._known_values[key] = encode_buffer(buffer)

    def publish_buffers(self) -> None:
        """Assigns the buffers that have changed. Statistics are not additive, so the last writer's values remain."""
        with self._lock:
            if values := {key: self._read_local(key) for key in self._buffer_keys if self._is_modified(key)}:
                if (window := self._client._get_push_window()) is not None and window.is_next_push_skipped():
                    self._set_buffers({key: self._known_values[key] for key in values})  # They include this batch.
                    return
                if not any(parameter.is_written_by_other_rank() for parameter in self.parameters.values()):
                    pushes = _make_pushes(self._prepare_assignment(self.tables, values), "values", None)
                    self._client._assign_without_step(pushes)
                self._known_values |= values

    def publish_writes(
        self, keys: Iterable[str] | None = None, kind: EditKind | None = None, operator_name: str = "copy_"
    ) -> None:
        """Sends the program's writes to the tensors `keys`, by default all, to the servers.

        With the `kind` of an operation, it is sent even if it has changed nothing, so that it always takes a job step.
        """
        with self._lock:
            keys = list(keys or self.tables)
            if kind is None and (window := self._client._get_abandoned_window()) is not None:
                self._publish_batch_writes(keys, window)
            for key in keys:
                if key in self.parameters and self._is_written_by_other_rank(key):
                    self._follow_write(key, kind)
            keys = [key for key in keys if not self._is_written_by_other_rank(key)]
            if values := {key: self._read_local(key) for key in keys if kind or self._is_modified(key)}:
                if self.phase == Phase.TRAINING:
                    if kind is None:
                        self._authorize_state_writes(values)
                    self._edit_tensors(values, kind, operator_name)
                else:
                    initialize_once(
                        self._client,
                        self._session_name,
                        lambda: True,
                        lambda session: self._reinitialize(session, values),
                    )
                self._record_writes(values)

    def _publish_batch_writes(self, keys: list[str], window: PushWindow) -> None:
        """The writes that are found first after a batch was left are that batch's, so its repetition skips them."""
        if keys := [key for key in keys if key in self.parameters and self._abandoned_windows.get(key) is not window]:
            with self._client._reopen_window(window):
                self.publish_writes(keys)
            self._abandoned_windows |= dict.fromkeys(keys, window)

    def _authorize_state_writes(self, values: Mapping[str, Rows]) -> None:
        """A write to the memory of a state dictionary is a load, as by torch.distributed.checkpoint."""
        written_keys = {key for key, (alias, version) in self._entry_versions.items() if alias._version != version}
        if keys := [key for key in values if key in written_keys and key not in self._stepped_keys]:
            with self._undo_refused_load():
                for key in keys:
                    authorize_overwrite(self.tables[key], {})

    @contextlib.contextmanager
    def _undo_refused_load(self) -> Iterator[None]:
        try:
            yield
        except ConflictError:  # A write to a state's entries is refused once, and the next pull undoes it.
            self._known_values |= {key: self._read_local(key) for key in self._saved_keys}
            self.invalidate_parameters(self.parameters.values())
            self.pull_buffers()
            raise

    def _follow_write(self, key: str, kind: EditKind | None) -> None:
        """Keeps this rank's copy equal to that of the first rank, which sends the same write unless a job skips it."""
        if not (is_modified := self._is_modified(key)) and kind is None:
            return
        table, known_values = self.tables[key], self._known_values[key]
        if follow_edit(table, -(-known_values.size // table.dim)):
            self._copy_in_place(key, known_values)  # They include the write's first run.
        elif is_modified:
            self._shared_write_keys.add(key)
            self._known_values[key] = self._read_local(key)

    def load_tensors(self, tensors: Mapping[str, torch.Tensor], saved_steps: WorkerSteps) -> None:
        """Overwrites the servers' tensors, in any phase. The caller then copies the same values to the module."""
        with self._lock:
            self.enter_phase(Phase.READING)
            values = {key: self._encode_entry(key, tensor) for key, tensor in tensors.items()}
            # After a partial load that ended the initialization, `nn.init` would erase the values at each restart.
            is_partial = self.phase != Phase.TRAINING and self._are_own_entries(tensors)
            if is_partial and has_other_ranks():  # At the first start, a rank would take another's write for training.
                is_partial = any(map(has_recorded_trainers, self.tables.values()))
            if not is_partial or self._list_changed_keys(values):
                load_once(self.tables[next(iter(values))], lambda: self._write_differences(values, saved_steps))
            for key in values.keys() & self.parameters.keys():
                self.parameters[key].__class__ = DenseParameter
            self._record_writes(values)

    def _are_own_entries(self, tensors: Mapping[str, torch.Tensor]) -> bool:
        """Returns whether `tensors` are those of this module's `state_dict()`, and no load has written to them."""
        with torch._C.DisableTorchFunctionSubclass():
            return not any(alias._version for alias, _ in self._entry_versions.values()) and all(
                type(tensor) is torch.Tensor and tensor.data_ptr() == self._get_tensor(key).data_ptr()
                for key, tensor in tensors.items()
            )

    def check_load(self, tensors: Mapping[str, torch.Tensor], saved_steps: WorkerSteps) -> None:
        """Raises what `load_tensors` would, and changes no tensor on the servers."""
        if tensors:
            values = {key: self._encode_entry(key, tensor) for key, tensor in tensors.items()}
            with self._lock, self._undo_refused_load():
                for key in self._list_changed_keys(values):
                    check_load_ahead(self.tables[key], select_steps_of_values(saved_steps, values[key]), lambda: True)

    def _list_changed_keys(self, values: Mapping[str, Rows]) -> list[str]:
        self._client._native.sync(convert_timeout(None))
        current_values = self._pull(self._auxiliary_tables, list(values))
        return [key for key in values if not np.array_equal(values[key], current_values[key])]

    def _write_differences(self, values: Mapping[str, Rows], saved_steps: WorkerSteps) -> None:
        with self._undo_refused_load():
            for key in (changed_keys := self._list_changed_keys(values)):
                authorize_overwrite(self.tables[key], select_steps_of_values(saved_steps, values[key]))
        self.phase = Phase.TRAINING
        self._loaded_steps = read_cluster_steps(self._client) if has_other_ranks() else None
        for key in changed_keys:
            overwrite_rows(self.tables[key], *self._split_blocks(key, values[key]))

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

    def _assign_empty_tensors(self, session: Client) -> None:
        tables = self._open_tables(session)
        if keys := _list_empty(tables):
            # The step records the checksum of these values, by which any worker can tell that they are untrained.
            last_step = max(session.last_step, FIRST_AUXILIARY_STEP)
            step = (last_step // _CHECKSUM_MODULUS + 1) * _CHECKSUM_MODULUS + self._published_checksum
            if last_step == FIRST_AUXILIARY_STEP and len(keys) == len(tables):
                step += _NO_INITIAL_WRITE_BIT
            self._created_values = {key: self._known_values[key] for key in keys}
            self._assign(tables, self._created_values, step)

    def _reinitialize(self, session: Client, values: dict[str, Rows]) -> None:
        """Assigns `values` if the parameters are still those of any worker's constructor, or of this one's writes."""
        tables = self._open_tables(session)
        current_values = self._pull(tables, self._parameter_keys)
        checksums = (session.last_step % _CHECKSUM_MODULUS, self._published_checksum, self._submitted_checksum)
        is_untrained = self._compute_checksum(current_values) in checksums
        if session.last_step & _NO_INITIAL_WRITE_BIT:
            if not is_untrained and self.phase == Phase.INITIALIZING and self._is_scaling_of_trained_values(values):
                self._refuse_scaling(values)
            else:
                session.push({}, session.last_step + _NO_INITIAL_WRITE_BIT)  # Clears the bit, and keeps the checksum.
        if is_untrained:
            self._submitted_checksum = self._compute_checksum(current_values | values)  # A timeout may still apply it.
            self._assign(tables, values)
            self._published_checksum = self._submitted_checksum
            return
        # A layer that was added to a trained module is still untrained.
        current_values |= self._pull(tables, [key for key in self._buffer_keys if key in self._created_values])
        is_created = {key: np.array_equal(array, current_values[key]) for key, array in self._created_values.items()}
        new_values = {key: values[key] for key in values if all(is_created.values()) and key in is_created}
        if new_values:
            self._assign(tables, new_values)
            self._created_values |= new_values
        if len(new_values) == len(values):
            return
        if self.phase == Phase.READING and not any(map(excuse_ambiguous_write, self.tables.values())):
            self._known_values |= values  # The write is refused once, and the next pull undoes it.
            self.pull_buffers()
            raise make_ambiguous_write_error(self._name)
        self.pull_buffers()
        for key in self._buffer_keys:
            values.pop(key, None)

    def _is_scaling_of_trained_values(self, values: Mapping[str, Rows]) -> bool:
        """Ignores an assignment of the constructor's values, which has changed nothing at the first start."""
        return any(
            _is_multiple(values[key], self._round_known_values(key), torch.finfo(self.parameters[key].dtype).eps)
            and zlib.crc32(values[key].tobytes()) != checksum
            and has_trainers(self.tables[key])
            for key, checksum in self._constructor_checksums.items()
            if key in values
        )

    def _refuse_scaling(self, values: Mapping[str, Rows]) -> None:
        """No start has made an initial write, so the program is not repeating one, unless it has resumed a job."""
        if not any(map(excuse_ambiguous_write, self.tables.values())):
            self._known_values.update(values)  # The write is refused once, and the next pull undoes it.
            self.pull_buffers()
            raise ConflictError(
                f"{self._name!r} is trained, and before the first forward pass a scaling is an initialization, which "
                "would have no effect; edit the values with load_state_dict() in overwrite_server_rows(), or "
                "initialize the module before passing it to Dense"
            )

    def _edit_tensors(self, values: dict[str, Rows], kind: EditKind | None, operator_name: str) -> None:
        """Elements that the program has not changed keep their precision, and other workers' updates."""
        try:
            self._client._native.flush(convert_timeout(None))
        except NotFoundError as error:
            vars(error)[_PUSH_ERROR_ATTRIBUTE] = True
            raise
        for key, new_values in values.items():
            ids, rows = self._split_blocks(key, new_values)
            window, is_skipped = self._client._get_push_window(), is_next_write_skipped(self.tables[key])
            if key in self._buffer_keys:  # The words of an integer change together.
                overwrite_rows(self.tables[key], ids, rows, is_load=False)
                if is_skipped:  # The known values already include the first run of this write.
                    values[key] = self._known_values[key]
                    self._set_buffers({key: values[key]})
                continue
            known_values = self._known_values[key]
            old_values = np.where(new_values == self._round_known_values(key), new_values, known_values)
            self._known_values[key] = new_values  # An edit that times out is still applied, and must not be sent again.
            if self._write_flags is not None:
                self._write_flags.set_flag(key, True)
            try:
                edit_rows(
                    self.tables[key],
                    ids,
                    self._split_blocks(key, old_values)[1],
                    rows,
                    kind or EditKind.ASSIGNMENT,
                    operator_name,
                )
                if is_skipped:  # The operation has started from other values than the servers'.
                    values[key] = self._pull(self._auxiliary_tables, [key])[key]
                    self._copy_in_place(key, values[key])
            except BaseException as error:
                if kind is None and window is None and is_interruption(error):  # An assignment is safe to repeat.
                    self._known_values[key] = known_values
                self.parameters[key].__class__ = StaleParameter
                self.write_count += 1
                raise

    def _copy_in_place(self, key: str, values: Rows) -> None:
        """Copies `values` to a parameter and its aliases."""
        with torch._C.DisableTorchFunctionSubclass():
            torch.Tensor.data.__get__(self.parameters[key]).copy_(torch.from_numpy(values))  # type: ignore[attr-defined]

    def _split_blocks(self, key: str, values: Rows) -> tuple[NDArray[np.int64], Rows]:
        """Returns the ids and rows of a tensor. The last row may end with padding."""
        dim = self.tables[key].dim
        rows = np.pad(values.ravel(), (0, -values.size % dim)).reshape(-1, dim)
        return np.arange(len(rows)), rows

    def _is_written_by_other_rank(self, key: str) -> bool:
        """Includes buffers: the wrapper's broadcast modifies them, with values that rank 0 may have replaced since."""
        parameters = [self.parameters[key]] if key in self.parameters else self.parameters.values()
        if self.phase != Phase.TRAINING:
            return False
        if key in self.parameters and self.writer_group is not None and self.writer_group.rank() != 0:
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

    def _compute_checksum(self, values: Mapping[str, Rows]) -> int:
        return zlib.crc32(b"".join(values[key].tobytes() for key in self._parameter_keys))

    def _open_tables(self, session: Client) -> dict[str, Table]:
        return {key: rebind_table(table, session) for key, table in self.tables.items()}

    def _pull(self, tables: Mapping[str, Table], keys: list[str]) -> dict[str, Rows]:
        if not keys:
            return {}
        rows = tables[keys[0]].client.pull({tables[key]: self.ids[self.tables[key]] for key in keys})
        return {key: rows[tables[key]].reshape(self._known_values[key].shape) for key in keys}

    def _assign(self, tables: Mapping[str, Table], values: Mapping[str, Rows], step: int | None = None) -> None:
        updates = self._prepare_assignment(tables, values)
        next(iter(updates)).client.assign(updates, step)

    def _prepare_assignment(self, tables: Mapping[str, Table], values: Mapping[str, Rows]) -> Updates:
        for key in values:
            forget_saved_rows(self.tables[key])
        return {tables[key]: (self.ids[self.tables[key]], array) for key, array in values.items()}


def _is_multiple(values: Rows, old_values: Rows, epsilon: float) -> bool:
    """Returns whether one nonzero factor explains `values`. A single element is a multiple of any other."""
    if np.count_nonzero(old_values) < 2 or not values.any() or not np.isfinite(values).all():
        return False
    index = np.abs(old_values).argmax()
    factor = float(values.flat[index]) / float(old_values.flat[index])
    return np.allclose(values, factor * old_values.astype(np.float64), rtol=max(2 * epsilon, 1e-6), atol=0)


def _list_empty(tables: Mapping[str, Table]) -> list[str]:
    return [key for key, table in tables.items() if table.count_rows() == 0]


@run_eagerly
def _begin_reading(layer: torch.nn.Module, _: Any) -> None:
    """Ends the initialization if the program calls a layer directly, which must not see discarded initial writes."""
    for store in {parameter.store for parameter in layer.parameters() if isinstance(parameter, DenseParameter)}:
        store.pull_parameters()
        store.enter_phase(Phase.READING)


def _adopt_replacement(module: torch.nn.Module, name: str, parameter: torch.nn.Parameter) -> None:
    """Makes `layer.weight = Parameter(...)` inside a `Dense`, and `load_state_dict(assign=True)`, a write."""
    previous = module._parameters.get(name)
    if isinstance(previous, DenseParameter) and not isinstance(parameter, ServerParameter):
        previous.store.adopt_parameter(previous.key, parameter)


register_module_parameter_registration_hook(_adopt_replacement)

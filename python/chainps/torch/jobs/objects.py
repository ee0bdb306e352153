"""Saves and restores the `objects` of a job, and tells the changes that a restart repeats from new ones.

An entry is the state of an object, except that an optimizer's hyperparameters are an entry of their own.
"""

import inspect
import logging
import weakref
from collections.abc import Iterator, Mapping
from typing import Any

import torch

from chainps._arguments import check_type
from chainps.errors import ArgumentTypeError, ConflictError, InvalidArgumentError
from chainps.torch.jobs.ranks import Ranks
from chainps.torch.jobs.rate_forecast import RateForecast
from chainps.torch.jobs.record import JobRecord
from chainps.torch.jobs.state import (
    check_replicated_state,
    compute_checksum,
    decode_state,
    encode_state,
    get_state,
    load_state,
)
from chainps.torch.parameter import ServerParameter

_GROUPS_SUFFIX = ".param_groups"
_SCHEDULER_COUNTERS = {"last_epoch"}
_WRAPPER = torch.nn.parallel.DistributedDataParallel  # Its forward pass changes its attributes.
_EXCLUDED_STATE = "chainps: saved with the data position"

_live_objects: "weakref.WeakSet[JobObjects]" = weakref.WeakSet()


class _ExcludedLoader:
    """Replaces an object that is also the source of the batches, whose position `LoaderReader` saves."""

    def state_dict(self) -> str:
        return _EXCLUDED_STATE

    def load_state_dict(self, state: object) -> None:
        pass


class JobObjects:
    def __init__(self, objects: Mapping[str, Any], ranks: Ranks, restore_hyperparameters: bool) -> None:
        for key, value in check_type("objects", objects, Mapping, 'a dictionary such as {"model": model}').items():
            if not hasattr(value, "state_dict") or not hasattr(value, "load_state_dict"):
                raise ArgumentTypeError(
                    f"objects[{key!r}] must have state_dict() and load_state_dict(), got {value!r:.80}"
                )
            check_replicated_state(key, get_state(value))
        self.by_key = dict(objects)
        self.has_unsaved_batches = False  # Whether batches have followed the state with which changes are compared.
        self._ranks = ranks
        self._restores_hyperparameters = check_type("restore_hyperparameters", restore_hyperparameters, bool, "a bool")
        self._ignored_hyperparameters: dict[str, str] = {}  # New values that the saved ones have replaced.
        self._shared_keys: set[str] = set()  # Of the objects into which another job has loaded its state.
        _live_objects.add(self)

    def exclude_loader(self, loader: object) -> None:
        """Invariant: only one party loads a loader's state, because a loaded state applies to its next iteration."""
        for key in [key for key, value in self.by_key.items() if value is loader]:
            self.by_key[key] = _ExcludedLoader()
            self._checksums |= self._compute_checksums({key: _EXCLUDED_STATE})

    def take_snapshot(self) -> None:
        """Collective. Sets the state to which `restore_snapshot` returns, and with which changes are compared."""
        self._snapshot = encode_state(states := self._get_states())
        self._set_baseline(states)
        optimizers = [value for value in self.by_key.values() if isinstance(value, torch.optim.Optimizer)]
        self._rate_forecast = RateForecast(optimizers, filter(_is_scheduler, self.by_key.values()))
        # DistributedDataParallel broadcasts the buffers of rank 0, which changes nothing before the first batch.
        self._first_rank_checksums = self._ranks.gather_values(list(self._checksums.values()))[0]

    def describe_structure(self) -> dict[str, object]:
        """Returns what no state holds: the parameters of each module and optimizer, and which of them are frozen."""
        descriptions: dict[str, object] = {}
        for key, value in self.by_key.items():
            parameters = value.named_parameters() if isinstance(value, torch.nn.Module) else ()
            groups = [[p.requires_grad for p in group["params"]] for group in getattr(value, "param_groups", ())]
            descriptions[f"objects[{key!r}]"] = ({name: p.requires_grad for name, p in parameters}, groups)
        return descriptions

    def list_attributes(self) -> dict[str, str]:
        """Returns the modules' public scalars, such as a dropout rate, except those that an extra state may hold."""
        return {
            f"objects[{key!r}].{prefix}{'.' * bool(prefix)}{name}": repr(attribute)
            for key, value in self.by_key.items()
            for prefix, layer in (value.named_modules() if isinstance(value, torch.nn.Module) else ())
            if not _has_custom_state(layer) and not _has_custom_state(value) and not isinstance(layer, _WRAPPER)
            for name, attribute in vars(layer).items()
            if type(attribute) in (bool, int, float, str) and name != "training" and not name.startswith("_")
        }

    def check_optimized_layers(self) -> None:
        """Refuses an optimizer whose parameters no object saves. A custom object may save any."""
        values = self.by_key.values()
        if not all(_is_replicated(v) or _is_scheduler(v) or isinstance(v, torch.amp.GradScaler) for v in values):
            return
        saved_ids = {id(p) for value in values if isinstance(value, torch.nn.Module) for p in value.parameters()}
        for key, value in self.by_key.items():
            parameters = [p for group in getattr(value, "param_groups", ()) for p in group["params"]]
            if any(
                p.requires_grad and id(p) not in saved_ids and not isinstance(p, ServerParameter) for p in parameters
            ):
                raise InvalidArgumentError(
                    f"objects[{key!r}] trains parameters that no module of objects has, so a restart would reset them; "
                    "add their module, or a torch.nn.ParameterList of them"
                )

    def end_batches(self) -> None:
        """Call it at a `break`. Later changes are outside the batches."""
        self._set_baseline(self._get_states())

    def restore_snapshot(self) -> None:
        changed_keys = {key for key, _ in self._find_changes()}
        self._load_states({key: state for key, state in decode_state(self._snapshot).items() if key in changed_keys})

    def encode_states(self, record: JobRecord) -> bytes:
        """Collective. Returns the states of rank 0, followed by each other rank's part if that differs."""
        self._set_baseline(states := self._get_states())
        own_states = {key: _select_rank_state(value, states[key]) for key, value in self.by_key.items()}
        checksums = self._ranks.gather_values(compute_checksum(own_states))
        is_different = checksums[self._ranks.rank] != checksums[0]
        parts = self._ranks.gather_results(lambda: encode_state(own_states) if is_different else b"")
        record.rank_state_sizes, self._snapshot = list(map(len, parts)), b""
        return b"".join([encode_state(states), *parts]) if self._ranks.rank == 0 else b""

    def resume_states(self, record: JobRecord, content: bytes, job_name: str) -> None:
        """Loads the result of `encode_states`, if there is one."""
        arguments = self._list_hyperparameters(self.by_key)
        has_stepped = any(_is_scheduler(v) and getattr(v, "last_epoch", 0) > 0 for v in self.by_key.values())
        if content:
            sizes, rank = record.rank_state_sizes, self._ranks.rank
            states = decode_state(content[: len(content) - sum(sizes)])
            if states.keys() != self.by_key.keys():
                raise ConflictError(
                    f"job {job_name!r} was saved with the objects {sorted(states)}, got {sorted(self.by_key)}; pass "
                    "the same keys, or another name to start a new job"
                )
            if own_part := content[len(content) - sum(sizes[rank:]) : len(content) - sum(sizes[rank + 1 :])]:
                for key, state in decode_state(own_part).items():
                    states[key] = _merge_rank_state(self.by_key[key], states[key], state)
            self._load_states(states)
        self.take_snapshot()  # A state that cannot be loaded is reported before any training.
        if not has_stepped and not self._restores_hyperparameters:
            self._ignored_hyperparameters = {
                label: value
                for label, value in arguments.items()
                if value not in (record.initial_hyperparameters.get(label, value), self._hyperparameters.get(label))
            }
        record.initial_hyperparameters = arguments | record.initial_hyperparameters

    def record_changes(self, record: JobRecord, *, is_epoch_start: bool) -> None:
        """Collective. Call it before a save that ends a sequence of code outside the batches."""
        changes = [
            name
            for key, name in self._find_changes()
            # If the program has kept the iterator after `break`, these changes may be those of the batches.
            if not (self.has_unsaved_batches and _is_replicated(self.by_key[key]) and not name.endswith(_GROUPS_SUFFIX))
        ]
        reports = self._ranks.gather_values((changes, list(self._compute_checksums().values())))
        record.changed_entries = sorted(set(record.changed_entries or ()).union(*(names for names, _ in reports)))
        if is_epoch_start or record.save_count == 0:
            record.start_checksums = sorted({checksum for _, checksums in reports for checksum in checksums})

    def list_changed_entries(self) -> list[str]:
        return [name for _, name in self._find_changes()]

    def check_first_call(self, record: JobRecord, *, is_at_position: bool) -> None:
        """Refuses a change of hyperparameters since `resume`. A new rate looks like a repeated scaling."""
        checksums = [value for (_, name), value in self._compute_checksums().items() if name.endswith(_GROUPS_SUFFIX)]
        if not record.first_checksums:
            record.first_checksums, record.sets_first_rates = checksums, self._rate_forecast.has_other_change()
        repeats = {
            *record.start_checksums,
            *self._checksums.values(),
            *([] if is_at_position else record.first_checksums),
        }
        changed_keys = {key for key, _ in self._find_changes()}
        if self._restores_hyperparameters or repeats.issuperset(checksums):
            return
        if not self._is_schedule_repeated(changed_keys) or (
            not record.sets_first_rates and not self._shared_keys and self._rate_forecast.has_other_change()
        ):
            self._check_hyperparameters(self._list_hyperparameters(changed_keys - self._shared_keys))

    def check_arguments(self) -> None:
        """Refuses new hyperparameters that `resume` has replaced."""
        self._check_hyperparameters(self._ignored_hyperparameters)

    def accept_arguments(self, record: JobRecord) -> None:
        """Call it after the function of `run_once`. An argument is no longer ignored if that has set its value."""
        for label, value in self._list_hyperparameters(self.by_key).items():
            if label in self._ignored_hyperparameters and value != self._hyperparameters.get(label):
                record.initial_hyperparameters[label] = self._ignored_hyperparameters.pop(label)

    def undo_repeats(self, record: JobRecord, job_name: str) -> None:
        """Returns to the snapshot, and raises if that would undo a change that no earlier run has made."""
        changes = self._find_changes()
        is_schedule_repeated = self._is_schedule_repeated({key for key, _ in changes})
        for (key, name), checksum in changes.items():
            is_repeat = name in (record.changed_entries or ()) or key in self._shared_keys
            if not (
                is_repeat
                or checksum in record.start_checksums + self._first_rank_checksums
                or (is_schedule_repeated and _GROUPS_SUFFIX in name)
            ):
                raise ConflictError(
                    f"{name} was changed after resume(), but job {job_name!r} returns it to its saved state here; make "
                    "a new change in job.run_once(key, function), and an initial one only if job.is_new"
                )
        if names := [name for _, name in changes]:
            logging.getLogger("chainps").warning("job %r undoes the repeated changes of %s", job_name, ", ".join(names))
            self.restore_snapshot()

    def _is_schedule_repeated(self, changed_keys: set[str]) -> bool:
        return self._restores_hyperparameters or any(_is_scheduler(self.by_key[key]) for key in changed_keys)

    def _check_hyperparameters(self, values: Mapping[str, str]) -> None:
        for label, value in values.items():
            if (saved_value := self._hyperparameters.get(label, value)) != value:
                raise ConflictError(
                    f"{label}={value}, but {saved_value} was saved; set a new value in job.run_once(), or pass "
                    "restore_hyperparameters=True"
                )

    def _list_hyperparameters(self, keys: Mapping[str, Any] | set[str]) -> dict[str, str]:
        return dict(item for key in keys for item in _iterate_hyperparameters(f"objects[{key!r}]", self.by_key[key]))

    def _set_baseline(self, states: Mapping[str, Any]) -> None:
        self._checksums, self.has_unsaved_batches = self._compute_checksums(states), False
        self._hyperparameters = self._list_hyperparameters(self.by_key)

    def _find_changes(self) -> dict[tuple[str, str], int]:
        return {entry: value for entry, value in self._compute_checksums().items() if value != self._checksums[entry]}

    def _compute_checksums(self, states: Mapping[str, Any] | None = None) -> dict[tuple[str, str], int]:
        """Returns them by the key of an object and the name of its entry."""
        entries = {}
        for key, state in (states or self._get_states()).items():
            if hasattr(self.by_key[key], "param_groups") and "param_groups" in state:
                entries[key, f"objects[{key!r}]{_GROUPS_SUFFIX}"] = state["param_groups"]
                state = {**state, "param_groups": None}
            entries[key, f"objects[{key!r}]"] = state
        return {entry: compute_checksum([entry, state]) for entry, state in entries.items()}

    def _get_states(self) -> dict[str, Any]:
        return {key: get_state(value) for key, value in self.by_key.items()}

    def _load_states(self, states: Mapping[str, Any]) -> None:
        for key, state in states.items():
            if not isinstance(state, str) or state != _EXCLUDED_STATE:
                load_state(key, self.by_key[key], state)
        loaded_ids = {part for key in states for part in _iterate_part_ids(self.by_key[key])}
        for other in _live_objects - {self}:
            other._shared_keys |= {key for key, v in other.by_key.items() if loaded_ids & set(_iterate_part_ids(v))}


def _iterate_hyperparameters(prefix: str, value: object) -> Iterator[tuple[str, str]]:
    """Yields a label and a text for each option of an optimizer, and for the rates from which a scheduler computes."""
    for index, group in enumerate(groups := getattr(value, "param_groups", [])):
        group_prefix = prefix + (f".param_groups[{index}]" if len(groups) > 1 else "")
        for name, option in group.items():
            option = option.tolist() if hasattr(option, "tolist") else option
            if isinstance(option, int | float | tuple) and name not in ("params", "param_names"):
                yield f"{group_prefix} has {name}", repr(float(option) if type(option) is int else option)
    if isinstance(value, torch.optim.lr_scheduler.LRScheduler):
        for name in vars(value).keys() & {"base_lrs", "max_lrs"}:
            yield f"{prefix} has {name}", repr(list(map(float, getattr(value, name))))
        for name in sorted(vars(value).keys() & inspect.signature(type(value)).parameters.keys() - _SCHEDULER_COUNTERS):
            if type(option := getattr(value, name)) in (int, float):
                yield f"{prefix} has {name}", repr(float(option))
        for index, scheduler in enumerate(getattr(value, "_schedulers", [])):
            yield from _iterate_hyperparameters(f"{prefix}._schedulers[{index}]", scheduler)


def _iterate_part_ids(value: object) -> Iterator[int]:
    """Includes layers, because one job may have a part of another's model."""
    return map(id, value.modules() if isinstance(value, torch.nn.Module) else [value])


def _has_custom_state(module: torch.nn.Module) -> bool:
    return any(getattr(type(module), n) is not getattr(torch.nn.Module, n) for n in ("get_extra_state", "state_dict"))


def _is_scheduler(value: object) -> bool:
    return hasattr(value, "optimizer") and hasattr(value, "step") and not hasattr(value, "param_groups")


def _is_replicated(value: object) -> bool:
    return isinstance(value, torch.nn.Module) or hasattr(value, "param_groups")


def _select_rank_state(value: object, state: Any) -> Any:
    """Returns the part that may differ between ranks: a module's buffers and extra state, or all of a custom object."""
    if not isinstance(value, torch.nn.Module):
        return {} if _is_replicated(value) else state
    parameter_keys = {key for key, _ in value.named_parameters(remove_duplicate=False)}
    return {key: entry for key, entry in state.items() if key not in parameter_keys}


def _merge_rank_state(value: object, state: Any, rank_state: Any) -> Any:
    if not _is_replicated(value):
        return rank_state
    state.update(rank_state)
    return state

"""The optimizer that pushes gradients to the servers."""

import collections
import contextlib
import functools
import inspect
import logging
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

import torch
from torch import distributed

from chainps import _native
from chainps._arguments import convert_float
from chainps._interrupts import collect_receipts, get_interrupted_step
from chainps.client import Client
from chainps.errors import (
    ArgumentTypeError,
    InvalidArgumentError,
    PushTimeoutError,
    UnsupportedOperationError,
)
from chainps.table import Ids, ScaledRate, Table
from chainps.torch.dense_layers.parameter import DenseParameter
from chainps.torch.gradients.gradient import GradientRows
from chainps.torch.jobs.gradients import check_gradient
from chainps.torch.load_policy import is_keeping_rows
from chainps.torch.module import get_common_client, run_eagerly
from chainps.torch.parameter import ServerParameter, select_server_parameters
from chainps.torch.ranks import await_rank_pushes, mark_step, shares_session_with_first_rank
from chainps.torch.server_tables.writes import forget_loaded_state
from chainps.torch.state_dicts.copies import StateCopies
from chainps.torch.state_dicts.optimizer_layout import match_table_names, record_table_names
from chainps.torch.state_dicts.optimizer_state import load_optimizer_states, save_optimizer_state
from chainps.torch.tensors.device import copy_updates_to_host

_logger = logging.getLogger("chainps")

# Options of torch.optim that a push cannot carry. Other keys of a group, such as "name", are the program's own.
_UNSUPPORTED_OPTIONS = frozenset(
    ["weight_decay", "momentum", "dampening", "nesterov", "maximize", "betas", "eps", "amsgrad", "alpha", "centered"]
) | {"rho", "lr_decay", "momentum_decay", "initial_accumulator_value", "l1", "l2", "beta"}


class Optimizer(torch.optim.Optimizer):
    """Sends the gradients of all `chainps.torch` modules in one atomic push. Each table applies its own update rule.

    Args:
        params: A module, parameters or parameter groups. Local parameters are ignored.
        lr: The learning rate of groups that set none. By default, each table's own: tables with different rates then
            form different groups. A rate that `alter_table` sets replaces the one with which a group was created, and
            a scheduler then scales that.
        options: Those of `torch.optim`, such as `weight_decay`. They must be zero, because a push cannot carry them.
    """

    # GradScaler then calls step() after an overflow too, and sets the attributes `found_inf` and `grad_scale`.
    _step_supports_amp_scaling = True

    def __init__(self, params: torch.nn.Module | Iterable[Any], lr: float | None = None, **options: Any) -> None:
        if unknown_keys := options.keys() - _UNSUPPORTED_OPTIONS:
            raise ArgumentTypeError(f"Optimizer got the unexpected keyword arguments {sorted(unknown_keys)}")
        _check_options(options)
        self._base_rates: dict[str, float] = {}  # By table name: the rate with which its group was created.
        super().__init__(params.parameters() if isinstance(params, torch.nn.Module) else params, {"lr": lr})
        if not self.param_groups:
            raise InvalidArgumentError("params contains no parameter of a chainps.torch module")
        self.client = get_common_client(parameter.table for parameter in list_server_parameters(self))
        self._copies = StateCopies(self.client)

    def add_param_group(self, param_group: dict[str, Any]) -> None:
        entries, lr = param_group["params"], param_group.get("lr", self.defaults["lr"])
        entries_by_lr = collections.defaultdict(list)
        for entry in [entries] if isinstance(entries, torch.Tensor) else entries:
            parameter = entry[1] if isinstance(entry, tuple) else entry  # named_parameters() yields pairs.
            if isinstance(parameter, ServerParameter):
                parameter.has_optimizer = True
                table, rate = parameter.table, parameter.table._declared_lr if lr is None else lr
                entries_by_lr[rate].append(entry)
                self._base_rates[table.name] = convert_float("lr", rate)
                if lr is not None and table.lr not in (table._declared_lr, lr):
                    _logger.warning(
                        "table %r has been altered to lr=%s, which replaces the optimizer's lr=%s unless the module's "
                        "optimizer argument has that rate too",
                        table.name,
                        table.lr,
                        lr,
                    )
        for group_lr, group_entries in entries_by_lr.items():
            _check_options(param_group)
            super().add_param_group(param_group | {"params": group_entries, "lr": group_lr})
        self._mark_state_initialized()

    def state_dict(self) -> dict[str, Any]:
        """Includes the optimizer state of all rows, except inside `keep_server_rows`."""
        state_dict = super().state_dict()
        states = state_dict["state"] = record_table_names(state_dict["state"], self._list_table_names())
        if not is_keeping_rows():
            _refuse_flattening()
            self._copies.collect_modifications()
            await_rank_pushes(self.client)
            self.client._native.sync(None)
            for index, parameter in enumerate(list_server_parameters(self)):
                save_optimizer_state(parameter.table, states, index, self._copies)
        return state_dict

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        if not is_keeping_rows():
            _refuse_flattening()
        self._copies.collect_modifications(self._list_table_names())
        state_dict = match_table_names(state_dict, self.param_groups, self._list_table_names())
        if not is_keeping_rows():
            load_optimizer_states(self._match_states(state_dict))
        super().load_state_dict(state_dict | {"state": {}})
        self._mark_state_initialized()

    def _list_table_names(self) -> list[str]:
        return [parameter.table.name for parameter in list_server_parameters(self)]

    def _match_states(self, state_dict: dict[str, Any]) -> list[tuple[ServerParameter, Mapping[str, Any]]]:
        if [len(group["params"]) for group in state_dict["param_groups"]] != [
            len(g["params"]) for g in self.param_groups
        ]:
            return []  # PyTorch reports it.
        keys = [key for group in state_dict["param_groups"] for key in group["params"]]
        # torch.distributed.checkpoint.load adds what it has read under str(key), beside the current entry.
        states = [state_dict["state"].get(str(key)) or state_dict["state"].get(key) for key in keys]
        return [pair for pair in zip(list_server_parameters(self), states, strict=True) if pair[1]]

    @run_eagerly
    def step(
        self, closure: Callable[[], Any] | None = None, *, step: int | None = None, timeout: float | None = None
    ) -> Any:
        """Calls `Client.push` once, even without gradients or after an overflow, so `last_step` counts the calls."""
        try:
            with torch.enable_grad():
                loss = None if closure is None else closure()
            self._check_state()
            self.client._check_states()
            self.client._finish_setups()
            self._push_gradients(step, timeout)
        except BaseException:
            # GradScaler deletes its attributes only after a return, and would multiply the next scale by this one.
            for attribute in ("grad_scale", "found_inf"):
                vars(self).pop(attribute, None)
            raise
        return loss

    def _check_state(self) -> None:
        if "client" not in vars(self):
            raise UnsupportedOperationError(
                "a copy of a chainps.torch.Optimizer has local parameters; train those with torch.optim, or keep "
                "optimizer.state_dict() instead of a copy"
            )
        for parameter in list_server_parameters(self):
            if parameter not in self.state and parameter.table._native.get_spec().get_state_dim() > 0:
                raise UnsupportedOperationError(
                    f"removing an entry of optimizer.state cannot reset the state of {parameter.table.name!r}, which "
                    "is on the servers; load an earlier optimizer.state_dict(), or call Table.assign_optimizer_state()"
                )
            check_gradient(parameter)

    def _push_gradients(self, step: int | None, timeout: float | None) -> None:
        parameters, averaged_parameters = [], []
        updates: dict[Table, tuple[Ids, torch.Tensor]] = {}
        learning_rates = {}
        has_overflow = bool(getattr(self, "found_inf", False))
        for group in self.param_groups:
            _check_options(group)
            for parameter in group["params"]:
                if (rows := self._take_gradient(parameter, step)) is None:
                    continue
                parameters.append(parameter)
                parameter.begin_training()
                if rows.is_averaged:
                    averaged_parameters.append(parameter)
                # A rank with an overflow still joins the barriers below, because the others may have none.
                if not has_overflow and not (rows.is_averaged and parameter.is_written_by_other_rank()):
                    ids, values = parameter.prepare_push(rows)
                    updates[parameter.table] = (ids, values if rows.rank_count == 1 else values / rows.rank_count)
                    learning_rates[parameter.table] = self._scale_rate(parameter.table, group["lr"])
        _check_distinct_tables(parameters)
        self.client._optimizer_step_count += 1
        receipts: list[_native.PushReceipt] = []
        is_pushed = False
        common_parameters = [parameter for parameter in parameters if parameter.has_common_step]
        is_collective = bool(averaged_parameters or common_parameters)
        marks = mark_step(self.client, [parameter.table for parameter in list_server_parameters(self)])
        parts = {**copy_updates_to_host(self.client, updates), **marks}
        push = functools.partial(self.client.push, parts, step=step, lr=learning_rates, timeout=timeout)
        try:
            with _order_ranks(self.client, averaged_parameters), _order_ranks(self.client, common_parameters):
                try:
                    with collect_receipts(receipts):
                        _await_push_outcome(push) if is_collective else push()
                        is_pushed = True
                except BaseException as error:
                    if (pending_step := get_interrupted_step(error)) is not None:
                        for parameter in parameters:
                            parameter.skipped_gradient_step = pending_step
                    raise
                finally:  # A push that is interrupted or has timed out still takes effect.
                    for parameter in parameters:
                        forget_loaded_state(parameter.table)
                        parameter.finish_push()
                for parameter in list_server_parameters(self):
                    parameter.skipped_gradient = parameter.backward_group = None
                    parameter.is_read = parameter.has_new_gradient = False
            for store in {parameter.store for parameter in parameters if isinstance(parameter, DenseParameter)}:
                store.pull_stepped_parameters(timeout)
        except BaseException:
            # The caller cannot tell that from an error before the push, so a retry must name the step.
            if is_pushed and receipts:
                receipts[-1].mark_interrupted()
            raise

    def _scale_rate(self, table: Table, lr: Any) -> float:
        rate = ScaledRate(convert_float("lr", lr))
        # A schedule that starts from 0 has no base of its own.
        base_rate = self._base_rates.get(table.name) or table._declared_lr
        if base_rate == 0:
            return float(rate)
        rate.declared_rate, rate.factor = table._declared_lr, rate / base_rate
        return rate

    def zero_grad(self, set_to_none: bool = True) -> None:
        super().zero_grad(set_to_none)
        for parameter in list_server_parameters(self):
            if parameter.skipped_gradient is not None:
                parameter.skipped_gradient.is_cleared = True

    def _mark_state_initialized(self) -> None:
        """With an empty `state`, torch.distributed.checkpoint would take a step with zero gradients to create it."""
        for parameter in list_server_parameters(self):
            self.state[parameter] = {}

    def _take_gradient(self, parameter: ServerParameter, step: int | None) -> GradientRows | None:
        rows = parameter.get_gradient_rows()
        skipped_rows = parameter.skipped_gradient if parameter.skipped_gradient_step in (None, step) else None
        if (rows is None or rows.is_cleared) and skipped_rows is not None and not skipped_rows.is_cleared:
            rows = skipped_rows
        if skipped_rows is not None:
            skipped_rows.is_pushed = True
        if rows is not None:
            rows.is_pushed = True
            # The program may have replaced the gradient since the ranks' backward pass, as gradient surgery does.
            if parameter.backward_group is not None and parameter.process_group is not None:
                rows.is_averaged = True
            elif parameter.backward_group is not None:
                rows.rank_count = parameter.backward_group.size()
            if (scale := getattr(self, "grad_scale", None)) is not None:
                rows.unscale(1 / float(scale))
        return rows


@contextlib.contextmanager
def _order_ranks(client: Client, parameters: list[ServerParameter]) -> Iterator[None]:
    """Makes a push a synchronous step of all ranks, for averaged gradients or for their own ones of a `Dense`."""
    groups = list(
        dict.fromkeys(p.setup.get_writer_group() if p.has_common_step else p.process_group for p in parameters)
    )
    is_writer = not all(parameter.is_written_by_other_rank() for parameter in parameters)
    is_writer = is_writer or any(shares_session_with_first_rank(client, group) for group in groups)
    # A rank that has not reached its step must still read the old values, and the first has published its writes.
    _wait_for_ranks(groups)
    if not is_writer:
        _wait_for_ranks(groups)  # This rank's last_step must not count a step before rank 0 has applied it.
    yield
    if is_writer:
        client.flush()
        _wait_for_ranks(groups)
    if stores := {parameter.store for parameter in parameters if isinstance(parameter, DenseParameter)}:
        for store in stores:
            store.pull_parameters()
        _wait_for_ranks(groups)  # A write after the step must start from the same values on all ranks.
    for parameter in parameters:
        parameter.has_common_step = False


def list_server_parameters(optimizer: torch.optim.Optimizer) -> list[ServerParameter]:
    return select_server_parameters(parameter for group in optimizer.param_groups for parameter in group["params"])


def _refuse_flattening() -> None:
    """torch.distributed.checkpoint tells an optimizer nothing about its options, so only the call stack has them."""
    frame = inspect.currentframe()
    while frame is not None and frame.f_globals.get("__name__") != "torch.distributed.checkpoint.state_dict":
        frame = frame.f_back
    if frame is not None and getattr(frame.f_locals.get("info"), "flatten_optimizer_state_dict", False):
        raise UnsupportedOperationError(
            "the state of chainps.torch.Optimizer has a variable number of rows, and cannot be flattened; pass "
            "flatten_optimizer_state_dict=False, or omit it inside `with chainps.torch.keep_server_rows()`"
        )


def _await_push_outcome(push: Callable[[], None]) -> None:
    """The other ranks wait in a barrier, with which neither a retry nor the next step of this rank would match."""
    try:
        push()
    except PushTimeoutError as error:
        error.future.result()


def _wait_for_ranks(groups: Iterable["distributed.ProcessGroup | None"]) -> None:
    for group in groups:
        distributed.barrier(group)


def _check_distinct_tables(parameters: list[ServerParameter]) -> None:
    parameters_by_name: dict[str, ServerParameter] = {}
    for parameter in parameters:
        if parameters_by_name.setdefault(parameter.table.name, parameter) is not parameter:
            raise InvalidArgumentError(
                f"two modules have gradients for the table {parameter.table.name!r}; give each its own name, or share "
                "the table by calling one module twice or with `second.weight = first.weight`"
            )


def _check_options(group: dict[str, Any]) -> None:
    for key, value in group.items():
        if key in _UNSUPPORTED_OPTIONS and value:
            raise InvalidArgumentError(
                f"{key}={value} cannot apply to parameters on the servers, whose groups set only lr; pass the update "
                "rule to the module, as in optimizer=chainps.Adam(betas=..., weight_decay=...)"
            )

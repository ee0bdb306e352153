"""Combines the gradients of server parameters after each backward pass that DistributedDataParallel synchronizes.

A parameter inside the wrapped module behaves as a local one does: every rank receives the average gradient, and the
servers apply it once. For a parameter outside it, each rank keeps its own gradient and pushes its share of the average.
The ranks then compute the norms of that average, so that they clip by the same factor and skip the same overflows.
"""

import collections
import contextlib
import dataclasses
import functools
import math
import weakref
from collections.abc import Iterator, Mapping
from typing import Any, TypeAlias

import numpy as np
import torch
from numpy.typing import NDArray
from torch import distributed
from torch.nn.modules.module import register_module_module_registration_hook
from torch.nn.parallel import DistributedDataParallel
from torch.utils.hooks import RemovableHandle

from chainps.client import Client
from chainps.errors import ClosedError, UnsupportedOperationError
from chainps.torch.dense_layers.parameter import DenseParameter
from chainps.torch.dense_layers.write_log import WriteSummary, has_other_writes
from chainps.torch.gradients.average_norms import GradientLayout, compute_average_norms
from chainps.torch.gradients.gradient import GradientRows, ServerGradient, sum_rows
from chainps.torch.module import run_eagerly
from chainps.torch.parameter import ServerParameter, list_live_parameters, select_server_parameters
from chainps.torch.ranks import CommonPass, common_passes

# Identifies a parameter on all ranks: its table's name, and its index among the parameters of that table.
_Key: TypeAlias = tuple[str, int]
_Gradient: TypeAlias = tuple[NDArray[np.int64] | None, NDArray[np.float32]]


@dataclasses.dataclass
class _Report:
    """What one rank sends to the others."""

    gradients: dict[_Key, _Gradient] = dataclasses.field(default_factory=dict)
    layouts: dict[_Key, GradientLayout] = dataclasses.field(default_factory=dict)  # Of the gradients that it keeps.
    # For those, the hash and the last step of the worker that pushes it next.
    last_steps: dict[_Key, tuple[int, int]] = dataclasses.field(default_factory=dict)
    keys: list[_Key] = dataclasses.field(default_factory=list)  # Of the parameters outside the wrapped module.
    optimized_keys: list[_Key] = dataclasses.field(default_factory=list)  # Those of `keys` that have an optimizer.
    frozen_keys: list[_Key] = dataclasses.field(default_factory=list)  # Of all that need no gradient.
    writes: dict[_Key, list[WriteSummary] | None] = dataclasses.field(default_factory=dict)  # To those of a Dense.


class _GradientExchange:
    def __init__(self, wrapper: DistributedDataParallel, wrapper_parameters: list[torch.nn.Parameter]) -> None:
        self._wrapper = weakref.proxy(wrapper)
        self._wrapped_parameters = _index_parameters(select_server_parameters(wrapper_parameters))
        self._is_due = False
        self._is_expected = False  # Whether the wrapper will reduce the gradients of the next backward pass.
        self._outer_pass_hooks: list[RemovableHandle] = []
        # The loss may bypass the outputs that this class can find, as an attribute of the module does.
        hook = functools.partial(_notify_exchange, weakref.ref(self))
        for parameter in wrapper_parameters:
            if parameter.requires_grad:
                parameter.register_post_accumulate_grad_hook(hook)

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy of the wrapper, such as a moving average of the local layers, has no exchange."""
        return type(None), ()

    def watch_outputs(self, outputs: Any) -> None:
        for parameter in self._wrapped_parameters.values():  # Only another rank may have used it, and waits for this.
            parameter.setup.finish()
        self._is_expected = torch.is_grad_enabled() and self._wrapper.require_backward_grad_sync
        if self._is_expected:
            for tensor in _iterate_tensors(outputs):
                if tensor.grad_fn is not None:
                    tensor.register_hook(self._schedule_exchange)

    def handle_gradient(self, parameter: torch.Tensor) -> None:
        """Schedules the exchange, unless an output's hook has done that."""
        if self._is_expected and not self._is_due:
            self._is_due = True
            self._watch_current_pass(parameter)

    def shadow_exchange(self) -> None:
        """Takes part for a rank that has exhausted its inputs under `Join`."""
        self._compute_norms(self._gather_reports(_Report()), {})

    def _schedule_exchange(self, _: torch.Tensor) -> None:
        self._is_due = True
        torch.autograd.Variable._execution_engine.queue_callback(self._exchange_gradients)

    @run_eagerly
    def _watch_current_pass(self, _: object) -> None:
        torch.autograd.Variable._execution_engine.queue_callback(self._finish_pass)

    @run_eagerly
    def _finish_pass(self) -> None:
        """The nested pass of a reentrant checkpoint ends inside a node of the outer pass, which has more gradients."""
        while self._outer_pass_hooks:
            self._outer_pass_hooks.pop().remove()
        if (outer_node := torch._C._current_autograd_node()) is not None:
            next_nodes = [node for node, _ in outer_node.next_functions if node is not None]
            self._outer_pass_hooks = [node.register_prehook(self._watch_current_pass) for node in next_nodes]
        if not self._outer_pass_hooks:
            self._exchange_gradients()

    @run_eagerly
    def _exchange_gradients(self) -> None:
        """Runs at the end of the backward pass, when the wrapper has started all its own collectives."""
        if not self._is_due:
            return
        self._is_due = self._is_expected = False
        trainable_parameters = [parameter for parameter in list_live_parameters() if parameter.requires_grad]
        # The newest comes first, because ranks collect the garbage of earlier models at different times. Evaluators
        # come last, because only some ranks may have them.
        trainable_parameters.sort(key=lambda parameter: parameter.has_optimizer or parameter.grad is not None)
        other_parameters = _index_parameters([p for p in reversed(trainable_parameters) if p.process_group is None])
        frozen_parameters = _index_parameters([p for p in reversed(list_live_parameters()) if not p.requires_grad])
        report = _Report(keys=list(other_parameters), frozen_keys=list(frozen_parameters))
        report.optimized_keys = [key for key, parameter in other_parameters.items() if parameter.has_optimizer]
        for key, parameter in self._wrapped_parameters.items():
            if rows := parameter.get_gradient_rows():
                report.gradients[key] = (rows.ids, rows.values.float().numpy(force=True))
        own_gradients = {key: rows for key, p in other_parameters.items() if (rows := p.get_gradient_rows())}
        for key, rows in own_gradients.items():
            report.layouts[key] = GradientLayout(rows.ids, tuple(other_parameters[key].shape))
            if _can_await_push(client := other_parameters[key].table.client):
                report.last_steps[key] = (client._native.get_worker_hash(), client._native.get_last_step())
        for key, parameter in (other_parameters | self._wrapped_parameters).items():
            if isinstance(parameter, DenseParameter) and (writes := parameter.write_log.take_summaries()) != []:
                report.writes[key] = writes
        reports = self._gather_reports(report)
        _check_equal_writes(reports)
        norms_by_key = self._compute_norms(reports, own_gradients)
        _expect_rank_pushes(other_parameters, reports)
        for key, parameter in self._wrapped_parameters.items():
            if gradients := [report.gradients[key] for report in reports if key in report.gradients]:
                _set_average_gradient(parameter, gradients, len(reports))
                self._enter_lockstep(parameter)
                parameter.backward_group = self._wrapper.process_group
        for key, parameter in frozen_parameters.items():  # The ranks may update them, as with a moving average.
            if not self._wrapper._join_config.enable and all(key in report.frozen_keys for report in reports):
                self._enter_lockstep(parameter)
        common_keys = set(other_parameters).intersection(*(report.keys for report in reports))
        optimized_keys = common_keys.intersection(*(report.optimized_keys for report in reports))
        for key, parameter in other_parameters.items():
            norms = norms_by_key.get(key, {}).values()
            parameter.has_common_overflow = key in optimized_keys and not all(map(math.isfinite, norms))
            has_gradient = any(key in report.layouts for report in reports)
            if has_gradient or parameter.is_read:  # The gradient of a parameter that was read may still be on its way.
                parameter.backward_group = self._wrapper.process_group
            if key in norms_by_key:
                _set_global_norms(parameter, norms_by_key[key], len(reports))
            if has_gradient:
                if parameter.has_local_values:  # Under `Join`, a rank without inputs takes no step.
                    parameter.has_common_step = key in common_keys and not self._wrapper._join_config.enable
                if parameter.has_common_step or not parameter.has_local_values:
                    self._enter_lockstep(parameter)

    def _enter_lockstep(self, parameter: ServerParameter) -> None:
        with contextlib.suppress(ClosedError):  # The parameters of an earlier client may await garbage collection.
            parameter.begin_training() if parameter.requires_grad else parameter.setup.finish()
        parameter.share_writes(self._wrapper.process_group)

    def _compute_norms(
        self, reports: list[_Report], own_gradients: Mapping[_Key, GradientRows]
    ) -> dict[_Key, dict[float | str, float]]:
        if len(reports) == 1:
            return {}
        return compute_average_norms([report.layouts for report in reports], own_gradients, self._wrapper.process_group)

    def _gather_reports(self, report: _Report) -> list[_Report]:
        reports = [report] * self._wrapper.process_group.size()
        distributed.all_gather_object(reports, report, self._wrapper.process_group)
        return reports


@run_eagerly
def _notify_exchange(get_exchange: "weakref.ref[_GradientExchange]", parameter: torch.Tensor) -> None:
    if (exchange := get_exchange()) is not None:
        exchange.handle_gradient(parameter)


def _check_equal_writes(reports: list[_Report]) -> None:
    """Omits the parameters without a gradient on the first rank, which may have joined, or have deleted them."""
    first = reports[0]
    for rank, report in enumerate(reports):
        for key, writes in report.writes.items():
            if (key in first.gradients or key in first.layouts) and has_other_writes(first.writes.get(key, []), writes):
                raise UnsupportedOperationError(
                    f"rank {rank} has written other values to {key[0]!r} than rank 0, whose writes alone are stored; "
                    "under DistributedDataParallel all ranks must make the same writes, so seed or broadcast the "
                    "operands"
                )


def _expect_rank_pushes(parameters: Mapping[_Key, ServerParameter], reports: list[_Report]) -> None:
    """A client waits only for pushes to its own parameters. Another model may keep a gradient that is never pushed."""
    passes = {parameter.table.client: CommonPass() for parameter in parameters.values()}
    for report in reports if len(reports) > 1 else ():
        for key in report.last_steps.keys() & parameters.keys():
            table, (worker, last_step) = parameters[key].table, report.last_steps[key]
            passes[table.client].last_steps[worker] = last_step
            passes[table.client].table_ids.setdefault(worker, set()).add(table._native.get_id())
    common_passes.update(passes)


def _can_await_push(client: Client) -> bool:
    """Returns whether other ranks will see the next push. A job may skip it."""
    window = client._get_push_window()
    return window is None or not window.is_next_push_skipped()


def _index_parameters(parameters: list[ServerParameter]) -> dict[_Key, ServerParameter]:
    counts: collections.Counter[str] = collections.Counter()
    parameters_by_key = {}
    for parameter in parameters:
        parameters_by_key[parameter.table.name, counts[parameter.table.name]] = parameter
        counts[parameter.table.name] += 1
    return parameters_by_key


def _iterate_tensors(value: Any) -> Iterator[torch.Tensor]:
    if isinstance(value, torch.Tensor):
        yield value
    elif isinstance(value, Mapping):
        yield from _iterate_tensors(list(value.values()))
    elif dataclasses.is_dataclass(value):
        yield from _iterate_tensors([getattr(value, field.name) for field in dataclasses.fields(value)])
    elif isinstance(value, list | tuple):
        for element in value:
            yield from _iterate_tensors(element)
    else:
        yield from (field for field in getattr(value, "__dict__", {}).values() if isinstance(field, torch.Tensor))


def _set_average_gradient(parameter: ServerParameter, gradients: list[_Gradient], rank_count: int) -> None:
    rows = parameter.make_zero_gradient()
    terms = [GradientRows(ids, torch.from_numpy(values) / rank_count) for ids, values in gradients]
    id_arrays = [term.ids for term in terms if term.ids is not None]
    if len(id_arrays) == len(terms):
        rows.ids, average = sum_rows(id_arrays, [term.values for term in terms])
    else:
        rows.ids, average = None, torch.zeros(parameter.shape, dtype=torch.float32, device="cpu")
        for term in terms:
            average += ServerGradient(term, parameter.shape).materialize()
    rows.values = average.to(rows.values)
    rows.is_averaged, parameter.has_common_overflow = True, not math.isfinite(average.sum())
    parameter.grad = ServerGradient(rows, parameter.shape)


def _set_global_norms(parameter: ServerParameter, norms: dict[float | str, float], rank_count: int) -> None:
    rows = parameter.get_gradient_rows()
    if rows is None:
        rows = parameter.make_zero_gradient()
        parameter.grad = ServerGradient(rows, parameter.shape)
    rows.rank_count, rows.global_reductions = rank_count, norms


class _WrapperMethod:
    """Replaces a method of one wrapper, without keeping that alive. A copy of the wrapper receives its own."""

    def __init__(self, wrapper: DistributedDataParallel) -> None:
        self._get_wrapper = weakref.ref(wrapper)

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self._get_wrapper(),)


class _PostForward(_WrapperMethod):
    """Watches the outputs. A forward hook would miss a direct call of `wrapper.forward`."""

    @run_eagerly
    def __call__(self, outputs: Any) -> Any:
        wrapper: Any = self._get_wrapper()
        outputs = type(wrapper)._post_forward(wrapper, outputs)
        if wrapper._chainps_exchange is not None:
            wrapper._chainps_exchange.watch_outputs(outputs)
        return outputs


def _finish_forward(wrapper: Any, inputs: Any, outputs: Any) -> None:
    """The forward hook of a wrapper that version 0.2 pickled. An unpickled wrapper has no exchange to notify."""


class _JoinHookFactory(_WrapperMethod):
    """Replaces `join_hook`, whose hook must mirror every collective of a training step."""

    def __call__(self, **kwargs: Any) -> Any:
        wrapper: Any = self._get_wrapper()
        if select_server_parameters(wrapper.parameters()):
            raise UnsupportedOperationError(
                "join() is not supported when DistributedDataParallel wraps chainps.torch modules, because rank 0 "
                "pushes for all ranks; wrap only the local layers"
            )
        if any(p.has_optimizer and p.table.client.ranks_per_session > 1 for p in list_live_parameters()):
            raise UnsupportedOperationError(
                "join() is not supported with ranks_per_session, because each step needs every rank; give the ranks "
                "equally many batches, as chainps.torch.resume() does"
            )
        hook = type(wrapper).join_hook(wrapper, **kwargs)
        shadow_wrapper = hook.main_hook

        def shadow_step() -> None:
            shadow_wrapper()
            if wrapper.require_forward_param_sync and wrapper._chainps_exchange is not None:
                wrapper._chainps_exchange.shadow_exchange()

        hook.main_hook = shadow_step
        return hook


def _prepare_wrapper(wrapper: Any, name: str, module: torch.nn.Module) -> None:
    """Runs when the constructor of DistributedDataParallel stores its module, before it broadcasts the parameters."""
    if name != "module" or not issubclass(type(wrapper), DistributedDataParallel):
        return
    parameters = select_server_parameters(module.parameters())
    for key, parameter in module.named_parameters(remove_duplicate=False):
        if isinstance(parameter, ServerParameter):
            wrapper.parameters_to_ignore |= {key, f".{key}"}  # The reducer names the root's parameters with a dot.
            parameter.process_group = wrapper.process_group
    if parameters:
        _prefer_first_rank(parameters, wrapper.process_group)
    if all(isinstance(parameter, ServerParameter) for parameter in module.parameters() if parameter.requires_grad):
        _disable_reducer(wrapper, parameters)
    wrapper._chainps_exchange = _GradientExchange(wrapper, list(module.parameters()))
    wrapper.join_hook = _JoinHookFactory(wrapper)
    wrapper._post_forward = _PostForward(wrapper)


def _prefer_first_rank(parameters: list[ServerParameter], group: "distributed.ProcessGroup") -> None:
    """Lets the proposals of rank 0 take precedence, as the wrapper's broadcast does. Later writes are common."""
    distributed.barrier(group)  # The claim of rank 0 must follow those of the others' loads.
    for setup in dict.fromkeys(parameter.setup for parameter in parameters):
        setup.claim_tables() if group.rank() == 0 else setup.follow_claim()
        setup.share_writes(group)
    distributed.barrier(group)


def _disable_reducer(wrapper: Any, parameters: list[ServerParameter]) -> None:
    """A reducer needs a local parameter. The wrapper builds none if the reduction of every parameter is delayed."""
    attributes = vars(wrapper)
    wrapper._lazy_init_ran = True
    attributes |= {"_use_python_reducer": False, "_accum_grad_hooks": []} | attributes  # For PyTorch before 2.8.
    wrapper._delay_all_reduce_params = parameters
    wrapper._register_delay_all_reduce_hook = lambda **_: attributes.update(_delay_all_reduce_all_params=True)


register_module_module_registration_hook(_prepare_wrapper)

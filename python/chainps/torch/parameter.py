"""What the parameters of embeddings and of `Dense` have in common."""

import dataclasses
import itertools
import weakref
from collections.abc import Iterable
from typing import Any

import torch
from torch import distributed

from chainps.table import Ids, Table
from chainps.torch.gradients.gradient import GradientRows, ServerGradient
from chainps.torch.jobs.gate import is_buffering
from chainps.torch.module import run_eagerly
from chainps.torch.server_tables.module_setup import ModuleSetup
from chainps.torch.server_tables.trainers import record_training


class ServerParameter(torch.nn.Parameter):
    """A parameter whose values are in `table`. Only `chainps.torch.Optimizer` applies its gradient."""

    table: Table
    setup: ModuleSetup
    has_local_values = False  # If so, a write is detected later, and cannot wait for the other ranks.
    # The ranks that average the gradient, if DistributedDataParallel wraps the parameter.
    process_group: "distributed.ProcessGroup | None" = None
    # The gradient that a local optimizer's step has skipped. It outlives that optimizer's zero_grad() until the push.
    skipped_gradient: GradientRows | None = None
    skipping_optimizer_id: int | None = None
    # The step of an interrupted or timed-out push that has `skipped_gradient`. Only a retry may send it again.
    skipped_gradient_step: int | None = None
    # From a common backward pass until the push: the ranks that share the step.
    backward_group: "distributed.ProcessGroup | None" = None
    # Whether all ranks take the next optimizer step together, although each pushes its own gradient.
    has_common_step = False
    has_optimizer = False  # Whether a `chainps.torch.Optimizer` has received it.
    # Whether the last common backward pass has shown all ranks, and their optimizers, a gradient that is not finite.
    has_common_overflow = False
    gradient_job_name: str | None = None  # Of the job whose batch has last added to the gradient.
    has_new_gradient = False  # Whether it has an optimizer, and a backward pass has reached it since the last push.
    is_read = False  # Whether a forward pass has read the values since the last push.

    def register(self, table: Table, setup: ModuleSetup) -> None:
        """Completes the construction."""
        self.table, self.setup = table, setup
        _live_parameters[next(_parameter_numbers)] = self
        requires_grad = self.requires_grad
        self.requires_grad_().register_post_accumulate_grad_hook(_finish_accumulation)
        self.requires_grad_(requires_grad)

    def __setattr__(self, name: str, value: Any) -> None:
        """A tensor that replaces a gradient before its push, as in `p.grad = p.grad * mask`, inherits its history."""
        if name == "grad" and type(value) is torch.Tensor and not value.requires_grad:
            previous = self.grad
            if isinstance(previous, ServerGradient) and not previous.rows.is_pushed and not previous.rows.is_cleared:
                reductions = previous.rows.global_reductions and {}
                rows = dataclasses.replace(
                    previous.rows, ids=None, values=value.to_dense(), global_reductions=reductions
                )
                value = ServerGradient(rows, value.shape)
        super().__setattr__(name, value)

    def get_gradient_rows(self) -> GradientRows | None:
        """Returns the contents of `grad`, which becomes a `ServerGradient` if it is an ordinary tensor."""
        gradient = self.grad
        if gradient is None or isinstance(gradient, ServerGradient):
            return None if gradient is None else gradient.rows
        rows = GradientRows(None, gradient.detach().to_dense())
        if not gradient.requires_grad:  # Preserves the graph of backward(create_graph=True).
            self.grad = ServerGradient(rows, self.shape)
        return rows

    def is_written_by_other_rank(self) -> bool:
        """Under DistributedDataParallel all ranks compute the same update, and only the first sends it."""
        return self.process_group is not None and self.process_group.rank() != 0 and not is_buffering(self.table.client)

    def begin_training(self) -> None:
        """Call it when the parameter receives a gradient."""
        if not self.setup.is_finished:
            self.table.client._finish_setups(self.table.name)
        self.setup.has_gradients = True
        record_training(self.table, self.setup.row_counts[self.table])

    def share_writes(self, group: "distributed.ProcessGroup") -> None:
        """Declares that all ranks of `group` make the same writes to this parameter after its setup."""
        self.setup.share_writes(group)

    def make_zero_gradient(self) -> GradientRows:
        raise NotImplementedError

    def prepare_push(self, rows: GradientRows) -> tuple[Ids, torch.Tensor]:
        """Returns the ids and gradients to push to `table`."""
        raise NotImplementedError

    def finish_push(self) -> None:
        """Is called after a push has changed the values."""


_live_parameters: weakref.WeakValueDictionary[int, ServerParameter] = weakref.WeakValueDictionary()
_parameter_numbers = itertools.count()


def list_live_parameters() -> list[ServerParameter]:
    """Returns the server parameters of this process, in the order of their construction."""
    return list(_live_parameters.values())


def select_server_parameters(parameters: Iterable[Any]) -> list[ServerParameter]:
    return [parameter for parameter in parameters if issubclass(type(parameter), ServerParameter)]


@run_eagerly
def _finish_accumulation(parameter: ServerParameter) -> None:
    rows, group = parameter.get_gradient_rows(), parameter.backward_group
    if rows is None or rows.is_pushed or rows.is_cleared:
        return  # PyTorch also calls this without a new gradient, as for an unused output of fused bags.
    parameter.begin_training()
    window = parameter.table.client._get_push_window()
    parameter.has_new_gradient = parameter.has_optimizer
    parameter.gradient_job_name = None if window is None else window.job_name
    if group is not None and group.size() > 1 and parameter.process_group is None:
        # The ranks have exchanged their norms already, as in a reentrant checkpoint or a backward pass in two parts.
        rows.rank_count, rows.global_reductions = group.size(), {}
        if not parameter.has_local_values:
            parameter.share_writes(group)

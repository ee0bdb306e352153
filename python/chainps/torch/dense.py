"""Small dense modules whose parameters and buffers are on the servers."""

import copy
from collections.abc import Callable
from typing import Any, Self

import torch

from chainps._arguments import check_type, convert_string
from chainps.client import Client
from chainps.errors import InvalidArgumentError, UnsupportedOperationError
from chainps.initializers import Zeros
from chainps.optimizers import Optimizer
from chainps.table import Table
from chainps.torch.dense_layers.state import register_load_hooks
from chainps.torch.dense_layers.store import DenseStore
from chainps.torch.load_policy import is_keeping_rows, is_omitting_values
from chainps.torch.module import InputIds, Selection, ServerModule, refuse_tracing, run_eagerly
from chainps.torch.parameter import select_server_parameters
from chainps.torch.server_tables.opening import TableSettings


class Dense(ServerModule):
    """Stores each parameter and persistent buffer of `module` in the tensor `{name}.{key}`.

    One worker's values at the end of its setup initialize the tensors. Each forward pass pulls the parameters, and in
    evaluation mode the buffers too. `optimizer` and `create` are those of `Embedding`.
    """

    def __init__(
        self,
        module: torch.nn.Module,
        *,
        client: Client,
        name: str,
        optimizer: Optimizer | None = None,
        create: bool = True,
    ) -> None:
        super().__init__(client)
        parameters = list(check_type("module", module, torch.nn.Module, "a torch.nn.Module").parameters())
        if not parameters or select_server_parameters(parameters):
            raise InvalidArgumentError(f"module {name!r} must have parameters, and none that is already on the servers")
        for key, parameter in module.named_parameters():
            if torch.nn.parameter.is_lazy(parameter) or parameter.is_meta or not parameter.is_floating_point():
                raise InvalidArgumentError(
                    f"the parameter {key} of {name!r} has no floating-point values; materialize a lazy or meta module "
                    "before passing it to Dense"
                )
        _refuse_cuda_graphs(module)
        self.module = module
        settings = TableSettings(client, optimizer, None, Zeros(), create)
        self._store = DenseStore(module, convert_string("name", name), settings)
        self._write_count_before_forward = 0
        self._is_comparison_due = True  # Whether to look for writes that the current forward pass has not sent.
        self._has_forward_writes = False  # Whether a forward pass has written to the parameters.
        register_load_hooks(module, self._store)

    def __deepcopy__(self, memo: dict[int, Any]) -> "LocalDense":
        self._discard_prefetches()
        self.pull_parameters()
        local_dense = LocalDense(copy.deepcopy(self.module, memo))
        local_dense.training = self.training
        return local_dense

    @property
    def tables(self) -> dict[str, Table]:
        """The tensor of each parameter and buffer of `module`."""
        self._store.publish_writes()
        return self._store.tables

    def forward(self, *args: Any, **kwargs: Any) -> Any:
        self._prepare_forward()
        output = self.module(*args, **kwargs)
        self._finish_forward()
        return output

    def pull_parameters(self) -> None:
        """Updates the parameters and buffers of `module` from the servers."""
        with self.client._deferred_write_lock:  # Another thread may be training, as during an asynchronous save.
            self._store.request_pull()
            if self.client._is_bfloat16 or not self._store.setup.is_finished:
                self._store.pull_parameters()
            else:
                self._fetch_parameters()
            self._store.refresh_buffers()

    def _apply(self, fn: Callable[[torch.Tensor], torch.Tensor], recurse: bool = True) -> Self:
        """Implements `to()` and its relatives. The servers keep float32, so another dtype is no write."""
        dtypes = {parameter.dtype for parameter in self._store.parameters.values()}
        has_conversion = recurse and any(fn(torch.empty(0, dtype=dtype)).dtype != dtype for dtype in dtypes)
        with self._store.convert_tensors(changes_dtype=has_conversion):
            return super()._apply(fn, recurse)  # type: ignore[no-any-return, no-untyped-call]

    @run_eagerly
    def _prepare_forward(self) -> None:
        refuse_tracing(None)
        with torch._C.DisableTorchFunctionSubclass():
            device = next(iter(self._store.parameters.values())).device
        self._store.storage_pool.add_reader(device)
        if device.type == "cuda":
            _refuse_cuda_graphs(self.module)
        self._store.check_parameters()
        self._store.setup.admit_read()
        self._store.check_buffers()
        self._is_comparison_due |= self._has_prefetches()
        if self._has_forward_writes:  # A write must not start from prefetched or rounded values.
            self._discard_prefetches()
            self._store.pull_parameters()
        else:
            self._fetch_parameters()
        for parameter in self._store.parameters.values():
            parameter.is_read = True
        if not self.module.training:
            self._store.pull_buffers()
        self._store.pull_undone_buffers()
        self._store.watch_parameters(is_in_forward_pass=True)
        self._write_count_before_forward = self._store.write_count

    @run_eagerly
    def _finish_forward(self) -> None:
        self._has_forward_writes |= self._store.write_count != self._write_count_before_forward
        if self._is_comparison_due and not self._has_forward_writes:
            self._has_forward_writes = self._store.has_unpublished_writes()
        if self._has_forward_writes:
            self._store.publish_writes()
        self._is_comparison_due = False
        self._store.watch_parameters()
        self._store.check_buffers()
        self._store.publish_buffers()
        if self.client._is_bfloat16:  # A write must not start from the rounded values.
            self._store.invalidate_parameters(self._store.parameters.values())

    def _fetch_parameters(self) -> None:
        if self._has_prefetches():
            self._store.publish_writes()  # A write invalidates them.
        self._store.set_parameters(self._fetch_rows(None)[1])

    def _select_rows(self, ids: InputIds) -> Selection:
        self._store.end_setup()
        self._store.publish_writes()
        self.client._await_pending_steps()  # `_get_write_count` counts them.
        return Selection(self._store.select_parameters())

    def _get_write_count(self) -> int:
        """Counts the worker's pushes too, which an assignment in the forward pass would erase if it lacked them."""
        return self._store.write_count + self.client._native.get_last_step()

    def _save_to_state_dict(self, *args: Any, **kwargs: Any) -> None:
        if not is_keeping_rows():
            self._store.setup.copies.prepare_save()
        if not is_omitting_values():
            self._discard_prefetches()
            self.pull_parameters()


def _refuse_cuda_graphs(module: torch.nn.Module) -> None:
    if any(getattr(vars(layer).get("forward"), "__module__", "") == "torch.cuda.graphs" for layer in module.modules()):
        raise UnsupportedOperationError(
            "make_graphed_callables() has captured the addresses of parameters that a Dense replaces in each step; "
            "keep those layers local, or use AveragedDense"
        )


class LocalDense(torch.nn.Module):
    """The deep copy of a `Dense`. Its state dictionary has the same keys."""

    def __init__(self, module: torch.nn.Module) -> None:
        super().__init__()
        self.module = module

    def forward(self, *args: Any, **kwargs: Any) -> Any:
        return self.module(*args, **kwargs)

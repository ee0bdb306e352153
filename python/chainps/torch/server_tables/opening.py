"""Opens the tables of modules. An omitted setting is that of the existing table, and a given one must equal
its present or an earlier value.
"""

import dataclasses
from collections.abc import Callable

from chainps import _native
from chainps.client import Client, _convert_rules
from chainps.errors import ConflictError, NotFoundError
from chainps.initializers import Initializer
from chainps.optimizers import SGD, Optimizer, shorten_float
from chainps.row_policy import RowPolicy, convert_row_policy
from chainps.table import Table


@dataclasses.dataclass(frozen=True)
class TableSettings:
    client: Client
    optimizer: Optimizer | None
    initializer: Initializer | None
    default_initializer: Initializer
    create: bool
    row_policy: RowPolicy | None = None

    def open_table(self, name: str, dim: int) -> tuple[Table, bool]:
        """Also returns whether the table is new."""
        policy = RowPolicy() if self.row_policy is None else self.row_policy
        table, is_new = self._open(name, lambda *rules: self.client.create_table(name, dim, *rules, row_policy=policy))
        if table.shape is not None or table.dim != dim:
            raise ConflictError(f"embedding_dim={dim} requires a sparse table with that dim, but {table} exists")
        return table, is_new

    def open_tensor(self, name: str, shape: tuple[int, ...]) -> Table:
        """Returns a dense tensor, or the sparse table that `chainps import` creates for a matrix."""
        table, _ = self._open(name, lambda *rules: self.client.create_tensor(name, shape, *rules))
        existing_shape = table.shape or (table.count_rows(), table.dim)
        if existing_shape != (shape or (1,)):
            raise ConflictError(f"{name!r} has shape {shape}, but exists with shape {existing_shape}")
        return table

    def _open(self, name: str, create_table: Callable[[Optimizer, Initializer], Table]) -> tuple[Table, bool]:
        optimizer = SGD() if self.optimizer is None else self.optimizer
        initializer = self.default_initializer if self.initializer is None else self.initializer
        native_optimizer, native_initializer = _convert_rules(optimizer, initializer)
        try:
            table = self.client.get_table(name)
        except NotFoundError:
            if not self.create:
                raise
            try:
                return create_table(optimizer, initializer), True
            except ConflictError:  # Another worker has just created it.
                table = self.client.get_table(name)
        spec: _native.TableSpec = table._native.get_spec()
        if self.optimizer is not None:
            spec.optimizer = native_optimizer
        if self.initializer is not None:
            spec.initializer = native_initializer
        if self.row_policy is not None:
            spec.row_policy = convert_row_policy(self.row_policy)
        # This compares the definitions, and completes a creation that was interrupted.
        table = Table(self.client, self.client._native.create_table(spec, None))
        # It must be the same at each restart, because a job restores the rates that a scheduler has derived from it.
        lr = table._native.get_first_learning_rate() if self.optimizer is None else spec.optimizer.learning_rate
        table._declared_lr = shorten_float(lr)
        return table, False

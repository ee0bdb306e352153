"""Opens the tables of modules. An omitted setting is that of the existing table, and a given one must equal it."""

import dataclasses
from collections.abc import Callable

from chainps import _native
from chainps.client import Client, _convert_rules
from chainps.errors import ConflictError, NotFoundError
from chainps.initializers import Initializer
from chainps.optimizers import SGD, Optimizer
from chainps.table import Table


@dataclasses.dataclass(frozen=True)
class TableSettings:
    client: Client
    optimizer: Optimizer | None
    initializer: Initializer | None
    default_initializer: Initializer
    create: bool

    def open_table(self, name: str, dim: int) -> tuple[Table, bool]:
        """Also returns whether the table is new."""
        table, is_new = self._open(name, lambda *rules: self.client.create_table(name, dim, *rules))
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
        # This compares the definitions, and completes a creation that was interrupted.
        return Table(self.client, self.client._native.create_table(spec, None)), False

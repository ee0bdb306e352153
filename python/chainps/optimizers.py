"""Update rules that the servers apply. Duplicate ids of a push are summed, and then each row takes one step."""

import abc
import dataclasses

from chainps import _native
from chainps._arguments import convert_float
from chainps.errors import ArgumentTypeError


@dataclasses.dataclass(frozen=True)
class Optimizer(abc.ABC):
    """The update rule of a table. A push may override `lr`."""

    lr: float = 0.01

    @abc.abstractmethod
    def _to_native(self) -> _native.Optimizer: ...

    def _convert_fields(self) -> list[float]:
        return [convert_float(field.name, getattr(self, field.name)) for field in dataclasses.fields(self)]


@dataclasses.dataclass(frozen=True)
class SGD(Optimizer):
    """`w -= lr * g`."""

    def _to_native(self) -> _native.Optimizer:
        return _native.Optimizer.make_sgd(*self._convert_fields())


@dataclasses.dataclass(frozen=True)
class Adagrad(Optimizer):
    """`s += g * g; w -= lr * g / (sqrt(s) + eps)`, as in `torch.optim.Adagrad`."""

    eps: float = 1e-10
    initial_accumulator_value: float = 0.0

    def _to_native(self) -> _native.Optimizer:
        return _native.Optimizer.make_adagrad(*self._convert_fields())


@dataclasses.dataclass(frozen=True)
class RowWiseAdagrad(Optimizer):
    """Adagrad with one accumulator per row: `s += mean(g * g)`."""

    eps: float = 1e-8
    initial_accumulator_value: float = 0.0

    def _to_native(self) -> _native.Optimizer:
        return _native.Optimizer.make_rowwise_adagrad(*self._convert_fields())


@dataclasses.dataclass(frozen=True)
class Adam(Optimizer):
    """`torch.optim.SparseAdam`, with a step count per row."""

    lr: float = 0.001
    betas: tuple[float, float] = (0.9, 0.999)
    eps: float = 1e-8

    def _to_native(self) -> _native.Optimizer:
        if not isinstance(self.betas, tuple | list) or len(self.betas) != 2:
            raise ArgumentTypeError(f"betas must be a pair of numbers, got {self.betas!r}")
        betas = [convert_float("each of betas", beta) for beta in self.betas]
        return _native.Optimizer.make_adam(convert_float("lr", self.lr), *betas, convert_float("eps", self.eps))


@dataclasses.dataclass(frozen=True)
class Ftrl(Optimizer):
    """FTRL-Proximal, as in `keras.optimizers.Ftrl` with a learning rate power of -0.5."""

    l1: float = 0.0
    l2: float = 0.0
    beta: float = 0.0
    initial_accumulator_value: float = 0.1

    def _to_native(self) -> _native.Optimizer:
        return _native.Optimizer.make_ftrl(*self._convert_fields())

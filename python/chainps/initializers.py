"""The values of rows that were never pushed."""

import abc
import dataclasses

from chainps import _native
from chainps._arguments import convert_float, convert_integer


class Initializer(abc.ABC):
    """A pure function of the seed, the table's name and the id, so every worker reads the same initial row."""

    @abc.abstractmethod
    def _to_native(self) -> _native.Initializer: ...


@dataclasses.dataclass(frozen=True)
class Zeros(Initializer):
    def _to_native(self) -> _native.Initializer:
        return _native.Initializer.make_constant(0.0)


@dataclasses.dataclass(frozen=True)
class Constant(Initializer):
    value: float

    def _to_native(self) -> _native.Initializer:
        return _native.Initializer.make_constant(convert_float("value", self.value))


@dataclasses.dataclass(frozen=True)
class Uniform(Initializer):
    low: float = 0.0
    high: float = 1.0
    seed: int = 0

    def _to_native(self) -> _native.Initializer:
        return _native.Initializer.make_uniform(
            convert_float("low", self.low), convert_float("high", self.high), convert_integer("seed", self.seed)
        )


@dataclasses.dataclass(frozen=True)
class Normal(Initializer):
    mean: float = 0.0
    std: float = 1.0
    seed: int = 0

    def _to_native(self) -> _native.Initializer:
        return _native.Initializer.make_normal(
            convert_float("mean", self.mean), convert_float("std", self.std), convert_integer("seed", self.seed)
        )

"""Update rules that the servers apply. Duplicate ids of a push are summed, and then each row takes one step."""

import abc
import dataclasses
from typing import Literal

import numpy as np

from chainps import _native
from chainps._arguments import check_type, convert_float
from chainps.errors import ArgumentTypeError, InvalidArgumentError


@dataclasses.dataclass(frozen=True)
class Optimizer(abc.ABC):
    """The update rule of a table. A push may override `lr`.

    With `max_gradient_norm`, a push fails as a whole if the gradient of any row has a larger L2 norm, so that one
    corrupt batch cannot ruin the rows. It is off because a suitable limit depends on the model, and each replica then
    reads every gradient once more. Turn it on, well above the usual norms, if the model trains continuously on
    unchecked data. See journal/training-visibility.md.
    """

    lr: float = 0.01
    max_gradient_norm: float | None = dataclasses.field(default=None, kw_only=True)

    @abc.abstractmethod
    def _to_native(self) -> _native.Optimizer: ...

    def _convert_fields(self) -> list[float]:
        names = [field.name for field in dataclasses.fields(self) if not field.kw_only]
        return [convert_float(name, getattr(self, name)) for name in names]


@dataclasses.dataclass(frozen=True, kw_only=True)
class _DecayingOptimizer(Optimizer):
    """As in FBGEMM, a step decays only its own row.

    The mode "l2" adds `weight_decay * w` to the gradient, and "decoupled" multiplies `w` by `1 - lr * weight_decay`.
    """

    weight_decay: float = 0.0
    weight_decay_mode: Literal["l2", "decoupled"] = "l2"

    def _add_weight_decay(self, native: _native.Optimizer) -> _native.Optimizer:
        if self.weight_decay_mode not in ("l2", "decoupled"):
            raise InvalidArgumentError(
                f"weight_decay_mode must be 'l2' or 'decoupled', got {self.weight_decay_mode!r:.80}"
            )
        native.weight_decay = convert_float("weight_decay", self.weight_decay)
        if self.weight_decay_mode == "decoupled":
            native.weight_decay_mode = _native.WeightDecayMode.DECOUPLED
        return native


@dataclasses.dataclass(frozen=True)
class SGD(_DecayingOptimizer):
    """`w -= lr * g`."""

    def _to_native(self) -> _native.Optimizer:
        return self._add_weight_decay(_native.Optimizer.make_sgd(*self._convert_fields()))


@dataclasses.dataclass(frozen=True)
class Adagrad(_DecayingOptimizer):
    """`s += g * g; w -= lr * g / (sqrt(s) + eps)`, as in `torch.optim.Adagrad`."""

    eps: float = 1e-10
    initial_accumulator_value: float = 0.0

    def _to_native(self) -> _native.Optimizer:
        return self._add_weight_decay(_native.Optimizer.make_adagrad(*self._convert_fields()))


@dataclasses.dataclass(frozen=True)
class RowWiseAdagrad(_DecayingOptimizer):
    """Adagrad with one accumulator per row: `s += mean(g * g)`."""

    eps: float = 1e-8
    initial_accumulator_value: float = 0.0

    def _to_native(self) -> _native.Optimizer:
        return self._add_weight_decay(_native.Optimizer.make_rowwise_adagrad(*self._convert_fields()))


@dataclasses.dataclass(frozen=True)
class Adam(Optimizer):
    """`torch.optim.SparseAdam`, with a step count per row. `weight_decay` is decoupled, as in FBGEMM and AdamW."""

    lr: float = 0.001
    betas: tuple[float, float] = (0.9, 0.999)
    eps: float = 1e-8
    weight_decay: float = dataclasses.field(default=0.0, kw_only=True)

    def _to_native(self) -> _native.Optimizer:
        if not isinstance(self.betas, tuple | list) or len(self.betas) != 2:
            raise ArgumentTypeError(f"betas must be a pair of numbers, got {self.betas!r}")
        betas = [convert_float("each of betas", beta) for beta in self.betas]
        native = _native.Optimizer.make_adam(convert_float("lr", self.lr), *betas, convert_float("eps", self.eps))
        native.weight_decay = convert_float("weight_decay", self.weight_decay)
        return native


@dataclasses.dataclass(frozen=True)
class Ftrl(Optimizer):
    """FTRL-Proximal, as in `keras.optimizers.Ftrl` with a learning rate power of -0.5."""

    l1: float = 0.0
    l2: float = 0.0
    beta: float = 0.0
    initial_accumulator_value: float = 0.1

    def _to_native(self) -> _native.Optimizer:
        return _native.Optimizer.make_ftrl(*self._convert_fields())


def shorten_float(value: float) -> float:
    """Returns the shortest decimal of the same float32, such as 0.1 instead of 0.10000000149."""
    return float(str(np.float32(value)))


def describe_optimizer(native: _native.Optimizer) -> Optimizer:
    """The inverse of `convert_optimizer`."""
    limit = shorten_float(native.max_gradient_norm) or None
    return dataclasses.replace(_describe_update_rule(native), max_gradient_norm=limit)


def _describe_update_rule(native: _native.Optimizer) -> Optimizer:
    lr, eps, accumulator, decay = map(
        shorten_float, (native.learning_rate, native.epsilon, native.initial_accumulator, native.weight_decay)
    )
    mode: Literal["l2", "decoupled"] = "l2" if native.weight_decay_mode == _native.WeightDecayMode.L2 else "decoupled"
    match native.get_name():
        case "sgd":
            return SGD(lr, weight_decay=decay, weight_decay_mode=mode)
        case "adagrad":
            return Adagrad(lr, eps, accumulator, weight_decay=decay, weight_decay_mode=mode)
        case "rowwise_adagrad":
            return RowWiseAdagrad(lr, eps, accumulator, weight_decay=decay, weight_decay_mode=mode)
        case "adam":
            return Adam(lr, (native.beta1, native.beta2), eps, weight_decay=decay)
    return Ftrl(lr, shorten_float(native.l1), shorten_float(native.l2), shorten_float(native.beta), accumulator)


def convert_optimizer(optimizer: Optimizer) -> _native.Optimizer:
    native = check_type("optimizer", optimizer, Optimizer, "an optimizer such as chainps.SGD(lr=0.1)")._to_native()
    if optimizer.max_gradient_norm is not None:
        native.max_gradient_norm = convert_float("max_gradient_norm", optimizer.max_gradient_norm)
        if not native.max_gradient_norm > 0:
            raise InvalidArgumentError(f"max_gradient_norm must be positive or None, got {optimizer.max_gradient_norm}")
    return native

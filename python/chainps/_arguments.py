"""Converts callers' arguments to the exact types of the extension module, which checks their meaning."""

import contextlib
import contextvars
import numbers
import operator
import sys
import time
from collections.abc import Iterator
from typing import Any, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from chainps import _native
from chainps.errors import ArgumentTypeError, InvalidArgumentError

Value = TypeVar("Value")

_MAX_TIMEOUT_S = 1e9  # Fits 64 bits of nanoseconds.

_deadline: contextvars.ContextVar[float | None] = contextvars.ContextVar("chainps_deadline", default=None)


def check_type(parameter: str, value: Value, expected_type: Any, description: str) -> Value:
    if not isinstance(value, expected_type):
        raise ArgumentTypeError(f"{parameter} must be {description}, got {value!r:.80}")
    return value


def convert_string(parameter: str, value: str) -> str:
    try:
        check_type(parameter, value, str, "a string").encode()
    except UnicodeEncodeError:
        raise InvalidArgumentError(f"{parameter} must be valid Unicode, got {value!r:.80}") from None
    return value


def convert_integer(parameter: str, value: Any, minimum: int = 0, maximum: int = 2**64 - 1) -> int:
    _refuse_bool(parameter, value, "an integer")
    try:
        integer = operator.index(value)
    except TypeError:
        raise ArgumentTypeError(f"{parameter} must be an integer, got {value!r:.80}") from None
    if not minimum <= integer <= maximum:
        raise InvalidArgumentError(f"{parameter} must be from {minimum} to {maximum}, got {integer}")
    return integer


def convert_float(parameter: str, value: Any) -> float:
    if getattr(value, "ndim", None) == 0:
        value = value.item()
    _refuse_bool(parameter, value, "a number")
    return float(check_type(parameter, value, (float, numbers.Real), "a number"))


def convert_step(step: int | None) -> int | None:
    return None if step is None else convert_integer("step", step, minimum=1)


def convert_timeout(timeout: float | None) -> float | None:
    """Inside `share_timeout`, None stands for the time that remains."""
    if timeout is None:
        return None if (deadline := _deadline.get()) is None else max(deadline - time.monotonic(), 0.0)
    seconds = convert_float("timeout", timeout)
    if not seconds >= 0:
        raise InvalidArgumentError(f"timeout must be at least 0 seconds, got {timeout}")
    return min(seconds, _MAX_TIMEOUT_S)


@contextlib.contextmanager
def share_timeout(timeout: float | None) -> Iterator[None]:
    """Limits all calls in this block together, unless they have their own timeout."""
    seconds = convert_timeout(timeout)
    token = _deadline.set(None if seconds is None else time.monotonic() + seconds)
    try:
        yield
    finally:
        _deadline.reset(token)


def convert_ids(ids: object) -> NDArray[np.uint64]:
    """Returns `ids` modulo 2**64. A contiguous array of 64-bit integers is not copied."""
    array = ids if type(ids) is np.ndarray else _convert_array("ids", ids)
    if array.dtype == np.int64:
        array = array.view(np.uint64)
    elif array.dtype == object or (array.dtype.kind == "f" and not hasattr(ids, "dtype")):
        # NumPy rounds a list to float64 if it mixes small integers with ones above 2**63.
        elements = np.asarray(ids, dtype=object).flat
        integers = [convert_integer("each of ids", element, minimum=-(2**63)) % 2**64 for element in elements]
        array = np.array(integers, dtype=np.uint64).reshape(array.shape)
    elif array.dtype.kind not in "iu" and array.size > 0:
        raise ArgumentTypeError(f"ids must have an integer dtype, got {array.dtype}")
    return _make_contiguous(array, np.uint64)


def convert_values(parameter: str, values: ArrayLike, expected_shape: tuple[int, ...]) -> NDArray[np.float32]:
    """Returns `values` as float32. A contiguous float32 array is not copied."""
    array = _convert_array(parameter, values)
    if array.dtype.kind not in "fiu":
        raise ArgumentTypeError(f"{parameter} must have a floating-point or integer dtype, got {array.dtype}")
    _check_shape(parameter, array, expected_shape)
    return _make_contiguous(array, np.float32)


def convert_gradients(parameter: str, values: ArrayLike, expected_shape: tuple[int, ...]) -> NDArray[Any]:
    """Like `convert_values`, but returns bfloat16 values as their bits, in uint16. Those are not copied either."""
    if (bits := _view_bfloat16_bits(parameter, values)) is None:
        return convert_values(parameter, values, expected_shape)
    _check_shape(parameter, bits, expected_shape)
    return _make_contiguous(bits, np.uint16)


def convert_output(parameter: str, output: Any, expected_shape: tuple[int, ...]) -> NDArray[Any]:
    """Returns a view of `output`: float32, or the bits of bfloat16 in uint16."""
    torch = sys.modules.get("torch")
    if torch is not None and isinstance(output, torch.Tensor):
        if not output.is_cpu or output.requires_grad or output.is_neg():
            raise InvalidArgumentError(
                f"{parameter} must be a plain tensor in host memory, got device={output.device} and "
                f"requires_grad={output.requires_grad}"
            )
    else:
        check_type(parameter, output, np.ndarray, "a NumPy array or a PyTorch tensor")
    if (array := _view_bfloat16_bits(parameter, output)) is None:
        if output.dtype != (np.float32 if isinstance(output, np.ndarray) else sys.modules["torch"].float32):
            raise ArgumentTypeError(f"{parameter} must have dtype float32 or bfloat16, got {output.dtype}")
        array = _convert_array(parameter, output)
    _check_shape(parameter, array, expected_shape)
    for flag in ("c_contiguous", "aligned", "writeable"):
        if not getattr(array.flags, flag):
            raise InvalidArgumentError(f"{parameter} must have {flag}=True, got False")
    return array


def decode_values(values: NDArray[Any]) -> NDArray[np.float32]:
    """Returns the result of `convert_gradients` as float32."""
    return (values.astype(np.uint32) << np.uint32(16)).view(np.float32) if values.dtype == np.uint16 else values


def split_rows(
    table: _native.Table, ids: NDArray[np.uint64], values: NDArray[np.float32]
) -> tuple[NDArray[np.uint64], NDArray[np.float32]]:
    """Empty `ids` select a whole tensor, whose last block may end with padding."""
    if ids.size > 0:
        return ids.ravel(), values.reshape(ids.size, values.size // ids.size)
    dim = table.get_spec().dim
    rows = np.pad(values.ravel(), (0, -values.size % dim)).reshape(-1, dim)
    return np.arange(len(rows), dtype=np.uint64), rows


def _refuse_bool(parameter: str, value: object, description: str) -> None:
    """A bool is an int in Python, but as a number it is usually a misplaced argument."""
    if isinstance(value, bool):
        raise ArgumentTypeError(f"{parameter} must be {description}, got {value}")


def _view_bfloat16_bits(parameter: str, values: Any) -> NDArray[np.uint16] | None:
    """Returns None unless `values` is a bfloat16 tensor, or an array with the bfloat16 dtype of ml_dtypes."""
    if isinstance(values, np.ndarray):
        return values.view(np.uint16) if values.dtype.kind == "V" and values.dtype.name == "bfloat16" else None
    torch = sys.modules.get("torch")
    if torch is None or not isinstance(values, torch.Tensor) or values.dtype != torch.bfloat16:
        return None
    if values.layout != torch.strided:
        return None
    return _convert_array(parameter, values.detach().resolve_neg().view(torch.int16)).view(np.uint16)


def _check_shape(parameter: str, array: NDArray[Any], expected_shape: tuple[int, ...]) -> None:
    # An empty list has no row dimension, and a scalar tensor is stored with shape (1,).
    is_empty, is_scalar = array.shape == (0,) and 0 in expected_shape, array.shape == () and expected_shape == (1,)
    if array.shape != expected_shape and not is_empty and not is_scalar:
        raise InvalidArgumentError(f"{parameter} must have shape {expected_shape}, got {array.shape}")


def _make_contiguous(array: NDArray[Any], dtype: type[np.generic]) -> NDArray[Any]:
    return array.astype(dtype, order="C", copy=not array.flags.aligned)


def _convert_array(parameter: str, value: Any) -> NDArray[Any]:
    torch = sys.modules.get("torch")  # PyTorch is optional, and slow to import.
    try:
        if torch is not None and isinstance(value, torch.Tensor):
            value = (value.float() if value.is_floating_point() else value).numpy(force=True)
        return np.asarray(value)
    except (TypeError, ValueError, RuntimeError) as error:
        raise InvalidArgumentError(f"{parameter} must be a dense, rectangular array: {error}") from None

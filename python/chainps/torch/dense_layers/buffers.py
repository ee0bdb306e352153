"""Represents a module's buffers, of any dtype, as the finite float32 values that the servers store."""

import numpy as np
import torch

from chainps.initializers import Uniform
from chainps.table import Rows

# All zeros. By its seed, src/safetensors/header.cc recognizes a tensor that holds the words of integers.
INTEGER_INITIALIZER = Uniform(0, 0, seed=0x696E743634)

_MAX_VALUE = torch.finfo(torch.float32).max
_WORDS_PER_INTEGER = 4


def encode_buffer(buffer: torch.Tensor) -> Rows:
    """Returns a new array. Infinities saturate. An integer becomes four 16-bit words, which float32 holds exactly."""
    buffer = buffer.detach().cpu()
    if buffer.is_complex():
        buffer = torch.view_as_real(buffer)
    if buffer.is_floating_point():
        return buffer.float().clamp(-_MAX_VALUE, _MAX_VALUE).numpy()
    words = buffer.long().numpy().astype("<i8").ravel().view("<u2")
    return words.reshape(*buffer.shape, _WORDS_PER_INTEGER).astype(np.float32)


def decode_buffer(values: Rows, buffer: torch.Tensor) -> torch.Tensor:
    """Returns the new contents of `buffer`. Elements whose encoding is unchanged, such as a mask's -inf, stay exact."""
    if buffer.is_complex():
        return torch.view_as_complex(decode_buffer(values, torch.view_as_real(buffer)))
    if buffer.is_floating_point():
        is_unchanged = torch.as_tensor(values == encode_buffer(buffer), device=buffer.device)
        return torch.where(is_unchanged, buffer.detach(), torch.from_numpy(values).to(buffer))
    return torch.from_numpy(values.astype("<u2").view("<i8").reshape(buffer.shape)).to(buffer)

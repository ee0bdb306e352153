"""Counts the tensors that share a storage."""

import ctypes

import torch


def count_storage_users(storage: torch.UntypedStorage) -> int:
    """Includes `storage` itself."""
    if hasattr(torch._C, "_storage_Use_Count"):
        return torch._C._storage_Use_Count(storage._cdata)
    # Only the CUDA builds of PyTorch 2.6 and 2.7 have that function. There, the count follows the vtable pointer.
    return ctypes.c_uint32.from_address(storage._cdata + ctypes.sizeof(ctypes.c_void_p)).value

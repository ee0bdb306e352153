"""Replaces the data of tensors that other threads may be reading."""

import threading

import torch

from chainps.torch.tensors.storage import count_storage_users


class StoragePool:
    """Invariant: once a module is shared among threads, a replaced storage only ever holds values of its tensor.

    An operator of a forward or backward pass reads a tensor without the GIL, and without a reference to its storage.
    So that storage is reused instead of freed. A slow operator then reads some newer values, as a pull may.
    """

    def __init__(self) -> None:
        self._reader_ids: set[int] = set()
        self._streams: set[torch.cuda.Stream] = set()  # Their queued kernels may read a storage that is replaced.
        self._storages: dict[str, list[torch.UntypedStorage]] = {}

    def add_reader(self, device: torch.device) -> None:
        """Call it before each forward pass."""
        self._reader_ids.add(threading.get_ident())
        if len(self._reader_ids) > 1:
            torch.clear_autocast_cache()  # Another thread may have replaced the data, but each has its own cache.
        if device.type == "cuda":
            self._streams.add(torch.cuda.current_stream(device))

    def replace_data(self, key: str, tensor: torch.Tensor, data: torch.Tensor) -> None:
        """The caller holds a lock. Views of `tensor` keep their values."""
        if self._reader_ids - {threading.get_ident()}:
            storages = self._storages[key] = [entry for entry in self._storages.get(key, ()) if _can_hold(entry, data)]
            for index, storage in enumerate(storages):
                if count_storage_users(storage) == 1:
                    data = data.new_empty(0).set_(storages.pop(index), 0, data.shape, data.stride()).copy_(data)
                    if data.is_cuda:  # Another stream would read the old values, and take them for a write.
                        torch.cuda.current_stream(data.device).synchronize()
                    break
            storages.append(tensor.untyped_storage())
        for stream in list(self._streams):
            if stream.device == tensor.device:
                tensor.record_stream(stream)
        tensor.data = data
        torch.clear_autocast_cache()  # It knows a cast by the tensor's identity.


def _can_hold(storage: torch.UntypedStorage, data: torch.Tensor) -> bool:
    """The use count omits other processes, which may read shared memory."""
    is_shared = storage.device.type == "cpu" and storage.is_shared()
    return storage.device == data.device and storage.nbytes() == data.untyped_storage().nbytes() and not is_shared

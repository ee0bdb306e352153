"""The collectives of a job's process group, or of one process without torch.distributed."""

from collections.abc import Callable
from typing import Any, TypeVar

from torch import distributed

from chainps.errors import ConflictError, InvalidArgumentError, UnsupportedOperationError

_Value = TypeVar("_Value")


class Ranks:
    def __init__(self, group: "distributed.ProcessGroup | None") -> None:
        is_distributed = distributed.is_available() and distributed.is_initialized()
        self._group = group
        self._rank_count = distributed.get_world_size(group) if is_distributed else 1
        self.rank = distributed.get_rank(group) if is_distributed else 0

    def gather_values(self, value: _Value) -> list[_Value]:
        values = [value] * self._rank_count
        if self._rank_count > 1:
            distributed.all_gather_object(values, value, self._group)
        return values

    def gather_results(self, function: Callable[[], _Value]) -> list[_Value]:
        """Calls `function`, which makes no collective call. If it is refused on any rank, all ranks raise."""
        try:
            own_result = function()
        except (ConflictError, InvalidArgumentError, UnsupportedOperationError) as error:
            self.gather_values(error)
            raise
        for result in (results := self.gather_values(own_result)):
            if isinstance(result, Exception):
                raise result
        return results

    def broadcast_result(self, function: Callable[[], _Value]) -> _Value:
        """Calls `function` on rank 0, while the other ranks wait for its result."""
        results: list[Any] = [None]
        self.gather_results(lambda: results.insert(0, function()) if self.rank == 0 else None)
        if self._rank_count > 1:  # Unlike a gather, a broadcast needs no buffer of the result's size for each rank.
            source = 0 if self._group is None else distributed.get_global_rank(self._group, 0)
            distributed.broadcast_object_list(results := results[:1], source, self._group)
        result: _Value = results[0]
        return result

    def check_equal_values(self, description: str, value: object) -> None:
        for rank, rank_value in enumerate(values := self.gather_values(value)):
            if rank_value != values[0]:
                raise InvalidArgumentError(
                    f"{description} must be equal on all ranks, got {values[0]} on rank 0 and {rank_value} on "
                    f"rank {rank}"
                )

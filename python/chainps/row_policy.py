"""When a sparse table creates and removes rows."""

import dataclasses
from typing import Literal, Self

from chainps import _native
from chainps._arguments import check_type, convert_float, convert_integer
from chainps.errors import InvalidArgumentError


@dataclasses.dataclass(frozen=True)
class RowPolicy:
    """By default no row is removed and no gradient is discarded. A removed row reads as its initial value.

    Attributes:
        ttl_s: A row is removed soon after it has gone this long without a write. Pulls and downtime do not count.
        max_row_count: Each range removes its least recently written rows while it exceeds its share of this number.
        min_push_count: An id gets a row with this many pushes. The gradients of the earlier ones are discarded.
        on_memory_limit: While a server is full, a push with new ids fails, or with "skip" loses only their gradients.
    """

    ttl_s: float | None = None
    max_row_count: int | None = None
    min_push_count: int = 1
    on_memory_limit: Literal["fail", "skip"] = "fail"

    @classmethod
    def _from_native(cls, native: _native.RowPolicy) -> Self:
        skips = native.on_memory_limit == _native.MemoryLimitAction.SKIP
        return cls(native.ttl_s, native.max_row_count, native.min_push_count, "skip" if skips else "fail")

    def _can_remove_rows(self) -> bool:
        return self.ttl_s is not None or self.max_row_count is not None

    def _to_native(self) -> _native.RowPolicy:
        if self.on_memory_limit not in ("fail", "skip"):
            raise InvalidArgumentError(f"on_memory_limit must be 'fail' or 'skip', got {self.on_memory_limit!r:.80}")
        return _native.RowPolicy(
            None if self.ttl_s is None else convert_float("ttl_s", self.ttl_s),
            None if self.max_row_count is None else convert_integer("max_row_count", self.max_row_count, 1, 2**63 - 1),
            convert_integer("min_push_count", self.min_push_count, 1, _native.MAX_MIN_PUSH_COUNT),
            _native.MemoryLimitAction.SKIP if self.on_memory_limit == "skip" else _native.MemoryLimitAction.FAIL,
        )


def convert_row_policy(row_policy: RowPolicy) -> _native.RowPolicy:
    return check_type("row_policy", row_policy, RowPolicy, "a chainps.RowPolicy")._to_native()

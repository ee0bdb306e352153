"""Compares the ranks' writes to a parameter of a `Dense`, of which only those of the first rank are sent."""

import functools
import zlib
from typing import NamedTuple

import numpy as np

from chainps.table import Rows

# Equal writes may round differently on each rank.
_CHANGE_TOLERANCE, _VALUE_TOLERANCE = 1e-2, 1e-5


class WriteSummary(NamedTuple):
    """Describes consecutive writes, between which no pull has changed the values."""

    old_checksum: int
    projections: list[float]  # Of the change, on random directions.
    tolerance: float


class WriteLog:
    """The writes since the ranks' last common backward pass. A write is no collective call, but that pass is."""

    def __init__(self) -> None:
        self._summaries: list[WriteSummary] = []
        self._last_writes: tuple[Rows, Rows] | None = None  # The values before and after them.
        self._is_comparable = True

    def add_write(self, old_values: Rows, values: Rows) -> None:
        if self._last_writes is not None and np.array_equal(self._last_writes[1], old_values):
            old_values = self._last_writes[0]
        else:
            self._summarize_last_writes()
        self._last_writes = old_values, values

    def has_writes(self) -> bool:
        return self._last_writes is not None

    def add_uncomparable_write(self) -> None:
        """For a broadcast or load, which may change only some ranks and make all equal, and in a repeated batch."""
        self._is_comparable = False

    def take_summaries(self) -> list[WriteSummary] | None:
        self._summarize_last_writes()
        summaries = self._summaries if self._is_comparable else None
        self._summaries, self._is_comparable = [], True
        return summaries

    def _summarize_last_writes(self) -> None:
        if self._last_writes is not None:
            (old_values, values), self._last_writes = self._last_writes, None
            change = (values - old_values).ravel()
            tolerance = _CHANGE_TOLERANCE * np.linalg.norm(change) + _VALUE_TOLERANCE * np.linalg.norm(values.ravel())
            projections = (_draw_directions(change.size) @ change).tolist()
            self._summaries.append(WriteSummary(zlib.crc32(old_values.tobytes()), projections, float(tolerance)))


def has_other_writes(first_summaries: list[WriteSummary] | None, summaries: list[WriteSummary] | None) -> bool:
    """Returns whether a rank has made a change that the first has not. Those of unequal old values are not compared."""
    if first_summaries is None or summaries is None:
        return False
    if not first_summaries:
        return any(np.abs(summary.projections).max() > summary.tolerance for summary in summaries)
    return len(first_summaries) == len(summaries) and any(
        first.old_checksum == other.old_checksum
        and np.abs(np.subtract(first.projections, other.projections)).max() > max(first.tolerance, other.tolerance)
        for first, other in zip(first_summaries, summaries, strict=True)
    )


@functools.lru_cache(maxsize=32)
def _draw_directions(size: int) -> Rows:
    return np.random.default_rng(0).standard_normal((2, size), np.float32)

"""What each push of a job stores in its rank's row."""

import struct
from collections.abc import Collection
from typing import NamedTuple, Self

from chainps._push_window import Failures

_STEP_BYTES = 24
# Earlier releases have only the two steps, and zeros after them.
_HEADER = struct.Struct(f"<{_STEP_BYTES}s{_STEP_BYTES}s2H")  # Also the numbers of failures and of tables plus 1.
_FAILURE = struct.Struct("<2Q2B")
_MAX_TABLE_COUNT = 400  # The row has 3072 bytes, and a batch at most 64 failures.


class RankProgress(NamedTuple):
    job_step: int
    load_job_step: int  # Of the last load.
    failures: Failures  # Of the batch of `job_step`.
    table_ids: Collection[int] | None  # To which this process has pushed. None stands for any.

    @classmethod
    def decode(cls, content: bytes) -> Self:
        *steps, failure_count, table_field = _HEADER.unpack_from(content)
        job_step, load_job_step = (int.from_bytes(step, "little") for step in steps)
        end = _HEADER.size + failure_count * _FAILURE.size
        table_ids = struct.unpack_from(f"<{table_field - 1}I", content, end) if table_field else None
        failures = list(_FAILURE.iter_unpack(content[_HEADER.size : end]))
        return cls(job_step, load_job_step, failures, table_ids if job_step else ())

    def encode(self) -> bytes:
        ids = self.table_ids if self.table_ids is not None and len(self.table_ids) <= _MAX_TABLE_COUNT else None
        steps = (step.to_bytes(_STEP_BYTES, "little") for step in (self.job_step, self.load_job_step))
        header = _HEADER.pack(*steps, len(self.failures), 0 if ids is None else len(ids) + 1)
        failures = b"".join(_FAILURE.pack(*failure) for failure in self.failures)
        return header + failures + (struct.pack(f"<{len(ids)}I", *ids) if ids else b"")

"""Keeps a job's record and local state in a table, so that each cluster checkpoint has the state that fits its rows."""

import contextlib
import struct

import numpy as np
from numpy.typing import NDArray

from chainps import _native
from chainps.client import Client
from chainps.errors import ConflictError, NotFoundError
from chainps.table import Rows, Table
from chainps.torch.job_record import JobRecord
from chainps.torch.sessions import pull_rows, split_requests

# Starts the name of a job's table, which is also the worker id that writes it. src/safetensors/export.cc omits these.
JOB_PREFIX = "chainps.job/"

_FORMAT_VERSION = 3
_DIM = 1024
_BYTES_PER_VALUE = 3  # Rows hold only finite values, and float32 represents every 24-bit integer.
_ROW_BYTES = _DIM * _BYTES_PER_VALUE

# The table holds byte strings, each in consecutive rows from the id `region << 32`. Region 0 is the header: the format
# version, the slot of the latest save, and the sizes of its record and state. Slot s has the regions 2s+1 and 2s+2.
# Region 5 has a row for each rank, with the job steps of its last push and of its last load. Version 1 used the
# client's last step instead. Region 6 has the end step of the last schedule that a later stage has followed.
_HEADER = struct.Struct("<4Q")
_PROGRESS_REGION = 5
_LATER_STAGE_REGION = 6
_STEP_BYTES = 24


class JobStore:
    def __init__(self, table: Table) -> None:
        self.table = table
        header = _HEADER.unpack(self._read_region(0, _HEADER.size))
        self.version, self._slot, self._record_size, self._state_size = header
        if self.version > _FORMAT_VERSION:
            raise ConflictError(f"table {table.name!r} has format version {self.version}, expected {_FORMAT_VERSION}")

    @classmethod
    def open_for_writing(cls, client: Client, job_name: str) -> "JobStore":
        """Fences the previous writer, so that none of its delayed assignments can follow this one's."""
        name = JOB_PREFIX + job_name
        if previous_session := client._job_sessions.pop(name, None):
            previous_session.close()
        session = client._job_sessions[name] = client._open_session(name)
        table = session.create_table(name, _DIM)
        session.sync()
        return cls(table)

    def read_record(self) -> JobRecord | None:
        """Returns None before the first save."""
        return JobRecord.decode(self._read_region(2 * self._slot + 1, self._record_size)) if self._record_size else None

    def read_state(self) -> bytes:
        return self._read_region(2 * self._slot + 2, self._state_size)

    def read_last_steps(self, rank_count: int) -> tuple[list[int], list[int]]:
        """Returns each rank's job step, and that of its last load, with all pushes acknowledged before the call."""
        self.table.client.sync()
        content = self._read_region(_PROGRESS_REGION, rank_count * _ROW_BYTES)

        def decode_steps(offset: int) -> list[int]:
            starts = range(offset, len(content), _ROW_BYTES)
            return [int.from_bytes(content[start : start + _STEP_BYTES], "little") for start in starts]

        return decode_steps(0), decode_steps(_STEP_BYTES)

    def write_snapshot(self, record: JobRecord, state: bytes) -> None:
        """Is atomic: it fills the unused slot, and then selects that with one assignment."""
        slot, content = 1 - self._slot, record.encode()
        self._write_region(2 * slot + 1, content)
        self._write_region(2 * slot + 2, state)
        self._write_region(0, _HEADER.pack(_FORMAT_VERSION, slot, len(content), len(state)))
        self._slot, self._record_size, self._state_size = slot, len(content), len(state)
        self.table.client.sync()  # A checkpoint that has a later push of any rank then also has this save.

    def record_later_stage(self, end_step: int) -> None:
        """Stores that the program trains on, outside this job, after the schedule with `end_step`."""
        self.table.client.forget_timed_out_pushes()  # An earlier call has assigned the same value.
        with contextlib.suppress(NotFoundError):  # The program may have deleted the job.
            self._write_region(_LATER_STAGE_REGION, end_step.to_bytes(_STEP_BYTES, "little"))
            self.table.client.sync()  # A checkpoint that has a push of that stage then also has this record.

    def read_later_stage(self) -> int:
        """Returns the last argument of `record_later_stage`, or 0."""
        return int.from_bytes(self._read_region(_LATER_STAGE_REGION, _STEP_BYTES), "little")

    def _read_region(self, region: int, byte_count: int) -> bytes:
        words = pull_rows(self.table, _make_ids(region, byte_count)).astype("<u4")
        return words.view(np.uint8).reshape(-1, 4)[:, :_BYTES_PER_VALUE].tobytes()[:byte_count]

    def _write_region(self, region: int, content: bytes) -> None:
        ids = _make_ids(region, len(content))
        for part in split_requests(len(ids), _DIM):
            self.table.assign(ids[part], _encode_rows(content[part.start * _ROW_BYTES : part.stop * _ROW_BYTES]))


def make_progress_assignment(table: Table, rank: int, job_step: int, load_job_step: int) -> "_native.Push":
    """Returns the part of a push that stores its `job_step` in the job's `table`."""
    ids = np.array([(_PROGRESS_REGION << 32) + rank], np.uint64)
    content = b"".join(step.to_bytes(_STEP_BYTES, "little") for step in (job_step, load_job_step))
    return table._native, ids, _encode_rows(content), _native.WriteKind.ASSIGN


def list_training_jobs(client: Client, *table_names: str) -> dict[str, JobRecord]:
    """Returns the records of the jobs that train any of `table_names`, by the names of their own tables."""
    tables = [table for table in client.list_tables() if table.name.startswith(JOB_PREFIX) and table.dim == _DIM]
    records = {table.name: JobStore(table).read_record() for table in tables}
    return {name: record for name, record in records.items() if record and set(table_names) & set(record.table_names)}


def _encode_rows(content: bytes) -> Rows:
    triples = np.frombuffer(content + bytes(-len(content) % _ROW_BYTES), np.uint8).reshape(-1, _BYTES_PER_VALUE)
    words = np.zeros((len(triples), 4), np.uint8)
    words[:, :_BYTES_PER_VALUE] = triples
    return words.view("<u4").astype(np.float32).reshape(-1, _DIM)


def _make_ids(region: int, byte_count: int) -> NDArray[np.int64]:
    return (region << 32) + np.arange(-(-byte_count // _ROW_BYTES))

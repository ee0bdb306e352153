"""Keeps a job's record and local state in a table, so that each cluster checkpoint has the state that fits its rows."""

import struct

import numpy as np
from numpy.typing import NDArray

from chainps.client import Client
from chainps.errors import ConflictError
from chainps.table import Table
from chainps.torch.job_record import JobRecord
from chainps.torch.sessions import pull_rows, split_requests

# Starts the name of a job's table, which is also the worker id that writes it. src/safetensors/export.cc omits these.
JOB_PREFIX = "chainps.job/"

_FORMAT_VERSION = 1
_DIM = 1024
_BYTES_PER_VALUE = 3  # Rows hold only finite values, and float32 represents every 24-bit integer.
_ROW_BYTES = _DIM * _BYTES_PER_VALUE

# The table holds byte strings, each in consecutive rows from the id `region << 32`. Region 0 is the header: the format
# version, the slot of the latest save, and the sizes of its record and state. Slot s has the regions 2s+1 and 2s+2.
_HEADER = struct.Struct("<4Q")


class JobStore:
    def __init__(self, table: Table) -> None:
        self.table = table
        header = _HEADER.unpack(self._read_region(0, _HEADER.size))
        version, self._slot, self._record_size, self._state_size = header
        if version > _FORMAT_VERSION:
            raise ConflictError(f"table {table.name!r} has format version {version}, expected {_FORMAT_VERSION}")

    @classmethod
    def open_for_writing(cls, client: Client, job_name: str) -> "JobStore":
        """Fences the previous writer, so that none of its delayed assignments can follow this one's."""
        name = JOB_PREFIX + job_name
        if previous_session := client._job_sessions.pop(name, None):
            previous_session.close()
        session = client._job_sessions[name] = client._open_session(name)
        return cls(session.create_table(name, _DIM))

    def read_record(self) -> JobRecord | None:
        """Returns None before the first save."""
        return JobRecord.decode(self._read_region(2 * self._slot + 1, self._record_size)) if self._record_size else None

    def read_state(self) -> bytes:
        return self._read_region(2 * self._slot + 2, self._state_size)

    def write_snapshot(self, record: JobRecord, state: bytes) -> None:
        """Is atomic: it fills the unused slot, and then selects that with one assignment."""
        slot, content = 1 - self._slot, record.encode()
        self._write_region(2 * slot + 1, content)
        self._write_region(2 * slot + 2, state)
        self._write_region(0, _HEADER.pack(_FORMAT_VERSION, slot, len(content), len(state)))
        self._slot, self._record_size, self._state_size = slot, len(content), len(state)
        self.table.client.sync()  # A checkpoint that has a later push of any rank then also has this save.

    def _read_region(self, region: int, byte_count: int) -> bytes:
        words = pull_rows(self.table, _make_ids(region, byte_count)).astype("<u4")
        return words.view(np.uint8).reshape(-1, 4)[:, :_BYTES_PER_VALUE].tobytes()[:byte_count]

    def _write_region(self, region: int, content: bytes) -> None:
        ids = _make_ids(region, len(content))
        triples = np.frombuffer(content.ljust(len(ids) * _ROW_BYTES, b"\0"), np.uint8).reshape(len(ids), _DIM, -1)
        for part in split_requests(len(ids), _DIM):
            words = np.pad(triples[part], [(0, 0), (0, 0), (0, 1)]).view("<u4")
            self.table.assign(ids[part], words[..., 0])


def find_training_job(client: Client, table_name: str) -> str | None:
    """Returns the table name of a job that trains `table_name`."""
    for table in client.list_tables():
        record = JobStore(table).read_record() if table.name.startswith(JOB_PREFIX) else None
        if record is not None and table_name in record.table_names:
            return table.name
    return None


def _make_ids(region: int, byte_count: int) -> NDArray[np.int64]:
    return (region << 32) + np.arange(-(-byte_count // _ROW_BYTES))

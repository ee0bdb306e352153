"""Keeps a job's record and local state in a table, so that each cluster checkpoint has the state that fits its rows."""

import contextlib
import io
import os
import struct
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

from chainps import _native
from chainps._arguments import convert_timeout
from chainps._write_buffer import BufferedWrite
from chainps.client import Client
from chainps.errors import ConflictError, InvalidArgumentError, NotFoundError
from chainps.snapshot import JOB_PREFIX
from chainps.table import Rows, Table
from chainps.torch.jobs.progress import RankProgress
from chainps.torch.jobs.record import JobRecord
from chainps.torch.server_tables.reads import pull_rows, split_requests

_FORMAT_VERSION = 4
_DIM = 1024
_BYTES_PER_VALUE = 3  # Rows hold only finite values, and float32 represents every 24-bit integer.
_ROW_BYTES = _DIM * _BYTES_PER_VALUE

# The table holds byte strings, each in consecutive rows from the id `region << 32`. Region 0 is the header: the format
# version, the slot of the latest save, and the sizes of its record and state. Slot s has the regions 2s+1 and 2s+2.
# Region 5 has a row for each rank, with its `RankProgress`. Version 1 used the
# client's last step instead. Only version 3 has region 6. In region 7, the row of a table's id has 1 more than the
# `save_count` after which that table was loaded. Region 8 has the `save_count` and the number of the last applied
# write of a staging table, in which the nth write is region n. Region 9 has 1 more than the `save_count` that the
# final state in region 10 follows, and its size. Release 0.4.0 ignores those two. See FinalStateSaver.
_HEADER = struct.Struct("<4Q")
_PROGRESS_REGION = 5
_LOAD_REGION = 7
_APPLIED_WRITE_REGION = 8
_FINAL_HEADER_REGION, _FINAL_STATE_REGION = 9, 10
_FINAL_HEADER = struct.Struct("<2Q")
_STEP_BYTES = 24
_MAX_UNCHECKED_BYTES = 1 << 24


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

    def take_over(self, client_steps: dict[str, int]) -> tuple[JobRecord, bytes, dict[int, str]]:
        """Returns the record with its ranks' final steps, the state, and the tables that were loaded after the save.

        Args:
            client_steps: By worker id, the `last_step` of each current rank when it connected.
        """
        record, state = self.read_record() or JobRecord(), self.read_state()
        self._apply_staged_writes(record)
        record.worker_hashes.append(self.table.client._native.get_worker_hash())
        if record.has_remaining_batches() or self.version == 1:  # Otherwise no former rank can push for this job.
            schedule = record.schedules[-1]
            absent_ids = list(set(schedule.worker_ids) - client_steps.keys())  # Ranks may share an id.
            with ThreadPoolExecutor() as executor:
                client_steps |= zip(absent_ids, executor.map(self._fence_worker, absent_ids), strict=True)
            if self.version == 1:
                self._convert_record(record, client_steps)
                self.write_snapshot(record, state)  # From now on, other pushes of the workers cannot affect it.
            record.add_final_progress(self.read_progress(len(schedule.worker_ids)))
        elif record.schedules:
            record.add_pushed_tables(self.read_progress(len(record.schedules[-1].worker_ids)))
        return record, state, self._read_loaded_tables(record.save_count)

    def _fence_worker(self, worker_id: str) -> int:
        """Returns the final step of a former rank. Opening its session stops its pushes, even if it still runs."""
        with contextlib.closing(self.table.client._open_session(worker_id)) as session:
            return session.last_step

    def _convert_record(self, record: JobRecord, client_steps: dict[str, int]) -> None:
        """Upgrades a record of format version 1, whose progress is the workers' `last_step`."""
        last_schedule = record.schedules[-1]
        record.load_end_index = last_schedule.boundaries[-1]  # That version has not recorded its loads.
        for rank, worker_id in enumerate(last_schedule.worker_ids):
            if client_steps[worker_id] < last_schedule.last_steps[rank]:
                raise ConflictError(
                    f"the job in {self.table.name!r} was saved after step {last_schedule.last_steps[rank]} of "
                    f"{worker_id!r}, but this cluster has only step {client_steps[worker_id]}; drop that table to "
                    "start a new job"
                )
            last_schedule.last_steps[rank] = client_steps[worker_id]
        for schedule in record.schedules:
            schedule.convert_client_steps()

    def read_record(self) -> JobRecord | None:
        """Returns None before the first save."""
        return JobRecord.decode(self._read_region(2 * self._slot + 1, self._record_size)) if self._record_size else None

    def read_state(self) -> bytes:
        return self._read_region(2 * self._slot + 2, self._state_size)

    def read_progress(self, rank_count: int) -> list[RankProgress]:
        """Reflects all pushes that were acknowledged before the call."""
        self.table.client.sync()
        content = self._read_region(_PROGRESS_REGION, rank_count * _ROW_BYTES)
        return [RankProgress.decode(content[start:]) for start in range(0, len(content), _ROW_BYTES)]

    def commit_snapshot(self, record: JobRecord, state: bytes, writes: list[BufferedWrite]) -> None:
        """Once the snapshot is written, `writes` are applied: by this call, or after a crash by `take_over`."""
        if writes:
            self._stage_writes(record, writes)
        self.write_snapshot(record, state)
        if writes:
            self._apply_staged_writes(record)

    def write_snapshot(self, record: JobRecord, state: bytes) -> None:
        """Is atomic: it fills the unused slot, and then selects that with one assignment."""
        slot, content = 1 - self._slot, record.encode()
        self._write_region(2 * slot + 1, content)
        self._write_region(2 * slot + 2, state)
        self._write_region(0, _HEADER.pack(_FORMAT_VERSION, slot, len(content), len(state)))
        self._slot, self._record_size, self._state_size = slot, len(content), len(state)
        self.table.client.sync()  # A checkpoint that has a later push of any rank then also has this save.

    def clear_final_state(self) -> None:
        self._write_region(_FINAL_HEADER_REGION, _FINAL_HEADER.pack(0, 0))
        self.table.client.sync()  # A checkpoint that has a later write then also has this one.

    def write_final_state(self, save_count: int, state: bytes) -> None:
        """Call it after `clear_final_state`."""
        self._write_region(_FINAL_STATE_REGION, state)
        self._write_region(_FINAL_HEADER_REGION, _FINAL_HEADER.pack(save_count + 1, len(state)))
        self.table.client.sync()

    def read_final_state(self, save_count: int) -> bytes | None:
        number, size = _FINAL_HEADER.unpack(self._read_region(_FINAL_HEADER_REGION, _FINAL_HEADER.size))
        return self._read_region(_FINAL_STATE_REGION, size) if number == save_count + 1 else None

    def has_unapplied_writes(self, record: JobRecord) -> bool:
        last_number = record.save_count << 32 | len(record.staged_writes)
        return bool(record.staged_writes) and self._read_applied_number() < last_number

    def read_loaded_table_ids(self, save_count: int) -> set[int]:
        """Returns those of the arguments of `record_load` since that save."""
        ids = self.table.list_ids()
        ids = ids[ids >> 32 == _LOAD_REGION]
        return set(ids[(self.table.pull(ids) == _encode_number(save_count + 1)).all(1)] % (1 << 32))

    def _read_applied_number(self) -> int:
        return int.from_bytes(self._read_region(_APPLIED_WRITE_REGION, _STEP_BYTES), "little")

    def _read_loaded_tables(self, save_count: int) -> dict[int, str]:
        table_ids = self.read_loaded_table_ids(save_count)
        tables = self.table.client.list_tables() if table_ids else []
        return {table._native.get_id(): table.name for table in tables if table._native.get_id() in table_ids}

    def _stage_writes(self, record: JobRecord, writes: list[BufferedWrite]) -> None:
        """Stores `writes` in a new table, and lists them in `record`, whose save then commits them all."""
        record.staging_table, record.staged_writes = self._get_staging_prefix() + os.urandom(8).hex(), []
        staging = JobStore(self.table.client.create_table(record.staging_table, _DIM))
        for table, ids, values, kind in writes:
            for part in split_requests(len(ids), values.shape[1]):
                np.savez(file := io.BytesIO(), ids=ids[part], values=values[part])
                record.staged_writes.append((table.get_spec().name, table.get_id(), kind.name, file.tell()))
                staging._write_region(len(record.staged_writes), file.getvalue())

    def _apply_staged_writes(self, record: JobRecord) -> None:
        """Applies those that a saved `record` lists, each once. It keeps listing them until their table is dropped."""
        session = self.table.client
        tables = {table.name: table for table in session.list_tables()}
        last_number = self._read_applied_number()
        for region, (name, table_id, kind, size) in enumerate(record.staged_writes, 1):
            number = record.save_count << 32 | region
            if number <= last_number:
                continue
            parts = [_make_assignment(self.table._native, _APPLIED_WRITE_REGION, 0, number)]
            if name in tables and tables[name]._native.get_id() == table_id:
                arrays = np.load(
                    io.BytesIO(JobStore(session.get_table(record.staging_table))._read_region(region, size))
                )
                parts.append((tables[name]._native, arrays["ids"], arrays["values"], getattr(_native.WriteKind, kind)))
            session._native.assign(parts, None, convert_timeout(None), _native.PushReceipt())
        if record.staging_table not in tables:
            record.staged_writes = []
        session.sync()  # A checkpoint that has a later push of any rank then also has the writes.

    def drop_staging_tables(self) -> None:
        """Invariant: a staging table is dropped only by a session that still held the job after its creation."""
        session = self.table.client
        names = [table.name for table in session.list_tables() if table.name.startswith(self._get_staging_prefix())]
        session._assign_without_step([])
        for name in names:
            session.drop_table(name)

    def _get_staging_prefix(self) -> str:
        return f"{JOB_PREFIX}.staging/{self.table._native.get_id()}/"

    def _read_region(self, region: int, byte_count: int) -> bytes:
        """Invariant: a stored size allocates no more than the table holds, although unwritten rows read as zeros."""
        if byte_count > _MAX_UNCHECKED_BYTES and byte_count > self.table.count_rows() * _ROW_BYTES:
            raise InvalidArgumentError(f"table {self.table.name!r} is damaged: it lacks the {byte_count} saved bytes")
        words = pull_rows(self.table, _make_ids(region, byte_count)).astype("<u4")
        return words.view(np.uint8).reshape(-1, 4)[:, :_BYTES_PER_VALUE].tobytes()[:byte_count]

    def _write_region(self, region: int, content: bytes) -> None:
        ids = _make_ids(region, len(content))
        for part in split_requests(len(ids), _DIM):
            self.table.assign(ids[part], _encode_rows(content[part.start * _ROW_BYTES : part.stop * _ROW_BYTES]))


def make_progress_assignment(table: _native.Table, rank: int, progress: RankProgress) -> "_native.Push":
    """Returns the part of a push that stores `progress` in the job's `table`."""
    ids = np.array([(_PROGRESS_REGION << 32) + rank], np.uint64)
    return table, ids, _encode_rows(progress.encode()), _native.WriteKind.ASSIGN


def record_load(job_table: _native.Table, save_count: int, table: Table) -> None:
    """Any rank may call it, before it loads `table` outside the job's batches."""
    with contextlib.suppress(NotFoundError):  # The program may have deleted the job.
        mark = _make_assignment(job_table, _LOAD_REGION, table._native.get_id(), save_count + 1)
        table.client._assign_without_step([mark])
        table.client._native.sync(convert_timeout(None))  # A checkpoint that has the load then also has the mark.


def list_training_jobs(client: Client, *table_names: str) -> dict[str, JobRecord]:
    """Returns the records of the jobs that train any of `table_names`, by the names of their own tables."""
    tables = [table for table in client.list_tables() if table.name.startswith(JOB_PREFIX) and table.dim == _DIM]
    records = {table.name: _read_foreign_record(table) for table in tables}
    return {name: record for name, record in records.items() if record and set(table_names) & set(record.table_names)}


def _read_foreign_record(table: Table, attempt_count: int = 10) -> JobRecord | None:
    """The job may be deleted meanwhile, or save twice and so overwrite the slot that is being read."""
    try:
        return JobStore(table).read_record()
    except NotFoundError:
        return None
    except ValueError:
        if attempt_count == 1:
            raise
        return _read_foreign_record(table, attempt_count - 1)


def _make_assignment(table: _native.Table, region: int, index: int, number: int) -> "_native.Push":
    return table, np.array([(region << 32) + index], np.uint64), _encode_number(number), _native.WriteKind.ASSIGN


def _encode_number(number: int) -> Rows:
    return _encode_rows(number.to_bytes(2 * _STEP_BYTES, "little"))


def _encode_rows(content: bytes) -> Rows:
    triples = np.frombuffer(content + bytes(-len(content) % _ROW_BYTES), np.uint8).reshape(-1, _BYTES_PER_VALUE)
    words = np.zeros((len(triples), 4), np.uint8)
    words[:, :_BYTES_PER_VALUE] = triples
    return words.view("<u4").astype(np.float32).reshape(-1, _DIM)


def _make_ids(region: int, byte_count: int) -> NDArray[np.int64]:
    return (region << 32) + np.arange(-(-byte_count // _ROW_BYTES))

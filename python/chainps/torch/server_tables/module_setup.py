"""Decides whether a write to a module's parameters proposes initial values, is skipped, is applied or is refused."""

import contextlib
import logging
import traceback
import weakref
import zlib
from collections.abc import Callable, Mapping

import numpy as np
import torch
from torch import distributed

from chainps import _native
from chainps._rollback import rollback_checks
from chainps.client import Client
from chainps.errors import ConflictError, NotFoundError, UnsupportedOperationError
from chainps.snapshot import Snapshot
from chainps.table import Rows, Table
from chainps.torch.jobs import gate as job_gate
from chainps.torch.load_policy import is_keeping_rows, is_overwriting_rows
from chainps.torch.ranks import find_wrapper_group, has_other_ranks, publish_rank_worker
from chainps.torch.server_tables.proposals import (
    TableStatus,
    await_claims,
    await_turn,
    read_statuses,
    run_exclusively,
    write_proposal,
)
from chainps.torch.server_tables.reads import compute_checksum
from chainps.torch.server_tables.record import (
    CLAIM_ROW,
    encode_integer,
    forget_system_table,
    open_system_table,
    write_records,
)
from chainps.torch.state_dicts.copies import StateCopies

# In-place operators whose result does not depend on the old values.
_REPLACING_OPERATORS = frozenset(
    ["copy_", "fill_", "zero_", "normal_", "uniform_", "random_", "bernoulli_", "exponential_", "log_normal_"]
) | {"cauchy_", "geometric_", "set_", "reset_parameters"}
UNTRACKED_WRITE = "write through NumPy, a collective or compiled code"  # Only a comparison of values finds it.
_PRETRAINED_WRITE = "from_pretrained() of these values"
_SAMPLED_ROW_COUNT, _MIN_EQUAL_ROW_FRACTION = 64, 0.25
_CHECKSUM_MARK = zlib.crc32(b"has checksums")  # In a signature that would include `_PRETRAINED_WRITE`.

_logger = logging.getLogger("chainps")
# The row counts of the tables whose proposals have ended, and their handles at that time.
_initialized_tables: weakref.WeakKeyDictionary[Table, tuple[int, _native.Table]] = weakref.WeakKeyDictionary()


class ModuleSetup:
    """The setup of one embedding or `Dense`.

    While `is_proposing`, writes change only this process's proposal, so no worker sees half an initialization. A write
    or load that must reach the servers stores the proposal, after which only loads still count as part of the setup.
    """

    def __init__(self, name: str, row_counts: Mapping[Table, int], make_default_rows: Callable[[Table], Rows]) -> None:
        self.row_counts = row_counts
        self.client = next(iter(row_counts)).client
        self.is_proposing = True
        self.proposal: dict[Table, Rows] = {}  # Without an entry, the module has the result of `make_default_rows`.
        self.enclose_storing: Callable[[], contextlib.AbstractContextManager[None]] = contextlib.nullcontext
        self.copies = StateCopies(self.client)
        self.is_sparse = True  # Whether the servers need not store the rows that equal the table's initializer.
        self.can_adopt = True  # Whether its writes may be those of the unknown setup of imported or older rows.
        self.has_gradients = False
        self._writer_group: distributed.ProcessGroup | None = None
        self._name, self.make_default_rows = name, make_default_rows
        self._has_claim = self._is_following = self._has_values = False
        self._writes: dict[Table, dict[int, str]] = {table: {} for table in row_counts}  # Descriptions, by hash.
        self._row_hashes: dict[Table, set[int]] = {}  # Of a sample of the rows of `from_pretrained`.
        self._statuses: dict[Table, TableStatus] = {}
        self._first_step_count = self.client._optimizer_step_count
        with self.client._deferred_write_lock:
            self._table_names = self.client._setups[self] = {table.name for table in row_counts}
        if not isinstance(self.client, Snapshot):
            open_system_table(self.client)
            publish_rank_worker(self.client)

    @property
    def is_finished(self) -> bool:
        return self not in self.client._setups

    def share_writes(self, group: "distributed.ProcessGroup") -> None:
        self._writer_group = group

    def get_writer_group(self) -> "distributed.ProcessGroup | None":
        """Returns the ranks that all make the same writes, which the first sends. Each proposes or buffers its own."""
        return None if self.is_proposing or job_gate.is_buffering(self.client) else self._writer_group

    def get_statuses(self, *, is_current: bool = False) -> dict[Table, TableStatus]:
        """Another worker may have initialized the tables since the last call with `is_current`."""
        if not self._statuses or (is_current and not all(status.is_complete for status in self._statuses.values())):
            self._statuses = read_statuses(self.client, self.row_counts)
        return self._statuses

    def finish_rivals(self) -> None:
        """Lets the earlier proposals of this client's other modules for the same tables take precedence."""
        if not self.proposal and not self.is_finished:
            with self.client._deferred_write_lock:
                for setup, names in list(self.client._setups.items()):
                    if isinstance(setup, ModuleSetup) and setup.proposal and names & self._table_names:
                        setup.finish()

    def propose_rows(self, table: Table, rows: Rows | None = None) -> Rows:
        """Returns the proposal for `table`, to modify in place."""
        self.finish_rivals()
        if rows is not None or table not in self.proposal:
            self.proposal[table] = self.make_default_rows(table) if rows is None else rows
        self.client._defer_write(self, self.finish)
        return self.proposal[table]

    def admit_read(self) -> None:
        """Call it before a forward pass, or a read of a parameter."""
        self.copies.check_entries()
        for table in self.row_counts if job_gate.get_gate(self.client).earlier_loads else ():
            job_gate.admit_read(table)

    def admit_write(self, table: Table, operator_name: str, rows: range | None, extent: object = None) -> bool:
        """Call it before each write. Returns True if it is for the proposal, and False if it is for the servers.

        Args:
            rows: Those that the write spans, or None if it has every element.
            extent: Otherwise describes its elements.
        """
        if self.is_proposing and not is_overwriting_rows():
            self.finish_rivals()
            if not is_keeping_rows() and operator_name != "reset_parameters" and not _is_in_initializer():
                description = operator_name if rows is None else f"{operator_name} of these elements"
                self.add_write(table, description, extent, 0 if rows is None else rows.start)
            return True
        self.store_proposal()
        job_gate.admit_write(table, operator_name)
        if not job_gate.is_buffering(self.client):  # `run_once` commits all its writes together, and once.
            is_assignment = operator_name.removeprefix("_foreach_") in _REPLACING_OPERATORS or _is_in_initializer()
            self._check_later_write(table, operator_name, is_replacement=is_assignment and rows is None)
            if is_assignment and rows is None and operator_name != "reset_parameters":
                job_gate.admit_replacement(table)
            else:
                job_gate.admit_edit(table)
            job_gate.back_up_values(table, is_replacement=is_assignment and rows is None)
        return False

    def add_write(self, table: Table, description: str, extent: object = None, first_row: int = 0) -> None:
        """Adds a write to the signature. Raises if the table is initialized, and the write is new."""
        write_hash, status = zlib.crc32(f"{description} {extent}".encode()), self.get_statuses()[table]
        if first_row < status.record.row_count or not status.record.has_setup:
            self._check_signature(table, status, {write_hash: description})
        self._writes[table][write_hash] = description

    def propose_pretrained_rows(self, table: Table, rows: Rows) -> None:
        """Raises if other values have initialized the table. The signatures of release 0.4.0 do not tell."""
        status = self.get_statuses()[table]
        if not is_keeping_rows() and (not status.record.has_setup or _CHECKSUM_MARK in status.record.signature):
            indices = np.linspace(0, len(rows) - 1, min(len(rows), _SAMPLED_ROW_COUNT), dtype=np.int64)
            self._row_hashes[table] = {compute_checksum(rows[index], int(index) % 2**32) for index in indices}
            self._writes[table][zlib.crc32(_PRETRAINED_WRITE.encode())] = _PRETRAINED_WRITE
            # DistributedDataParallel may yet replace this rank's values. Otherwise the end of the setup checks them.
            if status.is_complete and not (has_other_ranks() and distributed.get_rank() > 0):
                self._check_signature(table, status, dict(self._writes[table]))
        self.propose_rows(table, rows)

    def _check_later_write(self, table: Table, operator_name: str, *, is_replacement: bool) -> None:
        """Refuses what may be an initialization, which each restart would repeat, or a swap, which a crash exposes."""
        has_trained = self.has_gradients or self.client._optimizer_step_count > self._first_step_count
        is_training = has_trained or self.client._get_push_window() is not None
        is_in_forward_pass = not is_training and _is_in_forward_pass()
        if not is_overwriting_rows() and (is_replacement or not (is_training or is_in_forward_pass)):
            raise UnsupportedOperationError(
                f"{operator_name} would overwrite {table.name!r} after its setup; initialize before the first forward "
                "pass, evaluate other values in copy.deepcopy(model), or write inside overwrite_server_rows()"
            )
        if not is_training and not is_replacement and self._writer_group is None and has_other_ranks():
            self._writer_group = find_wrapper_group()  # No backward pass has shown yet which ranks share the module.
            if self._writer_group is None and not is_in_forward_pass:
                raise UnsupportedOperationError(
                    f"{operator_name} would change {table.name!r} once for each rank; construct "
                    "DistributedDataParallel first, call it in job.run_once(), or let one rank use Table.assign()"
                )

    def claim_tables(self) -> None:
        """Makes other workers wait for this one's proposal, unless they have claimed the tables themselves."""
        if self.proposal and not self._is_following:
            claim = encode_integer(CLAIM_ROW, self.client._get_rank_hash())
            if tables := [table for table, status in self.get_statuses().items() if not status.is_initialized]:
                write_records(self.client, dict.fromkeys(tables, claim))
            self._has_claim = True

    def follow_claim(self) -> None:
        """Call it if another rank's values replace this one's, as in a broadcast. Its writes may then differ."""
        self._has_claim, self._is_following = False, bool(self.proposal)
        self._writes = {table: dict.fromkeys(writes, UNTRACKED_WRITE) for table, writes in self._writes.items()}

    def prepare_forward_pass(self) -> None:
        """Ends the setup. A module without a proposal must not read half of another worker's."""
        if not self._has_values:
            self.client._finish_setups(*self._table_names)
        if not self._has_values:
            for table, record in await_claims(self.client, self.row_counts, has_claim=False).items():
                if record.is_partial and record.row_count < self.row_counts[table]:
                    raise ConflictError(
                        f"the initialization of {table.name!r} was interrupted; run the program that initializes it "
                        "again, or drop the table"
                    )
            self._has_values = True

    def finish(self) -> None:
        if not self.is_finished:
            self.store_proposal()
            self.client._setups.pop(self, None)

    def store_proposal(self) -> None:
        """After an error, the module remains in setup, and the next call continues."""
        with self.client._deferred_write_lock, self.enclose_storing() if self.proposal else contextlib.nullcontext():
            with contextlib.suppress(NotFoundError):  # The initialization of a dropped table is void.
                self._store_rows()
            self.proposal, self.is_proposing, self._statuses = {}, False, {}
            self.client._remove_deferred_write(self)

    def _store_rows(self) -> None:
        def is_due() -> bool:
            if not all(status.is_complete for status in self.get_statuses().values()):
                await_claims(self.client, self.row_counts, has_claim=self._has_claim)
            if table := next(iter(self._select_due_tables(self.get_statuses(is_current=True))), None):
                await_turn(table, self.row_counts[table])
            return bool(self._select_due_tables(self.get_statuses(is_current=table is not None)))

        def write_rows(session: Client) -> None:
            if statuses := self._select_due_tables(read_statuses(session, self.row_counts)):
                for table, status in statuses.items():
                    if status.adopts_signature and self._writes[table]:
                        _logger.warning("%r keeps the values of its unknown setup", table.name)
                    status.record.signature |= self._writes[table].keys() | self._row_hashes.get(table, set())
                    if not status.record.has_setup:
                        status.record.signature.add(_CHECKSUM_MARK)
                write_proposal(session, statuses, self.proposal, is_sparse=self.is_sparse)

        if self.proposal:
            run_exclusively(self.client, self._name, is_due, write_rows)
            _initialized_tables.update({table: (self.row_counts[table], table._native) for table in self.proposal})
            self._has_values = True

    def _select_due_tables(self, statuses: dict[Table, TableStatus]) -> dict[Table, TableStatus]:
        """Returns those that lack rows or a signature. Raises if another worker's setup has lacked a write.

        Untracked writes are exempt, because the broadcast of a `Dense` writes only on the receiving ranks.
        """
        due_statuses = {}
        for table, status in statuses.items():
            writes = {key: write for key, write in self._writes[table].items() if write != UNTRACKED_WRITE}
            if status.is_complete:
                self._check_signature(table, status, writes)
                _logger.info("%r is already initialized, so the writes of this setup are skipped", table.name)
            is_filled = status.adopts_signature and len(status.stored_ids) == status.row_count
            if not status.is_complete and (self._writes[table] or not is_filled):
                due_statuses[table] = status
        return due_statuses

    def _check_signature(self, table: Table, status: TableStatus, writes: Mapping[int, str]) -> None:
        if isinstance(self.client, Snapshot):  # An export has no signatures, and no write could be applied.
            return
        new_keys = [key for key in writes if key not in status.record.signature]
        # Some rows may be random in each run, as for words without a pretrained vector. Another file differs in all.
        hashes = self._row_hashes.get(table, set()) if status.record.row_count == status.row_count else set()
        if len(hashes & status.record.signature) < _MIN_EQUAL_ROW_FRACTION * len(hashes):
            new_keys += [key for key, write in writes.items() if write == _PRETRAINED_WRITE]
        if new_keys and status.is_initialized and not (status.adopts_signature and self.can_adopt):
            for key in new_keys:  # Each is refused once.
                self._writes[table].pop(key, None)
            raise ConflictError(
                f"{table.name!r} is initialized, and its setup had no {writes[new_keys[0]]}; write inside "
                "overwrite_server_rows() to apply it, inside keep_server_rows() to skip it, or drop the table"
            )


def _check_initial_values(client: Client) -> None:
    """Invariant: after a rollback, no module uses a table that has lost the values with which it was initialized."""
    forget_system_table(client)
    row_counts = {table: entry[0] for table, entry in _initialized_tables.items() if table in client._tables}
    statuses = read_statuses(client, row_counts) if row_counts else {}
    if tables := [table for table, status in statuses.items() if not status.is_initialized]:
        for table in tables:  # A handle of the old cluster is refused at each use.
            table._native = _initialized_tables.pop(table)[1]
            client._tables.discard(table)
        raise ConflictError(
            f"the restored checkpoint precedes the initialization of {tables[0].name!r}; restart the program, or "
            "construct the module again"
        )


rollback_checks.append(_check_initial_values)


def _is_in_initializer() -> bool:
    """A function of `nn.init` counts as a whole, because the operators of `trunc_normal_` depend on random values."""
    return any(frame.f_globals is vars(torch.nn.init) for frame, _ in traceback.walk_stack(None))


def _is_in_forward_pass() -> bool:
    return any(frame.f_code is torch.nn.Module._call_impl.__code__ for frame, _ in traceback.walk_stack(None))

"""Saves a job without blocking its loop, which would otherwise wait for every pause and failover that a save meets."""

import copy
from concurrent.futures import Future, ThreadPoolExecutor

from chainps.client import Client
from chainps.torch.jobs.ranks import Ranks
from chainps.torch.jobs.record import JobRecord
from chainps.torch.jobs.store import JobStore


class BackgroundSaver:
    """Its saves keep the schedule and `save_count`, so a restart is right whether or not one has been written.

    Invariant: a save is written only after every rank's earlier pushes are visible, so a checkpoint that has it has
    those too. Each rank learns that of its own pushes in the background, and reports it `delay` iterations later.
    """

    def __init__(self, client: Client, ranks: Ranks, store: JobStore | None) -> None:
        self.delay = min(ranks.gather_values(client.max_pending_steps))  # With 0, the job saves synchronously.
        self._client, self._ranks, self._store = client, ranks, store
        self._executor = ThreadPoolExecutor(1, "chainps-save")
        self._prepared_save: tuple[Future[None], JobRecord, bytes] | None = None
        self._write: Future[None] | None = None

    def prepare_save(self, record: JobRecord, next_batch_index: int, state: bytes) -> None:
        record = copy.deepcopy(record)
        record.next_batch_index = next_batch_index
        self._prepared_save = self._executor.submit(self._client._native.sync, None), record, state

    def start_write(self) -> None:
        """Collective."""
        if self._prepared_save is not None:
            (sync, record, state), self._prepared_save = self._prepared_save, None
            sync.result()
            self._ranks.gather_values(None)
            self.finish_writes()
            if self._store is not None:
                self._write = self._executor.submit(self._store.write_snapshot, record, state)

    def finish_writes(self) -> None:
        """Call it before any other save. It drops a save that is only prepared, which would replace a newer one."""
        self._prepared_save = None
        if self._write is not None:
            self._write.result()  # After an error, each later save raises too, until the next `resume`.
            self._write = None

"""Loads the local layers of a job from a snapshot, without resuming the job."""

from collections.abc import Mapping
from typing import Any

import torch
from torch.utils._pytree import tree_leaves

from chainps._arguments import check_type
from chainps.errors import ArgumentTypeError, ConflictError, NotFoundError
from chainps.snapshot import JOB_PREFIX, Snapshot, job_checkers, job_loaders
from chainps.torch.jobs.record import JobRecord
from chainps.torch.jobs.state import decode_state, load_state
from chainps.torch.jobs.store import JobStore
from chainps.torch.load_policy import is_keeping_rows


def load_saved_objects(snapshot: Snapshot, name: str, objects: Mapping[str, Any]) -> None:
    for key, value in check_type("objects", objects, Mapping, 'a dictionary such as {"model": model}').items():
        if not hasattr(value, "load_state_dict"):
            raise ArgumentTypeError(f"objects[{key!r}] must have load_state_dict(), got {value!r:.80}")
    jobs = {t.name.removeprefix(JOB_PREFIX): t for t in snapshot.list_tables() if t.name.startswith(JOB_PREFIX)}
    if name not in jobs:
        raise NotFoundError(
            f"{snapshot.location} has no job {name!r}; its jobs are {sorted(jobs)}, and an export has only those of "
            "its option --job"
        )
    states = _read_states(JobStore(jobs[name]), name, objects)
    for key, value in objects.items():
        load_state(key, value, states[key])
    torch.clear_autocast_cache()


def describe_missing_layers(snapshot: Snapshot, name: str, objects: Mapping[str, Any]) -> str | None:
    """Returns why the job has not saved the layers that belong to the snapshot's rows yet, or None."""
    store = JobStore(snapshot.get_table(JOB_PREFIX + name))
    record = store.read_record()
    try:
        if record and (store.has_unapplied_writes(record) or store.read_loaded_table_ids(record.save_count)):
            _read_states(store, name, objects)
    except ConflictError as error:
        return str(error)
    return None


def _read_states(store: JobStore, name: str, objects: Mapping[str, Any]) -> dict[str, Any]:
    record, content = store.read_record(), store.read_state()
    states = decode_state(content[: len(content) - sum(record.rank_state_sizes)]) if record and content else {}
    if not objects.keys() <= states.keys():
        raise NotFoundError(f"job {name!r} has saved the objects {sorted(states)}, got {sorted(objects)}")
    if record is not None and not is_keeping_rows():
        states |= _read_final_states(store, record, bool(tree_leaves([states[key] for key in objects])))
    return states


def _read_final_states(store: JobStore, record: JobRecord, has_local_state: bool) -> dict[str, Any]:
    """Returns the states that replace those of the last save. Raises if none fit the snapshot's rows."""
    advice = "use a later checkpoint or version, or call load_job_state() inside chainps.torch.keep_server_rows()"
    if store.has_unapplied_writes(record):
        raise ConflictError(f"the rows have only a part of the last run_once() of {store.table.name!r}; {advice}")
    if not store.read_loaded_table_ids(record.save_count):
        return {}
    if (content := store.read_final_state(record.save_count)) is None and has_local_state:
        raise ConflictError(
            f"the rows were loaded after the last save of {store.table.name!r}, and its local layers are saved only "
            f"at the next client.flush() or close() after a load into the job's objects on rank 0; {advice}"
        )
    return {} if content is None else decode_state(content)


job_loaders.append(load_saved_objects)
job_checkers.append(describe_missing_layers)

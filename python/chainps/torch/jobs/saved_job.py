"""Loads the local layers of a job from a snapshot, without resuming the job."""

from collections.abc import Mapping
from typing import Any

from chainps._arguments import check_type
from chainps.errors import ArgumentTypeError, NotFoundError
from chainps.snapshot import JOB_PREFIX, Snapshot, job_loaders
from chainps.torch.jobs.state import decode_state, load_state
from chainps.torch.jobs.store import JobStore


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
    store = JobStore(jobs[name])
    record, content = store.read_record(), store.read_state()
    states = decode_state(content[: len(content) - sum(record.rank_state_sizes)]) if record and content else {}
    if not objects.keys() <= states.keys():
        raise NotFoundError(f"job {name!r} has saved the objects {sorted(states)}, got {sorted(objects)}")
    for key, value in objects.items():
        load_state(key, value, states[key])


job_loaders.append(load_saved_objects)

"""A damaged record or state of a job raises a chainps error, within a cap on memory and CPU time."""

import contextlib
import io
import multiprocessing
import random
import resource
import warnings
import zipfile
from pathlib import Path

import numpy as np
import pytest
import torch

import chainps
from chainps.torch.jobs.record import JobRecord, Schedule
from chainps.torch.jobs.state import decode_state, encode_state

MUTATION_COUNT = 1500
REPEATED_BYTES = 2 << 20
MAX_MEMORY_GROWTH_BYTES = 400 << 20
MAX_CPU_TIME_S = 120


def mutate_bytes(content, generator):
    content = bytearray(content)
    for _ in range(generator.randint(1, 4)):
        start = generator.randrange(len(content))
        part = generator.choice([b"", b"\xff\xff\xff\x7f", generator.randbytes(1), content[start : start + 8] * 2])
        content[start : start + generator.choice([1, len(part)])] = part
    return bytes(content)


def repeat_bytes(part):
    return part * (REPEATED_BYTES // len(part))


def replace_entry(archive, suffix, parts, compression=zipfile.ZIP_STORED):
    with (
        zipfile.ZipFile(io.BytesIO(archive)) as source,
        zipfile.ZipFile(file := io.BytesIO(), "w", compression) as copy,
    ):
        for name in source.namelist():
            with copy.open(name, "w") as entry:
                entry.writelines(parts if name.endswith(suffix) else [source.read(name)])
    return file.getvalue()


def generate_records(generator):
    record = JobRecord(schedules=[Schedule(["a"], [1], 0, [0, 9], ["item"])], batching={"size": [2]}).encode()
    yield from (repeat_bytes(part) for part in (b"[", b'{"batching":', b"9", b" "))
    yield from (mutate_bytes(record, generator) for _ in range(MUTATION_COUNT))


def generate_states(generator):
    state = encode_state({"model": torch.nn.BatchNorm1d(3).state_dict(), "rates": [np.float64(1), np.ones(2), b"a"]})
    with zipfile.ZipFile(io.BytesIO(state)) as archive:
        (pickled,) = (archive.read(name) for name in archive.namelist() if name.endswith("data.pkl"))
    yield replace_entry(state, "data.pkl", [pickled, *[bytes(1 << 20)] * 600], zipfile.ZIP_DEFLATED)
    yield replace_entry(state, "data.pkl", [b"\x80\x02N", repeat_bytes(b"\x85"), b"."])  # Nested tuples.
    yield replace_entry(state, "data.pkl", [b"\x80\x02", repeat_bytes(b"("), b"."])
    for _ in range(MUTATION_COUNT // 2):
        yield mutate_bytes(state, generator)
        yield replace_entry(state, "data.pkl", [mutate_bytes(pickled, generator)])


def read_peak_resident_bytes():
    (line,) = (line for line in Path("/proc/self/status").read_text().splitlines() if line.startswith("VmHWM"))
    return int(line.split()[1]) << 10


def decode_inputs(generate_inputs, decode):
    resource.setrlimit(resource.RLIMIT_CPU, (MAX_CPU_TIME_S, MAX_CPU_TIME_S))
    warnings.simplefilter("ignore")
    initial_bytes = read_peak_resident_bytes()
    for index, content in enumerate(generate_inputs(random.Random(0))):
        with contextlib.suppress(chainps.Error):
            decode(content)
        assert read_peak_resident_bytes() - initial_bytes < MAX_MEMORY_GROWTH_BYTES, f"input {index}"


@pytest.mark.parametrize(
    ("generate_inputs", "decode"), [(generate_records, JobRecord.decode), (generate_states, decode_state)]
)
def test_damaged_input_is_refused_within_the_caps(generate_inputs, decode):
    process = multiprocessing.get_context("spawn").Process(target=decode_inputs, args=(generate_inputs, decode))
    process.start()
    process.join()
    assert process.exitcode == 0

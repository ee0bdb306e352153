"""Crashes and restarts generated PyTorch programs, and compares each result with that of torch.nn.

By default it samples the crash points of a few programs. `CHAINPS_PROGRAM_SEEDS=100-120` instead crashes those before
every request and statement of every rank, which takes tens of minutes each, and `CHAINPS_PROGRAM_STRIDE=N`
selects every Nth of these points.
"""

import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor

import pytest

pytest.importorskip("torch", minversion="2.6")

from generated_program import generate_program
from program_runner import Attempt, check_attempts, plan_sequences, prepare_process


def list_cases():
    """Returns seeds, each with the kinds of crash points, their stride, and a number of random crash sequences."""
    if seeds := os.environ.get("CHAINPS_PROGRAM_SEEDS"):
        first_seed, _, last_seed = seeds.partition("-")
        stride = int(os.environ.get("CHAINPS_PROGRAM_STRIDE", "1"))
        return [
            pytest.param(seed, "request statement", stride, 5, marks=pytest.mark.timeout(0))
            for seed in range(int(first_seed), int(last_seed or first_seed) + 1)
        ]
    single_rank_cases = [(seed, "write statement", 100, 1) for seed in (16, 18)]
    multiple_rank_cases = [(seed, "write statement", 250, 1) for seed in (5, 26, 35)]
    large_cases = [
        pytest.param(seed, "write statement", stride, 1, marks=pytest.mark.large)
        for seed, stride in [(7, 100), (31, 100), (11, 250)]
    ]
    return [(28, "write", 4, 0), *single_rank_cases, *multiple_rank_cases, *large_cases]


@pytest.fixture(scope="module")
def runner():
    """The process that forks the ranks. It has imported PyTorch, but has no threads and no client."""
    with (
        pytest.MonkeyPatch.context() as patch,
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), prepare_process) as executor,
    ):
        patch.setenv("OMP_NUM_THREADS", "1")
        patch.setenv("GLOO_SOCKET_IFNAME", "lo")
        yield executor


@pytest.mark.parametrize(("seed", "kinds", "stride", "random_count"), list_cases())
def test_restarted_program_has_the_result_of_torch_nn(runner, cluster, client, name, seed, kinds, stride, random_count):
    def run_job(job_name, attempts):
        try:
            return runner.submit(check_attempts, program, cluster.cluster_file, job_name, attempts).result()
        finally:
            for table in client.list_tables():
                if job_name in table.name:
                    client.drop_table(table.name)

    program = generate_program(seed)
    counts_by_rank = run_job(name, [Attempt(program.rank_count)])
    sequences = plan_sequences(program, seed, counts_by_rank, kinds.split(), stride, random_count)
    refusal_count = [run_job(f"{name} {index}", attempts) for index, attempts in enumerate(sequences)].count(None)
    assert refusal_count < len(sequences)
    print(f"{len(sequences)} sequences of attempts, of which {refusal_count} ended in a documented refusal")

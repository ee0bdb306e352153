"""Runs the attempts of a generated program, each rank in a forked process, and crashes one rank at a chosen point.

Call it in a process that has no client and no threads.
"""

import collections
import dataclasses
import gc
import logging
import multiprocessing
import os
import random
import signal
import tempfile
import traceback
import warnings
from multiprocessing import connection
from typing import NamedTuple

import numpy as np
from generated_program import ClusterInterpreter, ReferenceInterpreter, generate_program
from torch import distributed

import chainps

# A SIGKILL before any other request leaves the servers as one before the next of these does.
WRITE_REQUESTS = {"create_table", "create_tensor", "drop_table", "push", "push_async", "push_pull", "assign", "close"}
WRITE_REQUESTS |= {"assign_optimizer_state", "assign_without_step"}
PEER_EXIT_TIMEOUT_S = 0.2  # After a crash, the other ranks continue for this time, and are then killed.
ATTEMPT_TIMEOUT_S = 120


class Crash(NamedTuple):
    """A SIGKILL before a "request" or "write", or an exception before a "statement", whose handlers then run."""

    kind: str
    index: int
    rank: int


class Attempt(NamedTuple):
    rank_count: int
    crash: Crash | None = None


class InjectedError(Exception):
    pass


class CrashPoints:
    def __init__(self, crash, pipe):
        self.crash, self.pipe, self.counts = crash, pipe, collections.Counter()

    def count_point(self, kind):
        if self.crash is not None and self.crash[:2] == (kind, self.counts[kind]):
            if kind == "statement":
                raise InjectedError
            os.kill(os.getpid(), signal.SIGKILL)
        self.counts[kind] += 1

    def count_statement(self, name):
        self.count_point("statement")
        self.pipe.send(("statement", name))

    def report_values(self, epoch, values):
        self.pipe.send(("values", (epoch, values)))


class CountingSession:
    """Wraps a native client, so that each of its requests is a crash point."""

    def __init__(self, native, points):
        self._native, self._points = native, points

    def __getattr__(self, name):
        if name not in ("get_worker_hash", "get_last_step", "set_min_default_step", "forget_timed_out_pushes"):
            self._points.count_point("request")
        if name in WRITE_REQUESTS:
            self._points.count_point("write")
        return getattr(self._native, name)


def run_rank(program, cluster_file, name, attempt, rank, store_file, pipe):
    points = CrashPoints(attempt.crash if attempt.crash and attempt.crash.rank == rank else None, pipe)
    construct_client = chainps.Client.__init__

    def construct_counting_client(client, connect_session, *arguments):
        construct_client(client, lambda path: CountingSession(connect_session(path), points), *arguments)

    chainps.Client.__init__ = construct_counting_client
    try:
        if attempt.rank_count > 1 or program.wrapping:
            distributed.init_process_group("gloo", f"file://{store_file}", world_size=attempt.rank_count, rank=rank)
        with chainps.connect(cluster_file, f"{name} {rank}") as client:
            interpreter = ClusterInterpreter(program, client, name, points.count_statement, points.report_values)
            interpreter.run_program()
            counts, points.crash = dict(points.counts), None
            points.report_values(None, interpreter.collect_result())
            interpreter.await_ranks()
        pipe.send(("result", (rank, counts)))
    except InjectedError:
        pass
    except Exception as error:
        pipe.send(("error", (type(error).__name__, str(error), traceback.format_exc())))
    os._exit(0)


def run_attempt(program, cluster_file, name, attempt):
    """Returns the values of the ranks' messages, by their kind."""
    context, messages, processes = multiprocessing.get_context("fork"), collections.defaultdict(list), {}
    with tempfile.TemporaryDirectory() as directory:
        for rank in range(attempt.rank_count):
            reader, writer = context.Pipe(duplex=False)
            arguments = (program, cluster_file, name, attempt, rank, f"{directory}/store", writer)
            processes[reader] = context.Process(target=run_rank, args=arguments)
            processes[reader].start()
            writer.close()
        running, finished, timeout_s = set(processes), set(), ATTEMPT_TIMEOUT_S
        while running and (readers := connection.wait(running, timeout_s)):
            for reader in readers:
                try:
                    kind, value = reader.recv()
                except EOFError:
                    running.remove(reader)
                    timeout_s = timeout_s if reader in finished else PEER_EXIT_TIMEOUT_S
                else:
                    messages[kind].append(value)
                    finished |= {reader} if kind == "result" else set()
        for process in processes.values():
            process.kill()
            process.join()
    assert not running or timeout_s == PEER_EXIT_TIMEOUT_S, f"{attempt} hangs after {messages['statement'][-9:]}"
    return messages


def needs_hyperparameter_flag(program, error):
    """Whether `error` is the documented refusal to restart a loop that scales its rates before each epoch."""
    is_scaling = ("scale_rates",) in program.before_epoch and not program.restore_hyperparameters
    return is_scaling and error[0] == "ConflictError" and "restore_hyperparameters=True" in error[1]


def reads_before_final_load(program, error, earlier_statements):
    """Whether `error` is the documented refusal to read tables that an earlier run has loaded after its loop."""
    loads = {"load_best", "load_constants"} & {statement[0] for statement in program.after_loop} & earlier_statements
    has_read = not {("evaluate_model",), ("keep_best",)}.isdisjoint(
        statement[:1] for statement in program.before_loop + program.after_epoch
    )
    return bool(loads) and has_read and error[0] == "ConflictError" and "after the loop" in error[1]


def check_attempts(program, cluster_file, name, attempts):
    """Runs `attempts` as one job. Returns the numbers of crash points by rank, or None after a documented refusal."""
    expected = ReferenceInterpreter(program).compute_results()
    earlier_statements, description = set(), f"{attempts} of {program}"
    for index, attempt in enumerate(attempts):
        messages = run_attempt(program, cluster_file, name, attempt)
        if index > 0 and any(needs_hyperparameter_flag(program, error) for error in messages["error"]):
            program = dataclasses.replace(program, restore_hyperparameters=True)
            messages = run_attempt(program, cluster_file, name, attempt)
        for epoch, values in messages["values"]:
            for key in values if epoch is not None else expected[None]:
                assert np.allclose(values[key], expected[epoch][key], rtol=1e-5, atol=1e-5), (
                    f"{key} is {values[key]}, expected {expected[epoch][key]}, after epoch {epoch} "
                    f"in attempt {index} of {description}"
                )
        if any(reads_before_final_load(program, error, earlier_statements) for error in messages["error"]):
            return None
        # A collective of Gloo raises a RuntimeError when a peer has crashed.
        errors = [error for error in messages["error"] if not (attempt.crash and "gloo" in error[1].lower())]
        assert not errors, f"{errors[0][2]}in attempt {index} of {description}"
        assert attempt.crash or len(messages["result"]) == attempt.rank_count, f"a rank has died in {description}"
        earlier_statements.update(messages["statement"])
    return dict(messages["result"])


def prepare_process():
    """Loads what PyTorch imports lazily, so that each forked rank starts quickly."""
    warnings.simplefilter("ignore")  # Of schedulers that a restart steps before their optimizer.
    logging.getLogger("chainps").setLevel(logging.ERROR)
    ReferenceInterpreter(generate_program(0)).compute_results()
    gc.freeze()


def plan_sequences(program, seed, counts_by_rank, kinds, stride, random_count):
    """Returns lists of attempts: one for every `stride`th point of `kinds`, and `random_count` with three crashes."""
    generator, rank_count = random.Random(seed), program.rank_count

    def draw_restart():
        return Attempt(generator.randint(1, 3) if program.is_elastic else rank_count)

    def draw_crash(fraction):
        attempt, kind = draw_restart(), generator.choice(["request", "write", "statement"])
        rank = generator.randrange(attempt.rank_count)
        index = generator.randrange(int(counts_by_rank[min(rank, rank_count - 1)][kind] * fraction) + 1)
        return attempt._replace(crash=Crash(kind, index, rank))

    ranks = range(rank_count)
    crashes = [Crash(kind, i, rank) for kind in kinds for rank in ranks for i in range(counts_by_rank[rank][kind])]
    crashes = [None, *crashes[generator.randrange(stride) :: stride]]  # A complete run may be repeated too.
    sequences = [[Attempt(rank_count, crash), draw_restart()] for crash in crashes]
    return sequences + [[*map(draw_crash, (0.8, 0.5, 0.5)), draw_restart()] for _ in range(random_count)]

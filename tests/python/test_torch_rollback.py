"""Nothing that a module or job has derived from the undone rows outlives a rollback."""

import pytest
import torch
from job_support import CounterPair, build_counter, increment_counter, read_counts
from test_torch_distributed import run_ranks as run_ranks
from torch import distributed

import chainps
from chainps._command import run_command
from chainps.torch import Dense, Optimizer, resume

pytestmark = pytest.mark.usefixtures("configure_torch")


def roll_back(client, directory):
    run_command("rollback", cluster=client.cluster_file, to=directory)


@pytest.mark.parametrize("has_queue", [False, True])
def test_dense_discards_its_undone_buffers(cluster, name, tmp_path, has_queue):
    with cluster.connect(name, timeout=120) as client:
        model = Dense(torch.nn.BatchNorm1d(1, momentum=None), client=client, name=name)
        queue = client.create_queue(name, lease_timeout_s=3600)
        queue.add_shards(["only"])
        queue.seal()
        batches = queue.iterate_batches(lambda _, start_index: range(start_index, 3)) if has_queue else range(4)
        for iteration, _ in enumerate(batches):
            if iteration == 1:
                client.save_checkpoint(tmp_path)
            elif iteration == 2:
                roll_back(client, tmp_path)
                if not has_queue:
                    client.accept_rollback()
            is_bad = iteration == 1 or (iteration == 2 and has_queue)  # The queue voids that batch.
            model(torch.tensor([[-1.0], [1.0]]) + (1000 if is_bad else 1)).sum().backward()
            Optimizer(model).step()
            model.zero_grad()
        assert model.tables["running_mean"].pull().item() == pytest.approx(1)


def read_weight_after_rollback(anonymous_client, rank, name, directory):
    with chainps.connect(anonymous_client.cluster_file, f"{name} {rank}", timeout=120) as client:
        model = torch.nn.parallel.DistributedDataParallel(build_counter(client, name, is_dense=True)[0])
        increment_counter(model)
        if rank == 0:
            client.save_checkpoint(directory)
        increment_counter(model)
        client.flush()
        distributed.barrier()
        if rank == 0:
            roll_back(client, directory)
        distributed.barrier()
        anonymous_client.accept_rollback()
        client.accept_rollback()
        with torch.no_grad():
            return model(torch.tensor([0])).item()


def test_load_after_a_rollback_notices_the_pushes_of_another_worker(cluster, name, tmp_path):
    with cluster.connect(f"{name} early", timeout=120) as early, cluster.connect(f"{name} late", timeout=120) as late:
        early_model = build_counter(early, name, False)[0]
        increment_counter(early_model)
        early.save_checkpoint(tmp_path)
        for _ in range(5):
            increment_counter(early_model)
        early.flush()
        increment_counter(late_model := build_counter(late, name, False)[0])
        roll_back(late, tmp_path)
        for client in (early, late):
            client.accept_rollback()
        increment_counter(early_model)
        early.flush()
        with pytest.raises(chainps.ConflictError, match="other workers"):
            late_model.load_state_dict({"weight": torch.ones(1, 1)})
    assert read_counts(cluster, name, 1) == [2]


def test_rollback_to_before_the_first_save_refuses_the_trained_layers(cluster, name, tmp_path):
    with cluster.connect(name, timeout=120) as client:
        model = CounterPair(client, name, False)
        client.save_checkpoint(tmp_path)
        for _ in resume(client, {"model": model}).iterate_batches(range(2)):
            model.increment_weights()
        roll_back(client, tmp_path)
        client.accept_rollback()
        for _ in range(2):
            with pytest.raises(chainps.ConflictError, match="precedes the first save"):
                resume(client, {"model": model})
        model = CounterPair(client, name, False)
        for _ in resume(client, {"model": model}).iterate_batches(range(2)):
            model.increment_weights()
        assert model() == [2, 2]


def test_each_rank_discards_its_undone_replica(run_ranks, name, tmp_path):
    assert run_ranks(read_weight_after_rollback, name, tmp_path) == [1, 1]

"""An altered learning rate reaches chainps.torch.Optimizer."""

import concurrent.futures

import pytest
import torch

import chainps
from chainps.torch import Embedding, Optimizer

pytestmark = pytest.mark.usefixtures("configure_torch")


def open_module(client, name, **options):
    return Embedding(1, 1, client=client, name=name, initializer=chainps.Zeros(), **options)


def take_step(module, optimizer):
    optimizer.zero_grad()
    (-module(torch.tensor([0])).sum()).backward()
    optimizer.step()


def measure_step(module, optimizer):
    value = module.table.pull(0).item()
    take_step(module, optimizer)
    module.table.client.flush()
    return module.table.pull(0).item() - value


def alter_rate(cluster, name, lr):
    with cluster.connect() as operator:
        operator.alter_table(name, optimizer=chainps.SGD(lr=lr))


@pytest.mark.parametrize("max_pending_steps", [0, 4])
@pytest.mark.parametrize("lr", [None, 16])
def test_a_scheduler_scales_the_altered_rate_from_the_next_step_on(cluster, name, lr, max_pending_steps):
    with cluster.connect(max_pending_steps=max_pending_steps) as client:
        module = open_module(client, name, optimizer=chainps.SGD(lr=1))
        optimizer = Optimizer(module, lr=lr)
        scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, gamma=0.5)
        assert measure_step(module, optimizer) == (lr or 1)
        scheduler.step()
        alter_rate(cluster, name, 8)
        assert measure_step(module, optimizer) == 8 / 2
        scheduler.step()
        assert measure_step(module, optimizer) == 8 / 4
        alter_rate(cluster, name, 0)
        assert measure_step(module, optimizer) == 0
        alter_rate(cluster, name, 2)
        assert measure_step(module, optimizer) == 2 / 4


@pytest.mark.parametrize("options", [{}, {"optimizer": chainps.SGD(lr=1)}])
@pytest.mark.parametrize("lr", [None, 16])
def test_a_restart_with_a_saved_schedule_keeps_the_altered_rate(cluster, client, name, lr, options):
    optimizer = Optimizer(open_module(client, name, optimizer=chainps.SGD(lr=1)), lr=lr)
    optimizer.param_groups[0]["lr"] /= 2
    with chainps.torch.keep_server_rows():
        state = optimizer.state_dict()
    alter_rate(cluster, name, 8)
    with cluster.connect() as restarted_client:
        module = open_module(restarted_client, name, **options)
        optimizer = Optimizer(module, lr=lr)
        assert measure_step(module, optimizer) == 8
        with chainps.torch.keep_server_rows():
            optimizer.load_state_dict(state)
        assert measure_step(module, optimizer) == 4


def test_a_program_that_declares_the_altered_rate_sets_its_own(cluster, client, name):
    client.create_table(name, 1, chainps.SGD(lr=1), chainps.Zeros())
    alter_rate(cluster, name, 8)
    module = open_module(client, name, optimizer=chainps.SGD(lr=8))
    assert measure_step(module, Optimizer(module, lr=2)) == 2


def test_another_alteration_leaves_the_rate_of_a_group(cluster, client, name):
    module = open_module(client, name, optimizer=chainps.SGD(lr=0.1))
    client.alter_table(name, row_policy=chainps.RowPolicy(ttl_s=3600))
    assert measure_step(module, Optimizer(module, lr=2)) == 2


def test_the_altered_rate_reaches_a_shared_session(cluster, client, name):
    table = open_module(client, name, optimizer=chainps.SGD(lr=1)).table

    def run_rank(rank):
        with cluster.connect(name, ranks_per_session=2, local_rank=rank) as rank_client:
            module = open_module(rank_client, name, optimizer=chainps.SGD(lr=1))
            optimizer = Optimizer(module, lr=16)
            if rank == 0:
                alter_rate(cluster, name, 8)
            take_step(module, optimizer)

    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        list(executor.map(run_rank, range(2)))
    client.sync()
    assert table.pull(0).item() == 2 * 8

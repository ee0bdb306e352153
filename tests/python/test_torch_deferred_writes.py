"""Writes that a flush sends: its timeout applies to them, and they survive its interruption."""

import time

import pytest
import torch
from server_pause import pause_servers
from torch import nn

pytest.importorskip("torch", minversion="2.6")

import chainps
from chainps._arguments import share_timeout
from chainps.torch import Dense, Embedding

pytestmark = pytest.mark.usefixtures("configure_torch")

WRITE_KINDS = ["initialization", "dense initialization", "dense"]


def defer_write(client, name, kind):
    """Returns a table of zeros. The next flush assigns 5 to its only value."""
    if "dense" in kind:
        layer = nn.Embedding.from_pretrained(torch.zeros(1, 1), freeze=False)
        model = Dense(layer, client=client, name=name)
    else:
        model = layer = Embedding(1, 1, client=client, name=name, initializer=chainps.Zeros())
    if "initialization" not in kind:
        model(torch.tensor([0])).sum().backward()
    layer.weight.detach().numpy().fill(5) if kind == "dense" else layer.weight.detach().fill_(5)
    return layer.weight.table


@pytest.mark.parametrize("kind", WRITE_KINDS)
def test_flush_and_sync_apply_their_timeout_to_a_deferred_write(kind):
    with chainps.LocalCluster(ranges=1) as cluster, cluster.connect(timeout=60) as client:
        table = defer_write(client, "item", kind)
        with pause_servers(cluster):
            for call in (client.flush, client.sync):
                start_time = time.monotonic()
                with pytest.raises(chainps.TimeoutError):
                    call(timeout=0.05)
                assert time.monotonic() - start_time < 30
        client.flush()
        client.push({})
        assert table.pull([0]).item() == 5


def interrupt_flush(client, monkeypatch):
    def raise_interrupt(_):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(client, "_assign_without_step", raise_interrupt)
        client.flush()


def test_flush_sends_the_write_of_an_interrupted_flush(client, name, monkeypatch):
    table = defer_write(client, name, "dense")
    interrupt_flush(client, monkeypatch)
    client.flush()
    assert table.pull([0]).item() == 5


@pytest.mark.parametrize("is_dense", [False, True])
@pytest.mark.parametrize("acknowledgment", ["push", "forget"])
def test_retry_of_a_scaling_that_has_timed_out_is_refused(is_dense, acknowledgment, monkeypatch):
    def send_to_paused_servers(*args, **kwargs):
        with pause_servers(cluster), share_timeout(0.05):
            send_write(*args, **kwargs)

    with chainps.LocalCluster(ranges=1) as cluster, cluster.connect() as client:
        table, send_write = client.create_table("other", 1), client._send_write
        layer = nn.Embedding.from_pretrained(torch.ones(1, 1), freeze=False)
        options = {"client": client, "name": "item"}
        model = Dense(layer, **options) if is_dense else Embedding.from_pretrained(layer.weight, False, **options)
        model(torch.tensor([0])).sum().backward()
        (weight,) = model.parameters()
        with monkeypatch.context() as patch, pytest.raises(chainps.TimeoutError) as error:
            patch.setattr(client, "_send_write", send_to_paused_servers)
            weight.data.mul_(10)
        with pytest.raises(chainps.ConflictError, match="twice"):
            weight.data.mul_(10)
        assert weight.item() == 10
        assert "do not repeat" in str(error.value)
        table.push([0], [[1]]) if acknowledgment == "push" else client.forget_timed_out_pushes()
        weight.data.mul_(10)
        assert weight.item() == 100


def test_close_succeeds_in_an_exit_handler_that_follows_the_finalizer(cluster, name, run_script):
    source = """
        import atexit, sys
        atexit.register(lambda: print(client.close()))
        import chainps.torch
        client = chainps.connect(sys.argv[1])
        chainps.torch.Embedding(1, 1, client=client, name=sys.argv[2]).weight.data.fill_(5)
    """
    assert run_script(source, cluster.cluster_file, name) == "None\n"
    with cluster.connect() as client:
        assert client.get_table(name).pull([0]).item() == 5


def test_deferred_write_to_a_dense_does_not_hide_the_failure_of_a_push(client, name):
    dense = chainps.torch.Dense(layer := torch.nn.Linear(1, 1), client=client, name=name)
    dense(torch.ones(1)).backward()
    alias = layer.weight.detach().numpy()
    table = client.create_table(f"{name} dropped", 1)
    client.drop_table(table.name)
    table.push_async([0], [[1]])
    alias.fill(7)
    with pytest.raises(chainps.NotFoundError):
        client.flush()
    client.flush()
    assert client.get_table(f"{name}.weight").pull().item() == 7


def test_deferred_write_to_a_dropped_dense_does_not_hide_the_failure_of_a_push(client, name):
    dense = chainps.torch.Dense(layer := torch.nn.Linear(1, 1), client=client, name=name)
    dense(torch.ones(1)).backward()
    alias = layer.weight.detach().numpy()
    table = client.create_table(f"{name} dropped", 1)
    client.drop_table(table.name)
    client.drop_table(f"{name}.weight")
    table.push_async([0], [[1]])
    alias.fill(7)
    with pytest.raises(chainps.NotFoundError):
        client.flush()

"""A checkpoint or an export answers pulls and predicts as the cluster did."""

import json
import multiprocessing
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import torch

import chainps
import chainps.torch

pytestmark = pytest.mark.usefixtures("configure_torch")

TESTS_DIRECTORY = Path(__file__).parents[1]
IDS = np.unique(np.random.default_rng(1).integers(0, 2**64, 3000, np.uint64))
UNSEEN_IDS = np.arange(100, dtype=np.uint64)
BATCHES = [(torch.arange(8) * 2**40 + index, torch.arange(24).view(8, 3) % (9 + index)) for index in range(6)]
UNSEEN_BATCH = (torch.arange(8) * 2**40 + torch.arange(8), torch.arange(24).view(8, 3) * 2)


class Ranker(torch.nn.Module):
    def __init__(self, client):
        super().__init__()
        options = {"client": client, "optimizer": chainps.Adagrad(lr=0.1)}
        self.user = chainps.torch.Embedding(None, 4, name="user", **options)
        self.history = chainps.torch.EmbeddingBag(50, 4, padding_idx=0, name="history", **options)
        self.position = chainps.torch.Embedding(50, 4, padding_idx=2, name="position", **options)
        torch.nn.init.uniform_(self.history.weight)
        with torch.no_grad():
            self.history.weight.mul_(0.5)
        layers = torch.nn.Sequential(torch.nn.Linear(12, 4), torch.nn.BatchNorm1d(4))
        self.shared = chainps.torch.Dense(layers, name="shared", **options)
        self.tower = torch.nn.Linear(4, 1)

    def forward(self, users, items):
        features = [self.user(users), self.history(items), self.position(items[:, 1])]
        return self.tower(self.shared(torch.cat(features, dim=1)))


def predict(model):
    with torch.no_grad():
        return torch.cat([model.eval()(*batch) for batch in (BATCHES[0], UNSEEN_BATCH)])


def export_checkpoint(checkpoint, output, *options):
    subprocess.run(["chainps", "export", checkpoint, "--output", output, *map(str, options)], check=True)
    return output


def get_export_error(checkpoint, output, *options):
    result = subprocess.run(["chainps", "export", checkpoint, "--output", output, *options], capture_output=True)
    assert result.returncode != 0 and not list(output.glob("*"))
    return result.stderr.decode()


@pytest.fixture(scope="module")
def saved_model(tmp_path_factory):
    """Returns a checkpoint, and what the cluster answered after it."""
    checkpoint, random = tmp_path_factory.mktemp("snapshot") / "checkpoint", np.random.default_rng(2)
    with chainps.LocalCluster(ranges=4) as cluster, cluster.connect("trainer-0") as client:
        item = client.create_table("item", 5, chainps.Adam(lr=0.1), chainps.Normal(seed=3))
        item.push(IDS, random.standard_normal((len(IDS), 5), np.float32))
        item.delete_rows(IDS[:10])
        client.create_table("large", 2).assign([7], [[1e5, 1]])
        client.create_tensor("dense", (301, 173), initializer=chainps.Uniform(-1, 1))
        averaged = chainps.torch.AveragedDense(torch.nn.Linear(2, 2), client=client, name="averaged")
        model = Ranker(client)
        optimizers = [chainps.torch.Optimizer(model.parameters()), torch.optim.SGD(model.tower.parameters(), lr=0.1)]
        job = chainps.torch.resume(client, {"model": model, "tower": model.tower, "optimizer": optimizers[1]})
        for batch in job.iterate_batches(BATCHES):
            model.zero_grad()
            model(*batch).square().mean().backward()
            for optimizer in optimizers:
                optimizer.step()
        expected = {
            "item": item.pull(np.concatenate([IDS, UNSEEN_IDS])),
            "dense": client.get_table("dense").pull(),
            "averaged": averaged(torch.ones(2)).detach(),
            "predictions": predict(model),
        }
        client.save_checkpoint(checkpoint)
    return checkpoint, expected


@pytest.mark.parametrize("options", [None, [], ["--max-shard-size", "20KB"]], ids=["checkpoint", "export", "shards"])
def test_snapshot_equals_the_live_model(saved_model, tmp_path, options):
    checkpoint, expected = saved_model
    if options is None:
        snapshot = chainps.open_checkpoint(checkpoint)
    else:
        snapshot = chainps.open_export(export_checkpoint(checkpoint, tmp_path, "--job", "trainer-0", *options))
    with snapshot:
        item = snapshot.create_table("item", 5, initializer=chainps.Normal(seed=3))
        assert item.pull(np.concatenate([IDS, UNSEEN_IDS])).tobytes() == expected["item"].tobytes()
        assert np.array_equal(item.list_ids(), IDS[10:]) and item.count_rows() == len(IDS) - 10
        rounded_rows = item.pull_async(IDS, out=torch.empty(len(IDS), 5, dtype=torch.bfloat16)).result()
        assert torch.equal(rounded_rows, torch.from_numpy(expected["item"][: len(IDS)]).bfloat16())
        assert np.array_equal(snapshot.get_table("dense").pull(), expected["dense"])
        averaged = chainps.torch.AveragedDense(torch.nn.Linear(2, 2), client=snapshot, name="averaged")
        assert torch.equal(averaged(torch.ones(2)), expected["averaged"])
        for select_objects in (lambda model: {"model": model}, lambda model: {"tower": model.tower}):
            model = Ranker(snapshot)
            assert not torch.equal(predict(model), expected["predictions"])
            snapshot.load_job_state("trainer-0", select_objects(model))
            assert torch.equal(predict(model), expected["predictions"])
    with pytest.raises(chainps.ClosedError):
        item.pull(IDS)


def test_forward_pass_keeps_the_storages_that_another_thread_may_read(saved_model):
    with chainps.open_checkpoint(saved_model[0]) as snapshot:
        model = Ranker(snapshot)
        predict(model)
        tensors = [*model.shared.parameters(), *model.shared.buffers()]
        aliases = [tensor.detach() for tensor in tensors]  # They prevent the reuse of an address.
        predict(model)
        assert [tensor.data_ptr() for tensor in tensors] == [alias.data_ptr() for alias in aliases]


def test_snapshot_refuses_writes_and_unknown_names(saved_model, tmp_path):
    checkpoint, _ = saved_model
    with chainps.open_checkpoint(checkpoint) as snapshot:
        item, model = snapshot.get_table("item"), Ranker(snapshot)
        for write in [
            lambda: item.push([1], np.ones((1, 5), np.float32)),
            lambda: item.delete_rows([1]),
            lambda: item.pull_optimizer_state([1]),
            lambda: snapshot.drop_table("item"),
            lambda: snapshot.create_queue("clicks"),
            lambda: snapshot.save_checkpoint(tmp_path),
            lambda: model.user(BATCHES[0][0]).sum().backward() or chainps.torch.Optimizer(model.parameters()).step(),
        ]:
            with pytest.raises(chainps.UnsupportedOperationError, match="read-only"):
                write()
        with pytest.raises(chainps.ConflictError, match="initializer"):
            snapshot.create_table("item", 5)
        with pytest.raises(chainps.InvalidArgumentError, match="at most"):
            snapshot.get_table("dense").pull([10**6])
        with pytest.raises(chainps.NotFoundError, match='no table "missing"'):
            chainps.torch.Embedding(None, 4, client=snapshot, name="missing")
        with pytest.raises(chainps.NotFoundError, match=r"\['model', 'optimizer', 'tower'\], got \['head'\]"):
            snapshot.load_job_state("trainer-0", {"head": model.tower})
    with chainps.open_export(export_checkpoint(checkpoint, tmp_path), tables=["item", "shared"]) as snapshot:
        assert {table.name.partition(".")[0] for table in snapshot.list_tables()} == {"item", "shared"}
        with pytest.raises(chainps.NotFoundError, match='opened without table "user"'):
            snapshot.get_table("user")
        with pytest.raises(chainps.NotFoundError, match="--job"):
            snapshot.load_job_state("trainer-0", {})
    for open_snapshot, directory in [(chainps.open_checkpoint, checkpoint), (chainps.open_export, tmp_path)]:
        with pytest.raises(chainps.NotFoundError, match='no table "iten"'):
            open_snapshot(directory, tables=["iten"])
        with pytest.raises(chainps.NotFoundError, match="missing"):
            open_snapshot(tmp_path / "missing")


@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
def test_forked_child_refuses_a_snapshot_that_another_running_thread_has_used(saved_model):
    checkpoint, expected = saved_model

    def run_in_child(function):
        child = multiprocessing.get_context("fork").Process(target=function, daemon=True)
        child.start()
        child.join(60)
        assert child.exitcode == 0

    def check_pull():
        assert snapshot.apply_deltas() == 0
        assert np.array_equal(snapshot.get_table("dense").pull(), expected["dense"])

    def check_refusal():
        for call in (snapshot.apply_deltas, snapshot.hold_version().__enter__, snapshot.list_tables):
            with pytest.raises(chainps.ClosedError, match=r"forked while the threads \['follower"):
                call()

    with chainps.open_checkpoint(checkpoint) as snapshot:
        with ThreadPoolExecutor(thread_name_prefix="follower") as executor:
            executor.submit(check_pull).result()
            run_in_child(check_refusal)
            check_pull()
        run_in_child(check_pull)


@pytest.mark.parametrize("dtype", ["float16", "bfloat16", "int8"])
def test_quantized_shards_load_with_safetensors_and_import(saved_model, tmp_path, dtype):
    load_file = pytest.importorskip("safetensors.torch").load_file
    checkpoint, expected = saved_model
    export_checkpoint(checkpoint, tmp_path, "--dtype", dtype, "--table=item", "--table=shared", "--max-shard-size=9KB")
    index = json.loads((tmp_path / "model.safetensors.index.json").read_text())
    shards = {path.name: load_file(path) for path in tmp_path.glob("*.safetensors")}
    assert index["weight_map"] == {key: name for name, shard in shards.items() for key in shard}
    assert all((tmp_path / name).stat().st_size <= 9000 for name in shards)
    tensors = {key: tensor for shard in shards.values() for key, tensor in shard.items()}
    assert {key.partition(".")[0] for key in tensors} == {"item", "shared"}
    assert tensors["shared.0.weight"].dtype == torch.float32

    def join_parts(key):
        return torch.cat([tensors[f"{key}.{part}"] for part in range(sum(name.startswith(key) for name in tensors))])

    order = np.argsort(join_parts("item.ids").numpy().view(np.uint64))
    values, exact_values = join_parts("item.values")[order], torch.from_numpy(expected["item"][10 : len(IDS)])
    assert values.dtype == getattr(torch, dtype)
    if dtype == "int8":
        scales = join_parts("item.scales")[order, None]
        assert (values.abs().amax(1) == 127).all() and ((values * scales - exact_values).abs() <= scales * 0.501).all()
        values = values * scales
    else:
        assert torch.equal(values, exact_values.to(values.dtype))
    with chainps.open_export(tmp_path) as snapshot:
        assert np.array_equal(snapshot.get_table("item").pull(IDS[10:]), values.float())
        assert np.array_equal(snapshot.get_table("item").pull(UNSEEN_IDS), expected["item"][len(IDS) :])
    if dtype == "int8":
        with chainps.LocalCluster(ranges=4) as cluster, cluster.connect() as client:
            subprocess.run(["chainps", "import", tmp_path, "--cluster", cluster.cluster_file], check=True)
            assert np.array_equal(client.get_table("item").pull(IDS[10:]), values)


def test_export_refuses_bad_options_and_keeps_foreign_shards(saved_model, tmp_path):
    checkpoint, _ = saved_model
    for option, expected_text in [
        ("--table=iten", 'no table "iten"'),
        ("--job=trainer", 'its jobs are ["trainer-0"]'),
        ("--dtype=int4", "--dtype"),
        ("--dtype=float16", 'row 7 of table "large" is too large for float16'),
        ("--max-shard-size=100", "--max-shard-size must be at least"),
    ]:
        assert expected_text in get_export_error(checkpoint, tmp_path, option)
    (shard := tmp_path / "model-00001-of-00009.safetensors").touch()
    assert subprocess.run(["chainps", "export", checkpoint, "--output", tmp_path]).returncode == 1 and shard.exists()
    (tmp_path / "model.safetensors.index.json.partial").touch()  # An export was killed while it renamed its shards.
    assert [path.name for path in export_checkpoint(checkpoint, tmp_path).iterdir()] == ["model.safetensors"]


@pytest.mark.parametrize(
    "directory",
    ["cluster/format_1/checkpoint", "python/job_of_version_0_2/checkpoint", "python/job_of_version_0_3/checkpoint"],
)
def test_checkpoint_and_export_of_an_earlier_release_equal_its_restore(directory):
    checkpoint = TESTS_DIRECTORY / directory
    snapshots = [chainps.open_checkpoint(checkpoint), chainps.open_export(checkpoint.with_name("export"))]
    with chainps.LocalCluster(ranges=4, restore=checkpoint) as cluster, cluster.connect() as client:
        tables = [table for table in client.list_tables() if not table.name.startswith("chainps.")]
        assert tables
        for table in tables:
            ids = None if table.shape else np.concatenate([table.list_ids(), UNSEEN_IDS])
            for snapshot in snapshots:
                assert snapshot.get_table(table.name).pull(ids).tobytes() == table.pull(ids).tobytes()


def test_local_layers_that_version_0_3_saved_load():
    with chainps.open_checkpoint(TESTS_DIRECTORY / "python/job_of_version_0_3/checkpoint") as snapshot:
        embedding = chainps.torch.Embedding(6, 1, client=snapshot, name="item")
        head = chainps.torch.Dense(torch.nn.Embedding(6, 1), client=snapshot, name="head")
        model = torch.nn.ModuleList([embedding, head, torch.nn.Embedding(6, 1)])
        snapshot.load_job_state("trainer-0", {"model": model})
    assert model[2].weight.flatten().tolist() == [2, 2, 2, 1, 1, 1]  # The save precedes batch 3 of epoch 1.

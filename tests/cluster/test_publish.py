"""A follower of `chainps publish` has the values of the cluster."""

import contextlib
import glob
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from harness import TIMEOUT_S, get_error, list_servers, wait_until
from test_deployment import Deployment
from test_safe_drain import list_checkpoints

import chainps
import chainps.torch

IDS = np.arange(2000, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)


def start_publisher(cluster, start_process, output, *options):
    """Returns once it has added a version."""
    manifests = set(output.glob("*.json"))
    process = start_process(
        "chainps", "publish", "--cluster", cluster.file, "--output", output, "--interval=1", *options
    )
    wait_until(lambda: set(output.glob("*.json")) - manifests or process.poll() is not None)
    assert process.poll() is None
    return process


def catch_up(follower):
    """Returns once `follower` has every push that was acknowledged before the call."""
    call_time = time.time()
    wait_until(lambda: follower.apply_deltas() and follower.unix_time_s > call_time)


def read_model(client):
    tables = [table for table in client.list_tables() if not table.name.startswith("chainps.")]
    return {t.name: t.pull().tobytes() if t.shape else (t.list_ids().tobytes(), t.pull(IDS).tobytes()) for t in tables}


def read_manifests(output):
    return [json.loads(path.read_text()) for path in sorted(output.glob("*.json"))]


def build_model(client):
    options = {"client": client, "optimizer": chainps.Adagrad(lr=0.1)}
    layers = torch.nn.Sequential(torch.nn.Linear(4, 3), torch.nn.BatchNorm1d(3))
    embedding = chainps.torch.Embedding(None, 4, name="user", **options)
    return torch.nn.Sequential(embedding, chainps.torch.Dense(layers, name="shared", **options), torch.nn.Linear(3, 1))


def predict(model):
    with torch.no_grad():
        return model.eval()(IDS)


def test_follower_equals_the_live_model_across_a_crash_a_resize_and_a_rollback(cluster, start_process, tmp_path):
    cluster.start(spares=1, ranges=3)
    output, random = tmp_path / "published", np.random.default_rng(1)
    with chainps.connect(cluster.file, "trainer") as client:
        model = build_model(client)
        optimizers = [chainps.torch.Optimizer(model.parameters()), torch.optim.SGD(model[2].parameters(), lr=0.1)]
        job = chainps.torch.resume(client, {"tower": model[2]})

        def train_epoch(epoch):
            for batch in job.iterate_batches(list(random.choice(IDS[:1500], (3, 200))), epoch=epoch):
                model.train().zero_grad()
                model(batch).square().mean().backward()
                for optimizer in optimizers:
                    optimizer.step()
                model[0].table.delete_rows(random.choice(IDS, 100))

        def check_follower():
            catch_up(follower)
            assert torch.equal(predict(served_model), predict(model))
            assert read_model(follower) == read_model(client)

        train_epoch(0)
        publisher = start_publisher(cluster, start_process, output, "--job=trainer", "--max-shard-size=20KB")
        follower, late_follower = chainps.open_export(output), chainps.open_export(output)
        served_model = build_model(follower)
        follower.load_job_state("trainer", {"tower": served_model[2]})
        client.save_checkpoint(tmp_path / "checkpoint")
        saved_predictions = predict(model)
        for name in ("dropped", "recreated"):
            client.create_table(name, 2).assign(IDS[:5], np.ones((5, 2)))
        train_epoch(1)
        check_follower()
        assert not read_manifests(output)[1]["is_full"]

        cluster.control_nodes("kill", "server-0")
        for name in ("dropped", "recreated"):
            client.drop_table(name)
        client.create_table("recreated", 3).assign(IDS[3:9], np.ones((6, 3)))
        train_epoch(2)
        check_follower()

        for _ in range(2):
            cluster.control_nodes("add-server")
        cluster.wait_for_status(lambda status: len(status["ranges"]) > 3 and len(list_servers(status, "serving")) > 3)
        train_epoch(3)
        check_follower()
        for other_follower in (late_follower, chainps.open_export(output)):
            other_follower.apply_deltas()
            assert read_model(other_follower) == read_model(client)

        cluster.run_command("rollback", "--to", tmp_path / "checkpoint")
        client.accept_rollback()
        catch_up(follower)
        assert torch.equal(predict(served_model), saved_predictions)
        assert read_model(follower) == read_model(client)
    publisher.terminate()
    assert publisher.wait(TIMEOUT_S) == 0
    # Servers remove files in the background, and may write the manifest of an interrupted checkpoint after its removal.
    pattern = "checkpoints/publish-*/range-*"  # Before Python 3.12, Path.glob() raises if the directory vanishes.
    wait_until(lambda: not glob.glob(pattern, root_dir=cluster.data_directory))  # noqa: PTH207
    wait_until(lambda: not any("publish-" in entry["location"] for entry in list_checkpoints(cluster)))
    cluster.run_command("publish", "--output", output, "--count=1")
    wait_until(lambda: not list(cluster.data_directory.glob("checkpoints/publish-*")))


def test_each_version_has_whole_pushes_while_workers_push_and_a_server_fails(cluster, start_process, tmp_path):
    cluster.start(spares=1)
    is_finished, push_counts = threading.Event(), [0, 0]

    def push_ones(worker_index):
        with chainps.connect(cluster.file) as client:
            updates = {client.get_table(name): (IDS, -np.ones((len(IDS), 1), np.float32)) for name in "ab"}
            while not is_finished.wait(0.005):
                client.push(updates)
                push_counts[worker_index] += 1

    def read_count():
        with follower.hold_version():
            (count,) = np.unique([follower.get_table(name).pull(IDS) for name in "ab"])
        assert len(np.unique(list(follower.pull(dict.fromkeys(follower.list_tables(), IDS)).values()))) == 1
        return count

    def read_counts():
        counts = [0]
        while not is_finished.is_set():
            counts.append(read_count())
        assert counts == sorted(counts)

    with chainps.connect(cluster.file) as client:
        for name in "ab":
            client.create_table(name, 1, chainps.SGD(lr=1))
    start_publisher(cluster, start_process, tmp_path / "published", "--full-interval=3")
    with chainps.open_export(tmp_path / "published") as follower, ThreadPoolExecutor() as executor:
        tasks = [executor.submit(push_ones, 0), executor.submit(push_ones, 1), executor.submit(read_counts)]
        try:
            for round_index in range(4):
                if round_index == 1:
                    cluster.control_nodes("kill", "server-0")
                acknowledged_count = sum(push_counts)
                catch_up(follower)
                assert read_count() >= acknowledged_count
        finally:
            is_finished.set()
        for task in tasks:
            task.result()
        catch_up(follower)
        assert read_count() == sum(push_counts) > 0
        with follower.hold_version(), pytest.raises(chainps.ConflictError, match="inside hold_version"):
            follower.apply_deltas()


@pytest.mark.parametrize("replica_count", [1, 3])
def test_compacted_versions_leave_the_deltas_unbroken_and_serve_new_followers(
    cluster, start_process, tmp_path, replica_count
):
    cluster.start("--replicas", replica_count, servers=replica_count, ranges=3)
    output, random = tmp_path / "published", np.random.default_rng(1)
    with chainps.connect(cluster.file) as client:
        model = build_model(client)
        optimizer = chainps.torch.Optimizer(model.parameters())
        publisher = start_publisher(cluster, start_process, output, "--full-interval=1")
        follower, late_follower = chainps.open_export(output), chainps.open_export(output)
        for _ in range(2):
            model(random.choice(IDS, 200)).square().mean().backward()
            optimizer.step()
            model[0].table.delete_rows(random.choice(IDS, 500))
            catch_up(follower)
        wait_until(lambda: int(min(output.glob("*.json")).name[8:18]) >= follower.version)
        publisher.terminate()
        assert publisher.wait(TIMEOUT_S) == 0
        names = {path.name: json.loads(path.read_text())["is_full"] for path in output.glob("*.json")}
        if replica_count == 1:  # After an eviction, a version could be full.
            assert all(is_full == name.endswith("-full.json") for name, is_full in names.items())
        for snapshot in (follower, late_follower, chainps.open_export(output)):
            snapshot.apply_deltas()
            assert read_model(snapshot) == read_model(client)


def test_deltas_name_deleted_and_expired_ids_and_a_publisher_restarts(cluster, start_process, tmp_path):
    load_file = pytest.importorskip("safetensors.numpy").load_file
    cluster.start(ranges=3)
    output = tmp_path / "published"
    arguments = ["publish", "--cluster", cluster.file, "--output", output, "--count=1"]
    assert 'no table "item"' in get_error(*arguments, "--table=item")
    with chainps.connect(cluster.file) as client:
        item, expiring = client.create_table("item", 2), client.create_table("expiring", 2)
        client.assign({item: (IDS, np.ones((len(IDS), 2))), expiring: (IDS[:7], np.ones((7, 2)))})
        publisher = start_publisher(cluster, start_process, output, "--dtype=float16")
        assert "another command" in get_error(*arguments)
        follower, late_follower = chainps.open_export(output), chainps.open_export(output)
        item.delete_rows(IDS[:3])
        item.assign(IDS[5:6], [[2, 3]])
        client.alter_table("expiring", row_policy=chainps.RowPolicy(ttl_s=1))
        wait_until(lambda: expiring.count_rows() == 0)
        catch_up(follower)
        assert read_model(follower) == read_model(client)
        publisher.kill()
        publisher.wait()

        directories = [output / manifest["directory"] for manifest in read_manifests(output)[1:]]
        deltas = [load_file(directory / "model.safetensors") for directory in directories]
        for name, ids in [("item", IDS[:3]), ("expiring", IDS[:7])]:
            deleted_ids = np.concatenate([delta[f"{name}.deleted_ids"] for delta in deltas])
            assert sorted(deleted_ids.view(np.uint64)) == sorted(ids)
        assert "is a delta" in get_error("import", directories[0], "--cluster", cluster.file)
        with pytest.raises(chainps.InvalidArgumentError, match="is a delta"):
            chainps.open_export(directories[0])
        old_state = late_follower.version, read_model(late_follower)
        (directories[-1] / "model.safetensors").write_bytes(b"truncated")
        with pytest.raises(chainps.InvalidArgumentError, match="not a valid safetensors file"):
            late_follower.apply_deltas()
        assert (late_follower.version, read_model(late_follower)) == old_state

        for _ in range(2):
            cluster.run_command("publish", "--output", output, "--count=1")
        assert [manifest["is_full"] for manifest in read_manifests(output)] == [True, True]
        assert late_follower.apply_deltas() == len(directories) + 3
        assert read_model(late_follower) == read_model(client)


def test_replicas_follow_a_job_and_a_version_without_it_is_refused(cluster, tmp_path):
    cluster.start(ranges=3)
    output = tmp_path / "published"
    with chainps.connect(cluster.file, "trainer") as client:
        model = build_model(client)
        optimizers = [chainps.torch.Optimizer(model.parameters()), torch.optim.SGD(model[2].parameters(), lr=0.1)]
        job = chainps.torch.resume(client, {"tower": model[2]})

        def train_and_publish(epoch, *options):
            for batch in job.iterate_batches([IDS], epoch=epoch):
                model.train().zero_grad()
                (model(batch) - 10).square().mean().backward()
                for optimizer in optimizers:
                    optimizer.step()
            cluster.run_command("publish", "--output", output, "--count=1", *options)
            return predict(model)

        train_and_publish(0, "--job=trainer")
        follower = chainps.open_export(output)
        replicas = [build_model(follower), build_model(follower)]
        for replica in replicas:
            follower.load_job_state("trainer", {"tower": replica[2]})
        for version in (2, 4):
            expected_predictions = train_and_publish(version, "--job=trainer")
            assert follower.apply_deltas() == version
            train_and_publish(version + 1)
            with pytest.raises(chainps.NotFoundError, match=r"lacks the jobs \['trainer'\]"):
                follower.apply_deltas()
            assert follower.version == version
            assert all(torch.equal(predict(replica), expected_predictions) for replica in replicas)


def test_publisher_adds_a_full_version_after_the_last_is_deleted(cluster, start_process, tmp_path):
    def list_full_flags():
        with contextlib.suppress(FileNotFoundError):  # The publisher removes old versions.
            return [manifest["is_full"] for manifest in read_manifests(output)]
        return []

    cluster.start(ranges=3)
    output = tmp_path / "published"
    with chainps.connect(cluster.file) as client:
        client.create_table("item", 2).assign(IDS, np.ones((len(IDS), 2)))
        publisher = start_publisher(cluster, start_process, output)
        (output / "version-0000000001.json").unlink()
        wait_until(list_full_flags, lambda are_full: any(are_full) and not are_full[-1])
        publisher.terminate()
        assert publisher.wait(TIMEOUT_S) == 0
        assert read_model(chainps.open_export(output)) == read_model(client)

        for path in output.glob("*.json"):
            if json.loads(path.read_text())["is_full"]:
                path.unlink()
        cluster.run_command("publish", "--output", output, "--count=1")
        assert read_model(chainps.open_export(output)) == read_model(client)


def test_publisher_gathers_from_the_servers_own_disks(start_process, reserve_ports, tmp_path):
    deployment = Deployment(tmp_path, start_process, reserve_ports)
    # Each server has its own working directory, so this path names another "disk" on each.
    deployment.start_nodes("--checkpoint-dir", "/proc/self/cwd/checkpoints")
    with chainps.connect(deployment.file) as client:
        table = client.create_table("item", 2)
        table.assign(IDS, np.ones((len(IDS), 2)))
        start_publisher(deployment, start_process, tmp_path / "published")
        follower = chainps.open_export(tmp_path / "published")
        for index in range(2):
            table.push(IDS[index::3], np.ones((667, 2)))
            table.delete_rows(IDS[index::7])
            catch_up(follower)
            assert read_model(follower) == read_model(client)
            if index == 0:
                deployment.servers.pop().kill()
    assert not read_manifests(tmp_path / "published")[1]["is_full"]


def test_interrupted_publisher_fails_unless_it_has_published_its_count(cluster, start_process, tmp_path):
    cluster.start(ranges=3)
    with chainps.connect(cluster.file) as client:
        client.create_table("item", 2)
    publisher = start_publisher(cluster, start_process, tmp_path / "published", "--count=1000")
    publisher.terminate()
    assert publisher.wait(TIMEOUT_S) == 1
    assert "of 1000 versions" in publisher.log_file.read_text()


def test_export_of_a_module_includes_its_imported_matrices(cluster, tmp_path):
    cluster.start(ranges=3)
    with chainps.connect(cluster.file) as client:
        for name in ("tower.weight", "towers"):
            client.create_table(name, 2)
        client.create_tensor("tower.bias", (2,))
    cluster.run_command("publish", "--output", tmp_path / "published", "--count=1", "--table=tower")
    tables = chainps.open_export(tmp_path / "published").list_tables()
    assert sorted(table.name for table in tables) == ["tower.bias", "tower.weight"]


def test_compaction_does_not_copy_a_damaged_value(cluster, start_process, tmp_path):
    cluster.start("--replicas", 1, servers=1, ranges=1)
    output = tmp_path / "published"
    with chainps.connect(cluster.file) as client:
        client.create_table("item", 1).assign([0], [[12345]])
    start_publisher(cluster, start_process, output, "--full-interval=3")
    (path, *_) = sorted(output.glob("*/model.safetensors"))
    with path.open("r+b") as file:
        file.seek(file.read().index(np.float32(12345).tobytes()))
        file.write(np.float32(7).tobytes())
    wait_until(lambda: not path.exists())  # Two full versions have followed.
    assert chainps.open_export(output).get_table("item").pull([0]).item() == 12345


@pytest.mark.parametrize("options", [[], ["--max-shard-size=3KB"]])
def test_follower_serves_no_damaged_value(cluster, start_process, tmp_path, options):
    cluster.start("--replicas", 1, servers=1, ranges=1)
    output = tmp_path / "published"
    with chainps.connect(cluster.file) as client:
        table = client.create_table("item", 1)
        table.assign(np.arange(500), np.ones((500, 1), np.float32))
        publisher = start_publisher(cluster, start_process, output, *options)
        follower = chainps.open_export(output)
        table.assign([0], [[12345]])
    value = np.float32(12345).tobytes()
    (path,) = wait_until(lambda: [path for path in output.glob("*/*.safetensors") if value in path.read_bytes()][:1])
    wait_until(lambda: any(manifest["directory"] == path.parent.name for manifest in read_manifests(output)))
    publisher.kill()
    publisher.wait()
    path.write_bytes(path.read_bytes().replace(value, np.float32(7).tobytes()))
    for load_version in (follower.apply_deltas, lambda: chainps.open_export(output)):
        with pytest.raises(chainps.DataLossError, match="is damaged"):
            load_version()
    assert follower.get_table("item").pull([0]).item() == 1


def test_follower_reads_versions_without_a_content_hash(cluster, tmp_path):
    """Release 0.4.0 wrote none."""
    cluster.start("--replicas", 1, servers=1, ranges=1)
    with chainps.connect(cluster.file) as client:
        client.create_table("item", 1).assign([0], [[3]])
    cluster.run_command("publish", "--output", output := tmp_path / "published", "--count=1")
    (manifest,) = read_manifests(output)
    del manifest["content_hash"]
    (output / "version-0000000001.json").write_text(json.dumps(manifest))
    assert chainps.open_export(output).get_table("item").pull([0]).item() == 3


def test_follower_refuses_pulls_while_it_lacks_the_layers_of_its_rows(cluster, tmp_path):
    class RefusingTower(torch.nn.Linear):
        is_refusing = False

        def load_state_dict(self, *arguments, **options):
            if self.is_refusing:
                raise ValueError("another shape")
            return super().load_state_dict(*arguments, **options)

    cluster.start(ranges=3)
    command = ["publish", "--output", tmp_path / "published", "--count=1", "--job=trainer"]
    with chainps.connect(cluster.file, "trainer") as client:
        table = client.create_table("item", 1)
        job = chainps.torch.resume(client, {"tower": torch.nn.Linear(1, 1)})
        for _ in job.iterate_batches([0], epoch=0):
            table.push([0], [[1]])
        cluster.run_command(*command)
        follower = chainps.open_export(tmp_path / "published")
        follower.load_job_state("trainer", {"tower": (tower := RefusingTower(1, 1))})
        cluster.run_command(*command)
    tower.is_refusing = True
    with pytest.raises(Exception, match="another shape"):
        follower.apply_deltas()
    with pytest.raises(chainps.ConflictError, match="lacks its local layers"):
        follower.get_table("item").pull([0])
    with pytest.raises(chainps.ConflictError, match="lacks its local layers"), follower.hold_version():
        pass
    tower.is_refusing = False
    assert follower.apply_deltas() == 2
    assert follower.get_table("item").pull([0]).item() != 0

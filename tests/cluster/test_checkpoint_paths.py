"""A path that cannot hold what is written to it gets an error, never a report of success."""

import re

import pytest
from harness import get_error, read_cluster_file, run_chainps

import chainps

URL = "gs://bucket/model"


@pytest.fixture
def cluster_file(tmp_path):
    run_chainps("init", "--output", tmp_path / "init", "--managers", "127.0.0.1:1", "--servers", 3)
    return tmp_path / "init" / "cluster.toml"


@pytest.mark.parametrize(
    "command",
    [
        "checkpoint --cluster FILE --output URL",
        "checkpoint --cluster URL --output out",
        "gather URL --cluster FILE --output out",
        "gather in --cluster FILE --output URL",
        "restore URL --cluster FILE",
        "export URL --output out",
        "export in --output URL",
        "import URL --cluster FILE",
        "up --data-dir URL",
        "up --data-dir data --restore URL",
        "down --data-dir data --output URL",
        "init --output URL --managers a --servers 3",
        "init --output out --managers a --servers 3 --checkpoint-dir URL",
        "server --cluster FILE --data-dir URL",
        "manager --cluster FILE --data-dir URL",
        "bench URL",
        "bench workload.toml --report URL",
        "bench workload.toml --history URL",
        "bench workload.toml --data-dir URL",
        "bench-check URL --cluster FILE",
    ],
)
def test_command_refuses_a_url(cluster_file, tmp_path, command):
    arguments = [{"URL": URL, "FILE": cluster_file}.get(word, word) for word in command.split()]
    assert f'"{URL}" has the unsupported URL scheme "gs"' in get_error(*arguments, cwd=tmp_path)
    assert [path.name for path in tmp_path.iterdir()] == ["init"]


@pytest.mark.parametrize(
    "command",
    ["gather in --cluster FILE --output URL", "up --data-dir URL", "server --cluster FILE --data-dir URL", "bench URL"],
)
def test_only_checkpoints_and_exports_may_be_in_an_object_store(cluster_file, tmp_path, command):
    arguments = [{"URL": "s3://bucket/model", "FILE": cluster_file}.get(word, word) for word in command.split()]
    assert 'has the unsupported URL scheme "s3"' in get_error(*arguments, cwd=tmp_path)
    assert [path.name for path in tmp_path.iterdir()] == ["init"]


@pytest.mark.parametrize(
    "path", ["gs://bucket", "s3://bucket", "s3:/bucket", "S3A://bucket", "git+ssh://host/x", "file:///tmp/x"]
)
def test_other_schemes_are_refused(tmp_path, path):
    assert "URL scheme" in get_error("init", "--output", path, "--managers", "a", "--servers", 3, cwd=tmp_path)


@pytest.mark.parametrize("path", ["12:30/x", "run:1/x", "./s3://x"])
def test_path_with_a_colon_is_accepted(tmp_path, path):
    run_chainps("init", "--output", path, "--managers", "a", "--servers", 3, cwd=tmp_path)
    assert (tmp_path / path / "cluster.toml").exists()


@pytest.mark.parametrize("key", ["checkpoint_directory", "servers_directory", "secret_file"])
def test_cluster_file_refuses_a_url(cluster_file, key):
    cluster_file.write_text(re.sub(rf"(?m)^{key} = .*$", f'{key} = "{URL}"', cluster_file.read_text()))
    assert re.search(f"{key}.*URL scheme", get_error("status", "--cluster", cluster_file))


def test_client_refuses_a_url(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(ValueError, match="URL scheme"):
        chainps.connect(URL)
    with pytest.raises(ValueError, match="URL scheme"), chainps.LocalCluster(data_dir=URL):
        pass
    cluster.start()
    with chainps.connect(cluster.file) as client, pytest.raises(ValueError, match="URL scheme"):
        client.save_checkpoint(URL)
    assert not (tmp_path / "gs:").exists()


def test_init_sets_the_checkpoint_keys(tmp_path):
    options = ["--checkpoint-dir", "/mnt/checkpoints", "--checkpoint-storage", "shared", "--checkpoint-interval", 5]
    run_chainps("init", "--output", tmp_path, "--managers", "a", "--servers", 3, *options)
    keys = read_cluster_file(tmp_path / "cluster.toml")
    assert keys["checkpoint_directory"] == "/mnt/checkpoints"
    assert (keys["checkpoint_storage"], keys["checkpoint_interval_s"]) == ("shared", 5)


@pytest.mark.parametrize("directory", ["/proc/checkpoints/run", "cluster.secret/checkpoints"])
def test_server_refuses_a_checkpoint_directory_that_it_cannot_write(tmp_path, directory):
    run_chainps(
        "init", "--output", tmp_path, "--managers", "127.0.0.1:1", "--servers", 3, "--checkpoint-dir", directory
    )
    error = get_error("server", "--cluster", tmp_path / "cluster.toml", "--listen", "127.0.0.1:0", timeout=20)
    assert re.search(f"checkpoint_directory.*{directory}.*cannot write", error)

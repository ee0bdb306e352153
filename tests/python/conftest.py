import subprocess
import sys
import textwrap
import zlib

import pytest

import chainps


@pytest.fixture(scope="module")
def cluster():
    with chainps.LocalCluster(ranges=8) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.connect() as client:
        yield client


@pytest.fixture
def name(request):
    """A table name or worker id that no other test uses. It determines initial rows, so it is equal in every run."""
    return f"name_{zlib.crc32(request.node.name.encode())}"


@pytest.fixture
def table(client, name):
    return client.create_table(name, dim=2, optimizer=chainps.SGD(lr=1.0), initializer=chainps.Zeros())


@pytest.fixture
def configure_torch():
    torch = pytest.importorskip("torch")
    torch.set_num_threads(1)  # Spinning threads make tiny operations slow on a busy machine.
    torch.manual_seed(0)


@pytest.fixture
def run_script(tmp_path):
    """Runs Python source in a new process, and returns its output."""

    def run_source(source, *arguments, expected_exit_code=0):
        command = [sys.executable, "-c", textwrap.dedent(source), *arguments]
        result = subprocess.run(command, capture_output=True, text=True, cwd=tmp_path, timeout=120)
        assert result.returncode == expected_exit_code, result.stderr
        return result.stdout

    return run_source

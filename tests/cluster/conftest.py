import pytest
from harness import Cluster


@pytest.fixture
def cluster(tmp_path):
    """A cluster for the test to start. Afterwards it is stopped, and a failed test shows its logs."""
    cluster = Cluster(tmp_path / "data directory")
    yield cluster
    if (cluster.data_directory / "processes.json").exists():
        cluster.stop()
    for log_file in sorted(cluster.data_directory.glob("logs/*.log")):
        if not log_file.name.startswith("etcd"):
            print(f"--- {log_file.name}\n{log_file.read_text()[-4000:]}")

"""Opens the checkpoints and the catalog that the fourth release stored."""

import base64
from pathlib import Path

from harness import call_etcd, wait_until
from test_checkpoint_retention import start_one_server
from test_safe_drain import list_checkpoints

import chainps

FIXTURE_DIRECTORY = Path(__file__).parent / "format_4"


def test_catalog_is_read_and_an_increment_is_restored(cluster):
    start_one_server(cluster, "--checkpoint-interval", 0)
    record = {"key": b"/chainps/checkpoints", "value": (FIXTURE_DIRECTORY / "catalog.record").read_bytes()}
    request = {name: base64.b64encode(value).decode() for name, value in record.items()}
    wait_until(lambda: call_etcd(cluster.file, 0, "/v3/kv/put", request))
    assert [
        (entry["id"], entry["parent"], entry["pinned"], entry["latest"]) for entry in list_checkpoints(cluster)
    ] == [
        ("6bce9d25cd1329c8", None, True, False),
        ("8671864c537b9390", "6bce9d25cd1329c8", False, True),
    ]
    cluster.run_command("restore", FIXTURE_DIRECTORY / "increment")
    with chainps.connect(cluster.file, "trainer") as client:
        assert client.last_step == 3
        assert client.get_table("item").pull([0, 3, 8]).tolist() == [[1, 1], [2, 2], [0, 0]]

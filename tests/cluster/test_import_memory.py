"""An import whose memory other workers take after its check changes no value."""

import contextlib
import signal

import numpy as np
import pytest
from harness import TIMEOUT_S, run_chainps

import chainps

save_file = pytest.importorskip("safetensors.numpy").save_file  # Debian 12 has no package of it.

DIM = 256
ROW_COUNT = 200_000


def test_import_that_runs_out_of_memory_changes_no_value(cluster, start_process, tmp_path):
    cluster.start("--memory-limit", "256MiB", "--threads", 1, ranges=3)
    path = tmp_path / "model.safetensors"
    tensors = {"bias": np.ones(4), "item": np.ones((ROW_COUNT, DIM), np.float16), "new": np.ones((1, 2))}
    save_file(tensors, path)
    with chainps.connect(cluster.file) as client:
        bias, other = client.create_tensor("bias", (4,)), client.create_table("other", DIM)
        table = client.create_table("item", DIM, chainps.SGD(lr=1), chainps.Uniform(-1, 1))
        table.push([0], np.ones((1, DIM), np.float32))
        ids = np.arange(0, ROW_COUNT, 100)
        expected_rows = table.pull(ids)
        options = ["--cluster", cluster.file, "--optimizer", "sgd", "--learning-rate", 1]
        process = start_process("chainps", "import", path, *options)
        while table.count_rows() == 1 and process.poll() is None:
            pass
        process.send_signal(signal.SIGSTOP)
        new_table = client.get_table("new")
        with contextlib.suppress(chainps.ResourceExhaustedError):
            for other_ids in np.arange(300_000).reshape(-1, 5000):
                other.assign(other_ids, np.ones((len(other_ids), DIM), np.float32))
        process.send_signal(signal.SIGCONT)
        has_failed = process.wait(2 * TIMEOUT_S) != 0  # It succeeds if it had its memory before the pause.
        client.sync()
        assert np.array_equal(table.pull(ids), expected_rows if has_failed else np.ones_like(expected_rows))
        assert bias.count_rows() == (not has_failed)
        assert len(client.list_tables()) == 4
        assert new_table.count_rows() == (not has_failed)  # A worker may be about to push to it.
        if has_failed:
            assert "changed no value" in process.log_file.read_text()
            client.drop_table("other")
            run_chainps("import", path, *options)
        assert (table.pull(ids) == 1).all() and (bias.pull() == 1).all()


def test_failed_import_keeps_a_new_table_that_a_worker_has_trained(cluster, start_process, tmp_path):
    cluster.start("--memory-limit", "256MiB", "--threads", 1, ranges=3)
    path = tmp_path / "model.safetensors"
    save_file({"item": np.ones((ROW_COUNT, DIM), np.float16)}, path)
    options = ["--cluster", cluster.file, "--optimizer", "sgd", "--learning-rate", 1]
    with chainps.connect(cluster.file) as client:
        process = start_process("chainps", "import", path, *options)
        while not client.list_tables() and process.poll() is None:
            pass
        process.send_signal(signal.SIGSTOP)
        table, other = client.get_table("item"), client.create_table("other", DIM)
        table.push([ROW_COUNT], np.ones((1, DIM), np.float32))
        with contextlib.suppress(chainps.ResourceExhaustedError):
            for other_ids in np.arange(100_000).reshape(-1, 5000):
                other.assign(other_ids, np.ones((len(other_ids), DIM), np.float32))
        process.send_signal(signal.SIGCONT)
        if process.wait(2 * TIMEOUT_S) != 0:  # It succeeds if it had its memory before the pause.
            assert 'keeps the tables that it has created: ["item"]' in process.log_file.read_text()
            client.drop_table("other")
            run_chainps("import", path, *options)
        client.sync()
        assert table.pull([0, ROW_COUNT])[:, 0].tolist() == [1, -1]


@pytest.mark.xfail(
    reason="an import can neither reserve memory nor delete the rows that it has created",
    raises=AssertionError,
    strict=True,
)
def test_import_that_runs_out_of_memory_changes_nothing(cluster, start_process, tmp_path):
    cluster.start("--memory-limit", "256MiB", "--threads", 1, ranges=3)
    path = tmp_path / "model.safetensors"
    save_file({"item": np.ones((ROW_COUNT, DIM), np.float16)}, path)
    with chainps.connect(cluster.file) as client:
        other = client.create_table("other", DIM)
        while True:
            table = client.create_table("item", DIM)
            process = start_process("chainps", "import", path, "--cluster", cluster.file)
            while table.count_rows() == 0 and process.poll() is None:
                pass
            process.send_signal(signal.SIGSTOP)
            if table.count_rows() < ROW_COUNT / 2:  # Otherwise it may have its memory already.
                break
            process.kill()
            client.drop_table("item")
        with contextlib.suppress(chainps.ResourceExhaustedError):
            for ids in np.arange(300_000).reshape(-1, 5000):
                other.assign(ids, np.ones((len(ids), DIM), np.float32))
        process.send_signal(signal.SIGCONT)
        assert process.wait() == 0 or table.count_rows() == 0

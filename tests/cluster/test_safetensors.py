import numpy as np
import pytest
import torch
from harness import get_error, run_chainps

import chainps

pytest.importorskip("safetensors")  # Debian 12 has no package of it.

import safetensors.numpy
import safetensors.torch

SPARSE_NAME = '../a/"b"\n.values'


@pytest.mark.sanitized
def test_export_equals_pull_and_imports_into_another_cluster(cluster, tmp_path):
    cluster.start()
    random = np.random.default_rng(1)
    ids = np.unique(random.integers(0, 2**64, 5000, np.uint64))
    with chainps.connect(cluster.file) as client:
        sparse = client.create_table(SPARSE_NAME, 3, chainps.Adam(lr=0.1), chainps.Uniform(-1, 1))
        sparse.push(ids, random.standard_normal((len(ids), 3), np.float32))
        client.create_table("empty", 2, chainps.SGD(lr=1))
        client.create_table("dropped", 2, chainps.SGD(lr=1)).push([1], np.ones((1, 2), np.float32))
        client.drop_table("dropped")
        dense = client.create_tensor("dense", (301, 173), chainps.SGD(lr=1))
        dense.push(None, random.standard_normal((301, 173), np.float32))
        untrained = client.create_tensor("untrained", (7,), chainps.SGD(lr=1), chainps.Uniform(-1, 1))
        expected = {"dense": dense.pull(), "untrained": untrained.pull(), SPARSE_NAME: sparse.pull(ids)}
        initial_row = sparse.pull([0])
    cluster.run_command("checkpoint", "--output", tmp_path / "checkpoint")
    cluster.stop("--discard")

    export_arguments = ["export", tmp_path / "checkpoint", "--output", tmp_path / "export"]
    run_chainps(*export_arguments)
    assert "not empty" in get_error(*export_arguments)
    (path,) = (tmp_path / "export").iterdir()
    tensors = safetensors.numpy.load_file(path)
    assert safetensors.torch.load_file(path).keys() == tensors.keys()
    exported_ids = tensors.pop(SPARSE_NAME + ".ids").view(np.uint64)
    assert np.array_equal(np.sort(exported_ids), ids)
    tensors[SPARSE_NAME] = tensors.pop(SPARSE_NAME + ".values")[np.argsort(exported_ids)]
    assert (tensors.pop("empty.ids").shape, tensors.pop("empty.values").shape) == ((0,), (0, 2))
    np.testing.assert_equal(tensors, expected)

    cluster.start()
    cluster.run_command("import", path)
    with chainps.connect(cluster.file) as client:
        imported = {name: client.get_table(name).pull(ids if name == SPARSE_NAME else None) for name in expected}
        np.testing.assert_equal(imported, expected)
        sparse = client.create_table(SPARSE_NAME, 3, chainps.Adam(lr=0.1), chainps.Uniform(-1, 1))
        assert np.array_equal(sparse.pull([0]), initial_row)


def test_import_of_a_state_dict(cluster, tmp_path):
    cluster.start()
    all_bits = torch.arange(-(2**15), 2**15, dtype=torch.int16).reshape(-1, 4)
    state_dict = {
        "half.weight": all_bits.view(torch.float16).nan_to_num(),
        "brain.weight": torch.randn(50, 3).bfloat16(),
        "linear.weight": torch.randn(9, 5),
        "linear.bias": torch.randn(9),
    }
    path = tmp_path / "state.safetensors"
    safetensors.torch.save_file(state_dict | {"batch_count": torch.tensor(7)}, path)
    import_arguments = ["import", path, "--cluster", cluster.file]
    with chainps.connect(cluster.file) as client:
        client.create_tensor("linear.weight", (9, 5), chainps.SGD(lr=1))
        renamed = client.create_table("renamed", 3, chainps.SGD(lr=1))
        assert "--optimizer" in get_error(*import_arguments)
        assert "has dim 3" in get_error(*import_arguments, "--tensor", "half.weight=renamed")
        run_chainps(*import_arguments, "--tensor", "brain.weight=renamed")
        assert np.array_equal(renamed.pull(np.arange(50)), state_dict["brain.weight"].float())

        run_chainps(*import_arguments, "--optimizer", "adagrad", "--learning-rate", 0.1)
        for name, tensor in state_dict.items():
            ids = None if name.startswith("linear") else np.arange(len(tensor))
            assert np.array_equal(client.get_table(name).pull(ids), tensor.float())

    for content in [path.read_bytes()[:-1], b"", b"not a safetensors file", b"\2\0\0\0\0\0\0\0[]"]:
        path.write_bytes(content)
        assert "not a valid safetensors file" in get_error(*import_arguments)

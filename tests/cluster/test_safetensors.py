import json

import numpy as np
import pytest
import torch
from harness import get_error, run_chainps

import chainps
import chainps.torch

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


NEW_TABLE_OPTIONS = ["--optimizer", "sgd", "--learning-rate", 1]
ONES = np.ones((5, 2), np.float32)


def test_refused_import_changes_nothing(cluster, tmp_path):
    cluster.start()
    path = tmp_path / "model.safetensors"

    def encode_with_valid_tensors(tensors):
        return safetensors.numpy.save({"a": ONES, "a-new": ONES} | tensors)

    valid_content = encode_with_valid_tensors({})
    invalid_tensors = {
        '"z" has the float32 value nan at element 1': {"z": ONES * [1, np.nan]},
        '"z" has the float32 value inf': {"z": np.full((5, 2), 1e300)},
        '"z" has the float32 value -inf': {"z": np.full((5, 2), -np.inf, np.float16)},
        '"z" has dtype "I8"': {"z": ONES.astype(np.int8)},
        '"z" has shape [10]': {"z": ONES.ravel()},
        '"z.ids" has the id 7 more than once': {"z.ids": np.array([7, 1, 2, 7, 3]), "z.values": ONES},
        '"z" has the name of a sparse table': {"z": ONES, "z.ids": np.arange(5), "z.values": ONES},
        "table name length": {"z" * 2000: ONES},
    }
    cases = [(encode_with_valid_tensors(tensors), [], text) for text, tensors in invalid_tensors.items()]
    cases += [
        (valid_content[:-8] + valid_content, [], "its header declares 80"),
        (valid_content.replace(b"[40,80]", b"[ 0,40]"), [], "starts at byte 0, expected 40"),
        (valid_content, ["--tensor", "a", "--tensor", "a-new=a"], 'would overwrite tensor "a"'),
        (valid_content, ["--tensor", "a", "--tensor", "missing=z"], 'no tensor "missing"'),
        (safetensors.numpy.save({"count": np.arange(3)}), [], "no floating-point value"),
    ]
    with chainps.connect(cluster.file) as client:
        tables = [client.create_table(name, 2) for name in "az"]
        for content, options, expected_text in cases:
            path.write_bytes(content)
            assert expected_text in get_error("import", path, "--cluster", cluster.file, *NEW_TABLE_OPTIONS, *options)
        client.sync()
        assert len(client.list_tables()) == 2
        assert not any(table.pull(np.arange(8)).any() for table in tables)


@pytest.mark.parametrize(("row_count", "expected_text"), [(70_000, "allows at most"), (64_900, "bytes free")])
def test_import_beyond_the_memory_limit_changes_nothing(cluster, tmp_path, row_count, expected_text):
    cluster.start("--memory-limit", "64MiB", "--threads", 1, ranges=3)
    path = tmp_path / "model.safetensors"
    safetensors.numpy.save_file({"a": ONES, "large": np.ones((row_count, 256), np.float16)}, path)
    with chainps.connect(cluster.file) as client:
        client.create_table("other", 256).assign(np.arange(30_000), np.ones((30_000, 256), np.float32))
        table = client.create_table("a", 2)
        assert expected_text in get_error("import", path, "--cluster", cluster.file, *NEW_TABLE_OPTIONS)
        client.sync()
        assert len(client.list_tables()) == 2
        assert not table.pull(np.arange(5)).any()


def test_import_into_an_existing_table_needs_memory_only_for_new_rows(cluster, tmp_path):
    cluster.start("--memory-limit", "64MiB", "--threads", 1, ranges=3)
    path = tmp_path / "model.safetensors"
    ids = np.arange(25_000)
    with chainps.connect(cluster.file) as client:
        tables = [client.create_table(name, 256) for name in ["item", "other"]]
        for table in tables:
            table.assign(ids, np.ones((len(ids), 256), np.float32))

        safetensors.numpy.save_file({"item": np.full((45_000, 256), 2, np.float16), "new": ONES}, path)
        assert "bytes free" in get_error("import", path, "--cluster", cluster.file, *NEW_TABLE_OPTIONS)
        assert len(client.list_tables()) == 2
        assert tables[0].count_rows() == len(ids)
        assert (tables[0].pull(ids) == 1).all()

        safetensors.numpy.save_file({"item": np.full((33_000, 256), 2, np.float16)}, path)
        run_chainps("import", path, "--cluster", cluster.file)
        assert (tables[0].pull(np.arange(33_000)) == 2).all()


def test_import_reports_skipped_tensors_and_fills_each_selected_table(cluster, tmp_path):
    cluster.start()
    path = tmp_path / "model.safetensors"
    safetensors.numpy.save_file({"k=1": ONES, "count": np.arange(3), "placeholder": np.empty(0, np.float32)}, path)
    assert cluster.run_command("import", path, *NEW_TABLE_OPTIONS).stdout.splitlines() == [
        'Skipped "count", because its dtype is "I64".',
        'Skipped "placeholder", because it has no elements.',
        'Imported 5 rows into "k=1".',
    ]
    cluster.run_command("import", path, *NEW_TABLE_OPTIONS, "--tensor", "k=1=user", "--tensor", "k=1=item")
    with chainps.connect(cluster.file) as client:
        assert all(client.get_table(name).pull(np.arange(5)).all() for name in ("k=1", "user", "item"))


def test_import_of_sharded_files(cluster, tmp_path):
    cluster.start()
    safetensors.numpy.save_file({"a": ONES, "b.ids": np.arange(10, 15)}, tmp_path / "1.safetensors")
    safetensors.numpy.save_file({"b.values": np.full((5, 2), 2.0)}, tmp_path / "2.safetensors")
    weight_map = {"a": "1.safetensors", "b.ids": "1.safetensors", "b.values": "2.safetensors"}
    index_file = tmp_path / "model.safetensors.index.json"
    for invalid_map, expected_text in [
        (weight_map | {"c": "3.safetensors"}, "3.safetensors"),
        (weight_map | {"c": "2.safetensors"}, 'has no tensor "c"'),
        (weight_map | {"c": "x/../../2.safetensors"}, "is not in its directory"),
        ({"a": "1.safetensors"}, 'omits tensor "b.ids"'),
        (7, "not a valid safetensors index"),
    ]:
        index_file.write_text(json.dumps({"weight_map": invalid_map}))
        assert expected_text in get_error("import", index_file, "--cluster", cluster.file, *NEW_TABLE_OPTIONS)

    index_file.write_text(json.dumps({"metadata": {}, "weight_map": weight_map}, indent=2), "utf-8-sig", newline="\r\n")
    cluster.run_command("import", tmp_path, *NEW_TABLE_OPTIONS)
    with chainps.connect(cluster.file) as client:
        assert (client.get_table("a").pull(np.arange(5)) == 1).all()
        assert (client.get_table("b").pull(np.arange(10, 15)) == 2).all()


def test_import_accepts_an_export_with_extreme_values_and_names(cluster, tmp_path):
    def export_and_import(directory):
        cluster.run_command("checkpoint", "--output", directory / "checkpoint")
        run_chainps("export", directory / "checkpoint", "--output", directory / "export")
        for table in client.list_tables():
            client.drop_table(table.name)
        cluster.run_command("import", directory / "export")

    cluster.start()
    with chainps.connect(cluster.file) as client:
        export_and_import(tmp_path / "no tables")
        client.create_table("saturated", 2, chainps.SGD(lr=1e30)).push([0], [[1e19, -1e-5]])
        for name in ("dense.ids", "dense.values"):
            client.create_tensor(name, (5, 2), chainps.SGD(lr=1)).push(None, -ONES)
        expected_row = client.get_table("saturated").pull([0])
        assert expected_row[0, 0] == np.finfo(np.float32).min
        export_and_import(tmp_path / "extreme")
        assert np.array_equal(client.get_table("saturated").pull([0]), expected_row)
        assert all(np.array_equal(client.get_table(name).pull(), ONES) for name in ("dense.ids", "dense.values"))


def test_import_refuses_duplicate_ids_under_the_metadata_of_an_export(cluster, tmp_path):
    cluster.start()
    tensors = {"item.ids": np.array([1, 2, 1]), "item.values": np.ones((3, 2), np.float32)}
    safetensors.numpy.save_file(tensors, tmp_path / "edited.safetensors", {"chainps.tables": "[]"})
    arguments = ["--cluster", cluster.file, "--optimizer=sgd", "--learning-rate=1"]
    assert "id 1 more than once" in get_error("import", tmp_path / "edited.safetensors", *arguments)


def test_import_assigns_a_tied_weight_to_the_tables_of_both_names(cluster, tmp_path):
    cluster.start()
    model = torch.nn.ModuleDict({name: torch.nn.Embedding(3, 2) for name in ("first", "second", "third")})
    model["third"].weight = model["second"].weight = model["first"].weight
    safetensors.torch.save_model(model, tmp_path / "tied.safetensors")
    with chainps.connect(cluster.file) as client:
        tables = [client.create_table(f"{name}.weight", 2) for name in ("first", "second")]
        output = cluster.run_command("import", tmp_path / "tied.safetensors").stdout
        assert [table.pull([0, 1, 2]).tolist() for table in tables] == [model["first"].weight.tolist()] * 2
    assert 'Skipped "third.weight"' in output


def make_module_with_integers(seed):
    module = torch.nn.BatchNorm1d(3)
    generator = torch.Generator().manual_seed(seed)
    module.register_buffer("indexes", torch.randint(-(2**62), 2**62, (3, 50), generator=generator))
    module.register_buffer("mask", torch.tensor([seed == 1, True]))
    module.register_buffer("corners", torch.full((4,), seed + 0.5))
    return module


def test_exported_integer_buffers_load_into_torch_and_import_again(cluster, tmp_path):
    cluster.start()
    with chainps.connect(cluster.file) as client:
        dense = chainps.torch.Dense(make_module_with_integers(1), client=client, name="norm")
        dense(torch.randn(4, 3)).sum().backward()
        chainps.torch.Optimizer(dense).step()
        expected = {key.removeprefix("module."): value.clone() for key, value in dense.state_dict().items()}
        assert expected["num_batches_tracked"] == 1
    cluster.run_command("checkpoint", "--output", tmp_path / "checkpoint")
    run_chainps("export", tmp_path / "checkpoint", "--output", tmp_path / "export")
    local = torch.nn.ModuleDict({"norm": make_module_with_integers(2)})
    local.load_state_dict(safetensors.torch.load_file(tmp_path / "export/model.safetensors"))
    torch.testing.assert_close(dict(local["norm"].state_dict()), expected, rtol=0, atol=0)

    with chainps.connect(cluster.file) as client:
        for table in client.list_tables():
            client.drop_table(table.name)
        assert "Skipped" not in cluster.run_command("import", tmp_path / "export").stdout
        dense = chainps.torch.Dense(make_module_with_integers(3), client=client, name="norm", create=False)
        torch.testing.assert_close(dict(dense.module.state_dict()), expected, rtol=0, atol=0)


def test_batch_counter_of_an_earlier_release_is_exported_as_an_integer(cluster, tmp_path):
    cluster.start()
    with chainps.connect(cluster.file) as client:
        client.create_tensor("norm.num_batches_tracked", (4,)).assign(None, [5, 1, 0, 0])
    cluster.run_command("checkpoint", "--output", tmp_path / "checkpoint")
    run_chainps("export", tmp_path / "checkpoint", "--output", tmp_path / "export")
    state = safetensors.torch.load_file(tmp_path / "export/model.safetensors")
    assert state["norm.num_batches_tracked"].tolist() == 65_541

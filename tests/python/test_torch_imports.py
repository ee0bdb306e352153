"""The modules of chainps.torch form layers, on top of a client that does not know them."""

import ast
import graphlib
import pickle
from pathlib import Path

import pytest

import chainps

PACKAGE_DIRECTORY = Path(chainps.__file__).parent


def get_module_name(path):
    return ".".join(path.relative_to(PACKAGE_DIRECTORY.parent).with_suffix("").parts).removesuffix(".__init__")


TORCH_MODULE_PATHS = {get_module_name(path): path for path in (PACKAGE_DIRECTORY / "torch").rglob("*.py")}


def list_torch_imports(path):
    """Returns the imported modules of chainps.torch, also those inside functions and under TYPE_CHECKING."""
    names = []
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            assert node.level == 0, f"{path} has a relative import"
            names += [f"{node.module}.{alias.name}" for alias in node.names]
    names = [name for name in names if f"{name}.".startswith("chainps.torch.")]
    return {name if name in TORCH_MODULE_PATHS else name.rpartition(".")[0] for name in names}


def test_torch_package_has_no_import_cycle():
    graph = {name: list_torch_imports(path) for name, path in TORCH_MODULE_PATHS.items()}
    assert "chainps.torch.embedding" in graph["chainps.torch"]
    assert "chainps.torch.jobs.record" in graph["chainps.torch.jobs.store"]
    assert set().union(*graph.values()) <= set(graph)
    graphlib.TopologicalSorter(graph).prepare()


@pytest.mark.parametrize(
    ("module_name", "name"),
    [
        ("collection", "EmbeddingCollection"),
        ("dense", "LocalDense"),
        ("dense_state", "_load_layer"),
        ("dense_store", "_begin_reading"),
        ("distributed", "_finish_forward"),
        ("distributed", "_JoinHookFactory"),
        ("distributed", "_PostForward"),
    ],
)
def test_names_in_pickled_models_of_earlier_versions_resolve(module_name, name):
    pytest.importorskip("torch", minversion="2.6")
    assert pickle.loads(f"cchainps.torch.{module_name}\n{name}\n.".encode()).__name__ == name


def test_client_does_not_import_the_torch_package():
    assert [path.name for path in PACKAGE_DIRECTORY.glob("*.py") if list_torch_imports(path)] == []

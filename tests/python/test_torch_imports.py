"""The modules of chainps.torch form layers, on top of a client that does not know them."""

import ast
import graphlib
from pathlib import Path

import chainps

PACKAGE_DIRECTORY = Path(chainps.__file__).parent


def list_torch_imports(path):
    """Returns the imported modules of chainps.torch, also those inside functions and under TYPE_CHECKING."""
    names = []
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            assert node.level == 0, f"{path} has a relative import"
            names += [f"{node.module}.{alias.name}" for alias in node.names]
    modules = {(*name.split("."), "__init__")[2] for name in names if f"{name}.".startswith("chainps.torch.")}
    return {module if (PACKAGE_DIRECTORY / "torch" / f"{module}.py").exists() else "__init__" for module in modules}


def test_torch_package_has_no_import_cycle():
    graph = {path.stem: list_torch_imports(path) for path in (PACKAGE_DIRECTORY / "torch").glob("*.py")}
    assert "embedding" in graph["__init__"]
    graphlib.TopologicalSorter(graph).prepare()


def test_client_does_not_import_the_torch_package():
    assert [path.name for path in PACKAGE_DIRECTORY.glob("*.py") if list_torch_imports(path)] == []

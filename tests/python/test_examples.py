"""Runs the examples and the code samples of the documentation, from outside the checkout."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
TRAIN_SCRIPT = ROOT / "examples/click_model/train.py"


@pytest.fixture(autouse=True)
def isolate_commands(tmp_path, monkeypatch):
    monkeypatch.setenv("OMP_NUM_THREADS", "1")
    monkeypatch.chdir(tmp_path)


def run_command(*arguments, expected_exit_code=0, **options):
    result = subprocess.run(arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **options)
    assert result.returncode == expected_exit_code, result.stdout
    return result.stdout


def run_training(options, python=sys.executable, **command_options):
    pytest.importorskip("torch", minversion="2.6")
    return run_command(python, TRAIN_SCRIPT, *options.split(), **command_options)


def test_crashes_do_not_change_the_predictions_of_one_worker():
    options = "--workers 1 --rows 50000 --epochs 2"
    output = run_training(f"{options} --kill-server --kill-worker")
    assert "Killing server-0" in output
    assert "Restarting trainer-0" in output
    assert re.search("digest .*", output)[0] in run_training(options)


def test_eight_workers_with_crashes_match_plain_pytorch():
    output = run_training("--workers 8 --kill-server --kill-worker --compare")
    assert "Restarting trainer-0" in output
    auc, plain_auc = map(float, re.findall(r"AUC ([\d.]+)", output))
    assert plain_auc > 0.75
    assert auc == pytest.approx(plain_auc, abs=0.005)


def test_dlrm_learns_with_pending_steps():
    pytest.importorskip("torch", minversion="2.6")
    options = "--steps 60 --batch-size 512 --dim 4 --width 32 --id-count 1000 --max-pending-steps 2"
    output = run_command(sys.executable, ROOT / "examples/dlrm/train_dlrm.py", *options.split())
    assert float(re.search(r"30720 samples .* AUC ([\d.]+)", output)[1]) > 0.6


def test_deepfm_learns_from_parquet_files():
    pytest.importorskip("torch", minversion="2.6")
    pytest.importorskip("pyarrow")
    options = "--files 5 --workers 2 --plot loss.png"
    output = run_command(sys.executable, ROOT / "examples/deepfm_stream/train_deepfm.py", *options.split())
    assert float(re.search(r"Trained on 4 files. .*: ([\d.]+)", output)[1]) > 0.6
    assert Path("loss.png").exists()


def test_csv_reader_accepts_spreadsheet_files_and_names_bad_lines(monkeypatch):
    monkeypatch.syspath_prepend(TRAIN_SCRIPT.parent)
    from click_data import read_dataset

    path, content = Path("clicks.csv"), '\ufeffrating,user\r\n5,"a,b"\r\n\r\n1, c\r\n4,c\r\n,\r\n'.encode()
    path.write_bytes(content)
    dataset = read_dataset(path, "rating", 4, ",")
    assert (dataset.ids.tolist(), dataset.labels.tolist()) == ([[0], [1], [1]], [1, 0, 1])
    path.write_bytes(content + b"NA,c")
    with pytest.raises(ValueError, match=r"line 7: .*'NA'"):
        read_dataset(path, "rating", 4, ",")


@pytest.mark.parametrize(
    "page",
    ["README.md", "docs/python.md", "docs/pytorch.md", "docs/resuming.md", "docs/pending-steps.md", "docs/streams.md"],
)
def test_code_samples_run(page):
    source = "".join(re.findall(r"```python\n(.*?)```", (ROOT / page).read_text(), re.DOTALL))
    assert "import chainps" in source
    if "torch" in source:
        pytest.importorskip("torch", minversion="2.6")
    run_command(sys.executable, "-c", source)


def test_cpp_example_builds_against_the_installed_package(cluster, tmp_path):
    run_command("cmake", "--install", ROOT / "build", "--prefix", tmp_path / "prefix")
    run_command("cmake", "-GNinja", "-S", ROOT / "examples/cpp", "-Bbuild", f"-DCMAKE_PREFIX_PATH={tmp_path}/prefix")
    run_command("cmake", "--build", "build")
    assert run_command("build/fit_rows", cluster.cluster_file) == "step 100: 3\n"


@pytest.mark.packaging
@pytest.mark.timeout(1800)
@pytest.mark.parametrize("source", ["wheel", "git"])
def test_pip_installs_the_package_and_the_command(source, tmp_path, monkeypatch):
    monkeypatch.delenv("PYTHONPATH")
    python = tmp_path / "venv/bin/python"
    run_command(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", "venv")
    offline_options = ["--no-index", "--no-build-isolation"]
    if source == "wheel":
        run_command(python, "-m", "pip", "wheel", *offline_options, "--no-deps", ROOT)
        (requirement,) = tmp_path.glob("chainps-*.whl")
    else:
        requirement = f"chainps[torch] @ git+{ROOT.as_uri()}"
    run_command(python, "-m", "pip", "install", *offline_options, requirement)

    (tmp_path / "etcd").symlink_to(shutil.which("etcd"))
    assert run_command(python.with_name("chainps"), "--version").startswith("chainps ")
    assert "test AUC" in run_training("--workers 2 --kill-server", python, env={"PATH": tmp_path})

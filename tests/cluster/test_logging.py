"""Log levels and destinations, and the files that OpenSSL reads."""

import os
import subprocess
import sys

from harness import get_error, run_chainps

CONNECT_SCRIPT = """
import contextlib, logging, sys, chainps
logging.basicConfig(stream=sys.stdout, format="%(name)s %(levelname)s %(message)s")
with contextlib.suppress(chainps.UnauthenticatedError):
    chainps.connect(sys.argv[1])
"""


def test_levels_and_the_python_logger(cluster, tmp_path):
    cluster.start()
    cluster_file = tmp_path / "cluster.toml"
    cluster_file.write_text(cluster.file.read_text())
    (tmp_path / "cluster.secret").write_text("0" * 64)

    def get_stderr(level):
        environment = os.environ | {"CHAINPS_LOG_LEVEL": level}
        return run_chainps("status", "--cluster", cluster_file, expect_success=False, env=environment).stderr

    assert "Z warning connection with" in get_stderr("warning")
    assert "connection with" not in get_stderr("error")
    assert "CHAINPS_LOG_LEVEL must be one of info, warning, error, off, got 'all'" in get_stderr("all")

    result = subprocess.run([sys.executable, "-c", CONNECT_SCRIPT, cluster_file], capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")
    assert result.stdout.startswith("chainps WARNING connection with")


def test_errors_have_no_control_characters(tmp_path):
    assert "a?[2J?b" in get_error("status", "--cluster", tmp_path / "a\x1b[2J\rb")


def test_openssl_configuration_is_not_read(tmp_path):
    configuration_file = tmp_path / "openssl.cnf"
    configuration_file.write_text("openssl_conf = a\n[a]\nalg_section = b\n[b]\ndefault_properties = provider=none\n")
    arguments = ["init", "--output", tmp_path / "output", "--servers", 3, "--managers", "localhost"]
    run_chainps(*arguments, env=os.environ | {"OPENSSL_CONF": str(configuration_file)})
    assert "BEGIN CERTIFICATE" in (tmp_path / "output" / "etcd" / "etcd.crt").read_text()

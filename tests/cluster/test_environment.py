"""Options and the cluster file from environment variables, and `status --wait`."""

import json
import os
import subprocess

import pytest
from harness import TIMEOUT_S, get_error, read_cluster_file, run_chainps, wait_until

import chainps


def test_variables_set_the_options_that_the_command_omits(tmp_path):
    variables = {"OUTPUT": str(tmp_path), "MANAGERS": "a,b,c", "SERVERS": "5", "RANGES": "7"}
    environment = os.environ | {f"CHAINPS_INIT_{name}": value for name, value in variables.items()}
    run_chainps("init", "--ranges=9", env=environment)
    keys = read_cluster_file(tmp_path / "cluster.toml")
    assert (keys["managers"], keys["servers"], keys["ranges"]) == (["a:7100", "b:7100", "c:7100"], 5, 9)


@pytest.mark.parametrize(("name", "value"), [("THREADS", "many"), ("THREADS", ""), ("SPARE", "perhaps")])
def test_invalid_variable_is_refused_by_name(tmp_path, name, value):
    variable = f"CHAINPS_SERVER_{name}"
    error = get_error("server", "--cluster", tmp_path / "cluster.toml", env=os.environ | {variable: value})
    assert variable in error and value in error


def test_clients_and_commands_find_the_cluster_through_the_environment(cluster, monkeypatch, start_process):
    monkeypatch.delenv("CHAINPS_CLUSTER", raising=False)
    with pytest.raises(ValueError, match="CHAINPS_CLUSTER"):
        chainps.connect()
    cluster.start("--threads", 1, servers=3, ranges=3)
    monkeypatch.setenv("CHAINPS_CLUSTER", str(cluster.file))
    with chainps.connect() as client:
        assert client.cluster_file == cluster.file

    cluster.control_nodes("kill", "server-0")
    # Any manager may answer, and one that has not noticed the crash yet reports health.
    command = ["chainps", "status", "--wait", "--timeout=1"]
    wait_until(
        lambda: "not healthy after --timeout 1 s" in subprocess.run(command, capture_output=True, text=True).stderr
    )
    status = start_process("chainps", "status", "--wait", env=os.environ | {"CHAINPS_STATUS_JSON": "true"})
    cluster.control_nodes("restart", "server-0")
    assert status.wait(TIMEOUT_S) == 0
    assert json.loads(status.log_file.read_text())["healthy"]

"""durability = "disk". The bench's workers outlive the servers, and check every row and every worker's last_step."""

import json
import resource
import shutil

import pytest
from harness import count_rows, get_error, has_planned_chains, kill_processes, list_servers, wait_until

MANAGERS = ["manager-0", "manager-1", "manager-2"]
SERVERS = ["server-0", "server-1", "server-2"]


def kill_all_processes(cluster):
    record = json.loads((cluster.data_directory / "processes.json").read_text())
    pids = [record["owner"]["pid"], *(node["process"]["pid"] for node in record["nodes"])]
    kill_processes(pids)


def list_snapshots(cluster, server):
    return sorted(cluster.data_directory.glob(f"servers/{server}/*.snapshot"))


@pytest.mark.sanitized
def test_all_servers_crash_twice_under_load(cluster):
    cluster.start("--durability", "disk", "--threads", 2)
    with cluster.run_training(duration_s=8):
        for _ in range(2):
            epoch = cluster.get_status()["ranges"][0]["epoch"]
            cluster.control_nodes("kill", *SERVERS)
            cluster.control_nodes("restart", *SERVERS)
            cluster.wait_for_status(lambda status, epoch=epoch: status["ranges"][0]["epoch"] >= epoch + 2)
    cluster.wait_for_status(has_planned_chains)
    wait_until(lambda: len(list(cluster.data_directory.glob("servers/*/*.*"))), lambda file_count: file_count == 3 * 12)


@pytest.mark.parametrize("is_etcd_wiped", [False, True])
def test_up_continues_after_every_process_was_killed(cluster, is_etcd_wiped):
    cluster.start("--durability", "disk")
    cluster_id = cluster.get_status()["cluster_id"]
    with cluster.run_training(duration_s=15):
        kill_all_processes(cluster)
        cluster.stop()  # Must not delete what the next start needs.
        if is_etcd_wiped:
            member_directories = list(cluster.data_directory.glob("etcd/**/member"))
            assert len(member_directories) == 3
            for member_directory in member_directories:
                shutil.rmtree(member_directory)
        cluster.start()
    assert cluster.get_status()["cluster_id"] == cluster_id


def test_up_after_a_clean_stop_keeps_the_durability(cluster):
    cluster.start("--durability", "disk")
    cluster.run_bench(duration_s=1)
    row_count = count_rows(cluster.get_status())
    cluster.stop()
    cluster.start()
    kill_all_processes(cluster)
    cluster.start()
    cluster.wait_for_status(lambda status: count_rows(status) == row_count)


def test_corrupt_files_are_reported_and_a_valid_copy_suffices(cluster):
    cluster.start("--durability", "disk", ranges=3)
    with cluster.run_training(duration_s=8):
        cluster.control_nodes("kill", *MANAGERS, *SERVERS)  # A manager would make the last server the only member.
        contents = {path: path.read_bytes() for path in list_snapshots(cluster, "*")}
        for path, content in contents.items():
            path.write_bytes(content[:5000] + b"corrupt" + content[5007:])
        cluster.control_nodes("restart", *SERVERS, *MANAGERS)
        for server in SERVERS:
            log_file = cluster.data_directory / f"logs/{server}.log"
            wait_until(log_file.read_text, lambda text: text.count("is valid up to offset") == 3)
        cluster.wait_for_status(lambda status: "readable files" in status["ranges"][0]["stall_reason"])
        for path in list_snapshots(cluster, "server-1"):
            path.write_bytes(contents[path])
        cluster.control_nodes("restart", "server-1")
        # No manager has heard an index with which to check the one copy.
        status = cluster.wait_for_status(lambda status: "may be old" in status["ranges"][0]["stall_reason"])
        command = status["ranges"][0]["stall_reason"].partition("If they are gone: chainps ")[2].split()
        assert {server["name"] for server in status["servers"] if server["id"] in command} == {"server-0", "server-2"}
        cluster.run_command(*command)


def test_server_that_cannot_write_is_replaced(cluster):
    cluster.start("--durability", "disk", spares=1)
    with cluster.run_training(duration_s=4):
        pid = next(server["pid"] for server in cluster.get_status()["servers"] if server["name"] == "server-0")
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (4096, 4096))
        cluster.wait_for_status(lambda status: "server-3" in list_servers(status, "serving"))
    wait_until((cluster.data_directory / "logs/server-0.log").read_text, lambda text: "File too large" in text)


def test_two_servers_cannot_share_a_data_directory(cluster):
    cluster.start("--durability", "disk")
    error = get_error("server", "--cluster", cluster.file, "--listen", "127.0.0.1:0", "--name", "server-0")
    assert f"cannot lock data directory '{cluster.data_directory}/servers/server-0'" in error


def test_default_durability_writes_no_data(cluster):
    cluster.start()
    cluster.run_bench(duration_s=1)
    sizes = {(path.name, path.stat().st_size) for path in cluster.data_directory.glob("servers/*/*")}
    assert {(name, size) for name, size in sizes if size > 0 and name != "save.reserve"} == {("disk-id", 17)}

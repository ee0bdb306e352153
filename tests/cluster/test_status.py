"""`chainps status` and `chainps verify`."""

import re

from harness import TABLES, get_error, has_planned_chains, is_plan_in_ring_order, list_pids, list_servers, wait_until


def test_status_describes_a_new_cluster(cluster):
    cluster.start("--memory-limit", "64MiB", servers=4, spares=1, ranges=8)
    status = cluster.get_status()
    assert len(status["ranges"]) == 8
    assert has_planned_chains(status) and is_plan_in_ring_order(status)
    assert list_servers(status, "serving") == ["server-0", "server-1", "server-2", "server-3"]
    assert list_servers(status, "spare") == ["server-4"]
    assert {server["memory_limit_bytes"] for server in status["servers"]} == {64 << 20}
    pids = {node["pid"] for role in ("servers", "managers", "etcd_members") for node in status[role]}
    assert len(pids) == 11
    assert pids < set(list_pids(cluster.data_directory))

    text = cluster.run_command("status").stdout
    assert text.startswith("Healthy: 8 ranges")
    assert all(server["address"] in text for server in status["servers"])


def test_unreachable_member_without_a_replacement_is_not_healthy(cluster):
    cluster.start()
    cluster.control_nodes("pause", "server-1")
    status = cluster.wait_for_status(lambda status: list_servers(status, "evicted") == ["server-1"])
    assert not status["healthy"]
    assert all(len(entry["members"]) == 2 for entry in status["ranges"])
    wait_until(lambda: "under-replicated" in cluster.run_command("status").stdout)
    cluster.control_nodes("pause", "server-2")
    status = cluster.wait_for_status(lambda status: "server-2" not in list_servers(status, "serving"))
    assert all("server-2" in entry["stall_reason"] for entry in status["ranges"])
    cluster.control_nodes("resume", "server-1", "server-2")
    cluster.wait_for_status(has_planned_chains)


def test_ranges_are_lost_when_every_member_crashes(cluster):
    cluster.start(spares=3)
    cluster.control_nodes("pause", "server-3", "server-4", "server-5")  # Prevents a repair between the crashes.
    cluster.control_nodes("kill", "server-0", "server-1", "server-2")
    cluster.control_nodes("resume", "server-3", "server-4", "server-5")
    status = cluster.wait_for_status(lambda status: all(entry["lost"] for entry in status["ranges"]))
    assert not status["healthy"]
    assert "lost" in cluster.run_command("status").stdout
    assert "lost" in get_error("verify", "--cluster", cluster.file)


def test_status_names_the_directories_that_bring_lost_ranges_back(cluster):
    cluster.start()
    cluster.control_nodes("kill", "server-1")
    cluster.wait_for_status(lambda status: all(len(entry["members"]) == 2 for entry in status["ranges"]))
    cluster.control_nodes("pause", "server-0", "server-2")
    cluster.control_nodes("kill", "server-0", "server-2")
    text = wait_until(lambda: cluster.run_command("status").stdout, lambda text: "ranges are lost" in text)
    names = re.search("First start servers on the data directories of (.*), which", text)[1]
    assert sorted(names.split(", ")) == ["server-0", "server-2"]


def test_status_without_managers_times_out(cluster):
    cluster.start()
    cluster.stop("--discard")
    assert "manager" in get_error("status", "--cluster", cluster.file, "--timeout", 1)


def test_verify_compares_every_row(cluster):
    cluster.start()
    cluster.run_bench(duration_s=0.5, tables=TABLES[:1])
    assert "20000 rows in 12 ranges, each with at least 3 replicas" in cluster.run_command("verify").stdout


def test_watch_prints_each_change(cluster, start_process):
    cluster.start()
    output_file = start_process("chainps", "status", "--watch", "--cluster", cluster.file).log_file
    wait_until(lambda: "Healthy" in output_file.read_text())
    cluster.control_nodes("kill", "server-1")
    wait_until(lambda: "under-replicated" in output_file.read_text())

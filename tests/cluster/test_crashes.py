"""Server crashes under load. The bench checks every pull, and finally every row of every replica."""

import contextlib
import itertools
import os
import signal
import time
from collections import Counter

import pytest
from harness import has_planned_chains, is_plan_in_ring_order, list_servers

ROLES = ["head", "middle", "tail"]

with_and_without_spares = pytest.mark.parametrize("has_spares", [True, False], ids=["spares", "no_spares"])


@contextlib.contextmanager
def run_load(cluster, **overrides):
    """Runs the body while workers train. Yields the servers of one chain by role."""

    def has_whole_chain(status):  # A loaded machine may just have caused a brief eviction.
        return len(status["ranges"][0]["members"]) == len(ROLES)

    with cluster.run_training(**overrides) as first_status:
        status = first_status if has_whole_chain(first_status) else cluster.wait_for_status(has_whole_chain)
        servers = {server["id"]: server for server in status["servers"]}
        yield {role: servers[member] for role, member in zip(ROLES, status["ranges"][0]["members"], strict=True)}


def check_crashes(cluster, roles, has_spares, interval_s=0.0, thread_count=1, **overrides):
    spare_count = len(roles) if has_spares else 0
    cluster.start("--threads", thread_count, servers=5, spares=spare_count, ranges=15)
    with run_load(cluster, **overrides) as chain:
        for role in roles:
            os.kill(chain[role]["pid"], signal.SIGKILL)
            time.sleep(interval_s)
    status = cluster.wait_for_status(has_planned_chains)
    survivors = {f"server-{index}" for index in range(5 + spare_count)} - {chain[role]["name"] for role in roles}
    assert list_servers(status, "serving") == sorted(survivors)
    # A crash moves no token and no survivor, so only the dead servers' replicas are copied.
    assert [entry["owner"] for entry in status["ranges"]] == status["ring"] * 3
    assert is_plan_in_ring_order(status)
    ids = {server["name"]: server["id"] for server in status["servers"]}
    for index, server in enumerate(status["ring"]):
        assert f"server-{index}" not in survivors or server == ids[f"server-{index}"]
    if has_spares:
        assert list(Counter(entry["members"][0] for entry in status["ranges"]).values()) == [3] * 5
    assert "at least 3 replicas" in cluster.run_command("verify").stdout


@with_and_without_spares
@pytest.mark.parametrize("role", ROLES)
def test_single_crash(cluster, role, has_spares):
    check_crashes(cluster, [role], has_spares)


@with_and_without_spares
@pytest.mark.parametrize("roles", list(itertools.combinations(ROLES, 2)), ids="_and_".join)
def test_simultaneous_crashes(cluster, roles, has_spares):
    check_crashes(cluster, roles, has_spares)


@with_and_without_spares
@pytest.mark.parametrize("roles", list(itertools.permutations(ROLES, 2)), ids="_then_".join)
def test_second_crash_during_failover(cluster, roles, has_spares):
    check_crashes(cluster, roles, has_spares, interval_s=0.015)


@pytest.mark.sanitized
@pytest.mark.parametrize("worker_count", [4, 12])  # From 8 clients on, range groups pass frames between threads.
def test_crashes_of_multithreaded_servers(cluster, worker_count):
    check_crashes(cluster, ["head", "tail"], has_spares=True, thread_count=2, workers=worker_count)


@pytest.mark.parametrize("role", ROLES)
def test_restart_at_the_same_address(cluster, role):
    cluster.start()
    with run_load(cluster) as chain:
        cluster.control_nodes("restart", chain[role]["name"])
    status = cluster.wait_for_status(has_planned_chains)
    ids = {server["address"]: server["id"] for server in status["servers"] if server["state"] == "serving"}
    assert ids[chain[role]["address"]] != chain[role]["id"]
    assert "at least 3 replicas" in cluster.run_command("verify").stdout


def test_last_server_serves_alone_until_others_are_added(cluster):
    cluster.start()
    with run_load(cluster) as chain:
        cluster.control_nodes("kill", chain["head"]["name"], chain["tail"]["name"])
        assert "at least 1 replicas" in cluster.run_command("verify").stdout
        assert not cluster.get_status()["healthy"]
        cluster.control_nodes("add-server")
        cluster.control_nodes("add-server", "--spare")
    cluster.wait_for_status(has_planned_chains)
    assert "at least 3 replicas" in cluster.run_command("verify").stdout


def test_head_crashes_with_the_etcd_leader_and_a_manager(cluster):
    cluster.start(spares=1)
    targets = ["etcd_leader", "manager", "head"]
    cluster.run_bench(faults=[{"at_s": 0.5, "action": "kill", "target": target} for target in targets])
    status = cluster.wait_for_status(has_planned_chains)
    assert "server-3" in list_servers(status, "serving")
    time.sleep(3)  # `up` would by then have restarted an etcd member that had ended by itself.
    status = cluster.get_status()
    assert [sum(node["running"] for node in status[role]) for role in ("managers", "etcd_members")] == [2, 2]

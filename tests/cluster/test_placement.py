"""The shares of the servers stay even through crashes and scale-downs."""

import collections
import signal

from counting_workers import check_counts, run_workers, wait_for_steps
from harness import list_servers
from test_stop import wait_for_exits


def compute_shares(status):
    shares = collections.Counter()
    for entry in status["ranges"]:
        shares.update(dict.fromkeys(entry["members"], entry["share"]))
    return shares


def test_scale_down_by_sigterm_shrinks_the_ring(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(servers=7, ranges=7, thread_count=1)
    with run_workers(cluster) as steps:
        for name in cluster.servers[:4:-1]:
            wait_for_steps(steps)
            cluster.signal_nodes(signal.SIGTERM, name)
            wait_for_exits(cluster, name)
        assert not cluster.get_status()["settled"]
        status = cluster.wait_for_status(lambda status: status["settled"])
        wait_for_steps(steps)
    assert len(status["ring"]) == 5
    assert max(compute_shares(status).values()) <= 1.1 * 3 / 5
    assert (check_counts(cluster) >= steps).all()


def test_unequal_racks_are_even_after_crashes_with_a_spare_of_another_rack(namespace_cluster):
    cluster = namespace_cluster
    cluster.configure_nodes(servers=8, spares=1, ranges=8, thread_count=1)
    racks = dict(zip(cluster.servers + cluster.spares, "abcabcaba", strict=True))
    for name, rack in racks.items():
        cluster.node_commands[name].append(f"--failure-domain={rack}")
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    with run_workers(cluster) as steps:
        for name in ("server-1", "server-2"):
            wait_for_steps(steps)
            cluster.kill_nodes(name)
            cluster.wait_for_status(lambda status: status["healthy"] and "spare-0" in list_servers(status, "serving"))
            cluster.start_nodes(name)
            status = cluster.wait_for_status(
                lambda status: status["settled"] and list_servers(status, "spare") == ["spare-0"]
            )
    shares = compute_shares(status)
    for server in status["servers"]:
        if server["state"] == "serving":
            assert shares[server["id"]] <= 1.1 / {"a": 3, "b": 3, "c": 2}[server["failure_domain"]]
    assert (check_counts(cluster) >= steps).all()

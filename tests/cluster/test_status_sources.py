"""Which manager's answer `chainps status` prints."""

from harness import get_error, list_servers
from test_etcd_members import wait_for_etcd, wait_for_log, wipe_directories


def test_status_prefers_a_manager_with_a_map(namespace_cluster):
    cluster = namespace_cluster
    cluster.configure_nodes(ranges=3, thread_count=1)
    cluster.start_nodes(*cluster.managers)
    for index in range(3):
        wait_for_etcd(cluster, index)
    wait_for_log(cluster, "manager-2", "etcd is available")
    assert cluster.get_status()["map_version"] == 0

    cluster.network.cut_links(["manager-2"], [*cluster.managers[:2], *cluster.servers], verdict="reset")
    cluster.start_nodes(*cluster.servers)
    cluster_id = cluster.wait_for_map()["cluster_id"]
    # Each call starts at a random manager.
    assert {cluster.get_status()["cluster_id"] for _ in range(50)} == {cluster_id}


def test_status_shows_the_newest_map_of_all_managers(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(ranges=3, thread_count=1)
    cluster.network.cut_links(["manager-2"], [*cluster.managers[:2], *cluster.servers], verdict="reset")
    cluster.kill_nodes("server-0")
    version = cluster.wait_for_status(lambda status: list_servers(status, "crashed"))["map_version"]
    assert min(cluster.get_status()["map_version"] for _ in range(30)) >= version


def test_manager_without_etcd_reports_no_empty_cluster(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(ranges=3, thread_count=1)
    cluster.kill_nodes(*cluster.managers)
    cluster.start_nodes("manager-0")
    assert "no manager knows the cluster map" in cluster.run_command("status").stdout
    assert "no manager knows the cluster map" in get_error("remove", "server-0", "--cluster", cluster.file)


def test_status_is_not_healthy_while_an_unconfirmed_map_keeps_workers_out(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(spares=1, ranges=3, thread_count=1)
    cluster.wait_for_status(lambda status: list_servers(status, "spare"))
    cluster.kill_nodes(*cluster.managers, "spare-0")
    wipe_directories(cluster, *cluster.managers)
    cluster.start_nodes(*cluster.managers)
    status = cluster.wait_for_status(lambda status: "servers [spare-0]" in (status["etcd_error"] or ""))
    assert not status["healthy"]

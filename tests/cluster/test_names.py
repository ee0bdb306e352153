"""Host names and addresses: their forms, their changes, and outages of DNS."""

from pathlib import Path

import pytest
from counting_workers import check_counts, run_workers, wait_for_steps
from harness import wait_until

requires_ipv6 = pytest.mark.skipif(not Path("/proc/sys/net/ipv6").exists(), reason="the kernel has no IPv6")


def check_failover(cluster, inject_fault=lambda: None):
    """Trains through `inject_fault` and the crash of server-0, which must be the only server to leave."""
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
        inject_fault()
        cluster.kill_nodes("server-0")
        wait_for_steps(steps)
        cluster.network.name_server.is_down = False
    status = cluster.wait_for_status(lambda status: status["healthy"])
    assert {server["name"] for server in status["servers"] if server["state"] != "serving"} <= {"server-0"}
    assert (check_counts(cluster) >= steps).all()


def test_failover_of_a_server_and_the_first_etcd_member_needs_no_dns(namespace_cluster):
    cluster = namespace_cluster
    cluster.start(servers=5, spares=1)

    def inject_fault():
        cluster.network.name_server.is_down = True
        cluster.kill_nodes("manager-0")

    check_failover(cluster, inject_fault)


def test_connections_skip_the_addresses_of_a_name_that_drop_packets(namespace_cluster):
    cluster = namespace_cluster
    cluster.configure_nodes(spares=1)
    for name in cluster.node_commands:
        cluster.network.name_server.records[name][:0] = ["198.18.0.98", "198.18.0.99"]
    # The test's own etcd client tries only the first address.
    cluster.hosts["client"].hosts_file.write_text(
        "".join(f"{cluster.hosts[name].address} {name}\n" for name in cluster.managers)
    )
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    check_failover(cluster)


@pytest.mark.sanitized
def test_replacement_server_takes_over_a_name_with_another_address(namespace_cluster):
    cluster = namespace_cluster
    cluster.start()
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
        cluster.pause_nodes("server-0")  # Its kernel still accepts connections at the cached address.
        replacement = cluster.add_server("--advertise=server-0")
        cluster.network.name_server.records["server-0"] = [cluster.hosts[replacement].address]
        cluster.start_nodes(replacement)
        cluster.wait_for_status(lambda status: status["healthy"] and replacement in cluster.get_chain())
        wait_for_steps(steps)
    assert (check_counts(cluster) >= steps).all()


def test_machines_resolve_their_own_names_to_loopback(namespace_cluster):
    cluster = namespace_cluster
    cluster.configure_nodes(spares=1)
    for name, host in cluster.hosts.items():
        host.hosts_file.write_text(f"127.0.0.1 localhost\n127.0.1.1 {name}\n")
    cluster.node_commands["server-1"].append("--listen=server-1:7110")
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    check_failover(cluster)


@requires_ipv6
def test_absolute_names_and_bindv6only(namespace_cluster):
    cluster = namespace_cluster
    cluster.configure_nodes(spares=1, manager_suffix=".")
    for host in cluster.hosts.values():
        host.run_command("sh", "-c", "echo 1 >/proc/sys/net/ipv6/bindv6only")
    cluster.start_nodes(*cluster.node_commands)
    wait_until(lambda: sum("has caught up and votes" in cluster.read_log(name) for name in cluster.managers) == 2)
    check_failover(cluster)


@pytest.mark.large
@pytest.mark.timeout(300)
@pytest.mark.parametrize(
    "timeout_s",
    [1, pytest.param(5, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="etcd's join times out"))],
)
def test_etcd_gets_three_voters_while_the_first_name_server_is_dead(namespace_cluster, timeout_s):
    """`timeout_s` is that of resolv.conf, whose default is 5."""
    cluster = namespace_cluster
    cluster.configure_nodes()
    for name in cluster.node_commands:
        path = cluster.hosts[name].hosts_file.with_name("resolv.conf")
        path.write_text(f"options timeout:{timeout_s}\nnameserver 198.18.0.98\n" + path.read_text())
    cluster.start_nodes(*cluster.managers)
    for name in cluster.managers[1:]:
        wait_until(lambda name=name: "has caught up and votes" in cluster.read_log(name))

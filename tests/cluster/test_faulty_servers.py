"""What an operator learns about servers that have failed or cannot take part."""

import re

import pytest
from counting_workers import check_counts, run_workers, wait_for_steps
from harness import read_metrics, wait_until


@pytest.mark.parametrize("fault", ["refuses the cluster map", "does not lead to it"])
def test_misconfigured_spare_is_reported_and_delays_no_repair(namespace_cluster, fault):
    cluster = namespace_cluster
    cluster.configure_nodes(servers=4, spares=1)
    command = cluster.node_commands["spare-0"]
    if fault == "does not lead to it":
        command += ["--advertise", "localhost"]
    else:
        cluster_file = command[command.index("--cluster") + 1]
        cluster_file.write_text("durability = 'disk'\n" + re.sub(r"(?m)^durability.*", "", cluster_file.read_text()))
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    wait_until(lambda: re.search(f"spare-0.* is out of service: .*{fault}", cluster.run_command("status").stdout))
    with run_workers(cluster) as steps:
        cluster.kill_nodes("server-0")
        wait_for_steps(steps)
        cluster.wait_for_status(lambda status: status["healthy"])
    assert (check_counts(cluster) >= steps).all()


@pytest.mark.parametrize("symptom", ["its round trips take", "it loses"])
def test_slow_server_is_replaced_and_reported(namespace_cluster, symptom):
    cluster = namespace_cluster
    cluster.configure_nodes(servers=4, spares=1)
    for name in cluster.managers:  # On a quiet link, the start of either fault can look like a short silence.
        cluster_file = cluster.hosts[name].directory / "cluster.toml"
        other_lines = re.sub(r"(?m)^min_failure_timeout_ms.*", "", cluster_file.read_text())
        cluster_file.write_text("min_failure_timeout_ms = 500\n" + other_lines)
    cluster.start_nodes(*cluster.node_commands)
    cluster.wait_until_ready()
    with run_workers(cluster) as steps:
        wait_for_steps(steps)
        if symptom == "it loses":
            cluster.network.lose_packets("server-0", percent=3)
        else:
            cluster.network.delay_packets("server-0", delay_ms=60)
        message = f"server-0.* is out of service: it is slow: {symptom}"
        wait_until(lambda: re.search(message, cluster.run_command("status").stdout))
        cluster.wait_for_status(lambda status: status["healthy"])
        wait_for_steps(steps)
    assert (check_counts(cluster) >= steps).all()


def test_crash_is_logged_and_reported_until_the_server_restarts(cluster):
    cluster.start(spares=1, ranges=1)
    metrics_address = cluster.get_status()["managers"][0]["metrics_address"]
    cluster.control_nodes("kill", "server-0")
    log_file = cluster.data_directory / "logs/server-3.log"
    log = wait_until(log_file.read_text, lambda text: "this server is a member" in text)
    assert re.search(r"range 0 epoch \d+: this server is a joiner.*the copy from server-\d is complete", log, re.DOTALL)
    cluster.wait_for_status(lambda status: status["healthy"])
    wait_until(lambda: "server-0 is out of service: it has crashed" in cluster.run_command("status").stdout)
    wait_until(lambda: read_metrics(metrics_address)["chainps_servers_failed"] == 1)
    cluster.control_nodes("restart", "server-0")
    wait_until(lambda: read_metrics(metrics_address)["chainps_servers_failed"] == 0)

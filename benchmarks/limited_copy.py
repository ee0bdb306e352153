"""Times a repair at the standard load while each server's link is limited to twice its training traffic.

The limit also counts packet headers, so a full link shows a share of about 91%.
Each node has its own network namespace, which needs root, `ip`, `tc` and `nft`. Uses the `chainps` on PATH.
"""

import argparse
import time
from typing import Any

from namespace_training import RANGE_COUNT, Cluster, LinkBytes, add_training_arguments, read_link_bytes, start_training
from scenarios import get_push_timeline

RANGE_COPY_BYTES = (12_000_000 * (8 + 512) + 4_000_000 * (8 + 256)) // RANGE_COUNT  # Ids, values and optimizer state.


def limit_links(cluster: Cluster, bytes_per_s: float) -> None:
    mbit_per_s = round(bytes_per_s * 8e-6)
    print(f"link limit: {mbit_per_s} Mbit/s")
    for name in cluster.servers + cluster.spares:
        cluster.network.limit_rate(name, mbit_per_s)


def count_copy_bytes(status: dict[str, Any], scale: int) -> LinkBytes:
    """Returns the bytes that the copies in `status` send over each link."""
    names = {server["id"]: server["name"] for server in status["servers"]}
    copy_bytes = LinkBytes()
    for entry in status["ranges"]:
        for joiner in entry["joiners"]:
            copy_bytes[names[entry["members"][-1]], "output"] += RANGE_COPY_BYTES // scale
            copy_bytes[names[joiner], "input"] += RANGE_COPY_BYTES // scale
    return copy_bytes


def measure_repair(cluster: Cluster, failure_count: int, scale: int, limit_bytes_per_s: float) -> None:
    victims = cluster.get_chain()[:failure_count]

    def has_evicted_victims(status: dict[str, Any]) -> bool:
        victim_ids = {server["id"] for server in status["servers"] if server["name"] in victims}
        return all(victim_ids.isdisjoint(entry["members"]) for entry in status["ranges"])

    for name in victims:
        cluster.processes[name].kill()
    start_time, start_bytes = time.time(), read_link_bytes(cluster)
    copy_bytes = count_copy_bytes(cluster.wait_for_status(has_evicted_victims), scale)
    cluster.wait_for_status(lambda status: all(len(entry["members"]) >= 3 for entry in status["ranges"]))
    duration_s = time.time() - start_time
    training_bytes = read_link_bytes(cluster) - start_bytes - copy_bytes
    if not copy_bytes:
        print(f"repair: {duration_s:.1f} s; no range had a joiner when the victims were evicted")
        return
    share, link = max(
        (count / (limit_bytes_per_s * duration_s - training_bytes[link]), link) for link, count in copy_bytes.items()
    )
    print(f"repair: {duration_s:.1f} s, with {share:.0%} of the bandwidth that training left on the", *link)
    percent_bytes = limit_bytes_per_s * duration_s / 100
    texts = (
        f"{' '.join(link)} {training_bytes[link] / percent_bytes:.0f}+{copy_bytes[link] / percent_bytes:.0f}"
        for link, _ in (training_bytes + copy_bytes).most_common(6)
    )
    print("busiest links, % of the limit for training+copy:", ", ".join(texts))


def run_scenario(arguments: argparse.Namespace) -> None:
    with start_training(arguments, spare_count=arguments.failures, duration_s=30) as training:
        limit_bytes_per_s = arguments.limit_mbit_per_s * 1e6 / 8 or arguments.limit_factor * training.bytes_per_s
        limit_links(training.cluster, limit_bytes_per_s)
        measure_repair(training.cluster, arguments.failures, arguments.scale, limit_bytes_per_s)
        end_time = time.time()
        report = training.wait_for_report()
    timeline = report["timeline"]
    end_s = end_time - timeline["start_unix_s"]
    if arguments.timeline:
        print("push p99:", *get_push_timeline(report, "p99", 0, end_s + 1))
    if end_s * 1000 > len(timeline["push_ms"]["p99"]) * timeline["period_ms"]:
        raise SystemExit(f"training ended before the repair: set duration_s above {end_s:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--failures", type=int, choices=[1, 2], default=1, help="crashed members of one chain")
    parser.add_argument("--limit-factor", type=float, default=2, help="the link limit over the training traffic")
    parser.add_argument("--limit-mbit-per-s", type=float, default=0, help="a fixed limit, instead of --limit-factor")
    add_training_arguments(parser)
    run_scenario(parser.parse_args())


if __name__ == "__main__":
    main()

#include "manager/manager_metrics.h"

#include <nlohmann/json.hpp>

#include <algorithm>

#include "manager/status_summary.h"
#include "metrics/metric_writer.h"

namespace chainps {

std::string format_manager_metrics(const StatusResponse& status) {
  const ClusterMap& map = status.map;
  MetricWriter writer;
  writer.add_process_metrics();
  writer.add_metric("chainps_healthy",
                    "1 if every range serves with all its members, and no push is refused for memory.",
                    status.is_fully_operational() ? 1 : 0);
  writer.add_metric("chainps_etcd_available", "1 if this manager can use etcd.", status.store_status.is_ok() ? 1 : 0);
  writer.add_metric("chainps_etcd_silent_members", "etcd members that do not answer this manager.",
                    status.silent_etcd_endpoints.size());
  writer.add_metric("chainps_map_version", "Increases with each reconfiguration.", to_underlying(map.version));

  writer.start_metric("chainps_servers", "Servers by state.");
  for (const std::string_view state : kServerStateNames) {
    const auto get_state = [&](const ServerStatus& server) { return get_state_name(map, server); };
    writer.add_sample({{"state", state}}, std::ranges::count(status.servers, state, get_state));
  }
  const auto has_failed = [&](const ServerStatus& server) { return !describe_server_failure(status, server).empty(); };
  writer.add_metric("chainps_servers_failed", "Crashed, evicted or faulty servers that were not restarted or removed.",
                    std::ranges::count_if(status.servers, has_failed));
  writer.start_metric("chainps_server_failures_total", "Servers that entered a state while this manager ran.");
  writer.add_sample({{"state", "evicted"}}, status.failures.eviction_count);
  writer.add_sample({{"state", "crashed"}}, status.failures.crash_count);

  const auto lacks_members = [&](const RangeConfig& range) { return range.members.size() < map.replica_count; };
  writer.add_metric("chainps_ranges", "Ranges.", map.ranges.size());
  writer.add_metric("chainps_ranges_under_replicated", "Ranges that lack a member.",
                    std::ranges::count_if(map.ranges, lacks_members));
  writer.add_metric("chainps_ranges_stalled", "Ranges that cannot serve or make no progress, lost ones included.",
                    status.stalled_ranges.size());
  writer.add_metric("chainps_ranges_lost", "Ranges whose every replica is gone.",
                    std::ranges::count_if(map.ranges, &RangeConfig::is_lost));
  const CopyProgress copies = get_copy_progress(status, map.ranges);
  writer.add_metric("chainps_copy_remaining_bytes", "State that joiners have yet to copy.",
                    copies.total_bytes - copies.copied_bytes);
  writer.add_metric("chainps_checkpoint_failed", "1 if the last periodic checkpoint has failed.",
                    status.catalog.periodic_error.empty() ? 0 : 1);
  if (status.checkpoint) {
    writer.add_metric("chainps_checkpoint_age_seconds", "Age of the latest saved or restored checkpoint.",
                      to_seconds(status.checkpoint->age));
  }
  return writer.get_text();
}

std::string format_scrape_targets(const StatusResponse& status) {
  std::vector<std::string> addresses;
  for (const ServerStatus& server : status.servers) {
    if (!status.map.has_crashed(server.info.id)) addresses.push_back(server.info.metrics_address);
  }
  return nlohmann::json::array({{{"targets", addresses}}}).dump();
}

}  // namespace chainps

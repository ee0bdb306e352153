#include "manager/status_summary.h"

#include "base/containers.h"
#include "ring/restart.h"

namespace chainps {

uint64_t get_state_bytes(const StatusResponse& status, ServerId server_id, RangeId range) {
  const auto* server = find_element(status.servers, server_id, [](const ServerStatus& entry) { return entry.info.id; });
  const auto* replica = server != nullptr ? find_element(server->replicas, range, &ReplicaReport::range) : nullptr;
  return replica != nullptr ? replica->state_bytes : 0;
}

std::string_view get_state_name(const ClusterMap& map, const ServerStatus& server) {
  const ServerRecord* record = map.find_server(server.info.id);
  const bool has_failed = record != nullptr && !record->is_available();
  if (!server.is_reachable && !has_failed) return "unreachable";
  return record != nullptr ? kServerStateNames.at(to_underlying(record->state)) : "starting";
}

std::string describe_server_failure(const StatusResponse& status, const ServerStatus& server) {
  if (!server.fault.empty()) return server.fault;
  const ServerRecord* record = status.map.find_server(server.info.id);
  const auto is_successor = [&](const ServerRecord& other) {
    return other.is_available() && classify_restart(other.info, server.info).may_be_restart();
  };
  if (record == nullptr || record->is_drain_requested || std::ranges::any_of(status.map.servers, is_successor))
    return {};
  const std::string reason = record->failure_reason.empty() ? "" : " (" + record->failure_reason + ")";
  if (record->state == ServerState::kCrashed) return "it has crashed" + reason;
  return record->state == ServerState::kEvicted ? "it was evicted" + reason : "";
}

CopyProgress get_copy_progress(const StatusResponse& status, std::span<const RangeConfig> ranges) {
  CopyProgress progress;
  for (const RangeConfig& range : ranges) {
    if (range.members.empty()) continue;
    for (const ServerId joiner : range.joiners) {
      const uint64_t total_bytes = get_state_bytes(status, range.members.back(), range.id);
      progress.total_bytes += total_bytes;
      progress.copied_bytes += std::min(total_bytes, get_state_bytes(status, joiner, range.id));
    }
  }
  return progress;
}

}  // namespace chainps

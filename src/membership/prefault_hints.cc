#include "membership/prefault_hints.h"

namespace chainps {
namespace {

uint64_t get_allocated_bytes(const ServerView& server) { return server.threads.front().heartbeat.allocated_bytes; }

uint64_t estimate_replica_bytes(const ServerView& server, const RangeConfig& range) {
  constexpr uint64_t kIndexBytesPerRow = 16;
  const ReplicaReport* report = server.find_report(range);
  return report == nullptr ? 0 : report->state_bytes + report->row_count * kIndexBytesPerRow;
}

}  // namespace

std::map<ServerId, uint64_t> compute_prefault_hints(const ClusterMap& map, const ServerViews& servers) {
  std::map<ServerId, uint64_t> hints;
  uint64_t fullest_bytes = 0;
  for (const auto& [id, server] : servers) {
    if (server.state == ServerState::kServing) fullest_bytes = std::max(fullest_bytes, get_allocated_bytes(server));
  }
  for (const auto& [id, server] : servers) {
    if (server.state == ServerState::kSpare) hints[id] = fullest_bytes;
  }
  for (const RangeConfig& range : map.ranges) {
    for (const ServerId id : range.joiners) {
      const ServerView& joiner = servers.at(id);
      const uint64_t total_bytes = estimate_replica_bytes(servers.at(range.members.back()), range);
      const uint64_t copied_bytes = std::min(total_bytes, estimate_replica_bytes(joiner, range));
      if (copied_bytes == 0 && range.find_former_member(id) != nullptr)
        continue;  // A catch-up needs no second replica.
      hints.try_emplace(id, get_allocated_bytes(joiner)).first->second += total_bytes - copied_bytes;
    }
  }
  return hints;
}

}  // namespace chainps

#include "membership/status/failure_history.h"

#include "base/log.h"

namespace chainps {

void FailureHistory::record_map(const ClusterMap& previous_map, const ClusterMap& map, TimePoint now) {
  for (const ServerRecord& server : map.servers) {
    const ServerRecord* previous = previous_map.find_server(server.info.id);
    // The failures in a manager's first map happened at an unknown time.
    if (previous == nullptr || previous->state == server.state) continue;
    if (server.state == ServerState::kEvicted || server.state == ServerState::kCrashed) {
      record_failure(server, map.version, now);
    }
  }
  for (const ServerRecord& server : map.servers) {
    if (server.is_available()) end_downtime(server.info, map.version, now);
  }
}

void FailureHistory::record_failure(const ServerRecord& server, MapVersion map_version, TimePoint now) {
  const bool is_crash = server.state == ServerState::kCrashed;
  ++(is_crash ? crash_count_ : eviction_count_);
  write_warning("server {} {} in map {} ({})", server.info.name, is_crash ? "has crashed" : "is evicted", map_version,
                server.failure_reason);
  if (entries_.size() == kMaxFailureCount) entries_.pop_front();
  entries_.push_back({{server.info.name, server.state, server.failure_reason, map_version}, now});
}

void FailureHistory::end_downtime(const ServerInfo& server, MapVersion map_version, TimePoint now) {
  std::optional<Duration> downtime;
  for (auto& [failure, time] : entries_) {
    if (failure.downtime || failure.server_name != server.name) continue;
    failure.downtime = now - time;
    downtime = std::max(downtime, failure.downtime);
  }
  if (downtime) write_log("server {} is back in map {}, after {} ms", server.name, map_version, *downtime / 1ms);
}

FailureSummary FailureHistory::build_summary(TimePoint now) const {
  FailureSummary summary{eviction_count_, crash_count_};
  for (const auto& [failure, time] : entries_) summary.recent_failures.emplace_back(failure).age = now - time;
  return summary;
}

}  // namespace chainps

#pragma once

#include <deque>
#include <optional>

#include "wire/admin_messages.h"

namespace chainps {

/// Logs and remembers the server failures in the maps that a manager adopts, whichever manager proposed them. An
/// operator can therefore see an incident after its repair, and at any manager that was running.
class FailureHistory {
 public:
  static constexpr size_t kMaxFailureCount = 100;

  void record_map(const ClusterMap& previous_map, const ClusterMap& map, TimePoint now);
  [[nodiscard]] FailureSummary build_summary(TimePoint now) const;

 private:
  struct Entry {
    RecentFailure failure;
    TimePoint time;
  };

  void record_failure(const ServerRecord& server, MapVersion map_version, TimePoint now);
  void end_downtime(const ServerInfo& server, MapVersion map_version, TimePoint now);

  std::deque<Entry> entries_;  // Oldest first.
  uint64_t eviction_count_ = 0;
  uint64_t crash_count_ = 0;
};

}  // namespace chainps

#include "membership/status/move_progress.h"

#include <algorithm>

#include "membership/decision/server_actions.h"

namespace chainps {
namespace {

uint64_t count_bytes_in_running_copies(const StatusResponse& status) {
  uint64_t byte_count = 0;
  for (const ServerStatus& server : status.servers) {
    for (const ReplicaReport& replica : server.replicas) {
      if (replica.phase == ReplicaPhase::kCopying) byte_count += replica.state_bytes;
    }
  }
  return byte_count;
}

}  // namespace

Duration MoveProgress::observe_status(const StatusResponse& status, TimePoint now) {
  const uint64_t map_state =
      stopping_server_ ? count_needed_ranges(status.map, *stopping_server_) : static_cast<uint64_t>(status.map.version);
  const std::pair state(map_state, count_bytes_in_running_copies(status));
  if (std::exchange(state_, state) != state || status.catalog.handover_bytes > handover_bytes_) progress_time_ = now;
  handover_bytes_ = std::max(handover_bytes_, status.catalog.handover_bytes);  // Each manager has its own count.
  return now - progress_time_;
}

}  // namespace chainps

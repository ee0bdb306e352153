#pragma once

#include <optional>
#include <utility>

#include "wire/admin_messages.h"

namespace chainps {

/// Tells from successive statuses for how long no replica and no file of a checkpoint has moved.
///
/// Any copy is progress, because the awaited ones may be queued behind it. A new map is progress too, except for a
/// `stopping_server`: each stop causes one, so stalled drains would time out one after another.
class MoveProgress {
 public:
  explicit MoveProgress(TimePoint now, std::optional<ServerId> stopping_server = {})
      : stopping_server_(stopping_server), progress_time_(now) {}

  /// Returns the time since the last progress.
  Duration observe_status(const StatusResponse& status, TimePoint now);

 private:
  std::optional<ServerId> stopping_server_;
  TimePoint progress_time_;
  std::pair<uint64_t, uint64_t> state_;  // Any change of it is progress.
  uint64_t handover_bytes_ = 0;
};

}  // namespace chainps

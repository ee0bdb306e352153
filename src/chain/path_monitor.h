#pragma once

#include <cstdint>
#include <optional>

#include "wire/transport.h"

namespace chainps {

/// Estimates the delay and the packet loss of the network under one connection. Unlike a ping's round trip, they do
/// not grow with the queues that overload builds in the servers.
class PathMonitor {
 public:
  /// Call it for each answered ping. A partition therefore adds one sample, however long it lasts.
  void record_sample(Duration ping_round_trip, const PathStatistics& statistics, TimePoint now);
  /// A rise in delay cuts TCP's throughput, so the next ping may wait behind a backlog for seconds.
  void record_unanswered_ping(Duration ping_age, const PathStatistics& statistics);

  /// The round trip of the latest sample.
  [[nodiscard]] Duration get_delay() const { return delay_; }
  /// The lost segments per million sent. Returns 0 unless losses keep recurring.
  [[nodiscard]] uint32_t get_loss_ppm(TimePoint now) const;

 private:
  PathStatistics statistics_;  // Of the latest sample.
  TimePoint sample_time_;
  TimePoint loss_time_;
  std::optional<TimePoint> backlog_time_;
  Duration delay_{};
  // These decay exponentially.
  double sent_segment_count_ = 0;
  double lost_segment_count_ = 0;
  double lossy_sample_count_ = 0;
};

}  // namespace chainps

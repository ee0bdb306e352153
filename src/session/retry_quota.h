#pragma once

#include <algorithm>

#include "ring/cluster_map.h"
#include "wire/retry_budget.h"

namespace chainps {

/// Limits the messages of one kind that a stalled client sends without new information, such as duplicates.
///
/// Invariant: among many clients, a stalled one sends no more than what the ranges of a few failed servers need. If
/// more of its requests are overdue, the cause is congestion, or a failure that a new map will end. With hundreds of
/// ranges, a duplicate of each is many times a client's usual traffic. See journal/zone-loss-with-a-reserve.md.
class RetryQuota {
 public:
  static constexpr Duration kUnscaledPeriod = 200ms;
  static constexpr size_t kFailedServerCount = 4;

  /// Always true for few clients.
  [[nodiscard]] bool is_available(TimePoint now, const RetryBudget& budget, const ClusterMap& map) const {
    const size_t ranges_per_server = 1 + (map.ranges.size() - 1) / std::max<size_t>(map.ring.size(), 1);
    return budget.get_factor() == 1 || now >= period_end_ ||
           message_count_ < kFailedServerCount * map.replica_count * ranges_per_server;
  }

  void record_messages(TimePoint now, const RetryBudget& budget, size_t message_count) {
    if (now >= period_end_) {
      period_end_ = now + budget.scale_interval(kUnscaledPeriod);
      message_count_ = 0;
    }
    message_count_ += message_count;
  }

  [[nodiscard]] TimePoint get_period_end() const { return period_end_; }

 private:
  TimePoint period_end_;
  size_t message_count_ = 0;
};

}  // namespace chainps

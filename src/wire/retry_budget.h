#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace chainps {

/// Paces what a stalled client sends beside its requests: polls, probes, retries, duplicates, heartbeats and new
/// connections. Both ends likewise stretch the timeouts of those heartbeats and of the connection itself.
///
/// A fault stalls all clients at once. At fixed intervals, thousands of them would send many times their usual traffic,
/// so that the cluster could not work off the stall. Each interval therefore grows with the number of clients that the
/// servers report, which keeps the total rate at that of kUnpacedClientCount clients. A new map still causes an
/// immediate resend. See journal/retry-budgets.md.
class RetryBudget {
 public:
  static constexpr int64_t kUnpacedClientCount = 2000;
  /// The longest poll interval must stay below the lifetime of a map subscription.
  static constexpr int64_t kMaxFactor = 8;

  RetryBudget() = default;
  explicit RetryBudget(uint64_t client_count) { set_client_count(client_count); }

  /// A lower `count` takes effect by one client per call. An overload breaks connections, and must not end the pacing.
  void set_client_count(uint64_t count) {
    const uint64_t min_count = std::max(client_count_ - 1, kUnpacedClientCount);
    client_count_ = static_cast<int64_t>(std::clamp<uint64_t>(count, min_count, kMaxFactor * kUnpacedClientCount));
  }

  /// Returns `interval`, which suits few clients, for the present number.
  [[nodiscard]] Duration scale_interval(Duration interval) const {
    return interval * client_count_ / kUnpacedClientCount;
  }
  /// Returns what scale_interval() adds to `interval`, which is 0 for few clients.
  [[nodiscard]] Duration get_extra_delay(Duration interval) const { return scale_interval(interval) - interval; }
  [[nodiscard]] int64_t get_factor() const { return client_count_ / kUnpacedClientCount; }

 private:
  int64_t client_count_ = kUnpacedClientCount;
};

}  // namespace chainps

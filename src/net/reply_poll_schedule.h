#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <optional>

#include "base/time.h"
#include "base/units.h"

namespace chainps {

/// Decides when a worker's thread polls for replies instead of waking for each. See journal/worker-wakeups.md.
///
/// A round lasts while the thread has unanswered requests. Its queueing delay is the excess of its latency over the
/// lowest of any round of its size. Polling delays the end of a round, so the thread polls only if the last rounds were
/// queued, at a quarter of their queueing delay. The workers of a lightly loaded cluster therefore wait for no poll.
class ReplyPollSchedule {
 public:
  /// See Transport::add_pending_request().
  void add_request(TimePoint now, size_t row_bytes);
  void remove_request(TimePoint now);
  /// Output after the start of a round ends its polling: calls overlap, or a failover needs several exchanges.
  void record_output(TimePoint now) { has_late_output_ |= now > round_start_time_; }
  /// A socket's buffer may have been full. A transfer that waits for polls would take their delay for queueing.
  void record_full_socket();

  [[nodiscard]] bool has_requests() const { return request_count_ > 0; }
  /// Returns the time until which the thread should leave its sockets unread. 0: it should wake for each reply.
  [[nodiscard]] Duration get_poll_delay(TimePoint now) const;

 private:
  /// More may fill a socket's buffer, and a transfer must not wait for a poll.
  static constexpr size_t kMaxPolledRoundBytes = 1 * kMiB;

  [[nodiscard]] bool is_round_pollable() const;

  size_t request_count_ = 0;
  size_t round_request_count_ = 0;
  size_t round_bytes_ = 0;
  bool has_late_output_ = false;
  bool had_full_socket_ = false;
  TimePoint round_start_time_;
  /// By the bit width of a round's bytes, because a larger call takes longer without any queueing.
  std::array<std::optional<Duration>, std::bit_width(kMaxPolledRoundBytes) + 1> min_latencies_;
  // Of the last two rounds, which are the pull and the push of a step.
  std::array<Duration, 2> queueing_delays_{};
};

}  // namespace chainps

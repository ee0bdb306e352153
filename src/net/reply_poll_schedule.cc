#include "net/reply_poll_schedule.h"

#include <algorithm>

#include "base/check.h"

namespace chainps {
namespace {

/// With less queueing, a poll would collect too few replies to pay for its timer.
constexpr Duration kMinQueueingDelay = 2ms;
/// Bounds what polling adds to the first rounds after an overload.
constexpr Duration kMaxPollDelay = 20ms;

}  // namespace

void ReplyPollSchedule::add_request(TimePoint now, size_t row_bytes) {
  if (request_count_++ == 0) {
    round_start_time_ = now;
    round_request_count_ = round_bytes_ = 0;
    has_late_output_ = had_full_socket_ = false;
  }
  ++round_request_count_;
  round_bytes_ += row_bytes;
}

void ReplyPollSchedule::remove_request(TimePoint now) {
  CHAINPS_CHECK(has_requests());
  if (--request_count_ > 0) return;
  if (!is_round_pollable()) return;  // The latency of other rounds does not show queueing.
  const Duration latency = now - round_start_time_;
  std::optional<Duration>& min_latency = min_latencies_[std::bit_width(round_bytes_)];
  min_latency = std::min(min_latency.value_or(latency), latency);
  queueing_delays_ = {queueing_delays_[1], latency - *min_latency};
}

void ReplyPollSchedule::record_full_socket() {
  had_full_socket_ = true;
  queueing_delays_ = {};
}

Duration ReplyPollSchedule::get_poll_delay(TimePoint now) const {
  const Duration queueing_delay = std::ranges::min(queueing_delays_);
  if (queueing_delay < kMinQueueingDelay || !has_requests() || !is_round_pollable()) return {};
  if (round_request_count_ == 1) return {};  // One reply is one wake-up.
  const std::optional<Duration> min_latency = min_latencies_[std::bit_width(round_bytes_)];
  if (!min_latency) return {};
  // The measured queueing includes the delay of polling. The first poll precedes the expected end of the round, and the
  // others follow closely, so that this delay cannot sustain itself once the queues are empty.
  const Duration queued_time = now - round_start_time_ - *min_latency;
  const Duration poll_interval = std::max(queueing_delay, queued_time) / 4;
  return std::min(std::max(queueing_delay * 3 / 4 - queued_time, poll_interval), kMaxPollDelay);
}

bool ReplyPollSchedule::is_round_pollable() const {
  return round_bytes_ > 0 && round_bytes_ <= kMaxPolledRoundBytes && !has_late_output_ && !had_full_socket_;
}

}  // namespace chainps

#include "net/stall_detector.h"

#include <algorithm>

namespace chainps {
namespace {

/// TCP doubles its retransmission timeout, so after a partition it may stay silent for as long again. A new connection
/// resumes at once. TCP_USER_TIMEOUT would also end the connections to a process that is merely slow to read.
constexpr Duration kMinDeliveryTimeout = 1s;
constexpr int kRoundTripsPerDeliveryTimeout = 4;
constexpr Duration kAnswerTimeout = 2s;
/// With more than this in flight, the frame that needs an answer may not have arrived yet. Less may be heartbeats.
constexpr size_t kMinBacklogBytes = 16 * kKiB;

}  // namespace

bool StallDetector::detect_stall(const Socket& socket, uint32_t timeout_factor) {
  // A connection that carries requests and replies needs no system call.
  if (std::exchange(has_recent_input_, false) || !is_waiting()) {
    retransmitting_check_count_ = unanswered_check_count_ = 0;
    return false;
  }
  const DeliveryState state = socket.get_delivery_state();
  has_unconfirmed_output_ = state.unacknowledged_bytes > 0;
  const bool is_unanswered = expects_input_ && state.unacknowledged_bytes < kMinBacklogBytes;
  retransmitting_check_count_ = state.is_retransmitting ? retransmitting_check_count_ + 1 : 0;
  unanswered_check_count_ = is_unanswered ? unanswered_check_count_ + 1 : 0;

  const Duration delivery_timeout =
      std::max(timeout_factor * kMinDeliveryTimeout, kRoundTripsPerDeliveryTimeout * state.round_trip);
  return std::min(retransmitting_check_count_ * kCheckInterval, state.acknowledgement_age) > delivery_timeout ||
         unanswered_check_count_ * kCheckInterval > kAnswerTimeout + state.round_trip;
}

}  // namespace chainps

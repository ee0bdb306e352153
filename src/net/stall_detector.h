#pragma once

#include "net/socket.h"

namespace chainps {

/// Decides when a connection makes no progress and should be replaced. A slow network or a peer that is slow to read
/// is no stall. It counts checks instead of time, so a pause of this process counts only once.
class StallDetector {
 public:
  static constexpr Duration kCheckInterval = 250ms;

  void record_output() { has_unconfirmed_output_ = true; }
  void expect_input() { expects_input_ = true; }
  void record_input() {
    has_recent_input_ = true;
    expects_input_ = false;
  }

  [[nodiscard]] bool is_waiting() const { return has_unconfirmed_output_ || expects_input_; }
  [[nodiscard]] bool detect_stall(const Socket& socket, uint32_t timeout_factor);

 private:
  bool has_unconfirmed_output_ = false;
  bool expects_input_ = false;
  bool has_recent_input_ = false;  // Since the last check.
  uint32_t retransmitting_check_count_ = 0;
  uint32_t unanswered_check_count_ = 0;
};

}  // namespace chainps

#pragma once

#include <optional>

#include "net/socket.h"

namespace chainps {

/// Times the TCP ACKs of a client, which sends a burst of requests in each step and then leaves the connection idle.
///
/// Within a step, the next request can carry the ACK of a reply. The last reply needs a packet of its own, which Linux
/// would send from a timer: that wakes the client's core, and the server frees the reply once it has left its cache.
/// A client without idle periods sends no such packet, and makes no system call here. See journal/transport-cost.md.
class AcknowledgementPolicy {
 public:
  /// Somewhat less than the 40 ms after which Linux sends a delayed ACK and stops delaying further ones.
  static constexpr Duration kMinIdleTime = 30ms;
  /// Tells rows from the acknowledgements of pushes, which a pull usually follows.
  static constexpr size_t kMinLargeInputBytes = kKiB;

  void handle_input(Socket& socket, size_t byte_count, TimePoint now);
  void prepare_output(Socket& socket, TimePoint now);

 private:
  TimePoint input_time_;
  size_t input_bytes_ = 0;  // Since the last output.
  bool is_idle_after_large_input_ = false;
};

/// Times a server's TCP ACK of a commit notice, which no reply carries. If an idle period follows, Linux would send it
/// from a timer, and then acknowledge the next request with a packet of its own too.
class NoticeAcknowledgementPolicy {
 public:
  void handle_input(Socket& socket, bool ends_with_notice, TimePoint now);

 private:
  std::optional<TimePoint> notice_time_;  // If the last input ended with one.
  bool is_idle_after_notice_ = false;
};

}  // namespace chainps

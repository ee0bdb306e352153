#pragma once

#include <string>

#include "os/file.h"

namespace chainps {

inline constexpr const char* kLoopbackHost = "127.0.0.1";

/// Holds a loopback port with a socket that is bound but does not listen. The kernel then assigns the port to no
/// outgoing connection and to no other reservation, yet a node that sets SO_REUSEADDR can listen on it, and
/// connections are refused while that node is down.
class PortReservation {
 public:
  /// Reserves `port`, or a free port if that is 0.
  explicit PortReservation(uint16_t port = 0);

  /// Returns host:port.
  [[nodiscard]] const std::string& get_address() const { return address_; }

 private:
  FileDescriptor socket_;
  std::string address_;
};

}  // namespace chainps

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
  /// Reserves a free port.
  PortReservation();
  /// Reserves `port`, even if connections of its previous listener linger.
  explicit PortReservation(uint16_t port);

  [[nodiscard]] uint16_t get_port() const { return port_; }
  /// Returns host:port.
  [[nodiscard]] std::string get_address() const;

 private:
  bool try_bind(uint16_t port, bool reuses_address);

  FileDescriptor name_lock_;  // Excludes other reservations, which SO_REUSEADDR would admit.
  FileDescriptor socket_;
  uint16_t port_ = 0;
};

}  // namespace chainps

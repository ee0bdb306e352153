#pragma once

#include <functional>
#include <optional>
#include <string>

#include "wire/transport.h"

namespace chainps {

/// Confirms the crash of one server without a timeout, from a connection that carries no frames.
///
/// When a process dies, its kernel closes that connection with a FIN and refuses the next one. A reset or a refusal
/// alone confirms nothing, because firewalls send those too.
class LivenessProbe : private ConnectionHandler {
 public:
  /// Calls `on_crash` at most once. It must not destroy the probe.
  LivenessProbe(Transport& transport, std::string address, std::function<void()> on_crash);
  ~LivenessProbe() override { transport_.close_connection(connection_); }
  LivenessProbe(const LivenessProbe&) = delete;
  LivenessProbe& operator=(const LivenessProbe&) = delete;

 private:
  void open_connection();
  void handle_open(ConnectionId connection) override;
  void handle_frame(ConnectionId connection, Buffer frame) override;
  void handle_close(ConnectionId connection, CloseReason reason) override;

  Transport& transport_;
  Endpoint endpoint_;
  std::function<void()> on_crash_;
  Timer reconnect_timer_;
  ConnectionId connection_{};
  bool is_idle_ = false;  // The connection is open and has received nothing.
  std::optional<TimePoint> orderly_close_time_;
};

}  // namespace chainps

#pragma once

#include <functional>
#include <optional>

#include "wire/transport.h"

namespace chainps {

enum class ProbeState : uint8_t {
  kUnknown,
  kOpen,         // The server's address has led to that server, and the connection has not ended.
  kRefused,      // That connection ended with a FIN, a new one was refused, and none has opened since.
  kWrongServer,  // The address has led to another server, and no connection has opened since.
};

/// Watches the advertised address of one server through a connection that carries no frames.
///
/// When a process dies, its kernel closes that connection with a FIN and refuses the next one. A reset or a refusal
/// alone means nothing, because firewalls send those too. Even both are only evidence: a proxy that restarts sends
/// them.
class LivenessProbe : private ConnectionHandler {
 public:
  /// `on_change` must not destroy the probe.
  LivenessProbe(Transport& transport, const ServerInfo& server, std::function<void(ProbeState)> on_change);
  ~LivenessProbe() override { transport_.close_connection(connection_); }
  LivenessProbe(const LivenessProbe&) = delete;
  LivenessProbe& operator=(const LivenessProbe&) = delete;

 private:
  void open_connection();
  void set_state(ProbeState state);
  void handle_open(ConnectionId connection) override;
  void handle_frame(ConnectionId connection, Buffer frame) override;
  void handle_close(ConnectionId connection, CloseReason reason) override;

  Transport& transport_;
  Endpoint endpoint_;
  std::function<void(ProbeState)> on_change_;
  Timer reconnect_timer_;
  ConnectionId connection_{};
  ProbeState state_ = ProbeState::kUnknown;
  bool is_idle_ = false;  // The connection is open and has received nothing.
  std::optional<TimePoint> orderly_close_time_;
};

}  // namespace chainps

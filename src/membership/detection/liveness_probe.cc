#include "membership/detection/liveness_probe.h"

#include "base/test_hooks.h"

namespace chainps {
namespace {

constexpr Duration kReconnectDelay = 250ms;
/// A dying process may close its listener after the connection, so the port is tried repeatedly for a while.
constexpr Duration kConfirmationPeriod = 2s;
constexpr Duration kConfirmationRetryDelay = 5ms;

}  // namespace

LivenessProbe::LivenessProbe(Transport& transport, const ServerInfo& server, std::function<void(ProbeState)> on_change)
    : transport_(transport),
      endpoint_{.address = server.address, .is_liveness_probe = true, .server = server.id},
      on_change_(std::move(on_change)),
      reconnect_timer_(transport, [this] { open_connection(); }) {
  open_connection();
}

void LivenessProbe::open_connection() { connection_ = transport_.open_connection(endpoint_, *this); }

void LivenessProbe::set_state(ProbeState state) {
  if (std::exchange(state_, state) != state) on_change_(state);
}

void LivenessProbe::handle_open(ConnectionId /*connection*/) {
  is_idle_ = true;
  orderly_close_time_.reset();
  set_state(ProbeState::kOpen);
}

// A server that sends an error before it closes the connection is alive.
void LivenessProbe::handle_frame(ConnectionId /*connection*/, Buffer /*frame*/) { is_idle_ = false; }

void LivenessProbe::handle_close(ConnectionId /*connection*/, CloseReason reason) {
  const TimePoint now = transport_.get_time();
  const bool is_confirming = orderly_close_time_ && now - *orderly_close_time_ < kConfirmationPeriod;
  if (state_ == ProbeState::kOpen) set_state(ProbeState::kUnknown);
  if (std::exchange(is_idle_, false) && reason == CloseReason::kOrderly) {
    orderly_close_time_ = now;
    return open_connection();
  }
  if (reason == CloseReason::kRefused && (is_confirming || is_bug_seeded("refusal_confirms_crash"))) {
    set_state(ProbeState::kRefused);
  }
  if (reason == CloseReason::kWrongServer) set_state(ProbeState::kWrongServer);
  reconnect_timer_.fire_within(is_confirming && state_ == ProbeState::kUnknown ? kConfirmationRetryDelay
                                                                               : kReconnectDelay);
}

}  // namespace chainps

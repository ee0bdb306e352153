#pragma once

#include <algorithm>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "wire/chain_messages.h"
#include "wire/codec.h"
#include "wire/control_messages.h"
#include "wire/transport.h"

namespace chainps {

/// A server thread's connections to all managers.
class ManagerConnections final : public ConnectionHandler {
 public:
  using FrameHandler = std::function<void(ConnectionId, const Buffer&)>;

  ManagerConnections(Transport& transport, std::vector<std::string> addresses, FrameHandler frame_handler)
      : transport_(transport),
        addresses_(std::move(addresses)),
        connections_(addresses_.size()),
        skipped_heartbeats_(addresses_.size()),
        frame_handler_(std::move(frame_handler)) {}

  /// Reconnects where necessary. Skips a manager for which an earlier heartbeat is still queued.
  void send_heartbeat(const Buffer& heartbeat) {
    const bool is_ping_due = transport_.get_time() >= next_ping_time_;
    if (is_ping_due) next_ping_time_ = transport_.get_time() + kPingInterval;
    for (size_t index = 0; index < addresses_.size(); ++index) {
      ConnectionId& connection = connections_[index];
      if (connection == ConnectionId{}) connection = transport_.open_connection({addresses_[index]}, *this);
      const bool is_skipped = transport_.get_queued_bytes(connection) > 0;
      skipped_heartbeats_[index] = is_skipped ? heartbeat : Buffer{};
      if (is_skipped) continue;
      transport_.send_frame(connection, heartbeat);
      if (!is_ping_due) continue;
      transport_.send_frame(connection, encode_message(LinkPing{}));
      transport_.expect_input(connection);
    }
  }

  /// A crash verdict waits for the end of these connections, which like chain links close early when the process dies.
  void handle_open(ConnectionId connection) override {
    transport_.set_send_mode(connection, SendMode::kChainLink);
    // The queued heartbeat may be seconds old. If it precedes the first map, a manager of any cluster would accept it.
    for (size_t index = 0; index < connections_.size(); ++index) {
      if (connections_[index] == connection && !skipped_heartbeats_[index].empty())
        transport_.send_frame(connection, remove_expiry_report(std::exchange(skipped_heartbeats_[index], {})));
    }
  }
  void handle_frame(ConnectionId connection, Buffer frame) override {
    if (get_frame_type(frame) != LinkPing::kType) frame_handler_(connection, frame);
  }
  void handle_close(ConnectionId connection, CloseReason /*reason*/) override {
    std::ranges::replace(connections_, connection, ConnectionId{});
  }

 private:
  /// Invariant: a worker is reported as expired only while it has no connection. It may have reconnected since
  /// `frame` was built, and otherwise the next sweep reports it again.
  static Buffer remove_expiry_report(const Buffer& frame) {
    std::optional<ServerHeartbeat> heartbeat = decode_message<ServerHeartbeat>(frame);
    if (!heartbeat) return frame;  // A stop notice.
    heartbeat->expired_workers.clear();
    return encode_message(*heartbeat);
  }

  /// Managers do not answer heartbeats, so only a ping reveals a connection that no longer carries them.
  static constexpr Duration kPingInterval = 1s;

  Transport& transport_;
  std::vector<std::string> addresses_;
  std::vector<ConnectionId> connections_;
  std::vector<Buffer> skipped_heartbeats_;  // For each manager: the latest heartbeat, or empty if that was sent.
  FrameHandler frame_handler_;
  TimePoint next_ping_time_;
};

}  // namespace chainps

#pragma once

#include <functional>
#include <string>
#include <vector>

#include "wire/control_messages.h"
#include "wire/thread_channels.h"

namespace chainps {

/// The ServerHeartbeat or the StopNotice of one thread.
struct ThreadReport {
  uint32_t thread_index = 0;
  Buffer frame;
};

/// A server's connections to all managers. Its thread 0 has them.
class ManagerConnections final : public ConnectionHandler {
 public:
  /// The first argument is a channel.
  using FrameHandler = std::function<void(ConnectionId, const Buffer&)>;

  ManagerConnections(Transport& transport, const std::vector<std::string>& addresses, FrameHandler frame_handler);

  /// Reconnects where necessary. Skips a manager for which earlier frames are still queued, and returns false if its
  /// connection is open. `interval` is that of the periodic reports.
  bool send_reports(const std::vector<ThreadReport>& reports, Duration interval = kHeartbeatInterval);

  void handle_open(ConnectionId connection) override;
  void handle_frame(ConnectionId connection, Buffer frame) override;
  void handle_close(ConnectionId connection, CloseReason reason) override;

 private:
  struct Manager {
    std::string address;
    ConnectionId connection{};
    bool is_open = false;
    int64_t unanswered_ping_count = 0;
    std::vector<ThreadReport> skipped_reports;  // The latest, unless those were sent.
  };

  Transport& transport_;
  std::vector<Manager> managers_;
  FrameHandler frame_handler_;
  ChannelDemultiplexer channels_;
  TimePoint next_ping_time_;
};

}  // namespace chainps

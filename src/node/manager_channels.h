#pragma once

#include <memory>
#include <optional>

#include "chain/sibling_threads.h"
#include "node/heartbeat_sender.h"

namespace chainps {

/// One server thread's channels to the managers. Thread 0 has the connections, and relays for the other threads.
class ManagerChannels {
 public:
  /// `map` is the thread's current one.
  ManagerChannels(Transport& transport, const std::vector<std::string>& addresses, const ServerInfo& server,
                  uint32_t thread_index, const ClusterMap& map, BatchPoster post_batch,
                  ManagerConnections::FrameHandler frame_handler);

  void send_report(HeartbeatSender::Report report);
  /// `channel` is one on which the thread has received a frame.
  void send_frame(ConnectionId channel, Buffer frame);
  void handle_relayed_frame(const RelayedManagerFrame& relayed);

 private:
  void route_manager_frame(ConnectionId channel, const Buffer& frame);
  void post_frame(uint32_t thread_index, ConnectionId channel, Buffer frame);

  Transport& transport_;
  uint32_t thread_index_;
  uint32_t thread_count_;
  BatchPoster post_batch_;
  ManagerConnections::FrameHandler frame_handler_;
  std::shared_ptr<int> receipt_ = std::make_shared<int>();  // Each posted frame has a copy until it is handled.
  // Only on thread 0.
  std::optional<ManagerConnections> connections_;
  std::optional<HeartbeatSender> sender_;
};

}  // namespace chainps

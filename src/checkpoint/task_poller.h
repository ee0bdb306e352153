#pragma once

#include <functional>
#include <vector>

#include "checkpoint/messages.h"
#include "ring/cluster_map.h"
#include "wire/transport.h"

namespace chainps {

/// A coordinator's connections to the server threads. It repeats each thread's current request until it is closed.
class CheckpointTaskPoller final : private ConnectionHandler {
 public:
  struct Peer {
    ServerInfo server;
    uint32_t thread_index = 0;
    CheckpointRequest request;
    CheckpointResponse response;  // The latest to the current phase.
    ConnectionId connection{};
    std::optional<CheckpointPhase> unanswered_phase;
    bool is_answer_outdated = false;  // The ranges have changed since the unanswered request.
    TimePoint send_time;
    Status status;           // Its first failure.
    Buffer unsent_manifest;  // Each request takes the next part.
  };

  explicit CheckpointTaskPoller(Transport& transport) : transport_(transport) {}
  ~CheckpointTaskPoller() override;

  /// During the scan. The threads that are among `peers` already keep their tasks, with the new ranges. The failures
  /// of the threads that are no longer among them do not count.
  void set_peers(std::vector<Peer> peers);
  /// `edit_request` adds the phase's arguments.
  void start_phase(CheckpointPhase phase, const std::function<void(Peer&)>& edit_request);
  /// Call it periodically.
  void send_requests();
  /// `phase` is kAbort or kRelease.
  void send_end(CheckpointPhase phase);

  [[nodiscard]] const std::vector<Peer>& get_peers() const { return peers_; }
  [[nodiscard]] bool is_phase_done() const;
  /// The first failure of any peer, with the server's name.
  [[nodiscard]] const Status& get_status() const { return status_; }

 private:
  void handle_frame(ConnectionId connection, Buffer frame) override;
  void handle_close(ConnectionId connection, CloseReason reason) override;
  void record_failure(Peer& peer, const Status& status);

  Transport& transport_;
  std::vector<Peer> peers_;
  Status status_;
};

}  // namespace chainps

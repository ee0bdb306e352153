#pragma once

#include <vector>

#include "session/router.h"

namespace chainps {

/// Makes sure that each commit reaches the ranges that hold the push's fragments. Any request carries the commit.
/// Where none follows shortly, an unreliable CommitNotice does, and only where none follows for long, a kCommit
/// request.
class CommitSender final : public RequestGroup {
 public:
  explicit CommitSender(Router& router);

  /// Records that the ranges of `fragment` need the router's current commit.
  void require_commit(const RequestHeader& fragment);
  void schedule_commits();
  /// Call it when requests have taken or confirmed the commit. It saves the wake-ups that would find nothing to send.
  void postpone_commits();
  /// Periodically sends a commit to each head without a connection, which opens one or reveals a newer map.
  void keep_heads_connected() { reconnect_timer_.fire_within(kAnonymousReconnectInterval); }
  /// Sends a commit to each head that only a gateway reaches, as a sign of life. Gateways relay no heartbeats.
  void notify_silent_heads();
  void cancel_notifications() { silent_head_requests_.cancel_requests(); }
  /// Returns a kCommit request for each range that has not confirmed the commit that it needs.
  [[nodiscard]] std::vector<Buffer> build_flush_requests() const;

 private:
  class UnawaitedRequests final : public RequestGroup {
    using RequestGroup::RequestGroup;
    void handle_reply(const Reply& /*reply*/) override {}
  };

  void handle_reply(const Reply& /*reply*/) override {}
  void send_commits();
  /// Sends one notice, and removes the ranges that it covers from `range_indexes`.
  void send_notice(std::vector<uint32_t>& range_indexes);
  void reconnect_heads();

  Timer timer_;
  Timer reconnect_timer_;
  UnawaitedRequests silent_head_requests_{get_router()};
};

}  // namespace chainps

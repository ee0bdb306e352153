#pragma once

#include <vector>

#include "session/router.h"

namespace chainps {

/// Makes sure that each commit reaches the ranges that hold the push's fragments. Any request carries the commit, so
/// it is sent alone only to the ranges for which no request follows shortly.
class CommitSender final : public RequestGroup {
 public:
  explicit CommitSender(Router& router);

  /// Records that the ranges in `arc` need the router's current commit.
  void require_commit(const Arc& arc);
  void schedule_commits();
  /// Periodically sends a commit to each head without a connection, which opens one or reveals a newer map.
  void keep_heads_connected() { reconnect_timer_.fire_within(kAnonymousReconnectInterval); }
  /// Returns a kCommit request for each range that has not confirmed the commit that it needs.
  [[nodiscard]] std::vector<Buffer> build_flush_requests() const;

 private:
  void handle_reply(const Reply& /*reply*/) override {}
  void send_commits();
  void reconnect_heads();

  Timer timer_;
  Timer reconnect_timer_;
};

}  // namespace chainps

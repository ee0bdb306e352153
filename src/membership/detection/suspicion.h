#pragma once

#include <optional>
#include <set>

#include "membership/detection/observations.h"
#include "membership/detection/server_index.h"

namespace chainps {

/// Suspects a silent server before the failure timeout. A wrong suspicion costs only a catch-up, so each server's
/// timeout is just above the recent or predicted jitter of its heartbeats, and doubles whenever it returns from an
/// eviction. See journal/short-absences.md.
class Suspicion {
 public:
  Suspicion(Duration min_timeout, Duration max_timeout) : min_timeout_(min_timeout), max_timeout_(max_timeout) {}

  /// `gap` is the time between two heartbeats of one thread.
  void record_heartbeat_gap(ServerView& server, Duration gap, TimePoint now) const;
  void record_eviction(ServerView& server, TimePoint now) const;
  void record_readmission(ServerView& server, TimePoint now);
  void record_state_change(ServerId server, TimePoint now);
  /// Call it every kHeartbeatInterval.
  void handle_tick(ServerViews& servers);

  [[nodiscard]] Duration get_timeout(const ServerView& server) const;
  /// Invariant: while most servers of a large cluster are late, no delay below this is a fault. An eviction would add
  /// maps, handshakes and copies to the overload. A failed zone is a minority, and a crash needs no timeout.
  [[nodiscard]] Duration get_overload_timeout() const { return overload_timeout_; }
  [[nodiscard]] bool is_overdue(const ServerView& server, TimePoint now) const;
  /// Whether its silence explains an eviction that takes effect now.
  [[nodiscard]] bool was_recently_silent(const ServerView& server, TimePoint now) const;
  /// Requires a chain neighbour as a second witness. A neighbour does not count the time for which it was paused
  /// itself.
  [[nodiscard]] std::vector<ServerFailure> list_failures(const ClusterMap& map, const ServerViews& servers,
                                                         TimePoint now) const;

 private:
  [[nodiscard]] std::optional<ServerFailure> find_failure(const ClusterMap& map, const ServerViews& servers,
                                                          ServerIndex& index, const ServerView& server,
                                                          bool has_other_failure, TimePoint now) const;
  /// Returns a longer timeout if the eviction of `server` would cost more than a catch-up, and a shorter one if the map
  /// changes anyway.
  [[nodiscard]] Duration get_eviction_timeout(const ClusterMap& map, const ServerViews& servers,
                                              const ServerView& server, bool has_other_failure, TimePoint now) const;

  Duration min_timeout_;
  Duration max_timeout_;
  Duration common_jitter_{};
  Duration overload_timeout_{};
  Duration common_backoff_timeout_{};
  bool is_large_cluster_ = false;
  // The latest run of state changes, none of which was kBurstTimeout after the one before.
  std::set<ServerId> changed_servers_;  // Only as many as make a burst.
  TimePoint last_change_time_;
  TimePoint burst_start_time_;  // When that run became a burst.
};

}  // namespace chainps

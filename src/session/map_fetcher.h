#pragma once

#include "session/manager_caller.h"
#include "session/route_table.h"

namespace chainps {

/// Decides when to ask for a newer cluster map, and whom. It prefers servers, which outnumber the managers.
class MapFetcher {
 public:
  /// `managers` may be null.
  MapFetcher(Transport& transport, RouteTable& routes, ManagerCaller* managers);

  /// Fetches `version` from the first server that announces it, and from others if that does not answer.
  void handle_announcement(ConnectionId sender, MapVersion version);
  /// Polls soon, because a request is stalled and an announcement may have been lost.
  void schedule_poll();
  void record_reply(ConnectionId sender, Duration smoothed_latency) {
    last_reply_sender_ = sender;
    reply_latency_ = smoothed_latency;
  }
  /// Whether a server has announced a map that has not arrived yet.
  [[nodiscard]] bool is_outdated() const { return routes_.get_map().version < announced_version_; }
  void stop() { timer_.cancel(); }

 private:
  /// What the RetryBudget adds to the interval between two requests for a map. It is 0 for few clients.
  [[nodiscard]] Duration get_pacing() const;
  void fetch_announced_map();
  void poll_map();

  Transport& transport_;
  RouteTable& routes_;
  ManagerCaller* managers_;
  MapVersion announced_version_{};
  ConnectionId announcer_{};   // Of announced_version_, until it has been asked.
  TimePoint next_fetch_time_;  // Until then, a map is probably in transit.
  TimePoint next_poll_time_;
  Duration reply_latency_{};
  bool is_poll_scheduled_ = false;
  uint64_t poll_number_;  // Starts at a random value, so that clients do not ask the managers at the same time.
  ConnectionId last_reply_sender_{};
  Timer timer_;
};

}  // namespace chainps

#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "membership/detection/observations.h"
#include "membership/detection/server_view.h"

namespace chainps {

/// Finds a server that is persistently slower than its peers. Every push touches every range, so it delays all workers.
///
/// Overload also queues at one server, and replacing that one would only add the load of a copy. So queues are no
/// evidence, but only three causes that a spare would not share: network delay, packet loss and waiting for a CPU.
///
/// The server is evicted rather than drained, because a draining member delays every push until its copies end. Time is
/// counted in ticks, so a pause of the manager is no evidence. See journal/slow-servers.md.
class SlowServerDetector {
 public:
  /// `map` and `servers` are the manager's current ones. Heartbeats older than `report_lifetime` are ignored.
  SlowServerDetector(const ClusterMap& map, const ServerViews& servers, Duration report_lifetime)
      : map_(map), servers_(servers), report_lifetime_(report_lifetime) {}

  /// Call it every `interval`.
  void handle_tick(TimePoint now, Duration interval = kHeartbeatInterval);
  [[nodiscard]] std::optional<ServerFailure> find_failure() const;
  /// Returns why an evicted server may not return yet, or an empty string.
  [[nodiscard]] std::string describe_exclusion(ServerId server) const;
  /// Returns the servers that were evicted as slow and have not served since. A spare cannot show that it has
  /// recovered.
  [[nodiscard]] std::set<ServerId> list_replaced_servers() const;

 private:
  struct Record {
    Duration slow_time{};  // Rises while it is slow and replaceable, and otherwise falls.
    std::string reason;    // From the latest tick at which it was slow.
    Duration remaining_exclusion{};
    bool is_replaced = false;
  };

  void update_evicted_server(ServerId server, Record& record, Duration interval);
  [[nodiscard]] bool can_replace(ServerId server) const;

  const ClusterMap& map_;
  const ServerViews& servers_;
  Duration report_lifetime_;
  std::map<ServerId, Record> records_;
  /// Doubles with each eviction, and falls slowly. All servers share it, because a wrong verdict repeats on another.
  Duration exclusion_{};
};

}  // namespace chainps

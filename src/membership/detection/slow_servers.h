#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "membership/detection/observations.h"
#include "membership/detection/server_speed.h"

namespace chainps {

/// Finds a server that is persistently slower than its peers. Every push touches every range, so it delays all workers.
///
/// Overload also queues at one server, and replacing that one would only add the load of a copy. So the evidence is a
/// cause that a spare would not share: network delay, packet loss, waiting for a CPU, or lag that the server's traffic
/// does not explain. While the cluster keeps most of its throughput, the server first gets time to shed load or
/// recover.
///
/// Invariant: an eviction takes the server's load away for at least kMinExclusion. It would otherwise cost two copies
/// and change nothing. So it happens only while nothing would end that exclusion early: see is_needed().
///
/// The server is evicted rather than drained, because a draining member delays every push until its copies end. Time is
/// counted in ticks, so a pause of the manager is no evidence. See journal/slow-servers.md.
class SlowServerDetector {
 public:
  /// `map` and `servers` are the manager's current ones.
  SlowServerDetector(const ClusterMap& map, const ServerViews& servers, Duration failure_timeout)
      : map_(map), servers_(servers), failure_timeout_(failure_timeout) {}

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
    Duration slow_time{};              // Rises while it is slow and replaceable, and otherwise falls.
    std::string reason;                // From the latest tick at which it was slow.
    bool is_due = false;               // At the latest tick, `slow_time` had reached the timeout.
    double unimpaired_throughput = 0;  // The decaying peak of the throughput since its links began to lag.
    Duration remaining_exclusion{};
    bool is_replaced = false;
    TimePoint eviction_time;  // Of a replaced server.
  };

  void update_evicted_server(ServerId server, Record& record, TimePoint now, Duration interval);
  [[nodiscard]] bool has_slow_verdict(ServerId server) const;
  /// With `may_replace_slow_server`, the vacancy of a server that was evicted as slow before it does not count.
  [[nodiscard]] bool is_needed(ServerId server, bool may_replace_slow_server = true) const;
  /// Returns the number of spares that could replace `server` now.
  [[nodiscard]] size_t count_replacements(ServerId server) const;
  /// Whether the other servers could take the replicas of `server` now.
  [[nodiscard]] bool can_redistribute(ServerId server) const;

  const ClusterMap& map_;
  const ServerViews& servers_;
  Duration failure_timeout_;
  std::map<ServerId, Record> records_;
  MapVersion verdict_map_version_{};  // Record::is_due holds only for this map.
  /// Doubles with each eviction, and falls slowly. All servers share it, because a wrong verdict repeats on another.
  Duration exclusion_{};
};

}  // namespace chainps

#pragma once

#include <map>
#include <variant>

#include "node/manager_connections.h"
#include "wire/control_messages.h"
#include "wire/stop_messages.h"

namespace chainps {

/// Sends the managers the latest reports of all threads of a server, in one write. It runs on thread 0.
///
/// A thread that is stuck delivers no new report, so the managers take the server for silent. A large cluster sends
/// less often, unless a report has news. See journal/control-plane.md.
class HeartbeatSender {
 public:
  using Report = std::variant<ServerHeartbeat, StopNotice>;

  /// `map` is the thread's current one.
  HeartbeatSender(Transport& transport, ManagerConnections& managers, const ClusterMap& map)
      : transport_(transport), managers_(managers), map_(map) {}

  /// Each thread delivers one at least every kHeartbeatInterval. Those of thread 0 drive the periodic writes.
  void record_report(uint32_t thread_index, Report report, TimePoint build_time);

 private:
  struct Thread {
    Report report;
    TimePoint build_time;
    uint64_t state_hash = 0;
    bool is_sent = false;
  };

  [[nodiscard]] Duration get_interval() const;
  void send_reports();

  Transport& transport_;
  ManagerConnections& managers_;
  const ClusterMap& map_;
  std::map<uint32_t, Thread> threads_;
  TimePoint start_time_ = transport_.get_time();
  TimePoint send_time_;
  TimePoint deadline_;  // By which the managers expect the next write.
  Timer send_timer_{transport_, [this] { send_reports(); }};
};

}  // namespace chainps

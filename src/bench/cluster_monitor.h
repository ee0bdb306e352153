#pragma once

#include <memory>
#include <mutex>

#include "bench/history.h"
#include "net/cluster_file.h"
#include "net/event_loop.h"
#include "session/manager_caller.h"
#include "wire/admin_messages.h"

namespace chainps::bench {

bool has_joiner(const ClusterMap& map);
/// Counts the ranges that are stalled, or lack a member although enough servers are reachable or, by
/// `min_server_count`, should be.
size_t count_unhealthy_ranges(const StatusResponse& status, size_t min_server_count);
/// Returns the values and optimizer state of all members and joiners.
uint64_t count_state_bytes(const StatusResponse& status);
/// Appends to `trace` what changed from `previous` to `current`.
void record_changes(const StatusResponse& previous, const StatusResponse& current, double time_s, ClusterTrace& trace);

/// Follows the status of a cluster on a thread of its own. Thread-safe.
class ClusterMonitor {
 public:
  /// Throws if no manager answers. Only shard 0, whose trace a merged report uses, records precise times.
  ClusterMonitor(const ClusterFile& cluster, Shard shard);

  [[nodiscard]] std::shared_ptr<const StatusResponse> get_status() const;
  /// Discards the trace so far. Times in the new one are relative to `start_time`.
  void start_trace(TimePoint start_time);
  [[nodiscard]] ClusterTrace get_trace() const;

 private:
  void request_status();
  void adopt_status(StatusResponse status);
  void record_serving_status();

  Duration poll_interval_;

  mutable std::mutex mutex_;
  std::shared_ptr<const StatusResponse> status_;
  std::shared_ptr<const StatusResponse> serving_status_ = status_;  // The latest without a stalled range.
  TimePoint serving_time_;
  TimePoint start_time_;
  ClusterTrace trace_;

  EventLoop loop_;
  ManagerCaller managers_;
  Timer poll_timer_;
  LoopThread thread_;
};

}  // namespace chainps::bench

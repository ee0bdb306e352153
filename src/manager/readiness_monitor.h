#pragma once

#include <functional>
#include <mutex>
#include <thread>

#include "manager/etcd_client.h"
#include "wire/admin_messages.h"

namespace chainps {

/// Decides, on its own thread, whether a rolling restart may proceed from this manager to the next one.
///
/// Invariant: once a manager is ready, the stop of one other neither ends etcd's quorum, nor causes an election that
/// the managers must take for a restart of most members (see EtcdContinuity). That needs:
///  - This manager's member votes, and the managers have confirmed the current term.
///  - This manager is connected to each member that another manager is connected to, and they all to its member. Their
///    resolvers may return an earlier address for a while.
class ReadinessMonitor {
 public:
  using StatusQuery = std::function<StatusResponse()>;

  /// `on_ready` runs on the monitor's thread whenever the manager becomes ready.
  ReadinessMonitor(ClusterFile cluster, size_t manager_index, StatusQuery query_status, std::function<void()> on_ready);

  /// Thread-safe. An error has the reason.
  [[nodiscard]] Status get_readiness() const;

 private:
  void update_readiness(const std::stop_token& stop_token);
  void check_connections() const;

  ClusterFile cluster_;
  size_t manager_index_;
  StatusQuery query_status_;
  std::function<void()> on_ready_;
  EtcdClient etcd_;  // Of this manager's own member, if it has one.
  mutable std::mutex mutex_;
  Status readiness_{StatusCode::kUnavailable, "the manager is starting"};
  std::jthread thread_;
};

}  // namespace chainps

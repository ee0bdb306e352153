#pragma once

#include <functional>
#include <thread>

#include "manager/restore_records.h"
#include "wire/admin_messages.h"

namespace chainps {

/// Completes the restore that has created the manager's cluster, on its own thread: it stores the tables, has the
/// servers load their shares, awaits the acknowledgements, and then admits workers.
///
/// Every manager has one, and there is no leader. Each step may be repeated, and each write to etcd is conditional on
/// the manager's generation, so a manager that resumes after a later restore changes nothing.
class RestoreDriver {
 public:
  /// Returns the manager's status while it considers a restore unfinished.
  using StatusSource = std::function<std::optional<StatusResponse>()>;
  using StatusHandler = std::function<void(RestoreStatus)>;

  RestoreDriver(ClusterFile cluster, std::filesystem::path cluster_file, std::shared_ptr<EtcdGeneration> generation,
                StatusSource status_source, StatusHandler status_handler);

 private:
  void drive_restore(const std::stop_token& stop_token);
  /// Runs the restore's follow-up if the command does not.
  void finish_follow_up();
  /// Replaces a cluster that has lost loaded rows, unless that has happened too often.
  void restart_restore(const ClusterMap& map, const RestoreProgress& progress);

  ClusterFile cluster_;
  std::filesystem::path cluster_file_;
  StatusSource status_source_;
  StatusHandler status_handler_;
  EtcdClient etcd_;
  bool may_have_follow_up_ = true;  // It is stored before its generation begins.
  std::optional<TimePoint> follow_up_time_;
  std::jthread thread_;
};

}  // namespace chainps

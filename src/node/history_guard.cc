#include "node/history_guard.h"

#include <algorithm>

#include "base/containers.h"
#include "base/error.h"
#include "base/test_hooks.h"

namespace chainps {

// Invariant: a server keeps what it may have acknowledged under a lost map. Under the recovered map it would delete
// that data, or merge a log whose indexes the other branch has given to other entries.
Status HistoryGuard::check_successor(const ClusterMap& next) {
  // A map on the same branch lists every recovery that has continued from an earlier version.
  const auto recovery = std::ranges::find_if(next.recoveries, [this](const MapRecovery& entry) {
    return entry.base_version < map_.version && !contains_value(map_.recoveries, entry);
  });
  if (recovery == next.recoveries.end() || recovery->basis == RecoveryBasis::kLiveWitnesses || !holds_ranges())
    return {};
  record_probe("abandoned_history_kept");
  abandoning_recovery_ = *recovery;
  return describe_fork();
}

bool HistoryGuard::record_suspension(const ServiceSuspension& suspension) {
  if (suspension.cluster_id != map_.cluster_id || suspension_end_time_ == TimePoint::max()) return false;
  const bool was_serving = check_service().is_ok();
  suspension_reason_ = suspension.reason;
  suspension_end_time_ = suspension.reason.code == StatusCode::kWrongCluster
                             ? TimePoint::max()
                             : transport_.get_time() + ServiceSuspension::kDuration;
  return was_serving;
}

Status HistoryGuard::check_service() const {
  if (transport_.get_time() < suspension_end_time_) return suspension_reason_;
  return abandoning_recovery_ ? describe_fork() : Status{};
}

bool HistoryGuard::holds_ranges() const {
  return std::ranges::any_of(map_.servers, [this](const ServerRecord& record) {
    return info_.has_promises_of(record.info) && map_.count_held_ranges(record.info.id) > 0;
  });
}

Status HistoryGuard::describe_fork() const {
  return make_status(StatusCode::kConflict,
                     "this server has data of map {}, but the cluster has continued from map {}; it keeps that data",
                     map_.version, abandoning_recovery_->base_version);
}

}  // namespace chainps

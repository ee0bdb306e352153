#include "etcd/member_monitor.h"

#include "base/containers.h"
#include "base/log.h"
#include "etcd/keyspace.h"
#include "etcd/membership.h"
#include "etcd/recreation.h"
#include "etcd/survey.h"

namespace chainps {
namespace {

/// Many times the duration of a start and an election.
constexpr Duration kDeadlockTimeout = 10s;
constexpr Duration kSuccessorCheckInterval = 3s;
constexpr Duration kRecordCheckInterval = 10s;
constexpr Duration kRecordReadTimeout = 1s;

/// Throws kUnavailable unless the member has a quorum.
bool has_corrupt_record(const ClusterFile& cluster, size_t member_index) try {
  EtcdConnection connection(cluster, cluster.etcd_endpoints.at(member_index));
  EtcdKeyspace(connection, cluster.etcd_prefix, kRecordReadTimeout).verify_values();
  return false;
} catch (const CorruptEtcdValue&) {
  return true;
}

}  // namespace

bool EtcdMemberMonitor::check_restart() {
  if (check_successor()) return true;
  if (!has_etcd_quorum(cluster_, member_index_)) {
    next_record_check_time_ = {};
    return check_quorum();
  }
  deadlock_time_.reset();
  return check_records();
}

// Members that were only cut off during `recover-etcd` keep their quorum, and the managers would alternate between two
// etcd clusters.
bool EtcdMemberMonitor::check_successor() {
  if (TimePoint::clock::now() < next_successor_check_time_) return false;
  const std::optional<EtcdMembership::LocalView> view = EtcdMembership::fetch_local_view(cluster_, member_index_);
  for (size_t index = 0; view && index < cluster_.etcd_peers.size(); ++index) {
    if (index == member_index_ || !is_in_successor_cluster(cluster_, index, view->cluster_id)) continue;
    write_warning("etcd member {} restarts, because the new etcd cluster of member {} has replaced its own",
                  member_index_, index);
    return true;
  }
  next_successor_check_time_ = TimePoint::clock::now() + kSuccessorCheckInterval;
  return false;
}

bool EtcdMemberMonitor::check_quorum() {
  const EtcdMemberReports reports = survey_etcd_members(cluster_, member_index_, std::nullopt);
  bool is_deadlocked = reports[member_index_].is_running() &&
                       find_element(reports, EtcdMemberPhase::kUnreachable, &EtcdMemberReport::phase) == nullptr;
  for (size_t index = 0; index < reports.size() && is_deadlocked; ++index)
    is_deadlocked = !reports[index].is_running() || !has_etcd_quorum(cluster_, index);
  const TimePoint now = TimePoint::clock::now();
  deadlock_time_ = is_deadlocked ? std::optional(deadlock_time_.value_or(now)) : std::nullopt;
  if (!is_deadlocked) return false;
  if (must_restart_running_members(reports)) {
    write_warning("etcd member {} restarts, because the others wait to create a new etcd cluster", member_index_);
  } else if (now - *deadlock_time_ >= kDeadlockTimeout) {
    // A failure during a change of the membership can leave voters that have no data, or that all take for learners.
    write_warning("etcd member {} restarts, because all members have answered for {} s without forming a quorum",
                  member_index_, kDeadlockTimeout / 1s);
    directory_.mark_as_deadlocked();
  } else {
    return false;
  }
  deadlock_time_.reset();
  return true;
}

// Raft does not repair a member's database, and a swap that fails only there would let it diverge for good.
bool EtcdMemberMonitor::check_records() try {
  if (TimePoint::clock::now() < next_record_check_time_) return false;
  if (!has_corrupt_record(cluster_, member_index_)) {
    next_record_check_time_ = TimePoint::clock::now() + kRecordCheckInterval;
    return false;
  }
  // It can only rejoin while the others have a quorum without it, and should only if one of them is intact.
  bool has_intact_peer = false;
  for (size_t index = 0; index < cluster_.etcd_endpoints.size(); ++index) {
    if (index != member_index_ && !has_corrupt_record(cluster_, index)) has_intact_peer = true;
  }
  if (!has_intact_peer) return false;
  write_warning("etcd member {} restarts without its data, which has a corrupt record", member_index_);
  directory_.set_failed_start_count(1);
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace chainps

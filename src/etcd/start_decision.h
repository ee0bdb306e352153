#pragma once

#include <string>
#include <vector>

#include "etcd/directory.h"

namespace chainps {

enum class EtcdMemberPhase : uint8_t {
  kUnreachable,
  kWaiting,  // It has not started etcd yet.
  kLearner,
  kVoter,
};

struct EtcdMemberReport {
  EtcdMemberPhase phase = EtcdMemberPhase::kUnreachable;
  EtcdDirectoryState directory;  // A running member reports only `log.cluster_id`.
  size_t voter_count = 0;        // In the configuration of a running member.

  [[nodiscard]] bool is_running() const {
    return phase == EtcdMemberPhase::kLearner || phase == EtcdMemberPhase::kVoter;
  }
};

using EtcdMemberReports = std::vector<EtcdMemberReport>;  // By member index.

enum class EtcdStartAction : uint8_t {
  kWait,          // Until the reports change, or the others have a quorum to join.
  kCreate,        // A new, empty cluster.
  kResume,        // From the member's data.
  kRecreate,      // A new cluster with the keys of the member's data, which may lack committed writes.
  kSetDataAside,  // etcd can open no member's data. The managers refill a new cluster from the servers.
};

struct EtcdStartDecision {
  EtcdStartAction action = EtcdStartAction::kWait;
  std::string description;  // Continues "etcd member N ".
};

/// Decides how the waiting member `member_index` starts if the others have no quorum. A pure function.
///
/// Invariant: one old or empty directory cannot lose a committed write. That write may be in only one other directory,
/// so nothing starts until every member has reported. Then only a bare majority runs, which includes the most advanced
/// waiting member. A leader needs all of its votes, and so has the most advanced log of all.
EtcdStartDecision decide_etcd_start(const EtcdMemberReports& reports, size_t member_index);

/// Whether the running members can regain no quorum, so that a new cluster must be created from the most advanced data.
/// A member reveals the position of its log only while it waits.
bool must_restart_running_members(const EtcdMemberReports& reports);

/// Returns the waiting members that have data of the current etcd cluster, the most advanced first.
std::vector<size_t> rank_waiting_members(const EtcdMemberReports& reports);

}  // namespace chainps

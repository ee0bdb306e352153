#pragma once

#include <optional>
#include <string>

#include "membership/decision/move_budget.h"
#include "membership/detection/observations.h"

namespace chainps {

/// Why a range gets a new epoch.
enum class EpochCause : uint8_t {
  // Repairs, which may interrupt a copy.
  kNoReachableMember,
  kRebuildFinished,
  kParticipantFailed,
  kStreamBroken,
  kJoinerOutOfMemory,
  kJoinerCutOff,
  kIsolatedMemberFailed,
  kServerAvailable,
  kFormerMemberReturned,
  kFirstJoinerCaughtUp,
  // Steps towards the target chain, which wait for the copies to end.
  kJoinersCaughtUp,
  kSoleMemberRelief,
  kRingOrder,
  kCheckpointSaved,
};

struct RangeDecision {
  RangeConfig range;
  std::optional<EpochCause> cause;  // Set if and only if `range` has a new epoch.
};

/// Returns the next step of `range` towards `target_chain`, given the server states of `map`.
///
///   Condition                                        New epoch
///   a participant is unavailable                     without it, and with joiners up to replica_count participants
///   every joiner has caught up                       with them as members, and without the surplus members
///   a joiner of a sole member has caught up          with it as a member, and the same other joiners
///   a former member has returned, and can catch up   with it as a joiner, instead of one outside the target chain
///   a copy stream broke                              with the same participants
///   a joiner has run out of memory                   with another joiner, or with none
///   no joiner, and the chain is not the target       with the missing servers as joiners, or else in target order
///   no complete replica is available                 a rebuild, given a former member and enough joiner logs
///   the rebuild target has caught up                 with it as the only member
///   a checkpoint has a range that came from files    with the same members, but no longer synced
///
/// If no server with enough memory can replace a participant, two serve. One serves alone only with memory durability,
/// and after crash verdicts on all others. Otherwise the range waits. Either epoch is synced: see
/// ClusterMap::record_serving_epoch(). A range that has all its members gets only the joiners that `budget` permits.
RangeDecision decide_range(const ClusterMap& map, const RangeConfig& range, std::vector<ServerId> target_chain,
                           const Observations& observations, const MoveBudget& budget);

/// Returns the log text for the epoch that follows `previous`.
std::string describe_epoch_cause(const ClusterMap& map, const RangeConfig& previous, EpochCause cause);

}  // namespace chainps

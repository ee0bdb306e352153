#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "membership/detection/server_view.h"
#include "membership/detection/stored_replicas.h"
#include "ring/chain_planner.h"
#include "wire/control_messages.h"

namespace chainps {

struct ServerFailure {
  ServerId server{};
  ServerState state = ServerState::kEvicted;  // kEvicted, kCrashed, kStopping or kStopped.
  std::string reason;
  bool may_have_stopped = false;  // See ServerRecord.

  bool operator==(const ServerFailure&) const = default;
};

struct PhaseReport {
  RangeId range{};
  Epoch epoch{};
  ServerId server{};
  ReplicaPhase phase{};

  auto operator<=>(const PhaseReport&) const = default;
};

using PhaseReports = std::set<PhaseReport>;

/// Former members that can become members again with less traffic than a copy.
using CatchUpCandidates = std::set<std::pair<RangeId, ServerId>>;

/// The members of a range that can continue on the evicted side of a cut.
struct IsolatedChain {
  std::vector<ServerId> members;
  std::vector<ServerId> peers;  // The other evicted servers that the first member reaches.

  bool operator==(const IsolatedChain&) const = default;
};

using IsolatedRanges = std::map<RangeId, IsolatedChain>;

/// What all members of a range have reported in its current epoch. See merge_decision.h.
struct MergeReports {
  std::map<RangeId, LogIndex> sealed_indexes;
  std::set<RangeId> completed_merges;
  bool is_seal_overdue = false;

  bool operator==(const MergeReports&) const = default;
};

/// See membership/decision/voters.h.
enum class VoterChange : uint8_t { kNone, kAwaited, kConfirmed };

/// What one manager has observed and the map does not reflect yet. Constant in a stable cluster.
struct Observations {
  std::vector<ServerFailure> failures;
  std::vector<ServerInfo> candidates;  // Reachable servers that the map lacks or lists as evicted.
  PhaseReports reports;                // Only the phases that call for a decision.
  ShareLimits share_limits;
  bool has_recent_registration = false;  // More servers may follow, and adding them together copies less.
  std::vector<ServerId> false_crashes;   // Alive, although the map lists them as crashed.
  std::set<ServerId> recent_crashes;     // Their verdicts are too new to report a range lost.
  std::set<ServerId> slow_servers;       // They were replaced for that, so other spares are used first.
  StoredReplicas stored_replicas;
  CatchUpCandidates catch_up_candidates;
  std::set<ServerId> witnessed_crashes;              // They ended too soon after a heartbeat for an orderly stop.
  IsolatedRanges isolated_ranges;                    // Their members are evicted, but connected with each other.
  std::map<RangeId, Epoch> snapshot_epochs;          // Every member has a snapshot of this synced epoch or a later one.
  std::map<RangeId, LogIndex> last_applied_indexes;  // See RangeConfig::min_rebuilt_index.
  bool has_recent_stop_drain = false;     // The other servers may be about to stop too, so no planned move starts.
  std::set<std::string> backoff_domains;  // Failure domains whose idle servers may not displace a serving one yet.
  bool is_map_idle = false;         // It has not changed for so long that absent servers are no longer expected back.
  bool defers_rebalancing = false;  // The cluster is overloaded, and splits and copies would add to that.
  std::set<ServerId> heard_absent_servers;  // Only while the map is idle. They do not serve, but are still running.
  MapVersion checkpoint_map_version{};      // In which this cluster's newest saved checkpoint began.
  std::set<ServerId>
      silent_servers;  // Only with `failures`. They may have failed too, so they are the last substitutes.
  MergeReports merge_reports;
  VoterChange voter_change = VoterChange::kNone;

  bool operator==(const Observations&) const = default;
};

}  // namespace chainps

#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "net/cluster_file.h"
#include "wire/listing_messages.h"

// Calls for tools. Each throws kTimeout if it makes no progress for `timeout`.
namespace chainps {

struct NamedWorker {
  WorkerId id{};
  /// Set if its session is compacted: it has closed, or has long been disconnected.
  std::optional<ResolvedSession> inactive_session;
  std::vector<Arc> copy_arcs;  // Of the other ranges to which a split has copied the record of that session.

  /// Whether a manager may have compacted the session. Such a worker may be alive, and only cut off.
  [[nodiscard]] bool has_expired() const {
    if (!inactive_session) return false;
    const Ballot& ballot = inactive_session->ballot;
    // A merge replaces the ballot with a higher one that names no client. That of a restore has round 1.
    const bool is_merged = ballot.recoverer == ClientId{} && ballot.round > 1;
    return is_merged || (to_underlying(ballot.recoverer) & kToolClientBit) != 0;
  }
};

std::vector<NamedWorker> list_named_workers(const ClusterFile& cluster, Duration timeout);

/// Deletes the records of those `workers` that were inactive and have not connected since. Returns their number.
size_t forget_inactive_workers(const ClusterFile& cluster, const std::vector<NamedWorker>& workers, Duration timeout);

/// Completes or discards the workers' staged pushes, then deletes all their records. It supersedes a worker that
/// runs. It may be repeated after any failure.
void forget_workers(const ClusterFile& cluster, const std::vector<WorkerId>& workers, Duration timeout);

}  // namespace chainps

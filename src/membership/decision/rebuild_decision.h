#pragma once

#include <optional>

#include "membership/detection/observations.h"

// Which former member and joiner logs can rebuild a range that has no reachable member. With durability = "disk", the
// data of a crashed server counts too, once another process has started on its data directory. But a disk does not
// prove that it is current, so files are used only once enough others have been compared with them. With durability =
// "memory", the same holds for the files of synced epochs.
namespace chainps {

/// A rebuild, or what it waits for. It is empty while no replica is readable.
struct RebuildPlan {
  std::optional<Rebuild> rebuild;
  bool is_reading_files = false;
  bool skips_absent_disk = false;         // `rebuild` relies on files, and a further disk may return with newer ones.
  std::vector<ServerId> missing_servers;  // Their data must return, or an operator must remove them.
};

/// Returns `range` with the failures that the servers of its rebuild have reported, and without those of dead servers.
/// With memory durability, a rebuild has also failed if it ends before an index that a server is known to have applied.
RangeConfig record_rebuild_failures(const ClusterMap& map, RangeConfig range, const Observations& observations);

/// Whether `range` has a rebuild whose servers are all available and have reported no failure.
bool is_rebuild_running(const ClusterMap& map, const RangeConfig& range);

/// Plans a rebuild by available servers, on the most advanced replica. The last members of `range` are its former
/// members.
RebuildPlan plan_rebuild(const ClusterMap& map, const RangeConfig& range, const StoredReplicas& stored_replicas);

/// Whether a rebuild would be possible if every unreachable or stopped server returned.
bool may_be_rebuilt(const ClusterMap& map, const RangeConfig& range);

/// Like may_be_rebuilt(), but the data directories of crashed servers may return too, with the files of a synced epoch
/// or of an unheard stop. `range` has no available member.
bool may_be_recovered(const ClusterMap& map, RangeConfig range, const StoredReplicas& stored_replicas);

}  // namespace chainps

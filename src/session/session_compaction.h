#pragma once

#include <vector>

#include "ring/cluster_map.h"
#include "session/request_group.h"

// A named worker's commit must outlive its process, but one record is enough for that, because a recovery takes the
// highest commit of all ranges. Compaction deletes all its records except that of its home range. Otherwise every copy
// of a range would carry a record for each worker id that the cluster has ever seen.
namespace chainps {

/// A request with this arc goes to the worker's home range.
inline Arc get_home_arc(WorkerId worker) { return {get_home_position(worker), get_home_position(worker)}; }

/// The home range must have confirmed that it holds `commit` under `ballot`, and no later push may be staged under that
/// ballot. A recovery with a higher ballot then finds the commit there, whichever other records it finds deleted.
inline std::vector<Buffer> build_compaction_requests(const ClusterMap& map, WorkerId worker, const Ballot& ballot,
                                                     const Commit& commit) {
  std::vector<Buffer> requests;
  for (const RangeConfig& range : map.ranges) {
    if (range.arc.contains(get_home_position(worker))) continue;
    requests.push_back(make_request({.operation = Operation::kCloseSession,
                                     .arc = range.arc,
                                     .worker = worker,
                                     .ballot = ballot,
                                     .commit = commit}));
  }
  return requests;
}

}  // namespace chainps

#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "chainps/status.h"
#include "checkpoint/manifest.h"
#include "ring/cluster_map.h"

// A restore divides a checkpoint into parts. Part i is range i of the manifest, and the last part is the sessions of
// the named workers. A server's share is the parts that it verifies or loads.
//
// Invariant: loading a part again, at any time, changes nothing, because it creates only absent rows and uses the
// lowest ballot. Any number of managers may therefore assign shares at once, and need not agree.
namespace chainps {

using PartIndex = uint32_t;

inline PartIndex count_parts(const Manifest& manifest) { return manifest.ranges.size() + 1; }

/// A call to thread 0 of a server, without a hello. The server abandons a job that nobody has polled for a while.
struct ShareRequest {
  static constexpr FrameType kType = FrameType::kShareRequest;
  uint64_t job_id = 0;
  std::string location;  // Empty if the caller only checks that the server runs.
  CheckpointId checkpoint{};
  ClusterId target_cluster{};           // Receives the rows. With 0 they are only verified.
  std::vector<PartIndex> share;         // Replaces the previous one, unless it is empty.
  std::vector<TableId> skipped_tables;  // Their rows are not loaded.
};

struct ShareResponse {
  static constexpr FrameType kType = FrameType::kShareResponse;

  struct FinishedPart {
    PartIndex index = 0;
    std::vector<uint64_t> row_counts;  // By index in the manifest's tables. Only from a verification.
  };

  bool has_listed_files = false;
  std::vector<PartIndex> held_parts;  // Sorted. Those of which it has a file that has not proved unreadable.
  std::vector<FinishedPart> finished_parts;
  std::string file_error;  // Why it lacks the manifest, or why a file was unreadable.
  std::string load_error;  // Why the last part has failed, although its file is intact. The server tries again.

  /// Returns the first of `parts` of which it is known to have no file.
  [[nodiscard]] std::optional<PartIndex> find_unheld_part(const std::vector<PartIndex>& parts) const;
};

using ShareResponses = std::map<ServerId, ShareResponse>;

struct SharePlan {
  bool is_complete = false;  // All servers have listed their files. Until then the other fields are empty.
  std::map<ServerId, std::vector<PartIndex>> shares;
  std::vector<PartIndex> unheld_parts;  // Unfinished, and no server has a file of them.
};

/// Divides the unfinished parts evenly among their holders. Finishing a part moves no other part to another server.
SharePlan plan_shares(PartIndex part_count, const std::set<PartIndex>& finished_parts, const ShareResponses& responses);

/// Returns the memory of the rows and indexes of one replica of a new cluster. `row_counts` is by table.
uint64_t estimate_replica_bytes(const std::vector<TableRecord>& tables, const std::vector<uint64_t>& row_counts,
                                uint32_t range_count);

/// Whether `server`, whose cluster has `map`, is a spare in the cluster that replaces it. A spare that has replaced a
/// server keeps serving, and a drained server gets no replicas back.
bool is_spare_after_restore(const ClusterMap& map, const ServerInfo& server);

}  // namespace chainps

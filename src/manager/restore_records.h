#pragma once

#include "checkpoint/restore_shares.h"
#include "manager/etcd_client.h"
#include "membership/map_record.h"
#include "membership/restore_acknowledgements.h"

// The etcd records of a restore. The functions throw Error.
namespace chainps {

/// Takes effect with the transaction that stores a map whose origin has this `id`.
struct RestoreRequest {
  static constexpr const char* kKey = "restore-request";

  uint64_t id = 0;
  std::string location;  // Empty for an empty model.
  CheckpointId checkpoint{};
  int64_t unix_time_s = 0;  // Of the checkpoint.
  PartIndex part_count = 0;
  std::vector<TableRecord> tables;
  std::vector<AwaitedGroup> awaited_groups;

  [[nodiscard]] ShareRequest make_load_job(ClusterId cluster) const {
    return {
        .job_id = to_underlying(cluster), .location = location, .checkpoint = checkpoint, .target_cluster = cluster};
  }
};

struct RestoreProgress {
  static constexpr const char* kKey = "restore-progress";

  uint64_t restore_generation = 0;      // Of the cluster that has `loaded_parts`.
  std::vector<PartIndex> loaded_parts;  // Sorted.
  bool is_acknowledged = false;         // A server of each awaited group has ended.
  uint32_t attempt_count = 1;           // The clusters that have been created for the request.
};

/// Decodes the result of an operation on kMapKey.
MapRecord decode_stored_map(const StoreResult& result);

/// Replaces the cluster whose map record is `stored_record` by one that admits no worker and has no table yet, in one
/// transaction that starts a new generation of etcd. Returns false if the record has changed.
bool replace_stored_cluster(EtcdClient& etcd, const std::string& stored_record, const ClusterMap& new_map,
                            RestoreProgress progress);

/// Adds `update` to the stored progress, unless that belongs to another generation. Returns the stored progress.
RestoreProgress record_restore_progress(EtcdClient& etcd, const RestoreProgress& update);

}  // namespace chainps

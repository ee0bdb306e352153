#pragma once

#include "checkpoint/restore_shares.h"
#include "manager/etcd_client.h"
#include "membership/store/map_record.h"
#include "membership/store/restore_acknowledgements.h"

// The etcd records of a restore. The functions throw Error.
namespace chainps {

/// The tables that a rollback keeps. Their rows come from a checkpoint of the cluster that it replaces.
struct KeptTables {
  std::string location;
  CheckpointId checkpoint{};
  PartIndex range_count = 0;
  std::vector<TableId> skipped_tables;  // All others of that checkpoint.
};

/// The parts of one checkpoint of a restore.
struct LoadSource {
  ShareRequest job;
  PartIndex first_part = 0;  // Among those of all sources.
  PartIndex part_count = 0;
};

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
  std::vector<TableId> skipped_tables;  // Of the checkpoint at `location`.
  std::optional<KeptTables> kept_tables;

  [[nodiscard]] ShareRequest make_load_job(ClusterId cluster) const {
    return {to_underlying(cluster), location, checkpoint, cluster, {}, skipped_tables};
  }
  [[nodiscard]] std::vector<LoadSource> list_sources(ClusterId cluster) const {
    std::vector<LoadSource> sources;
    if (part_count > 0) sources.push_back({make_load_job(cluster), 0, part_count});
    if (const auto& kept = kept_tables) {  // The sessions, which are a checkpoint's last part, are not kept.
      const ShareRequest job{~to_underlying(cluster), kept->location, kept->checkpoint, cluster, {},
                             kept->skipped_tables};
      sources.push_back({job, part_count, kept->range_count});
    }
    return sources;
  }
  [[nodiscard]] PartIndex count_all_parts() const { return part_count + (kept_tables ? kept_tables->range_count : 0); }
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

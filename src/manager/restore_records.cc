#include "manager/restore_records.h"

#include "manager/etcd_records.h"

namespace chainps {

MapRecord decode_stored_map(const StoreResult& result) {
  MapRecord record;
  throw_if_error(decode_map_record(result.status, result.value, record));
  return record;
}

bool replace_stored_cluster(EtcdClient& etcd, const std::string& stored_record, const ClusterMap& new_map,
                            RestoreProgress progress) {
  progress.restore_generation = new_map.origin.restore_generation;
  progress.loaded_parts.clear();
  const StoreResult result = etcd.replace_cluster(
      stored_record, encode_record(new_map),
      {{RestoreProgress::kKey, encode_record(progress)}, {kOwnersKey, encode_record(kOwnerDuringRestore)}});
  // After a conflict, the transaction may have succeeded in an attempt whose response was lost.
  return decode_stored_map(result).map.origin == new_map.origin;
}

RestoreProgress record_restore_progress(EtcdClient& etcd, const RestoreProgress& update) {
  for (StoreResult stored = etcd.read_record(RestoreProgress::kKey);;) {
    auto progress = parse_record<RestoreProgress>(RestoreProgress::kKey, stored);
    if (progress.restore_generation != update.restore_generation) return progress;
    std::set<PartIndex> parts(progress.loaded_parts.begin(), progress.loaded_parts.end());
    parts.insert(update.loaded_parts.begin(), update.loaded_parts.end());
    progress.loaded_parts.assign(parts.begin(), parts.end());
    progress.is_acknowledged = progress.is_acknowledged || update.is_acknowledged;
    const std::string record = encode_record(progress);
    if (record == stored.value) return progress;
    stored = etcd.compare_and_swap(RestoreProgress::kKey, stored.value, record);
  }
}

}  // namespace chainps

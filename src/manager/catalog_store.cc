#include "manager/catalog_store.h"

#include "manager/etcd_records.h"
#include "os/unix_time.h"

namespace chainps {

CheckpointCatalog CatalogStore::update_catalog(const std::function<void(CheckpointCatalog&)>& edit) {
  const std::scoped_lock lock(mutex_);
  for (StoreResult result = etcd_.read_record(CheckpointCatalog::kKey);;) {
    catalog_ = parse_record<CheckpointCatalog>(CheckpointCatalog::kKey, result);
    catalog_.add_latest_entry();
    CheckpointCatalog edited = catalog_;
    edit(edited);
    if (edited == catalog_) break;
    result = etcd_.compare_and_swap(CheckpointCatalog::kKey, result.value, encode_record(edited));
    if (!result.status.is_ok()) continue;
    catalog_ = std::move(edited);
    etcd_.compact_history();
    break;
  }
  report_status();
  return catalog_;
}

CheckpointCatalog CatalogStore::get_last_catalog() {
  const std::scoped_lock lock(mutex_);
  return catalog_;
}

void CatalogStore::report_examined_keepers(std::vector<ServerId> keepers) {
  const std::scoped_lock lock(mutex_);
  examined_keepers_ = std::move(keepers);
  report_status();
}

void CatalogStore::report_handover(uint64_t progress_bytes, std::string error) {
  const std::scoped_lock lock(mutex_);
  handover_bytes_ = progress_bytes;
  handover_error_ = std::move(error);
  report_status();
}

void CatalogStore::report_status() {
  if (!status_handler_) return;
  CheckpointStatus latest;
  if (const CatalogEntry* entry = catalog_.find_latest())
    latest = {entry->directory, (get_unix_time_s() - entry->unix_time_s) * 1s, entry->cluster_id, entry->map_version};
  CatalogStatus status{catalog_.get_periodic_error(), {}, handover_bytes_, handover_error_};
  for (const ServerRelease& release : catalog_.released_servers) status.released_servers.push_back(release.server);
  const auto is_local = [](const CatalogEntry& entry) { return entry.is_saved() && !entry.holders.empty(); };
  if (std::ranges::any_of(catalog_.checkpoints, is_local)) status.examined_keepers = examined_keepers_;
  status_handler_(latest, status);
}

}  // namespace chainps

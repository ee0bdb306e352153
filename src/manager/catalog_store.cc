#include "manager/catalog_store.h"

#include "base/containers.h"
#include "os/unix_time.h"

namespace chainps {

CheckpointCatalog CatalogStore::update_catalog(const std::function<void(CheckpointCatalog&)>& edit) {
  const std::scoped_lock lock(mutex_);
  catalog_ = record_.update_catalog(etcd_, edit);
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

void CatalogStore::report_audit(CheckpointAudit audit) {
  const std::scoped_lock lock(mutex_);
  audit_ = std::move(audit);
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
  const CatalogEntry* entry = catalog_.find_latest();
  const bool is_audited =
      entry != nullptr && entry->id == audit_.latest.id && entry->directory == audit_.latest.location;
  if (is_audited) entry = find_element(catalog_.checkpoints, audit_.restorable_directory, &CatalogEntry::directory);
  CheckpointStatus latest;
  if (entry != nullptr)
    latest = {entry->directory, (get_unix_time_s() - entry->unix_time_s) * 1s, entry->cluster_id, entry->map_version};
  CatalogStatus status{catalog_.get_periodic_error(), {}, handover_bytes_, handover_error_};
  if (is_audited) status.checkpoint_warning = audit_.warning;
  for (const ServerRelease& release : catalog_.released_servers) status.released_servers.push_back(release.server);
  const auto is_local = [](const CatalogEntry& other) { return other.is_saved() && !other.holders.empty(); };
  if (std::ranges::any_of(catalog_.checkpoints, is_local)) status.examined_keepers = examined_keepers_;
  status_handler_(latest, status);
}

}  // namespace chainps

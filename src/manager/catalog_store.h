#pragma once

#include <functional>
#include <mutex>

#include "manager/catalog_record.h"
#include "wire/admin_messages.h"

namespace chainps {

/// What the servers have of the latest checkpoint.
struct CheckpointAudit {
  CheckpointParent latest;           // The rest is void once another is the latest.
  std::string restorable_directory;  // Of the newest checkpoint whose files are not lost. May be empty.
  std::string warning;
};

/// Blocking access to the checkpoint catalog in etcd. Thread-safe. The methods throw Error.
class CatalogStore {
 public:
  /// Receives the result of each operation, in their order. The directory is empty if there is no checkpoint.
  using StatusHandler = std::function<void(CheckpointStatus, CatalogStatus)>;

  explicit CatalogStore(EtcdClient etcd, StatusHandler status_handler = {})
      : etcd_(std::move(etcd)), status_handler_(std::move(status_handler)) {}

  CheckpointCatalog read_catalog() {
    return update_catalog([](CheckpointCatalog&) {});
  }
  /// Atomically applies `edit`, which must be idempotent. Writes nothing if that changes nothing.
  CheckpointCatalog update_catalog(const std::function<void(CheckpointCatalog&)>& edit);
  /// Returns the result of the last read or update.
  CheckpointCatalog get_last_catalog();

  // These only add to the status.
  void report_handover(uint64_t progress_bytes, std::string error);
  void report_examined_keepers(std::vector<ServerId> keepers);
  void report_audit(CheckpointAudit audit);

 private:
  void report_status();

  std::mutex mutex_;
  EtcdClient etcd_;
  CatalogRecord record_;
  StatusHandler status_handler_;
  CheckpointCatalog catalog_;  // As last read.
  uint64_t handover_bytes_ = 0;
  std::string handover_error_;
  std::vector<ServerId> examined_keepers_;
  CheckpointAudit audit_;
};

}  // namespace chainps

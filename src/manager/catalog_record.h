#pragma once

#include <functional>

#include "checkpoint/catalog.h"
#include "manager/etcd_client.h"

namespace chainps {

/// The checkpoint catalog in etcd. The methods block, and throw Error. Not thread-safe.
///
/// etcd keeps its last 5,000 requests in memory, so a change must not send a large catalog. Such a catalog is stored as
/// a base, which rarely changes, and a record that has the other entries and refers to the base's.
class CatalogRecord {
 public:
  CheckpointCatalog read_catalog(EtcdClient& etcd) {
    return update_catalog(etcd, [](CheckpointCatalog&) {});
  }
  /// Atomically applies `edit`, which must be idempotent. Writes nothing if that changes nothing.
  CheckpointCatalog update_catalog(EtcdClient& etcd, const std::function<void(CheckpointCatalog&)>& edit);

 private:
  /// Returns false if etcd has another base.
  bool try_load_base(EtcdClient& etcd, uint64_t hash);
  StoreResult swap_catalog(EtcdClient& etcd, const std::string& stored_record, const CheckpointCatalog& catalog);

  uint64_t base_hash_ = 0;  // Of the record that has `base_`. 0 without a base.
  std::vector<CatalogEntry> base_;
};

/// Replaces the entries of `catalog` that `base` has by references.
CheckpointCatalog remove_base_entries(CheckpointCatalog catalog, const std::vector<CatalogEntry>& base,
                                      uint64_t base_hash);
/// Reverses that. Throws kDataLoss if a reference is invalid.
CheckpointCatalog insert_base_entries(CheckpointCatalog catalog, const std::vector<CatalogEntry>& base);

}  // namespace chainps

#pragma once

#include <set>
#include <stop_token>

#include "manager/catalog_store.h"

namespace chainps {

/// Lists the checkpoints whose files a server sees, but whose entries etcd may have lost: those that precede a recovery
/// of the map. Not thread-safe.
class CatalogRefiller {
 public:
  enum class Scope : uint8_t { kOwnDisks, kAllStorage };

  CatalogRefiller(const ClusterFile& cluster, CatalogStore& store, Scope scope)
      : cluster_(cluster), store_(store), scope_(scope) {}

  /// Examines `server` once per recovery. Blocks, and throws Error if it must be repeated.
  void refill_from_server(const ClusterMap& map, const ServerInfo& server, const std::stop_token& stop_token = {});

 private:
  const ClusterFile& cluster_;
  CatalogStore& store_;
  Scope scope_;
  uint64_t recovery_tag_ = 0;  // Of the recovery for which the following holds.
  std::set<ServerId> examined_servers_;
  std::set<std::string> examined_shared_locations_;
};

}  // namespace chainps

#pragma once

#include <functional>
#include <thread>

#include "manager/catalog_refiller.h"

namespace chainps {

/// Compares the catalog with the servers' files, on its own thread. It refills the catalog after etcd has lost records,
/// and keeps the status from naming a checkpoint whose files are lost. Every manager has one, and there is no leader.
class CatalogAuditor {
 public:
  /// Called on the auditor's thread.
  using StatusQuery = std::function<StatusResponse()>;

  CatalogAuditor(ClusterFile cluster, CatalogStore& store, StatusQuery query_status);

 private:
  void audit_catalog(const std::stop_token& stop_token);
  void refill_catalog(const StatusResponse& status, const std::stop_token& stop_token);
  [[nodiscard]] CheckpointAudit audit_latest_checkpoint(const CheckpointCatalog& catalog, const StatusResponse& status,
                                                        const std::stop_token& stop_token) const;

  ClusterFile cluster_;
  CatalogStore& store_;
  StatusQuery query_status_;
  CatalogRefiller refiller_{cluster_, store_, CatalogRefiller::Scope::kAllStorage};
  std::string latest_directory_;
  std::vector<ServerInfo> audited_servers_;
  TimePoint audit_time_;
  std::jthread thread_;
};

}  // namespace chainps

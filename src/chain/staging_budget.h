#pragma once

#include <vector>

#include "chain/server_context.h"

namespace chainps {

/// The memory that large pushes may take in one range before they are staged one at a time. Each server divides its
/// budget equally among its replicas, and the range has the lowest share of its members. Head only, after SYNC.
class StagingBudget {
 public:
  StagingBudget(const ServerContext& server, const RangeConfig& config) : server_(server), members_(config.members) {}

  [[nodiscard]] uint64_t get_range_share();

 private:
  const ServerContext& server_;
  std::vector<ServerId> members_;
  MapVersion map_version_{};  // Of `share_bytes_`.
  uint64_t share_bytes_ = 0;
};

}  // namespace chainps

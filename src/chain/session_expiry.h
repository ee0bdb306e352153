#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <vector>

#include "chain/server_context.h"
#include "range/session_table.h"

namespace chainps {

/// Bounds the records that killed anonymous workers leave. A disconnected worker may be alive, and fails if its record
/// is deleted, so only those beyond ServerLimits::disconnected_session_count expire, the longest disconnected first.
class SessionExpiry {
 public:
  explicit SessionExpiry(const ServerContext& server) : server_(server) {}

  /// Call it periodically. Returns workers whose records a manager should delete.
  std::vector<WorkerId> sweep_sessions(const SessionTable& sessions);

 private:
  const ServerContext& server_;
  boost::unordered_flat_map<WorkerId, TimePoint> disconnection_times_;
};

}  // namespace chainps

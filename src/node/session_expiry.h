#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <vector>

#include "chain/server_context.h"
#include "range/session_table.h"

namespace chainps {

/// Bounds the records that killed workers leave. An expired anonymous worker loses all its records, and fails if it is
/// alive. A named one keeps that of its home range, from which it recovers the others. Only the workers beyond
/// ServerLimits::disconnected_session_count expire, the longest disconnected first.
class SessionExpiry {
 public:
  explicit SessionExpiry(const ServerContext& server) : server_(server) {}

  /// Call it periodically. Returns workers whose records a manager should delete.
  std::vector<WorkerId> sweep_sessions(const SessionTable& sessions, const Arc& arc);

 private:
  const ServerContext& server_;
  boost::unordered_flat_map<WorkerId, TimePoint> disconnection_times_;
};

}  // namespace chainps

#include "membership/manager_settings.h"

#include "base/error.h"
#include "wire/control_messages.h"

namespace chainps {

Status validate_manager_settings(const ManagerSettings& settings) {
  constexpr StatusCode kCode = StatusCode::kInvalidArgument;
  constexpr Duration kMinFailureTimeout = 4 * kHeartbeatInterval;
  if (settings.replica_count < 1 || settings.replica_count > kMaxReplicaCount) {
    return make_status(kCode, "replica_count is {}, expected 1, 2 or 3", settings.replica_count);
  }
  if (settings.server_count < settings.replica_count) {
    return make_status(kCode, "server_count is {}, expected at least replica_count ({})", settings.server_count,
                       settings.replica_count);
  }
  if (settings.range_count < 1 || settings.range_count > kMaxRangeCount) {
    return make_status(kCode, "range_count is {}, expected 1 to {}", settings.range_count, kMaxRangeCount);
  }
  if (settings.failure_timeout < kMinFailureTimeout) {
    return make_status(kCode, "failure_timeout is {} ms, expected at least {} ms", settings.failure_timeout / 1ms,
                       kMinFailureTimeout / 1ms);
  }
  return {};
}

}  // namespace chainps

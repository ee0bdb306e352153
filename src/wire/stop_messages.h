#pragma once

#include <cstdint>
#include <string>

#include "base/ids.h"
#include "base/time.h"
#include "ring/cluster_map.h"
#include "wire/frame.h"

// The messages of an orderly stop (node/orderly_stop.h), between a server and the managers.
namespace chainps {

inline bool may_return_to_service(const ServerRecord& record) {
  return record.state == ServerState::kEvicted && !record.is_drain_requested;
}

/// A server that has stopped serving exits once the map lists it as stopped, or else after this long.
inline constexpr Duration kUnconfirmedStopDuration = 5s;
/// So a server that ends within this time of a heartbeat has not stopped unheard.
inline constexpr Duration kCrashWitnessTimeout = 4s;

/// A process passes through the phases in this order, and never returns to an earlier one.
enum class StopPhase : uint32_t {
  kRunning = 0,
  kSaving = 1,   // It takes no further part in any range, and writes what it holds.
  kStopped = 2,  // Its data directory has all that it held, so it may exit.
};

/// Replaces the heartbeats of a server thread that has stopped serving. With kRunning, it refuses a StopRequest.
struct StopNotice {
  static constexpr FrameType kType = FrameType::kStopNotice;
  ServerId server{};
  StopPhase phase{};
  std::string write_error;  // Not empty while a failed write is being retried.
};

/// From a manager: an operator stops the cluster, so the server is to save its replicas without a drain, and exit.
struct StopRequest {
  static constexpr FrameType kType = FrameType::kStopRequest;
};

}  // namespace chainps

#pragma once

#include <set>
#include <string>
#include <vector>

#include "wire/control_messages.h"

namespace chainps {

struct ServerFailure {
  ServerId server{};
  ServerState state = ServerState::kEvicted;  // kEvicted or kCrashed.
  std::string reason;

  bool operator==(const ServerFailure&) const = default;
};

struct PhaseReport {
  RangeId range{};
  Epoch epoch = 0;
  ServerId server{};
  ReplicaPhase phase{};

  auto operator<=>(const PhaseReport&) const = default;
};

using PhaseReports = std::set<PhaseReport>;

/// What one manager has observed and the map does not reflect yet. Empty in a stable cluster.
struct Observations {
  std::vector<ServerFailure> failures;
  std::vector<ServerInfo> candidates;  // Reachable servers that the map lacks or lists as evicted.
  PhaseReports reports;                // Only the phases that call for a decision.

  bool operator==(const Observations&) const = default;
};

}  // namespace chainps

#pragma once

#include <compare>

#include "ring/cluster_map.h"

namespace chainps {

/// What one server process shares with an earlier one. Stronger evidence of a restart compares greater.
struct RestartEvidence {
  bool has_same_directory = false;
  bool has_same_name = false;  // One that an operator has chosen. The default name is only the address.
  bool has_same_address = false;

  [[nodiscard]] bool is_restart() const { return has_same_directory || has_same_name; }
  /// A scheduler may give an address to any other server, so this suffices only where an error loses no push.
  [[nodiscard]] bool may_be_restart() const { return is_restart() || has_same_address; }

  auto operator<=>(const RestartEvidence&) const = default;
};

/// The only answer to "is `successor` the server that `predecessor` was?". It says nothing of what the directory holds,
/// which may be an old copy: see ServerInfo::has_data_of() and ServerInfo::has_files_of().
inline RestartEvidence classify_restart(const ServerInfo& successor, const ServerInfo& predecessor) {
  const bool has_same_id = successor.directory_id != DiskId{} && successor.directory_id == predecessor.directory_id;
  // Only the markers identify a directory that had no id yet, or that got a new one when a stop wrote it again.
  return {.has_same_directory = has_same_id || successor.has_files_of(predecessor),
          .has_same_name = successor.name == predecessor.name && predecessor.name != predecessor.address,
          .has_same_address = successor.address == predecessor.address};
}

}  // namespace chainps

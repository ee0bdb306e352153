#pragma once

#include <cstdint>
#include <vector>

#include "wire/request.h"

namespace chainps {

struct CatalogChange {
  TableRecord table;
  bool is_drop = false;

  bool operator==(const CatalogChange&) const = default;
};

struct RegistryVersion {
  OwnerNumber highest_owner = 0;
  uint64_t change_count = 0;

  [[nodiscard]] bool includes(const RegistryVersion& other) const {
    return highest_owner >= other.highest_owner && change_count >= other.change_count;
  }

  bool operator==(const RegistryVersion&) const = default;
};

/// From a manager to a server, which answers with Registry::make_update(known).
struct RegistryRequest {
  static constexpr FrameType kType = FrameType::kRegistryRequest;
  RegistryVersion known;
};

struct RegistryUpdate {
  static constexpr FrameType kType = FrameType::kRegistryUpdate;
  OwnerNumber highest_owner = 0;
  uint64_t first_index = 0;
  std::vector<CatalogChange> changes;
};

/// What the managers have issued apart from maps: owner numbers, and the append-only log of the table catalog.
/// Thread 0 of each server keeps a copy, from which the managers restore a store that was rolled back.
struct Registry {
  OwnerNumber highest_owner = 0;
  std::vector<CatalogChange> changes;

  [[nodiscard]] RegistryVersion get_version() const { return {highest_owner, changes.size()}; }
  /// Returns a bounded prefix of what a registry of version `known` lacks.
  [[nodiscard]] RegistryUpdate make_update(const RegistryVersion& known) const;
  void apply_update(const RegistryUpdate& update);
};

}  // namespace chainps

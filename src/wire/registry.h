#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "wire/request.h"

namespace chainps {

/// The creation, an alteration or the drop of a table.
struct CatalogChange {
  static constexpr std::array kEarlierFieldCounts = {2, 2, 2};
  TableRecord table;  // That of an alteration or a drop has no earlier_settings.
  bool is_drop = false;
  DefinitionVersion new_version = 0;  // Positive in an alteration.

  [[nodiscard]] bool is_creation() const { return !is_drop && new_version == 0; }
  /// Identifies the change. A table id is created once, gets each version once, and is dropped at most once.
  [[nodiscard]] uint64_t get_key() const {
    return uint64_t{new_version} << 33U | 2 * uint64_t{to_underlying(table.id)} | (is_drop ? 1 : 0);
  }

  bool operator==(const CatalogChange&) const = default;
};

struct RegistryVersion {
  OwnerNumber highest_owner = 0;
  uint64_t change_count = 0;
  uint64_t change_digest = 0;  // Independent of the order of the changes.

  bool operator==(const RegistryVersion&) const = default;
};

/// From a manager to a server, which answers with Registry::encode_updates(known).
struct RegistryRequest {
  static constexpr FrameType kType = FrameType::kRegistryRequest;
  RegistryVersion known;
};

struct RegistryUpdate {
  static constexpr FrameType kType = FrameType::kRegistryUpdate;
  static constexpr std::array kEarlierFieldCounts = {2, 2};
  OwnerNumber highest_owner = 0;
  std::vector<CatalogChange> changes;
  ClusterId cluster_id{};  // A receiver in another cluster ignores the update.
};

/// What the managers have issued apart from maps: owner numbers, and the changes of the table catalog.
/// Thread 0 of each server keeps a copy, from which the managers restore a store that was rolled back.
///
/// The changes are a set that only grows, so two copies merge without loss even if a rollback made them diverge.
class Registry {
 public:
  Registry() = default;
  explicit Registry(const RegistryUpdate& content) { apply_update(content); }

  [[nodiscard]] OwnerNumber get_highest_owner() const { return highest_owner_; }
  /// In the order in which this copy learned them.
  [[nodiscard]] const std::vector<CatalogChange>& get_changes() const { return changes_; }
  [[nodiscard]] bool has_change(const CatalogChange& change) const { return indexes_.contains(change.get_key()); }
  /// Returns the definition of `table` after all its alterations, or null if it has had none since its creation.
  [[nodiscard]] const TableRecord* find_altered_table(TableId table) const;
  [[nodiscard]] RegistryVersion get_version() const {
    return {highest_owner_, changes_.size(), prefix_digests_.back()};
  }
  /// Whether the changes of a copy with `version` are a prefix of get_changes(), in any order.
  [[nodiscard]] bool has_prefix(const RegistryVersion& version) const;
  [[nodiscard]] bool includes_version(const RegistryVersion& version) const {
    return highest_owner_ >= version.highest_owner && has_prefix(version);
  }
  /// Returns RegistryUpdate frames with everything that a copy with version `known` may lack.
  [[nodiscard]] std::vector<Buffer> encode_updates(const RegistryVersion& known, ClusterId cluster_id = {}) const;

  void apply_update(const RegistryUpdate& update);

 private:
  void apply_alterations(TableId table);

  OwnerNumber highest_owner_ = 0;
  std::vector<CatalogChange> changes_;
  std::vector<uint64_t> prefix_digests_{0};  // Element i covers the first i changes.
  std::map<uint64_t, size_t> indexes_;       // Into changes_, by key.
  std::map<TableId, TableRecord> altered_tables_;
};

}  // namespace chainps

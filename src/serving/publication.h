#pragma once

#include "safetensors/header.h"

namespace chainps {

/// The content of version-NUMBER.json. It is written last and only once, so a version without it does not exist.
struct VersionManifest {
  uint64_t version = 0;
  ExportOrigin origin;  // A delta's parent is the checkpoint of the previous version.

  [[nodiscard]] bool is_full() const { return origin.parent == CheckpointId{}; }
};

/// The output directory of a publisher: for each version a manifest, and a directory with its export. Methods throw
/// Error.
class Publication {
 public:
  explicit Publication(std::string location) : location_(std::move(location)) {}

  /// Whether a publisher may have created an entry of its output with this name.
  static bool is_entry_name(const std::string& name);

  /// In ascending order.
  [[nodiscard]] std::vector<uint64_t> list_versions() const;
  [[nodiscard]] VersionManifest read_manifest(uint64_t version) const;
  /// Returns those of `versions` to load in order, so as to advance from `checkpoint` to the last. The first is either
  /// full or a child of `checkpoint`.
  [[nodiscard]] std::vector<VersionManifest> find_path(const std::vector<uint64_t>& versions,
                                                       CheckpointId checkpoint) const;
  /// Of the version's export.
  [[nodiscard]] std::string get_location(const VersionManifest& manifest) const;

  /// Throws kConflict if another publisher has added that version.
  void add_version(const VersionManifest& manifest) const;
  /// Includes the files of versions that were never added.
  void remove_versions_before(uint64_t version) const;

 private:
  [[nodiscard]] std::string get_manifest_location(uint64_t version) const;

  std::string location_;
};

}  // namespace chainps

#pragma once

#include "safetensors/export.h"

namespace chainps {

/// The content of version-NUMBER.json. It is written last and only once, so a version without it does not exist.
struct VersionManifest {
  uint64_t version = 0;
  ExportOrigin origin;  // A delta's parent is the checkpoint of the previous version.
  /// Then the file is version-NUMBER-full.json, and describes all rows of a version that was first added as a delta.
  bool is_compacted = false;
  std::optional<uint64_t> content_hash;  // Of its export, unless 0.4.0 has published it.

  [[nodiscard]] bool is_full() const { return origin.parent == CheckpointId{}; }
};

/// In ascending order.
struct VersionList {
  std::vector<uint64_t> versions;
  std::vector<uint64_t> compacted_versions;
};

/// The output directory of a publisher: for each version a manifest, and a directory with its export. Methods throw
/// Error.
class Publication {
 public:
  explicit Publication(std::string location) : location_(std::move(location)) {}

  /// Whether a publisher may have created an entry of its output with this name.
  static bool is_entry_name(const std::string& name);

  [[nodiscard]] VersionList list_versions() const;
  [[nodiscard]] VersionManifest read_manifest(uint64_t version, bool is_compacted = false) const;
  /// Returns those of `list` to load in order, so as to advance from `checkpoint` to the last. The first is a child of
  /// `checkpoint` if all deltas since then are listed, and otherwise the newest full one.
  [[nodiscard]] std::vector<VersionManifest> find_path(const VersionList& list, CheckpointId checkpoint) const;
  /// Of the version's export.
  [[nodiscard]] std::string get_location(const VersionManifest& manifest) const;

  /// Throws kDataLoss unless the version's export is as it was written. The safetensors format has no checksums.
  void verify_export(const VersionManifest& manifest, const std::function<void()>& before_read) const;

  /// Calls `export_version` with that location, and removes the directory if it fails.
  ExportSummary write_export(const VersionManifest& manifest,
                             const std::function<ExportSummary(const std::string&)>& export_version) const;
  /// Throws kConflict if another publisher has added that version.
  void add_version(const VersionManifest& manifest) const;
  /// Includes the files of versions that were never added.
  void remove_versions_before(uint64_t version) const;

 private:
  [[nodiscard]] std::string get_manifest_location(uint64_t version, bool is_compacted) const;

  std::string location_;
};

}  // namespace chainps

#pragma once

#include <filesystem>

#include "checkpoint/range_reader.h"

namespace chainps {

/// A checkpoint that this process can read through its CheckpointStore. Methods are thread-safe, and throw an Error
/// that names the file.
class CheckpointDirectory {
 public:
  explicit CheckpointDirectory(const std::filesystem::path& path);
  /// For a directory whose manifest is yet to be written.
  CheckpointDirectory(std::filesystem::path path, Manifest manifest)
      : path_(std::move(path)), manifest_(std::move(manifest)) {}

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] const Manifest& get_manifest() const { return manifest_; }
  [[nodiscard]] std::filesystem::path get_file_path(const RangeFile& file) const {
    return path_ / get_range_file_name(manifest_.id, file);
  }

  /// Verifies one copy of a range.
  [[nodiscard]] RangeReader open_copy(const RangeFile& file) const;
  /// Opens the first intact copy.
  [[nodiscard]] RangeReader open_range(size_t range_index) const;
  /// Throws unless every range has an intact copy.
  void verify_ranges() const;

  /// Calls `task(take_index)` on several threads. `take_index` returns each range's index once, then nullopt.
  using IndexSource = std::function<std::optional<size_t>()>;
  void process_ranges(const std::function<void(const IndexSource& take_index)>& task) const;

 private:
  std::filesystem::path path_;
  Manifest manifest_;
};

}  // namespace chainps

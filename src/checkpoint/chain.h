#pragma once

#include <mutex>

#include "checkpoint/range_reader.h"
#include "checkpoint/store.h"

namespace chainps {

/// A checkpoint and its ancestors. Methods are thread-safe, and throw an Error that names the file.
class CheckpointChain {
 public:
  using FileOpener = std::function<ByteSource(const StoredFile&)>;

  /// Reads the manifest at `location`, unless it is given. The ancestors' manifests are read when they are first
  /// needed.
  CheckpointChain(std::string location, FileOpener open_file, std::optional<Manifest> manifest = {});

  [[nodiscard]] const Manifest& get_manifest() const { return own_.manifest; }
  /// Throws unless the manifest of every ancestor is in place.
  void check_ancestors() const { std::ignore = get_ancestors(); }

  /// Verifies one copy of a range, without the ancestors. Only RangeReader::read_changes() works for an increment.
  [[nodiscard]] RangeReader open_own_copy(const RangeFile& file) const { return open_file(own_, file); }
  /// The same for the first intact copy of a range.
  [[nodiscard]] RangeReader open_own_file(size_t range_index) const {
    return open_first_copy(own_, own_.manifest.ranges[range_index]);
  }
  /// Adds the first intact copy in each ancestor that `reader`, a result of the two methods above, builds on.
  [[nodiscard]] RangeReader add_ancestors(RangeReader reader) const;

 private:
  struct Checkpoint {
    std::string location;
    Manifest manifest;
  };

  [[nodiscard]] Manifest read_manifest(const std::string& location) const;
  [[nodiscard]] Checkpoint read_parent(const Checkpoint& child) const;
  [[nodiscard]] const std::vector<Checkpoint>& get_ancestors() const;
  [[nodiscard]] RangeReader open_file(const Checkpoint& checkpoint, const RangeFile& file) const;
  [[nodiscard]] RangeReader open_first_copy(const Checkpoint& checkpoint, const std::vector<RangeFile>& copies) const;

  FileOpener open_file_;
  Checkpoint own_;
  mutable std::mutex mutex_;
  mutable std::vector<Checkpoint> ancestors_;  // The parent first. Constant once it has any.
};

}  // namespace chainps

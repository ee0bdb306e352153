#pragma once

#include <mutex>

#include "checkpoint/range_reader.h"
#include "checkpoint/store.h"

namespace chainps {

/// A checkpoint and its ancestors. Methods are thread-safe, and throw an Error that names the file.
class CheckpointChain {
 public:
  using FileOpener = std::function<ByteSource(const StoredFile&)>;

  struct Checkpoint {
    std::string location;
    Manifest manifest;
  };

  /// Returns where a copy at `location` has its own copy of an ancestor.
  static std::string locate_copied_ancestor(const std::string& location, CheckpointId ancestor);

  /// Reads the manifest at `location`, unless it is given. The ancestors' manifests are read when they are first
  /// needed.
  CheckpointChain(std::string location, FileOpener open_file, std::optional<Manifest> manifest = {});

  [[nodiscard]] const Manifest& get_manifest() const { return own_.manifest; }
  /// Throws unless the manifest of every ancestor is in place.
  void check_ancestors() const { std::ignore = get_ancestors(); }
  /// Returns the checkpoint, and then its ancestors, of which the last is whole. Throws as check_ancestors() does.
  [[nodiscard]] std::vector<Checkpoint> list_checkpoints() const;

  /// Verifies one copy of a range, without the ancestors. Only RangeReader::read_changes() works for an increment.
  [[nodiscard]] RangeReader open_own_copy(const RangeFile& file) const { return open_file(own_, file); }
  /// The same for the first intact copy of a range.
  [[nodiscard]] RangeReader open_own_file(size_t range_index) const {
    return open_first_copy(own_, own_.manifest.ranges[range_index]);
  }
  /// Adds the first intact copy in each ancestor that `reader`, a result of the two methods above, builds on.
  [[nodiscard]] RangeReader add_ancestors(RangeReader reader) const;

 private:
  [[nodiscard]] Manifest read_manifest(const std::string& location) const;
  [[nodiscard]] std::optional<Checkpoint> try_read_checkpoint(const std::string& location, CheckpointId id) const;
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

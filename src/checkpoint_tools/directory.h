#pragma once

#include <filesystem>

#include "checkpoint/chain.h"
#include "os/parallel.h"

namespace chainps {

/// A checkpoint that this process can read, in a directory or an object store. Methods are thread-safe, and throw an
/// Error that names the file.
class CheckpointDirectory {
 public:
  static constexpr size_t kMaxThreadCount = 8;

  /// `manifest` is for a directory whose manifest is yet to be written.
  explicit CheckpointDirectory(const std::filesystem::path& location, std::optional<Manifest> manifest = {});

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] const Manifest& get_manifest() const { return chain_->get_manifest(); }
  [[nodiscard]] std::filesystem::path get_file_path(const RangeFile& file) const {
    return path_ / get_range_file_name(get_manifest().id, file);
  }

  [[nodiscard]] std::vector<CheckpointChain::Checkpoint> list_chain() const { return chain_->list_checkpoints(); }

  // These two do not open the parent of an increment.
  [[nodiscard]] RangeReader open_own_copy(const RangeFile& file) const { return chain_->open_own_copy(file); }
  [[nodiscard]] RangeReader open_own_file(size_t range_index) const { return chain_->open_own_file(range_index); }
  /// Opens the first intact copy, and those in the ancestors that it builds on.
  [[nodiscard]] RangeReader open_range(size_t range_index) const {
    return chain_->add_ancestors(open_own_file(range_index));
  }

  /// Calls `task(take_index)` on several threads. `take_index` returns each range's index once, then nullopt.
  void process_ranges(const std::function<void(const IndexSource& take_index)>& task) const;

 private:
  std::filesystem::path path_;
  std::shared_ptr<const CheckpointChain> chain_;
};

}  // namespace chainps

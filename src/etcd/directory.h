#pragma once

#include <filesystem>
#include <vector>

#include "etcd/write_ahead_log.h"

namespace chainps {

struct EtcdDirectoryState {
  EtcdLogSummary log;
  bool is_copy = false;             // It has been restored or moved since its member last caught up.
  uint32_t failed_start_count = 0;  // The consecutive starts of etcd on it that ended at once.
  bool is_deadlocked = false;       // Its member has found that resuming yields no quorum.

  [[nodiscard]] bool has_data() const { return log.cluster_id != 0; }
};

/// See etcd/stop_token.h.
struct EtcdStopToken {
  uint64_t value = 0;  // 0 means none.
  std::vector<size_t> holder_indexes;
};

/// An etcd member's data, and the few files that chainps keeps among it.
class EtcdDirectory {
 public:
  explicit EtcdDirectory(const std::filesystem::path& path) : path_(path), member_path_(path / "member") {}

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  /// etcd must not be running on the directory.
  [[nodiscard]] EtcdDirectoryState read_state() const;

  void set_failed_start_count(uint32_t count) const;
  /// Records that these very files have caught up with a quorum, so that a copy of them can be recognized.
  void mark_as_original() const;
  /// Records that all members have answered without forming a quorum. mark_as_original() withdraws that.
  void mark_as_deadlocked() const;
  /// Records that the data is that of a new cluster, which no other member has joined yet.
  void mark_as_new_cluster() const;
  /// Returns whether that mark was present.
  [[nodiscard]] bool remove_new_cluster_mark() const;

  void write_stop_token(const EtcdStopToken& token) const;
  /// Removes the token from the directory.
  [[nodiscard]] EtcdStopToken take_stop_token() const;

  void remove_data() const;
  void copy_data_from(const EtcdDirectory& source) const;
  /// Moves the data to the subdirectory "replaced", whose earlier data is deleted.
  void set_data_aside() const;
  /// Sets the data aside, and moves that of `source` here. Both must be on one file system.
  void replace_data(const EtcdDirectory& source) const;

 private:
  std::filesystem::path path_;
  std::filesystem::path member_path_;
};

}  // namespace chainps

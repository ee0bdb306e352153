#pragma once

#include <string>
#include <utility>

#include "disk/data_directory.h"

namespace chainps {

/// An empty file which shows that a server on this data directory has joined a cluster. With memory durability, a crash
/// leaves no other trace of that.
class ClusterMarker {
 public:
  ClusterMarker(FileSystem& file_system, const DataDirectoryOptions& directory)
      : file_system_(file_system),
        path_(directory.path + "/" + kFileName),
        is_inherited_(contains_value(directory.file_names, std::string(kFileName))) {}

  [[nodiscard]] bool is_inherited() const { return is_inherited_; }

  /// Nothing waits for the write, and an error is ignored, because a server with memory durability needs no disk.
  void write_once() {
    if (!is_inherited_ && !std::exchange(is_written_, true)) file_system_.replace_file(path_, {}, [](const Status&) {});
  }

 private:
  static constexpr const char* kFileName = "cluster.started";

  FileSystem& file_system_;
  std::string path_;
  bool is_inherited_;
  bool is_written_ = false;
};

}  // namespace chainps

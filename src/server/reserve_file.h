#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "os/locked_directory.h"

namespace chainps {

/// A file in the data directory whose allocated blocks keep the space of the save from every other writer. Thread-safe.
class ReserveFile {
 public:
  static constexpr const char* kName = "save.reserve";

  /// Removes the file of an earlier process.
  explicit ReserveFile(std::shared_ptr<LockedDirectory> directory);
  ~ReserveFile() { release_space(); }
  ReserveFile(const ReserveFile&) = delete;
  ReserveFile& operator=(const ReserveFile&) = delete;

  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }

  // These may block on the disk.
  /// The file does not grow if the file system is full or cannot preallocate. Nor does it in the first call after
  /// release_bytes(), whose `byte_count` may have been computed before that.
  void resize_file(uint64_t byte_count);
  void release_bytes(uint64_t byte_count);
  /// Call it just before the save. It is final.
  void release_space();

 private:
  void truncate_file(uint64_t byte_count);

  std::mutex mutex_;                            // Protects the members below.
  std::shared_ptr<LockedDirectory> directory_;  // Null after release_space().
  FileDescriptor file_;
  std::atomic<uint64_t> byte_count_ = 0;
  bool may_grow_ = true;
};

}  // namespace chainps

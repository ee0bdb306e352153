#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <functional>

namespace chainps {

/// The free space of one file system that a stop would need for its save. Other files must leave it unused.
/// Thread-safe.
class SpaceReservation {
 public:
  /// `release` frees that much of any further space that a file holds for the save.
  explicit SpaceReservation(
      dev_t device, std::function<void(uint64_t)> release = [](uint64_t) {})
      : device_(device), release_(std::move(release)) {}

  /// It may block on the disk.
  void release_held_bytes(uint64_t byte_count) const { release_(byte_count); }

  void set_byte_count(uint64_t byte_count) { byte_count_ = byte_count; }
  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] dev_t get_device() const { return device_; }

 private:
  dev_t device_;
  std::function<void(uint64_t)> release_;
  std::atomic<uint64_t> byte_count_ = 0;
};

}  // namespace chainps

#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>

namespace chainps {

/// The free space of one file system that a stop would need for its save. Other files must leave it unused.
/// Thread-safe.
class SpaceReservation {
 public:
  explicit SpaceReservation(dev_t device) : device_(device) {}

  void set_byte_count(uint64_t byte_count) { byte_count_ = byte_count; }
  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] dev_t get_device() const { return device_; }

 private:
  dev_t device_;
  std::atomic<uint64_t> byte_count_ = 0;
};

}  // namespace chainps

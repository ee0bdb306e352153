#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>

namespace chainps {

/// The free space of one file system that a stop would need for its save. Other files must leave it unused.
/// Thread-safe.
class SpaceReservation {
 public:
  /// Keeps further space allocated for the save. The methods may block on the disk.
  class Holder {
   public:
    virtual ~Holder() = default;
    /// Frees `byte_count` for a snapshot that takes the place of a part of the save.
    virtual void release_bytes(uint64_t byte_count) = 0;
    /// Call it just before each write to the data directory. Once the save has begun, it frees the space of that write.
    virtual void prepare_write(uint64_t byte_count) = 0;
    /// The same for a small file that is replaced as a whole, such as the stop marker.
    virtual void prepare_replacement(uint64_t byte_count) = 0;
  };

  SpaceReservation(dev_t device, Holder& holder) : device_(device), holder_(holder) {}

  [[nodiscard]] Holder& get_holder() const { return holder_; }
  void set_byte_count(uint64_t byte_count) { byte_count_ = byte_count; }
  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] dev_t get_device() const { return device_; }

 private:
  dev_t device_;
  Holder& holder_;
  std::atomic<uint64_t> byte_count_ = 0;
};

}  // namespace chainps

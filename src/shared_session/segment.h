#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "os/file.h"

namespace chainps {

/// Memory that one rank shares with the host of its session.
///
/// A segment has no name in any file system. Only a process that is sent its descriptor can map it, and the kernel
/// frees it with its last mapping, however the processes end. A forked child does not inherit the mapping.
class Segment {
 public:
  /// Creates a segment of zeros. Throws an Error.
  explicit Segment(size_t byte_count);
  /// Maps the segment of another process. Throws an Error unless its size is sealed.
  explicit Segment(const FileDescriptor& descriptor);
  ~Segment();
  Segment(const Segment&) = delete;
  Segment& operator=(const Segment&) = delete;

  [[nodiscard]] std::span<std::byte> get_bytes() const { return bytes_; }
  /// Returns the descriptor of a created segment once, and afterwards none.
  FileDescriptor take_descriptor() { return std::exchange(descriptor_, {}); }
  /// Returns the pages to the kernel. The segment then reads as zeros.
  void release_pages() const;

 private:
  void map_bytes(const FileDescriptor& descriptor, size_t byte_count);

  FileDescriptor descriptor_;
  std::span<std::byte> bytes_;
};

/// The segments of one rank, each in a slot whose index names it to the host. Thread-safe.
class SegmentPool : public std::enable_shared_from_this<SegmentPool> {
 public:
  /// Each pending call counts as at least this, which keeps the host below the kernel's limit on mappings.
  static constexpr size_t kMinSegmentBytes = 256 * kKiB;

  /// The exclusive use of one segment.
  struct Lease {
    uint32_t slot_index = 0;
    std::shared_ptr<Segment> segment;
  };

  /// The slot is free again once the result is destroyed. Throws an Error.
  std::shared_ptr<const Lease> acquire_segment(size_t byte_count);

 private:
  struct Slot {
    std::shared_ptr<Segment> segment;
    bool is_leased = false;
    uint64_t last_lease_number = 0;
  };

  std::mutex mutex_;
  std::vector<Slot> slots_;
  uint64_t lease_count_ = 0;
};

}  // namespace chainps

#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>

#include <atomic>
#include <cstddef>
#include <optional>
#include <span>
#include <utility>

#include "base/units.h"

namespace chainps {

/// A reference-counted view of bytes. Copies share the bytes, and may be used and destroyed on any thread.
///
/// Small buffers are slices of pooled blocks, so a frame is received, forwarded, staged and applied without a copy.
/// A slice pins its whole block: hold the result of compact() instead when it may live for long.
class Buffer {
 public:
  static constexpr size_t kBlockBytes = 256 * kKiB;

  Buffer() = default;

  /// Returns `size` uninitialized bytes, aligned to 8. Consecutive small allocations of a thread are adjacent.
  static Buffer allocate(size_t size);
  static Buffer copy_from(std::span<const std::byte> bytes);
  /// Faults in blocks of at most 128 MiB on a background thread, so that a burst of frames takes no page fault. Only a
  /// process's first reservation counts, and one of 32 MiB is made once its buffers reference a few MiB.
  static void reserve_blocks(size_t byte_count);
  /// The capacity of all blocks that the buffers of this process reference.
  static size_t get_referenced_bytes();

  [[nodiscard]] std::byte* data() const { return bytes_.data(); }
  [[nodiscard]] size_t size() const { return bytes_.size(); }
  [[nodiscard]] bool empty() const { return bytes_.empty(); }
  [[nodiscard]] std::span<std::byte> get_bytes() const { return bytes_; }
  /// True if this buffer has a block that no other buffer references.
  [[nodiscard]] bool is_unique() const {
    return block_ && block_->reference_count.load(std::memory_order_acquire) == 1;
  }

  [[nodiscard]] Buffer slice(size_t offset, size_t size) const { return {block_, bytes_.subspan(offset, size)}; }
  void remove_prefix(size_t size) { bytes_ = bytes_.subspan(size); }
  /// Returns the same content in a block that is at most twice its size, copying if necessary.
  [[nodiscard]] Buffer compact() const;
  /// Extends this view over `next` if that directly follows it in the same block.
  bool try_append(const Buffer& next) {
    if (block_ != next.block_ || data() + size() != next.data()) return false;
    bytes_ = {data(), size() + next.size()};
    return true;
  }

 private:
  struct alignas(64) Block {
    std::atomic<size_t> reference_count = 0;
    size_t capacity = 0;
    std::optional<uint32_t> burst_slot_index;
  };
  class BlockPool;

  Buffer(boost::intrusive_ptr<Block> block, std::span<std::byte> bytes) : block_(std::move(block)), bytes_(bytes) {}

  static Buffer allocate_block(size_t capacity);
  static void free_block(Block* block);

  friend void intrusive_ptr_add_ref(Block* block) { block->reference_count.fetch_add(1, std::memory_order_relaxed); }
  friend void intrusive_ptr_release(Block* block) {
    if (block->reference_count.fetch_sub(1, std::memory_order_acq_rel) == 1) free_block(block);
  }

  boost::intrusive_ptr<Block> block_;
  std::span<std::byte> bytes_;
};

}  // namespace chainps

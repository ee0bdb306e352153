#include "base/buffer.h"

#include <algorithm>
#include <array>
#include <mutex>
#include <new>

namespace chainps {
namespace {
std::atomic<size_t> referenced_bytes = 0;
}

/// A LIFO cache of free blocks of kBlockBytes, so that a reused block is mapped and probably cached.
/// It never waits for its mutex, which makes it safe in a child forked while another thread held it.
class Buffer::BlockPool {
 public:
  static Block* try_pop() {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    return lock && block_count_ > 0 ? blocks_[--block_count_] : nullptr;
  }

  static bool try_push(Block* block) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock || block_count_ == blocks_.size()) return false;
    blocks_[block_count_++] = block;
    return true;
  }

 private:
  static inline std::mutex mutex_;
  static inline std::array<Block*, 32 * kMiB / kBlockBytes> blocks_;
  static inline size_t block_count_ = 0;
};

Buffer Buffer::allocate_block(size_t capacity) {
  Block* block = capacity == kBlockBytes ? BlockPool::try_pop() : nullptr;
  if (block == nullptr) {
    block = new (operator new(sizeof(Block) + capacity, std::align_val_t{alignof(Block)})) Block{.capacity = capacity};
  }
  referenced_bytes.fetch_add(capacity, std::memory_order_relaxed);
  return {block, {reinterpret_cast<std::byte*>(block + 1), capacity}};
}

void Buffer::free_block(Block* block) {
  referenced_bytes.fetch_sub(block->capacity, std::memory_order_relaxed);
  if (block->capacity == kBlockBytes && BlockPool::try_push(block)) return;
  operator delete(block, std::align_val_t{alignof(Block)});
}

Buffer Buffer::allocate(size_t size) {
  if (size > kBlockBytes / 2) return allocate_block(std::max(size, kBlockBytes)).slice(0, size);
  thread_local Buffer current;
  thread_local size_t offset = 0;
  if (current.is_unique()) offset = 0;
  if (offset + size > current.size()) {
    current = allocate_block(kBlockBytes);
    offset = 0;
  }
  return current.slice(std::exchange(offset, offset + round_up(size, 8)), size);
}

Buffer Buffer::copy_from(std::span<const std::byte> bytes) {
  Buffer copy = allocate(bytes.size());
  std::ranges::copy(bytes, copy.data());
  return copy;
}

Buffer Buffer::compact() const {
  if (!block_ || block_->capacity <= 2 * size()) return *this;
  Buffer copy = allocate_block(size());
  std::ranges::copy(bytes_, copy.data());
  return copy;
}

size_t Buffer::get_referenced_bytes() { return referenced_bytes.load(std::memory_order_relaxed); }

}  // namespace chainps

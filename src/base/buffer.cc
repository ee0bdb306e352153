#include "base/buffer.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <future>
#include <mutex>
#include <new>
#include <thread>

#include "base/burst_arena.h"
#include "base/huge_page_arena.h"
#include "base/scoped_signal_block.h"
#include "base/thread_instance.h"

namespace chainps {
namespace {

constexpr size_t kMaxPoolBytes = 64 * kMiB;
constexpr size_t kMaxPooledBlockBytes = 32 * kMiB;
/// A process with less in flight, such as a worker with small calls, would use only a fraction of a huge page.
constexpr size_t kMinArenaDemandBytes = 2 * kHugePageBytes;
constexpr size_t kDefaultArenaBytes = 32 * kMiB;
/// With less in flight, the arena is still being faulted in, or small.
constexpr size_t kMinBurstBytes = 16 * kMiB;
/// The memory of a burst is released after one to two of these. A trainer's next step usually comes sooner.
constexpr std::chrono::seconds kBurstReleaseInterval{5};

std::atomic<size_t> referenced_bytes = 0;
/// A slot also holds the header of its block.
constexpr size_t kBurstSlotBytes = 64 + Buffer::kBlockBytes;
constinit BurstArena burst_arena{kBurstSlotBytes};

/// The block from which a thread slices its small buffers.
struct SmallBufferSource {
  Buffer block;
  size_t offset = 0;
};

bool is_pooled_capacity(size_t capacity) {
  return std::has_single_bit(capacity) && capacity >= Buffer::kBlockBytes && capacity <= kMaxPooledBlockBytes;
}

}  // namespace

/// A LIFO cache of free blocks, so that a reused block is mapped and probably in the CPU cache.
/// A busy process takes its standard blocks from huge pages first, which saves TLB misses in every pass over a frame.
/// It never waits for its mutex, which makes it safe in a child forked while another thread held it.
class Buffer::BlockPool {
 public:
  /// The arena is never destroyed. Without a thread or memory for it, all blocks come from the heap.
  static void request_arena(size_t byte_count) {
    if (is_arena_requested_.test_and_set()) return;
    // A packaged_task keeps std::bad_alloc from ending the process.
    std::packaged_task<void()> create_arena([byte_count] {
      arena_ = new HugePageArena(sizeof(Block) + kBlockBytes, byte_count / (sizeof(Block) + kBlockBytes));
    });
    const ScopedSignalBlock signal_block;
    try {
      std::thread(std::move(create_arena)).detach();
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the arena is optional.
    }
  }

  static Block* acquire_block(size_t capacity) {
    if (arena_ == nullptr && referenced_bytes >= kMinArenaDemandBytes) request_arena(kDefaultArenaBytes);
    if (HugePageArena* arena = arena_; arena != nullptr && capacity == kBlockBytes) {
      if (std::byte* slot = arena->try_acquire_slot()) return new (slot) Block{.capacity = capacity};
    }
    if (capacity == kBlockBytes && referenced_bytes >= kMinBurstBytes) {
      if (const auto slot = burst_arena.try_acquire_slot()) {
        schedule_burst_release();
        return new (slot->memory) Block{.capacity = capacity, .burst_slot_index = slot->index};
      }
    }
    if (Block* block = is_pooled_capacity(capacity) ? try_pop(capacity) : nullptr) return block;
    return new (operator new(sizeof(Block) + capacity, kAlignment)) Block{.capacity = capacity};
  }

  static void release_block(Block* block) {
    if (block->burst_slot_index) return burst_arena.release_slot(*block->burst_slot_index);
    if (HugePageArena* arena = arena_; arena != nullptr && arena->try_release_slot(block)) return;
    if (!is_pooled_capacity(block->capacity) || !try_push(block)) operator delete(block, kAlignment);
  }

 private:
  static_assert(sizeof(Block) + kBlockBytes == kBurstSlotBytes);
  static constexpr std::align_val_t kAlignment{alignof(Block)};

  /// Returning gigabytes to the system would stall an event loop, so a thread does it.
  static void schedule_burst_release() {
    if (const pid_t pid = getpid(); burst_release_pid_.exchange(pid) == pid) return;
    const ScopedSignalBlock signal_block;
    try {
      std::thread([] {
        while (true) {
          std::this_thread::sleep_for(kBurstReleaseInterval);
          burst_arena.release_idle_groups();
        }
      }).detach();
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): later bursts still reuse the memory.
    }
  }

  static Block* try_pop(size_t capacity) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    for (size_t index = lock ? block_count_ : 0; index-- > 0;) {
      if (blocks_[index]->capacity == capacity) return remove_block(index);
    }
    return nullptr;
  }

  static bool try_push(Block* block) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return false;
    while (byte_count_ + block->capacity > kMaxPoolBytes) operator delete(remove_block(0), kAlignment);
    blocks_[block_count_++] = block;
    byte_count_ += block->capacity;
    return true;
  }

  static Block* remove_block(size_t index) {
    Block* block = blocks_[index];
    std::shift_left(blocks_.begin() + index, blocks_.begin() + block_count_--, 1);
    byte_count_ -= block->capacity;
    return block;
  }

  static inline std::atomic<HugePageArena*> arena_ = nullptr;
  static inline std::atomic_flag is_arena_requested_;
  static inline std::atomic<pid_t> burst_release_pid_ = 0;  // The process that has the thread.
  static inline std::mutex mutex_;
  static inline std::array<Block*, kMaxPoolBytes / kBlockBytes> blocks_;
  static inline size_t block_count_ = 0;
  static inline size_t byte_count_ = 0;
};

Buffer Buffer::allocate_block(size_t capacity) {
  Block* block = BlockPool::acquire_block(capacity);
  referenced_bytes.fetch_add(capacity, std::memory_order_relaxed);
  return {block, {reinterpret_cast<std::byte*>(block + 1), capacity}};
}

void Buffer::free_block(Block* block) {
  referenced_bytes.fetch_sub(block->capacity, std::memory_order_relaxed);
  BlockPool::release_block(block);
}

Buffer Buffer::allocate(size_t size) {
  if (size > kMaxPooledBlockBytes) return allocate_block(size);
  if (size > kBlockBytes / 2) return allocate_block(std::bit_ceil(size)).slice(0, size);
  auto& [current, offset] = get_thread_instance<SmallBufferSource>();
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

void Buffer::reserve_blocks(size_t byte_count) { BlockPool::request_arena(byte_count); }

BurstArena& get_buffer_burst_arena() { return burst_arena; }

size_t Buffer::get_referenced_bytes() { return referenced_bytes.load(std::memory_order_relaxed); }

}  // namespace chainps

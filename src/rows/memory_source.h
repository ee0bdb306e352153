#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "base/arithmetic.h"
#include "base/units.h"

namespace chainps {

inline constexpr size_t kCacheLineBytes = 64;

/// Pushes create rows up to the memory limit. A repair or a restore may exceed it by this fraction, so that a model
/// that has grown to the limit, or slightly beyond it, always fits again.
inline constexpr double kCopyMemoryMargin = 0.125;

/// The overhead that does not count against a memory limit of `limit_bytes`. It is an eighth of the headroom at most.
constexpr size_t get_tolerated_overhead(size_t limit_bytes) { return std::max<size_t>(limit_bytes / 32, 4 * kMiB); }

struct MemoryUsage {
  uint64_t used_bytes = 0;
  uint64_t limit_bytes = 0;             // The lower of `configured_limit_bytes` and what the disk can save.
  uint64_t configured_limit_bytes = 0;  // --memory-limit.

  [[nodiscard]] bool is_limited_by_disk() const { return limit_bytes < configured_limit_bytes; }
  /// Says how to raise `limit_bytes`, for error messages.
  [[nodiscard]] const char* describe_remedy() const {
    return is_limited_by_disk() ? "free disk space or raise --disk-limit, which bounds the memory limit"
                                : "raise --memory-limit";
  }
  [[nodiscard]] uint64_t get_free_bytes() const { return limit_bytes - std::min(used_bytes, limit_bytes); }
  [[nodiscard]] bool can_copy_rows() const {
    return static_cast<double>(used_bytes) < (1 + kCopyMemoryMargin) * static_cast<double>(limit_bytes);
  }
};

/// Supplies the memory of rows and indexes. Implementations are thread-safe and outlive their tables.
class MemorySource {
 public:
  virtual ~MemorySource() = default;

  /// Returns `byte_count` uninitialized bytes, aligned to 64. Never fails: callers test get_usage() before they commit
  /// to creating rows.
  virtual std::byte* allocate(size_t byte_count) = 0;
  /// The same for a caller that can use any multiple of `unit_bytes` up to `max_bytes`, which is one. Returns less than
  /// that only to fill a gap. Deallocate the size of the result, rounded up to 64.
  virtual std::span<std::byte> allocate_units(size_t /*unit_bytes*/, size_t max_bytes) {
    return {allocate(round_up(max_bytes, kCacheLineBytes)), max_bytes};
  }
  virtual void deallocate(std::byte* memory, size_t byte_count) = 0;
  /// A dropped replica can have millions of blocks, which must not delay a heartbeat.
  virtual void deallocate_blocks(std::span<const std::span<std::byte>> blocks) {
    for (const std::span<std::byte> block : blocks) deallocate(block.data(), block.size());
  }

  /// Returns uninitialized memory for a log. Logs have their own limit, so it does not count in get_allocated_bytes().
  virtual std::shared_ptr<std::byte[]> allocate_log_segment(size_t byte_count) {
    return std::make_unique_for_overwrite<std::byte[]>(byte_count);
  }

  [[nodiscard]] virtual size_t get_allocated_bytes() const = 0;
  /// The memory that the rows take from the system, or are about to: it includes the overhead and prefaulted pages.
  [[nodiscard]] virtual size_t get_footprint_bytes() const { return get_allocated_bytes() + get_overhead_bytes(); }
  // These two are measured for the whole server. A source that shares its process with other servers returns 0.
  [[nodiscard]] virtual size_t get_log_bytes() const { return 0; }
  [[nodiscard]] virtual size_t get_buffer_bytes() const { return 0; }
  /// The configured limit. get_usage() has the one that applies.
  [[nodiscard]] virtual size_t get_limit_bytes() const = 0;

  /// Lowers the limit of get_usage() to what the server's disk can save.
  void set_savable_bytes(size_t byte_count) { savable_bytes_.store(byte_count, std::memory_order_relaxed); }
  [[nodiscard]] size_t get_savable_bytes() const { return savable_bytes_.load(std::memory_order_relaxed); }

  /// Accounts for memory that is promised to rows that do not exist yet.
  void resize_reservation(size_t old_bytes, size_t new_bytes) {
    reserved_bytes_.fetch_add(new_bytes - old_bytes, std::memory_order_relaxed);
  }
  [[nodiscard]] size_t get_reserved_bytes() const { return reserved_bytes_.load(std::memory_order_relaxed); }

  /// Accounts for the memory that tables keep resident beside their allocations, and that cannot be returned to the
  /// system: their objects on the heap, and the gaps in partly used pages.
  void resize_overhead(size_t old_bytes, size_t new_bytes) {
    overhead_bytes_.fetch_add(new_bytes - old_bytes, std::memory_order_relaxed);
  }
  [[nodiscard]] size_t get_overhead_bytes() const { return overhead_bytes_.load(std::memory_order_relaxed); }

  /// Invariant: all that tables keep resident counts against the limit, or a server that reports free memory could be
  /// killed for the lack of it. Only the usual overhead does not, so that the size of a model alone decides whether it
  /// fits. The overhead takes no disk space.
  [[nodiscard]] MemoryUsage get_usage() const {
    const size_t configured_bytes = get_limit_bytes();
    const size_t limit_bytes = std::min(configured_bytes, get_savable_bytes());
    const size_t overhead_bytes = subtract_or_zero(get_overhead_bytes(), get_tolerated_overhead(configured_bytes));
    return {
        get_allocated_bytes() + get_reserved_bytes() + subtract_or_zero(overhead_bytes, configured_bytes - limit_bytes),
        limit_bytes, configured_bytes};
  }

  /// Lowers the limit of get_growth_usage() to what the disk can save now, with the space that other files leave.
  void set_growth_limit_bytes(size_t byte_count) { growth_limit_bytes_.store(byte_count, std::memory_order_relaxed); }
  /// The usage that admits new rows and moves. Repairs follow get_usage(), because a full disk must not stop them.
  [[nodiscard]] MemoryUsage get_growth_usage() const {
    MemoryUsage usage = get_usage();
    usage.limit_bytes = std::min<uint64_t>(usage.limit_bytes, growth_limit_bytes_.load(std::memory_order_relaxed));
    return usage;
  }

  /// Announces that get_allocated_bytes() may soon reach `total_bytes`, so that pages can be faulted in beforehand.
  /// Replaces the previous hint; 0 withdraws it.
  virtual void set_prefault_hint(size_t /*total_bytes*/) {}

 private:
  std::atomic<size_t> reserved_bytes_ = 0;
  std::atomic<size_t> overhead_bytes_ = 0;
  std::atomic<size_t> savable_bytes_ = SIZE_MAX;
  std::atomic<size_t> growth_limit_bytes_ = SIZE_MAX;
};

}  // namespace chainps

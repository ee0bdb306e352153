#pragma once

#include <cstddef>
#include <memory>

namespace chainps {

inline constexpr size_t kCacheLineBytes = 64;

/// Supplies the memory of rows and indexes. Implementations are thread-safe and outlive their tables.
class MemorySource {
 public:
  virtual ~MemorySource() = default;

  /// Returns `byte_count` uninitialized bytes, aligned to 64. Never fails: callers test is_full() before they commit
  /// to creating rows, and the limit leaves headroom for the requests admitted before it was reached.
  virtual std::byte* allocate(size_t byte_count) = 0;
  virtual void deallocate(std::byte* memory, size_t byte_count) = 0;

  /// Returns uninitialized memory for a log. Logs have their own limit, so it does not count in get_allocated_bytes().
  virtual std::shared_ptr<std::byte[]> allocate_log_segment(size_t byte_count) {
    return std::make_unique_for_overwrite<std::byte[]>(byte_count);
  }

  [[nodiscard]] virtual size_t get_allocated_bytes() const = 0;
  [[nodiscard]] virtual size_t get_limit_bytes() const = 0;
  [[nodiscard]] bool is_full() const { return get_allocated_bytes() >= get_limit_bytes(); }

  /// Announces that get_allocated_bytes() may soon reach `total_bytes`, so that pages can be faulted in beforehand.
  /// Replaces the previous hint; 0 withdraws it.
  virtual void set_prefault_hint(size_t /*total_bytes*/) {}
};

}  // namespace chainps

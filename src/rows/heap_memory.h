#pragma once

#include <atomic>
#include <cstdint>
#include <new>

#include "rows/memory_source.h"

namespace chainps {

/// A MemorySource on the C++ heap, for tests and the simulator.
class HeapMemory final : public MemorySource {
 public:
  explicit HeapMemory(size_t limit_bytes = SIZE_MAX) : limit_bytes_(limit_bytes) {}

  void set_limit_bytes(size_t limit_bytes) { limit_bytes_ = limit_bytes; }

  std::byte* allocate(size_t byte_count) override {
    allocated_bytes_ += byte_count;
    return static_cast<std::byte*>(operator new(byte_count, kAlignment));
  }

  void deallocate(std::byte* memory, size_t byte_count) override {
    allocated_bytes_ -= byte_count;
    operator delete(memory, kAlignment);
  }

  [[nodiscard]] size_t get_allocated_bytes() const override { return allocated_bytes_; }
  [[nodiscard]] size_t get_limit_bytes() const override { return limit_bytes_; }

 private:
  static constexpr std::align_val_t kAlignment{kCacheLineBytes};

  size_t limit_bytes_;
  std::atomic<size_t> allocated_bytes_ = 0;
};

}  // namespace chainps

#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <span>
#include <thread>

#include "base/buffer.h"
#include "rows/memory_source.h"
#include "server/extent_set.h"

namespace chainps {

/// The servers' MemorySource: a best-fit allocator over one reserved address range with transparent huge pages.
///
/// A background thread does everything slow. It faults in free pages ahead of demand, coalesces freed memory and
/// returns surplus pages to the operating system. A caller takes a page fault only if it outruns that thread.
///
/// A dropped table leaves gaps that other tables' chunks may not fit. Once they would take the pool past its limit,
/// their whole base pages are returned too. The rest counts as overhead, and is filled with shorter chunks.
class PagePool final : public MemorySource {
 public:
  /// Throws kResourceExhausted if the address range cannot be reserved.
  explicit PagePool(size_t limit_bytes);
  ~PagePool() override;
  PagePool(const PagePool&) = delete;
  PagePool& operator=(const PagePool&) = delete;

  std::byte* allocate(size_t byte_count) override;
  std::span<std::byte> allocate_units(size_t unit_bytes, size_t max_bytes) override;
  void deallocate(std::byte* memory, size_t byte_count) override;
  void deallocate_blocks(std::span<const std::span<std::byte>> blocks) override;
  std::shared_ptr<std::byte[]> allocate_log_segment(size_t byte_count) override;
  [[nodiscard]] size_t get_allocated_bytes() const override { return allocated_bytes_; }
  [[nodiscard]] size_t get_footprint_bytes() const override;
  [[nodiscard]] size_t get_log_bytes() const override { return log_bytes_; }
  [[nodiscard]] size_t get_buffer_bytes() const override { return Buffer::get_referenced_bytes(); }
  [[nodiscard]] size_t get_limit_bytes() const override { return limit_bytes_; }
  void set_prefault_hint(size_t total_bytes) override;

  /// The huge pages that the pool holds, allocated or free. It includes the gaps that were returned.
  [[nodiscard]] size_t get_resident_bytes() const { return resident_bytes_; }

 private:
  using Lock = std::unique_lock<std::mutex>;

  std::byte* allocate_extent(size_t byte_count, std::atomic<size_t>& counter);
  void deallocate_extents(std::span<const std::span<std::byte>> blocks, std::atomic<size_t>& counter);
  void run_maintenance();
  void prefault_pages();
  void release_cached_buffers();

  // These require mutex_. Those that take the lock release it while they work.
  [[nodiscard]] size_t get_target_free_page_count() const;
  [[nodiscard]] size_t get_missing_page_count() const;
  [[nodiscard]] bool has_surplus_pages() const;
  [[nodiscard]] bool has_surplus_gaps() const;
  [[nodiscard]] size_t get_used_page_bytes() const;
  Extent take_unbacked_pages(size_t byte_count);
  void add_resident_pages(Extent pages);
  void coalesce_freed_extents();
  void report_gap_bytes();
  void prefault_in_parallel(Lock& lock);
  void release_page(Lock& lock);
  void release_next_gap(Lock& lock);

  size_t limit_bytes_;
  std::span<std::byte> mapping_;
  std::byte* base_;  // The first huge page boundary in mapping_. Extents are relative to it.
  std::atomic<size_t> allocated_bytes_ = 0;
  std::atomic<size_t> log_bytes_ = 0;
  std::atomic<size_t> resident_bytes_ = 0;
  std::atomic<size_t> hint_bytes_ = 0;
  std::atomic<size_t> gap_bytes_ = 0;  // Those that count as overhead.

  std::mutex mutex_;
  std::condition_variable work_available_;
  ExtentSet free_;                      // Resident and ready for allocation.
  ExtentSet unbacked_;                  // Whole pages without physical memory.
  std::deque<Extent> freed_;            // Deallocated, but not yet in free_.
  size_t recently_freed_bytes_ = 0;     // Since the last sweep of the gaps began. It bounds those that are resident.
  std::optional<size_t> sweep_offset_;  // Set during a sweep.
  size_t base_page_end_ = 0;            // The pages below it have had gaps released.
  bool is_stopping_ = false;

  size_t buffer_release_bytes_ = 0;  // `resident_bytes_` at the last release of cached buffers, or its minimum since.
  std::thread maintenance_thread_;
};

}  // namespace chainps

#include "server/page_pool.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>
#include <vector>

#include "base/burst_arena.h"
#include "base/check.h"
#include "base/error.h"
#include "base/time.h"
#include "os/resources.h"

namespace chainps {
namespace {

constexpr size_t kBasePageBytes = 4 * kKiB;
constexpr size_t kMaxPrefaultThreads = 4;
constexpr size_t kPagesPerPrefaultThread = 32;
/// Pages above the target that are not released. Each prefault thread can overshoot it by one.
constexpr size_t kHysteresisPages = kMaxPrefaultThreads;
/// Bounds the time for which coalescing holds the mutex.
constexpr size_t kCoalesceBatchSize = 64;
/// Resident gaps take the pool past its limit by at most this fraction of it.
constexpr size_t kMaxGapDivisor = 64;

/// Reserves twice the physical memory, so that neither fragmentation nor overshooting the limit exhausts the range.
std::span<std::byte> reserve_address_range() {
  const size_t size = 2 * get_physical_memory_bytes();
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) {
    throw_error(StatusCode::kResourceExhausted,
                "cannot reserve {} bytes of address space for rows: {} (check ulimit -v and vm.overcommit_memory)",
                size, std::generic_category().message(errno));
  }
  madvise(address, size, MADV_HUGEPAGE);  // On failure the pool works with base pages.
  madvise(address, size, MADV_DONTDUMP);  // Sockets stay open during a core dump, which delays the failover.
  return {static_cast<std::byte*>(address), size};
}

std::byte* align_to_huge_page(std::byte* pointer) {
  const auto address = reinterpret_cast<uintptr_t>(pointer);
  return pointer + (round_up(address, kHugePageBytes) - address);
}

size_t get_extent_size(size_t byte_count) { return round_up(std::max<size_t>(byte_count, 1), kCacheLineBytes); }

/// Returns the free memory to keep faulted in without a hint. It is less than one page while the pool is nearly empty.
size_t get_reserve_bytes(size_t allocated_bytes) {
  return std::min(2 * allocated_bytes, std::clamp(allocated_bytes / 64, 6 * kMiB, 64 * kMiB));
}

size_t subtract_saturating(size_t left, size_t right) { return left - std::min(left, right); }

}  // namespace

PagePool::PagePool(size_t limit_bytes)
    : limit_bytes_(limit_bytes), mapping_(reserve_address_range()), base_(align_to_huge_page(mapping_.data())) {
  unbacked_.add_extent({0, (mapping_.size() / kHugePageBytes - 1) * kHugePageBytes});
  maintenance_thread_ = std::thread(&PagePool::run_maintenance, this);
}

PagePool::~PagePool() {
  {
    const Lock lock(mutex_);
    is_stopping_ = true;
  }
  work_available_.notify_one();
  maintenance_thread_.join();
  munmap(mapping_.data(), mapping_.size());
}

std::byte* PagePool::allocate(size_t byte_count) { return allocate_extent(byte_count, allocated_bytes_); }

std::span<std::byte> PagePool::allocate_units(size_t unit_bytes, size_t max_bytes) {
  // Each chunk also takes 16 bytes of the heap.
  constexpr size_t kMinFilledGapBytes = 4 * kCacheLineBytes;
  // Short chunks are slower to scan, so the usual few gaps stay.
  if (gap_bytes_ > get_tolerated_overhead(limit_bytes_) / 2) {
    const Lock lock(mutex_);
    const size_t min_bytes = std::max(unit_bytes, kMinFilledGapBytes);
    if (const std::optional<Extent> gap = free_.take_largest_extent(min_bytes, get_extent_size(max_bytes))) {
      const size_t byte_count = std::min(gap->size / unit_bytes * unit_bytes, max_bytes);
      const size_t size = get_extent_size(byte_count);
      if (size < gap->size) free_.add_extent({gap->offset + size, gap->size - size});
      allocated_bytes_ += size;
      report_gap_bytes();
      return {base_ + gap->offset, byte_count};
    }
  }
  return {allocate(max_bytes), max_bytes};
}

void PagePool::deallocate(std::byte* memory, size_t byte_count) {
  deallocate_blocks(std::array{std::span(memory, byte_count)});
}

void PagePool::deallocate_blocks(std::span<const std::span<std::byte>> blocks) {
  deallocate_extents(blocks, allocated_bytes_);
}

std::shared_ptr<std::byte[]> PagePool::allocate_log_segment(size_t byte_count) {
  return {allocate_extent(byte_count, log_bytes_), [this, byte_count](std::byte* memory) {
            deallocate_extents(std::array{std::span(memory, byte_count)}, log_bytes_);
          }};
}

std::byte* PagePool::allocate_extent(size_t byte_count, std::atomic<size_t>& counter) {
  const size_t size = get_extent_size(byte_count);
  const Lock lock(mutex_);
  coalesce_freed_extents();
  std::optional<Extent> extent = free_.take_bytes(size);
  while (!extent) {
    add_resident_pages(take_unbacked_pages(size));  // The caller's first access faults them in.
    extent = free_.take_bytes(size);
  }
  counter += size;
  report_gap_bytes();
  if (get_missing_page_count() > 0 || has_surplus_pages() || has_surplus_gaps()) work_available_.notify_one();
  return base_ + extent->offset;
}

void PagePool::deallocate_extents(std::span<const std::span<std::byte>> blocks, std::atomic<size_t>& counter) {
  const Lock lock(mutex_);
  size_t byte_count = 0;
  for (const std::span<std::byte> block : blocks) {
    freed_.push_back({static_cast<size_t>(block.data() - base_), get_extent_size(block.size())});
    byte_count += freed_.back().size;
  }
  counter -= byte_count;
  // Waking the maintenance thread costs the caller far more than coalescing a few extents.
  if (freed_.size() <= kCoalesceBatchSize) coalesce_freed_extents();
  if (!freed_.empty() || has_surplus_pages() || has_surplus_gaps()) work_available_.notify_one();
}

void PagePool::set_prefault_hint(size_t total_bytes) {
  const Lock lock(mutex_);
  hint_bytes_ = std::min({total_bytes, limit_bytes_, mapping_.size() / 2});
  work_available_.notify_one();
}

size_t PagePool::get_footprint_bytes() const {
  const size_t allocated_bytes = allocated_bytes_;
  const size_t reserve_bytes = get_reserve_bytes(allocated_bytes) + kHysteresisPages * kHugePageBytes;
  const size_t gap_bytes = gap_bytes_;
  // `resident_bytes_` includes the gaps that were returned, as all beyond this size are.
  const size_t max_bytes =
      std::max(limit_bytes_, allocated_bytes + gap_bytes) + limit_bytes_ / kMaxGapDivisor + reserve_bytes;
  const size_t pool_bytes = std::min(subtract_saturating(resident_bytes_, log_bytes_), max_bytes);
  return std::max<size_t>(hint_bytes_, pool_bytes) + subtract_saturating(get_overhead_bytes(), gap_bytes);
}

size_t PagePool::get_target_free_page_count() const {
  const size_t reserve_bytes = get_reserve_bytes(allocated_bytes_ + log_bytes_);
  // The gaps in partly used pages count toward the hint, or prefaulting could take the pool past its limit.
  return std::max(reserve_bytes, subtract_saturating(hint_bytes_ + log_bytes_, get_used_page_bytes())) / kHugePageBytes;
}

size_t PagePool::get_used_page_bytes() const { return resident_bytes_ - free_.get_whole_page_count() * kHugePageBytes; }

// Releasing a gap splits its huge page, which slows the rows in it, so gaps stay while the limit has room for them.
bool PagePool::has_surplus_gaps() const {
  const size_t max_gap_bytes = std::max(limit_bytes_ / kMaxGapDivisor, kHugePageBytes);
  return recently_freed_bytes_ > max_gap_bytes &&
         get_used_page_bytes() > std::max<size_t>(limit_bytes_, allocated_bytes_ + max_gap_bytes) + log_bytes_;
}

size_t PagePool::get_missing_page_count() const {
  return subtract_saturating(get_target_free_page_count(), free_.get_whole_page_count());
}

bool PagePool::has_surplus_pages() const {
  return free_.get_whole_page_count() > get_target_free_page_count() + kHysteresisPages;
}

Extent PagePool::take_unbacked_pages(size_t byte_count) {
  const std::optional<Extent> pages = unbacked_.take_bytes(round_up(byte_count, kHugePageBytes));
  CHAINPS_CHECK(pages.has_value());
  return *pages;
}

void PagePool::add_resident_pages(Extent pages) {
  free_.add_extent(pages);
  resident_bytes_ += pages.size;
}

void PagePool::coalesce_freed_extents() {
  for (size_t count = 0; count < kCoalesceBatchSize && !freed_.empty(); ++count) {
    free_.add_extent(freed_.front());
    recently_freed_bytes_ += freed_.front().size;
    freed_.pop_front();
  }
  report_gap_bytes();
}

void PagePool::report_gap_bytes() {
  resize_overhead(gap_bytes_.exchange(free_.get_partial_page_bytes()), free_.get_partial_page_bytes());
}

void PagePool::run_maintenance() {
  Lock lock(mutex_);
  while (!is_stopping_) {
    if (!freed_.empty()) {
      coalesce_freed_extents();
      lock.unlock();
      std::this_thread::sleep_for(50us);  // The mutex is not fair: relocking at once would starve the event loops.
      lock.lock();
    } else if (sweep_offset_ || has_surplus_gaps()) {
      release_next_gap(lock);
    } else if (get_missing_page_count() > 0) {
      prefault_in_parallel(lock);
    } else if (has_surplus_pages()) {
      release_page(lock);
    } else {
      work_available_.wait(lock);
    }
  }
}

// Invariant: the pool grows into no memory that freed buffers still occupy. The MemoryAccount counts only those in use,
// and a repair can take hundreds of MiB sooner than the idle ones are released.
void PagePool::release_cached_buffers() {
  const size_t resident_bytes = resident_bytes_;
  buffer_release_bytes_ = std::min(buffer_release_bytes_, resident_bytes);
  BurstArena& arena = get_buffer_burst_arena();
  if (resident_bytes < buffer_release_bytes_ + BurstArena::kGroupBytes / 2 ||
      resident_bytes + arena.count_resident_bytes() <= limit_bytes_) {
    return;
  }
  buffer_release_bytes_ = resident_bytes;
  arena.release_empty_groups();
  if (resident_bytes > limit_bytes_) malloc_trim(0);
}

void PagePool::prefault_in_parallel(Lock& lock) {
  const size_t thread_count = std::min(get_missing_page_count() / kPagesPerPrefaultThread, kMaxPrefaultThreads);
  lock.unlock();
  release_cached_buffers();
  std::vector<std::jthread> extra_threads;
  try {
    for (size_t index = 1; index < thread_count; ++index) extra_threads.emplace_back([this] { prefault_pages(); });
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the other threads take over the pages.
  }
  prefault_pages();
  extra_threads.clear();
  lock.lock();
}

void PagePool::prefault_pages() {
  Lock lock(mutex_);
  for (size_t count = 0; count < kPagesPerPrefaultThread && get_missing_page_count() > 0; ++count) {
    const Extent page = take_unbacked_pages(kHugePageBytes);
    lock.unlock();
    // The first write suffices unless the kernel has no huge page to give.
    for (size_t offset = page.offset; offset < page.get_end(); offset += kBasePageBytes) base_[offset] = std::byte{0};
    lock.lock();
    add_resident_pages(page);
  }
}

void PagePool::release_page(Lock& lock) {
  const Extent page = free_.take_whole_page();
  lock.unlock();
  madvise(base_ + page.offset, page.size, MADV_DONTNEED);
  lock.lock();
  unbacked_.add_extent(page);
  resident_bytes_ -= page.size;
}

void PagePool::release_next_gap(Lock& lock) {
  if (!sweep_offset_) recently_freed_bytes_ = 0;
  const std::optional<Extent> gap = free_.take_next_gap(sweep_offset_.value_or(0));
  sweep_offset_ = gap ? std::optional(gap->get_end()) : std::nullopt;
  if (!gap) return;
  lock.unlock();
  const size_t page_bytes = getpagesize();
  const size_t offset = round_up(gap->offset, page_bytes);
  if (const size_t end = gap->get_end() / page_bytes * page_bytes; offset < end) {
    // khugepaged would fill the gap again. Advising one prefix, instead of each page, keeps the mappings few.
    if (end > base_page_end_) {
      base_page_end_ = round_up(end, kHugePageBytes);
      madvise(base_, base_page_end_, MADV_NOHUGEPAGE);
    }
    madvise(base_ + offset, end - offset, MADV_DONTNEED);
  }
  lock.lock();
  free_.add_extent(*gap);
}

}  // namespace chainps

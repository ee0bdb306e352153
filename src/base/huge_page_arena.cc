#include "base/huge_page_arena.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <new>

#include "base/check.h"
#include "base/units.h"

namespace chainps {

HugePageArena::HugePageArena(size_t slot_bytes, size_t slot_count)
    : slot_bytes_(slot_bytes), slot_count_(slot_count), memory_(nullptr, std::free) {
  CHAINPS_CHECK(slot_count <= kMaxSlotCount);
  for (size_t index = slot_count; index < kMaxSlotCount; ++index) {
    used_masks_[index / kSlotsPerMask] |= uint64_t{1} << index % kSlotsPerMask;
  }
  const size_t size = round_up(slot_count * slot_bytes, kHugePageBytes);
  memory_.reset(static_cast<std::byte*>(std::aligned_alloc(kHugePageBytes, size)));
  if (!memory_) throw std::bad_alloc();
  madvise(memory_.get(), size, MADV_HUGEPAGE);  // On failure the arena works with base pages.
  std::fill_n(memory_.get(), size, std::byte{});
}

std::byte* HugePageArena::try_acquire_slot() {
  for (size_t mask_index = 0; mask_index < used_masks_.size(); ++mask_index) {
    std::atomic<uint64_t>& used_mask = used_masks_[mask_index];
    for (uint64_t mask = used_mask.load(); mask != UINT64_MAX;) {
      const int bit_index = std::countr_one(mask);
      if (used_mask.compare_exchange_weak(mask, mask | uint64_t{1} << bit_index)) {
        return memory_.get() + (mask_index * kSlotsPerMask + bit_index) * slot_bytes_;
      }
    }
  }
  return nullptr;
}

bool HugePageArena::try_release_slot(const void* slot) {
  const size_t offset = reinterpret_cast<uintptr_t>(slot) - reinterpret_cast<uintptr_t>(memory_.get());
  const size_t index = offset / slot_bytes_;
  if (index >= slot_count_) return false;
  used_masks_[index / kSlotsPerMask] &= ~(uint64_t{1} << index % kSlotsPerMask);
  return true;
}

}  // namespace chainps

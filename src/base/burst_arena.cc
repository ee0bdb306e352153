#include "base/burst_arena.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>

namespace chainps {

std::optional<BurstArena::Slot> BurstArena::try_acquire_slot() {
  const size_t slot_count = kGroupBytes / slot_bytes_;
  for (uint32_t group_index = 0; group_index < kMaxGroupCount; ++group_index) {
    std::atomic<uint64_t>& used_mask = used_masks_[group_index];
    uint64_t mask = used_mask.load();
    for (uint32_t bit_index = 0; (bit_index = std::countr_one(mask)) < slot_count;) {
      if (!used_mask.compare_exchange_weak(mask, mask | uint64_t{1} << bit_index)) continue;
      const uint32_t index = group_index * kMaskBits + bit_index;
      uses_[group_index] = Use::kRecent;
      if (std::byte* memory = map_group(group_index)) return Slot{memory + bit_index * slot_bytes_, index};
      release_slot(index);
      return std::nullopt;
    }
  }
  return std::nullopt;
}

void BurstArena::release_slot(uint32_t index) { used_masks_[index / kMaskBits] &= ~(uint64_t{1} << index % kMaskBits); }

std::byte* BurstArena::map_group(size_t group_index) {
  std::byte* memory = memories_[group_index];
  if (memory != nullptr) return memory;
  constexpr size_t kMappedBytes = kGroupBytes + kHugePageBytes;
  void* mapping = mmap(nullptr, kMappedBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) return nullptr;
  std::byte* aligned = static_cast<std::byte*>(mapping) + -reinterpret_cast<uintptr_t>(mapping) % kHugePageBytes;
  madvise(aligned, kGroupBytes, MADV_HUGEPAGE);  // On failure the arena works with base pages.
  if (memories_[group_index].compare_exchange_strong(memory, aligned)) return aligned;
  munmap(mapping, kMappedBytes);  // Another thread was first.
  return memory;
}

void BurstArena::release_idle_groups() {
  for (size_t group_index = 0; group_index < kMaxGroupCount; ++group_index) {
    Use use = Use::kRecent;
    if (!uses_[group_index].compare_exchange_strong(use, Use::kIdle) && use == Use::kIdle)
      release_if_empty(group_index);
  }
}

void BurstArena::release_empty_groups() {
  for (size_t group_index = 0; group_index < kMaxGroupCount; ++group_index) {
    if (uses_[group_index] != Use::kReleased) release_if_empty(group_index);
  }
}

size_t BurstArena::count_resident_bytes() const {
  return kGroupBytes * std::ranges::count_if(uses_, [](Use use) { return use != Use::kReleased; });
}

// Invariant: no slot is in use while its pages are released. A full mask keeps other threads out of the group.
void BurstArena::release_if_empty(size_t group_index) {
  uint64_t empty_mask = 0;
  if (!used_masks_[group_index].compare_exchange_strong(empty_mask, UINT64_MAX)) return;
  if (std::byte* memory = memories_[group_index]) madvise(memory, kGroupBytes, MADV_DONTNEED);
  uses_[group_index] = Use::kReleased;
  used_masks_[group_index] = 0;
}

}  // namespace chainps

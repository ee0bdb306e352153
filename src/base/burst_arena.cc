#include "base/burst_arena.h"

#include <sys/mman.h>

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
    std::atomic<Use>& use = uses_[group_index];
    if (use == Use::kReleased) continue;
    // Invariant: no slot is in use while its pages are released. A full mask keeps other threads out of the group.
    uint64_t empty_mask = 0;
    if (use.exchange(Use::kIdle) == Use::kRecent ||
        !used_masks_[group_index].compare_exchange_strong(empty_mask, UINT64_MAX)) {
      continue;
    }
    if (std::byte* memory = memories_[group_index]) madvise(memory, kGroupBytes, MADV_DONTNEED);
    use = Use::kReleased;
    used_masks_[group_index] = 0;
  }
}

}  // namespace chainps

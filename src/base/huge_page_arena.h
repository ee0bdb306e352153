#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>

namespace chainps {

/// A fixed number of equal slots on transparent huge pages. It hands out the lowest free slot, which is the likeliest
/// to be in the CPU cache. Lock-free, and therefore usable in a forked child.
class HugePageArena {
 public:
  static constexpr size_t kMaxSlotCount = 512;

  /// Slots are aligned to the largest power of two that divides `slot_bytes`, up to the size of a huge page.
  /// Faults in all pages, which can take hundreds of milliseconds on a virtual machine.
  HugePageArena(size_t slot_bytes, size_t slot_count);

  /// Returns null if all slots are in use.
  std::byte* try_acquire_slot();
  /// Returns false if `slot` is not in this arena.
  bool try_release_slot(const void* slot);

 private:
  static constexpr size_t kSlotsPerMask = 64;

  size_t slot_bytes_;
  size_t slot_count_;
  std::unique_ptr<std::byte, void (*)(void*)> memory_;
  std::array<std::atomic<uint64_t>, kMaxSlotCount / kSlotsPerMask> used_masks_{};
};

}  // namespace chainps

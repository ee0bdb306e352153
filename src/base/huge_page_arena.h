#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>

namespace chainps {

/// A fixed number of equal slots on transparent huge pages. It hands out the lowest free slot, so only as many pages
/// become resident as the peak demand needs. Lock-free, and therefore usable in a forked child.
class HugePageArena {
 public:
  static constexpr size_t kSlotCount = 128;

  /// Slots are aligned to the largest power of two that divides `slot_bytes`, up to the size of a huge page.
  explicit HugePageArena(size_t slot_bytes);

  /// Returns null if all slots are in use.
  std::byte* try_acquire_slot();
  /// Returns false if `slot` is not in this arena.
  bool try_release_slot(const void* slot);

 private:
  static constexpr size_t kSlotsPerMask = 64;

  size_t slot_bytes_;
  std::unique_ptr<std::byte, void (*)(void*)> memory_;
  std::array<std::atomic<uint64_t>, kSlotCount / kSlotsPerMask> used_masks_{};
};

}  // namespace chainps

#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/units.h"

namespace chainps {

/// Equal slots on transparent huge pages, in groups that are mapped on demand and released once they are idle. A burst
/// that recurs, such as the fragments of each large push, therefore takes no page fault after its first time.
///
/// It hands out the lowest free slot, so the highest groups become idle first. Lock-free, and therefore usable in a
/// forked child. It keeps its address space until the process ends.
class BurstArena {
 public:
  static constexpr size_t kGroupBytes = 16 * kMiB;

  struct Slot {
    std::byte* memory;
    uint32_t index;
  };

  /// A group must hold from 1 to 63 slots.
  constexpr explicit BurstArena(size_t slot_bytes) : slot_bytes_(slot_bytes) {}

  /// Returns nullopt if all groups are full, or the system refuses another.
  std::optional<Slot> try_acquire_slot();
  void release_slot(uint32_t index);
  /// Returns the pages of the empty groups that no slot was taken from since the previous call.
  void release_idle_groups();
  /// The same for all empty groups.
  void release_empty_groups();
  [[nodiscard]] size_t count_resident_bytes() const;

 private:
  static constexpr size_t kMaxGroupCount = 1024;
  static constexpr uint32_t kMaskBits = 64;

  enum class Use : uint8_t { kReleased, kIdle, kRecent };

  /// Returns null if the system refuses the mapping.
  std::byte* map_group(size_t group_index);
  void release_if_empty(size_t group_index);

  size_t slot_bytes_;
  std::array<std::atomic<uint64_t>, kMaxGroupCount> used_masks_{};
  std::array<std::atomic<std::byte*>, kMaxGroupCount> memories_{};
  std::array<std::atomic<Use>, kMaxGroupCount> uses_{};
};

/// The arena from which a busy process takes the blocks of its Buffers.
BurstArena& get_buffer_burst_arena();

}  // namespace chainps

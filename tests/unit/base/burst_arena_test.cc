#include "base/burst_arena.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace chainps {
namespace {

constexpr size_t kBurstSlotBytes = BurstArena::kGroupBytes / 2;

TEST(BurstArenaTest, ReleasesOnlyGroupsThatAreEmptyAndIdle) {
  BurstArena arena(kBurstSlotBytes);
  std::vector<BurstArena::Slot> slots(4);
  for (BurstArena::Slot& slot : slots) *(slot = arena.try_acquire_slot().value()).memory = std::byte{1};
  for (const size_t index : {1, 2, 3}) arena.release_slot(slots[index].index);
  arena.release_idle_groups();
  EXPECT_EQ(*slots[2].memory, std::byte{1});
  arena.release_idle_groups();
  EXPECT_EQ(*slots[0].memory, std::byte{1});
  EXPECT_EQ(*slots[2].memory, std::byte{0});
  arena.release_slot(slots[0].index);
  arena.release_idle_groups();
  EXPECT_EQ(*slots[0].memory, std::byte{0});
  EXPECT_EQ(arena.try_acquire_slot().value().memory, slots[0].memory);
}

TEST(BurstArenaTest, ASlotInUseIsNeitherSharedNorReleased) {
  BurstArena arena(kBurstSlotBytes);
  const std::jthread releaser([&](const std::stop_token& token) {
    while (!token.stop_requested()) arena.release_idle_groups();
  });
  std::vector<std::jthread> users;
  for (const std::byte mark : {std::byte{1}, std::byte{2}, std::byte{3}}) {
    users.emplace_back([&arena, mark] {
      for (int count = 0; count < 200; ++count) {
        const BurstArena::Slot slot = arena.try_acquire_slot().value();
        *slot.memory = mark;
        std::this_thread::sleep_for(std::chrono::microseconds(10));
        ASSERT_EQ(*slot.memory, mark);
        arena.release_slot(slot.index);
      }
    });
  }
}

}  // namespace
}  // namespace chainps

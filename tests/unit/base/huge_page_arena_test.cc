#include "base/huge_page_arena.h"

#include <gtest/gtest.h>

#include <thread>

namespace chainps {
namespace {

constexpr size_t kSlotBytes = 192;
constexpr size_t kSlotCount = 130;

TEST(HugePageArenaTest, ReusesTheLowestFreeSlotAndRejectsOtherMemory) {
  HugePageArena arena(kSlotBytes, kSlotCount);
  const std::byte* first = arena.try_acquire_slot();
  for (size_t index = 1; index < kSlotCount; ++index) {
    ASSERT_EQ(arena.try_acquire_slot(), first + index * kSlotBytes);
  }
  EXPECT_FALSE(arena.try_release_slot(&arena));
  EXPECT_FALSE(arena.try_release_slot(first + kSlotCount * kSlotBytes));
  EXPECT_EQ(arena.try_acquire_slot(), nullptr);

  for (const size_t index : {3, 127, 64}) EXPECT_TRUE(arena.try_release_slot(first + index * kSlotBytes));
  for (const size_t index : {3, 64, 127}) EXPECT_EQ(arena.try_acquire_slot(), first + index * kSlotBytes);
}

TEST(HugePageArenaTest, ThreadsNeverShareASlot) {
  constexpr uint8_t kThreadCount = 4;
  HugePageArena arena(kSlotBytes, kSlotCount);
  const auto use_slots = [&](std::byte owner) {
    std::array<std::byte*, kSlotCount / kThreadCount / 2> slots{};
    for (int round = 0; round < 2000; ++round) {
      for (std::byte*& slot : slots) {
        slot = arena.try_acquire_slot();
        ASSERT_NE(slot, nullptr);
        *slot = owner;
      }
      for (const std::byte* slot : slots) ASSERT_TRUE(*slot == owner && arena.try_release_slot(slot));
    }
  };
  std::array<std::jthread, kThreadCount> threads;
  for (uint8_t index = 0; index < kThreadCount; ++index) threads[index] = std::jthread(use_slots, std::byte{index});
}

}  // namespace
}  // namespace chainps

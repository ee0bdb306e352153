#include "server/page_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <functional>
#include <random>
#include <vector>

#include "base/burst_arena.h"
#include "os/polling.h"
#include "unit/os/thread_refusal.h"

namespace chainps {
namespace {

/// The free memory that a pool may keep without a hint.
constexpr size_t kIdleBytes = 32 * kMiB;

bool wait_until(const std::function<bool()>& condition) { return poll_until(condition, 60s, 1ms); }

bool is_resident(std::byte* address) {
  unsigned char flags = 0;
  EXPECT_EQ(mincore(address - reinterpret_cast<uintptr_t>(address) % getpagesize(), 1, &flags), 0);
  return (flags & 1) != 0;
}

TEST(PagePoolTest, NearlyEmptyPoolHoldsOnePage) {
  PagePool pool(kGiB);
  EXPECT_EQ(pool.get_resident_bytes(), 0U);
  for (int count = 0; count < 100; ++count) pool.allocate(300);
  EXPECT_EQ(pool.get_resident_bytes(), kHugePageBytes);
}

TEST(PagePoolTest, AllocatesPastTheLimitAndReportsIt) {
  PagePool pool(kMiB);
  std::byte* memory = pool.allocate(5 * kMiB);
  std::fill_n(memory, 5 * kMiB, std::byte{1});
  EXPECT_GT(pool.get_allocated_bytes(), pool.get_limit_bytes());
  pool.deallocate(memory, 5 * kMiB);
  EXPECT_EQ(pool.get_allocated_bytes(), 0U);
}

TEST(PagePoolTest, FreedBuffersAreReleasedBeforeThePoolGrowsIntoTheirMemory) {
  PagePool pool(64 * kMiB);
  BurstArena& arena = get_buffer_burst_arena();
  // The arena's own slots start no thread that would release them after some seconds.
  std::vector<uint32_t> slots;
  while (arena.count_resident_bytes() < 64 * kMiB) slots.push_back(arena.try_acquire_slot().value().index);
  for (const uint32_t slot : slots) arena.release_slot(slot);
  pool.allocate(16 * kMiB);
  EXPECT_TRUE(wait_until([&] { return arena.count_resident_bytes() == 0; }));
}

TEST(PagePoolTest, LogSegmentsDoNotCountAgainstTheLimitAndAreReleased) {
  PagePool pool(kMiB);
  auto segment = pool.allocate_log_segment(2 * kIdleBytes);
  EXPECT_GE(pool.get_resident_bytes(), 2 * kIdleBytes);
  EXPECT_EQ(pool.get_allocated_bytes(), 0U);
  segment.reset();
  EXPECT_TRUE(wait_until([&] { return pool.get_resident_bytes() <= kIdleBytes; }));
}

TEST(PagePoolTest, PrefaultsAheadOfDemand) {
  PagePool pool(kGiB);
  pool.allocate(8 * kMiB);
  ASSERT_TRUE(wait_until([&] { return pool.get_resident_bytes() >= 12 * kMiB; }));
  EXPECT_TRUE(is_resident(pool.allocate(kMiB)));
}

TEST(PagePoolTest, PrefaultsAHintUpToTheLimitAndReleasesTheSurplus) {
  constexpr size_t kLimitBytes = 256 * kMiB;
  PagePool pool(kLimitBytes);
  pool.set_prefault_hint(SIZE_MAX);
  ASSERT_TRUE(wait_until([&] { return pool.get_resident_bytes() >= kLimitBytes; }));
  std::vector<std::byte*> blocks(kLimitBytes / kMiB);
  for (std::byte*& block : blocks) block = pool.allocate(kMiB);
  EXPECT_TRUE(std::ranges::all_of(blocks, is_resident));
  EXPECT_LE(pool.get_resident_bytes(), kLimitBytes + kIdleBytes);

  pool.set_prefault_hint(0);
  for (std::byte* block : blocks) pool.deallocate(block, kMiB);
  ASSERT_TRUE(wait_until([&] { return pool.get_resident_bytes() <= kIdleBytes; }));
  EXPECT_LE(std::ranges::count_if(blocks, is_resident) * kMiB, kIdleBytes);
}

TEST(PagePoolTest, ConcurrentBlocksOfMixedSizesKeepTheirContent) {
  PagePool pool(kGiB);
  const auto reallocate_blocks = [&](uint32_t seed) {
    std::mt19937 random(seed);
    for (int round = 0; round < 10; ++round) {
      std::vector<std::span<std::byte>> blocks(200);
      for (auto& block : blocks) {
        const size_t size = 1 + random() % (512 * kKiB >> random() % 12);
        block = {pool.allocate(size), size};
        ASSERT_EQ(reinterpret_cast<uintptr_t>(block.data()) % kCacheLineBytes, 0U);
        std::ranges::fill(block, static_cast<std::byte>(size));
      }
      std::ranges::shuffle(blocks, random);
      for (const auto& block : blocks) {
        ASSERT_EQ(std::ranges::count(block, static_cast<std::byte>(block.size())), std::ssize(block));
        pool.deallocate(block.data(), block.size());
      }
    }
  };
  std::vector<std::jthread> threads(4);
  for (size_t index = 0; index < threads.size(); ++index) threads[index] = std::jthread(reallocate_blocks, index);
  threads.clear();
  EXPECT_EQ(pool.get_allocated_bytes(), 0U);
  EXPECT_TRUE(wait_until([&] { return pool.get_resident_bytes() <= kIdleBytes; }));
}

TEST(PagePoolTest, PrefaultsAHintIfNoThreadCanStart) {
  PagePool pool(256 * kMiB);
  const ThreadRefusal refusal;
  pool.set_prefault_hint(SIZE_MAX);
  EXPECT_TRUE(wait_until([&] { return pool.get_resident_bytes() >= pool.get_limit_bytes(); }));
}

TEST(PagePoolTest, ReleasesTheGapsThatWouldExceedTheLimit) {
  constexpr size_t kLimitBytes = 64 * kMiB;
  constexpr size_t kChunkBytes = 264 * kKiB;
  constexpr size_t kLargerChunkBytes = 400 * kKiB;
  PagePool pool(kLimitBytes);
  const auto fill_pool = [&](size_t chunk_bytes) {
    std::vector<std::span<std::byte>> chunks;
    while (pool.get_allocated_bytes() < kLimitBytes) {
      std::ranges::fill(chunks.emplace_back(pool.allocate(chunk_bytes), chunk_bytes), std::byte{1});
    }
    return chunks;
  };
  const auto chunks = fill_pool(kChunkBytes);
  std::vector<std::byte*> gap_centers;
  for (size_t index = 1; index + 1 < chunks.size(); index += 2) {
    pool.deallocate(chunks[index].data(), kChunkBytes);
    gap_centers.push_back(&chunks[index][kChunkBytes / 2]);
  }
  fill_pool(kLargerChunkBytes);
  // A sixty-fourth of the limit may remain, or one huge page if that is more.
  EXPECT_TRUE(
      wait_until([&] { return std::ranges::count_if(gap_centers, is_resident) * kChunkBytes <= kHugePageBytes; }));
  for (size_t index = 0; index < chunks.size(); index += 2) {
    EXPECT_EQ(std::ranges::count(chunks[index], std::byte{1}), kChunkBytes);
  }
}

/// Fills `pool` with chunks of `chunk_bytes`, and frees every second one.
void create_gaps(PagePool& pool, size_t chunk_bytes) {
  std::vector<std::byte*> chunks;
  while (pool.get_usage().get_free_bytes() > 0) chunks.push_back(pool.allocate(chunk_bytes));
  for (size_t index = 0; index < chunks.size(); index += 2) pool.deallocate(chunks[index], chunk_bytes);
}

TEST(PagePoolTest, FillsSmallGapsWithShorterChunks) {
  constexpr size_t kLimitBytes = 128 * kMiB;
  constexpr size_t kRecordBytes = 1000;
  PagePool pool(kLimitBytes);
  create_gaps(pool, 2 * kKiB);
  while (pool.get_usage().get_free_bytes() > 0) {
    const std::span<std::byte> chunk = pool.allocate_units(kRecordBytes, 16 * kRecordBytes);
    ASSERT_TRUE(!chunk.empty() && chunk.size() % kRecordBytes == 0);
  }
  EXPECT_GE(pool.get_allocated_bytes(), kLimitBytes);
  EXPECT_LE(pool.get_resident_bytes(), kLimitBytes + kIdleBytes);
}

TEST(PagePoolTest, GapsThatFitNoChunkCountAgainstTheLimit) {
  constexpr size_t kLimitBytes = 128 * kMiB;
  PagePool pool(kLimitBytes);
  create_gaps(pool, 2 * kKiB);
  while (pool.get_usage().get_free_bytes() > 0) pool.allocate_units(4 * kKiB, 16 * kKiB);
  EXPECT_LE(pool.get_resident_bytes(), kLimitBytes + kIdleBytes);
  EXPECT_GE(pool.get_footprint_bytes(), kLimitBytes);
  pool.set_savable_bytes(kLimitBytes / 4);  // The gaps take no disk space.
  EXPECT_EQ(pool.get_usage().used_bytes, pool.get_allocated_bytes());
}

}  // namespace
}  // namespace chainps

#include "base/buffer.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>
#include <vector>

namespace chainps {
namespace {

TEST(BufferDeathTest, ArenaThreadReceivesNoSignal) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // A process creates its arena only once.
  const auto send_blocked_signal = [] {
    Buffer::reserve_blocks(64 * kMiB);
    sigset_t signals{};
    sigemptyset(&signals);
    sigaddset(&signals, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    kill(getpid(), SIGTERM);
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    _exit(0);
  };
  EXPECT_EXIT(send_blocked_signal(), testing::ExitedWithCode(0), "");
}

TEST(BufferTest, AllocationsAreExactAlignedAndDisjoint) {
  for (int round = 0; round < 2; ++round) {  // The second round reuses pooled blocks.
    std::vector<Buffer> buffers;
    for (size_t size = 1; size < 40 * kMiB; size += size / 3 + 1) {
      buffers.push_back(Buffer::allocate(size));
      ASSERT_EQ(buffers.back().size(), size);
      ASSERT_EQ(reinterpret_cast<uintptr_t>(buffers.back().data()) % 8, 0);
      std::ranges::fill(buffers.back().get_bytes(), static_cast<std::byte>(size));
    }
    for (const Buffer& buffer : buffers) {
      EXPECT_EQ(std::ranges::count(buffer.get_bytes(), static_cast<std::byte>(buffer.size())), buffer.size());
    }
  }
}

TEST(BufferTest, AppendsOnlyTheAdjacentSlice) {
  const Buffer whole = Buffer::allocate(32);
  Buffer prefix = whole.slice(0, 8);
  EXPECT_FALSE(prefix.try_append(whole.slice(16, 8)));
  EXPECT_TRUE(prefix.try_append(whole.slice(8, 8)));
  EXPECT_EQ(prefix.size(), 16);
}

TEST(BufferTest, CompactReleasesTheBlockOfASmallSlice) {
  const size_t initial_bytes = Buffer::get_referenced_bytes();
  Buffer slice = Buffer::allocate(kMiB).slice(64, 8);
  std::ranges::fill(slice.get_bytes(), std::byte{7});
  EXPECT_EQ(Buffer::get_referenced_bytes(), initial_bytes + kMiB);

  slice = slice.compact();
  EXPECT_EQ(Buffer::get_referenced_bytes(), initial_bytes + 8);
  EXPECT_EQ(std::ranges::count(slice.get_bytes(), std::byte{7}), 8);
}

TEST(BufferTest, OutlivesTheThreadThatAllocatedIt) {
  Buffer buffer;
  std::thread([&] { buffer = Buffer::allocate(8); }).join();
  EXPECT_TRUE(buffer.is_unique());
}

}  // namespace
}  // namespace chainps

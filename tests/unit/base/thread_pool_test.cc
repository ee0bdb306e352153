#include "base/thread_pool.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <stdexcept>

namespace chainps {
namespace {

TEST(ThreadPoolTest, RunsIndexesConcurrently) {
  ThreadPool pool(2);
  std::latch all_started(3);
  std::vector<int> call_counts(3);
  run_parallel(&pool, 3, [&](size_t index) {
    all_started.arrive_and_wait();
    ++call_counts[index];
  });
  EXPECT_THAT(call_counts, testing::Each(1));
}

TEST(ThreadPoolTest, RethrowsTheExceptionOfTheLowestIndex) {
  ThreadPool pool(3);
  const auto throw_from_index_40 = [](size_t index) {
    if (index >= 40) throw std::runtime_error(std::to_string(index));
  };
  for (int repetition = 0; repetition < 100; ++repetition) {
    EXPECT_THAT([&] { run_parallel(&pool, 100, throw_from_index_40); },
                testing::ThrowsMessage<std::runtime_error>("40"));
  }
}

TEST(ThreadPoolTest, AGroupCompletesItsTasksEvenIfThePoolStops) {
  ThreadPool pool(2);
  std::atomic<int> call_count = 0;
  {
    TaskGroup group(&pool);
    for (int index = 0; index < 1000; ++index) {
      group.run_task([&] { ++call_count; });
      if (index == 500) pool.stop();
    }
  }
  EXPECT_EQ(call_count, 1000);
}

}  // namespace
}  // namespace chainps

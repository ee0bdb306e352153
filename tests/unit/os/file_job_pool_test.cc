#include "os/file_job_pool.h"

#include <gtest/gtest.h>

#include <future>
#include <numeric>

#include "unit/os/thread_refusal.h"

namespace chainps {
namespace {

TEST(FileJobPool, RunsTheJobsOfEachPathInOrderBeforeItIsDestroyed) {
  std::vector<int> expected_order(200);
  std::iota(expected_order.begin(), expected_order.end(), 0);
  std::vector<std::vector<int>> orders(50);
  {
    FileJobPool pool;
    for (const int job_index : expected_order) {
      for (size_t path_index = 0; path_index < orders.size(); ++path_index) {
        pool.submit_job(std::to_string(path_index),
                        [&order = orders[path_index], job_index] { order.push_back(job_index); });
      }
    }
  }
  for (const std::vector<int>& order : orders) EXPECT_EQ(order, expected_order);
}

TEST(FileJobPool, TheServiceTimeIncludesEarlierJobsOfThePathButNoWaitForAThread) {
  constexpr int kJobCount = 50;
  constexpr Duration kJobDuration = 2ms;
  for (const bool has_one_path : {false, true}) {
    std::promise<void> submission;
    std::promise<void> completion;
    FileJobPool pool(1);
    const TimePoint start_time = TimePoint::clock::now();
    pool.submit_job("first", [&] { submission.get_future().wait(); });
    for (int index = 1; index <= kJobCount; ++index) {
      pool.submit_job(std::to_string(has_one_path ? 0 : index), [&, index] {
        std::this_thread::sleep_for(kJobDuration);
        if (index == kJobCount) completion.set_value();
      });
    }
    submission.set_value();
    completion.get_future().wait();
    const Duration service_time = pool.take_longest_service_time();
    if (has_one_path) {
      EXPECT_GE(service_time, kJobCount * kJobDuration);
    } else {
      EXPECT_LE(service_time, TimePoint::clock::now() - start_time - (kJobCount - 2) * kJobDuration);
    }
  }
}

TEST(FileJobPool, BlockedPathsDoNotDelayAnother) {
  std::promise<void> last_job;
  const std::shared_future<void> last_job_done = last_job.get_future();
  FileJobPool pool;
  for (int path_index = 0; path_index < 20; ++path_index) {
    pool.submit_job(std::to_string(path_index), [last_job_done] {
      EXPECT_EQ(last_job_done.wait_for(std::chrono::minutes(1)), std::future_status::ready);
    });
  }
  pool.submit_job("last", [&] { last_job.set_value(); });
}

TEST(FileJobPool, RunsEveryJobIfNoThreadCanStart) {
  for (const bool has_thread : {false, true}) {
    std::atomic<int> job_count = 0;
    {
      FileJobPool pool;
      if (has_thread) pool.submit_job("first", [] {});
      const ThreadRefusal refusal;
      for (int index = 0; index < 100; ++index) pool.submit_job(std::to_string(index % 10), [&] { ++job_count; });
    }
    EXPECT_EQ(job_count, 100);
  }
}

}  // namespace
}  // namespace chainps

#include <algorithm>

#include "network_fixture.h"

namespace chainps {
namespace {

using EventLoopTest = NetworkTest;

TEST_F(EventLoopTest, TimersFireInDeadlineOrderAndNeverEarly) {
  std::string order;
  Timer first(loop, [&] { order += '1'; });
  Timer cancelled(loop, [&] { order += 'x'; });
  Timer last(loop, [&] {
    order += '2';
    loop.stop();
  });
  const TimePoint start = loop.get_time();
  last.set_deadline(start + 100us);
  cancelled.set_deadline(start + 200us);
  first.set_deadline(start + 300us);
  last.set_deadline(start + 400us);
  cancelled.cancel();

  loop.run();
  EXPECT_EQ(order, "12");
  EXPECT_GE(loop.get_time(), start + 400us);
}

TEST_F(EventLoopTest, ZeroDelayRunsOncePerIteration) {
  int call_count = 0;
  Timer timer(loop, [&] {
    ++call_count;
    timer.fire_within(0ms);
  });
  loop.post([&] { timer.fire_within(0ms); });
  for (const int expected_count : {1, 2, 3}) {
    loop.run_iteration(1h);
    EXPECT_EQ(call_count, expected_count);
  }
}

TEST(WorkerLoopTest, ACancelledTimerDoesNotEndAnIdleWait) {
  EventLoop loop({.is_worker = true});
  Timer cancelled(loop, [] {});
  cancelled.fire_within(10ms);
  loop.post([&] { cancelled.cancel(); });
  loop.run_iteration(1h);

  bool has_fired = false;
  Timer timer(loop, [&] { has_fired = true; });
  timer.fire_within(30ms);
  loop.run_iteration(1h);
  EXPECT_TRUE(has_fired);
}

TEST(WorkerLoopTest, APostedTaskEndsTheSleepBetweenPolls) {
  Poller poller;
  TaskQueue tasks(poller);
  const std::jthread poster([&] { tasks.post_task([] {}); });
  tasks.wait_for_task(TimePoint::clock::now() + 1h);
  EXPECT_EQ(tasks.take_tasks().size(), 1U);
}

TEST_F(EventLoopTest, TimerMayDestroyItself) {
  std::string result;
  std::optional<Timer> timer;
  timer
      .emplace(loop,
               [&, text = std::string(100, 'x')] {
                 timer.reset();
                 result = text;
               })
      .fire_within(0ms);
  loop.run_iteration(1h);
  EXPECT_EQ(result, std::string(100, 'x'));
}

TEST_F(EventLoopTest, RunsTasksOfOtherThreadsInOrderBeforeStopping) {
  constexpr int kTaskCount = 20'000;
  std::array<int, 4> counts{};
  {
    const LoopThread thread(loop);
    std::array<std::jthread, counts.size()> posters;
    for (size_t poster = 0; poster < posters.size(); ++poster) {
      posters[poster] = std::jthread([this, &count = counts[poster]] {
        for (int index = 0; index < kTaskCount; ++index) loop.post([&count, index] { EXPECT_EQ(count++, index); });
      });
    }
  }
  EXPECT_EQ(std::ranges::count(counts, kTaskCount), counts.size());
}

}  // namespace
}  // namespace chainps

#include "net/reply_poll_schedule.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace chainps {
namespace {

class ReplyPollScheduleTest : public testing::Test {
 protected:
  static constexpr Duration kIdleLatency = 1ms;
  static constexpr Duration kLoadedLatency = 13ms;

  struct Round {
    Duration latency;
    int poll_count;
  };

  void SetUp() override { run_round(kIdleLatency); }

  void start_round(size_t row_bytes = 8 * kKiB) {
    schedule_.add_request(now_, row_bytes);
    schedule_.add_request(now_, row_bytes);
    schedule_.record_output(now_);
  }

  /// Both replies arrive after `reply_delay`.
  Round run_round(Duration reply_delay, size_t row_bytes = 8 * kKiB) {
    const TimePoint start_time = now_;
    start_round(row_bytes);
    int poll_count = 0;
    while (now_ < start_time + reply_delay) {
      poll_count += is_polling() ? 1 : 0;
      now_ = is_polling() ? now_ + schedule_.get_poll_delay(now_) : start_time + reply_delay;
    }
    schedule_.remove_request(now_);
    schedule_.remove_request(now_);
    return {now_ - start_time, poll_count};
  }

  void run_loaded_step() {
    run_round(kLoadedLatency);
    run_round(kLoadedLatency);
  }

  [[nodiscard]] bool is_polling() const { return schedule_.get_poll_delay(now_) > Duration{}; }

  ReplyPollSchedule schedule_;
  TimePoint now_{1h};
};

TEST_F(ReplyPollScheduleTest, DoesNotPollForAConstantLatency) {
  schedule_ = {};
  for (int index = 0; index < 10; ++index) EXPECT_EQ(run_round(30ms).poll_count, 0);
}

TEST_F(ReplyPollScheduleTest, DoesNotTakeLargerCallsForQueueing) {
  for (int index = 0; index < 10; ++index) EXPECT_EQ(run_round(kLoadedLatency, 256 * kKiB).poll_count, 0);
}

TEST_F(ReplyPollScheduleTest, DoesNotPollAfterOneSlowRound) {
  run_round(1s);
  EXPECT_EQ(run_round(kIdleLatency).poll_count, 0);
}

TEST_F(ReplyPollScheduleTest, AddsAtMostAThirdOfTheQueueingDelay) {
  run_loaded_step();
  for (int index = 0; index < 100; ++index) {
    const Round round = run_round(kLoadedLatency);
    EXPECT_GE(round.poll_count, 1);
    EXPECT_LE(round.poll_count, 3);
    EXPECT_LE(round.latency, kLoadedLatency + (kLoadedLatency - kIdleLatency) / 3);
  }
}

TEST_F(ReplyPollScheduleTest, StopsPollingSoonAfterAnyOverload) {
  for (int index = 0; index < 5; ++index) run_round(10s);
  EXPECT_LE(run_round(kIdleLatency).latency, 20ms);
  for (int index = 0; index < 8; ++index) run_round(kIdleLatency);
  EXPECT_EQ(run_round(kIdleLatency).poll_count, 0);
}

TEST_F(ReplyPollScheduleTest, DoesNotPollForLargeCallsOrCallsWithoutRows) {
  run_loaded_step();
  EXPECT_EQ(run_round(kLoadedLatency, 1 * kMiB).poll_count, 0);
  EXPECT_EQ(run_round(kLoadedLatency, 0).poll_count, 0);
}

TEST_F(ReplyPollScheduleTest, StopsPollingAfterLateOutput) {
  run_loaded_step();
  start_round();
  EXPECT_TRUE(is_polling());
  schedule_.record_output(now_ += 1ms);
  EXPECT_FALSE(is_polling());
}

TEST_F(ReplyPollScheduleTest, StopsPollingAfterAFullSocket) {
  run_loaded_step();
  start_round();
  schedule_.record_full_socket();
  EXPECT_FALSE(is_polling());
}

}  // namespace
}  // namespace chainps

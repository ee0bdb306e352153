#include "chain/path_monitor.h"

#include <gtest/gtest.h>

namespace chainps {
namespace {

class PathMonitorTest : public testing::Test {
 protected:
  /// Each sample covers 50 ms and 1,000 segments.
  void record_samples(int sample_count, int lost_count, Duration ping_round_trip = 1ms) {
    for (; sample_count > 0; --sample_count) {
      now_ += 50ms;
      statistics_.sent_segment_count += 1000;
      statistics_.lost_segment_count += lost_count;
      monitor_.record_sample(ping_round_trip, statistics_, now_);
    }
  }

  TimePoint now_{1h};
  PathStatistics statistics_{.round_trip = 20ms};
  PathMonitor monitor_;
};

TEST_F(PathMonitorTest, DelayExcludesABacklogInTheSocket) {
  record_samples(1, 0, 1ms);
  EXPECT_EQ(monitor_.get_delay(), 1ms);
  statistics_.unsent_bytes = 1;
  record_samples(1, 0, 300ms);
  EXPECT_EQ(monitor_.get_delay(), 20ms);
  statistics_.unsent_bytes = 0;
  record_samples(1, 0, 300ms);
  EXPECT_EQ(monitor_.get_delay(), 20ms);
  record_samples(20, 0, 60ms);
  EXPECT_EQ(monitor_.get_delay(), 60ms);
}

TEST_F(PathMonitorTest, DelayRisesBeforeThePingIsAnswered) {
  record_samples(1, 0, 1ms);
  monitor_.record_unanswered_ping(100ms, {.round_trip = 60ms});
  EXPECT_EQ(monitor_.get_delay(), 60ms);
}

TEST_F(PathMonitorTest, ReportsOnlyRecurringLoss) {
  record_samples(100, 10);
  EXPECT_NEAR(monitor_.get_loss_ppm(now_), 10'000, 1);
  record_samples(20, 0);
  EXPECT_EQ(monitor_.get_loss_ppm(now_), 0);
  record_samples(1000, 0);
  record_samples(1, 900);
  EXPECT_EQ(monitor_.get_loss_ppm(now_), 0);
}

TEST_F(PathMonitorTest, NeedlessRetransmissionsCancelOut) {
  for (int count = 0; count < 100; ++count) {
    record_samples(1, 20);
    record_samples(1, -20);
  }
  EXPECT_EQ(monitor_.get_loss_ppm(now_), 0);
}

}  // namespace
}  // namespace chainps

#include "checkpoint/periodic_timer.h"

#include <gtest/gtest.h>

namespace chainps {
namespace {

class PeriodicTimerTest : public testing::Test {
 protected:
  /// Returns whether a checkpoint is due after the catalog has stayed as it is for `duration`.
  bool is_due_after(Duration duration, bool is_urgent = false) {
    timer_.observe_catalog(catalog_, now_);
    now_ += duration;
    return timer_.is_due(now_, is_urgent);
  }

  void expect_none_due_during_heartbeats() {
    for (uint64_t count = 0; count < 100; ++count) {
      catalog_.record_heartbeat("/a", ++heartbeat_count_);
      ASSERT_FALSE(is_due_after(PeriodicTimer::kHeartbeatInterval, /*is_urgent=*/true));
    }
  }

  PeriodicTimer timer_{1s};
  CheckpointCatalog catalog_;
  TimePoint now_;
  uint64_t heartbeat_count_ = 0;
};

TEST_F(PeriodicTimerTest, NoneIsDueWhileTheLastIsWrittenOrItsPredecessorsAreRemoved) {
  EXPECT_TRUE(is_due_after(1s));
  catalog_.record_start("/a");
  EXPECT_FALSE(is_due_after(2s));
  expect_none_due_during_heartbeats();
  const Manifest manifest{.id = CheckpointId{1}, .ranges = {{RangeFile{}}}};
  ASSERT_TRUE(catalog_.record_saved("/a", CheckpointOrigin::kPeriodic, manifest, /*is_shared=*/true).is_ok());
  expect_none_due_during_heartbeats();
  catalog_.record_heartbeat("/a", std::nullopt);
  EXPECT_FALSE(is_due_after(900ms));
  EXPECT_TRUE(is_due_after(100ms));
}

TEST_F(PeriodicTimerTest, ASilentManagerIsOvertakenAndThenNoLongerCounts) {
  catalog_.record_start("/a");
  EXPECT_TRUE(is_due_after(PeriodicTimer::kHeartbeatTimeout));
  catalog_.record_start("/b");
  catalog_.record_heartbeat("/a", std::nullopt);
  EXPECT_FALSE(is_due_after(PeriodicTimer::kHeartbeatTimeout / 2));
  catalog_.record_heartbeat("/a", 7);
  EXPECT_TRUE(is_due_after(PeriodicTimer::kHeartbeatTimeout / 2));
}

}  // namespace
}  // namespace chainps

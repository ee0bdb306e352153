#include "membership/status/failure_history.h"

#include <gtest/gtest.h>

#include "base/log.h"
#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

class FailureHistoryTest : public testing::Test {
 protected:
  FailureHistoryTest() { set_log_sink(nullptr); }

  void publish_state(ServerState state, Duration time) {
    const ClusterMap previous_map = map_;
    map_.servers.front().state = state;
    history_.record_map(previous_map, map_, TimePoint{time});
  }

  ClusterMap map_{.servers = {{.info = make_server(1), .failure_reason = "silent"}}};
  FailureHistory history_;
};

TEST_F(FailureHistoryTest, DowntimeEndsWhenANewProcessHasTheName) {
  publish_state(ServerState::kCrashed, 10s);
  EXPECT_EQ(history_.build_summary(TimePoint{11s}).recent_failures.at(0).downtime, std::nullopt);

  const ClusterMap previous_map = map_;
  map_.servers.push_back({{.id = ServerId{2}, .name = "s1"}});
  history_.record_map(previous_map, map_, TimePoint{13s});
  const RecentFailure failure = history_.build_summary(TimePoint{20s}).recent_failures.at(0);
  EXPECT_EQ(failure.reason, "silent");
  EXPECT_EQ(failure.age, 10s);
  EXPECT_EQ(failure.downtime, 3s);
}

TEST_F(FailureHistoryTest, KeepsTheLatestFailuresAndCountsAll) {
  constexpr int kEvictionCount = FailureHistory::kMaxFailureCount + 5;
  for (int index = 0; index < kEvictionCount; ++index) {
    publish_state(ServerState::kEvicted, index * 1s);
    publish_state(ServerState::kServing, index * 1s);
  }
  const FailureSummary summary = history_.build_summary(TimePoint{kEvictionCount * 1s});
  EXPECT_EQ(summary.eviction_count, kEvictionCount);
  EXPECT_EQ(summary.recent_failures.size(), FailureHistory::kMaxFailureCount);
  EXPECT_EQ(summary.recent_failures.back().age, 1s);
}

TEST_F(FailureHistoryTest, IgnoresOrderlyStopsAndFailuresBeforeTheFirstMap) {
  publish_state(ServerState::kStopping, 0s);
  publish_state(ServerState::kStopped, 1s);
  map_.servers.front().state = ServerState::kCrashed;
  history_.record_map({}, map_, TimePoint{2s});
  EXPECT_TRUE(history_.build_summary(TimePoint{3s}).recent_failures.empty());
}

}  // namespace
}  // namespace chainps

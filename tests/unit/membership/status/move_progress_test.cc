#include "membership/status/move_progress.h"

#include <gtest/gtest.h>

#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

class MoveProgressTest : public testing::Test {
 protected:
  MoveProgressTest() {
    status_.map = create_initial_map(make_servers(4), 4, 3);
    server_ = status_.map.ranges.front().members.front();
  }

  /// Returns the time without progress when `status_` is polled `duration` after the previous poll.
  Duration observe_after(MoveProgress& progress, Duration duration) {
    return progress.observe_status(status_, now_ += duration);
  }

  StatusResponse status_;
  ServerId server_{};
  TimePoint now_;
};

TEST_F(MoveProgressTest, NewMapExtendsAnOperatorsWaitButNotAStop) {
  MoveProgress operator_progress(now_);
  MoveProgress stop_progress(now_, server_);
  EXPECT_EQ(observe_after(stop_progress, 0s), 0s);
  for (Duration elapsed_time = 3s; elapsed_time < 20s; elapsed_time += 3s) {
    status_.map.version = MapVersion{static_cast<uint64_t>(status_.map.version) + 1};
    EXPECT_EQ(observe_after(stop_progress, 3s), elapsed_time);
    EXPECT_EQ(observe_after(operator_progress, 0s), 0s);
  }
}

TEST_F(MoveProgressTest, ReleasedReplicaExtendsOnlyTheStopOfItsServer) {
  MoveProgress progress(now_, server_);
  observe_after(progress, 0s);
  status_.map.ranges.front().members.pop_back();
  EXPECT_EQ(observe_after(progress, 5s), 5s);
  std::erase(status_.map.ranges.front().members, server_);
  EXPECT_EQ(observe_after(progress, 1s), 0s);
}

TEST_F(MoveProgressTest, AnyCopyExtendsAStopWhileItAdvances) {
  MoveProgress progress(now_, server_);
  observe_after(progress, 0s);
  ReplicaReport& copy = status_.servers.emplace_back().replicas.emplace_back();
  copy = {.phase = ReplicaPhase::kCopying, .state_bytes = 100};
  EXPECT_EQ(observe_after(progress, 9s), 0s);
  EXPECT_EQ(observe_after(progress, 9s), 9s);
  copy.state_bytes = 200;
  EXPECT_EQ(observe_after(progress, 1s), 0s);
}

TEST_F(MoveProgressTest, HandoverCountsOfDifferentManagersAreNoProgress) {
  MoveProgress progress(now_, server_);
  observe_after(progress, 0s);
  status_.catalog.handover_bytes = 100;
  EXPECT_EQ(observe_after(progress, 1s), 0s);
  status_.catalog.handover_bytes = 0;
  EXPECT_EQ(observe_after(progress, 1s), 1s);
  status_.catalog.handover_bytes = 100;
  EXPECT_EQ(observe_after(progress, 1s), 2s);
}

}  // namespace
}  // namespace chainps

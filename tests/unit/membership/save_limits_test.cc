#include "membership/save_limits.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

TEST(SaveLimitsTest, TheSizeOfAStopNoticeCountsUntilTheRunningMembersHaveReported) {
  const ClusterMap map = create_initial_map(make_servers(6), 6, 3);
  const TimePoint stop_time = TimePoint{} + 1h;
  ServerViews servers;
  for (const ServerRecord& record : map.servers) {
    const ServerHeartbeat heartbeat{.server = record.info,
                                    .directory_space = DirectorySpace{to_underlying(record.info.id), 100 * kMiB}};
    servers[record.info.id] = {.info = record.info, .threads = {{stop_time, heartbeat}}, .state = record.state};
  }
  ServerView& stopped = servers.at(ServerId{1});
  stopped.stop.phase = StopPhase::kStopped;
  stopped.save_size = {100 * kMiB, 0.5};
  stopped.save_size_time = stop_time;
  const TimePoint now = stop_time + 2s;

  const SaveLimits limits = compute_save_limits(map, servers, now);
  ASSERT_EQ(limits.spaces.size(), 5);
  EXPECT_EQ(limits.spaces.front().share, 0.5);

  for (auto& [id, server] : servers) {
    if (id != stopped.info.id) server.threads.front().receive_time = now;
  }
  EXPECT_TRUE(compute_save_limits(map, servers, now).spaces.empty());
}

}  // namespace
}  // namespace chainps

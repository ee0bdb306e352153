#include "membership/store/map_recovery.h"

#include <gtest/gtest.h>

#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

TEST(MapRecoveryTest, AnEmptySuccessorWithAFalseCrashVerdictEndsTheWaitForAWitness) {
  ClusterMap map = create_initial_map(make_servers(3), 1, 3);
  map.cluster_id = ClusterId{1};
  const MapFence fence{MapVersion{kRecoveryVersionGap}, 1};
  ServerViews servers;
  const auto add_confirming_server = [&](const ServerInfo& info, ServerState state) {
    ThreadView thread{.receive_time = TimePoint{1s}};
    thread.heartbeat.server = info;
    thread.heartbeat.cluster_id = map.cluster_id;
    thread.heartbeat.promise.fence = fence;
    servers[info.id] = {.info = info, .threads = {thread}, .state = state};
  };
  const auto has_quorum = [&] { return assess_recovery(map, fence, RecoveryCause::kRestart, servers, {}).has_quorum; };
  for (const uint64_t id : {1, 2}) add_confirming_server(make_server(id), ServerState::kServing);
  servers[ServerId{3}] = {.info = make_server(3), .threads = {ThreadView{}}, .state = ServerState::kServing};
  EXPECT_FALSE(has_quorum());

  ServerInfo successor = make_server(3);
  successor.id = ServerId{4};
  add_confirming_server(successor, ServerState::kCrashed);
  EXPECT_TRUE(has_quorum());
}

}  // namespace
}  // namespace chainps

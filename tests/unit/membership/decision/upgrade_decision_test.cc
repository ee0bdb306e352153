#include "membership/decision/upgrade_decision.h"

#include <gtest/gtest.h>

#include "membership/store/map_record.h"
#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

constexpr uint32_t kNextVersion = kProtocolVersion + 1;

std::vector<ServerInfo> make_servers_of_version(uint32_t version) {
  std::vector<ServerInfo> servers = make_servers(3, 1);
  for (ServerInfo& server : servers) server.protocol_version = version;
  return servers;
}

/// Only the server at `older_index` lacks the next version. The last is a spare.
MapDecision make_mixed_cluster(size_t older_index, ServerState state) {
  MapDecision decision{create_initial_map(make_servers_of_version(kNextVersion), 3, 3)};
  decision.map.active_version = kProtocolVersion;
  decision.map.servers.at(older_index).info.protocol_version = kProtocolVersion;
  decision.map.servers.at(older_index).state = state;
  return decision;
}

TEST(UpgradeDecision, NewClusterHasTheVersionOfItsOldestNode) {
  std::vector<ServerInfo> servers = make_servers_of_version(kNextVersion);
  EXPECT_EQ(choose_active_version({}, servers), kProtocolVersion);
  servers.back().protocol_version = kProtocolVersion - 1;
  EXPECT_EQ(choose_active_version({}, servers), kProtocolVersion - 1);
}

TEST(UpgradeDecision, RestoreKeepsTheActiveVersion) {
  const ClusterMap restored_map = make_restored_map({.active_version = kProtocolVersion - 1}, 1);
  EXPECT_EQ(choose_active_version(restored_map, make_servers_of_version(kProtocolVersion)), kProtocolVersion - 1);
}

TEST(UpgradeDecision, OlderServerThatMayTakePartPreventsTheFinalization) {
  using enum ServerState;
  for (const auto& [index, state] : {std::pair{0, kServing}, {0, kEvicted}, {0, kStopping}, {3, kSpare}}) {
    MapDecision decision = make_mixed_cluster(index, state);
    const Status status = finalize_upgrade(decision, kNextVersion);
    EXPECT_EQ(status.code, StatusCode::kConflict);
    EXPECT_TRUE(status.message.ends_with(decision.map.servers.at(index).info.name)) << status.message;
    EXPECT_EQ(decision.map.active_version, kProtocolVersion);
  }
}

TEST(UpgradeDecision, OlderServerThatHasEndedOrHoldsNothingDoesNotPreventTheFinalization) {
  using enum ServerState;
  for (const auto& [index, state] : {std::pair{0, kCrashed}, {0, kStopped}, {0, kRemoved}, {3, kEvicted}}) {
    MapDecision decision = make_mixed_cluster(index, state);
    EXPECT_TRUE(finalize_upgrade(decision, kNextVersion).is_ok());
    EXPECT_EQ(decision.map.active_version, kNextVersion);
  }
}

TEST(UpgradeDecision, ActiveVersionNeverFalls) {
  MapDecision decision = make_mixed_cluster(0, ServerState::kServing);
  EXPECT_TRUE(finalize_upgrade(decision, kProtocolVersion - 1).is_ok());
  EXPECT_EQ(decision.map.active_version, kProtocolVersion);
}

}  // namespace
}  // namespace chainps

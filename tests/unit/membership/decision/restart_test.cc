// Servers that restart keep their positions in the ring, and room for their own replicas.
#include <gmock/gmock.h>

#include "membership/decision/move_budget.h"
#include "membership/decision/range_decision.h"
#include "membership/decision/ring_decision.h"
#include "membership/decision/target_chains.h"
#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

class RestartTest : public testing::Test {
 protected:
  static constexpr uint64_t kRestartOffset = 100;

  ServerRecord& get_record(uint64_t number) { return *decision_.map.find_server(ServerId{number}); }

  void register_successor(uint64_t number) {
    ServerInfo info = make_server(number + kRestartOffset);
    info.stopped_predecessors = {ServerId{number}};
    decision_.map.servers.push_back({info, ServerState::kSpare});
    assign_spares(decision_, observations_);
  }

  MapDecision decision_{create_initial_map(make_servers(6, 1), 6, 3)};
  Observations observations_;
};

TEST_F(RestartTest, EachServerTakesItsOwnTokensInAnyOrderAndBeforeASpare) {
  for (uint64_t number = 1; number <= 6; ++number) get_record(number).state = ServerState::kStopped;
  assign_spares(decision_, observations_);
  for (uint64_t number = 6; number >= 1; --number) register_successor(number);
  EXPECT_EQ(decision_.map.ring, make_ids({101, 102, 103, 104, 105, 106}));
}

TEST_F(RestartTest, ASpareJoinsARebuildOnceNoMoreServersArrive) {
  for (uint64_t number = 1; number <= 6; ++number) get_record(number).state = ServerState::kStopped;
  observations_.has_recent_registration = true;
  register_successor(1);
  decision_.map.ranges[0].rebuild = Rebuild{.target = ServerId{101}, .former_member = ServerId{1}};
  assign_spares(decision_, observations_);
  EXPECT_EQ(get_record(7).state, ServerState::kSpare);
  observations_.has_recent_registration = false;
  assign_spares(decision_, observations_);
  EXPECT_EQ(get_record(7).state, ServerState::kServing);
}

TEST_F(RestartTest, AFullServerStandsInForStoppedMembersOnlyOnceTheyAreRemoved) {
  ClusterMap& map = decision_.map;
  for (const uint64_t number : {2, 3, 7}) get_record(number).state = ServerState::kStopped;
  RangeConfig& range = map.ranges[0];
  range.epoch = Epoch{2};
  for (const ServerId member : std::exchange(range.members, {})) range.former_members.push_back({member, range.epoch});
  range.rebuild = Rebuild{.target = ServerId{1}, .former_member = ServerId{1}};
  observations_.reports = {{range.id, range.epoch, ServerId{1}, ReplicaPhase::kCaughtUp}};
  for (uint64_t number = 1; number <= 6; ++number) observations_.share_limits[ServerId{number}] = 0.6;
  const MoveBudget budget(map, observations_.share_limits);
  EXPECT_THAT(
      decide_range(map, range, TargetChains(map, observations_, budget).choose_chain(range), observations_, budget)
          .range.joiners,
      testing::IsEmpty());
  for (const uint64_t number : {2, 3}) get_record(number).state = ServerState::kRemoved;
  EXPECT_THAT(
      decide_range(map, range, TargetChains(map, observations_, budget).choose_chain(range), observations_, budget)
          .range.joiners,
      testing::SizeIs(1));
}

TEST_F(RestartTest, ASecondParticipantWithoutMemoryCopiesAgainOnlyOnceItHasSome) {
  ClusterMap& map = decision_.map;
  for (const uint64_t number : {2, 3, 7}) get_record(number).state = ServerState::kStopped;
  RangeConfig& range = map.ranges[0];
  range.members = {ServerId{1}};
  range.joiners = {ServerId{4}};
  observations_.reports = {{range.id, range.epoch, ServerId{4}, ReplicaPhase::kOutOfMemory}};
  for (uint64_t number = 1; number <= 6; ++number) observations_.share_limits[ServerId{number}] = 0.6;
  MoveBudget budget(map, observations_.share_limits);
  budget.remove_range(range);
  EXPECT_EQ(
      decide_range(map, range, TargetChains(map, observations_, budget).choose_chain(range), observations_, budget)
          .cause,
      std::nullopt);
  observations_.share_limits[ServerId{4}] = 1;
  EXPECT_EQ(
      decide_range(map, range, TargetChains(map, observations_, budget).choose_chain(range), observations_, budget)
          .cause,
      EpochCause::kJoinerOutOfMemory);
}

TEST_F(RestartTest, TheFirstRebuildShowsHowMuchMemoryAShareNeeds) {
  ClusterMap& map = decision_.map;
  for (RangeConfig& range : map.ranges) range.members.clear();
  RangeConfig& range = map.ranges[0];
  range.rebuild = Rebuild{.target = ServerId{1}, .former_member = ServerId{1}};
  ServerView view{.info = make_server(1), .threads = {{}}, .state = ServerState::kServing};
  ServerHeartbeat& heartbeat = view.threads[0].heartbeat;
  heartbeat.server = view.info;
  heartbeat.allocated_bytes = kGiB;
  heartbeat.memory_limit_bytes = 4 * kGiB;
  heartbeat.replicas = {{range.id, range.epoch, ReplicaPhase::kCaughtUp}};
  EXPECT_NEAR(compute_share_limits(map, {{ServerId{1}, view}})[ServerId{1}], 0.95 * 4 / 6, 0.001);
}

TEST_F(RestartTest, ARestartedServerReplacesItselfAndNotAFullServer) {
  get_record(7).state = ServerState::kCrashed;
  get_record(4).state = ServerState::kStopped;
  std::erase(decision_.map.ranges[3].members, ServerId{4});
  for (uint64_t number = 1; number <= 6; ++number) observations_.share_limits[ServerId{number}] = 0.48;
  register_successor(4);
  EXPECT_EQ(decision_.map.ring, make_ids({1, 2, 3, 104, 5, 6}));
}

TEST_F(RestartTest, AServerKeepsRoomForItsOwnShare) {
  ClusterMap& map = decision_.map;
  const ServerId server{1};
  for (RangeConfig& range : map.ranges) std::erase(range.members, server);
  const ShareLimits limits{{server, 0.6}};
  const MoveBudget budget(map, limits);
  EXPECT_TRUE(budget.has_memory_for_replica(server, map.ranges[0]));
  EXPECT_FALSE(budget.has_memory_for_replica(server, map.ranges[2]));
}

}  // namespace
}  // namespace chainps

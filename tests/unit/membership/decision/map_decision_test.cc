#include "membership/decision/map_decision.h"

#include <gmock/gmock.h>

#include "base/log.h"
#include "membership/decision/server_actions.h"
#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

using ServerNumbers = std::initializer_list<uint64_t>;

/// Follows range 0, whose chain starts as s1, s2, s3. Each event returns a description of the range afterwards.
class MapDecisionTest : public testing::Test {
 protected:
  void start_cluster(uint32_t server_count, uint32_t spare_count = 0, uint32_t replica_count = 3) {
    map_ = create_initial_map(make_servers(server_count, spare_count), 1, replica_count);
  }

  std::string apply_observations(const Observations& observations) {
    if (auto decision = decide_map(map_, observations, {})) {
      ++decision->map.version;
      EXPECT_EQ(validate_successor_map(map_, decision->map).message, "");
      map_ = decision->map;
    }
    EXPECT_FALSE(decide_map(map_, observations, {})) << "the same observations changed the map twice";
    const RangeConfig& range = get_range();
    std::string text = fmt::format("{}: [{}]", range.epoch, map_.format_names(range.members));
    if (!range.joiners.empty()) text += fmt::format(" joiners [{}]", map_.format_names(range.joiners));
    for (const auto& [server, epoch] : range.former_members)
      text += fmt::format(" {}@{}", map_.format_names({server}), epoch);
    if (range.rebuild) {
      text += fmt::format(" rebuild {} from [{}]", map_.format_names({range.rebuild->target}),
                          map_.format_names(range.rebuild->sources));
    }
    return range.is_lost ? text + " lost" : text;
  }

  std::string fail_servers(ServerNumbers servers, ServerState state) {
    Observations observations;
    for (const ServerId server : make_ids(servers)) observations.failures.push_back({server, state});
    return apply_observations(observations);
  }
  std::string crash_servers(ServerNumbers servers) { return fail_servers(servers, ServerState::kCrashed); }
  std::string evict_servers(ServerNumbers servers) { return fail_servers(servers, ServerState::kEvicted); }
  std::string admit_server(uint64_t server) { return apply_observations({.candidates = {make_server(server)}}); }
  std::string report_phase(ServerNumbers servers, ReplicaPhase phase) {
    Observations observations;
    for (const ServerId server : make_ids(servers))
      observations.reports.insert({RangeId{0}, get_range().epoch, server, phase});
    return apply_observations(observations);
  }
  std::string report_caught_up(ServerNumbers servers) { return report_phase(servers, ReplicaPhase::kCaughtUp); }

  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  [[nodiscard]] const RangeConfig& get_range() const { return map_.ranges[0]; }

 private:
  ClusterMap map_;
};

TEST(Bootstrap, WaitsForEnoughServersAtDistinctAddresses) {
  const ManagerSettings settings{.server_count = 3};
  EXPECT_FALSE(decide_map({}, {.candidates = make_servers(2, 5)}, settings));
  std::vector<ServerInfo> servers = make_servers(3, 1);
  EXPECT_EQ(decide_map({}, {.candidates = servers}, settings).value_or(MapDecision{}).map.ranges.size(), 64);
  servers[1].address = servers[0].address;
  EXPECT_FALSE(decide_map({}, {.candidates = servers}, settings));
}

TEST(SoleMember, IsTheTailOfItsHealthyChainsUntilTheRepairEnds) {
  ClusterMap map = create_initial_map(make_servers(6, 2), 6, 3);
  const auto settle_map = [&](const Observations& observations) {
    while (auto decision = decide_map(map, observations, {})) map = decision->map;
  };
  settle_map({.failures = {{ServerId{1}, ServerState::kCrashed}, {ServerId{2}, ServerState::kCrashed}}});
  ASSERT_EQ(map.ranges[0].members, make_ids({3}));
  EXPECT_EQ(map.ranges[2].members, make_ids({4, 5, 3}));

  Observations observations;
  for (const ServerId joiner : map.ranges[0].joiners) {
    observations.reports.insert({RangeId{0}, map.ranges[0].epoch, joiner, ReplicaPhase::kCaughtUp});
  }
  settle_map(observations);
  EXPECT_EQ(map.ranges[2].members, make_ids({3, 4, 5}));
}

TEST_F(MapDecisionTest, LogsEachChangeWithItsReason) {
  start_cluster(3, 1);
  const auto decision = decide_map(get_map(), {.failures = {{ServerId{2}, ServerState::kEvicted, "silent"}}}, {});
  EXPECT_THAT(decision.value_or(MapDecision{}).reasons,
              testing::ElementsAre("server s2 evicted: silent", "server s4 takes over the tokens of s2",
                                   "range 0 epoch 2 has members [s1, s3] and joiners [s4]: s2 failed"));
}

TEST_F(MapDecisionTest, SpareTakesTheRoleOfACrashedHead) {
  start_cluster(4, 1);
  EXPECT_EQ(crash_servers({1}), "2: [s2, s3] joiners [s5] s1@2");
  EXPECT_EQ(report_caught_up({5}), "3: [s5, s2, s3]");
  EXPECT_EQ(get_range().token_holder, ServerId{5});
}

TEST_F(MapDecisionTest, NextServerFillsInUntilTheEvictedOneReturns) {
  start_cluster(4);
  EXPECT_EQ(evict_servers({2}), "2: [s1, s3] joiners [s4] s2@2");
  EXPECT_EQ(admit_server(2), "2: [s1, s3] joiners [s4] s2@2");
  EXPECT_EQ(report_caught_up({4}), "3: [s1, s3, s4] joiners [s2]");
  EXPECT_EQ(report_caught_up({2}), "4: [s1, s2, s3]");
}

TEST_F(MapDecisionTest, AProcessOnTheDataDirectoryOfAMemberIsNoJoiner) {
  start_cluster(3);
  EXPECT_EQ(crash_servers({2}), "2: [s1, s3] s2@2");
  ServerInfo restarted_server = make_server(4);
  restarted_server.predecessors = make_ids({1});
  EXPECT_EQ(apply_observations({.candidates = {restarted_server}}), "2: [s1, s3] s2@2");
}

TEST_F(MapDecisionTest, TheFirstJoinerOfASoleMemberIsPromotedAtOnceAsTheTail) {
  start_cluster(3, 2);
  EXPECT_EQ(crash_servers({1, 3}), "2: [s2] joiners [s4, s5] s1@2 s3@2");
  EXPECT_EQ(report_caught_up({4}), "3: [s2, s4] joiners [s5] s1@2 s3@2");
  EXPECT_EQ(report_caught_up({5}), "4: [s4, s2, s5]");
}

TEST_F(MapDecisionTest, TwoJoinersArePromotedTogetherIfTheSecondIsCatchingUp) {
  start_cluster(3, 2);
  EXPECT_EQ(crash_servers({1, 3}), "2: [s2] joiners [s4, s5] s1@2 s3@2");
  EXPECT_EQ(apply_observations({.reports = {{RangeId{0}, Epoch{2}, ServerId{4}, ReplicaPhase::kCaughtUp}},
                                .catch_up_candidates = {{RangeId{0}, ServerId{5}}}}),
            "2: [s2] joiners [s4, s5] s1@2 s3@2");
  EXPECT_EQ(report_caught_up({4, 5}), "3: [s4, s2, s5]");
}

TEST_F(MapDecisionTest, CaughtUpJoinerSurvivesTheLastMember) {
  start_cluster(3, 2);
  crash_servers({1, 3});
  EXPECT_EQ(apply_observations({.failures = {{ServerId{2}, ServerState::kCrashed}},
                                .reports = {{RangeId{0}, Epoch{2}, ServerId{4}, ReplicaPhase::kCaughtUp}}}),
            "3: [s4] joiners [s5] s1@2 s3@2 s2@3");
}

TEST_F(MapDecisionTest, BrokenStreamStartsAnEpochThatIgnoresEarlierReports) {
  start_cluster(4);
  crash_servers({1});
  EXPECT_EQ(report_phase({3}, ReplicaPhase::kStreamBroken), "3: [s2, s3] joiners [s4] s1@2");
  EXPECT_EQ(apply_observations({.reports = {{RangeId{0}, Epoch{2}, ServerId{4}, ReplicaPhase::kCaughtUp}}}),
            "3: [s2, s3] joiners [s4] s1@2");
}

TEST_F(MapDecisionTest, TwoServeWithoutAReplacementAndOneOnlyAfterTwoCrashes) {
  start_cluster(3);
  EXPECT_EQ(evict_servers({1}), "2: [s2, s3] s1@2");
  EXPECT_EQ(evict_servers({2}), "2: [s2, s3] s1@2");
  EXPECT_EQ(crash_servers({2}), "2: [s2, s3] s1@2");
  EXPECT_EQ(crash_servers({1}), "3: [s3] s1@2 s2@3");
  EXPECT_TRUE(get_range().is_synced());
  EXPECT_EQ(admit_server(4), "4: [s3] joiners [s4] s1@2 s2@3");
  EXPECT_EQ(crash_servers({4}), "5: [s3] s1@2 s2@3");
}

TEST_F(MapDecisionTest, RepeatedCrashesOfOneMachineDoNotLetOneServeAlone) {
  start_cluster(3);
  crash_servers({1});
  admit_server(4);
  EXPECT_EQ(crash_servers({4}), "4: [s2, s3] s1@2");
  EXPECT_EQ(evict_servers({2}), "4: [s2, s3] s1@2");
  EXPECT_EQ(crash_servers({2}), "5: [s3] s1@2 s2@5");
}

TEST_F(MapDecisionTest, AServerThatMayHaveStoppedCountsOnlyOnceAManagerHasWitnessedItsCrash) {
  start_cluster(3);
  crash_servers({1});
  EXPECT_EQ(apply_observations({.failures = {{ServerId{2}, ServerState::kCrashed, "", /*may_have_stopped=*/true}}}),
            "2: [s2, s3] s1@2");
  EXPECT_EQ(apply_observations({.witnessed_crashes = {ServerId{2}}}), "3: [s3] s1@2 s2@3");
}

TEST_F(MapDecisionTest, WithdrawnVerdictDoesNotLetOneServeAlone) {
  start_cluster(3);
  crash_servers({1, 2});
  admit_server(4);
  apply_observations({.false_crashes = {ServerId{1}}});
  EXPECT_EQ(evict_servers({4}), "3: [s3] joiners [s4] s1@2 s2@2");
}

TEST_F(MapDecisionTest, AForgottenServerIsNoThirdCrashAndIsUncountedIfItHasStopped) {
  start_cluster(4);
  evict_servers({1});
  crash_servers({4});
  admit_server(1);
  evict_servers({2});
  ASSERT_EQ(report_caught_up({1}), "6: [s1, s3] s2@5");
  apply_observations({.candidates = {make_server(2)}, .snapshot_epochs = {{RangeId{0}, Epoch{6}}}});
  crash_servers({1, 3});
  EXPECT_EQ(report_phase({2}, ReplicaPhase::kSourceCrashed), "7: [s1, s3] joiners [s2]");
  EXPECT_EQ(get_range().crash_count, 1);
  EXPECT_EQ(fail_servers({4}, ServerState::kStopped), "7: [s1, s3] joiners [s2]");
  EXPECT_EQ(get_range().crash_count, 0);
}

TEST(DiskDurability, NoServerServesAlone) {
  ClusterMap map = create_initial_map(make_servers(3), 1, 3);
  map.durability = Durability::kDisk;
  const Observations observations{
      .failures = {{ServerId{1}, ServerState::kCrashed}, {ServerId{2}, ServerState::kCrashed}}};
  EXPECT_EQ(decide_map(map, observations, {}).value_or(MapDecision{}).map.ranges.at(0).epoch, Epoch{1});
}

TEST_F(MapDecisionTest, CrashedFormerMemberIsKept) {
  start_cluster(5);
  evict_servers({1, 2});
  EXPECT_EQ(crash_servers({1}), "2: [s3] joiners [s4, s5] s1@2 s2@2");
}

TEST_F(MapDecisionTest, FormerMemberWithoutMemoryForTwoReplicasJoinsOnceTheSnapshotsSupersedeItsOwn) {
  start_cluster(3);
  evict_servers({1});
  Observations observations{.candidates = {make_server(1)}, .share_limits = {{ServerId{1}, 1.5}}};
  EXPECT_EQ(apply_observations(observations), "2: [s2, s3] s1@2");
  observations.snapshot_epochs = {{RangeId{0}, Epoch{2}}};
  EXPECT_EQ(apply_observations(observations), "3: [s2, s3] joiners [s1]");
  EXPECT_EQ(crash_servers({2, 3}), "3: [s2, s3] joiners [s1]");
  EXPECT_EQ(report_phase({1}, ReplicaPhase::kSourceCrashed), "3: [s2, s3] joiners [s1]");
}

TEST_F(MapDecisionTest, TheNextProcessOnTheDirectoryOfASyncedMemberIsNeededAndMayCrashInTheRebuild) {
  start_cluster(3);
  evict_servers({1});
  apply_observations({.candidates = {make_server(1)}, .snapshot_epochs = {{RangeId{0}, Epoch{2}}}});
  crash_servers({2, 3});
  Observations observations{.candidates = {make_server(4), make_server(5)}};
  for (const uint64_t index : {0, 1}) {
    observations.candidates[index].predecessors = {ServerId{2 + index}};
    observations.stored_replicas.file_positions[{RangeId{0}, ServerId{2 + index}, ServerId{4 + index}}] = {Epoch{2},
                                                                                                           LogIndex{9}};
  }
  apply_observations({.candidates = observations.candidates});
  EXPECT_EQ(count_needed_ranges(get_map(), ServerId{4}), 1);
  EXPECT_EQ(apply_observations(observations), "4: [] s2@4 s3@4 rebuild s5 from [s4, s5, s1]");
  EXPECT_EQ(crash_servers({4, 5}), "4: [] s2@4 s3@4 rebuild s5 from [s4, s5, s1]");
}

TEST_F(MapDecisionTest, LostRangeReturnsWhenAVerdictIsWithdrawn) {
  start_cluster(5);
  EXPECT_EQ(crash_servers({1, 2, 3}), "1: [s1, s2, s3] lost");
  EXPECT_EQ(apply_observations({.false_crashes = {ServerId{2}}}), "1: [s1, s2, s3]");
  EXPECT_EQ(admit_server(2), "2: [s2] joiners [s4, s5] s1@2 s3@2");
}

TEST_F(MapDecisionTest, RebuildNeedsAJoinerOfEveryEpoch) {
  start_cluster(6);
  evict_servers({1});
  EXPECT_EQ(evict_servers({4}), "3: [s2, s3] joiners [s5] s1@2");
  crash_servers({2, 3});
  EXPECT_EQ(admit_server(1), "3: [s2, s3] joiners [s5] s1@2");
  EXPECT_EQ(admit_server(4), "4: [] s1@2 s2@4 s3@4 rebuild s1 from [s4, s5]");
  EXPECT_EQ(report_caught_up({1}), "5: [s1] joiners [s4, s5] s2@4 s3@4");
}

TEST_F(MapDecisionTest, FailedRebuildWaitsForALaterFormerMember) {
  start_cluster(6);
  evict_servers({1});
  evict_servers({2, 3});
  EXPECT_EQ(admit_server(1), "3: [] s1@2 s2@3 s3@3 rebuild s1 from [s4]");
  EXPECT_EQ(report_phase({1}, ReplicaPhase::kRebuildFailed), "3: [] s1@2 s2@3 s3@3 rebuild s1 from [s4]");
  admit_server(2);
  EXPECT_EQ(report_phase({1}, ReplicaPhase::kRebuildFailed), "4: [] s1@2 s2@3 s3@3 rebuild s2 from []");
}

TEST_F(MapDecisionTest, ARebuildThatAwaitsARemovalRestartsOnlyFromALaterReplica) {
  start_cluster(6);
  evict_servers({1});
  evict_servers({2, 3});
  EXPECT_EQ(admit_server(1), "3: [] s1@2 s2@3 s3@3 rebuild s1 from [s4]");
  EXPECT_EQ(report_phase({1}, ReplicaPhase::kAwaitsRemoval), "3: [] s1@2 s2@3 s3@3 rebuild s1 from [s4]");
  EXPECT_EQ(admit_server(2), "3: [] s1@2 s2@3 s3@3 rebuild s1 from [s4]");
  EXPECT_EQ(report_phase({1}, ReplicaPhase::kAwaitsRemoval), "4: [] s1@2 s2@3 s3@3 rebuild s2 from []");
}

TEST_F(MapDecisionTest, RangeIsLostOnlyWhenNoReplicaCanReturn) {
  start_cluster(6);
  evict_servers({1, 2, 3});
  EXPECT_EQ(crash_servers({1, 2}), "1: [s1, s2, s3]");
  EXPECT_EQ(crash_servers({3}), "1: [s1, s2, s3] lost");
  EXPECT_EQ(admit_server(7), "1: [s1, s2, s3] lost");
}

TEST_F(MapDecisionTest, RangeIsLostWithTheOnlyJoinerLog) {
  start_cluster(6);
  evict_servers({1});
  EXPECT_EQ(crash_servers({2, 3, 4}), "2: [s2, s3] joiners [s4] s1@2 lost");
  EXPECT_EQ(admit_server(1), "2: [s2, s3] joiners [s4] s1@2 lost");
}

TEST_F(MapDecisionTest, SupportsFewerReplicas) {
  start_cluster(3, 0, 2);
  EXPECT_EQ(evict_servers({1}), "2: [s2] joiners [s3] s1@2");
  EXPECT_EQ(report_caught_up({3}), "3: [s3, s2]");
  start_cluster(3, 0, 1);
  EXPECT_EQ(evict_servers({1}), "1: [s1]");
  EXPECT_EQ(crash_servers({1}), "1: [s1] lost");
}

TEST_F(MapDecisionTest, MapDoesNotGrowWithFailures) {
  start_cluster(4);
  evict_servers({1});
  for (int count = 0; count < 100; ++count) report_phase({3}, ReplicaPhase::kStreamBroken);
  EXPECT_EQ(get_range().joiner_history.size(), 1);
  start_cluster(3);
  for (uint64_t server = 4; server < 100; ++server) {
    evict_servers({server - 1});
    admit_server(server);
    report_caught_up({server});
  }
  EXPECT_EQ(get_range().members, make_ids({1, 2, 99}));
  EXPECT_EQ(get_map().servers.size(), 3 + kMaxRetainedDeadServers);
}

}  // namespace
}  // namespace chainps

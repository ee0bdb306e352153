#include <gmock/gmock.h>

#include "base/log.h"
#include "membership/decision/move_budget.h"
#include "membership/decision/ring_decision.h"
#include "membership/decision/server_actions.h"
#include "unit/membership/decision/merge_reports.h"
#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

using testing::HasSubstr;

class ResizeTest : public testing::Test {
 protected:
  void start_cluster(uint32_t server_count, uint32_t range_count, uint32_t spare_count = 0) {
    std::vector<ServerInfo> servers = make_servers(server_count, spare_count);
    for (ServerInfo& server : servers) assign_domain(server);
    map = create_initial_map(servers, range_count, 3);
    last_server_ = servers.size();
  }

  void add_servers(uint32_t count) {
    Observations observations;
    while (count-- > 0) assign_domain(observations.candidates.emplace_back(make_server(++last_server_)));
    apply_observations(observations);
  }

  std::string apply_action(ServerAction action, std::vector<ServerId> servers, bool accepts_data_loss = false) {
    MapDecision decision{map};
    const Status status = apply_server_action(decision, {0, action, std::move(servers), accepts_data_loss}, limits, {});
    if (status.is_ok()) map = decision.map;
    return status.message;
  }

  bool apply_observations(Observations observations) {
    observations.share_limits = limits;
    auto decision = decide_map(map, observations, {});
    if (!decision) return false;
    ++decision->map.version;
    EXPECT_EQ(validate_successor_map(map, decision->map).message, "");
    map = decision->map;
    return true;
  }

  /// Completes copies until none starts, and returns their sum relative to one server's even share.
  double finish_copies() {
    double copied_share = 0;
    for (bool has_changed = true; has_changed;) {
      check_planned_map();
      Observations observations;
      for (const RangeConfig& range : map.ranges) {
        for (const ServerId joiner : range.joiners) {
          observations.reports.insert({range.id, range.epoch, joiner, ReplicaPhase::kCaughtUp});
          copied_share += range.arc.get_share();
        }
      }
      add_merge_reports(map, observations);
      has_changed = apply_observations(observations);
    }
    return copied_share / get_even_share();
  }

  void expect_even_shares() const {
    EXPECT_TRUE(is_settled(map));
    const MoveBudget budget(map, limits);
    for (const ServerId server : map.ring) {
      EXPECT_THAT(budget.get_share(server) / get_even_share(), testing::AllOf(testing::Ge(0.749), testing::Le(1.101)));
    }
  }

  ClusterMap map;
  ShareLimits limits;
  uint64_t domain_count = UINT64_MAX;

 private:
  void assign_domain(ServerInfo& server) const {
    server.failure_domain = std::to_string(to_underlying(server.id) % domain_count);
  }

  [[nodiscard]] double get_even_share() const { return 3.0 / static_cast<double>(map.ring.size()); }

  void check_planned_map() const {
    const auto max_copy_count = std::max<ptrdiff_t>(
        kMaxCopiesPerServer, 3 * std::ssize(map.ranges) / std::ssize(map.ring) / kMaxCopyRoundCount);
    std::map<ServerId, int> sent_counts;
    std::map<ServerId, int> received_counts;
    for (const RangeConfig& range : map.ranges) {
      std::set<std::string> domains;
      for (const ServerId member : range.members) domains.insert(map.find_server(member)->info.failure_domain);
      EXPECT_EQ(domains.size(), 3);
      for (const ServerId joiner : range.joiners) {
        EXPECT_LE(std::max(++sent_counts[range.members.back()], ++received_counts[joiner]), max_copy_count);
      }
    }
    for (const auto& [server, limit] : limits) EXPECT_LE(MoveBudget(map, limits).get_share(server), limit);
  }

  uint64_t last_server_ = 0;
};

TEST_F(ResizeTest, GrowingByHalfAndBackCopiesOnlyTheShares) {
  for (const uint32_t range_count : {8, 64}) {
    start_cluster(8, range_count);
    add_servers(4);
    EXPECT_LE(finish_copies(), 4 * 1.1);
    expect_even_shares();
    EXPECT_EQ(apply_action(ServerAction::kDrain, make_ids({9, 10, 11, 12})), "");
    EXPECT_LE(finish_copies(), 4 * 1.1 * 8 / 12);
    expect_even_shares();
    EXPECT_EQ(map.ranges.size(), range_count);
  }
}

TEST_F(ResizeTest, GrowingAndShrinkingRestoresTheRangeCount) {
  for (const uint32_t server_count : {3, 4, 8, 16, 64}) {
    for (const uint32_t added_count : {1U, server_count / 2, server_count, 3 * server_count}) {
      for (const bool drains_together : {true, false}) {
        SCOPED_TRACE(fmt::format("{} + {} servers, together: {}", server_count, added_count, drains_together));
        start_cluster(server_count, server_count);
        add_servers(added_count);
        finish_copies();
        while (map.ring.size() > server_count) {
          const auto first = drains_together ? map.ring.begin() + server_count : map.ring.end() - 1;
          ASSERT_EQ(apply_action(ServerAction::kDrain, {first, map.ring.end()}), "");
          finish_copies();
          expect_even_shares();
        }
        EXPECT_LE(map.ranges.size(), server_count + server_count / (drains_together ? 10 : 4));
      }
    }
  }
}

TEST_F(ResizeTest, NearlyFullServersMoveNothingForAMerge) {
  start_cluster(8, 8);
  add_servers(8);
  finish_copies();
  const size_t range_count = map.ranges.size();
  for (const ServerId server : map.ring) limits[server] = 0.42;
  EXPECT_EQ(apply_action(ServerAction::kDrain, make_ids({1, 3, 5, 7, 9, 11, 13, 15})), "");
  finish_copies();
  expect_even_shares();
  EXPECT_GE(map.ranges.size(), range_count);
}

TEST_F(ResizeTest, AnOverdueSealEndsForGood) {
  start_cluster(4, 4);
  add_servers(1);
  finish_copies();
  EXPECT_EQ(apply_action(ServerAction::kDrain, make_ids({5})), "");
  while (std::ranges::none_of(map.ranges, &RangeConfig::is_sealed)) {
    Observations observations;
    for (const RangeConfig& range : map.ranges) {
      for (const ServerId joiner : range.joiners)
        observations.reports.insert({range.id, range.epoch, joiner, ReplicaPhase::kCaughtUp});
    }
    ASSERT_TRUE(apply_observations(observations));
  }
  EXPECT_FALSE(apply_observations({}));
  EXPECT_FALSE(is_settled(map));
  EXPECT_TRUE(apply_observations({.merge_reports = {.is_seal_overdue = true}}));
  EXPECT_FALSE(apply_observations({}));
  EXPECT_TRUE(is_settled(map));
  EXPECT_GT(map.ranges.size(), 4);
}

TEST_F(ResizeTest, AServerThatRestartsBeforeItsCrashVerdictDoesNotGrowTheRing) {
  start_cluster(3, 12);
  ServerInfo restarted = make_server(1);
  restarted.id = ServerId{4};
  apply_observations({.candidates = {restarted}});
  EXPECT_THAT(map.ring, testing::UnorderedElementsAreArray(make_ids({1, 2, 3})));
  apply_observations({.failures = {{ServerId{1}, ServerState::kCrashed}}});
  EXPECT_THAT(map.ring, testing::UnorderedElementsAreArray(make_ids({2, 3, 4})));
  EXPECT_EQ(map.ranges.size(), 12);
}

TEST_F(ResizeTest, SharesAreEvenAfterAnyChange) {
  for (const uint32_t server_count : {3, 4, 5, 8, 16, 64}) {
    for (const uint32_t range_count : {server_count, 64U, 256U}) {
      for (const uint32_t added_count : {1U, 2U, server_count / 2, server_count}) {
        SCOPED_TRACE(fmt::format("{} + {} servers, {} ranges", server_count, added_count, range_count));
        start_cluster(server_count, range_count);
        add_servers(added_count);
        const double copied_share = finish_copies() / added_count;
        EXPECT_LE(copied_share, range_count >= 8 * server_count ? 1.25 : 1.6);
        expect_even_shares();
        EXPECT_EQ(apply_action(ServerAction::kDrain, make_ids({2})), "");
        finish_copies();
        expect_even_shares();
        EXPECT_EQ(map.count_held_ranges(ServerId{2}), 0);
      }
    }
  }
}

TEST_F(ResizeTest, ReplicasStayInDistinctFailureDomains) {
  domain_count = 3;
  start_cluster(6, 64);
  add_servers(3);
  finish_copies();
  expect_even_shares();
  EXPECT_THAT(apply_action(ServerAction::kDrain, make_ids({3, 6, 9})), HasSubstr("2 failure domains instead of 3"));
  EXPECT_EQ(apply_action(ServerAction::kDrain, make_ids({3, 6})), "");
  finish_copies();
  EXPECT_EQ(map.count_held_ranges(ServerId{9}), 64);
}

TEST_F(ResizeTest, DrainIsRefusedWithoutEnoughServersOrMemory) {
  start_cluster(4, 64);
  limits[ServerId{4}] = 0.9;
  for (const ServerAction action : {ServerAction::kDrain, ServerAction::kDrainForRestart}) {
    EXPECT_THAT(apply_action(action, make_ids({1, 2})), HasSubstr("2 serving servers would remain"));
    EXPECT_THAT(apply_action(action, make_ids({7})), HasSubstr("no server with id"));
  }
  EXPECT_THAT(apply_action(ServerAction::kDrain, make_ids({1})), HasSubstr("s4 would hold 100.0%"));
  for (const ServerId server : map.ring) limits[server] = 0.76;
  EXPECT_THAT(apply_action(ServerAction::kDrainForRestart, make_ids({1})), HasSubstr("no server has the memory"));
}

TEST_F(ResizeTest, SuccessiveStopDrainsCompleteDownToExactlyThreeServers) {
  start_cluster(5, 20);
  for (const ServerId server : make_ids({1, 2})) {
    EXPECT_EQ(apply_action(ServerAction::kDrainForRestart, {server}), "");
    finish_copies();
    EXPECT_EQ(map.count_held_ranges(server), 0);
    apply_observations({.failures = {{server}}});
  }
  EXPECT_THAT(apply_action(ServerAction::kDrainForRestart, make_ids({3})), HasSubstr("2 serving servers would remain"));
}

TEST_F(ResizeTest, StopDrainMovesTheReplicasThatFitAndOverfillsNoServer) {
  start_cluster(4, 64);
  limits[ServerId{4}] = 0.9;
  EXPECT_EQ(apply_action(ServerAction::kDrainForRestart, make_ids({1})), "");
  finish_copies();
  EXPECT_EQ(map.count_held_ranges(ServerId{4}), 57);
  EXPECT_EQ(map.count_held_ranges(ServerId{1}), 7);
  EXPECT_EQ(apply_action(ServerAction::kDrainForRestart, make_ids({1})), "");
}

TEST_F(ResizeTest, StopDrainsOfNeighboursUseAnyServerWithMemory) {
  start_cluster(16, 16);
  for (const ServerId server : map.ring) limits[server] = 4.1 / 16;
  const std::vector<ServerId> neighbours = map.ranges.front().members;
  for (const ServerId server : neighbours) EXPECT_EQ(apply_action(ServerAction::kDrainForRestart, {server}), "");
  EXPECT_NEAR(finish_copies(), 3, 1e-6);
  for (const ServerId server : map.ring) EXPECT_LE(map.count_held_ranges(server), 4);
  for (const ServerId server : neighbours) EXPECT_EQ(map.count_held_ranges(server), 0);

  apply_observations({.failures = {{neighbours[0]}, {neighbours[1]}, {neighbours[2]}}});
  add_servers(3);
  finish_copies();
  expect_even_shares();
}

TEST_F(ResizeTest, AcceptedRetirementWaitsForTheMemoryOfAnEvictedServer) {
  start_cluster(5, 64);
  limits[ServerId{4}] = 0.95;
  EXPECT_EQ(apply_action(ServerAction::kDrain, make_ids({1})), "");
  map.find_server(ServerId{2})->state = ServerState::kEvicted;
  const ClusterMap previous_map = map;
  EXPECT_EQ(apply_action(ServerAction::kDrain, make_ids({1})), "");
  EXPECT_TRUE(map == previous_map);
  map.find_server(ServerId{2})->state = ServerState::kCrashed;
  EXPECT_THAT(apply_action(ServerAction::kDrain, make_ids({1})), HasSubstr("s4 would hold 100.0%"));
}

TEST_F(ResizeTest, AcceptedRetirementWaitsForAnEvictedThirdServer) {
  start_cluster(4, 12);
  EXPECT_EQ(apply_action(ServerAction::kDrain, make_ids({1})), "");
  map.find_server(ServerId{2})->state = ServerState::kEvicted;
  EXPECT_EQ(apply_action(ServerAction::kDrain, make_ids({1})), "");
  EXPECT_THAT(apply_action(ServerAction::kDrain, make_ids({3})), HasSubstr("serving servers would remain"));
  map.find_server(ServerId{2})->state = ServerState::kCrashed;
  EXPECT_THAT(apply_action(ServerAction::kDrain, make_ids({1})), HasSubstr("2 serving servers would remain"));
}

TEST_F(ResizeTest, ADrainNeedsFewMapsHoweverManyRangesThereAre) {
  start_cluster(4, 1024);
  EXPECT_EQ(apply_action(ServerAction::kDrainForRestart, make_ids({1})), "");
  finish_copies();
  EXPECT_EQ(map.count_held_ranges(ServerId{1}), 0);
  EXPECT_LE(to_underlying(map.version), 2 * kMaxCopyRoundCount);
}

TEST_F(ResizeTest, GrowthWaitsForMemoryButSplitsNeedNone) {
  start_cluster(4, 4);
  limits[ServerId{5}] = 0.5;
  add_servers(1);
  EXPECT_EQ(finish_copies(), 0);
  for (const ServerRecord& server : map.servers) limits[server.info.id] = 0.76;
  EXPECT_GT(finish_copies(), 0);
  EXPECT_GT(map.ranges.size(), 4);
  expect_even_shares();
}

TEST_F(ResizeTest, RestartedServerReplacesTheSpareThatTookItsShare) {
  start_cluster(3, 6, 1);
  EXPECT_EQ(apply_action(ServerAction::kDrainForRestart, make_ids({1})), "");
  EXPECT_NEAR(finish_copies(), 1, 1e-6);
  add_servers(1);
  EXPECT_EQ(finish_copies(), 0);
  EXPECT_EQ(map.find_server(ServerId{5})->state, ServerState::kSpare);
}

TEST_F(ResizeTest, DrainedServerStaysEmptyAfterAnEviction) {
  start_cluster(4, 12);
  apply_action(ServerAction::kDrain, make_ids({1}));
  finish_copies();
  apply_observations({.failures = {{ServerId{1}}}});
  apply_observations({.candidates = {make_server(1)}});
  EXPECT_EQ(finish_copies(), 0);
}

TEST_F(ResizeTest, RemoveProtectsLiveServersAndLastReplicas) {
  start_cluster(6, 6);
  EXPECT_THAT(apply_action(ServerAction::kRemove, make_ids({1}), true), HasSubstr("s1 is alive and holds 3 ranges"));
  apply_observations({.failures = {{ServerId{1}}, {ServerId{2}}, {ServerId{3}}}});
  EXPECT_THAT(apply_action(ServerAction::kRemove, make_ids({1})), HasSubstr("--accept-data-loss"));
  EXPECT_EQ(apply_action(ServerAction::kRemove, make_ids({1, 2, 3}), true), "");
  apply_observations({});
  EXPECT_TRUE(map.ranges.front().is_lost);
  EXPECT_EQ(map.ring, make_ids({4, 5, 6}));
}

TEST_F(ResizeTest, ARepeatedRemovalSucceedsAfterTheRecordIsDeleted) {
  start_cluster(6, 6, 1);
  map.removed_servers = make_ids({8});
  const ClusterMap previous_map = map;
  EXPECT_EQ(apply_action(ServerAction::kRemove, make_ids({8}), true), "");
  EXPECT_EQ(map, previous_map);
  EXPECT_EQ(apply_action(ServerAction::kRemove, make_ids({7, 8})), "");
  EXPECT_TRUE(map.is_removed(ServerId{7}));
  EXPECT_THAT(apply_action(ServerAction::kRemove, make_ids({9})), HasSubstr("no server with id"));
}

TEST_F(ResizeTest, ARestartedServerIsNeededForTheFilesOfItsPredecessor) {
  start_cluster(6, 6, 1);
  map.durability = Durability::kDisk;
  for (ServerRecord& record : map.servers) {
    record.info.directory_id = DiskId{to_underlying(record.info.id)};
    record.info.durability = Durability::kDisk;
  }
  map.find_server(ServerId{7})->info.directory_id = DiskId{1};
  for (const ServerId server : make_ids({1, 2, 3})) map.find_server(server)->state = ServerState::kCrashed;
  EXPECT_EQ(count_needed_ranges(map, ServerId{7}), 3);
  EXPECT_THAT(apply_action(ServerAction::kRemove, make_ids({7})), HasSubstr("s7 is alive and holds 3 ranges"));
  map.find_server(ServerId{7})->state = ServerState::kCrashed;
  EXPECT_THAT(apply_action(ServerAction::kRemove, make_ids({7})), HasSubstr("--accept-data-loss"));
}

}  // namespace
}  // namespace chainps

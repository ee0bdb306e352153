// Properties of the placement after random histories of failures and resizes.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>
#include <ranges>
#include <set>

#include "membership/decision/ring_decision.h"
#include "membership/decision/server_actions.h"
#include "unit/membership/decision/merge_reports.h"
#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

/// Drives decide_map() with servers whose copies end at once. Each event returns the share of the ring that it copied.
class PlacementHistory {
 public:
  PlacementHistory(uint32_t seed, uint32_t server_count, uint32_t range_count, uint32_t domain_count,
                   uint32_t spare_count)
      : random_(seed), domain_count_(domain_count) {
    std::vector<ServerInfo> servers = make_servers(server_count, spare_count);
    for (ServerInfo& server : servers) server.failure_domain = std::to_string(to_underlying(server.id) % domain_count);
    last_id_ = servers.size();
    map = create_initial_map(servers, range_count, 3);
    converge_map({});
  }

  double converge_map(Observations observations) {
    double copied_share = 0;
    for (int count = 0; count < 2000; ++count) {
      observations.share_limits = limits;
      std::optional<MapDecision> decision = decide_map(map, std::exchange(observations, {}), {});
      if (decision) {
        ++decision->map.version;
        EXPECT_EQ(validate_successor_map(map, decision->map).message, "");
        map = std::move(decision->map);
      }
      for (const RangeConfig& range : map.ranges) {
        for (const ServerId joiner : range.joiners) {
          observations.reports.insert({range.id, range.epoch, joiner, ReplicaPhase::kCaughtUp});
          copied_share += range.arc.get_share();
        }
      }
      add_merge_reports(map, observations);
      if (!decision && observations.reports.empty()) return copied_share;
    }
    ADD_FAILURE() << "the map changes without end";
    return copied_share;
  }

  double wait_until_idle() { return converge_map({.is_map_idle = true}); }

  double crash_servers(const std::vector<ServerId>& servers) {
    Observations observations;
    for (const ServerId server : servers) observations.failures.push_back({server, ServerState::kCrashed});
    return converge_map(observations);
  }

  double restart_servers(const std::vector<ServerInfo>& servers) {
    Observations observations{.candidates = servers};
    for (ServerInfo& server : observations.candidates) server.id = ServerId{++last_id_};
    return converge_map(observations);
  }

  double add_servers(uint32_t count) {
    std::vector<ServerInfo> servers;
    for (uint32_t index = 1; index <= count; ++index)
      servers.emplace_back(make_server(last_id_ + index)).failure_domain = std::to_string(random_() % domain_count_);
    return restart_servers(servers);
  }

  double drain_servers(ServerAction action, const std::vector<ServerId>& servers) {
    MapDecision decision{map};
    if (!apply_server_action(decision, {.action = action, .servers = servers}, limits, {}).is_ok()) return 0;
    map = decision.map;
    const double copied_share = converge_map({});
    Observations observations;
    for (const ServerId server : servers) {
      EXPECT_EQ(map.count_held_ranges(server), 0);
      observations.failures.push_back({server, ServerState::kStopped});
    }
    return copied_share + converge_map(observations);
  }

  double apply_random_event() {
    const std::vector<ServerId> serving = list_serving_servers();
    std::vector<ServerId> chosen;
    std::ranges::sample(serving, std::back_inserter(chosen), 1 + static_cast<int>(random_() % 2), random_);
    std::vector<ServerInfo> infos;
    infos.reserve(chosen.size());
    for (const ServerId server : chosen) infos.push_back(map.find_server(server)->info);
    switch (serving.size() < 16 ? 0 : random_() % 7) {
      case 0:
        return add_servers(1 + random_() % 4);
      case 1:
        return drain_servers(ServerAction::kDrain, chosen);
      case 2:
        return drain_servers(ServerAction::kDrainForRestart, chosen);
      case 3:
        return crash_servers(chosen);
      default: {
        double copied_share = crash_servers(chosen);
        if (random_() % 2 == 0) copied_share += wait_until_idle();
        return copied_share + restart_servers(infos);
      }
    }
  }

  [[nodiscard]] std::vector<ServerId> list_serving_servers() const {
    std::vector<ServerId> servers;
    for (const ServerRecord& record : map.servers) {
      if (record.state == ServerState::kServing) servers.push_back(record.info.id);
    }
    return servers;
  }

  [[nodiscard]] std::map<ServerId, double> compute_shares() const {
    std::map<ServerId, double> shares;
    for (const RangeConfig& range : map.ranges) {
      for (const ServerId member : range.members) shares[member] += range.arc.get_share();
    }
    return shares;
  }

  /// Returns the largest share over the least that any placement in three domains has. No domain holds a range twice.
  [[nodiscard]] double compute_imbalance() const {
    std::map<std::string, double> domain_sizes;
    for (const ServerId server : list_serving_servers()) ++domain_sizes[map.find_server(server)->info.failure_domain];
    std::multiset<double, std::greater<>> sizes;
    for (const auto& [domain, size] : domain_sizes) sizes.insert(size);
    auto server_count = static_cast<double>(list_serving_servers().size());
    double replica_count = 3;
    for (const double size : sizes) {
      if (size * replica_count <= server_count) break;
      server_count -= size;
      --replica_count;
    }
    return std::ranges::max(std::views::values(compute_shares())) / (replica_count / server_count);
  }

  /// Returns the mean number of servers to which a server forwards entries.
  [[nodiscard]] double compute_successor_count() const {
    std::set<std::pair<ServerId, ServerId>> links;
    for (const RangeConfig& range : map.ranges) {
      for (size_t index = 1; index < range.members.size(); ++index)
        links.emplace(range.members[index - 1], range.members[index]);
    }
    return static_cast<double>(links.size()) / static_cast<double>(map.ring.size());
  }

  void expect_balanced_map() const {
    EXPECT_TRUE(is_settled(map));
    EXPECT_THAT(map.ring, testing::UnorderedElementsAreArray(list_serving_servers()));
    const size_t domain_count = std::min<size_t>(3, count_failure_domains(map, map.ring));
    for (const RangeConfig& range : map.ranges) ASSERT_EQ(count_failure_domains(map, range.members), domain_count);
    if (domain_count == 3) {
      EXPECT_LE(compute_imbalance(), kMaxShareRatio + 1e-6);
    }
  }

  ClusterMap map;
  ShareLimits limits;

 private:
  std::mt19937 random_;
  uint32_t domain_count_;
  uint64_t last_id_ = 0;
};

TEST(PlacementHistory, TheSharesAreEvenAfterAnyHistory) {
  for (uint32_t seed = 0; seed < 96 && !HasFailure(); ++seed) {
    const uint32_t server_count = seed < 2 ? 256 : seed < 12 ? 64 : 16 + seed % 11;
    const uint32_t range_count = seed >= 2 && seed / 6 % 2 == 1 ? 4 * server_count : server_count;
    const uint32_t domain_count = 3 + seed % 6;
    SCOPED_TRACE(fmt::format("seed {}: {} servers in {} domains", seed, server_count, domain_count));
    PlacementHistory history(seed, server_count, range_count, domain_count, seed % 5 / 2);
    constexpr int kEventCount = 40;
    double copied_server_count = 0;
    size_t max_ring_size = 0;
    for (int event = 0; event < kEventCount && !HasFailure(); ++event) {
      const double copied_share = history.apply_random_event() + history.wait_until_idle();
      history.expect_balanced_map();
      copied_server_count += copied_share * static_cast<double>(history.map.ring.size()) / 3;
      max_ring_size = std::max(max_ring_size, history.map.ring.size());
    }
    EXPECT_LE(copied_server_count / kEventCount, 4);  // An event concerns 1.5 servers, which leave and may return.
    EXPECT_LE(history.map.ranges.size(), range_count + 3 * max_ring_size);
  }
}

TEST(PlacementHistory, AnOverloadDefersRebalancingButNotGrowth) {
  PlacementHistory history(1, 24, 24, 3, 0);
  history.crash_servers({history.map.ring[0], history.map.ring[3], history.map.ring[7]});
  const ClusterMap repaired_map = history.map;
  const Observations overload{.is_map_idle = true, .defers_rebalancing = true};
  history.converge_map(overload);
  EXPECT_EQ(history.map, repaired_map);
  history.wait_until_idle();
  EXPECT_GT(history.map.ranges.size(), repaired_map.ranges.size());

  const ServerInfo new_server = make_server(100);
  history.map.servers.push_back({new_server, ServerState::kSpare});
  history.converge_map(overload);
  EXPECT_GT(history.map.count_held_ranges(new_server.id), 0);
}

TEST(PlacementHistory, MovesFinishWhileAnOverloadDefersRebalancing) {
  PlacementHistory history(1, 24, 24, 3, 0);
  history.crash_servers({history.map.ring[0], history.map.ring[3], history.map.ring[7]});
  history.converge_map({.is_map_idle = true, .defers_rebalancing = true});
  EXPECT_FALSE(is_settled(history.map));
  EXPECT_TRUE(has_finished_moves(history.map));

  history.map.servers.push_back({make_server(100), ServerState::kSpare});
  history.map.servers[1].state = ServerState::kDraining;
  EXPECT_FALSE(has_finished_moves(history.map));
}

TEST(PlacementHistory, AServerThatReturnsInTimeLeavesThePlanUnchanged) {
  for (const uint32_t domain_count : {3, 4}) {
    for (const uint32_t spare_count : {0, 1}) {
      PlacementHistory history(1, 24, 24, domain_count, spare_count);
      for (size_t index = 0; index < 24; ++index) {
        const ServerInfo server = history.map.find_server(history.map.ring[index])->info;
        EXPECT_LE(history.crash_servers({server.id}) + history.restart_servers({server}), 2 * 3.0 / 24 + 1e-6);
        history.expect_balanced_map();
      }
      EXPECT_EQ(history.map.ranges.size(), 24);
      EXPECT_EQ(history.compute_successor_count(), 1);
    }
  }
}

TEST(PlacementHistory, AScaleDownIsEvenAtOnceAndLaterShrinksTheRing) {
  PlacementHistory history(1, 9, 64, 9, 0);
  for (const uint64_t server : {9, 8, 7}) history.drain_servers(ServerAction::kDrainForRestart, make_ids({server}));
  EXPECT_LE(history.compute_imbalance(), kMaxShareRatio);
  EXPECT_FALSE(is_settled(history.map));
  EXPECT_LE(history.wait_until_idle(), 0.05);
  history.expect_balanced_map();
  EXPECT_EQ(history.map.ring.size(), 6);
}

TEST(PlacementHistory, TheFirstServerOfAReturningRackKeepsFreeMemory) {
  constexpr double kShareLimit = 0.58;
  for (const bool has_ring_shrunk : {false, true}) {
    PlacementHistory history(1, 12, 24, 3, 0);
    for (uint64_t server = 1; server <= 16; ++server) history.limits[ServerId{server}] = kShareLimit;
    std::vector<ServerInfo> rack;
    for (const ServerId server : make_ids({3, 6, 9, 12})) rack.push_back(history.map.find_server(server)->info);
    history.crash_servers(make_ids({3, 6, 9, 12}));
    if (has_ring_shrunk) history.wait_until_idle();
    history.restart_servers({rack.front()});
    history.wait_until_idle();
    for (const auto& [server, share] : history.compute_shares())
      EXPECT_LE(share, kMaxDomainFillFraction * kShareLimit + 0.01);
    history.restart_servers({rack.begin() + 1, rack.end()});
    history.wait_until_idle();
    history.expect_balanced_map();
    EXPECT_EQ(history.map.ranges.size(), 24);
  }
}

TEST(PlacementHistory, GrowthOfNearlyFullServersEvensTheShares) {
  PlacementHistory history(1, 48, 48, 3, 0);
  for (uint64_t server = 1; server <= 54; ++server) history.limits[ServerId{server}] = 3.16 / 48;
  history.add_servers(6);
  EXPECT_TRUE(is_settled(history.map));
  history.expect_balanced_map();
}

}  // namespace
}  // namespace chainps

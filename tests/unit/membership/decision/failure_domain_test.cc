#include <gtest/gtest.h>

#include "membership/decision/ring_decision.h"
#include "membership/detection/progress_monitor.h"
#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

class FailureDomainTest : public testing::Test {
 protected:
  /// Each character is the failure domain of one server.
  void start_cluster(const std::string& ring_domains, const std::string& spare_domains) {
    std::vector<ServerInfo> servers = make_servers(ring_domains.size(), spare_domains.size());
    for (size_t index = 0; index < servers.size(); ++index)
      servers[index].failure_domain = (ring_domains + spare_domains).substr(index, 1);
    map = create_initial_map(servers, 12, 3);
  }

  /// The server returns only after a spare has copied its replicas.
  void restart_server(uint64_t number) {
    ServerInfo info = map.find_server(ServerId{number})->info;
    settle_map({.failures = {{info.id, ServerState::kCrashed, "crashed"}}});
    info.id = ServerId{number + 100};
    settle_map({.candidates = {info}});
  }

  /// Crashes the serving servers of `domain`, restarts them with other names, and returns the time until they serve.
  Duration measure_return_delay(const std::string& domain) {
    const std::string ring_domains = list_domains(map.ring);
    std::vector<ServerInfo> restarted_servers;
    advance_time(kHeartbeatInterval);
    for (const ServerId server : std::vector(map.ring)) {
      ServerInfo info = map.find_server(server)->info;
      if (info.failure_domain != domain) continue;
      settle_map({.failures = {{server, ServerState::kCrashed, "crashed"}}});
      advance_time(kHeartbeatInterval);
      info.id = ServerId{to_underlying(server) + 100};
      info.name += "-restarted";
      restarted_servers.push_back(info);
    }
    settle_map({.candidates = restarted_servers});
    Duration delay{};
    for (; list_domains(map.ring) != ring_domains && delay < 1h; delay += 5s) {
      advance_time(5s);
      settle_map({});
    }
    return delay;
  }

  void advance_time(Duration duration) {
    views.clear();
    for (const ServerRecord& record : map.servers)
      views[record.info.id] = {
          .info = record.info, .threads = std::vector<ThreadView>(record.info.thread_count), .state = record.state};
    for (; duration > 0s; duration -= kHeartbeatInterval) monitor.handle_tick({});
  }

  void settle_map(Observations observations) {
    for (int count = 0; count < 100; ++count) {
      observations.share_limits = limits;
      observations.backoff_domains = monitor.list_backoff_domains();
      const auto decision = decide_map(map, std::exchange(observations, {}), {});
      if (!decision) return;
      map = decision->map;
      for (const RangeConfig& range : map.ranges) {
        EXPECT_GE(range.list_participants().size(), 3);
        for (const ServerId joiner : range.joiners)
          observations.reports.insert({range.id, range.epoch, joiner, ReplicaPhase::kCaughtUp});
      }
    }
    FAIL() << "the map changes without end";
  }

  [[nodiscard]] std::string list_domains(const std::vector<ServerId>& servers) const {
    std::string domains;
    for (const ServerId server : servers) domains += map.find_server(server)->info.failure_domain;
    std::ranges::sort(domains);
    return domains;
  }

  ClusterMap map;
  ShareLimits limits;
  ServerViews views;
  ProgressMonitor monitor{map, views, 1s};
};

TEST_F(FailureDomainTest, RestartsLeaveEachChainInThreeDomains) {
  for (const std::string domains : {"abc", "aabbcc"}) {
    start_cluster(domains, "aa");
    for (uint64_t number = 1; number <= domains.size(); ++number) {
      restart_server(number);
      EXPECT_TRUE(is_settled(map));
      EXPECT_EQ(list_domains(map.ring), domains);
      for (const RangeConfig& range : map.ranges) EXPECT_EQ(list_domains(range.members), "abc");
    }
  }
}

TEST_F(FailureDomainTest, ARestartedServerStaysASpareIfTheChainsHaveEnoughDomains) {
  start_cluster("abcdef", "a");
  restart_server(4);
  EXPECT_EQ(list_domains(map.ring), "aabcef");
}

TEST_F(FailureDomainTest, ARestartedServerReturnsIfItsSpareRepeatsADomain) {
  start_cluster("abcd", "a");
  restart_server(2);
  EXPECT_EQ(list_domains(map.ring), "abcd");
}

TEST_F(FailureDomainTest, RepeatedFailuresDelayTheReturnExponentially) {
  start_cluster("aabbcc", "aa");
  for (const Duration expected : {5s, 40s, 320s, 1800s, 1800s}) EXPECT_EQ(measure_return_delay("b"), expected);
  EXPECT_EQ(measure_return_delay("c"), 5s);
  advance_time(1h);
  EXPECT_EQ(measure_return_delay("b"), 5s);
}

TEST_F(FailureDomainTest, AStopWithoutADrainDelaysNoReturn) {
  start_cluster("aabbcc", "aa");
  advance_time(kHeartbeatInterval);
  settle_map({.failures = {{ServerId{3}, ServerState::kStopping}}});
  advance_time(kHeartbeatInterval);
  EXPECT_TRUE(monitor.list_backoff_domains().empty());
}

TEST_F(FailureDomainTest, ARestartedServerStaysASpareWithoutMemory) {
  start_cluster("abc", "a");
  limits[ServerId{102}] = 0.5;
  restart_server(2);
  EXPECT_EQ(list_domains(map.ring), "aac");
}

TEST_F(FailureDomainTest, ARestartedServerReturnsToServersThatAreOverHalfFull) {
  start_cluster("aabbcc", "a");
  for (const uint64_t number : {1, 2, 3, 4, 5, 6, 7, 105}) limits[ServerId{number}] = 0.83;
  restart_server(5);
  EXPECT_EQ(list_domains(map.ring), "aabbcc");
  EXPECT_TRUE(is_settled(map));
}

}  // namespace
}  // namespace chainps

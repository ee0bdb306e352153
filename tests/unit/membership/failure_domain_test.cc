#include <gtest/gtest.h>

#include "membership/ring_decision.h"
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

  void settle_map(Observations observations) {
    for (int count = 0; count < 100; ++count) {
      observations.share_limits = limits;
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
  start_cluster("abcd", "a");
  restart_server(2);
  EXPECT_EQ(list_domains(map.ring), "aacd");
}

TEST_F(FailureDomainTest, ARestartedServerStaysASpareWithoutMemory) {
  start_cluster("abc", "a");
  limits[ServerId{102}] = 0.5;
  restart_server(2);
  EXPECT_EQ(list_domains(map.ring), "aac");
}

}  // namespace
}  // namespace chainps

#include "server/readiness.h"

#include <gtest/gtest.h>

namespace chainps {
namespace {

/// Server 1 has stopped, server 4 copies its only range, and server 5 is its next process.
class ServerReadinessTest : public testing::Test {
 protected:
  ServerReadinessTest() {
    for (uint64_t id = 1; id <= 5; ++id)
      map_.servers.push_back({{.id = ServerId{id}, .name = std::to_string(id), .address = std::to_string(id)}});
    map_.servers.front().state = ServerState::kStopped;
    map_.servers.back().state = ServerState::kSpare;
    map_.ring = {ServerId{4}, ServerId{2}, ServerId{3}};
    map_.ranges.push_back({.token_holder = ServerId{4},
                           .members = {ServerId{2}, ServerId{3}},
                           .joiners = {ServerId{4}},
                           .former_members = {{.server = ServerId{1}}}});
  }

  [[nodiscard]] bool is_ready() const { return check_server_readiness(map_, ServerId{5}).is_ok(); }

  ClusterMap map_;
};

TEST_F(ServerReadinessTest, ASpareWaitsForARunningRepair) { EXPECT_FALSE(is_ready()); }

TEST_F(ServerReadinessTest, AServingServerWaitsOnlyForTheRangesOfItsPredecessor) {
  map_.servers.back().state = ServerState::kServing;
  map_.ring.push_back(ServerId{5});
  EXPECT_TRUE(is_ready());
  map_.servers.back().info.predecessors = {ServerId{1}};
  EXPECT_FALSE(is_ready());
}

TEST_F(ServerReadinessTest, ASpareWaitsForADegradedRangeThatNoServerCopies) {
  map_.ranges.front().joiners.clear();
  EXPECT_FALSE(is_ready());
}

TEST_F(ServerReadinessTest, ARangeWhoseMembersAreStoppedDoesNotDelayASpare) {
  for (const ServerId member : map_.ranges.front().members) map_.find_server(member)->state = ServerState::kStopped;
  EXPECT_TRUE(is_ready());
}

}  // namespace
}  // namespace chainps

#include "api/cluster_fixture.h"

namespace chainps {
namespace {

using LostRangeTest = ClusterTest;

TEST_F(LostRangeTest, RestartedServersServeNoEmptyRowsAfterAllMembersCrash) {
  client_.push(increment_);
  const ClusterMap map = wait_until_healthy().map;
  // After a failover between the crashes, the last two servers would write the ranges to disk.
  const std::array managers = {"manager-0", "manager-1", "manager-2"};
  for (const char* manager : managers) cluster_->pause_node(manager);
  for (const ServerRecord& server : map.servers) cluster_->kill_node(server.info.name);
  for (const ServerRecord& server : map.servers) cluster_->restart_node(server.info.name);
  for (const char* manager : managers) cluster_->resume_node(manager);

  expect_error(StatusCode::kDataLoss, "lost", [&] { pull_counts(client_); });
  expect_error(StatusCode::kDataLoss, "lost", [&] { client_.push(increment_); });
  expect_error(StatusCode::kDataLoss, "lost", [&] { connect_client(); });
}

}  // namespace
}  // namespace chainps

#include "api/cluster_fixture.h"

namespace chainps {
namespace {

using LostRangeTest = ClusterTest;

TEST_F(LostRangeTest, RestartedServersServeNoEmptyRowsAfterAllMembersCrash) {
  client_.push(increment_);
  const ClusterMap map = wait_until_healthy().map;
  for (const ServerRecord& server : map.servers) cluster_->kill_node(server.info.name);
  for (const ServerRecord& server : map.servers) cluster_->restart_node(server.info.name);

  expect_error(StatusCode::kDataLoss, "lost", [&] { pull_counts(client_); });
  expect_error(StatusCode::kDataLoss, "lost", [&] { client_.push(increment_); });
  expect_error(StatusCode::kDataLoss, "lost", [&] { connect_client(); });
}

}  // namespace
}  // namespace chainps

#include "manager/status_summary.h"

#include <gtest/gtest.h>

namespace chainps {
namespace {

TEST(StatusSummaryTest, CopyProgressComparesEachJoinerWithTheTail) {
  const auto make_server = [](uint64_t id, uint64_t state_bytes) {
    return ServerStatus{.info = {.id = ServerId{id}}, .replicas = {{.range = RangeId{7}, .state_bytes = state_bytes}}};
  };
  const StatusResponse status{.servers = {make_server(1, 100), make_server(2, 30), make_server(3, 120)}};
  // Server 3's report is newer than the tail's, and server 4 has not reported.
  const RangeConfig range{
      .id = RangeId{7}, .members = {ServerId{1}}, .joiners = {ServerId{2}, ServerId{3}, ServerId{4}}};
  const CopyProgress progress = get_copy_progress(status, {&range, 1});
  EXPECT_EQ(progress.copied_bytes, 130);
  EXPECT_EQ(progress.total_bytes, 300);
}

}  // namespace
}  // namespace chainps

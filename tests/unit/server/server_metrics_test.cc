#include "server/server_metrics.h"

#include "unit/node/scripted_server.h"

namespace chainps {
namespace {

using ServerMetricsTest = ScriptedServerTest;

TEST_F(ServerMetricsTest, ThousandsOfTablesAreSampledInSeveralSteps) {
  constexpr uint32_t kTableCount = 3000;
  constexpr uint32_t kRangeCount = 16;
  map_.ranges = create_initial_map(make_servers(3), kRangeCount, 3).ranges;
  start_server(1);
  for (const RangeConfig& range : map_.ranges) {
    TableSet& tables = node_->get_replicas().find_replica(range.id)->get_role()->get_log()->get_state().tables;
    for (uint32_t id = 1; id <= kTableCount; ++id) tables.create_table({TableId{id}, {std::to_string(id), 1}});
    tables.apply_fragment(build_row_request({.operation = Operation::kStage}, {1}, 1));
  }

  ServerThreadSample sample = start_thread_sample(*node_);
  extend_thread_sample(*node_, sample);
  EXPECT_LT(sample.sampled_replica_count, kRangeCount / 2);
  while (!sample.is_complete()) extend_thread_sample(*node_, sample);
  EXPECT_EQ(sample.tables.size(), kTableCount);
  EXPECT_EQ(sample.tables.at(kTable).row_count, kRangeCount);
}

TEST_F(ServerMetricsTest, ShowsTheShareOfShedClients) {
  start_server(1);
  ServerThreadSample sample = start_thread_sample(*node_);
  sample.heartbeat.load.shed_percent = 25;
  EXPECT_THAT(format_server_metrics({sample}, 0, false),
              testing::HasSubstr("chainps_server_shed_clients_ratio{thread=\"0\"} 0.25\n"));
}

}  // namespace
}  // namespace chainps

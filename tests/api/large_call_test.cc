// Calls and copies at the size limits, on a cluster with one range and a spare.
#include "api/cluster_fixture.h"
#include "wire/request.h"

namespace chainps {
namespace {

class LargeCallTest : public ClusterTest {
 protected:
  static void SetUpTestSuite() {
    start_cluster({.server_count = 3, .spare_count = 1, .range_count = 1, .memory_limit_bytes = 6 * kGiB});
  }

  void check_push_and_pull(size_t byte_count, uint32_t dim) {
    const Table table = create_table("-large", dim);
    const std::vector<uint64_t> ids = make_ids(byte_count / (sizeof(uint64_t) + dim * sizeof(float)));
    const MapVersion version = wait_until_healthy().map.version;
    Client client = connect_client({.timeout = 5min});
    pull_rows(client, table, {0});  // Creates the table on the range.
    client.push({{table, ids, std::vector<float>(ids.size() * dim, -1)}});
    const ClientCounters counters = client.get_counters();
    fmt::print("{} fragments, {} retries\n", counters.update_message_count, counters.retry_count);
    EXPECT_LT(counters.retry_count, 4 * counters.update_message_count);
    EXPECT_EQ(std::ranges::count(pull_rows(client, table, ids), 1), ids.size() * dim);
    EXPECT_EQ(wait_until_healthy().map.version, version) << "a server was evicted";
    client.drop_table(table.get_spec().name);
  }
};

TEST_F(LargeCallTest, ALargePushOfNarrowRowsEvictsNobody) { check_push_and_pull(256 * kMiB, 1); }
TEST_F(LargeCallTest, ALargePushOfWideRowsEvictsNobody) { check_push_and_pull(256 * kMiB, kMaxDim); }

// These need about 20 GiB of memory. `./dev test large` runs them.
TEST_F(LargeCallTest, DISABLED_TheLargestPushEvictsNobody) { check_push_and_pull(kMaxPushBytes, 128); }
TEST_F(LargeCallTest, DISABLED_TheLargestPushOfNarrowRowsEvictsNobody) { check_push_and_pull(kMaxPushBytes, 1); }

TEST_F(LargeCallTest, DISABLED_ACopyOfMoreThan4GiBIsComplete) {
  constexpr uint32_t kWideDim = 1024;
  constexpr size_t kBatchCount = 34;  // Of 128 MiB each.
  const Table table = create_table("-large", kWideDim);
  std::vector<uint64_t> ids(128 * kMiB / (kWideDim * sizeof(float)));
  for (size_t batch = 0; batch < kBatchCount; ++batch) {
    std::iota(ids.begin(), ids.end(), batch * ids.size());
    client_.assign({{table, ids, std::vector<float>(ids.size() * kWideDim, batch + 1)}});
  }
  client_.flush();

  // The spare receives the copy, and then is the only survivor.
  const ClusterMap map = wait_until_healthy().map;
  const auto kill_member = [&](size_t index) {
    cluster_->kill_node(map.find_server(map.ranges[0].members[index])->info.name);
  };
  kill_member(0);
  wait_until_healthy(map.version + 1);
  kill_member(1);
  kill_member(2);
  for (size_t batch = 0; batch < kBatchCount; ++batch) {
    std::iota(ids.begin(), ids.end(), batch * ids.size());
    EXPECT_EQ(std::ranges::count(pull_rows(client_, table, ids), batch + 1), ids.size() * kWideDim);
  }
}

}  // namespace
}  // namespace chainps

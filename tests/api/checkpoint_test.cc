#include "api/cluster_fixture.h"
#include "checkpoint_tools/save.h"
#include "client/arguments.h"

namespace chainps {
namespace {

class CheckpointTest : public ClusterTest {
 protected:
  static void SetUpTestSuite() {
    start_cluster({.server_count = 4, .range_count = 8, .memory_limit_bytes = kMemoryLimitBytes});
  }
};

TEST_F(CheckpointTest, StartsAgainIfServersFailWhileTheManifestIsWritten) {
  client_.push(increment_);
  const ClusterMap map = wait_until_healthy().map;
  const std::filesystem::path directory = get_data_directory() / "saved";
  size_t publication_count = 0;
  // The crash ends the attempt at once, while the managers still list the paused server as reachable.
  const auto fail_servers_once = [&] {
    if (++publication_count > 1) return;
    cluster_->kill_node(map.servers[0].info.name);
    cluster_->pause_node(map.servers[1].info.name);
  };
  save_checkpoint(ClusterFile::read(cluster_->get_cluster_file_path()), directory, CheckpointKind::kLive,
                  kCheckpointTimeout, {}, fail_servers_once);
  EXPECT_GT(publication_count, 1U);
  EXPECT_TRUE(std::filesystem::exists(directory / kManifestName));
}

class FinalCheckpointTest : public ClusterTest {
 protected:
  static void SetUpTestSuite() {
    start_cluster({.server_count = 4, .range_count = 4, .memory_limit_bytes = kMemoryLimitBytes});
  }
};

TEST_F(FinalCheckpointTest, AServerThatReturnsAfterwardsAcknowledgesNoPush) {
  const ClusterFile cluster = ClusterFile::read(cluster_->get_cluster_file_path());
  const ServerInfo server = wait_until_healthy().map.servers[0].info;
  client_.close();
  Client client = connect_client({.worker_id = "trainer"});
  const Table table = client.get_table(name_);
  const auto wait_for_map = [&](const std::function<bool(const ClusterMap&)>& is_expected) {
    ClusterMap map;
    EXPECT_TRUE(poll_until([&] { return is_expected(map = fetch_status(cluster, 1min).map); }, 2min, 20ms));
    return map;
  };
  cluster_->pause_node(server.name);
  wait_for_map([&](const ClusterMap& map) { return map.count_held_ranges(server.id) == 0; });
  save_checkpoint(cluster, get_data_directory() / "final", CheckpointKind::kFinal);
  EXPECT_TRUE(poll_until([&] { return !fetch_status(cluster, 1min).worker_refusal.empty(); }, 2min, 20ms));
  EXPECT_FALSE(fetch_status(cluster, 1min).is_healthy);

  cluster_->resume_node(server.name);
  const ClusterMap map = wait_for_map([&](const ClusterMap& map) {
    return std::ranges::any_of(map.ranges, [&](const RangeConfig& range) { return range.has_member(server.id); });
  });
  // The row's range gets the returned server as its head, once all members have adopted that map.
  const RangeConfig* range = find_element(map.ranges, server.id, &RangeConfig::token_holder);
  std::vector<uint64_t> ids{0};
  while (!range->arc.contains(get_ring_position(table.get_handle()->record.id, ids[0]))) ++ids[0];
  const Future push = client.push_async({{table, ids, std::span(gradients_).first(kDim)}});
  EXPECT_THROW(push.wait(3s), Error);
}

}  // namespace
}  // namespace chainps

#include "api/cluster_fixture.h"
#include "checkpoint_tools/save.h"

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
  save_checkpoint(ClusterFile::read(cluster_->get_cluster_file_path()), directory, kCheckpointTimeout, {},
                  fail_servers_once);
  EXPECT_GT(publication_count, 1U);
  EXPECT_TRUE(std::filesystem::exists(directory / kManifestName));
}

}  // namespace
}  // namespace chainps

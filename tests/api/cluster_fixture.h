#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>
#include <numeric>
#include <optional>

#include "base/time.h"
#include "base/units.h"
#include "chainps/client.h"
#include "client/blocking_calls.h"
#include "launcher/local_cluster.h"
#include "os/polling.h"
#include "wire/admin_messages.h"

namespace chainps {

/// Expects `action` to throw an Error with `code` whose message contains `text`.
inline void expect_error(StatusCode code, const std::string& text, const std::function<void()>& action) {
  using testing::Property;
  EXPECT_THAT(action, testing::Throws<Error>(testing::AllOf(Property(&Error::get_code, code),
                                                            Property(&Error::what, testing::HasSubstr(text)))));
}

inline std::vector<uint64_t> make_ids(size_t count) {
  std::vector<uint64_t> ids(count);
  std::iota(ids.begin(), ids.end(), 0);
  return ids;
}

/// Each suite shares one cluster. Each test has its own worker id, and a table in which increment_ adds 1 to ids_.
class ClusterTest : public testing::Test {
 protected:
  static constexpr uint32_t kDim = 3;
  static constexpr size_t kMemoryLimitBytes = 256 * kMiB;

  /// Pauses every server and manager for its lifetime.
  struct Outage {
    Outage() { for_each_node(pause_node); }
    ~Outage() {
      for_each_node([](const LocalNode& node) { cluster_->resume_node(node.name); });
    }

    static void for_each_node(const std::function<void(const LocalNode&)>& action) {
      for (const LocalNode& node : cluster_->list_nodes()) {
        if (node.role != NodeRole::kEtcd) action(node);
      }
    }
  };

  static std::filesystem::path get_data_directory() {
    return std::filesystem::temp_directory_path() / ("chainps-api-test-" + std::to_string(getpid()));
  }

  static void start_cluster(LocalClusterOptions options) {
    options.executable = CHAINPS_EXECUTABLE;
    cluster_.emplace(LocalCluster::start(get_data_directory(), options));
  }

  static void SetUpTestSuite() { start_cluster({.range_count = 8, .memory_limit_bytes = kMemoryLimitBytes}); }

  static void TearDownTestSuite() {
    cluster_.reset();
    std::filesystem::remove_all(get_data_directory());
  }

  /// Returns once the process has stopped.
  static void pause_node(const LocalNode& node) {
    cluster_->pause_node(node.name);
    siginfo_t info{};
    EXPECT_EQ(waitid(P_PID, node.process.pid, &info, WSTOPPED | WNOWAIT), 0);
  }

  static StatusResponse wait_until_healthy(MapVersion min_version = kNoMapVersion) {
    const ClusterFile cluster_file = ClusterFile::read(cluster_->get_cluster_file_path());
    StatusResponse status;
    const auto is_healthy = [&] {
      status = fetch_status(cluster_file, 1min);
      return status.is_healthy && status.map.version >= min_version;
    };
    if (poll_until(is_healthy, 2min, 50ms)) return status;
    throw Error(StatusCode::kTimeout, "the cluster is not healthy after 120 s");
  }

  static Client connect_client(const ClientOptions& options = {}) {
    return Client::connect(cluster_->get_cluster_file_path(), options);
  }

  static std::vector<float> pull_rows(Client& client, const Table& table, const std::vector<uint64_t>& ids) {
    std::vector<float> rows(ids.size() * table.get_spec().dim, -1);
    client.pull({{table, ids, rows}});
    return rows;
  }

  std::vector<float> pull_counts(Client& client) { return pull_rows(client, table_, ids_); }

  Table create_table(const std::string& suffix, uint32_t dim, const Optimizer& optimizer = Optimizer::make_sgd(1)) {
    return client_.create_table({name_ + suffix, dim, optimizer});
  }

  static inline std::optional<LocalCluster> cluster_;

  const std::string name_ = testing::UnitTest::GetInstance()->current_test_info()->name();
  Client client_ = connect_client({.worker_id = name_});
  const Table table_ = create_table("", kDim);
  const std::vector<uint64_t> ids_ = make_ids(100);
  std::vector<float> gradients_ = std::vector<float>(ids_.size() * kDim, -1);
  const std::vector<TablePush> increment_{{table_, ids_, gradients_}};
};

}  // namespace chainps

#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "bench/workload.h"
#include "launcher/local_cluster.h"
#include "os/temporary_directory.h"

namespace chainps::bench {

struct TestbedOptions {
  std::filesystem::path cluster_file;    // Empty: start the cluster that the workload describes.
  std::filesystem::path data_directory;  // For that cluster and for logs. Empty: a temporary directory.
  bool pins_servers = false;             // Each server thread gets a core that no worker uses.
};

/// The cluster that a run drives, and the directory of the run's files.
class Testbed {
 public:
  Testbed(const Workload& workload, const TestbedOptions& options);

  [[nodiscard]] const std::filesystem::path& get_cluster_file() const { return cluster_file_; }
  [[nodiscard]] std::filesystem::path get_log_directory() const { return directory_ / kLogDirectoryName; }
  /// Returns null for a cluster whose processes this machine does not control.
  [[nodiscard]] LocalCluster* get_local_cluster() { return cluster_ ? &*cluster_ : nullptr; }
  [[nodiscard]] const std::vector<int>& get_worker_cpus() const { return worker_cpus_; }

 private:
  void start_cluster(const Workload& workload, bool pins_servers);

  std::optional<TemporaryDirectory> temporary_directory_;
  std::filesystem::path directory_;
  std::vector<int> worker_cpus_;
  std::filesystem::path cluster_file_;
  std::optional<LocalCluster> cluster_;
};

}  // namespace chainps::bench

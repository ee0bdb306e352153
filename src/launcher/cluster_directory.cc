#include "launcher/cluster_directory.h"

#include "base/error.h"
#include "disk/data_directory.h"
#include "etcd/configuration.h"
#include "launcher/local_model.h"
#include "launcher/node_planner.h"

namespace chainps {

namespace fs = std::filesystem;

void check_directory_unused(const fs::path& data_directory) {
  if (const auto record = ClusterRecord::read(data_directory)) {
    const bool has_launcher = record->options.is_launcher_dedicated && is_running(record->launcher);
    if (!has_launcher && std::ranges::none_of(record->nodes, is_running, &LocalNode::process)) return;
    throw_error(StatusCode::kConflict,
                "a cluster is already running in data directory '{}'; stop it with 'chainps down'",
                data_directory.string());
  }
  for (const char* name : {kClusterFileName, kEtcdDirectoryName, kServersDirectoryName}) {
    if (fs::exists(data_directory / name)) {
      throw_error(StatusCode::kConflict, "data directory '{}' contains '{}', which no local cluster created",
                  data_directory.string(), name);
    }
  }
}

bool has_stop_marker(const fs::path& data_directory, const LocalNode& node) {
  DataDirectoryOptions directory;
  std::error_code error;  // A missing directory has no entries.
  for (const auto& entry : fs::directory_iterator(data_directory / kServersDirectoryName / node.name, error))
    directory.file_names.push_back(entry.path().filename());
  return directory.has_saved_cluster();
}

bool is_resumable(const fs::path& data_directory, const ClusterRecord& record) {
  const bool has_files = record.options.durability == Durability::kDisk ||
                         std::ranges::any_of(record.nodes, std::bind_front(has_stop_marker, data_directory));
  return has_files && !record.nodes.empty() && LocalModel(data_directory).is_serving();
}

void remove_node_data(const fs::path& data_directory) {
  fs::remove_all(data_directory / kEtcdDirectoryName);
  fs::remove_all(data_directory / kServersDirectoryName);
}

}  // namespace chainps

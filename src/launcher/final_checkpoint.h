#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "launcher/cluster_record.h"

namespace chainps {

struct FinalCheckpoint {
  std::optional<std::filesystem::path> directory;  // Empty if the servers have exited or saved their replicas instead.
  bool has_lost_range = false;
};

/// Takes the final checkpoint of a local cluster, after which it serves no worker. Throws if the cluster keeps running
/// unsaved. After `before_publication`, the servers may refuse workers for good, even if this process dies. Call it
/// under ClusterRecord::lock().
FinalCheckpoint take_final_checkpoint(const std::filesystem::path& data_directory, ClusterRecord& record,
                                      const std::filesystem::path& output_directory, bool is_detached,
                                      const std::function<void()>& before_publication);

}  // namespace chainps

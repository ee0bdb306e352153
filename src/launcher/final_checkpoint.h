#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "launcher/cluster_record.h"

namespace chainps {

/// Takes the final checkpoint of a local cluster, after which it serves no worker, and returns its directory. Returns
/// nothing if a range is lost, or if the servers have exited or saved their replicas instead. Throws if the cluster
/// keeps running unsaved. After `before_publication`, the servers may refuse workers for good, even if this process
/// dies. Call it under ClusterRecord::lock().
std::optional<std::filesystem::path> take_final_checkpoint(const std::filesystem::path& data_directory,
                                                           ClusterRecord& record,
                                                           const std::filesystem::path& output_directory,
                                                           bool is_detached,
                                                           const std::function<void()>& before_publication);

}  // namespace chainps

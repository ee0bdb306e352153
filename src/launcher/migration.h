#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

#include "launcher/cluster_record.h"

// Opens the data directories of releases up to 0.3.0. Their `down` replaced the cluster by a checkpoint that model.json
// named. Their `up` kept a *recovery backup* of the nodes' files, and admitted no worker, while it recovered from them.
namespace chainps {

/// Converts the content of processes.json, and changes no file.
void migrate_record(const std::filesystem::path& data_directory, nlohmann::json& record);

/// Returns the nodes' files to the recovery backup, if `record` has one, and removes what only those releases used.
/// Call it while no node runs, once `record` is stored. It can be repeated after an interruption.
void migrate_files(const std::filesystem::path& data_directory, ClusterRecord& record);

}  // namespace chainps

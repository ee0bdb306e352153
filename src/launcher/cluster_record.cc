#include "launcher/cluster_record.h"

#include <fcntl.h>
#include <sys/file.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "launcher/local_model.h"

namespace chainps {

NLOHMANN_JSON_SERIALIZE_ENUM(NodeRole, {{NodeRole::kEtcd, "etcd"},
                                        {NodeRole::kManager, "manager"},
                                        {NodeRole::kServer, "server"}})
NLOHMANN_JSON_SERIALIZE_ENUM(ClusterPhase, {{ClusterPhase::kStarted, "started"},
                                            {ClusterPhase::kStarting, "starting"},
                                            {ClusterPhase::kOpening, "opening"},
                                            {ClusterPhase::kStopped, "stopped"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessId, pid, start_ticks)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessSpec, arguments, log_file, cpus)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalNode, name, role, address, metrics_address, spec, process)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalClusterOptions, server_count, spare_count, range_count, replica_count,
                                   thread_count, memory_limit_bytes, encryption, durability, server_cpus,
                                   server_arguments, executable, is_detached)

// The stored format calls the launcher "owner".
void to_json(nlohmann::json& json, const ClusterRecord& record) {
  json = {{"options", record.options}, {"owner", record.launcher}, {"nodes", record.nodes}, {"ports", record.ports}};
  json["options"]["is_owner_dedicated"] = record.options.is_launcher_dedicated;
  json["options"]["is_temporary"] = record.options.is_temporary;
  json["options"]["shuffles_tokens"] = record.options.shuffles_tokens;
  json["options"]["checkpoint_interval_s"] = record.options.checkpoint_interval_s;
  json["may_lack_ranges"] = record.may_lack_ranges;
  json["is_recovering"] = record.is_recovering;
  json["unused_servers"] = record.unused_servers;
  json["external_server_count"] = record.external_server_count;
  json["stopped_external_count"] = record.stopped_external_count;
  json["has_unlinked_server"] = record.has_unlinked_server;
  json["abandoned_directories"] = record.abandoned_directories;
  json["phase"] = record.phase;
  json["boot_id"] = record.boot_id;
  json["added_server_count"] = record.added_server_count;
}

void from_json(const nlohmann::json& json, ClusterRecord& record) {
  json.at("options").get_to(record.options);
  json.at("options").at("is_owner_dedicated").get_to(record.options.is_launcher_dedicated);
  json.at("owner").get_to(record.launcher);
  json.at("nodes").get_to(record.nodes);
  json.at("ports").get_to(record.ports);
  // Releases up to 0.2.0 stored none of the following.
  record.options.is_temporary = json.at("options").value("is_temporary", false);
  record.options.shuffles_tokens = json.at("options").value("shuffles_tokens", false);
  record.options.checkpoint_interval_s =
      json.at("options").value("checkpoint_interval_s", ClusterFile{}.checkpoint_interval_s);
  record.may_lack_ranges = json.value("may_lack_ranges", false);
  record.is_recovering = json.value("is_recovering", false);
  record.unused_servers = json.value("unused_servers", std::set<std::string>());
  record.external_server_count = json.value("external_server_count", 0U);
  record.stopped_external_count = json.value("stopped_external_count", 0U);
  record.has_unlinked_server = json.value("has_unlinked_server", false);
  record.abandoned_directories = json.value("abandoned_directories", std::set<std::string>());
  record.phase = json.value("phase", record.nodes.empty() ? ClusterPhase::kStopped : ClusterPhase::kStarted);
  record.boot_id = json.value("boot_id", "");
  record.added_server_count = json.value("added_server_count", 0U);
}

constexpr const char* kRecordFileName = "processes.json";

std::optional<ClusterRecord> ClusterRecord::read(const std::filesystem::path& data_directory) {
  const std::filesystem::path path = data_directory / kRecordFileName;
  if (!std::filesystem::exists(path)) return std::nullopt;
  try {
    const auto json = nlohmann::json::parse(read_file(path));
    auto record = json.get<ClusterRecord>();
    // For those releases, a cluster was temporary unless the model's record said that it served.
    if (!json.contains("phase") && !record.nodes.empty())
      record.options.is_temporary = LocalModel(data_directory).get_state() != ModelState::kServing;
    return record;
  } catch (const nlohmann::json::exception& error) {
    throw_error(StatusCode::kDataLoss, "'{}' is not the record of a local cluster: {}", path.string(), error.what());
  }
}

FileDescriptor ClusterRecord::lock(const std::filesystem::path& data_directory) {
  FileDescriptor directory = open_file(data_directory, O_RDONLY | O_DIRECTORY);
  while (flock(directory.get(), LOCK_EX) != 0) {
    if (errno != EINTR) throw_errno("cannot lock '{}'", data_directory.string());
  }
  return directory;
}

void ClusterRecord::write(const std::filesystem::path& data_directory) const {
  // The name of an external server's directory need not be UTF-8.
  const std::string text = nlohmann::json(*this).dump(2, ' ', false, nlohmann::json::error_handler_t::replace);
  write_file_atomically(data_directory / kRecordFileName, text + "\n", kPrivateFileMode);
}

}  // namespace chainps

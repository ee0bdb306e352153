#include "launcher/cluster_record.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "launcher/migration.h"
#include "wire/codec.h"

namespace chainps {

NLOHMANN_JSON_SERIALIZE_ENUM(NodeRole, {{NodeRole::kEtcd, "etcd"},
                                        {NodeRole::kManager, "manager"},
                                        {NodeRole::kServer, "server"}})
// An unknown name reads as the first, which keeps the nodes' files.
NLOHMANN_JSON_SERIALIZE_ENUM(ClusterPhase, {{ClusterPhase::kStarted, "started"},
                                            {ClusterPhase::kEmpty, "empty"},
                                            {ClusterPhase::kStarting, "starting"},
                                            {ClusterPhase::kStopped, "stopped"},
                                            {ClusterPhase::kLost, "lost"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessId, pid, start_ticks)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalNode, name, role, is_spare, address, metrics_address, process)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LocalClusterOptions, server_count, spare_count, range_count,
                                                replica_count, shuffles_tokens, thread_count, memory_limit_bytes,
                                                disk_limit_bytes, encryption, durability, server_cpus, server_arguments,
                                                executable, is_temporary, checkpoint_interval_s, checkpoint_retention,
                                                allows_unsaved_model, is_detached, is_launcher_dedicated,
                                                failure_domain_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterRecord, format_version, options, phase, pending_checkpoint,
                                                boot_id, directory_id, nodes, is_copy, has_recovery_backup,
                                                directory_path)

constexpr const char* kRecordFileName = "processes.json";
constexpr const char* kLockFileName = "processes.lock";
constexpr const char* kLauncherKey = "owner";

std::optional<ClusterRecord> ClusterRecord::read(const std::filesystem::path& data_directory) {
  const std::filesystem::path path = data_directory / kRecordFileName;
  if (!std::filesystem::exists(path)) return std::nullopt;
  try {
    auto json = nlohmann::json::parse(read_file(path));
    if (!json.contains("format_version")) migrate_record(data_directory, json);
    if (json["format_version"] > kStoredFormatVersion)
      throw_error(StatusCode::kInvalidArgument, "a later release of chainps has written '{}'", path.string());
    auto record = json.get<ClusterRecord>();
    json.at("phase").get_to(record.phase);  // Its default would delete the model.
    json.at(kLauncherKey).get_to(record.launcher);
    return record;
  } catch (const nlohmann::json::exception& error) {
    throw_error(StatusCode::kDataLoss, "'{}' is not the record of a local cluster: {}", path.string(), error.what());
  }
}

RecordLock ClusterRecord::lock(const std::filesystem::path& data_directory) {
  RecordLock lock{open_file(data_directory / kLockFileName, O_RDWR | O_CREAT, kPrivateFileMode),
                  open_file(data_directory, O_RDONLY | O_DIRECTORY)};
  if (TEMP_FAILURE_RETRY(flock(lock.file.get(), LOCK_EX)) != 0)
    throw_errno("cannot lock '{}'", data_directory.string());
  flock(lock.directory.get(), LOCK_EX | LOCK_NB);
  return lock;
}

void ClusterRecord::write(const std::filesystem::path& data_directory) const {
  nlohmann::json json = *this;
  json[kLauncherKey] = launcher;
  // A path need not be UTF-8.
  const std::string text = json.dump(2, ' ', false, nlohmann::json::error_handler_t::replace);
  write_file_atomically(data_directory / kRecordFileName, text + "\n", kPrivateFileMode);
}

std::string get_directory_id(const std::filesystem::path& data_directory) {
  struct stat status{};
  if (stat(data_directory.c_str(), &status) != 0) throw_errno("cannot open '{}'", data_directory.string());
  return fmt::format("{}:{}", status.st_dev, status.st_ino);
}

std::string read_boot_id() { return read_file("/proc/sys/kernel/random/boot_id"); }

}  // namespace chainps

#include "launcher/migration.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/containers.h"
#include "checkpoint_tools/directory.h"
#include "checkpoint_tools/save.h"
#include "disk/data_directory.h"
#include "etcd/configuration.h"

namespace chainps {
namespace {

namespace fs = std::filesystem;

constexpr const char* kModelFileName = "model.json";
/// In the data directory, where it holds etcd's data, and in that of each server of the record.
constexpr const char* kBackupName = "chainps-recovery";
/// Starts the name of the backup in the directory of any other server, and of an empty file in etcd's backup.
constexpr const char* kExternalBackupPrefix = "chainps-recovery-";

std::vector<fs::path> list_entries(const fs::path& directory) {
  return is_directory(directory) ? std::vector<fs::path>(fs::directory_iterator(directory), {})
                                 : std::vector<fs::path>();
}

/// Returns the newest checkpoint of a model that was lost while it served, or else the one that it had loaded.
std::string find_latest_checkpoint(const fs::path& data_directory, const nlohmann::json& model) {
  std::vector<fs::path> directories = list_entries(data_directory / ClusterFile{}.checkpoint_directory);
  std::ranges::sort(directories, std::greater());
  for (const fs::path& directory : directories) {
    try {
      if (directory.filename().native().starts_with(kAutomaticCheckpointPrefix) &&
          CheckpointDirectory(directory).get_manifest().unix_time_s >= model.at("start_unix_time_s")) {
        return directory.lexically_relative(data_directory);
      }
    } catch (const Error&) {
      continue;  // It is incomplete or damaged.
    }
  }
  return model.value("checkpoint", "");
}

/// The files that the interrupted recovery has written are set aside, as an operator may have added some of them.
void roll_back_server(const fs::path& backup) {
  const fs::path directory = backup.parent_path();
  const FileDescriptor lock = open_file(directory / "lock", O_RDONLY | O_CREAT, kPrivateFileMode);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw_error(StatusCode::kConflict, "kill the server with data directory {:?}, and start it again after 'up'",
                canonical(directory).native());
  }
  for (const fs::path& path : list_entries(directory)) {
    const std::string name = path.filename();
    const bool is_state = name.starts_with("configuration-") || DataFileName::parse_text(name);
    if (std::error_code error; !is_state || equivalent(path, backup / name, error)) continue;
    create_directory(directory / "replaced");
    rename(path, directory / "replaced" / name);
  }
  for (const fs::path& path : list_entries(backup)) {
    if (exists(directory / path.filename())) continue;
    std::error_code error;  // Some file systems have no hard links.
    create_hard_link(path, directory / path.filename(), error);
    if (error) copy(path, directory / path.filename(), fs::copy_options::recursive);
  }
  if (syncfs(lock.get()) != 0) throw_errno("cannot sync {}", directory.native());
}

void roll_back_etcd_member(const fs::path& backup, const fs::path& directory) {
  remove_all(directory / "member");
  create_directories(directory);
  copy(backup, directory, fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  if (syncfs(open_file(directory, O_RDONLY).get()) != 0) throw_errno("cannot sync {}", directory.native());
}

}  // namespace

void migrate_record(const fs::path& data_directory, nlohmann::json& record) {
  const fs::path model_path = data_directory / kModelFileName;
  const auto model = exists(model_path) ? nlohmann::json::parse(read_file(model_path)) : nlohmann::json::object();
  const std::string state = model.value("state", "");
  nlohmann::json& options = record.at("options");
  // Releases up to 0.2.0 stored neither value.
  const std::string phase = record.value("phase", record.at("nodes").empty() ? "stopped" : "started");
  const bool is_temporary = options.value("is_temporary", state != "serving");
  const bool has_served = !is_temporary && (phase == "opening" || phase == "started");

  record["format_version"] = 3;
  record["phase"] = state == "saved" ? "empty" : has_served ? "started" : state.empty() ? "empty" : "lost";
  record["pending_checkpoint"] = state == "saved" ? model.at("checkpoint") : "";
  if (record["phase"] == "lost") record["pending_checkpoint"] = find_latest_checkpoint(data_directory, model);
  record["has_recovery_backup"] = record.value("is_recovering", false) && exists(data_directory / kBackupName);
  record["boot_id"] = record.value("boot_id", read_boot_id());
  record["directory_id"] = "";
  options["is_temporary"] = !has_served && state.empty();
  options["is_launcher_dedicated"] = options.at("is_owner_dedicated");
  options["server_count"] = options.at("server_count").get<uint32_t>() + record.value("added_server_count", 0U);
  if (!has_served && !state.empty()) options["durability"] = model.at("durability");
  for (nlohmann::json& node : record["nodes"]) {
    node["is_spare"] = contains_value(node.at("spec").at("arguments").get<std::vector<std::string>>(), "--spare");
    const fs::path original_directory = node["spec"].at("log_file").get<fs::path>().parent_path().parent_path();
    if (exists(original_directory)) record["directory_id"] = get_directory_id(original_directory);
  }
}

void migrate_files(const fs::path& data_directory, ClusterRecord& record) {
  std::vector<std::string> backup_names = {kBackupName};
  for (const fs::path& path : list_entries(data_directory / kBackupName)) {
    if (path.filename().native().starts_with(kExternalBackupPrefix)) {
      backup_names.push_back(path.filename());
    } else if (record.has_recovery_backup) {
      roll_back_etcd_member(path, data_directory / kEtcdDirectoryName / path.filename());
    }
  }
  std::vector<fs::path> backups;
  for (const fs::path& directory : list_entries(data_directory / kServersDirectoryName)) {
    for (const std::string& name : backup_names) {
      if (std::error_code error; exists(directory / name, error)) backups.push_back(directory / name);
    }
  }
  if (std::exchange(record.has_recovery_backup, false)) {
    std::ranges::for_each(backups, roll_back_server);
    record.write(data_directory);
  }
  for (const fs::path& backup : backups) remove_all(backup);
  for (const char* name :
       {kBackupName, "chainps-recovery.partial", kModelFileName, "model.json.reserved", "space.reserved"})
    remove_all(data_directory / name);
}

}  // namespace chainps

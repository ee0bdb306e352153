#include "launcher/local_model.h"

#include <fcntl.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "base/text.h"
#include "checkpoint_tools/save.h"
#include "manager/checkpoint_records.h"
#include "manager/etcd_records.h"
#include "os/file.h"
#include "os/unix_time.h"

namespace chainps {

NLOHMANN_JSON_SERIALIZE_ENUM(ModelState, {{ModelState::kLost, "lost"},
                                          {ModelState::kServing, "serving"},
                                          {ModelState::kSaved, "saved"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ModelRecord, format_version, state, checkpoint, start_unix_time_s, durability)

namespace {

constexpr const char* kModelFileName = "model.json";

constexpr const char* kReservedFileName = "model.json.reserved";
constexpr size_t kReservedFileBytes = 16 * kKiB;
constexpr const char* kAutomaticCheckpointsKey = "automatic_checkpoints";  // Releases up to 0.2.0 lack it.
constexpr const char* kDataDirectoryKey = "data_directory";
constexpr const char* kManagerAddressKey = "manager_address";

std::string format_model_record(const ModelRecord& record, const std::filesystem::path& data_directory) {
  nlohmann::json json = record;
  json[kAutomaticCheckpointsKey] = record.automatic_checkpoints;
  json[kDataDirectoryKey] = canonical(data_directory).native();
  json[kManagerAddressKey] = record.manager_address;
  return json.dump(2) + "\n";
}

/// Overwrites the start of the file in place.
FileDescriptor overwrite_file(const std::filesystem::path& path, std::string_view content) {
  // In a hard-linked copy of the directory, the other name may have become a model.json.
  if (exists(path) && hard_link_count(path) > 1) remove(path);
  FileDescriptor file = open_file(path, O_WRONLY | O_CREAT);
  write_file_range(file, path, 0, std::as_bytes(std::span(content)));
  return file;
}

void sync_descriptor(const FileDescriptor& file, const std::filesystem::path& path) {
  if (fsync(file.get()) != 0) throw_errno("cannot sync {}", path.native());
}

/// Adds the periodic checkpoints that the cluster's managers have started in its checkpoint directory.
void add_periodic_checkpoints(const ClusterFile& cluster, std::set<std::string>& names) try {
  EtcdClient etcd(cluster, 2s);
  for (const PeriodicCheckpoint& checkpoint : read_record<CheckpointHistory>(etcd, CheckpointHistory::kKey).checkpoints)
    names.insert(std::filesystem::path(checkpoint.directory).filename());
} catch (const Error& error) {
  write_warning("the periodic checkpoints will not expire, because etcd does not list them: {}", error.what());
}

/// The manifest goes first, so that an interruption leaves nothing that looks like a checkpoint. Other files stay.
void remove_checkpoint_files(const std::filesystem::path& directory) {
  if (is_symlink(directory) || !is_directory(directory)) return;
  remove(directory / kManifestName);
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (parse_range_file_name(entry.path().filename()) || is_temporary_manifest_name(entry.path().filename().native()))
      remove(entry.path());
  }
  if (is_empty(directory)) remove(directory);
}

}  // namespace

LocalModel::LocalModel(std::filesystem::path data_directory) : data_directory_(std::move(data_directory)) {
  const std::filesystem::path path = data_directory_ / kModelFileName;
  if (!std::filesystem::exists(path)) return;
  try {
    const auto json = nlohmann::json::parse(read_file(path));
    record_ = json;
    record_.manager_address = json.value(kManagerAddressKey, "");
    // A copy of the directory shares linked checkpoints with the original, which still needs them.
    if (is_symlink(get_checkpoint_directory()) && json.value(kDataDirectoryKey, "") != canonical(data_directory_))
      return;
    record_.automatic_checkpoints = json.value(kAutomaticCheckpointsKey, std::set<std::string>());
  } catch (const nlohmann::json::exception& error) {
    throw_error(StatusCode::kDataLoss, "{:?} is not the record of a model: {}", path.native(), error.what());
  }
}

void LocalModel::write_record(ModelRecord record) {
  record_ = std::move(record);
  write_file_atomically(data_directory_ / kModelFileName, format_model_record(record_, data_directory_));
}

void LocalModel::reserve_record_file() const {
  const std::filesystem::path path = data_directory_ / kReservedFileName;
  sync_descriptor(overwrite_file(path, std::string(kReservedFileBytes, ' ')), path);
}

std::filesystem::path LocalModel::get_checkpoint_directory() const {
  return data_directory_ / ClusterFile{}.checkpoint_directory;
}

Durability LocalModel::get_durability() const {
  if (record_.state != ModelState::kNone) return record_.durability;
  const std::optional<ClusterRecord> cluster = ClusterRecord::read(data_directory_);
  return cluster && !cluster->options.is_temporary ? cluster->options.durability : Durability::kMemory;
}

std::optional<CheckpointDirectory> LocalModel::select_checkpoint(const LocalClusterOptions& options) const {
  if (!options.restore_directory.empty()) return CheckpointDirectory(options.restore_directory);
  if (options.is_temporary || record_.state == ModelState::kNone) return std::nullopt;
  if (record_.state == ModelState::kSaved) return CheckpointDirectory(get_final_checkpoint());
  throw Error(StatusCode::kDataLoss, describe_loss());
}

void LocalModel::write_checkpoint_history(const ClusterFile& cluster) const {
  CheckpointHistory history;
  for (const std::string& name : record_.automatic_checkpoints) {
    const std::filesystem::path directory = get_checkpoint_directory() / name;
    if (exists(directory / kManifestName))
      history.checkpoints.push_back({directory, PeriodicCheckpoint::State::kSaved});
  }
  if (history.checkpoints.empty()) return;
  EtcdClient etcd(cluster, kCheckpointTimeout);
  chainps::write_record(etcd, CheckpointHistory::kKey, history);
}

void LocalModel::mark_serving(const std::optional<CheckpointDirectory>& restored_checkpoint, Durability durability) {
  std::filesystem::path checkpoint = restored_checkpoint ? restored_checkpoint->get_path() : "";
  // A relative path stays valid when the data directory is moved.
  if (const auto relative = checkpoint.lexically_relative(data_directory_); !relative.native().starts_with(".."))
    checkpoint = relative;
  reserve_record_file();
  write_record({.state = ModelState::kServing,
                .checkpoint = checkpoint,
                .start_unix_time_s = get_unix_time_s(),
                .durability = durability,
                .automatic_checkpoints = record_.automatic_checkpoints,
                .manager_address = ClusterFile::read(data_directory_ / kClusterFileName).managers.front()});
}

void LocalModel::mark_lost(Durability durability) {
  if (record_.state == ModelState::kNone) write_record({.state = ModelState::kLost, .durability = durability});
}

std::filesystem::path LocalModel::save_model(const std::filesystem::path& output_directory,
                                             const std::function<void(const std::filesystem::path&)>& save_checkpoint) {
  const ClusterFile cluster = ClusterFile::read(data_directory_ / kClusterFileName);
  const std::filesystem::path checkpoint =
      output_directory.empty() ? make_automatic_checkpoint_path(cluster).lexically_proximate(data_directory_)
                               : std::filesystem::absolute(output_directory);
  // The servers refuse workers for good after a final checkpoint, so a full or read-only disk must fail before it.
  reserve_record_file();
  if (output_directory.empty()) {
    record_.automatic_checkpoints.insert(checkpoint.filename());
    write_record(record_);  // An interrupted attempt leaves files too.
  }
  save_checkpoint(data_directory_ / checkpoint);

  ModelRecord saved{.state = ModelState::kSaved,
                    .checkpoint = checkpoint,
                    .durability = cluster.durability,
                    .automatic_checkpoints = record_.automatic_checkpoints};
  add_periodic_checkpoints(cluster, saved.automatic_checkpoints);
  const std::string content = format_model_record(saved, data_directory_);
  const std::filesystem::path path = data_directory_ / kReservedFileName;
  const FileDescriptor file = overwrite_file(path, content);
  if (ftruncate(file.get(), std::ssize(content)) != 0) throw_errno("cannot truncate {}", path.native());
  sync_descriptor(file, path);
  rename(path, data_directory_ / kModelFileName);
  sync_descriptor(open_file(data_directory_, O_RDONLY), data_directory_);
  record_ = std::move(saved);
  return get_final_checkpoint();
}

void LocalModel::set_checkpoint_listed(const std::filesystem::path& directory, bool is_listed) {
  if (record_.state != ModelState::kServing) return;
  record_.automatic_checkpoints.erase(directory.filename());
  if (is_listed) record_.automatic_checkpoints.insert(directory.filename());
  write_record(record_);
}

void LocalModel::remove_incomplete_checkpoints() try {
  if (!is_directory(get_checkpoint_directory())) return;
  ModelRecord record = record_;
  for (const std::string& name : record_.automatic_checkpoints) {
    const std::filesystem::path directory = get_checkpoint_directory() / name;
    if (exists(directory / kManifestName)) continue;
    remove_checkpoint_files(directory);
    record.automatic_checkpoints.erase(name);
  }
  if (record.automatic_checkpoints != record_.automatic_checkpoints) write_record(std::move(record));
} catch (const std::exception& error) {
  write_warning("cannot remove the incomplete checkpoints: {}", error.what());
}

void LocalModel::remove_old_checkpoints() {
  if (record_.state != ModelState::kSaved) return;
  ModelRecord record = record_;
  size_t retained_count = 1;
  for (const std::string& name : record_.automatic_checkpoints | std::views::reverse) {
    const std::filesystem::path directory = get_checkpoint_directory() / name;
    if (std::error_code error; equivalent(directory, get_final_checkpoint(), error)) continue;
    if (exists(directory / kManifestName) && ++retained_count <= kRetainedCheckpointCount) continue;
    remove_checkpoint_files(directory);
    record.automatic_checkpoints.erase(name);
  }
  if (record.automatic_checkpoints != record_.automatic_checkpoints) write_record(std::move(record));
}

void LocalModel::discard_model() const {
  for (const char* name : {kModelFileName, kReservedFileName}) remove(data_directory_ / name);
}

std::optional<CheckpointDirectory> LocalModel::find_latest_checkpoint() const {
  std::vector<std::filesystem::path> directories;
  std::error_code error;  // A missing directory has no entries.
  for (const auto& entry : std::filesystem::directory_iterator(get_checkpoint_directory(), error)) {
    if (entry.path().filename().native().starts_with(kAutomaticCheckpointPrefix)) directories.push_back(entry);
  }
  std::ranges::sort(directories, std::greater());
  if (!record_.checkpoint.empty()) directories.push_back(data_directory_ / record_.checkpoint);
  for (const std::filesystem::path& directory : directories) {
    try {
      CheckpointDirectory checkpoint(directory);
      // Other clusters may share a linked checkpoint directory.
      const std::vector<std::string>& managers = checkpoint.get_manifest().source.manager_addresses;
      const bool is_own = record_.manager_address.empty() || contains_value(managers, record_.manager_address);
      if (directory == data_directory_ / record_.checkpoint ||
          (is_own && checkpoint.get_manifest().unix_time_s >= record_.start_unix_time_s)) {
        return checkpoint;
      }
    } catch (const Error&) {
      continue;  // It is incomplete or damaged.
    }
  }
  return std::nullopt;
}

std::string LocalModel::describe_loss() const {
  std::string loss = "it has no earlier one, so the whole model is lost.";
  if (const std::optional<CheckpointDirectory> checkpoint = find_latest_checkpoint()) {
    loss = fmt::format("the pushes since its latest checkpoint, of {}, are lost.\nTo continue from that checkpoint: {}",
                       format_unix_time(checkpoint->get_manifest().unix_time_s),
                       format_local_restore_command(data_directory_, checkpoint->get_path()));
  }
  return fmt::format(
      "the cluster in data directory {0} stopped without a final checkpoint; {1}\n"
      "To start with an empty model, first run: chainps down --data-dir {0} --discard",
      quote_shell_word(data_directory_), loss);
}

std::string format_local_restore_command(const std::filesystem::path& data_directory,
                                         const std::string& checkpoint_directory) {
  std::string command = fmt::format("chainps up --data-dir {} --restore {}", quote_shell_word(data_directory),
                                    quote_shell_word(checkpoint_directory));
  const std::optional<ClusterRecord> record = ClusterRecord::read(data_directory);
  if (!record) return command;
  const LocalClusterOptions& options = record->options;
  const LocalClusterOptions defaults;
  const auto add_option = [&](std::string_view name, const auto& value, const auto& default_value) {
    if (value != default_value) command += fmt::format(" --{} {}", name, value);
  };
  add_option("servers", options.server_count + record->added_server_count, defaults.server_count);
  add_option("spares", options.spare_count, defaults.spare_count);
  add_option("ranges", options.range_count, defaults.range_count);
  add_option("replicas", options.replica_count, defaults.replica_count);
  add_option("threads", options.thread_count, defaults.thread_count);
  add_option("memory-limit", options.memory_limit_bytes, defaults.memory_limit_bytes);
  add_option("encryption", kEncryptionNames.at(to_underlying(options.encryption)),
             kEncryptionNames.at(to_underlying(defaults.encryption)));
  add_option("durability", kDurabilityNames.at(to_underlying(options.durability)),
             kDurabilityNames.at(to_underlying(defaults.durability)));
  add_option("checkpoint-interval", options.checkpoint_interval_s, defaults.checkpoint_interval_s);
  if (options.shuffles_tokens) command += " --shuffle-tokens";
  return command;
}

}  // namespace chainps

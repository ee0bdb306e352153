#include "launcher/local_model.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/text.h"
#include "checkpoint_tools/save.h"
#include "os/file.h"
#include "os/unix_time.h"

namespace chainps {

NLOHMANN_JSON_SERIALIZE_ENUM(ModelState, {{ModelState::kLost, "lost"},
                                          {ModelState::kServing, "serving"},
                                          {ModelState::kSaved, "saved"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ModelRecord, format_version, state, checkpoint, start_unix_time_s, durability)

namespace {

constexpr const char* kModelFileName = "model.json";

std::string format_model_record(const ModelRecord& record) { return nlohmann::json(record).dump(2) + "\n"; }

}  // namespace

LocalModel::LocalModel(std::filesystem::path data_directory) : data_directory_(std::move(data_directory)) {
  const std::filesystem::path path = data_directory_ / kModelFileName;
  if (!std::filesystem::exists(path)) return;
  try {
    record_ = nlohmann::json::parse(read_file(path));
  } catch (const nlohmann::json::exception& error) {
    throw_error(StatusCode::kDataLoss, "{:?} is not the record of a model: {}", path.native(), error.what());
  }
}

void LocalModel::write_record(ModelRecord record) {
  record_ = std::move(record);
  write_file_atomically(data_directory_ / kModelFileName, format_model_record(record_));
}

std::optional<CheckpointDirectory> LocalModel::select_checkpoint(const LocalClusterOptions& options) {
  if (is_serving())
    write_record({ModelState::kLost, record_.checkpoint, record_.start_unix_time_s, record_.durability});
  if (!options.restore_directory.empty()) return CheckpointDirectory(options.restore_directory);
  if (options.is_temporary) return std::nullopt;
  if (record_.state == ModelState::kLost) throw Error(StatusCode::kDataLoss, describe_loss());
  if (record_.state == ModelState::kSaved) return CheckpointDirectory(data_directory_ / record_.checkpoint);
  return std::nullopt;
}

void LocalModel::mark_serving(const std::optional<CheckpointDirectory>& restored_checkpoint, Durability durability) {
  write_record({ModelState::kServing, restored_checkpoint ? restored_checkpoint->get_path() : "", get_unix_time_s(),
                durability});
}

std::filesystem::path LocalModel::save_model(const std::filesystem::path& output_directory,
                                             const std::stop_token& stop_token,
                                             const std::function<void()>& before_publication) {
  const ClusterFile cluster = ClusterFile::read(data_directory_ / kClusterFileName);
  // A relative path stays valid when the data directory is moved.
  const std::filesystem::path checkpoint =
      output_directory.empty() ? make_automatic_checkpoint_path(cluster).lexically_proximate(data_directory_)
                               : std::filesystem::absolute(output_directory);
  std::filesystem::path directory = data_directory_ / checkpoint;
  const ModelRecord saved{.state = ModelState::kSaved, .checkpoint = checkpoint, .durability = record_.durability};
  // The servers refuse workers for good after a final checkpoint, so a full or read-only disk must fail before it.
  const StagedFile record_file(data_directory_ / kModelFileName, format_model_record(saved));
  save_checkpoint(cluster, directory, CheckpointKind::kFinal, kCheckpointTimeout, stop_token, before_publication);
  record_file.publish_content();
  record_ = saved;
  return directory;
}

void LocalModel::remove_old_checkpoints() const {
  if (record_.state != ModelState::kSaved) return;
  size_t retained_count = 1;
  for (const std::filesystem::path& directory : list_automatic_checkpoints()) {
    if (weakly_canonical(directory) == weakly_canonical(data_directory_ / record_.checkpoint)) continue;
    const bool is_complete = std::filesystem::exists(directory / kManifestName);
    if (!is_complete || ++retained_count > kRetainedCheckpointCount) std::filesystem::remove_all(directory);
  }
}

void LocalModel::discard_model() const { std::filesystem::remove(data_directory_ / kModelFileName); }

std::vector<std::filesystem::path> LocalModel::list_automatic_checkpoints() const {
  std::vector<std::filesystem::path> directories;
  std::error_code error;  // A missing directory has no entries.
  for (const auto& entry :
       std::filesystem::directory_iterator(data_directory_ / ClusterFile{}.checkpoint_directory, error)) {
    if (entry.path().filename().native().starts_with(kAutomaticCheckpointPrefix)) directories.push_back(entry);
  }
  std::ranges::sort(directories, std::greater());
  return directories;
}

std::optional<CheckpointDirectory> LocalModel::find_latest_checkpoint() const {
  std::vector<std::filesystem::path> directories = list_automatic_checkpoints();
  if (!record_.checkpoint.empty()) directories.emplace_back(record_.checkpoint);
  for (const std::filesystem::path& directory : directories) {
    if (!std::filesystem::exists(directory / kManifestName)) continue;
    CheckpointDirectory checkpoint(directory);
    if (directory == record_.checkpoint || checkpoint.get_manifest().unix_time_s >= record_.start_unix_time_s)
      return checkpoint;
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
  return fmt::format("chainps up --data-dir {} --restore {}", quote_shell_word(data_directory),
                     quote_shell_word(checkpoint_directory));
}

}  // namespace chainps

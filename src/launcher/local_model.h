#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <stop_token>
#include <string>

#include "checkpoint_tools/directory.h"
#include "launcher/cluster_record.h"

namespace chainps {

enum class ModelState : uint8_t { kNone, kServing, kSaved, kLost };

struct ModelRecord {
  ModelState state = ModelState::kNone;
  std::string checkpoint;  // kSaved: the final one. Otherwise the one that the cluster started from, if any.
  int64_t start_unix_time_s = 0;
  Durability durability = Durability::kMemory;
  int format_version = 1;
};

/// Carries a local cluster's model from one start to the next, through a record in the data directory of where the
/// model is. Methods throw Error.
class LocalModel {
 public:
  explicit LocalModel(std::filesystem::path data_directory);

  /// Returns the checkpoint that a new cluster must restore: the one that `options` name, or else
  /// the final checkpoint of the previous cluster. Throws kDataLoss if that cluster stopped without one.
  std::optional<CheckpointDirectory> select_checkpoint(const LocalClusterOptions& options);
  /// Call it before the cluster can acknowledge a push.
  void mark_serving(const std::optional<CheckpointDirectory>& restored_checkpoint, Durability durability);
  [[nodiscard]] Durability get_durability() const { return record_.durability; }
  [[nodiscard]] bool is_serving() const { return record_.state == ModelState::kServing; }
  /// Takes the final checkpoint; an empty `output_directory` selects an automatic one. Returns the directory.
  /// After `before_publication`, the servers may refuse workers for good, even if this process dies.
  std::filesystem::path save_model(const std::filesystem::path& output_directory, const std::stop_token& stop_token,
                                   const std::function<void()>& before_publication);
  /// Call it once the managers have exited. Does nothing unless the model is saved.
  void remove_old_checkpoints() const;
  /// Lets the next cluster start empty. Checkpoints remain.
  void discard_model() const;
  /// Says what is lost without a final checkpoint, and how to continue.
  [[nodiscard]] std::string describe_loss() const;

 private:
  void write_record(ModelRecord record);
  [[nodiscard]] std::optional<CheckpointDirectory> find_latest_checkpoint() const;
  /// Newest first.
  [[nodiscard]] std::vector<std::filesystem::path> list_automatic_checkpoints() const;

  std::filesystem::path data_directory_;
  ModelRecord record_;
};

/// Returns the command that starts a local cluster from `checkpoint_directory`.
std::string format_local_restore_command(const std::filesystem::path& data_directory,
                                         const std::string& checkpoint_directory);

}  // namespace chainps

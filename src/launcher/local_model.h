#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <set>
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
  /// The names of the periodic and final checkpoints that the clusters of this directory wrote, oldest first. Only
  /// these are ever removed: a similar name may be the user's.
  std::set<std::string> automatic_checkpoints;
  /// Of the first manager of the serving cluster, whose checkpoints name it. Empty in the records of earlier releases.
  std::string manager_address;
};

/// The checkpoint that a serving model was loaded from, and the Unix time of that load in seconds.
using ModelOrigin = std::pair<std::string, int64_t>;

/// Carries a local cluster's model from one start to the next, through a record in the data directory of where the
/// model is. Methods throw Error.
class LocalModel {
 public:
  explicit LocalModel(std::filesystem::path data_directory);

  /// Returns the checkpoint that a new cluster must restore: the one that `options` name, or else
  /// the final checkpoint of the previous cluster. Throws kDataLoss if that cluster stopped without one.
  [[nodiscard]] std::optional<CheckpointDirectory> select_checkpoint(const LocalClusterOptions& options) const;
  /// Lets the managers of a new cluster expire the automatic checkpoints of the earlier ones.
  void write_checkpoint_history(const ClusterFile& cluster) const;
  /// Call it before the cluster can acknowledge a push.
  void mark_serving(const std::optional<CheckpointDirectory>& restored_checkpoint, Durability durability);
  /// Call it before the record of a cluster that had no final checkpoint is replaced.
  void mark_lost(Durability durability);
  [[nodiscard]] ModelState get_state() const { return record_.state; }
  [[nodiscard]] ModelOrigin get_origin() const { return {record_.checkpoint, record_.start_unix_time_s}; }
  /// That of the last cluster that was not temporary.
  [[nodiscard]] Durability get_durability() const;
  /// Only in state kSaved.
  [[nodiscard]] std::filesystem::path get_final_checkpoint() const { return data_directory_ / record_.checkpoint; }
  /// Has `save_checkpoint` write the final checkpoint to the directory that it is given, and returns that directory.
  /// An empty `output_directory` selects an automatic one.
  std::filesystem::path save_model(const std::filesystem::path& output_directory,
                                   const std::function<void(const std::filesystem::path&)>& save_checkpoint);
  /// Adds `directory` to the automatic checkpoints, or removes it from that list. Does nothing outside state kServing.
  void set_checkpoint_listed(const std::filesystem::path& directory, bool is_listed);
  /// Call it while no node runs. A failure is only logged.
  void remove_incomplete_checkpoints();
  /// Call it once the managers have exited. Does nothing unless the model is saved.
  void remove_old_checkpoints();
  /// Lets the next cluster start empty. Checkpoints remain.
  void discard_model() const;
  /// Says what is lost without a final checkpoint, and how to continue.
  [[nodiscard]] std::string describe_loss() const;

 private:
  void write_record(ModelRecord record);
  /// Allocates the file that save_model() renames, so that it works on a full disk.
  void reserve_record_file() const;
  [[nodiscard]] std::optional<CheckpointDirectory> find_latest_checkpoint() const;
  [[nodiscard]] std::filesystem::path get_checkpoint_directory() const;

  std::filesystem::path data_directory_;
  ModelRecord record_;
};

/// Returns the command that starts a local cluster from `checkpoint_directory`, with the options of the last one.
std::string format_local_restore_command(const std::filesystem::path& data_directory,
                                         const std::string& checkpoint_directory);

}  // namespace chainps

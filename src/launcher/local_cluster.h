#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "launcher/cluster_record.h"
#include "launcher/local_model.h"
#include "launcher/node_planner.h"

namespace chainps {

struct StopOptions {
  std::filesystem::path output_directory;  // Of the final checkpoint. Empty: an automatic one.
  bool discards_model = false;             // Takes no final checkpoint, and makes the next start begin empty.
};

struct StopOutcome {
  std::optional<std::filesystem::path> checkpoint;  // The final one, if this stop has taken it.
  std::string warning;
  Status status;  // An error if the model is lost, or if the requested `output_directory` does not hold it.
};

/// A cluster on this machine's loopback interface: three etcd members, three managers, servers and spares, each its
/// own process. Its data directory holds cluster.toml, the credentials, logs/NAME.log and a record of the processes,
/// so any process of the same user can control it. Methods are thread-safe and throw Error.
class LocalCluster {
 public:
  /// Starts a cluster, and returns when it serves. A failure leaves nothing running. Unless `options.is_detached`,
  /// the cluster stops when the returned object is destroyed or this process dies.
  /// After `before_serving`, the servers' memory may have the only current copy of the model.
  static LocalCluster start(
      const std::filesystem::path& data_directory, const LocalClusterOptions& options,
      const std::function<void()>& before_serving = [] {});
  /// Stops the nodes of a start whose launcher was killed before they could serve a worker, if there are any.
  static void stop_interrupted_start(const std::filesystem::path& data_directory);
  /// Ends a recovery whose launcher was killed before the nodes could serve a worker, so that it can be repeated.
  /// That of `own_launcher`, which the caller has started, is ended in any case.
  static void stop_interrupted_recovery(const std::filesystem::path& data_directory, pid_t own_launcher = -1);
  /// Records that `chainps restore` has replaced the model, if `cluster_file` is that of a local cluster.
  static void record_restore(const std::filesystem::path& cluster_file, const CheckpointDirectory& checkpoint);
  /// Controls a cluster that was started elsewhere. Nodes started through the result outlive this process.
  static LocalCluster attach(const std::filesystem::path& data_directory);
  /// True if `data_directory` holds the record of a cluster that was started and has not been stopped.
  static bool exists(const std::filesystem::path& data_directory);

  LocalCluster(LocalCluster&&) noexcept = default;
  ~LocalCluster();

  [[nodiscard]] std::filesystem::path get_cluster_file_path() const;
  /// Includes nodes whose process has exited.
  [[nodiscard]] std::vector<LocalNode> list_nodes() const;
  [[nodiscard]] LocalNode get_node(std::string_view name) const;
  /// Throws if no etcd member reports itself as the leader.
  [[nodiscard]] LocalNode find_etcd_leader() const;

  /// Sends SIGKILL. Does not wait for the exit, so that several nodes can crash at the same instant.
  void kill_node(std::string_view name) const;
  void pause_node(std::string_view name) const;
  void resume_node(std::string_view name) const;
  /// Kills the node if it runs, and starts a new process at the same address. Does not wait until it serves.
  LocalNode restart_node(std::string_view name);
  /// Starts one more server. Does not wait until it serves.
  LocalNode add_server(bool is_spare);

  /// Saves the model for the next start, ends every process, paused ones included, and returns when all have exited.
  /// Throws if the model cannot be saved, and then ends no process that has its only copy.
  StopOutcome stop(const StopOptions& options = {});

 private:
  explicit LocalCluster(const std::filesystem::path& data_directory);

  // These need the lock of the record.

  /// Restarts the nodes of a resumable cluster, with the options that they had, and the current executable.
  void resume_nodes(ClusterRecord record, const LocalClusterOptions& options,
                    const std::function<void()>& before_serving);
  void start_nodes(const LocalClusterOptions& options, const std::optional<CheckpointDirectory>& checkpoint);
  /// Also completes the start of a launcher that died in ClusterPhase::kOpening.
  void admit_workers(ClusterRecord& record) const;
  /// Removes the nodes' files too, unless the next start needs them.
  void end_nodes(ClusterRecord& record, bool discards_model) const;

  /// Makes the launcher use the current path of its directory, because another may have taken the original one.
  void follow_renamed_directory();
  void signal_node(std::string_view name, int signal_number) const;
  /// Records that the cluster has the model, and only then lets it admit workers.
  void complete_start(const std::optional<CheckpointDirectory>& checkpoint) const;

  std::filesystem::path data_directory_;
  std::unique_ptr<NodePlanner> planner_;  // Null once moved from.
  FileDescriptor launched_directory_;     // Open only in the launcher.
  bool stops_on_destruction_ = false;
  std::unique_ptr<const ClusterFile> cluster_file_;  // This and the next members are set only in the launcher.
  std::jthread etcd_monitor_;
  std::jthread server_monitor_;
};

}  // namespace chainps

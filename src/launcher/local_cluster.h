#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "launcher/cluster_record.h"
#include "launcher/local_model.h"
#include "launcher/node_planner.h"

namespace chainps {

/// A cluster on this machine's loopback interface: three etcd members, three managers, servers and spares, each its
/// own process. Its data directory holds cluster.toml, the credentials, logs/NAME.log and a record of the processes,
/// so any process of the same user can control it. Methods are thread-safe and throw Error.
class LocalCluster {
 public:
  /// Starts a cluster, and returns when it serves. A failure leaves nothing running. Unless `options.is_detached`,
  /// the cluster stops when the returned object is destroyed or this process dies.
  static LocalCluster start(const std::filesystem::path& data_directory, const LocalClusterOptions& options);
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

  /// Takes the final checkpoint, from which the next start continues, and returns its directory. Workers are no longer
  /// served afterwards. Does nothing if the cluster is temporary, is already saved, has no running server or has lost a
  /// range.
  std::optional<std::filesystem::path> save_model(const std::filesystem::path& output_directory = {});
  /// After stop(), says what became of a model that has no final checkpoint.
  [[nodiscard]] std::optional<std::string> describe_unsaved_model() const;
  /// Makes the next start begin with an empty model, unless the final checkpoint has been taken.
  void discard_model();
  /// Ends every process, paused ones included, and returns when all have exited.
  void stop();

 private:
  explicit LocalCluster(const std::filesystem::path& data_directory);

  /// Restarts the nodes of a resumable cluster, with the options that they had. Returns false if there is none, or if a
  /// checkpoint is to replace it.
  bool try_resume_nodes(const LocalClusterOptions& options);
  /// Returns the checkpoint that the nodes wait for.
  std::optional<CheckpointDirectory> start_nodes(const LocalClusterOptions& options);
  /// Resumes paused nodes, and restarts the dead ones that a checkpoint may need.
  void restart_required_nodes(ClusterRecord& record) const;

  std::filesystem::path data_directory_;
  std::unique_ptr<NodePlanner> planner_;  // Null once moved from.
  bool stops_on_destruction_ = false;
};

}  // namespace chainps

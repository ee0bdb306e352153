#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <string_view>
#include <thread>
#include <vector>

#include "launcher/cluster_stop.h"
#include "launcher/node_planner.h"

namespace chainps {

struct StartMonitor;

/// A cluster on this machine's loopback interface: three etcd members, three managers, servers and spares, each its
/// own process. Its data directory holds cluster.toml, the credentials, logs/NAME.log and a record of the processes,
/// so any process of the same user can control it. Methods are thread-safe and throw Error.
///
/// Invariant: this class only supervises. It reads no server's files and never decides where the model is, so a local
/// cluster stops, recovers and restores by the same code as one on many machines.
class LocalCluster {
 public:
  /// Starts a cluster, and returns when it serves. A failure leaves nothing running. Unless `options.is_detached`,
  /// the cluster stops when the returned object is destroyed or this process dies.
  /// `is_interrupted` is first called before any node starts, and ends the start by returning true.
  static LocalCluster start(
      const std::filesystem::path& data_directory, const LocalClusterOptions& options,
      const std::function<bool()>& is_interrupted = [] { return false; });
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

  // These need the lock of the data directory.

  /// Replaces the model by a pending checkpoint of it, which a cluster of any size can load.
  void convert_to_checkpoint(const LocalClusterOptions& new_options, const std::function<bool()>& is_interrupted);
  /// Starts the nodes of `launched_record_`, and returns when they serve.
  void start_nodes(const std::filesystem::path& cluster_file, StartMonitor& monitor, bool replaces_model);
  /// Ends the nodes without a checkpoint.
  void end_nodes(ClusterRecord& record, ClusterPhase phase) const;
  [[nodiscard]] ClusterRecord read_started_record() const;

  /// Makes the launcher use the current path of its directory, because another may have taken the original one.
  void follow_renamed_directory();
  /// Acts only in a launcher whose directory was deleted, or moved to another file system. Returns whether it did.
  bool try_end_nodes_without_record();
  void signal_node(std::string_view name, int signal_number) const;

  std::filesystem::path data_directory_;
  std::unique_ptr<NodePlanner> planner_;  // Null once moved from.
  bool stops_on_destruction_ = false;
  // These are set only in the launcher.
  FileDescriptor launched_directory_;
  ClusterRecord launched_record_;  // As of the start.
  std::vector<ServerExit> server_exits_;
  std::jthread etcd_supervision_;
};

}  // namespace chainps

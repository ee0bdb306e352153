#include "launcher/local_cluster.h"

#include <fcntl.h>

#include <csignal>

#include "base/containers.h"
#include "base/log.h"
#include "base/text.h"
#include "etcd/configuration.h"
#include "launcher/etcd_supervision.h"
#include "launcher/migration.h"
#include "launcher/node_processes.h"
#include "launcher/readiness.h"
#include "manager/catalog_record.h"
#include "manager/restore.h"
#include "membership/manager_settings.h"
#include "os/location.h"
#include "wire/codec.h"

namespace chainps {
namespace {

namespace fs = std::filesystem;

enum class ForeignProcesses : uint8_t { kIgnore, kRefuse };

/// The result names only processes of this data directory, so they may be signalled.
ClusterRecord read_own_record(const fs::path& data_directory, ForeignProcesses foreign = ForeignProcesses::kIgnore) {
  std::optional<ClusterRecord> record = ClusterRecord::read(data_directory);
  if (!record)
    throw_error(StatusCode::kNotFound, "data directory '{}' holds no local cluster", data_directory.string());
  const std::optional<ProcessId> launcher = clear_foreign_processes(data_directory, *record);
  if (launcher && foreign == ForeignProcesses::kRefuse) {
    throw_error(StatusCode::kConflict,
                "data directory {0} is a copy, and its cluster is already running in the original. If that is gone, "
                "save the model with 'chainps checkpoint --cluster {0}/cluster.toml', end the launcher with 'kill "
                "{1}', and run 'up' with --restore",
                quote_shell_word(data_directory), launcher->pid);
  }
  return std::move(*record);
}

/// Returns the record of the previous start, whose processes have all exited, or nothing in an unused directory.
std::optional<ClusterRecord> take_over_directory(const fs::path& data_directory) {
  if (ClusterRecord::read(data_directory)) {
    ClusterRecord record = read_own_record(data_directory, ForeignProcesses::kRefuse);
    kill_leftover_processes(data_directory, record);
    return record;
  }
  for (const char* name : {kClusterFileName, kEtcdDirectoryName, kServersDirectoryName}) {
    if (!exists(data_directory / name)) continue;
    throw_error(StatusCode::kConflict,
                "data directory '{}' contains '{}', which no local cluster created; move it away",
                data_directory.string(), name);
  }
  return std::nullopt;
}

/// The values that are fixed when a cluster's map is created.
auto get_layout(const LocalClusterOptions& options) {
  return std::tie(options.server_count, options.spare_count, options.range_count, options.replica_count,
                  options.shuffles_tokens, options.durability);
}

/// Throws unless the checkpoint is intact, and fits the memory of a cluster with `options`.
void verify_checkpoint(const fs::path& data_directory, const fs::path& directory, const LocalClusterOptions& options) {
  const ClusterFile cluster{.secret_file = data_directory / ClusterFile{}.secret_file,
                            .replica_count = options.replica_count};
  create_secret_file(cluster.secret_file);  // The request reads it, although it connects to no node.
  request_restore(cluster, {.location = directory,
                            .server_count = options.server_count,
                            .range_count = options.range_count,
                            .memory_limit_bytes = choose_memory_limit(options),
                            .is_offline = true,
                            .verifies_only = true});
}

/// Invariant: a copy of a data directory expires none of the checkpoints that it shares with the original.
void keep_inherited_checkpoints(const ClusterFile& cluster) {
  EtcdClient etcd(cluster, kCheckpointTimeout);
  CatalogRecord().update_catalog(etcd, [](CheckpointCatalog& catalog) {
    std::erase_if(catalog.checkpoints, std::not_fn(&CatalogEntry::is_saved));
    for (CatalogEntry& entry : catalog.checkpoints) entry.origin = CheckpointOrigin::kManual;
  });
}

fs::path locate_checkpoint(const fs::path& data_directory, const fs::path& checkpoint) {
  return is_object_location(checkpoint.native()) ? checkpoint : data_directory / checkpoint;
}

std::string format_restore_advice(const fs::path& data_directory, const fs::path& checkpoint) {
  return fmt::format(
      "To continue from {1}, without any later pushes: chainps up --data-dir {0} --restore {2}\n"
      "To start with an empty model, first run: chainps down --data-dir {0} --discard",
      quote_shell_word(data_directory), checkpoint.empty() ? "a checkpoint" : "the latest checkpoint",
      checkpoint.empty() ? "DIR" : quote_shell_word(locate_checkpoint(data_directory, checkpoint)));
}

LocalNode& get_recorded_node(ClusterRecord& record, std::string_view name) {
  LocalNode* node = find_element(record.nodes, name, &LocalNode::name);
  if (node == nullptr) throw_error(StatusCode::kNotFound, "the local cluster has no node named '{}'", name);
  return *node;
}

/// Returns the launcher if it is another process that ends with the cluster, and otherwise the default ProcessId.
ProcessId ask_launcher_to_stop(const ClusterRecord& record) {
  if (!record.options.is_launcher_dedicated || record.launcher == get_current_process()) return {};
  send_signal(record.launcher, SIGTERM);
  send_signal(record.launcher, SIGCONT);
  return record.launcher;
}

}  // namespace

LocalCluster::LocalCluster(const fs::path& data_directory)
    : data_directory_(fs::weakly_canonical(fs::absolute(data_directory))), planner_(std::make_unique<NodePlanner>()) {}

LocalCluster::~LocalCluster() {
  if (planner_ == nullptr || !stops_on_destruction_) return;
  try {
    if (launched_record_.launcher != get_current_process()) return;  // This is a forked child.
    follow_renamed_directory();
    if (try_end_nodes_without_record()) return;
    const RecordLock lock = ClusterRecord::lock(data_directory_);
    ClusterRecord record = read_own_record(data_directory_);
    if (record.launcher == launched_record_.launcher) end_nodes(record, record.phase);
  } catch (const std::exception& error) {
    write_error("cannot stop the local cluster: {}", error.what());
  }
}

LocalCluster LocalCluster::start(const fs::path& data_directory, const LocalClusterOptions& options,
                                 const std::function<bool()>& is_interrupted) {
  throw_if_error(validate_manager_settings({.server_count = options.server_count,
                                            .range_count = options.range_count,
                                            .replica_count = options.replica_count}));
  std::ignore = find_etcd_executable();  // Fails before any file is written.
  LocalCluster cluster(data_directory);
  const fs::path& directory = cluster.data_directory_;
  fs::create_directories(directory);
  cluster.launched_directory_ = open_file(directory, O_PATH);
  const RecordLock lock = ClusterRecord::lock(directory);
  const std::optional<ClusterRecord> previous = take_over_directory(directory);
  ClusterRecord& record = cluster.launched_record_ = previous.value_or(ClusterRecord{});
  clear_foreign_processes(directory, record);
  if (options.is_temporary && (record.has_model() || !record.pending_checkpoint.empty())) {
    throw_error(StatusCode::kConflict,
                "a temporary cluster would overwrite the model in data directory {0}; choose another --data-dir, or "
                "first delete the model with: chainps down --data-dir {0} --discard",
                quote_shell_word(directory));
  }
  if (record.phase == ClusterPhase::kLost && options.restore_directory.empty()) {
    throw_error(StatusCode::kDataLoss, "the cluster in data directory {} has crashed, and its model is lost.\n{}",
                quote_shell_word(directory), format_restore_advice(directory, record.pending_checkpoint));
  }
  if (!options.restore_directory.empty()) verify_checkpoint(directory, options.restore_directory, options);
  if (!record.has_model() && record.pending_checkpoint.empty()) remove_node_data(directory, record, NodeRole::kEtcd);
  if (!options.restore_directory.empty())
    record.pending_checkpoint = resolve_location(options.restore_directory.native());
  if (!options.restore_directory.empty() || !record.has_model()) record.phase = ClusterPhase::kEmpty;
  record.format_version = kStoredFormatVersion;
  record.launcher = get_current_process();
  record.options.is_launcher_dedicated = options.is_launcher_dedicated;
  record.options.executable = fs::canonical(options.executable.empty() ? "/proc/self/exe" : options.executable);
  record.write(directory);
  if (previous) migrate_files(directory, record);

  const ClusterPhase initial_phase = record.phase;
  try {
    if (is_interrupted()) throw_error(StatusCode::kCancelled, "the start was interrupted");
    if (record.has_model() && get_layout(options) != get_layout(record.options))
      cluster.convert_to_checkpoint(options, is_interrupted);
    if (!record.has_model()) remove_node_data(directory, record, NodeRole::kServer);
    const fs::path executable = std::exchange(record.options, options).executable;
    record.options.executable = executable;
    const ClusterFile cluster_file = cluster.planner_->plan_cluster(directory, record);
    StartMonitor monitor{directory, cluster_file, record.nodes, is_interrupted};
    // Servers from `chainps server` may have outlived an earlier model, and only a restore makes them give it up.
    const bool replaces_model = !record.has_model() && (previous || !record.pending_checkpoint.empty());
    cluster.start_nodes(cluster.get_cluster_file_path(), monitor, replaces_model);
    record.phase = ClusterPhase::kStarted;
    record.write(directory);
    reserve_stop_space(directory);
    cluster.etcd_supervision_ = supervise_etcd_members(directory, options.is_detached);
    finalize_own_upgrade(cluster_file);
    wait_for_all_managers(cluster_file);
  } catch (const std::exception&) {
    // The new options may be the cause, so the next start must not inherit them.
    if (previous && previous->has_model() && get_layout(previous->options) == get_layout(record.options))
      record.options = previous->options;
    const ClusterPhase phase = initial_phase == ClusterPhase::kEmpty ? ClusterPhase::kStopped : initial_phase;
    cluster.end_nodes(record, record.phase == ClusterPhase::kEmpty ? record.phase : phase);
    throw;
  }
  cluster.stops_on_destruction_ = !options.is_detached;
  return cluster;
}

// Invariant: the checkpoint has every acknowledged push. Workers may still be waiting at the cluster's addresses, so
// these nodes have a secret of their own.
void LocalCluster::convert_to_checkpoint(const LocalClusterOptions& new_options,
                                         const std::function<bool()>& is_interrupted) {
  ClusterRecord& record = launched_record_;
  record.options.is_detached = false;
  const fs::path path = data_directory_ / "conversion.toml";
  ClusterFile cluster = planner_->plan_cluster(data_directory_, record);
  cluster.secret_file = data_directory_ / "conversion.secret";
  cluster.checkpoint_interval_s = 0;
  cluster.write(path);
  StartMonitor monitor{data_directory_, cluster, record.nodes, is_interrupted};
  monitor.ends_at_restore = true;  // It may never finish with this layout, and its checkpoint has the model.
  start_nodes(path, monitor, /*replaces_model=*/false);
  const auto is_cancelled = [&] {
    return is_interrupted() || !std::ranges::all_of(record.nodes, is_running, &LocalNode::process);
  };
  const fs::path checkpoint = monitor.is_restoring ? fs::path(monitor.latest_checkpoint)
                                                   : take_checkpoint(cluster, {}, kCheckpointTimeout, is_cancelled);
  verify_checkpoint(data_directory_, checkpoint, new_options);
  record.pending_checkpoint = checkpoint.lexically_proximate(data_directory_);
  record.phase = ClusterPhase::kEmpty;
  record.write(data_directory_);
  kill_all_nodes(data_directory_, record);
  remove(path);
  remove(cluster.secret_file);
}

void LocalCluster::start_nodes(const fs::path& cluster_file, StartMonitor& monitor, bool replaces_model) {
  ClusterRecord& record = launched_record_;
  const auto spawn_nodes = [&](NodeRole role) {
    for (LocalNode& node : record.nodes) {
      if (node.role != role) continue;
      const auto exit = std::make_shared<std::promise<int>>();
      spawn_node(cluster_file, record, node, record.options.is_detached,
                 [exit](int status) { exit->set_value(status); });
      if (role == NodeRole::kServer) server_exits_.push_back({node.process, exit->get_future()});
    }
  };
  if (record.has_model()) record.phase = ClusterPhase::kStarting;
  spawn_nodes(NodeRole::kEtcd);
  // A new etcd preallocates 366 MB, which the servers must not find free when they choose their disk limits.
  const bool is_new = !record.has_model() && !record.options.is_temporary;
  const bool shares_checkpoints =
      record.is_copy && weakly_canonical(monitor.cluster.checkpoint_directory).parent_path() != data_directory_;
  if (replaces_model || is_new || shares_checkpoints) monitor.wait_for_etcd();
  if (shares_checkpoints) keep_inherited_checkpoints(monitor.cluster);
  record.is_copy = false;
  if (replaces_model) {
    const fs::path& checkpoint = record.pending_checkpoint;
    request_restore(monitor.cluster,
                    {.location = checkpoint.empty() ? fs::path() : locate_checkpoint(data_directory_, checkpoint),
                     .assumes_stopped = true,
                     .is_offline = true});
  }
  // Invariant: no server runs in ClusterPhase::kEmpty, in which any command may delete the nodes' files.
  record.phase = ClusterPhase::kStarting;
  record.pending_checkpoint.clear();
  spawn_nodes(NodeRole::kManager);
  spawn_nodes(NodeRole::kServer);
  try {
    monitor.wait_until_serving();
  } catch (const Error& error) {
    if (error.get_code() != StatusCode::kTimeout && error.get_code() != StatusCode::kDataLoss) throw;
    throw_error(error.get_code(), "{}\nThe servers' files are kept, so 'up' can be repeated.\n{}", error.what(),
                format_restore_advice(data_directory_, monitor.latest_checkpoint));
  }
}

void LocalCluster::end_nodes(ClusterRecord& record, ClusterPhase phase) const {
  if (record.options.is_temporary) phase = ClusterPhase::kEmpty;
  release_stop_space(data_directory_);
  if (phase != ClusterPhase::kEmpty) stop_own_servers(record);
  kill_all_nodes(data_directory_, record);
  if (phase == ClusterPhase::kEmpty && record.pending_checkpoint.empty()) {
    remove_node_data(data_directory_, record, NodeRole::kServer);
    remove_node_data(data_directory_, record, NodeRole::kEtcd);
  }
  record.phase = phase;
  record.launcher = {};
  try {
    record.write(data_directory_);
  } catch (const Error&) {
    if (phase == ClusterPhase::kEmpty) throw;  // A start acts alike in the other phases.
  }
}

bool LocalCluster::try_end_nodes_without_record() {
  if (!launched_directory_) return false;
  if (ClusterRecord::read(data_directory_) && get_directory_id(data_directory_) == launched_record_.directory_id)
    return false;
  if (launched_record_.has_model()) stop_own_servers(launched_record_);
  kill_nodes(launched_record_.nodes);
  stops_on_destruction_ = false;
  return true;
}

StopOutcome LocalCluster::stop(const StopOptions& options) {
  follow_renamed_directory();
  if (try_end_nodes_without_record()) {
    return {.status = make_status(StatusCode::kNotFound,
                                  "data directory '{}' was deleted or moved; any saves of its servers are at that path",
                                  data_directory_.string())};
  }
  const auto foreign = options.discards_model ? ForeignProcesses::kIgnore : ForeignProcesses::kRefuse;
  ClusterRecord record = read_own_record(data_directory_, foreign);
  ProcessId launcher;
  if (record.phase != ClusterPhase::kStarted) launcher = ask_launcher_to_stop(record);  // A start holds the lock.
  RecordLock lock = ClusterRecord::lock(data_directory_);
  record = read_own_record(data_directory_, foreign);
  StopOutcome outcome;
  if (!launched_directory_ || record.launcher == get_current_process()) {  // Otherwise another process has stopped it.
    check_nodes_controllable(data_directory_, record);
    if (!options.discards_model) outcome = save_model(data_directory_, record, options, server_exits_);
    if (options.discards_model) {
      record.pending_checkpoint.clear();
      record.has_recovery_backup = false;
    }
    if (record.launcher != ProcessId{}) launcher = ask_launcher_to_stop(record);
    // The record of an earlier release stays as it is, so that this release can still open the directory.
    if (options.discards_model || record.format_version == kStoredFormatVersion)
      end_nodes(record, options.discards_model ? ClusterPhase::kEmpty : record.phase);
    if (options.discards_model) migrate_files(data_directory_, record);
  }
  stops_on_destruction_ = false;
  lock = {};
  wait_for_exit(launcher);
  return outcome;
}

LocalCluster LocalCluster::attach(const fs::path& data_directory) {
  read_own_record(data_directory);
  return LocalCluster(data_directory);
}

bool LocalCluster::exists(const fs::path& data_directory) {
  const auto record = ClusterRecord::read(data_directory);
  return record && (record->phase == ClusterPhase::kStarting || record->phase == ClusterPhase::kStarted);
}

fs::path LocalCluster::get_cluster_file_path() const { return data_directory_ / kClusterFileName; }

std::vector<LocalNode> LocalCluster::list_nodes() const { return read_own_record(data_directory_).nodes; }

LocalNode LocalCluster::get_node(std::string_view name) const {
  ClusterRecord record = read_own_record(data_directory_);
  return get_recorded_node(record, name);
}

LocalNode LocalCluster::find_etcd_leader() const {
  const ClusterFile cluster = ClusterFile::read(get_cluster_file_path());
  for (const LocalNode& node : list_nodes()) {
    if (node.role == NodeRole::kEtcd && is_etcd_leader(cluster, node.address)) return node;
  }
  throw_error(StatusCode::kUnavailable, "no etcd member reports itself as the leader");
}

void LocalCluster::follow_renamed_directory() {
  if (!launched_directory_) return;
  const fs::path path = fs::read_symlink(fmt::format("/proc/self/fd/{}", launched_directory_.get()));
  if (path != data_directory_ && fs::exists(path)) data_directory_ = path;
}

void LocalCluster::signal_node(std::string_view name, int signal_number) const {
  ClusterRecord record = read_own_record(data_directory_);
  check_nodes_controllable(data_directory_, record);
  send_signal(get_recorded_node(record, name).process, signal_number);
}

void LocalCluster::kill_node(std::string_view name) const {
  disable_etcd_restart(data_directory_, get_node(name));
  signal_node(name, SIGKILL);
}

void LocalCluster::pause_node(std::string_view name) const { signal_node(name, SIGSTOP); }
void LocalCluster::resume_node(std::string_view name) const { signal_node(name, SIGCONT); }

ClusterRecord LocalCluster::read_started_record() const {
  ClusterRecord record = read_own_record(data_directory_, ForeignProcesses::kRefuse);
  check_nodes_controllable(data_directory_, record);
  if (!exists(data_directory_) || record.format_version < kStoredFormatVersion)
    throw_error(StatusCode::kNotFound, "the cluster in data directory '{}' is stopped", data_directory_.string());
  return record;
}

LocalNode LocalCluster::restart_node(std::string_view name) {
  const RecordLock lock = ClusterRecord::lock(data_directory_);
  ClusterRecord record = read_started_record();
  LocalNode& node = get_recorded_node(record, name);
  kill_nodes({&node, 1});
  spawn_node(get_cluster_file_path(), record, node, !stops_on_destruction_);
  return node;
}

LocalNode LocalCluster::add_server(bool is_spare) {
  const RecordLock lock = ClusterRecord::lock(data_directory_);
  ClusterRecord record = read_started_record();
  ++(is_spare ? record.options.spare_count : record.options.server_count);
  ClusterFile cluster = ClusterFile::read(get_cluster_file_path());
  cluster.server_count = record.options.server_count;
  cluster.write(get_cluster_file_path());
  LocalNode& node = planner_->add_server(record, is_spare);
  spawn_node(get_cluster_file_path(), record, node, !stops_on_destruction_);
  return node;
}

}  // namespace chainps

#include "launcher/local_cluster.h"

#include <csignal>

#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "etcd/configuration.h"
#include "launcher/cluster_directory.h"
#include "launcher/node_processes.h"
#include "launcher/readiness.h"
#include "manager/restore.h"
#include "membership/manager_settings.h"
#include "os/polling.h"

namespace chainps {
namespace {

namespace fs = std::filesystem;

ClusterRecord read_record(const fs::path& data_directory) {
  std::optional<ClusterRecord> record = ClusterRecord::read(data_directory);
  if (!record)
    throw_error(StatusCode::kNotFound, "data directory '{}' holds no local cluster", data_directory.string());
  return std::move(*record);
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
    : data_directory_(fs::absolute(data_directory)), planner_(std::make_unique<NodePlanner>(data_directory_)) {}

LocalCluster::~LocalCluster() {
  if (planner_ == nullptr || !stops_on_destruction_) return;
  try {
    // Not so in a forked child, or if the directory has been reused since.
    if (read_record(data_directory_).launcher == get_current_process()) stop();
  } catch (const std::exception& error) {
    write_error("cannot stop the local cluster: {}", error.what());
  }
}

LocalCluster LocalCluster::start(const fs::path& data_directory, const LocalClusterOptions& options) {
  throw_if_error(validate_manager_settings({.server_count = options.server_count,
                                            .range_count = options.range_count,
                                            .replica_count = options.replica_count}));
  std::ignore = find_etcd_executable();  // Fails before any file is written.
  LocalCluster cluster(data_directory);
  const bool is_resumed = cluster.try_resume_nodes(options);
  const std::optional<CheckpointDirectory> checkpoint = is_resumed ? std::nullopt : cluster.start_nodes(options);
  cluster.stops_on_destruction_ = true;
  const ClusterFile cluster_file = ClusterFile::read(cluster.get_cluster_file_path());
  try {
    wait_until_serving(cluster_file, cluster.list_nodes());
  } catch (const Error& error) {
    if (!is_resumed) throw;
    stop_servers(cluster.list_nodes());  // Ranges that have begun to serve have outdated their files.
    if (error.get_code() != StatusCode::kDataLoss) throw;
    throw Error(StatusCode::kDataLoss, LocalModel(cluster.data_directory_).describe_loss());
  }
  if (checkpoint) load_new_cluster(cluster_file, *checkpoint, kCheckpointTimeout);
  if (!options.is_temporary && !is_resumed)
    LocalModel(cluster.data_directory_).mark_serving(checkpoint, options.durability);
  if (checkpoint) finish_restore(cluster_file, kCheckpointTimeout);
  cluster.stops_on_destruction_ = !options.is_detached;
  return cluster;
}

bool LocalCluster::try_resume_nodes(const LocalClusterOptions& options) {
  if (!exists(data_directory_)) return false;
  const FileDescriptor lock = ClusterRecord::lock(data_directory_);
  ClusterRecord record = read_record(data_directory_);
  kill_orphaned_launcher(record);
  check_directory_unused(data_directory_);
  if (!is_resumable(data_directory_, record)) return false;
  if (!options.restore_directory.empty()) {
    CheckpointDirectory(options.restore_directory).verify_ranges();  // Before the servers' files are deleted.
    return false;
  }
  // The nodes' commands hold absolute paths.
  const fs::path original_directory = record.nodes.front().spec.log_file.parent_path().parent_path();
  if (std::error_code error; !fs::equivalent(original_directory, data_directory_, error)) {
    throw_error(StatusCode::kConflict, "the cluster in data directory '{}' can recover only at its original path '{}'",
                data_directory_.string(), original_directory.string());
  }
  record.launcher = get_current_process();
  record.options.is_launcher_dedicated = options.is_launcher_dedicated;
  if (options.memory_limit_bytes != 0) set_memory_limit(record, options.memory_limit_bytes);
  for (const uint16_t port : record.ports) planner_->reserve_port(port);
  stops_on_destruction_ = true;
  for (LocalNode& node : record.nodes) {
    spawn_node(node, options.is_detached);
    record.write(data_directory_);
  }
  return true;
}

std::optional<CheckpointDirectory> LocalCluster::start_nodes(const LocalClusterOptions& options) {
  fs::create_directories(data_directory_);
  const FileDescriptor lock = ClusterRecord::lock(data_directory_);
  check_directory_unused(data_directory_);
  auto checkpoint = LocalModel(data_directory_).select_checkpoint(options);
  ClusterRecord record{.options = options, .launcher = get_current_process()};
  record.options.executable = fs::canonical(options.executable.empty() ? "/proc/self/exe" : options.executable);
  record.write(data_directory_);
  remove_node_data(data_directory_);
  record.nodes = planner_->plan_cluster(record.options);
  planner_->record_ports(record);
  try {
    for (const bool is_etcd : {true, false}) {
      for (LocalNode& node : record.nodes) {
        if ((node.role == NodeRole::kEtcd) == is_etcd) spawn_node(node, options.is_detached);
      }
      record.write(data_directory_);
      if (is_etcd && checkpoint)
        prepare_restore(ClusterFile::read(get_cluster_file_path()), *checkpoint, kCheckpointTimeout);
    }
  } catch (...) {
    kill_nodes(record.nodes);
    throw;
  }
  return checkpoint;
}

LocalCluster LocalCluster::attach(const fs::path& data_directory) {
  read_record(data_directory);
  return LocalCluster(data_directory);
}

bool LocalCluster::exists(const fs::path& data_directory) {
  const auto record = ClusterRecord::read(data_directory);
  return record && !record->nodes.empty();
}

fs::path LocalCluster::get_cluster_file_path() const { return data_directory_ / kClusterFileName; }

std::vector<LocalNode> LocalCluster::list_nodes() const { return read_record(data_directory_).nodes; }

LocalNode LocalCluster::get_node(std::string_view name) const {
  ClusterRecord record = read_record(data_directory_);
  return get_recorded_node(record, name);
}

LocalNode LocalCluster::find_etcd_leader() const {
  const ClusterFile cluster = ClusterFile::read(get_cluster_file_path());
  for (const LocalNode& node : list_nodes()) {
    if (node.role == NodeRole::kEtcd && is_etcd_leader(cluster, node.address)) return node;
  }
  throw_error(StatusCode::kUnavailable, "no etcd member reports itself as the leader");
}

void LocalCluster::kill_node(std::string_view name) const { send_signal(get_node(name).process, SIGKILL); }
void LocalCluster::pause_node(std::string_view name) const { send_signal(get_node(name).process, SIGSTOP); }
void LocalCluster::resume_node(std::string_view name) const { send_signal(get_node(name).process, SIGCONT); }

LocalNode LocalCluster::restart_node(std::string_view name) {
  const FileDescriptor lock = ClusterRecord::lock(data_directory_);
  ClusterRecord record = read_record(data_directory_);
  LocalNode& node = get_recorded_node(record, name);
  kill_nodes({&node, 1});
  spawn_node(node, !stops_on_destruction_);
  record.write(data_directory_);
  return node;
}

LocalNode LocalCluster::add_server(bool is_spare) {
  const FileDescriptor lock = ClusterRecord::lock(data_directory_);
  ClusterRecord record = read_record(data_directory_);
  const auto server_count = std::ranges::count(record.nodes, NodeRole::kServer, &LocalNode::role);
  if (server_count == 0) {
    throw_error(StatusCode::kNotFound, "the cluster in data directory '{}' is stopped", data_directory_.string());
  }
  LocalNode& node = record.nodes.emplace_back(planner_->plan_server(record.options, server_count, is_spare));
  planner_->record_ports(record);
  spawn_node(node, !stops_on_destruction_);
  record.write(data_directory_);
  return node;
}

std::optional<fs::path> LocalCluster::save_model(const fs::path& output_directory) {
  const FileDescriptor lock = ClusterRecord::lock(data_directory_);
  ClusterRecord record = read_record(data_directory_);
  const auto have_servers_exited = [&] { return std::ranges::none_of(record.nodes, is_running_server); };
  LocalModel model(data_directory_);
  if (!model.is_serving() || have_servers_exited()) return std::nullopt;
  try {
    restart_required_nodes(record);
    // A scheduler signals every process of a job, and the servers then save their replicas by themselves.
    std::stop_source cancellation;
    const std::jthread server_monitor = start_polling_thread("watching the servers", [&](const std::stop_token&) {
      if (have_servers_exited()) cancellation.request_stop();
    });
    // The launcher waits for `lock`, and then completes the stop if this process has been killed.
    return model.save_model(output_directory, cancellation.get_token(), [&] { ask_launcher_to_stop(record); });
  } catch (const Error& error) {
    if (error.get_code() == StatusCode::kDataLoss || have_servers_exited()) return std::nullopt;
    throw_error(error.get_code(),
                "the final checkpoint failed, so the cluster keeps running: {}. Try again, or pass "
                "--output or --discard to 'chainps down'",
                error.what());
  }
}

void LocalCluster::restart_required_nodes(ClusterRecord& record) const {
  for (LocalNode& node : record.nodes) {
    if (is_running(node.process)) {
      send_signal(node.process, SIGCONT);
    } else if (node.role != NodeRole::kServer || record.options.durability == Durability::kDisk ||
               has_stop_marker(data_directory_, node)) {
      spawn_node(node, !stops_on_destruction_);
      record.write(data_directory_);
    }
  }
}

std::optional<std::string> LocalCluster::describe_unsaved_model() const {
  const LocalModel model(data_directory_);
  if (!model.is_serving()) return std::nullopt;
  if (!is_resumable(data_directory_, read_record(data_directory_))) return model.describe_loss();
  return "there is no final checkpoint; the next 'chainps up' recovers the model from the servers' files";
}

void LocalCluster::discard_model() {
  const FileDescriptor lock = ClusterRecord::lock(data_directory_);
  LocalModel(data_directory_).discard_model();
}

void LocalCluster::stop() {
  FileDescriptor lock = ClusterRecord::lock(data_directory_);
  ClusterRecord record = read_record(data_directory_);
  kill_nodes(record.nodes);
  if (!is_resumable(data_directory_, record)) {
    record.nodes.clear();
    remove_node_data(data_directory_);
  }
  record.write(data_directory_);
  LocalModel(data_directory_).remove_old_checkpoints();
  stops_on_destruction_ = false;
  lock = {};  // The launcher takes it to stop.
  wait_for_exit(ask_launcher_to_stop(record));
}

}  // namespace chainps

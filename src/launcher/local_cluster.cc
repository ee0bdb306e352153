#include "launcher/local_cluster.h"

#include <fcntl.h>

#include <csignal>

#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "base/text.h"
#include "client/blocking_calls.h"
#include "etcd/configuration.h"
#include "launcher/cluster_directory.h"
#include "launcher/etcd_supervision.h"
#include "launcher/final_checkpoint.h"
#include "launcher/node_processes.h"
#include "launcher/readiness.h"
#include "launcher/recovery_backup.h"
#include "manager/checkpoint_scheduler.h"
#include "manager/etcd_records.h"
#include "manager/restore.h"
#include "membership/manager_settings.h"
#include "os/polling.h"

namespace chainps {
namespace {

namespace fs = std::filesystem;

/// The result names only processes of this data directory, so they may be signalled.
std::optional<ClusterRecord> try_read_own_record(const fs::path& data_directory) {
  std::optional<ClusterRecord> record = ClusterRecord::read(data_directory);
  if (record) clear_foreign_processes(data_directory, *record);
  return record;
}

ClusterRecord read_own_record(const fs::path& data_directory) {
  std::optional<ClusterRecord> record = try_read_own_record(data_directory);
  if (!record)
    throw_error(StatusCode::kNotFound, "data directory '{}' holds no local cluster", data_directory.string());
  return std::move(*record);
}

fs::path find_executable(const LocalClusterOptions& options) {
  return fs::canonical(options.executable.empty() ? "/proc/self/exe" : options.executable);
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

/// Returns the new value of `record.has_unlinked_server`. Only a current map can clear it.
bool may_have_unlinked_server(const fs::path& data_directory, const ClusterRecord& record, const StatusResponse& status,
                              const std::set<ServerId>& previously_linked_servers = {}) {
  const bool is_current = status.store_status.is_ok() && !status.map.ranges.empty();
  return (record.has_unlinked_server && !is_current) ||
         has_unlinked_server(data_directory, record, status.map, previously_linked_servers);
}

/// Keeps `has_unlinked_server` current, because the managers may be dead when a command needs it.
std::jthread monitor_unlinked_servers(const fs::path& data_directory, const ClusterFile& cluster) {
  const auto linked_servers = std::make_shared<std::set<ServerId>>();
  return start_polling_thread("record the external servers", [=](const std::stop_token&) {
    StatusResponse status;
    try {
      status = fetch_status(cluster, 500ms);
    } catch (const Error&) {
      return;
    }
    std::optional<ClusterRecord> record;
    const auto is_record_outdated = [&] {
      record = ClusterRecord::read(data_directory);
      if (!record || record->launcher != get_current_process() || record->phase == ClusterPhase::kStopped) return false;
      linked_servers->merge(list_linked_servers(data_directory, *record));
      return may_have_unlinked_server(data_directory, *record, status, *linked_servers) != record->has_unlinked_server;
    };
    if (!is_record_outdated()) return;
    const FileDescriptor lock = ClusterRecord::lock(data_directory);
    if (!is_record_outdated()) return;
    record->has_unlinked_server = !record->has_unlinked_server;
    record->write(data_directory);
  });
}

/// Returns the status once no server is saving its replicas, or the last one before a timeout.
StatusResponse wait_for_saves(const ClusterFile& cluster) {
  constexpr Duration kSilenceTimeout = 5s;
  const auto is_saving = [&](const ServerStatus& server) {
    return server.stop_phase == StopPhase::kSaving && server.stop_error.empty() && server.silence < kSilenceTimeout;
  };
  StatusResponse status = fetch_status(cluster, kSilenceTimeout);
  const auto have_saves_ended = [&] {
    if (std::ranges::none_of(status.servers, is_saving)) return true;
    // A manager that has just started has no map.
    if (StatusResponse next = fetch_status(cluster, kSilenceTimeout); !next.map.ranges.empty())
      status = std::move(next);
    return false;
  };
  try {
    if (!status.map.ranges.empty()) poll_until(have_saves_ended, kCheckpointTimeout, 50ms);
  } catch (const Error& error) {
    write_warning("cannot wait for the servers that are saving their replicas: {}", error.what());
  }
  return status;
}

/// Asks the managers which servers the ranges need. Returns how many external ones have saved their replicas.
uint32_t record_needed_servers(const fs::path& data_directory, ClusterRecord& record) try {
  std::set<std::string> names;
  bool has_manager = false;
  for (const LocalNode& node : record.nodes) {
    if (node.role == NodeRole::kServer) names.insert(node.name);
    has_manager = has_manager || (node.role == NodeRole::kManager && is_running(node.process));
  }
  if (!has_manager) return 0;
  const size_t saved_count = count_stop_markers(data_directory, record);
  const bool lacks_saves = saved_count > 0 && names.size() - saved_count >= record.options.replica_count;
  const StatusResponse status = wait_for_saves(ClusterFile::read(data_directory / kClusterFileName));
  const ClusterMap& map = status.map;
  if (map.ranges.empty()) return 0;
  std::set<std::string> external_servers;
  for (const RangeConfig& range : map.ranges) {
    for (const ServerId server : range.list_referenced_servers()) {
      const std::string& name = map.find_server(server)->info.name;
      names.erase(name);
      if (find_element(record.nodes, name, &LocalNode::name) == nullptr) external_servers.insert(name);
    }
  }
  record.has_unlinked_server = may_have_unlinked_server(data_directory, record, status);
  record.external_server_count = external_servers.size();
  if (!lacks_saves && external_servers.empty()) return 0;
  record.unused_servers = std::move(names);
  record.write(data_directory);
  // Only the newest process of each name counts. The map would also call one stopped that has ended unheard.
  std::map<std::string, ServerId> newest_processes;
  for (const ServerRecord& server : map.servers) newest_processes[server.info.name] = server.info.id;
  return std::ranges::count_if(status.servers, [&](const ServerStatus& server) {
    return external_servers.contains(server.info.name) && newest_processes[server.info.name] == server.info.id &&
           server.stop_phase == StopPhase::kStopped;
  });
} catch (const Error& error) {
  write_warning("cannot record which servers the ranges need: {}", error.what());
  return 0;
}

/// Says what became of the model of a stopped cluster that has taken no final checkpoint in this stop.
StopOutcome describe_unsaved_model(const fs::path& data_directory, ClusterRecord record,
                                   const fs::path& output_directory) {
  const LocalModel model(data_directory);
  std::string location = "the cluster had no model to save";
  StopOutcome outcome;
  if (is_resumable(data_directory, record)) {
    const bool is_moved = !is_at_original_path(data_directory, record);
    std::erase_if(record.nodes, [&](const LocalNode& node) { return record.unused_servers.contains(node.name); });
    const size_t server_count =
        std::ranges::count(record.nodes, NodeRole::kServer, &LocalNode::role) + record.external_server_count;
    const size_t saved_count = record.options.durability == Durability::kDisk
                                   ? server_count
                                   : count_stop_markers(data_directory, record) + record.stopped_external_count;
    if (record.may_lack_ranges || saved_count == 0 || server_count - saved_count >= record.options.replica_count) {
      return {.status = {StatusCode::kDataLoss,
                         "a range may be lost; the next 'chainps up' recovers the model if the "
                         "servers' files hold all of it. Otherwise " +
                             model.describe_loss()}};
    }
    location = outcome.warning =
        saved_count == server_count
            ? "there is no final checkpoint; the next 'chainps up' recovers the model from the servers' files"
            : "there is no final checkpoint, and only some servers saved their replicas; the next 'chainps "
              "up' recovers the model from their files, or says what is lost";
    if (is_moved) location = outcome.warning += ". First move the data directory back to its original path";
  } else if (model.get_state() == ModelState::kSaved) {
    std::error_code error;
    if (!record.options.is_temporary && fs::equivalent(output_directory, model.get_final_checkpoint(), error))
      return {};
    location = fmt::format("the last final checkpoint is {:?}", model.get_final_checkpoint().native());
  } else if (model.get_state() != ModelState::kNone && !record.options.is_temporary) {
    return {.status = {StatusCode::kDataLoss, model.describe_loss()}};
  }
  if (output_directory.empty()) return outcome;
  return {.status = make_status(StatusCode::kUnavailable, "the cluster has stopped, but wrote nothing to {:?}: {}",
                                output_directory.native(), location)};
}

/// Takes the checkpoint that replaces the recovery backup. Throws if that fails and `is_required`, or if the cluster no
/// longer has the model.
void save_recovered_model(const fs::path& data_directory, const ClusterFile& cluster,
                          const std::vector<LocalNode>& nodes, bool is_required) try {
  const fs::path checkpoint = make_automatic_checkpoint_path(cluster);
  const auto set_listed = [&](bool is_listed) {
    const FileDescriptor lock = ClusterRecord::lock(data_directory);
    LocalModel(data_directory).set_checkpoint_listed(checkpoint, is_listed);
  };
  set_listed(true);  // A rollback of the recovery removes the checkpoint from etcd's history.
  std::stop_source cancellation;
  const std::jthread node_monitor = start_polling_thread("watch the nodes", [&](const std::stop_token&) {
    if (!std::ranges::all_of(nodes, is_running, &LocalNode::process)) cancellation.request_stop();
  });
  take_periodic_checkpoint(cluster, checkpoint, cancellation.get_token());
  set_listed(false);  // If this cluster crashes, no later one may expire it.
} catch (const Error& error) {
  wait_until_serving(cluster, nodes);
  if (is_required) {
    throw_error(
        error.get_code(),
        "cannot take a checkpoint of the recovered model: {}\nThe servers' files are kept. Fix the cause, or "
        "make {} a symbolic link to another disk, and repeat 'up'.\nTo serve without a checkpoint, so that a crash of "
        "all servers loses the model: chainps up --data-dir {} --allow-unsaved-model",
        error.what(), quote_shell_word(cluster.checkpoint_directory), quote_shell_word(data_directory));
  }
  // The backup may have taken the space. The model is now as safe as before its servers stopped.
  write_warning("the recovered model is in no checkpoint, so a crash of all servers would lose it: {}", error.what());
}

void check_no_interrupted_restore(const fs::path& data_directory, const ClusterFile& cluster) {
  if (const std::optional<std::string> restored_directory = find_interrupted_restore(cluster)) {
    throw_error(StatusCode::kConflict, "an interrupted restore has replaced the cluster; repeat it with: {}",
                format_local_restore_command(data_directory, *restored_directory));
  }
}

void record_failed_recovery(const fs::path& data_directory) {
  const FileDescriptor lock = ClusterRecord::lock(data_directory);
  ClusterRecord record = read_own_record(data_directory);
  if (record.launcher == get_current_process() && !std::exchange(record.may_lack_ranges, true))
    record.write(data_directory);
}

}  // namespace

LocalCluster::LocalCluster(const fs::path& data_directory)
    : data_directory_(fs::weakly_canonical(fs::absolute(data_directory))),
      planner_(std::make_unique<NodePlanner>(data_directory_)) {}

LocalCluster::~LocalCluster() {
  if (planner_ == nullptr || !stops_on_destruction_) return;
  try {
    follow_renamed_directory();
    const FileDescriptor lock = ClusterRecord::lock(data_directory_);
    ClusterRecord record = read_own_record(data_directory_);
    if (record.launcher != get_current_process()) return;  // A forked child, or the directory has been reused.
    roll_back_recovery(data_directory_, record);
    if (has_unsaved_model(data_directory_, record)) stop_servers(record.nodes);
    end_nodes(record, /*discards_model=*/false);
  } catch (const std::exception& error) {
    write_error("cannot stop the local cluster: {}", error.what());
  }
}

LocalCluster LocalCluster::start(const fs::path& data_directory, const LocalClusterOptions& options,
                                 const std::function<void()>& before_serving) {
  throw_if_error(validate_manager_settings({.server_count = options.server_count,
                                            .range_count = options.range_count,
                                            .replica_count = options.replica_count}));
  std::ignore = find_etcd_executable();  // Fails before any file is written.
  LocalCluster cluster(data_directory);
  const fs::path& directory = cluster.data_directory_;
  check_path_encoding(directory, "--data-dir");
  fs::create_directories(directory);
  cluster.launched_directory_ = open_file(directory, O_PATH);
  FileDescriptor lock = ClusterRecord::lock(directory);
  std::optional<ClusterRecord> previous = try_read_own_record(directory);
  if (previous && has_unsaved_model(directory, *previous) && !has_recovery_backup(directory, *previous) &&
      std::ranges::all_of(previous->nodes, is_running, &LocalNode::process))
    cluster.admit_workers(*previous);
  if (previous) {
    if (options.restore_directory.empty()) check_no_save_at_original_path(directory, *previous);
    kill_leftover_processes(directory, *previous);
    roll_back_recovery(directory, *previous);
  }
  check_directory_unused(directory, previous);
  const bool can_resume = previous && is_resumable(directory, *previous);
  if (can_resume && options.is_temporary) {
    throw_error(StatusCode::kConflict,
                "a temporary cluster would overwrite the model in the servers' files of data directory {0}; choose "
                "another --data-dir, or first recover the model with: chainps up --data-dir {0}",
                quote_shell_word(directory));
  }
  const bool is_resumed = can_resume && options.restore_directory.empty();
  std::optional<CheckpointDirectory> checkpoint;
  if (is_resumed) {
    cluster.resume_nodes(*previous, options, before_serving);
  } else {
    LocalModel model(directory);
    if (previous && has_unsaved_model(directory, *previous)) model.mark_lost(previous->options.durability);
    checkpoint = model.select_checkpoint(options);
    if (can_resume) checkpoint->verify_ranges();  // Before the servers' files are deleted.
    cluster.start_nodes(options, checkpoint);
  }
  const ModelOrigin origin = is_resumed ? LocalModel(directory).get_origin() : ModelOrigin{};
  lock = {};

  cluster.cluster_file_ = std::make_unique<const ClusterFile>(ClusterFile::read(cluster.get_cluster_file_path()));
  const ClusterFile& cluster_file = *cluster.cluster_file_;
  try {
    wait_until_serving(cluster_file, cluster.list_nodes());
  } catch (const Error& error) {
    if (!is_resumed || (error.get_code() != StatusCode::kTimeout && error.get_code() != StatusCode::kDataLoss)) throw;
    record_failed_recovery(directory);
    if (error.get_code() == StatusCode::kTimeout) {
      throw_error(StatusCode::kTimeout,
                  "{}\nThe servers' files are kept. Repeat 'up', and while it waits, follow the advice of: chainps "
                  "status --cluster {}\nIf the files cannot be recovered: {}",
                  error.what(), quote_shell_word(cluster.get_cluster_file_path()),
                  LocalModel(directory).describe_loss());
    }
    throw Error(StatusCode::kDataLoss, LocalModel(directory).describe_loss());
  }
  if (is_resumed && previous->phase == ClusterPhase::kStarted) check_no_interrupted_restore(directory, cluster_file);
  if (checkpoint) load_new_cluster(cluster_file, *checkpoint, kCheckpointTimeout);
  if (is_resumed && previous->options.durability == Durability::kMemory) {
    if (previous->phase == ClusterPhase::kOpening) finish_restore(cluster_file, kCheckpointTimeout);
    // Without a backup, the servers have already outdated their files and admitted workers.
    const ClusterRecord record = read_own_record(directory);
    const bool is_required = !options.allows_unsaved_model && has_recovery_backup(directory, record);
    // If `chainps restore` has loaded the servers meanwhile, its checkpoint has the model, and no failure may undo it.
    if (LocalModel(directory).get_origin() == origin)
      save_recovered_model(directory, cluster_file, record.nodes, is_required);
  }
  before_serving();
  // After `before_serving`, so that the thread inherits the signal mask.
  cluster.etcd_monitor_ = monitor_etcd_members(directory, cluster_file, options.is_detached);
  if (!options.is_temporary && cluster_file.durability == Durability::kMemory)
    cluster.server_monitor_ = monitor_unlinked_servers(directory, cluster_file);
  cluster.complete_start(checkpoint);
  wait_for_all_managers(cluster_file);
  cluster.stops_on_destruction_ = !options.is_detached;
  return cluster;
}

void LocalCluster::resume_nodes(ClusterRecord record, const LocalClusterOptions& options,
                                const std::function<void()>& before_serving) {
  check_original_path(data_directory_, record);
  const bool needs_backup =
      record.options.durability == Durability::kMemory && can_back_up_external_servers(data_directory_, record);
  if (needs_backup) check_no_external_server_runs(data_directory_, record);
  record.launcher = get_current_process();
  record.options.is_launcher_dedicated = options.is_launcher_dedicated;
  record.options.executable = find_executable(options);
  if (options.memory_limit_bytes != 0) set_memory_limit(record, options.memory_limit_bytes);
  for (const uint16_t port : record.ports) planner_->reserve_port(port);
  LocalModel(data_directory_).remove_incomplete_checkpoints();
  record.is_recovering = true;
  for (LocalNode& node : record.nodes) node.process = {};  // See stop_interrupted_recovery().
  record.write(data_directory_);
  stops_on_destruction_ = true;
  bool is_detached = options.is_detached;
  if (needs_backup) {
    create_recovery_backup(data_directory_, record);
  } else if (record.options.durability == Durability::kMemory) {
    // No rollback could include every external server, so the nodes will have the only copy, and must outlive a killed
    // launcher.
    before_serving();
    is_detached = true;
  }
  for (LocalNode& node : record.nodes) spawn_node(data_directory_, record, node, is_detached);
}

void LocalCluster::start_nodes(const LocalClusterOptions& options,
                               const std::optional<CheckpointDirectory>& checkpoint) {
  ClusterRecord record{.options = options, .boot_id = read_boot_id(), .launcher = get_current_process()};
  record.options.executable = find_executable(options);
  record.write(data_directory_);
  remove_node_data(data_directory_);
  record.nodes = planner_->plan_cluster(record.options);
  planner_->record_ports(record);
  stops_on_destruction_ = true;
  for (LocalNode& node : record.nodes) {
    if (node.role == NodeRole::kEtcd) spawn_node(data_directory_, record, node, options.is_detached);
  }
  const ClusterFile cluster = ClusterFile::read(get_cluster_file_path());
  if (checkpoint || !options.is_temporary) wait_for_etcd(cluster, record.nodes);
  if (!options.is_temporary) LocalModel(data_directory_).write_checkpoint_history(cluster);
  // Invariant: no worker is admitted in ClusterPhase::kStarting, because any command may kill such a cluster.
  if (checkpoint) {
    prepare_restore(cluster, *checkpoint, kCheckpointTimeout, /*assumes_stopped=*/true);
  } else if (!options.is_temporary) {
    EtcdClient etcd(cluster, kCheckpointTimeout);
    write_record(etcd, kOwnersKey, kOwnerDuringRestore);
  }
  for (LocalNode& node : record.nodes) {
    if (node.role != NodeRole::kEtcd) spawn_node(data_directory_, record, node, options.is_detached);
  }
}

void LocalCluster::complete_start(const std::optional<CheckpointDirectory>& checkpoint) const {
  const FileDescriptor lock = ClusterRecord::lock(data_directory_);
  ClusterRecord record = read_own_record(data_directory_);
  if (record.launcher != get_current_process() || std::ranges::none_of(record.nodes, is_running_server))
    throw_error(StatusCode::kCancelled, "the cluster in data directory '{}' was stopped", data_directory_.string());
  try {
    // Once the backup is gone, no rollback restores the files of the external servers.
    if (std::exchange(record.stopped_external_count, 0) > 0) record.write(data_directory_);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the write is repeated below, with more free space.
  }
  if (std::exchange(record.is_recovering, false)) {
    remove_recovery_backup(data_directory_, record);  // First, because that frees space.
    record.may_lack_ranges = false;
    record.unused_servers.clear();
    record.external_server_count = 0;
    record.write(data_directory_);
  }
  if (!record.options.is_temporary) reserve_space(data_directory_);
  if (record.phase == ClusterPhase::kStarting) {
    record.phase = ClusterPhase::kOpening;
    record.write(data_directory_);
    if (!record.options.is_temporary) LocalModel(data_directory_).mark_serving(checkpoint, record.options.durability);
  }
  admit_workers(record);
}

void LocalCluster::admit_workers(ClusterRecord& record) const {
  if (record.phase != ClusterPhase::kOpening) return;
  finish_restore(ClusterFile::read(get_cluster_file_path()), kCheckpointTimeout);
  record.phase = ClusterPhase::kStarted;
  record.write(data_directory_);
}

void LocalCluster::stop_interrupted_start(const fs::path& data_directory) {
  if (!fs::exists(data_directory)) return;
  const FileDescriptor lock = ClusterRecord::lock(data_directory);
  std::optional<ClusterRecord> record = try_read_own_record(data_directory);
  if (!record || record->phase != ClusterPhase::kStarting || is_running(record->launcher)) return;
  check_nodes_visible(data_directory, *record);
  LocalCluster(data_directory).end_nodes(*record, /*discards_model=*/false);
}

void LocalCluster::stop_interrupted_recovery(const fs::path& data_directory, pid_t own_launcher) {
  if (!fs::exists(data_directory)) return;
  const FileDescriptor lock = ClusterRecord::lock(data_directory);
  const std::optional<ClusterRecord> record = try_read_own_record(data_directory);
  if (!record || is_running(record->launcher)) return;
  if (record->is_recovering) roll_back_recovery(data_directory, *record);
  // Nodes that end with their launcher exit shortly after it.
  constexpr Duration kNodeExitTimeout = 2s;
  const auto have_nodes_exited = [&] { return std::ranges::none_of(record->nodes, is_running, &LocalNode::process); };
  if (poll_until(have_nodes_exited, kNodeExitTimeout, 10ms) || !record->is_recovering) return;
  // Without a backup, a cluster that has all its nodes may already serve workers.
  const bool has_all_nodes = find_element(record->nodes, ProcessId{}, &LocalNode::process) == nullptr;
  if (has_all_nodes && record->launcher.pid != own_launcher) return;
  stop_servers(record->nodes);
  kill_all_nodes(data_directory, *record);
}

void LocalCluster::record_restore(const fs::path& cluster_file, const CheckpointDirectory& checkpoint) {
  const fs::path data_directory = fs::canonical(cluster_file).parent_path();
  if (!exists(data_directory)) return;
  const FileDescriptor lock = ClusterRecord::lock(data_directory);
  const ClusterRecord record = read_own_record(data_directory);
  if (has_unsaved_model(data_directory, record))
    LocalModel(data_directory).mark_serving(checkpoint, record.options.durability);
}

LocalCluster LocalCluster::attach(const fs::path& data_directory) {
  read_own_record(data_directory);
  return LocalCluster(data_directory);
}

bool LocalCluster::exists(const fs::path& data_directory) {
  const auto record = ClusterRecord::read(data_directory);
  return record && !record->nodes.empty();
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
  check_nodes_visible(data_directory_, record);
  send_signal(get_recorded_node(record, name).process, signal_number);
}

void LocalCluster::kill_node(std::string_view name) const { signal_node(name, SIGKILL); }
void LocalCluster::pause_node(std::string_view name) const { signal_node(name, SIGSTOP); }
void LocalCluster::resume_node(std::string_view name) const { signal_node(name, SIGCONT); }

LocalNode LocalCluster::restart_node(std::string_view name) {
  const FileDescriptor lock = ClusterRecord::lock(data_directory_);
  ClusterRecord record = read_own_record(data_directory_);
  LocalNode& node = get_recorded_node(record, name);
  check_nodes_visible(data_directory_, record);
  check_original_path(data_directory_, record);
  kill_nodes({&node, 1});
  spawn_node(data_directory_, record, node, !stops_on_destruction_);
  return node;
}

LocalNode LocalCluster::add_server(bool is_spare) {
  const FileDescriptor lock = ClusterRecord::lock(data_directory_);
  ClusterRecord record = read_own_record(data_directory_);
  const auto server_count = std::ranges::count(record.nodes, NodeRole::kServer, &LocalNode::role);
  if (server_count == 0) {
    throw_error(StatusCode::kNotFound, "the cluster in data directory '{}' is stopped", data_directory_.string());
  }
  check_nodes_visible(data_directory_, record);
  if (has_recovery_backup(data_directory_, record)) {
    throw_error(StatusCode::kConflict, "the cluster in data directory '{}' is recovering; add a server once it serves",
                data_directory_.string());
  }
  if (!is_spare) ++record.added_server_count;
  LocalNode& node = record.nodes.emplace_back(planner_->plan_server(record.options, server_count, is_spare));
  planner_->record_ports(record);
  spawn_node(data_directory_, record, node, !stops_on_destruction_);
  return node;
}

StopOutcome LocalCluster::stop(const StopOptions& options) {
  follow_renamed_directory();
  // One lock covers the save and the end of the nodes, so that no other cluster can start in between.
  FileDescriptor lock = ClusterRecord::lock(data_directory_);
  ClusterRecord record = read_own_record(data_directory_);
  if (launched_directory_ && record.launcher != get_current_process()) {  // Another process has stopped this cluster.
    stops_on_destruction_ = false;
    return {};
  }
  check_nodes_visible(data_directory_, record);
  if (!options.discards_model) check_no_save_at_original_path(data_directory_, record);
  roll_back_recovery(data_directory_, record);
  const bool needs_checkpoint = record.options.is_temporary
                                    ? record.phase == ClusterPhase::kStarted && !options.output_directory.empty()
                                    : has_unsaved_model(data_directory_, record);
  FinalCheckpoint checkpoint;
  uint32_t stopped_external_count = 0;
  if (needs_checkpoint && !options.discards_model) {
    // The launcher waits for `lock`, and then completes the stop if this process has been killed. One that would not
    // save the model must not be asked yet.
    const auto delegate_stop = [&] {
      if (!record.options.is_temporary && is_at_original_path(data_directory_, record)) ask_launcher_to_stop(record);
    };
    checkpoint =
        take_final_checkpoint(data_directory_, record, options.output_directory, !stops_on_destruction_, delegate_stop);
    if (!checkpoint.directory) stopped_external_count = record_needed_servers(data_directory_, record);
  }
  const ProcessId launcher = ask_launcher_to_stop(record);
  end_nodes(record, options.discards_model);
  stops_on_destruction_ = false;
  if (checkpoint.has_lost_range && !std::exchange(record.may_lack_ranges, true)) record.write(data_directory_);
  if (stopped_external_count > 0) {  // Only now can no manager let their next processes serve.
    record.stopped_external_count = stopped_external_count;
    record.write(data_directory_);
  }
  StopOutcome outcome{.checkpoint = checkpoint.directory};
  if (!outcome.checkpoint) outcome = describe_unsaved_model(data_directory_, record, options.output_directory);
  lock = {};
  wait_for_exit(launcher);
  return outcome;
}

void LocalCluster::end_nodes(ClusterRecord& record, bool discards_model) const {
  kill_all_nodes(data_directory_, record);
  if (!discards_model && is_resumable(data_directory_, record)) return;
  if (record.phase != ClusterPhase::kStopped) {
    for (const fs::path& path : list_external_directories(data_directory_, record)) {
      // Its server may still run, or a supervisor may restart it.
      if (!is_symlink(path)) record.abandoned_directories.insert(path.filename());
    }
    remove_node_data(data_directory_);
  }
  LocalModel model(data_directory_);
  if (discards_model) {
    model.discard_model();
  } else if (has_unsaved_model(data_directory_, record)) {
    model.mark_lost(record.options.durability);
  }
  record.phase = ClusterPhase::kStopped;
  record.nodes.clear();
  record.write(data_directory_);
  if (!discards_model) model.remove_old_checkpoints();
}

}  // namespace chainps

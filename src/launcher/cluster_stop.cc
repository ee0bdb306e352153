#include "launcher/cluster_stop.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <csignal>

#include "base/containers.h"
#include "base/log.h"
#include "checkpoint_tools/save.h"
#include "client/blocking_calls.h"
#include "launcher/node_processes.h"
#include "manager/checkpoint_scheduler.h"
#include "manager/server_stop.h"
#include "os/location.h"
#include "os/polling.h"

namespace chainps {
namespace {

namespace fs = std::filesystem;

// Without progress. The launcher stops because of a signal, and a scheduler sends SIGKILL about 30 s after SIGTERM.
constexpr Duration kSignalledTimeout = 8s;
constexpr Duration kDownTimeout = 30s;
constexpr Duration kStatusTimeout = 1s;
constexpr const char* kStopReserveName = "stop.reserve";
constexpr uint64_t kStopReserveBytes = 16 * kMiB;

/// Whether a checkpoint must wait for processes that have ended or are stopping. They may end at any time, as a
/// scheduler signals all processes of a job.
bool lacks_nodes_for_checkpoint(const ClusterFile& cluster, const ClusterRecord& record) try {
  if (!has_running_node(record, NodeRole::kManager) || !has_running_node(record, NodeRole::kEtcd)) return true;
  const StatusResponse status = fetch_status(cluster, kStatusTimeout);
  const auto is_running_server = [&](const ServerStatus& server) {
    const LocalNode* node = find_element(record.nodes, server.info.name, &LocalNode::name);
    return server.stop_phase == StopPhase::kRunning &&
           (node != nullptr ? is_running(node->process)
                            : server.is_reachable || status.map.is_available(server.info.id));
  };
  if (status.restore) return true;
  if (status.map.ranges.empty()) return !has_running_node(record, NodeRole::kServer);
  return std::ranges::any_of(status.map.ranges, [&](const RangeConfig& range) {
    return std::ranges::none_of(status.servers, [&, ids = range.list_referenced_servers()](const ServerStatus& server) {
      return contains_value(ids, server.info.id) && is_running_server(server);
    });
  });
} catch (const Error&) {
  return false;
}

bool is_cluster_blocked(const ClusterFile& cluster, const ClusterRecord& record) try {
  const StatusResponse status = fetch_status(cluster, kStatusTimeout);
  return !status.store_status.is_ok() || !status.stalled_ranges.empty() || lacks_nodes_for_checkpoint(cluster, record);
} catch (const Error&) {
  return true;
}

/// Restarts the managers and etcd members that have ended, and the servers too if the others cannot serve without them.
/// After a restart of etcd, for example, the managers wait for every server.
void restart_required_nodes(const fs::path& data_directory, const ClusterFile& cluster, ClusterRecord& record) try {
  const auto has_ended = [](const LocalNode& node) { return !is_running(node.process); };
  const auto first_ended_node = std::ranges::find_if(record.nodes, has_ended);  // The servers are the last nodes.
  const bool has_own_server = has_running_node(record, NodeRole::kServer);
  // While etcd runs, the cluster has not crashed as a whole, and only a manager can find servers from `chainps server`.
  if (first_ended_node == record.nodes.end() || !(has_own_server || has_running_node(record, NodeRole::kEtcd))) return;
  const bool restarts_servers =
      has_own_server && (first_ended_node->role == NodeRole::kEtcd || is_cluster_blocked(cluster, record));
  for (LocalNode& node : record.nodes) {
    if (has_ended(node) && (node.role != NodeRole::kServer || restarts_servers))
      spawn_node(data_directory / kClusterFileName, record, node, /*is_detached=*/true);
  }
} catch (const Error& error) {
  write_warning("cannot restart the nodes that have ended: {}", error.what());
}

/// A restore that waits for its servers has no rows yet, and continues at the next start.
bool is_restore_waiting(const ClusterFile& cluster) try {
  const StatusResponse status = fetch_status(cluster, kStatusTimeout);
  return status.restore && status.map.ranges.empty();
} catch (const Error&) {
  return false;
}

/// A server that saves has left the service for good, so `down` starts no save that the disk would refuse.
void check_space_for_saves(const fs::path& data_directory, const ClusterFile& cluster, const ClusterRecord& record) {
  uint64_t required_bytes = kMiB;  // For maps and stop markers.
  uint64_t replaced_bytes = 0;
  uint64_t file_count = 1;
  try {
    for (const ServerStatus& server : fetch_status(cluster, kStatusTimeout).servers) {
      if (!server.is_reachable || find_element(record.nodes, server.info.name, &LocalNode::name) == nullptr) continue;
      if (server.stop_phase != StopPhase::kRunning || record.options.durability == Durability::kDisk) continue;
      for (const ReplicaReport& replica : server.replicas) required_bytes += replica.state_bytes;
      file_count += server.replicas.size();
      for (const auto& entry : fs::directory_iterator(cluster.servers_directory / server.info.name))
        if (entry.path().extension() == ".snapshot" || entry.path().extension() == ".reserve")
          replaced_bytes += entry.file_size();
    }
  } catch (const std::exception&) {
    required_bytes = kMiB;
  }
  struct statvfs disk{};
  if (statvfs(data_directory.c_str(), &disk) != 0 || disk.f_blocks == 0) return;
  const uint64_t free_bytes = disk.f_files > 0 && disk.f_favail < file_count ? 0 : disk.f_bavail * disk.f_frsize;
  if (free_bytes >= kMiB && free_bytes + replaced_bytes >= required_bytes) return;
  throw_error(StatusCode::kIoError, "No space left on device: the servers' saves need {} bytes in {:?}", required_bytes,
              data_directory.native());
}

/// Returns an error if it is not known that the servers have saved the model.
Status stop_servers(const ClusterFile& cluster, const ClusterRecord& record, Duration timeout,
                    std::span<const ServerExit> server_exits) {
  Status status{StatusCode::kUnavailable, has_running_node(record) ? "no manager runs" : "its nodes had crashed"};
  try {
    if (has_running_node(record, NodeRole::kManager)) {
      if (!is_restore_waiting(cluster))
        stop_all_servers(cluster, has_running_node(record, NodeRole::kServer) ? timeout : kSignalledTimeout);
      return {};
    }
  } catch (const Error& error) {
    if (error.get_code() == StatusCode::kIoError) throw;  // A server retries its save, and needs the managers.
    if (is_restore_waiting(cluster)) return {};           // The managers had not noticed it yet.
    status = error.get_status();
  }
  stop_own_servers(record);
  if (status.code == StatusCode::kDataLoss) return status;
  // Without an answer of the managers, the guarantees apply: a crash loses nothing with disk durability, and otherwise
  // a range tolerates replica_count - 1 crashes. A server that exits with 0 has saved its replicas.
  const auto may_have_crashed = [&](const LocalNode& node) {
    const ServerExit* exit = find_element(server_exits, node.process, &ServerExit::process);
    return node.role == NodeRole::kServer && (exit == nullptr || exit->wait_status.get() != 0);
  };
  const size_t crash_count = std::ranges::count_if(record.nodes, may_have_crashed);
  const bool is_saved = record.options.durability == Durability::kDisk ||
                        crash_count < std::min(record.options.replica_count, record.options.server_count);
  return is_saved ? Status{} : status;
}

}  // namespace

fs::path take_checkpoint(const ClusterFile& cluster, const fs::path& directory, Duration timeout,
                         const std::function<bool()>& is_cancelled) {
  if (is_cancelled()) throw_error(StatusCode::kCancelled, "the nodes that it needs are not serving");
  std::stop_source cancellation;
  const std::jthread monitor = start_polling_thread("watch the nodes", [&](const std::stop_token&) {
    if (is_cancelled()) cancellation.request_stop();
  });
  if (!directory.empty()) {
    save_checkpoint(cluster, directory, timeout, cancellation.get_token());
    return resolve_location(directory.native());
  }
  const fs::path path = make_automatic_checkpoint_path(cluster);
  take_periodic_checkpoint(cluster, path, cancellation.get_token(), timeout);
  return path;
}

void reserve_stop_space(const fs::path& data_directory) {
  const FileDescriptor file(
      open((data_directory / kStopReserveName).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, kPrivateFileMode));
  if (fallocate(file.get(), 0, 0, kStopReserveBytes) != 0) release_stop_space(data_directory);
}

void release_stop_space(const fs::path& data_directory) { unlink((data_directory / kStopReserveName).c_str()); }

StopOutcome save_model(const fs::path& data_directory, ClusterRecord& record, const StopOptions& options,
                       std::span<const ServerExit> server_exits) {
  const fs::path& output_directory = options.output_directory;
  const auto is_urgent = [&] { return options.is_urgent && options.is_urgent(); };
  const bool is_started = record.phase == ClusterPhase::kStarting || record.phase == ClusterPhase::kStarted;
  StopOutcome outcome;
  std::string checkpoint_error = "it was not running";
  if (is_started && (record.has_model() || !output_directory.empty())) {
    const ClusterFile cluster = ClusterFile::read(data_directory / kClusterFileName);
    // A signalled launcher starts no process, which the scheduler would kill without a signal of its own.
    const bool is_launcher = record.launcher == get_current_process();
    const Duration timeout = is_launcher ? kSignalledTimeout : kDownTimeout;
    for (const LocalNode& node : record.nodes) send_signal(node.process, SIGCONT);
    std::error_code space_error;
    if (fs::space(data_directory, space_error).available < kStopReserveBytes) release_stop_space(data_directory);
    if (!is_launcher) restart_required_nodes(data_directory, cluster, record);
    try {
      outcome.checkpoint = take_checkpoint(cluster, output_directory, timeout,
                                           [&] { return is_urgent() || lacks_nodes_for_checkpoint(cluster, record); });
    } catch (const Error& error) {
      // A disk that refuses a checkpoint may refuse the saves too, and a stopping server takes no other checkpoint. So
      // `down` lets the user decide. A signal may be followed by SIGKILL, which only the saves survive.
      const StatusCode code = error.get_code();
      const bool is_stalled =
          code == StatusCode::kTimeout || code == StatusCode::kUnavailable || code == StatusCode::kDataLoss;
      if (!is_launcher && code != StatusCode::kCancelled && !(is_stalled && output_directory.empty())) {
        throw_error(code,
                    "the checkpoint failed, so the cluster keeps running: {}. Fix the cause and try again. 'chainps "
                    "down' can also write to another directory with --output, or delete the model with --discard",
                    error.what());
      }
      checkpoint_error = is_urgent() ? "after a signal, the saves could not wait for it" : error.what();
    }
    std::string_view consequence;
    try {
      if (!is_launcher && has_running_node(record, NodeRole::kServer))
        check_space_for_saves(data_directory, cluster, record);
      consequence = ", but may serve no worker";
      if (record.has_model()) outcome.status = stop_servers(cluster, record, timeout, server_exits);
    } catch (const Error& error) {
      throw_error(
          error.get_code(), "the stop is incomplete, so the cluster keeps running{}: {}{}", consequence, error.what(),
          outcome.checkpoint
              ? fmt::format(
                    ". To give up the pushes after the checkpoint {:?}, run 'down --discard', and later 'up --restore'",
                    outcome.checkpoint->native())
              : "");
    }
    if (outcome.status.is_ok()) record.phase = ClusterPhase::kStopped;
    if (outcome.status.is_ok() && !outcome.checkpoint && output_directory.empty())
      outcome.warning = "the model is saved in the servers' files, but in no new checkpoint: " + checkpoint_error;
  }
  if (record.phase == ClusterPhase::kLost) outcome.status = {StatusCode::kDataLoss, "its nodes had crashed"};
  if (!outcome.status.is_ok()) {
    outcome.status.message = fmt::format(
        "the cluster has stopped, but the model may be lost: {}. The next 'chainps up' recovers it from the servers' "
        "files, or says which checkpoint to restore",
        outcome.status.message);
  } else if (!outcome.checkpoint && !output_directory.empty()) {
    outcome.status = make_status(StatusCode::kUnavailable, "the cluster has stopped, but wrote nothing to {:?}: {}",
                                 output_directory.native(), checkpoint_error);
  }
  return outcome;
}

}  // namespace chainps

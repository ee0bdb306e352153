#include "launcher/final_checkpoint.h"

#include <csignal>

#include "base/containers.h"
#include "checkpoint_tools/save.h"
#include "client/blocking_calls.h"
#include "launcher/cluster_directory.h"
#include "launcher/local_model.h"
#include "launcher/node_processes.h"
#include "manager/restore.h"
#include "os/polling.h"

namespace chainps {
namespace {

/// Without progress, if a signal has reached the launcher or a server. A scheduler sends SIGKILL about 30 s after
/// SIGTERM.
constexpr Duration kSignalledTimeout = 8s;
constexpr Duration kStatusTimeout = 2s;

/// Whether a server has exited, and the managers report that they cannot change the map.
bool is_map_blocked(const std::filesystem::path& data_directory, const ClusterRecord& record) try {
  const auto has_exited = [](const LocalNode& node) {
    return node.role == NodeRole::kServer && !is_running(node.process);
  };
  return std::ranges::any_of(record.nodes, has_exited) &&
         !fetch_status(ClusterFile::read(data_directory / kClusterFileName), kStatusTimeout).store_status.is_ok();
} catch (const Error&) {
  return false;
}

bool is_range_reported_lost(const std::filesystem::path& data_directory) try {
  const StatusResponse status = fetch_status(ClusterFile::read(data_directory / kClusterFileName), kSignalledTimeout);
  return std::ranges::any_of(status.map.ranges, &RangeConfig::is_lost);
} catch (const Error&) {
  return false;
}

/// Resumes paused nodes, and restarts the dead ones that a checkpoint may need.
void restart_required_nodes(const std::filesystem::path& data_directory, ClusterRecord& record, bool is_detached) {
  // After a restart of etcd, the managers wait for every server, or for a new process under its name.
  const bool restarts_etcd = std::ranges::any_of(
      record.nodes, [](const LocalNode& node) { return node.role == NodeRole::kEtcd && !is_running(node.process); });
  // Invariant: a server that has saved its memory is never restarted here. It would outdate its files, and a scheduler
  // that is ending the job gives the new process no SIGTERM before its SIGKILL.
  const bool restarts_servers =
      record.options.durability == Durability::kDisk ||
      (count_stop_markers(data_directory, record) == 0 && (restarts_etcd || is_map_blocked(data_directory, record)));
  for (LocalNode& node : record.nodes) {
    if (is_running(node.process)) {
      send_signal(node.process, SIGCONT);
    } else if (node.role != NodeRole::kServer || restarts_servers) {
      spawn_node(data_directory, record, node, is_detached);
    }
  }
}

bool has_running_role(const ClusterRecord& record, NodeRole role) {
  return std::ranges::any_of(record.nodes,
                             [&](const LocalNode& node) { return node.role == role && is_running(node.process); });
}

/// Whether the managers list a live server from `chainps server` that is not stopping. Returns nothing if none answers.
std::optional<bool> has_running_external_server(const std::filesystem::path& data_directory,
                                                const ClusterRecord& record) try {
  if (!has_running_role(record, NodeRole::kManager)) return std::nullopt;
  const StatusResponse status = fetch_status(ClusterFile::read(data_directory / kClusterFileName), kStatusTimeout);
  return std::ranges::any_of(status.servers, [&](const ServerStatus& server) {
    const bool may_be_running = server.is_reachable || status.map.is_available(server.info.id);
    return may_be_running && server.stop_phase == StopPhase::kRunning &&
           find_element(record.nodes, server.info.name, &LocalNode::name) == nullptr;
  });
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

FinalCheckpoint take_final_checkpoint(const std::filesystem::path& data_directory, ClusterRecord& record,
                                      const std::filesystem::path& output_directory, bool is_detached,
                                      const std::function<void()>& before_publication) {
  for (const LocalNode& node : record.nodes) {
    if (node.role != NodeRole::kServer) send_signal(node.process, SIGCONT);
  }
  const bool lacks_own_servers = !has_running_role(record, NodeRole::kServer);
  if (lacks_own_servers && !has_running_external_server(data_directory, record).value_or(false)) return {};
  const auto have_servers_ended = [&](const std::vector<LocalNode>& nodes) {
    return lacks_own_servers ? !has_running_external_server(data_directory, record).value_or(true)
                             : std::ranges::none_of(nodes, is_running_server);
  };
  const size_t initial_marker_count = count_stop_markers(data_directory, record);
  const bool is_launcher = record.launcher == get_current_process();
  // The servers may be exiting after a stop, and those that are restarted here cannot serve without them.
  const std::vector<LocalNode> initial_nodes = record.nodes;
  std::stop_source cancellation;
  try {
    release_space(data_directory);
    restart_required_nodes(data_directory, record, is_detached);
    // A scheduler signals every process of a job, in any order.
    const std::jthread node_monitor = start_polling_thread("watch the nodes", [&](const std::stop_token&) {
      const auto roles = {NodeRole::kManager, NodeRole::kEtcd};
      if (!std::ranges::all_of(roles, std::bind_front(has_running_role, std::cref(record))) ||
          have_servers_ended(initial_nodes) || count_stop_markers(data_directory, record) > initial_marker_count)
        cancellation.request_stop();
    });
    const ClusterFile cluster = ClusterFile::read(data_directory / kClusterFileName);
    const auto save_to = [&](const std::filesystem::path& directory) {
      // The launcher may have died just before it admitted workers.
      if (record.phase == ClusterPhase::kOpening) finish_restore(cluster, kCheckpointTimeout);
      save_checkpoint(cluster, directory, CheckpointKind::kFinal,
                      is_launcher || initial_marker_count > 0 ? kSignalledTimeout : kCheckpointTimeout,
                      cancellation.get_token(), before_publication);
    };
    if (!record.options.is_temporary) return {LocalModel(data_directory).save_model(output_directory, save_to)};
    save_to(output_directory);
    return {absolute(output_directory)};
  } catch (const Error& error) {
    const StatusCode code = error.get_code();
    const bool is_stalled =
        code == StatusCode::kTimeout || code == StatusCode::kUnavailable || code == StatusCode::kDataLoss;
    // An unreadable etcd record is kDataLoss too, although the servers have every row.
    const bool has_lost_range = code == StatusCode::kDataLoss && is_range_reported_lost(data_directory);
    // A lost range may return with the files of its crashed servers, and then needs the state of the live ones too.
    const bool is_stopping = has_lost_range || cancellation.stop_requested() || have_servers_ended(record.nodes) ||
                             (is_stalled && (is_launcher || count_stop_markers(data_directory, record) > 0));
    if (is_stopping && !record.options.is_temporary) {
      stop_servers(record.nodes);
    } else if (!has_lost_range) {
      throw_error(
          code,
          "the final checkpoint failed, so the cluster keeps running: {}. Fix the cause and try again. 'chainps "
          "down' can also write to another directory with --output, or delete the model with --discard",
          error.what());
    }
    return {.has_lost_range = has_lost_range};
  }
}

}  // namespace chainps

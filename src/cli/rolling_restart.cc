#include <memory>

#include "base/containers.h"
#include "cli/commands.h"
#include "cli/drain.h"
#include "cli/options.h"
#include "etcd/membership.h"
#include "launcher/local_cluster.h"
#include "membership/decision/ring_decision.h"

namespace chainps {
namespace {

constexpr Duration kRestartTimeout = 60s;

const ServerRecord* find_server_process(const ClusterMap& map, const LocalNode& node) {
  const auto get_process = [](const ServerRecord& record) { return std::pair(record.info.name, record.info.pid); };
  return find_element(map.servers, std::pair(node.name, static_cast<uint32_t>(node.process.pid)), get_process);
}

/// Whether the member votes and has caught up with a quorum.
bool is_etcd_serving(ClusterFile cluster, const LocalNode& node) {
  std::erase_if(cluster.etcd_endpoints, [&](const std::string& url) { return !url.ends_with(node.address); });
  try {
    return !EtcdMembership(cluster, 0).list_members().empty();
  } catch (const Error&) {
    return false;
  }
}

/// Waits until `node` does its job and no replica remains to be moved. Returns the map at that time.
ClusterMap wait_for_node(ClusterFile cluster, const LocalNode& node) {
  if (node.role == NodeRole::kManager) cluster.managers = {node.address};
  ClusterMap map;
  wait_for_moves(cluster, {kRestartTimeout}, node.name + " and the moves of replicas",
                 [&](const StatusResponse& status) {
                   map = status.map;
                   if (node.role == NodeRole::kServer && find_server_process(map, node) == nullptr) return false;
                   if (node.role == NodeRole::kEtcd && !is_etcd_serving(cluster, node)) return false;
                   return status.is_healthy && status.store_status.is_ok() && has_finished_moves(map);
                 });
  return map;
}

void restart_all_nodes(const std::string& data_directory) {
  LocalCluster local_cluster = LocalCluster::attach(data_directory);
  const ClusterFile cluster = ClusterFile::read(local_cluster.get_cluster_file_path());
  for (const LocalNode& node : local_cluster.list_nodes()) {
    if (!is_running(node.process)) continue;
    const ClusterMap map = wait_for_node(cluster, node);
    if (const ServerRecord* server = find_server_process(map, node)) {
      // A new process would rejoin the ring, which an operator has made this one leave.
      if (server->is_drain_requested || has_crashed(server->state)) continue;
      drain_servers(cluster, {.action = ServerAction::kDrainForRestart, .servers = {server->info.id}},
                    {kRestartTimeout});
    }
    wait_for_node(cluster, local_cluster.restart_node(node.name));
    fmt::print("Restarted {}.\n", node.name);
  }
}

}  // namespace

void add_rolling_restart_command(CLI::App& local_group) {
  const auto data_directory = std::make_shared<std::string>();
  CLI::App& command =
      *local_group.add_subcommand("rolling-restart", "Restart every node in turn, draining each server first");
  add_data_directory_option(command, *data_directory);
  command.callback([data_directory] { restart_all_nodes(*data_directory); });
}

}  // namespace chainps

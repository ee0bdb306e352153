#include "launcher/etcd_supervision.h"

#include <fcntl.h>

#include "base/containers.h"
#include "base/log.h"
#include "etcd/configuration.h"
#include "etcd/member_monitor.h"
#include "launcher/node_processes.h"
#include "os/polling.h"

namespace chainps {
namespace {

/// Limits the rate of a crash loop, and starts no process amid signals to all processes of the cluster.
constexpr Duration kEtcdRestartDelay = 2s;

/// The marker is empty, so that it can be created on a full disk.
std::filesystem::path get_kill_marker_path(const std::filesystem::path& data_directory, const LocalNode& node) {
  return data_directory / kEtcdDirectoryName / fmt::format("{}.{}.killed", node.name, node.process.pid);
}

std::vector<LocalNode*> list_ended_members(const std::filesystem::path& data_directory,
                                           std::optional<ClusterRecord>& record) {
  std::vector<LocalNode*> members;
  if (!record || record->launcher != get_current_process() || std::ranges::none_of(record->nodes, is_running_server))
    return members;
  for (LocalNode& node : record->nodes) {
    if (node.role == NodeRole::kEtcd && !is_running(node.process) &&
        !exists(get_kill_marker_path(data_directory, node)))
      members.push_back(&node);
  }
  return members;
}

void restart_ended_members(const std::filesystem::path& data_directory, bool is_detached,
                           const std::stop_token& stop_token) {
  std::optional<ClusterRecord> record = ClusterRecord::read(data_directory);
  if (list_ended_members(data_directory, record).empty() || !sleep_unless_stopped(stop_token, kEtcdRestartDelay))
    return;
  const FileDescriptor lock = ClusterRecord::lock(data_directory);
  record = ClusterRecord::read(data_directory);
  for (LocalNode* node : list_ended_members(data_directory, record)) {
    spawn_node(data_directory, *record, *node, is_detached);
    write_log("restarted {}, which had ended", node->name);
  }
}

void restart_member(const std::filesystem::path& data_directory, const LocalNode& member, bool is_detached) {
  const FileDescriptor lock = ClusterRecord::lock(data_directory);
  std::optional<ClusterRecord> record = ClusterRecord::read(data_directory);
  LocalNode* node = record ? find_element(record->nodes, member.process, &LocalNode::process) : nullptr;
  if (node == nullptr || !is_running(node->process)) return;
  kill_nodes({node, 1});
  spawn_node(data_directory, *record, *node, is_detached);
}

}  // namespace

std::jthread monitor_etcd_members(const std::filesystem::path& data_directory, const ClusterFile& cluster,
                                  bool is_detached) {
  std::vector<EtcdMemberMonitor> monitors;
  monitors.reserve(kLocalManagerCount);
  for (size_t index = 0; index < kLocalManagerCount; ++index)
    monitors.emplace_back(cluster, index, data_directory / kEtcdDirectoryName / get_etcd_member_name(index));
  const auto check_members = [=](const std::stop_token& stop_token) mutable {
    for (size_t index = 0; index < monitors.size() && !stop_token.stop_requested(); ++index) {
      const std::optional<ClusterRecord> record = ClusterRecord::read(data_directory);
      if (!record || record->launcher != get_current_process()) return;
      const LocalNode* node = find_element(record->nodes, get_etcd_member_name(index), &LocalNode::name);
      if (node != nullptr && is_running(node->process) && monitors[index].check_restart())
        restart_member(data_directory, *node, is_detached);
    }
  };
  return start_polling_thread("monitor etcd", check_members);
}

std::jthread supervise_etcd_members(const std::filesystem::path& data_directory, bool is_detached) {
  return start_polling_thread("restart an etcd member",
                              std::bind_front(restart_ended_members, data_directory, is_detached));
}

void disable_etcd_restart(const std::filesystem::path& data_directory, const LocalNode& node) {
  if (node.role != NodeRole::kEtcd || !is_running(node.process)) return;
  std::ignore = open_file(get_kill_marker_path(data_directory, node), O_WRONLY | O_CREAT);
}

}  // namespace chainps

#include "launcher/etcd_supervision.h"

#include <fcntl.h>

#include <algorithm>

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

/// The nodes of a detached cluster outlive a killed launcher, and its first running manager then takes over.
ProcessId find_supervisor(const ClusterRecord& record) {
  if (is_running(record.launcher) || !record.options.is_detached || record.phase != ClusterPhase::kStarted)
    return record.launcher;
  const auto manager = std::ranges::find_if(
      record.nodes, [](const LocalNode& node) { return node.role == NodeRole::kManager && is_running(node.process); });
  return manager != record.nodes.end() ? manager->process : ProcessId{};
}

std::optional<ClusterRecord> read_supervised_record(const std::filesystem::path& data_directory) {
  std::optional<ClusterRecord> record = ClusterRecord::read(data_directory);
  if (!record || find_supervisor(*record) != get_current_process() ||
      record->directory_id != get_directory_id(data_directory))
    return std::nullopt;
  return record;
}

}  // namespace

std::jthread supervise_etcd_members(const std::filesystem::path& data_directory, bool is_detached) {
  const auto cluster = std::make_shared<const ClusterFile>(ClusterFile::read(data_directory / kClusterFileName));
  std::vector<EtcdMemberMonitor> monitors;
  monitors.reserve(kLocalManagerCount);
  for (size_t index = 0; index < kLocalManagerCount; ++index)
    monitors.emplace_back(*cluster, index, data_directory / kEtcdDirectoryName / get_etcd_member_name(index));
  const auto check_members = [=, cluster = cluster](const std::stop_token& stop_token) mutable {
    for (size_t index = 0; index < monitors.size() && !stop_token.stop_requested(); ++index) {
      std::optional<ClusterRecord> record = read_supervised_record(data_directory);
      if (!record) return;
      const LocalNode member = record->nodes.at(index);  // The members are the first nodes.
      const auto may_restart = [&] {
        return !exists(get_kill_marker_path(data_directory, member)) &&
               (is_running(member.process) || has_running_node(*record, NodeRole::kServer));
      };
      if (!may_restart() || !(is_running(member.process) ? monitors[index].check_restart()
                                                         : sleep_unless_stopped(stop_token, kEtcdRestartDelay))) {
        continue;
      }
      const RecordLock lock = ClusterRecord::lock(data_directory);
      record = read_supervised_record(data_directory);
      if (!record || record->nodes.at(index).process != member.process || !may_restart()) continue;
      kill_nodes({&member, 1});
      spawn_node(data_directory / kClusterFileName, *record, record->nodes[index], is_detached);
      write_log("restarted {}", member.name);
    }
  };
  return start_polling_thread("supervise etcd", check_members);
}

void disable_etcd_restart(const std::filesystem::path& data_directory, const LocalNode& node) {
  if (node.role != NodeRole::kEtcd || !is_running(node.process)) return;
  std::ignore = open_file(get_kill_marker_path(data_directory, node), O_WRONLY | O_CREAT);
}

}  // namespace chainps

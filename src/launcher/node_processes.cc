#include "launcher/node_processes.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/text.h"
#include "checkpoint/manifest.h"
#include "etcd/configuration.h"
#include "launcher/node_planner.h"
#include "os/polling.h"
#include "wire/codec.h"

namespace chainps {
namespace {

namespace fs = std::filesystem;

constexpr const char* kNodeLockFileName = "nodes.lock";
/// The kernel releases the lock of a process, and kills the nodes of a launcher, shortly after its exit.
constexpr Duration kExitDelay = 3s;

/// Like remove_all(), but leaves mount points, their lost+found, checkpoints, and the parent directories of those.
void remove_node_files(const fs::path& path) {
  const std::string name = path.filename();
  if (name == "lost+found" || name == kManifestName || parse_range_file_name(name)) return;
  if (is_directory(symlink_status(path))) {
    for (const fs::path& child : std::vector<fs::path>(fs::directory_iterator(path), {})) remove_node_files(child);
    if (rmdir(path.c_str()) == 0 || errno == ENOTEMPTY || errno == EBUSY) return;
  }
  remove(path);
}

}  // namespace

std::optional<ProcessId> clear_foreign_processes(const fs::path& data_directory, ClusterRecord& record) {
  const bool is_same_boot = std::exchange(record.boot_id, read_boot_id()) == read_boot_id();
  const std::string directory_id = get_directory_id(data_directory);
  const bool is_same_directory = std::exchange(record.directory_id, directory_id) == directory_id;
  record.is_copy = record.is_copy || !is_same_directory;
  if (is_same_directory && is_same_boot) return std::nullopt;
  const bool runs_elsewhere = is_same_boot && has_running_node(record);
  const ProcessId launcher = std::exchange(record.launcher, {});
  for (LocalNode& node : record.nodes) node.process = {};
  return runs_elsewhere ? std::optional(launcher) : std::nullopt;
}

void check_nodes_controllable(const fs::path& data_directory, const ClusterRecord& record) {
  if (has_running_node(record) && record.format_version < kStoredFormatVersion) {
    throw_error(StatusCode::kConflict,
                "a cluster of an earlier release is already running in data directory '{}'; stop it with that release",
                data_directory.string());
  }
  const fs::path path = data_directory / kNodeLockFileName;
  if (has_running_node(record) || !exists(path)) return;
  const FileDescriptor lock = open_file(path, O_RDWR);
  const auto is_visible_or_unused = [&] {
    return flock(lock.get(), LOCK_EX | LOCK_NB) == 0 || !list_processes_with_input(path).empty();
  };
  if (poll_until(is_visible_or_unused, kExitDelay, 50ms)) return;
  throw_error(StatusCode::kConflict,
              "a cluster is already running in data directory '{}', but in another container, on another machine, "
              "as another user or in the original of this copy; control it from there",
              data_directory.string());
}

bool has_running_node(const ClusterRecord& record, std::optional<NodeRole> role) {
  return std::ranges::any_of(record.nodes, [&](const LocalNode& node) {
    return node.role == role.value_or(node.role) && is_running(node.process);
  });
}

void spawn_node(const fs::path& cluster_file, ClusterRecord& record, LocalNode& node, bool is_detached,
                const std::function<void(int wait_status)>& on_exit) {
  const fs::path data_directory = cluster_file.parent_path();
  // A reinstallation may have removed the executable of a running cluster.
  if (!exists(record.options.executable)) record.options.executable = fs::canonical("/proc/self/exe");
  ProcessSpec spec = make_process_spec(cluster_file, record.options, node);
  spec.on_exit = on_exit;
  const FileDescriptor lock = open_file(data_directory / kNodeLockFileName, O_RDONLY | O_CREAT, kPrivateFileMode);
  if (TEMP_FAILURE_RETRY(flock(lock.get(), LOCK_SH)) != 0) throw_errno("cannot lock '{}'", data_directory.string());
  node.process =
      spawn_process(spec, is_detached ? ProcessLifetime::kDetached : ProcessLifetime::kEndsWithCaller, lock.get());
  try {
    record.write(data_directory);
  } catch (const Error&) {
    kill_nodes({&node, 1});
    throw;
  }
}

void stop_own_servers(const ClusterRecord& record) {
  for (const LocalNode& node : record.nodes) {
    if (node.role == NodeRole::kServer) send_signal(node.process, SIGINT);
    send_signal(node.process, SIGCONT);
  }
  for (const LocalNode& node : record.nodes) {
    if (node.role == NodeRole::kServer) wait_for_exit(node.process);
  }
}

void kill_nodes(std::span<const LocalNode> nodes) {
  for (const LocalNode& node : nodes) kill_process_group(node.process);
  for (const LocalNode& node : nodes) wait_for_exit(node.process);
}

void kill_all_nodes(const fs::path& data_directory, const ClusterRecord& record) {
  kill_nodes(record.nodes);
  for (std::vector<ProcessId> processes;
       !(processes = list_processes_with_input(data_directory / kNodeLockFileName)).empty();) {
    for (const ProcessId process : processes) send_signal(process, SIGKILL);
    std::ranges::for_each(processes, wait_for_exit);
  }
  remove(data_directory / kNodeLockFileName);  // A copy of the directory may share it through a hard link.
}

void kill_leftover_processes(const fs::path& data_directory, const ClusterRecord& record) {
  const bool has_launcher = is_running(record.launcher);
  if (!has_launcher && !record.options.is_detached)
    poll_until([&] { return !has_running_node(record); }, kExitDelay, 10ms);
  check_nodes_controllable(data_directory, record);
  if (!has_launcher && record.phase == ClusterPhase::kStarting) stop_own_servers(record);
  if (has_launcher ? has_running_node(record) : has_running_node(record, NodeRole::kServer)) {
    throw_error(StatusCode::kConflict,
                "a cluster is already running in data directory '{}'; stop it with: chainps down --data-dir {}",
                data_directory.string(), quote_shell_word(data_directory));
  }
  kill_all_nodes(data_directory, record);
  if (!record.options.is_launcher_dedicated) return;
  send_signal(record.launcher, SIGKILL);
  wait_for_exit(record.launcher);
}

void remove_node_data(const fs::path& data_directory, const ClusterRecord& record, NodeRole role) {
  const fs::path parent = data_directory / (role == NodeRole::kEtcd ? kEtcdDirectoryName : kServersDirectoryName);
  for (const LocalNode& node : record.nodes) {
    if (node.role == role) remove_node_files(parent / node.name);
  }
}

}  // namespace chainps

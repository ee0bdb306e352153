#include "launcher/node_processes.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <csignal>
#include <functional>

#include "base/containers.h"
#include "base/text.h"
#include "launcher/cluster_directory.h"
#include "launcher/recovery_backup.h"
#include "os/polling.h"

namespace chainps {
namespace {

constexpr const char* kNodeLockFileName = "nodes.lock";
/// The kernel may release the lock of a process shortly after it has stopped listing its descriptors.
constexpr Duration kLockReleaseTimeout = 3s;

std::filesystem::path get_original_directory(const ClusterRecord& record) {
  return record.nodes.front().spec.log_file.parent_path().parent_path();
}

bool has_running_node(const ClusterRecord& record) {
  return std::ranges::any_of(record.nodes, is_running, &LocalNode::process);
}

}  // namespace

std::string read_boot_id() { return read_file("/proc/sys/kernel/random/boot_id"); }

bool is_at_original_path(const std::filesystem::path& data_directory, const ClusterRecord& record) {
  std::error_code error;
  return equivalent(get_original_directory(record), data_directory, error);
}

void check_original_path(const std::filesystem::path& data_directory, const ClusterRecord& record) {
  if (is_at_original_path(data_directory, record)) return;
  throw_error(StatusCode::kConflict, "the cluster in data directory '{}' can recover only at its original path '{}'",
              data_directory.string(), get_original_directory(record).string());
}

void check_no_save_at_original_path(const std::filesystem::path& data_directory, const ClusterRecord& record) {
  if (record.nodes.empty() || is_at_original_path(data_directory, record) || has_running_node(record) ||
      !has_unsaved_model(data_directory, record)) {
    return;
  }
  const std::filesystem::path original = get_original_directory(record);
  if (!has_save_without_cluster_file(original)) return;
  throw_error(StatusCode::kConflict,
              "the data directory was moved while its servers ran, and they have saved the model at its original "
              "path; recover it with: cp -an {0}/. {1}; chainps down --data-dir {1} && chainps up --data-dir {1}",
              quote_shell_word(data_directory), quote_shell_word(original));
}

void clear_foreign_processes(const std::filesystem::path& data_directory, ClusterRecord& record) {
  const auto was_moved_while_running = [&] {
    const std::vector<ProcessId> processes = list_processes_with_input(data_directory / kNodeLockFileName);
    return std::ranges::any_of(record.nodes, [&](const auto& node) { return contains_value(processes, node.process); });
  };
  const std::string boot_id = read_boot_id();
  const bool is_same_boot = record.boot_id.empty() || record.boot_id == boot_id;
  record.boot_id = boot_id;
  if (is_same_boot && !record.nodes.empty() &&
      (is_at_original_path(data_directory, record) || was_moved_while_running())) {
    return;
  }
  record.launcher = {};
  for (LocalNode& node : record.nodes) node.process = {};
}

void check_nodes_visible(const std::filesystem::path& data_directory, const ClusterRecord& record) {
  const std::filesystem::path path = data_directory / kNodeLockFileName;
  if (has_running_node(record) || !exists(path)) return;
  const FileDescriptor lock = open_file(path, O_RDWR);
  const auto is_visible_or_unused = [&] {
    return flock(lock.get(), LOCK_EX | LOCK_NB) == 0 || !list_processes_with_input(path).empty();
  };
  if (poll_until(is_visible_or_unused, kLockReleaseTimeout, 50ms)) return;
  throw_error(StatusCode::kConflict,
              "a cluster is already running in data directory '{}', but in another container, on another machine, "
              "as another user or in the original of this copy; control it from there",
              data_directory.string());
}

bool is_current_process_a_node(const std::filesystem::path& data_directory) {
  std::error_code error;
  return equivalent(data_directory / kNodeLockFileName, "/proc/self/fd/0", error);
}

bool is_running_server(const LocalNode& node) { return node.role == NodeRole::kServer && is_running(node.process); }

void spawn_node(const std::filesystem::path& data_directory, ClusterRecord& record, LocalNode& node, bool is_detached) {
  check_original_path(data_directory, record);
  // A reinstallation may have removed the executable of a running cluster.
  if (!exists(record.options.executable)) record.options.executable = std::filesystem::canonical("/proc/self/exe");
  node.spec.arguments.front() = record.options.executable;
  const FileDescriptor lock = open_file(data_directory / kNodeLockFileName, O_RDONLY | O_CREAT, kPrivateFileMode);
  if (TEMP_FAILURE_RETRY(flock(lock.get(), LOCK_SH)) != 0) throw_errno("cannot lock '{}'", data_directory.string());
  node.process =
      spawn_process(node.spec, is_detached ? ProcessLifetime::kDetached : ProcessLifetime::kEndsWithCaller, lock.get());
  // With a manager, their next processes can outdate their files, unless a rollback restores those.
  if (!has_recovery_backup(data_directory, record)) record.stopped_external_count = 0;
  try {
    record.write(data_directory);
  } catch (const Error&) {
    kill_nodes({&node, 1});
    throw;
  }
}

void stop_servers(std::vector<LocalNode> nodes) {
  std::erase_if(nodes, std::not_fn(is_running_server));
  for (const LocalNode& node : nodes) {
    send_signal(node.process, SIGINT);
    send_signal(node.process, SIGCONT);
  }
  for (const LocalNode& node : nodes) wait_for_exit(node.process);
}

void kill_nodes(std::span<const LocalNode> nodes) {
  for (const LocalNode& node : nodes) kill_process_group(node.process);
  for (const LocalNode& node : nodes) wait_for_exit(node.process);
}

void kill_all_nodes(const std::filesystem::path& data_directory, const ClusterRecord& record) {
  kill_nodes(record.nodes);
  for (std::vector<ProcessId> processes;
       !(processes = list_processes_with_input(data_directory / kNodeLockFileName)).empty();) {
    for (const ProcessId process : processes) send_signal(process, SIGKILL);
    std::ranges::for_each(processes, wait_for_exit);
  }
  remove(data_directory / kNodeLockFileName);  // A copy of the directory may share it through a hard link.
}

void kill_leftover_processes(const std::filesystem::path& data_directory, const ClusterRecord& record) {
  check_nodes_visible(data_directory, record);
  const bool may_have_served =
      record.options.is_temporary ? record.phase >= ClusterPhase::kOpening : has_unsaved_model(data_directory, record);
  if (has_running_node(record) && (may_have_served || is_running(record.launcher))) {
    throw_error(StatusCode::kConflict,
                "a cluster is already running in data directory '{}'; stop it with: chainps down --data-dir {}",
                data_directory.string(), quote_shell_word(data_directory));
  }
  kill_all_nodes(data_directory, record);
  if (!record.options.is_launcher_dedicated) return;
  send_signal(record.launcher, SIGKILL);
  wait_for_exit(record.launcher);
}

}  // namespace chainps

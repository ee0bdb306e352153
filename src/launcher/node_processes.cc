#include "launcher/node_processes.h"

#include <algorithm>
#include <csignal>
#include <functional>

namespace chainps {

bool is_running_server(const LocalNode& node) { return node.role == NodeRole::kServer && is_running(node.process); }

void spawn_node(LocalNode& node, bool is_detached) {
  node.process = spawn_process(node.spec, is_detached ? ProcessLifetime::kDetached : ProcessLifetime::kEndsWithCaller);
}

void stop_servers(std::vector<LocalNode> nodes) {
  std::erase_if(nodes, std::not_fn(is_running_server));
  for (const LocalNode& node : nodes) send_signal(node.process, SIGINT);
  for (const LocalNode& node : nodes) wait_for_exit(node.process);
}

void kill_nodes(std::span<const LocalNode> nodes) {
  for (const LocalNode& node : nodes) kill_process_group(node.process);
  for (const LocalNode& node : nodes) wait_for_exit(node.process);
}

void kill_orphaned_launcher(const ClusterRecord& record) {
  if (!record.options.is_launcher_dedicated || std::ranges::any_of(record.nodes, is_running, &LocalNode::process))
    return;
  send_signal(record.launcher, SIGKILL);
  wait_for_exit(record.launcher);
}

}  // namespace chainps

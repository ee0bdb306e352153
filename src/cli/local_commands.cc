#include <functional>
#include <memory>

#include "cli/commands.h"
#include "cli/options.h"
#include "launcher/local_cluster.h"

namespace chainps {
namespace {

struct LocalArguments {
  std::string data_directory;
  std::vector<std::string> node_names;
  bool is_spare = false;
};

using NodeAction = std::function<void(LocalCluster&, std::string_view name)>;

/// The command applies each of `actions` to all nodes before it applies the next.
void add_node_action(CLI::App& group, const std::string& name, const std::string& description,
                     const std::vector<NodeAction>& actions) {
  const auto arguments = std::make_shared<LocalArguments>();
  CLI::App& command = *group.add_subcommand(name, description);
  command.add_option("NODE", arguments->node_names, "Such as server-0, manager-1 or etcd-2")->required();
  add_data_directory_option(command, arguments->data_directory);
  command.callback([arguments, actions] {
    LocalCluster cluster = LocalCluster::attach(arguments->data_directory);
    // An unknown name must fail the command before it affects any node.
    for (const std::string& node_name : arguments->node_names) std::ignore = cluster.get_node(node_name);
    for (const NodeAction& action : actions) {
      for (const std::string& node_name : arguments->node_names) action(cluster, node_name);
    }
  });
}

void wait_for_node_exit(const LocalCluster& cluster, std::string_view name) {
  wait_for_exit(cluster.get_node(name).process);
}

}  // namespace

void add_local_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("local", "Control the nodes of a cluster that 'up' started");
  group.require_subcommand(1);
  add_node_action(group, "kill", "Crash nodes with SIGKILL", {&LocalCluster::kill_node, wait_for_node_exit});
  add_node_action(group, "pause", "Pause nodes with SIGSTOP", {&LocalCluster::pause_node});
  add_node_action(group, "resume", "Resume paused nodes", {&LocalCluster::resume_node});
  add_node_action(group, "restart", "Crash nodes and start them again at the same address",
                  {&LocalCluster::restart_node});
  add_rolling_restart_command(group);

  const auto arguments = std::make_shared<LocalArguments>();
  CLI::App& command = *group.add_subcommand("add-server", "Start one more server, and print its name");
  add_data_directory_option(command, arguments->data_directory);
  command.add_flag("--spare", arguments->is_spare, "Keep it idle until a server fails");
  command.callback([arguments] {
    fmt::print("{}\n", LocalCluster::attach(arguments->data_directory).add_server(arguments->is_spare).name);
  });
}

}  // namespace chainps

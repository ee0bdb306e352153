#include <memory>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/termination.h"
#include "manager/manager_process.h"
#include "server/server_process.h"

namespace chainps {
namespace {

/// Makes `command` run a Process until a termination signal. Returns the options for the caller to bind.
template <class Process, class Options>
Options& configure_node_command(CLI::App& command) {
  const auto cluster_file = std::make_shared<std::string>();
  const auto options = std::make_shared<Options>();
  add_cluster_option(command, *cluster_file);
  command.callback([cluster_file, options] {
    options->cluster = ClusterFile::read(*cluster_file);
    const TerminationSignals signals;
    const Process process(*options);
    signals.wait_for_signal();
  });
  return *options;
}

CLI::Option* add_address_option(CLI::App& command, const std::string& name, std::string& address,
                                const std::string& description) {
  return command.add_option(name, address, description)->type_name("HOST:PORT");
}

void add_server_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("server", "Run one server");
  auto& options = configure_node_command<ServerProcess, ServerOptions>(command);
  add_address_option(command, "--listen", options.listen_address, "Address to listen on")->required();
  add_address_option(command, "--advertise", options.advertised_address,
                     "Address at which other machines reach this server (default: --listen)");
  command.add_option("--name", options.name, "Name in status and logs (default: the advertised address)");
  command.add_option("--failure-domain", options.failure_domain,
                     "Label, such as a rack, that a range's replicas avoid sharing (default: the advertised host)");
  command.add_flag("--spare", options.is_spare, "Stay idle until a server fails");
  add_server_resource_options(command, options.thread_count, options.memory_limit_bytes);
}

void add_manager_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("manager", "Run one configuration manager");
  auto& options = configure_node_command<ManagerProcess, ManagerOptions>(command);
  command.add_option("--index", options.manager_index, "Index of this manager in the cluster file, from 0")
      ->type_name("N")
      ->required();
  add_address_option(command, "--listen", options.listen_address,
                     "Address to listen on (default: its address in the cluster file)");
  ManagerSettings& settings = options.settings;
  add_ring_options(command, settings.server_count, settings.range_count, settings.replica_count);
}

}  // namespace

void add_node_commands(CLI::App& app) {
  add_server_command(app);
  add_manager_command(app);
}

}  // namespace chainps

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/options.h"
#include "manager/server_stop.h"

namespace chainps {
namespace {

void run_stop(const ClusterArguments& target) {
  stop_all_servers(ClusterFile::read(target.cluster_file), target.timeout);
  fmt::print("The servers have saved the model and stopped. To continue, start them on the same data directories.\n");
}

}  // namespace

void add_stop_command(CLI::App& app) {
  add_cluster_command(app, "stop", "Make every server save its replicas to its data directory, and exit", run_stop);
}

}  // namespace chainps

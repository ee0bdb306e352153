#include <memory>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/status_report.h"

namespace chainps {

void add_status_command(CLI::App& app) {
  const auto is_json = std::make_shared<bool>(false);
  const auto print_status = [is_json](const ClusterArguments& arguments) {
    const StatusReport report = fetch_status_report(arguments.cluster_file, arguments.timeout);
    fmt::print("{}", *is_json ? format_status_json(report) : format_status_text(report));
  };
  CLI::App& command = add_cluster_command(app, "status", "Show a cluster's health, servers and ranges", print_status);
  command.add_flag("--json", *is_json, "Print JSON, with every range");
}

}  // namespace chainps

#include <unistd.h>

#include <memory>
#include <thread>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/status_report.h"
#include "cli/training_status.h"

namespace chainps {
namespace {

struct StatusArguments {
  bool is_json = false;
  bool is_watching = false;
  bool waits_for_health = false;
  TrainingStatusOptions training;
};

std::string complete_status_output(const StatusReport& report, const StatusArguments& arguments, Duration timeout) {
  const nlohmann::ordered_json training = fetch_training_status(report, arguments.training, timeout);
  return arguments.is_json ? format_status_json(report, training)
                           : format_status_text(report) + format_training_status(training);
}

std::string fetch_status_output(const ClusterArguments& cluster, const StatusArguments& arguments) {
  return complete_status_output(fetch_status_report(cluster.cluster_file, cluster.timeout), arguments, cluster.timeout);
}

/// Prints each change, until a signal arrives or the output is closed. Outlasts an outage of the managers.
void watch_status(const ClusterArguments& cluster, const StatusArguments& arguments) {
  constexpr const char* kClearScreen = "\x1b[H\x1b[2J";
  const char* separator = isatty(STDOUT_FILENO) != 0 ? kClearScreen : "\n";
  for (std::string previous_output;; std::this_thread::sleep_for(1s)) {
    std::string output;
    try {
      output = fetch_status_output(cluster, arguments);
    } catch (const Error& error) {
      if (error.get_status().code != StatusCode::kTimeout) throw;
      fmt::print(stderr, "{}{}\n", separator, error.what());
    }
    if (std::exchange(previous_output, output) != output && !output.empty()) fmt::print("{}{}", separator, output);
    if (std::fflush(stdout) != 0) return;
  }
}

/// Like `healthy` in the output, it does not wait for a balanced ring.
void wait_for_health(const ClusterArguments& cluster, const StatusArguments& arguments, bool has_timeout) {
  const TimePoint deadline = has_timeout ? TimePoint::clock::now() + cluster.timeout : TimePoint::max();
  for (;; std::this_thread::sleep_for(200ms)) {
    const bool is_last = TimePoint::clock::now() >= deadline;
    try {
      const StatusReport report = fetch_status_report(cluster.cluster_file, 2s);
      if (!report.response.is_healthy && !is_last) continue;
      fmt::print("{}", complete_status_output(report, arguments, cluster.timeout));
      if (report.response.is_healthy) return;
      throw_error(StatusCode::kTimeout, "the cluster is not healthy after --timeout {} s", cluster.timeout / 1s);
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kTimeout || is_last) throw;
    }
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto arguments = std::make_shared<StatusArguments>();
  const auto print_status = [arguments, &app](const ClusterArguments& cluster) {
    if (arguments->waits_for_health) {
      wait_for_health(cluster, *arguments, app.get_subcommand("status")->count("--timeout") > 0);
    } else if (arguments->is_watching) {
      watch_status(cluster, *arguments);
    } else {
      fmt::print("{}", fetch_status_output(cluster, *arguments));
    }
  };
  CLI::App& command = add_cluster_command(app, "status", "Show a cluster's health, servers and ranges", print_status);
  command.add_flag("--json", arguments->is_json, "Print JSON, with every range");
  command.add_flag("--tables", arguments->training.lists_tables, "Add each table's rows, rates and gradient norm");
  command.add_flag("--workers", arguments->training.lists_workers, "Add each worker's step, latencies and metrics");
  command.add_flag("--watch", arguments->is_watching, "Refresh every second");
  command
      .add_flag("--wait", arguments->waits_for_health,
                "Wait until it is healthy, for at most --timeout if that is given")
      ->excludes("--watch");
}

}  // namespace chainps

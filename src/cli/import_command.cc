#include <fmt/format.h>

#include <map>
#include <memory>

#include "base/error.h"
#include "checkpoint_tools/save.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "client/blocking_calls.h"
#include "os/polling.h"
#include "safetensors/import.h"

namespace chainps {
namespace {

constexpr Duration kMemoryReportTimeout = 30s;

std::map<std::string, Optimizer> list_optimizers(float learning_rate) {
  std::map<std::string, Optimizer> optimizers;
  for (const Optimizer& optimizer : {Optimizer::make_sgd(learning_rate), Optimizer::make_adagrad(learning_rate),
                                     Optimizer::make_rowwise_adagrad(learning_rate),
                                     Optimizer::make_adam(learning_rate), Optimizer::make_ftrl(learning_rate)}) {
    optimizers.emplace(get_optimizer_name(optimizer.kind), optimizer);
  }
  return optimizers;
}

struct ImportArguments {
  std::string path;
  std::vector<std::string> selections;
  std::string optimizer_name;
  float learning_rate = 0;
};

/// Returns a status in which every member has reported its memory since this call began.
StatusResponse fetch_memory_status(const ClusterArguments& arguments) {
  const ClusterFile cluster = ClusterFile::read(arguments.cluster_file);
  // Members apply an entry shortly after its reply, and an older heartbeat may still be in flight.
  const auto min_report_time = std::chrono::steady_clock::now() + kHeartbeatInterval;
  StatusResponse status;
  const auto fetch_current_status = [&] {
    const Duration max_silence = std::chrono::steady_clock::now() - min_report_time;
    status = fetch_status(cluster, arguments.timeout);
    return std::ranges::all_of(status.servers, [&](const ServerStatus& server) {
      const auto has_server = [&](const RangeConfig& range) { return range.has_member(server.info.id); };
      return (server.is_reachable && server.silence < max_silence) ||
             std::ranges::none_of(status.map.ranges, has_server);
    });
  };
  if (!poll_until(fetch_current_status, std::min(arguments.timeout, kMemoryReportTimeout), kHeartbeatInterval)) {
    throw_error(StatusCode::kTimeout, "a server that holds a range does not report its memory: see chainps status");
  }
  return status;
}

void run_import(const ImportArguments& arguments, const ClusterArguments& cluster) {
  ImportOptions options{arguments.selections};
  if (!arguments.optimizer_name.empty())
    options.optimizer = list_optimizers(arguments.learning_rate).at(arguments.optimizer_name);
  const TensorReader reader(arguments.path);
  Client client = Client::connect(cluster.cluster_file, {.timeout = cluster.timeout});
  import_tensors(
      client, reader, options, [&] { return fetch_memory_status(cluster); },
      [](const std::string& line) { fmt::print("{}\n", line); });
}

}  // namespace

void add_import_command(CLI::App& app) {
  const auto arguments = std::make_shared<ImportArguments>();
  CLI::App& command = add_cluster_command(
      app, "import", "Assign the tensors of a safetensors file to tables",
      [arguments](const ClusterArguments& cluster) { run_import(*arguments, cluster); }, kCheckpointTimeout);
  command.add_option("file", arguments->path, "A safetensors file, the index of a sharded one, or their directory")
      ->type_name("PATH|URL")
      ->required();
  command
      .add_option("--tensor", arguments->selections,
                  "Import only this tensor; repeatable (default: all, each to the table of its name)")
      ->type_name("KEY[=TABLE]")
      ->allow_extra_args(false);
  CLI::Option* learning_rate = command.add_option("--learning-rate", arguments->learning_rate, "Of --optimizer");
  CLI::Option* optimizer =
      command.add_option("--optimizer", arguments->optimizer_name, "For the tables that do not exist yet");
  optimizer->check(CLI::IsMember(list_optimizers(0)))->needs(learning_rate->needs(optimizer));
}

}  // namespace chainps

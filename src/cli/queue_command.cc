#include <nlohmann/json.hpp>

#include <cmath>
#include <fstream>

#include "base/error.h"
#include "chainps/shard_queue.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/text_table.h"
#include "os/ids_file.h"

namespace chainps {
namespace {

constexpr std::array<const char*, 3> kShardStateNames = {"pending", "leased", "failed"};

struct QueueArguments {
  std::string name;
  std::vector<std::string> shard_names;
  std::string shards_file;
  double lease_timeout_s = to_seconds(QueueOptions{}.lease_timeout);
  uint32_t max_attempt_count = QueueOptions{}.max_attempt_count;
  bool is_endless = false;
  bool prints_json = false;
};

std::vector<std::string> collect_shard_names(const QueueArguments& arguments) {
  std::vector<std::string> names = arguments.shard_names;
  if (arguments.shards_file.empty()) {
    if (names.empty()) throw_error(StatusCode::kInvalidArgument, "give the names of shards, or --shards-file");
    return names;
  }
  std::ifstream file(arguments.shards_file == "-" ? "/dev/stdin" : arguments.shards_file);
  std::ranges::move(parse_shards_file(file, arguments.shards_file), std::back_inserter(names));
  return names;
}

nlohmann::ordered_json convert_progress(const std::string& name, const QueueProgress& progress) {
  auto shards = nlohmann::ordered_json::array();
  for (const ShardProgress& shard : progress.shards) {
    shards.push_back({{"name", shard.name},
                      {"state", kShardStateNames.at(static_cast<size_t>(shard.state))},
                      {"batch_index", shard.batch_index},
                      {"worker_hash", fmt::format("{:016x}", shard.worker_hash)},
                      {"failure_count", shard.failure_count},
                      {"last_error", shard.last_error}});
  }
  return {{"name", name},
          {"shard_count", progress.shard_count},
          {"pending_count", progress.pending_count},
          {"leased_count", progress.leased_count},
          {"completed_count", progress.completed_count},
          {"skipped_count", progress.skipped_count},
          {"failed_count", progress.failed_count},
          {"is_sealed", progress.is_sealed},
          {"is_finished", progress.is_finished},
          {"shards", shards}};
}

void print_progress(const std::string& name, const QueueProgress& progress) {
  const char* unfinished_state = progress.is_sealed ? "sealed" : "open";
  fmt::print("Queue {:?} is {}, with {} shards: {} completed, {} leased, {} pending, {} skipped, {} failed.\n", name,
             progress.is_finished ? "finished" : unfinished_state, progress.shard_count, progress.completed_count,
             progress.leased_count, progress.pending_count, progress.skipped_count, progress.failed_count);
  std::vector<Row> rows{{"SHARD", "STATE", "BATCH", "FAILURES", "LAST ERROR"}};
  for (const ShardProgress& shard : progress.shards) {
    rows.push_back({replace_control_characters(shard.name), kShardStateNames.at(static_cast<size_t>(shard.state)),
                    std::to_string(shard.batch_index), std::to_string(shard.failure_count),
                    replace_control_characters(shard.last_error)});
  }
  fmt::print("{}", format_table(rows));
}

void run_queue_status(Client& client, const QueueArguments& arguments) {
  const auto names = arguments.name.empty() ? ShardQueue::list_names(client) : std::vector{arguments.name};
  auto documents = nlohmann::ordered_json::array();
  for (const std::string& name : names) {
    const QueueProgress progress = ShardQueue::open(client, name).get_progress();
    if (!arguments.prints_json) print_progress(name, progress);
    documents.push_back(convert_progress(name, progress));
  }
  if (arguments.prints_json) {
    const auto& document = arguments.name.empty() ? documents : documents.front();
    fmt::print("{}\n", document.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  } else if (names.empty()) {
    fmt::print("The cluster has no queue.\n");
  }
}

void run_queue_create(Client& client, const QueueArguments& arguments) {
  if (std::isnan(arguments.lease_timeout_s)) {
    throw_error(StatusCode::kInvalidArgument, "--lease-timeout must be a number of seconds, got nan");
  }
  const std::chrono::duration<double> timeout(arguments.lease_timeout_s);
  ShardQueue::create(client, arguments.name,
                     {std::chrono::round<std::chrono::milliseconds>(timeout), arguments.max_attempt_count});
}

void run_queue_add(Client& client, const QueueArguments& arguments) {
  const std::vector<std::string> names = collect_shard_names(arguments);
  const uint64_t added_count = ShardQueue::open(client, arguments.name).add_shards(names, arguments.is_endless);
  fmt::print("Added {} shards; the queue already had {}.\n", added_count, names.size() - added_count);
}

}  // namespace

void add_queue_command(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("queue", "Manage the shard queues of streams")->require_subcommand(1);
  const auto arguments = std::make_shared<QueueArguments>();
  const auto add_action = [&](const std::string& name, const std::string& description,
                              void (*run)(Client&, const QueueArguments&)) -> CLI::App& {
    CLI::App& command =
        add_cluster_command(group, name, description, [arguments, run](const ClusterArguments& cluster) {
          Client client = Client::connect(cluster.cluster_file, {.timeout = cluster.timeout});
          run(client, *arguments);
          client.close();
        });
    command.add_option("QUEUE", arguments->name, "The name of the queue")->required(name != "status");
    return command;
  };
  const auto add_shard_options = [&](CLI::App& command) -> CLI::App& {
    command.add_option("SHARD", arguments->shard_names, "The names of shards");
    command.add_option("--shards-file", arguments->shards_file, "Has one name per line; - is standard input");
    return command;
  };

  add_action("status", "Show the progress of a queue, or of all", run_queue_status)
      .add_flag("--json", arguments->prints_json, "Print JSON");
  CLI::App& create = add_action("create", "Create a queue", run_queue_create);
  create.add_option("--lease-timeout", arguments->lease_timeout_s, "Seconds without progress before a takeover")
      ->check(CLI::Range(0.001, 3e7))
      ->capture_default_str();
  add_count_option(create, "--max-attempts", arguments->max_attempt_count, 1, UINT32_MAX,
                   "Attempts without progress before a shard fails");
  add_shard_options(add_action("add", "Append the shards that the queue has never had", run_queue_add))
      .add_flag("--endless", arguments->is_endless, "Workers take turns at these shards");
  add_shard_options(add_action("skip", "End shards where they are", [](Client& client, const QueueArguments& values) {
    ShardQueue::open(client, values.name).skip_shards(collect_shard_names(values));
  }));
  add_shard_options(add_action("retry", "Requeue failed shards", [](Client& client, const QueueArguments& values) {
    ShardQueue::open(client, values.name).retry_shards(collect_shard_names(values));
  }));
  add_action("seal", "End the stream after its current shards",
             [](Client& client, const QueueArguments& values) { ShardQueue::open(client, values.name).seal(); });
  add_action("drop", "Delete a queue and its positions",
             [](Client& client, const QueueArguments& values) { ShardQueue::drop(client, values.name); });
}

}  // namespace chainps

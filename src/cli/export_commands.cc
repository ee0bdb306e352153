#include <fmt/ranges.h>

#include <memory>
#include <thread>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/termination.h"
#include "serving/publisher.h"

namespace chainps {
namespace {

void print_export_line(const std::string& line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

void add_export_options(CLI::App& command, ExportOptions& options) {
  command
      .add_option("--table", options.selection.table_names,
                  "Only this table, or the tensors of this Dense module; repeatable (default: all)")
      ->type_name("NAME")
      ->allow_extra_args(false);
  command.add_option("--job", options.selection.job_names, "Add this PyTorch job's local layers; repeatable")
      ->type_name("NAME")
      ->allow_extra_args(false);
  const std::vector<std::string> type_names(kValueTypeNames.begin(), kValueTypeNames.end());
  const auto set_type = [&options](const std::string& name) {
    options.value_type = static_cast<ValueType>(std::ranges::find(kValueTypeNames, name) - kValueTypeNames.begin());
  };
  command.add_option_function<std::string>("--dtype", set_type, "Of the sparse tables' values (default: float32)")
      ->check(CLI::IsMember(type_names))
      ->type_name("TYPE");
  command
      .add_option("--max-shard-size", options.max_shard_bytes,
                  "Write files of at most this size, such as 5GB, and an index (default: one file)")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))
      ->type_name("SIZE");
}

struct ExportArguments {
  std::string checkpoint;
  std::string output;
  ExportOptions options{.report_progress = print_export_line};
};

void run_export(const ExportArguments& arguments) {
  const CheckpointDirectory checkpoint(arguments.checkpoint);
  const TableSelection& selection = arguments.options.selection;
  std::vector<TableSpec> tables;
  std::vector<std::string> job_names;
  for (const TableRecord& table : checkpoint.get_manifest().tables) {
    tables.push_back(table.spec);
    if (const auto name = find_job_name(table.spec.name)) job_names.push_back(*name);
  }
  selection.check_names(tables, arguments.checkpoint);
  if (selection.job_names.empty() && selection.table_names.empty() && !job_names.empty()) {
    print_export_line(fmt::format("The local layers of the jobs {} are omitted; --job adds them.", job_names));
  }
  print_export_line("Exported " + export_checkpoint(checkpoint, arguments.output, arguments.options).path);
}

struct PublishArguments {
  uint32_t interval_s = 60;
  uint32_t full_interval_s = 3600;
  uint32_t version_count = 0;
  PublishOptions options{.export_options = {.report_progress = print_export_line}};
};

void run_publish(const PublishArguments& arguments, const ClusterArguments& cluster) {
  const TerminationSignals signals;
  std::stop_source stop_source;
  const std::jthread signal_thread([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested() && !signals.try_take_signal()) signals.wait_for_pending_signal(100ms);
    stop_source.request_stop();
  });
  PublishOptions options = arguments.options;
  options.interval = arguments.interval_s * 1s;
  options.full_interval = arguments.full_interval_s * 1s;
  options.version_count = arguments.version_count == 0 ? UINT64_MAX : arguments.version_count;
  options.timeout = cluster.timeout;
  options.export_options.stop_token = stop_source.get_token();
  publish_versions(ClusterFile::read(cluster.cluster_file), options);
}

void add_publish_command(CLI::App& app) {
  const auto arguments = std::make_shared<PublishArguments>();
  CLI::App& command = add_cluster_command(
      app, "publish", "Keep exporting the model's changes for serving processes",
      [arguments](const ClusterArguments& cluster) { run_publish(*arguments, cluster); }, kCheckpointTimeout);
  command.add_option("--output", arguments->options.location, "A new directory, or that of an earlier publisher")
      ->type_name("DIR|URL")
      ->required();
  add_count_option(command, "--interval", arguments->interval_s, 1, UINT32_MAX, "Seconds between versions");
  add_count_option(command, "--full-interval", arguments->full_interval_s, 1, UINT32_MAX,
                   "Seconds between full versions");
  add_count_option(command, "--count", arguments->version_count, 1, UINT32_MAX,
                   "Exit after this many versions (default: run until a signal)")
      ->default_str("");
  add_export_options(command, arguments->options.export_options);
}

}  // namespace

void add_export_commands(CLI::App& app) {
  const auto arguments = std::make_shared<ExportArguments>();
  CLI::App& command = *app.add_subcommand("export", "Convert a checkpoint to safetensors files");
  command.add_option("checkpoint", arguments->checkpoint, "The checkpoint's directory")
      ->type_name("DIR|URL")
      ->required();
  command.add_option("--output", arguments->output, "A new or empty directory for model.safetensors")
      ->type_name("DIR|URL")
      ->required();
  add_export_options(command, arguments->options);
  command.callback([arguments] { run_export(*arguments); });
  add_publish_command(app);
}

}  // namespace chainps

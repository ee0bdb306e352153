#include <CLI/CLI.hpp>

#include <fstream>
#include <memory>
#include <sstream>

#include "bench/capacity_search.h"
#include "bench/demo_workload.h"
#include "bench/fault_impact.h"
#include "bench/progress.h"
#include "bench/report.h"
#include "bench/spans.h"
#include "bench/waiting.h"
#include "bench/worker_process.h"
#include "bench/workload_run.h"
#include "cli/commands.h"
#include "os/file.h"
#include "os/resources.h"

namespace chainps {
namespace {

struct BenchArguments {
  std::filesystem::path workload_file;
  std::vector<std::string> assignments;
  bench::TestbedOptions testbed;
  bench::RunOptions run;
  bench::CheckOptions check;
  bool finds_capacity = false;
  std::filesystem::path report_file;
  std::filesystem::path history_file;
  std::vector<std::filesystem::path> checked_history_files;
};

/// Shards may be numbered from 0 or from 1, so I = N is shard 0.
CLI::Option* add_shard_option(CLI::App& command, bench::Shard& shard, const std::string& description) {
  const auto parse_shard = [&shard](const std::string& text) {
    std::istringstream stream(text);
    int index = 0;
    int count = 0;
    if (!(stream >> index && stream.get() == '/' && stream >> count && stream.eof()) || count < 1 || index < 0 ||
        index > count) {
      throw CLI::ValidationError("--shard", "expected I/N with 0 <= I < N, got " + text);
    }
    shard = {static_cast<uint32_t>(index % count), static_cast<uint32_t>(count)};
  };
  return command.add_option_function<std::string>("--shard", parse_shard, description)->type_name("I/N");
}

void add_report_option(CLI::App& command, BenchArguments& arguments) {
  command.add_option("--report", arguments.report_file, "Write the report, as JSON, to this file")->type_name("FILE");
}

void add_set_option(CLI::App& command, BenchArguments& arguments) {
  command.add_option("--set", arguments.assignments, "Replace a top-level key of the workload")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
}

void add_keep_tables_option(CLI::App& command, BenchArguments& arguments) {
  command.add_flag("--keep-tables", arguments.check.keeps_tables,
                   "Leave the run's tables in the cluster after the check");
}

/// An output file is written last, so a wrong path must not be what loses a long run.
void prepare_output_file(const std::filesystem::path& file) {
  if (is_directory(file)) throw_error(StatusCode::kInvalidArgument, "output file {:?} is a directory", file.native());
  if (file.has_parent_path()) create_parent_directories(file);
}

void publish_report(const bench::Report& report, const std::filesystem::path& report_file) {
  fmt::print("{}", bench::format_summary(report));
  if (!report_file.empty() && !(std::ofstream(report_file) << report.dump(2) << '\n' << std::flush)) {
    throw_errno("cannot write {}", report_file.string());
  }
  if (!bench::is_successful(report)) throw CLI::RuntimeError(1);
}

/// A check that cannot finish, as when a range is lost, is an error in the report.
bench::Report check_history(const std::filesystem::path& cluster_file, bench::History history,
                            const bench::CheckOptions& options) {
  bench::print_progress("Checking every update and comparing the replicas");
  try {
    return bench::make_report(history, bench::check_cluster(cluster_file, history, options));
  } catch (const Error& error) {
    bench::check_interrupt();
    history.errors.push_back(fmt::format("cannot check the rows: {}", error.what()));
    return bench::make_report(std::move(history), std::nullopt);
  }
}

/// The outage that made a restore necessary also ends the run's calls, which says nothing about the checkpoint.
void discard_outage_errors(bench::History& history) {
  if (!history.errors.empty()) {
    bench::print_progress("Ignoring {} errors of the run; the first: {}", history.errors.size(), history.errors[0]);
  }
  history.errors.clear();
  for (bench::WorkerHistory& worker : history.workers) {
    worker.counters.unanswered_count = 0;
    for (auto* calls : {&worker.pushes, &worker.pulls}) std::erase_if(*calls, bench::is_late);
  }
}

bench::Report run_workload(bench::Workload workload, BenchArguments arguments) {
  if (!arguments.assignments.empty())
    workload = bench::parse_workload(bench::override_keys(workload.text, arguments.assignments), "--set");
  prepare_output_file(arguments.report_file);
  prepare_output_file(arguments.history_file);
  bench::install_interrupt_handler();
  arguments.testbed.pins_servers = arguments.finds_capacity;
  if (arguments.finds_capacity) arguments.run.extra_step_count = bench::bound_capacity_step_count(workload);
  arguments.check.is_own_cluster = arguments.testbed.cluster_file.empty();
  // The bench's own cluster is discarded whole, and a history is for a later check.
  if (arguments.check.is_own_cluster || !arguments.history_file.empty()) arguments.check.keeps_tables = true;

  bench::Testbed testbed(workload, arguments.testbed);
  bench::WorkloadRun run(testbed, workload, arguments.run);
  bench::History history = arguments.finds_capacity ? bench::run_at_capacity(run, workload) : run.run_load(workload);
  if (!arguments.history_file.empty()) {
    bench::write_history(arguments.history_file, history);
    bench::print_progress("Wrote {}", arguments.history_file.string());
  }
  if (arguments.run.shard.count > 1) return bench::make_report(std::move(history), std::nullopt);
  return check_history(testbed.get_cluster_file(), std::move(history), arguments.check);
}

void add_run_command(CLI::App& app, const std::shared_ptr<BenchArguments>& arguments) {
  CLI::App& command = *app.add_subcommand("bench", "Run a workload with faults, check every update, and report");
  command.add_option("workload", arguments->workload_file, "The workload file")->type_name("FILE")->required();
  auto* cluster =
      command.add_option("--cluster", arguments->testbed.cluster_file, "Use this cluster instead of starting one")
          ->type_name("FILE");
  add_report_option(command, *arguments);
  command
      .add_flag("--find-capacity", arguments->finds_capacity,
                "Pin the servers, and find the shortest step interval with p99 within 50 ms")
      ->excludes(cluster);
  add_set_option(command, *arguments);
  command
      .add_option("--data-dir", arguments->testbed.data_directory, "Keep the run's logs and cluster in this directory")
      ->type_name("DIR");
  auto* shard = add_shard_option(command, arguments->run.shard, "Run share I of the workers, and write its history")
                    ->needs(cluster);
  command
      .add_option("--run-id", arguments->run.run_id,
                  "Any new text, the same on all shards, after a start that some missed")
      ->needs(shard);
  command
      .add_option("--history", arguments->history_file,
                  "Write the history to this file (for a shard: WORKLOAD-I.history)")
      ->type_name("FILE");
  add_keep_tables_option(command, *arguments);
  command.callback([arguments, shard] {
    const std::filesystem::path& file = arguments->workload_file;
    if (*shard && arguments->history_file.empty())
      arguments->history_file = fmt::format("{}-{}.history", file.stem().string(), arguments->run.shard.index);
    publish_report(run_workload(bench::parse_workload(read_file(file), file.string()), *arguments),
                   arguments->report_file);
  });
}

void add_check_command(CLI::App& app, const std::shared_ptr<BenchArguments>& arguments) {
  CLI::App& command = *app.add_subcommand("bench-check", "Merge the histories of a bench run, and check every update");
  command.add_option("histories", arguments->checked_history_files, "The history file of each shard")
      ->type_name("FILE")
      ->required();
  command.add_option("--cluster", arguments->testbed.cluster_file, "The cluster file")->type_name("FILE")->required();
  add_report_option(command, *arguments);
  add_shard_option(command, arguments->check.shard, "Check only share I of the rows");
  command.add_flag("--restored", arguments->check.is_restored,
                   "The cluster was restored from a checkpoint taken during the run");
  add_keep_tables_option(command, *arguments);
  command.callback([arguments] {
    prepare_output_file(arguments->report_file);
    bench::History history = bench::merge_history_files(arguments->checked_history_files);
    if (arguments->check.is_restored) discard_outage_errors(history);
    publish_report(check_history(arguments->testbed.cluster_file, std::move(history), arguments->check),
                   arguments->report_file);
  });
}

void add_spans_command(CLI::App& app) {
  const auto files = std::make_shared<std::vector<std::filesystem::path>>();
  CLI::App& command = *app.add_subcommand("bench-spans", "Print the phases and calls of a bench run as CSV");
  command.add_option("histories", *files, "History files")->type_name("FILE")->required();
  command.callback([files] {
    fmt::print("{}", bench::kSpanHeader);
    for (const std::filesystem::path& file : *files) fmt::print("{}", bench::format_spans(bench::read_history(file)));
  });
}

void add_demo_command(CLI::App& app, const std::shared_ptr<BenchArguments>& arguments) {
  CLI::App& command = *app.add_subcommand("demo", "Train through a server crash on a cluster sized to this machine");
  add_report_option(command, *arguments);
  add_set_option(command, *arguments);
  command.callback([arguments] {
    publish_report(
        run_workload(bench::make_demo_workload(count_usable_cores(), get_physical_memory_bytes()), *arguments),
        arguments->report_file);
  });
}

void add_worker_command(CLI::App& app) {
  const auto options = std::make_shared<bench::WorkerProcessOptions>();
  CLI::App& command = *app.add_subcommand(bench::kWorkerCommand)->group("");
  command.add_option("cluster", options->cluster_file)->required();
  command.add_option("state", options->shared_state_file)->required();
  command.add_option("workers", options->workers)->required();
  command.callback([options] { bench::run_worker_process(*options); });
}

}  // namespace

void add_bench_command(CLI::App& app) {
  const auto arguments = std::make_shared<BenchArguments>();
  add_demo_command(app, arguments);
  add_run_command(app, arguments);
  add_check_command(app, arguments);
  add_spans_command(app);
  add_worker_command(app);
}

}  // namespace chainps

#include <fmt/format.h>
#include <memory>
#include <ranges>

#include "base/error.h"
#include "base/retention.h"
#include "checkpoint_tools/remote_files.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "client/blocking_calls.h"
#include "manager/restore.h"
#include "os/unix_time.h"
#include "queue/queue_store.h"

namespace chainps {
namespace {

struct CheckpointPaths {
  std::string input;
  std::string output;
};

void add_checkpoint_argument(CLI::App& command, std::string& directory) {
  command.add_option("checkpoint", directory, "The checkpoint's directory")->type_name("DIR|URL")->required();
}

void print_checkpoint(std::string_view verb, const Manifest& manifest, const std::string& directory) {
  const auto worker_count = std::ranges::count_if(manifest.cut, std::not_fn(is_anonymous), &WorkerCommit::worker);
  fmt::print("{} {}: {} tables and {} named workers as of {}, {} bytes.\n", verb, directory, manifest.tables.size(),
             worker_count, format_unix_time(manifest.unix_time_s), manifest.count_bytes());
}

void add_save_command(CLI::App& app) {
  const auto paths = std::make_shared<CheckpointPaths>();
  const auto run_save = [paths](const ClusterArguments& arguments) {
    const ClusterFile cluster = ClusterFile::read(arguments.cluster_file);
    std::optional<CheckpointParent> parent;
    if (!paths->input.empty()) parent = find_parent(cluster, paths->input, paths->output, arguments.timeout);
    const Manifest manifest = save_checkpoint(cluster, paths->output, arguments.timeout, {}, {}, parent);
    print_checkpoint("Saved", manifest, paths->output);
    if (parent && !manifest.parent)
      fmt::print("It holds all rows, because no range knows its changes since the parent.\n");
  };
  CLI::App& command =
      add_cluster_command(app, "checkpoint", "Save the model while training continues", run_save, kCheckpointTimeout);
  command.add_option("--output", paths->output, "A new or empty directory that the servers write to")
      ->type_name("DIR|URL")
      ->required();
  command
      .add_option("--parent", paths->input,
                  "Write only the changes since this checkpoint, which a restore then needs too")
      ->type_name("DIR|URL");
}

void add_gather_command(CLI::App& app) {
  const auto paths = std::make_shared<CheckpointPaths>();
  const auto run_gather = [paths](const ClusterArguments& arguments) {
    const ClusterFile cluster = ClusterFile::read(arguments.cluster_file);
    print_checkpoint("Gathered", gather_checkpoint(cluster, paths->input, paths->output, arguments.timeout),
                     paths->output);
  };
  CLI::App& command = add_cluster_command(app, "gather", "Copy a checkpoint from the servers' own disks", run_gather);
  add_checkpoint_argument(command, paths->input);
  command.add_option("--output", paths->output, "A new or empty directory on this machine")
      ->type_name("DIR")
      ->required();
}

void print_progress(const std::string& line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

void add_restore_command(CLI::App& app) {
  const auto options = std::make_shared<RestoreOptions>(RestoreOptions{.report_progress = print_progress});
  const auto run_restore = [options](const ClusterArguments& arguments) {
    options->timeout = arguments.timeout;
    options->cluster_file = arguments.cluster_file;
    const Manifest manifest = restore_checkpoint(ClusterFile::read(arguments.cluster_file), *options);
    print_checkpoint(options->verifies_only ? "Verified" : "Restored", manifest, options->location);
  };
  CLI::App& command = add_cluster_command(app, "restore", "Replace the model of a cluster by a checkpoint", run_restore,
                                          kCheckpointTimeout);
  command.add_flag("--verify-only", options->verifies_only, "Check a copy of every range, and change nothing");
  command.add_flag("--assume-stopped", options->assumes_stopped,
                   "State that the servers that do not answer are off; pushes to any that still run are lost");
  command
      .add_option("--servers", options->server_count, "Servers to wait for, besides spares (default: those that run)")
      ->type_name("N")
      ->check(CLI::PositiveNumber);
  command
      .add_option("--ranges", options->range_count,
                  "Ranges of the restored cluster (default: the managers' cluster file)")
      ->type_name("N")
      ->check(CLI::Range(1U, kMaxRangeCount));
  add_checkpoint_argument(command, options->location);
}

/// `target` is a directory, or the minimum age of a checkpoint in the catalog.
CatalogEntry find_rollback_entry(const ClusterFile& cluster, const std::string& target, Duration timeout) {
  const int64_t age_s = parse_duration_s(target);
  if (age_s == 0 && target.find_first_of("0123456789") == 0 &&
      target.find_first_not_of("0123456789.smhd") == std::string::npos) {
    throw_error(StatusCode::kInvalidArgument,
                "--to must be a positive integer with one of the units s, m, h and d, or a path such as ./{}, got {:?}",
                target, target);
  }
  if (age_s == 0) return {target};
  // The times are rounded down, so a checkpoint of the next second may be younger than the age.
  const int64_t unix_time_s = get_unix_time_s() - age_s - 1;
  std::vector<CatalogEntry> entries =
      call_manager<CatalogResponse>(cluster, CatalogRequest{}, timeout).catalog.list_saved();
  std::erase_if(entries, [&](const CatalogEntry& entry) {
    return entry.is_undone || entry.unix_time_s == 0 || entry.unix_time_s > unix_time_s;
  });
  if (entries.empty()) {
    throw_error(
        StatusCode::kNotFound,
        "no checkpoint of this model is from {} or earlier; see 'chainps checkpoints list' and checkpoint_retention",
        format_unix_time(unix_time_s));
  }
  return std::ranges::max(entries | std::views::reverse, {}, &CatalogEntry::unix_time_s);
}

/// A job repeats the batches since its save on its local layers, which would then train on the skipped ones.
std::vector<TableId> select_skipping_queue_tables(const std::vector<TableRecord>& tables) {
  std::vector<TableId> ids = select_queue_tables(tables);
  for (const TableRecord& table : tables) {
    const std::string& name = table.spec.name;
    if (ids.empty() || !name.starts_with("chainps.job/") || name.starts_with("chainps.job/.")) continue;
    throw_error(StatusCode::kConflict,
                "--skip-data cannot keep the queues of a job, and {:?} exists; omit it, and run 'chainps queue skip' "
                "before the job restarts. Nothing has been changed",
                name);
  }
  return ids;
}

void add_rollback_command(CLI::App& app) {
  const auto target = std::make_shared<std::string>();
  const auto skips_data = std::make_shared<bool>();
  const auto run_rollback = [target, skips_data](const ClusterArguments& arguments) {
    const ClusterFile cluster = ClusterFile::read(arguments.cluster_file);
    const CatalogEntry entry = find_rollback_entry(cluster, *target, arguments.timeout);
    RestoreOptions options{
        .location = entry.directory,
        .expected_id = entry.id,
        .range_count = static_cast<uint32_t>(fetch_status(cluster, arguments.timeout).map.ranges.size()),
        .timeout = arguments.timeout,
        .report_progress = print_progress,
        .cluster_file = arguments.cluster_file};
    if (*skips_data) options.select_kept_tables = select_skipping_queue_tables;
    const Manifest manifest = restore_checkpoint(cluster, options);
    print_checkpoint("Rolled back to", manifest, options.location);
  };
  CLI::App& command = add_cluster_command(app, "rollback", "Undo the training since a checkpoint, without a restart",
                                          run_rollback, kCheckpointTimeout);
  command.add_option("--to", *target, "A checkpoint, or an age such as 30m for the latest that is at least as old")
      ->type_name("DIR|DURATION")
      ->required();
  command.add_flag("--skip-data", *skips_data, "Keep the queues' positions, so the undone batches are not repeated");
}

}  // namespace

void add_checkpoint_commands(CLI::App& app) {
  add_save_command(app);
  add_gather_command(app);
  add_restore_command(app);
  add_rollback_command(app);
}

}  // namespace chainps

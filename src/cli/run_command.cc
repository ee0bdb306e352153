#include <sys/utsname.h>

#include "base/error.h"
#include "base/log.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/termination.h"
#include "membership/manager_settings.h"
#include "run/run_task.h"

namespace chainps {
namespace {

std::string read_variable(const char* name, const char* default_value = "") {
  const char* value = std::getenv(name);
  return value != nullptr ? value : default_value;
}

void check_options(const RunOptions& options) {
  if (options.command.empty()) throw CLI::RequiredError("the worker's COMMAND, after --,");
  if (options.rank >= options.task_count)
    throw_error(StatusCode::kInvalidArgument, "--rank {} is not below --tasks {}", options.rank, options.task_count);
  if (options.attempt.empty() || options.attempt.starts_with('.') || options.attempt.find('/') != std::string::npos) {
    throw_error(StatusCode::kInvalidArgument, "outside srun, --attempt must be a file name that is new, got {:?}",
                options.attempt);
  }
}

void run_job_task(RunOptions options) {
  const bool is_slurm_step = !read_variable("SLURM_STEP_ID").empty();
  if (options.attempt.empty() && is_slurm_step) {
    options.attempt = fmt::format("{}.{}.{}", read_variable("SLURM_JOB_ID"), read_variable("SLURM_RESTART_COUNT", "0"),
                                  read_variable("SLURM_STEP_ID"));
  }
  check_options(options);
  options.run_directory = absolute(options.run_directory).lexically_normal();
  if (utsname system{}; options.host.empty() && uname(&system) == 0) options.host = system.nodename;

  const TerminationSignals signals;
  // Slurm requeues a preempted job only if it still runs when the grace time ends, which a second SIGTERM announces.
  const auto wait_for_preemption = [&] {
    if (!is_slurm_step || !signals.has_pending_signal() || signals.wait_for_signal() != SIGTERM) return;
    write_log("stopped; waiting for Slurm to end the job");
    signals.wait_for_signal();
  };
  int exit_code = EXIT_FAILURE;
  try {
    exit_code = run_task(options, [&] { return signals.has_pending_signal(); });
  } catch (const std::exception&) {
    wait_for_preemption();
    throw;
  }
  wait_for_preemption();
  if (exit_code != 0) throw CLI::RuntimeError(exit_code);
}

}  // namespace

void add_run_command(CLI::App& app, std::vector<std::string>& arguments) {
  const auto options = std::make_shared<RunOptions>(RunOptions{.cluster = {.server_count = 0, .range_count = 0}});
  const auto grace_period_s = std::make_shared<uint32_t>(options->grace_period / 1s);
  ClusterFile& cluster = options->cluster;
  CLI::App& command = *app.add_subcommand("run", "Run a cluster and its workers in the tasks of a scheduler's job");
  command.add_option("--run-dir", options->run_directory, "Holds the model between attempts; all hosts must share it")
      ->type_name("DIR")
      ->required();
  command.usage("chainps run [OPTIONS] -- COMMAND...");
  if (const auto separator = std::ranges::find(arguments, "--");
      separator != arguments.end() && arguments[0] == "run") {
    options->command.assign(separator + 1, arguments.end());
    arguments.erase(separator, arguments.end());
  }
  command.add_flag("--allow-rollback", options->allows_rollback,
                   "If a crash has lost the model, continue from the latest checkpoint, without any later pushes");
  command.add_flag(
      "--accept-data-loss", options->accepts_data_loss,
      "Continue from the saves of the other servers if some have crashed, although those may have had later pushes");
  add_count_option(command, "--grace-period", *grace_period_s, 1, UINT32_MAX, "Seconds between SIGTERM and SIGKILL");
  add_count_option(command, "--servers", cluster.server_count, 1, kMaxRangeCount,
                   "The minimum number of servers (default: one per host)")
      ->default_str("");
  add_count_option(command, "--ranges", cluster.range_count, 1, kMaxRangeCount,
                   "Key ranges of a new model (default: 64, or one per server)")
      ->default_str("");
  add_count_option(command, "--replicas", cluster.replica_count, 1, kMaxReplicaCount, "Replicas of each range");
  add_count_option(command, "--checkpoint-interval", cluster.checkpoint_interval_s, 0, UINT32_MAX,
                   "Seconds between periodic checkpoints, or 0 for none");
  add_server_resource_options(command, options->thread_count, options->memory_limit_bytes);
  add_disk_limit_option(command, options->disk_limit_bytes);
  add_encryption_option(command, cluster.encryption);
  add_durability_option(command, cluster.durability);
  command.add_option("--rank", options->rank, "This task's index, from 0")->type_name("N")->envname("SLURM_PROCID");
  command.add_option("--tasks", options->task_count, "The number of tasks")
      ->type_name("N")
      ->envname("SLURM_STEP_NUM_TASKS");
  command.add_option("--attempt", options->attempt, "The same in all tasks, and new for each start (default: Slurm's)")
      ->type_name("NAME");
  command.add_option("--advertise", options->host, "Name at which the others reach this host (default: its own)")
      ->type_name("HOST");
  command.callback([options, grace_period_s] {
    options->grace_period = *grace_period_s * 1s;
    run_job_task(*options);
  });
}

}  // namespace chainps

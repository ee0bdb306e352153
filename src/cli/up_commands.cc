#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <memory>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/text.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/server_stop.h"
#include "cli/termination.h"
#include "launcher/local_cluster.h"
#include "os/file.h"
#include "wire/codec.h"

namespace chainps {
namespace {

constexpr std::string_view kGracePeriodPrefix = "--grace-period=";

struct UpArguments {
  std::string data_directory;
  LocalClusterOptions options{.is_temporary = false, .is_launcher_dedicated = true};
  bool prints_json = false;
};

struct DownArguments {
  std::string data_directory;
  StopOptions options;
};

/// Unlike fmt::print, it does not throw after a hangup of the terminal.
void print_text(std::FILE* stream, const std::string& text) {
  std::fputs(text.c_str(), stream);
  std::fflush(stream);
}

void print_json_line(const nlohmann::json& json) {
  print_text(stdout, json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
}

LocalCluster start_cluster(const UpArguments& arguments) {
  // The first call blocks the signals, because from then on they must lead to an orderly stop.
  const auto has_signal = [] { return TerminationSignals().has_pending_signal(); };
  LocalCluster cluster = LocalCluster::start(arguments.data_directory, arguments.options, has_signal);
  const std::string cluster_file = cluster.get_cluster_file_path();
  const std::string down_command = "chainps down --data-dir " + quote_shell_word(arguments.data_directory);
  if (arguments.prints_json) {
    print_json_line({{"event", "serving"}, {"cluster_file", cluster_file}});
  } else {
    print_text(stdout, fmt::format("The cluster is serving. Cluster file: {}\nStop it with{}\n", cluster_file,
                                   arguments.options.is_detached ? ": " + down_command : " Ctrl-C."));
  }
  return cluster;
}

void report_stop(const StopOutcome& outcome, bool prints_json = false) {
  if (prints_json) {
    const nlohmann::json checkpoint = outcome.checkpoint ? nlohmann::json(*outcome.checkpoint) : nlohmann::json();
    print_json_line({{"event", "stopped"}, {"checkpoint", checkpoint}});
  } else if (outcome.checkpoint) {
    print_text(stdout, fmt::format("Saved {}\n", outcome.checkpoint->native()));
  }
  if (!outcome.warning.empty()) print_text(stderr, fmt::format("chainps: {}\n", outcome.warning));
  throw_if_error(outcome.status);
}

/// Returns how long a checkpoint may delay the saves after any signal but a single SIGINT.
///
/// Invariant: it leaves the servers the three quarters of the grace period that their BackgroundSave relies on.
Duration get_signalled_checkpoint_timeout(const LocalClusterOptions& options) {
  Duration grace_period = kDefaultGracePeriod;
  for (const std::string& argument : options.server_arguments) {
    if (!argument.starts_with(kGracePeriodPrefix)) continue;
    const Duration value = std::stol(argument.substr(kGracePeriodPrefix.size())) * 1s;
    if (value != kUnlimitedGracePeriod) grace_period = std::min(grace_period, value);
  }
  return grace_period / 6;
}

/// The nodes may end with this process, so it does not exit before the model is saved or discarded.
void stop_on_signal(LocalCluster& cluster, const UpArguments& arguments) {
  const bool prints_json = arguments.prints_json;
  const Duration checkpoint_timeout = get_signalled_checkpoint_timeout(arguments.options);
  std::optional<StopOutcome> outcome;
  while (!outcome) {
    const TerminationSignals signals;
    TimePoint deadline = TimePoint::max();
    const auto start_countdown = [&] { deadline = std::min(deadline, TimePoint::clock::now() + checkpoint_timeout); };
    if (signals.wait_for_signal() != SIGINT) start_countdown();
    const auto is_urgent = [&] {
      if (signals.has_pending_signal()) start_countdown();
      return TimePoint::clock::now() >= deadline;
    };
    try {
      outcome = cluster.stop({.is_urgent = is_urgent});
    } catch (const std::exception& error) {
      write_error("{}", error.what());
      if (prints_json) print_json_line({{"event", "stop_failed"}, {"error", error.what()}});
    }
  }
  report_stop(*outcome, prints_json);
}

/// Releases the caller's terminal, pipes and working directory.
void detach_process() {
  const FileDescriptor null_device = open_file("/dev/null", O_RDWR);
  if (setsid() < 0 || chdir("/") != 0) throw_errno("cannot detach");
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(null_device.get(), stream);
}

/// Waits until the launcher has written to `reader`, and passes termination signals on to it. Returns false, once it
/// has exited, if it failed or was interrupted.
bool wait_for_launcher(pid_t launcher, int reader, const TerminationSignals& signals) {
  bool is_interrupted = false;
  for (pollfd event{.fd = reader, .events = POLLIN}; event.revents == 0;) {
    poll(&event, 1, /*timeout=*/20);
    if (!signals.try_take_signal()) continue;
    is_interrupted = true;
    kill(launcher, SIGTERM);
  }
  char ready = 0;
  if (!is_interrupted && read(reader, &ready, 1) == 1) return true;
  waitpid(launcher, nullptr, 0);
  return false;
}

/// Leaves a child process as the cluster's launcher, which holds the port reservations and reaps the nodes.
void run_detached(const UpArguments& arguments) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("cannot create a pipe");
  const auto [reader, writer] = ends;  // A failing child closes `writer` only by exiting, after printing its error.
  const pid_t child = fork();
  if (child < 0) throw_errno("cannot fork");
  if (child > 0) {
    close(writer);
    if (wait_for_launcher(child, reader, TerminationSignals())) return;
    throw CLI::RuntimeError(EXIT_FAILURE);
  }
  LocalCluster cluster = start_cluster(arguments);
  detach_process();
  const char ready = 0;
  if (write(writer, &ready, 1) != 1) throw_errno("cannot report that the cluster serves");
  stop_on_signal(cluster, arguments);
}

void run_up(const UpArguments& arguments) {
  if (arguments.options.is_detached) {
    run_detached(arguments);
  } else {
    LocalCluster cluster = start_cluster(arguments);
    stop_on_signal(cluster, arguments);
  }
}

/// Gives each option that `command` omits the value that it had at the previous start.
void inherit_options(const CLI::App& command, UpArguments& arguments) {
  std::optional<ClusterRecord> record = ClusterRecord::read(arguments.data_directory);
  if (!record || record->options.is_temporary || arguments.options.is_temporary) return;
  // The user may have edited the cluster file.
  if (const auto path = std::filesystem::path(arguments.data_directory) / kClusterFileName;
      record->has_model() && record->format_version == kStoredFormatVersion && exists(path)) {
    const ClusterFile cluster = ClusterFile::read(path);
    record->options.server_count = cluster.server_count;
    record->options.range_count = cluster.range_count;
    record->options.replica_count = cluster.replica_count;
    record->options.shuffles_tokens = cluster.shuffles_tokens;
    record->options.durability = cluster.durability;
    record->options.encryption = cluster.encryption;
    record->options.checkpoint_interval_s = cluster.checkpoint_interval_s;
    record->options.checkpoint_retention = cluster.checkpoint_retention;
  }
  const auto inherit_option = [&](const char* name, auto LocalClusterOptions::* member) {
    if (command.count(name) == 0) arguments.options.*member = record->options.*member;
  };
  inherit_option("--servers", &LocalClusterOptions::server_count);
  inherit_option("--spares", &LocalClusterOptions::spare_count);
  inherit_option("--ranges", &LocalClusterOptions::range_count);
  inherit_option("--replicas", &LocalClusterOptions::replica_count);
  inherit_option("--shuffle-tokens", &LocalClusterOptions::shuffles_tokens);
  inherit_option("--durability", &LocalClusterOptions::durability);
  inherit_option("--encryption", &LocalClusterOptions::encryption);
  inherit_option("--threads", &LocalClusterOptions::thread_count);
  inherit_option("--memory-limit", &LocalClusterOptions::memory_limit_bytes);
  inherit_option("--disk-limit", &LocalClusterOptions::disk_limit_bytes);
  inherit_option("--grace-period", &LocalClusterOptions::server_arguments);
  inherit_option("--checkpoint-interval", &LocalClusterOptions::checkpoint_interval_s);
  inherit_option("--checkpoint-retention", &LocalClusterOptions::checkpoint_retention);
}

void add_down_command(CLI::App& app) {
  const auto arguments = std::make_shared<DownArguments>();
  CLI::App& down = *app.add_subcommand("down", "Save the model of a cluster that 'up' started, and stop it");
  add_data_directory_option(down, arguments->data_directory);
  down.add_option("--output", arguments->options.output_directory,
                  "For the checkpoint that precedes the stop (default: among the periodic ones)")
      ->type_name("DIR|URL");
  down.add_flag("--discard", arguments->options.discards_model, "Delete the model; the next 'up' starts empty")
      ->excludes("--output");
  down.callback([arguments] { report_stop(LocalCluster::attach(arguments->data_directory).stop(arguments->options)); });
}

}  // namespace

void add_up_commands(CLI::App& app) {
  const auto arguments = std::make_shared<UpArguments>();
  LocalClusterOptions& options = arguments->options;

  CLI::App& up = *app.add_subcommand("up", "Start a cluster on this machine");
  add_data_directory_option(up, arguments->data_directory);
  add_ring_options(up, options.server_count, options.range_count, options.replica_count);
  add_count_option(up, "--spares", options.spare_count, 0, kMaxSpareCount, "Idle servers that replace failed ones");
  add_server_resource_options(up, options.thread_count, options.memory_limit_bytes);
  add_disk_limit_option(up, options.disk_limit_bytes);
  up.add_option_function<uint32_t>(
        "--grace-period",
        [&options](uint32_t time_s) { options.server_arguments = {fmt::format("{}{}", kGracePeriodPrefix, time_s)}; },
        "Seconds between SIGTERM and SIGKILL, or 0 for no limit (default: 30)")
      ->type_name("N");
  up.add_flag("--shuffle-tokens", options.shuffles_tokens,
              "Let each repair read from more servers, at a cost in CPU time");
  add_encryption_option(up, options.encryption);
  add_durability_option(up, options.durability);
  up.add_option("--restore", options.restore_directory, "Replace the model by this checkpoint")->type_name("DIR|URL");
  add_count_option(up, "--checkpoint-interval", options.checkpoint_interval_s, 0, UINT32_MAX,
                   "Seconds between periodic checkpoints; 0 disables them");
  add_checkpoint_retention_option(up, options.checkpoint_retention);
  up.add_flag("--temporary", options.is_temporary, "Take no periodic checkpoint, and delete the model at the stop");
  up.add_flag("--allow-unsaved-model", options.allows_unsaved_model,
              "Do not keep a model from the servers' files on disk until a checkpoint has it");
  up.footer("An omitted option keeps the value that it had at the previous start in the data directory.");
  up.add_flag("--json", arguments->prints_json, "Print each event as a line of JSON");
  up.add_flag("--detach", options.is_detached, "Return once the cluster serves, and leave it running");
  up.add_flag_callback(
        "--stop-with-parent", [] { prctl(PR_SET_PDEATHSIG, SIGTERM); },
        "Stop the cluster when the thread that started this command exits")
      ->excludes("--detach");
  up.callback([arguments, &up] {
    inherit_options(up, *arguments);
    run_up(*arguments);
  });
  add_down_command(app);
}

}  // namespace chainps

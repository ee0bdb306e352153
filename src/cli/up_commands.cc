#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <memory>

#include "base/log.h"
#include "base/text.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/termination.h"
#include "launcher/cluster_directory.h"
#include "launcher/etcd_supervision.h"
#include "launcher/local_cluster.h"
#include "os/file.h"

namespace chainps {
namespace {

struct UpArguments {
  std::string data_directory;
  LocalClusterOptions options{.is_temporary = false, .is_launcher_dedicated = true};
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

LocalCluster start_cluster(const UpArguments& arguments) {
  // From then on, a signal must lead to the final checkpoint.
  const auto block_signals = [] { std::ignore = TerminationSignals(); };
  LocalCluster cluster = LocalCluster::start(arguments.data_directory, arguments.options, block_signals);
  const std::string down_command = "chainps down --data-dir " + quote_shell_word(arguments.data_directory);
  print_text(stdout, fmt::format("The cluster is serving. Cluster file: {}\nStop it with{}\n",
                                 cluster.get_cluster_file_path().string(),
                                 arguments.options.is_detached ? ": " + down_command : " Ctrl-C."));
  return cluster;
}

void report_stop(const StopOutcome& outcome) {
  if (outcome.checkpoint) print_text(stdout, fmt::format("Saved {}\n", outcome.checkpoint->native()));
  if (!outcome.warning.empty()) print_text(stderr, fmt::format("chainps: {}\n", outcome.warning));
  throw_if_error(outcome.status);
}

/// The nodes may end with this process, so it does not exit before the model is saved or discarded.
void stop_on_signal(LocalCluster& cluster, bool is_detached) {
  const std::jthread etcd_supervision =
      supervise_etcd_members(cluster.get_cluster_file_path().parent_path(), is_detached);
  std::optional<StopOutcome> outcome;
  while (!outcome) {
    TerminationSignals().wait_for_signal();
    try {
      outcome = cluster.stop();
    } catch (const std::exception& error) {
      if (!std::filesystem::exists(cluster.get_cluster_file_path())) throw;
      // The Python package waits for this text.
      const bool has_marker =
          std::string_view(error.what()).find("the cluster keeps running") != std::string_view::npos;
      write_error("{}{}", has_marker ? "" : "the stop failed, so the cluster keeps running: ", error.what());
    }
  }
  report_stop(*outcome);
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
    LocalCluster::stop_interrupted_start(arguments.data_directory);
    LocalCluster::stop_interrupted_recovery(arguments.data_directory, child);
    throw CLI::RuntimeError(EXIT_FAILURE);
  }
  LocalCluster cluster = start_cluster(arguments);
  detach_process();
  const char ready = 0;
  if (write(writer, &ready, 1) != 1) throw_errno("cannot report that the cluster serves");
  stop_on_signal(cluster, /*is_detached=*/true);
}

void run_up(const UpArguments& arguments) {
  if (arguments.options.is_detached) {
    run_detached(arguments);
  } else {
    LocalCluster cluster = start_cluster(arguments);
    stop_on_signal(cluster, /*is_detached=*/false);
  }
}

/// A recovery keeps the earlier options, which must not silently replace a safeguard that this command asks for.
void check_recovery_options(const CLI::App& command, const UpArguments& arguments) {
  const LocalClusterOptions& options = arguments.options;
  const std::optional<ClusterRecord> record = ClusterRecord::read(arguments.data_directory);
  if (options.is_temporary || !options.restore_directory.empty() || !record ||
      std::ranges::any_of(record->nodes, is_running, &LocalNode::process) ||
      !is_resumable(arguments.data_directory, *record)) {
    return;
  }
  for (const auto& [name, is_equal] :
       {std::pair("--durability", options.durability == record->options.durability),
        std::pair("--encryption", options.encryption == record->options.encryption),
        std::pair("--replicas", options.replica_count == record->options.replica_count)}) {
    if (is_equal || command.count(name) == 0) continue;
    throw_error(StatusCode::kConflict,
                "the model must first be recovered from the servers' files, with the earlier value of {0}; run 'up' "
                "without {0}, then 'down', and then this command",
                name);
  }
}

void add_down_command(CLI::App& app) {
  const auto arguments = std::make_shared<DownArguments>();
  CLI::App& down = *app.add_subcommand("down", "Save the model of a cluster that 'up' started, and stop it");
  add_data_directory_option(down, arguments->data_directory);
  down.add_option("--output", arguments->options.output_directory,
                  "For the final checkpoint (default: in the data directory)")
      ->type_name("DIR");
  down.add_flag("--discard", arguments->options.discards_model, "Take no final checkpoint; the next 'up' starts empty")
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
  up.add_flag("--shuffle-tokens", options.shuffles_tokens, "Spread repairs over all servers, at a cost in balance");
  add_encryption_option(up, options.encryption);
  add_durability_option(up, options.durability);
  up.add_option("--restore", options.restore_directory, "Start from this checkpoint")->type_name("DIR");
  add_count_option(up, "--checkpoint-interval", options.checkpoint_interval_s, 0, UINT32_MAX,
                   "Seconds between periodic checkpoints; 0 disables them");
  up.add_flag("--temporary", options.is_temporary, "Take no periodic or final checkpoint, and continue from none");
  up.add_flag("--allow-unsaved-model", options.allows_unsaved_model,
              "Serve a model from the servers' files even if no checkpoint of it can be written");
  up.add_flag("--detach", options.is_detached, "Return once the cluster serves, and leave it running");
  up.add_flag_callback(
        "--stop-with-parent", [] { prctl(PR_SET_PDEATHSIG, SIGTERM); },
        "Stop the cluster when the thread that started this command exits")
      ->excludes("--detach");
  up.callback([arguments, &up] {
    LocalCluster::stop_interrupted_recovery(arguments->data_directory);
    check_recovery_options(up, *arguments);
    if (up.count("--durability") == 0)
      arguments->options.durability = LocalModel(arguments->data_directory).get_durability();
    run_up(*arguments);
  });
  add_down_command(app);
}

}  // namespace chainps

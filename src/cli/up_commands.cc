#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <memory>

#include "base/log.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/termination.h"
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
  std::string output_directory;
  bool discards_model = false;
};

LocalCluster start_cluster(const UpArguments& arguments) {
  // Once resumed servers serve again, their memory has the only current copy of the model.
  if (LocalCluster::exists(arguments.data_directory)) std::ignore = TerminationSignals();
  LocalCluster cluster = LocalCluster::start(arguments.data_directory, arguments.options);
  const TerminationSignals signals;  // From here on, a signal must lead to the final checkpoint.
  fmt::print("The cluster is serving. Cluster file: {}\nStop it with {}.\n", cluster.get_cluster_file_path().string(),
             arguments.options.is_detached ? "'chainps down'" : "Ctrl-C");
  std::fflush(stdout);
  return cluster;
}

void save_and_stop(LocalCluster& cluster, const std::string& output_directory = "") {
  const auto directory = cluster.save_model(output_directory);
  cluster.stop();
  if (directory) fmt::print("Saved {}\n", directory->native());  // Last, because it throws after a hangup.
  if (const auto outcome = cluster.describe_unsaved_model()) fmt::print(stderr, "chainps: {}\n", *outcome);
}

/// The nodes may end with this process, so it does not exit before the model is saved or discarded.
void stop_on_signal(LocalCluster& cluster) {
  for (;;) {
    TerminationSignals().wait_for_signal();
    try {
      return save_and_stop(cluster);
    } catch (const Error& error) {
      if (!std::filesystem::exists(cluster.get_cluster_file_path())) throw;
      write_error("{}", error.what());
    }
  }
}

/// Releases the caller's terminal, pipes and working directory.
void detach_process() {
  const FileDescriptor null_device = open_file("/dev/null", O_RDWR);
  if (setsid() < 0 || chdir("/") != 0) throw_errno("cannot detach");
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(null_device.get(), stream);
}

/// Leaves a child process as the cluster's launcher, which holds the port reservations and reaps the nodes.
void run_detached(const UpArguments& arguments) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("cannot create a pipe");
  const auto [reader, writer] = ends;  // A failing child closes `writer` only by exiting, after printing its error.
  const pid_t child = fork();
  if (child < 0) throw_errno("cannot fork");
  char ready = 0;
  if (child > 0) {
    close(writer);
    if (read(reader, &ready, 1) != 1) throw CLI::RuntimeError(EXIT_FAILURE);
    return;
  }
  LocalCluster cluster = start_cluster(arguments);
  detach_process();
  if (write(writer, &ready, 1) != 1) throw_errno("cannot report that the cluster serves");
  stop_on_signal(cluster);
}

void run_up(const UpArguments& arguments) {
  if (arguments.options.is_detached) {
    run_detached(arguments);
  } else {
    LocalCluster cluster = start_cluster(arguments);
    stop_on_signal(cluster);
  }
}

void run_down(const DownArguments& arguments) {
  LocalCluster cluster = LocalCluster::attach(arguments.data_directory);
  if (arguments.discards_model) cluster.discard_model();
  save_and_stop(cluster, arguments.output_directory);
}

void add_down_command(CLI::App& app) {
  const auto arguments = std::make_shared<DownArguments>();
  CLI::App& down = *app.add_subcommand("down", "Save the model of a cluster that 'up' started, and stop it");
  add_data_directory_option(down, arguments->data_directory);
  down.add_option("--output", arguments->output_directory, "For the final checkpoint (default: in the data directory)")
      ->type_name("DIR");
  down.add_flag("--discard", arguments->discards_model, "Take no final checkpoint; the next 'up' starts empty")
      ->excludes("--output");
  down.callback([arguments] { run_down(*arguments); });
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
  up.add_flag("--detach", options.is_detached, "Return once the cluster serves, and leave it running");
  up.add_flag_callback(
        "--stop-with-parent", [] { prctl(PR_SET_PDEATHSIG, SIGTERM); },
        "Stop the cluster when the thread that started this command exits")
      ->excludes("--detach");
  up.callback([arguments, &up] {
    if (up.count("--durability") == 0)
      arguments->options.durability = LocalModel(arguments->data_directory).get_durability();
    run_up(*arguments);
  });
  add_down_command(app);
}

}  // namespace chainps

#include <fmt/ranges.h>
#include <unistd.h>

#include <memory>
#include <optional>
#include <thread>

#include "base/buffer.h"
#include "base/error.h"
#include "base/log.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/server_stop.h"
#include "cli/termination.h"
#include "etcd/configuration.h"
#include "etcd/connection_limiter.h"
#include "etcd/member.h"
#include "etcd/member_monitor.h"
#include "etcd/membership.h"
#include "etcd/stop_token.h"
#include "launcher/etcd_supervision.h"
#include "launcher/local_cluster.h"
#include "manager/manager_process.h"
#include "net/address.h"
#include "os/resources.h"
#include "os/service_manager.h"
#include "os/supervisor.h"
#include "server/server_process.h"
#include "storage/storage.h"

namespace chainps {
namespace {

void check_checkpoint_directory(const ClusterFile& cluster) {
  const Status status =
      cluster.checkpoint_interval_s > 0 ? check_writable_location(cluster.checkpoint_directory) : Status{};
  if (status.is_ok()) return;
  throw_error(status.code,
              "checkpoint_directory is {:?}, but this server {}; change it in the cluster file of every node",
              cluster.checkpoint_directory.native(), status.message);
}

/// Returns nullopt once a signal is pending, and the options of the next process once a restore has replaced its
/// cluster.
std::optional<ServerOptions> wait_for_replacement(const ServerProcess& process, const TerminationSignals& signals) {
  constexpr Duration kReadinessPollInterval = 200ms;
  TimePoint readiness_time;  // Of the next check.
  for (; !signals.has_pending_signal(); signals.wait_for_pending_signal(kReadinessPollInterval / 2)) {
    if (TimePoint::clock::now() >= readiness_time) {
      const bool is_ready = process.is_ready();
      if (is_ready) notify_service_manager();
      readiness_time = is_ready ? TimePoint::max() : TimePoint::clock::now() + kReadinessPollInterval;
    }
    if (auto options = process.get_successor_options()) return options;
  }
  return std::nullopt;
}

void run_server(ServerOptions options, const TerminationSignals& signals, Duration grace_period) {
  while (true) {
    ServerProcess process(options);
    std::optional<ServerOptions> successor_options = wait_for_replacement(process, signals);
    if (!successor_options) return stop_server_on_signal(process, options.cluster, signals, grace_period);
    write_log("a restore has replaced the cluster, so this server starts again");
    options = *std::move(successor_options);
  }
}

/// Makes `command` run a server until a termination signal. Returns the options for the caller to bind.
ServerOptions& configure_server_command(CLI::App& command) {
  const auto cluster_file = std::make_shared<std::string>();
  const auto options = std::make_shared<ServerOptions>();
  add_cluster_option(command, *cluster_file);
  const auto grace_period = std::make_shared<Duration>(kDefaultGracePeriod);
  const auto add_grace_option = [&](const std::string& name, Duration offset, const std::string& description) {
    const auto set_grace_period = [grace_period, offset](uint32_t time_s) {
      *grace_period = time_s == 0 ? kUnlimitedGracePeriod : time_s * 1s + offset;
    };
    command.add_option_function<uint32_t>(name, set_grace_period, description)->type_name("N")->trigger_on_parse();
  };
  add_grace_option(
      "--grace-period", 0s,
      fmt::format("Seconds between SIGTERM and SIGKILL, or 0 for no limit (default: {})", kDefaultGracePeriod / 1s));
  add_grace_option("--drain-timeout", kStopReserve,
                   fmt::format("The same as a --grace-period that is {} s longer", kStopReserve / 1s));
  command.callback([cluster_file, options, grace_period] {
    std::signal(SIGINT, SIG_DFL);  // A shell's background job inherits SIG_IGN, which would discard a stop request.
    options->cluster = ClusterFile::read(*cluster_file);
    check_checkpoint_directory(options->cluster);
    options->cluster.cached_secret = options->cluster.read_credentials().secret;
    const TerminationSignals signals;
    options->on_stop_request = [] { kill(getpid(), SIGINT); };
    // One step of 2,000 workers that are due at once, or that a failover has stalled, is about 50 MiB per server. The
    // arena is resident from the start, so a small server gets a smaller one, and takes the rest from the heap.
    const size_t limit_bytes =
        options->memory_limit_bytes > 0 ? options->memory_limit_bytes : get_default_memory_limit();
    Buffer::reserve_blocks(std::clamp(limit_bytes / 16, 2 * kMiB, 64 * kMiB));
    options->capacity.grace_period = *grace_period;
    run_server(*options, signals, *grace_period);
  });
  return *options;
}

CLI::Option* add_address_option(CLI::App& command, const std::string& name, std::string& address,
                                const std::string& description) {
  return command.add_option(name, address, description)->type_name("HOST:PORT");
}

void add_server_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("server", "Run one server");
  auto& options = configure_server_command(command);
  add_address_option(command, "--listen", options.listen_address,
                     "Address to listen on (default: derived from --advertise)");
  add_address_option(command, "--advertise", options.advertised_address,
                     "Address at which other machines reach this server (default: --listen, or HOSTNAME:7110)");
  command.add_option("--metrics-port", options.metrics_port, "Port of /metrics (default: a free one)")
      ->type_name("PORT");
  command.add_flag("--training-metrics", options.shows_training_metrics,
                   "Show table names, worker ids and reported values on that port, which has no authentication");
  command.add_option("--name", options.name, "Name in status and logs (default: the advertised address)");
  command.add_option("--failure-domain", options.failure_domain,
                     "Label, such as a rack, that a range's replicas avoid sharing (default: the advertised host)");
  command
      .add_option("--data-dir", options.data_directory,
                  "Directory for this server's files (default: servers/NAME beside the cluster file)")
      ->type_name("DIR");
  command.add_flag("--spare", options.is_spare, "Stay idle until a server fails");
  add_server_resource_options(command, options.thread_count, options.memory_limit_bytes);
  add_disk_limit_option(command, options.capacity.disk_limit_bytes);
  command
      .add_flag_callback(
          "--no-save", [&options] { options.capacity.saves_replicas = false; },
          "Do not bound the memory limit by the disk. A stop then saves nothing, and counts as a crash")
      ->excludes("--disk-limit");
}

/// The arguments of `manager` and `etcd`.
struct ControlNodeArguments {
  std::string cluster_file;
  std::optional<uint32_t> index;
  std::string data_directory;
};

void add_control_node_options(CLI::App& command, ControlNodeArguments& arguments) {
  add_cluster_option(command, arguments.cluster_file);
  command
      .add_option("--index", arguments.index, "Index in the cluster file, from 0 (default: the one on this machine)")
      ->type_name("N");
  command
      .add_option("--data-dir", arguments.data_directory, "etcd's data (default: etcd/etcd-N beside the cluster file)")
      ->type_name("DIR");
}

uint32_t choose_manager_index(const ControlNodeArguments& arguments, const ClusterFile& cluster) {
  if (arguments.index) return *arguments.index;
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < cluster.managers.size(); ++index) {
    if (is_local_host(HostPort::parse(cluster.managers[index]).host)) indexes.push_back(index);
  }
  if (indexes.size() == 1) return indexes.front();
  throw_error(StatusCode::kInvalidArgument, "--index is required, because {} of the managers {} are on this machine",
              indexes.size(), fmt::join(cluster.managers, ", "));
}

std::filesystem::path choose_etcd_directory(const ControlNodeArguments& arguments, uint32_t index) {
  if (!arguments.data_directory.empty()) return std::filesystem::absolute(arguments.data_directory);
  return std::filesystem::absolute(arguments.cluster_file).parent_path() / kEtcdDirectoryName /
         get_etcd_member_name(index);
}

/// While another member joins, this one is needed for etcd's quorum, and for that join.
void wait_for_joining_members(const ClusterFile& cluster, uint32_t member_index, const TerminationSignals& signals) {
  constexpr Duration kMaxExitDelay = 20s;        // Less than the default grace periods of Kubernetes and Slurm.
  constexpr Duration kMaxElectionDuration = 3s;  // Without a quorum, no join completes.
  const TimePoint start_time = TimePoint::clock::now();
  TimePoint quorum_time = start_time;
  for (bool has_logged = false; !signals.try_take_signal(); std::this_thread::sleep_for(50ms)) {
    const std::optional<size_t> joining_index = find_joining_member(cluster, member_index);
    if (!joining_index) return;
    if (has_etcd_quorum(cluster, member_index)) quorum_time = TimePoint::clock::now();
    const TimePoint now = TimePoint::clock::now();
    if (now - start_time >= kMaxExitDelay || now - quorum_time >= kMaxElectionDuration) return;
    if (!std::exchange(has_logged, true))
      write_log("exiting once etcd member {} votes; a second signal skips the wait", *joining_index);
  }
}

void run_manager(const ControlNodeArguments& arguments, ManagerOptions options, bool may_run_etcd) {
  options.cluster = ClusterFile::read(arguments.cluster_file);
  options.cluster_file = std::filesystem::absolute(arguments.cluster_file);
  options.manager_index = choose_manager_index(arguments, options.cluster);
  const bool runs_etcd = may_run_etcd && options.manager_index < options.cluster.etcd_peers.size();
  if (runs_etcd) std::ignore = find_etcd_executable();
  const TerminationSignals signals;
  options.on_ready = notify_service_manager;
  const ManagerProcess process(options);
  std::optional<EtcdConnectionLimiter> etcd_limiter;
  std::jthread etcd_supervisor;
  if (runs_etcd) {
    etcd_limiter.emplace(options.cluster, options.manager_index);
    etcd_supervisor = supervise_process(
        get_etcd_member_name(options.manager_index),
        {.arguments = {"/proc/self/exe", "etcd", "--cluster", std::filesystem::absolute(arguments.cluster_file),
                       fmt::format("--index={}", options.manager_index), "--data-dir",
                       choose_etcd_directory(arguments, options.manager_index)}},
        [monitor = EtcdMemberMonitor(options.cluster, options.manager_index,
                                     choose_etcd_directory(arguments, options.manager_index))]() mutable {
          return monitor.check_restart();
        },
        [&etcd_limiter](ProcessId etcd) { etcd_limiter->set_process(etcd); });
  } else if (const auto path = std::filesystem::absolute(arguments.cluster_file);
             path.filename() == kClusterFileName && LocalCluster::exists(path.parent_path())) {
    etcd_supervisor = supervise_etcd_members(path.parent_path(), /*is_detached=*/true);
  }
  const int signal_number = signals.wait_for_signal();
  if (!runs_etcd) return;
  // A member that still waits for its admission may have old data, and the others do not need it.
  if (!is_running_voter(options.cluster, options.manager_index)) return;
  if (signal_number != SIGINT) wait_for_joining_members(options.cluster, options.manager_index, signals);
  const bool is_voter = is_running_voter(options.cluster, options.manager_index);
  etcd_supervisor = {};
  if (is_voter) {
    deposit_stop_token(options.cluster, options.manager_index,
                       EtcdDirectory(choose_etcd_directory(arguments, options.manager_index)));
  }
}

void add_manager_command(CLI::App& app) {
  const auto arguments = std::make_shared<ControlNodeArguments>();
  const auto options = std::make_shared<ManagerOptions>();
  CLI::App& command = *app.add_subcommand("manager", "Run one configuration manager and its etcd member");
  add_control_node_options(command, *arguments);
  add_address_option(command, "--listen", options->listen_address,
                     "Address to listen on (default: derived from its address in the cluster file)");
  command.add_option("--metrics-port", options->metrics_port, "Port of /metrics (default: its own port plus 1)")
      ->type_name("PORT");
  command.add_flag(
      "--allow-unsaved-model", options->allows_unsaved_model,
      "After a restart from files, stop syncing pushes without a checkpoint; three crashes can then lose the model");
  const CLI::Option* no_etcd =
      command.add_flag("--no-etcd")->description("Leave the etcd member to a separate 'chainps etcd'");
  command.callback([=] { run_manager(*arguments, *options, no_etcd->empty()); });
}

void add_etcd_command(CLI::App& app) {
  const auto arguments = std::make_shared<ControlNodeArguments>();
  CLI::App& command = *app.add_subcommand("etcd", "Run only the etcd member of a manager");
  add_control_node_options(command, *arguments);
  command.callback([arguments] {
    const ClusterFile cluster = ClusterFile::read(arguments->cluster_file);
    const uint32_t index = choose_manager_index(*arguments, cluster);
    run_etcd_member(cluster, index, choose_etcd_directory(*arguments, index));
  });
}

void add_recover_etcd_command(CLI::App& app) {
  const auto arguments = std::make_shared<ControlNodeArguments>();
  CLI::App& command = *app.add_subcommand("recover-etcd", "Let etcd continue without members that are gone for good");
  command.footer(
      "Restart the other remaining managers, stop the one on this machine, run this command, and start it again.\n"
      "It creates a new etcd cluster from this member's data, which the other members then join.");
  add_control_node_options(command, *arguments);
  command.add_flag("--accept-data-loss")
      ->description("Give up the records that only the unreachable members hold")
      ->required();
  command.callback([arguments] {
    const ClusterFile cluster = ClusterFile::read(arguments->cluster_file);
    const uint32_t index = choose_manager_index(*arguments, cluster);
    recover_etcd_member(cluster, index, choose_etcd_directory(*arguments, index));
    fmt::print("Created a new etcd cluster from the data of member {0}. Start manager {0}.\n", index);
  });
}

}  // namespace

void add_node_commands(CLI::App& app) {
  add_server_command(app);
  add_manager_command(app);
  add_etcd_command(app);
  add_recover_etcd_command(app);
}

}  // namespace chainps

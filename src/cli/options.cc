#include "cli/options.h"

#include "base/retention.h"

#include "membership/manager_settings.h"

namespace chainps {
namespace {

/// `mode_names` has the name of each enumerator of `Mode`, in order.
template <class Mode>
void add_mode_option(CLI::App& command, const std::string& name, Mode& mode,
                     std::span<const std::string_view> mode_names, const std::string& description) {
  const std::vector<std::string> names(mode_names.begin(), mode_names.end());
  const auto set_mode = [&mode, names](const std::string& value) {
    mode = static_cast<Mode>(std::ranges::find(names, value) - names.begin());
  };
  command.add_option_function<std::string>(name, set_mode, description)->check(CLI::IsMember(names))->type_name("MODE");
}

}  // namespace

CLI::Option* add_cluster_option(CLI::App& command, std::string& cluster_file) {
  return command.add_option("--cluster", cluster_file, "The cluster's cluster.toml")->type_name("FILE")->required();
}

CLI::Option* add_data_directory_option(CLI::App& command, std::string& data_directory) {
  return command
      .add_option("--data-dir", data_directory, "Holds the local cluster's cluster.toml, credentials and logs")
      ->type_name("DIR")
      ->required();
}

CLI::Option* add_count_option(CLI::App& command, const std::string& name, uint32_t& count, uint32_t minimum,
                              uint32_t maximum, const std::string& description) {
  return command.add_option(name, count, description)
      ->check(CLI::Range(minimum, maximum).description(""))
      ->type_name("N")
      ->capture_default_str();
}

void add_ring_options(CLI::App& command, uint32_t& server_count, uint32_t& range_count, uint32_t& replica_count) {
  CLI::Option* servers = add_count_option(command, "--servers", server_count, 1, kMaxRangeCount,
                                          "Servers that a new cluster starts with, not counting spares");
  if (server_count == 0) servers->required()->default_str("");
  add_count_option(command, "--ranges", range_count, 1, kMaxRangeCount, "Key ranges of a new cluster");
  add_count_option(command, "--replicas", replica_count, 1, kMaxReplicaCount,
                   "Replicas of each range; N replicas survive N-1 crashes");
}

void add_server_resource_options(CLI::App& command, uint32_t& thread_count, uint64_t& memory_limit_bytes) {
  add_count_option(command, "--threads", thread_count, 1, kMaxServerThreadCount,
                   "Event loop threads per server (default: derived from the machine's cores)")
      ->default_str("");
  command
      .add_option("--memory-limit", memory_limit_bytes,
                  "Memory for rows per server, such as 512MiB or 8GB (default: derived from the machine's memory)")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))
      ->type_name("SIZE");
}

void add_disk_limit_option(CLI::App& command, uint64_t& disk_limit_bytes) {
  command
      .add_option("--disk-limit", disk_limit_bytes,
                  "Disk space per server. The memory limit is at most half of it, or a fifth with disk durability "
                  "(default: the free space, divided among the servers that share it)")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))
      ->type_name("SIZE");
}

void add_encryption_option(CLI::App& command, Encryption& encryption) {
  add_mode_option(command, "--encryption", encryption, kEncryptionNames,
                  "Which connections use TLS (default: remote, those that leave the machine)");
}

void add_durability_option(CLI::App& command, Durability& durability) {
  add_mode_option(command, "--durability", durability, kDurabilityNames,
                  "With disk, acknowledged pushes survive a power loss of all machines (default: memory)");
}

void add_checkpoint_retention_option(CLI::App& command, std::vector<std::string>& rules) {
  const auto set_rules = [&rules](const std::vector<std::string>& texts) {
    try {
      parse_retention_rules(texts);
    } catch (const Error& error) {
      throw CLI::ValidationError("--checkpoint-retention", error.what());
    }
    rules = texts;
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--checkpoint-retention", set_rules,
          "Periodic checkpoints to keep besides the last two: 1h:24,1d:7 keeps 24 hourly and 7 daily ones")
      ->type_name("RULE,...")
      ->delimiter(',');
}

CLI::App& add_cluster_command(CLI::App& app, const std::string& name, const std::string& description,
                              const std::function<void(const ClusterArguments&)>& run, Duration default_timeout) {
  const auto arguments = std::make_shared<ClusterArguments>();
  const auto timeout_s = std::make_shared<uint32_t>(default_timeout / 1s);
  CLI::App& command = *app.add_subcommand(name, description);
  add_cluster_option(command, arguments->cluster_file);
  add_count_option(command, "--timeout", *timeout_s, 1, UINT32_MAX, "Seconds without progress after which to fail");
  command.callback([arguments, timeout_s, run] { run({arguments->cluster_file, *timeout_s * 1s}); });
  return command;
}

}  // namespace chainps

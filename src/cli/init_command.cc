#include <memory>
#include <set>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "etcd/configuration.h"
#include "manager/etcd_client.h"
#include "manager/manager_process.h"
#include "net/address.h"
#include "os/file.h"
#include "os/random_id.h"

namespace chainps {
namespace {

// A manager's machine uses four consecutive ports. The second serves its metrics.
constexpr uint16_t kDefaultManagerPort = 7100;
constexpr uint16_t kEtcdClientPortOffset = 2;
constexpr uint16_t kEtcdPeerPortOffset = 3;

struct InitArguments {
  std::string output_directory;
  std::vector<std::string> managers;
  ClusterFile cluster{.server_count = 0};
};

std::vector<HostPort> parse_manager_addresses(const std::vector<std::string>& managers) {
  std::vector<HostPort> addresses;
  std::set<std::string> used_addresses;
  for (const std::string& manager : managers) {
    const HostPort& address = addresses.emplace_back(HostPort::parse(manager, kDefaultManagerPort));
    if (address.port == 0) throw_error(StatusCode::kInvalidArgument, "--managers: '{}' has port 0", manager);
    for (uint16_t offset = 0; offset <= kEtcdPeerPortOffset; ++offset) {
      if (used_addresses.insert(address.add_port_offset(offset).to_string()).second) continue;
      throw_error(StatusCode::kInvalidArgument, "--managers: the {} ports from '{}' overlap those of another manager",
                  kEtcdPeerPortOffset + 1, address.to_string());
    }
  }
  return addresses;
}

void configure_external_etcd(ClusterFile& cluster) {
  for (auto* path :
       {&cluster.etcd_ca_file, &cluster.etcd_certificate_file, &cluster.etcd_key_file, &cluster.etcd_password_file}) {
    if (!path->empty()) *path = absolute(*path);
  }
  // Several clusters may share that etcd.
  cluster.etcd_prefix += fmt::format("{:016x}/", generate_random_id());
  std::ignore = EtcdClient(cluster);  // Validates the endpoints and the credentials.
}

void run_init(const InitArguments& arguments) {
  const auto directory = std::filesystem::absolute(arguments.output_directory);
  ClusterFile cluster = arguments.cluster;
  // It exists from before the first credential until after the cluster file, so those credentials were never used.
  const std::filesystem::path marker_file = directory / "init.incomplete";
  if (exists(marker_file) && !exists(directory / kClusterFileName)) {
    remove(directory / cluster.secret_file);
    std::error_code error;  // A missing directory has no entries.
    for (const auto& entry : std::filesystem::directory_iterator(directory / kEtcdDirectoryName, error)) {
      if (entry.is_regular_file()) remove(entry.path());
    }
    remove(directory / kEtcdDirectoryName, error);
  }
  for (const char* name : {kClusterFileName, cluster.secret_file.c_str(), kEtcdDirectoryName}) {
    if (exists(directory / name))
      throw_error(StatusCode::kConflict, "'{}' already exists", (directory / name).string());
  }
  std::vector<EtcdAddresses> etcd_members;
  for (const HostPort& address : parse_manager_addresses(arguments.managers)) {
    cluster.managers.push_back(address.to_string());
    etcd_members.push_back({address.add_port_offset(kEtcdClientPortOffset).to_string(),
                            address.add_port_offset(kEtcdPeerPortOffset).to_string()});
  }
  throw_if_error(validate_manager_settings(get_manager_settings(cluster)));
  if (cluster.checkpoint_increments > 0 && !cluster.is_shared_location(cluster.checkpoint_directory.native())) {
    throw_error(StatusCode::kInvalidArgument,
                "--checkpoint-increments is {}, which needs --checkpoint-storage shared or an s3:// --checkpoint-dir",
                cluster.checkpoint_increments);
  }
  const bool has_external_etcd = !cluster.etcd_endpoints.empty();
  if (has_external_etcd) configure_external_etcd(cluster);
  create_directories(directory);
  write_file_atomically(marker_file, "");
  if (!has_external_etcd) configure_etcd(etcd_members, directory / kEtcdDirectoryName, cluster);
  cluster.write(directory / kClusterFileName);
  remove(marker_file);
  fmt::print("Wrote {}.\nCopy {} and {} to every machine{}.\nThen run 'chainps manager' or 'chainps server' on each.\n",
             (directory / kClusterFileName).string(), kClusterFileName, cluster.secret_file.string(),
             has_external_etcd ? "" : ", and etcd/ only to the managers");
}

}  // namespace

void add_init_command(CLI::App& app) {
  const auto arguments = std::make_shared<InitArguments>();
  ClusterFile& cluster = arguments->cluster;
  CLI::App& command = *app.add_subcommand("init", "Write the cluster file and credentials for several machines");
  command.add_option("--output", arguments->output_directory, "Directory to write")->type_name("DIR")->required();
  command.add_option("--managers", arguments->managers, "The managers' machines, usually three (default port: 7100)")
      ->type_name("HOST[:PORT],...")
      ->delimiter(',')
      ->required();
  add_ring_options(command, cluster.server_count, cluster.range_count, cluster.replica_count);
  add_encryption_option(command, cluster.encryption);
  add_durability_option(command, cluster.durability);
  command
      .add_option("--checkpoint-dir", cluster.checkpoint_directory,
                  "Where the servers write periodic checkpoints; a relative path starts at the managers' cluster file")
      ->type_name("DIR|URL")
      ->capture_default_str();
  const auto set_storage = [&cluster](const std::string& name) {
    cluster.checkpoint_storage = name == "shared" ? CheckpointStorage::kShared : CheckpointStorage::kLocal;
  };
  command
      .add_option_function<std::string>("--checkpoint-storage", set_storage,
                                        "With shared, all servers see one file system there (default: local)")
      ->check(CLI::IsMember({"local", "shared"}))
      ->type_name("MODE");
  add_count_option(command, "--checkpoint-interval", cluster.checkpoint_interval_s, 0, UINT32_MAX,
                   "Seconds between periodic checkpoints, or 0 for none");
  add_checkpoint_retention_option(command, cluster.checkpoint_retention);
  add_count_option(command, "--checkpoint-increments", cluster.checkpoint_increments, 0,
                   ClusterFile::kMaxCheckpointIncrements,
                   "Periodic checkpoints after each whole one that hold only the changes");
  CLI::Option* etcd =
      command.add_option("--etcd", cluster.etcd_endpoints, "Use this etcd, instead of one that the managers run")
          ->type_name("URL,...")
          ->delimiter(',');
  const auto add_etcd_file_option = [&](const std::string& name, std::filesystem::path& path,
                                        const std::string& description) {
    return command.add_option(name, path, description)->type_name("FILE")->needs(etcd);
  };
  add_etcd_file_option("--etcd-ca", cluster.etcd_ca_file, "Certificate authority of that etcd (default: the system's)");
  add_etcd_file_option("--etcd-certificate", cluster.etcd_certificate_file, "The managers' client certificate");
  add_etcd_file_option("--etcd-key", cluster.etcd_key_file, "The private key of that certificate");
  CLI::Option* password_file =
      add_etcd_file_option("--etcd-password-file", cluster.etcd_password_file, "Holds the password of --etcd-user");
  CLI::Option* user = command.add_option("--etcd-user", cluster.etcd_user, "The managers' user in that etcd");
  password_file->needs(user->type_name("NAME")->needs(password_file));
  command.callback([arguments] { run_init(*arguments); });
}

}  // namespace chainps

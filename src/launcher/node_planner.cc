#include "launcher/node_planner.h"

#include "base/containers.h"
#include "base/log.h"
#include "etcd/configuration.h"
#include "etcd/directory.h"
#include "net/address.h"
#include "os/resources.h"

namespace chainps {
namespace {

namespace fs = std::filesystem;

/// False after a move, even to another file system, and for a backup that has taken the place of its original.
bool has_original_directory(const fs::path& data_directory, const ClusterRecord& record) {
  std::error_code error;
  return !record.directory_path.empty() && exists(record.directory_path / kClusterFileName, error) &&
         !equivalent(record.directory_path, data_directory, error);
}

}  // namespace

ClusterFile NodePlanner::plan_cluster(const fs::path& data_directory, ClusterRecord& record) {
  const fs::path path = data_directory / kClusterFileName;
  ClusterFile cluster{.checkpoint_storage = CheckpointStorage::kShared};
  if (exists(path)) cluster = ClusterFile::read(path);
  const LocalClusterOptions& options = record.options;
  cluster.encryption = options.encryption;
  cluster.durability = options.durability;
  cluster.server_count = options.server_count;
  cluster.range_count = options.range_count;
  cluster.replica_count = options.replica_count;
  cluster.shuffles_tokens = options.shuffles_tokens;
  cluster.min_failure_timeout_ms = options.min_failure_timeout_ms.value_or(cluster.min_failure_timeout_ms);
  cluster.checkpoint_interval_s = options.is_temporary ? 0 : options.checkpoint_interval_s;
  cluster.checkpoint_retention = options.checkpoint_retention;

  // Invariant: a copy is another cluster, which the original's workers and commands must not reach.
  const bool is_beside_original = has_original_directory(data_directory, record);
  if (is_beside_original) {
    for (LocalNode& node : record.nodes) node.address = node.metrics_address = {};
    if (cluster.secret_file.parent_path() == data_directory) remove(cluster.secret_file);
  }
  record.directory_path = data_directory;

  reservations_.clear();
  const auto try_reserve = std::bind_front(&NodePlanner::try_reserve_address, this);
  // A waiting worker needs only one of the managers' addresses, so each is kept unless its own port is in use.
  const std::vector<std::string> previous_managers = cluster.managers;
  if (is_beside_original) cluster.managers.clear();
  cluster.managers.resize(kLocalManagerCount);
  for (std::string& address : cluster.managers) address = reserve_address(address);
  const bool moves_etcd = is_beside_original || previous_managers.empty() || !exists(cluster.etcd_key_file) ||
                          !std::ranges::all_of(cluster.etcd_peers, try_reserve) ||
                          !std::ranges::all_of(cluster.etcd_endpoints, try_reserve);
  if (moves_etcd) choose_etcd_addresses(data_directory, cluster);
  if ((moves_etcd || cluster.managers != previous_managers) && !previous_managers.empty() && record.has_model()) {
    write_warning("{} to new addresses; renew any copy of its cluster file",
                  is_beside_original ? "the cluster is a copy of another, so it moves"
                                     : "a port of the cluster is in use, so some nodes move");
  }
  cluster.write(path);

  const std::vector<LocalNode> previous_nodes = std::exchange(record.nodes, {});
  const auto get_previous_node = [&](const std::string& name) {
    const LocalNode* node = find_element(previous_nodes, name, &LocalNode::name);
    return node != nullptr ? *node : LocalNode{.name = name};
  };
  for (size_t index = 0; index < kLocalManagerCount; ++index) {
    const std::string address = cluster.etcd_endpoints.at(index).substr(make_etcd_url("").size());
    record.nodes.push_back({.name = get_etcd_member_name(index), .role = NodeRole::kEtcd, .address = address});
  }
  for (size_t index = 0; index < kLocalManagerCount; ++index) {
    const LocalNode node = get_previous_node(fmt::format("manager-{}", index));
    record.nodes.push_back({.name = node.name,
                            .role = NodeRole::kManager,
                            .address = cluster.managers.at(index),
                            .metrics_address = reserve_address(node.metrics_address)});
  }
  for (size_t index = 0; index < options.server_count + options.spare_count; ++index) {
    const LocalNode node = get_previous_node(fmt::format("server-{}", index));
    add_server(record, record.has_model() ? node.is_spare : index >= options.server_count, node);
  }
  create_directory(data_directory / kLogDirectoryName);
  record.write(data_directory);
  return ClusterFile::read(path);
}

LocalNode& NodePlanner::add_server(ClusterRecord& record, bool is_spare, const LocalNode& previous_node) {
  const auto index = std::ranges::count(record.nodes, NodeRole::kServer, &LocalNode::role);
  return record.nodes.emplace_back(LocalNode{.name = fmt::format("server-{}", index),
                                             .role = NodeRole::kServer,
                                             .is_spare = is_spare,
                                             .address = reserve_address(previous_node.address),
                                             .metrics_address = reserve_address(previous_node.metrics_address)});
}

// etcd stores its members' addresses. A member that alone has data copies its records into a new etcd cluster.
void NodePlanner::choose_etcd_addresses(const fs::path& data_directory, ClusterFile& cluster) {
  std::multimap<EtcdLogPosition, EtcdDirectory, std::greater<>> directories;
  std::vector<EtcdAddresses> members(kLocalManagerCount);
  cluster.etcd_endpoints = cluster.etcd_peers = {};
  for (size_t index = 0; index < kLocalManagerCount; ++index) {
    const EtcdDirectory directory(data_directory / kEtcdDirectoryName / get_etcd_member_name(index));
    if (const EtcdDirectoryState state = directory.read_state(); state.has_data())
      directories.emplace(state.log.last_position, directory);
    members[index] = {reserve_address(), reserve_address()};
  }
  if (!directories.empty()) directories.erase(directories.begin());
  for (const auto& [position, directory] : directories) directory.set_data_aside();
  configure_etcd(members, data_directory / kEtcdDirectoryName, cluster);
}

bool NodePlanner::try_reserve_address(const std::string& address) try {
  reservations_.emplace_back(HostPort::parse(address.substr(address.rfind('/') + 1)).port);  // Also of a URL.
  return true;
} catch (const Error&) {
  return false;
}

std::string NodePlanner::reserve_address(const std::string& preferred_address) {
  return try_reserve_address(preferred_address) ? preferred_address : reservations_.emplace_back().get_address();
}

uint64_t choose_memory_limit(const LocalClusterOptions& options) {
  return options.memory_limit_bytes > 0 ? options.memory_limit_bytes
                                        : get_default_memory_limit() / options.server_count;
}

fs::path get_log_path(const fs::path& data_directory, const LocalNode& node) {
  return data_directory / kLogDirectoryName / (node.name + ".log");
}

ProcessSpec make_process_spec(const fs::path& cluster_file, const LocalClusterOptions& options, const LocalNode& node) {
  const size_t separator = node.name.find('-');
  const size_t index = std::stoul(node.name.substr(separator + 1));
  ProcessSpec spec{.arguments = {options.executable, node.name.substr(0, separator), "--cluster", cluster_file},
                   .log_file = get_log_path(cluster_file.parent_path(), node)};
  std::vector<std::string>& command = spec.arguments;
  if (!node.metrics_address.empty())
    command.push_back(fmt::format("--metrics-port={}", HostPort::parse(node.metrics_address).port));
  if (node.role != NodeRole::kServer) {
    command.push_back(fmt::format("--index={}", index));
    if (node.role == NodeRole::kManager) command.emplace_back("--no-etcd");
    if (node.role == NodeRole::kManager && options.allows_unsaved_model) command.emplace_back("--allow-unsaved-model");
    return spec;
  }
  const uint32_t thread_count =
      options.thread_count > 0 ? options.thread_count : get_default_thread_count(options.server_count);
  command.insert(command.end(),
                 {"--name=" + node.name, "--listen=" + node.address, fmt::format("--threads={}", thread_count),
                  fmt::format("--memory-limit={}", choose_memory_limit(options))});
  if (options.disk_limit_bytes > 0) command.push_back(fmt::format("--disk-limit={}", options.disk_limit_bytes));
  if (options.failure_domain_count > 0)
    command.push_back(fmt::format("--failure-domain=domain-{}", index % options.failure_domain_count));
  if (node.is_spare) command.emplace_back("--spare");
  // Its stop discards the model, so no push should wait for a background save.
  if (options.is_temporary && options.server_arguments.empty()) command.emplace_back("--grace-period=0");
  command.insert(command.end(), options.server_arguments.begin(), options.server_arguments.end());
  const std::vector<int>& cpus = options.server_cpus;
  for (size_t thread_index = 0; !cpus.empty() && thread_index < thread_count; ++thread_index)
    spec.cpus.push_back(cpus[(index * thread_count + thread_index) % cpus.size()]);
  return spec;
}

}  // namespace chainps

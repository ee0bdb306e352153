#include "launcher/node_planner.h"

#include "etcd/configuration.h"
#include "net/address.h"
#include "os/resources.h"

namespace chainps {
namespace {

constexpr std::string_view kMemoryLimitPrefix = "--memory-limit=";

uint64_t choose_memory_limit(const LocalClusterOptions& options) {
  if (options.memory_limit_bytes != 0) return options.memory_limit_bytes;
  return get_default_memory_limit() / options.server_count;
}

std::string make_memory_limit_argument(const LocalClusterOptions& options) {
  return fmt::format("{}{}", kMemoryLimitPrefix, choose_memory_limit(options));
}

std::string make_metrics_argument(const std::string& address) {
  return fmt::format("--metrics-port={}", HostPort::parse(address).port);
}

}  // namespace

void set_memory_limit(ClusterRecord& record, uint64_t limit_bytes) {
  record.options.memory_limit_bytes = limit_bytes;
  for (LocalNode& node : record.nodes) {
    for (std::string& argument : node.spec.arguments) {
      if (argument.starts_with(kMemoryLimitPrefix)) argument = make_memory_limit_argument(record.options);
    }
  }
}

std::vector<LocalNode> NodePlanner::plan_cluster(const LocalClusterOptions& options) {
  std::vector<EtcdAddresses> members(kLocalManagerCount);
  for (EtcdAddresses& member : members) member = {reserve_address(), reserve_address()};
  create_directory(data_directory_ / kLogDirectoryName);
  ClusterFile cluster{.encryption = options.encryption,
                      .durability = options.durability,
                      .server_count = options.server_count,
                      .range_count = options.range_count,
                      .replica_count = options.replica_count,
                      .shuffles_tokens = options.shuffles_tokens,
                      .min_failure_timeout_ms = options.min_failure_timeout_ms};
  configure_etcd(members, data_directory_ / kEtcdDirectoryName, cluster);

  std::vector<LocalNode> nodes;
  nodes.reserve(members.size() + kLocalManagerCount + options.server_count + options.spare_count);
  for (size_t index = 0; index < members.size(); ++index) {
    nodes.push_back(make_node(NodeRole::kEtcd, get_etcd_member_name(index), members[index].client_address,
                              {options.executable, "etcd", "--cluster", data_directory_ / kClusterFileName,
                               fmt::format("--index={}", index)}));
  }
  for (size_t index = 0; index < kLocalManagerCount; ++index) {
    nodes.push_back(plan_manager(options, index));
    cluster.managers.push_back(nodes.back().address);
  }
  for (size_t index = 0; index < options.server_count + options.spare_count; ++index) {
    nodes.push_back(plan_server(options, index, index >= options.server_count));
  }
  cluster.checkpoint_storage = CheckpointStorage::kShared;
  cluster.checkpoint_interval_s = options.is_temporary ? 0 : options.checkpoint_interval_s;
  cluster.write(data_directory_ / kClusterFileName);
  return nodes;
}

LocalNode NodePlanner::plan_manager(const LocalClusterOptions& options, size_t manager_index) {
  LocalNode node = make_node(NodeRole::kManager, fmt::format("manager-{}", manager_index), reserve_address(),
                             {options.executable, "manager", "--cluster", data_directory_ / kClusterFileName,
                              fmt::format("--index={}", manager_index), "--no-etcd"});
  node.metrics_address = reserve_address();
  node.spec.arguments.push_back(make_metrics_argument(node.metrics_address));
  return node;
}

LocalNode NodePlanner::plan_server(const LocalClusterOptions& options, size_t server_index, bool is_spare) {
  const uint32_t thread_count =
      options.thread_count > 0 ? options.thread_count : get_default_thread_count(options.server_count);
  const std::string name = fmt::format("server-{}", server_index);
  const std::string address = reserve_address();
  std::vector<std::string> command = {options.executable, "server", "--cluster", data_directory_ / kClusterFileName};
  command.insert(command.end(), {"--name=" + name, "--listen=" + address, fmt::format("--threads={}", thread_count)});
  command.push_back(make_memory_limit_argument(options));
  command.push_back(make_metrics_argument(reserve_address()));
  if (is_spare) command.emplace_back("--spare");
  command.insert(command.end(), options.server_arguments.begin(), options.server_arguments.end());

  LocalNode node = make_node(NodeRole::kServer, name, address, std::move(command));
  const std::vector<int>& cpus = options.server_cpus;
  for (size_t thread_index = 0; !cpus.empty() && thread_index < thread_count; ++thread_index) {
    node.spec.cpus.push_back(cpus[(server_index * thread_count + thread_index) % cpus.size()]);
  }
  return node;
}

LocalNode NodePlanner::make_node(NodeRole role, const std::string& name, const std::string& address,
                                 std::vector<std::string> command) const {
  return {.name = name,
          .role = role,
          .address = address,
          .spec = {.arguments = std::move(command), .log_file = data_directory_ / kLogDirectoryName / (name + ".log")}};
}

}  // namespace chainps

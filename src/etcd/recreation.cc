#include "etcd/recreation.h"

#include <csignal>
#include <functional>
#include <map>

#include "etcd/configuration.h"
#include "etcd/identity.h"
#include "net/socket.h"
#include "os/file.h"
#include "os/polling.h"
#include "os/process.h"

namespace chainps {
namespace {

constexpr Duration kRecreationTimeout = 30s;
/// Outside the key prefix, which a restore clears. Its value has the id of each earlier etcd cluster, in brackets.
constexpr const char* kPredecessorsKey = "chainps-etcd-predecessors";

std::string format_predecessor(uint64_t cluster_id) { return fmt::format("[{}]", cluster_id); }

std::string read_predecessors(EtcdConnection& etcd, Duration timeout) {
  const nlohmann::json request = {{"key", encode_base64(kPredecessorsKey)}, {"serializable", true}};
  return get_range_value(etcd.post_request("/v3/kv/range", request, timeout));
}

/// Runs etcd as the only member of its cluster, on ports that no manager or other member knows, and calls `action`.
void run_private_etcd(const ClusterFile& cluster, EtcdCommandOptions options,
                      const std::function<void(EtcdConnection&)>& action) {
  HostPort address{HostPort::parse(cluster.etcd_peers[options.member_index]).host, 0};
  address.port = Socket::listen_on(choose_listen_address(address.to_string())).get_local_address().port;
  options.private_client_port = address.port;
  const ProcessId process = spawn_process({make_etcd_command(cluster, options)}, ProcessLifetime::kEndsWithCaller);
  EtcdConnection connection(cluster, make_etcd_url(address.to_string()));
  Status status;
  const auto is_ready_or_dead = [&] {
    try {
      connection.post_request("/v3/kv/range", {{"key", kLowestEtcdKey}}, 1s);
      status = {};
    } catch (const Error& error) {
      status = error.get_status();
    }
    return status.is_ok() || !is_running(process);
  };
  if (!poll_until(is_ready_or_dead, kRecreationTimeout, 20ms) || !status.is_ok()) {
    throw_error(StatusCode::kUnavailable, "etcd did not start on '{}': {}", options.data_directory.string(),
                status.message);
  }
  action(connection);
  send_signal(process, SIGKILL);
  wait_for_exit(process);
}

}  // namespace

// etcd's own --force-new-cluster keeps the cluster id, and may discard log entries that its database has applied, which
// members that join later would then lack. It therefore serves only to read the keys.
void recreate_etcd_cluster(const ClusterFile& cluster, size_t member_index, const EtcdDirectory& directory) {
  const std::filesystem::path work_directory = directory.get_path() / "recreation";
  const EtcdDirectory old_data(work_directory / "old");
  const EtcdDirectory new_data(work_directory / "new");
  remove_all(work_directory);
  old_data.copy_data_from(directory);

  // In base64. Data that no manager has recorded an identity in gets one that matches no cluster.
  std::map<std::string, std::string> values = {
      {encode_base64(cluster.etcd_prefix + kEtcdIdentityKey), encode_base64("0 0")}};
  const auto read_values = [&](EtcdConnection& etcd) {
    const nlohmann::json all_keys = {{"key", kLowestEtcdKey}, {"range_end", kLowestEtcdKey}, {"keys_only", true}};
    nlohmann::json listing = etcd.post_request("/v3/kv/range", all_keys, kRecreationTimeout);
    for (const nlohmann::json& entry : listing["kvs"]) {
      const auto response = etcd.post_request("/v3/kv/range", {{"key", entry.at("key")}}, kRecreationTimeout);
      values[entry.at("key")] = response.value("/kvs/0/value"_json_pointer, "");
    }
    values[encode_base64(kPredecessorsKey)] = encode_base64(read_predecessors(etcd, kRecreationTimeout) +
                                                            format_predecessor(directory.read_state().log.cluster_id));
  };
  const auto write_values = [&](EtcdConnection& etcd) {
    for (const auto& [key, value] : values) {
      etcd.post_request("/v3/kv/put", {{"key", key}, {"value", value}}, kRecreationTimeout);
    }
  };
  run_private_etcd(cluster,
                   {.member_index = member_index, .data_directory = old_data.get_path(), .forces_new_cluster = true},
                   read_values);
  run_private_etcd(cluster, {.member_index = member_index, .data_directory = new_data.get_path()}, write_values);

  new_data.mark_as_new_cluster();
  directory.replace_data(new_data);
  remove_all(work_directory);
}

bool is_in_successor_cluster(const ClusterFile& cluster, size_t member_index, uint64_t cluster_id) try {
  EtcdConnection connection(cluster, cluster.etcd_endpoints.at(member_index));
  return read_predecessors(connection, 1s).find(format_predecessor(cluster_id)) != std::string::npos;
} catch (const Error&) {
  return false;
}

}  // namespace chainps

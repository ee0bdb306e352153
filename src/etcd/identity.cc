#include "etcd/identity.h"

#include <optional>
#include <sstream>

#include "base/log.h"

namespace chainps {
namespace {

/// Returns nullopt to a user other than root in the early releases of etcd 3.6.
std::optional<int64_t> fetch_raft_index(EtcdKeyspace& keyspace) {
  constexpr unsigned kForbidden = 403;
  try {
    return std::stoll(
        keyspace.post_request("/v3/maintenance/status", nlohmann::json::object()).value("raftIndex", "0"));
  } catch (const EtcdRefusal& refusal) {
    if (refusal.http_status != kForbidden) throw;
    return std::nullopt;
  }
}

}  // namespace

void check_etcd_identity(EtcdKeyspace& keyspace, const std::function<void()>& handle_restore) {
  const std::string key = keyspace.encode_key(kEtcdIdentityKey);
  const nlohmann::json identity = keyspace.post_request("/v3/kv/range", {{"key", key}});
  std::string recorded_cluster_id;
  int64_t recorded_offset = 0;
  std::istringstream(get_range_value(identity)) >> recorded_cluster_id >> recorded_offset;

  const std::string cluster_id = identity.at("header").at("cluster_id");
  const std::optional<int64_t> raft_index = fetch_raft_index(keyspace);
  // A response from before `raft_index` was read gives an upper bound of the offset, and a later one a lower bound.
  const auto get_offset = [&](const nlohmann::json& response) {
    return raft_index.value_or(0) - std::stoll(response.at("header").value("revision", "0"));
  };
  if (cluster_id == recorded_cluster_id && (!raft_index || get_offset(identity) >= recorded_offset)) return;

  if (!recorded_cluster_id.empty()) {
    handle_restore();
    write_warning("etcd has been restored or recreated, and may have lost records");
  }
  const int64_t offset = get_offset(keyspace.post_request("/v3/kv/range", {{"key", key}}));
  keyspace.post_request("/v3/kv/put",
                        {{"key", key}, {"value", encode_base64(fmt::format("{} {}", cluster_id, offset))}});
}

}  // namespace chainps

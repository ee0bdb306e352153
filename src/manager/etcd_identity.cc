#include "manager/etcd_identity.h"

#include <sstream>

#include "base/log.h"

namespace chainps {

void check_etcd_identity(EtcdConnection& connection, const std::string& key_prefix, const std::string& marked_key,
                         const std::function<std::string(std::string_view)>& mark_value, Duration timeout) {
  using nlohmann::json;
  const auto read_key = [&](const std::string& key) {
    return connection.post_request("/v3/kv/range", {{"key", encode_base64(key_prefix + key)}}, timeout);
  };
  const auto get_revision = [](const json& response) {
    return std::stoll(response.value("/header/revision"_json_pointer, "0"));
  };
  while (true) {
    const json identity = read_key(kEtcdIdentityKey);
    const std::string cluster_id = identity.at("header").at("cluster_id");
    const json status = connection.post_request("/v3/maintenance/status", json::object(), timeout);
    const int64_t raft_index = std::stoll(status.value("raftIndex", "0"));
    std::string recorded_cluster_id;
    int64_t recorded_offset = 0;
    std::istringstream(get_range_value(identity)) >> recorded_cluster_id >> recorded_offset;
    // A revision that was read before `raft_index` gives an upper bound of the offset, and a later one a lower bound.
    if (cluster_id == recorded_cluster_id && raft_index - get_revision(identity) >= recorded_offset) return;
    const json marked = read_key(marked_key);

    json transaction;
    const auto add_swap = [&](const std::string& key, const json& response, const std::string& new_value) {
      const std::string encoded_key = encode_base64(key_prefix + key);
      const std::string revision = response.value("/kvs/0/mod_revision"_json_pointer, "0");
      transaction["compare"].push_back({{"key", encoded_key}, {"target", "MOD"}, {"mod_revision", revision}});
      transaction["success"].push_back({{"request_put", {{"key", encoded_key}, {"value", encode_base64(new_value)}}}});
    };
    add_swap(kEtcdIdentityKey, identity, fmt::format("{} {}", cluster_id, raft_index - get_revision(marked)));
    const bool is_restored = !recorded_cluster_id.empty();
    if (is_restored) add_swap(marked_key, marked, mark_value(get_range_value(marked)));
    if (!connection.post_request("/v3/kv/txn", transaction, timeout).value("succeeded", false)) continue;
    if (is_restored) write_log("etcd has been restored or recreated, and may have lost records");
    return;
  }
}

}  // namespace chainps

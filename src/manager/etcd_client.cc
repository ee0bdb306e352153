#include "manager/etcd_client.h"

#include <algorithm>
#include <thread>

#include "base/error.h"
#include "manager/etcd_identity.h"
#include "membership/map_record.h"

namespace chainps {
namespace {

using nlohmann::json;

/// A request that a follower forwarded to a dead leader is never answered, so the first timeout is short. It grows
/// once most members have timed out for longer than an election takes, so that an etcd on a slow disk remains usable.
constexpr Duration kMinTimeout = 300ms;
constexpr Duration kMaxTimeout = 3s;
constexpr uint32_t kTimeoutRoundsPerElection = 2;
constexpr Duration kEtcdRetryInterval = 20ms;
constexpr uint32_t kSwapsPerCompaction = 32;

}  // namespace

EtcdClient::EtcdClient(const ClusterFile& cluster, Duration retry_duration)
    : key_prefix_(cluster.etcd_prefix), retry_duration_(retry_duration), timeout_(kMinTimeout) {
  if (cluster.etcd_endpoints.empty())
    throw Error(StatusCode::kInvalidArgument, "the cluster file lists no etcd endpoint");
  for (const std::string& endpoint : cluster.etcd_endpoints)
    members_.emplace_back(cluster, endpoint).prefetch_address();
}

StoreResult EtcdClient::read_record(const std::string& key) {
  return call_with_retries("/v3/kv/range", {{"key", encode_base64(key_prefix_ + key)}},
                           [](const json& response) { return StoreResult{.value = get_range_value(response)}; });
}

StoreResult EtcdClient::compare_and_swap(const std::string& key, const std::string& expected_value,
                                         const std::string& new_value) {
  const std::string encoded_key = encode_base64(key_prefix_ + key);
  json request;
  // A comparison of the value of an absent key always fails.
  request["compare"][0] = expected_value.empty() ? json{{"target", "VERSION"}, {"version", 0}}
                                                 : json{{"target", "VALUE"}, {"value", encode_base64(expected_value)}};
  request["compare"][0]["key"] = encoded_key;
  request["success"][0]["request_put"] = {{"key", encoded_key}, {"value", encode_base64(new_value)}};
  request["failure"][0]["request_range"]["key"] = encoded_key;
  return call_with_retries("/v3/kv/txn", request, [&](const json& response) -> StoreResult {
    if (!response.value("succeeded", false)) {
      return {make_status(StatusCode::kConflict, "etcd record '{}' has changed", key),
              get_range_value(response.at("responses").at(0).at("response_range"))};
    }
    ++swap_count_;
    latest_revision_ = response.at("header").at("revision");
    return {.value = new_value};
  });
}

void EtcdClient::compact_history() {
  if (swap_count_ < kSwapsPerCompaction) return;
  swap_count_ = 0;
  const std::string revision = std::exchange(compactable_revision_, latest_revision_);
  if (revision.empty()) return;
  // This fails if another manager has compacted further, which is as good.
  call_any_member("/v3/kv/compaction", {{"revision", revision}}, [](const json&) { return StoreResult{}; });
}

void EtcdClient::open_connection(EtcdConnection& connection) {
  // Invariant: nobody reads or replaces the map in a restored etcd before it has been marked as possibly old.
  try {
    check_etcd_identity(connection, key_prefix_, kMapKey, mark_map_record_as_restored, timeout_);
  } catch (const std::exception&) {
    connection.close();
    throw;
  }
}

StoreResult EtcdClient::call_with_retries(const std::string& path, const json& request, const ResponseParser& parse) {
  const TimePoint deadline = std::chrono::steady_clock::now() + retry_duration_;
  while (true) {
    StoreResult result = call_any_member(path, request, parse);
    if (result.status.code != StatusCode::kUnavailable || std::chrono::steady_clock::now() >= deadline) return result;
    std::this_thread::sleep_for(kEtcdRetryInterval);
  }
}

StoreResult EtcdClient::call_any_member(const std::string& path, const json& request, const ResponseParser& parse) {
  Status failure;
  size_t timeout_count = 0;
  for (size_t attempt = 0; attempt < members_.size(); ++attempt) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    const auto get_elapsed = [&] { return Duration(std::chrono::steady_clock::now() - start_time); };
    try {
      if (!members_[member_index_].is_open()) open_connection(members_[member_index_]);
      StoreResult result = parse(members_[member_index_].post_request(path, request, timeout_));
      timeout_ = std::clamp(std::max(2 * get_elapsed(), timeout_ * 7 / 8), kMinTimeout, kMaxTimeout);
      timeout_round_count_ = 0;
      return result;
    } catch (const std::exception& error) {
      failure = {StatusCode::kUnavailable, error.what()};
    }
    if (get_elapsed() >= timeout_) ++timeout_count;
    member_index_ = (member_index_ + 1) % members_.size();
  }
  if (2 * timeout_count > members_.size() && ++timeout_round_count_ > kTimeoutRoundsPerElection) {
    timeout_ = std::min(2 * timeout_, kMaxTimeout);
  }
  return {failure};
}

}  // namespace chainps

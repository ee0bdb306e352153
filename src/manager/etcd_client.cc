#include "manager/etcd_client.h"

#include <algorithm>
#include <thread>

#include "base/error.h"
#include "etcd/identity.h"
#include "membership/store/map_record.h"

namespace chainps {
namespace {

/// A request that a follower forwarded to a dead leader is never answered, so the first timeout is short. It grows
/// once most members have timed out for longer than an election takes, so that an etcd on a slow disk remains usable.
constexpr Duration kMinTimeout = 300ms;
constexpr Duration kMaxTimeout = 3s;
constexpr uint32_t kTimeoutRoundsPerElection = 2;
constexpr Duration kEtcdRetryInterval = 20ms;
constexpr uint32_t kSwapsPerCompaction = 32;

void mark_stored_map(EtcdKeyspace& keyspace, RecoveryCause cause) {
  std::string record;
  do {
    record = keyspace.read_value(kMapKey);
  } while (!record.empty() && !keyspace.compare_and_swap(kMapKey, record, mark_map_record(record, cause)).has_swapped);
}

// Invariant: nobody reads or replaces the map in a restored etcd before it has been marked as possibly old.
void open_checked_connection(EtcdConnection& connection, EtcdKeyspace& keyspace) {
  try {
    check_etcd_identity(keyspace, [&] { mark_stored_map(keyspace, RecoveryCause::kRollback); });
  } catch (const std::exception&) {
    connection.close();
    throw;
  }
}

}  // namespace

EtcdClient::EtcdClient(const ClusterFile& cluster, Duration retry_duration)
    : key_prefix_(cluster.etcd_prefix),
      owns_etcd_(!cluster.etcd_peers.empty()),
      retry_duration_(retry_duration),
      timeout_(kMinTimeout) {
  if (cluster.etcd_endpoints.empty())
    throw Error(StatusCode::kInvalidArgument, "the cluster file lists no etcd endpoint");
  for (const std::string& endpoint : cluster.etcd_endpoints)
    members_.emplace_back(cluster, endpoint).prefetch_address();
}

bool EtcdClient::is_term_confirmed() {
  uint64_t term = 0;
  const StoreResult recorded_term = call_with_retries([&](EtcdKeyspace& keyspace) {
    StoreResult result{.value = keyspace.read_value(kEtcdTermKey)};
    term = keyspace.get_latest_term();
    return result;
  });
  throw_if_error(recorded_term.status);
  return recorded_term.value == std::to_string(term);
}

StoreResult EtcdClient::read_record(const std::string& key) {
  return call_with_retries([&](EtcdKeyspace& keyspace) { return StoreResult{.value = keyspace.read_value(key)}; });
}

StoreResult EtcdClient::compare_and_swap(const std::string& key, const std::string& expected_value,
                                         const std::string& new_value,
                                         const std::map<std::string, std::string>& records) {
  return call_with_retries([&](EtcdKeyspace& keyspace) {
    std::vector<nlohmann::json> operations;
    operations.reserve(records.size());
    for (const auto& [other_key, record] : records) operations.push_back(keyspace.make_put(other_key, record));
    return record_swap(key, new_value, keyspace.compare_and_swap(key, expected_value, new_value, operations));
  });
}

StoreResult EtcdClient::replace_cluster(const std::string& expected_map_record, const std::string& new_map_record,
                                        const std::map<std::string, std::string>& records) {
  return call_with_retries([&](EtcdKeyspace& keyspace) {
    std::vector<nlohmann::json> operations = {
        keyspace.make_put(kEtcdGenerationKey, make_generation_token()),
        keyspace.make_deletion(get_catalog_page_key(0), get_catalog_page_key(9) + '~')};
    // etcd refuses a transaction that deletes and writes one key.
    if (!records.contains(kOwnersKey))
      operations.push_back(keyspace.make_deletion(kOwnersKey, std::string(kOwnersKey) + '\0'));
    for (const auto& [key, record] : records) operations.push_back(keyspace.make_put(key, record));
    return record_swap(kMapKey, new_map_record,
                       keyspace.compare_and_swap(kMapKey, expected_map_record, new_map_record, operations));
  });
}

StoreResult EtcdClient::record_swap(const std::string& key, const std::string& new_value,
                                    EtcdKeyspace::SwapResult result) {
  if (!result.has_swapped) {
    return {make_status(StatusCode::kConflict, "etcd record '{}' has changed", key), std::move(result.current_value)};
  }
  ++swap_count_;
  latest_revision_ = result.revision;
  return {.value = new_value};
}

void EtcdClient::compact_history() {
  if (!owns_etcd_ || swap_count_ < kSwapsPerCompaction) return;
  swap_count_ = 0;
  const std::string revision = std::exchange(compactable_revision_, latest_revision_);
  if (revision.empty()) return;
  // This fails if another manager has compacted further, which is as good.
  call_any_member([&](EtcdKeyspace& keyspace) {
    keyspace.post_request("/v3/kv/compaction", {{"revision", revision}});
    return StoreResult{};
  });
}

StoreResult EtcdClient::call_with_retries(const EtcdOperation& operation) {
  const TimePoint deadline = std::chrono::steady_clock::now() + retry_duration_;
  while (true) {
    StoreResult result = call_any_member(operation);
    if (result.status.code != StatusCode::kUnavailable || result.is_outdated ||
        std::chrono::steady_clock::now() >= deadline)
      return result;
    std::this_thread::sleep_for(kEtcdRetryInterval);
  }
}

StoreResult EtcdClient::call_member(EtcdConnection& connection, const EtcdOperation& operation) {
  EtcdKeyspace keyspace(connection, key_prefix_, timeout_);
  if (!connection.is_open()) {
    confirmed_term_.reset();  // An etcd that was rolled back repeats terms.
    open_checked_connection(connection, keyspace);
  }
  if (generation_) keyspace.require_generation(generation_->pin_token(keyspace));
  if (!continuity_) return operation(keyspace);
  if (continuity_->has_lost_proof()) confirmed_term_.reset();
  const auto mark_map = [&] { mark_stored_map(keyspace, RecoveryCause::kRestart); };
  for (;; confirmed_term_.reset()) {
    if (!confirmed_term_) confirmed_term_ = continuity_->confirm_term(keyspace, mark_map);
    if (!confirmed_term_) return {{StatusCode::kUnavailable, "the managers are checking whether etcd has restarted"}};
    StoreResult result = operation(keyspace);
    if (keyspace.get_latest_term() == confirmed_term_) return result;
  }
}

StoreResult EtcdClient::call_any_member(const EtcdOperation& operation) {
  Status failure;
  size_t timeout_count = 0;
  for (size_t attempt = 0; attempt < members_.size(); ++attempt) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    const auto get_elapsed = [&] { return Duration(std::chrono::steady_clock::now() - start_time); };
    try {
      StoreResult result = call_member(members_[member_index_], operation);
      timeout_ = std::clamp(std::max(2 * get_elapsed(), timeout_ * 7 / 8), kMinTimeout, kMaxTimeout);
      timeout_round_count_ = 0;
      return result;
    } catch (const GenerationMismatch& mismatch) {
      return {.status = mismatch.get_status(), .is_outdated = true};
    } catch (const std::exception& error) {
      // The refusal of a member that answers says more than the silence of another.
      if (failure.is_ok() || dynamic_cast<const EtcdRefusal*>(&error) != nullptr) {
        failure = {StatusCode::kUnavailable, error.what()};
      }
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

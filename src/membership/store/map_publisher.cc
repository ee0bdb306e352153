#include "membership/store/map_publisher.h"

#include "base/check.h"
#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "membership/store/stored_record.h"
#include "ring/map_delta.h"

namespace chainps {
namespace {

constexpr size_t kLineageLength = 32;
constexpr size_t kMaxRecoveryCount = 32;
/// Heartbeats announce new maps sooner. This read detects an outage or a rollback of the store.
constexpr Duration kReadInterval = 500ms;
/// Bounds the time for which a manager that has missed a restore gives new servers the replaced map.
constexpr Duration kMaxStoreAccessAge = 3 * kReadInterval;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kWriteCheckInterval = 2s;
/// Reachable servers hand a manager their maps within this time. No recovery abandons those maps before.
constexpr Duration kMapCollectionPeriod = 1s;
constexpr const char* kImpossibleRecord = "?";

}  // namespace

MapPublisher::MapPublisher(Transport& transport, ConfigStore& store, std::function<void(bool)> on_new_map)
    : transport_(transport),
      store_(store),
      on_new_map_(std::move(on_new_map)),
      read_timer_(transport, [this] { read_map(); }) {
  read_timer_.fire_within(0ms);
}

bool MapPublisher::has_recent_store_access() const {
  return store_status_.is_ok() && transport_.get_time() - completed_call_start_time_ < kMaxStoreAccessAge;
}

void MapPublisher::propose_map(MapDecision decision) {
  // Invariant: only the newest map gets a successor. The swap excludes a newer stored map, and the fence a lost one.
  CHAINPS_CHECK(can_propose());
  write_successor(std::move(decision), map_.version + 1, std::nullopt);
}

RecoveryCause MapPublisher::get_recovery_cause() const {
  return get_evidence().version > stored_version_ ? RecoveryCause::kRollback : stored_cause_;
}

Status MapPublisher::get_recovery_status(const ServerViews& servers, const ServerThreads& replaced_threads) const {
  return describe_recovery(map_, assess_recovery(map_, *fence_, get_recovery_cause(), servers, replaced_threads));
}

void MapPublisher::advance_recovery(const ServerViews& servers, const ServerThreads& replaced_threads,
                                    const std::vector<ServerId>& removed_servers) {
  const TimePoint now = transport_.get_time();
  if (!can_write() || (!removed_servers.empty() && now - start_time_ < kMapCollectionPeriod)) return;
  const RecoveryProgress progress =
      assess_recovery(map_, *fence_, get_recovery_cause(), servers, replaced_threads, removed_servers);
  if (!progress.has_quorum) return quorum_time_.reset();
  const bool is_automatic = progress.removed_witnesses.empty();
  quorum_time_ = quorum_time_.value_or(now);
  if (is_automatic && !progress.is_conclusive && now - *quorum_time_ < kMapCollectionPeriod) return;
  if (map_.version < fence_->min_version || !is_automatic) {
    record_probe(is_automatic ? "map_recovered" : "map_recovered_by_operator");
    if (progress.missing_witnesses != progress.removed_witnesses) record_probe("map_recovered_without_witness");
    MapDecision decision = decide_recovered_map(map_, *fence_, servers, progress.removed_witnesses);
    if (std::vector<MapRecovery>& recoveries = decision.map.recoveries; map_.version < fence_->min_version) {
      if (recoveries.size() >= kMaxRecoveryCount) recoveries.erase(recoveries.begin());
      recoveries.push_back({map_.version, transport_.generate_random(), progress.basis});
    }
    write_successor(std::move(decision), std::max(map_.version + 1, fence_->min_version), fence_);
  } else {
    write_map(map_, std::nullopt);
  }
}

// Invariant: a manager's first map comes from the store. So all managers follow one cluster, even if the servers offer
// the maps of several after a wipe.
Status MapPublisher::offer_map(ClusterMap map) {
  if (Status status = check_active_version(map); !status.is_ok()) return status;
  if (map_.version != kNoMapVersion) return adopt_map(std::move(map));
  if (Status status = validate_successor_map({}, map); !status.is_ok()) return status;
  if (std::tie(map.origin.restore_generation, map.version) >
      std::tie(lost_map_.origin.restore_generation, lost_map_.version)) {
    lost_map_ = std::move(map);
  }
  return {};
}

Status MapPublisher::adopt_record(const MapRecord& stored) {
  const ClusterMap& map = stored.map;
  if (Status status = check_active_version(map); !status.is_ok()) return status;
  if (map_.version == kNoMapVersion && map.version == kNoMapVersion) {
    // A restore of 0.2.0 has left a record without a generation.
    map_.origin = map.origin;
    map_.active_version = map.active_version;
    if (!stored_record_.empty()) map_.origin.restore_generation = std::max<uint64_t>(map.origin.restore_generation, 1);
    return {};
  }
  if (map_.version != kNoMapVersion && map.version != kNoMapVersion && map.cluster_id != map_.cluster_id) {
    return make_status(StatusCode::kWrongCluster, "etcd has cluster {:016x}, but this manager has {:016x}; restart it",
                       to_underlying(map.cluster_id), to_underlying(map_.cluster_id));
  }
  return map.version >= map_.version && map != map_ ? adopt_map(map) : Status{};
}

Status MapPublisher::adopt_map(ClusterMap map) {
  if (Status status = validate_successor_map(map_, map); !status.is_ok()) return status;
  const bool is_proposer = proposal_tag_ && contains_value(map.lineage, *proposal_tag_);
  if (is_proposer) {
    for (const std::string& reason : proposal_reasons_) write_log("map {}: {}", proposal_version_, reason);
  }
  proposal_tag_.reset();
  failure_history_.record_map(map_, map, transport_.get_time());
  map_ = std::move(map);
  if (!is_busy_ && stored_version_ < map_.version) read_timer_.fire_within(0ms);
  on_new_map_(is_proposer);
  return {};
}

void MapPublisher::record_reported_version(ClusterId cluster, MapVersion version, const MapFence& fence) {
  Evidence& evidence = reports_[cluster];
  evidence.version = std::max(evidence.version, version);
  evidence.fences.insert(fence);
}

MapPublisher::Evidence MapPublisher::get_evidence() const {
  Evidence evidence{map_.cluster_id, map_.version};
  for (const auto& [cluster, report] : reports_) {
    if (map_.version != kNoMapVersion && cluster != map_.cluster_id) continue;
    evidence.version = std::max(evidence.version, report.version);
    evidence.fences.insert(report.fences.begin(), report.fences.end());
  }
  return evidence;
}

bool MapPublisher::Evidence::proves_rollback(const MapRecord& record) const {
  if (cluster == ClusterId{}) return false;
  if (record.cause == RecoveryCause::kRestart && version > record.map.version) return true;
  const MapFence stored_fence = record.fence.value_or(MapFence{});
  const auto was_lost = [&](const MapFence& fence) {
    return fence != stored_fence && fence.min_version > record.map.version &&
           fence.min_version >= stored_fence.min_version;
  };
  return (version > record.map.version && version >= stored_fence.min_version) || std::ranges::any_of(fences, was_lost);
}

void MapPublisher::read_map() {
  is_busy_ = true;
  pending_call_start_time_ = transport_.get_time();
  const auto callback = std::bind_front(&MapPublisher::handle_result, this, get_evidence());
  if (!has_read_store_ || (store_status_.is_ok() && transport_.get_time() < next_write_check_time_)) {
    store_.read_record(kMapKey, callback);
    return;
  }
  // A swap that conflicts returns the record too and adds no history, but fails if the store refuses writes.
  next_write_check_time_ = transport_.get_time() + kWriteCheckInterval;
  store_.compare_and_swap(kMapKey, kImpossibleRecord, kImpossibleRecord, callback);
}

void MapPublisher::write_map(const ClusterMap& map, const std::optional<MapFence>& fence) {
  is_busy_ = true;
  pending_call_start_time_ = transport_.get_time();
  read_timer_.cancel();
  store_.compare_and_swap(kMapKey, stored_record_, encode_map_record({map, fence, get_recovery_cause()}),
                          std::bind_front(&MapPublisher::handle_result, this, get_evidence()));
}

void MapPublisher::write_successor(MapDecision decision, MapVersion version, const std::optional<MapFence>& fence) {
  ClusterMap& map = decision.map;
  if (std::exchange(map.version, version) == kNoMapVersion) {
    map.cluster_id = ClusterId{transport_.generate_random() | 1};
    map.origin = map_.origin;
  }
  // The lineage is indexed by the distance between versions.
  if (version != map_.version + 1) map.lineage.clear();
  if (map.lineage.size() >= kLineageLength) map.lineage.erase(map.lineage.begin());
  map.lineage.push_back(transport_.generate_random());
  // Invariant: a map has no field beyond its active version, although a newer server states some about itself. Older
  // nodes must be able to read the stored map, and all nodes must see the same one.
  clear_later_fields(map, map.active_version);
  record_map_ages(map_, map);
  proposal_tag_ = map.lineage.back();
  proposal_version_ = version;
  proposal_reasons_ = std::move(decision.reasons);
  write_map(map, fence);
}

void MapPublisher::write_new_fence() {
  record_probe("manager_writes_map_back");
  const Evidence evidence = get_evidence();
  const MapVersion min_version =
      std::max(evidence.version, evidence.fences.rbegin()->min_version) + kRecoveryVersionGap;
  write_map(map_, MapFence{min_version, transport_.generate_random()});
}

void MapPublisher::handle_result(const Evidence& evidence, const Status& status, const std::string& record) {
  MapRecord stored;
  Status outcome = decode_map_record(status, record, stored);
  if (outcome.is_ok()) {
    if (std::exchange(stored_record_, record) != record) quorum_time_.reset();
    stored_cause_ = stored.cause;
    stored_version_ = stored.map.version;
    // A cluster that has not started has no witness. A server that has one of its maps still reveals the rollback.
    fence_ = stored_version_ != kNoMapVersion ? stored.fence : std::nullopt;
    const bool is_first_read = !std::exchange(has_read_store_, true);
    outcome = adopt_record(stored);
    if (is_first_read && map_.version == kNoMapVersion) on_new_map_(false);
    if (fence_) record_reported_version(stored.map.cluster_id, stored_version_, *fence_);
  }
  if (outcome.is_ok() && map_.version == kNoMapVersion && lost_map_.version != kNoMapVersion) {
    return write_map(lost_map_, MapFence{});
  }
  if (outcome.is_ok() && map_.version == kNoMapVersion && evidence.version != kNoMapVersion) {
    outcome = make_status(StatusCode::kDataLoss, "etcd has lost the map; waiting for a server that has version {}",
                          evidence.version);
  }
  is_busy_ = false;
  completed_call_start_time_ = pending_call_start_time_;
  set_store_status(std::move(outcome));
  if (!store_status_.is_ok()) {
    read_timer_.fire_within(kRetryDelay);
  } else if (evidence.proves_rollback(stored) || fence_ == MapFence{} ||
             (fence_ && stored_version_ < map_.version && map_.version < fence_->min_version)) {
    write_new_fence();
  } else {
    // Without that proof, an older result has merely been overtaken by a map from a server.
    read_timer_.fire_within(stored_version_ < map_.version ? 0ms : kReadInterval);
  }
}

void MapPublisher::set_store_status(Status status) {
  if (status.code != store_status_.code) {
    status.is_ok() ? write_log("etcd is available") : write_error("cannot reconfigure: {}", status.message);
  }
  store_status_ = std::move(status);
}

}  // namespace chainps
